//! Lets one command at a time change a folder.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use crate::{Error, Result};

/// A file is locked, and not the folder, since NFS keeps a folder's lock from other machines.
pub(crate) const LOCK: &str = "index.json.lock";

/// Its file goes when it is dropped. If its process dies, the file stays and locks nothing.
pub(crate) struct Lock {
    /// There is none if the folder itself is locked.
    path: Option<PathBuf>,
    _file: File,
    _folder: Option<File>,
}

impl Lock {
    /// Waits for any other command. Where files cannot be locked, that is only for those of this machine.
    ///
    /// The folder is locked too, since that is all that earlier releases lock.
    pub fn wait(folder: &Path) -> Result<Self> {
        let lock = Self::take(folder, |file| file.lock().map_err(TryLockError::Error))?;
        match (lock, File::open(folder).and_then(|file| file.lock().map(|()| file))) {
            (Some(mut lock), folder) => {
                lock._folder = folder.ok();
                Ok(lock)
            }
            (None, Ok(file)) => Ok(Self { path: None, _file: file, _folder: None }),
            (None, Err(error)) => Err(Error::File(folder.display().to_string(), error)),
        }
    }

    /// Refuses if there is another. Gives none where files cannot be locked, as on NFS with no lock daemon.
    pub fn claim(folder: &Path) -> Result<Option<Self>> {
        Self::take(folder, File::try_lock)
    }

    fn take(folder: &Path, lock: fn(&File) -> std::result::Result<(), TryLockError>) -> Result<Option<Self>> {
        let path = folder.join(LOCK);
        let failure = |error: io::Error| Error::File(path.display().to_string(), error);
        loop {
            let file = File::options().append(true).create(true).open(&path).map_err(failure)?;
            match lock(&file) {
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => {
                    return Err(Error::Refused(format!(
                        "another export is being written to {}",
                        folder.display()
                    )));
                }
                Err(TryLockError::Error(error)) if has_no_locks(&error) => {
                    let _ = fs::remove_file(&path);
                    return Ok(None);
                }
                Err(TryLockError::Error(error)) => return Err(failure(error)),
            }
            // The last holder may have removed this very file.
            let held = file.metadata().map(|it| it.ino());
            if held.is_ok_and(|held| fs::metadata(&path).is_ok_and(|it| it.ino() == held)) {
                return Ok(Some(Self { path: Some(path), _file: file, _folder: None }));
            }
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.path.as_ref().map(fs::remove_file);
    }
}

fn has_no_locks(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::Unsupported || Errno::from_io_error(error) == Some(Errno::NOLCK)
}
