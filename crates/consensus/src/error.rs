use std::path::PathBuf;

/// The result of anything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a node could not start, or a call to one failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The data folder cannot be used.
    #[error("the data folder {}: {cause}", folder.display())]
    Folder {
        /// The folder.
        folder: PathBuf,
        /// What went wrong.
        cause: std::io::Error,
    },
    /// The master could not be reached.
    #[error(transparent)]
    Transport(#[from] stepwise_transport::Error),
    /// The request cannot be met as things stand, for this reason.
    #[error("{0}")]
    Refused(String),
}

impl Error {
    pub(crate) fn refused(reason: impl std::fmt::Display) -> Self {
        Self::Refused(reason.to_string())
    }
}
