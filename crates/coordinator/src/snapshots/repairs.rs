//! Saves unasked while the shards can still replace what the store lacks.

use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::catalog::{Digest, Entry, SavedState, SavedVariable};
use stepwise_ledger::change::Edit;
use stepwise_ledger::layers::Layers;
use stepwise_ledger::saving::{Cut, Repair};
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_protocol::{Ticket, VariableId, WorkspaceId};

use super::Snapshots;
use super::keeps::repaired_by;
use super::save_queue::{Purpose, Save};
use super::store_watch::StoreWatch;
use crate::context::Context;
use crate::durability::WorkspaceDurability;
use crate::shards::Shards;

/// How long the last checkpoint stays damaged before the leader saves unasked, if the store has not lost anything.
const REPAIR_AFTER: Duration = Duration::from_secs(60);
/// A repair that is owed is tried again after this long at first, and then after twice as long each time.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// The longest pause between two tries at a repair that is owed.
const LONGEST_PAUSE: Duration = Duration::from_secs(32);

#[derive(Debug, Default)]
pub(super) struct RepairTimer {
    /// When damage was first known of, or was last tried to be repaired.
    since: Option<Duration>,
    /// How long after that a repair that is owed is due.
    pause: Duration,
}

impl RepairTimer {
    /// Mere damage is left for a while, since the next save that a client asks for mends it too.
    fn is_due(&mut self, is_owed: bool, now: Duration) -> bool {
        if !is_owed {
            self.pause = Duration::ZERO;
        }
        now - *self.since.get_or_insert(now) >= if is_owed { self.pause } else { REPAIR_AFTER }
    }

    fn note_try(&mut self, now: Duration) {
        self.since = Some(now);
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
    }
}

impl Snapshots {
    /// Queues a save if a variable that a rollback would need could not be loaded from the store, and goes on doing so until it could.
    pub fn repair_checkpoint(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        present: impl FnOnce(&Context) -> Vec<Ticket>,
    ) {
        let state = cx.state(self.id);
        if state.saving.damaged().is_empty() || *state.saving.repair() == Repair::Unassessed {
            self.repair_timer = RepairTimer::default();
            return;
        }
        let can_save = self.saves.queue.is_empty() && state.published.is_some() && !state.is_doubted;
        if !self.repair_timer.is_due(state.saving.is_repair_owed(), cx.now) || !can_save {
            return;
        }
        let mut absent = shards.absent_variables(cx);
        absent.retain(|&variable| !is_returning_whole(state, variable));
        if !absent.iter().all(|&variable| has_only_its_first_value(&state.metadata, variable)) {
            return;
        }
        self.repair_timer.note_try(cx.now);
        let mut cut = Cut::of(&state.metadata, present(cx));
        cut.versions.retain(|variable, _| !absent.contains(variable));
        if cut.versions.keys().any(|&variable| is_damaged(state, variable)) || would_bring_back_damage(state)
        {
            self.saves.store = StoreWatch::new(cx.now);
            self.saves.queue.push_back(Save::new(None, Purpose::Checkpoint, cut, cx.now));
        }
    }
}

/// A checkpoint loses nothing by leaving such a variable out, so one that cannot be loaded holds up no repair of the others.
fn has_only_its_first_value(metadata: &Metadata, variable: VariableId) -> bool {
    metadata.catalog.get(&variable).is_none_or(Entry::is_pristine) && !metadata.is_saved(variable)
}

/// A save keeps such a variable's layers without loading it, so one that finds no room holds up no repair of the others.
fn is_returning_whole(state: &WorkspaceState, variable: VariableId) -> bool {
    state.metadata.catalog.get(&variable).is_some_and(Entry::is_returning)
        && state.metadata.is_saved(variable)
        && !is_damaged(state, variable)
}

fn is_damaged(WorkspaceState { metadata, saving, .. }: &WorkspaceState, variable: VariableId) -> bool {
    saving.has_damaged_rows(metadata, variable, 0..metadata.catalog[&variable].sharding().rows)
}

/// Whether a rollback would undo the drop of a variable that cannot be loaded.
fn would_bring_back_damage(WorkspaceState { metadata, saving, .. }: &WorkspaceState) -> bool {
    let mut parts =
        metadata.undoable_drops().into_iter().flat_map(|(_, saved)| saved.parts_for(saved.rows()));
    metadata.head != metadata.saved_step() && parts.any(|part| saving.damaged().contains_key(&part.path))
}

/// A save that nobody asked for, and that takes the place of a damaged checkpoint of the same step, keeps the variables that have
/// been dropped since. Otherwise an export or a warm start would go without them in silence.
pub(super) fn keep_dropped_variables(
    WorkspaceState { metadata, saving, .. }: &WorkspaceState,
    written: &mut SavedState,
) {
    let Some(base) =
        metadata.base().filter(|base| base.step == written.step && saving.damage_in(base).is_some())
    else {
        return;
    };
    let is_dropped = |saved: &SavedVariable| metadata.variable(&saved.declaration.variable.name).is_none();
    for (&id, saved) in base.variables.iter().filter(|(_, saved)| is_dropped(saved)) {
        // With no layers of its own, it has just those of the base checkpoint.
        written
            .variables
            .entry(id)
            .or_insert_with(|| SavedVariable { layers: Layers::default(), ..saved.clone() });
    }
}

/// The digest that a save has from the `damaged` checkpoint which it repairs, if it has the very same variables.
pub(super) fn inherited_digest(
    cx: &Context,
    id: WorkspaceId,
    damaged: &SavedState,
    written: &SavedState,
) -> Option<Digest> {
    let is_same = damaged.variables.len() == written.variables.len();
    (is_same && cx.ledger.log_version() >= 12).then(|| damaged.digest(&cx.metadata(id).folder))
}

/// If a save repairs a named checkpoint and has more variables, records the repair alone, and gives the save as it builds on that.
///
/// Rule: a name never gains a variable, or a delta from it would leave out one that its export lacks.
pub(super) fn record_repair_apart(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    written: Arc<SavedState>,
) -> Arc<SavedState> {
    let metadata = cx.metadata(id);
    let damaged = repaired_by(cx, id, &written).filter(|it| it.variables.len() < written.variables.len());
    let Some(damaged) = damaged else { return written };
    let handover = metadata.keeps.handover(damaged.serial, written.serial);
    if handover.is_empty() {
        return written;
    }
    let (mut repair, mut rest) = (metadata.without_first_values(&written), (*written).clone());
    repair.variables.retain(|variable, _| damaged.variables.contains_key(variable));
    (repair.is_interim, repair.names) = (true, Default::default());
    repair.inherited_digest = inherited_digest(cx, id, damaged, &repair);
    let repaired = rest.variables.iter_mut().filter(|(variable, _)| repair.variables.contains_key(variable));
    repaired.for_each(|(_, saved)| saved.layers = Layers::default());
    cx.edit(id, Edit::Saved { state: Arc::new(repair), keep: usize::MAX });
    handover.into_iter().for_each(|edit| cx.edit(id, Edit::Keep { edit, newest: usize::MAX }));
    durability.note_garbage();
    cx.edit(id, Edit::Serial);
    Arc::new(SavedState { serial: cx.metadata(id).serial, ..rest })
}
