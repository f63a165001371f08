//! Follows the ids of a table's lookups back to the hashes that they come from.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{Graph, NodeId, Op, Pure, Value, VariableRef};
use stepwise_tensor::{DType, Tensor, kernels};

use crate::columns::{self, Columns};

/// A node and one of its outputs.
type Key = (u32, u16);
/// The first and the last column that a feature takes, unless it takes all.
type Place = Option<(usize, usize)>;
/// Sums of constants may be exponentially many, so after this many visits none is followed.
const MOST_VISITS_WITH_OFFSETS: usize = 1 << 18;
/// How many operations in a row may make a constant.
const MOST_FOLDED_DEPTH: usize = 6;

/// How far to look.
#[derive(Clone, Copy)]
pub struct Reach {
    /// Behind a `hash`.
    pub through_hashes: bool,
    /// Through floats, masks and `one_hot`, none of which the first records had.
    pub indirectly: bool,
}

/// What a table's ids come from. An offset is what is added to a value on its way to them.
#[derive(Default, pyo3::IntoPyObject)]
pub struct Sources(
    /// Whether there is a `hash`.
    bool,
    /// For each `hash(x) % n`, and each bare `x % n` of named values: `n`, the [`recipe`] of `x`, whether it is bare, and the offset.
    BTreeSet<(i64, String, bool, i64)>,
    /// For each of those remainders, column by column: the parts of its [`Feature`], `n` and the offset.
    BTreeSet<(String, usize, Place, i64, i64)>,
    /// The named values, with their offsets.
    BTreeSet<(Key, i64)>,
    /// All the integers.
    BTreeSet<Key>,
);

/// Those of one table.
pub fn sources(graph: &Graph, table: VariableRef, names: &BTreeMap<Key, String>, reach: Reach) -> Sources {
    let Sources(mut has_hash, mut moduli, mut ranges, mut named, mut integers) = Sources::default();
    let mut pending =
        Vec::from_iter(row_ids(graph, table, reach).into_iter().map(|it| (it, Columns::new(), 0, true)));
    let (mut seen, mut plain, mut remainders) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    while let Some((value, columns, offset, is_plain)) = pending.pop() {
        let (node, dtype) = (graph.node(value.node), graph.type_of(value).dtype);
        let key = (value.node.0, value.output);
        let is_followed = dtype.is_integer() || reach.indirectly && dtype != DType::Bool;
        if !is_followed || !seen.insert((key, columns.clone(), offset, is_plain)) {
            continue;
        }
        integers.extend(dtype.is_integer().then_some(key));
        named.extend(names.contains_key(&key).then_some((key, offset)));
        plain.extend(is_plain.then_some((key, offset)));
        let counts = counts(graph, value, reach);
        remainders.extend(counts.is_some().then(|| (key, columns.clone(), offset)));
        let is_hash = name(graph, value) == "hash";
        has_hash |= is_hash;
        let is_opaque = matches!(
            node.op,
            Op::Pure(Pure::Dim { .. } | Pure::ReadBatch(_))
                | Op::Lookup(_)
                | Op::FindKeys(_)
                | Op::AbsentKeys(_)
        );
        if is_opaque || is_hash && !reach.through_hashes {
            continue;
        }
        let shifts = match is_hash || counts.is_some() || seen.len() > MOST_VISITS_WITH_OFFSETS {
            true => vec![(columns, 0)],
            false => shifted(graph, value, columns, offset),
        };
        let is_shift = matches!(name(graph, value), "add" | "sub")
            && node.inputs.iter().any(|&it| numbers(graph, it).is_some());
        let is_plain = is_plain
            && (is_shift || !matches!(node.op, Op::Pure(Pure::Unary(_) | Pure::Binary(_) | Pure::Select(_))));
        for (columns, offset) in shifts {
            let sources = columns::sources(graph, value, &columns);
            pending.extend(sources.into_iter().map(|(it, own)| (it, own, offset, is_plain)));
        }
    }
    for ((node, output), columns, offset) in remainders {
        let remainder = Value { node: NodeId(node), output };
        let Some((x, operand, counts)) = counts(graph, remainder, reach) else { continue };
        let is_bare = name(graph, x) != "hash";
        // Beside a lookup by the plain ids, a step away from those only picks among them.
        let is_own = |roots: Vec<Key>| {
            let is_step = matches!(name(graph, x), "add" | "sub")
                && roots.iter().any(|&it| plain.contains(&(it, offset)));
            !roots.is_empty() && !is_step
        };
        if !is_bare || is_own(named_roots(graph, x, names)) {
            let of = recipe(graph, x, names);
            let own = by_column(graph, remainder, &columns, operand, &counts)
                .unwrap_or_else(|| counts.iter().map(|&it| (columns.clone(), it)).collect());
            // Of several sizes, most are other tables'.
            let held = if is_bare { own.iter().map(|it| it.1).collect() } else { counts };
            moduli.extend(held.into_iter().map(|it| (it, of.clone(), is_bare, offset)));
            for (columns, count) in own {
                let sources = columns::sources(graph, remainder, &columns);
                let columns = sources.into_iter().find(|it| it.0 == x).map(|it| it.1).unwrap_or_default();
                let Feature { words, width, place } = feature(graph, x, &columns, names);
                ranges.insert((words, width, place, count, offset));
            }
        }
    }
    Sources(has_hash, moduli, ranges, named, integers)
}

fn name(graph: &Graph, value: Value) -> &str {
    if let Op::Pure(pure) = &graph.node(value.node).op { pure.name() } else { "" }
}

/// The numbers of a constant, or of a short vector that a few operations make from constants.
fn numbers(graph: &Graph, value: Value) -> Option<Vec<i64>> {
    fn fold(graph: &Graph, value: Value, depth: usize) -> Option<Tensor> {
        use Pure::*;
        let node = graph.node(value.node);
        let size =
            graph.type_of(value).dims.iter().try_fold(1usize, |size, it| size.checked_mul(it.known()?))?;
        match &node.op {
            Op::Pure(Constant(it)) => Some(it.clone()),
            Op::Pure(
                op @ (Arange(_) | Binary(_) | Cast(_) | Concat(_) | Cumsum(_) | ExpandDims(_) | Pad(_)
                | Reshape(_) | Slice(_)),
            ) if size <= columns::MOST_COLUMNS => {
                let inputs = node.inputs.iter().map(|&it| fold(graph, it, depth.checked_sub(1)?));
                op.eval(&mut inputs.collect::<Option<Vec<_>>>()?).ok()?.into_iter().next()
            }
            _ => None,
        }
    }
    Some(kernels::cast(&fold(graph, value, MOST_FOLDED_DEPTH)?, DType::I64).ok()?.values::<i64>().to_vec())
}

/// For `x % n`, or `x & (n - 1)`, with a fixed `n`: `x`, the other operand, and each `n`.
fn counts(graph: &Graph, value: Value, reach: Reach) -> Option<(Value, Value, Vec<i64>)> {
    let &[a, b] = &graph.node(value.node).inputs[..] else { return None };
    let masked =
        |x, mask| Some((x, mask, numbers(graph, mask)?.iter().map(|it| it.saturating_add(1)).collect()));
    match name(graph, value) {
        "mod" if reach.indirectly || matches!(graph.node(b.node).op, Op::Pure(Pure::Constant(_))) => {
            Some((a, b, numbers(graph, b)?))
        }
        "and" if reach.indirectly => masked(a, b).or_else(|| masked(b, a)),
        _ => None,
    }
}

/// The offset of a value's inputs. A constant with a number for each column gives each column its own.
fn shifted(graph: &Graph, value: Value, columns: Columns, offset: i64) -> Vec<(Columns, i64)> {
    let term =
        |of: Value, sign: i64| Some((by_column(graph, value, &columns, of, &numbers(graph, of)?)?, sign));
    let found = match (name(graph, value), &graph.node(value.node).inputs[..]) {
        ("add", &[a, b]) => term(b, 1).or_else(|| term(a, 1)),
        ("sub", &[_, b]) => term(b, -1),
        _ => None,
    };
    let Some((terms, sign)) = found else { return vec![(columns, offset)] };
    terms.into_iter().map(|(own, it)| (own, offset.wrapping_add(it.wrapping_mul(sign)))).collect()
}

/// Some columns of a value, each with the number that an `operand` has for it, if those lie along one axis.
fn by_column(
    graph: &Graph,
    value: Value,
    columns: &Columns,
    operand: Value,
    numbers: &[i64],
) -> Option<Vec<(Columns, i64)>> {
    if let &[number] = numbers {
        return Some(vec![(columns.clone(), number)]);
    }
    let mut lengths = graph.type_of(operand).dims.iter().rev().map(|it| it.known());
    let from_last =
        lengths.position(|it| it == Some(numbers.len()) && numbers.len() <= columns::MOST_COLUMNS)?;
    let axis = graph.type_of(value).dims.len() - 1 - from_last;
    let wanted = (0..numbers.len()).filter(|at| columns.get(&axis).is_none_or(|it| it.contains(at)));
    let only = |at| {
        let mut own = columns.clone();
        own.insert(axis, [at].into());
        (own, numbers[at])
    };
    Some(wanted.map(only).collect())
}

/// The ids by which rows are taken from a variable, or from what is computed from it and has as many.
fn row_ids(graph: &Graph, variable: VariableRef, reach: Reach) -> Vec<Value> {
    let rows = graph.variable(variable).shape.first().copied();
    let (mut is_by_row, mut ids) = (Vec::<bool>::new(), Vec::new());
    // For a value with a column for each row, the nodes that spread ids over those.
    let mut hot = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for (id, node) in (0..).map(NodeId).zip(graph.nodes()) {
        let mut inputs = node.inputs.iter().map(|input| is_by_row[input.node.index()]);
        let (looked_up, follows) = match &node.op {
            Op::Read(it) => (None, *it == variable),
            Op::Lookup(it) => ((*it == variable).then_some(0), false),
            Op::Pure(Pure::Gather(it)) if it.axis == 0 => ((inputs.next() == Some(true)).then_some(1), false),
            // A product has the rows of its first factor alone.
            Op::Pure(pure) if pure.name() == "matmul" || pure.is_fused() => {
                (None, inputs.next() == Some(true))
            }
            _ => (None, inputs.any(|it| it)),
        };
        ids.extend(looked_up.map(|input| node.inputs[input]));
        let dims = node.outputs.first().map_or(&[][..], |ty| &ty.dims[..]);
        let has_its_axes = dims.len() == graph.variable(variable).shape.len();
        is_by_row.push(follows && has_its_axes && dims.first().and_then(|it| it.known()) == rows);
        let hot_in = |inputs: &[Value]| {
            BTreeSet::from_iter(inputs.iter().filter_map(|it| hot.get(&it.node)).flatten().copied())
        };
        let own = match &node.op {
            Op::Pure(Pure::Matmul(_)) => {
                let used = hot_in(&node.inputs[..usize::from(is_by_row[node.inputs[1].node.index()])]);
                ids.extend(used.into_iter().map(|it| graph.node(it).inputs[0]));
                continue;
            }
            _ if !reach.indirectly || dims.last().and_then(|it| it.known()) != rows => continue,
            Op::Pure(Pure::OneHot(_)) => [id].into(),
            // As imported models spell it.
            Op::Pure(it) if it.name() == "eq" && graph.type_of(node.inputs[1]).dims.len() == 1 => [id].into(),
            _ => hot_in(&node.inputs),
        };
        hot.extend((!own.is_empty()).then_some((id, own)));
    }
    ids
}

/// Spells out how a value is computed from named ones, in a way that does not depend on the rest of the graph.
fn recipe(graph: &Graph, value: Value, names: &BTreeMap<Key, String>) -> String {
    let (mut pending, mut seen, mut words) = (vec![value], BTreeSet::new(), Vec::new());
    while let Some(Value { node: id, output }) = pending.pop() {
        let node = graph.node(id);
        if let Some(name) = names.get(&(id.0, output)) {
            words.push(name.clone());
        } else if seen.insert((id.0, output)) {
            match &node.op {
                Op::Pure(Pure::Constant(tensor)) if !tensor.shape().is_empty() => {}
                Op::Pure(Pure::ReadBatch(_)) => {}
                Op::Pure(Pure::Stage(stage)) => words.push(stage.name.clone()),
                Op::Pure(pure) => words.push(serde_json::to_string(pure).expect("operations are plain data")),
                _ => {}
            }
            pending.extend(&node.inputs);
        }
    }
    words.join(" ")
}

/// What some columns of a value are made from.
struct Feature {
    /// As a [`recipe`], and the same wherever in a matrix they are.
    words: String,
    /// How many columns the named values have.
    width: usize,
    place: Place,
}

fn feature(graph: &Graph, value: Value, columns: &Columns, names: &BTreeMap<Key, String>) -> Feature {
    let (mut width, mut place) = (0, BTreeSet::<usize>::new());
    let (mut pending, mut seen, mut words) = (vec![(value, columns.clone())], BTreeSet::new(), Vec::new());
    while let Some((value, columns)) = pending.pop() {
        if let Some(name) = names.get(&(value.node.0, value.output)) {
            words.push(name.clone());
            let dims = &graph.type_of(value).dims;
            // The first axis is that of the examples, unless no other has a fixed length.
            let lengths = dims.iter().skip(1).filter_map(|it| it.known()).reduce(usize::saturating_mul);
            width = width.max(lengths.or_else(|| dims.first()?.known()).unwrap_or(1));
            let parts = columns.iter().rev().filter(|(axis, it)| dims[**axis].known() != Some(it.len()));
            place.extend(parts.map(|it| it.1).min_by_key(|it| it.len()).into_iter().flatten());
        } else if seen.insert((value.node.0, value.output, columns.clone())) {
            match &graph.node(value.node).op {
                Op::Pure(Pure::Dim { .. } | Pure::ReadBatch(_)) => continue,
                Op::Pure(op @ (Pure::Unary(_) | Pure::Binary(_))) => {
                    let terms = graph.node(value.node).inputs.iter().filter_map(|&it| numbers(graph, it));
                    words.extend(terms.filter(|it| it.len() == 1).map(|it| it[0].to_string()));
                    words.push(op.name().into());
                }
                _ => {}
            }
            pending.extend(columns::sources(graph, value, &columns));
        }
    }
    Feature { words: words.join(" "), width, place: place.first().copied().zip(place.last().copied()) }
}

/// The named values that one is computed from, but for those that only give it a length or random numbers.
fn named_roots(graph: &Graph, value: Value, names: &BTreeMap<Key, String>) -> Vec<Key> {
    let (mut pending, mut seen) = (vec![value], BTreeSet::new());
    while let Some(value @ Value { node, output }) = pending.pop() {
        let is_end = names.contains_key(&(node.0, output))
            || matches!(graph.node(node).op, Op::Pure(Pure::Dim { .. }))
            || name(graph, value).starts_with("random_");
        if seen.insert((node.0, output)) && !is_end {
            pending.extend(&graph.node(node).inputs);
        }
    }
    seen.into_iter().filter(|it| names.contains_key(it)).collect()
}
