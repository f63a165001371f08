//! What the log knows of each machine.

use serde::{Deserialize, Serialize};
use stepwise_program::TaskSpec;

use crate::agents::Agents;

/// A machine that has joined at some time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineEntry {
    /// The name that its agent was started with.
    pub name: String,
    /// By task index.
    pub tasks: Vec<TaskSpec>,
    /// Whether it is kept in reserve, for when other machines fail.
    pub spare: bool,
    /// The operator's label for the machines that may fail together with it.
    pub zone: String,
    /// Whether an operator wants all shards and work moved off it.
    pub draining: bool,
    /// Whether a new leader should expect it.
    pub presence: Presence,
    /// The lives of the agents that have come under its name.
    pub agents: Agents,
}

/// Whether a new leader should expect a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// It was connected when the log last heard of it.
    Present,
    /// It has been lost, and may come back.
    Away,
    /// Its name now belongs to a machine with other tasks.
    Retired,
    /// It has been away for so long, with no shard, that nothing counts on it. It keeps its id, should it come back after all.
    Forgotten,
}
