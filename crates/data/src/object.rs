//! A file or an S3 object, read by ranges. Everything here blocks.

use std::fs::{self, File};
use std::future::ready;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt};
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
    match error {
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

async fn fetch(
    bucket: &Bucket,
    name: &Path,
    range: Range<u64>,
    tag: Option<String>,
    is_stopped: impl Fn() -> bool + Sync,
) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    let options = GetOptions { range: Some(range.into()), if_match: tag, ..Default::default() };
    let request = || async { bucket.client()?.get_opts(name, options.clone()).await.map_err(classify) };
    let answer = bucket.ask(request).await?.into_stream().take_while(|_| ready(!is_stopped()));
    gather(answer.boxed(), |piece| bytes.extend_from_slice(&piece)).await?;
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
        self.read_in_calls(range, CALL_BYTES, || false)
    }

    /// A bucket is asked once, whatever `call_bytes` is, since each piece of its answer counts as headway.
    /// Once `is_stopped` holds it returns early, with bytes that mean nothing.
    pub fn read_in_calls(
        &self,
        range: Range<u64>,
        call_bytes: usize,
        is_stopped: impl Fn() -> bool + Sync,
    ) -> io::Result<Bytes> {
        if range.start > range.end || range.end > self.bytes || range.end - range.start > MOST_READ_BYTES {
            return Err(io::Error::other(format!("it refers to bytes {range:?} of its {}", self.bytes)));
        }
        match &self.backend {
            _ if range.is_empty() => Ok(Bytes::new()),
            Backend::File(file) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                let offsets = range.step_by(call_bytes).take_while(|_| !is_stopped());
                for (chunk, offset) in bytes.chunks_mut(call_bytes).zip(offsets) {
                    blocking(|| file.read_exact_at(chunk, offset))?;
                }
                Ok(bytes.into())
            }
            Backend::Closed => unreachable!("nothing reads an object that is being dropped"),
            Backend::Bucket { bucket, name, tag } => {
                wait(fetch(bucket, name, range, tag.clone(), is_stopped)).inspect_err(|error| {
                    if error.kind() == io::ErrorKind::TimedOut {
                        self.outage.get_or_init(|| error.to_string());
                    }
                })
            }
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

/// Whether a name is one that writers give to what is not data, such as `_SUCCESS` or `.part.crc`.
fn is_hidden(name: &str) -> bool {
    name.split('/').any(|segment| segment.starts_with(['_', '.']))
}

/// The names of the objects under a bucket's root.
pub(crate) fn list_bucket(bucket: &Bucket) -> io::Result<Vec<String>> {
    let mut found = Vec::new();
    wait(gather(bucket.client()?.list(None), |object| found.push(object)))?;
    // An empty object stands for a folder.
    let names = found.into_iter().filter(|object| object.size > 0).map(|object| object.location.to_string());
    Ok(names.filter(|name| !is_hidden(name)).collect())
}

/// The paths of the files under a folder, from there.
pub(crate) fn list_folder(root: &str) -> io::Result<Vec<String>> {
    let (mut names, mut folders) = (Vec::new(), vec![String::new()]);
    while let Some(folder) = folders.pop() {
        let mut entries = blocking(|| fs::read_dir(format!("{root}/{folder}")))?;
        while let Some(entry) = blocking(|| entries.next()) {
            let entry = entry?;
            let name = format!("{folder}{}", entry.file_name().to_string_lossy());
            if is_hidden(&name) {
            } else if !blocking(|| entry.path().is_dir()) {
                names.push(name);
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// Far more than one piece of an answer can hold.
    const BYTES: usize = 8 << 20;

    fn send_whole_object(mut stream: TcpStream) -> io::Result<()> {
        BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
        let range = format!("content-range: bytes 0-{}/{BYTES}", BYTES - 1);
        write!(stream, "HTTP/1.1 206 \r\nconnection: close\r\ncontent-length: {BYTES}\r\n{range}\r\n\r\n")?;
        stream.write_all(&vec![7; BYTES])
    }

    #[test]
    fn a_read_from_a_bucket_that_is_stopped_takes_no_further_piece() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("s3://data?skip_signature=true&endpoint=http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                std::thread::spawn(|| send_whole_object(stream));
            }
        });
        let bucket = Arc::new(Bucket::new(&url.parse().unwrap()).unwrap());
        let backend = Backend::Bucket { bucket, name: "file".into(), tag: None };
        let object = Object { backend, bytes: BYTES as u64, stamp: 0, outage: OnceLock::new() };
        let pieces = AtomicUsize::new(0);
        let start = object.read_in_calls(0..object.bytes, CALL_BYTES, || pieces.fetch_add(1, Relaxed) > 0);
        assert!((1..BYTES).contains(&start.unwrap().len()));
        assert_eq!(pieces.into_inner(), 2);
        assert!(object.read(0..object.bytes).unwrap() == vec![7; BYTES]);
    }
}
