//! Turns a Parquet column's values, nulls and lists into a tensor's bytes.

use std::io::{self, Error};
use std::ops::Range;

use parquet::basic::ConvertedType;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::schema::types::ColumnDescriptor;
use stepwise_graph::ops::{Cell, Column};
use stepwise_tensor::DType;
use twox_hash::XxHash3_64;

/// Rows decoded at once, which bounds what is held twice.
const ROWS_AT_ONCE: usize = 1024;
const MOST_COLUMN_BYTES: usize = 1 << 30;

/// Some consecutive rows of a column, ready to be copied into tensors.
#[derive(Default)]
pub(crate) struct Values {
    bytes: Vec<u8>,
    /// For a bag, where each row's bytes end.
    ends: Vec<usize>,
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
            Cell::Vector(length) => column.dtype.size() * length as usize,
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
            (0, Cell::Scalar) | (1, Cell::Vector(_) | Cell::Bag) => {}
            (0, _) => return Err(Error::other("it holds single values, not lists")),
            (1, _) => {
                return Err(Error::other("it holds lists; read it as `sw.data.bag` or `sw.data.vector`"));
            }
            _ => return Err(Error::other("it holds lists of lists, which cannot be read")),
        }
        let (source, converted) = (Source { column, descriptor, skipped, rows }, descriptor.converted_type());
        match reader {
            _ if converted == ConvertedType::DECIMAL => {
                Err(Error::other("it holds decimals, which cannot be read"))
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
            definitions.clear();
            repetitions.clear();
            decoded.clear();
            let wanted = ROWS_AT_ONCE.min((rows.end - row) as usize);
            let (found, _, levels) =
                reader.read_records(wanted, Some(&mut definitions), Some(&mut repetitions), &mut decoded)?;
            let (mut values, mut start, last) = (decoded.iter(), self.bytes.len(), row + found as u64);
            for level in 0..levels {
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
            _ => {}
        }
        Ok(())
    }
}
