//! Gives the replicas' products for the gradients of weights to other tasks of their machine.
//!
//! A step waits for its slowest replica, and a virtual core's speed varies twofold with what shares its real one. Nothing in a replica
//! waits for these products. As the work of another process, they go to whichever core is idle first.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Op, Pure};
use stepwise_program::TaskId;

use super::Lowering;
use crate::flow::{Flow, Layout};

/// A task assists no more replicas than this. The products are about a third of each one's work, and begin a third of the way through.
const MOST_ASSISTED: usize = 2;
/// The factors and the products may take one part in this many of an assistant's free memory.
const MEMORY_PARTS: u64 = 2;
/// A product moves only if it takes this many times as long as a message between two tasks.
const LEAST_HOPS: f64 = 2.0;

impl Lowering<'_> {
    /// For each node that moves, the task that runs it for each replica.
    pub(super) fn choose_assistants(&self) -> FxHashMap<NodeId, Arc<[TaskId]>> {
        let flow = self.flow;
        let nodes = Vec::from_iter(flow.nodes().map(|(id, _)| id).filter(|&id| is_worth_moving(flow, id)));
        let values =
            nodes.iter().flat_map(|&id| flow.node(id).inputs.iter().copied().chain(flow.outputs(id)));
        let bytes = values.map(|value| flow.bytes(value)).fold(0, u64::saturating_add);
        let holders = BTreeSet::from_iter(self.placement.homes.iter().flatten().copied());
        let assistants = |id: NodeId| {
            let spread = self.placement.spreads[id.index()].as_ref().filter(|it| it.len() > 1)?;
            // On several machines, those that hold variables have no replicas to assist.
            if spread.iter().chain(&holders).any(|task| task.machine != spread[0].machine) {
                return None;
            }
            let others = Vec::from_iter(holders.iter().copied().filter(|task| !spread.contains(task)));
            let each = (1..=MOST_ASSISTED).find(|each| each * others.len() >= spread.len())?;
            let has_room = |&task| bytes <= self.free_bytes(task) / MEMORY_PARTS / each as u64;
            let tasks = others.iter().copied().cycle().take(spread.len());
            others.iter().all(has_room).then(|| (id, tasks.collect()))
        };
        nodes.iter().copied().filter_map(assistants).collect()
    }
}

/// Whether a node is a replica's product that is only summed, and takes longer than handing over its factors.
fn is_worth_moving(flow: &Flow, id: NodeId) -> bool {
    let (node, costs) = (flow.node(id), flow.costs);
    let handover = || node.inputs.iter().map(|&input| costs.handover(flow.bytes(input))).sum::<f64>();
    matches!(node.op, Op::Pure(Pure::Matmul(_) | Pure::SumOverStack(_)))
        && flow.layout(id) == Layout::Replicated
        && flow.is_free(id)
        && matches!(flow.readers(id), &[reader] if flow.node(reader).op == Op::ReplicaSum)
        && flow.seconds(id) >= handover().max(LEAST_HOPS * costs.local_hop())
}
