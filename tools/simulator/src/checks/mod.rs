//! The verdict. All but `leftovers`, `copies`, `deltas` and `places` judge by what clients asked and were told.
//!
//! A lost log can leave steps that no client saw. Only then is the log itself asked, and only for their order. `causes` also
//! knows what each fault struck, where the shards were, and when each rollback was made.

mod allowances;
mod atomic;
pub mod bounded;
mod causes;
pub mod copies;
pub mod deltas;
mod disagreements;
mod errors;
mod evidence;
mod forks;
mod imports;
pub mod leftovers;
mod listings;
mod losses;
mod names;
mod once;
mod order;
pub mod places;
mod saved;
mod serial;
mod tree;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use stepwise_ledger::Branch;
use stepwise_protocol::client::{Error, Reply};

pub use self::causes::Causes;
pub use self::disagreements::is_disagreement;
use self::evidence::Evidence;
pub use self::forks::FORKER;
pub use self::saved::count_fallbacks;
use crate::history::{Ask, Call};
use crate::programs::Workspace;

type Verdict = Result<(), Violation>;

const CHECKS: [fn(&Evidence) -> Verdict; 13] = [
    once::check,
    losses::check,
    listings::check,
    saved::check,
    names::check,
    serial::check,
    atomic::check,
    order::check,
    errors::check,
    disagreements::check,
    allowances::check,
    forks::check,
    imports::check,
];

/// A promise that was broken.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Violation {
    /// Which.
    pub promise: &'static str,
    /// What showed it.
    pub detail: String,
}

impl Violation {
    pub(crate) fn new(promise: &'static str, detail: impl Into<String>) -> Self {
        Self { promise, detail: detail.into() }
    }

    pub(crate) fn from_panic(panic: &(dyn std::any::Any + Send)) -> Self {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Self::new("no panic", text.unwrap_or("something panicked"))
    }
}

impl std::fmt::Display for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}: {}", self.promise, self.detail)
    }
}

macro_rules! require {
    ($condition:expr, $promise:literal, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::Violation::new($promise, format!($($detail)+)));
        }
    };
}
use require;

/// Judges one workspace, which has been audited.
pub fn check(
    workspace: &Workspace,
    history: &[Call],
    causes: &Causes,
    erased: &[Range<Duration>],
    branches: &BTreeSet<Branch>,
    has_resumed: bool,
) -> Verdict {
    let evidence = Evidence::gather(workspace, history, causes, erased, branches, has_resumed)?;
    CHECKS.iter().try_for_each(|check| check(&evidence))
}

pub fn count_steps(history: &[Call]) -> u64 {
    let steps = history.iter().filter_map(|call| Some((&call.workspace, call.step()?)));
    steps.collect::<BTreeSet<_>>().len() as u64
}

pub fn count_reshards(history: &[Call]) -> u64 {
    history.iter().filter(|call| matches!(call.ask, Ask::Reshard(_)) && call.reply().is_some()).count() as u64
}

pub fn count_rollbacks(history: &[Call]) -> u64 {
    let mut rollbacks = BTreeSet::new();
    for call in history {
        if let Some(Ok(Reply::Losses(losses)) | Err(Error::StepsLost(losses))) = &call.outcome {
            rollbacks.extend(losses.iter().map(|loss| (&call.workspace, loss.generation)));
        }
    }
    rollbacks.len() as u64
}
