//! Kernels for one form of each input, with all their checks and choices already made. They run the same loops as
//! the others, so they give the same bits.

use super::binary::{check_second_operand, loop_of_binary};
use super::elementwise::loop_of_cast;
use super::loops::{EachLoop, PairLoop, Pairing};
use super::matmul::multiply_matrices;
use super::nn::loop_of_cross_entropy;
use super::reduce::{only_group, reduce_group};
use super::unary::loop_of_unary;
use super::{BinaryOp, ReduceOp, UnaryOp};
use crate::{DType, Form, Result};

/// Fills all of an output's bytes, from those of the inputs.
pub type Kernel = Box<dyn Fn(&mut [u8], &[&[u8]]) -> Result<()> + Send + Sync>;

/// [`super::unary`].
pub fn unary(op: UnaryOp, x: &Form) -> Option<Kernel> {
    loop_of_unary(op, x.dtype).ok().map(each)
}

/// [`super::cast`], to another type.
pub fn cast(x: &Form, dtype: DType) -> Option<Kernel> {
    loop_of_cast(x.dtype, dtype).ok().map(each)
}

fn each(kernel: EachLoop) -> Kernel {
    Box::new(move |output, inputs| {
        kernel(output, Some(inputs[0]));
        Ok(())
    })
}

/// [`super::binary`].
pub fn binary(op: BinaryOp, [a, b]: [&Form; 2], output: &Form) -> Option<Kernel> {
    let (dtype, kernel) = (a.dtype, loop_of_binary(op, a.dtype).ok()?);
    let check = move |b: &[u8]| check_second_operand(op, dtype, b);
    Some(pairs(kernel, [a, b], output, check))
}

/// [`super::sigmoid_cross_entropy`].
pub fn sigmoid_cross_entropy(x: &Form) -> Option<Kernel> {
    Some(pairs(loop_of_cross_entropy(x.dtype).ok()?, [x, x], x, |_| Ok(())))
}

fn pairs(
    kernel: PairLoop,
    [a, b]: [&Form; 2],
    output: &Form,
    check: impl Fn(&[u8]) -> Result<()> + Send + Sync + 'static,
) -> Kernel {
    let pairing = Pairing::new(&output.shape, [&a.shape, &b.shape], [a.dtype.size(), output.dtype.size()]);
    Box::new(move |output, inputs| {
        check(inputs[1])?;
        pairing.drive(kernel, output, [Some(inputs[0]), Some(inputs[1])]);
        Ok(())
    })
}

/// [`super::matmul`], if both are matrices with elements.
pub fn matmul([a, b]: [&Form; 2], transposed: [bool; 2]) -> Option<Kernel> {
    let (dtype, shapes) = (a.dtype, [a.shape[..].try_into().ok()?, b.shape[..].try_into().ok()?]);
    (a.elements() > 0 && b.elements() > 0).then_some(())?;
    Some(Box::new(move |output, inputs| {
        multiply_matrices(dtype, output, [inputs[0], inputs[1]], shapes, transposed)
    }))
}

/// [`super::reduce`], if it takes a single pass.
pub fn reduce(op: ReduceOp, x: &Form, axes: &[usize]) -> Option<Kernel> {
    let (dtype, around) = (x.dtype, only_group(&x.shape, axes).filter(|_| op != ReduceOp::Mean)?);
    Some(Box::new(move |output, inputs| reduce_group(op, dtype, output, inputs[0], around)))
}
