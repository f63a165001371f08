//! The ledger, as the log's state machine.

use serde::{Deserialize, Serialize};
use stepwise_consensus::Machine;
use stepwise_encoding::layout::Layouts;
use stepwise_ledger::{Applied, Ledger, Record};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Replicated(pub Ledger);

impl Machine for Replicated {
    type Record = Record;
    type Output = Applied;

    fn apply(&mut self, record: &Record) -> Applied {
        self.0.apply(record)
    }

    fn version(&self) -> u16 {
        self.0.log_version()
    }

    /// The types of release 0.2, traced from its code. They never change.
    fn compact_layouts() -> Option<Layouts> {
        Some(serde_json::from_str(include_str!("log-10.json")).expect("the golden files test it"))
    }
}
