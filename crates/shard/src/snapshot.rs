//! A pinned version, as its difference from the oldest unfolded one.
//!
//! A save holds its pin while a good part of the shard changes, so this is built for that: a step pays one bit's
//! test for a row that is kept already, and what the save has passed can be freed a block at a time. A save that waits for its store
//! may hold its pin until every row has changed, so the old values can go on a [shelf](Shelf).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Watermark;
use stepwise_protocol::{Ticket, Version};
use stepwise_tensor::{Result, Tensor, prefetch, prefetch_end};

use super::bitmap::Bitmap;
use super::growth::Growth;
use super::layer::{Shelf, Volume};
use super::past::Overwritten;
use super::value::Value;
use super::wanted::{Wanted, copy_row};

/// A snapshot keeps its old values in blocks, each for about this many consecutive rows of those that the shard has in memory.
const BLOCK_ROWS: usize = 1024;
/// A block spans at most this many ids, however few of them are there.
const MOST_BLOCK_IDS: usize = 1 << 16;
/// Old values go in chunks of about this size, so that none is ever moved and little room is left unused.
const CHUNK_BYTES: usize = 2048;
/// The most rows in one chunk of old values, however narrow they are.
const MOST_CHUNK_ROWS: usize = 16;
/// What a chunk takes beside its values, in its block's list and in the allocator.
const CHUNK_OVERHEAD_BYTES: usize = 40;
/// As many as one slice of a save is likely to span.
const FETCHED_BLOCKS: usize = 4;
/// Fewer bytes of old values than this are not shelved by themselves.
const LEAST_SHELVED_BYTES: usize = 256 << 10;

/// It keeps each row at most once, so a long save costs memory for the rows changed and not for the steps run.
pub(super) struct Snapshot {
    pub(super) version: Version,
    /// The tickets as of which the shard was at this version.
    pub(super) tickets: Range<Ticket>,
    /// The rows before this one have been forgotten.
    pub(super) first_row: usize,
    pub(super) whole: Option<Tensor>,
    /// What the large updates that it has taken over had replaced, oldest first. These lie over `whole`, and the older over the newer.
    shelves: Vec<Arc<Shelf>>,
    /// The values that its blocks have moved to disk, and the block that is to go next.
    moved: Option<Box<(Shelf, usize)>>,
    /// Its whole version, while that is on its way to disk.
    pub(super) shelving: Option<Box<Shelf>>,
    /// These rows lie over all of those. A block is made when it first keeps a row.
    blocks: Vec<Option<Box<Block>>>,
    made_blocks: usize,
    /// How many chunks they have in memory.
    held_chunks: usize,
    layout: Layout,
    kept_rows: usize,
    /// How many of those have been moved.
    moved_rows: usize,
    /// How many it had kept of the rows that it has forgotten.
    forgotten_rows: usize,
    growth: Growth,
    /// Whether nothing pins it, and it is kept only so that a rollback can go back to it.
    pub(super) is_optional: bool,
    /// Whether a write has lacked room for the copies that it would take.
    pub(super) hinders_writes: bool,
}

#[derive(Clone, Copy)]
struct Layout {
    width: usize,
    /// A chunk holds two to this power of rows.
    chunk_bits: u32,
    /// A block spans two to this power of ids.
    block_bits: u32,
}

/// The old values of some of [`BLOCK_ROWS`] consecutive rows. What a step touches beside the bits is in the one line after them.
#[derive(Default)]
#[repr(C, align(64))]
struct Block {
    /// A bit for each of its rows. In a block that spans more than it has bits, several share one.
    is_kept: [u64; BLOCK_ROWS / 64],
    /// Counted from the block's first, in the order of their values.
    rows: Vec<u16>,
    last_chunk: Vec<u8>,
    /// How many of the first values have been moved to disk. The full chunks follow them, and then the last.
    moved: usize,
    full_chunks: Vec<Vec<u8>>,
    /// Where on their shelf those are.
    runs: Vec<Range<usize>>,
}

impl Snapshot {
    pub(super) fn new(version: Version, next: Version, value: &Value) -> Self {
        let in_memory = if value.stays_layered() { value.memory_bytes() } else { value.size() };
        let (width, ids_a_row) = (value.row_bytes(), value.size() / in_memory.max(1));
        let block_bits = ids_a_row.saturating_mul(BLOCK_ROWS).clamp(BLOCK_ROWS, MOST_BLOCK_IDS).ilog2();
        let chunk_bits = (CHUNK_BYTES / width.max(1)).clamp(1, MOST_CHUNK_ROWS).ilog2();
        let (tickets, layout) = (version.ticket..next.ticket, Layout { width, chunk_bits, block_bits });
        Self {
            version,
            tickets,
            first_row: 0,
            whole: None,
            blocks: Vec::new(),
            made_blocks: 0,
            held_chunks: 0,
            layout,
            kept_rows: 0,
            moved_rows: 0,
            forgotten_rows: 0,
            growth: Growth::default(),
            is_optional: false,
            hinders_writes: false,
            shelves: Vec::new(),
            moved: None,
            shelving: None,
        }
    }

    pub(super) fn is_pinned(&self, watermark: &Watermark) -> bool {
        watermark.pins.iter().chain(&watermark.saving).any(|pin| self.tickets.contains(pin))
    }

    /// Rule: a save uses a version up only if nothing else has it pinned, or ever will.
    pub(super) fn is_only_for_saving(&self, watermark: &Watermark) -> bool {
        watermark.has_passed(self.tickets.end) && !watermark.pins.iter().any(|pin| self.tickets.contains(pin))
    }

    /// Whether it is complete, and holds no more than `limit` bytes of old rows, nor soon will.
    pub(super) fn fits_in(&self, limit: usize) -> bool {
        let is_complete = self.first_row == 0 && self.whole.is_none() && !self.has_shelves();
        is_complete && self.kept_rows * self.layout.width <= limit && !self.growth.is_too_fast()
    }

    /// See [`Growth::watch`].
    pub(super) fn watch_growth(&mut self, limit: usize, now: impl FnOnce() -> Duration) {
        self.growth.watch(self.bytes_ever_kept(), limit, now);
    }

    /// The memory of the rows that it keeps, apart from `whole`.
    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.blocks[..])
            + self.made_blocks * size_of::<Block>()
            + self.chunk_bytes()
            + self.kept_rows * size_of::<u16>()
            + self.all_shelves().map(Shelf::memory_bytes).sum::<usize>()
    }

    /// What [`Self::shelve_rows`] could free.
    pub(super) fn chunk_bytes(&self) -> usize {
        self.held_chunks * self.layout.chunk_memory()
    }

    /// The memory that it takes in all.
    pub(super) fn memory_bytes(&self) -> usize {
        self.bytes() + self.whole.as_ref().map_or(0, |it| it.bytes().len())
    }

    fn all_shelves(&self) -> impl Iterator<Item = &Shelf> {
        self.shelves.iter().map(|it| &**it).chain(self.moved.iter().map(|it| &it.0))
    }

    pub(super) fn has_shelves(&self) -> bool {
        self.moved.is_some() || !self.shelves.is_empty()
    }

    /// Whether it has every row, and so keeps nothing of later writes.
    pub(super) fn is_whole(&self) -> bool {
        self.whole.is_some() || self.shelves.last().is_some_and(|it| it.is_complete())
    }

    /// A sparse shard's version, unless that is still the unfolded one.
    pub(super) fn packing(&self) -> Option<Result<Tensor>> {
        self.whole.clone().map(Ok).or_else(|| self.shelves.first().map(|it| it.to_tensor()))
    }

    pub(super) fn disk_bytes(&self) -> usize {
        self.all_shelves().map(Shelf::disk_bytes).sum()
    }

    /// Keeps nothing but this shelf, which has its whole version. Gives the size of the rows that it has let go of.
    pub(super) fn replace_by(&mut self, shelf: Shelf) -> usize {
        let released_bytes = self.bytes_ever_kept();
        (self.shelves, self.moved) = (vec![Arc::new(shelf)], None);
        (self.whole, self.blocks, self.hinders_writes) = (None, Vec::new(), false);
        (self.made_blocks, self.held_chunks, self.kept_rows, self.moved_rows, self.forgotten_rows) =
            Default::default();
        released_bytes
    }

    /// The size of all the rows that it has ever kept. Its blocks' chunks share pages, so few of those are free before it has ended.
    pub(super) fn bytes_ever_kept(&self) -> usize {
        (self.kept_rows + self.forgotten_rows) * self.layout.width
    }

    /// The most that [`Self::bytes`] can grow by, if so many of the shard's rows are overwritten.
    pub(super) fn most_growth(&self, written: usize, shard_rows: usize) -> usize {
        if self.is_whole() {
            return 0;
        }
        let (rows, all_blocks) =
            (written.min(shard_rows - self.kept_rows), shard_rows.div_ceil(1 << self.layout.block_bits));
        let blocks = rows.min(all_blocks - self.made_blocks);
        let chunks = rows.min(blocks + rows.div_ceil(1 << self.layout.chunk_bits));
        (all_blocks - self.blocks.len()) * size_of::<Box<Block>>()
            + blocks * size_of::<Block>()
            + chunks * self.layout.chunk_memory()
            + rows * size_of::<u16>()
    }

    /// Whether [`Self::shelve_rows`] would be worth it.
    pub(super) fn has_rows_to_shelve(&self) -> bool {
        (self.kept_rows - self.moved_rows) * self.layout.width >= LEAST_SHELVED_BYTES
    }

    /// Moves about so many bytes of its blocks' values to disk. They take turns, so that each has had time to fill.
    pub(super) fn shelve_rows(&mut self, volume: &Volume, like: &Value, bytes: usize) -> Result<()> {
        let (width, count) = (self.layout.width, self.blocks.len());
        let (hand, mut rows, mut chosen) = (self.moved.as_ref().map_or(0, |it| it.1), 0, Vec::new());
        for at in (hand..hand + count).map(|at| at % count) {
            if let Some(block) =
                self.blocks[at].as_ref().filter(|it| it.rows.len() > it.moved && rows * width < bytes)
            {
                rows += block.rows.len() - block.moved;
                chosen.push(at);
            }
        }
        let is_first = self.moved.is_none();
        let new = || Box::new((Shelf::for_any(volume, like.dtype(), like.shape()), 0));
        let (shelf, hand) = &mut **self.moved.get_or_insert_with(new);
        if let Err(error) = shelf.flush().and_then(|()| shelf.reserve(rows)) {
            self.moved.take_if(|_| is_first);
            return Err(error);
        }
        Probe::PinnedRowsSpilled.hit();
        let (mut values, mut end) = (Vec::with_capacity(rows * width), shelf.next_row().unwrap_or(0));
        for at in chosen {
            let block = self.blocks[at].as_mut().expect("it has rows");
            let run = end..end + block.rows.len() - block.moved;
            self.held_chunks -= block.held_chunks();
            let chunks = std::mem::take(&mut block.full_chunks).into_iter();
            chunks.chain([std::mem::take(&mut block.last_chunk)]).for_each(|chunk| values.extend(chunk));
            (block.moved, end, *hand) = (block.rows.len(), run.end, at + 1);
            block.runs.push(run);
        }
        self.moved_rows += rows;
        shelf.extend(rows, &values).and_then(|()| shelf.flush())
    }

    pub(super) fn forget_before(&mut self, row: usize) {
        let bits = self.layout.block_bits;
        let passed = self.blocks.iter_mut().take(row >> bits).skip(self.first_row >> bits);
        for block in passed.filter_map(Option::take) {
            self.kept_rows -= block.rows.len();
            self.moved_rows -= block.moved;
            self.forgotten_rows += block.rows.len();
            self.made_blocks -= 1;
            self.held_chunks -= block.held_chunks();
        }
        self.first_row = self.first_row.max(row);
    }

    /// Whether it would want a row that its blocks lack.
    #[inline]
    fn wants(&self, row: usize) -> bool {
        row >= self.first_row && !self.shelves.iter().any(|shelf| shelf.has(row))
    }

    /// Takes what it still lacks from a write that is being folded.
    pub(super) fn keep(&mut self, overwritten: &Overwritten) {
        match overwritten {
            _ if self.is_whole() => {}
            Overwritten::Whole(old) => self.whole = Some(old.clone()),
            Overwritten::Shelved { shelf, .. } => self.shelves.push(shelf.clone()),
            Overwritten::Rows { rows, bytes, .. } if 1 << self.layout.block_bits > BLOCK_ROWS => {
                self.keep_far_rows(rows, bytes)
            }
            Overwritten::Rows { rows, bytes, .. } => self.keep_rows(rows, bytes),
        }
    }

    /// As [`Self::keep_rows`], where a block's bits only tell that some rows are not kept.
    fn keep_far_rows(&mut self, rows: &[usize], bytes: &[u8]) {
        let layout @ Layout { width, block_bits, .. } = self.layout;
        let blocks = rows.iter().max().map_or(0, |last| (last >> block_bits) + 1).max(self.blocks.len());
        self.blocks.resize_with(blocks, || None);
        for (&row, old) in rows.iter().zip(bytes.chunks_exact(width)) {
            if !self.wants(row) {
                continue;
            }
            let block = self.blocks[row >> block_bits].get_or_insert_with(|| {
                self.made_blocks += 1;
                Box::default()
            });
            let (word, bit, own) =
                (&mut block.is_kept[row % BLOCK_ROWS / 64], 1 << (row % 64), row % (1 << block_bits));
            if *word & bit == 0 || !block.rows.contains(&(own as u16)) {
                *word |= bit;
                self.kept_rows += 1;
                self.held_chunks += usize::from(block.needs_chunk(layout));
                block.keep(own, old, layout);
            }
        }
    }

    /// All that it touches is cold. So it first picks the rows out, and then has many misses in flight at once.
    fn keep_rows(&mut self, rows: &[usize], bytes: &[u8]) {
        const AHEAD: usize = 12;
        let (positions, layout) = (self.claim(rows), self.layout);
        self.kept_rows += positions.len();
        let old = |position: usize| &bytes[position * layout.width..][..layout.width];
        for (turn, &position) in positions.iter().enumerate() {
            if let Some(&coming) = positions.get(turn + AHEAD) {
                prefetch(old(coming));
                self.blocks[rows[coming] / BLOCK_ROWS].iter().for_each(|block| block.prefetch_room());
            }
            let row = rows[position];
            let block = self.blocks[row / BLOCK_ROWS].as_mut().expect("claiming a row makes its block");
            self.held_chunks += usize::from(block.needs_chunk(layout));
            block.keep(row % BLOCK_ROWS, old(position), layout);
        }
    }

    /// Marks `rows` as kept, and gives the positions of those that were wanted and not yet kept.
    fn claim(&mut self, rows: &[usize]) -> Vec<usize> {
        let blocks = rows.iter().max().map_or(0, |last| last / BLOCK_ROWS + 1).max(self.blocks.len());
        self.blocks.resize_with(blocks, || None);
        for &row in rows {
            if let Some(block) = &self.blocks[row / BLOCK_ROWS] {
                prefetch_end(&block.is_kept[..row % BLOCK_ROWS / 64], 1);
                prefetch_end(&block.is_kept, 1);
            }
        }
        let (mut positions, mut count) = (vec![0; rows.len()], 0);
        for (position, &row) in rows.iter().enumerate() {
            if !self.wants(row) {
                continue;
            }
            let block = self.blocks[row / BLOCK_ROWS].get_or_insert_with(|| {
                self.made_blocks += 1;
                Box::default()
            });
            // With no branch on the bit, since none could be predicted.
            let (word, bit) = (&mut block.is_kept[row % BLOCK_ROWS / 64], 1 << (row % 64));
            positions[count] = position;
            count += usize::from(bit & !*word != 0);
            *word |= bit;
        }
        positions.truncate(count);
        positions
    }

    /// As [`Self::put_back_in`], for rows in any order.
    pub(super) fn put_back_rows(&self, rows: &[usize], out: &mut [u8]) {
        self.put_back_all_but_blocks(&Wanted::Ascending(rows), out);
        let kept = rows.iter().enumerate().filter_map(|(at, &row)| Some((self.find(row)?, at)));
        let on_disk = Vec::from_iter(kept.filter_map(|((block, position), at)| {
            let Some(own) = position.checked_sub(block.moved) else {
                return Some((block.place(position)?, at));
            };
            copy_row(out, at, block.value(own, self.layout), 0, self.layout.width);
            None
        }));
        self.moved.iter().for_each(|moved| moved.0.read_rows(on_disk.iter().copied(), out));
    }

    fn put_back_all_but_blocks(&self, wanted: &Wanted, out: &mut [u8]) {
        self.whole.iter().for_each(|whole| wanted.copy(whole, out));
        self.shelves.iter().rev().for_each(|shelf| shelf.put_back_in(wanted, out));
    }

    /// The block that keeps a row, and its position there.
    fn find(&self, row: usize) -> Option<(&Block, usize)> {
        let block = self.blocks.get(row >> self.layout.block_bits)?.as_ref()?;
        (block.is_kept[row % BLOCK_ROWS / 64] >> (row % 64) & 1 == 1).then_some(())?;
        Some((
            block,
            block.rows.iter().position(|&kept| kept as usize == row % (1 << self.layout.block_bits))?,
        ))
    }

    /// The rows in which it differs from the unfolded version, if it lists them and they are at most so many.
    pub(super) fn listed_rows(&self, most: usize) -> Option<Vec<usize>> {
        let is_short = self.whole.is_none() && !self.has_shelves() && self.kept_rows <= most;
        is_short.then(|| self.around(0..usize::MAX).map(|(row, _)| row).collect())
    }

    /// Turns the unfolded version into this one, if it has no shelves.
    pub(super) fn put_back(&self, value: &mut Value) {
        assert!(!self.has_shelves(), "rows on disk are read in slices");
        self.whole.iter().for_each(|whole| value.put_range(0, whole.bytes()));
        value.put(self.around(0..usize::MAX));
    }

    /// Turns `out`, which holds the `wanted` rows of the unfolded version, into those of this one.
    pub(super) fn put_back_in(&self, wanted: &Wanted, out: &mut [u8]) {
        self.put_back_all_but_blocks(wanted, out);
        let span = wanted.span();
        let ids = 1 << self.layout.block_bits;
        let blocks = self.blocks.iter().take(span.end.div_ceil(ids)).skip(span.start / ids);
        // Chunks are too short for the hardware to see them coming.
        let chunks = blocks.take(FETCHED_BLOCKS).flatten().flat_map(|block| &block.full_chunks);
        chunks.flat_map(|chunk| chunk[..chunk.len().min(CHUNK_BYTES)].chunks(256)).for_each(prefetch);
        if let Some((shelf, _)) = self.moved.as_deref() {
            let places = self
                .moved_around(span.clone())
                .filter_map(|(row, place)| Some((place, wanted.position(row)?)));
            shelf.read_rows(places, out);
        }
        self.around(span).for_each(|(row, old)| {
            wanted.position(row).inspect(|&to| copy_row(out, to, old, 0, self.layout.width));
        });
    }

    pub(super) fn mark(&self, changed: &mut Bitmap) {
        self.shelves.iter().for_each(|shelf| shelf.mark(changed));
        self.moved_around(0..usize::MAX).for_each(|(row, _)| changed.set(row));
        match self.whole {
            Some(_) => changed.set_all(),
            None => self.around(0..usize::MAX).for_each(|(row, _)| changed.set(row)),
        }
    }

    /// The blocks that `span` touches, each with its first row.
    fn blocks_around(&self, span: Range<usize>) -> impl Iterator<Item = (usize, &Block)> {
        let ids = 1 << self.layout.block_bits;
        let blocks = self.blocks.iter().enumerate().take(span.end.div_ceil(ids));
        blocks.skip(span.start / ids).filter_map(move |(at, block)| Some((at * ids, block.as_deref()?)))
    }

    /// The rows that those keep in memory, with their values.
    fn around(&self, span: Range<usize>) -> impl Iterator<Item = (usize, &[u8])> {
        self.blocks_around(span).flat_map(move |(first, block)| {
            let rows = block.rows[block.moved..].iter().map(move |&row| first + row as usize);
            rows.enumerate().map(move |(position, row)| (row, block.value(position, self.layout)))
        })
    }

    /// The rows that they have moved, with their places on the shelf.
    fn moved_around(&self, span: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        self.blocks_around(span).flat_map(|(first, block)| {
            block.rows.iter().map(move |&row| first + row as usize).zip(block.runs.iter().cloned().flatten())
        })
    }
}

impl Layout {
    fn chunk_memory(self) -> usize {
        (self.width << self.chunk_bits) + CHUNK_OVERHEAD_BYTES
    }
}

impl Block {
    fn needs_chunk(&self, layout: Layout) -> bool {
        (self.rows.len() - self.moved).is_multiple_of(1 << layout.chunk_bits)
    }

    fn held_chunks(&self) -> usize {
        self.full_chunks.len() + usize::from(self.rows.len() > self.moved)
    }

    /// Where on the shelf the value at this position is, if it has been moved.
    fn place(&self, position: usize) -> Option<usize> {
        self.runs.iter().cloned().flatten().nth(position)
    }

    fn prefetch_room(&self) {
        prefetch_end(&self.rows, 1);
        prefetch_end(&self.last_chunk, 2);
    }

    fn keep(&mut self, row: usize, old: &[u8], layout @ Layout { width, chunk_bits, .. }: Layout) {
        if self.needs_chunk(layout) {
            let full = std::mem::replace(&mut self.last_chunk, Vec::with_capacity(width << chunk_bits));
            self.full_chunks.extend((self.rows.len() > self.moved).then_some(full));
        }
        self.last_chunk.extend_from_slice(old);
        self.rows.push(row as u16);
    }

    /// Its position is counted from the first that is in memory.
    fn value(&self, position: usize, Layout { width, chunk_bits, .. }: Layout) -> &[u8] {
        let chunk = self.full_chunks.get(position >> chunk_bits).unwrap_or(&self.last_chunk);
        &chunk[(position & ((1 << chunk_bits) - 1)) * width..][..width]
    }
}
