//! A folder or a bucket's prefix in which whole files are put. Everything here blocks.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use stepwise_checkpoint::Bucket;

use crate::object::{blame, classify, wait};
use crate::{DataError, Result};

/// A prediction's file must be in its bucket after this long, or it is made again.
const LONGEST_UPLOAD: Duration = Duration::from_secs(120);

/// One that [`crate::Roots`] have allowed.
pub struct Folder {
    pub(crate) place: String,
    pub(crate) held: Held,
}

pub(crate) enum Held {
    /// Files are reached through this, so no link or rename can lead them elsewhere.
    Local(File),
    Bucket(Arc<Bucket>, Path),
}

fn inside(folder: &File, name: &str) -> String {
    format!("/proc/self/fd/{}/{name}", folder.as_raw_fd())
}

fn draft_of(name: &str) -> String {
    format!(".{name}.{:x}.tmp", RandomState::new().hash_one(name))
}

impl Folder {
    /// A file, if it is there. One of over `most_bytes` is cut short.
    pub fn get(&self, name: &str, most_bytes: u64) -> Result<Option<Bytes>> {
        let read = || match &self.held {
            Held::Local(folder) => {
                let mut bytes = Vec::new();
                let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
                let file = File::options().read(true).custom_flags(flags).open(inside(folder, name))?;
                file.take(most_bytes).read_to_end(&mut bytes).map(|_| bytes.into())
            }
            Held::Bucket(bucket, prefix) => wait(bucket.ask(|| async {
                let found = bucket.client()?.get(&prefix.clone().join(name)).await.map_err(classify)?;
                match found.meta.size <= most_bytes {
                    true => found.bytes().await.map_err(classify),
                    false => Ok(Bytes::new()),
                }
            })),
        };
        self.unless(ErrorKind::NotFound, name, read())
    }

    /// Makes a file durable, all at once. False if it is there already and may not be replaced.
    pub fn put(&self, name: &str, bytes: Bytes, may_replace: bool) -> Result<bool> {
        let outcome = match &self.held {
            Held::Local(folder) => {
                let draft = inside(folder, &draft_of(name));
                let outcome = File::create_new(&draft).and_then(|mut file| {
                    file.write_all(&bytes)?;
                    file.sync_all()?;
                    let path = inside(folder, name);
                    if may_replace { fs::rename(&draft, path) } else { fs::hard_link(&draft, path) }
                });
                let _ = fs::remove_file(draft);
                outcome.and_then(|()| File::open(inside(folder, "."))?.sync_all())
            }
            Held::Bucket(bucket, prefix) => wait(async {
                let (path, mode) = (
                    prefix.clone().join(name),
                    if may_replace { PutMode::Overwrite } else { PutMode::Create },
                );
                let put = bucket.client()?.put_opts(&path, bytes.into(), mode.into());
                tokio::time::timeout(LONGEST_UPLOAD, put).await?.map(drop).map_err(classify)
            }),
        };
        Ok(self.unless(ErrorKind::AlreadyExists, name, outcome.map_err(exists_if_refused))?.is_some())
    }

    /// Makes a file durable if `check` passes, in place of any other.
    ///
    /// Rule: however long this is frozen, the file appears only if the folder has not been emptied since a check. The last check comes
    /// once a draft is in the folder, and the file is made of that draft, which goes with everything else.
    pub(crate) fn put_while(&self, name: &str, bytes: Bytes, check: impl Fn() -> Result<()>) -> Result<()> {
        check()?;
        let draft = draft_of(name);
        let outcome = self.put(&draft, bytes, true).and_then(|_| check()).and_then(|()| {
            let made = match &self.held {
                Held::Local(folder) => fs::rename(inside(folder, &draft), inside(folder, name))
                    .and_then(|()| File::open(inside(folder, "."))?.sync_all()),
                Held::Bucket(bucket, prefix) => wait(async {
                    let ([from, to], client) =
                        ([&draft, name].map(|it| prefix.clone().join(it)), bucket.client()?);
                    tokio::time::timeout(LONGEST_UPLOAD, client.copy(&from, &to)).await?.map_err(classify)
                }),
            };
            made.map_err(|error| blame(&format!("{}/{name}", self.place), error))
        });
        // The prediction deletes any that is left.
        let _ = self.remove(&draft);
        outcome
    }

    /// It need not be there.
    pub fn remove(&self, name: &str) -> Result<()> {
        let outcome = match &self.held {
            Held::Local(folder) => fs::remove_file(inside(folder, name)),
            Held::Bucket(bucket, prefix) => wait(bucket.ask(|| async {
                bucket.client()?.delete(&prefix.clone().join(name)).await.map_err(classify)
            })),
        };
        self.unless(ErrorKind::NotFound, name, outcome).map(drop)
    }

    fn unless<T>(&self, kind: ErrorKind, name: &str, outcome: io::Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if error.kind() == kind => Ok(None),
            other => other.map(Some).map_err(|error| blame(&format!("{}/{name}", self.place), error)),
        }
    }
}

fn exists_if_refused(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(object_store::Error::AlreadyExists { .. }) => ErrorKind::AlreadyExists.into(),
        _ => error,
    }
}

pub(crate) fn unwritable(error: DataError) -> DataError {
    if let DataError::Forbidden(place) = error { DataError::Unwritable(place) } else { error }
}
