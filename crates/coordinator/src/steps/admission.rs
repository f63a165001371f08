//! Lets steps in, and turns them away without ever saying "not applied" of one that may be.

use std::collections::VecDeque;
use std::sync::Arc;

use stepwise_ledger::change::{Edit, SessionEdit, SessionsEdit};
use stepwise_ledger::history::Request;
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{CallId, Error, Reply, SessionId, Submit};
use stepwise_protocol::limits::Limit;

use super::Steps;
use super::keys::KeyHash;
use super::requests::{PendingRequest, RequestKind, SubmittedStep};
use crate::context::Context;
use crate::outbox::Caller;
use crate::plans::{Compiled, Feeds};
use crate::settings::PAYLOAD_BYTES;
use crate::sharing::budget::Budget;
use crate::wait::Patience;

/// The longest key that a step may have.
pub(super) const KEY_BYTES: usize = 1024;
/// The most keys that may rule one step out.
const RULING_KEYS: usize = 256;
const STREAK_IS_BROKEN: &str = "an earlier step of the session could not be run";

impl Steps {
    /// Queues a step or answers it at once. `compiled` is what its session has compiled under the id that it names.
    pub fn submit(
        &mut self,
        cx: &mut Context,
        budget: Budget,
        session: SessionId,
        caller: Caller,
        submit: Submit,
        compiled: Option<Arc<Compiled>>,
    ) {
        let (metadata, acknowledged) = (cx.metadata(self.id), self.sessions[&session].acknowledged);
        let is_forgotten = metadata.losses.iter().any(|loss| loss.generation > acknowledged && !loss.exact);
        let (may_have_run, is_doomed) = (submit.resent && is_forgotten, submit.doomed);
        let was_sent_before = submit.resent;
        let step = match self.validate(cx, session, submit, compiled) {
            Ok(step) => step,
            Err(error) => return cx.out.refuse(caller, error),
        };
        let recorded = cx.state(self.id).sessions.get(session);
        let is_resent = recorded.is_some_and(|recorded| recorded.has_passed(caller.call));
        let cancel = cx.state(self.id).sessions.cancel_of(step.key.hashed());
        let may_precede_cancel = was_sent_before && cancel.is_some_and(|(by, _)| by != session);
        let losses = self.check_losses(cx, session);
        let stop = self.check_not_stopped(session);
        let answer = match (self.first_outcome(cx, &step), losses) {
            (Some(outcome), Ok(())) => outcome,
            (Some(outcome), _) if is_resent && self.committed_before_loss(cx, session, &step) => outcome,
            // Whether this call is the one that committed went with the log. Its retry hears of the loss.
            (Some(_), _) if may_have_run => Err(Error::OutcomeUnknown(step.request.key.to_string())),
            (None, _) if let Err(error) = stop => self.answer_rejected(cx, &step, error),
            (_, Err(lost)) => Err(lost),
            _ if is_doomed => self.answer_rejected(cx, &step, Error::Unavailable(STREAK_IS_BROKEN.into())),
            _ if cancel.is_some_and(|(by, at)| by == session && caller.call < at) => {
                self.answer_rejected(cx, &step, Error::Cancelled)
            }
            // Its session's later steps have gone on, so they cannot fail with it.
            _ if may_precede_cancel && is_resent => self.answer_rejected(cx, &step, Error::Cancelled),
            _ if self.take_withdrawal(session, step.key) || may_precede_cancel => {
                self.break_streak(cx, session, caller.call, step.streak);
                let why = "another session of the run has cancelled this key; submit it again to run it";
                self.answer_rejected(cx, &step, Error::Unavailable(why.into()))
            }
            _ => match self.check_turn(cx, budget, session, caller.call, &step) {
                Ok(()) => {
                    if cancel.is_some() {
                        self.record_for_sessions(cx, SessionsEdit::Renewed(step.key.hashed()));
                    }
                    self.keys.begin_attempt(step.key);
                    self.pending_steps += 1;
                    self.pending_bytes += step.weight();
                    let (patience, kind) = (Patience::new(cx.now), RequestKind::Step(step));
                    return self.enqueue(PendingRequest { session, caller, patience, kind, _permit: None });
                }
                Err(error) => {
                    if matches!(error, Error::Overloaded(_) | Error::Limit(_)) {
                        self.break_streak(cx, session, caller.call, step.streak);
                    }
                    self.answer_rejected(cx, &step, error)
                }
            },
        };
        cx.out.reply(caller, answer);
    }

    /// What a request gave, if its key is used up.
    ///
    /// Rule: a committed request is not run again.
    pub(super) fn first_outcome(&self, cx: &Context, retry: &SubmittedStep) -> Option<Result<Reply, Error>> {
        let state = cx.state(self.id);
        let (step, request) = self.keys.committed(state, retry.key, &retry.request)?;
        Some(if request != retry.request {
            Err(Error::KeyConflict(retry.request.key.to_string()))
        } else if state.is_unpublished(step) {
            Err(Error::OutcomeUnknown(retry.request.key.to_string()))
        } else if retry.compiled.step.fetches.is_empty() {
            Ok(Reply::Committed(step, Vec::new()))
        } else {
            let kept = state.fetches.get(step).ok_or(Error::ResultExpired(step));
            kept.map(|fetches| Reply::Committed(step, fetches))
        })
    }

    /// Whether one of the keys that rule a step out has committed.
    pub(super) fn is_ruled_out(&self, step: &SubmittedStep) -> bool {
        step.unless.iter().any(|&key| self.keys.has_reached(key))
    }

    pub(super) fn answer_ruled_out(&self, cx: &Context, step: &SubmittedStep) -> Result<Reply, Error> {
        let why =
            "another session of the run has taken over the step's dataset: stop one of the two programs";
        self.answer_rejected(cx, step, Error::Invalid(why.into()))
    }

    /// Stops counting a request that is no longer queued or running.
    pub(super) fn stop_counting(&mut self, pending: &PendingRequest) {
        if let Some(step) = pending.step() {
            self.keys.end_attempt(step.key);
            self.spent_feeds.extend(step.parcel);
            self.pending_steps -= 1;
            self.ended_steps += 1;
            self.pending_bytes -= step.weight();
        }
    }

    /// Fails a session's steps from `first` on for the cluster's reasons, and any still on their way. Those that are running
    /// leave aborted slots.
    pub fn give_up(&mut self, cx: &mut Context, id: SessionId, first: CallId, error: &Error) {
        let is_due = |pending: &PendingRequest| {
            pending.session == id && pending.caller.call >= first && pending.step().is_some()
        };
        let running: Vec<_> =
            (0..self.order.slots.len()).filter(|&at| is_due(&self.order.slots[at].pending)).collect();
        let mut steps: VecDeque<_> = running.into_iter().map(|at| self.abort_slot(cx, at)).collect();
        let session = self.sessions.get_mut(&id).expect("only an open session has steps");
        let (mut queued, rest) = session.queue.drain(..).partition(is_due);
        session.queue = rest;
        if session.queue.is_empty() {
            self.turns.retain(|&other| other != id);
        }
        steps.append(&mut queued);
        steps.iter().for_each(|pending| self.stop_counting(pending));
        for pending in &steps {
            let step = pending.step().expect("only steps are given up");
            self.break_streak(cx, id, pending.caller.call, step.streak);
            let answer = self.answer_rejected(cx, step, error.clone());
            cx.out.reply(pending.caller, answer);
        }
    }

    /// Refuses the queued steps of each session that has a loss to hear of.
    /// Barriers stay, since each looks for losses when its turn comes.
    pub fn refuse_steps_after_loss(&mut self, cx: &mut Context) {
        for id in self.turns.clone() {
            if !cx.metadata(self.id).is_stale(self.sessions[&id].acknowledged) {
                continue;
            }
            let session = self.sessions.get_mut(&id).expect("it has a turn");
            let (steps, barriers) =
                session.queue.drain(..).partition(|pending| matches!(pending.kind, RequestKind::Step(_)));
            session.queue = barriers;
            for pending in steps {
                self.stop_counting(&pending);
                let error = self.check_losses(cx, id).expect_err("the session is stale");
                cx.out.refuse(pending.caller, error);
            }
        }
        self.turns.retain(|id| !self.sessions[id].queue.is_empty());
    }

    /// What to tell an attempt that will not commit, given that another with its key has or still might.
    pub(super) fn answer_rejected(
        &self,
        cx: &Context,
        step: &SubmittedStep,
        error: Error,
    ) -> Result<Reply, Error> {
        self.first_outcome(cx, step).unwrap_or_else(|| match self.keys.attempts(step.key) {
            0 => Err(error),
            _ => Err(Error::OutcomeUnknown(step.request.key.to_string())),
        })
    }

    fn validate(
        &self,
        cx: &Context,
        id: SessionId,
        submit: Submit,
        compiled: Option<Arc<Compiled>>,
    ) -> Result<SubmittedStep, Error> {
        self.check_run_of(cx, id)?;
        let (session, Submit { key, feeds, outline, streak, unless, kind, .. }) =
            (&self.sessions[&id], submit);
        let run = cx.metadata(self.id).run_id(&session.run);
        let Some(compiled) = compiled else {
            // Its client would give the reason for which it could not be compiled again, and so say "not applied".
            if self.keys.is_taken(KeyHash::new(run, &key)) {
                return Err(Error::OutcomeUnknown(key));
            }
            return Err(Error::Invalid("the step is not compiled on this connection".into()));
        };
        if key.len() > KEY_BYTES {
            return Err(Error::Invalid(format!("a key may have at most {KEY_BYTES} bytes")));
        }
        if unless.len() > RULING_KEYS || unless.iter().any(|key| key.len() > KEY_BYTES) {
            let limits = format!("at most {RULING_KEYS} keys, of at most {KEY_BYTES} bytes");
            return Err(Error::Invalid(format!("a step may be ruled out by {limits}")));
        }
        let (work, feeds) = match outline {
            Some(outline) => (outline.work, Feeds::Outline(outline.items)),
            None => (compiled.meaning.work(&feeds), Feeds::Values(feeds)),
        };
        if feeds.weight() > PAYLOAD_BYTES {
            return Err(Error::Invalid(format!("a step may be fed at most {} MiB", PAYLOAD_BYTES >> 20)));
        }
        Limit::check_message(feeds.bytes() as u64, cx.limit(session.user.as_deref(), Limit::MessageBytes))?;
        compiled.step.check_feed_layouts(feeds.layouts()).map_err(Error::StepFailed)?;
        let request = Request { run, key: key.into(), work };
        let (key, restart_costs) = (KeyHash::of(&request), Default::default());
        let (planned, rows) = (compiled.clone(), compiled.touched_rows(&feeds));
        Ok(SubmittedStep {
            key,
            unless: unless.iter().map(|key| KeyHash::new(run, key)).collect(),
            kind,
            compiled,
            planned,
            rows,
            request,
            feeds,
            parcel: None,
            streak,
            arrived: cx.now,
            restart_costs,
            retry: None,
            oversize: Default::default(),
            has_given_way: false,
        })
    }

    /// Whether a request's step stood before the first loss that its session has yet to hear of. If not, a restore
    /// has brought back some other use of its key.
    fn committed_before_loss(&self, cx: &Context, session: SessionId, retry: &SubmittedStep) -> bool {
        let (state, acknowledged) = (cx.state(self.id), self.sessions[&session].acknowledged);
        let loss = state.metadata.losses.iter().find(|loss| loss.generation > acknowledged);
        self.keys.committed(state, retry.key, &retry.request).zip(loss).is_some_and(|((step, _), loss)| {
            state
                .history
                .steps(StepNumber(step.0 - 1), loss.from)
                .next()
                .is_some_and(|(next, _)| next == step)
        })
    }

    /// Checks that a step would commit in its session's order, and that there is room for it.
    fn check_turn(
        &self,
        cx: &Context,
        budget: Budget,
        session: SessionId,
        call: CallId,
        step: &SubmittedStep,
    ) -> Result<(), Error> {
        if let Some(trace) = cx.state(self.id).sessions.get(session) {
            if let Some(failure) = trace.failure(call) {
                return Err(Error::StepFailed(failure.clone()));
            }
            if trace.has_passed(call) {
                return Err(Error::Unavailable(
                    "the step failed, and later ones have gone ahead of it".into(),
                ));
            }
            if trace.is_broken(step.streak, call) {
                return Err(Error::Unavailable(STREAK_IS_BROKEN.into()));
            }
        }
        let (steps, bytes) = (self.pending_steps, self.pending_bytes);
        if steps >= cx.settings.queued_steps
            || (steps > 0 && bytes + step.weight() > cx.settings.queued_bytes)
        {
            return Err(Error::Overloaded(format!(
                "{steps} steps with {bytes} bytes of feeds are already waiting"
            )));
        }
        cx.check_usage(self.id, Limit::QueuedSteps, |it| it.queued_steps, steps as u64 + 1)?;
        budget.check_queued_bytes(cx, step.weight() as u64)?;
        Ok(budget.check_records(cx, 0)?)
    }

    fn break_streak(&self, cx: &mut Context, session: SessionId, call: CallId, streak: u64) {
        if !cx.state(self.id).sessions.get(session).is_some_and(|trace| trace.is_broken(streak, call)) {
            cx.edit(self.id, Edit::Session(session, SessionEdit::BrokeStreak { streak, call }));
        }
    }
}
