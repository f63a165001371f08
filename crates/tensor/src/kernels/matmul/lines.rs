//! The sum or the greatest of each short line of a matrix, a vector's worth of lines at a time.
#![allow(unsafe_code)]

use super::lanes::Lanes;
use crate::kernels::Number;
use crate::kernels::reduce::LANES;

/// Sums are in the order that `reduce` states. The greatest may overlook a NaN, and needs lines that fill a vector.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "constant indices are what keep the lanes in registers")]
pub(super) unsafe fn fold<V: Lanes, const GREATEST: bool>(results: &mut [V::Element], x: &[V::Element]) {
    let (length, vectors) = (x.len() / results.len(), LANES / V::WIDTH);
    assert!(x.len() == results.len() * length && length >= if GREATEST { V::WIDTH } else { 1 });
    let mut covered = crate::cancel::Counter::default();
    for (results, lines) in results.chunks_mut(V::WIDTH).zip(x.chunks(V::WIDTH * length)) {
        covered.add(lines.len());
        // SAFETY: every load is within its line, and the caller vouches for the instruction set.
        unsafe {
            let identity = V::splat(if GREATEST { V::Element::LEAST } else { V::Element::ZERO });
            let mut folded = [identity; LANES];
            for (folded, line) in folded.iter_mut().zip(lines.chunks_exact(length)) {
                let (mut lanes, whole) = ([identity; LANES / 4], length / LANES * LANES);
                for start in (0..whole).step_by(LANES) {
                    for vector in 0..vectors {
                        let next = V::load(line.as_ptr().add(start + vector * V::WIDTH), V::WIDTH);
                        lanes[vector] = join::<V, GREATEST>(lanes[vector], next);
                    }
                }
                for vector in 0..vectors {
                    let start = whole + vector * V::WIDTH;
                    if start < length {
                        let start = if GREATEST { start.min(length - V::WIDTH) } else { start };
                        let last = V::load(line.as_ptr().add(start), V::WIDTH.min(length - start));
                        lanes[vector] = join::<V, GREATEST>(lanes[vector], last);
                    }
                }
                for level in 1..=vectors.ilog2() {
                    for vector in 0..vectors >> level {
                        lanes[vector] =
                            join::<V, GREATEST>(lanes[vector], lanes[vector + (vectors >> level)]);
                    }
                }
                *folded = lanes[0];
            }
            // Each level folds the lanes of two vectors in half, and leaves both results in one.
            for level in 0..V::WIDTH.ilog2() {
                let half = V::WIDTH >> (level + 1);
                for line in 0..half {
                    let [low, high] = folded[line].interleave(folded[line + half]);
                    folded[line] = join::<V, GREATEST>(low, high);
                }
            }
            folded[0].store(results.as_mut_ptr(), results.len());
        }
    }
}

/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
unsafe fn join<V: Lanes, const GREATEST: bool>(a: V, b: V) -> V {
    // SAFETY: as the caller promises.
    unsafe { if GREATEST { a.greater(b) } else { a.plus(b) } }
}
