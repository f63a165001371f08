//! The time that tasks spend on each step, as the world sees it. It is kept only where slow processes work in slices.
//!
//! A task's turns count only once they have led to something: they go to the next attempt at a step for which the task sends a
//! value or an outcome. So a task that is busy and gets nowhere has done no work.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use stepwise_protocol::StepKey;

/// When a task was computing.
pub type Turns = Vec<Range<Duration>>;

/// A step between two faults. All attempts at it but one are the system's own waste.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Launched {
    /// The position in the history of the call that submitted it.
    pub call: usize,
    /// How many faults had struck when it was launched.
    pub faults: usize,
}

#[derive(Default)]
pub struct Timesheet {
    /// How many faults have struck.
    pub faults: usize,
    /// What each attempt is an attempt at.
    pub attempts: BTreeMap<StepKey, Launched>,
    /// The turns that have led to something during the current signal.
    pub fruitful: Vec<(StepKey, Turns)>,
}
