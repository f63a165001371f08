//! Stops the planner before a plan takes more of the leader's memory than it may.
//!
//! A step's own size says little of that, since any operation may be repeated on every shard of a variable.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The memory that one call of the planner may take, and how much it has wanted. Clones share that count.
///
/// A planner that wants more leaves by unwinding, as one that is cancelled does.
#[derive(Clone, Debug)]
pub struct MemoryLimit {
    most_bytes: u64,
    wanted_bytes: Arc<AtomicU64>,
}

/// No limit.
impl Default for MemoryLimit {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

impl MemoryLimit {
    /// A limit of about so many bytes.
    pub fn new(most_bytes: u64) -> Self {
        Self { most_bytes, wanted_bytes: Arc::default() }
    }

    /// What it allows.
    pub fn most_bytes(&self) -> u64 {
        self.most_bytes
    }

    /// The size of the largest draft so far.
    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes.load(Relaxed)
    }

    /// Whether it has stopped the planner.
    pub fn is_exceeded(&self) -> bool {
        self.wanted_bytes() > self.most_bytes
    }

    /// Unwinds if a draft may not grow to this size.
    pub(crate) fn check(&self, bytes: u64) {
        if bytes > self.wanted_bytes() {
            self.wanted_bytes.fetch_max(bytes, Relaxed);
        }
        if bytes > self.most_bytes {
            resume_unwind(Box::new("the plan is too large"));
        }
    }
}
