//! Runs an operation on a tensor that is divided among shards, without putting the tensor together.
//!
//! Each shard computes its *part*. Either the parts are the shards' pieces of the output, which is then divided too, or
//! they are small partial results that one process merges. In both cases the bits are those of the whole operation,
//! whatever the number of shards. `axes` says which case applies to an operation.

mod axes;
mod formula;
mod pick;
mod sums;
#[cfg(test)]
mod tests;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::random::Stream;
use stepwise_tensor::kernels::{self, Stride};
use stepwise_tensor::{Result, Tensor, mismatch};

pub use self::axes::InputAxes;
pub use self::formula::{Ending, Formula};
use super::{BinaryOp, Outputs, Pure};
use crate::Sharding;

/// How one axis of a tensor is divided. It follows the rows of a variable.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardedAxis {
    /// The axis.
    pub axis: usize,
    /// The variable's division into shards.
    pub sharding: Sharding,
    /// The axis's length. It is a multiple of the variable's rows after those have been flattened. Otherwise it is close to
    /// their number, as after padding, and the last shard makes up the difference.
    pub length: usize,
}

impl ShardedAxis {
    /// The positions that one shard holds.
    pub fn range(&self, shard: u32) -> Range<usize> {
        let (rows, is_last) = (self.sharding.range(shard), shard + 1 == self.sharding.shards);
        rows.start * self.stride()..if is_last { self.length } else { rows.end * self.stride() }
    }

    /// How many positions stand for one row.
    fn stride(&self) -> usize {
        if self.length.is_multiple_of(self.sharding.rows) { self.length / self.sharding.rows } else { 1 }
    }

    fn shard_of(&self, position: usize) -> u32 {
        self.sharding.shard_of((position / self.stride()).min(self.sharding.rows - 1))
    }
}

/// An operation whose parts depend on which shard computes them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardedOp {
    /// The operation, as it applies to whole tensors.
    pub op: Pure,
    /// The divided axis of its first input if the parts are merged, and otherwise that of its output.
    pub along: ShardedAxis,
}

impl ShardedOp {
    /// How many tensors a part has.
    pub fn part_outputs(&self) -> usize {
        match self.op {
            Pure::Reduce(_) | Pure::Matmul(_) => 3,
            Pure::Argmax(_) | Pure::Argmin(_) | Pure::TopK(_) => 2,
            _ => 1,
        }
    }

    /// Whether [`Self::merge`] needs the operation's second input, its ids.
    pub fn merge_reads_ids(&self) -> bool {
        matches!(self.op, Pure::Gather(_) | Pure::TakeAlongAxis(_))
    }

    /// One shard's part, from its pieces of the divided inputs and the whole of the others.
    pub fn part(&self, shard: u32, inputs: &mut [Tensor]) -> Result<Outputs> {
        let along = &self.along;
        match (&self.op, inputs) {
            (Pure::Reduce(reduce), [x]) => sums::reduce_part(reduce, along, shard, x),
            (Pure::Matmul(matmul), [a, b]) => sums::product_part(matmul, along, shard, [a, b]),
            (Pure::Argmax(_) | Pure::Argmin(_) | Pure::TopK(_), [x]) => {
                pick::best_part(&self.op, along, shard, x)
            }
            (Pure::Gather(_), [x, ids]) => pick::gather_part(along, shard, x, ids),
            (Pure::TakeAlongAxis(_), [x, ids]) => pick::take_part(along, shard, x, ids),
            (Pure::Slice(slice), [x]) => pick::slice_part(slice, along, shard, x),
            (Pure::Unslice(unslice), [x]) => pick::unslice_part(&unslice.slice, along, shard, x),
            (Pure::Scatter(scatter), [x, ids, values]) => {
                pick::scatter_part(scatter, along, shard, x, [ids, values])
            }
            // It carries on from the sums of the shards before.
            (Pure::SegmentSum(_), [values, ids, sums]) => {
                Ok([kernels::add_to_segments(sums, values, ids)?].into())
            }
            (_, inputs) => Ok([generate(&self.op, along.range(shard), inputs)?].into()),
        }
    }

    /// The output, from every shard's part in turn, followed by the ids if it reads them.
    pub fn merge(&self, parts: &[Tensor]) -> Result<Tensor> {
        let along = &self.along;
        match (&self.op, parts) {
            (Pure::Reduce(reduce), _) => sums::merge_reduction(reduce, along, parts.as_chunks().0),
            (Pure::Matmul(matmul), _) => sums::merge_product(matmul, along, parts.as_chunks().0),
            (Pure::Argmax(_) | Pure::Argmin(_) | Pure::TopK(_), _) => {
                pick::merge_best(&self.op, along.axis, parts.as_chunks().0)
            }
            (Pure::BestRows(op), _) => op.merge(parts.as_chunks().0),
            (Pure::Gather(_), [parts @ .., ids]) => pick::merge_gather(along, parts, ids),
            (Pure::TakeAlongAxis(_), [parts @ .., ids]) => pick::merge_take(along, parts, ids),
            (Pure::Slice(_), _) => kernels::concat(parts, along.axis),
            (op, _) => Err(mismatch!("the parts of {} cannot be merged", op.name())),
        }
    }
}

/// Some rows of a tensor whose elements are a function of their positions.
fn generate(op: &Pure, rows: Range<usize>, keys: &[Tensor]) -> Result<Tensor> {
    let prepare = |seed, dtype, shape: &[Option<usize>]| {
        let mut shape: Vec<usize> = shape.iter().flatten().copied().collect();
        shape[0] = rows.len();
        let first = rows.start as u64 * shape[1..].iter().product::<usize>() as u64;
        let keyed = |stream: Stream, key| kernels::integer_scalar(key).map(|key| stream.keyed(key));
        Result::Ok((keys.iter().try_fold(Stream::new(seed), keyed)?, Tensor::scratch(dtype, &shape)?, first))
    };
    match op {
        Pure::Arange(_) => shifted(kernels::arange(rows.len())?, rows.start),
        Pure::RandomUniform(op) => {
            let (stream, mut output, first) = prepare(op.seed, op.dtype, &op.shape)?;
            stream.fill_uniform(&mut output, first, 0.0, 1.0).map(|()| output)
        }
        Pure::RandomNormal(op) => {
            let (stream, mut output, first) = prepare(op.seed, op.dtype, &op.shape)?;
            stream.fill_normal(&mut output, first, 0.0, 1.0).map(|()| output)
        }
        Pure::RandomIntegers(op) => {
            let (stream, mut output, first) = prepare(op.seed, op.dtype, &op.shape)?;
            stream.fill_integers(&mut output, first, op.low, op.high).map(|()| output)
        }
        op => Err(mismatch!("{} cannot be computed in parts", op.name())),
    }
}

/// Adds an offset to int64 positions.
fn shifted(mut positions: Tensor, offset: usize) -> Result<Tensor> {
    kernels::binary(BinaryOp::Add, &mut positions, &mut Tensor::scalar(offset as i64))
}

/// A range of positions along one axis.
fn cut(x: &Tensor, axis: usize, range: Range<usize>) -> Result<Tensor> {
    let stride = Stride::new(Some(range.start as i64), Some(range.end as i64), 1, x.shape()[axis])?;
    kernels::slice(x, axis, stride)
}
