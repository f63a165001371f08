//! What a search for a plan decided, so that the plan can be repaired after a fault without another search.

use serde::{Deserialize, Serialize};
use stepwise_graph::NodeId;
use stepwise_program::{ExchangeForm, Homes, TaskId};

use crate::Forecast;

/// The decisions behind a plan. It is far smaller than the plan, and only advice: any precedent gives a correct plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    pub(crate) homes: Vec<Homes>,
    /// The task of each replica, for the first node of each set of nodes that share them.
    pub(crate) spreads: Vec<(NodeId, Vec<TaskId>)>,
    /// For each node that needs one task.
    pub(crate) tasks: Vec<Option<TaskId>>,
    pub(crate) choices: Choices,
    pub(crate) seconds: f64,
}

/// The choices, other than placement, that are made by comparing forecasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Choices {
    pub form: ExchangeForm,
    /// Whether there are relays wherever there can be, and not only where they are needed.
    #[serde(default)]
    pub prefers_relays: bool,
}

impl Precedent {
    /// Where these nodes' replicas were.
    pub(crate) fn spread_of(&self, nodes: &[NodeId]) -> Option<&[TaskId]> {
        let first = nodes.iter().min()?;
        self.spreads.iter().find(|(id, _)| id == first).map(|(_, spread)| &spread[..])
    }

    /// The old forecast, which stands in for a repaired plan's until that has been measured.
    pub(crate) fn forecast(&self) -> Forecast {
        let time = crate::wording::time(self.seconds);
        let text = format!("Predicted cost: {time} a step, as for the plan that this one was repaired from.");
        Forecast { seconds: self.seconds, lateness: 0.0, utilization: Vec::new(), text }
    }
}
