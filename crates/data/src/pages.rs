//! Reads a column's pages for the decoder, which allocates by what a file says and has no limit of its own.
//!
//! Rule: a page is charged before it is fetched, before it is decompressed, and for what it will be decoded into before the decoder
//! has it.

use std::io::{self, Error, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::ColumnDescriptor;
use stepwise_tensor::account::Reservation;

use crate::codec::Codec;
use crate::decoded::{Decoded, too_large};
use crate::differences::Differences;
use crate::footer::Chunk;
use crate::object::Object;
use crate::thrift::{Input, Wire, corrupt};

/// A column's chunk up to this size is fetched at once. Of a larger one, only the pages that are needed are.
const WHOLE_CHUNK_BYTES: u64 = 1 << 20;
/// How much of a large chunk is fetched at first when a page's header is being read.
const HEADER_BYTES: u64 = 8 << 10;

/// The pages of one chunk, less those that have no values. Such pages are legal, and pyarrow writes them. The decoder would take
/// the first for the end of the column.
pub(crate) struct Pages {
    object: Arc<Object>,
    codec: Option<Codec>,
    /// The part of the file that is still to come.
    rest: Range<u64>,
    /// As much of the start of that as is in hand.
    held: Bytes,
    /// The next page's header, if `rest` begins after it.
    next: Option<Header>,
    decoded: Decoded,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Data,
    Index,
    Dictionary,
    /// Its levels are not compressed, and it begins with a row.
    DataV2,
}

#[derive(Clone, Copy)]
struct Header {
    kind: Kind,
    bytes: u32,
    packed_bytes: u32,
    checksum: Option<i32>,
    /// The first fields of the struct that its kind has, from number 1 on.
    details: [Option<u32>; 6],
    is_compressed: bool,
}

/// Bytes that stay charged for as long as the decoder keeps any of them.
struct Charged<T> {
    bytes: T,
    _memory: Reservation,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Charged<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl Header {
    fn read(input: &mut Input) -> io::Result<Self> {
        let (mut kind, mut bytes, mut packed_bytes, mut checksum) = (None, None, None, None);
        // Fields 5 to 8 hold the details of each kind, in the order of the kinds' numbers.
        let (mut details, mut is_compressed) = ([[None; 6]; 4], true);
        input.fields(|input, id, wire| match (id, wire) {
            (1, Wire::Integer) => input.integer().map(|it: usize| kind = Some(it)),
            (2, Wire::Integer) => input.integer().map(|it| bytes = Some(it)),
            (3, Wire::Integer) => input.integer().map(|it| packed_bytes = Some(it)),
            (4, Wire::Integer) => input.integer().map(|it| checksum = Some(it)),
            (5..=8, Wire::Struct) => input.fields(|input, field, wire| match (field, wire) {
                (1..=6, Wire::Integer) => {
                    input.signed().map(|it| details[id as usize - 5][field as usize - 1] = it.try_into().ok())
                }
                (7, Wire::Bool(it)) if id == 8 => {
                    is_compressed = it;
                    Ok(())
                }
                _ => input.skip(wire),
            }),
            _ => input.skip(wire),
        })?;
        let header = || {
            let details = *details.get(kind?)?;
            let kind = [Kind::Data, Kind::Index, Kind::Dictionary, Kind::DataV2][kind?];
            let is_compressed = is_compressed || kind != Kind::DataV2;
            Some(Self { kind, bytes: bytes?, packed_bytes: packed_bytes?, checksum, details, is_compressed })
        };
        header().ok_or_else(corrupt)
    }

    fn detail(&self, field: usize) -> io::Result<u32> {
        self.details[field - 1].ok_or_else(corrupt)
    }

    /// Its count of levels, or of a dictionary's entries.
    fn values(&self) -> io::Result<u32> {
        self.detail(1)
    }

    #[expect(deprecated, reason = "old files have their levels in `BIT_PACKED`")]
    fn encoding(&self, field: usize) -> io::Result<Encoding> {
        Ok(match self.detail(field)? {
            0 => Encoding::PLAIN,
            2 => Encoding::PLAIN_DICTIONARY,
            3 => Encoding::RLE,
            4 => Encoding::BIT_PACKED,
            5 => Encoding::DELTA_BINARY_PACKED,
            6 => Encoding::DELTA_LENGTH_BYTE_ARRAY,
            7 => Encoding::DELTA_BYTE_ARRAY,
            8 => Encoding::RLE_DICTIONARY,
            9 => Encoding::BYTE_STREAM_SPLIT,
            10 => Encoding::ALP,
            other => {
                return Err(Error::other(format!("it has encoding number {other}, which cannot be read")));
            }
        })
    }

    /// How much of the page comes before what is compressed.
    fn plain_bytes(&self) -> io::Result<usize> {
        Ok(if self.kind == Kind::DataV2 { self.detail(5)? as usize + self.detail(6)? as usize } else { 0 })
    }

    fn page(&self, buf: Bytes) -> io::Result<Page> {
        let num_values = self.values()?;
        Ok(match self.kind {
            Kind::Index => unreachable!("such pages are passed over"),
            Kind::Dictionary => {
                Page::DictionaryPage { buf, num_values, encoding: self.encoding(2)?, is_sorted: false }
            }
            Kind::Data => Page::DataPage {
                buf,
                num_values,
                encoding: self.encoding(2)?,
                def_level_encoding: self.encoding(3)?,
                rep_level_encoding: self.encoding(4)?,
                statistics: None,
            },
            Kind::DataV2 => Page::DataPageV2 {
                buf,
                num_values,
                num_nulls: self.detail(2)?,
                num_rows: self.detail(3)?,
                encoding: self.encoding(4)?,
                def_levels_byte_len: self.detail(5)?,
                rep_levels_byte_len: self.detail(6)?,
                is_compressed: self.is_compressed,
                statistics: None,
            },
        })
    }
}

impl Pages {
    pub fn new(object: Arc<Object>, chunk: &Chunk, column: &ColumnDescriptor) -> io::Result<Self> {
        let (codec, rest, decoded) = (Codec::of(chunk.codec)?, chunk.bytes.clone(), Decoded::new(column));
        let mut pages = Self { object, codec, rest, held: Bytes::new(), next: None, decoded };
        if pages.left() <= WHOLE_CHUNK_BYTES {
            pages.hold(pages.left())?;
        }
        Ok(pages)
    }

    fn left(&self) -> u64 {
        self.rest.end - self.rest.start
    }

    /// Makes `held` at least this long.
    fn hold(&mut self, length: u64) -> io::Result<()> {
        if length > self.held.len() as u64 {
            let _memory = Reservation::of(length as usize).map_err(too_large)?;
            let bytes = self.object.read(self.rest.start..self.rest.start + length)?;
            self.held = Bytes::from_owner(Charged { bytes, _memory });
        }
        Ok(())
    }

    fn pass(&mut self, length: u64) {
        self.rest.start += length;
        self.held = self.held.slice(self.held.len().min(length as usize)..);
    }

    fn read_header(&mut self) -> io::Result<Header> {
        loop {
            let (mut input, held) = (Input(&self.held), self.held.len() as u64);
            match Header::read(&mut input) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof && held < self.left() => {
                    self.hold((2 * held).max(HEADER_BYTES).min(self.left()))?;
                }
                outcome => {
                    self.pass(held - input.0.len() as u64);
                    return outcome.and_then(|header| {
                        (u64::from(header.packed_bytes) <= self.left()).then_some(header).ok_or_else(corrupt)
                    });
                }
            }
        }
    }

    fn peek(&mut self) -> io::Result<Option<Header>> {
        while self.next.is_none() && self.left() > 0 {
            stepwise_tensor::cancel::check();
            let header = self.read_header()?;
            if header.kind == Kind::Index || header.kind != Kind::Dictionary && header.values()? == 0 {
                self.pass(header.packed_bytes.into());
            } else {
                self.next = Some(header);
            }
        }
        Ok(self.next)
    }

    fn take(&mut self) -> io::Result<Option<Header>> {
        self.peek()?;
        Ok(self.next.take())
    }

    fn read_page(&mut self) -> io::Result<Option<Page>> {
        let Some(header) = self.take()? else { return Ok(None) };
        self.hold(header.packed_bytes.into())?;
        let packed = self.held.slice(..header.packed_bytes as usize);
        self.pass(header.packed_bytes.into());
        if header.checksum.is_some_and(|checksum| checksum as u32 != crc32fast::hash(&packed)) {
            return Err(Error::other("one of its pages does not match its checksum"));
        }
        let bytes = match self.codec.filter(|_| header.is_compressed) {
            Some(codec) => decompress(codec, &header, &packed)?,
            None => packed,
        };
        let mut page = header.page(bytes)?;
        if let Some(plain) = self.decoded.differences_in(&page)?.map(|values| unpack(&page, values))
            && let Page::DataPage { buf, encoding, .. } | Page::DataPageV2 { buf, encoding, .. } = &mut page
        {
            (*buf, *encoding) = (plain?, Encoding::PLAIN);
        }
        self.decoded.reserve_for(&page)?;
        Ok(Some(page))
    }

    fn describe_next(&mut self) -> io::Result<Option<PageMetadata>> {
        let Some(header) = self.peek()? else { return Ok(None) };
        let is_dict = header.kind == Kind::Dictionary;
        let num_rows = (header.kind == Kind::DataV2).then(|| header.detail(3)).transpose()?;
        let num_levels = (!is_dict).then_some(header.values()? as usize);
        Ok(Some(PageMetadata { num_rows: num_rows.map(|rows| rows as usize), num_levels, is_dict }))
    }
}

fn decompress(codec: Codec, header: &Header, packed: &[u8]) -> io::Result<Bytes> {
    let _memory = Reservation::of(header.bytes as usize).map_err(too_large)?;
    let (mut bytes, plain_bytes) = (vec![0; header.bytes as usize], header.plain_bytes()?);
    let (levels, values) = bytes.split_at_mut_checked(plain_bytes).ok_or_else(corrupt)?;
    let (plain, packed) = packed.split_at_checked(plain_bytes).ok_or_else(corrupt)?;
    levels.copy_from_slice(plain);
    // A page of nulls may have nothing to decompress.
    if !values.is_empty() {
        codec.decompress(packed, values)?;
    }
    Ok(Bytes::from_owner(Charged { bytes, _memory }))
}

/// The page's levels, and then its values written out.
fn unpack(page: &Page, values: &[u8]) -> io::Result<Bytes> {
    let (levels, mut input) = (&page.buffer()[..page.buffer().len() - values.len()], Input(values));
    let differences = Differences::begin(&mut input, page.num_values() as usize)?;
    let length = levels.len() + differences.count * size_of::<i32>();
    let _memory = Reservation::of(length).map_err(too_large)?;
    let mut bytes = Vec::with_capacity(length);
    bytes.extend(levels);
    differences.for_each(&mut input, |value| bytes.extend(value.to_le_bytes()))?;
    Ok(Bytes::from_owner(Charged { bytes, _memory }))
}

fn external(error: Error) -> ParquetError {
    ParquetError::External(Box::new(error))
}

impl PageReader for Pages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.read_page().map_err(external)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.describe_next().map_err(external)
    }

    fn skip_next_page(&mut self) -> Result<()> {
        let header = self.take().map_err(external)?;
        self.pass(header.map_or(0, |header| header.packed_bytes.into()));
        Ok(())
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
