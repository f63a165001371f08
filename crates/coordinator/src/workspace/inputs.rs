//! Passes what clients, agents, the planner and the store say to the part of a workspace that it concerns.

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::client::{Error, Open, Reply, Request, SaveProgress, SessionId};
use stepwise_protocol::control::{ChoreError, ChoreOutput, Tally};
use stepwise_protocol::parcel::{Item, ParcelId};
use stepwise_protocol::step::Failure;
use stepwise_protocol::{ChoreId, Epoch, Piece, PlanId, ShardId, StepKey, TraceId};
use stepwise_tensor::Tensor;
use stepwise_trace::Timeline;

use super::Workspace;
use super::contents::Listing;
use crate::context::Context;
use crate::io::{ConnectionId, StoreCallId};
use crate::outbox::Caller;
use crate::planner::job::Outcome;
use crate::plans::UploadRequest;
use crate::steps::Barrier;
use crate::store_jobs::StoreOutput;

/// From clients.
impl Workspace {
    /// Opens a session, and gives the earlier connection that this silences, if there is one.
    pub fn open(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        open: &Open,
        user: Option<String>,
    ) -> Result<Option<ConnectionId>, Error> {
        self.steps.check_attempt(cx, open)?;
        self.roll_back_if_session_is_ahead(cx, open)?;
        // One that comes back may have ended its run itself, and have yet to hear so. Its other calls are refused.
        if cx.state(self.id).sessions.get(open.session).is_none() {
            self.steps.check_run(cx, &open.run)?;
        }
        let silenced = self.steps.connection_of(open.session);
        if let Some(connection) = silenced {
            self.close(cx, open.session, connection);
        }
        // The client sends again whatever it still wants. Its earlier steps have left aborted slots, which never commit.
        self.steps.forget_barriers_of(open.session);
        self.plans.open_session(open.session, user.clone());
        self.steps.open(cx, caller, open, user);
        Ok(silenced)
    }

    /// Forgets what waits on a connection, and takes back its running steps.
    pub fn close(&mut self, cx: &mut Context, session: SessionId, connection: ConnectionId) {
        if self.steps.is_open_on(session, connection) {
            self.steps.close(cx, session);
            self.plans.close_session(session, connection);
            self.snapshots.forget_reads(cx, connection);
        }
    }

    pub fn note_backlog(&mut self, session: SessionId, connection: ConnectionId, is_behind: bool) {
        self.steps.note_backlog(session, connection, is_behind);
    }

    pub fn request(&mut self, cx: &mut Context, session: SessionId, caller: Caller, request: Request) {
        if self.steps.is_open_on(session, caller.connection)
            && let Err(error) = self.route_request(cx, session, caller, request)
        {
            cx.out.refuse(caller, error);
        }
        self.monitor.note_call(cx);
    }

    fn route_request(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        request: Request,
    ) -> Result<(), Error> {
        // A session whose run has ended may still let go of what it holds. Steps and barriers are checked in their turn.
        let (access, budget) = (self.steps.check_run_of(cx, session), self.budget());
        match request {
            Request::Submit(submit) => {
                let compiled = self.plans.compiled(session, submit.compiled);
                self.steps.submit(cx, budget, session, caller, submit, compiled);
            }
            Request::Cancel(call) => {
                self.steps.cancel(cx, session, call, caller.call);
                // It follows the step's own answer, or the client might send the step again and not the cancel.
                cx.out.reply(caller, Ok(Reply::Done));
            }
            Request::Acknowledge(generation) => {
                access?;
                if self.steps.acknowledge(cx, session, caller, generation)? {
                    self.durability.note_change();
                }
                cx.out.reply(caller, Ok(Reply::Done));
            }
            Request::BeginLoop(begun) => {
                access?;
                if self.steps.begin_loop(cx, session, begun)? {
                    self.durability.note_change();
                }
                cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Loop(prefix, state) => {
                access?;
                if self.steps.set_loop(cx, budget, session, prefix, state)? {
                    self.durability.reply_when_published(cx, caller, Reply::Done);
                } else {
                    self.durability.note_change();
                    cx.out.reply_after_log(caller, Ok(Reply::Done));
                }
            }
            Request::Reported(prefix, batches, step) => {
                access?;
                // Otherwise a loop that resumed from the store would miss results that its callback has had.
                if self.steps.note_reported(cx, prefix, batches) && step <= cx.metadata(self.id).saved_step()
                {
                    self.durability.note_change();
                }
                match batches {
                    Some(_) => cx.out.reply(caller, Ok(Reply::Done)),
                    None => self.durability.reply_when_published(cx, caller, Reply::Done),
                }
            }
            Request::Loops => {
                access?;
                let loops = self.steps.known_loops(cx, session);
                cx.out.reply(caller, Ok(loops));
            }
            Request::Catalog
                if self.steps.has_slots_of(session)
                    || self.steps.queued_callers().any(|it| it.connection == caller.connection) =>
            {
                self.perform(cx, Barrier { session, caller, request: Request::Variables });
            }
            Request::Catalog => self.steps.queue_barrier(cx, session, caller, Request::Variables)?,
            Request::Store if self.steps.user_of(session).is_some() => {
                return Err(Error::Denied("only an operator is told where the checkpoint store is".into()));
            }
            Request::Store => cx.out.reply(caller, Ok(Reply::Store(cx.leadership.store.clone()))),
            Request::LastLoop => {
                access?;
                let last = self.steps.last_loop(cx, session);
                cx.out.reply(caller, Ok(Reply::LastLoop(last)));
            }
            Request::Contents(address) => {
                access?;
                self.list_checkpoint(cx, Listing::new(session, caller, address, cx.now));
            }
            Request::Compile(id, step, placer) => {
                access?;
                self.plans.compile(cx, session, caller, id, *step, placer)?;
            }
            Request::Recompile(id, step, placer) => {
                access?;
                self.plans.register(cx, session, id, *step, placer)?;
                cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Explain(id) => {
                access.and_then(|()| self.plans.explain(cx, session, caller, id, &self.monitor))?
            }
            Request::Placement(id) => {
                access.and_then(|()| self.plans.report_placement(cx, session, caller, id))?
            }
            Request::Release(id) => {
                self.plans.release(session, id);
                cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Upload(upload, bytes) => {
                access?;
                let request = UploadRequest { session, caller, id: upload, bytes };
                self.plans.first_values_mut().request_upload(request, cx.now)?;
            }
            Request::UploadPiece(upload, rows, values) => {
                access?;
                self.plans.first_values_mut().relay_piece(cx, caller, upload, Piece { rows, values })?;
            }
            Request::EndUpload(upload) => {
                self.plans.first_values_mut().end_upload(cx, upload);
                cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Read(snapshot, name, rows) => {
                access?;
                self.steps.check_losses(cx, session)?;
                self.snapshots.read(cx, budget, (session, caller), snapshot, &name, rows)?;
            }
            Request::Unpin(snapshot) => {
                self.snapshots.unpin(snapshot, caller.connection);
                cx.out.reply_after_log(caller, Ok(Reply::Done));
            }
            Request::Trace(steps) => access.and_then(|()| self.trace(cx, caller, steps))?,
            Request::Move(request) => {
                access?;
                self.shards.begin_move(cx, caller, self.steps.user_of(session), &request)?;
            }
            // A save that is sent again keeps its place and its work, and needs no second turn.
            Request::Save | Request::SaveFull | Request::SaveKept { .. } | Request::Reshard(_)
                if access.is_ok()
                    && self.snapshots.redirect_save(session, caller, self.steps.user_of(session)) => {}
            request
                if request.is_save()
                    && cx.may_work(self.id)
                    && cx
                        .state(self.id)
                        .sessions
                        .get(session)
                        .is_some_and(|it| it.save(caller.call).is_some()) =>
            {
                self.perform(cx, Barrier { session, caller, request });
            }
            request => self.steps.queue_barrier(cx, session, caller, request)?,
        }
        Ok(())
    }

    pub fn trace(&mut self, cx: &mut Context, caller: Caller, steps: u32) -> Result<(), Error> {
        self.monitor.trace_for_client(cx, caller, steps)
    }
}

/// From agents.
impl Workspace {
    /// Tells a machine of the epoch, unless it has been told or cannot be.
    pub fn enter(&mut self, cx: &mut Context, machine: MachineId) {
        // A broken epoch may have reached this machine before it was lost, so it must hear of the next.
        self.end_broken_epoch(cx);
        self.shards.enter(cx, machine);
    }

    pub fn note_entered(&mut self, cx: &Context, machine: MachineId, epoch: Epoch) {
        if epoch == cx.state(self.id).epoch {
            self.shards.note_entered(machine);
            self.steps.spread_again();
        }
    }

    pub fn note_aborted(&mut self, cx: &Context, machine: MachineId, epoch: Epoch) {
        if epoch == cx.state(self.id).epoch {
            self.shards.note_aborted(machine);
        }
    }

    pub fn note_unfinished_rescue(&mut self, cx: &Context, shard: ShardId, to: TaskId) {
        self.shards.note_unfinished_rescue(cx, shard, to);
    }

    /// Takes in which of its shards a task lacks.
    pub fn note_missing_shards(&mut self, cx: &mut Context, task: TaskId, epoch: Epoch, missing: &[ShardId]) {
        if epoch != cx.state(self.id).epoch {
            return;
        }
        let findings = self.shards.note_missing(cx, task, missing);
        if findings.must_ask_again {
            self.steps.break_epoch("a lagging copy must be asked again");
        }
        if findings.has_failed_over {
            self.plans.check_variables(cx);
        }
        match findings.loss {
            Some(_) if cx.state(self.id).is_doubted => self.durability.note_missing_shard(),
            Some(reason) => self.lose_shard(cx, reason),
            None => {}
        }
    }

    pub fn note_installed(&mut self, machine: MachineId, plan: PlanId) {
        self.plans.note_installed(machine, plan);
    }

    pub fn note_staged(&mut self, attempt: StepKey, fetches: Vec<Tensor>) {
        self.steps.note_staged(attempt, fetches);
    }

    pub fn note_failure(&mut self, attempt: StepKey, part: MachineId, host: MachineId, failure: Failure) {
        self.steps.note_failure(attempt, part, host, failure);
    }

    pub fn note_lack_of_registers(&mut self, attempt: StepKey, post: MachineId, host: MachineId) {
        self.steps.note_lack_of_registers(attempt, post, host);
    }

    pub fn note_tallies(&mut self, tallies: &[Tally]) {
        self.monitor.note_tallies(tallies);
    }

    /// Notes that an attempt is staged, and gives whoever is to collect its fetches.
    pub fn note_fetches(
        &mut self,
        cx: &Context,
        attempt: StepKey,
        items: Vec<Item>,
        parcel: ParcelId,
    ) -> Option<Caller> {
        self.steps.note_fetches(cx, attempt, items, parcel)
    }

    pub fn note_timeline(&mut self, cx: &Context, id: TraceId, machine: MachineId, timeline: Timeline) {
        self.monitor.timeline_arrived(cx, id, machine, timeline);
    }

    pub fn note_load_progress(&mut self, cx: &Context, chore: ChoreId, thousandths: u16) {
        self.plans.first_values_mut().note_progress(chore, cx.now);
        self.shards.note_load_progress(chore, thousandths, cx.now);
        self.store_waits.note_rows_moved(cx.now);
    }

    pub fn note_save_progress(&mut self, cx: &Context, chore: ChoreId, progress: SaveProgress) {
        self.store_waits.note_rows_moved(cx.now);
        self.snapshots.note_save_progress(chore, progress);
    }

    pub fn chore_ended(
        &mut self,
        cx: &mut Context,
        chore: ChoreId,
        outcome: Result<ChoreOutput, ChoreError>,
    ) {
        let is_reading_awaited =
            self.snapshots.scrub_callers().next().is_some() || self.snapshots.is_checking();
        self.store_waits.note_chore(&outcome, is_reading_awaited, cx.now);
        if self.shards.awaits_chore(chore) {
            self.shards.chore_ended(chore, outcome.err(), cx.now);
        } else if self.plans.first_values().awaits_chore(chore) {
            if outcome == Err(ChoreError::Crowded) {
                self.store_waits.note_rows_moved(cx.now);
            }
            self.plans.first_values_mut().chore_ended(chore, outcome, cx.now);
        } else {
            self.snapshots.chore_ended(cx, chore, outcome);
        }
    }
}

/// From the planner and the store.
impl Workspace {
    pub(crate) fn on_planner_answer(&mut self, cx: &mut Context, outcome: Outcome) {
        match outcome {
            Outcome::Review(plan, findings) => self.plans.finish_review(cx, plan, findings),
            Outcome::Plan(job, plan, incumbent) => {
                let budget = self.budget();
                let adopted = self.plans.finish_search(cx, &mut self.shards, budget, job, plan, incumbent);
                let Some(adopted) = adopted else { return };
                if adopted.has_created_variables {
                    self.durability.note_change();
                }
                if self.steps.gain_by_starting_again(cx, &adopted) {
                    self.steps.break_epoch("a new plan does without a late machine");
                }
            }
        }
    }

    pub fn on_store_answer(
        &mut self,
        cx: &mut Context,
        call: StoreCallId,
        outcome: Result<StoreOutput, String>,
    ) {
        self.store_waits.note_store_answer(&outcome, cx.now);
        if self.plans.first_values().awaits_store(call) {
            self.plans.first_values_mut().on_store_answer(cx, call, outcome);
        } else if self.snapshots.awaits_store(call) {
            self.snapshots.on_store_answer(cx, &mut self.durability, call, outcome);
        } else {
            self.durability.on_store_answer(cx, call, &outcome);
        }
    }
}
