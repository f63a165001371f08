//! A disk in memory that fails when it is told to, for tests and the simulator.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::disk::{Disk, File, Request};

/// A page of a fake disk is this small, so that even a tiny shard's rows leave memory.
const PAGE_BYTES: usize = 32;
/// A fake disk reads the spans that begin in one stretch of this size together.
const TRANSFER_BYTES: u64 = 4 * PAGE_BYTES as u64;

/// What is wrong with a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Writes fail, each half done.
    Full,
    /// Reads fail.
    Unreadable,
    /// The first bit of each read is wrong.
    FlipsBits,
    /// Writes seem to succeed, and change nothing.
    DropsWrites,
    /// No request ends by itself. A wait for one returns all the same, and [is noted](FakeDisk::take_hang).
    Stalled,
}

/// Its clones are the same disk. Each request seems to take until it has been asked about a few times. A read happens as late as it can.
#[derive(Clone, Default)]
pub struct FakeDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    fault: Option<DiskFault>,
    has_hung: bool,
    requests: usize,
    transfers: usize,
    bytes: usize,
}

struct FakeFile(FakeDisk, Arc<Mutex<Vec<u8>>>);

struct Answer {
    disk: FakeDisk,
    asks_left: usize,
    outcome: Outcome,
}

type Outcome = Box<dyn FnOnce() -> io::Result<Vec<u8>> + Send>;

impl FakeDisk {
    /// Gives it a fault from now on, or heals it.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.state().fault = fault;
    }

    /// What is wrong with it.
    pub fn fault(&self) -> Option<DiskFault> {
        self.state().fault
    }

    /// Whether a request has been waited for while it was stalled, since the last call. A real caller would still be waiting.
    pub fn take_hang(&self) -> bool {
        std::mem::take(&mut self.state().has_hung)
    }

    fn is_stalled(&self) -> bool {
        self.fault() == Some(DiskFault::Stalled)
    }

    /// How many requests it has had.
    pub fn requests(&self) -> usize {
        self.state().requests
    }

    /// How many transfers its reads have taken.
    pub fn transfers(&self) -> usize {
        self.state().transfers
    }

    /// The size of its files.
    pub fn bytes(&self) -> usize {
        self.state().bytes
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn answer(&self, outcome: Outcome) -> Box<dyn Request> {
        let mut state = self.state();
        state.requests += 1;
        Box::new(Answer { disk: self.clone(), asks_left: state.requests % 5, outcome })
    }
}

impl Disk for FakeDisk {
    fn page_bytes(&self) -> usize {
        PAGE_BYTES
    }

    fn create(&self) -> io::Result<Box<dyn File>> {
        Ok(Box::new(FakeFile(self.clone(), Arc::default())))
    }
}

impl File for FakeFile {
    fn read(&self, spans: Vec<Range<u64>>, _: bool) -> Box<dyn Request> {
        assert!(spans.is_sorted_by_key(|span| span.start), "a read's spans must ascend");
        let transfers = spans.chunk_by(|a, b| a.start / TRANSFER_BYTES == b.start / TRANSFER_BYTES);
        self.0.state().transfers += transfers.count();
        let (file, fault) = (self.1.clone(), self.0.state().fault);
        self.0.answer(Box::new(move || {
            let held = file.lock().unwrap_or_else(PoisonError::into_inner);
            let parts = spans.iter().map(|span| &held[span.start as usize..span.end as usize]);
            let mut bytes = parts.collect::<Vec<_>>().concat();
            bytes[0] ^= u8::from(fault == Some(DiskFault::FlipsBits));
            if fault == Some(DiskFault::Unreadable) { Err(io::Error::other("bad sector")) } else { Ok(bytes) }
        }))
    }

    fn write(&self, offset: u64, bytes: Arc<Vec<u8>>) -> Box<dyn Request> {
        let (mut held, start) = (self.1.lock().unwrap_or_else(PoisonError::into_inner), offset as usize);
        assert!((start | bytes.len()).is_multiple_of(PAGE_BYTES), "a write must be of whole pages");
        let length = held.len().max(start + bytes.len());
        self.0.state().bytes += length - held.len();
        held.resize(length, 0);
        let fault = self.0.state().fault;
        let (written, outcome) = match fault {
            Some(DiskFault::Full) => (bytes.len() / 2, Err(io::ErrorKind::StorageFull.into())),
            Some(DiskFault::DropsWrites) => (0, Ok(Vec::new())),
            _ => (bytes.len(), Ok(Vec::new())),
        };
        held[start..][..written].copy_from_slice(&bytes[..written]);
        self.0.answer(Box::new(|| outcome))
    }
}

impl Drop for FakeFile {
    fn drop(&mut self) {
        self.0.state().bytes -= self.1.lock().unwrap_or_else(PoisonError::into_inner).len();
    }
}

impl Request for Answer {
    fn is_done(&mut self) -> bool {
        self.asks_left = self.asks_left.saturating_sub(1);
        self.asks_left == 0 && !self.disk.is_stalled()
    }

    fn wait(self: Box<Self>) -> io::Result<Vec<u8>> {
        if self.disk.is_stalled() {
            self.disk.state().has_hung = true;
        }
        (self.outcome)()
    }
}
