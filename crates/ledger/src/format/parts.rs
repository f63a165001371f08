//! The stored form of parts, and of lists of them.

use serde::{Deserialize, Serialize};
use stepwise_protocol::{Part, Rewrite};

use super::Flaw;
use crate::layers::Layer;
use crate::manifest::{Serial, index_path};

/// The serial number of an index, and a position in it.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredPlace(pub String, pub usize);

/// What one save wrote of one variable. A part need not be read, and may be gone, if later layers rewrite all its span.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredLayer {
    serial: String,
    /// The start and end of each range that needs no earlier layer, and whether the parts hold every row of it.
    rewritten: Vec<(usize, usize, bool)>,
    /// What the paths of its parts start with.
    prefix: String,
    /// The rest of each part's path, the start and end of its span, its bytes and its checksum.
    parts: Vec<(String, usize, usize, u64, u64)>,
    /// Where its ranges and parts are, if they are not here. Since version 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<StoredPlace>,
}

/// A safetensors file of rows.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredPart {
    path: String,
    /// The start and end of a range that covers its rows.
    span: (usize, usize),
    bytes: u64,
    checksum: u64,
}

impl StoredPlace {
    pub fn path(&self, folder: &str) -> Result<String, Flaw> {
        Ok(index_path(folder, self.0.parse()?))
    }
}

impl StoredLayer {
    pub fn new(serial: Serial, rewritten: &[Rewrite], parts: &[Part]) -> Self {
        let folder = parts.first().and_then(|part| Some(&part.path[..=part.path.rfind('/')?]));
        let prefix =
            folder.filter(|folder| parts.iter().all(|part| part.path.starts_with(folder))).unwrap_or("");
        let store = |Part { path, span, bytes, checksum }: &Part| {
            (path[prefix.len()..].into(), span.start, span.end, *bytes, *checksum)
        };
        Self {
            serial: serial.to_string(),
            rewritten: rewritten.iter().map(|it| (it.rows.start, it.rows.end, it.is_dense)).collect(),
            prefix: prefix.into(),
            index: None,
            parts: parts.iter().map(store).collect(),
        }
    }

    /// One whose ranges and parts are in an index.
    pub fn at(serial: Serial, place: StoredPlace) -> Self {
        Self { index: Some(place), ..Self::new(serial, &[], &[]) }
    }

    /// Its parts may overlap, since a first value has this form in an index.
    pub fn load(&self) -> Result<Layer, Flaw> {
        let load_range = |&(start, end, is_dense)| Rewrite { rows: start..end, is_dense };
        let load_part = |&(ref name, start, end, bytes, checksum): &(String, _, _, _, _)| Part {
            path: [self.prefix.as_str(), name].concat(),
            span: start..end,
            bytes,
            checksum,
        };
        Ok(Layer {
            serial: self.serial.parse()?,
            rewritten: self.rewritten.iter().map(load_range).collect(),
            parts: self.parts.iter().map(load_part).collect(),
            since: None,
        })
    }
}

impl StoredPart {
    pub fn new(Part { path, span, bytes, checksum }: &Part) -> Self {
        Self { path: path.clone(), span: (span.start, span.end), bytes: *bytes, checksum: *checksum }
    }

    pub fn load(self) -> Part {
        let Self { path, span: (start, end), bytes, checksum } = self;
        Part { path, span: start..end, bytes, checksum }
    }
}
