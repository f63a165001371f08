//! Kernels whose scratch space grows with their ids never hold much more than they have been charged for.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use stepwise_graph::{Sharding, UpdateKind};
use stepwise_program::{OwnerRouting, Routing};
use stepwise_protocol::{Ticket, Version};
use stepwise_shard::Shard;
use stepwise_tensor::account::{Account, charging};
use stepwise_tensor::{DType, Result, Tensor};

use crate::exchange;

/// Few enough that tensors of them are on the heap, where they are seen.
pub(crate) const IDS: usize = 200_000;

// What this thread has allocated less what it has been charged, and the most that this has been.
thread_local!(static UNCHARGED: Cell<(isize, isize)> = const { Cell::new((0, 0)) });

fn note(bytes: isize) {
    let (now, most) = UNCHARGED.get();
    UNCHARGED.set((now + bytes, most.max(now + bytes)));
}

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

#[allow(unsafe_code)]
// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(layout.size() as isize);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        note(-(layout.size() as isize));
        // SAFETY: the pointer came from `System.alloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

impl Account for Watched {
    fn admit(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn charge(&self, bytes: usize) {
        note(-(bytes as isize));
    }

    /// A reservation may end just before what it covers does, so only an allocation counts as passing it.
    fn refund(&self, bytes: usize) {
        let (now, most) = UNCHARGED.get();
        UNCHARGED.set((now + bytes as isize, most));
    }
}

/// Panics if `work` ever holds two bytes for each of [`IDS`] beyond its charges.
pub(crate) fn assert_charged<T>(name: &str, work: impl FnOnce() -> Result<T>) -> T {
    let _charging = charging(Arc::new(Watched));
    UNCHARGED.set((0, 0));
    let result = work().unwrap();
    let (_, most) = UNCHARGED.get();
    assert!(most < 2 * IDS as isize, "{name} took {most} bytes that it was not charged for");
    result
}

pub(crate) fn distinct_ids() -> Tensor {
    Tensor::from_slice(&[IDS], &Vec::from_iter(0..IDS as i64)).unwrap()
}

fn flags(count: usize) -> Tensor {
    Tensor::zeros(DType::Bool, &[count]).unwrap()
}

#[test]
fn exchanges_are_charged_before_they_allocate() {
    let (ids, none) = (distinct_ids(), Tensor::zeros(DType::I64, &[0]).unwrap());
    let routing = Routing {
        sharding: Sharding::even(IDS, 1),
        target_of_shard: vec![0],
        targets: 1,
        by_key: false,
        takes_slots: false,
    };
    let sources = [ids.clone()];
    let routed = assert_charged("route", || exchange::route(&routing, &sources));

    let (near, targets) = (OwnerRouting { owners: 1, stride: 1, targets: 1 }, [ids.clone(), flags(IDS)]);
    assert_charged("reroute", || exchange::reroute(&routing, near, &routed[0], &targets));
    assert_charged("find", || exchange::find(&ids, &sources));
    assert_charged("collect", || exchange::collect(&targets));

    let past = (0..2).flat_map(|_| [none.clone(), flags(0)]);
    let inputs = Vec::from_iter([ids.clone(), ids.clone()].into_iter().chain(past).chain([ids.clone()]));
    assert_charged("classify", || exchange::classify(1, 2, &inputs));
}

#[test]
fn a_read_of_rows_is_charged_before_it_allocates() {
    let (old, new) = (Version::default(), Version { ticket: Ticket(1), ..Version::default() });
    let (mut shard, ids) = (Shard::new(0, flags(IDS), old), distinct_ids());
    shard.stage(new, &[UpdateKind::ScatterAssign], &mut [ids.clone(), flags(IDS)]).unwrap();
    for version in [old, new] {
        assert_charged("a read", || shard.read_rows(version, &ids).unwrap());
    }
}
