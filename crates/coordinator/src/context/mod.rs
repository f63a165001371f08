//! What every part of the coordinator works with, and what can be told only by putting its pieces together.
//!
//! `reach` says which tasks are up, `absences` how long the others have been away, `departures` which have left for good, and `zones` which may
//! fail together. `hosts` says which may take a shard, and `holdings` keeps the lists of what they hold. `costs` are those that the planner
//! goes by. `namesakes` decides between agents that come under one name.

pub mod absences;
mod costs;
mod departures;
mod holdings;
pub mod hosts;
pub mod namesakes;
mod reach;
mod zones;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::change::{Change, Edit};
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::{Chore, ChoreOrder, Command};
use stepwise_protocol::hedging::{LateCalls, SMALL_WRITE_BYTES};
use stepwise_protocol::{ChangeCount, ChoreId, PlanId, ShardId, StreamId, VariableId, Version, WorkspaceId};

use crate::cluster::delays::Delays;
use crate::cluster::demand::Demand;
use crate::cluster::gauges::Gauges;
use crate::cluster::live_copies::LiveCopies;
use crate::cluster::members::Members;
use crate::cluster::shard_bytes::ShardBytes;
use crate::durability::{Audit, Fence, Gate, Leases};
use crate::health::Health;
use crate::io::{Effect, StoreCallId};
use crate::late_calls::may_be_repeated;
use crate::needs::Needs;
use crate::outbox::Outbox;
use crate::parcels::Parcels;
use crate::settings::{Leadership, Settings};
use crate::sharing::lone_turn::LoneTurn;
use crate::sharing::precedence::Precedence;
use crate::sharing::tenants::Tenants;
use crate::sharing::upkeep::Upkeep;
use crate::store_jobs::{StoreCall, StoreJob};

#[derive(Debug)]
pub(super) struct Context {
    /// The ledger with every change made so far, durable or not.
    pub ledger: Ledger,
    pub live_copies_by_workspace: BTreeMap<WorkspaceId, Arc<LiveCopies>>,
    pub shard_bytes: RefCell<ShardBytes>,
    pub out: Outbox,
    pub members: Members,
    pub gauges: Gauges,
    pub delays: Delays,
    pub health: Health,
    pub precedence: Precedence,
    pub tenants: Tenants,
    pub upkeep: Upkeep,
    pub leadership: Leadership,
    pub settings: Settings,
    /// How long this leader has been awake. Its own stalls do not count, so they are blamed on no one else.
    pub now: Duration,
    pub fence: Fence,
    pub gate: Gate,
    pub audit: Audit,
    pub leases: Leases,
    /// Whether the leader only waits for the log, to hand over to a new coordinator.
    pub is_resigning: bool,
    /// What the store last said when it failed, unless it has worked since.
    pub store_error: Option<String>,
    /// When a session of each workspace was last turned away for that.
    pub turned_away_at: BTreeMap<WorkspaceId, Duration>,
    /// Who waits for each chore, plan and store call.
    pub chores: BTreeMap<ChoreId, WorkspaceId>,
    pub installs: BTreeMap<PlanId, WorkspaceId>,
    pub store_calls: BTreeMap<StoreCallId, Option<WorkspaceId>>,
    pub late_calls: LateCalls<StoreCallId, StoreCall>,
    pub parcels: Parcels,
    /// How many installed plans use each task.
    pub plans_on: BTreeMap<TaskId, u32>,
    pub demand: Demand,
    /// The memory that each copy in the making takes, and where.
    pub incoming: BTreeMap<StreamId, (TaskId, u64)>,
    /// How many plans have been installed in this term.
    pub plans_installed: u64,
    /// The workspaces that are running a step alone, to see whether it kills its task, and that step's tasks.
    pub isolated: BTreeMap<WorkspaceId, Vec<TaskId>>,
    /// The workspaces in which a step is to run alone, because it was refused memory.
    pub lone_turns: BTreeMap<WorkspaceId, LoneTurn>,
    /// The workspaces whose shards keep old versions for a save or a read.
    pub pinning: BTreeSet<WorkspaceId>,
    /// The tasks of each installed plan that reads a dataset. They may keep its windows between steps.
    pub data_readers: BTreeMap<PlanId, Vec<TaskId>>,
    /// The occasions of the strikes whose masters are still stuck.
    pub still_stuck: BTreeSet<u64>,
    /// The change counts that are not yet durable, each with its record's position.
    raised: VecDeque<(u64, WorkspaceId, ChangeCount)>,
    last_id: u64,
}

impl Context {
    pub fn new(ledger: Ledger, leadership: Leadership, settings: Settings) -> Self {
        Self {
            out: Outbox::new(ledger.log_position, leadership.seed),
            live_copies_by_workspace: BTreeMap::new(),
            shard_bytes: ShardBytes::new(&ledger).into(),
            members: Members::default(),
            gauges: Gauges::default(),
            delays: Delays::default(),
            health: Health::default(),
            precedence: Precedence::default(),
            tenants: Tenants::default(),
            upkeep: Upkeep::default(),
            ledger,
            leadership,
            settings,
            now: Duration::ZERO,
            fence: Fence::default(),
            gate: Gate::default(),
            audit: Audit::default(),
            leases: Leases::default(),
            is_resigning: false,
            store_error: None,
            turned_away_at: BTreeMap::new(),
            chores: BTreeMap::new(),
            installs: BTreeMap::new(),
            store_calls: BTreeMap::new(),
            late_calls: LateCalls::default(),
            parcels: Parcels::default(),
            plans_on: BTreeMap::new(),
            demand: Demand::default(),
            incoming: BTreeMap::new(),
            plans_installed: 0,
            still_stuck: BTreeSet::new(),
            isolated: BTreeMap::new(),
            lone_turns: BTreeMap::new(),
            pinning: BTreeSet::new(),
            data_readers: BTreeMap::new(),
            raised: VecDeque::new(),
            last_id: 0,
        }
    }

    pub fn state(&self, id: WorkspaceId) -> &WorkspaceState {
        &self.ledger.workspaces[&id]
    }

    pub fn metadata(&self, id: WorkspaceId) -> &Metadata {
        &self.state(id).metadata
    }

    /// Whether a task may be short of memory only for now: for the old versions that a save or a read keeps, or a dataset's windows.
    pub fn may_regain_memory(&self, task: TaskId) -> bool {
        let mut entries = self.pinning.iter().flat_map(|&id| self.metadata(id).catalog.values());
        entries.any(|entry| entry.holdings().any(|(_, holder)| holder == task))
            || self.data_readers.values().flatten().any(|&reader| reader == task)
    }

    pub fn record(&mut self, change: Change) {
        self.drop_stale_live_copies(&change);
        self.shard_bytes.get_mut().note_change(&change, &self.ledger);
        if !matches!(change, Change::In(..)) {
            self.members.zoning.take();
        }
        self.ledger.change(&change);
        self.out.add(change);
    }

    pub fn edit(&mut self, id: WorkspaceId, edit: Edit) {
        if matches!(edit, Edit::Serial | Edit::LogConfirmed | Edit::RollBack(_)) && self.state(id).is_doubted
        {
            // An old disk's next serial numbers may name objects already, so it needs a token of its own first.
            assert!(
                self.fence.is_checked(),
                "a log in doubt goes on only after it is compared with the store"
            );
        }
        let is_counted = edit.is_counted();
        self.record(Change::In(id, edit));
        if is_counted {
            self.raised.push_back((self.out.position(), id, self.state(id).change_count));
        }
    }

    /// Takes the next change count that has become durable.
    pub fn next_durable_change_count(&mut self) -> Option<(WorkspaceId, ChangeCount)> {
        self.raised
            .pop_front_if(|(at, ..)| self.out.is_durable(*at))
            .map(|(_, id, change_count)| (id, change_count))
    }

    /// A number that this coordinator has not given before.
    pub fn fresh_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Commands a machine, if it is connected, once the changes so far are durable.
    pub fn command(&mut self, machine: MachineId, command: Command) {
        if let Some(connection) = self.members.connection(machine) {
            self.members.relays.watch(machine);
            self.out.after_log(Effect::Command(connection, command));
        }
    }

    /// Gives a task a chore. Whoever awaits its answer must put the id in [`Self::chores`].
    pub fn send_chore(
        &mut self,
        workspace: WorkspaceId,
        task: TaskId,
        shard: (ShardId, Version),
        chore: impl FnOnce(ChoreId) -> Chore,
    ) -> ChoreId {
        let order @ ChoreOrder { id, .. } = self.chore_order(workspace, task, shard, chore);
        self.command(task.machine, Command::Chore(order));
        id
    }

    /// What [`Self::send_chore`] sends.
    pub fn chore_order(
        &mut self,
        workspace: WorkspaceId,
        task: TaskId,
        (shard, version): (ShardId, Version),
        chore: impl FnOnce(ChoreId) -> Chore,
    ) -> ChoreOrder {
        let exists = self.ledger.workspaces.contains_key(&workspace);
        let (tenant, priority) =
            if exists { (self.tenant_id(workspace), self.priority(workspace)) } else { Default::default() };
        let (id, store) = (ChoreId(self.fresh_id()), self.ledger.store_identity());
        ChoreOrder {
            id,
            task: task.index,
            workspace,
            tenant,
            priority,
            shard,
            version,
            store,
            chore: chore(id),
        }
    }

    /// The same, for a chore that concerns no shard.
    pub fn send_workspace_chore(&mut self, workspace: WorkspaceId, task: TaskId, chore: Chore) -> ChoreId {
        let no_shard = ShardId { variable: VariableId(u32::MAX), index: 0 };
        self.send_chore(workspace, task, (no_shard, Version::default()), |_| chore)
    }

    /// Commands it at once, overtaking any commands that wait for the log.
    pub fn command_at_once(&mut self, machine: MachineId, command: Command) {
        if let Some(connection) = self.members.connection(machine) {
            self.out.at_once(Effect::Command(connection, command));
        }
    }

    /// Calls the store, once the changes so far are durable, for a workspace or for the cluster.
    pub fn store(&mut self, workspace: Option<WorkspaceId>, call: StoreCall) -> StoreCallId {
        let id = StoreCallId(self.fresh_id());
        self.store_calls.insert(id, workspace);
        self.out.after_log(Effect::Store(id, call));
        id
    }

    /// The same for a call that may be repeated, such as a read. It is made again if it `is_small` and late.
    pub fn read_store(
        &mut self,
        workspace: Option<WorkspaceId>,
        call: StoreCall,
        is_small: bool,
    ) -> StoreCallId {
        let id = self.store(workspace, call.clone());
        if is_small {
            assert!(may_be_repeated(&call), "this call cannot be repeated");
            self.late_calls.watch(id, call, self.now);
        }
        id
    }

    /// Lists what is needed to tell whether the store has these files. The answer is a [`Comparison`](crate::needs::Comparison).
    pub fn compare_with_store(
        &mut self,
        workspace: WorkspaceId,
        needs: Needs,
        is_small: bool,
    ) -> StoreCallId {
        self.read_store(Some(workspace), StoreCall::Job(StoreJob::Compare(Arc::new(needs))), is_small)
    }

    /// Creates an object whose name nobody else can have. That too is done again if it is small and late.
    pub fn create_in_store(
        &mut self,
        workspace: Option<WorkspaceId>,
        path: String,
        bytes: Vec<u8>,
    ) -> StoreCallId {
        if bytes.len() > SMALL_WRITE_BYTES {
            return self.store(workspace, StoreCall::Create(path, bytes));
        }
        self.read_store(workspace, StoreCall::Create(path, bytes), true)
    }

    pub fn repeat_late_calls(&mut self) {
        let fresh_id = |_| {
            self.last_id += 1;
            StoreCallId(self.last_id)
        };
        for (id, call) in self.late_calls.repeat(self.now, fresh_id) {
            self.out.after_log(Effect::Store(id, call));
        }
    }

    /// Why something that waits for the store has not happened.
    pub fn store_trouble(&self) -> String {
        format!(
            "the checkpoint store failed: {}",
            self.store_error.as_deref().unwrap_or("it does not answer")
        )
    }
}
