//! Matrix products.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{Result, Tensor, ensure, kernels};

use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use super::rules::{broadcast, show, unify};
use super::{Outputs, SumOverStack};
use crate::{Dim, TensorType};

/// The nanoseconds that the planner expects each multiply-add of a matrix product to take. This is for factors that are not in
/// the nearest caches, on a host whose other cores are busy too.
pub(super) const MULTIPLY_ADD_NS: f64 = 0.04;
/// A product with more multiply-adds than this is taken to be packed.
const UNPACKED_MULTIPLY_ADDS: f64 = 16e6;
/// The nanoseconds of each further one.
const PACKED_MULTIPLY_ADD_NS: f64 = 0.012;
/// That figure was measured on products that sum at least this many terms, and is not used for shallower ones.
const LEAST_PACKED_DEPTH: usize = 256;

/// `(a, b)`: `numpy.matmul`, for vectors, matrices and stacks of matrices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Matmul {
    /// Swaps the last two axes of `a` first. A vector stays as it is.
    pub transpose_a: bool,
    /// Swaps the last two axes of `b` first. A vector stays as it is.
    pub transpose_b: bool,
}

/// An operand's stack axes, the length that it gives the output, and the length that is summed over.
fn factor(dims: &[Dim], sums_last: bool) -> (&[Dim], Option<Dim>, Dim) {
    match *dims {
        [ref stack @ .., rows, columns] if sums_last => (stack, Some(rows), columns),
        [ref stack @ .., rows, columns] => (stack, Some(columns), rows),
        _ => (&[], None, dims[0]),
    }
}

impl Operation for Matmul {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [a, b] = inputs.exactly()?;
        kernels::check_factors((a.dtype, a.dims.len()), (b.dtype, b.dims.len()))?;
        let (a_stack, rows, a_depth) = factor(&a.dims, !self.transpose_a);
        let (b_stack, columns, b_depth) = factor(&b.dims, self.transpose_b);
        ensure!(unify(a_depth, b_depth).is_some(), "cannot multiply {} by {}", show(&a.dims), show(&b.dims));
        let mut dims = broadcast(a_stack, b_stack)?;
        dims.extend(rows.into_iter().chain(columns));
        typed(a.dtype, dims)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [a, b] = exactly(inputs)?;
        one(kernels::matmul(a, self.transpose_a, b, self.transpose_b)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        let depth = match sizes.inputs.first() {
            Some([.., depth, _]) if self.transpose_a => *depth,
            Some([.., depth]) => *depth,
            _ => 0,
        };
        let count = sizes.output() * depth as f64;
        let packed = if depth < LEAST_PACKED_DEPTH { 0.0 } else { (count - UNPACKED_MULTIPLY_ADDS).max(0.0) };
        sizes.traffic_ns() + MULTIPLY_ADD_NS * (count - packed) + PACKED_MULTIPLY_ADD_NS * packed
    }

    fn is_rowwise(&self, inputs: &[&TensorType]) -> bool {
        matches!(inputs, [a, b] if a.dims.len() > b.dims.len() && !self.transpose_a)
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        let is_vector = [0, 1].map(|input| back.dims(back.inputs[input]).len() == 1);
        let output = back.dims(back.output);
        let stack = &output[..output.len() - is_vector.iter().filter(|&&vector| !vector).count()];

        if input == 1 && !stack.is_empty() && !self.transpose_a && back.dims(back.inputs[1]).len() == 2 {
            let factors =
                if self.transpose_b { [back.grad, back.inputs[0]] } else { [back.inputs[0], back.grad] };
            return back.emit(SumOverStack {}, &factors).map(Some);
        }

        // A vector is a matrix of one row on the left and of one column on the right.
        let (other, dropped) = (1 - input, (0..2).filter(|&side| is_vector[side]));
        let grad =
            back.expand_dims(back.grad, &dropped.map(|side| stack.len() + side).collect::<Vec<_>>())?;
        let factor = back.expand_dims(back.inputs[other], is_vector[other].then_some(other).as_slice())?;
        let product = |a, transpose_a, b, transpose_b| back.emit(Self { transpose_a, transpose_b }, &[a, b]);
        let full = match (input, self.transpose_a && !is_vector[0], self.transpose_b && !is_vector[1]) {
            (0, false, transpose_b) => product(grad, false, factor, !transpose_b)?,
            (0, true, transpose_b) => product(factor, transpose_b, grad, true)?,
            (_, transpose_a, false) => product(factor, !transpose_a, grad, false)?,
            (_, transpose_a, true) => product(grad, true, factor, transpose_a)?,
        };
        let full = back.squeeze(full, is_vector[input].then_some(stack.len() + input).as_slice())?;

        let own = back.dims(back.inputs[input]);
        let from = [stack, &own[own.len().saturating_sub(2)..]].concat();
        back.sum_like(full, &from, back.inputs[input]).map(Some)
    }
}
