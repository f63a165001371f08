//! How much longer everyone waits in a large cluster.

use serde::{Deserialize, Serialize};

/// The factor by which heartbeats and pings are spaced out.
///
/// It keeps the leader's load level as machines are added. It also allows for a large cluster's worst delay
/// being longer than a small one's, since a false alarm there costs a thousand machines a new plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slack(u32);

impl Slack {
    /// That of a small cluster.
    pub const NONE: Self = Self(1);
    /// Two heartbeats a second from this many are the most that a leader is asked to hear.
    const MACHINES: usize = 400;
    /// With more, a fault could go unnoticed for so long that it passed for honest work.
    const MOST: usize = 3;

    /// For a cluster of this many machines.
    pub fn of(machines: usize) -> Self {
        Self(machines.div_ceil(Self::MACHINES).clamp(1, Self::MOST) as u32)
    }

    /// What periods are multiplied by, and the patience of agents with each other.
    pub fn factor(self) -> u32 {
        self.0
    }

    /// The patience of the leader and an agent with each other. It grows less, so that a machine which has died
    /// is given up before its peers can say that they are cut off from it.
    pub fn patience<T>(self, usual: T) -> T
    where
        T: std::ops::Mul<u32, Output = T> + std::ops::Div<u32, Output = T>,
    {
        usual * (self.0 + 1) / 2
    }
}

impl Default for Slack {
    fn default() -> Self {
        Self::NONE
    }
}
