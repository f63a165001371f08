//! The frame format, without I/O.
//!
//! A frame is three little-endian words and then a postcard message: the message's length, its CRC-32, and
//! the CRC-32 of those two words. The header has a checksum of its own because a damaged length would
//! otherwise leave the reader waiting for bytes that never come.
//!
//! If the length's top bit is set, the frame holds a fragment of a larger frame, and not a message.

use std::cell::Cell;
use std::io::{self, Write};

use postcard::de_flavors::{Flavor, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// What a frame adds to its message.
pub const HEADER_BYTES: usize = 12;
/// The bit of a frame's length that marks the frame as a fragment of a larger message.
const FRAGMENT_FLAG: u32 = 1 << 31;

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

/// Appends one frame to `out`, which is left as it was on failure.
pub fn encode<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) -> Result<()> {
    encode_within(message, out, usize::MAX)
}

/// The same, but it gives up as soon as the frame would be over `most_bytes`.
pub(crate) fn encode_within<T: Serialize + ?Sized>(
    message: &T,
    out: &mut Vec<u8>,
    most_bytes: usize,
) -> Result<()> {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    let result = match postcard::to_io(message, Bounded(out, start.saturating_add(most_bytes))) {
        Ok(_) => seal(&mut out[start..], 0),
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

/// The first message in `bytes` and the size of its frame, or `None` if it has not all arrived.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>> {
    let Some(body) = checked_body(bytes)? else { return Ok(None) };
    Ok(Some((whole(postcard::take_from_bytes(body))?, HEADER_BYTES + body.len())))
}

/// Decodes a whole frame, unless over `most_structure` of its bytes are outside arrays and text. In that case it gives
/// only the `P` that the message starts with. Each such byte can stand for dozens in memory.
pub(crate) fn decode_within<T: DeserializeOwned, P: DeserializeOwned>(
    frame: &[u8],
    most_structure: usize,
) -> Result<std::result::Result<T, P>> {
    let body = checked_body(frame)?.expect("the whole frame has arrived");
    let left = Cell::new(most_structure.saturating_add(1));
    let mut decoder = postcard::Deserializer::from_flavor(Metered { bytes: Slice::new(body), left: &left });
    let decoded = T::deserialize(&mut decoder);
    if left.get() == 0 {
        return postcard::from_bytes(body).map(Err).map_err(|error| Error::Malformed(error.to_string()));
    }
    whole(decoded.and_then(|message| Ok((message, decoder.finalize()?)))).map(Ok)
}

fn checked_body(bytes: &[u8]) -> Result<Option<&[u8]>> {
    let Some(length) = message_bytes(bytes)? else { return Ok(None) };
    let Some(body) = bytes[HEADER_BYTES..].get(..length) else { return Ok(None) };
    if crc32fast::hash(body) != word(bytes, 4) {
        return Err(Error::Malformed("a frame fails its checksum".into()));
    }
    Ok(Some(body))
}

fn whole<T>(decoded: postcard::Result<(T, &[u8])>) -> Result<T> {
    match decoded {
        Ok((message, [])) => Ok(message),
        Ok(_) => Err(Error::Malformed("a frame is longer than its message".into())),
        Err(error) => Err(Error::Malformed(error.to_string())),
    }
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
