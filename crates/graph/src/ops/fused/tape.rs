//! Differentiates a fused operation by way of its definition.

use std::collections::{HashMap, HashSet};

use super::{Fused, Gradients, define};
use crate::ops::{BinaryOp, Builder, Call, Identity};
use crate::{GraphError, Pure, TensorType, Value};

/// Records what is emitted through it. A fused operation is replaced by its definition, so each has one output.
struct Tape<'a> {
    builder: &'a mut dyn Builder,
    calls: Vec<(Pure, Vec<Value>, Value)>,
}

impl Builder for Tape<'_> {
    fn emit(&mut self, op: Pure, inputs: &[Value]) -> Result<Value, GraphError> {
        if op.is_fused() {
            return Ok(op.define(self, inputs)?[0]);
        }
        let output = self.builder.emit(op.clone(), inputs)?;
        self.calls.push((op, inputs.to_vec(), output));
        Ok(output)
    }

    fn type_of(&self, value: Value) -> &TensorType {
        self.builder.type_of(value)
    }
}

pub(super) fn differentiate(
    op: &dyn Fused,
    builder: &mut dyn Builder,
    inputs: &[Value],
    grads: &[(usize, Value)],
    wanted: &[usize],
) -> Gradients {
    // One value may be given as several inputs, each of which has a gradient of its own.
    let mut inputs = inputs.to_vec();
    for &at in wanted {
        inputs[at] = builder.emit(Identity {}.into(), &[inputs[at]])?;
    }
    let mut tape = Tape { builder, calls: Vec::new() };
    let outputs = define(op, &mut tape, &inputs)?;
    let Tape { builder, calls } = tape;
    let mut reached: HashSet<Value> = wanted.iter().map(|&at| inputs[at]).collect();
    for (_, inputs, output) in &calls {
        if inputs.iter().any(|input| reached.contains(input)) {
            reached.insert(*output);
        }
    }
    let mut sums = HashMap::new();
    for &(output, grad) in grads {
        add_term(builder, &mut sums, outputs[output], grad)?;
    }
    for (op, inputs, output) in calls.iter().rev() {
        let Some(&grad) = sums.get(output) else { continue };
        for (at, &input) in inputs.iter().enumerate().filter(|(_, input)| reached.contains(input)) {
            if let Some(term) = op.gradient(builder, Call { inputs, output: *output, grad }, at)? {
                add_term(builder, &mut sums, input, term)?;
            }
        }
    }
    Ok(wanted.iter().map(|&at| sums.get(&inputs[at]).copied()).collect())
}

fn add_term(
    builder: &mut dyn Builder,
    sums: &mut HashMap<Value, Value>,
    of: Value,
    term: Value,
) -> Result<(), GraphError> {
    let sum = sums.get(&of).map_or(Ok(term), |&sum| builder.emit(BinaryOp::Add.into(), &[sum, term]))?;
    sums.insert(of, sum);
    Ok(())
}
