//! Parquet files, their footers, and what a reader remembers of those from one window to the next.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::SchemaDescPtr;
use stepwise_graph::ops::{Column, DataFile};
use stepwise_tensor::account::Reservation;
use twox_hash::XxHash3_64;

use crate::ahead::{Round, is_spare};
use crate::footer::{self, Chunk, RowGroup};
use crate::object::Object;
use crate::page_map::PageMap;
use crate::{DataError, Result, Roots, schema};

pub(crate) const MAGIC: &[u8] = b"PAR1";
/// This much of the end of a Parquet file in a bucket is fetched first, in the hope that it has the whole footer.
const TAIL_BYTES: u64 = 128 << 10;
/// A replica keeps the footers that it has used last, with where their pages are, in up to this much memory.
const KEPT_FOOTER_BYTES: usize = 8 << 20;
/// It keeps no more than this many.
const KEPT_FOOTERS: usize = 64;

pub(crate) struct ParquetFile {
    pub object: Arc<Object>,
    pub footer: Arc<Footer>,
    pub rows: u64,
}

pub(crate) struct Footer {
    pub schema: SchemaDescPtr,
    groups: Vec<RowGroup>,
    /// Of its bytes, and of the file's size.
    pub hash: u64,
    /// One for each large chunk that has been read.
    maps: Mutex<BTreeMap<ChunkId, Arc<PageMap>>>,
    memory: [Reservation; 2],
}

/// One column of one row group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChunkId {
    pub group: usize,
    pub leaf: usize,
}

/// The footers that one reader has used, the latest first.
#[derive(Default)]
pub(crate) struct Footers(Mutex<VecDeque<(FileId, Arc<Footer>)>>);

/// A file's index in its dataset, and its identity.
type FileId = (usize, u64);

/// The decoder trusts some of what a file says, and panics when that is absurd.
pub(crate) fn guarded<T>(decode: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|_| Err(io::Error::other("it is corrupt")))
}

fn unless_outage(object: &Object, error: DataError) -> DataError {
    object.outage.get().map_or(error, |outage| DataError::unreachable(&object.place, outage))
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Footer {
    fn memory_bytes(&self) -> usize {
        let maps: usize = lock(&self.maps).values().map(|map| map.memory_bytes()).sum();
        maps + self.memory.iter().map(Reservation::bytes).sum::<usize>()
    }
}

impl Footers {
    fn get(&self, index: usize, object: &Object) -> Option<Arc<Footer>> {
        let key = (index, object.identity?);
        lock(&self.0).iter().find(|(kept, _)| *kept == key).map(|(_, footer)| footer.clone())
    }

    /// Keeps the footer of the dataset's file with this index.
    pub fn keep(&self, index: usize, file: &ParquetFile) {
        let Some(identity) = file.object.identity else { return };
        let (mut kept, mut bytes) = (lock(&self.0), 0);
        kept.retain(|((other, _), _)| *other != index);
        kept.push_front(((index, identity), file.footer.clone()));
        kept.truncate(KEPT_FOOTERS);
        kept.retain(|(_, footer)| {
            bytes += footer.memory_bytes();
            bytes <= KEPT_FOOTER_BYTES && is_spare(bytes)
        });
    }

    pub fn clear(&self) {
        lock(&self.0).clear();
    }
}

impl ParquetFile {
    /// `inspect` is shown the footer's bytes, which are not kept.
    pub fn new(object: Object, inspect: impl FnOnce(&[u8])) -> Result<Self> {
        fetch_footers([&object].into_iter())?;
        let footer = guarded(|| read_footer(&object, inspect))
            .map_err(|error| unless_outage(&object, DataError::file(&object.place, error)))?;
        Self::with_footer(object, Arc::new(footer))
    }

    fn with_footer(object: Object, footer: Arc<Footer>) -> Result<Self> {
        let rows = footer.groups.iter().try_fold(0u64, |rows, group| rows.checked_add(group.rows));
        let rows = rows.ok_or_else(|| DataError::file(&object.place, "its count of rows is corrupt"))?;
        Ok(Self { object: Arc::new(object), footer, rows })
    }

    /// Opens a dataset's files side by side, provided that they are still the ones described. Each comes with its index.
    pub fn open_all(
        roots: &Roots,
        folder: &str,
        wanted: &[(usize, &DataFile)],
        kept: &Footers,
    ) -> Result<Vec<Self>> {
        let places = Vec::from_iter(wanted.iter().map(|(_, file)| format!("{folder}/{}", file.name)));
        let objects = roots.open_all(&places)?;
        let footers =
            Vec::from_iter(wanted.iter().zip(&objects).map(|((index, _), it)| kept.get(*index, it)));
        fetch_footers(objects.iter().zip(&footers).filter(|(_, footer)| footer.is_none()).map(|(it, _)| it))?;
        let open = |((object, footer), (_, expected)): (_, &(_, &DataFile))| {
            let file = match footer {
                Some(footer) => Self::with_footer(object, footer)?,
                None => Self::new(object, |_| ())?,
            };
            let is_same = (file.rows, file.footer.hash) == (expected.rows, expected.footer)
                && expected.stamp.is_none_or(|stamp| stamp == file.object.stamp);
            if is_same { Ok(file) } else { Err(file.changed()) }
        };
        objects.into_iter().zip(footers).zip(wanted).map(open).collect()
    }

    /// Fails if it has been written since it was opened.
    pub fn check_unchanged(&self) -> Result<()> {
        if self.object.has_changed().unwrap_or(true) { Err(self.changed()) } else { Ok(()) }
    }

    fn changed(&self) -> DataError {
        DataError::file(&self.object.place, "it has changed since the graph was built")
    }

    pub fn check_outage(&self) -> Result<()> {
        self.object
            .outage
            .get()
            .map_or(Ok(()), |outage| Err(DataError::unreachable(&self.object.place, outage)))
    }

    /// The file's rows that each row group has.
    pub fn rows_of_groups(&self) -> impl Iterator<Item = Range<u64>> {
        let rows =
            |first: &mut u64, group: &RowGroup| Some(std::mem::replace(first, *first + group.rows)..*first);
        self.footer.groups.iter().scan(0, rows)
    }

    pub fn chunk(&self, ChunkId { group, leaf }: ChunkId) -> &Chunk {
        &self.footer.groups[group].chunks[leaf]
    }

    pub fn map(&self, id: ChunkId) -> Option<Arc<PageMap>> {
        lock(&self.footer.maps).get(&id).cloned()
    }

    /// Gives a chunk a new map, from its offset index, which may be empty.
    pub fn set_map(&self, id: ChunkId, index: &[u8]) {
        let (rows, has_lists) =
            (self.footer.groups[id.group].rows, self.footer.schema.column(id.leaf).max_rep_level() > 0);
        let map = PageMap::new(self.chunk(id).bytes.clone(), rows, has_lists, index);
        lock(&self.footer.maps).insert(id, Arc::new(map));
    }

    /// What the schema's column with this index takes in the file.
    pub fn bytes_of(&self, leaf: usize) -> u64 {
        let chunks = self.footer.groups.iter().map(|group| &group.chunks[leaf].bytes);
        chunks.fold(0, |sum, bytes| sum.saturating_add(bytes.end - bytes.start))
    }

    /// Whether the schema's column with this index has only nulls. Its type then says nothing, since its writer had no value to go by.
    pub fn is_blank(&self, leaf: usize) -> bool {
        self.footer.groups.iter().all(|group| group.chunks[leaf].is_blank)
    }

    pub fn blame(&self, column: &Column, error: &io::Error) -> DataError {
        let (place, column, reason) = (self.object.place.clone(), column.name.clone(), error.to_string());
        unless_outage(&self.object, DataError::Column { place, column, reason })
    }
}

/// Fetches these files' ends in one round trip, and in another the footers that are longer than that.
fn fetch_footers<'a>(objects: impl Iterator<Item = &'a Object> + Clone) -> Result<()> {
    let (mut tails, mut footers) = (Round::default(), Round::default());
    objects.clone().for_each(|it| _ = tails.add(it, Some(it.bytes.saturating_sub(TAIL_BYTES)..it.bytes)));
    tails.fetch()?;
    for object in objects {
        let tail = object.held(object.bytes.saturating_sub(8)..object.bytes);
        footers.add(object, tail.and_then(|tail| place_of_footer(object, &tail)));
    }
    footers.fetch()
}

/// Where a file's last eight bytes say that its footer is.
fn place_of_footer(object: &Object, tail: &[u8]) -> Option<Range<u64>> {
    let (length, _) = tail.split_first_chunk().filter(|(_, magic)| *magic == MAGIC)?;
    let end = object.bytes - 8;
    Some(end.checked_sub(u32::from_le_bytes(*length).into())?..end)
}

fn read_footer(object: &Object, inspect: impl FnOnce(&[u8])) -> io::Result<Footer> {
    let place = place_of_footer(object, &object.read(object.bytes.saturating_sub(8)..object.bytes)?);
    let place = place.ok_or_else(|| io::Error::other("it is not a Parquet file, or is cut short"))?;
    let _text = Reservation::of((place.end - place.start) as usize).map_err(footer::too_large)?;
    let bytes = object.read(place)?;
    let schema_memory = Reservation::of(schema::check(&bytes)?).map_err(footer::too_large)?;
    let schema = ParquetMetaDataReader::decode_schema(&bytes)?;
    let (groups, memory) = footer::row_groups(&bytes, schema.num_columns())?;
    let hash = XxHash3_64::oneshot_with_seed(object.bytes, &bytes);
    inspect(&bytes);
    Ok(Footer { schema, groups, hash, maps: Mutex::default(), memory: [memory, schema_memory] })
}
