//! A window's rows in memory, and batches copied out of them.

use std::ops::Range;

use stepwise_graph::ops::{Cell, Column, Dataset, Outputs, Padding};
use stepwise_tensor::account::Reservation;
use stepwise_tensor::{DType, Tensor, prefetch_far};

use crate::column::Values;
use crate::file::{Footers, ParquetFile};
use crate::order::{Order, WindowId};
use crate::{Result, Roots, pieces};

/// How many of a batch's cells are fetched before any of them is copied.
const CELLS_AT_ONCE: usize = 64;
/// How many of a window's files are read side by side, if they are in a bucket.
const FILES_AT_ONCE: usize = 64;

pub(crate) struct Window {
    columns: Vec<Values>,
    /// The row at each place of the shuffled order.
    rows: Vec<u32>,
    /// For all but the columns' values, which have their own.
    memory: Reservation,
}

impl Window {
    /// Blocks while it reads and decodes. Its memory is charged to the thread's account.
    pub fn load(
        roots: &Roots,
        dataset: &Dataset,
        order: &Order,
        id: WindowId,
        footers: &Footers,
    ) -> Result<Self> {
        let ranges = order.rows(dataset, id)?;
        let count: usize = ranges.iter().map(|(_, rows)| (rows.end - rows.start) as usize).sum();
        let memory = Reservation::of(
            count * size_of::<u32>() + size_of_val(&ranges[..]) + dataset.columns.len() * size_of::<Values>(),
        )?;
        let mut columns = Vec::from_iter(dataset.columns.iter().map(|_| Values::default()));
        for ranges in ranges.chunks(if dataset.folder.starts_with("s3://") { FILES_AT_ONCE } else { 1 }) {
            let wanted = Vec::from_iter(ranges.iter().map(|&(index, _)| (index, &dataset.files[index])));
            let files = ParquetFile::open_all(roots, &dataset.folder, &wanted, footers)?;
            let rows = Vec::from_iter(files.iter().zip(ranges).map(|(file, (_, rows))| (file, rows.clone())));
            pieces::read(&rows, &dataset.columns, &mut columns)?;
            for (file, (index, rows)) in files.iter().zip(ranges) {
                file.check_unchanged()?;
                // No other window of this epoch has rows of a file that lies within this one.
                if rows.end - rows.start < file.rows {
                    footers.keep(*index, file);
                }
            }
        }
        Ok(Self { columns, rows: order.within(id, count), memory })
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory.bytes() + self.columns.iter().map(Values::memory_bytes).sum::<usize>()
    }
}

/// The outputs of a batch that has these places of these windows.
pub(crate) fn gather(
    columns: &[Column],
    parts: &[(&Window, Range<usize>)],
) -> stepwise_tensor::Result<Outputs> {
    let (mut outputs, count) = (Outputs::new(), parts.iter().map(|(_, places)| places.len()).sum());
    for (index, column) in columns.iter().enumerate() {
        let cells = || {
            parts.iter().flat_map(|(window, places)| {
                let rows = window.rows[places.clone()].iter();
                rows.map(|&row| window.columns[index].row(column, row as usize))
            })
        };
        let mut counts =
            (column.cell == Cell::Bag).then(|| Tensor::scratch(DType::I64, &[count])).transpose()?;
        let lengths = counts.as_mut().map_or(&mut [][..], Tensor::values_mut::<i64>);
        let shift = column.dtype.size().ilog2();
        lengths.iter_mut().zip(cells()).for_each(|(length, cell)| *length = (cell.len() >> shift) as i64);
        let mut values = match column.cell {
            Cell::Scalar => Tensor::scratch(column.dtype, &[count])?,
            Cell::Vector(length) | Cell::Padded(Padding { length, .. }) => {
                Tensor::scratch(column.dtype, &[count, length as usize])?
            }
            Cell::Bag => Tensor::scratch(column.dtype, &[lengths.iter().sum::<i64>() as usize])?,
        };
        copy_cells(values.bytes_mut(), cells());
        outputs.push(values);
        outputs.extend(counts);
    }
    Ok(outputs)
}

/// Puts cells end to end. They are shuffled, so each is a miss in the cache, and only a loop that does nothing else has many under way.
fn copy_cells<'a>(mut room: &mut [u8], cells: impl Iterator<Item = &'a [u8]>) {
    let mut copy = |cells: &[&[u8]]| {
        for cell in cells {
            room.split_off_mut(..cell.len()).expect("it was sized for them").copy_from_slice(cell);
        }
    };
    let (mut fetched, mut count) = ([&[][..]; CELLS_AT_ONCE], 0);
    cells.for_each(|cell| {
        prefetch_far(cell.as_ptr());
        prefetch_far(cell.as_ptr_range().end.wrapping_sub(1));
        fetched[count] = cell;
        count = (count + 1) % CELLS_AT_ONCE;
        if count == 0 {
            copy(&fetched);
        }
    });
    copy(&fetched[..count]);
}
