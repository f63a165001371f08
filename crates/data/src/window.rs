//! A window's rows in memory, and batches copied out of them.

use std::ops::Range;

use stepwise_graph::ops::{Cell, Column, Dataset, Outputs, Padding};
use stepwise_tensor::account::Reservation;
use stepwise_tensor::{DType, Tensor};

use crate::column::Values;
use crate::file::ParquetFile;
use crate::order::{Order, WindowId};
use crate::{Result, Roots};

pub(crate) struct Window {
    columns: Vec<Values>,
    /// The row at each place of the shuffled order.
    rows: Vec<u32>,
    /// For all but the columns' values, which have their own.
    _memory: Reservation,
}

impl Window {
    /// Blocks while it reads and decodes. Its memory is charged to the thread's account.
    pub fn load(roots: &Roots, dataset: &Dataset, order: &Order, id: WindowId) -> Result<Self> {
        let ranges = order.rows(dataset, id)?;
        let count: usize = ranges.iter().map(|(_, rows)| (rows.end - rows.start) as usize).sum();
        let memory = Reservation::of(
            count * size_of::<u32>() + size_of_val(&ranges[..]) + dataset.columns.len() * size_of::<Values>(),
        )?;
        let mut columns = Vec::from_iter(dataset.columns.iter().map(|_| Values::default()));
        for (file, rows) in ranges {
            ParquetFile::read(
                roots,
                (&dataset.folder, &dataset.files[file]),
                rows,
                &dataset.columns,
                &mut columns,
            )?;
        }
        Ok(Self { columns, rows: order.within(id, count), _memory: memory })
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
        let lengths = || cells().map(|cell| cell.len() / column.dtype.size());
        let mut values = match column.cell {
            Cell::Scalar => Tensor::scratch(column.dtype, &[count])?,
            Cell::Vector(length) | Cell::Padded(Padding { length, .. }) => {
                Tensor::scratch(column.dtype, &[count, length as usize])?
            }
            Cell::Bag => Tensor::scratch(column.dtype, &[lengths().sum()])?,
        };
        let mut room = values.bytes_mut();
        for cell in cells() {
            room.split_off_mut(..cell.len()).expect("it was sized for them").copy_from_slice(cell);
        }
        outputs.push(values);
        if column.cell == Cell::Bag {
            let mut counts = Tensor::scratch(DType::I64, &[count])?;
            counts.values_mut::<i64>().iter_mut().zip(lengths()).for_each(|(to, length)| *to = length as i64);
            outputs.push(counts);
        }
    }
    Ok(outputs)
}
