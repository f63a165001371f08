//! Normalizations and losses.

use super::checks::check_same_type;
use super::elementwise::zip;
use super::loops::PairLoop;
use super::real::Real;
use super::softmax::{LINES, softmax_gradient_lines, softmax_lines};
use super::{BinaryOp, ReduceOp, UnaryOp, binary, check_axis, check_float, functions, reduce, unary};
use crate::{DType, Result, Tensor, ensure};

/// `x` less its greatest along the axis, so that `exp` cannot overflow.
fn shifted(x: &mut Tensor, axis: usize) -> Result<Tensor> {
    check_float(x.dtype())?;
    check_axis(axis, x.shape().len())?;
    if x.is_empty() {
        return Ok(x.clone());
    }
    let mut greatest = reduce(ReduceOp::Max, x, &[axis], true)?;
    binary(BinaryOp::Sub, x, &mut greatest)
}

/// `exp(x)`, scaled to sum to 1 along an axis.
pub fn softmax(x: &mut Tensor, axis: usize) -> Result<Tensor> {
    if let Some(length) = dense_lines(x, axis)? {
        x.make_exclusive()?;
        return for_type!(floats, x.dtype(), |T| softmax_lines::<T>(x.values_mut(), length)
            .map(|()| x.clone()));
    }
    let mut weights = unary(UnaryOp::Exp, &mut shifted(x, axis)?)?;
    if weights.is_empty() {
        return Ok(weights);
    }
    let mut totals = reduce(ReduceOp::Sum, &weights, &[axis], true)?;
    binary(BinaryOp::Div, &mut weights, &mut totals)
}

/// The gradient of the input of a [`softmax`] that gave `y`.
pub fn softmax_gradient(y: &mut Tensor, grad: &mut Tensor, axis: usize) -> Result<Tensor> {
    check_same_type(y.dtype(), grad.dtype())?;
    ensure!(y.shape() == grad.shape(), "shapes {:?} and {:?} differ", y.shape(), grad.shape());
    let Some(length) = dense_lines(y, axis)? else {
        if y.is_empty() {
            return Ok(y.clone());
        }
        let mut expected =
            reduce(ReduceOp::Sum, &binary(BinaryOp::Mul, &mut grad.clone(), &mut y.clone())?, &[axis], true)?;
        return binary(BinaryOp::Mul, &mut binary(BinaryOp::Sub, grad, &mut expected)?, y);
    };
    let mut room = Tensor::scratch(y.dtype(), &[y.len().min(LINES * length)])?;
    grad.make_exclusive()?;
    for_type!(floats, y.dtype(), |T| softmax_gradient_lines::<T>(
        grad.values_mut(),
        y.values(),
        length,
        room.values_mut()
    ))?;
    Ok(grad.clone())
}

/// The length of the lines along an axis, if there are some and their elements are adjacent.
fn dense_lines(x: &Tensor, axis: usize) -> Result<Option<usize>> {
    check_float(x.dtype())?;
    check_axis(axis, x.shape().len())?;
    Ok((!x.is_empty() && x.shape()[axis + 1..].iter().all(|&length| length == 1)).then(|| x.shape()[axis]))
}

/// The logarithm of [`softmax`].
pub fn log_softmax(x: &mut Tensor, axis: usize) -> Result<Tensor> {
    let mut shifted = shifted(x, axis)?;
    if shifted.is_empty() {
        return Ok(shifted);
    }
    let mut totals = reduce(ReduceOp::Sum, &unary(UnaryOp::Exp, &mut shifted.clone())?, &[axis], true)?;
    binary(BinaryOp::Sub, &mut shifted, &mut unary(UnaryOp::Log, &mut totals)?)
}

/// Each element's logistic loss.
pub fn sigmoid_cross_entropy(logits: &mut Tensor, labels: &mut Tensor) -> Result<Tensor> {
    check_same_type(logits.dtype(), labels.dtype())?;
    ensure!(logits.shape() == labels.shape(), "shapes {:?} and {:?} differ", logits.shape(), labels.shape());
    let dtype = logits.dtype();
    zip(loop_of_cross_entropy(dtype)?, logits, labels, dtype)
}

pub(super) fn loop_of_cross_entropy(dtype: DType) -> Result<PairLoop> {
    for_type!(floats, dtype, |T| Ok(pair_loop!(|logit, label: T| logistic_loss(logit, label))))
}

#[inline(always)]
fn logistic_loss<T: Real>(logit: T, label: T) -> T {
    let hinge = logit * (if logit > T::ZERO { T::ONE - label } else { -label });
    hinge + functions::softplus(-logit.magnitude())
}
