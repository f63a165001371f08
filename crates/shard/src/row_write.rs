//! A write of listed rows, a few at a time, by a caller that works each new row out from the old one.

use std::ops::Range;

use stepwise_protocol::Version;
use stepwise_tensor::sum::{self, Addend};
use stepwise_tensor::{
    ColdBuffer, ColdWriter, DType, Result, Tensor, copy_row, prefetch, rows_ahead, with_addend,
    with_row_bytes,
};

use super::past::{self, Bytes, Overwritten};
use super::{Shard, UNRESERVED_SNAPSHOTS, Write};

/// Some rows, and the old values of those that have been written so far.
pub(super) struct Scatter {
    rows: Vec<usize>,
    done: usize,
    old: ColdBuffer,
}

/// When it is dropped, the rows that it has written become the first slice of its version, as by [`Shard::stage_slice`].
pub struct RowWrite<'a> {
    shard: &'a mut Shard,
    version: Version,
    scatter: Option<Scatter>,
}

impl Shard {
    /// Begins to stage `version` on these rows. `None` unless that is sure to be quick and to succeed.
    pub fn begin_rows(&mut self, version: Version, ids: &Tensor) -> Option<RowWrite<'_>> {
        self.assert_can_stage(version);
        (self.snapshots.len() <= UNRESERVED_SNAPSHOTS && !self.is_value_shared()).then_some(())?;
        Some(RowWrite { scatter: Some(Scatter::new(self, ids).ok()?), shard: self, version })
    }
}

impl RowWrite<'_> {
    fn scatter(&self) -> &Scatter {
        self.scatter.as_ref().expect("only a drop takes it")
    }

    /// Starts fetching the rows at these positions among the ids, as far as there are any.
    #[inline]
    pub fn prefetch(&self, positions: Range<usize>) {
        let (held, width) = (self.shard.value.bytes(), self.shard.value.row_bytes());
        for row in self.scatter().rows.iter().take(positions.end).skip(positions.start) {
            prefetch(&held[row * width..][..width]);
        }
    }

    /// Fills `out` with the next rows to be written.
    pub fn read(&self, out: &mut [u8]) {
        past::gather_fetched(&self.shard.value, &self.scatter().rows[self.scatter().done..], out, 0);
    }

    /// Writes the next rows, or adds to them.
    pub fn write(&mut self, given: &[u8], add: bool) {
        let count = given.len() / self.shard.value.row_bytes();
        self.scatter.iter_mut().for_each(|it| it.write(&mut self.shard.value, count, given, add, 0));
    }
}

impl Drop for RowWrite<'_> {
    fn drop(&mut self) {
        let Some(overwritten) = self.scatter.take().filter(|it| it.done > 0).map(Scatter::finish) else {
            return;
        };
        self.shard.mark(&overwritten);
        self.shard.log_slice(Write {
            before: self.shard.head,
            after: self.version,
            overwritten: [overwritten].into(),
        });
    }
}

impl Scatter {
    /// Does all that can fail.
    pub(super) fn new(shard: &mut Shard, ids: &Tensor) -> Result<Self> {
        let rows = shard.local_rows(ids)?;
        shard.value.make_exclusive()?;
        let old = ColdBuffer::new(shard.spare_room.take(rows.len() * shard.value.row_bytes())?);
        Ok(Self { rows, done: 0, old })
    }

    /// Writes all of its rows.
    pub(super) fn write_all(mut self, value: &mut Tensor, given: &[u8], add: bool) -> Overwritten {
        self.write(value, self.rows.len(), given, add, rows_ahead(value.row_bytes()));
        self.finish()
    }

    /// Writes the next `count` rows, and fetches so many `ahead`.
    fn write(&mut self, value: &mut Tensor, count: usize, given: &[u8], add: bool, ahead: usize) {
        let (dtype, width, rows) = (value.dtype(), value.row_bytes(), &self.rows[self.done..][..count]);
        let pass = Pass { held: value.bytes_mut(), rows, given, old: self.old.extend(count * width), ahead };
        match dtype {
            _ if rows.is_empty() => {}
            _ if !add => with_row_bytes(
                width,
                #[inline(always)]
                |width| pass.run::<u8>(width, false),
            ),
            DType::F32 => with_row_bytes(
                width,
                #[inline(always)]
                |width| pass.run::<f32>(width, true),
            ),
            _ => with_addend!(dtype, T => pass.run::<T>(width, true)),
        }
        self.done += count;
    }

    fn finish(mut self) -> Overwritten {
        self.rows.truncate(self.done);
        let (room, length) = self.old.finish();
        Overwritten::Rows { rows: self.rows, bytes: Bytes { room, length } }
    }
}

/// Keeps each row's old value and changes it, in one pass.
struct Pass<'a> {
    held: &'a mut [u8],
    rows: &'a [usize],
    given: &'a [u8],
    old: ColdWriter<'a>,
    ahead: usize,
}

impl Pass<'_> {
    #[inline(always)]
    fn run<T: Addend>(self, width: usize, add: bool) {
        let Self { held, rows, given, mut old, ahead } = self;
        rows.iter().take(ahead).for_each(|row| prefetch(&held[row * width..][..width]));
        for (at, (&row, from)) in rows.iter().zip(given.chunks_exact(width.max(1))).enumerate() {
            if let Some(coming) = rows.get(at + ahead).filter(|_| ahead > 0) {
                prefetch(&held[coming * width..][..width]);
            }
            let to = &mut held[row * width..][..width];
            old.push(to);
            match add {
                true => sum::add_row::<T>(bytemuck::cast_slice_mut(to), bytemuck::cast_slice(from)),
                false => copy_row(to, from),
            }
        }
    }
}
