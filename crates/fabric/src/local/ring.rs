//! A stream of bytes each way between an agent and one task, through shared memory.
//!
//! Each ring lies in its writer's region, with that end's counts. Bytes are published by one store after they have been written, so a
//! writer that is killed or frozen at any instruction leaves a stream that is merely shorter.
#![allow(unsafe_code)]

use std::cell::UnsafeCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use stepwise_tensor::{Memory, Pool};

use super::{RegionPool, Segment};

/// The capacity of the ring in each direction between an agent and a task. A longer message goes through it in pieces.
const RING_BYTES: usize = 32 << 10;

/// All that one end writes.
#[repr(C)]
pub(super) struct Ring {
    /// How many bytes this end has ever written.
    written: AtomicUsize,
    /// How many it has ever read from the other ring.
    read: AtomicUsize,
    /// Not zero while it has bytes for which there is no room.
    is_blocked: AtomicUsize,
    bytes: UnsafeCell<[u8; RING_BYTES]>,
}

/// One end of a pair of rings.
pub(super) struct Rings {
    segment: Arc<Segment>,
    /// The offsets in the segment of this end's ring and of the other's.
    own: usize,
    other: usize,
    /// Holds an agent's ring. A task's has a fixed place.
    _block: Option<Box<dyn Memory>>,
}

impl Rings {
    /// An agent's end, for the task that is about to start in this empty region.
    pub fn to_task(pool: &RegionPool, region: usize) -> io::Result<Self> {
        let mut block = pool.allocate(size_of::<Ring>()).ok_or(io::ErrorKind::OutOfMemory)?;
        block.bytes_mut().expect("a pool's memory is writable")[..std::mem::offset_of!(Ring, bytes)].fill(0);
        let segment = pool.segment().clone();
        let own = segment.offset_of(block.bytes()).expect("the pool is in its segment");
        Ok(Self { own, other: segment.ring_offset(region), segment, _block: Some(block) })
    }

    /// A task's end, given the [`Self::offset`] of its agent's.
    pub fn to_agent(segment: Arc<Segment>, other: usize) -> Self {
        assert!(segment.contains(other, size_of::<Ring>()) && other.is_multiple_of(align_of::<Ring>()));
        Self { own: segment.ring_offset(segment.own_region()), other, segment, _block: None }
    }

    pub fn offset(&self) -> usize {
        self.own
    }

    fn rings(&self) -> [&Ring; 2] {
        // SAFETY: both are mapped and aligned, are only ever used as rings, and any bits are valid in one.
        [self.own, self.other].map(|offset| unsafe { &*self.segment.address(offset).cast() })
    }

    /// Writes as much as there is room for, and says how much that was. If it was not all, the reader will know.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        let mut taken = self.write_some(bytes);
        let is_blocked = usize::from(taken < bytes.len());
        let flag = &self.rings()[0].is_blocked;
        if flag.load(SeqCst) != is_blocked {
            flag.store(is_blocked, SeqCst);
            // The reader may have made room just before it could see the flag.
            taken += self.write_some(&bytes[taken..]);
        }
        taken
    }

    fn write_some(&mut self, bytes: &[u8]) -> usize {
        let length = bytes.len().min(RING_BYTES.saturating_sub(self.untaken_bytes()));
        let [own, _] = self.rings();
        let written = own.written.load(SeqCst);
        let start = written % RING_BYTES;
        let (first, second) = bytes[..length].split_at(length.min(RING_BYTES - start));
        for (piece, at) in [(first, start), (second, 0)].into_iter().filter(|(piece, _)| !piece.is_empty()) {
            // SAFETY: the piece fits in the ring from there, and the reader has finished with those bytes.
            unsafe {
                own.bytes.get().cast::<u8>().add(at).copy_from_nonoverlapping(piece.as_ptr(), piece.len())
            };
        }
        own.written.store(written + length, SeqCst);
        length
    }

    /// Appends all that has come. True if the other end was waiting for the room that this has made.
    pub fn read(&mut self, into: &mut Vec<u8>) -> bool {
        let [own, other] = self.rings();
        let (read, length) = (own.read.load(SeqCst), self.unread_bytes().min(RING_BYTES));
        if length == 0 {
            return false;
        }
        let start = read % RING_BYTES;
        let first = length.min(RING_BYTES - start);
        for (at, length) in [(start, first), (0, length - first)].into_iter().filter(|piece| piece.1 > 0) {
            // SAFETY: these bytes are in the ring, and the writer leaves them alone until they are counted as read.
            into.extend_from_slice(unsafe {
                std::slice::from_raw_parts(other.bytes.get().cast::<u8>().add(at), length)
            });
        }
        own.read.store(read + length, SeqCst);
        observe(&other.is_blocked) != 0
    }

    /// What the other end has written and this one has yet to read.
    pub fn unread_bytes(&self) -> usize {
        let [own, other] = self.rings();
        observe(&other.written).saturating_sub(own.read.load(SeqCst))
    }

    /// What this end has written and the other has yet to read.
    pub fn untaken_bytes(&self) -> usize {
        let [own, other] = self.rings();
        own.written.load(SeqCst).saturating_sub(observe(&other.read))
    }

    pub fn has_room(&self) -> bool {
        self.untaken_bytes() < RING_BYTES
    }
}

/// A sequentially consistent load from a read-only page, on which only relaxed ones are allowed.
fn observe(count: &AtomicUsize) -> usize {
    use std::sync::atomic::{Ordering, fence};
    fence(SeqCst);
    let value = count.load(Ordering::Relaxed);
    fence(Ordering::Acquire);
    value
}
