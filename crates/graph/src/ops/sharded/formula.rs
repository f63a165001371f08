//! Runs several operations on a slice of a table's rows at a time, so that nothing between them is ever whole.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, cancel};

use super::{ShardedAxis, generate, sums};
use crate::ops::{BroadcastTo, Outputs, Pure, Reduce};

/// Operations that each make a row from the same row of their operands, and what becomes of the last one's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Formula {
    /// The rows' positions in the whole tensor, on which random numbers depend.
    pub rows: Range<usize>,
    /// How many rows a slice has.
    pub slice_rows: usize,
    /// For each input, whether it has those rows. Every slice sees the whole of any other.
    pub is_divided: Vec<bool>,
    /// Each operation, and the positions of its operands among the inputs and then the earlier operations.
    pub operations: Vec<(Pure, Vec<usize>)>,
    /// What it gives.
    pub ending: Ending,
}

/// What a [`Formula`] gives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// All the rows.
    InMemory,
    /// All the rows, in a file. They are a new value for a shard that has no room beside it.
    Spilled,
    /// One shard's part of a reduction over the rows.
    Part(Reduce, ShardedAxis, u32),
}

impl Formula {
    /// A slice's widest tensor has about this size, so that they all stay in a core's cache.
    pub const SLICE_BYTES: u64 = 128 << 10;

    /// About how many bytes its operations read and write.
    pub fn passed_bytes(&self) -> f64 {
        let slices = self.rows.len().div_ceil(self.slice_rows) as f64;
        3.0 * slices * Self::SLICE_BYTES as f64 * (1 + self.operations.len()) as f64
    }

    /// Gives the bits that its operations would give one after another.
    pub fn eval(&self, inputs: &[Tensor]) -> Result<Outputs> {
        let whole = match &self.ending {
            Ending::InMemory => self.fill(inputs, Tensor::scratch),
            Ending::Spilled => self.fill(inputs, Tensor::spilled),
            Ending::Part(reduce, along, shard) => {
                return sums::reduce_in_slices(reduce, along, *shard, self.slice_rows, |rows| {
                    self.slice(inputs, rows)
                });
            }
        };
        Ok([whole?].into())
    }

    fn fill(&self, inputs: &[Tensor], allocate: fn(DType, &[usize]) -> Result<Tensor>) -> Result<Tensor> {
        let (none, count) = (self.slice(inputs, 0..0)?, self.rows.len());
        let mut whole = allocate(none.dtype(), &[&[count], none.row_shape()].concat())?;
        let slice_bytes = (self.slice_rows * whole.row_bytes()).max(1);
        for (bytes, start) in whole.bytes_mut().chunks_mut(slice_bytes).zip((0..).step_by(self.slice_rows)) {
            bytes.copy_from_slice(self.slice(inputs, start..count.min(start + self.slice_rows))?.bytes());
        }
        Ok(whole)
    }

    /// Some of the rows, counted from its own first.
    fn slice(&self, inputs: &[Tensor], rows: Range<usize>) -> Result<Tensor> {
        cancel::check();
        let operand =
            |(x, &is_divided): (&Tensor, _)| if is_divided { x.slice_rows(rows.clone()) } else { x.clone() };
        let mut values = Vec::from_iter(inputs.iter().zip(&self.is_divided).map(operand));
        for (operation, operands) in &self.operations {
            let mut operands = Vec::from_iter(operands.iter().map(|&at| values[at].clone()));
            values.push(match operation {
                Pure::BroadcastTo(BroadcastTo { shape }) => {
                    let shape = [&[Some(rows.len())], &shape[1..]].concat();
                    Pure::from(BroadcastTo { shape }).eval(&mut operands)?.swap_remove(0)
                }
                _ if operation.depends_on_position(0) => {
                    generate(operation, self.rows.start + rows.start..self.rows.start + rows.end, &operands)?
                }
                _ => operation.eval(&mut operands)?.swap_remove(0),
            });
        }
        Ok(values.pop().expect("a formula has operations"))
    }
}

impl Pure {
    /// Whether it can be one of a [`Formula`]'s operations, given that it can be divided along the first axis.
    pub fn suits_formulas(&self) -> bool {
        use Pure::*;
        matches!(self, Unary(_) | Binary(_) | Cast(_) | Select(_) | Identity(_) | StopGradient(_) | Reduce(_))
            || matches!(self, BroadcastTo(_) | ExpandDims(_) | Squeeze(_) | Softmax(_) | LogSoftmax(_))
            || matches!(self, Arange(_) | RandomUniform(_) | RandomNormal(_) | RandomIntegers(_))
    }
}
