//! What each user has taken of the cluster, and whether they may take more.
//!
//! Everything in a workspace is charged to its owner. A workspace that has none, as without TLS, counts as a user of
//! its own, so that one careless job cannot hurt the others there either.

mod limits;
mod pending_gradients;
mod step_room;

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::TaskId;
use stepwise_protocol::client::Priority;
use stepwise_protocol::{Generation, PlanId, WorkspaceId};
use twox_hash::XxHash3_128;

pub(crate) use self::step_room::StepRoom;
use self::step_room::StepRooms;

/// While a higher priority is using the store, all who are outranked share one part in so many.
const STORE_PARTS_IF_OUTRANKED: usize = 12;
/// While a higher priority is using the store, all who are outranked have one part on its way for so many of its tasks there.
const STORE_TASKS_AN_OUTRANKED_PART: f32 = 4.0;
/// The most parts that a task has on their way to or from the store for a workspace, while another user wants the store as much.
const STORE_PARTS_BESIDE_PEERS: f32 = 2.0;

/// The work that one user's barriers may do in each tick, in units of about a microsecond.
const WORK_A_TICK: u64 = 4096;
/// How far a user's barriers may get ahead of that.
const WORK_IN_A_BURST: u64 = 8 * WORK_A_TICK;
/// How many bytes of lost keys one user's calls may be told at once. Listing them takes about a tenth of a second.
const LOSS_BYTES_IN_A_BURST: u64 = 64 << 20;
/// How many more they may be told for each tick.
const LOSS_BYTES_A_TICK: u64 = 2 << 20;

/// What one workspace holds of the things that come and go.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub compiled_bytes: u64,
    pub record_bytes: u64,
    pub queued_steps: u64,
    pub queued_bytes: u64,
    pub snapshots: u64,
    pub store_bytes: u64,
    /// What the ends of old loops take beside that. They give way to anything else, so they count against nothing.
    pub spare_store_bytes: u64,
    /// What its named checkpoints' lists take.
    pub named_bytes: u64,
    /// The chores that are using the store, counting a task's loads or imports as one.
    pub store_chores: u64,
    /// The tasks that they are on, and the agents that take its uploads.
    pub store_tasks: u64,
    pub priority: Priority,
}

#[derive(Debug, Default)]
pub(crate) struct Tenants {
    /// By user and workspace, as of the last tick.
    usage: BTreeMap<(u32, WorkspaceId), Usage>,
    pub step_rooms: StepRooms,
    /// The workspaces whose pending gradients have been measured since they were last seen to be within their quotas, and
    /// since when each has been seen not to be in its present generation.
    pub have_grown: BTreeMap<WorkspaceId, Option<(Generation, Duration)>>,
    /// Those of each installed plan.
    programs: BTreeMap<PlanId, Programs>,
    /// The users who were using the store at the last tick.
    store_users: BTreeMap<u32, StoreUser>,
    /// The work of each user's barriers that ticks have yet to pay for.
    unpaid_work: BTreeMap<u32, u64>,
    /// The same for the bytes of lost keys that their calls were told.
    unpaid_loss_bytes: BTreeMap<u32, u64>,
}

/// What all of one user's workspaces are doing at the store.
#[derive(Clone, Copy, Debug)]
struct StoreUser {
    /// The highest among them.
    priority: Priority,
    chores: usize,
    tasks: usize,
}

/// The memory that a plan takes on its tasks for as long as it is installed, whether or not any step is running.
#[derive(Debug)]
pub struct Programs {
    /// Tells the plan's step from the others in its workspace.
    pub step: u128,
    pub bytes: Vec<(TaskId, u64)>,
    /// The most that a task needs beside that while its program arrives. Programs arrive one at a time.
    pub message_bytes: u64,
}

impl Tenants {
    /// Pays for one tick's worth of each user's work.
    pub fn tick(&mut self) {
        for (debts, paid) in
            [(&mut self.unpaid_work, WORK_A_TICK), (&mut self.unpaid_loss_bytes, LOSS_BYTES_A_TICK)]
        {
            debts.retain(|_, debt| {
                *debt = debt.saturating_sub(paid);
                *debt > 0
            });
        }
    }

    pub fn replace_usage(&mut self, usage: BTreeMap<(u32, WorkspaceId), Usage>) {
        self.store_users.clear();
        for (&(tenant, _), usage) in usage.iter().filter(|(_, usage)| usage.store_tasks > 0) {
            let idle = StoreUser { priority: usage.priority, chores: 0, tasks: 0 };
            let user = self.store_users.entry(tenant).or_insert(idle);
            user.priority = usage.priority.max(user.priority);
            user.chores += usage.store_chores as usize;
            user.tasks += usage.store_tasks as usize;
        }
        self.usage = usage;
    }

    fn other_store_users(&self, tenant: u32) -> impl Iterator<Item = StoreUser> {
        self.store_users.iter().filter(move |(other, _)| **other != tenant).map(|(_, user)| *user)
    }

    /// How many of the store's `slots` a user may have: whatever others of the same standing leave, or else an equal part.
    fn store_share(&self, tenant: u32, priority: Priority, slots: usize) -> usize {
        let others = || self.other_store_users(tenant);
        let highest = others().map(|other| other.priority).fold(priority, Priority::max);
        let slots = if priority < highest { slots / STORE_PARTS_IF_OUTRANKED } else { slots };
        let rivals = || others().filter(|other| (other.priority < highest) == (priority < highest));
        slots.saturating_sub(rivals().map(|rival| rival.chores).sum()).max(slots / (1 + rivals().count()))
    }

    /// A store serves all requests alike, so a user's part of those on their way is that user's part of the bandwidth.
    fn store_parts_a_task(&self, tenant: u32, priority: Priority, slots: usize) -> Option<f32> {
        let others = || self.other_store_users(tenant);
        let highest = others().map(|other| other.priority).max().filter(|&highest| highest >= priority)?;
        let mut parts = self.store_share(tenant, priority, slots).max(1) as f32;
        if priority < highest {
            let tasks: usize =
                others().filter(|other| other.priority == highest).map(|other| other.tasks).sum();
            let outranked = 1 + others().filter(|other| other.priority < highest).count();
            parts = parts.min(tasks as f32 / STORE_TASKS_AN_OUTRANKED_PART / outranked as f32);
        }
        Some(STORE_PARTS_BESIDE_PEERS.min(parts / self.store_users.get(&tenant)?.tasks as f32))
    }

    fn of_user(&self, tenant: u32) -> impl Iterator<Item = (WorkspaceId, &Usage)> {
        let own = self.usage.range((tenant, WorkspaceId(0))..).take_while(move |((it, _), _)| *it == tenant);
        own.map(|(&(_, workspace), usage)| (workspace, usage))
    }
}

fn tenant_named(name: &str) -> u32 {
    XxHash3_128::oneshot(name.as_bytes()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Users 0, 1 and so on have one chore at the store on each of so many tasks.
    fn at_store(users: &[(Priority, u64)]) -> Tenants {
        let mut tenants = Tenants::default();
        let usage = |(tenant, &(priority, tasks))| {
            let usage = Usage { priority, store_chores: tasks, store_tasks: tasks, ..Usage::default() };
            ((tenant, WorkspaceId(0)), usage)
        };
        tenants.replace_usage((0..).zip(users).map(usage).collect());
        tenants
    }

    /// A normal user's share of 120 slots, beside others who have so many chores at the store.
    fn share_beside(others: &[(Priority, u64)]) -> usize {
        at_store(&[&[(Priority::Normal, 0)], others].concat()).store_share(0, Priority::Normal, 120)
    }

    #[test]
    fn transfers_that_have_begun_are_slowed_for_an_equal_or_a_better() {
        use Priority::{High, Low, Normal};
        let parts = |users| at_store(users).store_parts_a_task(0, Normal, 120);
        assert_eq!(parts(&[(Normal, 120)]), None);
        assert_eq!(parts(&[(Normal, 120), (Low, 120)]), None);
        assert_eq!(parts(&[(Normal, 4), (Normal, 1)]), Some(2.0));
        assert_eq!(parts(&[(Normal, 120), (Normal, 60)]), Some(0.5));
        assert_eq!(parts(&[(Normal, 4), (High, 4)]), Some(0.25));
        assert_eq!(parts(&[(Normal, 10), (High, 80), (Low, 120)]), Some(0.5));
    }

    #[test]
    fn the_store_is_shared_among_those_who_are_using_it() {
        use Priority::{High, Low, Normal};
        assert_eq!(share_beside(&[(High, 0), (Low, 120)]), 120);
        assert_eq!(share_beside(&[(Normal, 1)]), 119);
        assert_eq!(share_beside(&[(Normal, 120), (Normal, 120)]), 40);
        assert_eq!(share_beside(&[(High, 80)]), 10);
        assert_eq!(share_beside(&[(High, 80), (Low, 120)]), 5);
    }
}
