//! What the other workspaces need to know of a step that runs alone because it was refused memory.

use std::time::Duration;

use stepwise_program::TaskId;

use crate::outbox::Caller;

/// One step's right to run alone.
#[derive(Debug)]
pub struct LoneTurn {
    pub caller: Caller,
    pub tasks: Vec<TaskId>,
    pub launch_at: Duration,
    pub ends_at: Duration,
}
