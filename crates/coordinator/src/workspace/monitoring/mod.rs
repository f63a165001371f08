//! What can be seen of a workspace: its `vitals`, its `slow_steps`, and `traces` of its next steps.

mod outcomes;
mod slow_steps;
mod traces;
mod vitals;

pub(super) use self::slow_steps::{SlowSteps, StepTimes};
pub(super) use self::traces::Tracing;
pub(super) use self::vitals::Meter;
