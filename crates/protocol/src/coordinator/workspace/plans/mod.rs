//! From a client's graph to programs that are ready on the workers.
//!
//! `compiles` answers the client, and keeps its step as `compiled`. `planning` has it planned and creates its variables,
//! whose large first values go by way of `initializers`. `installs` hands the plan to the machines. `pace` measures it
//! as it runs, and `tuning` replaces it if it was wrong.

mod compiled;
mod compiles;
mod initializers;
mod installs;
mod pace;
mod planning;
mod readiness;
mod shunning;
mod tuning;

pub(super) use self::compiled::{Compiled, Fingerprint};
pub(super) use self::initializers::Uploads;
pub(super) use self::installs::{Layout, PlanEntry, Plans, Route};
pub(super) use self::planning::await_parameter_tasks;
