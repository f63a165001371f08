use stepwise_protocol::control::ChoreError;

/// The outcome of an operation on a store.
pub type Result<T> = std::result::Result<T, StoreError>;

/// Why an operation on a store failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The store is absent, full or refusing, and might work later. A write may still have taken effect.
    #[error("{place}: {reason}")]
    Unavailable {
        /// The object concerned, with the store's location and without its credentials.
        place: String,
        /// What the store said.
        reason: String,
        /// Whether the store was not in its place, or there was no room to read into, which tells nothing of its files.
        is_away: bool,
    },
    /// The store answered, but the part is missing or is not what was written.
    #[error("checkpoint part {place} is damaged: {reason}")]
    Damaged {
        /// The part, with the store's location.
        place: String,
        /// What is wrong with it.
        reason: String,
        /// Whether that is that the store lacks it.
        is_missing: bool,
    },
    /// A backup lacks something that it needs.
    #[error("{place} is not whole, so nothing has changed:\n  {}", flaws.join("\n  "))]
    NotWhole {
        /// The backup's location.
        place: String,
        /// What it lacks.
        flaws: Vec<String>,
    },
    /// The location, name or piece that the caller gave makes no sense.
    #[error("{0}")]
    Invalid(String),
}

/// The cause of an I/O error, if the store is not in its place, or this machine has no room to read from it.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Away {
    #[error("the store's folder is not there; every machine must see the same one")]
    NoFolder,
    #[error("{0}")]
    OtherStore(String),
    #[error("{0}")]
    NoRoom(String),
}

impl StoreError {
    pub(crate) fn unavailable(place: String, reason: String) -> Self {
        Self::Unavailable { place, reason, is_away: false }
    }

    pub(crate) fn damaged(place: String, reason: String) -> Self {
        Self::Damaged { place, reason, is_missing: false }
    }
}

impl From<StoreError> for ChoreError {
    fn from(error: StoreError) -> Self {
        let text = error.to_string();
        match error {
            StoreError::Unavailable { .. } => Self::Store(text),
            StoreError::Damaged { is_missing: true, .. } => Self::Missing(text),
            StoreError::Damaged { .. } | StoreError::NotWhole { .. } => Self::Damaged(text),
            StoreError::Invalid(_) => Self::Invalid(text),
        }
    }
}
