//! Allocation within a process's own region.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stepwise_tensor::{Memory, Pool};

use super::Segment;
use super::huge_pages::HugePages;

/// Anything smaller is cheaper to copy into a message than to lend.
pub(super) const LEAST_SHARED_BYTES: usize = 512;
/// Blocks of this size and up are page-aligned, and give their pages back when too many are idle.
const LARGE_BYTES: usize = 256 << 10;
/// The most that a process keeps in idle large blocks. Further ones give their pages back when they are freed.
const MOST_IDLE_LARGE_BYTES: usize = 64 << 20;
/// Giving back this many pages takes tens of milliseconds, so it is left to a thread of its own.
const SLOW_TO_DISCARD_BYTES: usize = 128 << 20;
/// Four sizes to each doubling, so at most a fifth of a block is waste.
const CLASSES: usize = 4 * usize::BITS as usize;

/// Blocks in a few sizes. The last freed is the first used again, while it is still in the cache.
///
/// There must be only one for each region.
#[derive(Clone)]
pub struct RegionPool(Arc<Shared>);

struct Shared {
    segment: Arc<Segment>,
    state: Mutex<State>,
}

struct State {
    /// Never yet handed out.
    fresh: Range<usize>,
    /// For each class, the offsets of free blocks that still have their pages, and of those that do not.
    warm: Vec<Vec<usize>>,
    cold: Vec<Vec<usize>>,
    idle_large_bytes: usize,
    huge_pages: HugePages,
}

impl RegionPool {
    /// A pool over the region that this process owns.
    pub fn new(segment: Arc<Segment>) -> Self {
        let (fresh, lists) = (segment.arena(), || vec![Vec::new(); CLASSES]);
        let state = State {
            fresh,
            warm: lists(),
            cold: lists(),
            idle_large_bytes: 0,
            huge_pages: HugePages::new(&segment),
        };
        Self(Arc::new(Shared { segment, state: Mutex::new(state) }))
    }

    /// The segment that it is part of.
    pub fn segment(&self) -> &Arc<Segment> {
        &self.0.segment
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The class that holds `bytes`, and the size of its blocks.
fn class_of(bytes: usize) -> (usize, usize) {
    let size = bytes.next_multiple_of(1 << (bytes.ilog2() - 2));
    (4 * size.ilog2() as usize + (size >> (size.ilog2() - 2)) % 4, size)
}

impl Pool for RegionPool {
    fn allocate(&self, bytes: usize) -> Option<Box<dyn Memory>> {
        if bytes < LEAST_SHARED_BYTES {
            return None;
        }
        let ((class, size), mut state) = (class_of(bytes), self.state());
        let start = if let Some(start) = state.warm[class].pop() {
            state.idle_large_bytes -= if size >= LARGE_BYTES { size } else { 0 };
            start
        } else if let Some(start) = state.cold[class].pop() {
            start
        } else {
            let start = state.fresh.start.next_multiple_of(if size >= LARGE_BYTES { 64 << 10 } else { 128 });
            state.fresh.start = start.checked_add(size).filter(|&end| end <= state.fresh.end)?;
            start
        };
        let end = state.fresh.start;
        state.huge_pages.note_use(self.segment(), size, end);
        Some(Box::new(Block { pool: self.clone(), span: start..start + size }))
    }

    fn holds(&self, bytes: &[u8]) -> bool {
        self.segment().offset_of(bytes).is_some_and(|offset| self.segment().may_lend(offset))
    }
}

struct Block {
    pool: RegionPool,
    span: Range<usize>,
}

impl Memory for Block {
    fn bytes(&self) -> &[u8] {
        // SAFETY: the span is this block's alone, and writing it needs `&mut self`.
        unsafe { self.pool.segment().bytes(&self.span) }
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        // SAFETY: the span is this block's alone. A channel keeps a clone of each tensor that it has lent, so
        // no one has `&mut self` while another process is reading.
        Some(unsafe { self.pool.segment().bytes_mut(&self.span) })
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let ((class, size), mut state) = (class_of(self.span.len()), self.pool.state());
        if size < LARGE_BYTES || state.idle_large_bytes + size <= MOST_IDLE_LARGE_BYTES {
            state.idle_large_bytes += if size >= LARGE_BYTES { size } else { 0 };
            return state.warm[class].push(self.span.start);
        }
        drop(state);
        let (pool, span) = (self.pool.clone(), self.span.clone());
        let discard = move || {
            pool.segment().discard(span.clone());
            pool.state().cold[class].push(span.start);
        };
        if size < SLOW_TO_DISCARD_BYTES || std::thread::Builder::new().spawn(discard.clone()).is_err() {
            discard();
        }
    }
}
