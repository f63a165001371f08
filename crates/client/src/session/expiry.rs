//! Gives up the calls that have been stalled for too long, and says why.

use std::time::Duration;

use stepwise_protocol::client::{CallId, Error, Request};
use stepwise_protocol::deadline::{Deadline, Stalls, Waiter};
use stepwise_protocol::timing::{CLIENT_MOST_STALLED, CLIENT_PATIENCE, PROMPT};

use super::Session;
use super::calls::Calls;
use super::stages::Stage;

/// The slowest link that feeds are assumed to cross. A silent leader is trusted for as much longer as they would take on it.
const SLOWEST_BYTES_PER_SECOND: f64 = 10e6;

impl Session {
    /// Some of the calls that it is time to give up, if there are any. No call began before `oldest`.
    pub(super) fn expired_calls(&self, oldest: Duration, now: Duration) -> Vec<CallId> {
        let is_late = |began| now >= began + self.limits.patience;
        let mut late_stages = self.stages.iter().filter(|(_, it)| is_late(it.earlier.began)).peekable();
        if !is_late(oldest) && late_stages.peek().is_none() {
            return Vec::new();
        }
        let charges = self.charges(now);
        let calls = self.calls.most_charged(charges.firsts());
        let calls = calls.filter(|&it| charges.has_expired(it, self.deadline(), now)).map(|it| it.call);
        let stages = late_stages.filter(|&(call, stage)| {
            let earlier = stage.earlier.stalled_for(now);
            stage_stalled_for(&self.calls, &charges, call, stage, now)
                .is_some_and(|stalled| self.is_too_long(stage.earlier.began, earlier + stalled, now))
        });
        calls.chain(stages.map(|(call, _)| call)).collect()
    }

    /// Ends them. That takes the link and every other call along, unless they only wait for the store beside a step that does not.
    pub(super) fn end_expired(&mut self, expired: &[CallId], now: Duration) {
        // A call of the user's may go on after a stage has failed.
        self.charge_stages(&self.charges(now), now);
        let reason = self.explain_expiry(now);
        let is_step = |call| matches!(self.calls.request(call), Some(Request::Submit(_)));
        if expired.iter().all(|&call| self.account.waits_alone(call, now) && !is_step(call)) {
            expired.iter().for_each(|&call| self.calls.give_up(call, &Error::Unavailable(reason.clone())));
        } else {
            self.give_up(reason);
        }
    }

    fn explain_expiry(&self, now: Duration) -> String {
        let waited = self.limits.patience;
        if let Some(link) = self.link.as_ref().filter(|link| link.open && now < link.silent_since + PROMPT) {
            // A save that has spent its patience on faults may only just have come to the store.
            let has_waited = self.account.unvouched_for(now) >= self.deadline().most_stalled / 2;
            let what = match link.awaits_store && has_waited {
                true => "the checkpoint store, or a warm start's file, made no headway",
                false => "the cluster met one fault after another",
            };
            return format!("{what} for {waited:.0?}");
        }
        if let Some(refusal) = &self.refusal {
            return format!("the session could not be opened in {waited:.0?}: {refusal}");
        }
        let (masters, trouble) = (self.search.addresses(), &self.trouble);
        let trouble = if trouble.is_empty() { String::new() } else { format!(" ({trouble})") };
        format!("no leader among {masters} answered in {waited:.0?}{trouble}")
    }

    /// How long the unanswered feeds may take to reach the leader.
    pub(super) fn sending_time(&self) -> Duration {
        Duration::from_secs_f64(self.calls.inline_feed_bytes() as f64 / SLOWEST_BYTES_PER_SECOND)
    }

    pub(super) fn is_too_long(&self, began: Duration, stalled: Duration, now: Duration) -> bool {
        self.deadline().is_reached(now.saturating_sub(began), stalled)
    }

    /// Comes before a leader's answer can end a call, so that the next stage is charged with its stalls.
    pub(super) fn update_stages(&mut self, now: Duration) {
        if !self.stages.is_empty() {
            self.charge_stages(&self.account.known_stalls(), now);
        }
    }

    fn charge_stages(&mut self, stalls: &Stalls, now: Duration) {
        self.stages.update(now, |call, stage| stage_stalled_for(&self.calls, stalls, call, stage, now));
    }

    fn deadline(&self) -> Deadline {
        let least_wait = self.limits.patience;
        Deadline {
            least_wait,
            most_stalled: CLIENT_MOST_STALLED.mul_f64(least_wait.div_duration_f64(CLIENT_PATIENCE)),
        }
    }

    fn charges(&self, now: Duration) -> Stalls {
        // A ping may be waiting behind feeds.
        let link = self.link.as_ref().filter(|link| link.open);
        self.account.charges(link.map(|link| link.silent_since + self.sending_time()), now)
    }
}

/// How long one stage has itself been stalled, unless it has ended.
fn stage_stalled_for(
    calls: &Calls,
    stalls: &Stalls,
    call: CallId,
    stage: &Stage,
    now: Duration,
) -> Option<Duration> {
    Some(stalls.stalled_for(Waiter { began: stage.began, ..calls.waiter(call)? }, now))
}
