//! Runs elementwise loops over tensors, with `cast` and `select`.

use super::checks::{check_condition, check_same_type};
use super::loops::{EachLoop, PairLoop, Pairing, Run};
use super::walk::{Walk, broadcast};
use super::{Number, broadcast_to};
use crate::cancel::in_stretches;
use crate::isa::vectorized;
use crate::{DType, Result, Tensor};

/// A loop over each element, into a new tensor.
fn convert(kernel: EachLoop, x: &Tensor, dtype: DType) -> Result<Tensor> {
    let mut output = Tensor::scratch(dtype, x.shape())?;
    // A loop stops at the end of its output. Sizes are powers of two, so shifts convert between them.
    let [from, to] = [x.dtype(), dtype].map(|dtype| dtype.size().trailing_zeros());
    in_stretches(output.bytes_mut(), |start, stretch| {
        kernel(stretch, Some(&x.bytes()[start >> to << from..]))
    });
    Ok(output)
}

/// A loop over each element, in place if possible.
pub(super) fn map(kernel: EachLoop, x: &mut Tensor, dtype: DType) -> Result<Tensor> {
    if dtype != x.dtype() || !x.is_exclusive() {
        return convert(kernel, x, dtype);
    }
    in_stretches(x.bytes_mut(), |_, stretch| kernel(stretch, None));
    Ok(x.clone())
}

/// A loop over each broadcast pair, in place if possible.
pub(super) fn zip(kernel: PairLoop, a: &mut Tensor, b: &mut Tensor, dtype: DType) -> Result<Tensor> {
    if a.shape().is_empty() && b.shape().is_empty() {
        let mut output = Tensor::scratch(dtype, &[])?;
        kernel(output.bytes_mut(), Run::Each(a.bytes()), Run::Each(b.bytes()));
        return Ok(output);
    }
    let shape = broadcast(a.shape(), b.shape())?;
    let pairing = Pairing::new(&shape, [a.shape(), b.shape()], [a.dtype().size(), dtype.size()]);
    let fits = |x: &mut Tensor| x.dtype() == dtype && x.shape().iter().eq(&shape) && x.is_exclusive();
    if fits(a) {
        pairing.drive(kernel, a.bytes_mut(), [None, Some(b.bytes())]);
        Ok(a.clone())
    } else if fits(b) {
        pairing.drive(kernel, b.bytes_mut(), [Some(a.bytes()), None]);
        Ok(b.clone())
    } else {
        let mut output = Tensor::scratch(dtype, &shape)?;
        pairing.drive(kernel, output.bytes_mut(), [Some(a.bytes()), Some(b.bytes())]);
        Ok(output)
    }
}

/// `x` in another type. Floats become integers by truncating and saturating, and NaN becomes zero.
pub fn cast(x: &Tensor, dtype: DType) -> Result<Tensor> {
    let ends = [x.dtype(), dtype];
    if x.dtype() == dtype {
        Ok(x.clone())
    } else if ends != ends.map(DType::widened) && !ends.contains(&DType::F32) {
        cast(&cast(x, DType::F32)?, dtype)
    } else {
        convert(loop_of_cast(x.dtype(), dtype)?, x, dtype)
    }
}

pub(super) fn loop_of_cast(from: DType, to: DType) -> Result<EachLoop> {
    match (from, to) {
        _ if let Some(kernel) = super::halves::loop_of_cast(from, to) => Ok(kernel),
        (_, DType::Bool) => for_type!(numbers, from, |T| Ok(each_loop!(|x: T| u8::from(x != T::ZERO)))),
        (DType::Bool, _) => for_type!(numbers, to, |U| Ok(each_loop!(|x: u8| U::from(x.canonical())))),
        (DType::F32 | DType::F64, DType::I32 | DType::I64) => {
            for_type!(floats, from, |T| for_type!(integers, to, |U| {
                Ok(each_loop!(|x: T| {
                    // This is `x as U`, which the compiler does not vectorize.
                    let fits = x.abs() < -(U::MIN as T);
                    #[allow(unsafe_code)]
                    // SAFETY: the number is finite, and its whole part is in the type's range.
                    let whole = unsafe { (if fits { x } else { 0.0 }).to_int_unchecked::<U>() };
                    if fits | x.is_nan() {
                        whole
                    } else if x > 0.0 {
                        U::MAX
                    } else {
                        U::MIN
                    }
                }))
            }))
        }
        _ => for_type!(numbers, from, |T| for_type!(numbers, to, |U| Ok(each_loop!(|x: T| x as U)))),
    }
}

/// `a` where the condition holds and `b` elsewhere. All three broadcast.
pub fn select(condition: &Tensor, a: &mut Tensor, b: &mut Tensor) -> Result<Tensor> {
    check_condition(condition.dtype())?;
    check_same_type(a.dtype(), b.dtype())?;
    let shape = broadcast(condition.shape(), &broadcast(a.shape(), b.shape())?)?;
    // Starts from the larger operand, and copies the other over it where that one is chosen.
    let (base, other, wanted) = if a.len() >= b.len() { (a, &*b, false) } else { (b, &*a, true) };
    let mut stretched = (base.shape() != &shape[..]).then(|| broadcast_to(base, &shape)).transpose()?;
    let output = stretched.as_mut().unwrap_or(base);
    output.make_exclusive()?;
    let walk = Walk::broadcasting(&shape, [condition.shape(), other.shape()]);
    for_type!(any, other.dtype(), |T| {
        overlay::<T>(&walk, output.values_mut(), condition.bytes(), wanted, other.values());
        Ok(output.clone())
    })
}

fn overlay<T: Copy>(walk: &Walk<2>, output: &mut [T], flags: &[u8], wanted: bool, values: &[T]) {
    let steps = walk.steps();
    let choose = |out: &mut T, flag: u8, value: T| *out = if (flag != 0) == wanted { value } else { *out };
    let visit = |run: &mut [T], flags: &[u8], values: &[T]| {
        vectorized(
            #[inline(always)]
            || match (steps, values[0]) {
                ([0, _], _) if (flags[0] != 0) != wanted => {}
                ([0, 0], value) => run.fill(value),
                ([0, _], _) => run.copy_from_slice(&values[..run.len()]),
                ([_, 0], value) => {
                    for (out, &flag) in run.iter_mut().zip(flags) {
                        choose(out, flag, value)
                    }
                }
                _ => {
                    for ((out, &flag), &value) in run.iter_mut().zip(flags).zip(values) {
                        choose(out, flag, value)
                    }
                }
            },
        );
    };
    walk.for_each(output, 1, |run, [flag, value]| {
        in_stretches(run, |done, run| {
            visit(run, &flags[flag + done * steps[0]..], &values[value + done * steps[1]..])
        })
    });
}
