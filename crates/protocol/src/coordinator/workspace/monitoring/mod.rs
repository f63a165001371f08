//! What can be seen of a workspace: its `vitals`, and `traces` of its steps.

mod traces;
mod vitals;

pub(super) use self::traces::Tracing;
pub(super) use self::vitals::Meter;
