//! Where a file has a column, and what kind of values it has there. The client's survey and the tasks both go by this.

use std::io::{self, Error};

use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type as Physical};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor, Type};
use percent_encoding::percent_decode_str;

use crate::value::NANOSECONDS_A_DAY;

/// What stands for a null in the name of a folder.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

pub(crate) enum Source {
    /// The schema's column with this index.
    Leaf(usize),
    /// A folder named `NAME=VALUE`. The value may be null.
    Partition(Option<String>),
    /// A column that has no type, since its writer saw only nulls.
    Nulls,
    Absent,
}

/// The names by which one file's columns can be asked for.
pub(crate) struct Catalog<'a> {
    schema: &'a SchemaDescriptor,
    place: &'a str,
    /// Each column's name as a user thinks of it.
    pub names: Vec<String>,
}

impl<'a> Catalog<'a> {
    pub fn new(schema: &'a SchemaDescriptor, place: &'a str) -> Self {
        Self { schema, place, names: plain_paths(schema.root_schema(), None) }
    }

    /// A name in other letter case counts only if the file has none that is spelled exactly so.
    pub fn find(&self, name: &str) -> io::Result<Source> {
        if let Some(key) = name.strip_suffix('=') {
            return Ok(self.partition(key));
        }
        let is_untyped = |leaf: usize| {
            let column = &self.schema.columns()[leaf];
            column.max_rep_level() == 0 && column.logical_type_ref() == Some(&LogicalType::Unknown)
        };
        for is_same in [str::eq, str::eq_ignore_ascii_case] {
            match self.leaves(name, is_same)[..] {
                [] => {}
                [leaf] => return Ok(if is_untyped(leaf) { Source::Nulls } else { Source::Leaf(leaf) }),
                [leaf, ..] => {
                    let example = &self.names[leaf];
                    return Err(Error::other(format!(
                        "it has several fields; name one, such as '{example}'"
                    )));
                }
            }
        }
        let is_above =
            |leaf: usize| name.strip_prefix(&self.names[leaf]).is_some_and(|it| it.starts_with('.'));
        let is_in_null_struct = (0..self.names.len()).any(|leaf| is_untyped(leaf) && is_above(leaf));
        Ok(if is_in_null_struct { Source::Nulls } else { self.partition(name) })
    }

    /// The columns of this name, or else those inside the struct of this name.
    fn leaves(&self, name: &str, is_same: fn(&str, &str) -> bool) -> Vec<usize> {
        let (all, columns) = (0..self.names.len(), self.schema.columns());
        // A name with a dot in it is one part of a path, so `price.usd` is not inside `price`.
        let is_reached_by = |leaf: usize| {
            let (parts, mut path) = (columns[leaf].path().parts(), String::new());
            parts.first().is_some_and(|first| name.get(..first.len()).is_some_and(|it| is_same(it, first)))
                && parts.iter().any(|part| {
                    path = if path.is_empty() { part.clone() } else { format!("{path}.{part}") };
                    is_same(&path, name)
                })
        };
        let named = Vec::from_iter(all.clone().filter(|&leaf| is_same(&self.names[leaf], name)));
        if named.is_empty() { all.filter(|&leaf| is_reached_by(leaf)).collect() } else { named }
    }

    /// What the nearest folder named `key=VALUE` says.
    fn partition(&self, key: &str) -> Source {
        let decoded = |text| percent_decode_str(text).decode_utf8_lossy();
        let mut folders = self.place.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
        match folders.find(|(own, _)| decoded(own).eq_ignore_ascii_case(key)) {
            Some((_, NULL_PARTITION)) => Source::Partition(None),
            Some((_, value)) => Source::Partition(Some(decoded(value).into())),
            None => Source::Absent,
        }
    }
}

/// If the column holds dates or times, the name of their unit and the nanoseconds in one.
pub(crate) fn time_unit(column: &ColumnDescriptor) -> Option<(&'static str, i64)> {
    match (column.converted_type(), column.logical_type_ref()) {
        (ConvertedType::DATE, _) => Some(("D", NANOSECONDS_A_DAY)),
        (ConvertedType::TIMESTAMP_MILLIS | ConvertedType::TIME_MILLIS, _) => Some(("ms", 1_000_000)),
        (ConvertedType::TIMESTAMP_MICROS | ConvertedType::TIME_MICROS, _) => Some(("us", 1_000)),
        (_, Some(LogicalType::Timestamp(time) | LogicalType::Time(time))) if time.unit == TimeUnit::NANOS => {
            Some(("ns", 1))
        }
        _ => (column.physical_type() == Physical::INT96).then_some(("ns", 1)),
    }
}

/// The kind of values in a column: `number`, `text`, `uuid`, `null`, or a unit of time.
pub(crate) fn kind_of(column: &ColumnDescriptor) -> &'static str {
    match (column.logical_type_ref(), column.physical_type()) {
        _ if let Some((unit, _)) = time_unit(column) => unit,
        _ if column.converted_type() == ConvertedType::DECIMAL => "number",
        (Some(LogicalType::Unknown), _) => "null",
        (Some(LogicalType::Float16), _) => "number",
        (Some(LogicalType::Uuid), _) => "uuid",
        (_, Physical::BYTE_ARRAY | Physical::FIXED_LEN_BYTE_ARRAY) => "text",
        _ => "number",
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
