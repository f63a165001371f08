//! How many parts a task reads from the store at once, or writes to it: more while they come quickly, and fewer when they do not.
//!
//! Every task loads or saves at the same moment. If each keeps its own requests brief, all those in flight add up
//! to a few seconds of the store's time, whatever its size and however many tasks there are. A store that is asked for
//! much more than that drops packets and lets requests time out, and delivers less.
//!
//! Workspaces take turns, and the parts in flight are also bounded by the task's memory.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A read that takes less makes room for one more. One that takes over twice as long halves the room.
const BRIEF: Duration = Duration::from_secs(2);
/// The most reads of the store that a task has under way, however promptly they are answered.
const MOST_AT_ONCE: usize = 64;

/// Something that waits for the store.
pub(super) trait Request {
    /// The part's name in the store.
    fn path(&self) -> &str;
    /// The memory that beginning it takes.
    fn bytes(&self) -> u64;
    /// Its workspace's folder.
    fn folder(&self) -> &str {
        super::store_shares::folder_of(self.path())
    }
}

pub(super) struct Intake<T> {
    /// Each workspace's requests, in the order of their turns. The loads' own read-ahead bounds this.
    waiting: VecDeque<VecDeque<T>>,
    running: usize,
    running_bytes: u64,
    room: usize,
    most_bytes: u64,
    last_ended: Option<Instant>,
}

impl<T: Request> Intake<T> {
    /// One request may always go, even if it has more than `most_bytes`.
    pub fn new(most_bytes: u64) -> Self {
        Self { waiting: VecDeque::new(), running: 0, running_bytes: 0, room: 1, most_bytes, last_ended: None }
    }

    pub fn push(&mut self, request: T, now: Instant) {
        // What the store could do for this task alone says nothing of the next restore.
        if self.running == 0 && self.last_ended.is_some_and(|ended| now - ended > BRIEF) {
            self.room = 1;
        }
        match self.waiting.iter_mut().find(|queue| queue[0].folder() == request.folder()) {
            Some(queue) => queue.push_back(request),
            None => self.waiting.push_back([request].into()),
        }
    }

    /// The next request to begin, if there is room for it, among those of the folders that are within their share.
    pub fn admit(&mut self, is_within_share: impl Fn(&str) -> bool) -> Option<T> {
        let next = self.waiting.iter().position(|queue| is_within_share(queue[0].folder()))?;
        let fits =
            self.running < self.room && self.running_bytes + self.waiting[next][0].bytes() <= self.most_bytes;
        let mut queue = (self.running == 0 || fits).then(|| self.waiting.remove(next))??;
        let request = queue.pop_front()?;
        self.waiting.extend((!queue.is_empty()).then_some(queue));
        self.running += 1;
        self.running_bytes += request.bytes();
        Some(request)
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Forgets the waiting requests that are no longer wanted.
    pub fn keep_only(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.waiting.iter_mut().for_each(|queue| queue.retain(&is_wanted));
        self.waiting.retain(|queue| !queue.is_empty());
    }

    pub fn ended(&mut self, bytes: u64, began: Instant, now: Instant) {
        self.running_bytes -= bytes;
        (self.running, self.last_ended) = (self.running - 1, Some(now));
        if now - began < BRIEF {
            self.room = MOST_AT_ONCE.min(self.room + 1);
        } else if now - began > 2 * BRIEF {
            self.room = self.room.div_ceil(2);
        }
    }

    /// The store has failed a request of this folder, which `took` so long. Gives those that fail with it.
    ///
    /// After a silence that is all of them, or each would take as long again to find that out. A prompt refusal may be of one
    /// name that a user has chosen, and other workspaces lose nothing by trying.
    pub fn give_up(&mut self, folder: &str, took: Duration) -> Vec<T> {
        let was_silent = took > 2 * BRIEF;
        if was_silent {
            self.room = 1;
        }
        let queues = std::mem::take(&mut self.waiting).into_iter();
        let (failed, spared) = queues.partition(|queue| was_silent || queue[0].folder() == folder);
        self.waiting = spared;
        failed.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Request for &str {
        fn path(&self) -> &str {
            self
        }

        fn bytes(&self) -> u64 {
            10
        }
    }

    #[test]
    fn workspaces_take_turns_within_the_memory() {
        let (mut intake, now) = (Intake { room: 64, ..Intake::new(35) }, Instant::now());
        ["w/a/1", "w/a/2", "w/a/3", "w/a/4", "w/b/1"].into_iter().for_each(|path| intake.push(path, now));
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| intake.admit(|_| true))),
            ["w/a/1", "w/b/1", "w/a/2"]
        );
        intake.ended(10, now, now);
        assert_eq!(intake.admit(|folder| folder != "a"), None);
        assert_eq!([intake.admit(|_| true), intake.admit(|_| true)], [Some("w/a/3"), None]);
    }

    /// The most reads that 80 tasks ever have in flight, from a store that serves so many a second, in order.
    fn most_in_flight(per_second: u32) -> usize {
        let (mut now, mut at_store, mut most) = (Instant::now(), VecDeque::new(), 0);
        let mut tasks: Vec<Intake<&str>> = (0..80).map(|_| Intake::new(u64::MAX)).collect();
        tasks.iter_mut().for_each(|task| (0..12).for_each(|_| task.push("", now)));
        for _ in 0..5000 {
            for (index, task) in tasks.iter_mut().enumerate() {
                at_store.extend(std::iter::from_fn(|| task.admit(|_| true)).map(|_| (index, now)));
            }
            most = most.max(at_store.len());
            let (index, began) = at_store.pop_front().unwrap();
            now += Duration::from_secs(1) / per_second;
            tasks[index].ended(10, began, now);
            tasks[index].push("", now);
        }
        most
    }

    #[test]
    fn a_small_store_is_asked_for_seconds_of_its_work_and_a_large_one_for_all_that_is_wanted() {
        assert!(most_in_flight(30) <= 5 * 30);
        assert_eq!(most_in_flight(1000), 80 * 12);
    }
}
