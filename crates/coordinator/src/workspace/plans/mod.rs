//! From a client's graph to programs that are ready on the workers.
//!
//! `compiles` answers the client, and keeps its step as `compiled`. `planning` has it planned and creates its variables,
//! once their `first_values` are in the store. `installs` hands the plan to the machines. `pace` measures it
//! as it runs, and `tuning` replaces it if it was wrong. `variants` gives a sparse step a plan for just the shards that it
//! touches.

mod compiled;
mod compiles;
mod feeds;
mod first_values;
mod installs;
mod pace;
mod placement;
mod planning;
mod readiness;
mod tuning;
mod variants;

pub(super) use self::compiled::{Compiled, Fingerprint};
pub(super) use self::first_values::FirstValues;
pub(super) use self::installs::{Layout, PlanEntry, Plans, Route};
pub(super) use self::planning::await_parameter_tasks;
pub(super) use self::variants::TouchedRows;
