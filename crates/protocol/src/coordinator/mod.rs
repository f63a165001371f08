//! The leader's decisions, for one term.

mod io;
mod job;
mod settings;

use std::time::Duration;

pub use io::{ConnectionId, Effect, Input, StoreCall, StoreCallId, StoreOutput};
pub use job::{PlanJob, Planned};
pub use settings::{Leadership, Settings};

use crate::Ledger;

/// How often a coordinator wants an [`Input::Tick`].
pub const TICK: Duration = Duration::from_millis(50);

/// Everything that the leader decides.
///
/// Its driver makes one on winning a term, and drops it, with every connection that it knew and every
/// answer that it still awaited, on losing the term.
#[derive(Debug)]
pub struct Coordinator {}

impl Coordinator {
    /// Starts from a copy of the ledger, taken once every record of earlier terms has been applied. `now` is
    /// the time since any fixed moment, on a monotonic clock.
    pub fn new(_ledger: Ledger, _leadership: Leadership, _settings: Settings, _now: Duration) -> Self {
        Self {}
    }

    /// Takes in one event.
    pub fn handle(&mut self, _now: Duration, _input: Input) {}

    /// What to do now. Call it after handling all the inputs that are at hand, since whatever they changed
    /// goes into one record.
    pub fn effects(&mut self) -> Vec<Effect> {
        Vec::new()
    }
}
