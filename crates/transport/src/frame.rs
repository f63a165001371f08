//! The frame format, without I/O.
//!
//! A frame is three little-endian words and then an encoded message: the message's length, its CRC-32, and
//! the CRC-32 of those two words. The header has a checksum of its own because a damaged length would
//! otherwise leave the reader waiting for bytes that never come.
//!
//! If the length's top bit is set, the frame holds a fragment of a larger frame, and not a message.

use std::io::{self, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
use stepwise_encoding::{Encoding, unknown_variant};

use crate::{Error, Result};

/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// What a frame adds to its message.
pub const HEADER_BYTES: usize = 12;
/// The bit of a frame's length that marks the frame as a fragment of a larger message.
const FRAGMENT_FLAG: u32 = 1 << 31;
/// The reason why a message is unreadable quotes the message, and is cut to this length.
const REASON_CHARS: usize = 200;

/// A piece of a frame that is too large to send at once.
pub(crate) struct Fragment<'a> {
    pub lane: u64,
    pub is_last: bool,
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&[0; HEADER_BYTES]);
        out.extend_from_slice(&self.lane.to_le_bytes());
        out.push(u8::from(self.is_last));
        out.extend_from_slice(self.bytes);
        seal(&mut out[start..], FRAGMENT_FLAG).expect("a fragment is small");
    }

    /// The first frame in `bytes` and its size, if it is a fragment and has all arrived.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>> {
        if bytes.len() < HEADER_BYTES || word(bytes, 0) & FRAGMENT_FLAG == 0 {
            return Ok(None);
        }
        let Some(body) = checked_body(bytes)? else { return Ok(None) };
        let Some((lane, [is_last, bytes @ ..])) = body.split_first_chunk() else {
            return Err(Error::Malformed("a fragment is too short".into()));
        };
        Ok(Some((
            Self { lane: u64::from_le_bytes(*lane), is_last: *is_last != 0, bytes },
            HEADER_BYTES + body.len(),
        )))
    }
}

/// Appends to a vector, and fails rather than take it beyond a length.
struct Bounded<'a>(&'a mut Vec<u8>, usize);

impl Write for Bounded<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.0.len() + bytes.len() > self.1 {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Appends one compact frame to `out`, which is left as it was on failure.
pub fn encode<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) -> Result<()> {
    encode_within(Encoding::Compact, message, out, usize::MAX)
}

/// The same in any encoding, but it gives up as soon as the frame would be over `most_bytes`.
pub(crate) fn encode_within<T: Serialize + ?Sized>(
    encoding: Encoding,
    message: &T,
    out: &mut Vec<u8>,
    most_bytes: usize,
) -> Result<()> {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    let result = match encoding.write(message, Bounded(out, start.saturating_add(most_bytes))) {
        Ok(()) => seal(&mut out[start..], 0),
        Err(error) => Err(Error::Malformed(error.to_string())),
    };
    if result.is_err() {
        out.truncate(start);
    }
    result
}

fn seal(frame: &mut [u8], flags: u32) -> Result<()> {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    if body.len() > MAX_MESSAGE_BYTES {
        return Err(Error::TooLarge(body.len()));
    }
    header[..4].copy_from_slice(&(body.len() as u32 | flags).to_le_bytes());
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
    match (word(header, 0) & !FRAGMENT_FLAG) as usize {
        length if length > MAX_MESSAGE_BYTES => Err(Error::TooLarge(length)),
        length => Ok(Some(length)),
    }
}

/// The first message in `bytes`, which is compact, and the size of its frame; or `None` if it has not all arrived.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>> {
    let Some(body) = checked_body(bytes)? else { return Ok(None) };
    let message = Encoding::Compact.read(body).map_err(|error| undecoded(Encoding::Compact, error))?;
    Ok(Some((message, HEADER_BYTES + body.len())))
}

/// The message in a frame's body, or `None` if it is of a kind that a later version has added, and so is to be skipped.
pub(crate) fn read_or_skip<T: DeserializeOwned>(encoding: Encoding, body: &[u8]) -> Result<Option<T>> {
    encoding.read(body).map(Some).or_else(|error| {
        let unknown = (encoding == Encoding::Tagged).then(|| unknown_variant::<T>(body)).flatten();
        let kind = unknown.ok_or_else(|| undecoded(encoding, error))?;
        tracing::debug!(kind, "skipped a message of a later version");
        Ok(None)
    })
}

/// Between equal versions, a message that cannot be decoded is never innocent.
pub(crate) fn undecoded(encoding: Encoding, error: stepwise_encoding::Error) -> Error {
    match (encoding, error) {
        (_, stepwise_encoding::Error::TooIntricate) => Error::TooIntricate,
        (Encoding::Compact, error) => Error::Malformed(error.to_string()),
        (Encoding::Tagged, error) => {
            Error::Unreadable(error.to_string().chars().take(REASON_CHARS).collect())
        }
    }
}

/// The body of the first frame in `bytes`, or `None` if it has not all arrived.
pub(crate) fn checked_body(bytes: &[u8]) -> Result<Option<&[u8]>> {
    let Some(length) = message_bytes(bytes)? else { return Ok(None) };
    let Some(body) = bytes[HEADER_BYTES..].get(..length) else { return Ok(None) };
    if crc32fast::hash(body) != word(bytes, 4) {
        return Err(Error::Malformed("a frame fails its checksum".into()));
    }
    Ok(Some(body))
}
