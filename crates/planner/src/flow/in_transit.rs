//! Runs a small operation between two sets of replicas in the agent that its tensor passes through anyway.
//!
//! `all_gather(x).T` is joined by an agent, and then handed out by agents. Giving the transpose a task of its own would put
//! two more hops, and perhaps two more machines, on the way from the replicas back to them.

use stepwise_graph::{NodeId, Op, Pure};

use super::{Flow, Layout};

impl Flow<'_> {
    /// For each node, whether it is such an operation.
    pub(super) fn find_operations_in_transit(&self) -> Vec<bool> {
        let mut in_transit = vec![false; self.id_limit()];
        for (id, node) in self.nodes().filter(|&(id, _)| self.suits_an_agent(id)) {
            let is_at_agent = |source: NodeId| {
                in_transit[source.index()] || matches!(self.node(source).op, Op::Join | Op::ReplicaSum)
            };
            let mut others = node.inputs[1..].iter();
            in_transit[id.index()] = (is_at_agent(node.inputs[0].node)
                || self.constant(node.inputs[0]).is_some())
                && node.inputs.iter().any(|input| is_at_agent(input.node))
                && others.all(|&input| is_at_agent(input.node) || self.constant(input).is_some());
        }
        for (id, _) in self.nodes().rev() {
            let returns =
                |&reader: &NodeId| in_transit[reader.index()] || self.layout(reader) == Layout::Replicated;
            in_transit[id.index()] = in_transit[id.index()] && self.readers(id).iter().any(returns);
        }
        in_transit
    }

    /// An agent serves all its machine's steps, so it takes only work that is in proportion to the bytes that it handles
    /// anyway, whatever their lengths turn out to be.
    fn suits_an_agent(&self, id: NodeId) -> bool {
        use Pure::*;
        let node = self.node(id);
        let is_linear = match &node.op {
            Op::Pure(Transpose(_) | Reshape(_) | ExpandDims(_) | Squeeze(_) | Slice(_)) => true,
            Op::Pure(Unary(_) | Cast(_) | Identity(_) | StopGradient(_) | NoGradient(_) | Reduce(_)) => true,
            Op::Pure(Binary(_)) => node.inputs.iter().any(|&input| self.type_of(input).dims.is_empty()),
            _ => false,
        };
        is_linear && self.needs_task(id) && self.is_free(id) && self.is_cheap(id)
    }
}
