//! Finds the row groups in a Parquet footer, and where their columns are.
//!
//! The decoder would keep all else that a footer says, in up to twenty times the space.

use std::io::{Error, Result};
use std::ops::Range;

use stepwise_tensor::TensorError;
use stepwise_tensor::account::Reservation;

use crate::thrift::{Input, Wire, corrupt};

/// A column's chunk up to this size is read whole. Of a larger one, only the pages that are needed are.
const WHOLE_CHUNK_BYTES: u64 = 1 << 20;

pub(crate) struct RowGroup {
    pub rows: u64,
    /// One for each column of the schema.
    pub chunks: Vec<Chunk>,
}

/// One column of one row group.
pub(crate) struct Chunk {
    /// Where its pages are in the file.
    pub bytes: Range<u64>,
    /// Where its offset index is, and how long that is. The length is 0 if it has none.
    pub index: (u64, u32),
    /// Parquet's number for how they are compressed.
    pub codec: u8,
    /// Whether its statistics say that it has only nulls.
    pub is_blank: bool,
}

impl Chunk {
    pub fn is_small(&self) -> bool {
        self.bytes.end - self.bytes.start <= WHOLE_CHUNK_BYTES
    }
}

pub(crate) fn too_large(error: TensorError) -> Error {
    Error::other(format!("its footer is too large, since {error}"))
}

/// The row groups of a file that has this many columns, and the memory that they take.
pub(crate) fn row_groups(footer: &[u8], columns: usize) -> Result<(Vec<RowGroup>, Reservation)> {
    let (mut groups, mut memory) = (None, Reservation::default());
    // A vector that grows is held twice while it is copied.
    let group_bytes = 2 * size_of::<RowGroup>() + columns * size_of::<Chunk>();
    Input(footer).fields(|input, id, wire| match (id, wire) {
        (4, Wire::List) => {
            let groups = groups.insert(Vec::new());
            input.structs(|input| {
                memory.grow_to((groups.len() + 1) * group_bytes).map_err(too_large)?;
                row_group(input, columns).map(|group| groups.push(group))
            })
        }
        _ => input.skip(wire),
    })?;
    Ok((groups.ok_or_else(corrupt)?, memory))
}

/// What a writer has left in the footer under this key.
pub(crate) fn note<'a>(footer: &'a [u8], key: &str) -> Result<Option<&'a [u8]>> {
    let mut found = None;
    Input(footer).fields(|input, id, wire| match (id, wire) {
        (5, Wire::List) => input.structs(|input| {
            let mut pair: [&[u8]; 2] = [&[]; 2];
            input.fields(|input, id, wire| match (id, wire) {
                (1 | 2, Wire::Binary) => {
                    let length = input.unsigned()?;
                    input.bytes(length).map(|text| pair[id as usize - 1] = text)
                }
                _ => input.skip(wire),
            })?;
            found = found.or((pair[0] == key.as_bytes()).then_some(pair[1]));
            Ok(())
        }),
        _ => input.skip(wire),
    })?;
    Ok(found)
}

fn row_group(input: &mut Input, columns: usize) -> Result<RowGroup> {
    let (mut rows, mut chunks) = (None, None);
    input.fields(|input, id, wire| match (id, wire) {
        (1, Wire::List) => {
            let chunks = chunks.insert(Vec::with_capacity(columns));
            input.structs(|input| {
                (chunks.len() < columns).then_some(()).ok_or_else(corrupt)?;
                chunk(input).map(|chunk| chunks.push(chunk))
            })
        }
        (3, Wire::Integer) => input.integer().map(|count| rows = Some(count)),
        _ => input.skip(wire),
    })?;
    let chunks = chunks.filter(|chunks| chunks.len() == columns);
    rows.zip(chunks).map(|(rows, chunks)| RowGroup { rows, chunks }).ok_or_else(corrupt)
}

fn chunk(input: &mut Input) -> Result<Chunk> {
    let (mut codec, mut length, mut data_start, mut dictionary_start) = (None, None::<u64>, None, None);
    let (mut values, mut nulls, mut index_start, mut index_bytes) = (None, None, None, None);
    input.fields(|input, id, wire| match (id, wire) {
        (3, Wire::Struct) => input.fields(|input, id, wire| match (id, wire) {
            (4, Wire::Integer) => input.integer().map(|it| codec = Some(it)),
            (5, Wire::Integer) => input.signed().map(|it| values = Some(it)),
            (7, Wire::Integer) => input.integer().map(|it| length = Some(it)),
            (9, Wire::Integer) => input.signed().map(|it| data_start = Some(it)),
            (11, Wire::Integer) => input.signed().map(|it| dictionary_start = Some(it)),
            (12, Wire::Struct) => input.fields(|input, id, wire| match (id, wire) {
                (3, Wire::Integer) => input.signed().map(|it| nulls = Some(it)),
                _ => input.skip(wire),
            }),
            _ => input.skip(wire),
        }),
        (4, Wire::Integer) => input.signed().map(|it| index_start = it.try_into().ok()),
        (5, Wire::Integer) => input.signed().map(|it| index_bytes = it.try_into().ok()),
        _ => input.skip(wire),
    })?;
    let index = index_start.zip(index_bytes).unwrap_or_default();
    // Some writers give 0 for the place of what a chunk does not have.
    let start = dictionary_start
        .filter(|&start| start != 0)
        .or(data_start)
        .and_then(|start| u64::try_from(start).ok());
    let bytes = start.zip(length).map(|(start, length)| start..start + length);
    bytes
        .zip(codec)
        .map(|(bytes, codec)| Chunk { bytes, index, codec, is_blank: nulls.is_some() && nulls == values })
        .ok_or_else(corrupt)
}
