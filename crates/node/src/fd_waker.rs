//! How a task's other threads wake the one that runs its steps, which never waits for them.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::event::{EventfdFlags, eventfd};

/// Readable from when it is woken until it is silenced.
#[derive(Clone)]
pub(super) struct FdWaker(Arc<OwnedFd>);

impl FdWaker {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)))
    }

    /// To be called after the news is where it will be looked for.
    pub(super) fn wake(&self) {
        // It fails only if it has been woken more often than it can count.
        let _ = rustix::io::write(self, &1u64.to_ne_bytes());
    }

    /// To be called before looking, so that nothing which comes later goes unnoticed.
    pub(super) fn silence(&self) {
        let _ = rustix::io::read(self, &mut [0; 8]);
    }
}

impl AsFd for FdWaker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
