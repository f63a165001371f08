//! Follows ids back through a matrix that has a column for each feature.

use stepwise_graph::ops::{Concat, Gather, Slice};
use stepwise_graph::{Graph, Op, Pure, Value};
use stepwise_tensor::{DType, kernels};

/// The first position on a value's last axis that matters and the one after the last, unless any may.
pub type Columns = Option<(usize, usize)>;

/// What some columns of a value come from. Floats are followed only as far as ids can be told to be carried in them.
pub fn sources(graph: &Graph, value: Value, columns: Columns) -> Vec<(Value, Columns)> {
    let (node, is_integer) = (graph.node(value.node), graph.type_of(value).dtype.is_integer());
    let width = |value: Value| graph.type_of(value).dims.last()?.known();
    let is_last = |axis: usize| axis + 1 == graph.type_of(node.inputs[0]).dims.len();
    let mut inputs = node.inputs.iter().copied();
    match &node.op {
        Op::Pure(Pure::Gather(Gather { axis }))
            if is_last(*axis)
                && let Some(picked) = picked(graph, &node.inputs) =>
        {
            vec![(node.inputs[0], Some(picked))]
        }
        Op::Pure(Pure::Slice(Slice { axis, start, step: 1, .. }))
            if is_last(*axis)
                && let Some((whole, own)) = width(node.inputs[0]).zip(width(value)) =>
        {
            let (start, (first, end)) = (position(start.unwrap_or(0), whole), columns.unwrap_or((0, own)));
            vec![(node.inputs[0], Some((start + first, start + end)))]
        }
        Op::Pure(Pure::Concat(Concat { axis }))
            if is_last(*axis)
                && let Some(((first, end), _)) = columns.zip(width(value)) =>
        {
            let mut next = 0;
            let overlap = |input| {
                let start = next;
                next += width(input)?;
                (first < next && start < end)
                    .then(|| (input, Some((first.max(start) - start, end.min(next) - start))))
            };
            inputs.filter_map(overlap).collect()
        }
        op => {
            let only_passes = matches!(
                op,
                Op::Split { .. }
                    | Op::Pure(Pure::Cast(_) | Pure::Identity(_) | Pure::StopGradient(_) | Pure::Check(_))
            );
            let keeps_columns = only_passes || matches!(op, Op::Pure(Pure::Unary(_) | Pure::Binary(_)));
            let only_reshapes =
                matches!(op, Op::Pure(Pure::Reshape(_) | Pure::ExpandDims(_) | Pure::Squeeze(_)));
            if !is_integer && !only_passes && !only_reshapes {
                return Vec::new();
            }
            let with_columns = |input| {
                (input, columns.filter(|_| (keeps_columns || only_reshapes) && width(input) == width(value)))
            };
            match op {
                Op::Pure(Pure::Cast(_)) => inputs.map(with_columns).collect(),
                _ if is_integer => {
                    inputs.filter(|&it| graph.type_of(it).dtype.is_integer()).map(with_columns).collect()
                }
                _ => inputs
                    .find(|&it| graph.type_of(it).dtype.is_float())
                    .map(with_columns)
                    .into_iter()
                    .collect(),
            }
        }
    }
}

/// What a value is a cast or a rearrangement of, or else itself.
pub fn before_moves(graph: &Graph, mut value: Value) -> Value {
    use Pure::*;
    while let Op::Split { .. }
    | Op::Pure(
        Cast(_) | Check(_) | ExpandDims(_) | Identity(_) | Reshape(_) | Slice(_) | Squeeze(_) | Transpose(_),
    ) = graph.node(value.node).op
    {
        let inputs = &graph.node(value.node).inputs;
        // A check has its condition first.
        value = inputs[usize::from(matches!(graph.node(value.node).op, Op::Pure(Check(_))))];
    }
    value
}

/// The columns that a gather takes, if they are constant.
fn picked(graph: &Graph, inputs: &[Value]) -> Columns {
    let Op::Pure(Pure::Constant(ids)) = &graph.node(inputs[1].node).op else { return None };
    let (ids, whole) = (kernels::cast(ids, DType::I64).ok()?, graph.type_of(inputs[0]).dims.last()?.known()?);
    let positions = || ids.values::<i64>().iter().map(|&id| position(id, whole));
    Some((positions().min()?, positions().max()? + 1))
}

/// As Python counts it.
fn position(index: i64, length: usize) -> usize {
    let distance = (index.unsigned_abs() as usize).min(length);
    if index < 0 { length - distance } else { distance }
}
