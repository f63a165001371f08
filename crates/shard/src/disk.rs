//! What a shard needs of a disk. The drivers supply it, so the simulator's is in memory.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Makes files that have no name, and go when they are dropped. Nothing on it need outlive the process.
pub trait Disk: Send + Sync {
    /// A write begins at a multiple of this many bytes, and has a multiple of them.
    fn page_bytes(&self) -> usize;
    /// An empty file.
    fn create(&self) -> io::Result<Box<dyn File>>;
}

/// Its requests begin at once. They may end in any order, so a read that overlaps a write in time may give any bytes there, and no two writes may.
pub trait File: Send {
    /// Reads spans whose starts ascend. The answer has their bytes, one after another. Other requests go before one that `is_ahead` of its need.
    fn read(&self, spans: Vec<Range<u64>>, is_ahead: bool) -> Box<dyn Request>;
    /// Writes whole pages.
    fn write(&self, offset: u64, bytes: Arc<Vec<u8>>) -> Box<dyn Request>;
}

/// A read or a write that has begun.
pub trait Request: Send {
    /// Whether [`Self::wait`] would return at once.
    fn is_done(&mut self) -> bool;
    /// Its outcome.
    fn wait(self: Box<Self>) -> io::Result<Vec<u8>>;
}

/// A disk, and whether it has lost anything.
///
/// Rule: the disk is a cache, and never a second truth. If it fails to give a row back, the task must say nothing more, and end.
/// Its shards then come from their other copies or the checkpoint, as after any crash.
#[derive(Clone)]
pub(crate) struct Device {
    pub(crate) disk: Arc<dyn Disk>,
    loss: Arc<OnceLock<String>>,
}

impl Device {
    /// One that has lost nothing.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, loss: Arc::default() }
    }

    /// Why a row could not be read back, if one could not. Nothing that its shards have given since is right.
    #[inline]
    pub fn loss(&self) -> Option<&str> {
        self.loss.get().map(String::as_str)
    }

    /// A disk that has no room may have some later. One that fails a write for any other reason is failing.
    pub(crate) fn note_failed_write(&self, error: &io::Error) {
        use io::ErrorKind::{FileTooLarge, OutOfMemory, QuotaExceeded, StorageFull};
        if !matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | OutOfMemory) {
            self.note_loss(error);
        }
    }

    pub(crate) fn note_loss(&self, why: impl std::fmt::Display) {
        self.loss.get_or_init(|| format!("the task's disk (TMPDIR, or --disk) has lost some rows: {why}"));
    }
}
