//! The gradient of the user's own code is one more stage, which goes on from where that left off.

use std::collections::HashSet;

use super::Result;
use super::control::ControlCall;
use super::emitter::Emitter;
use crate::ops::{Axis, Pass, Stage};
use crate::{Constraint, NodeId, Pure, Value};

/// The gradient of each wanted input of the node `id`, which is `stage`, unless the results in use do not depend on it.
pub(super) fn backward(
    emitter: &mut Emitter,
    id: NodeId,
    stage: &Stage,
    call: &ControlCall,
) -> Result<Vec<Option<Value>>> {
    let (graph, first) = (&*emitter.graph, stage.lengths() + 1);
    let Pass::Forward { differentiable, only_for, .. } = &stage.pass else {
        return Err(graph.blame(id, format!("the gradient of {} has no gradient itself", stage.name)));
    };
    let place = |&input: &usize| differentiable.binary_search(&input.checked_sub(first)?).ok();
    let Some(places) = call.wanted.iter().map(place).collect::<Option<Vec<_>>>() else {
        let message =
            format!("{} has no gradient for that input: give it one, or use stop_gradient", stage.name);
        return Err(graph.blame(id, message));
    };
    if call.grads.iter().any(|&(_, grad)| graph.replicas_of(grad) != graph.node(id).replicas) {
        let message = format!(
            "{} ran once, so replicas cannot each differentiate it: call it inside replicate",
            stage.name
        );
        return Err(graph.blame(id, message));
    }
    // It gives every gradient, whichever are wanted, so that the planner makes one operation of several optimizers'.
    let (mut inputs, mut results) = (Vec::new(), Vec::new());
    for argument in differentiable.iter().map(|&at| call.inputs[first + at]) {
        let ty = emitter.graph.type_of(argument).clone();
        for (axis, _) in ty.dims.iter().enumerate().filter(|(_, dim)| dim.known().is_none()) {
            inputs.push(emitter.pure(Pure::Dim { axis }, &[argument])?);
        }
        results.push((
            ty.dtype,
            ty.dims.iter().map(|dim| dim.known().map_or(Axis::Given, Axis::Fixed)).collect(),
        ));
    }
    inputs.push(Value { node: id, output: stage.results.len() as u16 });
    inputs.extend(call.grads.iter().map(|&(_, grad)| grad));
    let pass = Pass::Backward { given: call.grads.iter().map(|&(result, _)| result).collect() };
    let beside = Constraint { near: Some(id), ..Constraint::default() };
    let outer = std::mem::replace(&mut emitter.context.constraint, beside);
    let added = emitter.pure(Stage { pass, results, name: stage.name.clone(), ..*stage }, &inputs);
    emitter.context.constraint = outer;
    let node = added?.node;
    let is_given = |result: &usize| call.grads.iter().any(|(given, _)| given == result);
    let apart: HashSet<usize> =
        only_for.iter().filter(|(_, results)| !results.iter().any(is_given)).map(|&(at, _)| at).collect();
    let gradient = |place: usize| {
        (!apart.contains(&differentiable[place])).then_some(Value { node, output: place as u16 })
    };
    Ok(places.into_iter().map(gradient).collect())
}
