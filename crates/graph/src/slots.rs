//! Tells the slots that a table by key has found from a user's own ids.

use crate::fed_ids::passed_on;
use crate::{Graph, Op, Value};

impl Graph {
    /// For each node, whether its first input has slots from an [`Op::FindKeys`]. Only such ids may be [`stepwise_tensor::NO_ROW`].
    pub fn takers_of_slots(&self) -> Vec<bool> {
        let (mut gives, mut takes) = (Vec::<bool>::new(), Vec::new());
        for node in self.nodes() {
            let has_slots = |value: &Value| value.output == 0 && gives[value.node.index()];
            takes.push(node.inputs.first().is_some_and(has_slots));
            gives.push(match node.op {
                Op::FindKeys(_) => true,
                Op::SumRows { .. } => false,
                _ => passed_on(node).unwrap_or_default().iter().any(has_slots),
            });
        }
        takes
    }
}
