use serde::{Deserialize, Serialize};

use crate::Origin;

/// Something wrong with one operation, found while building a graph or while running it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{operation} at {origin}: {message}")]
pub struct GraphError {
    /// The operation's name.
    pub operation: String,
    /// The user's line that made it.
    pub origin: Origin,
    /// What is wrong.
    pub message: String,
}

impl GraphError {
    /// One that concerns a whole step, and no one operation.
    pub(crate) fn of_step(message: impl Into<String>) -> Self {
        Self { operation: "step".into(), origin: Origin("compile".into()), message: message.into() }
    }

    /// One error that tells of all these, or of as many as a reader can use. `None` if there are none.
    pub fn joined<'a>(errors: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        /// How many errors one message lists.
        const MOST_LISTED: usize = 200;
        let mut errors = errors.into_iter();
        let mut joined = errors.next()?.clone();
        let first = joined.message.clone();
        // A missing workspace is the same trouble for every variable.
        let mut others = errors.filter(|error| error.message != first);
        others.by_ref().take(MOST_LISTED).for_each(|error| joined.message += &format!("\n{error}"));
        if let more @ 1.. = others.count() {
            joined.message += &format!("\nand {more} more");
        }
        Some(joined)
    }
}
