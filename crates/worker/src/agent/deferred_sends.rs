//! Where an agent lets frames for standbys wait, so that the chain between steps goes first.
//!
//! Only a commit waits for a standby, and every later step waits for the chain. So a shard's gradient leaves for the standby
//! after the next step's rows have left, when the link is idle until the towers have computed.

use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::step::Transfer;

/// The longest that a frame should wait, since what it gives way to may never come.
pub const LONGEST_DEFERRAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct DeferredSends {
    waiting: Vec<(MachineId, Transfer)>,
    waiting_bytes: usize,
    /// What has gone by for later steps since those began to wait.
    passed_bytes: usize,
}

fn bytes(transfer: &Transfer) -> usize {
    transfer.tensors.iter().map(|tensor| tensor.bytes().len()).sum()
}

impl DeferredSends {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn defer(&mut self, peer: MachineId, transfer: Transfer) {
        self.waiting_bytes += bytes(&transfer);
        self.waiting.push((peer, transfer));
    }

    /// Notes a transfer to another machine that did not wait.
    pub fn passed_by(&mut self, transfer: &Transfer) {
        if self.waiting.first().is_some_and(|(_, first)| first.key < transfer.key) {
            self.passed_bytes += bytes(transfer);
        }
    }

    /// Whether what was worth waiting for has gone by. Ids run ahead of the chain, but they are small.
    pub fn is_clear_ahead(&self) -> bool {
        self.passed_bytes > self.waiting_bytes / 2
    }

    pub fn take(&mut self) -> Vec<(MachineId, Transfer)> {
        std::mem::take(self).waiting
    }
}
