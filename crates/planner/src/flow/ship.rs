//! Ships activations where they are smaller than gradients.
//!
//! A weight's gradient is as large as the weight in every replica, but is made from two thin factors. If it is
//! wanted only for a sum over replicas, the agent that does the summing can make each term itself, in its own
//! cache, for less than it would cost to read the term from another core's.

use stepwise_graph::{NodeId, Op, Pure, Value};

use super::{Flow, Layout};

/// A smaller term is cheap to read wherever it is.
const LEAST_TERM_BYTES: u64 = 32 << 10;

impl Flow<'_> {
    /// Whether a node runs as part of the sum over replicas that reads it.
    pub fn runs_in_its_sum(&self, id: NodeId) -> bool {
        // Making it saves a pass to write it and a pass to read it.
        self.has_thin_factors(id, 2) && self.seconds(id) <= 2.0 * self.costs.touch(self.bytes(id.into()))
    }

    /// Whether a node is a product that only a sum over replicas reads, and is at least so many times as large as its factors.
    pub fn has_thin_factors(&self, id: NodeId, times: u64) -> bool {
        let node = self.node(id);
        let ([reader], Op::Pure(pure), [_]) = (self.readers(id), &node.op, &node.outputs[..]) else {
            return false;
        };
        let term = self.bytes(Value { node: id, output: 0 });
        let factors: u64 = node.inputs.iter().map(|&input| self.bytes(input)).sum();
        self.node(*reader).op == Op::ReplicaSum
            && self.node(*reader).after.is_empty()
            && node.after.is_empty()
            && !self.landmarks[id.index()]
            && matches!(pure, Pure::Matmul(_))
            && node.inputs.iter().all(|input| self.layout(input.node) == Layout::Replicated)
            && term >= LEAST_TERM_BYTES.max(times * factors)
    }
}
