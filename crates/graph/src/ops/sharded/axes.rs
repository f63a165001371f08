//! Which axes of an operation's inputs can be divided.

use super::{ShardedAxis, ShardedOp};
use crate::ops::{BroadcastTo, Matmul, Pure, Reshape};
use crate::{Dim, TensorType};

/// For each input, the axis along which it is divided, or `None` if every shard needs all of it.
pub type InputAxes = Vec<Option<usize>>;

impl Pure {
    /// How the inputs must be divided for each shard to compute its own range of one axis of the output, if they can
    /// be.
    pub fn axes_for_output(
        &self,
        inputs: &[&TensorType],
        output: &TensorType,
        axis: usize,
    ) -> Option<InputAxes> {
        let rank = output.dims.len();
        let only_first = |axis| Some((0..inputs.len()).map(|input| (input == 0).then_some(axis)).collect());
        let unless_along = |own: usize| {
            (own != axis).then(|| inputs.iter().map(|ty| (!ty.dims.is_empty()).then_some(axis)).collect())
        };
        let nth_outside = |removed: &[usize]| (0..).filter(|axis| !removed.contains(axis)).nth(axis);
        let from_nothing =
            |shape: &[Option<usize>]| (axis == 0 && !shape.contains(&None)).then(|| vec![None; inputs.len()]);
        match self {
            Self::Unary(_)
            | Self::Binary(_)
            | Self::Cast(_)
            | Self::Select(_)
            | Self::Identity(_)
            | Self::CheckFinite(_)
            | Self::StopGradient(_)
            | Self::NoGradient(_)
            | Self::SigmoidCrossEntropy(_) => inputs.iter().map(|ty| aligned(&ty.dims, rank, axis)).collect(),
            Self::BroadcastTo(op) if !op.shape.contains(&None) => {
                Some(vec![aligned(&inputs[0].dims, rank, axis)?])
            }
            Self::Reshape(op) if !op.shape.contains(&None) => {
                only_first(axis_before_reshape(&inputs[0].dims, &output.dims[..axis])?)
            }
            Self::Transpose(op) => only_first(op.axes[axis]),
            Self::Reduce(op) if op.keep_dims && op.axes.contains(&axis) => None,
            Self::Reduce(op) if op.keep_dims => only_first(axis),
            Self::Reduce(op) => only_first(nth_outside(&op.axes)?),
            Self::Squeeze(op) => only_first(nth_outside(&op.axes)?),
            Self::Argmax(op) => only_first(nth_outside(&[op.axis])?),
            Self::Argmin(op) => only_first(nth_outside(&[op.axis])?),
            Self::ExpandDims(op) if !op.axes.contains(&axis) => {
                only_first(axis - op.axes.iter().filter(|&&added| added < axis).count())
            }
            Self::Softmax(op) => unless_along(op.axis),
            Self::LogSoftmax(op) => unless_along(op.axis),
            Self::Cumsum(op) => unless_along(op.axis),
            Self::Argsort(op) => unless_along(op.axis),
            Self::TopK(op) => unless_along(op.axis),
            Self::Slice(op) => unless_along(op.axis),
            Self::Unslice(op) if op.slice.axis == axis && op.slice.step > 0 => op.length.map(|_| vec![None]),
            Self::Scatter(op) if op.axis == axis => only_first(axis),
            Self::Unslice(op) => unless_along(op.slice.axis),
            Self::Concat(op) => unless_along(op.axis),
            Self::TakeAlongAxis(op) => unless_along(op.axis),
            Self::Pad(op) if op.widths[axis] == (0, 0) => only_first(axis),
            Self::OneHot(_) if axis + 1 < rank => only_first(axis),
            Self::Gather(op) => match axis.checked_sub(op.axis) {
                None => only_first(axis),
                Some(in_ids) if in_ids < inputs[1].dims.len() => Some(vec![None, Some(in_ids)]),
                Some(_) => only_first(axis + 1 - inputs[1].dims.len()),
            },
            Self::Matmul(op) => factor_axes(op, [inputs[0], inputs[1]], rank, axis),
            Self::Arange(op) => from_nothing(&[op.length]),
            Self::RandomUniform(op) => from_nothing(&op.shape),
            Self::RandomNormal(op) => from_nothing(&op.shape),
            Self::RandomIntegers(op) => from_nothing(&op.shape),
            _ if axis == 0 && self.is_rowwise(inputs) => {
                let highest = inputs.iter().map(|ty| ty.dims.len()).max()?;
                Some(inputs.iter().map(|ty| (ty.dims.len() == highest).then_some(0)).collect())
            }
            _ => None,
        }
    }

    /// How the inputs must be divided for the shards' parts to be merged, if the operation works along this axis of
    /// this input and its parts can be merged.
    pub fn axes_for_merge(&self, inputs: &[&TensorType], input: usize, axis: usize) -> Option<InputAxes> {
        let mut axes = vec![None; inputs.len()];
        axes[0] = Some(axis);
        let is_along = match self {
            Self::Reduce(op) => op.axes.contains(&axis),
            Self::Argmax(op) => op.axis == axis,
            Self::Argmin(op) => op.axis == axis,
            Self::TopK(op) => op.axis == axis,
            Self::Gather(op) => op.axis == axis,
            Self::TakeAlongAxis(op) => op.axis == axis,
            Self::Slice(op) => op.axis == axis && op.step > 0,
            Self::Matmul(op) => {
                axes = summed_axes(op, [0, 1].map(|side| inputs[side].dims.len())).map(Some).into();
                true
            }
            _ => false,
        };
        (is_along && axes[input] == Some(axis)).then_some(axes)
    }

    /// The operation that gives one shard's piece of an output that is divided `along` an axis. It is `Err` with the
    /// operation to run instead if the piece depends on its position.
    pub fn for_piece(&self, along: &ShardedAxis, shard: u32) -> Result<Self, Box<ShardedOp>> {
        let length = along.range(shard).len();
        match self.clone() {
            Self::Reshape(Reshape { mut shape }) => {
                shape[along.axis] = Some(length as i64);
                Ok(Reshape { shape }.into())
            }
            Self::BroadcastTo(BroadcastTo { mut shape }) => {
                shape[along.axis] = Some(length);
                Ok(BroadcastTo { shape }.into())
            }
            op if op.depends_on_position(along.axis) => Err(Box::new(ShardedOp { op, along: along.clone() })),
            op => Ok(op),
        }
    }

    pub(super) fn depends_on_position(&self, axis: usize) -> bool {
        match self {
            Self::Arange(_) | Self::RandomUniform(_) | Self::RandomNormal(_) | Self::RandomIntegers(_) => {
                true
            }
            Self::Unslice(op) => op.slice.axis == axis,
            Self::Scatter(op) => op.axis == axis,
            _ => false,
        }
    }
}

/// The axis of an operand that broadcasting lines up with an axis of the output. The inner `None` means that the operand
/// is stretched along it, and the outer one that this is not known until the step runs.
fn aligned(dims: &[Dim], output_rank: usize, axis: usize) -> Option<Option<usize>> {
    match (axis + dims.len()).checked_sub(output_rank) {
        None => Some(None),
        Some(own) => Some((dims[own].known()? != 1).then_some(own)),
    }
}

/// The axis of a reshape's input that has as many elements before it as these leading axes of the output have.
fn axis_before_reshape(input: &[Dim], leading: &[Dim]) -> Option<usize> {
    let count = |dims: &[Dim]| dims.iter().try_fold(1usize, |count, dim| count.checked_mul(dim.known()?));
    let wanted = count(leading)?;
    (0..input.len()).find(|&axis| count(&input[..axis]) == Some(wanted) && input[axis] != Dim::Known(1))
}

/// The axis of each factor that a product sums over.
pub(super) fn summed_axes(matmul: &Matmul, [a_rank, b_rank]: [usize; 2]) -> [usize; 2] {
    let axis = |rank: usize, is_last: bool| rank.saturating_sub(if is_last { 1 } else { 2 });
    [axis(a_rank, !matmul.transpose_a), axis(b_rank, matmul.transpose_b)]
}

fn factor_axes(matmul: &Matmul, factors: [&TensorType; 2], rank: usize, axis: usize) -> Option<InputAxes> {
    let ranks = factors.map(|ty| ty.dims.len());
    let matrices: Vec<usize> = (0..2).filter(|&side| ranks[side] > 1).collect();
    let stack_rank = rank - matrices.len();
    let Some(position) = axis.checked_sub(stack_rank) else {
        let in_stack =
            |ty: &&TensorType| aligned(&ty.dims[..ty.dims.len().saturating_sub(2)], stack_rank, axis);
        return factors.iter().map(in_stack).collect();
    };
    // Of a matrix's two axes, this is the one that is not summed over.
    let side = matrices[position];
    let mut axes = vec![None; 2];
    axes[side] = Some(2 * ranks[side] - 3 - summed_axes(matmul, ranks)[side]);
    Some(axes)
}
