//! Rows of one tensor in a safetensors file. Everything here blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use stepwise_graph::Import;
use stepwise_tensor::{DType, Tensor};

use crate::object::Object;
use crate::watchdog::blocking;
use crate::{DataError, Result, Roots};

/// The size of the number that begins a safetensors file, and gives the length of its header.
const LENGTH_BYTES: u64 = size_of::<u64>() as u64;
/// The longest header of a safetensors file that is read. A task holds it twice, for a moment.
const MOST_HEADER_BYTES: u64 = 32 << 20;
/// The most tensors that a safetensors file may have.
const MOST_TENSORS: usize = 1 << 18;
/// No tensor takes this much of a safetensors file's header.
const MOST_ENTRY_BYTES: usize = 4096;
/// A tensor is read from a safetensors file in pieces of this size.
const READ_BYTES: usize = 64 << 20;
/// How many of a file's tensors an error names.
const NAMES_SHOWN: usize = 12;
const FOREIGN: &str = "it is not a safetensors file";

/// A request for some rows of a tensor, which are to go into a variable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorRead {
    /// An absolute path, or an `s3://` URL.
    pub path: String,
    /// The tensor's name in the file.
    pub tensor: String,
    /// The variable's type.
    pub dtype: DType,
    /// The variable's whole shape, which the tensor must fit in.
    pub shape: Vec<usize>,
    /// The rows that are wanted. A scalar is row 0.
    pub rows: Range<usize>,
}

/// What a [`TensorRead`] gave.
#[derive(Clone, Debug, PartialEq)]
pub struct TensorRows {
    /// Those of the rows that the tensor has. A scalar has shape `[1]` here.
    pub values: Tensor,
    /// Differs if the file has been written or replaced.
    pub stamp: u64,
}

/// One file's header, which the reads of one warm start share. It grows with the number of tensors, and so do they.
#[derive(Default)]
pub struct HeaderCache(Mutex<Option<Arc<Header>>>);

struct Header {
    /// That of the file which it was read from.
    stamp: u64,
    entries: Entries,
    /// Where the data that the entries refer to starts.
    data_start: u64,
}

/// The text of each tensor's entry. A tree of a header's values could take a hundred times the header.
#[derive(Default)]
struct Entries(BTreeMap<String, Box<RawValue>>);

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(header: D) -> std::result::Result<Self, D::Error> {
        header.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Entries {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "at most {MOST_TENSORS} tensors")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> std::result::Result<Self, A::Error> {
        while let Some((name, entry)) = map.next_entry::<String, &RawValue>()? {
            if name != "__metadata__" && entry.get().len() <= MOST_ENTRY_BYTES {
                self.0.insert(name, entry.to_owned());
            }
            if self.0.len() > MOST_TENSORS {
                return Err(de::Error::invalid_length(self.0.len(), &self));
            }
        }
        Ok(self)
    }
}

#[derive(Deserialize)]
struct Entry {
    dtype: String,
    shape: Vec<usize>,
    data_offsets: (u64, u64),
}

impl TensorRead {
    /// Reads the rows, if `roots` allow it.
    pub fn perform(self, roots: &Arc<Roots>, header: Arc<HeaderCache>) -> Result<TensorRows> {
        let folder = self.path.rsplit_once('/').map_or("", |(folder, _)| folder).to_string();
        roots.watch(&folder, move |roots| self.open_and_read(roots, &header))
    }

    fn open_and_read(&self, roots: &Roots, header: &HeaderCache) -> Result<TensorRows> {
        let object = roots.open(&self.path)?;
        let read = header.of(&object).and_then(|header| self.read_from(&object, &header));
        let values = read.map_err(|why| match object.outage.get() {
            Some(outage) => DataError::unreachable(&self.path, outage),
            None => DataError::file(&self.path, why),
        })?;
        Ok(TensorRows { values, stamp: stamp_of(&object) })
    }

    fn read_from(&self, object: &Object, header: &Header) -> std::result::Result<Tensor, String> {
        let (entry, data_start) = (header.find(&self.tensor)?, header.data_start);
        let name = &self.tensor;
        let dtype = match entry.dtype.as_str() {
            "BOOL" => DType::Bool,
            "I32" => DType::I32,
            "I64" => DType::I64,
            "F32" => DType::F32,
            "F64" => DType::F64,
            other => return Err(format!("'{name}' holds {other}, and the variable {}", self.dtype)),
        };
        Import::check_fit((dtype, &entry.shape), (self.dtype, &self.shape))
            .map_err(|why| format!("'{name}' {why}"))?;
        let (start, end) = entry.data_offsets;
        let bytes = Tensor::bytes_for(dtype, &entry.shape).map_err(|error| error.to_string())?;
        if end.checked_sub(start) != Some(bytes as u64) || end > object.bytes - data_start {
            return Err(format!("'{name}' does not fit its place, so the file is damaged or cut short"));
        }
        let mut shape = if entry.shape.is_empty() { vec![1] } else { entry.shape };
        let rows = self.rows.start.min(shape[0])..self.rows.end.min(shape[0]);
        shape[0] = rows.len();
        let mut values = Tensor::private(dtype, &shape).map_err(|error| error.to_string())?;
        let mut offset = data_start + start + (rows.start * values.row_bytes()) as u64;
        for chunk in values.bytes_mut().chunks_mut(READ_BYTES) {
            let end = offset + chunk.len() as u64;
            chunk.copy_from_slice(&object.read(offset..end).map_err(|error| error.to_string())?);
            offset = end;
        }
        if dtype == DType::Bool {
            values.bytes_mut().iter_mut().for_each(|byte| *byte = u8::from(*byte != 0));
        }
        match object.has_changed() {
            Ok(false) => Ok(values),
            Ok(true) => Err("it changed while it was being read".into()),
            Err(error) => Err(error.to_string()),
        }
    }
}

impl HeaderCache {
    /// The file's header, which is read only if the last one was another file's.
    fn of(&self, object: &Object) -> std::result::Result<Arc<Header>, String> {
        // Whoever has the lock may be hung.
        let mut last = blocking(|| self.0.lock()).unwrap_or_else(PoisonError::into_inner);
        match last.as_ref().filter(|header| header.stamp == stamp_of(object)) {
            Some(header) => Ok(header.clone()),
            None => Ok(last.insert(Arc::new(Header::read(object)?)).clone()),
        }
    }
}

impl Header {
    fn read(object: &Object) -> std::result::Result<Self, String> {
        let read = |range| object.read(range).map_err(|error| error.to_string());
        if object.bytes < LENGTH_BYTES {
            return Err(FOREIGN.into());
        }
        let length = u64::from_le_bytes(read(0..LENGTH_BYTES)?[..].try_into().map_err(|_| FOREIGN)?);
        if length > object.bytes - LENGTH_BYTES {
            return Err(FOREIGN.into());
        }
        if length > MOST_HEADER_BYTES {
            return Err(format!("its header has {length} bytes, and at most {MOST_HEADER_BYTES} are read"));
        }
        let data_start = LENGTH_BYTES + length;
        let entries = serde_json::from_slice(&read(LENGTH_BYTES..data_start)?)
            .map_err(|error| format!("{FOREIGN}: {:.200}", error.to_string()))?;
        Ok(Self { stamp: stamp_of(object), entries, data_start })
    }

    fn find(&self, tensor: &str) -> std::result::Result<Entry, String> {
        let Some(entry) = self.entries.0.get(tensor) else {
            let (count, shown) = (
                self.entries.0.len(),
                Vec::from_iter(self.entries.0.keys().take(NAMES_SHOWN).map(|name| format!("{name:.200}"))),
            );
            return Err(format!("it has no tensor '{tensor}'. Among its {count} are {shown:?}"));
        };
        serde_json::from_str(entry.get()).map_err(|_| FOREIGN.into())
    }
}

fn stamp_of(object: &Object) -> u64 {
    object.stamp ^ object.bytes.rotate_left(32)
}
