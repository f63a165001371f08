//! One Parquet file: its footer, and some rows of its columns.

use std::hash::Hasher;
use std::io::{self, Read};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use parquet::basic::ConvertedType;
use parquet::column::reader::get_column_reader;
use parquet::file::metadata::{
    ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::Type;
use stepwise_graph::ops::{Column, DataFile};
use stepwise_tensor::account::Reservation;
use twox_hash::XxHash3_64;

use crate::column::Values;
use crate::object::{self, Object};
use crate::pages::FullPages;
use crate::watchdog::blocking;
use crate::{DataError, Result, Roots, roots, schema};

const MAGIC: &[u8] = b"PAR1";
/// A column's chunk up to this size is fetched at once. Of a larger one, only the pages that are needed are.
const WHOLE_CHUNK_BYTES: u64 = 1 << 20;
/// How much of a large chunk is fetched at a time when a page's header is being read.
const HEADER_BYTES: u64 = 8 << 10;
/// How many times its length an ordinary footer takes at most while it is decoded, beside its schema.
const FOOTER_GROWTH: usize = 8;
/// How many of a folder's files are opened at once, to count their rows.
const SURVEY_THREADS: usize = 16;
/// How many of a dataset's files are sampled, to tell them from others that have the same footers.
const SAMPLED_FILES: usize = 16;
/// A file up to this size is sampled whole.
const WHOLLY_SAMPLED_BYTES: u64 = 1 << 20;
/// How much of each column's end is sampled, in a larger file's first row group.
const SAMPLED_BYTES: u64 = 64 << 10;

pub(crate) struct ParquetFile {
    place: String,
    object: Arc<Object>,
    metadata: ParquetMetaData,
    footer: u64,
    rows: u64,
    /// For the metadata.
    _memory: Reservation,
}

/// Finds the Parquet files in a folder or under an S3 prefix, or the one file named, and reads their footers.
/// Gives their folder without any credentials. It is for the user's own process, so it may read anywhere.
///
/// If any name ends in `.parquet`, only those count. Names that start with `_` or `.` never do.
pub fn survey(location: &str) -> Result<(String, Vec<DataFile>)> {
    let roots = Arc::new(Roots::default().allow(&["/".into(), location.into()])?);
    let named =
        if location.starts_with("s3://") { roots::public(location) } else { location.trim_end_matches('/') };
    let own = named.to_string();
    let (folder, mut names) = roots.watch(named, move |roots| list(roots, own))?;
    if names.iter().any(|name| name.ends_with(".parquet")) {
        names.retain(|name| name.ends_with(".parquet"));
    }
    if names.is_empty() {
        return Err(DataError::file(&folder, "there are no files in it"));
    }
    names.sort_unstable();
    let describe = |name: &String| {
        let (name, place) = (name.clone(), format!("{folder}/{name}"));
        roots.watch(&folder, move |roots| {
            let file = ParquetFile::open(roots, place)?;
            Ok(DataFile { name, rows: file.rows, footer: file.footer, stamp: Some(file.object.stamp) })
        })
    };
    let shares: Vec<Vec<_>> = std::thread::scope(|scope| {
        let shares = names.chunks(names.len().div_ceil(SURVEY_THREADS));
        let threads: Vec<_> =
            shares.map(|names| scope.spawn(|| names.iter().map(describe).collect())).collect();
        threads.into_iter().map(|thread| thread.join().expect("decoding is guarded")).collect::<Result<_>>()
    })?;
    Ok((folder, shares.concat()))
}

/// A folder and the names in it, or just those of one file.
fn list(roots: &Roots, named: String) -> Result<(String, Vec<String>)> {
    let names = if named.starts_with("s3://") {
        object::list_bucket(&roots.bucket_of(&format!("{named}/"))?.0)
    } else if let Some((above, name)) =
        named.rsplit_once('/').filter(|_| blocking(|| std::path::Path::new(&named).is_file()))
    {
        return Ok((above.into(), vec![name.into()]));
    } else {
        object::list_folder(&named)
    };
    let names = names.map_err(|error| DataError::file(&named, error))?;
    Ok((named, names))
}

/// A hash of some of the data in the files that [`survey`] found. Footers alone can be equal, as when only labels differ.
///
/// Workspaces keep this hash, so a change to what is sampled would make their files seem new.
pub fn sample(location: &str, folder: &str, files: &[DataFile]) -> Result<u64> {
    let roots = Arc::new(Roots::default().allow(&["/".into(), location.into()])?);
    let sample_of = |file: &DataFile| {
        let place = format!("{folder}/{}", file.name);
        roots.watch(folder, move |roots| {
            let file = ParquetFile::open(roots, place)?;
            guarded(|| file.sample()).map_err(|error| DataError::file(&file.place, error))
        })
    };
    std::thread::scope(|scope| {
        let chosen = files.iter().step_by(files.len().div_ceil(SAMPLED_FILES).max(1));
        let threads: Vec<_> = chosen.map(|file| scope.spawn(|| sample_of(file))).collect();
        threads.into_iter().try_fold(0, |hash, thread| {
            let sample = thread.join().expect("decoding is guarded")?;
            Ok(XxHash3_64::oneshot_with_seed(hash, &sample.to_le_bytes()))
        })
    })
}

/// The decoder trusts some of what a file says, and panics when that is absurd.
fn guarded<T>(decode: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|_| Err(io::Error::other("it is corrupt")))
}

fn unless_outage(object: &Object, place: &str, error: DataError) -> DataError {
    object.outage.get().map_or(error, |outage| DataError::unreachable(place, outage))
}

impl ParquetFile {
    fn open(roots: &Roots, place: String) -> Result<Self> {
        let object = Arc::new(roots.open(&place)?);
        let mut memory = Reservation::default();
        let (metadata, footer) = guarded(|| read_footer(&object, &mut memory))
            .map_err(|error| unless_outage(&object, &place, DataError::file(&place, error)))?;
        let mut counts = metadata.row_groups().iter().map(|group| u64::try_from(group.num_rows()).ok());
        let rows = counts.try_fold(0u64, |rows, count| rows.checked_add(count?));
        let rows = rows.ok_or_else(|| DataError::file(&place, "its count of rows is corrupt"))?;
        let bytes = metadata.memory_size();
        memory.grow_to(bytes)?;
        memory.shrink_to(bytes);
        Ok(Self { place, object, metadata, footer, rows, _memory: memory })
    }

    fn sample(&self) -> io::Result<u64> {
        if self.object.bytes <= WHOLLY_SAMPLED_BYTES {
            return Ok(XxHash3_64::oneshot(&self.object.read(0..self.object.bytes)?));
        }
        let mut hasher = XxHash3_64::new();
        for column in self.metadata.row_groups().iter().take(1).flat_map(RowGroupMetaData::columns) {
            let (start, bytes) = column.byte_range();
            let end = start + bytes;
            hasher.write(&self.object.read(end - bytes.min(SAMPLED_BYTES)..end)?);
        }
        Ok(hasher.finish())
    }

    /// Appends some rows to each column's values, provided that the file is still the one described.
    pub fn read(
        roots: &Roots,
        (folder, expected): (&str, &DataFile),
        rows: Range<u64>,
        columns: &[Column],
        values: &mut [Values],
    ) -> Result<()> {
        let file = Self::open(roots, format!("{folder}/{}", expected.name))?;
        let changed = || DataError::file(&file.place, "it has changed since the graph was built");
        if (file.rows, file.footer) != (expected.rows, expected.footer)
            || expected.stamp.is_some_and(|stamp| stamp != file.object.stamp)
        {
            return Err(changed());
        }
        for (column, values) in columns.iter().zip(values) {
            guarded(|| file.read_column(column, rows.clone(), values)).map_err(|error| {
                unless_outage(
                    &file.object,
                    &file.place,
                    DataError::Column {
                        place: file.place.clone(),
                        column: column.name.clone(),
                        reason: error.to_string(),
                    },
                )
            })?;
        }
        if file.object.has_changed().unwrap_or(true) { Err(changed()) } else { Ok(()) }
    }

    fn read_column(&self, column: &Column, rows: Range<u64>, values: &mut Values) -> io::Result<()> {
        let (leaf, mut first) = (self.leaf(&column.name)?, 0);
        for group in self.metadata.row_groups() {
            let next = first + group.num_rows() as u64;
            let wanted = rows.start.max(first)..rows.end.min(next);
            if !wanted.is_empty() {
                let descriptor = group.column(leaf).column_descr_ptr();
                let reader =
                    get_column_reader(descriptor.clone(), Box::new(FullPages(self.pages(group, leaf)?)));
                values.decode(column, &descriptor, reader, (wanted.start - first) as usize, wanted)?;
            }
            first = next;
        }
        Ok(())
    }

    /// The one column of plain values at or under this name.
    fn leaf(&self, name: &str) -> io::Result<usize> {
        let schema = self.metadata.file_metadata().schema_descr();
        let paths: Vec<String> = schema.columns().iter().map(|leaf| leaf.path().string()).collect();
        let under = format!("{name}.");
        let found: Vec<_> = (0..paths.len()).filter(|&leaf| paths[leaf].starts_with(&under)).collect();
        let plain_paths = plain_paths(schema.root_schema(), None);
        let named =
            paths.iter().position(|path| path == name).or(plain_paths.iter().position(|path| path == name));
        match (named, &found[..]) {
            (Some(leaf), _) | (None, &[leaf]) => Ok(leaf),
            (None, []) => {
                let names: Vec<_> =
                    schema.root_schema().get_fields().iter().map(|field| field.name()).collect();
                Err(io::Error::other(format!("there is no such column, only {:.1000}", names.join(", "))))
            }
            _ => Err(io::Error::other(format!(
                "it has several fields; name one, such as '{}'",
                plain_paths[found[0]]
            ))),
        }
    }

    fn pages(&self, group: &RowGroupMetaData, leaf: usize) -> io::Result<SerializedPageReader<Chunk>> {
        let (start, bytes) = group.column(leaf).byte_range();
        let held =
            if bytes <= WHOLE_CHUNK_BYTES { self.object.read(start..start + bytes)? } else { Bytes::new() };
        let chunk = Arc::new(Chunk {
            object: self.object.clone(),
            start,
            held,
            is_at_header: false,
            memory: Arc::default(),
        });
        Ok(SerializedPageReader::new(chunk, group.column(leaf), group.num_rows() as usize, None)?)
    }
}

/// The name of each column of values under `field`, in order, as a user thinks of it: `events.item` and not
/// `events.list.element.item`. `path` is the field's own name, or None for the root.
fn plain_paths(field: &Type, path: Option<&str>) -> Vec<String> {
    if field.is_primitive() {
        return vec![path.unwrap_or_default().into()];
    }
    let converted = field.get_basic_info().converted_type();
    match (converted, field.get_fields()) {
        (ConvertedType::LIST | ConvertedType::MAP, [repeated]) => {
            // In old files the repeated group may itself be the element.
            let wraps = repeated.is_group()
                && converted == ConvertedType::LIST
                && repeated.get_fields().len() == 1
                && repeated.name() != "array"
                && !repeated.name().ends_with("_tuple");
            plain_paths(if wraps { &repeated.get_fields()[0] } else { repeated }, path)
        }
        (_, fields) => {
            let name =
                |field: &Type| path.map_or(field.name().into(), |path| format!("{path}.{}", field.name()));
            fields.iter().flat_map(|field| plain_paths(field, Some(&name(field)))).collect()
        }
    }
}

/// The metadata, and a hash of it and of the file's size.
fn read_footer(object: &Object, memory: &mut Reservation) -> io::Result<(ParquetMetaData, u64)> {
    let end = object.bytes.saturating_sub(8);
    let tail = object.read(end..object.bytes)?;
    let length = tail.split_first_chunk().filter(|(_, magic)| *magic == MAGIC);
    let start = length.and_then(|(length, _)| end.checked_sub(u32::from_le_bytes(*length).into()));
    let start = start.ok_or_else(|| io::Error::other("it is not a Parquet file, or is cut short"))?;
    let too_large = |error| io::Error::other(format!("its footer is too large, since {error}"));
    *memory = Reservation::of((end - start) as usize * FOOTER_GROWTH).map_err(too_large)?;
    let footer = object.read(start..end)?;
    let _schema = Reservation::of(schema::check(&footer)?).map_err(too_large)?;
    // With a schema in hand, the decoder passes over any further one, which has not been checked.
    let options = ParquetMetaDataOptions::new().with_schema(ParquetMetaDataReader::decode_schema(&footer)?);
    Ok((
        ParquetMetaDataReader::decode_metadata_with_options(&footer, Some(&options))?,
        XxHash3_64::oneshot_with_seed(object.bytes, &footer),
    ))
}

/// A file, of which the bytes from `start` are already in hand. As a reader, it goes on from there.
#[derive(Clone)]
struct Chunk {
    object: Arc<Object>,
    start: u64,
    held: Bytes,
    /// Whether it is a reader that has not been read from. The decoder takes one for each page's header.
    is_at_header: bool,
    /// For the largest page of values so far, and for the dictionary.
    memory: Arc<Mutex<[Reservation; 2]>>,
}

impl Chunk {
    /// Reserves what the page whose header comes next says that it takes.
    fn reserve_page(&self) -> io::Result<()> {
        let Some((is_dictionary, bytes)) = schema::page_sizes(&self.held) else { return Ok(()) };
        let mut memory = self.memory.lock().unwrap_or_else(PoisonError::into_inner);
        let outcome = memory[usize::from(is_dictionary)].grow_to(bytes);
        outcome.map_err(|error| io::Error::other(format!("one of its pages is too large, since {error}")))
    }

    fn held_from(&self, start: u64) -> Bytes {
        let skipped = start.checked_sub(self.start).filter(|&skipped| skipped <= self.held.len() as u64);
        skipped.map_or_else(Bytes::new, |skipped| self.held.slice(skipped as usize..))
    }
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.object.bytes
    }
}

impl ChunkReader for Chunk {
    type T = Self;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self> {
        Ok(Self { start, held: self.held_from(start), is_at_header: true, ..self.clone() })
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        match self.held_from(start) {
            held if held.len() >= length => Ok(held.slice(..length)),
            _ => Ok(self.object.read(start..start + length as u64)?),
        }
    }
}

impl Read for Chunk {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.held.is_empty() {
            self.held = self.object.read(self.start..self.object.bytes.min(self.start + HEADER_BYTES))?;
        }
        if std::mem::take(&mut self.is_at_header) {
            self.reserve_page()?;
        }
        let count = buffer.len().min(self.held.len());
        buffer[..count].copy_from_slice(&self.held.split_to(count));
        self.start += count as u64;
        Ok(count)
    }
}
