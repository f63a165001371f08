//! Open sessions, and the requests that wait in them for a place in the order.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_graph::{Step, Variable};
use stepwise_ledger::change::{Edit, SessionEdit, SessionsEdit};
use stepwise_protocol::Generation;
use stepwise_protocol::client::{
    BegunLoop, Error, LoopState, Loss, Open, Reply, Request, SessionId, WorkspaceIdentity,
};

use super::Steps;
use super::admission::KEY_BYTES;
use super::keys::KeyHash;
use super::requests::{Barrier, PendingRequest, RequestKind};
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::sharing::budget::Budget;
use crate::wait::Patience;

/// A session on its newest connection.
#[derive(Debug)]
pub struct Session {
    pub connection: ConnectionId,
    pub user: Option<String>,
    pub run: String,
    pub acknowledged: Generation,
    pub queue: VecDeque<PendingRequest>,
    /// Whether replies are piling up on its connection.
    pub is_behind: bool,
    /// When one of its steps last failed by its own fault.
    pub failed_at: Duration,
    /// The keys that a newer session of its run has cancelled, and that it has not asked for since.
    pub(super) withdrawn: VecDeque<KeyHash>,
}

impl Steps {
    /// Checks that this is a session's newest attempt to connect.
    pub fn check_attempt(&self, cx: &Context, open: &Open) -> Result<(), Error> {
        // The log has the attempt, so a connection that its client gave up cannot come alive at a later leader.
        if cx.state(self.id).sessions.get(open.session).is_some_and(|trace| trace.attempt > open.attempt) {
            return Err(Error::Invalid("the session has a newer connection".into()));
        }
        Ok(())
    }

    pub fn check_run(&self, cx: &Context, run: &str) -> Result<(), Error> {
        if cx.metadata(self.id).has_ended(run) {
            return Err(Error::Invalid(format!(
                "the run '{run}' has ended, and its keys are no longer good"
            )));
        }
        Ok(())
    }

    /// Records what a session must be held to when it connects again, once the log can hold that.
    pub fn record_for_sessions(&self, cx: &mut Context, edit: SessionsEdit) {
        if cx.ledger.log_version() >= 12 {
            cx.edit(self.id, Edit::Sessions(edit));
        }
    }

    /// Takes the barriers of a session's closed connection out of the order.
    pub fn forget_barriers_of(&mut self, id: SessionId) {
        let is_its = |pending: &PendingRequest| pending.session == id && pending.barrier().is_some();
        while let Some(at) = self.order.slots.iter().position(|slot| is_its(&slot.pending)) {
            self.order.remove(at);
        }
    }

    /// Opens a session that has no connection, and nothing in the order but aborted slots. Answers its client.
    pub fn open(&mut self, cx: &mut Context, caller: Caller, open: &Open, user: Option<String>) {
        if !self.keys.is_indexed() {
            self.keys.reindex(cx.state(self.id));
        }
        let metadata = cx.metadata(self.id);
        let runs = metadata.runs.get(&open.run).map_or(metadata.last_loss(), |run| run.acknowledged);
        let acknowledged = open.generation.unwrap_or(runs).min(metadata.last_loss());
        cx.edit(self.id, Edit::Session(open.session, SessionEdit::Opened { attempt: open.attempt }));
        let (connection, run) = (caller.connection, open.run.clone());
        let (queue, is_behind, failed_at, withdrawn) = Default::default();
        let session = Session { connection, user, run, acknowledged, queue, is_behind, failed_at, withdrawn };
        self.sessions.insert(open.session, session);
        let masters = cx.leadership.masters.clone();
        let identity = self.identity(cx);
        cx.out.reply_after_log(caller, Ok(Reply::Opened { generation: acknowledged, identity, masters }));
    }

    fn identity(&self, cx: &Context) -> WorkspaceIdentity {
        let folder = cx.metadata(self.id).folder.clone();
        let starts = Some(cx.state(self.id).sessions.starts());
        WorkspaceIdentity { folder, cluster: cx.ledger.cluster, store: cx.ledger.store, starts }
    }

    /// Forgets what waits in a session, and takes back its running steps.
    pub fn close(&mut self, cx: &Context, id: SessionId) {
        if let Some(session) = self.sessions.remove(&id) {
            session.queue.iter().for_each(|pending| self.stop_counting(pending));
            self.note_left_loops(cx, &session.run);
        }
        self.turns.retain(|&session| session != id);
        self.cancel_orphans(cx, id);
    }

    pub fn note_backlog(&mut self, id: SessionId, connection: ConnectionId, is_behind: bool) {
        if let Some(session) = self.sessions.get_mut(&id).filter(|session| session.connection == connection) {
            session.is_behind = is_behind;
        }
    }

    /// A session's connection, if it is open.
    pub fn connection_of(&self, id: SessionId) -> Option<ConnectionId> {
        self.sessions.get(&id).map(|session| session.connection)
    }

    /// Each session's connection, and whether any of its steps is running.
    pub fn connections(&self) -> impl Iterator<Item = (ConnectionId, bool)> {
        self.sessions.iter().map(|(&id, session)| (session.connection, self.order.running_of(id) > 0))
    }

    pub fn is_open_on(&self, id: SessionId, connection: ConnectionId) -> bool {
        self.connection_of(id) == Some(connection)
    }

    pub fn run_of(&self, id: SessionId) -> &str {
        &self.sessions[&id].run
    }

    pub fn user_of(&self, id: SessionId) -> Option<&str> {
        self.sessions[&id].user.as_deref()
    }

    /// Queues a request that must happen between two commits.
    pub fn queue_barrier(
        &mut self,
        cx: &Context,
        session: SessionId,
        caller: Caller,
        request: Request,
    ) -> Result<(), Error> {
        let permit = self.barrier_room.admit(&request)?;
        let (patience, kind) = (Patience::new(cx.now), RequestKind::Barrier(request));
        self.enqueue(PendingRequest { session, caller, patience, kind, _permit: Some(permit) });
        Ok(())
    }

    /// Whether a session has asked for a save before this call, and that has yet to take its place.
    pub fn has_save_before(&self, id: SessionId, caller: Caller) -> bool {
        let queued = self.sessions.get(&id).into_iter().flat_map(|session| &session.queue);
        self.order.slots.iter().map(|slot| &slot.pending).chain(queued).any(|it| {
            it.caller.connection == caller.connection
                && it.caller.call < caller.call
                && it.barrier().is_some_and(Request::is_save)
        })
    }

    /// The request as a barrier to perform, unless its connection has closed.
    pub(super) fn awaited_barrier(
        &self,
        PendingRequest { session, caller, kind, .. }: PendingRequest,
    ) -> Option<Barrier> {
        let RequestKind::Barrier(request) = kind else { return None };
        self.is_open_on(session, caller.connection).then_some(Barrier { session, caller, request })
    }

    pub(super) fn enqueue(&mut self, pending: PendingRequest) {
        let Session { queue, .. } =
            self.sessions.get_mut(&pending.session).expect("only an open session queues");
        if queue.is_empty() {
            self.turns.push_back(pending.session);
        }
        queue.push_back(pending);
    }

    /// The sessions whose users the workspace no longer admits, with their connections.
    pub fn unshared_sessions(&self, cx: &Context) -> Vec<(SessionId, ConnectionId)> {
        let unshared =
            self.sessions.iter().filter(|(_, it)| !cx.metadata(self.id).admits(it.user.as_deref()));
        unshared.map(|(&id, session)| (id, session.connection)).collect()
    }

    /// Checks that a session's run has not ended.
    pub fn check_run_of(&self, cx: &Context, id: SessionId) -> Result<(), Error> {
        self.check_run(cx, &self.sessions[&id].run)
    }

    /// Checks that a session knows of every loss.
    ///
    /// The error lists every lost key, and thousands of calls may want it at once. Listing a long loss for them all would
    /// hold up the leader, and take the client's memory. So a user's calls are told only so much at a time.
    pub fn check_losses(&self, cx: &mut Context, id: SessionId) -> Result<(), Error> {
        /// What a listed key costs beside its text.
        const KEY_OVERHEAD_BYTES: usize = 64;
        let acknowledged = self.sessions[&id].acknowledged;
        if !cx.metadata(self.id).is_stale(acknowledged) {
            return Ok(());
        }
        if !cx.may_list_losses(self.id) {
            return Err(Error::Unavailable(
                "the workspace has rolled back, and a later call will say how far".into(),
            ));
        }
        let losses = self.losses_for(cx, id, acknowledged);
        let listed = losses.iter().map(|loss| loss.listed_bytes(KEY_OVERHEAD_BYTES));
        cx.charge_loss_bytes(self.id, listed.map(|(steps, to_redo)| steps + to_redo).sum());
        Err(Error::StepsLost(losses))
    }

    /// Tells a session of its losses if they undid the drop of a variable, and its step would make another of that name or clash with it.
    ///
    /// Rule: the session takes the drop to stand, and the steps that it will run again must not find a successor.
    pub fn check_undone_drops(&self, cx: &mut Context, id: SessionId, step: &Step) -> Result<(), Error> {
        let Some(session) = self.sessions.get(&id) else { return Ok(()) };
        let (metadata, acknowledged) = (cx.metadata(self.id), session.acknowledged);
        let unheard = metadata.losses.iter().rev().take_while(|loss| loss.generation > acknowledged);
        let names: BTreeSet<_> = unheard.flat_map(|loss| &loss.undone_drops).collect();
        let is_successor = |new: &Variable| {
            names.contains(&new.name)
                && metadata
                    .variable(&new.name)
                    .is_none_or(|(_, it)| !it.declaration.variable.same_declaration(new))
        };
        if !names.is_empty() && step.graph.variables().iter().any(is_successor) {
            self.check_losses(cx, id)?;
        }
        Ok(())
    }

    /// The losses after a generation, as they concern a session's run now.
    pub fn losses_for(&self, cx: &Context, id: SessionId, after: Generation) -> Vec<Loss> {
        let state = cx.state(self.id);
        let run = state.metadata.run_id(&self.sessions[&id].run);
        state.losses_since(after, &self.identity(cx).qualified_folder(), |owner, series| {
            if owner == run { self.keys.unused(series) } else { Vec::new() }
        })
    }

    /// Notes that a session has heard of the losses up to a generation. Says whether that is new for its run.
    pub fn acknowledge(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        caller: Caller,
        generation: Generation,
    ) -> Result<bool, Error> {
        // The client would give that generation to the next leader, as proof of a lost log or as leave to hide a later loss.
        if generation > cx.metadata(self.id).last_loss() {
            let name = &cx.metadata(self.id).name;
            return Err(Error::Invalid(format!("the workspace '{name}' has had no such loss")));
        }
        let session = self.sessions.get_mut(&id).expect("the session is open");
        if cx.metadata(self.id).is_stale(session.acknowledged) {
            // An earlier step whose `StepsLost` went astray must not run when it is sent again.
            cx.edit(self.id, Edit::Session(id, SessionEdit::Passed(caller.call)));
        }
        session.acknowledged = session.acknowledged.max(generation);
        let is_new =
            cx.metadata(self.id).runs.get(&session.run).is_some_and(|run| run.acknowledged < generation);
        if is_new {
            cx.edit(self.id, Edit::Acknowledge(session.run.clone(), generation));
        }
        Ok(is_new)
    }

    /// Records the loop that a session's run is beginning. Says whether that is new, which it never is for a run that is not kept.
    pub fn begin_loop(&self, cx: &mut Context, id: SessionId, begun: BegunLoop) -> Result<bool, Error> {
        // It would vouch for a loss that came before it.
        self.check_losses(cx, id)?;
        let run = &self.sessions[&id].run;
        let is_new = cx.metadata(self.id).runs.get(run).is_some_and(|run| run.last_loop != Some(begun));
        if is_new {
            cx.edit(self.id, Edit::BeginLoop(run.clone(), begun));
        }
        Ok(is_new)
    }

    /// Records how a loop stands. Says whether the answer must wait for a manifest, because other loops may build on its unsaved batches,
    /// or because its program may end the cluster before the store knows how far its callback has come.
    pub fn set_loop(
        &self,
        cx: &mut Context,
        budget: Budget,
        id: SessionId,
        prefix: String,
        state: LoopState,
    ) -> Result<bool, Error> {
        if prefix.len() > KEY_BYTES {
            return Err(Error::Invalid(format!("a key may have at most {KEY_BYTES} bytes")));
        }
        let loops = &cx.metadata(self.id).loops;
        let is_known =
            loops.reported.contains_key(&prefix) || loops.unended.iter().any(|it| it.prefix == prefix);
        if !is_known && !matches!(state, LoopState::Ended(_)) {
            // It may leave a count behind.
            budget.check_records(cx, 0)?;
        }
        let is_unsaved = matches!(state, LoopState::Ended(last) if last > cx.metadata(self.id).saved_step());
        if is_unsaved {
            // Other loops may have accepted the loss of its batches.
            self.check_losses(cx, id)?;
        }
        let leaves_count =
            state == LoopState::Interrupted && cx.metadata(self.id).loops.reported.contains_key(&prefix);
        cx.edit(self.id, Edit::Loop(prefix, id, state));
        Ok(leaves_count || is_unsaved && cx.state(self.id).has_unpublished_write())
    }

    /// The last loop that a session's run began.
    pub fn last_loop(&self, cx: &Context, id: SessionId) -> Option<BegunLoop> {
        cx.metadata(self.id).runs.get(&self.sessions[&id].run)?.last_loop
    }

    /// For a request that must not be repeated: the generation that it left, if it has been sent before.
    pub fn already_did(
        &self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
    ) -> Result<Option<Generation>, Error> {
        let earlier = self.earlier_effect(cx, session, caller);
        if !matches!(earlier, Ok(Some(_))) {
            self.check_losses(cx, session)?;
        }
        earlier
    }

    /// The same for a request that no loss stands in the way of.
    pub fn earlier_effect(
        &self,
        cx: &Context,
        session: SessionId,
        caller: Caller,
    ) -> Result<Option<Generation>, Error> {
        let Some(trace) = cx.state(self.id).sessions.get(session) else { return Ok(None) };
        match trace.did {
            Some((call, generation)) if call == caller.call => Ok(Some(generation)),
            _ if trace.has_passed(caller.call) => {
                Err(Error::Unavailable("later requests have gone ahead of this one".into()))
            }
            _ => Ok(None),
        }
    }

    pub fn check_owner(&self, cx: &Context, session: SessionId) -> Result<(), Error> {
        let is_owner = cx.metadata(self.id).is_owner(self.sessions[&session].user.as_deref());
        if is_owner { Ok(()) } else { Err(Error::Denied("only the workspace's owner may do that".into())) }
    }
}
