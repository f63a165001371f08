//! The time for which a session's calls have got nowhere, and when that is too much.
//!
//! The leader keeps this account for each connection, and sends it with every answer to a ping. The client outlasts leaders and
//! connections, so it adds their accounts up, together with all the time that no leader has vouched for.
//!
//! `Cause::charge` says what each kind of trouble costs, and [`Stalls::has_expired`] is the one verdict. The durations are in
//! [`timing`](crate::timing).

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::call_ids::CallId;
use crate::timing::{
    LEAST_WAIT, LONG_ATTEMPT, MOST_REPEATED, MOST_STALLED, PROMISED_BOUND, SILENCES_ADD_UP_FOR,
    STALLS_ADD_UP_FOR, STUCK_AFTER, STUCK_BUT_FOR,
};

/// A call fails at this many setbacks, since it may well outlast every lull between them.
pub const MOST_SETBACKS: usize = 10;
/// The most entries that one account keeps. Beyond that the oldest are forgotten.
const MOST_KEPT: usize = 2048;

/// Why a call got nowhere for some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Something that it needs was silent or out of reach. The work then goes on from where it was.
    Silence,
    /// It could not begin, for want of a shard, a machine, or the recovery from a fault.
    Outage,
    /// The store kept it waiting.
    Store,
    /// Its session had no leader.
    NoLeader,
    /// No leader has yet said how it was doing.
    Unvouched,
    /// Its short work was undone.
    ShortAttempt,
    /// Its long work was undone.
    LongAttempt,
    /// A fault restarted this step. The attempt is also charged as a short or a long one.
    Restart,
}

/// What a [`Cause`] costs a call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Charge {
    /// The time itself. No moment counts twice.
    Time,
    /// One of its [`MOST_SETBACKS`].
    Setback,
    /// The time counts toward [`MOST_REPEATED`], unless it is the first such.
    Repeat,
}

impl Cause {
    /// What it costs, and for how long afterwards.
    fn charge(self) -> (Charge, Duration) {
        match self {
            Self::Silence => (Charge::Time, SILENCES_ADD_UP_FOR),
            Self::Outage | Self::Store | Self::NoLeader | Self::Unvouched | Self::ShortAttempt => {
                (Charge::Time, STALLS_ADD_UP_FOR)
            }
            Self::Restart => (Charge::Repeat, STALLS_ADD_UP_FOR),
            Self::LongAttempt => (Charge::Setback, Duration::MAX),
        }
    }

    /// The cause for work that must be done again.
    pub fn of_undone(work: &Range<Duration>) -> Self {
        if work.end < work.start + LONG_ATTEMPT { Self::ShortAttempt } else { Self::LongAttempt }
    }
}

/// The calls of a session that something is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// All of them.
    Session,
    /// This one and all later ones, since those may have to follow it.
    From(CallId),
    /// This one alone.
    Only(CallId),
}

impl Scope {
    fn first(self) -> CallId {
        match self {
            Self::Session => CallId::default(),
            Self::From(call) | Self::Only(call) => call,
        }
    }

    fn has(self, call: CallId) -> bool {
        self.covers(Self::Only(call))
    }

    fn covers(self, other: Self) -> bool {
        self == other || !matches!(self, Self::Only(_)) && self.first() <= other.first()
    }
}

/// A call that has no outcome yet.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    /// Its place in its session.
    pub call: CallId,
    /// When its wait began.
    pub began: Duration,
    /// What it is.
    pub kind: CallKind,
}

/// The differences between calls that matter to their deadlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    /// What held up an earlier step is over for this one too, once that has committed.
    Step,
    /// It keeps its work across faults, so nothing sets it back.
    Save,
    /// Like a save, it may need more than steps do, so their commits do not show that it can go on.
    Other,
}

/// When to give a call up.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    /// Not before it has waited this long.
    pub least_wait: Duration,
    /// Once it has been stalled for this long.
    pub most_stalled: Duration,
}

impl Deadline {
    /// The leader's.
    pub const LEADER: Self = Self { least_wait: LEAST_WAIT, most_stalled: MOST_STALLED };

    /// Whether that has come for a call that has waited, and been stalled, for so long.
    pub fn is_reached(self, waited: Duration, stalled: Duration) -> bool {
        waited >= self.least_wait && stalled >= self.most_stalled
    }
}

/// All that is charged to one session's calls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stalls {
    entries: Vec<Entry>,
    /// The last step to commit, and when it did.
    committed: Option<(CallId, Duration)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    scope: Scope,
    cause: Cause,
    time: Range<Duration>,
}

impl Entry {
    /// Whether a later entry would add nothing to this one.
    fn covers(&self, later: &Self) -> bool {
        let ((charge, memory), (later_charge, later_memory)) = (self.cause.charge(), later.cause.charge());
        let has_its_time = match charge {
            // A commit takes back what a call shares with earlier ones, but not what is its own.
            Charge::Time if matches!(later.scope, Scope::Only(_)) => false,
            Charge::Time => self.time.start <= later.time.start && later.time.end <= self.time.end,
            // Work that went on side by side is one setback.
            Charge::Setback => later.time.start < self.time.end,
            Charge::Repeat => false,
        };
        charge == later_charge && memory >= later_memory && self.scope.covers(later.scope) && has_its_time
    }
}

impl Stalls {
    /// Charges some time to some calls.
    pub fn charge(&mut self, scope: Scope, cause: Cause, time: Range<Duration>) {
        let (mut new, is_time) = (Entry { scope, cause, time }, cause.charge().0 == Charge::Time);
        if is_time && new.time.is_empty() || self.entries.iter().rev().any(|known| known.covers(&new)) {
            return;
        }
        self.entries.retain(|known| {
            let Range { start, end } = known.time;
            let adjoins = is_time
                && (known.scope, known.cause) == (scope, cause)
                && start <= new.time.end
                && new.time.start <= end;
            if adjoins {
                new.time = start.min(new.time.start)..end.max(new.time.end);
            }
            !adjoins
        });
        self.keep(new);
    }

    /// Notes a step's commit. Whatever held that step up is over for the steps behind it too.
    pub fn note_commit(&mut self, step: CallId, now: Duration) {
        self.committed = Some((step, now));
    }

    /// Takes back what has been charged to this call alone.
    pub fn forgive(&mut self, call: CallId) {
        self.entries.retain(|entry| entry.scope != Scope::Only(call));
    }

    /// Adds another account. `convert` gives one of its times on this one's clock.
    pub fn add(&mut self, other: &Self, convert: impl Fn(Duration) -> Duration) {
        for entry in &other.entries {
            self.keep(Entry { time: convert(entry.time.start)..convert(entry.time.end), ..*entry });
        }
    }

    fn keep(&mut self, entry: Entry) {
        if self.entries.len() == MOST_KEPT {
            self.entries.remove(0);
        }
        self.entries.push(entry);
    }

    /// Forgets what no longer counts.
    pub fn forget_old(&mut self, now: Duration) {
        self.entries.retain(|entry| now.saturating_sub(entry.time.end) < entry.cause.charge().1);
    }

    /// Whether it charges nothing to any call.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The calls at which a charge begins. No other has more against it than the call before it.
    pub fn firsts(&self) -> impl Iterator<Item = CallId> {
        self.entries.iter().map(|entry| entry.scope.first())
    }

    /// The times that have been charged to just this scope, for one of these causes.
    pub fn times(&self, scope: Scope, causes: &[Cause]) -> impl Iterator<Item = Range<Duration>> {
        let matching = self.entries.iter().filter(move |it| it.scope == scope && causes.contains(&it.cause));
        matching.map(|entry| entry.time.clone())
    }

    /// When a step ahead of this one last committed, or zero.
    pub fn last_commit_ahead_of(&self, step: CallId) -> Duration {
        self.committed.filter(|&(ahead, _)| ahead < step).map_or(Duration::ZERO, |(_, at)| at)
    }

    /// Whether it is time to give a call up.
    pub fn has_expired(&self, waiter: Waiter, deadline: Deadline, now: Duration) -> bool {
        let (waited, stalled) = (now.saturating_sub(waiter.began), self.stalled_for(waiter, now));
        deadline.is_reached(waited, stalled.max(self.stuck_for(waiter, now)))
            || waited >= deadline.least_wait && self.is_out_of_retries(waiter, deadline)
    }

    /// How long a call has been stalled.
    ///
    /// Rule: a call's stalls add up, and no lull between them takes any back.
    pub fn stalled_for(&self, waiter: Waiter, now: Duration) -> Duration {
        let stalls = self.against(waiter.call, Charge::Time);
        total(stalls.map(|entry| (entry, self.counts_from(entry.scope, waiter))), now)
    }

    /// How long a step has lately been stalled, if it has been stuck since the last commit ahead of it, and otherwise zero.
    ///
    /// Rule: a commit does not show that a step can go on if that step has got nowhere ever since.
    fn stuck_for(&self, waiter: Waiter, now: Duration) -> Duration {
        let stalled_since = |since| {
            // Steps commit while a save keeps the leader from vouching for its session.
            let stalls = self.against(waiter.call, Charge::Time).filter(|it| it.cause != Cause::Unvouched);
            total(stalls.map(|entry| (entry, since)), now)
        };
        let committed_at = self.counts_from(Scope::Session, waiter);
        let stalled = stalled_since(committed_at);
        if stalled < STUCK_AFTER || committed_at + stalled + STUCK_BUT_FOR < now {
            return Duration::ZERO;
        }
        stalled_since(waiter.began.max(now.saturating_sub(PROMISED_BOUND)))
    }

    /// Whether a call has had too many setbacks, or has repeated too much in vain.
    fn is_out_of_retries(&self, waiter: Waiter, deadline: Deadline) -> bool {
        let setbacks = self.against(waiter.call, Charge::Setback);
        let setbacks = setbacks.filter(|it| it.time.end > self.counts_from(it.scope, waiter)).count();
        let restarts = || self.against(waiter.call, Charge::Repeat);
        let faults = || restarts().map(|restart| restart.time.end);
        // It fails at a fault, which costs no work, and never in the middle of the next attempt.
        let repeated =
            faults().max().filter(|&last| last >= waiter.began + deadline.least_wait).and_then(|last| {
                let first = faults().filter(|&fault| last - fault < STALLS_ADD_UP_FOR).min()?;
                Some(total(restarts().map(|restart| (restart, first)), last))
            });
        waiter.kind != CallKind::Save && (setbacks >= MOST_SETBACKS || repeated > Some(MOST_REPEATED))
    }

    fn against(&self, call: CallId, charge: Charge) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(move |entry| entry.scope.has(call) && entry.cause.charge().0 == charge)
    }

    /// From when the troubles of a scope count against a call.
    fn counts_from(&self, scope: Scope, Waiter { call, began, kind }: Waiter) -> Duration {
        let ahead =
            self.committed.filter(|&(step, _)| kind == CallKind::Step && scope.has(step) && step < call);
        ahead.map_or(began, |(_, at)| at.max(began))
    }
}

/// The time that some entries cover and that still counts, when each counts from the moment beside it.
fn total<'a>(entries: impl Iterator<Item = (&'a Entry, Duration)>, now: Duration) -> Duration {
    let counted = |(Entry { cause, time, .. }, from): (&Entry, Duration)| {
        time.start.max(from).max(now.saturating_sub(cause.charge().1))..time.end.min(now)
    };
    let mut spans: Vec<_> = entries.map(counted).filter(|span| !span.is_empty()).collect();
    spans.sort_by_key(|span| span.start);
    let (mut total, mut counted_until) = (Duration::ZERO, Duration::ZERO);
    for span in spans {
        total += span.end.saturating_sub(span.start.max(counted_until));
        counted_until = counted_until.max(span.end);
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Duration {
        Duration::from_secs(second)
    }

    fn step(call: u64, began: u64) -> Waiter {
        Waiter { call: CallId(call), began: at(began), kind: CallKind::Step }
    }

    fn stalls(spans: &[(u64, u64, u64)]) -> Stalls {
        let mut stalls = Stalls::default();
        spans.iter().for_each(|&(first, from, to)| {
            stalls.charge(Scope::From(CallId(first)), Cause::Outage, at(from)..at(to))
        });
        stalls
    }

    #[test]
    fn a_stall_counts_once_and_only_against_its_call_and_later_ones() {
        let stalls = stalls(&[(5, 0, 4), (3, 2, 6), (5, 20, 21), (7, 30, 40)]);
        let totals = [2, 3, 5, 7].map(|call| stalls.stalled_for(step(call, 1), at(50)).as_secs());
        assert_eq!(totals, [0, 4, 6, 16]);
        assert_eq!(stalls.stalled_for(step(7, 1), STALLS_ADD_UP_FOR + at(35)), at(5));
    }

    #[test]
    fn a_commit_clears_only_what_held_that_step_up_and_only_for_the_steps_behind_it() {
        let mut stalls = stalls(&[(0, 0, 10), (6, 10, 13)]);
        stalls.note_commit(CallId(4), at(20));
        let totals = [3, 5, 6].map(|call| stalls.stalled_for(step(call, 0), at(20)).as_secs());
        assert_eq!(totals, [10, 0, 3]);
        assert_eq!(stalls.stalled_for(Waiter { kind: CallKind::Other, ..step(5, 0) }, at(20)), at(10));
    }

    #[test]
    fn a_commit_clears_nothing_for_a_step_whose_own_shard_is_out_of_reach() {
        let mut stalls = stalls(&[(0, 0, 19)]);
        stalls.charge(Scope::From(CallId(5)), Cause::Silence, at(19)..at(30));
        stalls.note_commit(CallId(4), at(21));
        assert_eq!(stalls.stuck_for(step(5, 0), at(30)), at(30));
        assert_eq!(stalls.stuck_for(step(5, 0), at(23)), at(0), "a short silence is forgiven");
        assert_eq!(stalls.stuck_for(step(5, 0), at(32)), at(0), "so is one that has ended");
    }

    #[test]
    fn a_step_fails_at_the_last_fault_that_lets_it_fail_in_time() {
        let fails = |faults: &[u64], call| {
            let mut stalls = Stalls::default();
            for (&from, &to) in [0].iter().chain(faults).zip(faults) {
                stalls.charge(Scope::Only(CallId(4)), Cause::Restart, at(from)..at(to));
            }
            stalls.is_out_of_retries(step(call, 0), Deadline::LEADER)
        };
        assert!(
            fails(&[16, 32], 4) && fails(&[600, 630], 4) && fails(&[600, 899], 4) && fails(&[13, 26, 39], 4)
        );
        assert!(!fails(&[600], 4) && !fails(&[600, 900], 4) && !fails(&[13, 26], 4) && !fails(&[1, 20], 4));
        assert!(!fails(&[16, 32], 5), "a later step has had no attempt");
    }

    #[test]
    fn work_that_is_undone_together_is_one_setback() {
        let mut stalls = Stalls::default();
        for round in 0..MOST_SETBACKS as u64 {
            assert!(!stalls.is_out_of_retries(step(4, 0), Deadline::LEADER));
            (3..6).for_each(|call| {
                stalls.charge(
                    Scope::From(CallId(call)),
                    Cause::LongAttempt,
                    at(20 * round)..at(20 * round + 19),
                )
            });
        }
        assert!(
            stalls.is_out_of_retries(step(4, 0), Deadline::LEADER)
                && !stalls.is_out_of_retries(step(4, 20), Deadline::LEADER)
        );
    }
}
