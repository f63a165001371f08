//! The durability of one workspace.
//!
//! Raft cannot tell that every disk is old. So when the masters resume from their disks, the workspace is in doubt and
//! opens no session until the store is known to have no newer manifest, and one of the log's witnesses has outlived the
//! masters and knows nothing more. The store alone will do if the log says that the workspace was resting, because the
//! step that ends a rest waits for a manifest. Failing both, the workspace rolls back, and its loss is not exact.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_ledger::workspace::{Activity, Witness, WorkspaceState};
use stepwise_program::MachineId;
use stepwise_protocol::Generation;
use stepwise_protocol::client::{Open, Reply};
use stepwise_protocol::{ChangeCount, StepNumber, WorkspaceId};

use super::garbage::collector::Unrecorded;
use super::publisher::{Publisher, is_generation_published};
use super::replies::gate::{
    Awaited, {self},
};
use super::replies::witnesses::Witnesses;
use super::{STORE_RETRY, StoreResult};
use crate::context::Context;
use crate::io::{Effect, StoreCallId};
use crate::outbox::Caller;
use crate::wait::Wait;

/// One workspace's publisher and witnesses, for one term.
#[derive(Debug)]
pub struct WorkspaceDurability {
    id: WorkspaceId,
    publisher: Publisher,
    witnesses: Witnesses,
    /// Whether a session has waited for a manifest since the last call of [`Self::advance`].
    is_awaited: bool,
    /// Since when steps have waited for the manifest of a new term or generation.
    needed_since: Duration,
    /// Since when steps have waited for the manifest that ends a rest.
    waking_since: Option<Duration>,
    /// Whether a shard's last copy was found missing while the workspace was in doubt.
    misses_shard: bool,
}

/// How a doubt has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The log lacks nothing that a client has heard of.
    LogIsWhole { misses_shard: bool },
    /// Nobody is left who could say so, and the workspace must roll back.
    Unknowable,
}

impl WorkspaceDurability {
    pub fn new(cx: &Context, id: WorkspaceId) -> Self {
        Self {
            id,
            publisher: Publisher::new(id),
            witnesses: Witnesses::new(id, cx.state(id)),
            is_awaited: false,
            needed_since: cx.now,
            waking_since: None,
            misses_shard: false,
        }
    }

    /// Notes a change to the metadata, which a manifest will have within a second or so.
    pub fn note_change(&mut self) {
        self.publisher.note_change();
    }

    /// Notes that the store may hold parts that nothing needs any more.
    pub fn note_garbage(&mut self) {
        self.publisher.note_garbage();
    }

    /// Writes the history again before any save is confirmed.
    pub fn renew_history(&mut self, cx: &Context) {
        self.publisher.renew_history(cx);
    }

    /// Follows the loss of a file of history or an index.
    pub fn rewrite_record(&mut self, cx: &mut Context, path: &str) {
        self.publisher.rewrite_record(cx, path);
    }

    /// The files of history and the indexes that its manifests name.
    pub fn record_paths(&self, cx: &Context) -> Vec<String> {
        [self.publisher.index_paths(cx), cx.metadata(self.id).history_paths()].concat()
    }

    /// Follows a store that has been put back from a backup.
    pub fn note_gone_back(&mut self, cx: &mut Context) {
        self.publisher.note_gone_back(cx);
    }

    /// Whether a manifest of this term has been shown to be whole in the store, and nothing has been found missing since.
    pub fn is_store_proven(&self) -> bool {
        self.publisher.is_proven()
    }

    /// Notes a new generation, whose manifest steps will wait for.
    pub fn note_rollback(&mut self, now: Duration) {
        self.publisher.note_change();
        self.publisher.note_garbage();
        self.needed_since = now;
    }

    pub fn note_missing_shard(&mut self) {
        self.misses_shard = true;
    }

    pub fn note_durable_change_count(&mut self, change_count: ChangeCount) {
        self.witnesses.note_durable(change_count);
    }

    pub fn note_witnessed(&mut self, cx: &Context, machine: MachineId, change_count: ChangeCount) {
        self.witnesses.note_answer(cx, machine, change_count);
    }

    pub fn on_store_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        self.publisher.on_answer(cx, call, answer);
    }

    /// Answers once a manifest has all that is in the ledger now.
    pub fn reply_when_published(&mut self, cx: &mut Context, caller: Caller, reply: Reply) {
        self.publisher.note_change();
        gate::store::hold_for_store(cx, Awaited::Workspace(self.id), caller, reply, cx.now);
    }

    /// Answers with the kept checkpoints, once the store has them all. Those who read it directly, as an export does, then find each.
    ///
    /// Rule: the list needs no store, so it does not wait for one that is failing.
    pub fn list_checkpoints(&mut self, cx: &mut Context, caller: Caller) {
        let checkpoints = cx.metadata(self.id).summaries();
        let is_failing = cx.store_error.is_some() || cx.store_refusal().is_some();
        if is_failing || checkpoints.iter().all(|it| self.publisher.has_published(it)) {
            cx.out.reply(caller, Ok(Reply::Checkpoints(checkpoints)));
        } else {
            self.reply_when_published(cx, caller, Reply::Checkpoints(checkpoints));
        }
    }

    /// Takes a reply that has left the outbox, and so tells only of what is durable.
    pub fn reply_when_witnessed(&self, cx: &mut Context, reply: Effect) {
        cx.gate.hold_for_witnesses(self.id, reply, self.witnesses.durable(), cx.now);
    }

    /// The highest change count that any old disk would be found to lack.
    pub fn proven_change_count(&self, state: &WorkspaceState) -> ChangeCount {
        let proven = self.witnesses.proven(state);
        state.evaluations.held_after().map_or(proven, |held| held.min(proven))
    }

    /// Whether replies wait for a manifest, because the witnesses will not do.
    pub fn needs_store_as_witness(&self, cx: &Context) -> bool {
        self.witnesses.need_store(cx)
    }

    /// Whether no reply waits for a witness, or will have to.
    pub fn is_all_told(&self, cx: &Context) -> bool {
        let state = cx.state(self.id);
        self.witnesses.proven(state) == state.change_count
            && cx.gate.awaits_witnesses_since(self.id).is_none()
    }

    /// Checks that answers are not piling up for want of a witness.
    pub fn check_answers(&self, cx: &Context) -> Result<(), Wait> {
        let Some(since) = self.witnesses.late_since(cx) else { return Ok(()) };
        if cx.state(self.id).evaluations.held_after().is_some() {
            return Err(self.wait_for_manifest(cx, since));
        }
        Err(Wait::Trouble(since, format!("a machine cannot be reached, and {}", cx.store_trouble())))
    }

    /// Those who wait for a manifest, each with when a long history last got anywhere for it.
    pub fn callers<'a>(&self, cx: &'a Context) -> impl Iterator<Item = (Caller, Option<Duration>)> + use<'a> {
        cx.gate.callers(&Awaited::Workspace(self.id)).chain(cx.gate.callers(&Awaited::Inspection(self.id)))
    }

    /// The saves that have been confirmed since the last call, and when.
    pub fn take_confirmed(&mut self) -> Vec<(Caller, Duration)> {
        self.publisher.take_confirmed()
    }

    /// Begins a named run if it is new, and says whether the store knows of it. Until then, a lost log or an old disk
    /// would take the run's next session for a new one's, and not tell it what was lost.
    pub fn enrol_run(&mut self, cx: &mut Context, open: &Open) -> bool {
        if !open.keeps_run() {
            return true;
        }
        let run = open.run.as_str();
        if !cx.metadata(self.id).runs.contains_key(run) {
            cx.edit(self.id, Edit::BeginRun(run.into()));
            if open.has_made_up_name() {
                // An earlier session had this name, and nothing says which losses it heard of.
                cx.edit(self.id, Edit::Acknowledge(run.into(), Generation(0)));
            }
        }
        let state = cx.state(self.id);
        let is_stored = state.published > Some(state.metadata.runs[run].began);
        self.is_awaited |= !is_stored;
        is_stored
    }

    /// Checks that recovery from the store would know of this generation, and skip the next step's number.
    pub fn check_store(&self, cx: &Context, next_step: StepNumber) -> Result<(), Wait> {
        let state = cx.state(self.id);
        if is_generation_published(state) && next_step <= state.reserved {
            Ok(())
        } else {
            Err(self.wait_for_manifest(cx, self.needed_since))
        }
    }

    /// A manifest takes several requests, and may follow another. So the store is not given up as silent while it answers them.
    /// To write a long history before it is honest work.
    fn wait_for_manifest(&self, cx: &Context, since: Duration) -> Wait {
        let history_at = self.publisher.long_history_at();
        if history_at.is_some_and(|at| cx.now - at < STORE_RETRY) {
            return Wait::Busy;
        }
        let is_answering = self.publisher.answered_at().is_some_and(|at| cx.now - at < cx.settings.patience);
        if is_answering && cx.store_error.is_none() {
            Wait::Slow(since.max(history_at.unwrap_or_default()), "the checkpoint store is too slow".into())
        } else {
            Wait::Trouble(since, cx.store_trouble())
        }
    }

    /// Begins to end a rest, and says whether there was one.
    pub fn end_rest(&mut self, cx: &mut Context) -> bool {
        let state = cx.state(self.id);
        let is_resting = state.activity == Activity::Resting;
        if is_resting {
            cx.edit(self.id, Edit::Activity(Activity::Waking(state.metadata.serial)));
            self.waking_since = None;
        }
        is_resting
    }

    /// Checks that the store would show a step to have run since the last rest, and that the step's answer would not
    /// just pile up behind others.
    pub fn check_witnesses(&mut self, cx: &Context) -> Result<(), Wait> {
        if cx.state(self.id).activity != Activity::Busy {
            let since = *self.waking_since.get_or_insert(cx.now);
            let is_late = cx.now - since >= STORE_RETRY;
            return Err(if is_late { self.wait_for_manifest(cx, since) } else { Wait::Busy });
        }
        self.check_answers(cx)
    }

    /// Who should be the witnesses, if that is not who they are.
    pub fn choose_witnesses(&self, cx: &Context) -> Option<BTreeSet<Witness>> {
        self.witnesses.choose(cx)
    }

    /// Ends the doubt, once there is a witness or none is left to wait for.
    pub fn resolve_doubt(&self, cx: &mut Context) -> Option<Verdict> {
        let (state, members) = (cx.state(self.id), &cx.members);
        // The store may know of steps that the witnesses missed, or of other witnesses.
        if !state.is_doubted || !cx.fence.is_checked() {
            return None;
        }
        if state.activity == Activity::Resting
            || !state.witnesses.is_disjoint(&members.with_progress_reported)
        {
            cx.edit(self.id, Edit::LogConfirmed);
            return Some(Verdict::LogIsWhole { misses_shard: self.misses_shard });
        }
        let has_reported =
            |id: &MachineId| members.machines.get(id.index()).is_some_and(|it| it.has_reported);
        let mut joined = members.by_connection.values();
        let all_heard = members.assembled && joined.len() > 0 && joined.all(has_reported);
        let has_no_hope = self.misses_shard
            || state.metadata.machines().iter().all(has_reported) && !self.witnesses.may_any_return(cx);
        (all_heard && has_no_hope).then_some(Verdict::Unknowable)
    }

    /// Informs the witnesses and writes to the store, as far as either is due.
    pub fn advance(&mut self, cx: &mut Context, has_steps: bool, unrecorded: impl FnOnce() -> Unrecorded) {
        let awaited = Awaited::Workspace(self.id);
        self.witnesses.inform(cx);
        if !has_steps && cx.gate.awaits_store_since(&awaited).is_none() {
            self.rest_if_saved(cx);
        }
        gate::store::give_up_on_store(cx, &awaited, 2 * cx.settings.patience);
        gate::store::give_up_on_store(cx, &Awaited::Inspection(self.id), 2 * cx.settings.patience);
        let is_wanted = std::mem::take(&mut self.is_awaited)
            || cx.state(self.id).evaluations.held_after().is_some()
            || self.witnesses.need_store(cx)
            || cx.gate.awaits_store_since(&awaited).is_some();
        self.publisher.advance(cx, is_wanted, unrecorded);
    }

    /// Forgets a dropped workspace's replies, and gives those who waited for its manifest.
    pub fn close(&self, cx: &mut Context) -> Vec<Caller> {
        cx.gate.forget(self.id)
    }

    /// Only a workspace that is wholly in a working store rests, so that training which is under way never needs
    /// one. A rest that follows a save is in the log before that save is acknowledged.
    fn rest_if_saved(&self, cx: &mut Context) {
        let state = cx.state(self.id);
        if state.activity == Activity::Busy
            && !state.is_doubted
            && state.metadata.head == state.metadata.saved_step()
            && state.published_change_count == state.change_count
            && cx.store_error.is_none()
        {
            cx.edit(self.id, Edit::Activity(Activity::Resting));
        }
    }
}
