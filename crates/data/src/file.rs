//! One Parquet file: its footer, and some rows of its columns.

use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parquet::column::reader::get_column_reader;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::SchemaDescPtr;
use stepwise_graph::ops::{Column, DataFile};
use stepwise_tensor::account::Reservation;
use twox_hash::XxHash3_64;

use crate::column::{Values, check_cell};
use crate::footer::{self, RowGroup};
use crate::object::Object;
use crate::pages::Pages;
use crate::source::{Catalog, Source};
use crate::{DataError, Result, Roots, schema};

pub(crate) const MAGIC: &[u8] = b"PAR1";

pub(crate) struct ParquetFile {
    pub place: String,
    pub object: Arc<Object>,
    pub footer: Footer,
    pub rows: u64,
}

pub(crate) struct Footer {
    pub schema: SchemaDescPtr,
    groups: Vec<RowGroup>,
    /// Of its bytes, and of the file's size.
    pub hash: u64,
    _memory: [Reservation; 2],
}

/// The decoder trusts some of what a file says, and panics when that is absurd.
fn guarded<T>(decode: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|_| Err(io::Error::other("it is corrupt")))
}

fn unless_outage(object: &Object, place: &str, error: DataError) -> DataError {
    object.outage.get().map_or(error, |outage| DataError::unreachable(place, outage))
}

impl ParquetFile {
    /// `inspect` is shown the footer's bytes, which are not kept.
    pub fn new(object: Object, place: String, inspect: impl FnOnce(&[u8])) -> Result<Self> {
        let object = Arc::new(object);
        let footer = guarded(|| read_footer(&object, inspect))
            .map_err(|error| unless_outage(&object, &place, DataError::file(&place, error)))?;
        let rows = footer.groups.iter().try_fold(0u64, |rows, group| rows.checked_add(group.rows));
        let rows = rows.ok_or_else(|| DataError::file(&place, "its count of rows is corrupt"))?;
        Ok(Self { place, object, footer, rows })
    }

    /// Appends some rows to each column's values, provided that the file is still the one described.
    pub fn read(
        roots: &Roots,
        (folder, expected): (&str, &DataFile),
        rows: Range<u64>,
        columns: &[Column],
        values: &mut [Values],
    ) -> Result<()> {
        let place = format!("{folder}/{}", expected.name);
        let file = Self::new(roots.open(&place)?, place, |_| ())?;
        let changed = || DataError::file(&file.place, "it has changed since the graph was built");
        if (file.rows, file.footer.hash) != (expected.rows, expected.footer)
            || expected.stamp.is_some_and(|stamp| stamp != file.object.stamp)
        {
            return Err(changed());
        }
        file.read_columns(rows, columns, values)?;
        if file.object.has_changed().unwrap_or(true) { Err(changed()) } else { Ok(()) }
    }

    /// Appends some rows to each column's values.
    pub fn read_columns(&self, rows: Range<u64>, columns: &[Column], values: &mut [Values]) -> Result<()> {
        let catalog = Catalog::new(&self.footer.schema, &self.place);
        columns.iter().zip(values).try_for_each(|(column, values)| {
            guarded(|| self.read_column(column, catalog.find(&column.name)?, rows.clone(), values))
                .map_err(|error| self.blame(column, &error))
        })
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
        let (place, column, reason) = (self.place.clone(), column.name.clone(), error.to_string());
        unless_outage(&self.object, &self.place, DataError::Column { place, column, reason })
    }

    fn read_column(
        &self,
        column: &Column,
        source: Source,
        rows: Range<u64>,
        values: &mut Values,
    ) -> io::Result<()> {
        let suits = |leaf| check_cell(column, self.footer.schema.column(leaf).max_rep_level()).is_ok();
        let (leaf, mut first) = match source {
            Source::Leaf(leaf) if suits(leaf) || !self.is_blank(leaf) => (leaf, 0),
            Source::Partition(text) => return values.repeat(column, text.as_deref(), rows),
            Source::Leaf(_) | Source::Nulls | Source::Absent => return values.repeat(column, None, rows),
        };
        for group in &self.footer.groups {
            let next = first + group.rows;
            let wanted = rows.start.max(first)..rows.end.min(next);
            if !wanted.is_empty() {
                let descriptor = self.footer.schema.column(leaf);
                let open = || {
                    let pages = Pages::new(self.object.clone(), &group.chunks[leaf], &descriptor)?;
                    Ok(get_column_reader(descriptor.clone(), Box::new(pages)))
                };
                values.decode(column, &descriptor, &open, (wanted.start - first) as usize, wanted)?;
            }
            first = next;
        }
        Ok(())
    }
}

fn read_footer(object: &Object, inspect: impl FnOnce(&[u8])) -> io::Result<Footer> {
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
    inspect(&bytes);
    Ok(Footer { schema, groups, hash, _memory: [memory, schema_memory] })
}
