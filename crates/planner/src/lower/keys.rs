//! Tables by key. Keys travel to the shards of their buckets through an exchange, as ids do, and each shard looks for its own.

use stepwise_graph::ops::{Binary, FindKeys, ListAbsent, Unary};
use stepwise_graph::{Pure, VariableRef};
use stepwise_program::{Action, Place};
use stepwise_tensor::Tensor;
use stepwise_tensor::kernels::{BinaryOp, UnaryOp};

use super::Lowering;
use super::exchange::{ID_BYTES, Lane};
use crate::net::{Size, WireId, Wires};

/// The bucket and the slot of each distinct key that has reached a shard.
#[derive(Clone, Copy)]
pub(super) struct Found {
    homes: WireId,
    slots: WireId,
}

impl Lowering<'_> {
    /// The slots for the keys of each replica. They stay with the agent, if only another exchange wants them.
    pub(super) fn find_keys(&mut self, variable: VariableRef) -> Vec<Wires> {
        let exchange = self.exchange(variable);
        let mut slots = vec![WireId(0); exchange.lanes];
        for (&shard, lane) in &exchange.arrivals {
            slots[lane.index] = self.find_on_shard(variable, shard, lane).slots;
        }
        self.stitch_back(&exchange.junctions, &mut slots, ID_BYTES);
        slots[..exchange.sources].chunks(1).map(Wires::from_slice).collect()
    }

    /// Each shard's absent keys, their counts and their buckets.
    pub(super) fn absent_keys(&mut self, variable: VariableRef) -> Vec<Wires> {
        let exchange = self.exchange(variable);
        let counts = self.combine_forward(&exchange, variable);
        let list = |(&shard, lane): (&u32, &Lane)| {
            let Found { homes, slots } = self.find_on_shard(variable, shard, lane);
            let inputs = Wires::from_slice(&[lane.ids, counts[lane.index], homes, slots]);
            let (place, sizes) = (self.net.wire(slots).place, [Size::of(lane.count * ID_BYTES / 2); 3]);
            self.emit_pass(Action::Compute(ListAbsent {}.into()), place, inputs, &sizes, lane.count)
        };
        exchange.arrivals.iter().map(list).collect()
    }

    fn find_on_shard(&mut self, variable: VariableRef, shard: u32, lane: &Lane) -> Found {
        if let Some(&found) = self.found_keys.get(&(variable, lane.ids)) {
            return found;
        }
        let home = Place::Task(self.placement.homes[variable.index()][shard as usize]);
        let compute = |this: &mut Self, pure: Pure, inputs: &[WireId]| {
            let size = Size::of(if inputs.is_empty() { ID_BYTES } else { lane.count * ID_BYTES });
            this.emit_pass(Action::Compute(pure), home, inputs.into(), &[size], 0)[0]
        };
        let buckets = Tensor::scalar(self.flow.graph.variable(variable).shape[0] as i64);
        let buckets = compute(self, Pure::Constant(buckets), &[]);
        let hashes = compute(self, Unary { op: UnaryOp::Hash }.into(), &[lane.ids]);
        let homes = compute(self, Binary { op: BinaryOp::Mod }.into(), &[hashes, buckets]);
        let held = self.read_rows(variable, shard, homes, lane.count);
        let found = Found { homes, slots: compute(self, FindKeys {}.into(), &[lane.ids, homes, held]) };
        self.found_keys.insert((variable, lane.ids), found);
        found
    }
}
