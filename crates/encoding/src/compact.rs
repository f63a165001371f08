//! Reading postcard within a bound.

use std::cell::Cell;

use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;

use crate::{Error, malformed};

pub(crate) fn take<T: DeserializeOwned>(bytes: &[u8], most_structure: usize) -> Result<(T, &[u8]), Error> {
    let left = Cell::new(most_structure.saturating_add(1));
    let mut decoder = postcard::Deserializer::from_flavor(Metered { bytes: Slice::new(bytes), left: &left });
    let decoded = T::deserialize(&mut decoder);
    if left.get() == 0 {
        return Err(Error::TooIntricate);
    }
    let value = decoded.map_err(malformed)?;
    let rest = decoder.finalize().map_err(malformed)?.len();
    Ok((value, &bytes[bytes.len() - rest..]))
}

/// Counts the bytes that postcard takes singly, which are those of tags, lengths and integers.
struct Metered<'de> {
    bytes: Slice<'de>,
    left: &'de Cell<usize>,
}

impl<'de> Flavor<'de> for Metered<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.left.set(self.left.get().saturating_sub(1));
        if self.left.get() == 0 { Err(postcard::Error::DeserializeUnexpectedEnd) } else { self.bytes.pop() }
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.bytes.finalize()
    }
}
