//! A variable's value in the interpreter. A large table stores only the rows that steps have written, so a run on
//! terabytes of variables can be replayed on one machine.

use std::sync::Arc;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use stepwise_tensor::{DType, Result, Tensor};

use super::rows::{self, TableType};
use crate::{Initializer, Variable, blank};

/// A variable up to this size is always stored whole.
const LARGEST_DENSE_BYTES: usize = 64 << 20;
/// Written rows are divided into this many buckets, which threads update independently.
const BUCKETS: usize = 64;
/// A thread reads this many rows at a time.
const ROWS_AT_ONCE: usize = 1024;

/// A clone is a snapshot. It shares memory with the original until one of them is written.
#[derive(Clone)]
pub(super) enum VariableValue {
    Dense(Tensor),
    Sparse(SparseTable),
}

impl VariableValue {
    pub(super) fn initial(variable: &Variable) -> Result<Self> {
        let Variable { dtype, shape, init, .. } = variable;
        let is_computed = match init {
            Initializer::Import(_) => false,
            Initializer::Value(value) => value.shape().is_empty(),
            Initializer::Uniform { .. } | Initializer::Normal { .. } => true,
        };
        if is_computed && Tensor::bytes_for(*dtype, shape)? > LARGEST_DENSE_BYTES {
            Ok(Self::Sparse(SparseTable::new(*dtype, shape, init)))
        } else {
            initial_tensor(*dtype, shape, init).map(Self::Dense)
        }
    }

    pub(super) fn table_type(&self) -> TableType<'_> {
        match self {
            Self::Dense(tensor) => TableType { dtype: tensor.dtype(), shape: tensor.shape() },
            Self::Sparse(table) => table.table_type(),
        }
    }

    pub(super) fn whole(&self) -> Result<Tensor> {
        match self {
            Self::Dense(tensor) => Ok(tensor.clone()),
            Self::Sparse(table) => table.to_dense(),
        }
    }

    /// Stores every row from now on. The value does not change.
    pub(super) fn make_dense(&mut self) -> Result<()> {
        *self = Self::Dense(self.whole()?);
        Ok(())
    }

    /// Gives every row the initializer's value, and stores none.
    pub(super) fn reset(&mut self, init: &Initializer) {
        let TableType { dtype, shape } = self.table_type();
        *self = Self::Sparse(SparseTable::new(dtype, shape, init));
    }

    /// The ascending ids and the values of the rows that are not blank.
    pub(super) fn list_rows(&self) -> Result<[Tensor; 2]> {
        let table_type = self.table_type();
        let width = table_type.row_bytes();
        let is_listed = |row: &[u8]| !blank::is_blank(table_type.dtype, row);
        let mut positions: Vec<usize> = match self {
            Self::Sparse(table) if table.initial.init.is_blank() => {
                let stored = table.buckets.par_iter().flat_map_iter(|bucket| bucket.rows(width));
                stored.filter(|(_, row)| is_listed(row)).map(|(position, _)| position).collect()
            }
            _ => {
                let mut row = vec![0; width];
                let is_listed = |&position: &usize| {
                    self.read_rows(&[position], &mut row);
                    is_listed(&row)
                };
                (0..table_type.shape[0]).filter(is_listed).collect()
            }
        };
        positions.par_sort_unstable();
        let ids = Vec::from_iter(positions.into_iter().map(|position| position as i64));
        let ids = Tensor::from_slice(&[ids.len()], &ids)?;
        self.gather(&ids, false).map(|rows| [ids, rows])
    }

    /// Finding all the rows before copying any lets the cache misses of each pass overlap.
    fn read_rows(&self, positions: &[usize], rows: &mut [u8]) {
        let width = rows.len() / positions.len();
        let find = |&position: &usize| match self {
            _ if position == rows::NOWHERE => None,
            Self::Dense(tensor) => Some(&tensor.bytes()[position * width..][..width]),
            Self::Sparse(table) => table.stored_row(position, width),
        };
        let found = Vec::from_iter(positions.iter().map(find));
        for ((row, &position), found) in rows.chunks_exact_mut(width.max(1)).zip(positions).zip(found) {
            match (found, self) {
                (Some(stored), _) => row.copy_from_slice(stored),
                (None, Self::Sparse(table)) if position != rows::NOWHERE => {
                    row.copy_from_slice(table.initial.row(position).bytes())
                }
                (None, _) => row.fill(0),
            }
        }
    }

    /// Some rows, shaped as the ids and then a row.
    pub(super) fn gather(&self, ids: &Tensor, are_slots: bool) -> Result<Tensor> {
        let table_type = self.table_type();
        stepwise_tensor::ensure!(!table_type.shape.is_empty(), "a scalar has no rows");
        let (positions, width) = (rows::positions(table_type, ids, are_slots)?, table_type.row_bytes());
        let mut rows = Tensor::scratch(table_type.dtype, &[ids.shape(), table_type.row_shape()].concat())?;
        let chunks = rows.bytes_mut().par_chunks_mut(ROWS_AT_ONCE.saturating_mul(width.max(1)));
        chunks
            .zip(positions.par_chunks(ROWS_AT_ONCE))
            .for_each(|(rows, positions)| self.read_rows(positions, rows));
        Ok(rows)
    }

    /// Calls `change` on each row named and the matching row of `values`. Repeats of a row are taken in order.
    pub(super) fn scatter(
        &mut self,
        positions: &[usize],
        values: &Tensor,
        change: impl Fn(&mut [u8], &[u8]) + Sync,
    ) {
        let width = self.table_type().row_bytes();
        let changes = positions.iter().copied().zip(values.bytes().chunks_exact(width.max(1)));
        let changes = changes.filter(|&(position, _)| position != rows::NOWHERE);
        match self {
            Self::Dense(tensor) => {
                let table = tensor.bytes_mut();
                changes.for_each(|(position, value)| change(&mut table[position * width..][..width], value));
            }
            Self::Sparse(table) => table.scatter(changes, change),
        }
    }
}

/// A table whose rows have their initializer's values, except for those that it stores.
#[derive(Clone)]
pub(super) struct SparseTable {
    initial: InitialRows,
    /// A row is in the bucket that its position gives, modulo their number.
    buckets: Vec<Arc<Bucket>>,
}

#[derive(Clone)]
struct InitialRows {
    dtype: DType,
    shape: Vec<usize>,
    init: Initializer,
}

impl InitialRows {
    fn row(&self, position: usize) -> Tensor {
        self.init
            .rows(self.dtype, &self.shape, position..position + 1)
            .expect("the row is in a checked table")
    }
}

#[derive(Clone, Default)]
struct Bucket {
    /// Where each written row starts in `words`.
    offsets: FxHashMap<usize, usize>,
    /// Each row is padded to whole words, so that it is aligned for any type of element.
    words: Vec<u64>,
}

impl Bucket {
    fn row(&self, offset: usize, width: usize) -> &[u8] {
        &bytemuck::cast_slice(&self.words[offset..])[..width]
    }

    /// Each row with its position, in no order.
    fn rows(&self, width: usize) -> impl Iterator<Item = (usize, &[u8])> {
        self.offsets.iter().map(move |(&position, &offset)| (position, self.row(offset, width)))
    }

    /// Stores the row first, if this is its first write.
    fn row_mut(&mut self, position: usize, width: usize, initial: &InitialRows) -> &mut [u8] {
        let end = self.words.len();
        let offset = *self.offsets.entry(position).or_insert(end);
        if offset == end {
            self.words.resize(end + width.div_ceil(8), 0);
        }
        let row = &mut bytemuck::cast_slice_mut(&mut self.words[offset..])[..width];
        if offset == end {
            row.copy_from_slice(initial.row(position).bytes());
        }
        row
    }
}

impl SparseTable {
    fn new(dtype: DType, shape: &[usize], init: &Initializer) -> Self {
        let initial = InitialRows { dtype, shape: shape.to_vec(), init: init.clone() };
        Self { initial, buckets: (0..BUCKETS).map(|_| Arc::default()).collect() }
    }

    fn table_type(&self) -> TableType<'_> {
        TableType { dtype: self.initial.dtype, shape: &self.initial.shape }
    }

    fn stored_row(&self, position: usize, width: usize) -> Option<&[u8]> {
        let bucket = &self.buckets[position % BUCKETS];
        bucket.offsets.get(&position).map(|&offset| bucket.row(offset, width))
    }

    fn scatter<'a>(
        &mut self,
        changes: impl Iterator<Item = (usize, &'a [u8])>,
        change: impl Fn(&mut [u8], &[u8]) + Sync,
    ) {
        let mut by_bucket = vec![Vec::new(); BUCKETS];
        changes.for_each(|(position, value)| by_bucket[position % BUCKETS].push((position, value)));
        self.buckets.par_iter_mut().zip(by_bucket).for_each(|(bucket, changes)| {
            if changes.is_empty() {
                return;
            }
            let bucket = Arc::make_mut(bucket);
            for (position, value) in changes {
                change(bucket.row_mut(position, value.len(), &self.initial), value);
            }
        });
    }

    fn to_dense(&self) -> Result<Tensor> {
        let InitialRows { dtype, shape, init } = &self.initial;
        let (mut whole, width) = (initial_tensor(*dtype, shape, init)?, self.table_type().row_bytes());
        let table = whole.bytes_mut();
        for (position, row) in self.buckets.iter().flat_map(|bucket| bucket.rows(width)) {
            table[position * width..][..width].copy_from_slice(row);
        }
        Ok(whole)
    }
}

fn initial_tensor(dtype: DType, shape: &[usize], init: &Initializer) -> Result<Tensor> {
    const CHUNK_BYTES: usize = 64 << 10;
    let mut value = Tensor::private(dtype, shape)?;
    if init.is_zero() || value.is_empty() {
        return Ok(value);
    }
    let row_bytes = value.row_bytes();
    let chunk_rows = CHUNK_BYTES.div_ceil(row_bytes);
    value.bytes_mut().par_chunks_mut(chunk_rows * row_bytes).enumerate().try_for_each(|(index, chunk)| {
        let first = index * chunk_rows;
        let rows = init.rows(dtype, shape, first..first + chunk.len() / row_bytes);
        rows.map(|rows| chunk.copy_from_slice(rows.bytes()))
    })?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use stepwise_tensor::sum::add_bytes;

    use super::*;

    const SHAPE: [usize; 2] = [200, 3];

    proptest! {
        #[test]
        fn a_sparse_table_and_its_snapshots_equal_a_dense_one(
            scatters in vec((any::<bool>(), vec((0..SHAPE[0], -1e3f32..1e3), 0..100)), 1..6),
        ) {
            let init = Initializer::Normal { mean: 0.0, std: 1.0, seed: 7, zero_row: None };
            let mut pair = [
                VariableValue::Dense(initial_tensor(DType::F32, &SHAPE, &init)?),
                VariableValue::Sparse(SparseTable::new(DType::F32, &SHAPE, &init)),
            ];
            let mut snapshots = Vec::new();
            for (assigns, changes) in scatters {
                let positions: Vec<usize> = changes.iter().map(|change| change.0).collect();
                let values: Vec<f32> = changes.iter().flat_map(|change| [change.1, 0.1, -change.1]).collect();
                let values = Tensor::from_slice(&[changes.len(), 3], &values)?;
                for value in &mut pair {
                    value.scatter(&positions, &values, |row, term| match assigns {
                        true => row.copy_from_slice(term),
                        false => add_bytes(DType::F32, row, term),
                    });
                }
                snapshots.push(pair.clone());
            }
            let ids = Tensor::from_slice(&[20, 10], &Vec::from_iter((0..200i64).rev()))?;
            for [dense, sparse] in snapshots {
                prop_assert_eq!(dense.gather(&ids, false)?, sparse.gather(&ids, false)?);
                prop_assert_eq!(dense.whole()?, sparse.whole()?);
            }
        }
    }
}
