//! The drops of a workspace's variables, each with the step that it followed.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::{StepNumber, VariableId};

use crate::catalog::SavedState;

/// The oldest drops of a workspace's variables are forgotten once the rest take this much, which is several thousand of them.
pub(crate) const KEPT_BYTES: usize = 256 << 10;

/// The drops that a rollback may have to judge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VariableDrops {
    /// Oldest first. They outlast rollbacks and checkpoints, since a restore or a backup can bring any step back.
    pub(crate) kept: VecDeque<VariableDrop>,
    /// The highest step that a forgotten drop followed, if any step had used its variable.
    pub(crate) forgotten: StepNumber,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VariableDrop {
    pub variable: VariableId,
    pub name: Arc<str>,
    /// The last step that stood then.
    pub after: StepNumber,
    /// Whether any step may have read or written it.
    pub was_used: bool,
    /// Whether a copy of it took its name.
    #[serde(default)]
    pub was_replaced: bool,
}

impl VariableDrop {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.name.len()
    }

    /// Whether the checkpoint has the variable, and it was dropped for good with no step between the two.
    fn directly_follows(&self, checkpoint: &SavedState) -> bool {
        !self.was_replaced
            && self.after == checkpoint.step
            && checkpoint.variables.contains_key(&self.variable)
    }
}

impl VariableDrops {
    /// What they take in the ledger.
    pub fn bytes(&self) -> usize {
        self.kept.iter().map(VariableDrop::bytes).sum()
    }

    /// The variables whose last drop directly followed this checkpoint.
    pub(crate) fn standing(&self, checkpoint: &SavedState) -> BTreeSet<VariableId> {
        self.last_of_each().filter(|it| it.directly_follows(checkpoint)).map(|it| it.variable).collect()
    }

    pub(crate) fn last_of_each(&self) -> impl Iterator<Item = &VariableDrop> {
        let mut seen = BTreeSet::new();
        self.kept.iter().rev().filter(move |it| seen.insert(it.variable))
    }

    /// Those that directly follow the `base` checkpoint are never forgotten. It has only so many variables.
    pub(crate) fn remember(&mut self, drop: VariableDrop, base: Option<&SavedState>) {
        let stands = |it: &VariableDrop| base.is_some_and(|base| it.directly_follows(base));
        if !drop.was_used && !stands(&drop) {
            return;
        }
        self.kept.retain(|it| (it.variable, it.after) != (drop.variable, drop.after));
        self.kept.push_back(drop);
        let mut excess = self.bytes().saturating_sub(KEPT_BYTES);
        self.kept.retain(|it| {
            let is_kept = excess == 0 || stands(it);
            if !is_kept {
                excess = excess.saturating_sub(it.bytes());
                self.forgotten = self.forgotten.max(if it.was_used { it.after } else { StepNumber(0) });
            }
            is_kept
        });
    }
}
