//! How many parts a task reads from the store at once, or writes to it: more while they come quickly, and fewer when they do not.
//!
//! Every task loads or saves at the same moment. If each keeps its own requests brief, all those in flight add up
//! to a few seconds of the store's time, whatever its size and however many tasks there are. A store that is asked for
//! much more than that drops packets and lets requests time out, and delivers less.
//!
//! Workspaces take turns in that window, but none depends on another's requests ending. One that has waited too long goes on
//! outside the window, a request at a time. So it fails only for what the store does with its own parts.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// A request that takes less widens a task's window at the store by one. One that takes over twice as long halves it.
const BRIEF: Duration = Duration::from_secs(2);
/// The most requests that a task's window at the store holds, however promptly they are answered.
const MOST_AT_ONCE: usize = 64;
/// A workspace that has had no turn in a task's window at the store for this long goes on outside it.
const LONGEST_WAIT_FOR_A_TURN: Duration = Duration::from_secs(2);

/// Something that waits for the store.
pub(super) trait Request {
    /// The part's name in the store.
    fn path(&self) -> &str;
    /// The memory that it takes while it is under way.
    fn bytes(&self) -> u64;
    /// Takes room on the task's disk, and says whether it can now do without memory.
    fn spill(&mut self) -> bool {
        false
    }
    /// Its workspace's folder.
    fn folder(&self) -> &str {
        super::store_shares::folder_of(self.path())
    }
}

pub(super) struct Intake<T> {
    /// Each workspace's requests, in the order of their turns. The loads' own read-ahead bounds this.
    waiting: VecDeque<Queue<T>>,
    /// How many requests each workspace has under way, by its folder.
    running: BTreeMap<String, usize>,
    /// How many requests the window may hold, and how many it does.
    window: usize,
    in_window: usize,
    /// The memory that those under way take. It passes the most by one request at worst.
    held_bytes: u64,
    most_bytes: u64,
    last_ended: Option<Instant>,
}

/// What a request holds while it is under way. It must be [given back](Intake::ended).
#[derive(Debug)]
pub(super) struct Turn {
    pub folder: String,
    pub began: Instant,
    held_bytes: u64,
    is_in_window: bool,
}

/// One workspace's requests that wait. There is at least one.
struct Queue<T> {
    requests: VecDeque<T>,
    /// When it began to wait, or last had a turn in the window.
    since: Instant,
    /// It does not look for room on the disk before then.
    spill_at: Instant,
}

impl<T: Request> Queue<T> {
    fn folder(&self) -> &str {
        self.requests[0].folder()
    }

    /// Rule: a request that finds no room on the disk keeps its place, and waits for memory.
    fn spill_first(&mut self, now: Instant) -> bool {
        let is_due = now >= self.spill_at;
        let is_spilled = is_due && self.requests[0].spill();
        if is_due && !is_spilled {
            self.spill_at = now + LONGEST_WAIT_FOR_A_TURN;
        }
        is_spilled
    }
}

impl<T: Request> Intake<T> {
    pub fn new(most_bytes: u64) -> Self {
        let (waiting, running, last_ended) = Default::default();
        Self { waiting, running, window: 1, in_window: 0, held_bytes: 0, most_bytes, last_ended }
    }

    pub fn push(&mut self, request: T, now: Instant) {
        // What the store could do for this task alone says nothing of the next restore.
        if self.running.is_empty() && self.last_ended.is_some_and(|ended| now - ended > BRIEF) {
            self.window = 1;
        }
        match self.waiting.iter_mut().find(|queue| queue.folder() == request.folder()) {
            Some(queue) => queue.requests.push_back(request),
            None => self.waiting.push_back(Queue { requests: [request].into(), since: now, spill_at: now }),
        }
    }

    /// The next request to begin, among those of the folders that are within their share.
    pub fn admit(&mut self, now: Instant, is_within_share: impl Fn(&str) -> bool) -> Option<(T, Turn)> {
        let mut next = self.waiting.iter().position(|queue| is_within_share(queue.folder()))?;
        let is_in_window = self.has_room_for(&self.waiting[next].requests[0]);
        let must_spill = self.held_bytes > self.most_bytes;
        if !is_in_window {
            next = self.waiting.iter_mut().position(|queue| {
                now - queue.since >= LONGEST_WAIT_FOR_A_TURN
                    && !self.running.contains_key(queue.folder())
                    && is_within_share(queue.folder())
                    && (!must_spill || queue.spill_first(now))
            })?;
        }
        let Queue { mut requests, since, spill_at } = self.waiting.remove(next)?;
        let (request, since) = (requests.pop_front()?, if is_in_window { now } else { since });
        self.waiting.extend((!requests.is_empty()).then_some(Queue { requests, since, spill_at }));
        let (folder, held_bytes) =
            (request.folder().to_owned(), if must_spill { 0 } else { request.bytes() });
        *self.running.entry(folder.clone()).or_default() += 1;
        self.in_window += usize::from(is_in_window);
        self.held_bytes += held_bytes;
        Some((request, Turn { folder, began: now, held_bytes, is_in_window }))
    }

    /// The first request in the window may be of any size.
    fn has_room_for(&self, request: &T) -> bool {
        let bytes = if self.in_window == 0 { 0 } else { request.bytes() };
        self.in_window < self.window && self.held_bytes + bytes <= self.most_bytes
    }

    /// Whether a workspace that has no request under way is waiting. It may begin one though no other ends.
    pub fn has_idle_waiter(&self) -> bool {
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

    pub fn ended(&mut self, turn: &Turn, now: Instant) {
        *self.running.get_mut(&turn.folder).expect("it had begun") -= 1;
        self.running.retain(|_, count| *count > 0);
        self.in_window -= usize::from(turn.is_in_window);
        self.held_bytes -= turn.held_bytes;
        self.last_ended = Some(now);
        // After a request outside it, a wider window would go to those that had filled it.
        if now - turn.began < BRIEF && turn.is_in_window {
            self.window = MOST_AT_ONCE.min(self.window + 1);
        } else if now - turn.began > 2 * BRIEF {
            self.window = self.window.div_ceil(2);
        }
    }

    /// The store has failed a request. Gives those of its workspace that wait, which would each take as long to find that out.
    pub fn give_up(&mut self, turn: &Turn, now: Instant) -> VecDeque<T> {
        if now - turn.began > 2 * BRIEF {
            self.window = 1;
        }
        let position = self.waiting.iter().position(|queue| queue.folder() == turn.folder);
        position.and_then(|at| self.waiting.remove(at)).map(|queue| queue.requests).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Request for String {
        fn spill(&mut self) -> bool {
            true
        }

        fn path(&self) -> &str {
            self
        }

        fn bytes(&self) -> u64 {
            10
        }
    }

    #[test]
    fn workspaces_take_turns_within_the_memory() {
        let (mut intake, now) = (Intake::<String> { window: 64, ..Intake::new(35) }, Instant::now());
        ["w/a/1", "w/a/2", "w/a/3", "w/a/4", "w/b/1"].into_iter().for_each(|it| intake.push(it.into(), now));
        let (paths, turns): (Vec<_>, Vec<_>) = std::iter::from_fn(|| intake.admit(now, |_| true)).unzip();
        assert_eq!(paths, ["w/a/1", "w/b/1", "w/a/2"]);
        intake.ended(&turns[0], now);
        assert!(intake.admit(now, |folder| folder != "a").is_none());
        assert_eq!(intake.admit(now, |_| true).unwrap().0, "w/a/3");
        assert!(intake.admit(now, |_| true).is_none());
    }

    /// A read fails after this many tenths of a second, wherever in its part the silence is.
    const SILENT: u32 = 150;

    /// Each workspace asks for so many parts, `apart` tenths of a second after the one before, and again a second after a failure.
    /// The store takes its `tenths` over each. Gives whether it had read them all when it was first told anything, and how soon that was.
    fn first_outcomes(most_bytes: u64, (parts, apart): (u32, u32), tenths: &[u32]) -> Vec<(bool, u32)> {
        let (mut intake, start, mut reads) = (Intake::new(most_bytes), Instant::now(), Vec::new());
        let owner = |turn: &Turn| turn.folder.parse::<usize>().unwrap();
        let mut asks_at = Vec::from_iter((0..tenths.len() as u32).map(|index| apart * index));
        let (mut outcomes, mut read) = (vec![None; tenths.len()], vec![0; tenths.len()]);
        for tenth in 0..900 {
            let now = start + Duration::from_millis(100) * tenth;
            for (turn, _) in reads.extract_if(.., |(_, end)| *end == tenth) {
                let (index, is_sound) = (owner(&turn), tenths[owner(&turn)] != SILENT);
                intake.ended(&turn, now);
                read[index] += 1;
                if !is_sound {
                    assert!(intake.give_up(&turn, now).iter().all(|it: &String| it.folder() == turn.folder));
                    asks_at[index] = tenth + 10;
                }
                if !is_sound || read[index] == parts {
                    outcomes[index].get_or_insert((is_sound, tenth - apart * index as u32));
                }
            }
            for index in (0..tenths.len()).filter(|&index| asks_at[index] == tenth) {
                (0..parts).for_each(|_| intake.push(format!("w/{index}/1"), now));
            }
            while let Some((_, turn)) = intake.admit(now, |_| true) {
                let end = tenth + tenths[owner(&turn)];
                reads.push((turn, end));
            }
            let (spilled, held): (Vec<_>, Vec<_>) = reads.iter().partition(|(turn, _)| turn.held_bytes == 0);
            assert!(10 * held.len() as u64 <= most_bytes + 10, "only one read may pass the allowance");
            let spilling = BTreeMap::from_iter(spilled.iter().map(|(turn, _)| (&turn.folder, ())));
            assert_eq!(spilling.len(), spilled.len(), "a workspace spills one part at a time");
        }
        outcomes.into_iter().map(Option::unwrap).collect()
    }

    #[test]
    fn workspaces_whose_parts_are_silent_do_not_fail_another_and_are_told_in_time() {
        for (most_bytes, silent) in [5, 10, 30, 1000].into_iter().flat_map(|it| (0..12).map(move |n| (it, n)))
        {
            let outcomes = first_outcomes(most_bytes, (3, 10), &[vec![SILENT; silent], vec![1]].concat());
            assert!(matches!(outcomes[silent], (true, ..=43)), "{outcomes:?}");
            assert!(outcomes[..silent].iter().all(|it| matches!(it, (false, ..=170))), "{outcomes:?}");
        }
    }

    #[test]
    fn a_silent_part_does_not_fail_a_workspace_that_waits_behind_slow_ones() {
        let outcomes = first_outcomes(1000, (1, 0), &[SILENT, 38, 38, 38, 38, 1]);
        assert!(outcomes[1..].iter().all(|it| matches!(it, (true, ..=58))), "{outcomes:?}");
    }

    #[test]
    fn any_number_of_workspaces_read_from_a_slow_store_within_a_calls_patience() {
        for (most_bytes, workspaces) in [(1000, 2), (1000, 4), (10, 4), (5, 40)] {
            let outcomes = first_outcomes(most_bytes, (1, 0), &vec![110; workspaces]);
            assert!(outcomes.iter().all(|it| matches!(it, (true, ..=130))), "{outcomes:?}");
        }
    }

    #[test]
    fn no_mix_of_slow_and_silent_parts_costs_a_workspace_more_than_a_wait_for_each_turn() {
        const KINDS: [u32; 5] = [1, 15, 38, 110, SILENT];
        for (most_bytes, mix) in [10, 1000].into_iter().flat_map(|it| (0..625).map(move |mix| (it, mix))) {
            let tenths = [1, 5, 25, 125].map(|place| KINDS[mix / place % 5]);
            for (own, (is_read, took)) in tenths.into_iter().zip(first_outcomes(most_bytes, (3, 7), &tenths))
            {
                assert_eq!(is_read, own != SILENT, "{tenths:?}");
                assert!(took <= (own + 20) * if is_read { 3 } else { 1 }, "{tenths:?}");
            }
        }
    }

    #[test]
    fn the_window_widens_again_after_one_overdue_read() {
        let (mut intake, start) = (Intake::<String>::new(1000), Instant::now());
        (0..100).flat_map(|_| ["w/a/1", "w/b/1"]).for_each(|it| intake.push(it.into(), start));
        let mut reads = VecDeque::from_iter(intake.admit(start, |_| true));
        let now = start + Duration::from_secs(5);
        for _ in 0..20 {
            reads.extend(std::iter::from_fn(|| intake.admit(now, |_| true)));
            intake.ended(&reads.pop_front().unwrap().1, now);
        }
        assert!(reads.len() > 15, "{}", reads.len());
    }

    /// The most reads that 80 tasks ever have in flight, from a store that serves so many a second, in order.
    fn most_in_flight(per_second: u32) -> usize {
        let (mut now, mut at_store, mut most) = (Instant::now(), VecDeque::new(), 0);
        let mut tasks: Vec<Intake<String>> = (0..80).map(|_| Intake::new(u64::MAX)).collect();
        tasks.iter_mut().for_each(|task| (0..12).for_each(|_| task.push(String::new(), now)));
        for _ in 0..5000 {
            for (index, task) in tasks.iter_mut().enumerate() {
                at_store.extend(std::iter::from_fn(|| task.admit(now, |_| true)).map(|it| (index, it.1)));
            }
            most = most.max(at_store.len());
            let (index, turn) = at_store.pop_front().unwrap();
            now += Duration::from_secs(1) / per_second;
            tasks[index].ended(&turn, now);
            tasks[index].push(String::new(), now);
        }
        most
    }

    #[test]
    fn a_small_store_is_asked_for_seconds_of_its_work_and_a_large_one_for_all_that_is_wanted() {
        assert!(most_in_flight(30) <= 5 * 30);
        assert_eq!(most_in_flight(1000), 80 * 12);
    }
}
