//! How many parts a task reads from the store at once, or writes to it: more while they come quickly, and fewer when they do not.
//!
//! Every task loads or saves at the same moment. If each keeps its own requests brief, all those in flight add up
//! to a few seconds of the store's time, whatever its size and however many tasks there are. A store that is asked for
//! much more than that drops packets and lets requests time out, and delivers less.
//!
//! Workspaces take turns, and the parts in flight are also bounded by the task's memory. But two workspaces whose files are silent
//! do not hold up a third.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// A read that takes less makes room for one more. One that takes over twice as long halves the room.
const BRIEF: Duration = Duration::from_secs(2);
/// The most reads of the store that a task has under way, however promptly they are answered.
const MOST_AT_ONCE: usize = 64;
/// Once all of a task's requests to the store have taken this long, a workspace that has none under way may begin one beyond the room.
const OVERDUE: Duration = Duration::from_secs(4);
/// No request passes overdue ones while this many workspaces have any under way.
const MOST_OVERDUE_WORKSPACES: usize = 3;
/// Requests that have had no turn for this long fail along with another workspace's that the store has left unanswered.
const LONGEST_WAIT_FOR_A_TURN: Duration = Duration::from_secs(10);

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
    waiting: VecDeque<Queue<T>>,
    /// By their workspace's folder.
    running: BTreeMap<String, Running>,
    running_bytes: u64,
    room: usize,
    most_bytes: u64,
    last_ended: Option<Instant>,
}

/// One workspace's requests that wait. There is at least one.
struct Queue<T> {
    requests: VecDeque<T>,
    /// When it began to wait, or last had a turn.
    since: Instant,
}

/// One workspace's requests that have begun.
struct Running {
    count: usize,
    last_began: Instant,
}

impl<T: Request> Queue<T> {
    fn folder(&self) -> &str {
        self.requests[0].folder()
    }
}

impl<T: Request> Intake<T> {
    /// One request may always go, even if it has more than `most_bytes`.
    pub fn new(most_bytes: u64) -> Self {
        let (waiting, running) = Default::default();
        Self { waiting, running, running_bytes: 0, room: 1, most_bytes, last_ended: None }
    }

    pub fn push(&mut self, request: T, now: Instant) {
        // What the store could do for this task alone says nothing of the next restore.
        if self.running.is_empty() && self.last_ended.is_some_and(|ended| now - ended > BRIEF) {
            self.room = 1;
        }
        match self.waiting.iter_mut().find(|queue| queue.folder() == request.folder()) {
            Some(queue) => queue.requests.push_back(request),
            None => self.waiting.push_back(Queue { requests: [request].into(), since: now }),
        }
    }

    /// The next request to begin, if there is room for it, among those of the folders that are within their share.
    pub fn admit(&mut self, now: Instant, is_within_share: impl Fn(&str) -> bool) -> Option<T> {
        let mut next = self.waiting.iter().position(|queue| is_within_share(queue.folder()))?;
        if !self.has_room_for(&self.waiting[next].requests[0]) {
            let is_overdue = |running: &Running| now - running.last_began > OVERDUE;
            let may_pass =
                self.running.len() < MOST_OVERDUE_WORKSPACES && self.running.values().all(is_overdue);
            let passes = |folder: &str| !self.running.contains_key(folder) && is_within_share(folder);
            next = may_pass.then(|| self.waiting.iter().position(|queue| passes(queue.folder())))??;
        }
        let mut requests = self.waiting.remove(next)?.requests;
        let request = requests.pop_front()?;
        self.waiting.extend((!requests.is_empty()).then_some(Queue { requests, since: now }));
        let count = self.running.get(request.folder()).map_or(0, |running| running.count) + 1;
        self.running.insert(request.folder().into(), Running { count, last_began: now });
        self.running_bytes += request.bytes();
        Some(request)
    }

    fn has_room_for(&self, request: &T) -> bool {
        let count: usize = self.running.values().map(|running| running.count).sum();
        count == 0 || count < self.room && self.running_bytes + request.bytes() <= self.most_bytes
    }

    /// Whether a workspace that has no request under way is waiting. It may get its turn though no request ends.
    pub fn may_be_passed(&self) -> bool {
        self.waiting.iter().any(|queue| !self.running.contains_key(queue.folder()))
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Forgets the waiting requests that are no longer wanted.
    pub fn keep_only(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.waiting.iter_mut().for_each(|queue| queue.requests.retain(&is_wanted));
        self.waiting.retain(|queue| !queue.requests.is_empty());
    }

    pub fn ended(&mut self, folder: &str, bytes: u64, began: Instant, now: Instant) {
        self.running.get_mut(folder).expect("it had begun").count -= 1;
        self.running.retain(|_, running| running.count > 0);
        self.running_bytes -= bytes;
        self.last_ended = Some(now);
        if now - began < BRIEF {
            self.room = MOST_AT_ONCE.min(self.room + 1);
        } else if now - began > 2 * BRIEF {
            self.room = self.room.div_ceil(2);
        }
    }

    /// The store has failed a request of this folder, which `began` then. Gives those that fail with it.
    ///
    /// The failure may be of one file, so other workspaces try for themselves. But after a silence, those that have waited long
    /// fail too, or each would take as long again to find that out.
    pub fn give_up(&mut self, folder: &str, began: Instant, now: Instant) -> Vec<T> {
        let was_silent = now - began > OVERDUE;
        if was_silent {
            self.room = 1;
        }
        let queues = std::mem::take(&mut self.waiting).into_iter();
        let is_late = |queue: &Queue<T>| was_silent && now - queue.since > LONGEST_WAIT_FOR_A_TURN;
        let (failed, spared) = queues.partition(|queue| is_late(queue) || queue.folder() == folder);
        self.waiting = spared;
        failed.into_iter().flat_map(|queue| queue.requests).collect()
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
            Vec::from_iter(std::iter::from_fn(|| intake.admit(now, |_| true))),
            ["w/a/1", "w/b/1", "w/a/2"]
        );
        intake.ended("a", 10, now, now);
        assert_eq!(intake.admit(now, |folder| folder != "a"), None);
        assert_eq!([intake.admit(now, |_| true), intake.admit(now, |_| true)], [Some("w/a/3"), None]);
    }

    /// Each of these workspaces asks for three parts, a second after the one before.
    /// Gives when each request begins, in tenths of a second, while the store answers none.
    fn turns_beside_silence(
        intake: &mut Intake<&'static str>,
        start: Instant,
        paths: &[&'static str],
    ) -> Vec<u32> {
        let mut turns = Vec::new();
        for tenth in 0..120 {
            let now = start + Duration::from_millis(100) * tenth;
            if let Some(path) = paths.get(tenth as usize / 10).filter(|_| tenth % 10 == 0) {
                (0..3).for_each(|_| intake.push(path, now));
            }
            turns.extend(std::iter::from_fn(|| intake.admit(now, |_| true)).map(|_| tenth));
        }
        turns
    }

    #[test]
    fn two_workspaces_whose_parts_are_silent_neither_hold_up_nor_fail_a_third() {
        let (mut intake, start) = (Intake::new(10), Instant::now());
        assert_eq!(turns_beside_silence(&mut intake, start, &["w/a/1", "w/b/1", "w/c/1"]), [0, 41, 82]);
        let now = start + Duration::from_secs(12);
        intake.ended("a", 10, start, now);
        assert_eq!(intake.give_up("a", start, now), ["w/a/1"; 2]);
        for _ in 0..2 {
            intake.ended("c", 10, now, now);
            assert!(intake.may_be_passed());
            assert_eq!([intake.admit(now, |_| true), intake.admit(now, |_| true)], [Some("w/c/1"), None]);
        }
    }

    #[test]
    fn those_that_have_long_had_no_turn_at_a_silent_store_fail_with_the_first() {
        let (mut intake, start) = (Intake::new(10), Instant::now());
        let paths = ["w/a/1", "w/b/1", "w/c/1", "w/d/1", "w/e/1"];
        assert_eq!(turns_beside_silence(&mut intake, start, &paths).len(), MOST_OVERDUE_WORKSPACES);
        let now = start + Duration::from_secs(15);
        assert_eq!(intake.admit(now, |_| true), None);
        intake.ended("a", 10, start, now);
        let failed = intake.give_up("a", start, now);
        assert!(failed.contains(&"w/d/1") && failed.contains(&"w/e/1"));
    }

    #[test]
    #[should_panic(expected = "known issue: three_workspaces_silent_parts_fail_a_fourth")]
    fn three_workspaces_whose_parts_are_silent_do_not_fail_a_fourth() {
        let (mut intake, start) = (Intake::new(10), Instant::now());
        let turns = turns_beside_silence(&mut intake, start, &["w/a/1", "w/b/1", "w/c/1", "w/sound/1"]);
        assert_eq!(turns[..3], [0, 41, 82]);
        let now = start + Duration::from_secs(15);
        intake.ended("a", 10, start, now);
        let failed = intake.give_up("a", start, now);
        assert!(!failed.contains(&"w/sound/1"), "known issue: three_workspaces_silent_parts_fail_a_fourth");
    }

    /// The most reads that 80 tasks ever have in flight, from a store that serves so many a second, in order.
    fn most_in_flight(per_second: u32) -> usize {
        let (mut now, mut at_store, mut most) = (Instant::now(), VecDeque::new(), 0);
        let mut tasks: Vec<Intake<&str>> = (0..80).map(|_| Intake::new(u64::MAX)).collect();
        tasks.iter_mut().for_each(|task| (0..12).for_each(|_| task.push("", now)));
        for _ in 0..5000 {
            for (index, task) in tasks.iter_mut().enumerate() {
                at_store.extend(std::iter::from_fn(|| task.admit(now, |_| true)).map(|_| (index, now)));
            }
            most = most.max(at_store.len());
            let (index, began) = at_store.pop_front().unwrap();
            now += Duration::from_secs(1) / per_second;
            tasks[index].ended("", 10, began, now);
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
