//! Finds the ids that have been picked by their size, as in `ids[(ids >= low) & (ids < high)]`. They can name only some shards.

use std::ops::Range;

use stepwise_graph::ops::{Binary, BinaryOp, Gather};
use stepwise_graph::{Node, Op, Pure, Sharding, Value};
use stepwise_tensor::kernels;

/// Those of some ids that lie in a range.
pub(super) struct Selection {
    /// The vector of all the ids.
    pub source: Value,
    ids: Range<i64>,
}

impl Selection {
    pub fn of(nodes: &[Node], ids: Value) -> Option<Self> {
        let made = |value| operation(nodes, value);
        let (Pure::Gather(Gather { axis: 0 }), &[source, positions]) = made(ids)? else { return None };
        let (Pure::Repeat(_), &[all, counts]) = made(positions)? else { return None };
        let ((Pure::Arange(_), _), (Pure::Cast(_), &[mask])) = (made(all)?, made(counts)?) else {
            return None;
        };
        Some(Self { source, ids: bounds(nodes, mask, source).filter(|_| rank(nodes, source) == 1)? })
    }

    /// The rows that the ids can name, if there are any.
    pub fn rows(&self, sharding: &Sharding) -> Option<Range<usize>> {
        let [start, end] = [self.ids.start, self.ids.end].map(|id| (id.max(0) as usize).min(sharding.rows));
        (start < end).then_some(start..end)
    }
}

/// The range that an element of `ids` is in wherever `mask` is true.
fn bounds(nodes: &[Node], mask: Value, ids: Value) -> Option<Range<i64>> {
    let comparison = |mask| {
        let (Pure::Binary(Binary { op }), &[compared, limit]) = operation(nodes, mask)? else { return None };
        let (Pure::Constant(limit), _) = operation(nodes, limit)? else { return None };
        match (op, kernels::integer_scalar(limit).ok().filter(|_| compared == ids)?) {
            (BinaryOp::Ge, least) => Some(least..i64::MAX),
            (BinaryOp::Lt, end) => Some(i64::MIN..end),
            _ => None,
        }
    };
    let (Pure::Binary(Binary { op: BinaryOp::And }), &[a, b]) = operation(nodes, mask)? else {
        return comparison(mask);
    };
    let (a, b) = (comparison(a)?, comparison(b)?);
    Some(a.start.max(b.start)..a.end.min(b.end))
}

/// The pure operation that makes a value, and its inputs. To reshape a vector into a vector does not count.
fn operation(nodes: &[Node], mut value: Value) -> Option<(&Pure, &[Value])> {
    loop {
        let Node { op: Op::Pure(pure), inputs, .. } = &nodes[value.node.index()] else { return None };
        if !matches!(pure, Pure::Reshape(_)) || [value, inputs[0]].map(|it| rank(nodes, it)) != [1, 1] {
            return Some((pure, inputs));
        }
        value = inputs[0];
    }
}

fn rank(nodes: &[Node], value: Value) -> usize {
    nodes[value.node.index()].outputs[usize::from(value.output)].dims.len()
}
