//! A file or an S3 object, read by ranges. Everything here blocks.

use std::error::Error;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use object_store::client::HttpError;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, RetryError};
use stepwise_checkpoint::Bucket;
use tokio::runtime::{Builder, Runtime};
use twox_hash::XxHash3_64;

use crate::watchdog::{blocking, note_headway};

/// No footer or page is this large, unless the file lies.
const MOST_READ_BYTES: u64 = 1 << 30;
/// One call to a file system reads no more than this, so that a slow one is not taken for a hung one.
const CALL_BYTES: usize = 1 << 20;
/// Folders within folders, which only a cycle of links would exceed.
const DEEPEST: usize = 16;

pub(crate) struct Object {
    backend: Backend,
    pub bytes: u64,
    /// Changes when it is written.
    pub stamp: u64,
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
fn wait<T>(requests: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let runtime = OwnRuntime::get().runtime.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
    blocking(|| runtime.block_on(requests))
}

/// An error is `TimedOut` if the server gave no answer, or none but errors of its own.
fn classify(error: object_store::Error) -> io::Error {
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
async fn gather<T>(
    mut answer: BoxStream<'_, object_store::Result<T>>,
    mut take: impl FnMut(T),
) -> io::Result<()> {
    while let Some(piece) = Bucket::promptly(answer.try_next()).await?.map_err(classify)? {
        note_headway();
        take(piece);
    }
    Ok(())
}

async fn fetch(bucket: &Bucket, name: &Path, range: Range<u64>, tag: Option<String>) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    let options = GetOptions { range: Some(range.into()), if_match: tag, ..Default::default() };
    let request = || async { bucket.client()?.get_opts(name, options.clone()).await.map_err(classify) };
    let answer = bucket.ask(request).await?.into_stream();
    gather(answer, |piece| bytes.extend_from_slice(&piece)).await?;
    Ok(bytes.into())
}

impl Object {
    pub fn of_file(file: File) -> io::Result<Self> {
        let (bytes, stamp) = size_and_stamp(&file)?;
        Ok(Self { backend: Backend::File(file), bytes, stamp, outage: OnceLock::new() })
    }

    pub fn in_bucket(bucket: Arc<Bucket>, name: Path) -> io::Result<Self> {
        let found = wait(bucket.ask(|| async { bucket.client()?.head(&name).await.map_err(classify) }))?;
        let stamp = XxHash3_64::oneshot(found.e_tag.as_deref().unwrap_or_default().as_bytes());
        Ok(Self {
            backend: Backend::Bucket { bucket, name, tag: found.e_tag },
            bytes: found.size,
            stamp,
            outage: OnceLock::new(),
        })
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.start > range.end || range.end > self.bytes || range.end - range.start > MOST_READ_BYTES {
            return Err(io::Error::other(format!("it refers to bytes {range:?} of its {}", self.bytes)));
        }
        match &self.backend {
            _ if range.is_empty() => Ok(Bytes::new()),
            Backend::File(file) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                for (chunk, offset) in bytes.chunks_mut(CALL_BYTES).zip(range.step_by(CALL_BYTES)) {
                    blocking(|| file.read_exact_at(chunk, offset))?;
                }
                Ok(bytes.into())
            }
            Backend::Closed => unreachable!("nothing reads an object that is being dropped"),
            Backend::Bucket { bucket, name, tag } => wait(fetch(bucket, name, range, tag.clone()))
                .inspect_err(|error| {
                    if error.kind() == io::ErrorKind::TimedOut {
                        self.outage.get_or_init(|| error.to_string());
                    }
                }),
        }
    }

    /// Whether it has been written since it was opened. A bucket refuses the reads themselves.
    pub fn has_changed(&self) -> io::Result<bool> {
        let Backend::File(file) = &self.backend else { return Ok(false) };
        Ok(size_and_stamp(file)? != (self.bytes, self.stamp))
    }
}

impl Drop for Object {
    /// Closing a file can hang too.
    fn drop(&mut self) {
        blocking(|| self.backend = Backend::Closed);
    }
}

fn size_and_stamp(file: &File) -> io::Result<(u64, u64)> {
    let metadata = blocking(|| file.metadata())?;
    let seconds = metadata.mtime() as u64;
    Ok((metadata.len(), seconds.wrapping_mul(1_000_000_000).wrapping_add(metadata.mtime_nsec() as u64)))
}

/// The names of the objects under a prefix, from there, up to `most` of them.
pub(crate) fn list_bucket(bucket: &Bucket, prefix: &Path, most: usize) -> io::Result<Vec<String>> {
    let found = wait(Bucket::insist(|| async {
        let (objects, mut found) = (bucket.client()?.list(Some(prefix)).take(most).boxed(), Vec::new());
        gather(objects, |object| found.push(object)).await.map(|()| found)
    }))?;
    let name = |object: &object_store::ObjectMeta| {
        let parts = Vec::from_iter(object.location.prefix_match(prefix)?);
        let name = Vec::from_iter(parts.iter().map(AsRef::as_ref)).join("/");
        // An empty object stands for a folder.
        Some(if object.size > 0 { name } else { name + "/" })
    };
    Ok(found.iter().filter_map(name).collect())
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
            } else if own.starts_with('.') || own.starts_with('_') && !own.contains('=') {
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
