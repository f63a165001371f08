//! A file or an S3 object, read by ranges. Everything here blocks.

use std::collections::BTreeMap;
use std::error::Error;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::client::HttpError;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, RetryError};
use stepwise_checkpoint::Bucket;
use tokio::runtime::{Builder, Runtime};
use twox_hash::XxHash3_64;

use crate::DataError;
use crate::watchdog::{blocking, note_headway};

/// No footer or page is this large, unless the file lies.
pub(crate) const MOST_READ_BYTES: u64 = 1 << 30;
/// One call to a file system reads no more than this, so that a slow one is not taken for a hung one.
const CALL_BYTES: usize = 1 << 20;
/// One request to a bucket asks for no more data than this, since a connection carries only some tens of megabytes a second.
const REQUEST_BYTES: usize = 4 << 20;
/// How many requests for data one reader has on their way to a bucket at once.
const REQUESTS_AT_ONCE: usize = 64;
/// Folders within folders, which only a cycle of links would exceed.
pub(crate) const DEEPEST: usize = 16;

pub(crate) struct Object {
    /// Its path or its URL, without credentials.
    pub place: String,
    backend: Backend,
    pub bytes: u64,
    /// Changes when it is written.
    pub stamp: u64,
    /// Changes even if a writer puts its stamp back. A server that gives no ETag leaves it none.
    pub identity: Option<u64>,
    /// The ranges that have been fetched ahead, by their starts. None lies within another.
    held: Mutex<BTreeMap<u64, Bytes>>,
    /// Why its server failed a read, if it has. The decoder would pass that off as damage.
    pub outage: OnceLock<String>,
}

enum Backend {
    File(File),
    /// That of a file which is being dropped.
    Closed,
    Bucket {
        bucket: Arc<Bucket>,
        name: Path,
        tag: Option<String>,
    },
}

/// One process's runtime. A fork must not use it, since each would take the events of the other's sockets.
struct OwnRuntime {
    process: u32,
    runtime: io::Result<Runtime>,
    /// It is set only in a fork. A lock would not do, since a fork could inherit that held.
    forked: OnceLock<Box<Self>>,
}

impl OwnRuntime {
    fn get() -> &'static Self {
        static FIRST: OnceLock<Box<OwnRuntime>> = OnceLock::new();
        let process = std::process::id();
        let start = || {
            let runtime = Builder::new_current_thread().enable_all().build();
            Box::new(Self { process, runtime, forked: OnceLock::new() })
        };
        let mut found = FIRST.get_or_init(start);
        while found.process != process {
            found = found.forked.get_or_init(start);
        }
        found
    }
}

/// Runs requests to a bucket to their end.
pub(crate) fn wait<T>(requests: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let runtime = OwnRuntime::get().runtime.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
    blocking(|| runtime.block_on(requests))
}

/// An error is `TimedOut` if the server gave no answer, or none but errors of its own.
pub(crate) fn classify(error: object_store::Error) -> io::Error {
    let causes = || std::iter::successors(Some(&error as &(dyn Error + 'static)), |&it| it.source());
    let is_refusal = match causes().find_map(|it| it.downcast_ref::<RetryError>()).map(RetryError::status) {
        Some(Some(status)) => matches!(status.as_u16(), 300..500) && !matches!(status.as_u16(), 408 | 429),
        // A request that got through, and has no status, was sent on to another region.
        Some(None) => !causes().any(|it| it.is::<HttpError>()),
        None => false,
    };
    match error {
        object_store::Error::Generic { .. } if is_refusal => io::Error::new(
            io::ErrorKind::PermissionDenied,
            format!(
                "the server refuses it; see that the region is right and the credentials have not expired: {error}"
            ),
        ),
        object_store::Error::Generic { .. } => io::Error::new(io::ErrorKind::TimedOut, error),
        refusal => refusal.into(),
    }
}

/// Gathers an answer for as long as more of it keeps coming.
pub(crate) async fn gather<T>(
    mut answer: BoxStream<'_, object_store::Result<T>>,
    mut take: impl FnMut(T),
) -> io::Result<()> {
    while let Some(piece) = Bucket::promptly(answer.try_next()).await?.map_err(classify)? {
        note_headway();
        take(piece);
    }
    Ok(())
}

/// Fills each buffer from its object, from this offset on, with many requests at once. The objects are in buckets.
pub(crate) fn fetch_all(wanted: &mut [(&Object, u64, Vec<u8>)]) -> crate::Result<()> {
    let Some(&(first, ..)) = wanted.first() else { return Ok(()) };
    let requests = wanted.iter_mut().flat_map(|&mut (object, start, ref mut buffer)| {
        let parts = buffer.chunks_mut(REQUEST_BYTES).zip((start..).step_by(REQUEST_BYTES));
        parts.map(async move |(room, start)| {
            object.fetch(start, room).await.map_err(|it| blame(&object.place, it))
        })
    });
    let all = stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect();
    wait(async { Ok(all.await) }).map_err(|error| blame(&first.place, error))?
}

pub(crate) fn blame(place: &str, error: io::Error) -> DataError {
    match error.kind() {
        io::ErrorKind::TimedOut => DataError::unreachable(place, error),
        _ => DataError::file(place, error),
    }
}

impl Object {
    fn new(place: &str, backend: Backend, (bytes, stamp): (u64, u64), identity: Option<u64>) -> Self {
        let (held, outage) = Default::default();
        Self { place: place.into(), backend, bytes, stamp, identity, held, outage }
    }

    pub fn of_file(place: &str, file: File) -> io::Result<Self> {
        let found = blocking(|| file.metadata())?;
        let facts = [found.dev(), found.ino(), found.len(), found.ctime() as u64, found.ctime_nsec() as u64];
        let identity = XxHash3_64::oneshot(facts.map(u64::to_le_bytes).as_flattened());
        Ok(Self::new(place, Backend::File(file), size_and_stamp(&found), Some(identity)))
    }

    /// Asks for them all at once. Each has its place, its bucket and its name there.
    pub fn in_buckets(wanted: Vec<(&str, Arc<Bucket>, Path)>) -> crate::Result<Vec<Self>> {
        let Some(&(first, ..)) = wanted.first() else { return Ok(Vec::new()) };
        let open = async |(place, bucket, name): (&str, Arc<Bucket>, Path)| {
            let found = bucket.ask(|| async { bucket.client()?.head(&name).await.map_err(classify) }).await;
            let object_store::ObjectMeta { size, e_tag: tag, .. } = found.map_err(|it| blame(place, it))?;
            note_headway();
            let stamp = stamp_of_tag(tag.as_deref());
            let identity = tag.as_ref().map(|tag| XxHash3_64::oneshot_with_seed(size, tag.as_bytes()));
            Ok((place.to_owned(), Backend::Bucket { bucket, name, tag }, (size, stamp), identity))
        };
        let found: crate::Result<Vec<_>> =
            wait(async { Ok(try_join_all(wanted.into_iter().map(open)).await) })
                .map_err(|error| blame(first, error))?;
        let new = |(place, backend, facts, identity): (String, _, _, _)| {
            Self::new(&place, backend, facts, identity)
        };
        Ok(found?.into_iter().map(new).collect())
    }

    /// Whether each read costs a round trip, so that it pays to fetch ahead.
    pub fn is_remote(&self) -> bool {
        matches!(self.backend, Backend::Bucket { .. })
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.start > range.end || range.end > self.bytes || range.end - range.start > MOST_READ_BYTES {
            return Err(io::Error::other(format!("it refers to bytes {range:?} of its {}", self.bytes)));
        }
        if let Some(held) = self.held(range.clone()) {
            return Ok(held);
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        if let Backend::File(file) = &self.backend {
            for (chunk, offset) in bytes.chunks_mut(CALL_BYTES).zip(range.step_by(CALL_BYTES)) {
                blocking(|| file.read_exact_at(chunk, offset))?;
            }
        } else {
            wait(self.fetch(range.start, &mut bytes)).inspect_err(|error| {
                if error.kind() == io::ErrorKind::TimedOut {
                    self.outage.get_or_init(|| error.to_string());
                }
            })?;
        }
        Ok(bytes.into())
    }

    async fn fetch(&self, start: u64, mut room: &mut [u8]) -> io::Result<()> {
        let Backend::Bucket { bucket, name, tag } = &self.backend else { unreachable!("it is remote") };
        let range = Some((start..start + room.len() as u64).into());
        let options = GetOptions { range, if_match: tag.clone(), ..Default::default() };
        let request = || async { bucket.client()?.get_opts(name, options.clone()).await.map_err(classify) };
        let mut written = Ok(());
        gather(bucket.ask(request).await?.into_stream(), |piece| {
            written = std::mem::replace(&mut written, Ok(())).and(io::Write::write_all(&mut room, &piece));
        })
        .await?;
        match written.is_ok() && room.is_empty() {
            true => Ok(()),
            false => Err(io::Error::other("its server's answer is not as long as it says")),
        }
    }

    /// These bytes, if they have been fetched ahead.
    pub fn held(&self, range: Range<u64>) -> Option<Bytes> {
        if range.is_empty() {
            return Some(Bytes::new());
        }
        let held = self.lock();
        let (start, bytes) = held.range(..=range.start).next_back()?;
        let (from, to) = ((range.start - start) as usize, (range.end - start) as usize);
        (to <= bytes.len()).then(|| bytes.slice(from..to))
    }

    /// Keeps bytes for the reads to come.
    pub fn hold(&self, start: u64, bytes: Bytes) {
        let end = start + bytes.len() as u64;
        if self.held(start..end).is_none() {
            let mut held = self.lock();
            held.extract_if(start..end, |at, within| at + within.len() as u64 <= end).for_each(drop);
            held.insert(start, bytes);
        }
    }

    /// Lets go of what has been fetched ahead, and says whether there was any.
    pub fn release(&self) -> bool {
        !std::mem::take(&mut *self.lock()).is_empty()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Bytes>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether it has been written since it was opened. A bucket refuses the reads themselves.
    pub fn has_changed(&self) -> io::Result<bool> {
        let Backend::File(file) = &self.backend else { return Ok(false) };
        Ok(size_and_stamp(&blocking(|| file.metadata())?) != (self.bytes, self.stamp))
    }
}

impl Drop for Object {
    /// Closing a file can hang too.
    fn drop(&mut self) {
        blocking(|| self.backend = Backend::Closed);
    }
}

pub(crate) fn size_and_stamp(metadata: &fs::Metadata) -> (u64, u64) {
    let seconds = metadata.mtime() as u64;
    (metadata.len(), seconds.wrapping_mul(1_000_000_000).wrapping_add(metadata.mtime_nsec() as u64))
}

pub(crate) fn stamp_of_tag(tag: Option<&str>) -> u64 {
    XxHash3_64::oneshot(tag.unwrap_or_default().as_bytes())
}

/// An object's name under a prefix. An empty object stands for a folder, so its name ends in `/`.
pub(crate) fn name_under(prefix: &Path, object: &object_store::ObjectMeta) -> Option<String> {
    let parts = Vec::from_iter(object.location.prefix_match(prefix)?);
    let name = Vec::from_iter(parts.iter().map(AsRef::as_ref)).join("/");
    Some(if object.size > 0 { name } else { name + "/" })
}

/// Whether a folder's name says that it holds no data, as `_temporary` does.
pub(crate) fn is_hidden(folder: &str) -> bool {
    folder.starts_with('.') || folder.starts_with('_') && !folder.contains('=')
}

/// The names of the objects under a prefix, from there, up to `most` of them.
pub(crate) fn list_bucket(bucket: &Bucket, prefix: &Path, most: usize) -> io::Result<Vec<String>> {
    let found = wait(Bucket::insist(|| async {
        let (objects, mut found) = (bucket.client()?.list(Some(prefix)).take(most).boxed(), Vec::new());
        gather(objects, |object| found.push(object)).await.map(|()| found)
    }))?;
    Ok(found.iter().filter_map(|object| name_under(prefix, object)).collect())
}

/// The paths of the files under a folder, from there, up to about `most` of them. A folder whose name says that it holds no data,
/// such as `_temporary`, is given with a `/` after it and is not entered.
pub(crate) fn list_folder(root: &str, most: usize) -> io::Result<Vec<String>> {
    let (mut names, mut folders) = (Vec::new(), vec![String::new()]);
    while let Some(folder) = folders.pop().filter(|_| names.len() < most) {
        let mut entries = blocking(|| fs::read_dir(format!("{root}/{folder}")))?;
        while let Some(entry) = blocking(|| entries.next()).filter(|_| names.len() < most) {
            let entry = entry?;
            let own = entry.file_name().to_string_lossy().into_owned();
            let name = format!("{folder}{own}");
            if !blocking(|| entry.path().is_dir()) {
                names.push(name);
            } else if is_hidden(&own) {
                names.push(name + "/");
            } else if name.matches('/').count() < DEEPEST {
                folders.push(name + "/");
            } else {
                return Err(io::Error::other(format!("its folders go too deep, at {name}")));
            }
        }
        blocking(|| drop(entries));
    }
    Ok(names)
}
