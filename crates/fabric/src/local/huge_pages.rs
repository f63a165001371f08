//! Moves a busy region onto huge pages, without holding up its owner.
//!
//! A process that has just woken has no address translated, and each small page then costs more than reading it. But
//! making a huge page waits for every core of the host, and a job's processes all become busy in the same step.

use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::Segment;
use super::mapping::HUGE_PAGE_BYTES;

/// A region earns huge pages by handing out this much, so that a process with little to do stays small.
const BUSY_BYTES: usize = 8 << 20;
/// They are for the start of a region, where the blocks of every step come from.
const MOST_HUGE_BYTES: usize = 32 << 20;
/// Each process waits for a random share of this first, so that they do not queue behind each other.
const STAGGER: Duration = Duration::from_millis(500);
/// An attempt fails if one of the small pages is being faulted in just then.
const ATTEMPTS: usize = 5;

pub(super) struct HugePages {
    /// What the region has yet to hand out to count as busy.
    bytes_until_busy: usize,
    /// The pages that it may yet enlarge.
    small: Range<usize>,
}

impl HugePages {
    pub(super) fn new(segment: &Segment) -> Self {
        let first = segment.arena().start / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        Self { bytes_until_busy: BUSY_BYTES, small: first..first + MOST_HUGE_BYTES }
    }

    /// Notes that a block was handed out, and that none has ever reached past `end`.
    #[inline]
    pub(super) fn note_use(&mut self, segment: &Arc<Segment>, bytes: usize, end: usize) {
        match self.bytes_until_busy.checked_sub(bytes) {
            Some(left) => self.bytes_until_busy = left,
            None => self.enlarge_until(segment, end),
        }
    }

    #[cold]
    fn enlarge_until(&mut self, segment: &Arc<Segment>, end: usize) {
        self.bytes_until_busy = BUSY_BYTES;
        let end = end.next_multiple_of(HUGE_PAGE_BYTES).min(self.small.end);
        let pages = std::mem::replace(&mut self.small.start, end)..end;
        if !pages.is_empty() {
            let segment = segment.clone();
            let thread = std::thread::Builder::new().name("huge pages".into()).stack_size(64 << 10);
            // Without the thread, steps are merely a little slower.
            let _ = thread.spawn(move || enlarge(&segment, pages));
        }
    }
}

fn enlarge(segment: &Segment, pages: Range<usize>) {
    let mut pages = Vec::from_iter(pages.step_by(HUGE_PAGE_BYTES));
    for _ in 0..ATTEMPTS {
        std::thread::sleep(STAGGER.mul_f64(RandomState::new().hash_one(()) as f64 / u64::MAX as f64));
        pages
            .retain(|&page| segment.enlarge_page(page).is_err_and(|why| why.kind() == ErrorKind::WouldBlock));
        if pages.is_empty() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use stepwise_tensor::Pool;

    use super::*;
    use crate::local::RegionPool;

    #[test]
    fn nothing_that_is_written_meanwhile_is_lost() {
        let segment = Segment::create(1).unwrap();
        let mut block = RegionPool::new(segment.clone()).allocate(BUSY_BYTES / 2).unwrap();
        let (bytes, mut rounds) = (block.bytes_mut().unwrap(), 0u8);
        let enlarger = std::thread::spawn(move || enlarge(&segment, 0..BUSY_BYTES));
        while !enlarger.is_finished() {
            rounds = rounds.wrapping_add(1);
            bytes.iter_mut().step_by(1000).for_each(|byte| *byte = byte.wrapping_add(1));
            std::hint::black_box(&mut *bytes);
        }
        enlarger.join().unwrap();
        assert!(bytes.iter().step_by(1000).all(|&byte| byte == rounds));
    }
}
