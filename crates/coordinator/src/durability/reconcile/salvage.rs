//! Takes from a backup that has been put back the checkpoints that can stand in for those of the log which it lacks.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_ledger::catalog::{SavedState, disown};
use stepwise_ledger::change::{Change, Edit};
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::saving::{Fallback, Repair};
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_protocol::{VariableId, WorkspaceId};

use crate::context::Context;
use crate::durability::findings::record_fragments;
use crate::needs::Comparison;

#[derive(Debug, Default)]
pub(super) struct Salvage {
    /// Whether the store is known to have gone back. If it has only lost a part, no older checkpoint stands in unasked.
    has_gone_back: bool,
    /// Whether the backup is from before the first save.
    was_unsaved: bool,
    /// The backup's newest whole checkpoint.
    best: Option<Arc<SavedState>>,
    /// Its whole checkpoints that had been repaired, each with the repair that has gone in its turn.
    originals: Vec<(Serial, Arc<SavedState>)>,
}

impl Salvage {
    /// Starts from what an earlier inspection has found, if the store still holds that.
    pub fn new(WorkspaceState { metadata, saving, .. }: &WorkspaceState, listing: &Comparison) -> Self {
        let Repair::Owed(Some(fallback)) = saving.repair() else {
            return Self { has_gone_back: *saving.repair() == Repair::Unassessed, ..Self::default() };
        };
        let best = metadata.checkpoint(fallback.checkpoint).filter(|state| listing.holds(state)).cloned();
        Self { has_gone_back: true, was_unsaved: fallback.checkpoint.is_none(), best, ..Self::default() }
    }

    /// Whether the backup's manifest could tell nothing more.
    pub fn is_settled(&self) -> bool {
        self.best.is_some() || self.was_unsaved
    }

    /// Takes in the backup's manifest, which is `older` than the one that is not whole.
    pub fn consider(
        &mut self,
        state: &WorkspaceState,
        listing: &Comparison,
        newer: &Metadata,
        older: &Metadata,
    ) {
        if older.folder != newer.folder || older.next_variable > newer.next_variable {
            return;
        }
        (self.has_gone_back, self.was_unsaved) = (true, older.base.is_none());
        let is_in_history = |it: &SavedState| it.step.0 == 0 || state.history.get(it.step).is_some();
        let mut usable = older.base().into_iter().chain(older.checkpoints.iter().rev());
        self.best = usable.find(|it| is_in_history(it) && listing.holds(it)).cloned();
        let with_original = |repair: &Arc<SavedState>| {
            let is_original = |it: &&Arc<SavedState>| {
                it.step == repair.step
                    && it.serial < repair.serial
                    && is_kept_alike((older, it.serial), (&state.metadata, repair.serial))
                    && it.variables.keys().all(|id| repair.variables.contains_key(id))
            };
            let original = older.checkpoints.iter().rfind(is_original)?;
            (!listing.holds(repair) && listing.holds(original)).then(|| (repair.serial, original.clone()))
        };
        self.originals = state.metadata.checkpoints.iter().filter_map(with_original).collect();
    }

    /// Adds the backup's checkpoints to those that are kept, and says whether that has changed anything.
    ///
    /// Rule: a name stays with a damaged checkpoint only if the store has no whole one of the same values under it.
    pub fn keep_found(&mut self, cx: &mut Context, id: WorkspaceId) -> bool {
        let has_originals = !self.originals.is_empty();
        for (repair, original) in std::mem::take(&mut self.originals) {
            let edits = cx.metadata(id).keeps.handover(repair, original.serial);
            keep(cx, id, original);
            edits.into_iter().for_each(|edit| cx.edit(id, Edit::Keep { edit, newest: usize::MAX }));
        }
        self.best.take().is_some_and(|best| keep(cx, id, best)) || has_originals
    }

    /// The newest whole checkpoint that led to the present state, or else the newest whole one of all.
    pub fn choose_fallback(&self, state: &WorkspaceState, listing: &Comparison) -> Option<Fallback> {
        let WorkspaceState { metadata, saving, history, .. } = state;
        let stands = |it: &SavedState| history.undone_numbers(it.step, metadata.head).next().is_none();
        let mut kept: Vec<_> =
            metadata.checkpoints.iter().filter(|it| saving.damage_in(it).is_none()).collect();
        kept.sort_by_key(|it| (stands(it), it.serial));
        let whole = kept.into_iter().rfind(|it| listing.holds(it));
        if !self.has_gone_back || whole.is_none() && !self.was_unsaved {
            return None;
        }
        let undone: BTreeSet<_> =
            whole.into_iter().flat_map(|whole| metadata.replacements_since(whole)).collect();
        let is_stranded = |id: &VariableId| {
            !undone.contains(id) && whole.is_none_or(|whole| !whole.variables.contains_key(id))
        };
        let missing = metadata.first_value_parts().filter(|(_, part)| !listing.has(&part.path));
        let stranded = missing.map(|(id, _)| id).filter(is_stranded).collect();
        Some(Fallback { checkpoint: whole.map(|whole| whole.serial), stranded })
    }
}

/// Says whether the log lacked it.
fn keep(cx: &mut Context, id: WorkspaceId, mut state: Arc<SavedState>) -> bool {
    if cx.metadata(id).checkpoint(Some(state.serial)).is_some() {
        return false;
    }
    // Its machines may be those of an earlier cluster.
    Arc::make_mut(&mut state).variables.values_mut().for_each(|saved| disown(&mut saved.homes));
    let (outline, fragments) = Metadata { checkpoints: vec![state], ..Metadata::default() }.split();
    record_fragments(cx, fragments);
    cx.record(Change::Salvaged(id, Box::new(outline)));
    true
}

/// Whether two checkpoints have a name in common, or both end loops.
fn is_kept_alike((one, its): (&Metadata, Serial), (other, theirs): (&Metadata, Serial)) -> bool {
    one.keeps.names_of(its).any(|name| other.keeps.named(name).is_some_and(|it| it.checkpoint == theirs))
        || one.keeps.loop_ends().contains(&its) && other.keeps.loop_ends().contains(&theirs)
}

/// Whether a backup has come back that may have a checkpoint which must be kept, though the base is whole in it. That happens if the first
/// backup to be tried was the wrong one, and the workspace went back to an older checkpoint or repaired one.
pub(super) fn may_lack_checkpoint(WorkspaceState { metadata, saving, .. }: &WorkspaceState) -> bool {
    let Metadata { checkpoints, keeps, base, .. } = metadata;
    let mut lasting =
        checkpoints.iter().filter(|it| keeps.is_named(it.serial) || keeps.loop_ends().contains(&it.serial));
    *saving.repair() == Repair::Unassessed
        && (checkpoints.last().map(|it| it.serial) > *base
            || lasting.any(|it| saving.damage_in(it).is_some()))
}
