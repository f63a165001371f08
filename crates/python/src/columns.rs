//! Follows ids back through a matrix that has a column for each feature.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::ops::{Concat, ExpandDims, Gather, Slice, Squeeze, Transpose};
use stepwise_graph::{Graph, Op, Pure, Value};
use stepwise_tensor::{DType, kernels};

/// A longer axis is not one of features.
pub const MOST_COLUMNS: usize = 1 << 14;

/// For some axes of a value, the only positions that matter.
pub type Columns = BTreeMap<usize, BTreeSet<usize>>;

/// What some columns of a value come from. Where positions cannot be told, that is all of an input's.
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
        &Op::Pure(Pure::Concat(Concat { axis })) => {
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
        Op::Pure(Pure::Reshape(_)) => {
            let lengths = node.inputs[1..].iter().filter(|_| is_integer).map(|&it| (it, Columns::new()));
            [(first, before_reshape(graph, value, first, columns))].into_iter().chain(lengths).collect()
        }
        op => {
            let keeps_axes =
                matches!(op, Op::Split { .. } | Op::Pure(Pure::Unary(_) | Pure::Binary(_) | Pure::Select(_)));
            let with_columns = |&input: &Value| {
                let aligned = |at: usize| {
                    let own = (at + rank(input)).checked_sub(rank(value)).filter(|_| keeps_axes)?;
                    (length(input, own) == length(value, at)).then_some(own)
                };
                (input, moved(&aligned))
            };
            // An integer that is computed from floats, and not cast, is a position or a count.
            let is_followed = |input: &&Value| !is_integer || graph.type_of(**input).dtype.is_integer();
            node.inputs.iter().filter(is_followed).map(with_columns).collect()
        }
    }
}

/// The columns that some come from, as far as the last axes of both shapes hold the same elements.
fn before_reshape(graph: &Graph, after: Value, before: Value, columns: &Columns) -> Columns {
    // From the last axis back: each with its stride and its length.
    let axes = |value: Value| {
        let dims = graph.type_of(value).dims.iter().enumerate().rev();
        Vec::from_iter(dims.scan(1usize, |size, (axis, dim)| {
            let (stride, length) = (*size, dim.known()?);
            *size = stride.checked_mul(length).filter(|it| (1..=MOST_COLUMNS).contains(it))?;
            Some((axis, stride, length))
        }))
    };
    let (mut after, mut before) = (axes(after), axes(before));
    let ends = |axes: &[(usize, usize, usize)]| BTreeSet::from_iter(axes.iter().map(|it| it.1 * it.2));
    let size = ends(&after).intersection(&ends(&before)).last().copied().unwrap_or(0);
    after.retain(|&(axis, stride, length)| stride * length <= size && columns.contains_key(&axis));
    before.retain(|&(_, stride, length)| stride * length <= size && !after.is_empty());
    let is_wanted = |at: &usize| {
        after.iter().all(|(axis, stride, length)| columns[axis].contains(&(at / stride % length)))
    };
    let wanted = Vec::from_iter((0..size).filter(is_wanted));
    before
        .iter()
        .map(|&(axis, stride, length)| (axis, wanted.iter().map(|at| at / stride % length).collect()))
        .collect()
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
