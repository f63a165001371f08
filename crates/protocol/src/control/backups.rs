//! What agents tell the leader of parts that have several hosts.

use serde::{Deserialize, Serialize};
use stepwise_program::MachineId;

use crate::StepKey;

/// Two runs of one part have sent different bits. One of the machines is faulty, and the step may have committed with either's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disagreement {
    /// The attempt.
    pub key: StepKey,
    /// The part.
    pub part: MachineId,
    /// The hosts that ran it. The step went on with what the first had sent.
    pub machines: [MachineId; 2],
}

/// What one agent has seen of a part since its last report. Those of all the agents add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The part, which has a backup.
    pub part: MachineId,
    /// The steps that its first backup has heard of.
    pub steps: u64,
    /// The steps that its backups have begun to run.
    pub repeated: u64,
    /// The receives that it has filled.
    pub transfers: u64,
    /// Those of them for which a backup was quicker than the part's own machine.
    pub from_backups: u64,
}
