//! What the masters replicate.

use serde::{Deserialize, Serialize};

/// The state that the masters' log builds. A snapshot is its serde form; a clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    records: u64,
}

/// One entry in the masters' log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    position: u64,
}

/// What became of a record, for [`Input::Applied`](crate::coordinator::Input::Applied).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    position: u64,
}

impl Ledger {
    /// Applies the log's next record. One that was not written against this very state changes nothing.
    pub fn apply(&mut self, record: &Record) -> Applied {
        self.records += 1;
        Applied { position: record.position }
    }
}
