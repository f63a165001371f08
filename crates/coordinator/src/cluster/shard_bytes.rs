//! The memory that shards take on each task, kept so that asking for it does not go through every workspace.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_ledger::Ledger;
use stepwise_ledger::change::{Change, Edit};
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_program::TaskId;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::coverage::count_work;

/// Each workspace's part is counted again when it is next wanted, after a change that could have moved a copy.
#[derive(Debug, Default)]
pub(crate) struct ShardBytes {
    by_workspace: BTreeMap<WorkspaceId, BTreeMap<TaskId, u64>>,
    /// How much of that is in sparse variables, for the workspaces that have any.
    sparse_by_workspace: BTreeMap<WorkspaceId, BTreeMap<TaskId, u64>>,
    /// With the number of workspaces that have a shard there, since a shard may be empty.
    by_task: BTreeMap<TaskId, (u64, u32)>,
    stale: BTreeSet<WorkspaceId>,
}

impl ShardBytes {
    pub fn new(ledger: &Ledger) -> Self {
        Self { stale: ledger.workspaces.keys().copied().collect(), ..Self::default() }
    }

    /// Follows a change that is about to be made to the ledger.
    pub fn note_change(&mut self, change: &Change, ledger: &Ledger) {
        match change {
            Change::In(_, Edit::Commit(_) | Edit::ReservedNumber(_) | Edit::Session(..)) => {}
            Change::In(id, _) | Change::DropWorkspace(id) => _ = self.stale.insert(*id),
            Change::AddWorkspace(_) => _ = self.stale.insert(ledger.next_workspace),
            Change::Found(_) | Change::Term => self.stale.extend(ledger.workspaces.keys()),
            _ => {}
        }
    }

    pub fn by_task(&mut self, ledger: &Ledger) -> BTreeMap<TaskId, u64> {
        self.catch_up(ledger);
        self.by_task.iter().map(|(&task, &(bytes, _))| (task, bytes)).collect()
    }

    pub fn has_any(&mut self, ledger: &Ledger, id: WorkspaceId, task: TaskId) -> bool {
        self.catch_up(ledger);
        self.by_workspace.get(&id).is_some_and(|own| own.contains_key(&task))
    }

    pub fn sparse_by_task(&mut self, ledger: &Ledger, id: WorkspaceId) -> BTreeMap<TaskId, u64> {
        self.catch_up(ledger);
        self.sparse_by_workspace.get(&id).cloned().unwrap_or_default()
    }

    fn catch_up(&mut self, ledger: &Ledger) {
        while let Some(id) = self.stale.pop_first() {
            self.forget(id);
            ledger.workspaces.get(&id).into_iter().for_each(|state| self.count(id, state));
        }
    }

    fn forget(&mut self, id: WorkspaceId) {
        self.sparse_by_workspace.remove(&id);
        for (task, bytes) in self.by_workspace.remove(&id).into_iter().flatten() {
            let (all_bytes, workspaces) = self.by_task.remove(&task).expect("it was counted");
            self.by_task.extend((workspaces > 1).then(|| (task, (all_bytes - bytes, workspaces - 1))));
        }
    }

    fn count(&mut self, id: WorkspaceId, state: &WorkspaceState) {
        let own = self.by_workspace.entry(id).or_default();
        for entry in state.metadata.catalog.values() {
            count_work(entry.homes.len());
            for (shard, task) in entry.holdings() {
                let bytes = entry.declaration.shard_bytes(shard);
                *own.entry(task).or_default() += bytes;
                if entry.declaration.variable.is_sparse() {
                    *self.sparse_by_workspace.entry(id).or_default().entry(task).or_default() += bytes;
                }
            }
        }
        for (&task, bytes) in own.iter() {
            let (all_bytes, workspaces) = self.by_task.entry(task).or_default();
            *all_bytes += bytes;
            *workspaces += 1;
        }
    }
}
