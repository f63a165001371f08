//! Where each row of a layer is. A row that it lacks takes no room, until so many are there that a vector is smaller.

use rustc_hash::FxHashMap;

/// An index becomes a vector once it has one row in this many.
const DENSE_SHARE: usize = 16;
/// The bit that tells a frame from a place in the log. Both are numbered below it.
pub(super) const FRAME_BIT: u32 = 1 << 31;

/// Where a row's value is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Location {
    /// It has not been written.
    Base,
    Frame(u32),
    Log(u32),
}

pub(super) struct Index {
    entries: Entries,
    rows: usize,
    written: usize,
}

enum Entries {
    Sparse(FxHashMap<u32, u32>),
    Dense(Vec<u32>),
}

impl Index {
    pub fn new(rows: usize) -> Self {
        Self { entries: Entries::Sparse(FxHashMap::default()), rows, written: 0 }
    }

    #[inline]
    pub fn get(&self, row: usize) -> Location {
        let entry = match &self.entries {
            Entries::Sparse(map) => map.get(&(row as u32)).copied().unwrap_or(0),
            Entries::Dense(all) => all[row],
        };
        match entry {
            0 => Location::Base,
            FRAME_BIT.. => Location::Frame(entry - FRAME_BIT),
            _ => Location::Log(entry - 1),
        }
    }

    #[inline]
    pub fn set(&mut self, row: usize, location: Location) {
        let entry = match location {
            Location::Base => unreachable!("a row stays written"),
            Location::Frame(frame) => frame + FRAME_BIT,
            Location::Log(place) => place + 1,
        };
        let old = match &mut self.entries {
            Entries::Sparse(map) => map.insert(row as u32, entry).unwrap_or(0),
            Entries::Dense(all) => std::mem::replace(&mut all[row], entry),
        };
        self.written += usize::from(old == 0);
        if let Entries::Sparse(map) = &self.entries
            && map.len() > self.rows / DENSE_SHARE
        {
            let mut all = vec![0; self.rows];
            map.iter().for_each(|(&row, &entry)| all[row as usize] = entry);
            self.entries = Entries::Dense(all);
        }
    }

    /// How many rows it has.
    pub fn written(&self) -> usize {
        self.written
    }

    /// Those rows, in order.
    pub fn written_rows(&self) -> Vec<u32> {
        let mut rows: Vec<u32> = match &self.entries {
            Entries::Sparse(map) => map.keys().copied().collect(),
            Entries::Dense(all) => {
                (0..all.len()).filter(|&row| all[row] != 0).map(|row| row as u32).collect()
            }
        };
        rows.sort_unstable();
        rows
    }

    pub fn memory_bytes(&self) -> usize {
        match &self.entries {
            Entries::Sparse(map) => map.capacity() * 8 / 7 * (size_of::<(u32, u32)>() + 1),
            Entries::Dense(all) => size_of_val(&all[..]),
        }
    }
}
