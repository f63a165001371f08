//! Finds, from a step's feeds alone, the rows of each variable that the step can touch.
//!
//! The answer may include rows that the step will not touch, but never leaves out one that it will. It ignores shapes: an
//! operation that only selects or rearranges elements is taken to pass all of them on.

use std::collections::{HashMap, HashSet};

use stepwise_tensor::{DType, Tensor, kernels};

use crate::{Node, NodeId, Op, Pure, Step, UpdateKind, Value};

/// The most values of a graph that are examined to learn how one variable's ids follow from the feeds.
const MOST_VALUES: usize = 256;
/// The most ids that are worked out for one variable. A step with more touches nearly every shard anyway.
const MOST_IDS: usize = 1024;
/// The most values that are examined for all of a step's variables, each counted with the functions that follow it. The leader's
/// own thread does that, and applies the functions to every step's feeds.
const MOST_WORK: usize = 8192;
/// The most ids that are worked out for all of a step's variables. The leader keeps them while the step waits.
const MOST_IDS_IN_ALL: usize = 16 * MOST_IDS;

/// For each of a step's variables, where its ids come from. `None` if the step may touch any row.
#[derive(Debug)]
pub struct FedIds(Vec<Option<Vec<Source>>>);

/// A feed or a constant, and the functions that turn its elements into ids, the last first.
#[derive(Debug)]
struct Source {
    origin: Origin,
    functions: Vec<Function>,
}

#[derive(Debug)]
enum Origin {
    Feed(usize),
    Constant(Tensor),
}

/// An elementwise operation, with a scalar constant for each input but one.
#[derive(Clone, Debug)]
struct Function {
    op: Pure,
    arguments: Vec<Option<Tensor>>,
}

impl FedIds {
    /// Examines a valid step.
    pub fn new(step: &Step) -> Self {
        let mut ids: Vec<Option<Vec<Value>>> = vec![Some(Vec::new()); step.graph.variables().len()];
        // A read that nothing uses is there only for others to be placed near, and does not run.
        let mut is_used = vec![false; step.graph.nodes().len()];
        let inputs = step.graph.nodes().iter().flat_map(|node| &node.inputs).chain(&step.fetches);
        let controls = step.graph.nodes().iter().flat_map(|node| node.after.iter().copied());
        inputs.map(|value| value.node).chain(controls).for_each(|node| is_used[node.index()] = true);
        for (node, is_used) in step.graph.nodes().iter().zip(is_used) {
            match node.op {
                Op::Read(_) if !is_used => {}
                Op::Read(variable) | Op::Update(variable, UpdateKind::Assign | UpdateKind::Add) => {
                    ids[variable.index()] = None
                }
                Op::Update(variable, UpdateKind::AssignUpload | UpdateKind::ScatterUpload) => {
                    ids[variable.index()] = None
                }
                Op::FindKeys(variable) | Op::AbsentKeys(variable) | Op::ListRows(variable) => {
                    ids[variable.index()] = None
                }
                Op::Lookup(variable)
                | Op::Update(variable, UpdateKind::ScatterAssign | UpdateKind::ScatterAdd)
                | Op::SumRows { variable } => {
                    ids[variable.index()].iter_mut().for_each(|ids| ids.push(node.inputs[0]))
                }
                _ => {}
            }
        }
        let (feeds, mut work) = (step.feeds.iter().copied().zip(0..).collect(), MOST_WORK);
        Self(ids.into_iter().map(|ids| sources(step, &feeds, ids?, &mut work)).collect())
    }

    /// For each variable, the ids that these feeds may lead to, or `None` if they are unknown or many. Some may be out of
    /// range.
    pub fn evaluate(&self, feeds: &[Tensor]) -> Vec<Option<Vec<i64>>> {
        self.evaluate_known(|position| Some(&feeds[position]))
    }

    /// The same, if `feed` gives only some of them.
    pub fn evaluate_known<'a>(&self, feed: impl Fn(usize) -> Option<&'a Tensor>) -> Vec<Option<Vec<i64>>> {
        let mut room = MOST_IDS_IN_ALL;
        let mut evaluate = |sources: &Vec<Source>| {
            let mut ids = Vec::new();
            for Source { origin, functions } in sources {
                let start = match origin {
                    Origin::Feed(position) => feed(*position)?,
                    Origin::Constant(tensor) => tensor,
                };
                if ids.len() + start.len() > MOST_IDS {
                    return None;
                }
                room = room.checked_sub(start.len())?;
                let end = functions.iter().rev().try_fold(start.clone(), |x, function| function.apply(&x))?;
                ids.extend(kernels::cast(&end, DType::I64).ok()?.values::<i64>());
            }
            Some(ids)
        };
        self.0.iter().map(|sources| evaluate(sources.as_ref()?)).collect()
    }
}

impl Function {
    fn apply(&self, x: &Tensor) -> Option<Tensor> {
        let mut inputs = Vec::from_iter(self.arguments.iter().map(|it| it.as_ref().unwrap_or(x).clone()));
        self.op.eval(&mut inputs).ok()?.pop()
    }
}

/// `feeds` has each input's position, and `work` is what is left of [`MOST_WORK`].
fn sources(
    step: &Step,
    feeds: &HashMap<NodeId, usize>,
    ids: Vec<Value>,
    work: &mut usize,
) -> Option<Vec<Source>> {
    let constant = |value: &Value| match &step.graph.node(value.node).op {
        Op::Pure(Pure::Constant(tensor)) if tensor.shape().is_empty() => Some(tensor.clone()),
        _ => None,
    };
    let mut pending: Vec<(Value, Vec<Function>)> = ids.into_iter().map(|ids| (ids, Vec::new())).collect();
    let (mut found, mut seen, mut budget) = (Vec::new(), HashSet::new(), MOST_VALUES);
    while let Some((value, mut functions)) = pending.pop() {
        if functions.is_empty() && !seen.insert(value) {
            continue;
        }
        budget = budget.checked_sub(1)?;
        let node = step.graph.node(value.node);
        *work = work.checked_sub(node.inputs.len().max(1) * (1 + functions.len()))?;
        let passed_on = match &node.op {
            Op::Input { .. } => {
                let position = *feeds.get(&value.node)?;
                found.push(Source { origin: Origin::Feed(position), functions });
                continue;
            }
            Op::Pure(Pure::Constant(tensor)) => {
                found.push(Source { origin: Origin::Constant(tensor.clone()), functions });
                continue;
            }
            Op::Pure(op @ (Pure::Unary(_) | Pure::Binary(_) | Pure::Cast(_))) => {
                let mut arguments: Vec<_> = node.inputs.iter().map(constant).collect();
                let open = arguments.iter().position(Option::is_none).unwrap_or(0);
                arguments[open] = None;
                if arguments[open + 1..].contains(&None) {
                    return None;
                }
                functions.push(Function { op: op.clone(), arguments });
                &node.inputs[open..=open]
            }
            _ => passed_on(node).filter(|_| value.output == 0)?,
        };
        pending.extend(passed_on.iter().map(|&input| (input, functions.clone())));
    }
    Some(found)
}

/// The inputs that every element of the first output is taken from, if there are such.
pub(crate) fn passed_on(node: &Node) -> Option<&[Value]> {
    match &node.op {
        Op::Pure(Pure::Concat(_)) => Some(&node.inputs),
        Op::Pure(Pure::Select(_)) => Some(&node.inputs[1..]),
        op => only_moves_elements(op).then(|| &node.inputs[..1]),
    }
}

/// Whether every element of the first output is an element of the first input.
fn only_moves_elements(op: &Op) -> bool {
    use Pure::*;
    matches!(
        op,
        Op::Split { .. }
            | Op::SplitBy
            | Op::Join
            | Op::SumRows { .. }
            | Op::Pure(
                Identity(_)
                    | StopGradient(_)
                    | NoGradient(_)
                    | Reshape(_)
                    | ExpandDims(_)
                    | Squeeze(_)
                    | BroadcastTo(_)
                    | Transpose(_)
                    | Slice(_)
                    | Gather(_)
                    | TakeAlongAxis(_)
                    | Repeat(_)
                    | Unique(_)
            )
    )
}
