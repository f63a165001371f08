//! The checkpoints that a workspace keeps, and the parts that they need.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_graph::Variable;
use stepwise_protocol::{Part, StepNumber, VariableId};

use super::catalog::{Declaration, Entry, SavedState, SavedVariable};
use super::manifest::{Serial, history_path};
use super::metadata::Metadata;

impl SavedVariable {
    /// All of its rows.
    pub fn rows(&self) -> Range<usize> {
        0..self.declaration.variable.sharding().rows
    }

    /// The parts that loading these rows reads, those of the variable's first value among them.
    pub fn parts_for(&self, rows: Range<usize>) -> Vec<&Part> {
        let composition = self.layers.composition(rows);
        let mut parts = self.declaration.first_parts_under(&composition);
        parts.extend(composition.parts);
        parts
    }

    /// Whether loading it reads this part.
    pub(super) fn needs(&self, part: &Part) -> bool {
        self.parts_for(part.span.clone()).contains(&part)
    }

    /// Parts that it needs, among them all that `older` does not. If it builds on that, only its newer layers are walked,
    /// since a part that is dead under some layers stays dead under more.
    pub(super) fn parts_beyond(&self, older: Option<&Self>) -> Vec<&Part> {
        let newer = older.and_then(|older| self.layers.parts_above(&older.layers, self.rows()));
        newer.unwrap_or_else(|| self.parts_for(self.rows()))
    }
}

impl SavedState {
    /// Every part that restoring it reads, with the variable that the part is of.
    pub fn needed_parts(&self) -> impl Iterator<Item = (VariableId, &Part)> {
        let parts = self.variables.iter().map(|(&id, saved)| (id, saved.parts_for(saved.rows())));
        parts.flat_map(|(id, parts)| parts.into_iter().map(move |part| (id, part)))
    }

    /// Parts that it needs, among them all that `older` does not.
    pub(super) fn parts_beyond<'a>(
        &'a self,
        older: Option<&'a Self>,
    ) -> impl Iterator<Item = (VariableId, &'a Part)> {
        self.variables.iter().flat_map(move |(&id, saved)| {
            let older = older.and_then(|older| older.variables.get(&id));
            saved.parts_beyond(older).into_iter().map(move |part| (id, part))
        })
    }

    /// Whether the two have the same variables, declared alike but for their copies.
    pub fn declares_the_same(&self, other: &Self) -> bool {
        let is_alike = |one: &Declaration, other: &Declaration| {
            let variable = Variable { copies: one.variable.copies, ..other.variable.clone() };
            *one == Declaration { variable, ..other.clone() }
        };
        let mut pairs = self.variables.values().zip(other.variables.values());
        self.variables.keys().eq(other.variables.keys())
            && pairs.all(|(a, b)| {
                Arc::ptr_eq(&a.declaration, &b.declaration) || is_alike(&a.declaration, &b.declaration)
            })
    }

    /// The whole checkpoint, given that this has only the layers that its own save wrote.
    pub fn stacked_on(&self, parent: Option<&Arc<Self>>) -> Self {
        let mut state = self.clone();
        for (id, saved) in &mut state.variables {
            if let Some(older) = parent.and_then(|parent| parent.variables.get(id)) {
                saved.layers =
                    older.layers.under(&saved.layers, saved.rows().end, saved.declaration.variable.grows());
            }
        }
        state
    }
}

impl Metadata {
    /// What the workspace cannot be recovered without: its history, its base checkpoint, and the first values of later variables.
    pub fn vital_paths(&self) -> impl Iterator<Item = String> {
        let saved = self.base().into_iter().flat_map(|base| base.needed_parts());
        let parts = saved.chain(self.unsaved_parts()).map(|(_, part)| part.path.clone());
        self.history_paths().into_iter().chain(parts)
    }

    /// The path of each file of its history, in order.
    pub fn history_paths(&self) -> Vec<String> {
        let Self { folder, archives, .. } = self;
        let starts = std::iter::once(StepNumber(0)).chain(archives.iter().map(|archive| archive.last));
        starts.zip(archives).map(|(after, &archive)| history_path(folder, after, archive)).collect()
    }

    /// Every part that a kept checkpoint needs, once, with the variable that it is of.
    pub fn needed_parts(&self) -> impl Iterator<Item = (VariableId, &Part)> {
        let mut seen = FxHashSet::default();
        let parts = self.checkpoints_in_pairs().flat_map(|(state, previous)| state.parts_beyond(previous));
        parts.filter(move |(_, part)| seen.insert(part.path.as_str()))
    }

    /// The parts of the first values of the variables that exist.
    pub fn first_value_parts(&self) -> impl Iterator<Item = (VariableId, &Part)> {
        let values = self.catalog.iter().map(|(&id, entry)| (id, &entry.declaration.first_value));
        values.flat_map(|(id, parts)| parts.iter().flatten().map(move |part| (id, part)))
    }

    /// The [`Self::needed_parts`] and then the [`Self::first_value_parts`], some more than once. It reads no path, and so is far quicker.
    pub fn all_parts(&self) -> impl Iterator<Item = (VariableId, &Part)> {
        let parts = self.checkpoints_in_pairs().flat_map(|(state, previous)| state.parts_beyond(previous));
        parts.chain(self.first_value_parts())
    }

    /// The parts of the first values of the variables that the base checkpoint lacks. A rollback would load those.
    pub fn unsaved_parts(&self) -> impl Iterator<Item = (VariableId, &Part)> {
        let unsaved = self.catalog.iter().filter(|(id, _)| !self.is_saved(**id));
        unsaved.flat_map(|(&id, entry)| {
            entry.declaration.first_value.iter().flatten().map(move |part| (id, part))
        })
    }

    /// Whether the base checkpoint has this variable.
    pub fn is_saved(&self, variable: VariableId) -> bool {
        self.base().is_some_and(|base| base.variables.contains_key(&variable))
    }

    /// Each kept checkpoint, with the one before it.
    pub(super) fn checkpoints_in_pairs(&self) -> impl Iterator<Item = (&SavedState, Option<&SavedState>)> {
        let states = || self.checkpoints.iter().map(Arc::as_ref);
        states().zip(std::iter::once(None).chain(states().map(Some)))
    }

    /// What its kept checkpoints and its variables' first values would take in the store, without these checkpoints and the parts that it lacks.
    pub fn store_bytes(&self, without: &[Serial], is_missing: impl Fn(&Part) -> bool) -> u64 {
        let checkpoints =
            self.checkpoints.iter().filter(|it| !without.contains(&it.serial)).cloned().collect();
        Self { checkpoints, catalog: self.catalog.clone(), ..Self::default() }
            .part_set(|_| true)
            .bytes_of(|part| !is_missing(part))
    }

    /// The variable's declaration, if a kept checkpoint needs this part of it or it is among the [`Self::unsaved_parts`].
    pub fn user_of(&self, variable: VariableId, part: &Part) -> Option<&Declaration> {
        // The newest needs most of the parts.
        let mut saved = self.checkpoints.iter().rev().filter_map(|state| state.variables.get(&variable));
        let unsaved = || {
            let declaration = &self.catalog.get(&variable).filter(|_| !self.is_saved(variable))?.declaration;
            declaration
                .first_parts_for(std::slice::from_ref(&part.span))
                .contains(&part)
                .then_some(declaration)
        };
        saved
            .find(|saved| saved.needs(part))
            .map(|saved| &saved.declaration)
            .or_else(unsaved)
            .map(Arc::as_ref)
    }

    /// A checkpoint as it goes in the log. A first value may list a million parts, which every master has already.
    pub fn without_first_values(&self, written: &SavedState) -> SavedState {
        let mut state = written.clone();
        for (id, saved) in &mut state.variables {
            let Declaration { first_value, .. } = &*saved.declaration;
            let is_known = |entry: &Entry| {
                Arc::ptr_eq(&entry.declaration, &saved.declaration)
                    || entry.declaration.first_value == *first_value
            };
            if first_value.is_some() && self.catalog.get(id).is_some_and(is_known) {
                Arc::make_mut(&mut saved.declaration).first_value = None;
            }
        }
        state
    }

    /// Undoes [`Self::without_first_values`].
    fn with_first_values(&self, mut state: SavedState) -> SavedState {
        for (id, saved) in state.variables.iter_mut().filter(|(_, it)| it.declaration.first_value.is_none()) {
            let Some(Entry { declaration, .. }) = self.catalog.get(id) else { continue };
            if declaration.variable == saved.declaration.variable {
                saved.declaration = declaration.clone();
            } else {
                Arc::make_mut(&mut saved.declaration).first_value.clone_from(&declaration.first_value);
            }
        }
        state
    }

    /// What [`Self::manifest_bytes`] would be after this save, if that is over `most_bytes` and more than it is now.
    pub fn excess_after(&self, written: &SavedState, keep: usize, most_bytes: u64) -> Option<u64> {
        let alone = Self { checkpoints: vec![Arc::new(written.clone())], ..Self::default() };
        let before = self.manifest_bytes();
        // Stacking takes far longer than this, which rules out nearly every save.
        if 2 * before + alone.manifest_bytes() <= most_bytes {
            return None;
        }
        let mut after = self.clone();
        after.add_checkpoint(written, keep);
        Some(after.manifest_bytes()).filter(|&bytes| bytes > most_bytes.max(before))
    }

    /// The checkpoint's variables that have been dropped since it was saved, or have had to give up their names.
    pub fn dropped_since<'a>(
        &self,
        checkpoint: &'a SavedState,
    ) -> impl Iterator<Item = (VariableId, &'a SavedVariable)> {
        let variables = checkpoint.variables.iter().map(|(&id, saved)| (id, saved));
        variables.filter(|(id, saved)| {
            self.catalog.get(id).is_none_or(|entry| entry.name() != saved.declaration.variable.name)
        })
    }

    /// The variables that have the names of those of a checkpoint which were replaced. A loss that goes back to it undoes them.
    pub fn replacements_since(&self, checkpoint: &SavedState) -> impl Iterator<Item = VariableId> {
        let replaced = self
            .drops
            .last_of_each()
            .filter(|it| it.was_replaced && checkpoint.variables.contains_key(&it.variable));
        replaced.filter_map(|it| self.variable(&it.name).map(|(id, _)| id).filter(|&id| id != it.variable))
    }

    /// Makes a checkpoint the base. An interim checkpoint lasts only until the next, and pushes no other out.
    pub(super) fn add_checkpoint(&mut self, written: &SavedState, keep: usize) {
        let state = Arc::new(self.with_first_values(written.stacked_on(self.base())));
        for (id, saved) in &state.variables {
            assert!(saved.layers.iter().last().is_none_or(|layer| layer.is_well_formed()), "{saved:?}");
            if let Some(entry) = self.catalog.get_mut(id) {
                entry.saved = saved.version;
            }
        }
        self.base = Some(state.serial);
        self.checkpoints.push(state);
        self.retire_checkpoints(keep);
    }
}
