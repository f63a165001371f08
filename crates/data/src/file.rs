//! One Parquet file: its footer, and some rows of its columns.

use std::hash::Hasher;
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parquet::basic::ConvertedType;
use parquet::column::reader::get_column_reader;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::{SchemaDescPtr, Type};
use stepwise_graph::ops::{Column, DataFile};
use stepwise_tensor::account::Reservation;
use twox_hash::XxHash3_64;

use crate::column::Values;
use crate::footer::{self, RowGroup};
use crate::object::{self, Object};
use crate::pages::Pages;
use crate::watchdog::blocking;
use crate::{DataError, Result, Roots, roots, schema};

const MAGIC: &[u8] = b"PAR1";
/// How many of a folder's files are opened at once, to count their rows.
const SURVEY_THREADS: usize = 16;
/// How many of a dataset's files are sampled, to tell them from others that have the same footers.
const SAMPLED_FILES: usize = 16;
/// A file up to this size is sampled whole.
const WHOLLY_SAMPLED_BYTES: u64 = 1 << 20;
/// How much of each column's end is sampled, in a larger file's first row group.
const SAMPLED_BYTES: u64 = 64 << 10;
/// How much of a file is held at a time, while the whole of it is hashed.
const DIGESTED_BYTES: u64 = 8 << 20;
/// How much of that one call to a file system reads. The files that are hashed at once may share a thin link, on which a large call would pass for a hang.
const DIGEST_CALL_BYTES: usize = 64 << 10;

pub(crate) struct ParquetFile {
    place: String,
    object: Arc<Object>,
    footer: Footer,
    rows: u64,
}

struct Footer {
    schema: SchemaDescPtr,
    groups: Vec<RowGroup>,
    /// Of its bytes, and of the file's size.
    hash: u64,
    _memory: [Reservation; 2],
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
            Ok(DataFile { name, rows: file.rows, footer: file.footer.hash, stamp: Some(file.object.stamp) })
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

/// A hash of every byte of each file that [`survey`] found. It gives up once `stop` is set, and sets that if a file fails.
///
/// Workspaces keep these hashes too.
pub fn digest(location: &str, folder: &str, files: &[DataFile], stop: &Arc<AtomicBool>) -> Result<Vec<u64>> {
    let roots = Arc::new(Roots::default().allow(&["/".into(), location.into()])?);
    let digest_of = |file: &DataFile| {
        let (place, stamp, stopped) = (format!("{folder}/{}", file.name), file.stamp, stop.clone());
        let digest = roots.watch(folder, move |roots| {
            hash_whole(&roots.open(&place)?, stamp, || stopped.load(Relaxed))
                .map_err(|error| DataError::file(&place, error))
        });
        digest.inspect_err(|_| stop.store(true, Relaxed))
    };
    let shares: Vec<Vec<_>> = std::thread::scope(|scope| {
        let shares = files.chunks(files.len().div_ceil(SURVEY_THREADS).max(1));
        let wanted = |_: &&DataFile| !stop.load(Relaxed);
        let threads: Vec<_> = shares
            .map(|files| scope.spawn(move || files.iter().take_while(wanted).map(digest_of).collect()))
            .collect();
        threads.into_iter().map(|thread| thread.join().expect("nothing is decoded")).collect::<Result<_>>()
    })?;
    if stop.load(Relaxed) {
        return Err(DataError::file(folder, "its reading was stopped"));
    }
    Ok(shares.concat())
}

/// The hash means nothing once `is_stopped` holds. That of a half-written file would make the whole one seem new, so it is refused.
fn hash_whole(object: &Object, stamp: Option<u64>, is_stopped: impl Fn() -> bool + Sync) -> io::Result<u64> {
    let mut hasher = XxHash3_64::new();
    for start in (0..object.bytes).step_by(DIGESTED_BYTES as usize).take_while(|_| !is_stopped()) {
        let range = start..object.bytes.min(start + DIGESTED_BYTES);
        hasher.write(&object.read_in_calls(range, DIGEST_CALL_BYTES, &is_stopped)?);
    }
    if stamp.is_some_and(|stamp| stamp != object.stamp) || object.has_changed()? {
        return Err(io::Error::other("it changed while it was being read"));
    }
    Ok(hasher.finish())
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
        let footer = guarded(|| read_footer(&object))
            .map_err(|error| unless_outage(&object, &place, DataError::file(&place, error)))?;
        let rows = footer.groups.iter().try_fold(0u64, |rows, group| rows.checked_add(group.rows));
        let rows = rows.ok_or_else(|| DataError::file(&place, "its count of rows is corrupt"))?;
        Ok(Self { place, object, footer, rows })
    }

    fn sample(&self) -> io::Result<u64> {
        if self.object.bytes <= WHOLLY_SAMPLED_BYTES {
            return hash_whole(&self.object, None, || false);
        }
        let mut hasher = XxHash3_64::new();
        for chunk in self.footer.groups.iter().take(1).flat_map(|group| &group.chunks) {
            let Range { start, end } = chunk.bytes;
            hasher.write(&self.object.read(end - (end - start).min(SAMPLED_BYTES)..end)?);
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
        if (file.rows, file.footer.hash) != (expected.rows, expected.footer)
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
        for group in &self.footer.groups {
            let next = first + group.rows;
            let wanted = rows.start.max(first)..rows.end.min(next);
            if !wanted.is_empty() {
                let descriptor = self.footer.schema.column(leaf);
                let pages = Pages::new(self.object.clone(), &group.chunks[leaf], &descriptor)?;
                let reader = get_column_reader(descriptor.clone(), Box::new(pages));
                values.decode(column, &descriptor, reader, (wanted.start - first) as usize, wanted)?;
            }
            first = next;
        }
        Ok(())
    }

    /// The one column of plain values at or under this name.
    fn leaf(&self, name: &str) -> io::Result<usize> {
        let schema = &self.footer.schema;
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

fn read_footer(object: &Object) -> io::Result<Footer> {
    let end = object.bytes.saturating_sub(8);
    let tail = object.read(end..object.bytes)?;
    let length = tail.split_first_chunk().filter(|(_, magic)| *magic == MAGIC);
    let start = length.and_then(|(length, _)| end.checked_sub(u32::from_le_bytes(*length).into()));
    let start = start.ok_or_else(|| io::Error::other("it is not a Parquet file, or is cut short"))?;
    let _text = Reservation::of((end - start) as usize).map_err(footer::too_large)?;
    let bytes = object.read(start..end)?;
    let schema_memory = Reservation::of(schema::check(&bytes)?).map_err(footer::too_large)?;
    let schema = ParquetMetaDataReader::decode_schema(&bytes)?;
    let (groups, memory) = footer::row_groups(&bytes, schema.num_columns())?;
    let hash = XxHash3_64::oneshot_with_seed(object.bytes, &bytes);
    Ok(Footer { schema, groups, hash, _memory: [memory, schema_memory] })
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::SystemTime;

    use super::*;
    use crate::watchdog::calls_made;

    #[test]
    fn no_call_that_hashes_a_file_would_pass_for_a_hang_on_a_thin_link() {
        // A second's worth of such a link. That earlier calls were quick says nothing, since a cache may have answered them.
        const THIN_LINK_BYTES: u64 = 70_000;
        for bytes in [WHOLLY_SAMPLED_BYTES, 20 << 20] {
            let file = tempfile::tempfile().unwrap();
            file.set_len(bytes).unwrap();
            let object = Object::of_file(file).unwrap();
            let before = calls_made();
            hash_whole(&object, None, || false).unwrap();
            assert!(bytes / (calls_made() - before) <= THIN_LINK_BYTES);
        }
    }

    #[test]
    fn a_hash_that_is_stopped_reads_no_further() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(DIGESTED_BYTES).unwrap();
        let object = Object::of_file(file).unwrap();
        let last_read = calls_made() + 3;
        hash_whole(&object, None, || calls_made() >= last_read).unwrap();
        assert_eq!(calls_made(), last_read + 1, "the one call after it asks whether the file has changed");
    }

    #[test]
    fn a_file_that_is_written_before_its_hash_is_whole_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let contents = Vec::from_iter((0..1_000_003u32).map(|at| (at % 251) as u8));
        std::fs::write(&file, &contents).unwrap();
        let open = || Object::of_file(File::open(&file).unwrap()).unwrap();
        let held = open();
        let hash = |object: &Object| hash_whole(object, Some(held.stamp), || false);
        assert_eq!(hash(&held).unwrap(), XxHash3_64::oneshot(&contents));
        file.as_file().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(hash(&held).is_err() && hash(&open()).is_err());
    }
}
