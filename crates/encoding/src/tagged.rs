//! Reading CBOR within bounds on its depth and its number of parts.

use cbor4ii::core::dec::{Read, Reference};
use serde::de::{self, DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer};

use crate::{Error, malformed};

/// The byte that begins an array of two values.
pub(crate) const PAIR: u8 = 0x82;
/// The byte that begins a map of one entry, which is how a variant with fields is written.
const ONE_ENTRY: u8 = 0xa1;
/// The deepest that a tagged value may nest, in the fields that are skipped too. The deepest graph fits.
const MOST_DEPTH: usize = 256;

pub(crate) fn take<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    most_structure: usize,
) -> Result<(T, &'a [u8]), Error> {
    let metered = Metered { bytes, left: most_structure.saturating_add(1), depth: 0 };
    let mut decoder = cbor4ii::serde::Deserializer::new(metered);
    let decoded = T::deserialize(&mut decoder);
    match decoder.into_inner() {
        Metered { left: 0, .. } => Err(Error::TooIntricate),
        Metered { bytes, .. } => Ok((decoded.map_err(malformed)?, bytes)),
    }
}

/// Counts the decoder's reads. Every value takes one at least, and an array's or a text's contents take one in all.
struct Metered<'de> {
    bytes: &'de [u8],
    left: usize,
    depth: usize,
}

impl<'de> Read<'de> for Metered<'de> {
    type Error = std::convert::Infallible;

    #[inline]
    fn fill<'short>(&'short mut self, wanted: usize) -> Result<Reference<'de, 'short>, Self::Error> {
        Ok(Reference::Long(&self.bytes[..wanted.min(self.bytes.len())]))
    }

    #[inline]
    fn advance(&mut self, count: usize) {
        self.left = self.left.saturating_sub(1);
        self.bytes = self.bytes.get(count..).filter(|_| self.left > 0).unwrap_or_default();
    }

    #[inline]
    fn step_in(&mut self) -> bool {
        let has_room = self.depth < MOST_DEPTH;
        self.depth += usize::from(has_room);
        has_room
    }

    #[inline]
    fn step_out(&mut self) {
        self.depth -= 1;
    }
}

/// The name of the variant in these tagged bytes, if `T` is an enum that lacks it.
pub fn unknown_variant<T: DeserializeOwned>(bytes: &[u8]) -> Option<&str> {
    let (name, _) = take::<&str>(bytes.strip_prefix(&[ONE_ENTRY]).unwrap_or(bytes), usize::MAX).ok()?;
    let mut known = None;
    let _ = T::deserialize(VariantNames(&mut known));
    (!known?.contains(&name)).then_some(name)
}

/// Notes the variants that an enum asks for, and gives it none.
struct VariantNames<'a>(&'a mut Option<&'static [&'static str]>);

impl<'de> Deserializer<'de> for VariantNames<'_> {
    type Error = de::value::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
        Err(de::Error::custom("there is no value"))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        *self.0 = Some(variants);
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct identifier ignored_any
    }
}
