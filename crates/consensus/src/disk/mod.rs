//! The data folder.
//!
//! ```text
//! lock
//! life-ID/snapshot    the state as of some entry
//! life-ID/log-N       the entries after it, in segments
//! ```
//!
//! Each life writes a folder of its own, and reads none while it runs. The folder of the life before is kept
//! until the new one has caught up, since until then it may hold the only copy of a commit.

mod remains;
mod snapshot;
mod writer;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

pub(crate) use remains::{Remains, Summary};
pub(crate) use snapshot::Label;
pub(crate) use writer::{Change, Writer};

use crate::raft::LifeId;

const LIFE_PREFIX: &str = "life-";

pub(crate) struct Disk {
    folder: PathBuf,
    _lock: File,
}

impl Disk {
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let folder = folder.canonicalize()?;
        folder.parent().map_or(Ok(()), sync_folder)?;
        let lock = File::create(folder.join("lock"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { folder, _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(io::Error::other("another master is using it")),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// The best log that earlier lives left. Those that are behind it are removed.
    pub fn remains(&self) -> io::Result<Option<Remains>> {
        let mut found = Vec::new();
        for (life, folder) in numbered(&self.folder, LIFE_PREFIX)? {
            match Remains::read(&folder) {
                Ok(Some(remains)) => found.push((life, remains)),
                Ok(None) => fs::remove_dir_all(folder)?,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::error!(folder = %folder.display(), %error, "a damaged log counts as none");
                }
                Err(error) => return Err(error),
            }
        }
        found.sort_by_key(|(_, remains)| (remains.summary.rank(), remains.summary.term));
        let best = found.pop().map(|(_, remains)| remains);
        found.iter().try_for_each(|(life, _)| fs::remove_dir_all(self.life_folder(*life)))?;
        Ok(best)
    }

    /// Starts a new life's folder.
    pub fn begin(&self, life: LifeId, label: Label) -> io::Result<Writer> {
        fs::create_dir_all(self.life_folder(life))?;
        sync_folder(&self.folder)?;
        Writer::start(self.life_folder(life), label)
    }

    /// Removes what every other life left.
    pub fn keep_only(&self, life: LifeId) -> io::Result<()> {
        let mut others = numbered(&self.folder, LIFE_PREFIX)?.into_iter().filter(|(other, _)| *other != life);
        others.try_for_each(|(_, folder)| {
            // The snapshot goes first: without it a folder is no log, rather than a log with a hole.
            let _ = fs::remove_file(folder.join(snapshot::FILE));
            fs::remove_dir_all(folder)
        })
    }

    fn life_folder(&self, life: LifeId) -> PathBuf {
        self.folder.join(format!("{LIFE_PREFIX}{life}"))
    }
}

/// Runs slow or blocking work away from the runtime's thread. A panic becomes an error.
pub(crate) async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}

/// The names in a folder that are a prefix and a number, in order.
fn numbered(folder: &Path, prefix: &str) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.strip_prefix(prefix)?.parse().ok());
        found.extend(number.map(|number| (number, entry.path())));
    }
    found.sort();
    Ok(found)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn damaged(reason: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}
