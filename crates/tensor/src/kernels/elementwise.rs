//! Runs elementwise loops over tensors, with `cast` and `select`.

use super::checks::{check_condition, check_same_type};
use super::loops::{EachLoop, PairLoop, Pairing, Run};
use super::walk::{Walk, broadcast};
use super::{Number, broadcast_to};
use crate::cancel::in_stretches;
use crate::idle_cores::Borrowed;
use crate::isa::vectorized;
use crate::{DType, Result, Shape, Tensor};

/// A loop over each element, into a new tensor.
fn convert(kernel: EachLoop, x: &Tensor, dtype: DType) -> Result<Tensor> {
    let mut output = Tensor::scratch(dtype, x.shape())?;
    // A loop stops at the end of its output. Sizes are powers of two, so shifts convert between them.
    let [from, to] = [x.dtype(), dtype].map(|dtype| dtype.size().trailing_zeros());
    let x = x.bytes();
    Borrowed::for_bytes(2 * x.len()).fill(output.bytes_mut(), dtype.size(), |first, piece| {
        in_stretches(piece, |start, stretch| kernel(stretch, Some(&x[(first + start) >> to << from..])));
        Ok(())
    })?;
    Ok(output)
}

/// A loop over each element, in place if possible.
pub(super) fn map(kernel: EachLoop, x: &mut Tensor, dtype: DType) -> Result<Tensor> {
    if dtype != x.dtype() || !x.is_exclusive() {
        return convert(kernel, x, dtype);
    }
    Borrowed::for_bytes(2 * x.bytes().len()).fill(x.bytes_mut(), dtype.size(), |_, piece| {
        in_stretches(piece, |_, stretch| kernel(stretch, None));
        Ok(())
    })?;
    Ok(x.clone())
}

/// A loop over each broadcast pair, in place if possible.
pub(super) fn zip(kernel: PairLoop, a: &mut Tensor, b: &mut Tensor, dtype: DType) -> Result<Tensor> {
    if a.shape().is_empty() && b.shape().is_empty() {
        let mut output = Tensor::scratch(dtype, &[])?;
        kernel(output.bytes_mut(), Run::Each(a.bytes()), Run::Each(b.bytes()));
        return Ok(output);
    }
    let (shape, sizes) = (broadcast(a.shape(), b.shape())?, [a.dtype().size(), dtype.size()]);
    let shapes = [a.shape(), b.shape()].map(Shape::from_slice);
    let drive = |output: &mut [u8], operands: [Option<&[u8]>; 2]| {
        let (cores, shapes) = (Borrowed::for_bytes(3 * output.len()), [&shapes[0][..], &shapes[1]]);
        if !cores.is_alone() {
            return drive_in_bands(cores, kernel, (output, &shape), (operands, shapes), sizes);
        }
        Pairing::new(&shape, shapes, sizes).drive(kernel, output, operands);
        Ok(())
    };
    let fits = |x: &mut Tensor| x.dtype() == dtype && x.shape().iter().eq(&shape) && x.is_exclusive();
    if fits(a) {
        drive(a.bytes_mut(), [None, Some(b.bytes())])?;
        Ok(a.clone())
    } else if fits(b) {
        drive(b.bytes_mut(), [Some(a.bytes()), None])?;
        Ok(b.clone())
    } else {
        let mut output = Tensor::scratch(dtype, &shape)?;
        drive(output.bytes_mut(), [Some(a.bytes()), Some(b.bytes())])?;
        Ok(output)
    }
}

/// [`Pairing::drive`] on several cores, which divide the first axis that is longer than one.
#[inline(never)]
fn drive_in_bands(
    cores: Borrowed,
    kernel: PairLoop,
    (output, shape): (&mut [u8], &[usize]),
    (operands, shapes): ([Option<&[u8]>; 2], [&[usize]; 2]),
    sizes: [usize; 2],
) -> Result<()> {
    let row = &shape[shape.iter().position(|&length| length > 1).unwrap_or(0) + 1..];
    let row_bytes = row.iter().product::<usize>() * sizes[1];
    cores.fill(output, row_bytes, |start, band| {
        let (first, rows) = (start / row_bytes, band.len() / row_bytes);
        let [(a, a_shape), (b, b_shape)] = [0, 1].map(|side| {
            let (mut shape, mut skipped) = (Shape::from_slice(shapes[side]), 0);
            if let Some(axis) = shape.len().checked_sub(row.len() + 1).filter(|&axis| shape[axis] > 1) {
                (shape[axis], skipped) = (rows, first * shape[axis + 1..].iter().product::<usize>());
            }
            (operands[side].map(|bytes| &bytes[skipped * sizes[0]..]), shape)
        });
        let shape = Shape::from_iter([rows].iter().chain(row).copied());
        Pairing::new(&shape, [&a_shape, &b_shape], sizes).drive(kernel, band, [a, b]);
        Ok(())
    })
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
