//! One pass over a step's nodes, in order, that changes no variable.

use std::sync::atomic::{AtomicBool, Ordering};

use rayon::prelude::*;
use smallvec::{SmallVec, smallvec};
use stepwise_tensor::{Result, Tensor, TensorError};

use super::update::Update;
use super::value::VariableValue;
use super::{Outside, elementwise, keys, rows, sums};
use crate::ops::{Execution, Outputs};
use crate::{GraphError, Node, NodeId, Op, Pure, Step, UpdateKind, Value, VariableRef};

/// A value in each of its replicas. An unreplicated value has one tensor.
type Replicas = Vec<Tensor>;
type Updates = Vec<(VariableRef, Update)>;

/// The fetches, and the updates in order, each checked so that applying it cannot fail.
pub(super) fn evaluate(
    step: &Step,
    feeds: &[Tensor],
    variables: &[&VariableValue],
    stop: &AtomicBool,
    outside: &Outside,
) -> std::result::Result<(Vec<Tensor>, Updates), GraphError> {
    let mut live = Live::new(step);
    let mut updates = Vec::new();
    for (&input, feed) in step.feeds.iter().zip(feeds) {
        live.put(input.into(), vec![feed.clone()]);
    }
    for (id, takes_slots) in step.graph.ids().zip(step.graph.takers_of_slots()) {
        let node = step.graph.node(id);
        if matches!(node.op, Op::Read(_)) && live.held(id.into()).uses_left == 0 {
            continue;
        }
        let inputs: Vec<_> = node.inputs.iter().map(|&input| live.take(input)).collect();
        let outputs = match &node.op {
            Op::Pure(product @ Pure::Matmul(_)) if live.is_only_summed(node, id) => {
                sum_as_made(node, product, &inputs)
            }
            _ => run(node, takes_slots, inputs, variables, &mut updates, stop, outside),
        };
        let outputs = outputs.map_err(|error| step.graph.blame(id, error))?;
        for (output, tensors) in outputs.into_iter().enumerate() {
            live.put(Value { node: id, output: output as u16 }, tensors);
        }
    }
    Ok((step.fetches.iter().map(|&fetch| live.take(fetch).remove(0)).collect(), updates))
}

fn run(
    node: &Node,
    takes_slots: bool,
    mut inputs: Vec<Replicas>,
    variables: &[&VariableValue],
    updates: &mut Updates,
    stop: &AtomicBool,
    outside: &Outside,
) -> Result<Vec<Replicas>> {
    Ok(match node.op {
        Op::Pure(ref op @ (Pure::ReadBatch(_) | Pure::WriteRows(_)))
            if let Some(reader) = &outside.reader =>
        {
            in_each_replica(node, inputs, |arguments| reader(op, arguments))?
        }
        // Its inputs are handed over, so that the runner can tell the last use of a tape.
        Op::Pure(Pure::Stage(ref stage)) if let Some(run) = &outside.stages => {
            in_each_replica(node, inputs, |given| {
                run(
                    stage,
                    given.iter_mut().map(|it| std::mem::replace(it, Tensor::scalar(0))).collect(),
                    stop,
                )
            })?
        }
        Op::Pure(ref pure) if pure.loops() => {
            in_each_replica(node, inputs, |arguments| run_loop(pure, arguments, stop))?
        }
        Op::Pure(ref pure @ (Pure::Unary(_) | Pure::Binary(_) | Pure::Select(_)))
            if node.replicas.is_none() =>
        {
            vec![vec![elementwise::evaluate(pure, inputs.into_iter().flatten().collect())?]]
        }
        Op::Pure(ref pure) => in_each_replica(node, inputs, |arguments| pure.eval(arguments))?,
        Op::Input { .. } => Vec::new(),
        Op::Read(variable) => vec![vec![variables[variable.index()].whole()?]],
        Op::Lookup(variable) => in_each_replica(node, inputs, |ids| {
            Ok(smallvec![variables[variable.index()].gather(&ids[0], takes_slots)?])
        })?,
        Op::Update(_, UpdateKind::AssignUpload | UpdateKind::ScatterUpload) => {
            return Err(TensorError::Invalid("only a cluster can read an upload".into()));
        }
        Op::Update(variable, kind) => {
            updates.push((
                variable,
                Update::check(variables[variable.index()].table_type(), kind, inputs.concat(), takes_slots)?,
            ));
            Vec::new()
        }
        Op::ReplicaIndex { replicas } => vec![(0..i64::from(replicas)).map(Tensor::scalar).collect()],
        Op::Split { replicas } => vec![rows::split_evenly(&inputs[0][0], replicas as usize)?],
        Op::SplitBy => {
            vec![rows::split(&inputs[0][0], inputs[1].iter().map(|length| length.values::<i64>()[0]))?]
        }
        Op::Join => vec![vec![rows::join(&inputs[0])?]],
        Op::ReplicaSum => vec![vec![sums::sum_replicas(inputs.remove(0))?]],
        Op::FindKeys(variable) => in_each_replica(node, inputs, |given| {
            Ok(smallvec![keys::find(variables[variable.index()], &given[0])?.1])
        })?,
        Op::AbsentKeys(variable) => {
            keys::absent(variables[variable.index()], &inputs[0], &inputs[1])?.map(|it| vec![it]).into()
        }
        Op::ListRows(_) if inputs.pop().is_some_and(|flag| flag[0].bytes() != [0]) => inputs,
        Op::ListRows(variable) => variables[variable.index()].list_rows()?.map(|it| vec![it]).into(),
        Op::SumRows { variable } => {
            let (ids, sums) = sums::sum_rows(
                variables[variable.index()].table_type(),
                &inputs[0],
                &inputs[1],
                takes_slots,
            )?;
            vec![vec![ids], vec![sums]]
        }
    })
}

/// The sum of a product over its replicas, which never all exist at once. Its [`Op::ReplicaSum`] then has only this one term.
fn sum_as_made(node: &Node, product: &Pure, inputs: &[Replicas]) -> Result<Vec<Replicas>> {
    let term = |replica: usize| {
        let mut arguments = Vec::from_iter(inputs.iter().map(|input| input[replica % input.len()].clone()));
        Ok(product.eval(&mut arguments)?.remove(0))
    };
    Ok(vec![vec![sums::sum_made(0..node.replicas.unwrap_or(1) as usize, &term)?]])
}

fn run_loop(op: &Pure, inputs: &[Tensor], stop: &AtomicBool) -> Result<Outputs> {
    let mut execution = Execution::new(op.clone(), inputs.to_vec());
    while !stop.load(Ordering::Relaxed) {
        if let Some(outputs) = execution.resume()? {
            return Ok(outputs);
        }
    }
    Err(TensorError::Invalid("it was stopped".into()))
}

/// Calls `kernel` on each replica's inputs. If several fail, the error is that of the lowest.
fn in_each_replica(
    node: &Node,
    inputs: Vec<Replicas>,
    kernel: impl Fn(&mut [Tensor]) -> Result<Outputs> + Sync,
) -> Result<Vec<Replicas>> {
    const REPLICAS_PER_JOB: usize = 8;
    let count = node.replicas.unwrap_or(1) as usize;
    let mut arguments = vec![SmallVec::<[Tensor; 2]>::new(); count];
    for mut input in inputs {
        if input.len() < count {
            input = vec![input.remove(0); count];
        }
        arguments.iter_mut().zip(input).for_each(|(arguments, tensor)| arguments.push(tensor));
    }
    let jobs = arguments.into_par_iter().with_min_len(REPLICAS_PER_JOB);
    let results: Vec<Result<Outputs>> = jobs.map(|mut arguments| kernel(&mut arguments)).collect();
    let mut outputs = vec![Replicas::new(); node.outputs.len()];
    for result in results {
        outputs.iter_mut().zip(result?).for_each(|(output, tensor)| output.push(tensor));
    }
    Ok(outputs)
}

/// The values that something has yet to use. The last user gets the only reference, and so may overwrite it.
struct Live(Vec<SmallVec<[Held; 1]>>);

#[derive(Clone, Default)]
struct Held {
    uses_left: usize,
    is_summed: bool,
    tensors: Replicas,
}

impl Live {
    fn new(step: &Step) -> Self {
        let nodes = step.graph.nodes();
        let mut live =
            Self(nodes.iter().map(|node| smallvec![Held::default(); node.outputs.len()]).collect());
        for &value in nodes.iter().flat_map(|node| &node.inputs).chain(&step.fetches) {
            live.held(value).uses_left += 1;
        }
        for sum in nodes.iter().filter(|node| matches!(node.op, Op::ReplicaSum)) {
            live.held(sum.inputs[0]).is_summed = true;
        }
        live
    }

    /// Whether a node's result has one shape in all its replicas, and its one use is their sum.
    fn is_only_summed(&mut self, node: &Node, id: NodeId) -> bool {
        let held = self.held(id.into());
        held.is_summed && held.uses_left == 1 && node.outputs[0].dims.iter().all(|dim| dim.known().is_some())
    }

    fn held(&mut self, value: Value) -> &mut Held {
        &mut self.0[value.node.index()][usize::from(value.output)]
    }

    fn put(&mut self, value: Value, tensors: Replicas) {
        let held = self.held(value);
        if held.uses_left > 0 {
            held.tensors = tensors;
        }
    }

    fn take(&mut self, value: Value) -> Replicas {
        let held = self.held(value);
        held.uses_left -= 1;
        if held.uses_left == 0 { std::mem::take(&mut held.tensors) } else { held.tensors.clone() }
    }
}
