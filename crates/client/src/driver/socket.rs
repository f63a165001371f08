//! Keeps a forked process from holding a link open. The leader learns that a session has ended only when its link does.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::{Mutex, PoisonError};

/// The inode of the last link's socket that had each descriptor.
static SOCKETS: Mutex<BTreeMap<RawFd, u64>> = Mutex::new(BTreeMap::new());

/// The descriptors that links have had in this process, each with its socket's inode. A forked child should close those that
/// still have that inode, so that the links end if the parent dies.
pub fn sockets() -> Vec<(RawFd, u64)> {
    // In a fork, a thread that held the lock is not there to release it.
    SOCKETS.try_lock().map(|sockets| Vec::from_iter(sockets.clone())).unwrap_or_default()
}

/// Shuts a link's socket down when it is dropped, whoever else still has it open.
pub(super) struct Socket(TcpStream);

impl Socket {
    pub(super) fn new(socket: &tokio::net::TcpStream) -> std::io::Result<Self> {
        let copy = File::from(socket.as_fd().try_clone_to_owned()?);
        let inode = copy.metadata()?.ino();
        let descriptors = [socket.as_raw_fd(), copy.as_raw_fd()];
        SOCKETS.lock().unwrap_or_else(PoisonError::into_inner).extend(descriptors.map(|it| (it, inode)));
        Ok(Self(OwnedFd::from(copy).into()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Write);
    }
}
