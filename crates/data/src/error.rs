use std::fmt::Display;

use stepwise_tensor::TensorError;

/// The outcome of reading data.
pub type Result<T> = std::result::Result<T, DataError>;

/// Why data could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DataError {
    /// The operator has not allowed it. Whether it exists is not told.
    #[error(
        "{0} is not under a root that this machine may read; allow one with `--read-root`, or `read_roots=` of `sw.local`"
    )]
    Forbidden(String),
    /// The same, for a write.
    #[error(
        "{0} is not under a root that this machine may write; allow one with `--write-root`, or `write_roots=` of `sw.local`"
    )]
    Unwritable(String),
    /// A server does not answer, or is failing. It may recover.
    #[error("{place}: {reason}")]
    Unreachable {
        /// The URL, without credentials.
        place: String,
        /// What happened.
        reason: String,
    },
    /// The file system under this folder has stopped answering. It may recover.
    #[error("{0}: the file system does not answer")]
    Hung(String),
    /// This file must wait for its user's others, which are getting on.
    #[error("{0}: the headers of your other files are being read")]
    Crowded(String),
    /// A batch cannot be made, such as for want of memory.
    #[error(transparent)]
    Batch(#[from] TensorError),
    /// A file or folder is absent, damaged, or not what it was.
    #[error("{place}: {reason}")]
    File {
        /// Its path or URL, without credentials.
        place: String,
        /// What is wrong.
        reason: String,
    },
    /// A column is absent, damaged, or not what was asked for.
    #[error("{place}, column '{column}': {reason}")]
    Column {
        /// The file.
        place: String,
        /// The column.
        column: String,
        /// What is wrong.
        reason: String,
    },
}

impl DataError {
    /// Whether the same read may succeed later, with nothing mended by its user.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::Hung(_) | Self::Crowded(_))
    }

    pub(crate) fn no_thread(place: &str, refusal: std::io::Error) -> Self {
        Self::unreachable(place, format!("no thread can read it: {refusal}"))
    }

    pub(crate) fn file(place: &str, reason: impl Display) -> Self {
        Self::File { place: place.into(), reason: reason.to_string() }
    }

    pub(crate) fn unreachable(place: &str, reason: impl Display) -> Self {
        Self::Unreachable { place: place.into(), reason: reason.to_string() }
    }
}

impl From<DataError> for TensorError {
    fn from(error: DataError) -> Self {
        Self::Invalid(error.to_string())
    }
}
