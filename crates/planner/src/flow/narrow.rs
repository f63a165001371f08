//! Computes only the part of a product that is wanted.
//!
//! The gradient of a layer's input is a product, and if that input was joined from parts, often only one of them
//! needs it. Slicing a factor in place of the product gives the same bits, and rows can be sliced without a copy.

use stepwise_graph::ops::{Matmul, Slice};
use stepwise_graph::{NodeId, Op, Pure, TensorType, Value};
use stepwise_tensor::Shape;

use super::Flow;

impl Flow<'_> {
    pub(super) fn narrow_products(&mut self) {
        for id in self.live.clone() {
            if let Some((reader, slice, side)) = self.wanted_part(id) {
                self.slice_factor(id, reader, slice, side);
            }
        }
    }

    /// The only reader of a product of two matrices, if that is a slice of some rows of the factor on one side.
    fn wanted_part(&self, id: NodeId) -> Option<(NodeId, Slice, usize)> {
        let (node, &[reader]) = (self.node(id), self.readers(id)) else { return None };
        let (Op::Pure(Pure::Matmul(Matmul { transpose_a, transpose_b })), Op::Pure(Pure::Slice(slice))) =
            (&node.op, &self.node(reader).op)
        else {
            return None;
        };
        let is_known_matrix = |&factor: &Value| matches!(self.type_of(factor).dims[..], [a, b] if a.known().is_some() && b.known().is_some());
        let is_hidden = self.is_free(id) && self.fetches.iter().all(|fetch| fetch.node != id);
        let runs_alike = self.is_free(reader) && node.replicas == self.node(reader).replicas;
        let picks_rows = slice.step == 1 && [!transpose_a, *transpose_b].get(slice.axis) == Some(&true);
        (node.inputs.iter().all(is_known_matrix) && picks_rows && runs_alike && is_hidden)
            .then(|| (reader, Slice { axis: 0, ..slice.clone() }, slice.axis))
    }

    /// The two nodes swap their jobs, so that each still comes after what it reads.
    fn slice_factor(&mut self, first: NodeId, second: NodeId, slice: Slice, side: usize) {
        let (mut factors, part) = (self.node(first).inputs.clone(), Value { node: first, output: 0 });
        let (whole, other) = (std::mem::replace(&mut factors[side], part), factors[1 - side]);
        let TensorType { dtype, dims } = self.type_of(whole);
        let ty = TensorType { dtype: *dtype, dims: vec![self.node(second).outputs[0].dims[side], dims[1]] };
        self.sizes.set(part, ty.dims.iter().filter_map(|dim| dim.known()).collect::<Shape>());

        let node = &mut self.nodes[first.index()];
        let product = std::mem::replace(&mut node.op, Op::Pure(slice.into()));
        (node.inputs, node.outputs) = (vec![whole], vec![ty]);
        let node = &mut self.nodes[second.index()];
        (node.op, node.inputs) = (product, factors);

        let readers = &mut self.readers[other.node.index()];
        let position = readers.iter().position(|&reader| reader == first).expect("it read both factors");
        readers[position] = second;
        readers.sort_unstable();
    }
}
