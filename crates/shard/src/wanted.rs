//! Copying some of a shard's rows into a buffer. Rows here count from the shard's first.

use std::ops::Range;

use stepwise_tensor::{Tensor, for_each_cold_row, prefetch_output, with_row_bytes};

/// The rows that a buffer holds, in order.
pub(super) enum Wanted<'a> {
    Range(Range<usize>),
    Ascending(&'a [usize]),
}

impl Wanted<'_> {
    /// A range that covers them.
    pub(super) fn span(&self) -> Range<usize> {
        match *self {
            Self::Range(ref range) => range.clone(),
            Self::Ascending(rows) => {
                rows.first().zip(rows.last()).map_or(0..0, |(&first, last)| first..last + 1)
            }
        }
    }

    #[inline]
    pub(super) fn position(&self, row: usize) -> Option<usize> {
        match self {
            Self::Range(range) => range.contains(&row).then(|| row - range.start),
            Self::Ascending(rows) => rows.binary_search(&row).ok(),
        }
    }

    pub(super) fn copy(&self, value: &Tensor, out: &mut [u8]) {
        let width = value.row_bytes();
        match self {
            Self::Range(range) => out.copy_from_slice(&value.bytes()[range.start * width..range.end * width]),
            Self::Ascending(rows) => gather(value, rows, out),
        }
    }
}

/// Copies `rows` of `value` into `out`.
pub(super) fn gather(value: &Tensor, rows: &[usize], out: &mut [u8]) {
    let held = value.bytes();
    with_row_bytes(
        value.row_bytes(),
        #[inline(always)]
        |width| {
            for_each_cold_row(
                rows,
                width,
                move |row| held.as_ptr().wrapping_add(row * width),
                #[inline(always)]
                move |at, row| {
                    let out = &mut out[at * width..][..width];
                    prefetch_output(out);
                    stepwise_tensor::copy_row(out, &held[row * width..][..width]);
                },
            )
        },
    );
}

#[inline(always)]
pub(super) fn copy_row(to: &mut [u8], to_row: usize, from: &[u8], from_row: usize, width: usize) {
    stepwise_tensor::copy_row(&mut to[to_row * width..][..width], &from[from_row * width..][..width]);
}
