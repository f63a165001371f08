//! Reading compact bytes whose types have changed since, given a description of the types as they were.

use std::collections::BTreeMap;

use cbor4ii::core::enc::Encode;
use cbor4ii::core::types::{Array, Map};
use cbor4ii::core::utils::BufWriter;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Encoding, Error, malformed};

/// The types of one release, by name.
#[derive(Deserialize)]
pub struct Layouts(BTreeMap<String, Layout>);

/// What a type is made of. A newtype has the layout of what it wraps.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Layout {
    Bool,
    U8,
    /// Any wider unsigned integer.
    Unsigned,
    /// Any signed integer wider than a byte.
    Signed,
    F32,
    F64,
    Text,
    Bytes,
    Option(Box<Layout>),
    List(Box<Layout>),
    Map(Box<(Layout, Layout)>),
    Tuple(Vec<Layout>),
    Struct(Vec<(String, Layout)>),
    Enum(Vec<(String, Option<Layout>)>),
    Named(String),
}

impl Layouts {
    /// The first value in `bytes`, which was written compactly as the type `name`, and what follows it. It is read as if it had
    /// been tagged, so `T` may have gained fields and variants since.
    pub fn take<'a, T: DeserializeOwned>(&self, name: &str, bytes: &'a [u8]) -> Result<(T, &'a [u8]), Error> {
        let (tagged, rest) = self.tag(name, bytes)?;
        Ok((Encoding::Tagged.read(&tagged)?, rest))
    }

    /// The first value in `bytes` as it would have been tagged, and what follows it.
    pub fn tag<'a>(&self, name: &str, bytes: &'a [u8]) -> Result<(Vec<u8>, &'a [u8]), Error> {
        let mut tagger = Tagger { layouts: self, rest: bytes, out: BufWriter::new(Vec::new()) };
        tagger.copy(self.named(name)?)?;
        Ok((tagger.out.into_inner(), tagger.rest))
    }

    fn named(&self, name: &str) -> Result<&Layout, Error> {
        self.0.get(name).ok_or_else(|| malformed(format!("no type is called {name}")))
    }
}

struct Tagger<'a, 'de> {
    layouts: &'a Layouts,
    rest: &'de [u8],
    out: BufWriter,
}

impl<'de> Tagger<'_, 'de> {
    fn copy(&mut self, layout: &Layout) -> Result<(), Error> {
        match layout {
            Layout::Bool => self.copy_as::<bool>(),
            Layout::U8 => self.copy_as::<u8>(),
            Layout::Unsigned => self.copy_as::<u128>(),
            Layout::Signed => self.copy_as::<i128>(),
            Layout::F32 => self.copy_as::<f32>(),
            Layout::F64 => self.copy_as::<f64>(),
            Layout::Text => self.copy_as::<&str>(),
            Layout::Bytes => {
                cbor4ii::core::types::Bytes(self.take::<&[u8]>()?).encode(&mut self.out).map_err(malformed)
            }
            Layout::Option(inner) if self.take()? => self.copy(inner),
            Layout::Option(_) => self.put(None::<bool>),
            Layout::List(element) => {
                let count = self.take()?;
                Array::bounded(count, &mut self.out).map_err(malformed)?;
                (0..count).try_for_each(|_| self.copy(element))
            }
            Layout::Map(entry) => {
                let count = self.take()?;
                Map::bounded(count, &mut self.out).map_err(malformed)?;
                (0..count).try_for_each(|_| self.copy(&entry.0).and_then(|()| self.copy(&entry.1)))
            }
            Layout::Tuple(fields) => {
                Array::bounded(fields.len(), &mut self.out).map_err(malformed)?;
                fields.iter().try_for_each(|field| self.copy(field))
            }
            Layout::Struct(fields) => {
                Map::bounded(fields.len(), &mut self.out).map_err(malformed)?;
                fields.iter().try_for_each(|(name, field)| self.put(name).and_then(|()| self.copy(field)))
            }
            Layout::Enum(variants) => match variants.get(self.take::<usize>()?) {
                Some((name, None)) => self.put(name),
                Some((name, Some(fields))) => {
                    Map::bounded(1, &mut self.out).map_err(malformed)?;
                    self.put(name).and_then(|()| self.copy(fields))
                }
                None => Err(malformed("a variant is out of range")),
            },
            Layout::Named(name) => self.copy(self.layouts.named(name)?),
        }
    }

    fn copy_as<T: Deserialize<'de> + Serialize>(&mut self) -> Result<(), Error> {
        let value: T = self.take()?;
        self.put(value)
    }

    fn take<T: Deserialize<'de>>(&mut self) -> Result<T, Error> {
        let value;
        (value, self.rest) = Encoding::Compact.take(self.rest)?;
        Ok(value)
    }

    fn put(&mut self, value: impl Serialize) -> Result<(), Error> {
        value.serialize(&mut cbor4ii::serde::Serializer::new(&mut self.out)).map_err(malformed)
    }
}
