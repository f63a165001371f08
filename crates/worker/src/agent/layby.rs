//! Where an agent lets transfers for standbys wait, so that the chain between steps has the link first.
//!
//! A shard's gradient is ready to go to its standby just before the next step's rows are ready to go to the towers.
//! Only a commit waits for the one, and every later step for the other. After the rows the link is idle until the
//! towers have computed, which is when the standby's bytes cost nothing.

use stepwise_planner::MachineId;
use stepwise_protocol::step::Transfer;

#[derive(Default)]
pub(super) struct Layby {
    waiting: Vec<(MachineId, Transfer)>,
    waiting_bytes: usize,
    /// What later steps have sent since those began to wait.
    passed_bytes: usize,
}

fn bytes(transfer: &Transfer) -> usize {
    transfer.tensors.iter().map(|tensor| tensor.bytes().len()).sum()
}

impl Layby {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn pull_in(&mut self, peer: MachineId, transfer: Transfer) {
        self.waiting_bytes += bytes(&transfer);
        self.waiting.push((peer, transfer));
    }

    /// Notes a transfer to another machine that did not wait.
    pub fn passed_by(&mut self, transfer: &Transfer) {
        if self.waiting.first().is_some_and(|(_, first)| first.key < transfer.key) {
            self.passed_bytes += bytes(transfer);
        }
    }

    /// Whether what was worth waiting for has gone. Ids run ahead of the chain, but they are small.
    pub fn is_clear_ahead(&self) -> bool {
        self.passed_bytes > self.waiting_bytes / 2
    }

    pub fn take(&mut self) -> Vec<(MachineId, Transfer)> {
        std::mem::take(self).waiting
    }
}
