//! The time for which a session's calls have got nowhere, and when that is too much.
//!
//! The leader keeps this account for each connection, and sends it with every answer to a ping. The client outlasts leaders and
//! connections, so it adds their accounts up, together with all the time that no leader has vouched for.
//!
//! A stall is charged to one call and to all that its session made later, since those may have to follow it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client::{CallId, CompiledId};
use crate::timing::{LEAST_WAIT, LONG_ATTEMPT, SILENCES_ADD_UP_FOR, STALLS_ADD_UP_FOR};

/// A call fails at this many setbacks, since it may well outlast every lull between faults.
pub const MOST_SETBACKS: usize = 10;
/// A step fails if faults keep restarting it, and one more attempt would take its repeated work past this.
const REPEATS_FOR: Duration = Duration::from_secs(30);
/// A step is stuck once it has been stalled for this long since the last commit ahead of it, and for nearly all of that time.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// This much of that time may have passed without a stall, since a fault takes a moment to notice and to report.
const STUCK_BUT_FOR: Duration = Duration::from_millis(1500);
/// A step that is stuck is charged with the stalls of this long, whatever has committed meanwhile.
const STUCK_STEP_LOOKS_BACK: Duration = Duration::from_secs(30);
/// The most stalls, and the most setbacks, that one account keeps. Beyond that the oldest are forgotten.
const MOST_KEPT: usize = 1024;

/// Stands for all of a session's calls, since it comes before any.
pub const EVERY_CALL: CallId = CallId(0);

/// A leader's word on a session's calls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Headway {
    /// What the calls are waiting for when they are not stalled.
    pub work: Work,
    /// What has held them up on this connection.
    pub stalls: Stalls,
    /// The time now, on the clock of `stalls`.
    pub now: Duration,
    /// Only an unasked answer has this, and only while a shard is out of reach.
    pub arriving: Option<ArrivingSteps>,
}

/// What stalls the steps that are still on their way to the leader. Only the client knows which steps those are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArrivingSteps {
    /// No earlier step has yet to arrive.
    pub first: CallId,
    /// The compiled steps that have a variable with a shard out of reach, and since when that counts.
    pub stalled_since: BTreeMap<CompiledId, Duration>,
    /// The same for a save or a read that follows such a step, since it takes all of the workspace's shards.
    pub snapshots_stalled_since: Duration,
}

/// The kind of work that a session is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// That of the leader, or of machines that answer it.
    #[default]
    Machines,
    /// That of the store, now or lately. It last got anywhere this long ago, if it has.
    Store(Option<Duration>),
}

/// A call that has no outcome yet.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    /// Its place in its session.
    pub call: CallId,
    /// When its wait began.
    pub began: Duration,
    /// Whether it is a step. Any other call may need more than steps do, so their commits do not show that it can go on.
    pub is_step: bool,
}

/// One session's stalls and setbacks, each with the first call that it is charged to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stalls {
    spans: Vec<Span>,
    /// The stalls that hold up no later call.
    lone_spans: Vec<Span>,
    setbacks: Vec<(CallId, Duration)>,
    /// The steps that faults have restarted, each with the attempt that was undone.
    restarts: Vec<(CallId, Range<Duration>)>,
    /// The last step to commit, and when it did.
    committed: Option<(CallId, Duration)>,
}

/// One stall.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Span {
    first: CallId,
    time: Range<Duration>,
    /// How long each of its moments counts for.
    counts_for: Duration,
}

impl Stalls {
    /// Notes a stall. It may overlap others, and no moment counts twice.
    pub fn note_stall(&mut self, first: CallId, time: Range<Duration>) {
        self.note(Span { first, time, counts_for: STALLS_ADD_UP_FOR });
    }

    /// Notes a stall that is charged to this call alone.
    pub fn note_lone_stall(&mut self, call: CallId, time: Range<Duration>) {
        merge(&mut self.lone_spans, Span { first: call, time, counts_for: STALLS_ADD_UP_FOR });
    }

    /// Notes a stall in which something was silent, and after which the work goes on from where it was.
    pub fn note_silence(&mut self, first: CallId, time: Range<Duration>) {
        self.note(Span { first, time, counts_for: SILENCES_ADD_UP_FOR });
    }

    /// The same, for this call alone.
    pub fn note_lone_silence(&mut self, call: CallId, time: Range<Duration>) {
        merge(&mut self.lone_spans, Span { first: call, time, counts_for: SILENCES_ADD_UP_FOR });
    }

    fn note(&mut self, span: Span) {
        let is_covered = |known: &Span| {
            known.first <= span.first
                && known.counts_for >= span.counts_for
                && known.time.start <= span.time.start
                && span.time.end <= known.time.end
        };
        if !span.time.is_empty() && !self.spans.iter().rev().any(is_covered) {
            merge(&mut self.spans, span);
        }
    }

    /// Notes that the work of this span must be done again.
    pub fn note_undone(&mut self, first: CallId, span: Range<Duration>) {
        if span.end.saturating_sub(span.start) < LONG_ATTEMPT {
            self.note_stall(first, span);
        } else if !self.setbacks.iter().any(|&(other, at)| other <= first && at > span.start) {
            // Work that went on side by side is one setback.
            keep(&mut self.setbacks, (first, span.end));
        }
    }

    /// Notes that a fault has undone an attempt at this very step. The time is charged separately.
    pub fn note_restart_by_fault(&mut self, step: CallId, attempt: Range<Duration>) {
        keep(&mut self.restarts, (step, attempt));
    }

    /// Notes a step's commit. Whatever held that step up is over for the steps behind it too.
    pub fn note_commit(&mut self, step: CallId, now: Duration) {
        self.committed = Some((step, now));
    }

    /// Adds another account. `convert` gives one of its times on this one's clock.
    pub fn add(&mut self, other: &Self, convert: impl Fn(Duration) -> Duration) {
        for (own, others) in [(&mut self.spans, &other.spans), (&mut self.lone_spans, &other.lone_spans)] {
            for span in others {
                keep(own, Span { time: convert(span.time.start)..convert(span.time.end), ..*span });
            }
        }
        other.setbacks.iter().for_each(|&(first, at)| keep(&mut self.setbacks, (first, convert(at))));
        for (step, attempt) in &other.restarts {
            keep(&mut self.restarts, (*step, convert(attempt.start)..convert(attempt.end)));
        }
    }

    /// Forgets the stalls that no longer count.
    pub fn forget_old(&mut self, now: Duration) {
        for spans in [&mut self.spans, &mut self.lone_spans] {
            spans.retain(|span| span.time.end + span.counts_for > now);
        }
        self.restarts.retain(|(_, attempt)| attempt.end + STALLS_ADD_UP_FOR > now);
    }

    /// Whether it charges nothing to any call.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
            && self.lone_spans.is_empty()
            && self.setbacks.is_empty()
            && self.restarts.is_empty()
    }

    /// The calls at which a charge begins. No other has more against it than the call before it.
    pub fn firsts(&self) -> impl Iterator<Item = CallId> {
        let spans = self.spans.iter().chain(&self.lone_spans);
        let restarted = self.restarts.iter().map(|(step, _)| *step);
        spans.map(|span| span.first).chain(self.setbacks.iter().map(|(first, _)| *first)).chain(restarted)
    }

    /// How long a call has been stalled.
    ///
    /// Rule: a call's stalls add up, and no lull between them takes any back.
    pub fn stalled_for(&self, waiter: Waiter, now: Duration) -> Duration {
        let charged = self.spans.iter().filter(|span| span.first <= waiter.call);
        let charged = charged.chain(self.lone_spans.iter().filter(|span| span.first == waiter.call));
        let mut spans: Vec<_> = charged
            .map(|Span { first, time, counts_for }| {
                let from = self.counts_from(*first, waiter).max(now.saturating_sub(*counts_for));
                time.start.max(from)..time.end.min(now)
            })
            .collect();
        spans.sort_by_key(|span| span.start);
        let (mut total, mut counted_until) = (Duration::ZERO, Duration::ZERO);
        for span in spans.into_iter().filter(|span| !span.is_empty()) {
            total += span.end.saturating_sub(span.start.max(counted_until));
            counted_until = counted_until.max(span.end);
        }
        total
    }

    /// When this very step was last restarted or had to wait for its launch. A silence only pauses an attempt, and is left out.
    pub fn last_kept_from_running(&self, step: CallId) -> Option<Duration> {
        let own = self.spans.iter().filter(|span| (span.first, span.counts_for) == (step, STALLS_ADD_UP_FOR));
        own.map(|span| span.time.end).max()
    }

    /// When a step ahead of this one last committed, or zero.
    pub fn last_commit_ahead_of(&self, step: CallId) -> Duration {
        self.counts_from(EVERY_CALL, Waiter { call: step, began: Duration::ZERO, is_step: true })
    }

    /// Whether a silence still counts against this call alone.
    pub fn has_lone_silence(&self, call: CallId, now: Duration) -> bool {
        self.lone_spans.iter().any(|Span { first, time, counts_for }| {
            (*first, *counts_for) == (call, SILENCES_ADD_UP_FOR) && time.end + *counts_for > now
        })
    }

    /// How long a step has lately been stalled, if it has been stuck since the last commit ahead of it, and otherwise zero.
    ///
    /// Rule: a commit does not show that a step can go on if that step has got nowhere ever since.
    pub fn stuck_for(&self, waiter: Waiter, now: Duration) -> Duration {
        let committed_at = self.counts_from(EVERY_CALL, waiter);
        let stalled_since = |began| self.stalled_for(Waiter { began, is_step: false, ..waiter }, now);
        let stalled = stalled_since(committed_at);
        if stalled < STUCK_AFTER || committed_at + stalled + STUCK_BUT_FOR < now {
            return Duration::ZERO;
        }
        stalled_since(waiter.began.max(now.saturating_sub(STUCK_STEP_LOOKS_BACK)))
    }

    /// Whether a call has had too many setbacks, or faults follow each other too soon for it.
    pub fn is_worn_out(&self, waiter: Waiter) -> bool {
        let counts = |&&(first, at): &&(CallId, Duration)| {
            first <= waiter.call && at > self.counts_from(first, waiter)
        };
        self.setbacks.iter().filter(counts).count() >= MOST_SETBACKS || self.repeats_in_vain(waiter)
    }

    /// Whether faults have undone so many attempts since a recent one that another like the last would put off the step's error
    /// for too long.
    fn repeats_in_vain(&self, Waiter { call, began, .. }: Waiter) -> bool {
        let mut attempts: Vec<_> = self.restarts.iter().filter(|it| it.0 == call).map(|it| &it.1).collect();
        attempts.sort_by_key(|attempt| attempt.end);
        attempts.iter().enumerate().any(|(at, last)| {
            let first = attempts.partition_point(|attempt| attempt.end + REPEATS_FOR < last.end);
            // The leader and the client may both have noted a fault, so no moment counts twice.
            let pairs = attempts[first..=at].windows(2);
            let repeats = pairs.map(|it| it[1].end.saturating_sub(it[1].start.max(it[0].end)));
            let next = repeats.clone().next_back().unwrap_or_default();
            last.end >= began + LEAST_WAIT && repeats.sum::<Duration>() + next > REPEATS_FOR
        })
    }

    /// From when the troubles of `first` count against a call.
    fn counts_from(&self, first: CallId, Waiter { call, began, is_step }: Waiter) -> Duration {
        let between = self.committed.filter(|&(step, _)| is_step && first <= step && step < call);
        between.map_or(began, |(_, at)| at.max(began))
    }
}

fn merge(spans: &mut Vec<Span>, mut span: Span) {
    spans.retain(|Span { first, time, counts_for }| {
        let adjoins = (*first, *counts_for) == (span.first, span.counts_for)
            && time.start <= span.time.end
            && span.time.start <= time.end;
        if adjoins {
            span.time = time.start.min(span.time.start)..time.end.max(span.time.end);
        }
        !adjoins
    });
    keep(spans, span);
}

fn keep<T>(list: &mut Vec<T>, item: T) {
    if list.len() == MOST_KEPT {
        list.remove(0);
    }
    list.push(item);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Duration {
        Duration::from_secs(second)
    }

    fn step(call: u64, began: u64) -> Waiter {
        Waiter { call: CallId(call), began: at(began), is_step: true }
    }

    fn stalls(spans: &[(u64, u64, u64)]) -> Stalls {
        let mut stalls = Stalls::default();
        spans.iter().for_each(|&(first, from, to)| stalls.note_stall(CallId(first), at(from)..at(to)));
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
        assert_eq!(stalls.stalled_for(Waiter { is_step: false, ..step(5, 0) }, at(20)), at(10));
    }

    #[test]
    fn a_commit_clears_nothing_for_a_step_whose_own_shard_is_out_of_reach() {
        let mut stalls = stalls(&[(0, 0, 19)]);
        stalls.note_silence(CallId(5), at(19)..at(30));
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
                stalls.note_restart_by_fault(CallId(4), at(from)..at(to));
            }
            stalls.is_worn_out(step(call, 0))
        };
        assert!(fails(&[16, 32], 4) && fails(&[600, 630], 4) && fails(&[13, 26, 39], 4));
        assert!(!fails(&[600], 4) && !fails(&[600, 631], 4) && !fails(&[13, 26], 4) && !fails(&[1, 20], 4));
        assert!(!fails(&[16, 32], 5), "a later step has had no attempt");
    }

    #[test]
    fn work_that_is_undone_together_is_one_setback() {
        let mut stalls = Stalls::default();
        for round in 0..MOST_SETBACKS as u64 {
            assert!(!stalls.is_worn_out(step(4, 0)));
            (3..6).for_each(|call| stalls.note_undone(CallId(call), at(20 * round)..at(20 * round + 19)));
        }
        assert!(stalls.is_worn_out(step(4, 0)) && !stalls.is_worn_out(step(4, 20)));
    }
}
