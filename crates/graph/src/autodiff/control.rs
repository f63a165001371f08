//! Gradients of branches and scans. Each is one more operation of the same kind, whose body works the forward
//! one out again and then differentiates it. So a scan keeps only its carries for the backward pass.

use stepwise_tensor::Tensor;

use super::emitter::Emitter;
use super::{Gradient, Result};
use crate::ops::{BinaryOp, Body, BroadcastTo, Cast, Cond, Reduce, ReduceOp, Reshape, Scan, Scatter};
use crate::{Context, Graph, NodeId, Op, Pure, Region, TensorType, Value};

/// One use of a branch or a loop, to be differentiated.
pub(super) struct ControlCall<'a> {
    pub inputs: &'a [Value],
    /// The outputs that have gradients, by position, and those gradients.
    pub grads: &'a [(usize, Value)],
    /// The positions of the inputs whose gradients are wanted.
    pub wanted: &'a [usize],
}

/// The gradient of each wanted input.
pub(super) fn cond(emitter: &mut Emitter<'_>, op: &Cond, call: &ControlCall<'_>) -> Result<Vec<Value>> {
    let backward = |body: &Body| {
        let mut draft = Draft::new(&emitter.context);
        let arguments = draft.parameters(body.parameters())?;
        let seed = |&(output, _): &(usize, Value)| Ok((output, draft.parameter(&body.types()[output])?));
        let seeds = call.grads.iter().map(seed).collect::<Result<Vec<_>>>()?;
        let wanted: Vec<_> = call.wanted.iter().map(|input| input - 1).collect();
        let results = draft.pull_back(body, &arguments, &seeds, &wanted)?;
        draft.finish(results)
    };
    let backward = Cond { then: backward(&op.then)?, otherwise: backward(&op.otherwise)? };
    let inputs: Vec<_> = call.inputs.iter().copied().chain(call.grads.iter().map(|grad| grad.1)).collect();
    emit_all(emitter, backward, &inputs)
}

/// The gradient of each wanted input, from a scan that runs the other way.
///
/// That one carries the gradient of the carry and the running sums for the fixed inputs. Its sequences are
/// the forward carries, the forward sequences and the gradients of the stacks.
pub(super) fn scan(emitter: &mut Emitter<'_>, op: &Scan, call: &ControlCall<'_>) -> Result<Vec<Value>> {
    let (types, first_fixed) = (op.body.parameters(), op.carries + op.sequences);
    let floats: Vec<_> = (0..op.carries).filter(|&carry| types[carry].dtype.is_float()).collect();
    let sums: Vec<_> = call.wanted.iter().copied().filter(|&input| input >= first_fixed).collect();
    let rows = call.wanted.iter().copied().filter(|input| (op.carries..first_fixed).contains(input));
    let carried = [&floats[..], &sums].concat();
    let differentiated: Vec<_> = carried.iter().copied().chain(rows).collect();
    let stacks: Vec<_> = call.grads.iter().copied().filter(|&(output, _)| output >= op.carries).collect();

    let mut draft = Draft::new(&emitter.context);
    let of_gradient =
        |&input: &usize| TensorType { dtype: types[input].dtype.widened(), ..types[input].clone() };
    let carry = draft.parameters(&Vec::from_iter(carried.iter().map(of_gradient)))?;
    let mut arguments = draft.parameters(&types[..first_fixed])?;
    let stack_rows = draft.parameters(stacks.iter().map(|&(output, _)| &op.body.types()[output]))?;
    arguments.extend(draft.parameters(&types[first_fixed..])?);
    let mut seeds: Vec<_> = floats.iter().copied().zip(carry.iter().copied()).collect();
    seeds.extend(stacks.iter().map(|&(output, _)| output).zip(stack_rows));
    let mut results = draft.pull_back(&op.body, &arguments, &seeds, &differentiated)?;
    for (result, &sum) in results.iter_mut().zip(&carry).skip(floats.len()) {
        *result = add_into(&mut draft.emitter(), sum.into(), *result)?;
    }
    let (carries, sequences) = (carried.len(), first_fixed + stacks.len());
    let backward = Scan { body: draft.finish(results)?, carries, sequences, reverse: !op.reverse };

    let mut inputs = Vec::new();
    for &input in &carried {
        let grad = call.grads.iter().find(|&&(output, _)| output == input && input < op.carries);
        inputs.push(grad.map_or_else(|| zeros_like(emitter, call.inputs[input]), |grad| Ok(grad.1))?);
    }
    inputs.extend(carries_at_each_row(emitter, op, call.inputs)?);
    inputs.extend(&call.inputs[op.carries..first_fixed]);
    inputs.extend(stacks.iter().map(|&(_, grad)| grad));
    inputs.extend(&call.inputs[first_fixed..]);
    let outputs = emit_all(emitter, backward, &inputs)?;
    let gradient = |&input: &usize| {
        let output = outputs[differentiated.iter().position(|&it| it == input).expect("each is listed")];
        // A scan of no rows cannot tell the lengths that its rows would have had.
        let (shape, lengths) = shape_of(emitter, call.inputs[input])?;
        let shape = shape.into_iter().map(|length| length.map(|length| length as i64)).collect();
        emitter.pure(Reshape { shape }, &[&[output], &lengths[..]].concat())
    };
    call.wanted.iter().map(gradient).collect()
}

/// `sum + term`. The gradient of a gather goes straight into its rows, or each round would cost the whole tensor.
fn add_into(emitter: &mut Emitter<'_>, mut sum: Value, term: Value) -> Result<Value> {
    let mut terms = vec![term];
    while let Some(term) = terms.pop() {
        let (graph, node) = (&*emitter.graph, emitter.graph.node(term.node).clone());
        if is_scattered(graph, term) {
            sum = emitter.emit(node.op, &[sum, node.inputs[1], node.inputs[2]])?;
        } else if node.op == Op::Pure(Pure::from(BinaryOp::Add))
            && node.inputs.iter().all(|&part| graph.type_of(part) == graph.type_of(term))
            && node.inputs.iter().any(|&part| is_scattered(graph, part))
        {
            terms.extend(&node.inputs);
        } else {
            sum = emitter.pure(BinaryOp::Add, &[sum, term])?;
        }
    }
    Ok(sum)
}

/// Whether it is zeroes with some slices added.
fn is_scattered(graph: &Graph, x: Value) -> bool {
    let mut sources = std::iter::successors(Some(graph.node(x.node)), |node| {
        node.inputs.first().map(|input| graph.node(input.node))
    })
    .map(|node| &node.op);
    matches!(sources.next(), Some(Op::Pure(Pure::Scatter(Scatter { add: true, .. }))))
        && matches!(sources.next(), Some(Op::Pure(Pure::BroadcastTo(_))))
        && matches!(sources.next(), Some(Op::Pure(Pure::Constant(x))) if x.bytes().iter().all(|&byte| byte == 0))
}

/// The stack of the carries that went into each row.
fn carries_at_each_row(emitter: &mut Emitter<'_>, op: &Scan, inputs: &[Value]) -> Result<Vec<Value>> {
    if op.carries == 0 {
        return Ok(Vec::new());
    }
    let mut draft = Draft::new(&emitter.context);
    let arguments = draft.parameters(op.body.parameters())?;
    let mut results = op.body.inline(&mut draft.graph, &arguments)?;
    results.truncate(op.carries);
    results.extend(arguments[..op.carries].iter().map(|&carry| Value::from(carry)));
    let recording = Scan { body: draft.finish(results)?, ..op.clone() };
    Ok(emit_all(emitter, recording, inputs)?.split_off(op.carries))
}

/// A body under construction.
struct Draft {
    graph: Graph,
    region: Region,
    context: Context,
}

impl Draft {
    fn new(outer: &Context) -> Self {
        let context = Context { origin: outer.origin.clone(), ..Context::default() };
        Self {
            graph: Graph::default(),
            region: Region { branch: Some(NodeId(0)..NodeId(u32::MAX)), ..Region::default() },
            context,
        }
    }

    fn emitter(&mut self) -> Emitter<'_> {
        Emitter { graph: &mut self.graph, context: self.context.clone() }
    }

    fn parameter(&mut self, ty: &TensorType) -> Result<NodeId> {
        let name = self.region.parameters.len().to_string();
        self.region.parameters.push((name.clone(), ty.clone()));
        Ok(self.emitter().emit(Op::Input { name, ty: ty.clone() }, &[])?.node)
    }

    fn parameters<'a>(&mut self, types: impl IntoIterator<Item = &'a TensorType>) -> Result<Vec<NodeId>> {
        types.into_iter().map(|ty| self.parameter(ty)).collect()
    }

    /// The gradients of some of a body's arguments, given those of some of its results.
    fn pull_back(
        &mut self,
        body: &Body,
        arguments: &[NodeId],
        seeds: &[(usize, NodeId)],
        wanted: &[usize],
    ) -> Result<Vec<Value>> {
        let results = body.inline(&mut self.graph, arguments)?;
        let mut emitter = self.emitter();
        // The gradient of this total is what is wanted. The total itself is never computed.
        let mut terms = vec![emitter.pure(Pure::Constant(Tensor::scalar(0f64)), &[])?];
        for &(result, seed) in seeds {
            let weighted = emitter.pure(BinaryOp::Mul, &[results[result], seed.into()])?;
            let axes = (0..emitter.graph.type_of(weighted).dims.len()).collect();
            let sum = emitter.pure(Reduce { op: ReduceOp::Sum, axes, keep_dims: false }, &[weighted])?;
            terms.push(emitter.pure(Cast { dtype: stepwise_tensor::DType::F64 }, &[sum])?);
        }
        let total = emitter.add_all(&terms)?;
        let xs: Vec<Value> = wanted.iter().map(|&position| arguments[position].into()).collect();
        let gradients = emitter.graph.gradients(total, &xs, emitter.context.clone())?;
        let dense = |(gradient, &x)| match gradient {
            Gradient::Dense(value) => Ok(value),
            _ => zeros_like(&mut emitter, x),
        };
        gradients.into_iter().zip(&xs).map(dense).collect()
    }

    fn finish(self, results: Vec<Value>) -> Result<Body> {
        Ok(self.graph.outline(&self.region, &[results])?.bodies.remove(0))
    }
}

fn emit_all(emitter: &mut Emitter<'_>, op: impl Into<Pure>, inputs: &[Value]) -> Result<Vec<Value>> {
    let node = emitter.pure(op, inputs)?.node;
    Ok((0..emitter.graph.node(node).outputs.len() as u16).map(|output| Value { node, output }).collect())
}

/// A shape attribute, and the inputs that fill its gaps.
fn shape_of(emitter: &mut Emitter<'_>, x: Value) -> Result<(Vec<Option<usize>>, Vec<Value>)> {
    let shape: Vec<_> = emitter.graph.type_of(x).dims.iter().map(|dim| dim.known()).collect();
    let gaps = (0..shape.len()).filter(|&axis| shape[axis].is_none());
    let lengths = gaps.map(|axis| emitter.pure(Pure::Dim { axis }, &[x])).collect::<Result<_>>()?;
    Ok((shape, lengths))
}

fn zeros_like(emitter: &mut Emitter<'_>, x: Value) -> Result<Value> {
    let zero =
        Tensor::zeros(emitter.graph.type_of(x).dtype.widened(), &[]).expect("a scalar is stored inline");
    let (zero, (shape, lengths)) = (emitter.pure(Pure::Constant(zero), &[])?, shape_of(emitter, x)?);
    emitter.pure(BroadcastTo { shape }, &[&[zero], &lengths[..]].concat())
}
