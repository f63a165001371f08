//! First values that come from outside the graph: from a checkpoint, from a file, or from the client.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, TensorError};

use crate::limits::MAX_NAME_BYTES;
use crate::{Initializer, TensorType};

/// The longest path, or name of a tensor in a file, that a variable's first value may come from.
const MAX_PATH_BYTES: usize = 4096;
/// The most values in an uploaded part of several rows. Every shard that it concerns reads all of it.
const MAX_PART_BYTES: usize = 16 << 20;
/// More than the header of any part.
const PART_HEADER_BYTES: usize = 64 << 10;

/// A first value that is copied from a source when the variable is created, and does not need the source afterwards.
///
/// The source may be shorter than the variable along any axis. It fills the corner where all indices are lowest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Import {
    /// Where the values are.
    pub source: ImportSource,
    /// Gives every element that the source lacks, just as it would give it with no source.
    #[serde(deserialize_with = "crate::nesting::decode_nested")]
    pub rest: Initializer,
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
    /// The parts, if it is an upload.
    pub fn upload(&self) -> Option<&[Part]> {
        if let ImportSource::Upload(parts) = &self.source { Some(parts) } else { None }
    }

    /// Refuses a source that does not fit in a variable. The message is worded to follow the source's name.
    pub fn check_fit(
        source: (DType, &[usize]),
        variable: (DType, &[usize]),
    ) -> std::result::Result<(), String> {
        let is_inside =
            source.1.len() == variable.1.len() && source.1.iter().zip(variable.1).all(|(a, b)| a <= b);
        if source.0 == variable.0 && is_inside {
            return Ok(());
        }
        let [source, variable] = [source, variable].map(|(dtype, shape)| TensorType::fixed(dtype, shape));
        Err(format!(
            "is {source}, which does not fit in {variable}: it must have the same type and number of axes, and be no \
             longer along any"
        ))
    }

    /// Copies `source`, which [fits](Self::check_fit), over the lowest corner of `target`.
    pub fn overlay(source: &Tensor, target: &mut Tensor) {
        assert_eq!(
            Self::check_fit((source.dtype(), source.shape()), (target.dtype(), target.shape())),
            Ok(())
        );
        if !source.is_empty() {
            let shape = target.shape().to_vec();
            copy_corner(source.bytes(), source.shape(), target.bytes_mut(), &shape);
        }
    }

    /// A variable's whole first value, given the whole source.
    pub fn whole_value(&self, dtype: DType, shape: &[usize], source: &Tensor) -> Result<Tensor> {
        Self::check_fit((source.dtype(), source.shape()), (dtype, shape))
            .map_err(|why| TensorError::Mismatch(format!("{} {why}", self.source)))?;
        if source.shape() == shape {
            return Ok(source.clone());
        }
        let mut value = self.rest.rows(dtype, shape, 0..shape[0])?;
        Self::overlay(source, &mut value);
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
        let is_well_formed = match &self.source {
            ImportSource::Checkpoint { workspace, variable, checkpoint, owner } => [workspace, variable]
                .into_iter()
                .chain(checkpoint)
                .chain(owner)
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

/// No length in either shape is zero.
fn copy_corner(from: &[u8], from_shape: &[usize], to: &mut [u8], to_shape: &[usize]) {
    if from_shape.get(1..) == to_shape.get(1..) {
        return to[..from.len()].copy_from_slice(from);
    }
    let (from_row, to_row) = (from.len() / from_shape[0], to.len() / to_shape[0]);
    for (from, to) in from.chunks_exact(from_row).zip(to.chunks_exact_mut(to_row)) {
        copy_corner(from, &from_shape[1..], to, &to_shape[1..]);
    }
}
