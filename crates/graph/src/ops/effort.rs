//! How long an operation will take on the tensors in hand, so that an executor can keep long ones off its main thread.
//!
//! Unlike [`Pure::cost`], this is asked before each call and knows no output shapes. It only has to be right to within
//! a small factor, and never blind to an output that is far larger than the inputs.

use std::time::Duration;

use stepwise_tensor::cancel::CancelToken;
use stepwise_tensor::kernels::{BinaryOp, UnaryOp};
use stepwise_tensor::{DType, Tensor};

use super::{Binary, Pure, SegmentMax, SegmentSum, Unary};

/// The rough nanoseconds for each element that an operation reads or writes.
const ELEMENT_NS: f64 = 0.5;
/// The same for the functions that take over 50 ns on extreme arguments, such as the sine of 1e300 or a remainder by 1e-300.
const SLOW_ELEMENT_NS: f64 = 10.0;
/// The rough nanoseconds for each element that an operation sorts.
const SORTED_ELEMENT_NS: f64 = 50.0;
/// The rough nanoseconds for each multiply-add in a product of floats.
const FLOAT_MULTIPLY_ADD_NS: f64 = 0.03;
/// The rough nanoseconds for each multiply-add in a product of integers.
const INTEGER_MULTIPLY_ADD_NS: f64 = 0.5;
/// The nanoseconds of effort above which a product has a deadline. One of subnormal numbers takes 200 times its effort.
const LEAST_EFFORT_WITH_DEADLINE: f64 = 0.5e6;
/// How long a product may keep a thread that others share, however short it was expected to be.
const PRODUCT_DEADLINE: Duration = Duration::from_millis(100);

/// Whether a product of this effort needs a deadline, in a thread that takes no kernel of more than `longest` nanoseconds.
#[inline]
pub fn needs_deadline(effort: f64, longest: f64) -> bool {
    effort > LEAST_EFFORT_WITH_DEADLINE && longest.is_finite()
}

/// Runs a kernel, unless it passes the deadline. The inputs stay as they are, so that another thread can then start afresh.
pub fn run_by_deadline<T>(inputs: &[Tensor], kernel: impl FnOnce(&mut [Tensor]) -> T) -> Option<T> {
    CancelToken::expiring_in(PRODUCT_DEADLINE).run(|| kernel(&mut inputs.to_vec()))
}

impl Pure {
    /// Rough nanoseconds for these inputs, which need not be valid. Branches and loops count only their arguments.
    #[inline]
    pub fn effort(&self, inputs: &[Tensor]) -> f64 {
        let read = || inputs.iter().map(Tensor::len).sum::<usize>() as f64;
        let shapes = || Vec::from_iter(inputs.iter().map(Tensor::shape));
        let elements = match (self, inputs) {
            (
                Self::Constant(_)
                | Self::Dim { .. }
                | Self::Identity(_)
                | Self::Choose(_)
                | Self::StopGradient(_)
                | Self::NoGradient(_),
                _,
            ) => 0.0,
            (Self::Reshape(_) | Self::ExpandDims(_) | Self::Squeeze(_), _) => 0.0,
            (Self::Argsort(_) | Self::Unique(_) | Self::TopK(_), _) => return read() * SORTED_ELEMENT_NS,
            (Self::AdmitKeys(_) | Self::ListAbsent(_), [keys, ..]) => {
                return keys.len() as f64 * SORTED_ELEMENT_NS + read();
            }
            (Self::BestRows(_), [table, queries, ..]) => {
                let width = table.row_shape().iter().product();
                return table.rows() as f64 * super::BestRows::row_ns(queries.rows(), width);
            }
            (Self::Attention(op), _) => return read() * ELEMENT_NS + op.arithmetic_ns(&shapes()),
            (Self::AttentionGradient(op), _) => return read() * ELEMENT_NS + op.arithmetic_ns(&shapes()),
            (Self::SumOverStack(_), [a, b]) => {
                let output = elements([a, b].into_iter().filter_map(|it| it.shape().last()));
                return (read() + output) * ELEMENT_NS + product_ns(a, true, b, false);
            }
            (Self::Matmul(op), [a, b]) => {
                return read() * ELEMENT_NS + product_ns(a, op.transpose_a, b, op.transpose_b);
            }
            (Self::Unary(Unary { op: UnaryOp::Sin | UnaryOp::Cos | UnaryOp::Tan }), _) => {
                return read() * SLOW_ELEMENT_NS;
            }
            (Self::Binary(Binary { op }), [a, _]) if is_slow(*op, a.dtype()) => {
                return broadcast_elements(inputs.iter().map(Tensor::shape)) * SLOW_ELEMENT_NS;
            }
            (Self::Binary(_) | Self::Select(_), _) => broadcast_elements(inputs.iter().map(Tensor::shape)),
            (Self::Gather(op), [x, ids]) => ids.len() as f64 * beside_axis(x, op.axis).max(1.0),
            (Self::BroadcastTo(op), [_, lengths @ ..]) => shaped(&op.shape, lengths),
            (Self::Arange(op), lengths) => shaped(&[op.length], lengths),
            (Self::RandomUniform(op), lengths) => shaped(&op.shape, lengths),
            (Self::RandomNormal(op), lengths) => shaped(&op.shape, lengths),
            (Self::RandomIntegers(op), lengths) => shaped(&op.shape, lengths),
            (Self::OneHot(op), [ids]) => ids.len() as f64 * op.depth as f64,
            (Self::Unslice(op), [x, length @ ..]) => {
                shaped(&[op.length], length) * beside_axis(x, op.slice.axis)
            }
            (
                Self::SegmentSum(SegmentSum { segments }) | Self::SegmentMax(SegmentMax { segments }),
                [values, ids, lengths @ ..],
            ) => {
                let row = values.shape().iter().skip(ids.shape().len());
                read() + shaped(&[*segments], lengths) * elements(row)
            }
            (Self::Balance(op), _) => op.parts as f64 * super::balance::SEARCHES_A_PART,
            (Self::Repeat(_), [x, counts]) => read() + total(counts) * beside_axis(x, 0),
            (Self::Pad(op), [x]) => {
                let padded = |(&length, &(before, after))| length as f64 + before as f64 + after as f64;
                x.shape().iter().zip(&op.widths).map(padded).product()
            }
            (Self::Reduce(_) | Self::SumTo(_), [x, ..]) => {
                x.shape().iter().map(|&n| n.max(1) as f64).product()
            }
            _ => read(),
        };
        elements * ELEMENT_NS
    }
}

fn is_slow(op: BinaryOp, dtype: DType) -> bool {
    op == BinaryOp::Pow || dtype.is_float() && matches!(op, BinaryOp::Floordiv | BinaryOp::Mod)
}

fn elements<'a>(lengths: impl Iterator<Item = &'a usize>) -> f64 {
    lengths.map(|&length| length as f64).product()
}

/// The elements for each position along one axis.
fn beside_axis(x: &Tensor, axis: usize) -> f64 {
    elements(x.shape().iter().enumerate().filter(|(at, _)| *at != axis).map(|(_, length)| length))
}

/// The elements of a shape whose gaps are filled by the first of `lengths`.
fn shaped(shape: &[Option<usize>], lengths: &[Tensor]) -> f64 {
    let mut lengths = lengths.iter().map(total);
    shape.iter().map(|length| length.map_or_else(|| lengths.next().unwrap_or(0.0), |n| n as f64)).product()
}

/// The sum of some counts. There is no time to add up very many, and then their number alone is reason enough.
fn total(counts: &Tensor) -> f64 {
    match counts.dtype() {
        _ if counts.len() > 1 << 20 => f64::from(u32::MAX),
        DType::I32 => counts.values::<i32>().iter().map(|&count| f64::from(count.max(0))).sum(),
        DType::I64 => counts.values::<i64>().iter().map(|&count| count.max(0) as f64).sum(),
        _ => 0.0,
    }
}

pub(super) fn broadcast_elements<'a>(shapes: impl Iterator<Item = &'a [usize]> + Clone) -> f64 {
    let rank = shapes.clone().map(<[usize]>::len).max().unwrap_or(0);
    let longest = |from_end| shapes.clone().filter_map(|shape| shape.iter().rev().nth(from_end)).max();
    elements((0..rank).filter_map(longest))
}

fn product_ns(a: &Tensor, transpose_a: bool, b: &Tensor, transpose_b: bool) -> f64 {
    /// An operand's stack, the length that it gives the output, and the length that is summed over.
    fn factor(x: &Tensor, sums_last: bool) -> (&[usize], f64, f64) {
        match *x.shape() {
            [ref stack @ .., rows, columns] if sums_last => (stack, rows as f64, columns as f64),
            [ref stack @ .., rows, columns] => (stack, columns as f64, rows as f64),
            _ => (&[], 1.0, x.len() as f64),
        }
    }
    let ((a_stack, rows, depth), (b_stack, columns, _)) = (factor(a, !transpose_a), factor(b, transpose_b));
    let multiply_add_ns = if a.dtype().is_float() { FLOAT_MULTIPLY_ADD_NS } else { INTEGER_MULTIPLY_ADD_NS };
    broadcast_elements([a_stack, b_stack].into_iter())
        * rows
        * columns
        * (ELEMENT_NS + depth * multiply_add_ns)
}

#[cfg(test)]
mod tests {
    use stepwise_tensor::cancel;

    use super::*;

    #[test]
    fn a_kernel_that_passes_its_deadline_is_given_up_and_leaves_its_inputs() {
        let inputs = [Tensor::from_slice(&[1], &[7_i64]).unwrap()];
        let outcome = run_by_deadline(&inputs, |inputs| {
            assert!(!inputs[0].is_exclusive(), "it may not overwrite them");
            std::thread::sleep(PRODUCT_DEADLINE);
            cancel::check();
        });
        assert_eq!((outcome, inputs[0].values::<i64>()), (None, &[7][..]));
        assert_eq!(run_by_deadline(&inputs, |inputs| inputs.len()), Some(1));
    }
}
