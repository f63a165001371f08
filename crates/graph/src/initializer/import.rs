//! First values that come from outside the graph: from a checkpoint, from a file, or from the client.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, TensorError};

use crate::limits::MAX_NAME_BYTES;
use crate::{Fit, Initializer};

/// The longest path, or name of a tensor in a file, that a variable's first value may come from.
const MAX_PATH_BYTES: usize = 4096;
/// The most values in an uploaded part of several rows. Every shard that it concerns reads all of it.
const MAX_PART_BYTES: usize = 16 << 20;
/// More than the header of any part.
const PART_HEADER_BYTES: usize = 64 << 10;

/// A first value that is copied from a source when the variable is created, and does not need the source afterwards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Import {
    /// Where the values are.
    pub source: ImportSource,
    /// Gives every element that the source lacks, just as it would give it with no source.
    #[serde(deserialize_with = "crate::nesting::decode_nested")]
    pub rest: Initializer,
    /// Where the source's elements go.
    #[serde(default)]
    pub fit: Fit,
    /// Whether the checkpoint or the file may lack it, as it may an optimizer's state. `rest` then gives all of it.
    #[serde(default)]
    pub is_optional: bool,
    /// Whether it is part of a fork, and so may be created only in a workspace that has nothing else.
    #[serde(default)]
    pub is_fork: bool,
    /// What the graph called its checkpoint, if the client has put an id in place of that. It is empty for the last save.
    #[serde(default)]
    pub pinned_from: Option<String>,
}

/// Where an [`Import`]'s values are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ImportSource {
    /// A variable in a checkpoint of the same cluster.
    Checkpoint {
        /// The workspace that has the checkpoint.
        workspace: String,
        /// The variable's name there.
        variable: String,
        /// The checkpoint's id. With none, it is the one that was last saved or restored.
        checkpoint: Option<String>,
        /// The user whose workspace is meant. It must be named if that is somebody else.
        owner: Option<String>,
    },
    /// A tensor in a safetensors file.
    File {
        /// An absolute path, or an `s3://` URL.
        path: String,
        /// The tensor's name in the file.
        tensor: String,
    },
    /// Parts that the client has put in the store, in ascending order. With none, it has not sent its array.
    Upload(Vec<Part>),
}

/// Some rows of a variable, as a file in the checkpoint store.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    /// Its name in the store.
    pub path: String,
    /// A range that covers its rows, so that a shard fetches only the parts that concern it.
    pub span: Range<usize>,
    /// Its size.
    pub bytes: u64,
    /// A hash of all its bytes.
    pub checksum: u64,
}

impl Import {
    /// From a source that must be there, with the variable's shape.
    pub fn new(source: ImportSource, rest: Initializer) -> Self {
        Self { source, rest, fit: Fit::Exact, is_optional: false, is_fork: false, pinned_from: None }
    }

    /// The parts, if it is an upload.
    pub fn upload(&self) -> Option<&[Part]> {
        if let ImportSource::Upload(parts) = &self.source { Some(parts) } else { None }
    }

    /// A variable's whole first value, given the whole source.
    pub fn whole_value(&self, dtype: DType, shape: &[usize], source: &Tensor) -> Result<Tensor> {
        self.fit
            .check((source.dtype(), source.shape()), (dtype, shape))
            .map_err(|why| TensorError::Mismatch(format!("{} {why}", self.source)))?;
        if source.shape() == shape && !matches!(self.fit, Fit::Moved { .. }) {
            return Ok(source.clone());
        }
        let mut value = self.rest.rows(dtype, shape, 0..shape[0])?;
        let width = value.row_bytes();
        for run in self.fit.row_runs(source.rows(), shape[0]) {
            let target = &mut value.bytes_mut()[run.to.start * width..run.to.end * width];
            self.fit.overlay_rows(&source.slice_rows(run.source()), target, &shape[1..]);
        }
        Ok(value)
    }

    pub(crate) fn check(&self, dtype: DType, shape: &[usize]) -> Result<()> {
        let refuse = |why: &str| Err(TensorError::Mismatch(why.into()));
        match &self.rest {
            Initializer::Import(_) => return refuse("`rest` cannot come from a checkpoint or a file"),
            Initializer::Value(value) if !value.shape().is_empty() => {
                return refuse("`rest` is a number or a random initializer, and not an array");
            }
            rest => rest.check(dtype, shape)?,
        }
        if !self.fit.is_well_formed(shape) {
            return refuse("its move goes beyond its shape, or is in too many pieces");
        }
        if matches!((&self.fit, &self.source), (Fit::Repeat { .. }, ImportSource::File { .. })) {
            return refuse("only a checkpoint's rows can be repeated, and not a file's");
        }
        let is_well_formed = match &self.source {
            ImportSource::Checkpoint { workspace, variable, checkpoint, owner } => [workspace, variable]
                .into_iter()
                .chain(checkpoint)
                .chain(owner)
                .chain(&self.pinned_from)
                .all(|name| name.len() <= MAX_NAME_BYTES),
            ImportSource::File { path, tensor } => path.len().max(tensor.len()) <= MAX_PATH_BYTES,
            ImportSource::Upload(parts) => {
                let follow = |end, Part { span, .. }: &Part| {
                    (end <= span.start && !span.is_empty()).then_some(span.end)
                };
                let row_bytes = Tensor::bytes_for(dtype, shape.get(1..).unwrap_or_default())?;
                let most = row_bytes.max(MAX_PART_BYTES).saturating_add(PART_HEADER_BYTES) as u64;
                parts.iter().all(|part| part.bytes <= most && part.path.len() <= MAX_PATH_BYTES)
                    && parts
                        .iter()
                        .try_fold(0, follow)
                        .is_some_and(|end| end <= shape.first().copied().unwrap_or(1))
            }
        };
        if is_well_formed {
            Ok(())
        } else {
            refuse("its source has too long a name, or parts that are too large or out of place")
        }
    }
}

impl std::fmt::Display for ImportSource {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Checkpoint { workspace, variable, .. } => {
                write!(f, "'{variable}' of the workspace '{workspace}'")
            }
            Self::File { path, tensor } => write!(f, "'{tensor}' in {path}"),
            Self::Upload(_) => f.write_str("the array"),
        }
    }
}
