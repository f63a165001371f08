//! How values become bytes.
//!
//! Two processes of one protocol version have the very same types, and use the [compact](Encoding::Compact) encoding. Two of
//! different versions, as during an upgrade, use the [tagged](Encoding::Tagged) one, and so does whatever is kept for a later
//! release to read, such as the masters' log.

mod compact;
pub mod golden;
pub mod layout;
pub mod log;
mod samples;
mod tagged;
#[cfg(test)]
mod tests;
mod versions;

use std::io::Write;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use samples::samples;
pub use tagged::unknown_variant;
pub use versions::{FIRST_TAGGED_LOG_VERSION, Incompatible, Versions};

/// A way to turn values into bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// Postcard: the values alone, in order. The reader's types must be the writer's.
    Compact,
    /// CBOR, with the name of each field and variant. A reader skips a field that it does not know, and gives one that is missing
    /// its `#[serde(default)]`. It cannot tell `Some(None)` from `None`.
    Tagged,
}

/// Why a value could not be written or read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes are not a value of the type, or the value could not be written.
    #[error("{0}")]
    Malformed(String),
    /// Too much of the value is outside arrays and text.
    #[error("the value has too many parts")]
    TooIntricate,
}

fn malformed(error: impl ToString) -> Error {
    Error::Malformed(error.to_string())
}

impl Encoding {
    /// Writes one value.
    #[inline]
    pub fn write<T: Serialize + ?Sized>(self, value: &T, out: impl Write) -> Result<(), Error> {
        match self {
            Self::Compact => postcard::to_io(value, out).map(drop).map_err(malformed),
            Self::Tagged => cbor4ii::serde::to_writer(out, &value).map_err(malformed),
        }
    }

    /// The bytes of a value whose `Serialize` cannot fail.
    pub fn to_vec<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(value, &mut bytes).expect("writing to memory cannot fail");
        bytes
    }

    /// The first value in `bytes`, and what follows it.
    #[inline]
    pub fn take<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<(T, &'a [u8]), Error> {
        match self {
            Self::Compact => postcard::take_from_bytes(bytes).map_err(malformed),
            Self::Tagged => tagged::take(bytes, usize::MAX),
        }
    }

    /// The value that is all of `bytes`.
    #[inline]
    pub fn read<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, Error> {
        whole(self.take(bytes)?)
    }

    /// Like [`read`](Self::read), but it gives up after `most_structure` tags, lengths and numbers, since each can stand for
    /// dozens of bytes in memory. The contents of arrays and text do not count.
    pub fn read_within<T: DeserializeOwned>(self, bytes: &[u8], most_structure: usize) -> Result<T, Error> {
        whole(match self {
            Self::Compact => compact::take(bytes, most_structure)?,
            Self::Tagged => tagged::take(bytes, most_structure)?,
        })
    }

    /// The first of a pair, from the start of the pair's bytes.
    pub fn read_first<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Error> {
        let bytes = match self {
            Self::Compact => bytes,
            Self::Tagged => {
                bytes.strip_prefix(&[tagged::PAIR]).ok_or_else(|| malformed("it is not a pair"))?
            }
        };
        Ok(self.take(bytes)?.0)
    }
}

fn whole<T>((value, rest): (T, &[u8])) -> Result<T, Error> {
    if rest.is_empty() { Ok(value) } else { Err(malformed("there are bytes after the value")) }
}
