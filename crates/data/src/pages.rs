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

use crate::ahead::charged;
use crate::codec::Codec;
use crate::decoded::{Decoded, Rows, too_large};
use crate::differences::Differences;
use crate::footer::Chunk;
use crate::object::Object;
use crate::page_map::{HEADER_BYTES, PageMap, Passed, Start};
use crate::thrift::{Input, Wire, corrupt};

/// The pages of one chunk, less those that have no values. Such pages are legal, and pyarrow writes them. The decoder would take
/// the first for the end of the column.
pub(crate) struct Pages {
    span: Span,
    codec: Option<Codec>,
    /// The next page's header, if `span` begins after it, and where that page begins.
    next: Option<(Header, u64)>,
    /// What begins with the dictionary, until a page needs that. Writers give theirs up once it is large.
    dictionary: Option<Span>,
    decoded: Decoded,
    has_lists: bool,
    /// The map that is told of each page, and how many rows begin before the next.
    map: Option<(Arc<PageMap>, u64)>,
}

/// A part of a file that is still to come.
#[derive(Clone)]
struct Span {
    object: Arc<Object>,
    rest: Range<u64>,
    /// As much of the start of that as is in hand.
    held: Bytes,
    /// Whether it may use only what has been fetched ahead. The error is otherwise `WouldBlock`.
    is_hasty: bool,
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

impl Span {
    fn left(&self) -> u64 {
        self.rest.end - self.rest.start
    }

    /// Makes `held` at least this long.
    fn hold(&mut self, length: u64) -> io::Result<()> {
        let wanted = self.rest.start..self.rest.start + length;
        self.held = match self.object.held(wanted.clone()) {
            _ if length <= self.held.len() as u64 => return Ok(()),
            Some(held) => held,
            None if self.is_hasty => return Err(ErrorKind::WouldBlock.into()),
            None => {
                let memory = Reservation::of(length as usize).map_err(too_large)?;
                charged(self.object.read(wanted)?, memory)
            }
        };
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

    /// The page whose header has just been read.
    fn read_body(&mut self, header: &Header, codec: Option<Codec>) -> io::Result<Page> {
        self.hold(header.packed_bytes.into())?;
        let packed = self.held.slice(..header.packed_bytes as usize);
        self.pass(header.packed_bytes.into());
        if header.checksum.is_some_and(|checksum| checksum as u32 != crc32fast::hash(&packed)) {
            return Err(Error::other("one of its pages does not match its checksum"));
        }
        header.page(match codec.filter(|_| header.is_compressed) {
            Some(codec) => decompress(codec, header, &packed)?,
            None => packed,
        })
    }
}

impl Pages {
    /// All of a chunk's pages.
    pub fn new(object: Arc<Object>, chunk: &Chunk, column: &ColumnDescriptor) -> io::Result<Self> {
        let mut span = Span { object, rest: chunk.bytes.clone(), held: Bytes::new(), is_hasty: false };
        if chunk.is_small() {
            span.hold(span.left())?;
        }
        let (codec, decoded) = (Codec::of(chunk.codec)?, Decoded::new(column));
        let has_lists = column.max_rep_level() > 0;
        Ok(Self { span, codec, next: None, dictionary: None, decoded, has_lists, map: None })
    }

    /// Only those from a place in the chunk's map on. The map learns where they are.
    pub fn starting_at(mut self, map: &Arc<PageMap>, start: &Start) -> Self {
        self.dictionary = start.dictionary.clone().map(|rest| Span { rest, ..self.span.clone() });
        self.span.pass(start.offset - self.span.rest.start);
        self.map = Some((map.clone(), start.rows_before));
        self
    }

    /// Shows the map all the pages that have been fetched ahead. It decompresses only those whose headers do not count their rows.
    pub fn scan(mut self) -> io::Result<()> {
        self.span.is_hasty = true;
        while let Some((map, _)) = self.map.clone()
            && let Some(header) = self.peek()?
        {
            map.note_reach(self.span.rest.start + u64::from(header.packed_bytes));
            if self.rows_in(&header)?.is_some() { self.skip_page()? } else { drop(self.read_page()?) }
        }
        Ok(())
    }

    fn peek(&mut self) -> io::Result<Option<Header>> {
        while self.next.is_none() && self.span.left() > 0 {
            stepwise_tensor::cancel::check();
            let before = self.span.clone();
            let header = self.span.read_header()?;
            if matches!(header.kind, Kind::Data | Kind::DataV2) && header.values()? > 0 {
                self.next = Some((header, before.rest.start));
                continue;
            }
            self.span.pass(header.packed_bytes.into());
            if header.kind == Kind::Dictionary {
                self.dictionary = Some(before);
            }
        }
        Ok(self.next.map(|(header, _)| header))
    }

    /// The rows of a data page, if its header says.
    fn rows_in(&self, header: &Header) -> io::Result<Option<Rows>> {
        let begun = match header.kind {
            Kind::DataV2 => header.detail(3)?,
            _ if self.has_lists => return Ok(None),
            _ => header.values()?,
        };
        Ok(Some(Rows { begun: begun.into(), begins_with_row: true }))
    }

    /// Tells the map of the page that has just been passed. It learns no more after one whose rows are in doubt.
    fn note(&mut self, (header, offset): (Header, u64), counted: Option<Rows>) -> io::Result<()> {
        let said = self.rows_in(&header)?;
        let Some(((map, rows_before), rows)) = self.map.take().zip(said.or(counted)) else { return Ok(()) };
        let encoding = header.encoding(if header.kind == Kind::Data { 2 } else { 4 });
        let page = Passed {
            bytes: offset..self.span.rest.start,
            rows_before,
            rows,
            ends_with_row: said.is_some(),
            is_plain: !matches!(encoding, Ok(Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY)),
        };
        map.note(&page)?;
        self.map = Some((map, rows_before + rows.begun));
        Ok(())
    }

    fn skip_page(&mut self) -> io::Result<()> {
        self.peek()?;
        let Some(next) = self.next.take() else { return Ok(()) };
        self.span.pass(next.0.packed_bytes.into());
        self.note(next, None)
    }

    fn read_page(&mut self) -> io::Result<Option<Page>> {
        self.peek()?;
        let Some(next) = self.next.take() else { return Ok(None) };
        let mut page = self.span.read_body(&next.0, self.codec)?;
        if let Some(plain) = self.decoded.differences_in(&page)?.map(|values| unpack(&page, values))
            && let Page::DataPage { buf, encoding, .. } | Page::DataPageV2 { buf, encoding, .. } = &mut page
        {
            (*buf, *encoding) = (plain?, Encoding::PLAIN);
        }
        let rows = self.decoded.reserve_for(&page)?;
        self.note(next, rows).map(|()| Some(page))
    }

    fn read_dictionary(&mut self) -> io::Result<Option<Page>> {
        let Some(mut span) = self.dictionary.take() else { return Ok(None) };
        let header = span.read_header()?;
        (header.kind == Kind::Dictionary).then_some(()).ok_or_else(corrupt)?;
        let page = span.read_body(&header, self.codec)?;
        self.decoded.reserve_for(&page).map(|_| Some(page))
    }

    fn describe_next(&mut self) -> io::Result<Option<PageMetadata>> {
        let Some(header) = self.peek()? else { return Ok(None) };
        let num_rows = self.rows_in(&header)?.map(|rows| rows.begun as usize);
        Ok(Some(PageMetadata { num_rows, num_levels: Some(header.values()? as usize), is_dict: false }))
    }
}

fn decompress(codec: Codec, header: &Header, packed: &[u8]) -> io::Result<Bytes> {
    let memory = Reservation::of(header.bytes as usize).map_err(too_large)?;
    let (mut bytes, plain_bytes) = (vec![0; header.bytes as usize], header.plain_bytes()?);
    let (levels, values) = bytes.split_at_mut_checked(plain_bytes).ok_or_else(corrupt)?;
    let (plain, packed) = packed.split_at_checked(plain_bytes).ok_or_else(corrupt)?;
    levels.copy_from_slice(plain);
    // A page of nulls may have nothing to decompress.
    if !values.is_empty() {
        codec.decompress(packed, values)?;
    }
    Ok(charged(bytes, memory))
}

/// The page's levels, and then its values written out.
fn unpack(page: &Page, values: &[u8]) -> io::Result<Bytes> {
    let (levels, mut input) = (&page.buffer()[..page.buffer().len() - values.len()], Input(values));
    let differences = Differences::begin(&mut input, page.num_values() as usize)?;
    let length = levels.len() + differences.count * size_of::<i32>();
    let memory = Reservation::of(length).map_err(too_large)?;
    let mut bytes = Vec::with_capacity(length);
    bytes.extend(levels);
    differences.for_each(&mut input, |value| bytes.extend(value.to_le_bytes()))?;
    Ok(charged(bytes, memory))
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
        self.skip_page().map_err(external)
    }

    fn take_deferred_dictionary(&mut self) -> Result<Option<Page>> {
        self.read_dictionary().map_err(external)
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
