//! The data folder.
//!
//! ```text
//! lock
//! incarnation-ID/snapshot    the state as of some entry
//! incarnation-ID/log-N       the entries after it, in segments
//! ```
//!
//! Each incarnation writes a folder of its own, and reads none while it runs. The folder of the incarnation before is kept
//! until the new one has caught up, since until then it may hold the only copy of a commit.

mod old_log;
mod snapshot;
mod writer;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

pub(crate) use old_log::{OldLog, Summary};
pub(crate) use snapshot::Label;
pub(crate) use writer::{Change, Writer};

use crate::format::Format;
use crate::types::IncarnationId;

const INCARNATION_PREFIX: &str = "incarnation-";

pub(crate) struct Disk {
    folder: PathBuf,
    format: Format,
    _lock: File,
}

impl Disk {
    pub fn open(folder: &Path, format: Format) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let folder = folder.canonicalize()?;
        folder.parent().map_or(Ok(()), sync_folder)?;
        let lock = File::create(folder.join("lock"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { folder, format, _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(io::Error::other("another master is using it")),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// The best log that earlier incarnations left. Those that are behind it are removed.
    pub fn old_log(&self) -> io::Result<Option<OldLog>> {
        let mut found = Vec::new();
        for (incarnation, folder) in numbered(&self.folder, INCARNATION_PREFIX)? {
            match OldLog::read(&folder, self.format) {
                Ok(Some(old_log)) => found.push((incarnation, old_log)),
                Ok(None) => fs::remove_dir_all(folder)?,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::error!(folder = %folder.display(), %error, "a damaged log counts as none");
                }
                Err(error) => return Err(error),
            }
        }
        found.sort_by_key(|(_, old_log)| (old_log.summary.rank(), old_log.summary.term));
        let best = found.pop().map(|(_, old_log)| old_log);
        found
            .iter()
            .try_for_each(|(incarnation, _)| fs::remove_dir_all(self.incarnation_folder(*incarnation)))?;
        Ok(best)
    }

    /// Starts a new incarnation's folder.
    pub fn begin(&self, incarnation: IncarnationId, label: Label) -> io::Result<Writer> {
        fs::create_dir_all(self.incarnation_folder(incarnation))?;
        sync_folder(&self.folder)?;
        Writer::start(self.incarnation_folder(incarnation), label)
    }

    /// Removes what every other incarnation left.
    pub fn keep_only(&self, incarnation: IncarnationId) -> io::Result<()> {
        let mut others = numbered(&self.folder, INCARNATION_PREFIX)?
            .into_iter()
            .filter(|(other, _)| *other != incarnation);
        others.try_for_each(|(_, folder)| {
            // The snapshot goes first: without it a folder is no log, rather than a log with a hole.
            let _ = fs::remove_file(folder.join(snapshot::FILE));
            fs::remove_dir_all(folder)
        })
    }

    fn incarnation_folder(&self, incarnation: IncarnationId) -> PathBuf {
        self.folder.join(format!("{INCARNATION_PREFIX}{incarnation}"))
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
