//! How many parts a task reads from the store at once, or writes to it: more while they come quickly, and fewer when they do not.
//!
//! Every task loads or saves at the same moment. If each keeps its own requests brief, all those in flight add up
//! to a few seconds of the store's time, whatever its size and however many tasks there are. A store that is asked for
//! much more than that drops packets and lets requests time out, and delivers less.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A read that takes less makes room for one more. One that takes over twice as long halves the room.
const BRIEF: Duration = Duration::from_secs(2);
const MOST_AT_ONCE: usize = 64;

pub(super) struct Intake<T> {
    /// The loads' own read-ahead bounds this.
    waiting: VecDeque<T>,
    running: usize,
    room: usize,
    last_ended: Option<Instant>,
}

impl<T> Default for Intake<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), running: 0, room: 1, last_ended: None }
    }
}

impl<T> Intake<T> {
    pub fn push(&mut self, read: T, now: Instant) {
        // What the store could do for this task alone says nothing of the next restore.
        if self.running == 0 && self.last_ended.is_some_and(|ended| now - ended > BRIEF) {
            self.room = 1;
        }
        self.waiting.push_back(read);
    }

    /// The next read to begin, if there is room for it.
    pub fn admit(&mut self) -> Option<T> {
        self.waiting.pop_front_if(|_| self.running < self.room).inspect(|_| self.running += 1)
    }

    pub fn ended(&mut self, began: Instant, now: Instant) {
        (self.running, self.last_ended) = (self.running - 1, Some(now));
        if now - began < BRIEF {
            self.room = MOST_AT_ONCE.min(self.room + 1);
        } else if now - began > 2 * BRIEF {
            self.room = self.room.div_ceil(2);
        }
    }

    /// The store has failed a read. Those that wait fail with it, or each would take as long again to find that out.
    pub fn give_up(&mut self) -> VecDeque<T> {
        self.room = 1;
        std::mem::take(&mut self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most reads that 80 tasks ever have in flight, from a store that serves so many a second, in order.
    fn most_in_flight(per_second: u32) -> usize {
        let (mut now, mut at_store, mut most) = (Instant::now(), VecDeque::new(), 0);
        let mut tasks: Vec<Intake<()>> = (0..80).map(|_| Intake::default()).collect();
        tasks.iter_mut().for_each(|task| (0..12).for_each(|_| task.push((), now)));
        for _ in 0..5000 {
            for (index, task) in tasks.iter_mut().enumerate() {
                at_store.extend(std::iter::from_fn(|| task.admit()).map(|()| (index, now)));
            }
            most = most.max(at_store.len());
            let (index, began) = at_store.pop_front().unwrap();
            now += Duration::from_secs(1) / per_second;
            tasks[index].ended(began, now);
            tasks[index].push((), now);
        }
        most
    }

    #[test]
    fn a_small_store_is_asked_for_seconds_of_its_work_and_a_large_one_for_all_that_is_wanted() {
        assert!(most_in_flight(30) <= 5 * 30);
        assert_eq!(most_in_flight(1000), 80 * 12);
    }
}
