//! Finds tensors' entries in the header of a safetensors file, in little memory however long that is.
//!
//! The header is one JSON object. It is read a piece at a time and cut into its members, and only their places are kept.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::FOREIGN;
use crate::object::Object;

/// A header is read in pieces of this size. One that is no longer is kept, and of any other the entries are read again.
const PIECE_BYTES: u64 = 1 << 20;
/// The most tensors that a safetensors file may have.
const MOST_TENSORS: usize = 1 << 18;
/// No tensor's name and entry take this much of a header. Anything longer is passed over.
const MOST_MEMBER_BYTES: usize = 8192;
/// The shortest text that makes a member.
const LEAST_MEMBER_BYTES: usize = 5;
/// How many of a file's tensors an error names.
const NAMES_SHOWN: usize = 12;

/// The hash of a tensor's name, and where in the file its member is.
type Place = (u64, Range<u32>);

/// Those of one file.
#[derive(Default)]
pub(super) struct Entries {
    hasher: RandomState,
    /// They ascend.
    places: Vec<Place>,
    /// The whole of a short header, and where it starts.
    text: Option<(Bytes, u64)>,
    first_names: BTreeSet<String>,
}

/// How far the text of an object has been gone through.
#[derive(Default)]
struct Cutter {
    has_begun: bool,
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// The start of the present member's text, without the spaces between its tokens.
    member: Vec<u8>,
}

impl Entries {
    /// The most memory that reading a header of this length takes.
    pub fn most_bytes(length: u64) -> usize {
        let places = MOST_TENSORS.min(length as usize / LEAST_MEMBER_BYTES);
        length.min(PIECE_BYTES) as usize + places * size_of::<Place>()
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.places[..]) + self.text.as_ref().map_or(0, |(text, _)| text.len())
    }

    pub fn read(object: &Object, header: Range<u64>) -> Result<Self, String> {
        let (mut entries, mut cutter, mut start) = (Self::default(), Cutter::default(), 0);
        for first in header.clone().step_by(PIECE_BYTES as usize) {
            let piece = first..header.end.min(first + PIECE_BYTES);
            let text = object.read(piece.clone()).map_err(|error| error.to_string())?;
            for (at, &byte) in (first as u32..).zip(&text) {
                start = if cutter.member.is_empty() { at } else { start };
                if let Some(member) = cutter.take(byte)? {
                    entries.add(&member, start..at)?;
                }
            }
            entries.text = (piece == header).then_some((text, first));
        }
        entries.places.sort_unstable_by_key(|(hash, span)| (*hash, span.start));
        entries.places.shrink_to_fit();
        if cutter.has_begun && cutter.depth == 0 {
            Ok(entries)
        } else {
            Err(format!("{FOREIGN}: its header does not end"))
        }
    }

    fn add(&mut self, member: &[u8], span: Range<u32>) -> Result<(), String> {
        let fits = member.len() < MOST_MEMBER_BYTES && (span.len() as u64) < PIECE_BYTES;
        let names = if fits { parse::<IgnoredAny>(member)? } else { BTreeMap::new() };
        for name in names.into_keys().filter(|name| name != "__metadata__") {
            if self.places.len() == MOST_TENSORS {
                return Err(format!("it has over {MOST_TENSORS} tensors"));
            }
            self.places.push((self.hasher.hash_one(&name), span.clone()));
            self.first_names.insert(format!("{name:.200}"));
            if self.first_names.len() > NAMES_SHOWN {
                self.first_names.pop_last();
            }
        }
        Ok(())
    }

    /// A tensor's entry, if it has one. The last counts if it has several.
    pub fn find<T: DeserializeOwned>(&self, object: &Object, tensor: &str) -> Result<Option<T>, String> {
        let hash = self.hasher.hash_one(tensor);
        let earlier = &self.places[..self.places.partition_point(|(other, _)| *other <= hash)];
        let Some((_, span)) = earlier.last().filter(|(other, _)| *other == hash) else { return Ok(None) };
        let span = u64::from(span.start)..u64::from(span.end);
        let member = match &self.text {
            Some((text, first)) => text.slice((span.start - first) as usize..(span.end - first) as usize),
            None => object.read(span).map_err(|error| error.to_string())?,
        };
        Ok(parse(&member)?.remove(tensor))
    }

    /// The error for a tensor that it lacks.
    pub fn lack_of(&self, tensor: &str) -> String {
        let shown = Vec::from_iter(&self.first_names);
        format!("it has no tensor '{tensor}'. Among its {} are {shown:?}", self.places.len())
    }
}

impl Cutter {
    /// Goes through one more byte, and gives the member that this ends, if it ends one.
    fn take(&mut self, byte: u8) -> Result<Option<Vec<u8>>, String> {
        let was_escaped = std::mem::take(&mut self.is_escaped);
        match (byte, self.depth) {
            _ if was_escaped => {}
            (b'\\', _) if self.is_in_string => self.is_escaped = true,
            (b'"', 1..) => self.is_in_string ^= true,
            _ if self.is_in_string => {}
            (b' ' | b'\t' | b'\n' | b'\r', _) => return Ok(None),
            (b'{', 0) if !self.has_begun => {
                (self.has_begun, self.depth) = (true, 1);
                return Ok(None);
            }
            (_, 0) | (b']', 1) => return Err(format!("{FOREIGN}: its header is not one JSON object")),
            (b',' | b'}', 1) => {
                self.depth -= usize::from(byte == b'}');
                return Ok(Some(std::mem::take(&mut self.member)));
            }
            (b'{' | b'[', _) => self.depth += 1,
            (b'}' | b']', _) => self.depth -= 1,
            _ => {}
        }
        self.member.extend((self.member.len() < MOST_MEMBER_BYTES).then_some(byte));
        Ok(None)
    }
}

fn parse<T: DeserializeOwned>(member: &[u8]) -> Result<BTreeMap<String, T>, String> {
    serde_json::from_slice(&[b"{", member, b"}"].concat())
        .map_err(|error| format!("{FOREIGN}: {:.200}", error.to_string()))
}
