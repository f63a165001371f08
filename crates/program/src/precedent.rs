//! What a search for a plan decided, so that the plan can be repaired after a fault without another search.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stepwise_graph::NodeId;

use crate::{Backup, Cover, ExchangeForm, Homes, MachineId, OwnersOn, TaskId};

/// The decisions behind a plan. It is far smaller than the plan, and only advice: any precedent gives a correct plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    /// Those of each variable.
    pub homes: Vec<Homes>,
    /// The task of each replica, for the first node of each set of nodes that share them.
    pub spreads: Vec<(NodeId, Vec<TaskId>)>,
    /// For each node that needs one task.
    pub tasks: Vec<Option<TaskId>>,
    /// The rest of what was decided.
    pub choices: Choices,
    /// The forecast for a step.
    pub seconds: f64,
    /// The host that repeated each part.
    #[serde(default)]
    pub backups: Vec<Backup>,
    /// Its relays and owners.
    #[serde(default)]
    pub hubs: BTreeSet<Hub>,
}

/// A machine at which parts of an exchange meet. Moving one takes a link to each of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hub {
    /// Where it is.
    pub machine: MachineId,
    /// How many ends the exchange has, which tells it from the plan's others.
    pub ends: u32,
    /// Whether it is one of those, or else a relay.
    pub is_end: bool,
    /// The first of the replicas that meet there, and the one after the last.
    pub replicas: [u32; 2],
    /// The first of the ends that it leads to.
    pub stripe: u32,
}

/// The choices, other than placement, that are made by comparing forecasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Choices {
    /// How replicas get variables and give back gradients.
    pub form: ExchangeForm,
    /// Whether there are relays wherever there can be, and not only where they are needed.
    #[serde(default)]
    pub prefers_relays: bool,
    /// Whether only dense variables have owners, though the form would give them to tables' rows too.
    #[serde(default)]
    pub leaves_rows: bool,
    /// How many times the usual number of owners is divided by the square root of two. It is negative for more than are usual.
    #[serde(default)]
    pub thinning: i8,
    /// The number of owners, if the client has fixed it.
    #[serde(default)]
    pub owners: Option<u32>,
    /// Where they are.
    #[serde(default)]
    pub owners_on: OwnersOn,
    /// What repeats the work of a machine that is late.
    #[serde(default)]
    pub cover: Cover,
}

impl From<ExchangeForm> for Choices {
    fn from(form: ExchangeForm) -> Self {
        Self {
            form,
            prefers_relays: false,
            leaves_rows: false,
            thinning: 0,
            owners: None,
            owners_on: OwnersOn::Replicas,
            cover: Cover::None,
        }
    }
}

impl Precedent {
    /// Where these nodes' replicas were.
    pub fn spread_of(&self, nodes: &[NodeId]) -> Option<&[TaskId]> {
        let first = nodes.iter().min()?;
        self.spreads.iter().find(|(id, _)| id == first).map(|(_, spread)| &spread[..])
    }
}
