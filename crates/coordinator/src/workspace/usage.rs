//! What a workspace takes of its owner's limits.

use std::collections::BTreeSet;

use stepwise_ledger::keeps::Keeps;
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::saving::Repair;
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_program::TaskId;
use stepwise_protocol::control::{Chore, Command, StoreShare};
use stepwise_protocol::{Part, VariableId};

use super::Workspace;
use crate::context::Context;
use crate::sharing::budget::{Budget, record_bytes_of_metadata};
use crate::sharing::tenants::Usage;
use crate::snapshots::keeps::release_loop_end;

/// A task is told its share of the store this many times within the time that it remembers it.
const RENEWALS_A_LEASE: u32 = 4;

/// What a workspace keeps in the store. Adding that up goes through every part, so it is done only after a change.
#[derive(Debug, Default)]
pub struct StoreBytes {
    /// Without the spare checkpoints.
    bytes: u64,
    /// Those that stay only as the ends of loops, oldest first.
    spares: Vec<Serial>,
    spare_bytes: u64,
    /// What the lists of the named checkpoints take.
    named_bytes: u64,
    /// The checkpoints then, how many variables there were, the id of the next, and how many parts were damaged.
    counted_at: (Vec<Serial>, usize, VariableId, usize),
    counted_keeps: Keeps,
}

impl StoreBytes {
    fn update(&mut self, WorkspaceState { metadata, saving, .. }: &WorkspaceState, newest: usize) {
        let checkpoints = metadata.checkpoints.iter().map(|state| state.serial).collect();
        let now = (checkpoints, metadata.catalog.len(), metadata.next_variable, saving.damaged().len());
        let is_missing = |part: &Part| saving.damaged().get(&part.path).is_some_and(|it| it.is_missing);
        if self.counted_at != now || self.counted_keeps != metadata.keeps {
            (self.counted_at, self.counted_keeps) = (now, metadata.keeps.clone());
            self.named_bytes =
                if metadata.keeps.name_count() == 0 { 0 } else { metadata.named_manifest_bytes(None) };
            self.spares = metadata.spare_checkpoints(newest);
            self.bytes = metadata.store_bytes(&self.spares, is_missing);
            self.spare_bytes =
                if self.spares.is_empty() { 0 } else { metadata.store_bytes(&[], is_missing) - self.bytes };
        }
    }
}

impl Workspace {
    pub fn usage(&self, cx: &Context) -> Usage {
        let Budget { record_bytes, queued_steps, queued_bytes, .. } = self.budget();
        let at_store = self.tasks_at_store(cx);
        Usage {
            compiled_bytes: self.plans.compiled_bytes(),
            record_bytes,
            queued_steps,
            queued_bytes: queued_bytes + cx.parcels.uncollected_in(self.id) as u64,
            snapshots: self.snapshots.count() as u64,
            store_bytes: self.store_bytes.bytes + self.plans.first_values().claimed_bytes(),
            spare_store_bytes: self.store_bytes.spare_bytes,
            named_bytes: self.store_bytes.named_bytes,
            store_chores: at_store.len() as u64,
            store_tasks: (BTreeSet::from_iter(at_store).len() + self.plans.uploading_agents().len()) as u64,
            priority: cx.priority(self.id),
        }
    }

    /// The task of each chore that is using the store, counting a task's loads or imports as one.
    fn tasks_at_store(&self, cx: &Context) -> Vec<TaskId> {
        let loading = self.shards.tasks_at_store(cx).into_iter().chain(self.plans.importing_tasks());
        // A step may be writing an upload, and any task that holds a shard then reads its own rows of it.
        let state = cx.state(self.id);
        let may_be_writing = !state.uploads.is_empty() && self.steps.pending_steps() > 0;
        let entries = state.metadata.catalog.values().take_while(|_| may_be_writing);
        let holders: BTreeSet<_> = entries.flat_map(|entry| entry.holdings()).map(|(_, task)| task).collect();
        self.snapshots.tasks_at_store().chain(loading).chain(holders).collect()
    }

    /// Tells the tasks and agents that are using the store how much of it they may have, for as long as another user wants it too.
    pub(super) fn share_store(&mut self, cx: &mut Context) {
        if cx.now >= self.store_share_due_at
            && let Some(parts) = cx.store_parts_a_task(self.id)
        {
            self.store_share_due_at = cx.now + StoreShare::LEASE / RENEWALS_A_LEASE;
            let share = StoreShare { folder: cx.metadata(self.id).folder.clone(), parts };
            for task in BTreeSet::from_iter(self.tasks_at_store(cx)) {
                cx.send_workspace_chore(self.id, task, Chore::ShareStore(share.clone()));
            }
            for machine in self.plans.uploading_agents() {
                cx.command(machine, Command::ShareStore(share.clone()));
            }
        }
    }

    pub fn budget(&self) -> Budget {
        Budget {
            workspace: self.id,
            record_bytes: self.metadata_bytes + self.steps.record_bytes(),
            queued_steps: self.steps.pending_steps() as u64,
            queued_bytes: self.steps.pending_bytes() as u64 + self.snapshots.awaited_bytes(),
        }
    }

    /// Counts what is too slow to count for each request.
    pub(super) fn review_usage(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        self.store_bytes.update(state, cx.settings.checkpoints_kept);
        self.metadata_bytes = record_bytes_of_metadata(&state.metadata);
        self.shed_loop_end(cx);
    }

    /// Lets the oldest spare checkpoint go if its owner is over `store_bytes`, and would not be without all such.
    fn shed_loop_end(&mut self, cx: &mut Context) {
        let StoreBytes { bytes, ref spares, spare_bytes, .. } = self.store_bytes;
        let Some(&oldest) = spares.first().filter(|_| spare_bytes > 0) else { return };
        let all_spare = spare_bytes.saturating_add(cx.used_elsewhere(self.id, |it| it.spare_store_bytes));
        // After a backup has been put back, the count may have parts that are gone.
        let is_known = || cx.ledger.workspaces.values().all(|it| *it.saving.repair() != Repair::Unassessed);
        if cx.store_room(self.id).checked_sub(bytes).is_some_and(|room| all_spare > room) && is_known() {
            release_loop_end(cx, self.id, &mut self.durability, oldest);
        }
    }
}
