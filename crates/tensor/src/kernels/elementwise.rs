//! The loops behind elementwise kernels, with `cast` and `select`.

use super::checks::{check_condition, check_same_type};
use super::isa::vectorized;
use super::walk::{Walk, broadcast};
use super::{Number, broadcast_to};
use crate::{DType, Element, Result, Tensor};

/// `f` of each element, in a new tensor.
pub(super) fn convert<T: Number, U: Number>(x: &Tensor, f: impl Fn(T) -> U) -> Result<Tensor> {
    let mut output = Tensor::scratch(U::DTYPE, x.shape())?;
    let pairs = output.values_mut().iter_mut().zip(x.values());
    vectorized(
        #[inline(always)]
        || {
            for (out, &x) in pairs {
                *out = f(x).canonical()
            }
        },
    );
    Ok(output)
}

/// `f` of each element, in place if possible.
pub(super) fn map<T: Number>(x: &mut Tensor, f: impl Fn(T) -> T) -> Result<Tensor> {
    if !x.is_exclusive() {
        return convert(x, f);
    }
    let values = x.values_mut();
    vectorized(
        #[inline(always)]
        || {
            for x in values {
                *x = f(*x).canonical()
            }
        },
    );
    Ok(x.clone())
}

/// One operand's share of a run of the output.
#[derive(Clone, Copy)]
enum Run<'a, T> {
    /// What the output holds now.
    Output,
    Each(&'a [T]),
    Same(T),
}

impl<'a, T: Copy> Run<'a, T> {
    #[inline]
    fn new(values: Option<&'a [T]>, start: usize, step: usize, length: usize) -> Self {
        match values {
            None => Self::Output,
            Some(values) if step == 0 && length > 1 => Self::Same(values[start]),
            Some(values) => Self::Each(&values[start..start + length]),
        }
    }
}

type Kernel<'a, T, U> = &'a dyn Fn(&mut [U], Run<'_, T>, Run<'_, T>);

/// Cuts a broadcast into runs. An operand that is `None` is the output itself. This is compiled once for each
/// type and not for each operation, which keeps the code on a step's path small.
fn drive<T: Element, U: Element>(
    output: &mut Tensor,
    operands: [Option<&Tensor>; 2],
    kernel: Kernel<'_, T, U>,
) {
    let [a, b] = operands.map(|operand| operand.map(Tensor::values::<T>));
    let length = output.len();
    let step = |values: Option<&[T]>| match values.map_or(length, <[T]>::len) {
        1 => Some(0),
        count => (count == length).then_some(1),
    };
    if let (Some(a_step), Some(b_step), 1..) = (step(a), step(b), length) {
        return kernel(output.values_mut(), Run::new(a, 0, a_step, length), Run::new(b, 0, b_step, length));
    }
    let walk = Walk::broadcasting(output.shape(), operands.map(|operand| operand.unwrap_or(output).shape()));
    let [a_step, b_step] = walk.steps();
    walk.for_each(output.values_mut(), 1, |run, [a_start, b_start]| {
        let length = run.len();
        kernel(run, Run::new(a, a_start, a_step, length), Run::new(b, b_start, b_step, length));
    });
}

fn drive_in_place<T: Element>(a: &mut Tensor, b: &mut Tensor, kernel: Kernel<'_, T, T>) -> Result<Tensor> {
    if a.shape().is_empty() && b.shape().is_empty() {
        let mut result = [T::default()];
        kernel(&mut result, Run::Each(a.values()), Run::Each(b.values()));
        return Ok(Tensor::scalar(result[0]));
    }
    let shape = broadcast(a.shape(), b.shape())?;
    let fits = |x: &mut Tensor| x.shape().iter().eq(&shape) && x.is_exclusive();
    if fits(a) {
        drive(a, [None, Some(b)], kernel);
        Ok(a.clone())
    } else if fits(b) {
        drive(b, [Some(a), None], kernel);
        Ok(b.clone())
    } else {
        let mut output = Tensor::scratch(T::DTYPE, &shape)?;
        drive(&mut output, [Some(a), Some(b)], kernel);
        Ok(output)
    }
}

#[inline(always)]
fn write_run<T: Copy, U: Number>(output: &mut [U], a: Run<'_, T>, b: Run<'_, T>, f: &impl Fn(T, T) -> U) {
    match (a, b) {
        (Run::Each(a), Run::Each(b)) => {
            for ((out, &a), &b) in output.iter_mut().zip(a).zip(b) {
                *out = f(a, b).canonical()
            }
        }
        (Run::Each(a), Run::Same(b)) => {
            for (out, &a) in output.iter_mut().zip(a) {
                *out = f(a, b).canonical()
            }
        }
        (Run::Same(a), Run::Each(b)) => {
            for (out, &b) in output.iter_mut().zip(b) {
                *out = f(a, b).canonical()
            }
        }
        _ => unreachable!("some operand spans each axis of a broadcast"),
    }
}

#[inline(always)]
fn update_run<T: Number>(output: &mut [T], a: Run<'_, T>, b: Run<'_, T>, f: &impl Fn(T, T) -> T) {
    match (a, b) {
        (Run::Output, Run::Each(b)) => {
            for (out, &b) in output.iter_mut().zip(b) {
                *out = f(*out, b).canonical()
            }
        }
        (Run::Each(a), Run::Output) => {
            for (out, &a) in output.iter_mut().zip(a) {
                *out = f(a, *out).canonical()
            }
        }
        (Run::Output, Run::Same(b)) => {
            for out in output {
                *out = f(*out, b).canonical()
            }
        }
        (Run::Same(a), Run::Output) => {
            for out in output {
                *out = f(a, *out).canonical()
            }
        }
        _ => write_run(output, a, b, f),
    }
}

/// `f` of each broadcast pair, in place if possible.
pub(super) fn zip<T: Number>(a: &mut Tensor, b: &mut Tensor, f: impl Fn(T, T) -> T) -> Result<Tensor> {
    drive_in_place(a, b, &|output, a, b| {
        vectorized(
            #[inline(always)]
            || update_run(output, a, b, &f),
        )
    })
}

/// Whether `holds` for each broadcast pair.
pub(super) fn compare<T: Number>(a: &Tensor, b: &Tensor, holds: impl Fn(T, T) -> bool) -> Result<Tensor> {
    let mut output = Tensor::scratch(DType::Bool, &broadcast(a.shape(), b.shape())?)?;
    let truth = |x: T| if T::DTYPE == DType::Bool { x.canonical() } else { x };
    let f = |a, b| u8::from(holds(truth(a), truth(b)));
    drive(&mut output, [Some(a), Some(b)], &|output, a, b| {
        vectorized(
            #[inline(always)]
            || write_run(output, a, b, &f),
        )
    });
    Ok(output)
}

/// `x` in another type. Floats become integers by truncating and saturating, and NaN becomes zero.
pub fn cast(x: &Tensor, dtype: DType) -> Result<Tensor> {
    match (x.dtype(), dtype) {
        (from, to) if from == to => Ok(x.clone()),
        (from, DType::Bool) => for_type!(numbers, from, |T| convert(x, |x: T| u8::from(x != T::ZERO))),
        (DType::Bool, to) => for_type!(numbers, to, |U| convert(x, |x: u8| U::from(x.canonical()))),
        (from, to) => for_type!(numbers, from, |T| for_type!(numbers, to, |U| convert(x, |x: T| x as U))),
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
    walk.for_each(output, 1, |run, [flag, value]| {
        let (flags, values) = (&flags[flag..], &values[value..]);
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
    });
}
