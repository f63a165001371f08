//! Who can show that a log lacks steps: an agent, or the store if the workspace was at rest.

use serde::{Deserialize, Serialize};
use stepwise_program::MachineId;
use stepwise_protocol::Incarnation;

use crate::manifest::Serial;

/// One life of an agent, whose memory no old disk can undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Witness {
    /// The agent's machine.
    pub machine: MachineId,
    /// Which start of the agent it is. A later one remembers nothing.
    pub incarnation: Incarnation,
}

/// Whether steps could commit without the store's showing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// No: the next step will wait for a manifest.
    Resting,
    /// A step is waiting for one newer than this.
    Waking(Serial),
    /// Yes: steps commit without waiting for the store.
    Busy,
}
