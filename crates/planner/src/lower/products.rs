//! Makes large dense gradients on the tasks that hold variables, for several replicas at once.
//!
//! A replica would write its whole term to memory, only for another task to read it. A task that makes the terms of one subtree of replicas
//! adds them in its cache, and writes one sum.

use std::collections::BTreeSet;

use stepwise_graph::{NodeId, Op, Pure};
use stepwise_program::{Action, Place, TaskId};
use stepwise_tensor::knob;

use super::{LAYER_BYTES, Lowering};
use crate::net::{WireId, Wires, Work};

impl Lowering<'_> {
    fn holders(&self) -> BTreeSet<TaskId> {
        self.placement.homes.iter().flatten().copied().collect()
    }

    /// Whether a node is such a gradient, in a step that has one machine.
    pub(super) fn is_made_on_holders(&self, id: NodeId) -> bool {
        let Some(spread) = &self.placement.spreads[id.index()] else { return false };
        knob!("K_GROUP", 0) > 0
            && self.flow.has_thin_factors(id, 1.0)
            && self.flow.bytes(id.into()) >= LAYER_BYTES
            && spread.len() >= knob!("K_GROUP", 0)
            && 2 * self.holders().len() >= spread.len()
            && spread.iter().chain(&self.holders()).all(|task| task.machine == spread[0].machine)
    }

    /// The current node's sum of this product.
    pub(super) fn make_on_holders(&mut self, term: NodeId) -> WireId {
        let (flow, size, holders) = (self.flow, self.size(self.input(0)), self.holders());
        let Op::Pure(Pure::Matmul(matmul)) = &flow.node(term).op else { unreachable!("it is a product") };
        let factors = Vec::from_iter(flow.node(term).inputs.iter().map(|&factor| self.in_replicas(factor)));
        self.net.large_nodes.extend(flow.node(term).inputs.iter().map(|factor| factor.node));
        let replicas = Vec::from_iter(0..self.spread().len() as u32);
        let sum = |leaves: &[u32]| {
            let load = |task: &TaskId| self.product_seconds.get(task).copied().unwrap_or(0.0);
            let task = *holders.iter().min_by(|a, b| load(a).total_cmp(&load(b))).expect("there are holders");
            let seconds = flow.seconds(term) * leaves.len() as f64;
            *self.product_seconds.entry(task).or_default() += seconds;
            let inputs =
                leaves.iter().flat_map(|&leaf| factors.iter().map(move |wires| wires[leaf as usize]));
            let action = Action::SumOf { term: matmul.clone(), leaves: leaves.into() };
            let work = Work { seconds, ..Work::new(action, Place::Task(task), inputs, term) };
            (leaves[0], self.push(work, [size], true)[0])
        };
        let (leaves, partials): (Vec<u32>, Wires) = replicas.chunks(knob!("K_GROUP", 0)).map(sum).unzip();
        let user = flow.readers(self.node).iter().find_map(|reader| self.placement.tasks[reader.index()]);
        self.emit_pass(
            Action::TreeSum { leaves },
            user.map_or(self.site(), Place::Task),
            partials,
            &[size],
            0,
        )[0]
    }
}
