//! Calls to the planner, which run on other threads than the coordinator's.
//!
//! A `job` carries all that one call needs. It plans a sparse step on `subsets` of the shards, and refuses a plan that
//! exceeds the `plan_limits`.

pub mod job;
pub mod plan_limits;
pub mod search;
mod subsets;

/// A hash of all that a client sent to compile a step. Sessions that send the same share a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(pub u128);
