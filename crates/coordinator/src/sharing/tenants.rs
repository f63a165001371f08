//! What each user has taken of the cluster, and whether they may take more.
//!
//! Everything in a workspace is charged to its owner. A workspace that has none, as without TLS, counts as a user of
//! its own, so that one careless job cannot hurt the others there either.

use std::collections::BTreeMap;

use stepwise_ledger::workspace::Metadata;
use stepwise_planner::Cluster;
use stepwise_program::TaskId;
use stepwise_protocol::client::Error;
use stepwise_protocol::limits::{Exceeded, Limit};
use stepwise_protocol::step::Tenancy;
use stepwise_protocol::{PlanId, WorkspaceId};
use twox_hash::XxHash3_128;

use crate::context::Context;
use crate::settings::PAYLOAD_BYTES;

/// Users' variables leave a sixteenth of each task for steps, up to this much. A user who has more than that in all
/// leaves as much again, so that there is always room for a newcomer.
const HEADROOM_BYTES: u64 = 128 << 20;

/// What one workspace holds of the things that come and go.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub compiled_bytes: u64,
    pub record_bytes: u64,
    pub queued_steps: u64,
    pub queued_bytes: u64,
    pub snapshots: u64,
    pub kept_fetch_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Tenants {
    /// By user and workspace, as of the last tick.
    usage: BTreeMap<(u32, WorkspaceId), Usage>,
    /// For each installed plan, no less than one of its steps needs on each of its tasks.
    reservations: BTreeMap<PlanId, Vec<(TaskId, u64)>>,
}

impl Tenants {
    pub fn replace_usage(&mut self, usage: BTreeMap<(u32, WorkspaceId), Usage>) {
        self.usage = usage;
    }

    fn of_user(&self, tenant: u32) -> impl Iterator<Item = (WorkspaceId, &Usage)> {
        let own = self.usage.range((tenant, WorkspaceId(0))..).take_while(move |((it, _), _)| *it == tenant);
        own.map(|(&(_, workspace), usage)| (workspace, usage))
    }
}

impl Context {
    pub fn tenant_id(&self, id: WorkspaceId) -> u32 {
        let metadata = self.metadata(id);
        XxHash3_128::oneshot(metadata.owner.as_ref().unwrap_or(&metadata.folder).as_bytes()) as u32
    }

    pub fn tenancy(&self, id: WorkspaceId) -> Tenancy {
        Tenancy { id: self.tenant_id(id), fetch_bytes: self.limit_in(id, Limit::MessageBytes) as u32 }
    }

    /// How much of something a user may have.
    pub fn limit(&self, user: Option<&str>, limit: Limit) -> u64 {
        let set = self.allowances_of(user).find_map(|allowance| allowance.limits.get(&limit).copied());
        let most =
            set.unwrap_or_else(|| if user.is_some() { limit.for_users() } else { limit.for_operators() });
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

    /// Notes what a plan that has just been installed needs, given that `most_in_flight` of its steps fit.
    pub fn reserve_for_plan(&mut self, plan: PlanId, uses: impl Fn(TaskId) -> bool, most_in_flight: u32) {
        let tasks = self.whole_cluster().tasks.into_iter().filter(|task| uses(task.id));
        let share = |free: u64| free / u64::from(most_in_flight.max(1));
        let needs =
            tasks.map(|task| (task.id, share(task.spec.memory_bytes.saturating_sub(task.used_bytes))));
        self.tenants.reservations.retain(|plan, _| self.installs.contains_key(plan));
        self.tenants.reservations.insert(plan, needs.collect());
    }

    /// Counts as used whatever a workspace's shards must leave free, if they are to grow by `new_bytes`.
    ///
    /// Rule: new shards take no memory that another user's running steps need.
    pub fn leaving_room(&self, mut cluster: Cluster, id: WorkspaceId, new_bytes: u64) -> Cluster {
        let (tenant, priority, mut reserved) = (self.tenant_id(id), self.priority(id), BTreeMap::new());
        for (plan, needs) in &self.tenants.reservations {
            let other = self.installs.get(plan).filter(|other| self.ledger.workspaces.contains_key(other));
            if other.is_some_and(|&other| self.tenant_id(other) != tenant && self.priority(other) >= priority)
            {
                for &(task, bytes) in needs {
                    let most: &mut u64 = reserved.entry(task).or_default();
                    *most = bytes.max(*most);
                }
            }
        }
        let held = self.metadata_beside(id).map(Metadata::bytes).fold(new_bytes, u64::saturating_add);
        let is_user = self.metadata(id).owner.is_some();
        for task in &mut cluster.tasks {
            let headroom = HEADROOM_BYTES.min(task.spec.memory_bytes / 16);
            let is_large = held > headroom;
            // Reservations are capped, or a plan that nearly fills its tasks would shut everybody else out.
            let for_plans = reserved.get(&task.id).map_or(0, |&bytes| bytes.min(task.spec.memory_bytes / 2));
            task.used_bytes += u64::from(is_user) * headroom * (1 + u64::from(is_large));
            task.used_bytes += u64::from(is_large) * for_plans;
        }
        cluster
    }

    /// A workspace, and the others that its owner has.
    fn metadata_beside(&self, id: WorkspaceId) -> impl Iterator<Item = &Metadata> {
        let owner = &self.metadata(id).owner;
        let states = self.ledger.workspaces.iter();
        let own = states
            .filter(move |(other, state)| **other == id || owner.is_some() && state.metadata.owner == *owner);
        own.map(|(_, state)| &state.metadata)
    }
}
