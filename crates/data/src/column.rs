//! Turns a Parquet column's values, nulls and lists into a tensor's bytes.

use std::io::{self, Error};
use std::ops::Range;

use parquet::basic::{ConvertedType, LogicalType, Type as Physical};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_typed_column_reader};
use parquet::data_type::{DataType, SliceAsBytes};
use parquet::schema::types::ColumnDescriptor;
use stepwise_graph::ops::{Cell, Column, Padding, Reading};
use stepwise_tensor::DType;
use stepwise_tensor::account::Reservation;

use crate::source::time_unit;
use crate::value::{self, Raw, decimal, decimal_of_bytes};

/// Rows decoded at once, which bounds what is held twice.
pub(crate) const ROWS_AT_ONCE: usize = 1024;
/// A long row is charged for in pieces of this many values.
const VALUES_A_CHARGE: usize = 1 << 16;
/// The most that one column of a window may take, once it is decoded.
const MOST_COLUMN_BYTES: usize = 1 << 30;

/// Some consecutive rows of a column, ready to be copied into tensors.
#[derive(Default)]
pub(crate) struct Values {
    bytes: Vec<u8>,
    /// For a bag, where each row's bytes end.
    ends: Vec<usize>,
    memory: Reservation,
}

/// What is being read, and from which rows of the file.
struct Stretch<'a> {
    column: &'a Column,
    descriptor: &'a ColumnDescriptor,
    open: &'a dyn Fn() -> io::Result<ColumnReader>,
    skipped: usize,
    rows: Range<u64>,
}

/// The levels of some rows' values.
struct Levels<'a> {
    definitions: &'a [i16],
    repetitions: &'a [i16],
    /// The definition of a value that is there.
    present: i16,
}

/// Whether a column's tensor has the very bytes that its file has for each value.
fn is_stored_as_read(column: &Column, descriptor: &ColumnDescriptor) -> bool {
    use ConvertedType::{INT_32, INT_64, NONE};
    matches!(
        (descriptor.physical_type(), column.dtype),
        (Physical::INT32, DType::I32) | (Physical::INT64, DType::I64)
    ) && matches!(descriptor.converted_type(), NONE | INT_32 | INT_64)
        && matches!(column.reading, Reading::Number | Reading::Key)
        && !matches!(column.cell, Cell::Padded(_))
        && time_unit(descriptor).is_none()
}

/// Checks that values which lie in so many lists suit the column.
pub(crate) fn check_cell(column: &Column, lists: i16) -> io::Result<()> {
    match (lists, column.cell) {
        (0, Cell::Scalar) | (1, Cell::Vector(_) | Cell::Bag | Cell::Padded(_)) => Ok(()),
        (0, _) => Err(Error::other("it holds single values, not lists")),
        (1, _) => Err(Error::other("it holds lists; read it as `sw.data.bag`, `padded` or `vector`")),
        _ => Err(Error::other("it holds lists of lists, which cannot be read")),
    }
}

impl Values {
    pub fn row(&self, column: &Column, row: usize) -> &[u8] {
        let width = match column.cell {
            Cell::Scalar => column.dtype.size(),
            Cell::Vector(length) | Cell::Padded(Padding { length, .. }) => {
                column.dtype.size() * length as usize
            }
            Cell::Bag => {
                return &self.bytes[row.checked_sub(1).map_or(0, |last| self.ends[last])..self.ends[row]];
            }
        };
        &self.bytes[row * width..][..width]
    }

    /// How much it holds, for [`Self::truncate`].
    pub fn len(&self) -> (usize, usize) {
        (self.bytes.len(), self.ends.len())
    }

    /// Takes back all that has been appended since it had this length.
    pub fn truncate(&mut self, (bytes, ends): (usize, usize)) {
        self.bytes.truncate(bytes);
        self.ends.truncate(ends);
    }

    /// The memory that it is charged for.
    pub fn memory_bytes(&self) -> usize {
        self.memory.bytes()
    }

    /// Appends these rows of the file, which come after `skipped` others in the reader that `open` gives.
    pub fn decode(
        &mut self,
        column: &Column,
        descriptor: &ColumnDescriptor,
        open: &dyn Fn() -> io::Result<ColumnReader>,
        skipped: usize,
        rows: Range<u64>,
    ) -> io::Result<()> {
        check_cell(column, descriptor.max_rep_level())?;
        let (source, converted) =
            (Stretch { column, descriptor, open, skipped, rows }, descriptor.converted_type());
        let reader = open()?;
        let nanoseconds = time_unit(descriptor).map(|(_, nanoseconds)| nanoseconds);
        match reader {
            _ if converted == ConvertedType::DECIMAL => self.take_decimals(source, reader),
            ColumnReader::FixedLenByteArrayColumnReader(reader)
                if descriptor.logical_type_ref() == Some(&LogicalType::Float16)
                    && descriptor.type_length() == 2 =>
            {
                self.take(source, reader, |x| {
                    Raw::Float(
                        half::f16::from_le_bytes([x.data()[0], x.data()[1]]).into(),
                        half::f16::MANTISSA_DIGITS,
                    )
                })
            }
            ColumnReader::Int32ColumnReader(reader) if let Some(unit) = nanoseconds => {
                self.take(source, reader, |&x| Raw::Time(x.into(), unit))
            }
            ColumnReader::Int64ColumnReader(reader) if let Some(unit) = nanoseconds => {
                self.take(source, reader, |&x| Raw::Time(x, unit))
            }
            ColumnReader::Int64ColumnReader(reader) if converted == ConvertedType::UINT_64 => {
                self.take(source, reader, |&x| Raw::unsigned(x as u64))
            }
            ColumnReader::BoolColumnReader(reader) => self.take(source, reader, |&x| Raw::Integer(x.into())),
            ColumnReader::Int32ColumnReader(reader) if converted == ConvertedType::UINT_32 => {
                self.take(source, reader, |&x| Raw::Integer((x as u32).into()))
            }
            ColumnReader::Int32ColumnReader(reader) => self.take(source, reader, |&x| Raw::Integer(x.into())),
            ColumnReader::Int64ColumnReader(reader) => self.take(source, reader, |&x| Raw::Integer(x)),
            ColumnReader::FloatColumnReader(reader) => {
                self.take(source, reader, |&x| Raw::Float(x.into(), f32::MANTISSA_DIGITS))
            }
            ColumnReader::DoubleColumnReader(reader) => {
                self.take(source, reader, |&x| Raw::Float(x, f64::MANTISSA_DIGITS))
            }
            ColumnReader::ByteArrayColumnReader(reader) => self.take(source, reader, |x| Raw::Text(x.data())),
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                self.take(source, reader, |x| Raw::Text(x.data()))
            }
            ColumnReader::Int96ColumnReader(reader) => self.take(source, reader, value::instant),
        }
    }

    /// Appends rows that all hold what a folder's name says, or are all null.
    pub fn repeat(&mut self, column: &Column, text: Option<&str>, rows: Range<u64>) -> io::Result<()> {
        if text.is_some() {
            check_cell(column, 0)?;
        }
        let raw = text.map(|text| Raw::of_folder(text, column.reading));
        for row in rows {
            stepwise_tensor::cancel::check();
            let start = self.bytes.len();
            let pushed = match raw {
                Some(raw) => value::push(&mut self.bytes, column, raw),
                None => self.push_null_row(column),
            };
            pushed
                .and_then(|()| self.end_row(column, start))
                .map_err(|why| Error::other(format!("row {row} {why}")))?;
        }
        Ok(())
    }

    fn take_decimals(&mut self, source: Stretch, reader: ColumnReader) -> io::Result<()> {
        let scale = source.descriptor.type_scale();
        match reader {
            ColumnReader::Int32ColumnReader(reader) => {
                self.take(source, reader, |&x| decimal(x.into(), scale))
            }
            ColumnReader::Int64ColumnReader(reader) => {
                self.take(source, reader, |&x| decimal(x.into(), scale))
            }
            ColumnReader::ByteArrayColumnReader(reader) => {
                self.take(source, reader, |x| decimal_of_bytes(x.data(), scale))
            }
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                self.take(source, reader, |x| decimal_of_bytes(x.data(), scale))
            }
            _ => Err(Error::other("it holds decimals in a type that cannot hold them")),
        }
    }

    fn take<T: DataType>(
        &mut self,
        Stretch { column, descriptor, open, skipped, rows }: Stretch,
        mut reader: ColumnReaderImpl<T>,
        raw: impl Fn(&T::T) -> Raw,
    ) -> io::Result<()> {
        let too_few = || Error::other("it has fewer values than the file has rows");
        let mut unskipped = match reader.skip_records(skipped) {
            Ok(count) if count == skipped => 0,
            Ok(_) => return Err(too_few()),
            // The decoder reads differences that wrap around, as the format has them do, but will not skip them.
            Err(error) if error.to_string().contains("overflow in skip") => {
                drop(reader);
                reader = get_typed_column_reader(open()?);
                skipped
            }
            Err(error) => return Err(error.into()),
        };
        // A level below `listed` marks a list that is empty, or null if it is two below, and any other below `present` a null value.
        let (listed, present) = (descriptor.repeated_ancestor_def_level(), descriptor.max_def_level());
        let (mut definitions, mut repetitions, mut decoded) = (Vec::new(), Vec::new(), Vec::new());
        let mut row = rows.start;
        let is_stored_as_read = is_stored_as_read(column, descriptor);
        while row < rows.end {
            stepwise_tensor::cancel::check();
            definitions.clear();
            repetitions.clear();
            decoded.clear();
            let wanted = ROWS_AT_ONCE.min(if unskipped > 0 { unskipped } else { (rows.end - row) as usize });
            let (found, _, mut levels_left) =
                reader.read_records(wanted, Some(&mut definitions), Some(&mut repetitions), &mut decoded)?;
            if unskipped > 0 && found > 0 {
                unskipped -= found;
                continue;
            }
            let (mut values, mut start, last) = (decoded.iter(), self.bytes.len(), row + found as u64);
            if is_stored_as_read
                && definitions.iter().fold(true, |all, &it| all & ((it >= present) | (it + 1 == listed)))
            {
                let levels = Levels { definitions: &definitions, repetitions: &repetitions, present };
                self.copy_rows(column, T::T::slice_as_bytes(&decoded), levels, &mut row)
                    .map_err(|why| Error::other(format!("row {row} {why}")))?;
                levels_left = 0;
            }
            for level in 0..levels_left {
                if (level + 1).is_multiple_of(VALUES_A_CHARGE) {
                    self.reserve(self.bytes.len()).map_err(|why| Error::other(format!("row {row} {why}")))?;
                }
                let pushed = match definitions.get(level).copied().unwrap_or(present) {
                    defined if defined >= present => {
                        value::push(&mut self.bytes, column, raw(values.next().ok_or_else(too_few)?))
                    }
                    defined if defined >= listed => value::push_default(&mut self.bytes, column),
                    defined if defined + 1 < listed => self.push_null_row(column),
                    _ => Ok(()),
                };
                pushed.map_err(|why| Error::other(format!("row {row} {why}")))?;
                if repetitions.get(level + 1).is_none_or(|&repeats| repeats == 0) {
                    self.end_row(column, start).map_err(|why| Error::other(format!("row {row} {why}")))?;
                    (start, row) = (self.bytes.len(), row + 1);
                }
            }
            if found == 0 || row != last {
                return Err(too_few());
            }
        }
        Ok(())
    }

    /// Appends rows that have no nulls, and whose values need no conversion. `row` counts them.
    fn copy_rows(
        &mut self,
        column: &Column,
        mut values: &[u8],
        levels: Levels,
        row: &mut u64,
    ) -> Result<(), String> {
        let size = column.dtype.size();
        self.reserve(self.bytes.len() + values.len())?;
        if column.cell == Cell::Scalar {
            self.bytes.extend(values);
            return self.end_row(column, 0).map(|()| *row += (values.len() / size) as u64);
        }
        let mut first = 0;
        for own in levels.repetitions.chunk_by(|_, &next| next != 0) {
            let is_empty = levels.definitions.get(first).is_some_and(|&it| it < levels.present);
            let (start, count) = (self.bytes.len(), if is_empty { 0 } else { own.len() });
            self.bytes.extend(values.split_off(..count * size).ok_or("lacks some of its values")?);
            self.end_row(column, start)?;
            (first, *row) = (first + own.len(), *row + 1);
        }
        Ok(())
    }

    /// A null vector is one of nulls, and any other null list is empty.
    fn push_null_row(&mut self, column: &Column) -> Result<(), String> {
        let count = match column.cell {
            Cell::Scalar => 1,
            Cell::Vector(length) => length as usize,
            Cell::Bag | Cell::Padded(_) => 0,
        };
        let end = self.bytes.len() + count * column.dtype.size();
        if end > MOST_COLUMN_BYTES {
            return Err("takes the window past 1 GiB; use a smaller one".into());
        }
        self.reserve(end)?;
        (0..count).try_for_each(|_| value::push_default(&mut self.bytes, column))
    }

    #[inline]
    fn end_row(&mut self, column: &Column, start: usize) -> Result<(), String> {
        let count = (self.bytes.len() - start) / column.dtype.size();
        match column.cell {
            _ if self.bytes.len() > MOST_COLUMN_BYTES => {
                return Err("takes the window past 1 GiB; use a smaller one".into());
            }
            Cell::Vector(length) if count != length as usize => {
                return Err(format!("holds {count} values, not {length}"));
            }
            Cell::Bag => self.ends.push(self.bytes.len()),
            Cell::Padded(padding) => self.pad_row(padding, column.dtype.size(), start)?,
            _ => {}
        }
        self.reserve(self.bytes.len())
    }

    /// Charges the reader for this many bytes of values.
    #[inline]
    fn reserve(&mut self, bytes: usize) -> Result<(), String> {
        let outcome = self.memory.grow_to(bytes + size_of_val(&self.ends[..]));
        outcome.map_err(|error| format!("makes the window too large, since {error}; use a smaller one"))
    }

    /// Cuts or pads the row that begins at `start`, whose values have `size` bytes each.
    fn pad_row(&mut self, padding: Padding, size: usize, start: usize) -> Result<(), String> {
        let (have, want) = (self.bytes.len() - start, padding.length as usize * size);
        if start + want > MOST_COLUMN_BYTES {
            return Err("takes the window past 1 GiB; use a smaller one".into());
        }
        self.reserve(start + want)?;
        if have > want && padding.keeps_last {
            self.bytes.copy_within(start + have - want.., start);
        }
        self.bytes.truncate(start + want);
        let missing = want.saturating_sub(have);
        self.bytes.extend(padding.fill.to_le_bytes()[..size].iter().cycle().take(missing));
        if padding.fills_front {
            self.bytes[start..].rotate_right(missing);
        }
        Ok(())
    }
}
