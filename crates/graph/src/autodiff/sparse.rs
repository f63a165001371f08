//! Gradients through lookups, which stay as rows and never take the variable's whole shape.

use stepwise_tensor::kernels::BinaryOp;
use stepwise_tensor::{DType, NO_ROW, Tensor, TensorError};

use super::emitter::Emitter;
use super::{Result, by_replicas};
use crate::ops::{
    Binary, BroadcastTo, Call, Cast, Check, Concat, Gather, Repeat, Reshape, Scatter, SegmentSum, Unique,
};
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
    let values = emitter.pure(SegmentSum { segments: None }, &[all.values, inverse, count])?;
    if !lookups.iter().any(|rows| are_slots(emitter, rows.ids)) {
        return Ok(Rows { ids, values });
    }
    let is_row = is_row(emitter, ids)?;
    let times = emitter.pure(Cast { dtype: DType::I64 }, &[is_row])?;
    Ok(Rows {
        ids: emitter.pure(Repeat {}, &[ids, times])?,
        values: emitter.pure(Repeat {}, &[values, times])?,
    })
}

/// Whether a variable is looked up by the slots of keys, of which some may be [`NO_ROW`].
fn is_by_key(emitter: &Emitter<'_>, variable: VariableRef) -> bool {
    let mut lookups = emitter.graph.nodes().iter().filter(|node| node.op == Op::Lookup(variable));
    lookups.any(|node| are_slots(emitter, node.inputs[0]))
}

fn are_slots(emitter: &Emitter<'_>, ids: Value) -> bool {
    matches!(emitter.graph.node(ids.node).op, Op::FindKeys(_))
}

/// Fails the step if one of a user's own ids is [`NO_ROW`], which among slots would pass for an absent key.
fn refuse_no_row(emitter: &mut Emitter<'_>, variable: VariableRef, ids: Value) -> Result<Value> {
    let error = TensorError::OutOfRange { index: NO_ROW, size: emitter.graph.variable(variable).shape[0] };
    let is_row = is_row(emitter, ids)?;
    emitter.pure(Check { message: error.to_string().into() }, &[is_row, ids])
}

fn is_row(emitter: &mut Emitter<'_>, ids: Value) -> Result<Value> {
    let none = emitter.pure(Pure::Constant(Tensor::scalar(NO_ROW)), &[])?;
    emitter.pure(Binary { op: BinaryOp::Ne }, &[ids, none])
}

/// One int64 vector of all the ids, and their rows.
fn concatenate(emitter: &mut Emitter<'_>, variable: VariableRef, parts: &[Rows]) -> Result<Rows> {
    let row = emitter.graph.variable(variable).row_shape().iter().map(|&length| Some(length as i64));
    let shape: Vec<_> = std::iter::once(Some(-1)).chain(row).collect();
    let (mut ids, mut values) = (Vec::new(), Vec::new());
    let has_slots = parts.iter().any(|part| are_slots(emitter, part.ids));
    for &(mut part) in parts {
        if emitter.graph.type_of(part.ids).dtype != DType::I64 {
            part.ids = emitter.pure(Cast { dtype: DType::I64 }, &[part.ids])?;
        } else if has_slots && !are_slots(emitter, part.ids) {
            part.ids = refuse_no_row(emitter, variable, part.ids)?;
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
    let (is_by_key, mut ids) = (is_by_key(emitter, variable), call.inputs[0]);
    let variable = emitter.graph.variable(variable);
    let zero = Tensor::zeros(variable.dtype.widened(), &[]).expect("a scalar is stored inline");
    // Absent keys take a last row that stays zero.
    let rows = [variable.shape[0] + usize::from(is_by_key)];
    let shape = rows.iter().chain(variable.row_shape()).copied().map(Some).collect();
    if is_by_key {
        let last = emitter.pure(Pure::Constant(Tensor::scalar(-1i64)), &[])?;
        ids = emitter.pure(Cast { dtype: DType::I64 }, &[ids])?;
        ids = emitter.pure(Binary { op: BinaryOp::Max }, &[ids, last])?;
    }
    let zero = emitter.pure(Pure::Constant(zero), &[])?;
    let zeroes = emitter.pure(BroadcastTo { shape }, &[zero])?;
    let whole = add_to(emitter, zeroes, Rows { ids: call.output.node.into(), values: call.grad })?;
    emitter.pure(Gather { axis: 0 }, &[whole, ids])
}
