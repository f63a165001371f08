//! Which of a checkpoint's variables an export has.

use stepwise_graph::{Role, Variable};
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
        let is_named =
            |name: &str| patterns.is_empty() || patterns.iter().any(|pattern| pattern.matches(name));
        let is_chosen = |variable: &Variable| {
            (is_named(&variable.name) || table_indexed_by(state, variable).is_some_and(is_named))
                && !variable.name.starts_with(STAND_IN)
                && !(self.weights_only && is_only_for_training(state, variable))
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

/// The name of the table by key whose index this is. Its rows mean nothing without that.
fn table_indexed_by<'a>(state: &SavedState, index: &'a Variable) -> Option<&'a str> {
    let name = index.name.strip_suffix("/keys")?;
    let shapes = (&index.shape[..], &state.variable(name)?.declaration.variable.shape[..]);
    (index.dtype == DType::I64 && matches!(shapes, (&[buckets, ways], &[rows, _]) if buckets * ways == rows))
        .then_some(name)
}

/// How the name of a grown copy begins, until it has replaced its table. A program that is killed meanwhile leaves one behind.
const STAND_IN: &str = "~growing-";
/// The last parts of the names that the package's optimizers give their state for a variable `NAME`, and of its other records about that.
const STATE: [&str; 7] =
    ["momentum", "adagrad", "row_adagrad", "adam_m", "adam_v", "adam_steps", "has_changed"];
/// What a table by key has beside its `keys`, and needs only to admit and evict them.
const KEY_UPKEEP: [&str; 6] = ["used", "sightings", "step", "admitted", "evicted", "refused"];

fn is_only_for_training(state: &SavedState, variable: &Variable) -> bool {
    match variable.role {
        Role::Weight => false,
        Role::State | Role::Sparse => true,
        Role::Unknown => looks_like_state(state, variable),
    }
}

/// A variable from before store format 6 has no role. So this knows the very names, types and shapes that the package made until then,
/// and takes anything else for a weight: to export too much does no harm. No name need ever be added.
fn looks_like_state(state: &SavedState, variable: &Variable) -> bool {
    let find = |name: &str| state.variable(name).map(|it| &it.declaration.variable);
    let is_count = |it: &Variable| it.dtype == DType::I64 && it.shape.is_empty();
    let Some((owner, last)) = variable.name.rsplit_once('/') else {
        return variable.name.ends_with("random_counter") && is_count(variable);
    };
    let beside = |last: &str| find(&format!("{owner}/{last}"));
    let is_keyed =
        || beside("keys").is_some() && KEY_UPKEEP[2..].iter().all(|it| beside(it).is_some_and(is_count));
    let is_dataset = || beside("position").is_some_and(is_count) && beside("order").is_some();
    let is_page = last.strip_prefix("files").is_some_and(|number| number.parse::<u32>().is_ok());
    let has_its_rows =
        |it: &Variable| variable.shape.is_empty() || it.shape.first() == variable.shape.first();
    if last == "hashed" {
        find(owner).is_some() && variable.dtype == DType::I64 && variable.shape.last() == Some(&3)
    } else if STATE.contains(&last) {
        find(owner).is_some_and(has_its_rows)
    } else if KEY_UPKEEP.contains(&last) {
        is_keyed()
    } else if ["position", "order", "chosen"].contains(&last) || is_page {
        variable.dtype == DType::I64 && is_dataset()
    } else {
        last.ends_with("random_counter") && is_count(variable)
    }
}
