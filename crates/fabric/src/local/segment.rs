//! The machine's shared memory. All the engine's raw pointers into it are made here.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::mm::{MprotectFlags, mprotect};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use super::mapping::{HUGE_PAGE_BYTES, Mapping};
use super::ring::Ring;
use super::signals::{GROUP_TASKS, Group};

/// Address space only: a page exists once it is written.
const MOST_SEGMENT_BYTES: usize = 16 << 40;
/// The most address space that one process has in its machine's shared memory.
const MOST_REGION_BYTES: usize = 64 << 30;
/// The least that it has, under a limit on file size or address space.
const LEAST_REGION_BYTES: usize = 4 << 30;
/// The start of each region holds its owner's [`Heartbeat`], and then a task's ring. Its tensors follow.
const HEADER_BYTES: usize = (size_of::<Heartbeat>() + size_of::<Ring>()).next_multiple_of(4 << 10);
/// Tasks that run one program put each tensor at the same place in their regions. An agent reads them side by side, and
/// there they would compete for the same sets of its caches. So each region's tensors start this much later than the last's.
const STAGGER_BYTES: usize = 69 * 128;
/// How many regions in a row start their tensors at different offsets, before the offsets repeat.
const STAGGERED_REGIONS: usize = 32;

/// What a child process needs in order to open its parent's segment, beside its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    regions: usize,
    region_bytes: usize,
}

impl Layout {
    /// The largest regions that the process's limits allow.
    fn within_limits(regions: usize) -> io::Result<Self> {
        let region_bytes = MOST_REGION_BYTES.min(MOST_SEGMENT_BYTES / regions.next_power_of_two());
        let mut layout = Self { regions, region_bytes };
        // Half of the addresses are left for everything else.
        for (resource, factor, name) in
            [(Resource::Fsize, 1, "file size (ulimit -f)"), (Resource::As, 2, "address space (ulimit -v)")]
        {
            let limit = getrlimit(resource).current.unwrap_or(u64::MAX);
            while let needed = factor * layout.signals().end as u64
                && needed > limit
            {
                if layout.region_bytes <= LEAST_REGION_BYTES {
                    return Err(io::Error::other(format!(
                        "the limit on {name} is too low for the machine's shared memory, which is sparse. Raise it to {} GiB",
                        needed.div_ceil(1 << 30)
                    )));
                }
                layout.region_bytes /= 2;
            }
        }
        Ok(layout)
    }

    /// Where the signals are, after the last region. There are fewer tasks than regions.
    fn signals(&self) -> Range<usize> {
        let start = self.regions * self.region_bytes;
        start..start + self.regions.div_ceil(GROUP_TASKS) * size_of::<Group>()
    }
}

/// Signs of life, which a process writes and its neighbours read.
#[repr(C)]
pub struct Heartbeat {
    /// Grows for as long as the process runs at all, even inside a long kernel.
    pub beats: AtomicU64,
    /// How late most of its recent beats have been.
    pub lag_nanoseconds: AtomicU64,
    /// The time that it has spent running instructions.
    pub busy_nanoseconds: AtomicU64,
    /// The time that its threads have spent on steps: in all, and apart from their waits for a core.
    pub stepping_nanoseconds: [AtomicU64; 2],
    /// The same as of the end of a recent step, and how many steps it had staged by then.
    pub stepped_nanoseconds: [AtomicU64; 2],
    /// See `stepped_nanoseconds`.
    pub steps: AtomicU64,
    /// Not zero if its main thread has work and gets nowhere with it, though the beats go on.
    pub is_stuck: AtomicU64,
    /// Not zero if it has lately been halted for most of the time, though it beats in between.
    pub is_halting: AtomicU64,
}

/// A mapping of all the regions, of which one is writable, and of the signals by which their owners wake each other.
///
/// It has no name in any file system, so it goes when the last of its processes does, however they end.
pub struct Segment {
    file: File,
    map: Mapping,
    layout: Layout,
    own: usize,
}

impl Segment {
    /// A new segment. The caller owns region 0.
    pub fn create(regions: usize) -> io::Result<Arc<Self>> {
        let file = File::from(memfd_create("stepwise", MemfdFlags::CLOEXEC)?);
        let layout = Layout::within_limits(regions)?;
        file.set_len(layout.signals().end as u64)?;
        Self::map(file, layout, 0)
    }

    /// Another process's segment, with `region` as the caller's own.
    pub fn open(file: OwnedFd, layout: Layout, region: usize) -> io::Result<Arc<Self>> {
        Self::map(file.into(), layout, region)
    }

    /// The segment as the owner of another region has it.
    #[cfg(test)]
    pub(super) fn for_region(&self, region: usize) -> Arc<Self> {
        Self::map(self.file.try_clone().unwrap(), self.layout, region).unwrap()
    }

    fn map(file: File, layout: Layout, own: usize) -> io::Result<Arc<Self>> {
        let map = Mapping::new(&file, layout.signals().end)?;
        let segment = Self { file, map, layout, own };
        let writable = MprotectFlags::READ | MprotectFlags::WRITE;
        for span in [segment.region(own), layout.signals()] {
            // SAFETY: both ranges are inside the mapping, and no reference into it exists yet.
            unsafe { mprotect(segment.map.as_mut_ptr().add(span.start).cast(), span.len(), writable)? };
        }
        Ok(Arc::new(segment))
    }

    /// What a child passes to [`Self::open`].
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The file that a child must be sent too.
    pub fn file(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    /// A region's heartbeat. Only its owner may store to it.
    pub fn heartbeat(&self, region: usize) -> &Heartbeat {
        // SAFETY: the address is page-aligned and mapped, is only ever used as these atomics, and any bits
        // are valid for them. Relaxed loads are allowed on read-only pages.
        unsafe { &*self.map.as_ptr().add(self.region(region).start).cast() }
    }

    pub(super) fn groups(&self) -> &[Group] {
        let span = self.layout.signals();
        // SAFETY: the range is page-aligned, mapped and writable, is only ever used as these atomics, and any bits are valid for them.
        unsafe {
            std::slice::from_raw_parts(self.address(span.start).cast(), span.len() / size_of::<Group>())
        }
    }

    pub(super) fn own_region(&self) -> usize {
        self.own
    }

    /// Where the task that owns a region has its ring.
    pub(super) fn ring_offset(&self, region: usize) -> usize {
        self.region(region).start + size_of::<Heartbeat>()
    }

    pub(super) fn address(&self, offset: usize) -> *const u8 {
        self.map.as_ptr().wrapping_add(offset)
    }

    /// Gives a dead process's region back to the system. Nothing in it may still be on loan.
    pub fn clear(&self, region: usize) {
        self.discard(self.region(region));
    }

    fn region(&self, region: usize) -> Range<usize> {
        assert!(region < self.layout.regions);
        region * self.layout.region_bytes..(region + 1) * self.layout.region_bytes
    }

    /// The part of the caller's region that tensors may use.
    pub(super) fn arena(&self) -> Range<usize> {
        let own = self.region(self.own);
        own.start + HEADER_BYTES + self.own % STAGGERED_REGIONS * STAGGER_BYTES..own.end
    }

    /// Asks for the huge page that starts at `offset`. If the system has none, the small ones stay.
    pub(super) fn enlarge_page(&self, offset: usize) -> io::Result<()> {
        assert!(self.arena().contains(&(offset + HUGE_PAGE_BYTES - 1)));
        // The system will not make a huge page out of nothing at all.
        let _ = fallocate(&self.file, FallocateFlags::KEEP_SIZE, offset as u64, 1);
        // SAFETY: the range is mapped, and this advice changes no contents.
        let outcome = unsafe {
            libc::madvise(self.map.as_mut_ptr().add(offset).cast(), HUGE_PAGE_BYTES, libc::MADV_COLLAPSE)
        };
        if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    pub(super) fn discard(&self, span: Range<usize>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        if let Err(error) = fallocate(&self.file, flags, span.start as u64, span.len() as u64) {
            tracing::warn!(%error, "could not give back shared memory");
        }
    }

    /// Where `bytes` start in the segment, if they are in it.
    pub(super) fn offset_of(&self, bytes: &[u8]) -> Option<usize> {
        bytes.as_ptr().addr().checked_sub(self.map.as_ptr().addr()).filter(|&offset| offset < self.map.len())
    }

    /// Only the agent lends what it has borrowed. A task's loans are taken back when it dies, so anything that it had
    /// lent onward would be overwritten while others were still reading it.
    pub(super) fn may_lend(&self, offset: usize) -> bool {
        self.own == 0 || self.arena().contains(&offset)
    }

    pub(super) fn contains(&self, offset: usize, bytes: usize) -> bool {
        offset.checked_add(bytes).is_some_and(|end| end <= self.map.len())
    }

    /// # Safety
    /// `span` must be inside the segment, and no process may write it while the result lives.
    pub(super) unsafe fn bytes(&self, span: &Range<usize>) -> &[u8] {
        // SAFETY: as the caller promises.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().add(span.start), span.len()) }
    }

    /// # Safety
    /// `span` must be inside the caller's region, and nothing else may use it while the result lives.
    #[allow(clippy::mut_from_ref)]
    pub(super) unsafe fn bytes_mut(&self, span: &Range<usize>) -> &mut [u8] {
        // SAFETY: as the caller promises.
        unsafe { std::slice::from_raw_parts_mut(self.map.as_mut_ptr().add(span.start), span.len()) }
    }
}
