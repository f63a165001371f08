//! Decompresses a page into the room that its header asks for, and no further.

use std::io::{Error, Read, Result};

use crate::thrift::Input;

#[derive(Clone, Copy)]
pub(crate) enum Codec {
    Snappy,
    Gzip,
    Brotli,
    /// Writers have meant three layouts by this.
    Lz4,
    Zstandard,
    RawLz4,
}

impl Codec {
    /// The one that has this number in a footer, unless that is for pages that are not compressed.
    pub fn of(number: u8) -> Result<Option<Self>> {
        let unreadable = |name| Error::other(format!("it is compressed with {name}, which cannot be read"));
        Ok(Some(match number {
            0 => return Ok(None),
            1 => Self::Snappy,
            2 => Self::Gzip,
            3 => return Err(unreadable("LZO")),
            4 => Self::Brotli,
            5 => Self::Lz4,
            6 => Self::Zstandard,
            7 => Self::RawLz4,
            _ => return Err(unreadable("an unknown codec")),
        }))
    }

    /// Fills all of `out`, which must be just large enough.
    pub fn decompress(self, packed: &[u8], out: &mut [u8]) -> Result<()> {
        let length = match self {
            Self::Snappy => snap::raw::Decoder::new().decompress(packed, out)?,
            Self::Gzip => return fill(flate2::bufread::MultiGzDecoder::new(packed), out),
            // This header announces a window of up to 1 GiB, which is not standard, and which the decoder would allocate.
            Self::Brotli if packed.first() == Some(&0x11) => return Err(crate::thrift::corrupt()),
            Self::Brotli => return fill(brotli_decompressor::Decompressor::new(packed, 1 << 16), out),
            Self::Lz4 => {
                return hadoop_lz4(packed, out)
                    .or_else(|_| fill(lz4_flex::frame::FrameDecoder::new(packed), out))
                    .or_else(|_| Self::RawLz4.decompress(packed, out));
            }
            Self::Zstandard => zstd::bulk::decompress_to_buffer(packed, out)?,
            Self::RawLz4 => lz4_flex::block::decompress_into(packed, out).map_err(Error::other)?,
        };
        if length == out.len() { Ok(()) } else { Err(wrong_size()) }
    }
}

fn wrong_size() -> Error {
    Error::other("one of its pages is not the size that it says")
}

fn fill(mut stream: impl Read, out: &mut [u8]) -> Result<()> {
    stream.read_exact(out)?;
    // This also comes to the stream's checksum.
    if stream.read(&mut [0])? == 0 { Ok(()) } else { Err(wrong_size()) }
}

/// Blocks that each begin with their size after decompression. Each is in as many pieces as it takes, which begin with their sizes before it.
fn hadoop_lz4(packed: &[u8], mut out: &mut [u8]) -> Result<()> {
    fn size(input: &mut Input) -> Result<u64> {
        Ok(input.bytes(4)?.iter().fold(0, |size, &byte| size << 8 | u64::from(byte)))
    }
    let mut input = Input(packed);
    // Hadoop follows a block of several pieces with a size of 0.
    while !matches!(input.0, [] | [0, 0, 0, 0]) {
        let mut block = out.split_off_mut(..size(&mut input)? as usize).ok_or_else(wrong_size)?;
        loop {
            let packed_length = size(&mut input)?;
            let length =
                lz4_flex::block::decompress_into(input.bytes(packed_length)?, block).map_err(Error::other)?;
            block = &mut block[length..];
            if block.is_empty() {
                break;
            }
        }
    }
    if out.is_empty() { Ok(()) } else { Err(wrong_size()) }
}
