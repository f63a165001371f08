//! Allocation within a process's own region.
//!
//! Freed memory keeps its pages, so a steady step takes no page fault. They go back to the system when the process needs the
//! room, or when they have lain idle for some seconds.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use stepwise_tensor::{Memory, Pool, prefetch_all};

use super::mapping::HUGE_PAGE_BYTES;
use super::space::Space;
use super::{Segment, huge_pages};

/// Anything smaller is cheaper to copy into a message than to lend.
pub(super) const LEAST_SHARED_BYTES: usize = 512;
/// A block of shared memory starts on a pair of cache lines.
const ALIGNMENT: usize = 128;
/// A smaller block is kept for the next tensor of its size. A larger one joins the free space around it.
const LARGE_BYTES: usize = 256 << 10;
/// Small blocks come in four sizes to each doubling, so at most a fifth of one is waste.
const CLASSES: usize = 4 * (LARGE_BYTES / LEAST_SHARED_BYTES).ilog2() as usize + 1;
/// Giving back this many pages takes tens of milliseconds, so it is left to a thread of its own.
const SLOW_TO_DISCARD_BYTES: usize = 128 << 20;
/// A block from half a huge page up to this size can start on huge pages. A larger one would hold its task up for too long.
const MOST_ENLARGED_AT_ONCE: usize = 32 << 20;
/// A region may keep this much memory, however little room its process has.
const LEAST_ROOM_BYTES: usize = 8 << 20;
/// Shared memory that no tensor has used for this long, or at most twice as long, goes back to the system.
const STALE_AFTER: Duration = Duration::from_secs(5);
/// How often a busy region is looked over for pages to enlarge or give back.
const UPKEEP_EVERY: Duration = Duration::from_secs(1);
/// A region earns huge pages by handing out and taking back this much, so that a process with little to do stays small.
const BUSY_BYTES: usize = 16 << 20;

/// The tensors' memory in one region. There must be only one for each.
#[derive(Clone)]
pub struct RegionPool(Arc<Shared>);

struct Shared {
    segment: Arc<Segment>,
    state: Mutex<State>,
}

struct State {
    /// The bytes that have been handed out or freed since stale memory was last looked for.
    traffic: usize,
    /// Whether a thread is seeing to huge pages and stale memory.
    has_upkeep: bool,
    enlarges_at_once: bool,
    /// A bit for each class that has been asked for in the same time.
    recent_classes: u64,
    /// For each class, the starts of its free blocks. The last freed is the first used again, while it is still in the cache.
    spares: [Vec<usize>; CLASSES],
    space: Space,
    /// Idle pages are kept only while the region takes no more than this.
    room: usize,
}

impl State {
    fn free_spares(&mut self, class: usize) {
        let spares = std::mem::take(&mut self.spares[class]);
        spares.into_iter().for_each(|start| self.space.free(start..start + size_of_class(class)));
    }

    /// Frees all spares unless there is room for them and `bytes` more. Otherwise each class could keep as much as a whole step may have.
    fn make_room(&mut self, bytes: usize) {
        if self.space.occupied_bytes().saturating_add(bytes) > self.room {
            (0..CLASSES).for_each(|class| self.free_spares(class));
        }
    }
}

impl RegionPool {
    /// A pool over the region that this process owns.
    pub fn new(segment: Arc<Segment>) -> Self {
        let state = State {
            traffic: 0,
            has_upkeep: false,
            enlarges_at_once: false,
            recent_classes: 0,
            spares: [const { Vec::new() }; CLASSES],
            space: Space::new(segment.arena()),
            room: usize::MAX,
        };
        Self(Arc::new(Shared { segment, state: Mutex::new(state) }))
    }

    /// Has large blocks start on huge pages, which costs less than faulting small ones in and moving them later. But making one waits
    /// for every core, so this is not for a host that is crowded with processes.
    pub fn enlarge_at_once(&self) {
        self.state().enlarges_at_once = true;
    }

    /// At least the memory that the region has from the system.
    pub fn resident_bytes(&self) -> usize {
        self.state().space.resident_bytes()
    }

    /// The segment that it is part of.
    pub fn segment(&self) -> &Arc<Segment> {
        &self.0.segment
    }

    pub(super) fn prefetch(&self) {
        prefetch_all(std::slice::from_ref(&*self.0));
    }

    #[inline]
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline]
    fn note_traffic(&self, state: &mut State, bytes: usize) {
        state.traffic = state.traffic.saturating_add(bytes);
        if !state.has_upkeep && state.traffic >= BUSY_BYTES {
            self.begin_upkeep(state);
        }
    }

    #[cold]
    fn begin_upkeep(&self, state: &mut State) {
        let (pool, thread) = (Arc::downgrade(&self.0), std::thread::Builder::new().name("region".into()));
        // If the system refuses a thread, it is asked again after as much traffic again.
        state.has_upkeep = thread.stack_size(64 << 10).spawn(move || keep_up(&pool)).is_ok();
        state.traffic = 0;
    }

    #[inline(never)]
    fn carve(&self, mut state: MutexGuard<State>, bytes: usize) -> Option<usize> {
        state.make_room(bytes);
        let start = state.space.take(bytes, bytes <= LARGE_BYTES)?;
        let is_huge =
            state.enlarges_at_once && (HUGE_PAGE_BYTES / 2..=MOST_ENLARGED_AT_ONCE).contains(&bytes);
        let fresh = is_huge.then(|| state.space.fresh_pages(start..start + bytes));
        self.keep_within_room(state);
        // If the system has no huge page, small ones will do.
        fresh.into_iter().flatten().for_each(|page| drop(self.segment().enlarge_page(page)));
        Some(start)
    }

    #[inline(never)]
    fn free_large(&self, mut state: MutexGuard<State>, block: Range<usize>) {
        state.space.free(block);
        self.keep_within_room(state);
    }

    fn keep_within_room(&self, mut state: MutexGuard<State>) {
        let room = state.room;
        let spans = state.space.withdraw_beyond(room);
        drop(state);
        let in_background = || {
            let (pool, spans) = (self.clone(), spans.clone());
            std::thread::Builder::new().spawn(move || pool.discard(&spans))
        };
        if spans.iter().map(Range::len).sum::<usize>() < SLOW_TO_DISCARD_BYTES || in_background().is_err() {
            self.discard(&spans);
        }
    }

    fn discard(&self, withdrawn: &[Range<usize>]) {
        for span in withdrawn {
            self.segment().discard(span.clone());
            self.state().space.put_back(span.clone());
        }
    }

    /// Gives back what has not been used since the last call. False if there is no more upkeep to do.
    fn give_back_stale(&self) -> bool {
        let mut state = self.state();
        let recent_classes = std::mem::take(&mut state.recent_classes);
        for class in (0..CLASSES).filter(|class| recent_classes >> class & 1 == 0) {
            state.free_spares(class);
        }
        let stale = state.space.withdraw_stale();
        let goes_on = std::mem::take(&mut state.traffic) > 0 || state.space.has_idle_pages();
        state.has_upkeep = goes_on;
        drop(state);
        self.discard(&stale);
        goes_on
    }
}

fn keep_up(pool: &Weak<Shared>) {
    let mut looked = Instant::now();
    while let Some(pool) = pool.upgrade().map(RegionPool) {
        let busy = pool.state().space.take_busy_pages();
        huge_pages::enlarge(pool.segment(), busy, |page| pool.state().space.may_enlarge(page));
        if looked.elapsed() >= STALE_AFTER {
            if !pool.give_back_stale() {
                return;
            }
            looked = Instant::now();
        }
        drop(pool);
        std::thread::sleep(UPKEEP_EVERY);
    }
}

/// The smallest class that holds `bytes`.
#[inline]
fn class_of(bytes: usize) -> usize {
    let shift = bytes.ilog2() - 2;
    4 * (shift - ALIGNMENT.ilog2()) as usize + ((bytes - 1) >> shift) - 3
}

#[inline]
fn size_of_class(class: usize) -> usize {
    ((4 + class % 4) * ALIGNMENT) << (class / 4)
}

impl Pool for RegionPool {
    fn allocate(&self, bytes: usize) -> Option<Box<dyn Memory>> {
        if bytes < LEAST_SHARED_BYTES {
            return None;
        }
        let mut state = self.state();
        self.note_traffic(&mut state, bytes);
        let (size, spare) = if bytes <= LARGE_BYTES {
            let class = class_of(bytes);
            state.recent_classes |= 1 << class;
            (size_of_class(class), state.spares[class].pop())
        } else {
            (bytes.checked_next_multiple_of(ALIGNMENT)?, None)
        };
        let start = spare.or_else(|| self.carve(state, size))?;
        Some(Box::new(Block { pool: self.clone(), span: start..start + size }))
    }

    fn holds(&self, bytes: &[u8]) -> bool {
        self.segment().offset_of(bytes).is_some_and(|offset| self.segment().may_lend(offset))
    }

    fn keep_within(&self, bytes: usize) {
        let mut state = self.state();
        state.room = bytes.max(LEAST_ROOM_BYTES);
        state.make_room(0);
        self.keep_within_room(state);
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
        let mut state = self.pool.state();
        self.pool.note_traffic(&mut state, self.span.len());
        if self.span.len() <= LARGE_BYTES {
            state.spares[class_of(self.span.len())].push(self.span.start);
        } else {
            self.pool.free_large(state, self.span.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills some blocks, and says what share of them still had the last filling. A page that was given back is zero.
    fn kept_share(pool: &RegionPool, count: usize, bytes: usize) -> f64 {
        let mut blocks = Vec::from_iter((0..count).map(|_| pool.allocate(bytes).unwrap()));
        let samples = Vec::from_iter(blocks.iter().flat_map(|it| it.bytes().iter().step_by(4096)).copied());
        blocks.iter_mut().for_each(|block| block.bytes_mut().unwrap().fill(1));
        samples.iter().map(|&sample| f64::from(sample)).sum::<f64>() / samples.len() as f64
    }

    #[test]
    fn pages_are_kept_until_they_are_stale_or_their_room_is_needed() {
        let pool = RegionPool::new(Segment::create(1).unwrap());
        pool.state().has_upkeep = true;
        assert_eq!(kept_share(&pool, 1, 100 << 20), 0.0);
        assert!(pool.give_back_stale());
        assert_eq!(kept_share(&pool, 5, 20 << 20), 1.0);
        pool.keep_within(50 << 20);
        assert!((0.45..0.55).contains(&kept_share(&pool, 800, 128 << 10)));
        while pool.give_back_stale() {}
        assert!(kept_share(&pool, 800, 128 << 10) < 0.03);
    }

    #[test]
    fn a_block_that_starts_on_huge_pages_leaves_its_neighbours_as_they_were() {
        let pool = RegionPool::new(Segment::create(1).unwrap());
        pool.enlarge_at_once();
        let blocks = [1, 2, 3, 4].map(|number| {
            let mut block = pool.allocate(number * (700 << 10)).unwrap();
            block.bytes_mut().unwrap().fill(number as u8);
            (block, number as u8)
        });
        assert!(blocks.iter().all(|(block, number)| block.bytes().iter().all(|byte| byte == number)));
    }

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        for bytes in LEAST_SHARED_BYTES..=LARGE_BYTES {
            assert_eq!((0..CLASSES).find(|&class| size_of_class(class) >= bytes), Some(class_of(bytes)));
        }
    }
}
