//! What a series of deltas remembers of the last export, so that the next reads nothing but the newer saves.
//!
//! That is each row's term of its slice's checksum. It shows whether the row has changed, and is what the delta must take out of the sum.

use std::collections::HashMap;
use std::sync::OnceLock;

use crate::checksum::Checksum;
use crate::index::{Export, Slice};

/// A series of deltas remembers at most this many rows, at 8 bytes each. It reads the old values of any others from the store.
const MOST_ROWS: usize = 1 << 27;

/// The terms of one slice's rows. They are worked out when they are first needed.
pub(crate) type Terms = OnceLock<Vec<Checksum>>;

/// The new terms of the rows of a slice that have changed, by their ids. There are none if it was sent whole.
pub(crate) type Renewal = (Slice, Option<Vec<(i64, Checksum)>>);

/// Give the same one to each export of a series. It changes no byte of them, and is of use only to a delta from the last.
#[derive(Default)]
pub struct Shipped {
    export: Option<Export>,
    slices: HashMap<Slice, Terms>,
}

impl Shipped {
    /// Makes it that of this export. What it has of any other is forgotten.
    pub(crate) fn begin(&mut self, export: &Export) {
        if self.export.as_ref().is_none_or(|it| it.essence() != export.essence()) {
            self.slices.clear();
            self.lay_out(export);
        }
    }

    /// There are none for a slice that it has no room for.
    pub(crate) fn terms(&self, slice: &Slice) -> Option<&Terms> {
        self.slices.get(slice)
    }

    /// Goes on to the export that a finished delta leads to.
    pub(crate) fn advance(&mut self, new: &Export, renewals: Vec<Renewal>) {
        let old = self.export.as_ref().expect("it has begun");
        self.slices.retain(|it, _| old.variables.get(&it.variable) == new.variables.get(&it.variable));
        for (slice, rows) in renewals {
            let Some(rows) = rows else {
                self.slices.remove(&slice);
                continue;
            };
            if let Some(terms) = self.slices.get_mut(&slice).and_then(OnceLock::get_mut) {
                rows.into_iter().for_each(|(id, term)| terms[id as usize - slice.rows.start] = term);
            }
        }
        self.lay_out(new);
    }

    fn lay_out(&mut self, export: &Export) {
        let (mut before, mut room) = (std::mem::take(&mut self.slices), MOST_ROWS);
        for slice in export.files.iter().flat_map(|file| &file.slices) {
            if let Some(left) = room.checked_sub(slice.rows.len()) {
                room = left;
                self.slices.insert(slice.clone(), before.remove(slice).unwrap_or_default());
            }
        }
        self.export = Some(export.clone());
    }
}
