//! The frame format, without I/O.
//!
//! A frame is three little-endian words and then a postcard message: the message's length, its CRC-32, and
//! the CRC-32 of those two words. The header has a checksum of its own because a damaged length would
//! otherwise leave the reader waiting for bytes that never come.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// What a frame adds to its message.
pub const HEADER_BYTES: usize = 12;

/// Appends one frame to `out`, which is left as it was on failure.
pub fn encode<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) -> Result<()> {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    let result = match postcard::to_io(message, &mut *out) {
        Ok(_) => seal(&mut out[start..]),
        Err(error) => Err(Error::Malformed(error.to_string())),
    };
    if result.is_err() {
        out.truncate(start);
    }
    result
}

fn seal(frame: &mut [u8]) -> Result<()> {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    if body.len() > MAX_MESSAGE_BYTES {
        return Err(Error::TooLarge(body.len()));
    }
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..8].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    let check = crc32fast::hash(&header[..8]);
    header[8..].copy_from_slice(&check.to_le_bytes());
    Ok(())
}

fn word(frame: &[u8], at: usize) -> u32 {
    u32::from_le_bytes([frame[at], frame[at + 1], frame[at + 2], frame[at + 3]])
}

/// The size of the first message in `bytes`, or `None` if its header has not all arrived.
pub fn message_bytes(bytes: &[u8]) -> Result<Option<usize>> {
    let Some(header) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    if crc32fast::hash(&header[..8]) != word(header, 8) {
        return Err(Error::Malformed("a frame's header fails its checksum".into()));
    }
    match word(header, 0) as usize {
        length if length > MAX_MESSAGE_BYTES => Err(Error::TooLarge(length)),
        length => Ok(Some(length)),
    }
}

/// The first message in `bytes` and the size of its frame, or `None` if it has not all arrived.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>> {
    let Some(length) = message_bytes(bytes)? else { return Ok(None) };
    let Some(body) = bytes[HEADER_BYTES..].get(..length) else { return Ok(None) };
    if crc32fast::hash(body) != word(bytes, 4) {
        return Err(Error::Malformed("a frame fails its checksum".into()));
    }
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(Some((message, HEADER_BYTES + length))),
        Ok(_) => Err(Error::Malformed("a frame is longer than its message".into())),
        Err(error) => Err(Error::Malformed(error.to_string())),
    }
}
