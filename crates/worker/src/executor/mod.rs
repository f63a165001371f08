//! Runs programs, for agents and tasks alike. It does no I/O: launches and transfers are handed in, and
//! [`Event`]s come out. Nothing ever blocks; an instruction that must wait is simply not ready.

mod background;
mod batches;
mod frame;
mod fusion;
mod large_rows;
mod loops;
mod memory;
mod perform;
mod recorder;
mod registers;
mod run;
mod runs;
mod schedule;
mod search;
mod stages;
mod standing;
mod table;
mod turn;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stepwise_graph::NodeId;
use stepwise_program::{Action, EdgeId, MachineId, Place, Program, Seat};
use stepwise_protocol::control::Abort;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::{Failure, Launch, Shortage, Transfer, Watermark};
use stepwise_protocol::{Epoch, PlanId, ShardId, StepKey, TraceId, VariableId, Version, WorkspaceId};
use stepwise_shard::{Shard, Volume};
use stepwise_tensor::Tensor;
use stepwise_tensor::account::Charging;
use stepwise_tensor::fused_kernel::Scratch;
use stepwise_trace::{StandIn, Timeline};

use self::background::Background;
pub use self::background::{Job, Spawner};
pub use self::batches::{BatchId, BatchRequest};
use self::fusion::Tables;
use self::loops::Unfinished;
use self::memory::{Memory, failure_of};
use self::perform::ShardVersion;
pub use self::recorder::Clock;
use self::recorder::Recorder;
use self::registers::{Registers, Waiter};
use self::run::Run;
use self::runs::Runs;
use self::schedule::Schedule;
pub use self::stages::StageRequest;
use self::standing::{Standing, is_live};
use self::table::Table;
pub(crate) use self::table::starts_by_itself;
use crate::Thresholds;

/// The shards that one process holds.
pub type Shards = BTreeMap<(WorkspaceId, ShardId), Shard>;

/// What running a program leads to.
#[derive(Debug)]
pub enum Event {
    /// A transfer to deliver. Its edge has the seat of the part that sent it.
    Send(Place, Transfer),
    /// Every instruction of this step has run here. These are its fetches, if this is the root.
    Done(StepKey, Vec<Tensor>),
    /// An instruction failed, and the step will go no further here.
    Failed(StepKey, Failure),
    /// A guest has run the step, or has failed in it.
    GuestEnded(StepKey, Seat, Option<Failure>),
    /// A batch to read, and then give to [`Executor::batch_read`].
    ReadBatch(BatchRequest),
    /// A call of a user's own code, whose results are for [`Executor::batch_read`] too.
    RunStage(Box<StageRequest>),
    /// Fetch these rows from the store, and then call [`Executor::batch_read`].
    ReadUpload(BatchId, Box<stepwise_program::UploadRead>),
}

/// Numbers the launches in the order that they arrived here.
type RunId = u64;

/// The steps in flight in one process.
#[derive(Default)]
pub struct Executor {
    tables: BTreeMap<PlanId, Tables>,
    guest_tables: BTreeMap<(PlanId, Seat), Tables>,
    standings: BTreeMap<WorkspaceId, Standing>,
    runs: Runs,
    /// Transfers that overtook their launch.
    early: BTreeMap<(StepKey, Seat), Vec<Transfer>>,
    /// The instructions that wait for each version.
    blocked: BTreeMap<ShardVersion, Vec<(RunId, u32)>>,
    registers: Registers,
    /// The loops under way, in the order of their turns.
    loops: VecDeque<Unfinished>,
    background: Background,
    thresholds: Thresholds,
    /// There is none if memory is not limited.
    memory: Option<Memory>,
    /// Where old rows go that have no room in memory, and whether shards keep their rows there.
    disk: Option<(Volume, bool)>,
    /// Whether the last turn was a loop's.
    looped_last: bool,
    /// What every turn uses again: a list for an instruction's inputs, and the memory for what passes between a block's kernels.
    inputs: Vec<Tensor>,
    scratch: Scratch,
    schedule: Schedule,
    recorder: Recorder,
}

impl Executor {
    /// Takes this process's program of a plan.
    pub fn install(&mut self, plan: PlanId, program: Program, variables: Vec<VariableId>) {
        if let Some(memory) = &mut self.memory {
            memory.forget_program(plan);
            memory.note_program(plan, program.bytes() as usize);
        }
        self.tables.insert(plan, Tables::new(Table::new(program, variables)));
    }

    /// Takes the program of one of the plan's guests, after its own if it has one.
    pub fn install_guest(&mut self, plan: PlanId, seat: Seat, program: Program) {
        let runs_anywhere = |action: &Action| match action {
            Action::Compute(pure) => {
                pure.is_repeatable() || matches!(pure, stepwise_graph::Pure::ReadBatch(_))
            }
            Action::Preview { .. } => false,
            _ => true,
        };
        assert!(
            program.instructions.iter().all(|it| runs_anywhere(&it.action)),
            "only what is deterministic runs twice"
        );
        self.memory.iter_mut().for_each(|memory| memory.note_program(plan, program.bytes() as usize));
        let table = Table::new(program, Vec::new());
        assert!(seat != Seat::OWN && !table.uses_shards, "a guest has no shards");
        self.guest_tables.insert((plan, seat), Tables::new(table));
    }

    fn tables_of(&mut self, plan: PlanId, seat: Seat) -> Option<&mut Tables> {
        if seat == Seat::OWN { self.tables.get_mut(&plan) } else { self.guest_tables.get_mut(&(plan, seat)) }
    }

    /// Counts what the buffers of each user's saves take against that user.
    pub fn note_buffers(&mut self, bytes_by_tenant: BTreeMap<u32, usize>) {
        if let Some(memory) = &mut self.memory {
            memory.note_buffers(bytes_by_tenant);
        }
    }

    /// Whether so many more bytes would fit beside its shards, programs and steps.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.memory.as_ref().is_none_or(|memory| memory.has_room_for(bytes))
    }

    /// Whether the versions that saves and reads keep have lately been in a step's way.
    pub fn is_cramped(&self) -> bool {
        self.memory.as_ref().is_some_and(Memory::is_cramped)
    }

    /// Forgets a plan. Only a laggard or a guest can still be running any of its steps, and nobody waits for those.
    pub fn uninstall(&mut self, plan: PlanId) {
        self.tables.remove(&plan);
        self.guest_tables.retain(|&(other, _), _| other != plan);
        self.scratch = Scratch::default();
        self.memory.iter_mut().for_each(|memory| memory.forget_program(plan));
        self.schedule.keep_only(|plan| self.tables.contains_key(plan));
        let has_state = |run: &Run| run.table.uses_registers || run.table.uses_shards;
        self.runs.keep_only(|run| run.claim.plan != plan || run.seat == Seat::OWN && has_state(run));
        self.drop_stale();
    }

    /// The epoch that each workspace is in, or was last in.
    pub fn epochs(&self) -> impl Iterator<Item = (WorkspaceId, Epoch)> {
        self.standings.iter().map(|(&workspace, standing)| (workspace, standing.epoch))
    }

    /// Each workspace's epoch, and the last ticket known in it to have committed.
    pub fn progress(&self) -> Vec<StepKey> {
        let key =
            |(&workspace, at): (_, &Standing)| StepKey { workspace, epoch: at.epoch, ticket: at.committed };
        self.standings.iter().map(key).collect()
    }

    /// Moves to `epoch`, dropping all work of earlier ones. Says how it compared with the epoch before.
    pub fn enter(&mut self, workspace: WorkspaceId, epoch: Epoch) -> std::cmp::Ordering {
        let order = Some(epoch).cmp(&self.standings.get(&workspace).map(|standing| standing.epoch));
        if order.is_gt() {
            self.standings.insert(workspace, Standing::new(epoch));
        }
        if order.is_ge() {
            self.standings.entry(workspace).and_modify(Standing::reopen);
            // The last epoch is that of a dropped workspace, whose id is never used again.
            self.standings.retain(|_, standing| standing.epoch != Epoch(u64::MAX));
            self.drop_stale();
        }
        order
    }

    /// Drops the attempts that `abort` ends. False if its epoch is not the current one.
    pub fn abort(&mut self, abort: &Abort) -> bool {
        let standing = self.standings.get_mut(&abort.last.workspace);
        let Some(standing) = standing.filter(|at| at.open && at.epoch == abort.last.epoch) else {
            return false;
        };
        standing.abort = Some(Box::new(abort.clone()));
        for (_, run) in self.runs.iter().filter(|(_, run)| abort.has_ended(run.key)) {
            self.registers.note_end(run.claim.plan, run.key);
        }
        self.registers.note_ends_of_posts(|key| is_live(&self.standings, key));
        self.drop_stale();
        self.wake_register_waiters();
        true
    }

    /// Drops every plan and step, and takes no more until a workspace's epoch is named again.
    pub fn reset(&mut self) {
        self.standings.values_mut().for_each(|standing| standing.open = false);
        self.tables.clear();
        self.guest_tables.clear();
        self.scratch = Scratch::default();
        self.memory.iter_mut().for_each(|memory| memory.forget_programs());
        self.schedule.keep_only(|_| false);
        self.recorder.clear();
        self.drop_stale();
    }

    /// Forgets even which epochs it has been in, for a move to another cluster.
    pub fn forget_epochs(&mut self) {
        self.standings.clear();
        self.reset();
    }

    /// Gives it a clock to time traced steps by.
    pub fn use_clock(&mut self, clock: Clock) {
        self.recorder.clock = Some(clock);
    }

    /// Gives it a disk, and says whether that is one `for_rows`. It must come before [`Self::isolate_users`].
    pub fn use_disk(&mut self, volume: Volume, for_rows: bool) {
        assert!(self.memory.is_none(), "users' shares of the disk have been set");
        self.disk = Some((volume, for_rows));
    }

    /// Its disk.
    #[inline]
    pub fn volume(&self) -> Option<&Volume> {
        self.disk.as_ref().map(|(volume, _)| volume)
    }

    /// Holds its steps and shards to this much memory, and gives it threads for long instructions.
    pub fn isolate_users(&mut self, memory_bytes: usize, spawner: Spawner) {
        self.memory = Some(Memory::new(memory_bytes, self.disk.clone()));
        self.background.use_spawner(spawner);
    }

    /// Has it divide its work at other sizes than the usual ones.
    pub fn use_thresholds(&mut self, thresholds: Thresholds) {
        self.thresholds = thresholds;
    }

    /// The sizes at which it divides its work.
    pub fn thresholds(&self) -> &Thresholds {
        &self.thresholds
    }

    /// Whether a thread from the spawner has yet to wake it.
    pub fn awaits_background(&self) -> bool {
        self.background.is_awaited()
    }

    /// Charges the old versions that a workspace's shards now make to its owner, until the result is dropped.
    pub fn charging_folds_of(&self, workspace: WorkspaceId) -> Option<Charging> {
        Some(self.memory.as_ref()?.owner_of(workspace)?.charging_folds())
    }

    /// The time by that clock.
    pub fn now(&self) -> i64 {
        self.recorder.now()
    }

    /// Tells a trace which part a guest's run is of.
    pub fn trace_guest(&mut self, launch: &Launch, seat: Seat, part: MachineId) {
        launch.trace.inspect(|&trace| self.recorder.note_guest(trace, (launch.key.ticket.0, seat, part)));
    }

    /// Tells a trace that a backup has filled a receive.
    pub fn trace_stand_in(&mut self, trace: TraceId, stand_in: StandIn) {
        self.recorder.note_stand_in(trace, stand_in);
    }

    /// What it has recorded for a trace.
    pub fn take_timeline(&mut self, trace: TraceId, place: Place) -> Timeline {
        self.recorder.take(trace, place)
    }

    /// Notes that steps have committed. False if `epoch` is not the current one.
    pub fn commit(&mut self, workspace: WorkspaceId, epoch: Epoch, watermark: &Watermark) -> bool {
        let Some(standing) = self.standings.get_mut(&workspace).filter(|at| at.open && at.epoch == epoch)
        else {
            return false;
        };
        standing.note(watermark);
        let is_passed = |key: StepKey| key.workspace == workspace && standing.has_passed(key.ticket);
        // Rule: a run that the watermark has passed is dropped. Another host has done its work, and its inputs may never come.
        if Probe::PassedRunDropped.hit_if(self.runs.iter().any(|(_, run)| is_passed(run.key))) {
            self.drop_stale();
        } else if !self.early.is_empty() {
            self.early.retain(|&(key, _), _| is_live(&self.standings, key));
        }
        self.registers.note_ends_of_posts(|key| is_live(&self.standings, key));
        true
    }

    /// Starts a step. False if it is stale or a repeat, or its plan is unknown.
    pub fn launch(&mut self, launch: &Launch, feeds: Vec<Tensor>) -> bool {
        self.launch_at(Seat::OWN, launch, feeds)
    }

    /// The same, for the part at any seat.
    pub fn launch_at(&mut self, seat: Seat, launch: &Launch, feeds: Vec<Tensor>) -> bool {
        let (key, trace) = (launch.key, launch.trace);
        let new = self.commit(key.workspace, key.epoch, &launch.watermark)
            && self.awaits_launch(key, seat)
            && !self.is_running(key, seat);
        let Some(tables) = self.tables_of(launch.plan, seat).filter(|_| new) else { return false };
        let (table, observation) = tables.choose(trace.is_some());
        let table = table.clone();
        let now = self.recorder.now();
        trace.filter(|_| seat == Seat::OWN).inspect(|&trace| self.recorder.note_launch(trace, key, now));
        let claim = self.schedule.claim(launch.plan, launch.priority, now);
        let mut run = Run::new(table.clone(), (launch, seat), claim, observation, feeds);
        run.holder = self.memory.as_mut().map(|memory| memory.holder_for(launch));
        self.background.note_launch(launch.priority, now);
        if !self.early.is_empty() {
            self.early
                .remove(&(key, seat))
                .into_iter()
                .flatten()
                .for_each(|early| run.receive(early, &mut self.recorder));
        }
        if seat == Seat::OWN {
            let guests = self.guest_tables.range((launch.plan, Seat::OWN)..=(launch.plan, Seat(u8::MAX)));
            let guests = guests.map(|(&part, tables)| (part, tables.plain()));
            for (part, table) in [((launch.plan, seat), &table)].into_iter().chain(guests) {
                table.uses_registers.then(|| self.registers.note_launch(part, key, table));
            }
        }
        self.standings.get_mut(&key.workspace).expect("the step is live").note_launch(key.ticket, seat);
        self.runs.add(run);
        true
    }

    /// Hands over a transfer, and gives the plan of its step if that is running.
    ///
    /// Rule: a transfer is matched by epoch as well as ticket. One from the past leaves nothing behind.
    pub fn deliver(&mut self, transfer: Transfer) -> Option<PlanId> {
        let (key, seat) = (transfer.key, transfer.edge.seat());
        if transfer.edge.position() == EdgeId::REGISTERS {
            self.registers.fill(seat, key, transfer.tensors);
            self.wake_register_waiters();
        } else if let Some(run_id) = self.runs.id_of(key, seat) {
            let run = self.runs.get_mut(run_id).expect("every id has a run");
            let plan = run.claim.plan;
            run.receive(transfer, &mut self.recorder);
            // The memory limit is enforced only in a turn.
            let is_full = || self.memory.as_ref().is_some_and(|memory| memory.culprit().is_some());
            self.runs.queue_if(run_id, |run| run.frame.can_advance() || is_full());
            return Some(plan);
        } else if self.awaits_launch(key, seat) {
            self.early.entry((key, seat)).or_default().push(transfer);
        }
        None
    }

    /// Whether the part at a seat is running a step.
    pub fn is_running(&self, key: StepKey, seat: Seat) -> bool {
        self.runs.id_of(key, seat).is_some()
    }

    /// Whether a post is running a step that needs registers which are not here, and which no run here will fill.
    pub fn lacks_registers(&self, key: StepKey, seat: Seat) -> bool {
        let run = self.runs.id_of(key, seat).and_then(|id| self.runs.get(id));
        let lacks = run
            .filter(|run| run.table.uses_registers)
            .map(|run| self.registers.lacks(run.position(), run.table.reach));
        lacks.into_iter().flatten().any(|earlier| !self.is_running(earlier, seat))
    }

    /// Whether a step may yet be launched at a seat. One that has ended here may not, though the slower of two hosts still sends for it.
    pub fn awaits_launch(&self, key: StepKey, seat: Seat) -> bool {
        is_live(&self.standings, key) && !self.standings[&key.workspace].has_launched(key.ticket, seat)
    }

    /// Whether a step is running, or may yet be launched.
    pub fn is_live(&self, key: StepKey) -> bool {
        is_live(&self.standings, key)
    }

    /// Whether every step that it is running is live.
    pub fn runs_only_live_steps(&self) -> bool {
        self.runs.iter().all(|(_, run)| self.is_live(run.key))
    }

    /// Wakes the instructions that wait for a version which the shard now has.
    pub fn version_arrived(&mut self, workspace: WorkspaceId, shard: ShardId, version: Version) {
        let waiters = self.blocked.remove(&(workspace, shard, version));
        self.wake(waiters.unwrap_or_default());
    }

    fn wake_register_waiters(&mut self) {
        let waiters = self.registers.take_woken();
        self.wake(waiters);
    }

    fn wake(&mut self, waiters: Vec<Waiter>) {
        for (run_id, instruction) in waiters {
            if let Some(run) = self.runs.get_mut(run_id) {
                run.frame.make_ready(instruction);
                self.runs.wake(run_id);
            }
        }
    }

    /// Whether [`Self::advance`] has anything to do.
    #[inline]
    pub fn is_ready(&self) -> bool {
        self.runs.has_ready() || !self.loops.is_empty() || self.background.has_finished()
    }

    /// For each running step, the oldest first, its plan and whether it lacks a transfer.
    pub fn lacking(&self) -> impl Iterator<Item = (PlanId, impl Fn(EdgeId) -> bool)> {
        self.runs.iter().map(|(_, run)| (run.claim.plan, |edge: EdgeId| run.frame.lacks(edge.0)))
    }

    /// How many steps are running.
    pub fn running_steps(&self) -> usize {
        self.runs.iter().len()
    }

    /// Whether nothing of any step is held, apart from what an installed plan keeps for its next one.
    pub fn is_empty(&self) -> bool {
        self.runs.oldest().is_none()
            && self.early.is_empty()
            && !self.registers.has_leftovers(|plan| self.tables.contains_key(plan))
    }

    /// Fails the steps of whoever holds the most, if others have had to take the process beyond its limit.
    fn enforce_memory_limit(&mut self, now: i64, shards: &mut Shards, events: &mut Vec<Event>) {
        let Some(memory) = &mut self.memory else { return };
        memory.measure(shards, now);
        let Some(culprit) = memory.culprit() else { return };
        if culprit.note_lack(0) {
            memory.want_room_for(&culprit, now);
            if memory.make_room_for(&culprit, shards) {
                return;
            }
        }
        let is_culprits = |run: &Run| run.holder.as_ref().is_some_and(|holder| Arc::ptr_eq(holder, &culprit));
        let doomed = self.runs.iter().filter(|(_, run)| is_culprits(run)).map(|(run_id, _)| run_id);
        let doomed: Vec<_> = doomed.collect();
        // The last of them would otherwise seem to have been alone.
        let is_crowded = doomed.len() > 1;
        for run_id in doomed {
            let mut event = self.end(run_id, Some(failure_of(NodeId(u32::MAX), culprit.refuse(0))));
            if let Event::Failed(_, Failure { shortage: Some(shortage), .. }) = &mut event {
                shortage.is_crowded |= is_crowded;
            }
            events.push(event);
        }
    }

    /// Says what else holds memory here, if a run that has just ended failed for want of it.
    fn shortage_of(&mut self, run_id: RunId, run: &Run, failure: &Failure) -> Option<Shortage> {
        let holder = run.holder.as_ref()?;
        if !holder.take_refusal(failure) {
            return failure.shortage;
        }
        let has_other_runs = self.runs.iter().any(|(_, other)| other.tenant.id == run.tenant.id);
        let (own_bytes, others_matter) = self.memory.as_ref()?.replaced_beside(run.key);
        let is_crowded = has_other_runs
            || others_matter
            || self.background.runs_another(run.tenant.id, run_id)
            || holder.is_beside_others();
        let is_behind_pins = holder.was_behind_pins() || failure.shortage.is_some_and(|it| it.is_behind_pins);
        if let Some(memory) = self.memory.as_mut().filter(|_| is_behind_pins) {
            memory.want_room_for(holder, self.recorder.now());
        }
        let is_behind_pins = is_behind_pins && !self.memory.as_ref()?.pins_only_replaced_values();
        Some(Shortage { task: None, is_crowded, is_behind_pins, is_behind_writes: own_bytes > 0 })
    }

    fn end(&mut self, run_id: RunId, failure: Option<Failure>) -> Event {
        let mut run = self.runs.remove(run_id);
        let shortage = failure.as_ref().and_then(|failure| self.shortage_of(run_id, &run, failure));
        if let Some(tables) = self.tables_of(run.claim.plan, run.seat).filter(|_| failure.is_none()) {
            tables.learn(&run.table, run.observation);
        }
        if run.table.uses_registers && run.seat == Seat::OWN {
            self.registers.note_end(run.claim.plan, run.key);
            self.wake_register_waiters();
            if !self.tables.contains_key(&run.claim.plan) {
                self.drop_stale_registers();
            }
        }
        self.loops.retain(|turn| turn.run_id != run_id);
        run.fetches.sort_by_key(|(position, _)| *position);
        if failure.is_some() {
            self.background.keep_only(|other| other != run_id);
        }
        match failure.map(|failure| Failure { shortage, ..failure }) {
            failure if run.seat != Seat::OWN => Event::GuestEnded(run.key, run.seat, failure),
            Some(failure) => Event::Failed(run.key, failure),
            None => Event::Done(run.key, run.fetches.into_iter().map(|(_, fetch)| fetch).collect()),
        }
    }

    fn drop_stale(&mut self) {
        self.early.retain(|&(key, _), _| is_live(&self.standings, key));
        self.runs.keep_only(|run| is_live(&self.standings, run.key));
        let is_running = |run_id| self.runs.get(run_id).is_some();
        self.loops.retain(|turn| is_running(turn.run_id));
        self.background.keep_only(is_running);
        if let Some(memory) = &mut self.memory {
            memory.keep_only(|workspace| self.standings.contains_key(workspace));
        }
        self.blocked.retain(|_, waiting| waiting.iter().any(|(run_id, _)| is_running(*run_id)));
        self.drop_stale_registers();
    }

    fn drop_stale_registers(&mut self) {
        let is_current = |key: StepKey| {
            self.standings.get(&key.workspace).is_some_and(|at| at.open && at.epoch == key.epoch)
        };
        self.registers.keep_only(is_current, |plan| self.tables.contains_key(plan));
    }
}
