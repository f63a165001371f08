//! Moves a busy region onto huge pages, without holding up its owner.
//!
//! A process that has just woken has no address translated, and each small page then costs more than reading it. But
//! making a huge page waits for every core of the host, and a job's processes all become busy in the same step.

use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::time::Duration;

use super::Segment;

/// Each process waits for a random share of this first, so that they do not queue behind each other.
const STAGGER: Duration = Duration::from_millis(500);
/// An attempt fails if one of the small pages is being faulted in just then.
const ATTEMPTS: usize = 5;

/// Asks for the huge pages that start at these offsets. It takes a while, so it is not for the thread that runs steps.
pub(super) fn enlarge(segment: &Segment, mut pages: Vec<usize>, is_still_wanted: impl Fn(usize) -> bool) {
    for _ in 0..ATTEMPTS {
        if pages.is_empty() {
            return;
        }
        std::thread::sleep(STAGGER.mul_f64(RandomState::new().hash_one(()) as f64 / u64::MAX as f64));
        pages.retain(|&page| {
            is_still_wanted(page)
                && segment.enlarge_page(page).is_err_and(|why| why.kind() == ErrorKind::WouldBlock)
        });
    }
}

#[cfg(test)]
mod tests {
    use stepwise_tensor::Pool;

    use super::*;
    use crate::local::RegionPool;
    use crate::local::mapping::HUGE_PAGE_BYTES;

    #[test]
    fn nothing_that_is_written_meanwhile_is_lost() {
        let segment = Segment::create(1).unwrap();
        let mut block = RegionPool::new(segment.clone()).allocate(2 * HUGE_PAGE_BYTES).unwrap();
        let (bytes, mut rounds) = (block.bytes_mut().unwrap(), 0u8);
        let enlarger = std::thread::spawn(move || {
            enlarge(&segment, vec![0, HUGE_PAGE_BYTES, 2 * HUGE_PAGE_BYTES], |_| true)
        });
        while !enlarger.is_finished() {
            rounds = rounds.wrapping_add(1);
            bytes.iter_mut().step_by(1000).for_each(|byte| *byte = byte.wrapping_add(1));
            std::hint::black_box(&mut *bytes);
        }
        enlarger.join().unwrap();
        assert!(bytes.iter().step_by(1000).all(|&byte| byte == rounds));
    }
}
