//! Holds each user to their limits and shares, by what they are using.

use std::collections::BTreeMap;

use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_planner::{Cluster, Task};
use stepwise_program::TaskId;
use stepwise_protocol::client::Error;
use stepwise_protocol::limits::{Exceeded, Limit};
use stepwise_protocol::step::Tenancy;
use stepwise_protocol::{PlanId, WorkspaceId};

use super::{LOSS_BYTES_IN_A_BURST, Programs, Usage, WORK_IN_A_BURST, tenant_named};
use crate::context::Context;
use crate::settings::PAYLOAD_BYTES;

/// Users' variables leave a sixteenth of each task for steps, up to this much. A user who has more than that in all
/// leaves as much again, so that there is always room for a newcomer.
const HEADROOM_BYTES: u64 = 128 << 20;
/// However full a task is, each user may have programs there of its headroom's size, or of this if that is more.
const LEAST_PROGRAM_BYTES: u64 = 8 << 20;

impl Context {
    pub fn tenant_id(&self, id: WorkspaceId) -> u32 {
        let metadata = self.metadata(id);
        tenant_named(metadata.owner.as_ref().unwrap_or(&metadata.folder))
    }

    /// Whether a workspace's owner may have more work done before the next tick.
    ///
    /// The master paces requests as they arrive. But barriers can wait, and then all fall due at once.
    pub fn may_work(&self, id: WorkspaceId) -> bool {
        self.unpaid_work(id) < WORK_IN_A_BURST
    }

    /// The same, for barriers that only look. They leave half of a burst, so that no save waits behind a crowd of them.
    pub fn may_look(&self, id: WorkspaceId) -> bool {
        self.unpaid_work(id) < WORK_IN_A_BURST / 2
    }

    fn unpaid_work(&self, id: WorkspaceId) -> u64 {
        let unpaid = &self.tenants.unpaid_work;
        if unpaid.is_empty() { 0 } else { unpaid.get(&self.tenant_id(id)).copied().unwrap_or(0) }
    }

    /// Notes work that was done for a workspace.
    pub fn charge_work(&mut self, id: WorkspaceId, work: usize) {
        *self.tenants.unpaid_work.entry(self.tenant_id(id)).or_default() += work as u64;
    }

    /// Whether another call of a workspace's owner may be told which steps were lost.
    pub fn may_list_losses(&self, id: WorkspaceId) -> bool {
        self.tenants
            .unpaid_loss_bytes
            .get(&self.tenant_id(id))
            .is_none_or(|&bytes| bytes < LOSS_BYTES_IN_A_BURST)
    }

    /// Notes that one has been.
    pub fn charge_loss_bytes(&mut self, id: WorkspaceId, bytes: usize) {
        *self.tenants.unpaid_loss_bytes.entry(self.tenant_id(id)).or_default() += bytes as u64;
    }

    pub fn tenancy(&self, id: WorkspaceId) -> Tenancy {
        Tenancy { id: self.tenant_id(id), fetch_bytes: self.limit_in(id, Limit::MessageBytes) as u32 }
    }

    /// How much of something a user may have.
    pub fn limit(&self, user: Option<&str>, limit: Limit) -> u64 {
        let most = limit.under(self.allowances_of(user), user.is_some());
        if limit == Limit::MessageBytes { most.min(PAYLOAD_BYTES as u64) } else { most }
    }

    pub fn limit_in(&self, id: WorkspaceId, limit: Limit) -> u64 {
        self.limit(self.metadata(id).owner.as_deref(), limit)
    }

    /// The sum of something over the other workspaces of a workspace's owner.
    pub fn used_elsewhere(&self, id: WorkspaceId, amount: fn(&Usage) -> u64) -> u64 {
        let others = self.tenants.of_user(self.tenant_id(id)).filter(|(other, _)| *other != id);
        others.filter(|(other, _)| self.ledger.workspaces.contains_key(other)).map(|(_, it)| amount(it)).sum()
    }

    /// Checks that a workspace may have `wanted` of something, beside what its owner has elsewhere.
    pub fn check_usage(
        &self,
        id: WorkspaceId,
        limit: Limit,
        amount: fn(&Usage) -> u64,
        wanted: u64,
    ) -> Result<(), Exceeded> {
        limit.check(wanted.saturating_add(self.used_elsewhere(id, amount)), self.limit_in(id, limit))
    }

    /// Checks that a workspace's owner has room in the store for this much more.
    pub fn check_store_bytes(&self, id: WorkspaceId, more: u64) -> Result<(), Exceeded> {
        let kept = self.tenants.of_user(self.tenant_id(id));
        let kept = kept
            .filter(|(other, _)| self.ledger.workspaces.contains_key(other))
            .map(|(_, it)| it.store_bytes);
        let uploads =
            self.states_beside(id).flat_map(|state| state.uploads.values()).map(|upload| upload.bytes);
        let wanted = kept.chain(uploads).fold(more, u64::saturating_add);
        Limit::StoreBytes.check(wanted, self.limit_in(id, Limit::StoreBytes))
    }

    /// Takes room in the store for a first value, before it is written. From the next tick on, the workspace counts it itself.
    pub fn claim_store_bytes(&mut self, id: WorkspaceId, more: u64) -> Result<(), Exceeded> {
        self.check_store_bytes(id, more)?;
        let key = (self.tenant_id(id), id);
        self.tenants.usage.entry(key).or_default().store_bytes += more;
        Ok(())
    }

    /// What a workspace may keep in the store, beside its owner's uploads and what the other workspaces must keep.
    pub fn store_room(&self, id: WorkspaceId) -> u64 {
        let uploads = self.states_beside(id).flat_map(|state| state.uploads.values()).map(|it| it.bytes);
        let taken = uploads.fold(self.used_elsewhere(id, |it| it.store_bytes), u64::saturating_add);
        self.limit_in(id, Limit::StoreBytes).saturating_sub(taken)
    }

    /// How many of a workspace's chores may use the store at once. Those that have begun go on, within
    /// [`Self::store_parts_a_task`].
    pub fn store_slots(&self, id: WorkspaceId) -> usize {
        let slots = self.settings.chores_at_once;
        let share = self.tenants.store_share(self.tenant_id(id), self.priority(id), slots);
        share.saturating_sub(self.used_elsewhere(id, |it| it.store_chores) as usize).max(1)
    }

    /// How many parts each of a workspace's tasks may have on their way. There is no bound unless it is using the store beside
    /// another user of at least its priority.
    pub fn store_parts_a_task(&self, id: WorkspaceId) -> Option<f32> {
        let tenant = (self.tenants.store_users.len() > 1).then(|| self.tenant_id(id))?;
        let usage = self.tenants.usage.get(&(tenant, id)).filter(|usage| usage.store_tasks > 0)?;
        self.tenants.store_parts_a_task(tenant, usage.priority, self.settings.chores_at_once)
    }

    pub fn check_new_shards(&self, id: WorkspaceId, new: u64) -> Result<(), Exceeded> {
        let entries = self.metadata_beside(id).flat_map(|metadata| metadata.catalog.values());
        let held: u64 = entries.map(|entry| u64::from(entry.declaration.variable.shards)).sum();
        if new == 0 { Ok(()) } else { Limit::Shards.check(held + new, self.limit_in(id, Limit::Shards)) }
    }

    pub fn check_new_workspace(&self, name: &str, user: Option<&str>) -> Result<(), Error> {
        if let Some(owner) = self.reserved_for(name).filter(|&owner| user.is_some_and(|user| user != owner)) {
            return Err(Error::Denied(format!("the name '{name}' is reserved for the user '{owner}'")));
        }
        let owned = self.ledger.workspaces.values().filter(|state| state.metadata.owner.as_deref() == user);
        Ok(Limit::Workspaces.check(owned.count() as u64 + 1, self.limit(user, Limit::Workspaces))?)
    }

    /// Checks that a user's records leave room for a run, before a workspace is made for it.
    pub fn check_first_run(&self, owner: &str) -> Result<(), Exceeded> {
        let own = self.tenants.of_user(tenant_named(owner));
        let own = own.filter(|(id, _)| self.ledger.workspaces.contains_key(id));
        let used = own.map(|(_, usage)| usage.record_bytes).sum();
        Limit::RecordBytes.check(used, self.limit(Some(owner), Limit::RecordBytes))
    }

    /// Checks that a plan's tasks have room for its programs, beside any but the same step's.
    ///
    /// Rule: large programs take room as shards do, so they too take none that another user's running steps need.
    pub fn check_programs(&self, id: WorkspaceId, programs: &Programs) -> Result<(), String> {
        let tenant = self.tenant_id(id);
        let is_replaced = |workspace, other: &Programs| (workspace, other.step) == (id, programs.step);
        let own = self.program_bytes(|workspace, it| {
            self.tenant_id(workspace) == tenant && !is_replaced(workspace, it)
        });
        let own = |task, bytes| bytes + own.get(&task).unwrap_or(&0);
        let large = programs.bytes.iter().filter(|&&(task, bytes)| own(task, bytes) > LEAST_PROGRAM_BYTES);
        let large: BTreeMap<_, _> = large.copied().collect();
        if large.is_empty() {
            return Ok(());
        }
        let replaced = self.program_bytes(is_replaced);
        for task in self.leaving_room(self.whole_cluster(), id, u64::MAX).tasks {
            let used = task.used_bytes.saturating_sub(replaced.get(&task.id).copied().unwrap_or(0));
            let room = task.spec.memory_bytes.saturating_sub(used);
            if let Some(&bytes) = large.get(&task.id)
                && bytes + programs.message_bytes > room
                && own(task.id, bytes) > headroom(&task)
            {
                return Err(format!(
                    "its operations and constants take {bytes} bytes on {}, and {} more while they arrive. The limit \
                     'task_memory' leaves {room}. Let go of other compiled steps, or make large constants variables",
                    task.spec.name, programs.message_bytes
                ));
            }
        }
        Ok(())
    }

    /// Notes the programs of a plan that has just been installed.
    pub fn note_programs(&mut self, plan: PlanId, programs: Programs) {
        self.tenants.programs.retain(|plan, _| self.installs.contains_key(plan));
        self.tenants.programs.insert(plan, programs);
    }

    /// What the chosen ones among the installed programs take on each task.
    fn program_bytes(&self, is_chosen: impl Fn(WorkspaceId, &Programs) -> bool) -> BTreeMap<TaskId, u64> {
        let mut sums = BTreeMap::new();
        for (plan, programs) in &self.tenants.programs {
            let workspace = self.installs.get(plan).filter(|it| self.ledger.workspaces.contains_key(it));
            if workspace.is_some_and(|&workspace| is_chosen(workspace, programs)) {
                programs.bytes.iter().for_each(|&(task, bytes)| *sums.entry(task).or_default() += bytes);
            }
        }
        sums
    }

    /// Counts as used whatever a workspace's shards must leave free, if they are to grow by `new_bytes`.
    ///
    /// Rule: new shards take no memory that another user's running steps need.
    pub fn leaving_room(&self, mut cluster: Cluster, id: WorkspaceId, new_bytes: u64) -> Cluster {
        let reserved = self.reserved_by_others(id);
        let held = self.metadata_beside(id).map(Metadata::bytes).fold(new_bytes, u64::saturating_add);
        let is_user = self.metadata(id).owner.is_some();
        let programs = self.program_bytes(|_, _| true);
        for task in &mut cluster.tasks {
            let headroom = headroom(task);
            let is_large = held > headroom;
            // Reservations are capped, or a plan that nearly fills its tasks would shut everybody else out.
            let for_plans = reserved.get(&task.id).map_or(0, |&bytes| bytes.min(task.spec.memory_bytes / 2));
            task.used_bytes += u64::from(is_user) * headroom * (1 + u64::from(is_large));
            task.used_bytes += u64::from(is_large) * for_plans;
            task.used_bytes +=
                programs.get(&task.id).map_or(0, |bytes| bytes.saturating_sub(LEAST_PROGRAM_BYTES));
        }
        cluster
    }

    fn metadata_beside(&self, id: WorkspaceId) -> impl Iterator<Item = &Metadata> {
        self.states_beside(id).map(|state| &state.metadata)
    }

    /// A workspace, and the others that its owner has.
    fn states_beside(&self, id: WorkspaceId) -> impl Iterator<Item = &WorkspaceState> {
        let owner = &self.metadata(id).owner;
        let states = self.ledger.workspaces.iter();
        let own = states
            .filter(move |(other, state)| **other == id || owner.is_some() && state.metadata.owner == *owner);
        own.map(|(_, state)| state)
    }
}

fn headroom(task: &Task) -> u64 {
    HEADROOM_BYTES.min(task.spec.memory_bytes / 16)
}
