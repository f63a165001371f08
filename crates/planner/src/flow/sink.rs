//! Moves an operation into the replicas that read it, when that is cheaper than sending them its result.
//! The transpose of a weight that they already have is the usual case.

use rustc_hash::FxHashSet;
use stepwise_graph::{NodeId, Op, Value};

use super::Flow;

impl Flow<'_> {
    pub(super) fn sink_into_replicas(&mut self) {
        let fetched: FxHashSet<NodeId> = self.fetches.iter().map(|fetch| fetch.node).collect();
        for position in (0..self.live.len()).rev() {
            let id = self.live[position];
            if !fetched.contains(&id)
                && let Some(replicas) = self.better_in_replicas(id)
            {
                self.nodes[id.index()].replicas = Some(replicas);
            }
        }
    }

    fn better_in_replicas(&self, id: NodeId) -> Option<u32> {
        let node = self.node(id);
        let movable = matches!(&node.op, Op::Pure(pure) if pure.is_repeatable())
            && node.replicas.is_none()
            && !node.inputs.is_empty();
        let replicas =
            self.computes_in(*self.readers(id).first()?).filter(|_| movable && self.is_free(id))?;
        let inside = |&reader: &NodeId| self.computes_in(reader) == Some(replicas);
        let is_new =
            |input: &&Value| self.constant(**input).is_none() && !self.readers(input.node).iter().any(inside);
        let added: u64 = node.inputs.iter().filter(is_new).map(|&input| self.bytes(input)).sum();
        let saved: u64 = self.outputs(id).map(|output| self.bytes(output)).sum();
        (self.readers(id).iter().all(inside) && self.is_cheap(id) && 2 * added <= saved).then_some(replicas)
    }

    fn computes_in(&self, id: NodeId) -> Option<u32> {
        self.node(id).replicas.filter(|_| matches!(self.node(id).op, Op::Pure(_)))
    }
}
