//! Reads rows of an older version, from the newest and what has been overwritten since.

use rustc_hash::{FxHashMap, FxHashSet};

use super::past::{Overwritten, copy_row, gather};
use super::snapshot::Snapshot;

/// Turns `out`, which holds `rows` of the newest version, into the same rows of an older one.
pub(super) fn rewind_rows<'a>(
    newest_first: impl Iterator<Item = &'a Overwritten>,
    snapshot: Option<&Snapshot>,
    rows: &[usize],
    out: &mut [u8],
) {
    let Some(width) = out.len().checked_div(rows.len()) else { return };
    let mut older: FxHashMap<usize, &[u8]> = FxHashMap::default();
    let (mut whole, mut wanted) = (None, None);
    for overwritten in newest_first {
        match overwritten {
            Overwritten::Whole(old) => {
                older.clear();
                whole = Some(old);
            }
            Overwritten::Spilled { old, rows: end } => {
                let on_disk = rows.iter().filter(|&row| row < end);
                older.extend(on_disk.map(|&row| (row, &old.bytes()[row * width..][..width])));
            }
            Overwritten::Rows { rows: written, bytes } => {
                // The map must not grow with the writes, which may be far larger than the read.
                let wanted = wanted.get_or_insert_with(|| FxHashSet::from_iter(rows.iter().copied()));
                let shared = written.iter().enumerate().rev().filter(|(_, row)| wanted.contains(*row));
                older.extend(shared.map(|(at, &row)| (row, &bytes[at * width..][..width])));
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
        let pinned = snapshot.and_then(|kept| kept.get(*row));
        if let Some(old) = pinned.or_else(|| older.get(row).copied()) {
            copy_row(out, position, old, 0, width);
        }
    }
}
