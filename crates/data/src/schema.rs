//! Checks the schema in a Parquet footer before the decoder sees it.
//!
//! The decoder follows groups by recursion, and gives each column a copy of all the names above it. So a small footer could
//! overflow its stack, which ends the process, or take any amount of memory. It also reads each field by its number, whatever
//! type the footer gives it. So a field of another type is refused here, or the two would see different schemas.

use std::io::{Error, Result};

/// How deeply a Parquet file's groups may be nested.
const DEEPEST_GROUP: usize = 64;
/// The most memory that decoding a Parquet file's schema may take.
const MOST_SCHEMA_BYTES: usize = 64 << 20;
/// What the decoder takes for each element of a schema, beside its names.
const ELEMENT_BYTES: usize = 512;

/// The types of Thrift's compact protocol that a schema uses.
#[derive(Clone, Copy, PartialEq)]
enum Wire {
    Bool,
    Byte,
    I32,
    Binary,
    List,
    Struct,
}

/// The structs of a schema, as far as their fields' types differ.
#[derive(Clone, Copy)]
enum Record {
    Element,
    LogicalType,
    /// What the logical type with this number says of itself.
    Parameters(u64),
    TimeUnit,
    Empty,
}

impl Record {
    /// The type of a field, and what it holds if that is a struct. The decoder skips any other field by its stated type.
    fn field(self, id: u64) -> (Option<Wire>, Self) {
        let plain = |wire| (Some(wire), Self::Empty);
        match (self, id) {
            (Self::Element, NAME) | (Self::Parameters(17 | 18), 1) => plain(Wire::Binary),
            (Self::Element, 1..=9) | (Self::Parameters(5), 1 | 2) | (Self::Parameters(18), 2) => {
                plain(Wire::I32)
            }
            (Self::Element, 10) => (Some(Wire::Struct), Self::LogicalType),
            (Self::LogicalType, _) => (Some(Wire::Struct), Self::Parameters(id)),
            (Self::Parameters(7 | 8), 1) | (Self::Parameters(10), 2) => plain(Wire::Bool),
            (Self::Parameters(7 | 8), 2) => (Some(Wire::Struct), Self::TimeUnit),
            (Self::Parameters(10 | 16), 1) => plain(Wire::Byte),
            (Self::TimeUnit, _) => plain(Wire::Struct),
            _ => (None, Self::Empty),
        }
    }
}

/// The number of the field that names an element of a Parquet schema.
const NAME: u64 = 4;
/// The number of the field that counts its children.
const CHILDREN: u64 = 5;

/// Checks that the decoder can safely be given the first schema of this footer, and says what decoding that takes.
pub(crate) fn check(footer: &[u8]) -> Result<usize> {
    let mut reader = Reader(footer);
    let mut field = reader.field(0)?;
    if field == Some((1, Wire::I32)) {
        reader.varint()?;
        field = reader.field(1)?;
    }
    if field != Some((2, Wire::List)) {
        return Err(corrupt());
    }
    let short_length = reader.byte()? >> 4;
    let elements = if short_length == 15 { reader.varint()? } else { short_length.into() };
    // Each open group's children that are still to come, and the bytes of its path.
    let (mut groups, mut bytes) = (Vec::<(u64, usize)>::new(), 0);
    for _ in 0..elements {
        let (name_bytes, children) = reader.record(Record::Element)?;
        let path_bytes = groups.last().map_or(0, |group| group.1) + size_of::<String>() + name_bytes;
        bytes += ELEMENT_BYTES + path_bytes;
        if bytes > MOST_SCHEMA_BYTES {
            return Err(Error::other("it has too many columns, or their names are too long"));
        }
        if let Some((left, _)) = groups.last_mut() {
            *left -= 1;
        }
        groups.push((children, path_bytes));
        if groups.len() > DEEPEST_GROUP {
            return Err(Error::other("its columns are nested too deeply"));
        }
        while groups.pop_if(|(left, _)| *left == 0).is_some() {}
    }
    Ok(bytes)
}

fn corrupt() -> Error {
    Error::other("its schema is corrupt")
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    /// Reads a struct. If it is an element, gives the length of its name and the number of its children.
    fn record(&mut self, record: Record) -> Result<(usize, u64)> {
        let (mut name_bytes, mut children, mut last) = (0, 0, 0);
        while let Some((id, wire)) = self.field(last)? {
            let (expected, inner) = record.field(id);
            if expected.map_or(wire == Wire::Struct, |expected| expected != wire) {
                return Err(corrupt());
            }
            match wire {
                Wire::Bool => {}
                Wire::Byte => drop(self.byte()?),
                Wire::I32 if id == CHILDREN => children = self.unsigned()?,
                Wire::I32 => drop(self.varint()?),
                Wire::Binary => {
                    let length = self.varint()? as usize;
                    self.0 = self.0.get(length..).ok_or_else(corrupt)?;
                    name_bytes = name_bytes.max(length);
                }
                Wire::Struct => drop(self.record(inner)?),
                Wire::List => return Err(corrupt()),
            }
            last = id;
        }
        Ok((name_bytes, children))
    }

    /// The number and type of a struct's next field, if it has another.
    fn field(&mut self, last: u64) -> Result<Option<(u64, Wire)>> {
        let header = self.byte()?;
        let wire = match header & 15 {
            0 => return Ok(None),
            1 | 2 => Wire::Bool,
            3 => Wire::Byte,
            5 => Wire::I32,
            8 => Wire::Binary,
            9 => Wire::List,
            12 => Wire::Struct,
            _ => return Err(corrupt()),
        };
        let id = if header >> 4 == 0 { self.unsigned()? } else { last + u64::from(header >> 4) };
        if id > i16::MAX as u64 { Err(corrupt()) } else { Ok(Some((id, wire))) }
    }

    /// A signed number, which must not be negative.
    fn unsigned(&mut self) -> Result<u64> {
        Some(self.varint()?).filter(|zigzag| zigzag % 2 == 0).map(|zigzag| zigzag / 2).ok_or_else(corrupt)
    }

    /// A number of at most 32 bits.
    fn varint(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..32).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 127) << shift;
            if byte < 128 && number <= u32::MAX.into() {
                return Ok(number);
            }
        }
        Err(corrupt())
    }

    fn byte(&mut self) -> Result<u8> {
        self.0.split_off_first().copied().ok_or_else(corrupt)
    }
}
