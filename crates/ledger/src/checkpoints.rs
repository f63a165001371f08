//! The checkpoints that a workspace keeps, and the parts that they need.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_protocol::{Part, VariableId};

use super::catalog::{SavedState, SavedVariable};
use super::workspace::Metadata;

impl SavedVariable {
    /// All of its rows.
    pub fn rows(&self) -> Range<usize> {
        0..self.declaration.variable.sharding().rows
    }

    /// The parts that loading these rows reads, those of the variable's first value among them.
    pub fn parts_for(&self, rows: Range<usize>) -> Vec<&Part> {
        let composition = self.layers.composition(rows);
        let mut parts = self.declaration.first_parts_for(&composition.implicit());
        parts.extend(composition.parts);
        parts
    }

    /// Parts that it needs, among them all that `older` does not. If it builds on that, only its newer layers are walked,
    /// since a part that is dead under some layers stays dead under more.
    fn parts_beyond(&self, older: Option<&Self>) -> Vec<&Part> {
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

    /// The whole checkpoint, given that this has only the layers that its own save wrote.
    pub fn stacked_on(&self, parent: Option<&Arc<Self>>) -> Self {
        let mut state = self.clone();
        for (id, saved) in &mut state.variables {
            if let Some(older) = parent.and_then(|parent| parent.variables.get(id)) {
                saved.layers = older.layers.under(&saved.layers, saved.rows().end);
            }
        }
        state
    }
}

impl Metadata {
    /// Every part that a kept checkpoint needs, once, with the variable that it is of.
    pub fn needed_parts(&self) -> impl Iterator<Item = (VariableId, &Part)> {
        let mut seen = FxHashSet::default();
        let previous = std::iter::once(None).chain(self.checkpoints.iter().map(Some));
        let parts = self.checkpoints.iter().zip(previous).flat_map(|(state, previous)| {
            state.variables.iter().flat_map(move |(&id, saved)| {
                let older = previous.and_then(|previous| previous.variables.get(&id));
                saved.parts_beyond(older).into_iter().map(move |part| (id, part))
            })
        });
        parts.filter(move |(_, part)| seen.insert(part.path.as_str()))
    }

    /// What its kept checkpoints and its variables' first values take in the store.
    pub fn store_bytes(&self) -> u64 {
        let first_values = self.catalog.values().filter_map(|entry| entry.declaration.first_value.as_deref());
        let parts = self.needed_parts().map(|(_, part)| part);
        let mut seen = FxHashSet::default();
        let distinct = parts.chain(first_values.flatten()).filter(|part| seen.insert(part.path.as_str()));
        distinct.map(|part| part.bytes).fold(0, u64::saturating_add)
    }

    /// The variable as a kept checkpoint has it, if that needs this part of it.
    pub fn user_of(&self, variable: VariableId, part: &Part) -> Option<&SavedVariable> {
        let mut saved = self.checkpoints.iter().filter_map(|state| state.variables.get(&variable));
        saved.find(|saved| saved.parts_for(part.span.clone()).contains(&part))
    }

    /// Makes a checkpoint the base. An interim checkpoint lasts only until the next, and pushes no other out.
    pub(super) fn add_checkpoint(&mut self, written: &SavedState, keep: usize) {
        let state = Arc::new(written.stacked_on(self.base()));
        for (id, saved) in &state.variables {
            assert!(saved.layers.iter().last().is_none_or(|layer| layer.is_well_formed()), "{saved:?}");
            if let Some(entry) = self.catalog.get_mut(id) {
                entry.saved = saved.version;
            }
        }
        self.base = Some(state.serial);
        self.checkpoints.retain(|older| !older.is_interim);
        let keep = keep.max(1) + usize::from(state.is_interim);
        self.checkpoints.push(state);
        self.checkpoints.drain(..self.checkpoints.len().saturating_sub(keep));
    }
}
