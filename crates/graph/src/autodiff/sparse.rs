//! Gradients through lookups, which stay as rows and never take the variable's whole shape.

use stepwise_tensor::{DType, Tensor};

use super::emitter::Emitter;
use super::{Result, by_replicas};
use crate::ops::{BroadcastTo, Call, Cast, Concat, Gather, Reshape, Scatter, SegmentSum, Unique};
use crate::{Op, Pure, Value, VariableRef};

/// Ids of any shape, and a row for each.
#[derive(Clone, Copy)]
pub(super) struct Rows {
    pub ids: Value,
    pub values: Value,
}

/// The gradient of a variable from those of its lookups.
pub(super) fn sum(emitter: &mut Emitter<'_>, variable: VariableRef, lookups: Vec<Rows>) -> Result<Rows> {
    let mut sums = Vec::new();
    for lookups in by_replicas(emitter.graph, lookups, |rows| rows.values).into_values() {
        sums.push(sum_rows(emitter, variable, &lookups)?);
    }
    if let [only] = sums[..] { Ok(only) } else { sum_rows(emitter, variable, &sums) }
}

fn sum_rows(emitter: &mut Emitter<'_>, variable: VariableRef, parts: &[Rows]) -> Result<Rows> {
    // A lone lookup keeps its very ids, so that the planner can send the gradient back along the same route.
    let Rows { ids, values } =
        if let [only] = *parts { only } else { concatenate(emitter, variable, parts)? };
    let ids = emitter.emit(Op::SumRows { variable }, &[ids, values])?;
    Ok(Rows { ids, values: Value { output: 1, ..ids } })
}

/// As [`sum`], but each replica keeps its own.
pub(super) fn sum_within_replica(
    emitter: &mut Emitter<'_>,
    variable: VariableRef,
    lookups: Vec<Rows>,
) -> Result<Rows> {
    let all = concatenate(emitter, variable, &lookups)?;
    let ids = emitter.pure(Unique {}, &[all.ids])?;
    let (inverse, count) = (Value { output: 1, ..ids }, emitter.pure(Pure::Dim { axis: 0 }, &[ids])?);
    Ok(Rows { ids, values: emitter.pure(SegmentSum { segments: None }, &[all.values, inverse, count])? })
}

/// One int64 vector of all the ids, and their rows.
fn concatenate(emitter: &mut Emitter<'_>, variable: VariableRef, parts: &[Rows]) -> Result<Rows> {
    let row = emitter.graph.variable(variable).row_shape().iter().map(|&length| Some(length as i64));
    let shape: Vec<_> = std::iter::once(Some(-1)).chain(row).collect();
    let (mut ids, mut values) = (Vec::new(), Vec::new());
    for &(mut part) in parts {
        if emitter.graph.type_of(part.ids).dtype != DType::I64 {
            part.ids = emitter.pure(Cast { dtype: DType::I64 }, &[part.ids])?;
        }
        if emitter.graph.type_of(part.ids).dims.len() != 1 {
            part.ids = emitter.pure(Reshape { shape: vec![Some(-1)] }, &[part.ids])?;
            part.values = emitter.pure(Reshape { shape: shape.clone() }, &[part.values])?;
        }
        ids.push(part.ids);
        values.push(part.values);
    }
    Ok(Rows {
        ids: emitter.pure(Concat { axis: 0 }, &ids)?,
        values: emitter.pure(Concat { axis: 0 }, &values)?,
    })
}

pub(super) fn add_to(emitter: &mut Emitter<'_>, dense: Value, rows: Rows) -> Result<Value> {
    emitter.pure(Scatter { axis: 0, add: true }, &[dense, rows.ids, rows.values])
}

/// The gradient of the values of an [`Op::SumRows`]. Only second derivatives need it, so it is plain rather
/// than sparse.
pub(super) fn undo_sum_rows(
    emitter: &mut Emitter<'_>,
    variable: VariableRef,
    call: Call<'_>,
) -> Result<Value> {
    let variable = emitter.graph.variable(variable);
    let zero = Tensor::zeros(variable.dtype, &[]).expect("a scalar is stored inline");
    let shape = variable.shape.iter().copied().map(Some).collect();
    let zero = emitter.pure(Pure::Constant(zero), &[])?;
    let zeroes = emitter.pure(BroadcastTo { shape }, &[zero])?;
    let whole = add_to(emitter, zeroes, Rows { ids: call.output.node.into(), values: call.grad })?;
    emitter.pure(Gather { axis: 0 }, &[whole, call.inputs[0]])
}
