//! Which of a checkpoint's variables an export has.

use stepwise_graph::Variable;
use stepwise_ledger::catalog::{SavedState, SavedVariable};
use stepwise_tensor::DType;
use wildmatch::WildMatch;

use crate::{Result, StoreError};

/// A choice of variables.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// Names, in which `*` and `?` are wildcards. With none, every variable is chosen.
    pub patterns: Vec<String>,
    /// Whether to leave out what only training needs.
    pub weights_only: bool,
}

impl Selection {
    /// The chosen ones among a checkpoint's variables, in the order that they were created.
    pub fn of<'a>(&self, state: &'a SavedState) -> Vec<&'a SavedVariable> {
        let patterns: Vec<_> = self.patterns.iter().map(|pattern| WildMatch::new(pattern)).collect();
        let is_chosen = |Variable { name, .. }: &Variable| {
            (patterns.is_empty() || patterns.iter().any(|pattern| pattern.matches(name)))
                && !(self.weights_only && is_only_for_training(state, name))
        };
        state.variables.values().filter(|saved| is_chosen(&saved.declaration.variable)).collect()
    }

    /// Refuses a pattern that chooses nothing.
    pub fn check(&self, state: &SavedState) -> Result<()> {
        let chosen = self.of(state);
        let is_vain = |pattern: &&String| {
            let pattern = WildMatch::new(pattern);
            !chosen.iter().any(|saved| pattern.matches(&saved.declaration.variable.name))
        };
        let Some(pattern) = self.patterns.iter().find(is_vain) else { return Ok(()) };
        let kind = if self.weights_only { "weight" } else { "variable" };
        Err(StoreError::Invalid(format!("the checkpoint has no {kind} '{pattern}'")))
    }
}

/// State is named `VARIABLE/...` after the variable that it belongs to, and a dataset's variables are beside its `position`. Of all
/// that, a server needs only a keyed table's keys.
fn is_only_for_training(state: &SavedState, name: &str) -> bool {
    let is_dataset = |owner: &str| {
        let position = state.variable(&format!("{owner}/position")).map(|it| &it.declaration.variable);
        position.is_some_and(|it| it.shape.is_empty() && it.dtype == DType::I64)
    };
    match name.rsplit_once('/') {
        _ if name.ends_with("random_counter") => true,
        Some((owner, last)) => last != "keys" && state.variable(owner).is_some() || is_dataset(owner),
        None => false,
    }
}
