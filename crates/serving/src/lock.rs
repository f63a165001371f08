//! Lets one command at a time change a folder.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::{Error, Result};

/// A file is locked, and not the folder, since NFS keeps a folder's lock from other machines.
pub(crate) const LOCK: &str = "index.json.lock";

/// Its file goes when it is dropped. If its process dies, the file stays and locks nothing.
pub(crate) struct Lock {
    path: PathBuf,
    _file: File,
}

impl Lock {
    /// Waits for any other command.
    pub fn wait(folder: &Path) -> Result<Self> {
        Self::take(folder, |file| file.lock().map_err(TryLockError::Error))
    }

    /// Refuses if there is another.
    pub fn claim(folder: &Path) -> Result<Self> {
        Self::take(folder, File::try_lock)
    }

    fn take(folder: &Path, lock: fn(&File) -> std::result::Result<(), TryLockError>) -> Result<Self> {
        let path = folder.join(LOCK);
        let failure = |error: io::Error| Error::File(path.display().to_string(), error);
        loop {
            let file = File::options().append(true).create(true).open(&path).map_err(failure)?;
            lock(&file).map_err(|error| match error {
                TryLockError::WouldBlock => {
                    Error::Refused(format!("another export is being written to {}", folder.display()))
                }
                TryLockError::Error(error) => failure(error),
            })?;
            // The last holder may have removed this very file.
            let held = file.metadata().map(|it| it.ino());
            if held.is_ok_and(|held| fs::metadata(&path).is_ok_and(|it| it.ino() == held)) {
                return Ok(Self { path, _file: file });
            }
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}
