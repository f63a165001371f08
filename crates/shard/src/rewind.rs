//! Reads rows of an older version, from the newest and what has been overwritten since.

use rustc_hash::{FxHashMap, FxHashSet};

use super::past::Overwritten;
use super::snapshot::Snapshot;
use super::wanted::{Wanted, copy_row, gather};

/// Turns `out`, which holds `rows` of the newest version, into the same rows of an older one.
pub(super) fn rewind_rows<'a>(
    newest_first: impl Iterator<Item = &'a Overwritten>,
    snapshot: Option<&Snapshot>,
    rows: &[usize],
    out: &mut [u8],
) {
    let Some(width) = out.len().checked_div(rows.len()) else { return };
    let mut older: FxHashMap<usize, &[u8]> = FxHashMap::default();
    let mut wanted = None;
    for overwritten in newest_first {
        match overwritten {
            Overwritten::Whole(old) => {
                older.clear();
                gather(old, rows, out);
            }
            Overwritten::Shelved { shelf, .. } => {
                older.retain(|&row, _| !shelf.has(row));
                shelf.put_back_in(&Wanted::Ascending(rows), out);
            }
            Overwritten::Rows { rows: written, bytes, .. } => {
                // The map must not grow with the writes, which may be far larger than the read.
                let wanted = wanted.get_or_insert_with(|| FxHashSet::from_iter(rows.iter().copied()));
                let shared = written.iter().enumerate().rev().filter(|(_, row)| wanted.contains(*row));
                older.extend(shared.map(|(at, &row)| (row, &bytes[at * width..][..width])));
            }
        }
    }
    if !older.is_empty() {
        for (position, row) in rows.iter().enumerate() {
            older.get(row).inspect(|old| copy_row(out, position, old, 0, width));
        }
    }
    snapshot.inspect(|kept| kept.put_back_rows(rows, out));
}
