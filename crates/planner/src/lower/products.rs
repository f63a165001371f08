//! Makes large dense gradients on the tasks that hold variables, for several replicas at once.
//!
//! A replica would write its whole term to memory, only for another task to read it. A task that makes the terms of one subtree of replicas
//! adds them in its cache, and writes one sum.

use std::collections::BTreeMap;

use stepwise_graph::{NodeId, Op, Pure};
use stepwise_program::{Action, ExchangeForm, Place, TaskId};

use super::{Holders, LAYER_BYTES, Lowering};
use crate::net::{WireId, Wires, Work};
use crate::place::Placement;

/// One task makes a layer's gradient for this many replicas. It is a power of two, so that they are a subtree.
const REPLICAS_TOGETHER: usize = 8;
/// Fewer replicas than this gain nothing from that.
const FEWEST_REPLICAS: usize = 4;
/// Nor does a gradient of less than this many times the bytes of its factors, which another core must then read.
const LEAST_THINNESS: u64 = 4;
/// A task makes such gradients only if its free memory would hold this many of them.
const GRADIENTS_OF_ROOM: u64 = 8;

/// The tasks that may make such gradients, each with the seconds of them that it has so far.
pub(super) struct Makers(BTreeMap<TaskId, f64>);

impl Makers {
    /// There are none unless one machine holds all the variables, and they have no owners.
    pub fn new(placement: &Placement, form: ExchangeForm, holders: Holders) -> Self {
        let homes = Vec::from_iter(placement.homes.iter().flatten());
        let is_local =
            form == ExchangeForm::Direct && homes.iter().all(|home| home.machine == homes[0].machine);
        Self(
            homes
                .into_iter()
                .filter(|_| is_local && holders == Holders::Help)
                .map(|&task| (task, 0.0))
                .collect(),
        )
    }
}

impl Lowering<'_> {
    /// Whether a node is such a gradient, and those tasks are enough to keep its replicas' cores busy.
    pub(super) fn is_made_on_holders(&self, id: NodeId) -> bool {
        let (makers, Some(spread)) = (&self.makers.0, &self.placement.spreads[id.index()]) else {
            return false;
        };
        let bytes = || self.flow.bytes(id.into());
        (FEWEST_REPLICAS..=2 * makers.len()).contains(&spread.len())
            && self.flow.has_thin_factors(id, LEAST_THINNESS)
            && bytes() >= LAYER_BYTES
            && spread.iter().chain(makers.keys()).all(|task| task.machine == spread[0].machine)
            && makers.keys().all(|&task| self.free_bytes(task) >= GRADIENTS_OF_ROOM * bytes())
    }

    /// The current node's sum of this product.
    pub(super) fn make_on_holders(&mut self, term: NodeId) -> WireId {
        let (flow, size) = (self.flow, self.size(self.input(0)));
        let Op::Pure(Pure::Matmul(matmul)) = &flow.node(term).op else { unreachable!("it is a product") };
        let factors = Vec::from_iter(flow.node(term).inputs.iter().map(|&factor| self.in_replicas(factor)));
        self.net.large_nodes.extend(flow.node(term).inputs.iter().map(|factor| factor.node));
        let replicas = Vec::from_iter(0..self.spread().len() as u32);
        let sum = |leaves: &[u32]| {
            let (&task, load) =
                self.makers.0.iter_mut().min_by(|a, b| a.1.total_cmp(b.1)).expect("there are some");
            let seconds = flow.seconds(term) * leaves.len() as f64;
            *load += seconds;
            let inputs =
                leaves.iter().flat_map(|&leaf| factors.iter().map(move |wires| wires[leaf as usize]));
            let action = Action::SumOf { term: matmul.clone(), leaves: leaves.into() };
            let work = Work { seconds, ..Work::new(action, Place::Task(task), inputs, term) };
            (leaves[0], self.push(work, [size], true)[0])
        };
        let (leaves, partials): (Vec<u32>, Wires) = replicas.chunks(REPLICAS_TOGETHER).map(sum).unzip();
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
