//! Finds a checkpoint to fall back on, after a backup has been put back that lacks what the log's last one needs.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_ledger::catalog::{SavedState, disown};
use stepwise_ledger::change::Change;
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
}

impl Salvage {
    /// Starts from what an earlier inspection has found, if the store still holds that.
    pub fn new(WorkspaceState { metadata, saving, .. }: &WorkspaceState, listing: &Comparison) -> Self {
        let Repair::Owed(Some(fallback)) = saving.repair() else {
            return Self { has_gone_back: *saving.repair() == Repair::Unassessed, ..Self::default() };
        };
        let best = metadata.checkpoint(fallback.checkpoint).filter(|state| listing.holds(state)).cloned();
        Self { has_gone_back: true, was_unsaved: fallback.checkpoint.is_none(), best }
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
    }

    /// Adds the backup's checkpoint to those that are kept, and says whether it was not among them.
    pub fn keep_best(&mut self, cx: &mut Context, id: WorkspaceId) -> bool {
        let found = self.best.take().filter(|best| cx.metadata(id).checkpoint(Some(best.serial)).is_none());
        let Some(mut state) = found else { return false };
        // Its machines may be those of an earlier cluster.
        Arc::make_mut(&mut state).variables.values_mut().for_each(|saved| disown(&mut saved.homes));
        let (outline, fragments) = Metadata { checkpoints: vec![state], ..Metadata::default() }.split();
        record_fragments(cx, fragments);
        cx.record(Change::Salvaged(id, Box::new(outline)));
        true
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

/// Whether a backup has come back after the workspace had gone back to an older checkpoint, as when the first backup to be tried was
/// the wrong one. The base checkpoint may be whole in it, and yet it may have a later one that must be kept.
pub(super) fn may_lack_later_checkpoint(WorkspaceState { metadata, saving, .. }: &WorkspaceState) -> bool {
    *saving.repair() == Repair::Unassessed && metadata.checkpoints.last().map(|it| it.serial) > metadata.base
}
