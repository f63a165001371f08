//! Layer normalization and its gradient. A few rows at a time take all their passes in the cache, and round after each step of the
//! definition in `graph/src/ops/fused`.
#![allow(clippy::needless_range_loop, reason = "one index serves many rows of one length")]

use std::ops::Range;

use super::checks::check_same_type;
use super::real::Real;
use super::reduce::{reduce_group, sum_lines};
use super::softmax::LINES;
use super::walk::Around;
use super::{Pairwise, ReduceOp, accumulate, broadcast_to, check_float, sum_to};
use crate::cancel::{self, Counter};
use crate::idle_cores::Borrowed;
use crate::isa::vectorized;
use crate::{Result, Tensor, ensure};

/// A normalization takes as long as this many plain passes over its input.
const PASSES: usize = 4;
/// Threads that share a gradient take subtrees of its sums with at most about this many elements.
const PIECE_ELEMENTS: usize = 32 << 10;

/// The choices in which the front ends' layer normalizations differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct NormRules {
    /// Whether a row whose variance overflows becomes NaN, and not zeroes.
    pub overflows_to_nan: bool,
    /// Whether the squares are differentiated as products, whose slope cannot overflow.
    pub squares_by_product: bool,
}

struct Norm<'a, T> {
    x: &'a [T],
    means: &'a [T],
    scale: &'a [T],
    epsilon: T,
    rules: NormRules,
}

/// Checks `x`, each row's mean, the scale, the bias and epsilon, and gives the length of a row.
fn check(inputs: [&Tensor; 5]) -> Result<usize> {
    let [x, mean, scale, bias, epsilon] = inputs;
    check_float(x.dtype())?;
    inputs.iter().try_for_each(|input| check_same_type(x.dtype(), input.dtype()))?;
    ensure!(!x.shape().is_empty() && epsilon.shape().is_empty(), "takes rows, and a scalar epsilon");
    let (&width, rows) = x.shape().split_last().expect("it has an axis");
    ensure!(mean.shape().split_last() == Some((&1, rows)), "takes one mean for each row");
    for shape in [scale.shape(), bias.shape()] {
        super::walk::check_stretches(shape, &[width])?;
    }
    Ok(width)
}

/// `(x - mean) / sqrt(variance + epsilon) × scale + bias`, along the last axis.
pub fn layer_norm(inputs: [&Tensor; 5], rules: NormRules) -> Result<Tensor> {
    let (width, [x, mean, scale, bias, epsilon]) = (check(inputs)?, inputs);
    if x.is_empty() {
        return Ok(x.clone());
    }
    let (scale, bias) = (broadcast_to(scale, &[width])?, broadcast_to(bias, &[width])?);
    let mut y = Tensor::scratch(x.dtype(), x.shape())?;
    for_type!(floats, x.dtype(), |T| {
        let (norm, bias) = (Norm::<T>::new([x, mean, &scale, epsilon], rules), bias.values());
        let cores = Borrowed::for_bytes(PASSES * x.bytes().len());
        cores.fill(y.values_mut(), LINES * width, |start, y| norm.after(start / width).forward(y, bias))?;
        Ok(y)
    })
}

/// The gradients of the first four inputs of [`layer_norm`].
pub fn layer_norm_gradient(inputs: [&Tensor; 5], grad: &Tensor, rules: NormRules) -> Result<[Tensor; 4]> {
    let (width, [x, mean, scale, bias, epsilon]) = (check(inputs)?, inputs);
    check_same_type(x.dtype(), grad.dtype())?;
    ensure!(x.shape() == grad.shape(), "shapes {:?} and {:?} differ", x.shape(), grad.shape());
    let like = |it: &Tensor| {
        if x.is_empty() {
            Tensor::zeros(x.dtype(), it.shape())
        } else {
            Tensor::scratch(x.dtype(), it.shape())
        }
    };
    let (mut of_x, mut of_mean) = (like(x)?, like(mean)?);
    if x.is_empty() {
        return Ok([of_x, of_mean, like(scale)?, like(bias)?]);
    }
    let wide = broadcast_to(scale, &[width])?;
    let [of_scale, of_bias] = for_type!(floats, x.dtype(), |T| {
        let norm = Norm::<T>::new([x, mean, &wide, epsilon], rules);
        norm.backward_on_idle_cores(grad.values(), of_x.values_mut(), of_mean.values_mut())
    })?;
    Ok([of_x, of_mean, sum_to(&of_scale, scale.shape())?, sum_to(&of_bias, bias.shape())?])
}

impl<'a, T: Real> Norm<'a, T> {
    fn new(inputs: [&'a Tensor; 4], rules: NormRules) -> Self {
        let [x, means, scale, epsilon] = inputs.map(Tensor::values);
        Self { x, means, scale, epsilon: epsilon[0], rules }
    }

    /// The same without its first rows.
    fn after(&self, rows: usize) -> Self {
        Self { x: &self.x[rows * self.scale.len()..], means: &self.means[rows..], ..*self }
    }

    /// The variances of the rows from `first` that fit in `room`, which are at most [`LINES`].
    #[inline(always)]
    fn variances(&self, first: usize, room: &mut [T]) -> Result<[T; LINES]> {
        let width = self.scale.len();
        for (row, squares) in (first..).zip(room.chunks_exact_mut(width)) {
            let mean = self.means[row];
            for (square, &x) in squares.iter_mut().zip(&self.x[row * width..]) {
                *square = (x - mean) * (x - mean);
            }
        }
        let mut sums = [T::ONE; LINES];
        sum_lines(&mut sums[..room.len() / width], room)?;
        for sum in &mut sums {
            *sum = *sum / T::narrow(width as f64);
        }
        Ok(sums)
    }

    /// Two factors of the inverse deviation. The second is a power of two that keeps the cube of the first from underflowing.
    #[inline(always)]
    fn root_and_unit(&self, variance: T) -> (T, T) {
        let variance = if self.overflows(variance) { T::narrow(f64::NAN) } else { variance };
        let edge = large_variance(T::DTYPE);
        let unit = if variance > T::narrow(edge) { T::narrow(1.0 / edge.sqrt()) } else { T::ONE };
        (T::ONE / T::narrow(((variance + self.epsilon) * (unit * unit)).widen().sqrt()), unit)
    }

    #[inline(always)]
    fn overflows(&self, variance: T) -> bool {
        self.rules.overflows_to_nan && variance == T::GREATEST
    }

    fn forward(&self, y: &mut [T], bias: &[T]) -> Result<()> {
        let (width, mut covered) = (self.scale.len(), Counter::default());
        vectorized(
            #[inline(always)]
            || {
                for (block, first) in y.chunks_mut(LINES * width).zip((0..).step_by(LINES)) {
                    covered.add(block.len());
                    let mut inverses = self.variances(first, block)?;
                    for inverse in &mut inverses {
                        let (root, unit) = self.root_and_unit(*inverse);
                        *inverse = root * unit;
                    }
                    for ((y, inverse), row) in block.chunks_exact_mut(width).zip(inverses).zip(first..) {
                        let (x, mean) = (&self.x[row * width..], self.means[row]);
                        for (((y, &x), &scale), &bias) in y.iter_mut().zip(x).zip(self.scale).zip(bias) {
                            *y = ((x - mean) * inverse * scale + bias).canonical();
                        }
                    }
                }
                Ok(())
            },
        )
    }

    /// [`Self::backward`] for all the rows.
    fn backward_on_idle_cores(
        &self,
        grad: &[T],
        mut of_x: &mut [T],
        mut of_means: &mut [T],
    ) -> Result<[Tensor; 2]> {
        let (rows, width) = (self.means.len(), self.scale.len());
        // The memory of other threads is not counted, so their leaves must be small.
        let is_shared = (2..=PIECE_ELEMENTS / LINES).contains(&width);
        let cores = Borrowed::for_bytes(if is_shared { 2 * PASSES * size_of_val(grad) } else { 0 });
        if cores.is_alone() {
            return self.backward(0..rows, grad, of_x, of_means);
        }
        let counts = Pairwise::ROWS.subtrees(rows, PIECE_ELEMENTS / width);
        let mut sums = Tensor::scratch(T::DTYPE, &[counts.len(), 2, width])?;
        let pieces = counts.iter().zip(sums.values_mut::<T>().chunks_exact_mut(2 * width)).map_while(
            |(&(count, _), sums)| {
                Some((
                    rows - of_means.len(),
                    of_x.split_off_mut(..count * width)?,
                    of_means.split_off_mut(..count)?,
                    sums,
                ))
            },
        );
        cores.share(pieces, |pieces| {
            for (first, of_x, of_means, sums) in pieces {
                let own =
                    self.after(first).backward(0..of_means.len(), &grad[first * width..], of_x, of_means)?;
                sums.chunks_exact_mut(width)
                    .zip(own)
                    .for_each(|(sum, own)| sum.copy_from_slice(own.values()));
            }
            Ok(())
        })?;
        let mut waiting = Vec::<&mut [T]>::new();
        for (mut sum, (_, joins)) in sums.values_mut().chunks_exact_mut(2 * width).zip(counts) {
            for earlier in waiting.split_off(waiting.len() - joins).into_iter().rev() {
                accumulate(earlier, sum);
                sum = earlier;
            }
            waiting.push(sum);
        }
        let (of_scale, of_bias) = waiting[0].split_at(width);
        Ok([Tensor::from_slice(&[width], of_scale)?, Tensor::from_slice(&[width], of_bias)?])
    }

    /// Writes the gradients of some rows and their means, and gives their share of those of the scale and the bias.
    fn backward(
        &self,
        rows: Range<usize>,
        grad: &[T],
        of_x: &mut [T],
        of_means: &mut [T],
    ) -> Result<[Tensor; 2]> {
        let width = self.scale.len();
        cancel::check();
        if let Some(first) = if width == 1 { Pairwise::ELEMENTS } else { Pairwise::ROWS }.split(rows.len()) {
            let mut sums = self.backward(rows.start..rows.start + first, grad, of_x, of_means)?;
            let later = self.backward(rows.start + first..rows.end, grad, of_x, of_means)?;
            sums.iter_mut()
                .zip(later)
                .for_each(|(sum, later)| accumulate::<T>(sum.values_mut(), later.values()));
            return Ok(sums);
        }
        let mut terms = Tensor::scratch(T::DTYPE, &[rows.len(), width])?;
        for (terms, first) in terms.values_mut().chunks_mut(LINES * width).zip(rows.clone().step_by(LINES)) {
            let span = first * width..first * width + terms.len();
            vectorized(
                #[inline(always)]
                || {
                    self.backward_block(
                        first,
                        &grad[span.clone()],
                        [&mut of_x[span.clone()], of_means, terms],
                    )
                },
            )?;
        }
        let summed = |terms: &[T]| {
            let (mut sum, around) =
                (Tensor::scratch(T::DTYPE, &[width])?, Around { outer: 1, length: rows.len(), inner: width });
            reduce_group(ReduceOp::Sum, T::DTYPE, sum.bytes_mut(), bytemuck::cast_slice(terms), around)
                .map(|()| sum)
        };
        Ok([summed(terms.values())?, summed(&grad[rows.start * width..rows.end * width])?])
    }

    /// For at most [`LINES`] rows from `first`. `terms` is left with the terms of the scale's gradient.
    #[inline(always)]
    fn backward_block(&self, first: usize, grad: &[T], [of_x, of_means, terms]: [&mut [T]; 3]) -> Result<()> {
        let (scale, width, count) = (self.scale, self.scale.len(), grad.len() / self.scale.len());
        let variances = self.variances(first, terms)?;
        let inputs = |row: usize| {
            (
                &self.x[(first + row) * width..][..width],
                self.means[first + row],
                &grad[row * width..][..width],
            )
        };
        for row in 0..count {
            let ((x, mean, grad), terms) = (inputs(row), &mut terms[row * width..][..width]);
            for (((term, &x), &grad), &scale) in terms.iter_mut().zip(x).zip(grad).zip(scale) {
                *term = grad * scale * (x - mean);
            }
        }
        let [mut of_inverses, mut inverses, mut of_squares] = [[T::ZERO; LINES]; 3];
        sum_lines(&mut of_inverses[..count], terms)?;
        for row in 0..LINES {
            let (root, unit) = self.root_and_unit(variances[row]);
            let of_variance =
                of_inverses[row] * unit * (T::narrow(-0.5) * (root * root * root)) * (unit * unit);
            let of_variance = if self.overflows(variances[row]) { T::ZERO } else { of_variance };
            (inverses[row], of_squares[row]) = (root * unit, of_variance / T::narrow(width as f64));
        }
        let by_product = self.rules.squares_by_product;
        for (row, (of_x, terms)) in
            of_x.chunks_exact_mut(width).zip(terms.chunks_exact_mut(width)).enumerate()
        {
            let ((x, mean, grad), inverse, of_square) = (inputs(row), inverses[row], of_squares[row]);
            for ((((of_x, term), &x), &grad), &scale) in
                of_x.iter_mut().zip(terms).zip(x).zip(grad).zip(scale)
            {
                let (centred, direct) = (x - mean, grad * scale * inverse);
                let total = match by_product {
                    true => direct + of_square * centred + of_square * centred,
                    false => direct + of_square * (centred + centred),
                };
                (*of_x, *term) = (total.canonical(), grad * (centred * inverse));
            }
        }
        let of_means = &mut of_means[first..first + count];
        sum_lines(of_means, of_x)?;
        of_means.iter_mut().for_each(|sum| *sum = (T::ZERO - *sum).canonical());
        Ok(())
    }
}

/// The variance above which the inverse deviation is worked out in another unit: the square root of the type's range.
#[inline(always)]
pub fn large_variance(dtype: crate::DType) -> f64 {
    f64::from_bits((1023 + if dtype == crate::DType::F32 { 64 } else { 512 }) << 52)
}
