//! Reads Thrift's compact protocol, in which Parquet's footers and page headers are written. It allocates nothing.

use std::io::{Error, ErrorKind, Result};

/// How deeply the structs and lists of a Parquet footer or page header may be nested.
const DEEPEST_VALUE: usize = 64;

/// The type of a value.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wire {
    /// A field's header holds its value. An element of a list takes a byte.
    Bool(bool),
    Integer,
    /// A value of so many bytes.
    Fixed(u64),
    Binary,
    List,
    Map,
    Struct,
}

impl Wire {
    fn of(code: u8) -> Result<Self> {
        Ok(match code {
            1 | 2 => Self::Bool(code == 1),
            3 => Self::Fixed(1),
            4..=6 => Self::Integer,
            7 => Self::Fixed(8),
            8 => Self::Binary,
            9 | 10 => Self::List,
            11 => Self::Map,
            12 => Self::Struct,
            13 => Self::Fixed(16),
            _ => return Err(corrupt()),
        })
    }
}

/// The number in the first eight bytes, or in as many as there are.
pub(crate) fn little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().take(8).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

pub(crate) fn corrupt() -> Error {
    Error::other("it is corrupt")
}

/// What is still to be read. If that runs out, the error is `UnexpectedEof`.
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    /// Reads a struct. `read` is given each field's number and type, and must read or skip its value.
    pub fn fields(&mut self, mut read: impl FnMut(&mut Self, i64, Wire) -> Result<()>) -> Result<()> {
        let mut id = 0i64;
        loop {
            let header = self.byte()?;
            if header & 15 == 0 {
                return Ok(());
            }
            id = if header >> 4 == 0 { self.signed()? } else { id.saturating_add((header >> 4).into()) };
            read(self, id, Wire::of(header & 15)?)?;
        }
    }

    /// Reads a list of structs, each with `read`.
    pub fn structs(&mut self, mut read: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        let (count, code) = self.list_header()?;
        (0..count).try_for_each(|_| if Wire::of(code)? == Wire::Struct { read(self) } else { Err(corrupt()) })
    }

    pub fn skip(&mut self, wire: Wire) -> Result<()> {
        self.skip_within(wire, DEEPEST_VALUE)
    }

    fn skip_within(&mut self, wire: Wire, depth: usize) -> Result<()> {
        let depth = depth.checked_sub(1).ok_or_else(corrupt)?;
        match wire {
            Wire::Bool(_) => Ok(()),
            Wire::Integer => self.unsigned().map(drop),
            Wire::Fixed(length) => self.bytes(length).map(drop),
            Wire::Binary => self.unsigned().and_then(|length| self.bytes(length)).map(drop),
            Wire::List => {
                let (count, code) = self.list_header()?;
                (0..count).try_for_each(|_| self.skip_element(code, depth))
            }
            Wire::Map => {
                let count = self.unsigned()?;
                let codes = if count == 0 { 0 } else { self.byte()? };
                (0..count)
                    .flat_map(|_| [codes >> 4, codes & 15])
                    .try_for_each(|code| self.skip_element(code, depth))
            }
            Wire::Struct => self.fields(|input, _, wire| input.skip_within(wire, depth)),
        }
    }

    fn skip_element(&mut self, code: u8, depth: usize) -> Result<()> {
        match Wire::of(code)? {
            Wire::Bool(_) => self.byte().map(drop),
            wire => self.skip_within(wire, depth),
        }
    }

    /// The length, and the code of the elements' type. Some writers give an empty list no type.
    fn list_header(&mut self) -> Result<(u64, u8)> {
        let header = self.byte()?;
        Ok((if header >> 4 == 15 { self.unsigned()? } else { (header >> 4).into() }, header & 15))
    }

    /// An integer that must fit in `T`.
    pub fn integer<T: TryFrom<i64>>(&mut self) -> Result<T> {
        self.signed()?.try_into().map_err(|_| corrupt())
    }

    pub fn signed(&mut self) -> Result<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    pub fn unsigned(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 127) << shift;
            if byte < 128 {
                return Ok(number);
            }
        }
        Err(corrupt())
    }

    pub fn byte(&mut self) -> Result<u8> {
        Ok(self.bytes(1)?[0])
    }

    pub fn bytes(&mut self, length: u64) -> Result<&'a [u8]> {
        let bytes = usize::try_from(length).ok().and_then(|length| self.0.split_off(..length));
        bytes.ok_or_else(|| Error::new(ErrorKind::UnexpectedEof, "it is corrupt, or cut short"))
    }
}
