//! Drops variables, and brings them back in a rollback.
//!
//! Rule: a fault undoes only the drops that came after a step which it undoes. That step may need the variable when it is run
//! again, whereas the steps after an earlier drop would run again on a variable that they never had.
//!
//! A variable that gives way to a grown copy of itself is recorded as a drop too, but nobody wanted it gone. So that never stands
//! through a loss: the variable has the size that it has in the checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_graph::limits::MAX_NAME_BYTES;
use stepwise_protocol::{StepNumber, VariableId, Version};

use crate::catalog::{Entry, SavedVariable};
use crate::history::History;
use crate::metadata::{LossEntry, Metadata};
use crate::saving::Saving;
use crate::variable_drops::VariableDrop;

impl Metadata {
    /// The base checkpoint's dropped variables that a fault would bring back.
    pub fn undoable_drops(&self) -> Vec<(VariableId, &SavedVariable)> {
        let Some(base) = self.base() else { return Vec::new() };
        let standing = self.drops.standing(base);
        self.dropped_since(base).filter(|(id, _)| !standing.contains(id)).collect()
    }

    pub(crate) fn drop_variable(&mut self, variable: VariableId, was_used: bool, was_replaced: bool) {
        let Some(entry) = self.catalog.get(&variable) else { return };
        let drop =
            VariableDrop { variable, name: entry.name().into(), after: self.head, was_used, was_replaced };
        let base = self.base().cloned();
        self.drops.remember(drop, base.as_deref());
        self.catalog.remove(&variable);
    }

    /// Undoes the drops that go with a loss, and names them in it. The base checkpoint must be the one that it goes back to.
    ///
    /// A variable of that checkpoint comes back. Any other is made afresh by the first step that names it, so its name is only freed.
    pub(crate) fn undo_drops(
        &mut self,
        loss: &mut LossEntry,
        history: &History,
        saving: &Saving,
        is_restore: bool,
        version: Version,
    ) {
        saving.lost_replacements(self).iter().for_each(|id| self.catalog.remove(id));
        let saved = match self.base() {
            Some(base) if is_restore => self.dropped_since(base).collect(),
            _ => self.undoable_drops(),
        };
        let returning: Vec<_> = saved.iter().map(|&(id, it)| (id, Entry::returning(it, version))).collect();
        for (id, entry) in returning {
            // Whoever asks for a checkpoint's variable asks for it in place of its successor.
            if !is_restore {
                self.free_name(entry.name(), saving, loss);
            }
            loss.undone_drops.push(entry.name().into());
            self.catalog.insert(id, entry);
        }
        // A loss that is not exact cannot list the later steps, even if a save that never ended has put some of them in the store.
        let last_listed =
            if loss.exact { StepNumber(u64::MAX) } else { self.last_named_step().max(loss.from) };
        for name in self.names_of_unsaved_drops(loss, history, last_listed) {
            self.free_name(&name, saving, loss);
            loss.undone_drops.push(name.to_string());
        }
        if self.drops.forgotten > loss.to {
            loss.reason += "; there were too many drops to name all that it undid";
        }
        self.drops.kept.retain(|it| it.after <= last_listed);
    }

    /// The names under which an undone step may have used a variable that has been dropped, and that the checkpoint does not replace.
    fn names_of_unsaved_drops(
        &self,
        loss: &LossEntry,
        history: &History,
        last_listed: StepNumber,
    ) -> BTreeSet<Arc<str>> {
        let undone: Vec<_> = history.undone_numbers(loss.from, loss.to).collect();
        let is_undone = |step @ StepNumber(number)| {
            let span = undone.get(undone.partition_point(|span| span.end <= number));
            span.is_some_and(|span| span.contains(&number)) || step > last_listed
        };
        let is_gone = |drop: &VariableDrop| {
            self.variable(&drop.name).is_none_or(|(id, _)| id > drop.variable && !self.is_saved(id))
        };
        let drops = self.drops.kept.iter().filter(|it| it.was_used && is_undone(it.after) && is_gone(it));
        drops.map(|it| it.name.clone()).collect()
    }

    /// Takes away the variable that has this name, if any has.
    ///
    /// Rule: a first value that was imported or uploaded may have no other copy, so its variable stays under another name. It goes
    /// only if a restore could bring it back, or if a checkpoint has it and the store has lost that value anyway.
    fn free_name(&mut self, name: &str, saving: &Saving, loss: &mut LossEntry) {
        let Some((id, mut entry)) = self.variable(name).map(|(id, entry)| (id, entry.clone())) else {
            return;
        };
        self.catalog.remove(&id);
        let Some(parts) = &entry.declaration.first_value else { return };
        let is_lost = parts.iter().any(|part| saving.damaged().contains_key(&part.path));
        let mut checkpoints = self.checkpoints.iter().filter(|state| state.variables.contains_key(&id));
        if !checkpoints.any(|state| is_lost || !state.is_interim && saving.damage_in(state).is_none()) {
            let mut names = (1u64..).map(|number| replaced_name(name, number));
            // A step that is run again may use the name of any variable that has been dropped.
            let was_dropped = |new: &str| new == name || self.drops.kept.iter().any(|it| *it.name == *new);
            let new =
                names.find(|it| self.variable(it).is_none() && !was_dropped(it)).expect("some name is free");
            loss.reason += &format!("; the later '{name}' is kept as '{new}'");
            Arc::make_mut(&mut entry.declaration).variable.name = new;
            self.catalog.insert(id, entry);
        }
    }
}

/// Rule: it is no longer than any other name, or the manifest could not be read back.
fn replaced_name(name: &str, number: u64) -> String {
    let ending = format!(".replaced-{number}");
    format!("{}{ending}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - ending.len())])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::variable_drops::KEPT_BYTES;

    #[test]
    fn a_loss_says_so_if_it_reaches_back_to_drops_that_have_been_forgotten() {
        let mut metadata = Metadata::default();
        for number in 1..=1000 {
            let name = format!("{number:01000}").into();
            let (variable, after) = (VariableId(number), StepNumber(number.into()));
            metadata
                .drops
                .remember(VariableDrop { variable, name, after, was_used: true, was_replaced: false }, None);
        }
        assert!(metadata.drops.bytes() <= KEPT_BYTES);
        for (to, is_told) in [(900, false), (100, true)] {
            let (generation, reason, undone_drops) = Default::default();
            let (from, to) = (StepNumber(1000), StepNumber(to));
            let mut loss =
                LossEntry { generation, from, to, exact: true, reason, undone_drops, hides_write: false };
            metadata.undo_drops(
                &mut loss,
                &History::default(),
                &Saving::default(),
                false,
                Version::default(),
            );
            assert_eq!(loss.reason.contains("too many drops"), is_told);
        }
    }
}
