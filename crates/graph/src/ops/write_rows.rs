//! Writing a step's results to Parquet files.
//!
//! A file has many batches, so whoever runs the graph keeps them until it is asked to write. It may lose them at any time, and then
//! says so. The client asks only for batches whose hashes it has heard and accepted, so a file never has those of an aborted step.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure};

use super::Outputs;
use super::operation::{Inputs, Operation, Sizes};
use crate::{Dim, TensorType};

/// `(order, columns...)` to the batch's hash, its rows, and the [`FileState`] of the file that was asked for, as three int64s.
///
/// The first input has the numbers of a [`WriteOrder`]. Each column is a vector or a matrix, with one row for each example.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteRows {
    /// Where the files go.
    pub target: Arc<Target>,
}

/// A folder that one prediction is filling.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    /// An absolute path or an `s3://` URL, with no credentials.
    pub folder: String,
    /// A secret, whose SHA-256 the folder's marker must begin with.
    pub token: String,
    /// The columns' names.
    pub columns: Vec<String>,
}

/// What one step asks of the writer. A negative number stands for none.
#[derive(Clone, Debug)]
pub struct WriteOrder {
    /// The number under which to keep the step's own batch.
    pub batch: Option<u64>,
    /// A file to write, or to ask after; its batches; and the wrapping sum of their hashes.
    pub file: Option<(u64, std::ops::Range<u64>, i64)>,
}

/// How far a file has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileState {
    /// The writer lacks some of its batches, so they must be run again.
    Lacking = 0,
    /// Ask again.
    Writing = 1,
    /// It is durable, and whole.
    Written = 2,
}

impl WriteRows {
    /// The order among the operation's inputs, and the columns.
    pub fn order<'a>(&self, inputs: &'a [Tensor]) -> Result<(WriteOrder, &'a [Tensor])> {
        let (order, columns) = inputs.split_first().expect("the types have been checked");
        let &[batch, file, first, end, hash] = order.values::<i64>() else {
            unreachable!("so has its shape")
        };
        for (name, column) in self.target.columns.iter().zip(columns) {
            let (rows, first) = (column.rows(), &self.target.columns[0]);
            ensure!(
                rows == columns[0].rows(),
                "'{name}' has {rows} rows, and '{first}' has {}",
                columns[0].rows()
            );
        }
        let file = u64::try_from(file).ok().map(|file| (file, first as u64..end as u64, hash));
        Ok((WriteOrder { batch: batch.try_into().ok(), file }, columns))
    }

    /// The memory that its names take.
    pub(super) fn bytes(&self) -> u64 {
        let Target { folder, token, columns } = &*self.target;
        columns.iter().chain([folder, token]).map(|it| it.len() as u64).sum()
    }
}

impl Operation for WriteRows {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([order], columns) = inputs.leading::<1>()?;
        ensure!(order.dtype == DType::I64 && order.dims == [Dim::Known(5)], "an order is five int64s");
        let names = &self.target.columns;
        ensure!(!names.is_empty() && names.len() == columns.types.len(), "each column needs one name");
        for (name, column) in names.iter().zip(columns.types) {
            let rank = column.dims.len();
            ensure!(
                matches!(rank, 1 | 2),
                "'{name}' has {rank} axes, and needs a value or a row for each example"
            );
            ensure!(!matches!(column.dtype, DType::F16 | DType::BF16), "'{name}' must be widened first");
        }
        Ok(vec![TensorType { dtype: DType::I64, dims: vec![Dim::Known(3)] }])
    }

    fn eval(&self, _: &mut [Tensor]) -> Result<Outputs> {
        Err(TensorError::Invalid("files cannot be written here".into()))
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        2.0 * sizes.traffic_ns()
    }

    fn can_fail(&self) -> bool {
        true
    }
}
