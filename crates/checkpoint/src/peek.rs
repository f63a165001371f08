//! Reads a few rows of a part, without reading the rest. The part's checksum cannot be checked, so such rows must never be passed on.

use std::ops::Range;

use stepwise_protocol::{Part, Rows};

use crate::format::{self, LONGEST_HEAD_BYTES};
use crate::{Result, Store, StoreError};

/// Two rows of a part are read together if no more than this lies between them.
const GAP_BYTES: u64 = 512;

/// Which rows a part has, and where their values are.
pub struct Outline {
    rows: Rows,
    values_start: u64,
    row_bytes: u64,
}

impl Outline {
    /// The part's rows.
    pub fn rows(&self) -> &Rows {
        &self.rows
    }
}

impl Store {
    /// Reads the header and the ids of a part, whose rows must have this size.
    pub async fn outline_part(&self, part: &Part, row_bytes: usize) -> Result<Outline> {
        let damaged = |reason| StoreError::damaged(format!("{}/{}", self.location(), part.path), reason);
        let read = |range| self.read_ranges(&part.path, vec![range]);
        let mut head = read(0..part.bytes.min(LONGEST_HEAD_BYTES as u64)).await?;
        let values_start = format::values_start(&head).map_err(damaged)?.min(part.bytes as usize);
        if values_start > head.len() {
            head.extend(read(head.len() as u64..values_start as u64).await?);
        }
        let (rows, count) = format::decode_head(&head[..values_start], &part.span).map_err(damaged)?;
        if count.checked_mul(row_bytes) != Some(part.bytes as usize - values_start) {
            return Err(damaged(format!("it does not have {count} rows of {row_bytes} bytes")));
        }
        Ok(Outline { rows, values_start: values_start as u64, row_bytes: row_bytes as u64 })
    }

    /// The values of the rows at these positions in a part, which ascend.
    pub async fn peek_rows(&self, part: &Part, outline: &Outline, positions: &[usize]) -> Result<Vec<u8>> {
        let (width, offset) =
            (outline.row_bytes, |position: usize| outline.values_start + position as u64 * outline.row_bytes);
        if positions.is_empty() || width == 0 {
            return Ok(Vec::new());
        }
        let runs = || positions.chunk_by(|&one, &next| offset(next) - offset(one + 1) <= GAP_BYTES);
        let span = |run: &[usize]| -> Range<u64> { offset(run[0])..offset(run[run.len() - 1] + 1) };
        let read = self.read_ranges(&part.path, runs().map(span).collect()).await?;
        let (mut rows, mut rest) = (Vec::with_capacity(positions.len() * width as usize), &read[..]);
        for run in runs() {
            for &position in run {
                rows.extend_from_slice(&rest[(position - run[0]) * width as usize..][..width as usize]);
            }
            rest = &rest[(span(run).end - span(run).start) as usize..];
        }
        Ok(rows)
    }
}
