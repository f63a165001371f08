//! Writing listed rows in place.

use stepwise_tensor::sum::{self, Addend};
use stepwise_tensor::{
    ColdBuffer, ColdWriter, DType, Result, Tensor, copy_row, for_each_cold_row, with_addend, with_row_bytes,
};

use super::Shard;
use super::past::{Bytes, Overwritten};

impl Shard {
    /// Assigns or adds a `given` row for each id. On error nothing changes.
    pub(super) fn write_rows(&mut self, ids: &Tensor, given: &[u8], add: bool) -> Result<Overwritten> {
        let (dtype, width, rows) = (self.value.dtype(), self.value.row_bytes(), self.local_rows(ids)?);
        if self.value.tensor().is_none() {
            let (mut room, length) = (self.spare_room.take(rows.len() * width)?, rows.len() * width);
            let stored = (self.value.is_elastic() && !self.value.is_on_disk()).then(|| self.value.stored());
            self.value.write_layer(&rows, given, add, &mut room.bytes_mut()[..length])?;
            return Ok(Overwritten::Rows { rows, bytes: Bytes { room, length }, stored });
        }
        self.value.prepare_to_write()?;
        let held = self.value.bytes_mut().expect("it has no layer");
        let mut old = ColdBuffer::new(self.spare_room.take(rows.len() * width)?);
        let pass = Pass { held, rows: &rows, given, old: old.extend(rows.len() * width) };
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
        let (room, length) = old.finish();
        Ok(Overwritten::Rows { rows, bytes: Bytes { room, length }, stored: None })
    }
}

/// Keeps each row's old value and changes it, in one pass.
struct Pass<'a> {
    held: &'a mut [u8],
    rows: &'a [usize],
    given: &'a [u8],
    old: ColdWriter<'a>,
}

impl Pass<'_> {
    #[inline(always)]
    fn run<T: Addend>(self, width: usize, add: bool) {
        let Self { held, rows, given, mut old } = self;
        let first = held.as_ptr();
        for_each_cold_row(
            rows,
            width,
            move |row| first.wrapping_add(row * width),
            #[inline(always)]
            move |at, row| {
                let (to, from) = (&mut held[row * width..][..width], &given[at * width..][..width]);
                old.push(to);
                match add {
                    true => sum::add_row::<T>(bytemuck::cast_slice_mut(to), bytemuck::cast_slice(from)),
                    false => copy_row(to, from),
                }
            },
        );
    }
}
