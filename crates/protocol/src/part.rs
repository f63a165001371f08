//! The units in which shards are saved, loaded and read.

use std::ops::Range;

use serde::{Deserialize, Serialize};
pub use stepwise_graph::Part;
use stepwise_tensor::{Tensor, TensorError};

use crate::parcel::Layout;

/// Some rows of a variable, by their ids in the whole of it. A scalar is row 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rows {
    /// All of these.
    Range(Range<usize>),
    /// Those in this int64 vector.
    Listed(Tensor),
}

/// Some rows of a variable with their values, small enough to hold twice.
#[derive(Clone, Debug, PartialEq)]
pub struct Piece {
    /// Which rows. If listed, they ascend.
    pub rows: Rows,
    /// One row for each. A scalar has shape `[1]` here.
    pub values: Tensor,
}

/// A range of rows for which a save needs nothing that an earlier save wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    /// The range.
    pub rows: Range<usize>,
    /// Whether the save holds every row of it. Otherwise the rows that it lacks have the variable's first value.
    pub is_dense: bool,
}

/// A message that anyone may be shown: the names of workspaces' files are left out, since they tell of steps and rows.
pub fn without_file_names(message: &str) -> String {
    let hide = |word: &str| {
        let ends = ["/parts/", "/initializers/", "/history/"].map(|it| Some(word.find(it)? + it.len()));
        let Some(start) = ends.into_iter().flatten().min() else { return word.to_owned() };
        let end = word.trim_end_matches(|c: char| !c.is_alphanumeric()).len().max(start);
        format!("{}*{}", &word[..start], &word[end..])
    };
    message.split_inclusive(char::is_whitespace).map(hide).collect()
}

impl Rows {
    /// Puts the shards' answers for these rows in the order asked. Each comes with the first row of its shard, in ascending order.
    pub fn assemble(&self, layout: &Layout, answers: &[(usize, Tensor)]) -> Result<Tensor, TensorError> {
        let misfit = || TensorError::Mismatch("a shard gave other rows than it was asked for".into());
        let mut left = Vec::from_iter(answers.iter().map(|(_, answer)| answer.bytes()));
        if left.iter().map(|bytes| bytes.len()).sum::<usize>() != layout.bytes() {
            return Err(misfit());
        }
        if let [(_, answer)] = answers {
            return answer.reshaped(&layout.shape);
        }
        let mut out = Tensor::scratch(layout.dtype, &layout.shape)?;
        let (row_bytes, mut unwritten) = (out.row_bytes(), out.bytes_mut());
        let mut append = |bytes: &[u8]| {
            unwritten.split_off_mut(..bytes.len()).expect("the sizes agree").copy_from_slice(bytes)
        };
        match self {
            Self::Range(_) => left.into_iter().for_each(append),
            Self::Listed(ids) => {
                for &id in ids.values::<i64>() {
                    let shard = answers.partition_point(|(first_row, _)| *first_row <= id as usize);
                    let row = shard.checked_sub(1).and_then(|shard| left[shard].split_off(..row_bytes));
                    append(row.ok_or_else(misfit)?);
                }
            }
        }
        Ok(out)
    }
}
