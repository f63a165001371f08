//! Reads some rows of some files. A *piece* is what they take from one column of one row group.
//!
//! Pieces are decoded one at a time, in the order of the file. If they are in a bucket, each round trip first fetches the bytes of as
//! many as there is room for.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parquet::column::reader::get_column_reader;
use stepwise_graph::ops::Column;

use crate::Result;
use crate::ahead::Round;
use crate::column::{Values, check_cell};
use crate::file::{ChunkId, ParquetFile, guarded};
use crate::page_map::PageMap;
use crate::pages::Pages;
use crate::source::{Catalog, Source};

/// The most pieces of a window that are listed at once. Each is one column of one row group.
const PIECES_AT_ONCE: usize = 8192;
/// A longer offset index of a Parquet column is not used. This is enough for some 50,000 pages.
const MOST_INDEX_BYTES: u32 = 1 << 20;

struct Piece<'a> {
    file: &'a ParquetFile,
    /// Its place among those that are wanted.
    column: usize,
    /// Its rows in the file.
    rows: Range<u64>,
    from: Origin,
}

enum Origin {
    /// A chunk, and the file's row at which that begins.
    Chunk(ChunkId, u64),
    /// Every row has what a folder's name says, or is null.
    Constant(Option<String>),
}

/// Appends these rows of these files to each column's values.
pub(crate) fn read(
    files: &[(&ParquetFile, Range<u64>)],
    columns: &[Column],
    values: &mut [Values],
) -> Result<()> {
    let listed = files.iter().map(|(file, rows)| pieces_of(file, rows.clone(), columns));
    let (mut unlisted, mut due) =
        (listed.collect::<Result<Vec<_>>>()?.into_iter().flatten(), VecDeque::new());
    let release = || files.iter().fold(false, |any, (file, _)| file.object.release() | any);
    loop {
        let known = due.len();
        due.extend(unlisted.by_ref().take(PIECES_AT_ONCE - known));
        if due.is_empty() {
            return Ok(());
        }
        make_maps(due.range(known..))?;
        for _ in 0..fetch_for(&due)? {
            let piece = due.pop_front().expect("it was counted");
            let (column, values) = (&columns[piece.column], &mut values[piece.column]);
            let before = values.len();
            let Err(error) = piece.decode(column, values, piece.map()) else { continue };
            // Rule: neither a wrong index nor the memory that was taken to fetch ahead fails a read.
            if piece.file.object.outage.get().is_some() || !(release() | piece.forget_map()) {
                return Err(piece.file.blame(column, &error));
            }
            values.truncate(before);
            piece.decode(column, values, None).map_err(|error| piece.file.blame(column, &error))?;
            break;
        }
        release();
    }
}

fn pieces_of<'a>(
    file: &'a ParquetFile,
    rows: Range<u64>,
    columns: &[Column],
) -> Result<impl Iterator<Item = Piece<'a>> + use<'a>> {
    let schema = &file.footer.schema;
    let (catalog, mut constants, mut leaves) =
        (Catalog::new(schema, &file.object.place), Vec::new(), Vec::new());
    for (at, column) in columns.iter().enumerate() {
        let suits = |leaf| check_cell(column, schema.column(leaf).max_rep_level()).is_ok();
        let constant = |text| Piece { file, column: at, rows: rows.clone(), from: Origin::Constant(text) };
        match guarded(|| catalog.find(&column.name)).map_err(|error| file.blame(column, &error))? {
            Source::Leaf(leaf) if suits(leaf) || !file.is_blank(leaf) => leaves.push((leaf, at)),
            Source::Partition(text) => constants.push(constant(text)),
            Source::Leaf(_) | Source::Nulls | Source::Absent => constants.push(constant(None)),
        }
    }
    leaves.sort_unstable();
    let of_group = move |(group, held): (usize, Range<u64>)| {
        let wanted = rows.start.max(held.start)..rows.end.min(held.end);
        let piece = |&(leaf, column): &_| {
            let from = Origin::Chunk(ChunkId { group, leaf }, held.start);
            Piece { file, column, rows: wanted.clone(), from }
        };
        if wanted.is_empty() { Vec::new() } else { leaves.iter().map(piece).collect() }
    };
    Ok(constants.into_iter().chain(file.rows_of_groups().enumerate().flat_map(of_group)))
}

/// Gives each large chunk a map, from its offset index if it has one.
fn make_maps<'a>(pieces: impl Iterator<Item = &'a Piece<'a>>) -> Result<()> {
    let lacks_map = |piece: &'a Piece| {
        let (id, _) = piece.chunk()?;
        (!piece.file.chunk(id).is_small() && piece.map().is_none()).then_some((piece.file, id))
    };
    let index_of = |file: &ParquetFile, id| {
        let (start, length) = file.chunk(id).index;
        start..start + if length <= MOST_INDEX_BYTES { length.into() } else { 0 }
    };
    let (lacking, mut round) = (Vec::from_iter(pieces.filter_map(lacks_map)), Round::default());
    lacking.iter().for_each(|&(file, id)| _ = round.add(&file.object, [index_of(file, id)]));
    round.fetch()?;
    for (file, id) in lacking {
        let index = file.object.read(index_of(file, id)).unwrap_or_default();
        file.check_outage()?;
        file.set_map(id, &index);
    }
    Ok(())
}

/// Makes one round trip for the first of these pieces, and says how many can be decoded now. It may only have found more of their pages.
fn fetch_for(due: &VecDeque<Piece>) -> Result<usize> {
    if !due[0].file.object.is_remote() {
        return Ok(due.len());
    }
    let (mut round, extent) = (Round::default(), || due[0].map().map(|map| map.extent()));
    let (count, before) =
        (due.iter().take_while(|it| round.add(&it.file.object, it.wanted())).count(), extent());
    round.fetch()?;
    // Whatever stops a scan, the piece's decoding will meet it again.
    due.range(..count).for_each(|piece| _ = guarded(|| piece.scan()));
    let ready = due.range(..count).take_while(|piece| piece.is_in_hand()).count();
    // If there is no room to fetch ahead, or no way on, the first makes its own requests.
    Ok(if extent() == before { ready.max(1) } else { ready })
}

impl Piece<'_> {
    /// Its chunk, and its rows in that.
    fn chunk(&self) -> Option<(ChunkId, Range<u64>)> {
        let Origin::Chunk(id, first) = self.from else { return None };
        Some((id, self.rows.start - first..self.rows.end - first))
    }

    fn map(&self) -> Option<Arc<PageMap>> {
        self.file.map(self.chunk()?.0)
    }

    /// Has its chunk's pages found afresh, with no index. False if it has no map.
    fn forget_map(&self) -> bool {
        let mapped = self.chunk().filter(|_| self.map().is_some());
        mapped.inspect(|(id, _)| self.file.set_map(*id, &[])).is_some()
    }

    fn wanted(&self) -> [Range<u64>; 2] {
        let Some((id, rows)) = self.chunk() else { return [0..0, 0..0] };
        self.map().map_or_else(|| [0..0, self.file.chunk(id).bytes.clone()], |map| map.wanted(&rows))
    }

    fn is_in_hand(&self) -> bool {
        self.map().zip(self.chunk()).is_none_or(|(map, (_, rows))| map.has(&rows))
            && self.wanted().into_iter().all(|range| self.file.object.held(range).is_some())
    }

    fn pages(&self, id: ChunkId) -> io::Result<Pages> {
        Pages::new(self.file.object.clone(), self.file.chunk(id), &self.file.footer.schema.column(id.leaf))
    }

    fn scan(&self) -> io::Result<()> {
        let unplaced = self.map().zip(self.chunk()).filter(|(map, (_, rows))| !map.has(rows));
        let Some((map, (id, rows))) = unplaced else { return Ok(()) };
        self.pages(id)?.starting_at(&map, &map.start(rows.end)).scan()
    }

    fn decode(&self, column: &Column, values: &mut Values, map: Option<Arc<PageMap>>) -> io::Result<()> {
        guarded(|| {
            let (id, first) = match &self.from {
                Origin::Chunk(id, first) => (*id, self.rows.start - first),
                Origin::Constant(text) => return values.repeat(column, text.as_deref(), self.rows.clone()),
            };
            let (descriptor, start) =
                (self.file.footer.schema.column(id.leaf), map.map(|it| (it.start(first), it)));
            let open = || {
                let pages =
                    start.iter().fold(self.pages(id)?, |pages, (start, map)| pages.starting_at(map, start));
                Ok(get_column_reader(descriptor.clone(), Box::new(pages)))
            };
            let skipped = start.as_ref().map_or(first as usize, |(start, _)| start.skipped);
            values.decode(column, &descriptor, &open, skipped, self.rows.clone())
        })
    }
}
