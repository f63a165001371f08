//! A small, dense heap for the one thread that runs a worker's steps.
//!
//! That thread wakes with cold caches and no address translated. A general allocator spreads its blocks over a page
//! for each size, and goes through a whole page before it reuses one, so nearly every allocation is a miss. Here all
//! sizes lie together on huge pages, and the block freed last is used first.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::io;
use std::ptr::{self, null_mut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use stepwise_fabric::local::RegionPool;
use stepwise_tensor::{Pool, prefetch_all, prefetch_near};

/// The size of the dense heap of a task's main thread.
const TASK_HEAP_BYTES: usize = 512 << 10;
/// The size of the dense heap of an agent's main thread.
const AGENT_HEAP_BYTES: usize = 8 << 20;
/// Every block of the dense heap is aligned to this.
const GRAIN: usize = 16;
/// A block of whole cache lines starts on one.
const LINE: usize = 64;
/// The dense heap serves no larger block.
const LARGEST_BLOCK: usize = 128 << 10;
/// How many sizes of block the dense heap has.
const CLASSES: usize = class_of(LARGEST_BLOCK).0 + 1;
/// No block takes more than one part in so many of the space.
const LEAST_BLOCKS: usize = 32;

/// The most freed blocks that are fetched ahead when a task wakes.
const REMEMBERED_BLOCKS: usize = 64;

/// An allocator that serves a worker's own thread from the space that it has settled in. Other threads, large blocks
/// and whatever no longer fits go to `A`, so the space bounds what can be wasted.
pub struct WorkerHeap<A>(pub A);

/// A free block.
struct Link {
    next: *mut Link,
    class: usize,
}

/// What all threads know of the space.
struct Commons {
    start: AtomicUsize,
    bytes: AtomicUsize,
    /// Blocks that other threads have freed.
    strays: AtomicPtr<Link>,
}

static COMMONS: Commons =
    Commons { start: AtomicUsize::new(0), bytes: AtomicUsize::new(0), strays: AtomicPtr::new(null_mut()) };

/// What only the settled thread uses.
struct Lists {
    /// Zero in any other thread.
    size_limit: Cell<usize>,
    fresh: Cell<*mut u8>,
    fresh_bytes: Cell<usize>,
    free: [Cell<*mut Link>; CLASSES],
    /// The low halves of the addresses of some blocks freed since the last [`warm_up`], by a hash of those. The rest are zero.
    freed: [Cell<u32>; REMEMBERED_BLOCKS],
}

thread_local! {
    static LISTS: Lists = const {
        Lists {
            size_limit: Cell::new(0),
            fresh: Cell::new(null_mut()),
            fresh_bytes: Cell::new(0),
            free: [const { Cell::new(null_mut()) }; CLASSES],
            freed: [const { Cell::new(0) }; REMEMBERED_BLOCKS],
        }
    };
}

/// Unlike a larger closure given to `with`, this is always inlined.
#[inline(always)]
fn lists() -> &'static Lists {
    // SAFETY: the lists last as long as their thread, and a reference to cells cannot leave it.
    unsafe { &*LISTS.with(ptr::from_ref) }
}

/// Takes the calling thread's blocks from `space`. Only the first call in a process has any effect.
fn settle_in(space: &'static mut [u8]) {
    let (bytes, start) = (space.len(), space.as_mut_ptr());
    if COMMONS.start.compare_exchange(0, start.addr(), Relaxed, Relaxed).is_ok() {
        COMMONS.bytes.store(bytes, Release);
        lists().fresh.set(start);
        lists().fresh_bytes.set(bytes);
        lists().size_limit.set(LARGEST_BLOCK.min(bytes / LEAST_BLOCKS));
    }
}

/// Settles beside a task's tensors. A huge page of its own for the heap would double the size of a task.
pub(super) fn settle_in_region(pool: &RegionPool) {
    let block = pool.allocate(TASK_HEAP_BYTES).and_then(|block| Box::leak(block).bytes_mut());
    settle_in(block.expect("a new region has room"));
}

/// Settles in private memory, which an agent needs for its keys.
pub(super) fn settle_on_huge_pages() -> io::Result<()> {
    // SAFETY: the mapping is new and is never unmapped, and the advice changes no contents.
    settle_in(unsafe {
        let start = mmap_anonymous(
            null_mut(),
            AGENT_HEAP_BYTES,
            ProtFlags::READ | ProtFlags::WRITE,
            MapFlags::PRIVATE,
        )?;
        let _ = madvise(start, AGENT_HEAP_BYTES, Advice::LinuxHugepage);
        std::slice::from_raw_parts_mut(start.cast(), AGENT_HEAP_BYTES)
    });
    Ok(())
}

/// Starts to fetch the blocks that were freed before this thread slept, since it is about to use them again. They then arrive
/// together, where each would have been a miss of its own.
pub(super) fn warm_up() {
    let (lists, start) = (lists(), COMMONS.start.load(Relaxed));
    prefetch_all(std::slice::from_ref(lists));
    for low in lists.freed.iter().map(Cell::take) {
        let offset = std::hint::select_unpredictable(low == 0, 0, low.wrapping_sub(start as u32));
        prefetch_near(ptr::without_provenance::<u8>(start + offset as usize));
    }
}

/// The class that holds `bytes`, which is not zero, and the size of its blocks. There are four to each doubling.
#[inline]
const fn class_of(bytes: usize) -> (usize, usize) {
    let shift = ((bytes - 1) | (4 * GRAIN)).ilog2() - 2;
    let steps = (bytes - 1) >> shift;
    (4 * (shift - GRAIN.ilog2()) as usize + steps, (steps + 1) << shift)
}

impl Commons {
    #[inline]
    fn holds(&self, block: *mut u8) -> bool {
        let bytes = self.bytes.load(Acquire);
        block.addr().wrapping_sub(self.start.load(Relaxed)) < bytes
    }

    /// # Safety
    /// `block` must be one of this class that is no longer in use.
    #[cold]
    unsafe fn add_stray(&self, block: *mut Link, class: usize) {
        let _ = self.strays.fetch_update(Release, Relaxed, |next| {
            // SAFETY: every block has room for a link.
            unsafe { block.write(Link { next, class }) };
            Some(block)
        });
    }
}

impl Lists {
    /// Null if this is not for the space to serve.
    #[inline]
    fn take(&self, layout: Layout) -> *mut u8 {
        if layout.size() > self.size_limit.get() || layout.align() > GRAIN {
            return null_mut();
        }
        let (class, bytes) = class_of(layout.size());
        self.pop(class).unwrap_or_else(|| self.find(class, bytes))
    }

    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let block = self.free[class].get();
        // SAFETY: a listed block holds a link.
        self.free[class].set(unsafe { block.as_ref() }?.next);
        prefetch_near(self.free[class].get());
        Some(block.cast())
    }

    /// # Safety
    /// As for [`Commons::add_stray`].
    #[inline]
    unsafe fn push(&self, block: *mut Link, class: usize) {
        // SAFETY: every block has room for a link.
        unsafe { block.write(Link { next: self.free[class].replace(block), class }) };
        self.freed[block.addr() / LINE % REMEMBERED_BLOCKS].set(block.addr() as u32);
    }

    #[cold]
    fn find(&self, class: usize, bytes: usize) -> *mut u8 {
        let mut stray = COMMONS.strays.swap(null_mut(), Acquire);
        while !stray.is_null() {
            // SAFETY: a stray holds a link, and the swap made it this thread's.
            unsafe {
                let Link { next, class } = stray.read();
                self.push(std::mem::replace(&mut stray, next), class);
            }
        }
        self.pop(class).unwrap_or_else(|| {
            let gap = self.fresh.get().align_offset(if bytes.is_multiple_of(LINE) { LINE } else { GRAIN });
            let Some(left) = self.fresh_bytes.get().checked_sub(gap + bytes) else { return null_mut() };
            self.fresh_bytes.set(left);
            self.fresh.replace(self.fresh.get().wrapping_add(gap + bytes)).wrapping_add(gap)
        })
    }
}

// SAFETY: a block of the space is aligned to `GRAIN`, is as large as its class, and is on no list while it is in use.
// Any other block is `A`'s from first to last.
unsafe impl<A: GlobalAlloc> GlobalAlloc for WorkerHeap<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = lists().take(layout);
        // SAFETY: as the caller promises.
        if block.is_null() { unsafe { self.0.alloc(layout) } } else { block }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let block = lists().take(layout);
        // SAFETY: as the caller promises, and the block is at least this large.
        unsafe {
            if block.is_null() {
                return self.0.alloc_zeroed(layout);
            }
            block.write_bytes(0, layout.size());
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the layout that the block was made for, and has finished with it.
        unsafe {
            match (COMMONS.holds(block), lists().size_limit.get()) {
                (false, _) => self.0.dealloc(block, layout),
                (true, 0) => COMMONS.add_stray(block.cast(), class_of(layout.size()).0),
                (true, _) => lists().push(block.cast(), class_of(layout.size()).0),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as the caller promises. Both blocks hold what is copied.
        unsafe {
            if !COMMONS.holds(block) {
                return self.0.realloc(block, layout, bytes);
            } else if class_of(bytes).0 == class_of(layout.size()).0 {
                return block;
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, bytes.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use super::*;

    #[test]
    fn each_class_has_one_size_which_holds_its_blocks() {
        for bytes in 1..LARGEST_BLOCK {
            let ((class, size), (next_class, next_size)) = (class_of(bytes), class_of(bytes + 1));
            assert!(size >= bytes && size.is_multiple_of(GRAIN));
            assert_eq!(next_class, class + usize::from(next_size != size));
        }
    }

    #[test]
    fn blocks_keep_their_contents_through_growth_overflow_and_other_threads() {
        let heap = &WorkerHeap(System);
        settle_in(vec![0; 64 << 10].leak());
        let layout = |bytes| Layout::from_size_align(bytes, 8).unwrap();
        // SAFETY: each block is used within its size, and freed once with its layout.
        unsafe {
            let make = |mark: usize| {
                let (block, bytes) = (heap.alloc_zeroed(layout(mark + 1)), 1 + mark * 37 % 3000);
                assert!(std::slice::from_raw_parts(block, mark + 1).iter().all(|&byte| byte == 0));
                block.write(mark as u8);
                let block = heap.realloc(block, layout(mark + 1), bytes);
                block.add(1).write_bytes(mark as u8, bytes - 1);
                std::slice::from_raw_parts_mut(block, bytes)
            };
            for _ in 0..3 {
                let mut blocks: Vec<_> = (0..200).map(make).collect();
                let own = blocks.iter_mut().map(|block| usize::from(COMMONS.holds(block.as_mut_ptr())));
                assert!((20..200).contains(&own.sum::<usize>()));
                assert!(blocks.iter().zip(0..).all(|(block, mark)| block.iter().all(|&byte| byte == mark)));
                let free = |block: &mut [u8]| heap.dealloc(block.as_mut_ptr(), layout(block.len()));
                std::thread::scope(|scope| drop(scope.spawn(|| blocks.into_iter().for_each(free))));
            }
        }
    }
}
