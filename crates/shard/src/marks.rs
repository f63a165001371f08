//! What a shard knows of which rows have been written, in a form that outlasts its being cut, joined or copied.
//!
//! Without it, the next save would have to write every row of the new shard, however few had changed.

use std::ops::Range;

use stepwise_protocol::Version;
use stepwise_tensor::{DType, Result, Tensor, TensorError};

use super::bitmap::Bitmap;
use super::changes::Changes;
use super::{Shard, Value};

/// The marks on some consecutive rows.
#[derive(Clone)]
pub struct Marks {
    rows: usize,
    /// The bytes of one row.
    width: usize,
    since: Version,
    /// At least the rows written after `since`.
    changed: Bitmap,
    /// At least the rows that differ from the variable's first value.
    written: Bitmap,
}

impl Marks {
    /// The marks on some of these rows, counted from the first.
    #[must_use]
    pub fn slice(&self, rows: Range<usize>) -> Self {
        let mut slice = Self::empty(rows.len(), self.width, self.since);
        slice.copy_from(self, rows, 0);
        slice
    }

    /// The marks on runs of rows that follow each other.
    pub fn join(runs: &[Self]) -> Self {
        let since = runs.iter().map(|run| run.since).max().unwrap_or_default();
        let width = runs.first().map_or(0, |run| run.width);
        let (mut joined, mut start) = (Self::empty(runs.iter().map(|run| run.rows).sum(), width, since), 0);
        for run in runs {
            joined.copy_from(run, 0..run.rows, start);
            start += run.rows;
        }
        joined
    }

    /// What [`Self::from_tensor`] needs to make them again. Those of an elastic shard are lists, and any other's are words.
    pub fn into_tensor(self, is_elastic: bool) -> Result<(Version, Tensor)> {
        if is_elastic {
            let mut bytes = Vec::new();
            [self.changed, self.written].iter().for_each(|it| it.write_list(&mut bytes));
            bytes.resize(bytes.len().next_multiple_of(size_of::<i32>()), 0);
            return Ok((
                self.since,
                Tensor::from_bytes(DType::I32, &[bytes.len() / size_of::<i32>()], &bytes)?,
            ));
        }
        let words = self.changed.words().chain(self.written.words());
        let words: Vec<_> = words.map(|word| word as i64).collect();
        Ok((self.since, Tensor::from_slice(&[words.len()], &words)?))
    }

    /// The marks on the rows of `value`.
    pub fn from_tensor(value: &Value, since: Version, tensor: &Tensor) -> Result<Self> {
        let empty = Self::empty(value.rows(), value.row_bytes(), since);
        let (count, mut bytes) = (empty.changed.word_count(), tensor.bytes());
        let bitmaps = match tensor.dtype() {
            DType::I32 => empty.changed.with_list(&mut bytes).zip(empty.changed.with_list(&mut bytes)),
            DType::I64 if tensor.shape() == [2 * count] => {
                let (changed, written) = tensor.values::<i64>().split_at(count);
                let bitmap =
                    |words: &[i64]| empty.changed.with_words(words.iter().map(|&word| word as u64).collect());
                Some((bitmap(changed), bitmap(written)))
            }
            _ => None,
        };
        let (changed, written) =
            bitmaps.ok_or_else(|| TensorError::Mismatch("the marks are not of this shard".into()))?;
        Ok(Self { changed, written, ..empty })
    }

    fn empty(rows: usize, width: usize, since: Version) -> Self {
        Self { rows, width, since, changed: Bitmap::new(rows, width), written: Bitmap::new(rows, width) }
    }

    fn copy_from(&mut self, other: &Self, rows: Range<usize>, start: usize) {
        for (to, from) in [(&mut self.changed, &other.changed), (&mut self.written, &other.written)] {
            let set = from.iter_from(rows.start).take_while(|&row| row < rows.end);
            set.for_each(|row| to.set(start + row - rows.start));
        }
    }
}

impl Shard {
    /// The marks on its rows.
    pub fn marks(&self) -> Marks {
        let (since, changed) = self.changes.since_last_checkpoint();
        Marks {
            rows: self.value.rows(),
            width: self.value.row_bytes(),
            since,
            changed,
            written: self.changes.written(),
        }
    }

    /// A shard that holds only `version`, made from the rows of others that had these marks.
    pub fn with_marks(first_row: usize, value: Value, version: Version, marks: Marks) -> Self {
        assert_eq!(marks.rows, value.rows(), "the marks are of these rows");
        let mut shard = Self::loaded(first_row, value, version, Bitmap::default());
        shard.changes = Changes::resumed(marks.since, marks.changed, marks.written);
        shard
    }
}
