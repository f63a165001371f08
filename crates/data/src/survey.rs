//! What the client learns of a dataset before any step runs: the names in a folder, and what each file's footer says.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use stepwise_graph::ops::{Column, DataFile};

use crate::column::check_cell;
use crate::file::{MAGIC, ParquetFile};
use crate::source::{Catalog, Source, kind_of};
use crate::value::{self, Raw, hash_of};
use crate::watchdog::blocking;
use crate::{DataError, Result, Roots, durations, footer, object};

/// How many of a dataset's files are opened at once, to read their footers.
const SURVEY_THREADS: usize = 16;
/// A data file up to this size is known by all its bytes, which cost no more to fetch than its footer. A larger one is known by
/// its ETag or its time of modification.
const WHOLLY_HASHED_BYTES: u64 = 64 << 10;

/// A Parquet file, and what it has for each column that is wanted.
#[derive(Serialize)]
pub struct Surveyed {
    file: DataFile,
    /// A hash of all its bytes, if it is small.
    digest: Option<u64>,
    /// There is none if it is that of the Parquet file before.
    schema: Option<Schema>,
    /// The kind of each wanted column's values or else `absent` or `blank`, its name and its bytes in the file, and its value in a folder's name.
    columns: Vec<(&'static str, Option<String>, u64, Option<String>)>,
}

#[derive(PartialEq, Serialize)]
struct Schema {
    /// The names of all a file's columns.
    names: Vec<String>,
    /// The unit of each that is a duration.
    durations: BTreeMap<String, &'static str>,
}

/// About the first `most` names under a folder or an S3 prefix, from there. There is no list if it is a file.
/// A name that ends in `/` is of a folder that was not entered, or of an empty object.
pub fn list(roots: &Arc<Roots>, place: &str, most: usize) -> Result<Option<Vec<String>>> {
    let own = place.to_string();
    roots.watch(place, move |roots| {
        let failed = |error: io::Error| match error.kind() {
            ErrorKind::TimedOut => DataError::unreachable(&own, error),
            _ => DataError::file(&own, error),
        };
        if !own.starts_with("s3://") {
            let is_file = blocking(|| std::path::Path::new(&own).is_file());
            return (!is_file).then(|| object::list_folder(&own, most).map_err(failed)).transpose();
        }
        let (bucket, prefix) = roots.bucket_of(&format!("{own}/"))?;
        object::list_bucket(&bucket, &prefix, most).map(Some).map_err(failed)
    })
}

/// Reads the footers of these files. A file gives nothing if it does not begin as Parquet does, unless its name says that it is.
pub fn survey(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: &Arc<[Column]>,
) -> Result<Vec<Option<Surveyed>>> {
    let columns = columns.clone();
    let mut found = for_each_file(roots, folder, names, move |roots, place, name| {
        Ok(describe(roots, &place, name, &columns)?.map(|(surveyed, _)| surveyed))
    })?;
    let mut last = &None;
    for Surveyed { schema, .. } in found.iter_mut().flatten() {
        if schema == last {
            *schema = None;
        } else {
            last = schema;
        }
    }
    Ok(found)
}

/// What has been found of a file that may not be whole yet.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Landed {
    /// Its footer, and a hash of its first and last bytes, which are all of them if it is small.
    Whole(Surveyed, u64),
    /// It does not begin as Parquet does, and its name does not say that it is.
    Other,
    /// Why it has no footer that can be read.
    Unreadable(String),
}

/// Like [`survey`], but a file that cannot be read leaves the others alone.
pub fn survey_each(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: &Arc<[Column]>,
) -> Result<Vec<Landed>> {
    let columns = columns.clone();
    let read = move |roots: &Roots, place: String, name| {
        let Some((surveyed, file)) = describe(roots, &place, name, &columns)? else {
            return Ok(Landed::Other);
        };
        let (object, some) = (&file.object, file.object.bytes.min(WHOLLY_HASHED_BYTES));
        let hash = |range| object.read(range).map(|it| hash_of(&it)).map_err(|it| object::blame(&place, it));
        let ends = match surveyed.digest {
            Some(all) => all,
            None => hash(0..some)?.rotate_left(1) ^ hash(object.bytes - some..object.bytes)?,
        };
        file.check_unchanged().map(|()| Landed::Whole(surveyed, ends))
    };
    for_each_file(roots, folder, names, move |roots, place, name| match read(roots, place, name) {
        Err(DataError::File { reason, .. }) => Ok(Landed::Unreadable(reason)),
        outcome => outcome,
    })
}

/// Calls `read` with each file's address and name, on several threads, until one fails.
pub(crate) fn for_each_file<T: Send + 'static>(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    read: impl Fn(&Roots, String, String) -> Result<T> + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let (next, read) = (AtomicUsize::new(0), Arc::new(read));
    let work = || {
        let mut found = Vec::new();
        while let at = next.fetch_add(1, Relaxed)
            && let Some(name) = names.get(at)
        {
            let (place, name, read) = (format!("{folder}/{name}"), name.clone(), read.clone());
            let outcome = roots.watch(folder, move |roots| read(roots, place, name));
            found.push((at, outcome.inspect_err(|_| next.store(names.len(), Relaxed))));
        }
        found
    };
    let mut found: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..SURVEY_THREADS.min(names.len())).map(|_| scope.spawn(work)));
        threads.into_iter().flat_map(|thread| thread.join().expect("decoding is guarded")).collect()
    });
    found.sort_by_key(|(at, _)| *at);
    found.into_iter().map(|(_, outcome)| outcome).collect()
}

/// The name of a data frame's index, if pandas has not written its values because they are evenly spaced.
fn unwritten_index(note: &[u8]) -> Option<String> {
    #[derive(Deserialize)]
    struct Note {
        index_columns: [Range; 1],
    }
    #[derive(Deserialize)]
    struct Range {
        name: String,
    }
    serde_json::from_slice(note).ok().map(|Note { index_columns: [range] }| range.name)
}

fn describe(
    roots: &Roots,
    place: &str,
    name: String,
    columns: &[Column],
) -> Result<Option<(Surveyed, ParquetFile)>> {
    let object = roots.open(place)?;
    let start =
        |bytes: u64| object.read(0..object.bytes.min(bytes)).map_err(|error| object::blame(place, error));
    if !name.ends_with(".parquet") && ![MAGIC, b"PARE"].contains(&&start(MAGIC.len() as u64)?[..]) {
        return Ok(None);
    }
    let digest = (object.bytes <= WHOLLY_HASHED_BYTES).then(|| start(object.bytes)).transpose()?;
    let (mut durations, mut index) = (BTreeMap::new(), None);
    let file = ParquetFile::new(object, |bytes| {
        durations = footer::note(bytes, "ARROW:schema")
            .ok()
            .flatten()
            .and_then(durations::units_in)
            .unwrap_or_default();
        index = footer::note(bytes, "pandas").ok().flatten().and_then(unwritten_index);
    })?;
    let catalog = Catalog::new(&file.footer.schema, place);
    let describe = |column: &Column| -> io::Result<_> {
        Ok(match catalog.find(&column.name)? {
            Source::Leaf(leaf) if file.is_blank(leaf) => {
                ("blank", Some(catalog.names[leaf].clone()), 0, None)
            }
            Source::Leaf(leaf) => {
                let descriptor = file.footer.schema.column(leaf);
                check_cell(column, descriptor.max_rep_level())?;
                (kind_of(&descriptor), Some(catalog.names[leaf].clone()), file.bytes_of(leaf), None)
            }
            Source::Partition(Some(text)) => {
                check_cell(column, 0)?;
                let raw = Raw::of_folder(&text, column.reading);
                value::push(&mut Vec::new(), column, raw)
                    .map_err(|why| io::Error::other(format!("its folder's name {why}")))?;
                (if matches!(raw, Raw::Text(_)) { "text" } else { "number" }, None, 0, Some(text))
            }
            Source::Partition(None) | Source::Nulls => ("null", None, 0, None),
            Source::Absent if index.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(&column.name)) => {
                return Err(io::Error::other(
                    "pandas has kept only the range of this index; write it with index=True",
                ));
            }
            Source::Absent => ("absent", None, 0, None),
        })
    };
    // Writers give an empty file whatever schema they like.
    let columns = columns.iter().filter(|_| file.rows > 0);
    let columns =
        columns.map(|it| describe(it).map_err(|error| file.blame(it, &error))).collect::<Result<_>>()?;
    let surveyed = Surveyed {
        file: DataFile { name, rows: file.rows, footer: file.footer.hash, stamp: Some(file.object.stamp) },
        digest: digest.map(|bytes| hash_of(&bytes)),
        schema: Some(Schema { names: catalog.names, durations }),
        columns,
    };
    Ok(Some((surveyed, file)))
}
