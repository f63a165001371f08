//! Finds the rows of a table that best match some queries, a slice of rows at a time.

use serde::{Deserialize, Serialize};
use stepwise_tensor::account::Reservation;
use stepwise_tensor::{DType, NO_ROW, Result, Tensor, cancel, ensure, kernels};

use super::Outputs;
use super::operation::{Inputs, Operation, Sizes, one};
use crate::{Dim, TensorType};

/// A slice's rows and scores take about this many bytes.
const SLICE_BYTES: usize = 2 << 20;
/// A larger table is likely to be one by key, of which few rows count.
const MOST_COSTED_ROWS: f64 = (1 << 26) as f64;

/// `(table, queries)` or `(table, queries, keys)`: for each query, the int64 ids of the `k` rows with which it has the greatest
/// inner products, in order. Of equal ones the earlier comes first, and NaN is the greatest.
///
/// With the `keys` of a table by key, a bucket to a line, only the rows count that a lookup would find. If those are too few, the
/// last ids are [`NO_ROW`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BestRows {
    /// How many to find.
    pub k: usize,
    /// A key whose row never counts.
    pub padding: Option<i64>,
}

/// One shard's part in a [`BestRows`], which goes through its rows and never has them all in memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Search {
    /// `() -> (ids)`: of a shard of the keys, which have so many buckets, the rows that count, ascending.
    Keys(BestRows, usize),
    /// `(queries, lists of ids) -> (scores, ids)`: of a shard of the table, its best rows among those ids, or with no list among all.
    Rows(BestRows),
}

impl Operation for BestRows {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([table, queries], rest) = inputs.leading()?;
        let ([rows, width], [count, length]) = (&table.dims[..], &queries.dims[..]) else {
            return Err(stepwise_tensor::mismatch!("it needs two matrices, not {table} and {queries}"));
        };
        ensure!(
            queries.dtype.is_float() && queries.dtype == table.dtype.widened(),
            "{queries} cannot be queries of {table}"
        );
        ensure!(width.known() != Some(0), "the rows of {table} are empty");
        let differ = |a: Option<usize>, b: Option<usize>| a.zip(b).is_some_and(|(a, b)| a != b);
        ensure!(!differ(width.known(), length.known()), "{queries} cannot be queries of {table}");
        match rest.types {
            [] => ensure!(rows.known().is_none_or(|rows| self.k <= rows), "{table} has no {} rows", self.k),
            [keys] if let (DType::I64, [buckets, ways]) = (keys.dtype, &keys.dims[..]) => {
                let slots = buckets.known().zip(ways.known()).map(|(a, b)| a.saturating_mul(b));
                ensure!(!differ(slots, rows.known()), "{keys} cannot be the keys of {table}");
            }
            _ => return Err(stepwise_tensor::mismatch!("its keys are one int64 matrix")),
        }
        Ok(vec![TensorType { dtype: DType::I64, dims: [*count, Dim::Known(self.k)].into() }])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let types = Vec::from_iter(inputs.iter().map(TensorType::of));
        self.infer(Inputs { types: &Vec::from_iter(&types), lengths: &[] })?;
        let (table, queries, mut listed) = (&inputs[0], &inputs[1], Ids::default());
        let keys = inputs.get(2).map(|keys| self.list(0..keys.rows() as i64, keys, keys.rows(), &mut listed));
        let count = keys.transpose()?.map_or(table.rows(), |()| listed.all.len());
        let (mut best, most) = (Self::none(queries)?, self.slice_rows(queries, table.row_bytes()));
        for start in (0..count).step_by(most) {
            cancel::check();
            let id = |at: usize| listed.all.get(at).copied().unwrap_or(at as i64);
            let ids = Vec::from_iter((start..count.min(start + most)).map(id));
            let ids = Tensor::from_slice(&[ids.len()], &ids)?;
            best = self.improve(best, queries, &ids, &kernels::gather(table, &ids, 0)?)?;
        }
        one(self.merge(&[best])?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        let [[rows, width], [queries, _], ..] = sizes.inputs else { return 0.0 };
        Self::row_ns(*queries, *width) * MOST_COSTED_ROWS.min(*rows as f64)
    }
}

/// A list of ids that is charged as it grows.
#[derive(Default)]
pub struct Ids {
    all: Vec<i64>,
    room: Reservation,
}

impl Ids {
    /// As a vector.
    pub fn to_tensor(&self) -> Result<Tensor> {
        Tensor::from_slice(&[self.all.len()], &self.all)
    }
}

impl BestRows {
    /// The rough nanoseconds for each row.
    pub(super) fn row_ns(queries: usize, width: usize) -> f64 {
        queries as f64 * (2.0 + 0.03 * width as f64) + 0.5 * width as f64
    }

    /// How many rows of this size to take at a time.
    pub fn slice_rows(&self, queries: &Tensor, row_bytes: usize) -> usize {
        (SLICE_BYTES / (row_bytes + 16 * queries.rows() + 8)).max(self.k).max(1)
    }

    /// Adds the rows that count in some of so many `buckets`, whose numbers ascend.
    pub fn list(
        &self,
        numbers: impl Iterator<Item = i64>,
        keys: &Tensor,
        buckets: usize,
        ids: &mut Ids,
    ) -> Result<()> {
        let ways = keys.row_bytes() / size_of::<i64>();
        ensure!(keys.dtype() == DType::I64, "keys are int64");
        ids.room.grow_to((ids.all.len() + keys.len()) * size_of::<i64>())?;
        for (bucket, keys) in numbers.zip(keys.values::<i64>().chunks(ways.max(1))) {
            // A growth leaves dead copies of keys in other buckets.
            let counts = |key| {
                key != NO_ROW && Some(key) != self.padding && kernels::home_of(key, buckets as i64) == bucket
            };
            ids.all.extend((bucket * ways as i64..).zip(keys).filter(|it| counts(*it.1)).map(|it| it.0));
        }
        Ok(())
    }

    /// The scores and the ids of each query's best rows, before any has been seen.
    pub fn none(queries: &Tensor) -> Result<[Tensor; 2]> {
        let empty = |dtype| Tensor::zeros(dtype, &[queries.rows(), 0]);
        Ok([empty(queries.dtype())?, empty(DType::I64)?])
    }

    /// The same after more `rows`, whose `ids` ascend and follow all that it has seen.
    pub fn improve(
        &self,
        best: [Tensor; 2],
        queries: &Tensor,
        ids: &Tensor,
        rows: &Tensor,
    ) -> Result<[Tensor; 2]> {
        let scores = kernels::matmul(queries, false, &kernels::cast(rows, queries.dtype())?, true)?;
        let positions = kernels::top_k(&scores, 1, self.k.min(ids.len()), true)?;
        let found = [kernels::take_along_axis(&scores, &positions, 1)?, kernels::gather(ids, &positions, 0)?];
        self.best_of(&[best, found])
    }

    /// Equal scores are in order of id, within a part and from part to part, so ties fall as they should.
    fn best_of(&self, parts: &[[Tensor; 2]]) -> Result<[Tensor; 2]> {
        let joined =
            |which: usize| kernels::concat(&Vec::from_iter(parts.iter().map(|it| it[which].clone())), 1);
        let (scores, ids) = (joined(0)?, joined(1)?);
        let positions = kernels::top_k(&scores, 1, self.k.min(scores.shape()[1]), true)?;
        Ok([
            kernels::take_along_axis(&scores, &positions, 1)?,
            kernels::take_along_axis(&ids, &positions, 1)?,
        ])
    }

    /// Its output, from the best rows of each shard in turn.
    pub(super) fn merge(&self, parts: &[[Tensor; 2]]) -> Result<Tensor> {
        let [_, ids] = self.best_of(parts)?;
        let mut missing = Tensor::scratch(DType::I64, &[ids.rows(), self.k - ids.shape()[1]])?;
        missing.values_mut::<i64>().fill(NO_ROW);
        kernels::concat(&[ids, missing], 1)
    }
}
