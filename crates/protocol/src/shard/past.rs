//! What writes overwrote, and rebuilding older versions from it. Rows here count from the shard's first.

use std::ops::Range;

use rustc_hash::FxHashMap;
use stepwise_tensor::{Tensor, prefetch, vectorized};

use super::changes::Bitmap;
use crate::step::Watermark;
use crate::{StepId, Version};

/// What one update replaced.
pub(super) enum Overwritten {
    Whole(Tensor),
    /// A row that is listed twice has its value from before the update both times.
    Rows {
        rows: Vec<usize>,
        bytes: Vec<u8>,
    },
}

impl Overwritten {
    pub(super) fn put_back(&self, value: &mut Tensor) {
        match self {
            Self::Whole(old) => *value = old.clone(),
            Self::Rows { rows, bytes } => {
                let width = value.row_bytes();
                let held = value.bytes_mut();
                rows.iter().enumerate().for_each(|(from, &to)| copy_row(held, to, bytes, from, width));
            }
        }
    }

    /// As [`Self::put_back`], where `out` holds only the rows `within`.
    pub(super) fn put_back_in(&self, within: &Range<usize>, out: &mut [u8], width: usize) {
        match self {
            Self::Whole(old) => out.copy_from_slice(&old.bytes()[within.start * width..within.end * width]),
            Self::Rows { rows, bytes } => {
                let wanted = rows.iter().enumerate().filter(|(_, row)| within.contains(row));
                wanted.for_each(|(from, row)| copy_row(out, row - within.start, bytes, from, width));
            }
        }
    }

    pub(super) fn mark(&self, changed: &mut Bitmap) {
        match self {
            Self::Whole(_) => changed.set_all(),
            Self::Rows { rows, .. } => rows.iter().for_each(|&row| changed.set(row)),
        }
    }
}

/// A pinned version, as its difference from the oldest unfolded one. It keeps each row at most once, so a
/// long save costs memory for the rows changed and not for the steps run.
pub(super) struct Snapshot {
    pub(super) version: Version,
    /// The tickets as of which the shard was at this version.
    pub(super) tickets: Range<StepId>,
    whole: Option<Tensor>,
    /// Positions in `bytes`. These rows lie over `whole`.
    rows: FxHashMap<usize, usize>,
    bytes: Vec<u8>,
}

impl Snapshot {
    pub(super) fn new(version: Version, next: Version) -> Self {
        Self {
            version,
            tickets: version.ticket..next.ticket,
            whole: None,
            rows: FxHashMap::default(),
            bytes: vec![],
        }
    }

    pub(super) fn is_pinned(&self, watermark: &Watermark) -> bool {
        watermark.pins.iter().any(|pin| self.tickets.contains(pin))
    }

    /// Takes what it still lacks from a write that is being folded.
    pub(super) fn keep(&mut self, overwritten: &Overwritten) {
        match overwritten {
            _ if self.whole.is_some() => {}
            Overwritten::Whole(old) => self.whole = Some(old.clone()),
            Overwritten::Rows { rows, bytes } => {
                for (position, &row) in rows.iter().enumerate() {
                    let (width, next) = (bytes.len() / rows.len(), self.rows.len());
                    self.rows.entry(row).or_insert_with(|| {
                        self.bytes.extend_from_slice(&bytes[position * width..][..width]);
                        next
                    });
                }
            }
        }
    }

    pub(super) fn put_back(&self, value: &mut Tensor) {
        if let Some(whole) = &self.whole {
            *value = whole.clone();
        }
        let width = value.row_bytes();
        self.rows.iter().for_each(|(&to, &from)| copy_row(value.bytes_mut(), to, &self.bytes, from, width));
    }

    /// As [`Self::put_back`], where `out` holds only the rows `within`.
    pub(super) fn put_back_in(&self, within: &Range<usize>, out: &mut [u8], width: usize) {
        if let Some(whole) = &self.whole {
            out.copy_from_slice(&whole.bytes()[within.start * width..within.end * width]);
        }
        for (to, row) in within.clone().enumerate() {
            self.rows.get(&row).inspect(|&&from| copy_row(out, to, &self.bytes, from, width));
        }
    }

    pub(super) fn mark(&self, changed: &mut Bitmap) {
        match self.whole {
            Some(_) => changed.set_all(),
            None => self.rows.keys().for_each(|&row| changed.set(row)),
        }
    }
}

/// Copies `rows` of `value` into `out`.
pub(super) fn gather(value: &Tensor, rows: &[usize], out: &mut [u8]) {
    /// Enough misses in flight to hide the memory's latency.
    const AHEAD: usize = 32;
    let (held, width) = (value.bytes(), value.row_bytes());
    vectorized(
        #[inline(always)]
        || {
            for (position, &row) in rows.iter().enumerate() {
                if let Some(&coming) = rows.get(position + AHEAD) {
                    prefetch(&held[coming * width..][..width]);
                }
                copy_row(out, position, held, row, width);
            }
        },
    );
}

/// Turns `out`, which holds `rows` of the newest version, into the same rows of an older one.
pub(super) fn rewind_rows<'a>(
    newest_first: impl Iterator<Item = &'a Overwritten>,
    snapshot: Option<&Snapshot>,
    rows: &[usize],
    out: &mut [u8],
) {
    let Some(width) = out.len().checked_div(rows.len()) else { return };
    let mut older: FxHashMap<usize, &[u8]> = FxHashMap::default();
    let mut whole = None;
    for overwritten in newest_first {
        match overwritten {
            Overwritten::Whole(old) => {
                older.clear();
                whole = Some(old);
            }
            Overwritten::Rows { rows, bytes } => {
                older.extend(rows.iter().enumerate().map(|(at, &row)| (row, &bytes[at * width..][..width])));
            }
        }
    }
    if let Some(old) = snapshot.and_then(|snapshot| snapshot.whole.as_ref()) {
        older.clear();
        whole = Some(old);
    }
    if let Some(old) = whole {
        gather(old, rows, out);
    }
    if older.is_empty() && snapshot.is_none() {
        return;
    }
    for (position, row) in rows.iter().enumerate() {
        let pinned = snapshot.and_then(|kept| Some(&kept.bytes[kept.rows.get(row)? * width..][..width]));
        if let Some(old) = pinned.or_else(|| older.get(row).copied()) {
            copy_row(out, position, old, 0, width);
        }
    }
}

#[inline(always)]
fn copy_row(to: &mut [u8], to_row: usize, from: &[u8], from_row: usize, width: usize) {
    stepwise_tensor::copy_row(&mut to[to_row * width..][..width], &from[from_row * width..][..width]);
}
