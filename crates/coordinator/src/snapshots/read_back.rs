//! Has tasks read parts back from the store, and records which are damaged. Scrubs and the checks before a restore both do that.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_ledger::part_lists::PartSet;
use stepwise_ledger::saving::SavingEdit;
use stepwise_program::TaskId;
use stepwise_protocol::client::DamagedPart;
use stepwise_protocol::control::{Chore, ChoreError, ChoreOutput};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{ChoreId, Part, VariableId, WorkspaceId};

use super::store_watch::StoreWatch;
use crate::cluster::faults::Fault;
use crate::context::Context;

/// While a client waits, this many files are read back at once for each machine that holds a shard.
const READS_A_MACHINE: usize = 4;

/// One reading of some parts.
#[derive(Debug)]
pub(super) struct ReadBack {
    workspace: WorkspaceId,
    /// The newest are read first: they have never been read, and later saves will build on them.
    later: PartSet,
    /// The last is next. There is a part here while there are later ones.
    unread: Vec<(VariableId, Part)>,
    reading: BTreeMap<ChoreId, (TaskId, VariableId, Part)>,
    pub store: StoreWatch,
}

/// What has been found, and is not in the log yet.
#[derive(Debug, Default)]
pub(super) struct Findings {
    damaged: Vec<(VariableId, Part, ChoreError)>,
    intact: Vec<String>,
}

/// What the store had, when it was asked for a part.
#[derive(Debug, PartialEq)]
pub(super) enum Found {
    Intact,
    Damaged,
}

impl ReadBack {
    pub fn new(workspace: WorkspaceId, mut later: PartSet, now: Duration) -> Self {
        let unread = Vec::from_iter(later.pop());
        Self { workspace, later, unread, reading: BTreeMap::new(), store: StoreWatch::new(now) }
    }

    pub fn of_list(workspace: WorkspaceId, unread: Vec<(VariableId, Part)>, now: Duration) -> Self {
        Self { unread, ..Self::new(workspace, PartSet::default(), now) }
    }

    /// How many reads may be under way while a client waits.
    pub fn most_at_once(&self, cx: &Context) -> usize {
        cx.settings.chores_at_once.min(READS_A_MACHINE * cx.metadata(self.workspace).machines().len().max(1))
    }

    /// The task of each read that is under way.
    pub fn tasks(&self) -> impl ExactSizeIterator<Item = TaskId> {
        self.reading.values().map(|&(task, ..)| task)
    }

    pub fn bytes_under_way(&self) -> u64 {
        self.reading.values().map(|(.., part)| part.bytes).sum()
    }

    pub fn awaits(&self, chore: ChoreId) -> bool {
        self.reading.contains_key(&chore)
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.unread.is_empty() && self.reading.is_empty()
    }

    /// Leaves out the parts that the workspace no longer needs.
    pub fn keep_only(&mut self, cx: &Context, needed: &PartSet) {
        let metadata = cx.metadata(self.workspace);
        self.later.keep_only(needed);
        self.unread.retain(|(variable, part)| metadata.user_of(*variable, part).is_some());
        self.unread.extend(self.later.pop());
    }

    /// Sends the next read, and gives its size.
    pub fn read_next(&mut self, cx: &mut Context) -> Option<u64> {
        let (variable, part) = self.unread.last()?;
        let Some(task) = reader(cx, self.workspace, *variable, part) else {
            self.store.note_failure("no task can be reached".into(), cx.now);
            return None;
        };
        let (variable, part) = self.unread.pop()?;
        if self.unread.is_empty() {
            self.unread.extend(self.later.pop());
        }
        let (id, bytes) =
            (cx.send_workspace_chore(self.workspace, task, Chore::Verify(part.clone())), part.bytes);
        cx.chores.insert(id, self.workspace);
        self.reading.insert(id, (task, variable, part));
        Some(bytes)
    }

    /// Gives nothing if the store did not say, and the part is then read again.
    pub fn chore_ended(
        &mut self,
        cx: &Context,
        (chore, outcome): (ChoreId, Result<ChoreOutput, ChoreError>),
        findings: &mut Findings,
    ) -> Option<Found> {
        let (_, variable, part) = self.reading.remove(&chore)?;
        let (known, bytes) = (cx.state(self.workspace).saving.damaged().get(&part.path), part.bytes);
        let found = match outcome {
            Ok(_) => {
                findings.intact.extend(known.map(|_| part.path));
                Found::Intact
            }
            Err(error @ (ChoreError::Damaged(_) | ChoreError::Missing(_))) => {
                // Rule: damage outranks absence, since a listing is enough to clear that.
                let is_news = known.is_none_or(|it| it.is_missing && matches!(error, ChoreError::Damaged(_)));
                findings.damaged.extend(is_news.then_some((variable, part, error)));
                Found::Damaged
            }
            Err(error) => {
                self.store.note_failure(error.to_string(), cx.now);
                self.unread.push((variable, part));
                return None;
            }
        };
        self.store.note_success(bytes, cx.now);
        Some(found)
    }

    /// Takes back the reads that a fault has ended.
    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        for (chore, (_, variable, part)) in self.reading.extract_if(.., |_, (task, ..)| fault.stops(*task)) {
            cx.chores.remove(&chore);
            self.unread.push((variable, part));
            self.store.note_failure("the task that was reading a part stopped".into(), cx.now);
        }
    }

    /// Gives up the reads that are under way.
    pub fn stop(&mut self, cx: &mut Context) {
        std::mem::take(&mut self.reading).keys().for_each(|chore| _ = cx.chores.remove(chore));
    }
}

impl Findings {
    pub fn record(&mut self, cx: &mut Context, workspace: WorkspaceId) {
        let state = cx.state(workspace);
        let mut damaged = Vec::new();
        for (variable, part, error) in self.damaged.drain(..) {
            // Retention may have removed it since the read began.
            let Some(declaration) = state.metadata.user_of(variable, &part) else { continue };
            Probe::ScrubFoundDamage.hit();
            let (reason, is_missing) = (error.to_string(), matches!(error, ChoreError::Missing(_)));
            log_in!(error, state, reason, "a checkpoint is damaged");
            let variable = declaration.variable.name.clone();
            damaged.push(DamagedPart { path: part.path, variable, rows: part.span, reason, is_missing });
        }
        if !damaged.is_empty() {
            cx.edit(workspace, Edit::Saving(SavingEdit::Damaged(damaged)));
        }
        if !self.intact.is_empty() {
            cx.edit(workspace, Edit::Saving(SavingEdit::Intact(std::mem::take(&mut self.intact))));
        }
    }
}

/// A task that holds the part's rows, since that is the one that would load it. Otherwise any that holds a shard of the
/// workspace, and so must see the store, and failing that any that can be reached.
fn reader(cx: &Context, workspace: WorkspaceId, variable: VariableId, part: &Part) -> Option<TaskId> {
    let catalog = &cx.metadata(workspace).catalog;
    let own =
        catalog.get(&variable).into_iter().flat_map(|it| it.holders(it.sharding().shard_of(part.span.start)));
    let holders = catalog.values().flat_map(|entry| entry.holdings()).map(|(_, task)| task);
    let machines = cx.machines().filter(|(_, machine)| !machine.tasks.is_empty());
    let others = machines.map(|(machine, _)| TaskId { machine, index: 0 });
    own.chain(holders).chain(others).find(|&task| cx.outage(task).is_none())
}
