//! A workspace's parts, in the lists that hold them. It may have millions, so nothing here copies or hashes a path for each.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_protocol::{Part, VariableId};

use crate::catalog::{Declaration, SavedState, SavedVariable};

use crate::layers::Layer;
use crate::metadata::Metadata;

/// Parts that were written together, and never change.
#[derive(Clone, Debug, PartialEq)]
pub enum PartList {
    /// Those of a variable's first value.
    FirstValue(Arc<Declaration>),
    /// Those that one save wrote of one variable.
    Layer(Arc<Layer>),
}

/// Tells a list from any other: the path of its first part, and its length. Those of layers are in the order of their saves.
pub(crate) type ListKey = (String, usize);

pub(crate) fn key_of(parts: &[Part]) -> ListKey {
    (parts.first().map(|part| part.path.clone()).unwrap_or_default(), parts.len())
}

/// Some parts, as a mark for each in its list.
#[derive(Debug, Default)]
pub struct PartSet(BTreeMap<ListKey, (VariableId, PartList, Vec<bool>)>);

impl PartList {
    /// Its parts, whether or not they are still needed.
    pub fn parts(&self) -> &[Part] {
        match self {
            Self::FirstValue(declaration) => declaration.first_value.as_deref().unwrap_or_default(),
            Self::Layer(layer) => &layer.parts,
        }
    }
}

impl SavedVariable {
    /// In the order in which they are laid.
    fn part_lists(&self) -> impl Iterator<Item = PartList> {
        let layers = self.layers.iter().cloned().map(PartList::Layer);
        [PartList::FirstValue(self.declaration.clone())].into_iter().chain(layers)
    }
}

impl Metadata {
    /// Every list that has any parts.
    pub fn part_lists(&self) -> impl Iterator<Item = PartList> {
        let first_values = self.catalog.values().map(|entry| PartList::FirstValue(entry.declaration.clone()));
        let saved = self.checkpoints.iter().flat_map(|state| state.variables.values());
        let (lists, mut seen) =
            (first_values.chain(saved.flat_map(SavedVariable::part_lists)), FxHashSet::default());
        lists.filter(move |list| !list.parts().is_empty() && seen.insert(list.parts().as_ptr().addr()))
    }

    /// How many parts it names. Some of them may not be needed.
    pub fn part_count(&self) -> usize {
        self.part_lists().map(|list| list.parts().len()).sum()
    }

    /// The [`Self::needed_parts`], and the first values of the chosen variables in the catalog.
    pub fn part_set(&self, has_first_value_of: impl Fn(VariableId) -> bool) -> PartSet {
        let mut set = PartSet::default();
        for (state, previous) in self.checkpoints_in_pairs() {
            for (&id, saved) in &state.variables {
                let parts = saved.parts_beyond(previous.and_then(|previous| previous.variables.get(&id)));
                set.mark(id, saved, parts);
            }
        }
        for (&id, entry) in self.catalog.iter().filter(|(id, _)| has_first_value_of(**id)) {
            set.marks_of(id, &PartList::FirstValue(entry.declaration.clone())).fill(true);
        }
        set
    }
}

impl SavedState {
    /// The parts that a restore of it needs.
    pub fn part_set(&self) -> PartSet {
        let mut set = PartSet::default();
        self.variables.iter().for_each(|(&id, saved)| set.mark(id, saved, saved.parts_beyond(None)));
        set
    }
}

impl PartSet {
    fn mark(&mut self, id: VariableId, saved: &SavedVariable, parts: Vec<&Part>) {
        let mut parts = parts.into_iter().peekable();
        for list in saved.part_lists() {
            let all = list.parts();
            if parts.peek().is_some_and(|part| all.element_offset(part).is_some()) {
                let marks = self.marks_of(id, &list);
                while let Some(position) = parts.peek().and_then(|part| all.element_offset(part)) {
                    marks[position] = true;
                    parts.next();
                }
            }
        }
        assert!(parts.next().is_none(), "parts come in the order of their lists");
    }

    fn marks_of(&mut self, id: VariableId, list: &PartList) -> &mut [bool] {
        let unmarked = || (id, list.clone(), vec![false; list.parts().len()]);
        &mut self.0.entry(key_of(list.parts())).or_insert_with(unmarked).2
    }

    /// The size of its parts.
    pub fn bytes(&self) -> u64 {
        self.bytes_of(|_| true)
    }

    /// The size of those of its parts that count.
    pub fn bytes_of(&self, counts: impl Fn(&Part) -> bool) -> u64 {
        let parts = self.0.values().flat_map(|(_, list, marks)| list.parts().iter().zip(marks));
        parts
            .map(|(part, &is_marked)| part.bytes * u64::from(is_marked && counts(part)))
            .fold(0, u64::saturating_add)
    }

    /// Takes out one of its newest parts.
    pub fn pop(&mut self) -> Option<(VariableId, Part)> {
        loop {
            let mut last = self.0.last_entry()?;
            let (id, list, marks) = last.get_mut();
            if let Some(position) = marks.iter().rposition(|&is_marked| is_marked) {
                marks.truncate(position);
                return Some((*id, list.parts()[position].clone()));
            }
            last.remove();
        }
    }

    /// Drops the parts that are not in the other set.
    pub fn keep_only(&mut self, other: &Self) {
        self.0.retain(|key, (_, _, marks)| {
            let Some((_, _, others)) = other.0.get(key) else { return false };
            marks.iter_mut().zip(others).for_each(|(mark, other)| *mark &= other);
            true
        });
    }
}
