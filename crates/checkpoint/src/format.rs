//! A piece as a safetensors file.
//!
//! The file holds a tensor `values`. Listed rows are a tensor `rows` before it; a range of rows is the
//! metadata `first_row`. The header is padded so that large values start on a disk block, which lets them go
//! from a tensor to the disk, and from a file's bytes into a tensor, without a copy.

use std::hash::Hasher;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_protocol::{Piece, Rows};
use stepwise_tensor::{DType, Memory, Tensor};
use twox_hash::XxHash3_64;

use crate::direct::BLOCK_BYTES;

/// The size of the number that begins a safetensors file, and gives the length of its header.
const LENGTH_BYTES: usize = size_of::<u64>();
/// A part that claims a longer header than this is taken to be damaged.
const MAX_HEADER_BYTES: usize = 2 * BLOCK_BYTES;
/// So many bytes from the start of a part are sure to include its header.
pub(crate) const LONGEST_HEAD_BYTES: usize = LENGTH_BYTES + MAX_HEADER_BYTES;
const DTYPE_NAMES: [(DType, &str); 7] = [
    (DType::Bool, "BOOL"),
    (DType::I32, "I32"),
    (DType::I64, "I64"),
    (DType::F32, "F32"),
    (DType::F64, "F64"),
    (DType::F16, "F16"),
    (DType::BF16, "BF16"),
];

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    #[serde(rename = "__metadata__", skip_serializing_if = "Option::is_none")]
    metadata: Option<Metadata>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows: Option<Entry>,
    values: Entry,
}

#[derive(Serialize, Deserialize)]
struct Metadata {
    first_row: String,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    dtype: String,
    shape: Vec<usize>,
    data_offsets: [usize; 2],
}

impl Entry {
    fn of(tensor: &Tensor, start: usize) -> Self {
        Self::new(tensor.dtype(), tensor.shape(), start..start + tensor.bytes().len())
    }

    pub fn new(dtype: DType, shape: &[usize], bytes: Range<usize>) -> Self {
        let (_, name) = DTYPE_NAMES.iter().find(|(named, _)| *named == dtype).expect("all are named");
        Self { dtype: name.to_string(), shape: shape.to_vec(), data_offsets: [bytes.start, bytes.end] }
    }

    /// The entry's type, provided that its shape fills exactly the bytes `expected`.
    fn check(&self, expected: Range<usize>) -> Result<DType, String> {
        let known = DTYPE_NAMES.iter().find(|(_, name)| *name == self.dtype);
        let &(dtype, _) = known.ok_or_else(|| format!("unknown type {:?}", self.dtype))?;
        let bytes = Tensor::bytes_for(dtype, &self.shape).map_err(|error| error.to_string())?;
        if self.data_offsets != [expected.start, expected.end] || expected.start + bytes != expected.end {
            return Err(format!("a {dtype} tensor of shape {:?} does not fit its place", self.shape));
        }
        Ok(dtype)
    }
}

/// A file in two stretches, so that the values need not be copied.
pub(crate) struct Encoded {
    /// Everything before the values.
    pub head: Vec<u8>,
    /// The rest of the file.
    pub values: Tensor,
}

pub(crate) fn encode(piece: &Piece) -> Encoded {
    let (metadata, listed) = match &piece.rows {
        Rows::Range(rows) => (Some(Metadata { first_row: rows.start.to_string() }), None),
        Rows::Listed(rows) => (None, Some(rows)),
    };
    let row_bytes = listed.map_or(&[][..], Tensor::bytes);
    let values = Entry::of(&piece.values, row_bytes.len());
    let header = Header { metadata, rows: listed.map(|rows| Entry::of(rows, 0)), values };
    let json = serde_json::to_vec(&header).expect("the header is plain data");

    let alignment = if piece.values.bytes().len() < BLOCK_BYTES { LENGTH_BYTES } else { BLOCK_BYTES };
    let head_bytes = (LENGTH_BYTES + json.len() + row_bytes.len()).next_multiple_of(alignment);
    let header_end = head_bytes - row_bytes.len();
    let mut head = Vec::with_capacity(head_bytes);
    head.extend(((header_end - LENGTH_BYTES) as u64).to_le_bytes());
    head.extend(json);
    head.resize(header_end, b' ');
    head.extend_from_slice(row_bytes);
    Encoded { head, values: piece.values.clone() }
}

/// The header, and what follows it.
fn split(file: &[u8]) -> Result<(Header, &[u8]), String> {
    let (length, rest) = file.split_first_chunk().ok_or("it is too short for a header")?;
    let header_bytes = usize::try_from(u64::from_le_bytes(*length)).unwrap_or(usize::MAX);
    if header_bytes > MAX_HEADER_BYTES.min(rest.len()) {
        return Err(format!("its header claims {header_bytes} bytes"));
    }
    let (json, data) = rest.split_at(header_bytes);
    Ok((serde_json::from_slice(json).map_err(|error| format!("bad header: {error}"))?, data))
}

/// Where the values begin, in a file that starts so.
pub(crate) fn values_start(start: &[u8]) -> Result<usize, String> {
    let (header, data) = split(start)?;
    Ok(header.values.data_offsets[0].saturating_add(start.len() - data.len()))
}

/// A file's rows and their number, from all that it has before its values. They must have the `expected` span.
pub(crate) fn decode_head(head: &[u8], expected: &Range<usize>) -> Result<(Rows, usize), String> {
    let (header, ids) = split(head)?;
    let rows = decode_rows(&header, ids)?;
    match count_and_span(&rows)? {
        (count, span) if span == *expected => Ok((rows, count)),
        (_, span) => Err(format!("it covers rows {span:?}, not {expected:?}")),
    }
}

/// Reads a file, held as a vector of bytes. It allocates no more than the file's own size.
pub(crate) fn decode(file: Tensor) -> Result<Piece, String> {
    let (header, data) = split(file.bytes())?;
    let values_start = header.values.data_offsets[0].min(data.len());
    let dtype = header.values.check(values_start..data.len())?;
    let rows = decode_rows(&header, &data[..values_start])?;
    let tail = Tail { start: file.bytes().len() - data.len() + values_start, file };
    let values =
        Tensor::over(dtype, &header.values.shape, Box::new(tail)).map_err(|error| error.to_string())?;
    Ok(Piece { rows, values })
}

fn decode_rows(header: &Header, bytes: &[u8]) -> Result<Rows, String> {
    match (&header.rows, &header.metadata) {
        (Some(entry), None) => {
            let rows = Tensor::from_bytes(entry.check(0..bytes.len())?, &entry.shape, bytes);
            rows.map(Rows::Listed).map_err(|error| error.to_string())
        }
        (None, Some(metadata)) if bytes.is_empty() => {
            let first = metadata.first_row.parse::<usize>().ok();
            let rows = first.zip(header.values.shape.first());
            let rows = rows.and_then(|(first, &count)| Some(first..first.checked_add(count)?));
            rows.map(Rows::Range).ok_or_else(|| "its range of rows is impossible".into())
        }
        _ => Err("it does not say which rows it holds".into()),
    }
}

fn count_and_span(rows: &Rows) -> Result<(usize, Range<usize>), String> {
    Ok(match rows {
        Rows::Range(rows) => (rows.len(), rows.start..rows.start + rows.len()),
        Rows::Listed(rows) if rows.dtype() == DType::I64 && rows.shape().len() == 1 => {
            match rows.values::<i64>() {
                [] => (0, 0..0),
                ids if ids[0] >= 0 && ids.is_sorted_by(|a, b| a < b) => {
                    (ids.len(), ids[0] as usize..ids[ids.len() - 1] as usize + 1)
                }
                _ => return Err("its rows do not ascend from zero or more".into()),
            }
        }
        Rows::Listed(_) => return Err("its rows are not an int64 vector".into()),
    })
}

/// The least range that covers a piece's rows, or what is wrong with the piece.
pub(crate) fn span(piece: &Piece) -> Result<Range<usize>, String> {
    let (count, span) = count_and_span(&piece.rows)?;
    if piece.values.shape().first() != Some(&count) {
        return Err(format!("it names {count} rows, but its values have shape {:?}", piece.values.shape()));
    }
    Ok(span)
}

/// The XXH3 hash of the stretches, taken as one.
pub(crate) fn checksum(stretches: &[&[u8]]) -> u64 {
    let mut hasher = XxHash3_64::new();
    stretches.iter().for_each(|stretch| hasher.write(stretch));
    hasher.finish()
}

/// The end of a file that is in memory.
struct Tail {
    file: Tensor,
    start: usize,
}

impl Memory for Tail {
    fn bytes(&self) -> &[u8] {
        &self.file.bytes()[self.start..]
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        Some(&mut self.file.bytes_mut()[self.start..])
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use stepwise_tensor::kernels::cast;

    use super::*;

    /// Stores have had these since version 6. The stopped clusters in `tests/golden` have parts of other types.
    #[test]
    fn parts_of_16_bits_match_their_golden_files() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("golden");
        let numbers = Tensor::from_slice(&[2, 3], &[0.1f32, -0.0, 1.5, -300.0, 1e-6, f32::INFINITY]).unwrap();
        let ids = Tensor::from_slice(&[2], &[3i64, 1 << 33]).unwrap();
        for dtype in [DType::F16, DType::BF16] {
            for (kind, rows) in [("dense", Rows::Range(5..7)), ("listed", Rows::Listed(ids.clone()))] {
                let piece = Piece { rows, values: cast(&numbers, dtype).unwrap() };
                let Encoded { head, values } = encode(&piece);
                let (path, bytes) =
                    (folder.join(format!("{kind}-{dtype}.6")), [&head[..], values.bytes()].concat());
                if !path.exists() && std::env::var_os("WRITE_GOLDEN").is_some() {
                    fs::create_dir_all(&folder).and_then(|()| fs::write(&path, &bytes)).unwrap();
                }
                assert_eq!(fs::read(&path).unwrap(), bytes, "the format has changed: raise its version");
                let mut file = Tensor::private(DType::Bool, &[bytes.len()]).unwrap();
                file.bytes_mut().copy_from_slice(&bytes);
                assert_eq!(decode(file), Ok(piece));
            }
        }
    }
}
