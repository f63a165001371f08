//! Turns a Parquet column's values, nulls and lists into a tensor's bytes.

use std::io::{self, Error};
use std::ops::Range;

use parquet::basic::{ConvertedType, LogicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::schema::types::ColumnDescriptor;
use stepwise_graph::ops::{Cell, Column, Padding};
use stepwise_tensor::DType;
use stepwise_tensor::account::Reservation;
use twox_hash::XxHash3_64;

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

/// One value as the file has it.
enum Raw<'a> {
    Integer(i64),
    Float(f64),
    Text(&'a [u8]),
}

/// The id of a string's UTF-8 bytes, or of an integer's eight little-endian ones: their XXH3 hash, modulo `buckets`.
pub fn bucket_of(bytes: &[u8], buckets: u64) -> u64 {
    XxHash3_64::oneshot(bytes) % buckets
}

/// A decimal with `scale` digits after the point. One with none is an integer, as many databases' ids are.
fn decimal(digits: i128, scale: i32) -> Raw<'static> {
    match i64::try_from(digits) {
        Ok(integer) if scale == 0 => Raw::Integer(integer),
        _ => Raw::Float(digits as f64 / power_of_ten(scale)),
    }
}

/// A decimal whose digits are a big-endian integer in two's complement, of any length.
fn decimal_of_bytes(bytes: &[u8], scale: i32) -> Raw<'static> {
    let is_negative = bytes.first().is_some_and(|&first| first >= 0x80);
    let exact = bytes
        .iter()
        .try_fold(-i128::from(is_negative), |x, &byte| Some(x.checked_mul(256)? + i128::from(byte)));
    let Some(digits) = exact else {
        let digits = bytes.iter().fold(-f64::from(is_negative), |x, &byte| x * 256.0 + f64::from(byte));
        return Raw::Float(digits / power_of_ten(scale));
    };
    decimal(digits, scale)
}

/// By multiplication, since `powi` need not give the same bits on every machine.
fn power_of_ten(exponent: i32) -> f64 {
    (0..exponent.min(f64::MAX_10_EXP)).fold(1.0, |power, _| power * 10.0)
}

/// What is being read, and from which rows of the file.
struct Source<'a> {
    column: &'a Column,
    descriptor: &'a ColumnDescriptor,
    skipped: usize,
    rows: Range<u64>,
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

    /// Appends these rows of the file, which come after `skipped` others in the reader.
    pub fn decode(
        &mut self,
        column: &Column,
        descriptor: &ColumnDescriptor,
        reader: ColumnReader,
        skipped: usize,
        rows: Range<u64>,
    ) -> io::Result<()> {
        match (descriptor.max_rep_level(), column.cell) {
            (0, Cell::Scalar) | (1, Cell::Vector(_) | Cell::Bag | Cell::Padded(_)) => {}
            (0, _) => return Err(Error::other("it holds single values, not lists")),
            (1, _) => {
                return Err(Error::other("it holds lists; read it as `sw.data.bag`, `padded` or `vector`"));
            }
            _ => return Err(Error::other("it holds lists of lists, which cannot be read")),
        }
        let (source, converted) = (Source { column, descriptor, skipped, rows }, descriptor.converted_type());
        match reader {
            _ if converted == ConvertedType::DECIMAL => self.take_decimals(source, reader),
            ColumnReader::FixedLenByteArrayColumnReader(reader)
                if descriptor.logical_type_ref() == Some(&LogicalType::Float16)
                    && descriptor.type_length() == 2 =>
            {
                self.take(source, reader, |x| {
                    Raw::Float(half::f16::from_le_bytes([x.data()[0], x.data()[1]]).into())
                })
            }
            ColumnReader::BoolColumnReader(reader) => self.take(source, reader, |&x| Raw::Integer(x.into())),
            ColumnReader::Int32ColumnReader(reader) if converted == ConvertedType::UINT_32 => {
                self.take(source, reader, |&x| Raw::Integer((x as u32).into()))
            }
            ColumnReader::Int32ColumnReader(reader) => self.take(source, reader, |&x| Raw::Integer(x.into())),
            ColumnReader::Int64ColumnReader(reader) => self.take(source, reader, |&x| Raw::Integer(x)),
            ColumnReader::FloatColumnReader(reader) => self.take(source, reader, |&x| Raw::Float(x.into())),
            ColumnReader::DoubleColumnReader(reader) => self.take(source, reader, |&x| Raw::Float(x)),
            ColumnReader::ByteArrayColumnReader(reader) => self.take(source, reader, |x| Raw::Text(x.data())),
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                self.take(source, reader, |x| Raw::Text(x.data()))
            }
            ColumnReader::Int96ColumnReader(_) => {
                Err(Error::other("it holds 96-bit times, which cannot be read"))
            }
        }
    }

    fn take_decimals(&mut self, source: Source, reader: ColumnReader) -> io::Result<()> {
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
        Source { column, descriptor, skipped, rows }: Source,
        mut reader: ColumnReaderImpl<T>,
        raw: impl Fn(&T::T) -> Raw,
    ) -> io::Result<()> {
        let too_few = || Error::other("it has fewer values than the file has rows");
        if reader.skip_records(skipped)? != skipped {
            return Err(too_few());
        }
        // A level below `listed` marks a list that is empty or null, and any other below `present` a null value.
        let (listed, present) = (descriptor.repeated_ancestor_def_level(), descriptor.max_def_level());
        let is_unsigned = descriptor.converted_type() == ConvertedType::UINT_64;
        let (mut definitions, mut repetitions, mut decoded) = (Vec::new(), Vec::new(), Vec::new());
        let mut row = rows.start;
        while row < rows.end {
            stepwise_tensor::cancel::check();
            definitions.clear();
            repetitions.clear();
            decoded.clear();
            let wanted = ROWS_AT_ONCE.min((rows.end - row) as usize);
            let (found, _, levels) =
                reader.read_records(wanted, Some(&mut definitions), Some(&mut repetitions), &mut decoded)?;
            let (mut values, mut start, last) = (decoded.iter(), self.bytes.len(), row + found as u64);
            for level in 0..levels {
                if (level + 1).is_multiple_of(VALUES_A_CHARGE) {
                    self.reserve(self.bytes.len()).map_err(|why| Error::other(format!("row {row} {why}")))?;
                }
                let pushed = match definitions.get(level).copied().unwrap_or(present) {
                    defined if defined >= present => {
                        self.push(column, raw(values.next().ok_or_else(too_few)?), is_unsigned)
                    }
                    defined if defined >= listed => self.push_default(column),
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

    #[inline(always)]
    fn push(&mut self, column: &Column, raw: Raw, is_unsigned: bool) -> Result<(), String> {
        let raw = match (raw, column.buckets) {
            (Raw::Text(text), Some(buckets)) => Raw::Integer(bucket_of(text, buckets) as i64),
            (Raw::Integer(x), Some(buckets)) => Raw::Integer(bucket_of(&x.to_le_bytes(), buckets) as i64),
            (Raw::Integer(x @ ..0), None) if is_unsigned => {
                return Err(format!("holds {}, which is too large; read it as `sw.data.hashed`", x as u64));
            }
            (raw, _) => raw,
        };
        match (raw, column.dtype) {
            (Raw::Integer(x @ 0..=1), DType::Bool) => self.bytes.push(x as u8),
            (Raw::Integer(x), DType::I32) if let Ok(x) = i32::try_from(x) => {
                self.bytes.extend(x.to_le_bytes())
            }
            (Raw::Integer(x), DType::I64) => self.bytes.extend(x.to_le_bytes()),
            (Raw::Integer(x), DType::F32) => self.bytes.extend((x as f32).to_le_bytes()),
            (Raw::Integer(x), DType::F64) => self.bytes.extend((x as f64).to_le_bytes()),
            (Raw::Float(x), DType::F32) => self.bytes.extend((x as f32).to_le_bytes()),
            (Raw::Float(x), DType::F64) => self.bytes.extend(x.to_le_bytes()),
            (Raw::Integer(x), dtype) => return Err(format!("holds {x}, which does not fit {dtype}")),
            (Raw::Float(_), dtype) => return Err(format!("holds a float, not {dtype}")),
            (Raw::Text(_), dtype) => {
                return Err(format!("holds a string, not {dtype}; read it as `sw.data.hashed`"));
            }
        }
        Ok(())
    }

    fn push_default(&mut self, column: &Column) -> Result<(), String> {
        let default = column.default.ok_or("holds a null, and the column was given no default")?;
        self.bytes.extend(&default.to_le_bytes()[..column.dtype.size()]);
        Ok(())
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
