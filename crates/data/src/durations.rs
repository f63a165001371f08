//! Finds the units of durations. Parquet stores those as plain integers, so only the Arrow schema in the footer has them.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use polars_arrow_format::ipc::planus::ReadAsRoot;
use polars_arrow_format::ipc::{MessageHeaderRef, MessageRef, TimeUnit, TypeRef};

/// The most bytes of columns' names that are read from an Arrow schema. A damaged one may list the same fields again and again.
const ARROW_NAMES_BYTES: usize = 32 << 20;
/// What each field of an Arrow schema counts towards that, beside its name.
const ARROW_FIELD_BYTES: usize = 64;

/// By each duration's name as a column. A schema that cannot be read gives nothing, as it does in any other reader.
pub(crate) fn units_in(arrow_schema: &[u8]) -> Option<BTreeMap<String, &'static str>> {
    let bytes = BASE64.decode(arrow_schema).ok()?;
    // A marker and a length come first, or in old files only the length.
    let message =
        MessageRef::read_as_root(bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..)?).ok()?;
    let MessageHeaderRef::Schema(schema) = message.header().ok()?? else { return None };
    let (mut units, mut room) = (BTreeMap::new(), ARROW_NAMES_BYTES);
    // The one child of a list or a map has no part in a column's name.
    let mut pending = vec![(schema.fields().ok()??, String::new(), true)];
    while let Some((fields, above, are_named)) = pending.pop() {
        for field in fields {
            let field = field.ok()?;
            let name = above.clone() + field.name().ok()?.filter(|_| are_named).unwrap_or_default();
            room = room.checked_sub(ARROW_FIELD_BYTES + name.len())?;
            match (field.type_().ok()??, field.children().ok()?) {
                (TypeRef::Duration(duration), _) => drop(units.insert(name, name_of(duration.unit().ok()?))),
                (TypeRef::Struct(_), Some(children)) => pending.push((children, name + ".", true)),
                (_, Some(children)) => pending.push((children, name, false)),
                (_, None) => {}
            }
        }
    }
    Some(units)
}

fn name_of(unit: TimeUnit) -> &'static str {
    match unit {
        TimeUnit::Second => "s",
        TimeUnit::Millisecond => "ms",
        TimeUnit::Microsecond => "us",
        TimeUnit::Nanosecond => "ns",
    }
}
