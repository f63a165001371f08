//! Open sessions, and the requests that wait in them for a place in the order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::change::{Edit, SessionEdit};
use stepwise_ledger::history;
use stepwise_protocol::client::{CompiledId, Error, Loss, Open, Reply, Request, SessionId};
use stepwise_protocol::{Generation, Piece};
use stepwise_tensor::Tensor;

use super::barrier_room::BarrierPermit;
use super::keys::KeyHash;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::wait::Patience;
use crate::workspace::Workspace;
use crate::workspace::faults::RestartCosts;
use crate::workspace::plans::{Compiled, TouchedRows};

/// A session on its newest connection.
#[derive(Debug)]
pub struct Session {
    pub connection: ConnectionId,
    pub user: Option<String>,
    /// Whether the workspace is another user's, whom it did not name.
    pub is_stranger: bool,
    pub run: String,
    pub acknowledged: Generation,
    pub compiled: BTreeMap<CompiledId, Arc<Compiled>>,
    pub queue: VecDeque<Item>,
    /// Whether replies are piling up for it. More steps would only add their fetches to the pile.
    pub is_behind: bool,
    /// Whether anything has been queued on this connection.
    has_queued: bool,
    /// The keys that a newer session of its run has cancelled, and that it has not asked for since.
    pub(super) withdrawn: VecDeque<KeyHash>,
}

/// A request that takes a place in the order.
#[derive(Debug)]
pub struct Item {
    pub session: SessionId,
    pub caller: Caller,
    pub patience: Patience,
    pub job: Job,
    /// A mark's room in the workspace, which it holds for as long as it waits.
    pub _permit: Option<BarrierPermit>,
}

#[derive(Debug)]
pub enum Job {
    Step(Submitted),
    /// Anything else. It has no number, and happens between two commits.
    Barrier(Request),
    /// What a failed or cancelled step leaves in its slot, until the epoch ends. It is never queued.
    AbortedSlot,
}

#[derive(Debug)]
pub struct Submitted {
    pub compiled: Arc<Compiled>,
    /// The same, or the variant for just the shards that it touches. Its last attempt ran on the plan of this.
    pub planned: Arc<Compiled>,
    pub rows: TouchedRows,
    pub request: history::Request,
    pub key: KeyHash,
    /// Kept until it commits, in case it has to be launched again.
    pub feeds: Vec<Tensor>,
    pub streak: u64,
    pub arrived: Duration,
    pub restart_costs: RestartCosts,
}

impl Item {
    pub fn step(&self) -> Option<&Submitted> {
        match &self.job {
            Job::Step(step) => Some(step),
            Job::Barrier(_) | Job::AbortedSlot => None,
        }
    }

    pub fn is_aborted_slot(&self) -> bool {
        matches!(self.job, Job::AbortedSlot)
    }
}

impl Workspace {
    /// Opens a session, and gives the earlier connection that this silences, if there is one.
    pub fn open(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        open: &Open,
        user: Option<String>,
    ) -> Result<Option<ConnectionId>, Error> {
        // The log has the attempt, so a connection that its client gave up cannot come alive at a later leader.
        if cx.state(self.id).sessions.get(open.session).is_some_and(|trace| trace.attempt > open.attempt) {
            return Err(Error::Invalid("the session has a newer connection".into()));
        }
        self.compare_memory(cx, open)?;
        let metadata = cx.metadata(self.id);
        if metadata.has_ended(&open.run) {
            return Err(run_ended(&open.run));
        }
        let runs = metadata.runs.get(&open.run).map_or(metadata.last_loss(), |run| run.acknowledged);
        let acknowledged = open.generation.unwrap_or(runs).min(metadata.last_loss());
        let is_stranger = open.is_by_stranger(&user, &metadata.owner);
        let silenced = self.sessions.get(&open.session).map(|session| session.connection);
        if let Some(connection) = silenced {
            self.close(cx, open.session, connection);
        }
        if self.order.has_any_of(open.session) {
            // The client sends again whatever it still wants, and nothing else of its may commit later.
            self.end_epoch(cx);
        }
        cx.edit(self.id, Edit::Session(open.session, SessionEdit::Opened { attempt: open.attempt }));
        let (connection, run) = (caller.connection, open.run.clone());
        let (compiled, queue, is_behind, has_queued, withdrawn) = Default::default();
        self.sessions.insert(
            open.session,
            Session {
                connection,
                user,
                is_stranger,
                run,
                acknowledged,
                compiled,
                queue,
                is_behind,
                has_queued,
                withdrawn,
            },
        );
        let masters = cx.leadership.masters.clone();
        cx.out.reply_after_log(caller, Ok(Reply::Opened { generation: acknowledged, masters }));
        Ok(silenced)
    }

    /// Forgets what waits on a connection, and takes back its running steps.
    pub fn close(&mut self, cx: &mut Context, id: SessionId, connection: ConnectionId) {
        if self.session_on(id, connection).is_some() {
            let queue = self.sessions.remove(&id).into_iter().flat_map(|session| session.queue);
            queue.for_each(|item| self.discharge(&item));
            self.turns.retain(|&session| session != id);
            self.plans.forget_compiles(connection);
            self.forget_reads(cx, connection);
            self.cancel_orphans(cx, id);
        }
    }

    pub fn backlogged(&mut self, id: SessionId, connection: ConnectionId, is_behind: bool) {
        if let Some(session) = self.sessions.get_mut(&id).filter(|session| session.connection == connection) {
            session.is_behind = is_behind;
        }
    }

    pub fn session_on(&self, id: SessionId, connection: ConnectionId) -> Option<&Session> {
        self.sessions.get(&id).filter(|session| session.connection == connection)
    }

    pub fn request(&mut self, cx: &mut Context, id: SessionId, caller: Caller, request: Request) {
        if self.session_on(id, caller.connection).is_none() {
            return;
        }
        let outcome = match request {
            Request::Submit(submit) => return self.submit(cx, id, caller, submit),
            Request::Compile(compiled, step, placer) => self.compile(cx, id, caller, compiled, *step, placer),
            Request::Read(snapshot, name, rows) => self.read(cx, id, caller, snapshot, &name, rows),
            Request::Trace(steps) => self.check_access(cx, id).and_then(|()| self.trace(cx, caller, steps)),
            Request::Move(request) => {
                self.check_access(cx, id).and_then(|()| self.begin_move(cx, caller, &request))
            }
            Request::Upload(upload, bytes) => self.check_access(cx, id).and_then(|()| {
                let targets = self.first_values.grant_upload(cx, id, upload, bytes)?;
                cx.out.reply(caller, Ok(Reply::Upload(targets)));
                Ok(())
            }),
            Request::UploadPiece(upload, rows, values) => self
                .check_access(cx, id)
                .and_then(|()| self.first_values.relay_piece(cx, caller, upload, Piece { rows, values })),
            Request::EndUpload(upload) => {
                self.first_values.end_upload(cx, upload);
                return cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Explain(compiled) => self.explain(cx, id, caller, compiled),
            Request::Placement(compiled) => self.report_placement(cx, id, caller, compiled),
            Request::Acknowledge(generation) => return self.acknowledge(cx, id, caller, generation),
            Request::Release(compiled) => {
                self.sessions.entry(id).and_modify(|session| drop(session.compiled.remove(&compiled)));
                return cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Cancel(call) => {
                self.cancel(cx, id, call);
                // It follows the step's own answer, or the client might send the step again and not the cancel.
                return cx.out.reply(caller, Ok(Reply::Done));
            }
            Request::Unpin(snapshot) => {
                self.reads.unpin(snapshot, caller.connection);
                return cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Save | Request::SaveFull | Request::Reshard(_) if self.resume_save(cx, id, caller) => {
                return;
            }
            mark => self.order.barrier_room.admit(&mark).map(|permit| {
                let (patience, job) = (Patience::new(cx.now), Job::Barrier(mark));
                self.enqueue(Item { session: id, caller, patience, job, _permit: Some(permit) });
            }),
        };
        if let Err(error) = outcome {
            cx.out.refuse(caller, error);
        }
    }

    /// Lets a save that is sent again keep its place and its work. Not if an earlier call is being made again too,
    /// since the save would miss what that does.
    fn resume_save(&mut self, cx: &Context, id: SessionId, caller: Caller) -> bool {
        !self.sessions[&id].has_queued && self.check_access(cx, id).is_ok() && self.saves.redirect(id, caller)
    }

    pub(super) fn enqueue(&mut self, item: Item) {
        let Session { queue, has_queued, .. } =
            self.sessions.get_mut(&item.session).expect("only an open session queues");
        *has_queued = true;
        if queue.is_empty() {
            self.turns.push_back(item.session);
        }
        queue.push_back(item);
    }

    /// Checks that a session may still use the workspace.
    pub fn check_access(&self, cx: &Context, id: SessionId) -> Result<(), Error> {
        let (metadata, session) = (cx.metadata(self.id), &self.sessions[&id]);
        if !metadata.admits(session.user.as_deref()) {
            Err(Error::Denied(format!("the workspace '{}' is no longer shared with you", metadata.name)))
        } else if metadata.has_ended(&session.run) {
            Err(run_ended(&session.run))
        } else {
            Ok(())
        }
    }

    /// Checks that a session knows of every loss.
    pub fn check_losses(&self, cx: &Context, id: SessionId) -> Result<(), Error> {
        let (state, acknowledged) = (cx.state(self.id), self.sessions[&id].acknowledged);
        if state.metadata.is_stale(acknowledged) {
            Err(Error::StepsLost(self.losses_for(cx, id, acknowledged)))
        } else {
            Ok(())
        }
    }

    /// The losses after a generation, as they concern a session's run now.
    pub(super) fn losses_for(&self, cx: &Context, id: SessionId, after: Generation) -> Vec<Loss> {
        let state = cx.state(self.id);
        let run = state.metadata.run_id(&self.sessions[&id].run);
        state.losses_since(after, |request| request.run == run && !self.keys.is_used(KeyHash::of(request)))
    }

    fn acknowledge(&mut self, cx: &mut Context, id: SessionId, caller: Caller, generation: Generation) {
        if let Err(error) = self.check_access(cx, id) {
            return cx.out.refuse(caller, error);
        }
        let session = self.sessions.get_mut(&id).expect("the session is open");
        let generation = generation.min(cx.metadata(self.id).last_loss());
        if cx.metadata(self.id).is_stale(session.acknowledged) {
            // An earlier step whose `StepsLost` went astray must not run when it is sent again.
            cx.edit(self.id, Edit::Session(id, SessionEdit::Passed(caller.call)));
        }
        session.acknowledged = session.acknowledged.max(generation);
        if cx.metadata(self.id).runs.get(&session.run).is_some_and(|run| run.acknowledged < generation) {
            cx.edit(self.id, Edit::Acknowledge(session.run.clone(), generation));
            self.durability.note_change();
        }
        cx.out.reply(caller, Ok(Reply::Done));
    }
}

fn run_ended(run: &str) -> Error {
    Error::Invalid(format!("the run '{run}' has ended, and its keys are no longer good"))
}
