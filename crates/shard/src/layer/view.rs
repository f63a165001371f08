//! One shard's rows in a [`Cache`]. Cutting one, or joining those that follow each other, moves no row.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use stepwise_tensor::{DType, Result};

use super::base::Base;
use super::cache::{Cache, Origin, Rows};
use super::volume::{Volume, lock};

/// Its own rows are counted from zero.
pub(crate) struct View {
    pub base: Base,
    dtype: DType,
    volume: Volume,
    cache: Arc<Mutex<Cache>>,
    column: u8,
    ids: Range<usize>,
}

impl View {
    pub fn new(
        volume: &Volume,
        origin: Origin,
        base: Base,
        dtype: DType,
        (rows, width): (usize, usize),
    ) -> Result<Self> {
        let ids = origin.first_row..origin.first_row + rows;
        let caches = volume.caches().into_iter();
        let suitable = caches.filter_map(|it| Some((lock(&it).affinity(origin, &ids, width)?, it.clone())));
        let cache = match suitable.max_by_key(|(affinity, _)| *affinity) {
            Some((_, cache)) => cache,
            None => volume.add(Cache::new(&volume.device, origin.workspace, width)?),
        };
        let column = lock(&cache).attach(origin.variable, ids.clone())?;
        Ok(Self { base, dtype, volume: volume.clone(), cache, column, ids })
    }

    pub fn cache(&self) -> MutexGuard<'_, Cache> {
        lock(&self.cache)
    }

    fn own(&self) -> Rows<'_> {
        Rows { column: self.column, start: self.ids.start, base: &self.base, dtype: self.dtype }
    }

    /// About how many of its rows have been written.
    pub fn stored(&self) -> usize {
        self.cache().stored_in(self.column, self.ids.len())
    }

    /// Those among these, in order.
    pub fn stored_rows(&self, rows: Range<usize>) -> Vec<usize> {
        let (cache, start) = (self.cache(), self.ids.start);
        cache.stored_ids(self.column, start + rows.start..start + rows.end).map(|id| id - start).collect()
    }

    /// Its share of its cache's.
    pub fn memory_bytes(&self) -> usize {
        self.cache().memory_bytes() / Arc::strong_count(&self.cache)
    }

    /// Its share of what its cache may take.
    pub fn allowed_bytes(&self) -> usize {
        self.cache().allowed_bytes() / Arc::strong_count(&self.cache)
    }

    pub fn read_ahead(&self, rows: &[usize]) {
        self.cache().read_ahead(self.own(), rows);
    }

    /// See [`Cache::expect_copy`].
    pub fn expect_copy(&self, rows: &[usize]) {
        self.cache().expect_copy(self.own(), rows);
    }

    /// See [`Cache::copy`].
    pub fn copy(&self, rows: &[usize], out: &mut [u8], is_use: bool) -> Result<()> {
        self.cache().copy(self.own(), rows, out, is_use)
    }

    /// See [`Cache::write`].
    pub fn write(&self, rows: &[usize], given: &[u8], add: bool, old: &mut [u8]) -> Result<()> {
        self.cache().write(self.own(), rows, (given, add), old)
    }

    /// See [`Cache::put`].
    pub fn put<'a>(&self, rows: impl Iterator<Item = (usize, &'a [u8])>) {
        self.cache().put(self.own(), rows);
    }

    /// Keeps the rows before this one, and gives the rest.
    pub fn split_off(&mut self, row: usize) -> Self {
        let ids = self.ids.start + row..self.ids.end;
        self.cache().redivide(
            self.column,
            std::slice::from_ref(&self.ids),
            &[self.ids.start..ids.start, ids.clone()],
        );
        self.ids.end = ids.start;
        Self {
            base: self.base.shifted(row as isize),
            volume: self.volume.clone(),
            cache: self.cache.clone(),
            ids,
            ..*self
        }
    }

    /// Takes the rows of the one that follows it, if they are in the same column.
    pub fn absorb(&mut self, next: &mut Self) -> bool {
        let is_next = Arc::ptr_eq(&self.cache, &next.cache)
            && (self.column, self.ids.end) == (next.column, next.ids.start);
        if is_next {
            if matches!(self.base, Base::None) {
                self.base = next.base.shifted(-(self.ids.len() as isize));
            }
            let (old, joined) = ([self.ids.clone(), std::mem::take(&mut next.ids)], self.ids.start);
            self.ids = joined..old[1].end;
            self.cache().redivide(self.column, &old, std::slice::from_ref(&self.ids));
        }
        is_next
    }

    /// One with no row written, on the same disk, for so many rows of the variable from this `offset` on.
    pub fn blank(&self, offset: isize, rows: usize) -> Result<Self> {
        let (origin, width) = self.cache().describe(self.column);
        let origin = Origin { first_row: self.ids.start.wrapping_add_signed(offset), ..origin };
        Self::new(&self.volume, origin, self.base.shifted(offset), self.dtype, (rows, width))
    }
}

impl Drop for View {
    fn drop(&mut self) {
        if Arc::strong_count(&self.cache) > 1 && !std::thread::panicking() {
            self.cache().detach(self.column, self.ids.clone());
        }
    }
}
