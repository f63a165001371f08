//! Follows ids back through a matrix that has a column for each feature.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::ops::{Concat, ExpandDims, Gather, Slice, Squeeze, Transpose};
use stepwise_graph::{Graph, Op, Pure, Value};
use stepwise_tensor::{DType, kernels};

/// A longer axis is not one of features.
const MOST_COLUMNS: usize = 1 << 14;

/// For some axes of a value, the only positions that matter.
pub type Columns = BTreeMap<usize, BTreeSet<usize>>;

/// What some columns of a value come from. Floats are followed only as far as ids can be told to be carried in them.
pub fn sources(graph: &Graph, value: Value, columns: &Columns) -> Vec<(Value, Columns)> {
    let (node, is_integer) = (graph.node(value.node), graph.type_of(value).dtype.is_integer());
    let rank = |value: Value| graph.type_of(value).dims.len();
    let length =
        |value: Value, axis: usize| graph.type_of(value).dims[axis].known().filter(|&it| it <= MOST_COLUMNS);
    let moved = |to: &dyn Fn(usize) -> Option<usize>| {
        Columns::from_iter(columns.iter().filter_map(|(&axis, it)| Some((to(axis)?, it.clone()))))
    };
    let wanted = |axis| columns.get(&axis).cloned().or_else(|| Some((0..length(value, axis)?).collect()));
    let Some(&first) = node.inputs.first() else { return Vec::new() };
    match &node.op {
        &Op::Pure(Pure::Gather(Gather { axis })) => {
            let ids = node.inputs[1];
            let mut own = moved(&|at| {
                if at < axis { Some(at) } else { (at >= axis + rank(ids)).then(|| at + 1 - rank(ids)) }
            });
            let only = columns.get(&axis).filter(|_| rank(ids) == 1);
            own.extend(
                length(first, axis).and_then(|whole| picked(graph, ids, whole, only)).map(|it| (axis, it)),
            );
            [(first, own)].into_iter().chain(is_integer.then(|| (ids, Columns::new()))).collect()
        }
        &Op::Pure(Pure::Slice(Slice { axis, start, step, .. })) => {
            let mut own = moved(&|at| (at != axis).then_some(at));
            if let Some((whole, wanted)) = length(first, axis).zip(wanted(axis)) {
                let (least, most) = if step > 0 { (0, whole as i64) } else { (-1, whole as i64 - 1) };
                let start = start.map_or(if step > 0 { least } else { most }, |it| {
                    from_start(it, whole).clamp(least, most)
                });
                own.insert(axis, wanted.iter().map(|&at| (start + at as i64 * step) as usize).collect());
            }
            vec![(first, own)]
        }
        &Op::Pure(Pure::Concat(Concat { axis }))
            if columns.contains_key(&axis) && length(value, axis).is_some() =>
        {
            let mut next = 0;
            let overlap = |&input: &Value| {
                let start = next;
                next += length(input, axis)?;
                let (mut own, within) = (columns.clone(), columns[&axis].range(start..next));
                own.insert(axis, within.map(|at| at - start).collect());
                (!own[&axis].is_empty()).then_some((input, own))
            };
            node.inputs.iter().filter_map(overlap).collect()
        }
        &Op::Pure(Pure::Concat(Concat { axis })) if is_integer || length(value, axis).is_none() => {
            node.inputs.iter().map(|&it| (it, moved(&|at| (at != axis).then_some(at)))).collect()
        }
        Op::Pure(Pure::Transpose(Transpose { axes })) => vec![(first, moved(&|at| Some(axes[at])))],
        Op::Pure(Pure::ExpandDims(ExpandDims { axes })) => {
            vec![(
                first,
                moved(&|at| (!axes.contains(&at)).then(|| at - axes.iter().filter(|&&it| it < at).count())),
            )]
        }
        Op::Pure(Pure::Squeeze(Squeeze { axes })) => {
            vec![(first, moved(&|at| (0..).filter(|it| !axes.contains(it)).nth(at)))]
        }
        Op::Pure(Pure::Cast(_) | Pure::Identity(_) | Pure::StopGradient(_)) => vec![(first, columns.clone())],
        Op::Pure(Pure::Check(_)) => vec![(node.inputs[1], columns.clone())],
        op => {
            let only_moves = matches!(op, Op::Split { .. } | Op::Pure(Pure::Reshape(_)));
            let keeps_last = only_moves || matches!(op, Op::Pure(Pure::Unary(_) | Pure::Binary(_)));
            let with_columns = |&input: &Value| {
                let last = |at: usize| {
                    let own = rank(input).checked_sub(1).filter(|_| keeps_last && at + 1 == rank(value))?;
                    (length(input, own) == length(value, at)).then_some(own)
                };
                (input, moved(&last))
            };
            let is_followed = |input: &&Value| match is_integer {
                true => graph.type_of(**input).dtype.is_integer(),
                false => only_moves && **input == first,
            };
            node.inputs.iter().filter(is_followed).map(with_columns).collect()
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

/// The positions that constant ids take on an axis of some length, perhaps for only some of those ids.
fn picked(
    graph: &Graph,
    ids: Value,
    length: usize,
    only: Option<&BTreeSet<usize>>,
) -> Option<BTreeSet<usize>> {
    let Op::Pure(Pure::Constant(ids)) = &graph.node(ids.node).op else { return None };
    let ids = kernels::cast(ids, DType::I64).ok()?;
    let used = ids.values::<i64>().iter().enumerate().filter(|(at, _)| only.is_none_or(|it| it.contains(at)));
    Some(
        used.filter_map(|(_, &id)| usize::try_from(from_start(id, length)).ok().filter(|&it| it < length))
            .collect(),
    )
}

/// As Python counts it.
fn from_start(index: i64, length: usize) -> i64 {
    if index < 0 { index + length as i64 } else { index }
}
