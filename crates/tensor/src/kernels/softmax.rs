//! Softmax along the last axis, and its gradient. A few lines at a time take all their passes in the first-level cache.

use super::functions;
use super::matmul::Tiled;
use super::real::Real;
use super::reduce::sum_lines;
use crate::Result;
use crate::cancel::{Counter, in_stretches};
use crate::isa::vectorized;

/// How many lines are taken at once, which is as many as a vector has lanes.
pub(super) const LINES: usize = 16;

/// Calls `change` with each element and the number that belongs to its line.
#[inline(always)]
fn by_line<T: Copy>(block: &mut [T], numbers: &[T], change: impl Fn(T, T) -> T) {
    let length = block.len() / numbers.len();
    vectorized(
        #[inline(always)]
        || {
            for (line, &number) in block.chunks_exact_mut(length).zip(numbers) {
                for x in line {
                    *x = change(*x, number);
                }
            }
        },
    )
}

/// Replaces each line by its softmax.
pub(super) fn softmax_lines<T: Real + Tiled>(x: &mut [T], length: usize) -> Result<()> {
    let (tiles, mut covered) = (T::tiles(), Counter::default());
    for block in x.chunks_mut(LINES * length) {
        covered.add(block.len());
        let numbers = &mut [T::ZERO; LINES][..block.len() / length];
        // A NaN that this overlooks still reaches the sum, and from there the whole line.
        tiles.greatest_of_lines(numbers, block);
        by_line(block, numbers, |x, greatest| x - greatest);
        in_stretches(block, |_, stretch| {
            vectorized(
                #[inline(always)]
                || {
                    for x in stretch {
                        // A masked score would underflow to the same zero, which some processors do very slowly.
                        let is_masked = *x <= -T::EXP_LIMIT;
                        let weight = functions::exp(if is_masked { T::ZERO } else { *x });
                        *x = weight * if is_masked { T::ZERO } else { T::ONE };
                    }
                },
            )
        });
        sum_lines(numbers, block)?;
        by_line(block, numbers, |x, total| (x / total).canonical());
    }
    Ok(())
}

/// Replaces the gradient of a softmax `y` by that of its input. `room` holds [`LINES`] lines, or all of them.
pub(super) fn softmax_gradient_lines<T: Real>(
    grad: &mut [T],
    y: &[T],
    length: usize,
    room: &mut [T],
) -> Result<()> {
    let mut covered = Counter::default();
    for (grad, y) in grad.chunks_mut(LINES * length).zip(y.chunks(LINES * length)) {
        covered.add(y.len());
        let (expected, products) = (&mut [T::ZERO; LINES][..y.len() / length], &mut room[..y.len()]);
        vectorized(
            #[inline(always)]
            || {
                for ((product, &grad), &y) in products.iter_mut().zip(&*grad).zip(y) {
                    *product = grad * y;
                }
                sum_lines(expected, products)?;
                for ((grad, y), &expected) in
                    grad.chunks_exact_mut(length).zip(y.chunks_exact(length)).zip(&*expected)
                {
                    for (grad, &y) in grad.iter_mut().zip(y) {
                        *grad = ((*grad - expected) * y).canonical();
                    }
                }
                Ok(())
            },
        )?;
    }
    Ok(())
}
