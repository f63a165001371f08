//! The headers of safetensors files.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::checksum::Checksum;
use crate::index::{Export, File, Slice, Type};

/// The key under which a header has its own notes, and which no tensor can therefore have.
pub(crate) const NOTES: &str = "__metadata__";

/// Where things are in a file of an export.
pub(crate) struct Places {
    pub header: Vec<u8>,
    /// Where each slice's values begin.
    pub starts: Vec<u64>,
    pub bytes: u64,
}

/// The bytes before the values of these tensors, which follow one another in this order.
pub(crate) fn header(tensors: impl IntoIterator<Item = (String, Type, Vec<usize>)>, notes: Value) -> Vec<u8> {
    let (mut entries, mut end) = (BTreeMap::from([(NOTES.to_string(), notes)]), 0);
    for (name, dtype, shape) in tensors {
        let start = end;
        end = start + shape.iter().product::<usize>() * dtype.size();
        entries.insert(name, json!({"data_offsets": [start, end], "dtype": code_of(dtype), "shape": shape}));
    }
    let mut text = serde_json::to_vec(&entries).expect("it is plain data");
    text.resize(text.len().next_multiple_of(size_of::<u64>()), b' ');
    [&(text.len() as u64).to_le_bytes()[..], &text].concat()
}

fn code_of(dtype: Type) -> &'static str {
    match dtype {
        Type::Bool => "BOOL",
        Type::Int32 => "I32",
        Type::Int64 => "I64",
        Type::Float16 => "F16",
        Type::Bfloat16 => "BF16",
        Type::Float32 => "F32",
        Type::Float64 => "F64",
    }
}

impl Export {
    /// A header names no checkpoint, so a file whose rows a delta leaves alone is not touched at all.
    pub(crate) fn place(&self, file: &File) -> Places {
        let slices = file.slices.iter().map(|slice| (slice, &self.variables[&slice.variable]));
        let tensors = slices
            .clone()
            .map(|(slice, it)| (slice.variable.clone(), it.dtype, it.shape_of(slice.rows.len())));
        let first_row = file.slices.first().map_or(0, |slice| slice.rows.start);
        let header = header(tensors, json!({"first_row": first_row.to_string()}));
        let (mut starts, mut bytes) = (Vec::new(), header.len() as u64);
        for (slice, variable) in slices {
            starts.push(bytes);
            bytes += (slice.rows.len() * variable.row_bytes()) as u64;
        }
        Places { header, starts, bytes }
    }

    /// The checksum of each slice in a file's bytes, which must be of the right length.
    pub(crate) fn checksums_in(&self, file: &File, bytes: &[u8]) -> Vec<Checksum> {
        let of = |(slice, start): (&Slice, u64)| {
            let width = self.variables[&slice.variable].row_bytes();
            Checksum::of(slice.rows.start, width, &bytes[start as usize..][..slice.rows.len() * width])
        };
        file.slices.iter().zip(self.place(file).starts).map(of).collect()
    }
}
