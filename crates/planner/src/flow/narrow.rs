//! Computes only the part of a product that is wanted, or each of several parts by itself.
//!
//! The gradient of a layer's input is a product, and if that input was joined from parts, often only one of them
//! needs it. Slicing a factor in place of the product gives the same bits, and rows can be sliced without a copy.

use stepwise_graph::ops::{Matmul, Slice};
use stepwise_graph::{Node, NodeId, Op, Pure, TensorType, Value};
use stepwise_tensor::Shape;

use super::{Flow, Layout};

/// A product is not split into parts with fewer rows or columns than this, which would not fill a kernel's tiles.
const LEAST_SPLIT_ROWS: usize = 32;

/// Some rows of one factor of a product.
pub(crate) struct Part {
    /// The factor's position among the inputs.
    pub side: usize,
    pub rows: Slice,
}

impl Flow<'_> {
    pub(super) fn narrow_products(&mut self) {
        for id in self.live.clone() {
            if let &[reader] = self.readers(id)
                && let Some(part) = self.wanted_part(id, reader)
            {
                self.slice_factor(id, reader, part);
            }
        }
    }

    /// Makes each slice of a long product a product of its own, so that the most urgent need not wait for the others. There is no
    /// node for the slices of the factor, so [`Self::sliced_factor`] tells of them.
    pub(super) fn split_products(&mut self) {
        for id in std::mem::take(&mut self.live) {
            match self.parts_worth_splitting(id) {
                Some(parts) => self.split(id, parts),
                None => self.live.push(id),
            }
        }
    }

    /// For a product that uses only some rows of one factor, which factor that is and which rows.
    pub fn sliced_factor(&self, id: NodeId) -> Option<&Part> {
        self.sliced_factors.get(&id)
    }

    fn parts_worth_splitting(&self, id: NodeId) -> Option<Vec<(NodeId, Part)>> {
        let is_plain = |id: NodeId| self.layout(id) == Layout::Single && self.distribution(id).is_none();
        let is_long = self.seconds(id) >= self.costs.local_hop() && self.sliced_factor(id).is_none();
        (is_long && is_plain(id) && self.node(id).inputs.iter().all(|it| is_plain(it.node))).then_some(())?;
        let part = |&reader: &NodeId| {
            let part = self.wanted_part(id, reader).filter(|_| is_plain(reader))?;
            (self.shape(reader.into())[part.side] >= LEAST_SPLIT_ROWS).then_some((reader, part))
        };
        let parts: Vec<_> = self.readers(id).iter().map(part).collect::<Option<_>>()?;
        let wanted: u64 = parts.iter().map(|&(reader, _)| self.elements(reader.into())).sum();
        (parts.len() > 1 && wanted <= self.elements(id.into())).then_some(parts)
    }

    fn split(&mut self, id: NodeId, parts: Vec<(NodeId, Part)>) {
        let Node { op, inputs, .. } = self.node(id).clone();
        for factor in &inputs {
            let readers = &mut self.readers[factor.node.index()];
            let position = readers.iter().position(|&reader| reader == id).expect("it read both factors");
            readers.splice(position..=position, parts.iter().map(|&(reader, _)| reader));
            readers.sort_unstable();
        }
        self.readers[id.index()].clear();
        for (reader, part) in parts {
            let share = self.elements(reader.into()) as f64 / self.elements(id.into()) as f64;
            self.seconds[reader.index()] = share * self.seconds(id);
            let node = &mut self.nodes[reader.index()];
            (node.op, node.inputs) = (op.clone(), inputs.clone());
            self.sliced_factors.insert(reader, part);
        }
    }

    /// What a reader of a product of two matrices wants, if it is a slice that needs only some rows of one factor.
    fn wanted_part(&self, id: NodeId, reader: NodeId) -> Option<Part> {
        let node = self.node(id);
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
            .then(|| Part { side: slice.axis, rows: Slice { axis: 0, ..slice.clone() } })
    }

    /// The two nodes swap their jobs, so that each still comes after what it reads.
    fn slice_factor(&mut self, first: NodeId, second: NodeId, Part { side, rows }: Part) {
        let (mut factors, part) = (self.node(first).inputs.clone(), Value { node: first, output: 0 });
        let (whole, other) = (std::mem::replace(&mut factors[side], part), factors[1 - side]);
        let TensorType { dtype, dims } = self.type_of(whole);
        let ty = TensorType { dtype: *dtype, dims: vec![self.node(second).outputs[0].dims[side], dims[1]] };
        self.sizes.set(part, ty.dims.iter().filter_map(|dim| dim.known()).collect::<Shape>());

        let node = &mut self.nodes[first.index()];
        let product = std::mem::replace(&mut node.op, Op::Pure(rows.into()));
        (node.inputs, node.outputs) = (vec![whole], vec![ty]);
        let node = &mut self.nodes[second.index()];
        (node.op, node.inputs) = (product, factors);

        let readers = &mut self.readers[other.node.index()];
        let position = readers.iter().position(|&reader| reader == first).expect("it read both factors");
        readers[position] = second;
        readers.sort_unstable();
    }
}
