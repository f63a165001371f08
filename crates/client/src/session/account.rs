//! Says when a call has waited too long, across all the connections and leaders that it has been sent to.
//!
//! Time counts against a call unless a leader vouches for it, and so do the stalls that the leader reports.

use std::ops::Range;
use std::time::Duration;

use stepwise_protocol::client::{CallId, Progress, Work};
use stepwise_protocol::deadline::{Cause, Scope, Stalls};
use stepwise_protocol::timing::{LONG_ATTEMPT, PROMPT, RESUMING, UNNOTICED};

/// What one session's calls have been charged with.
#[derive(Debug, Default)]
pub(super) struct Account {
    /// What the client has seen for itself, and what the leaders of earlier links reported.
    own: Stalls,
    /// What this link's leader last reported.
    reported: Stalls,
    /// All the time since this counts, until a leader vouches for it.
    vouched_at: Duration,
    /// The calls that a leader has left out of its word, since they wait for the store, and when it last vouched for those too.
    store_calls: Box<[CallId]>,
    all_vouched_at: Duration,
    /// When the session was opened on its link, if it is open.
    opened_at: Option<Duration>,
    has_lost_link: bool,
    /// When a step last committed.
    committed_at: Option<Duration>,
    /// When the earliest step last failed.
    failed_at: Option<Duration>,
}

impl Account {
    /// The leader could not see the calls until now, and what kept the session shut was no honest work.
    pub fn note_opened(&mut self, now: Duration) {
        self.own.forget_old(now);
        self.own.charge(Scope::Session, Cause::NoLeader, self.vouched_at..now);
        if self.has_lost_link {
            self.own.charge(Scope::Session, Cause::NoLeader, now..now + RESUMING);
        }
        (self.vouched_at, self.all_vouched_at) = (now, now);
        self.opened_at = Some(now);
    }

    /// What was under way on a link begins again on the next.
    pub fn note_link_lost(&mut self, heard_at: Duration, first_step: Option<CallId>) {
        let Some(opened_at) = self.opened_at.take() else { return };
        self.has_lost_link = true;
        for call in std::mem::take(&mut self.store_calls) {
            self.own.charge(Scope::Only(call), Cause::Store, self.all_vouched_at..self.vouched_at);
        }
        // A step's attempt is no older than its last restart, however old the link is.
        // A wait from before the step ahead ended does not date it, since the time in between was that one's work.
        if let Some(step) = first_step
            && let waits = self.reported.times(Scope::From(step), &[Cause::Outage, Cause::ShortAttempt])
            && let Some(since) = waits.map(|wait| wait.end).max()
            && self.committed_at.max(self.failed_at) <= Some(since)
            && heard_at < since + LONG_ATTEMPT
        {
            self.own.charge(Scope::From(step), Cause::ShortAttempt, since..heard_at);
        }
        self.own.add(&std::mem::take(&mut self.reported), |time| time);
        self.own.charge(Scope::Session, Cause::of_undone(&(opened_at..heard_at)), opened_at..heard_at);
        if let Some(step) = first_step {
            self.own.charge(Scope::Only(step), Cause::Restart, opened_at + RESUMING..heard_at);
        }
        // The step after that one has had only a short attempt, and is charged as the leader would charge it.
        if let Some(committed_at) = self.committed_at.filter(|&at| heard_at < at + LONG_ATTEMPT) {
            self.own.charge(
                Scope::Session,
                Cause::ShortAttempt,
                committed_at.max(heard_at.saturating_sub(UNNOTICED))..heard_at,
            );
        }
    }

    /// Charges what only the client can see.
    pub fn charge(&mut self, scope: Scope, cause: Cause, time: Range<Duration>) {
        self.own.forget_old(time.end);
        self.own.charge(scope, cause, time);
    }

    /// A parcel that was under way for this time has to begin again.
    pub fn note_parcel_lost(&mut self, call: CallId, time: Range<Duration>) {
        self.charge(Scope::From(call), Cause::of_undone(&time), time);
    }

    /// Notes that no call has been waiting until now. An idle session seeks no leader, so it is no stall to have had none.
    pub fn note_idle(&mut self, now: Duration) {
        (self.vouched_at, self.all_vouched_at) = (now, now);
    }

    pub fn note_first_step_failed(&mut self, now: Duration) {
        self.failed_at = Some(now);
    }

    pub fn note_commit(&mut self, step: CallId, now: Duration) {
        self.committed_at = Some(now);
        self.own.note_commit(step, now);
        self.reported.note_commit(step, now);
    }

    /// Takes in the answer to a ping that was sent at `pinged_at`.
    pub fn note_progress(&mut self, progress: &Progress, pinged_at: Duration) {
        let Progress { work, stalls, now, store_calls, .. } = progress;
        if self.opened_at.is_none() {
            return;
        }
        self.reported = Stalls::default();
        self.reported.add(stalls, |time| pinged_at.saturating_sub(now.saturating_sub(time)));
        let age = match *work {
            Work::Machines => Some(Duration::ZERO),
            Work::Store(age) => age,
        };
        if let Some(age) = age {
            self.all_vouched_at = self.all_vouched_at.max(pinged_at.saturating_sub(age));
        }
        self.vouched_at = self.vouched_at.max(self.all_vouched_at);
        if let Some(calls) = store_calls {
            self.vouched_at = self.vouched_at.max(pinged_at);
            self.store_calls.clone_from(calls);
        } else if *work == Work::Machines {
            self.store_calls = Box::default();
        }
    }

    /// Whether a call waits for the store while the leader vouches for the session's steps.
    pub fn waits_alone(&self, call: CallId, now: Duration) -> bool {
        self.store_calls.contains(&call) && now < self.vouched_at + PROMPT
    }

    /// For how long no leader has vouched for all the calls.
    pub fn unvouched_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.all_vouched_at)
    }

    /// All that counts against the calls now. If the session is open, its leader has been silent since the given time.
    pub fn charges(&self, silent_since: Option<Duration>, now: Duration) -> Stalls {
        let mut charges = self.known_stalls();
        charges.charge(Scope::Session, Cause::NoLeader, silent_since.unwrap_or(self.vouched_at)..now);
        charges.charge(Scope::Session, Cause::Unvouched, self.vouched_at..now);
        for &call in &self.store_calls {
            charges.charge(Scope::Only(call), Cause::Unvouched, self.all_vouched_at..now);
        }
        charges
    }

    /// All that counts against the calls, but for the time that a leader may yet vouch for.
    pub fn known_stalls(&self) -> Stalls {
        let mut stalls = self.own.clone();
        stalls.add(&self.reported, |time| time);
        stalls
    }
}
