//! Keeps an agent to one core of a host that has more agents than cores.
//!
//! The kernel tends to wake an agent on the core of the one that wrote to it, and on a busy host it hardly looks for an
//! idle one. So agents queue behind each other just when every step is waiting for them. Tasks stay free to fill in.
//! Parameter tasks would queue in the same way behind the agent that wakes them, so each is woken on a core of its own.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// An agent that runs, or waits for its core, for this share of the time needs more than the core can give it.
const MOST_DEMAND: f64 = 0.8;
/// It settles after so many reviews in a row have found less.
const SETTLING_REVIEWS: u32 = 2;

/// The calling thread's place. Whatever it starts while it is settled inherits that place.
pub(super) struct Berth {
    position: usize,
    cores: Vec<usize>,
    anywhere: CpuSet,
    calm_reviews: u32,
    /// The clock at the last review, and the thread's demand until then.
    reviewed: (i64, u64),
}

impl Berth {
    /// At the core with this position among those that the thread may use, counting round and round.
    pub(super) fn new(position: usize) -> Option<Self> {
        let anywhere = sched_getaffinity(None).ok()?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| anywhere.is_set(core)));
        let position = position.checked_rem(cores.len())?;
        Some(Self { position, cores, anywhere, calm_reviews: 0, reviewed: (0, 0) })
    }

    fn core(&self, position: usize) -> CpuSet {
        let mut only = CpuSet::new();
        only.set(self.cores[position % self.cores.len()]);
        only
    }

    /// Has `wake` wake the task with this `index` among the machine's `tasks` on a core that its neighbours, and those
    /// of the next machines, are not given. Then it may go anywhere, so a busy task is never stuck with another.
    pub(super) fn wake_apart(&self, process: Pid, (index, tasks): (usize, usize), wake: impl FnOnce()) {
        let moved = sched_setaffinity(Some(process), &self.core(self.position * tasks + index));
        wake();
        let _ = moved.and_then(|()| sched_setaffinity(Some(process), &self.anywhere));
    }

    /// Settles or leaves. `demand` is all the time that the thread has run or waited to, in nanoseconds as `now` is.
    pub(super) fn review(&mut self, now: i64, demand: u64) {
        let (then, before) = std::mem::replace(&mut self.reviewed, (now, demand));
        if demand.saturating_sub(before) as f64 >= MOST_DEMAND * (now - then) as f64 {
            return self.leave();
        }
        self.calm_reviews = self.calm_reviews.saturating_add(1);
        if self.calm_reviews == SETTLING_REVIEWS {
            // If the system refuses, steps are merely a little slower.
            let _ = sched_setaffinity(None, &self.core(self.position));
        }
    }

    /// Lets it run anywhere, until it settles again.
    pub(super) fn leave(&mut self) {
        if std::mem::take(&mut self.calm_reviews) >= SETTLING_REVIEWS {
            let _ = sched_setaffinity(None, &self.anywhere);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_to_one_core_only_while_that_is_enough() {
        let cores = || sched_getaffinity(None).unwrap().count();
        let (all, mut berth, mut demand) = (cores(), Berth::new(1001).unwrap(), 0);
        let review = |(round, share): (i64, u64)| {
            demand += share;
            berth.review(100 * round, demand);
            cores()
        };
        assert_eq!(Vec::from_iter((1..).zip([10, 50, 50, 95, 10, 10]).map(review)), [all, 1, 1, all, all, 1]);
        berth.leave();
        assert_eq!(cores(), all);
    }

    #[test]
    fn tasks_are_woken_on_every_core_in_turn_and_then_set_free() {
        let (own, anywhere) = (rustix::thread::gettid(), sched_getaffinity(None).unwrap());
        let (count, mut used) = (anywhere.count() as usize, std::collections::HashSet::new());
        for task in 0..count {
            Berth::new(task / 3).unwrap().wake_apart(own, (task % 3, 3), || {
                assert_eq!(sched_getaffinity(None).unwrap().count(), 1);
                used.insert(rustix::thread::sched_getcpu());
            });
            assert_eq!(sched_getaffinity(None).unwrap(), anywhere);
        }
        assert_eq!(used.len(), count);
    }
}
