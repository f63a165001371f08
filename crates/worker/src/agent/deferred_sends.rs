//! Where an agent lets transfers for standbys wait, so that the chain between steps goes first.
//!
//! Only a commit waits for a standby, and every later step waits for the chain. So a shard's gradient stops twice on its
//! way to the standby, each time until what it needs next has least to do.

use std::time::Duration;

use stepwise_program::Place;
use stepwise_protocol::StepKey;
use stepwise_protocol::step::Transfer;

/// What a transfer is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// The next step's rows are about to want the link. After they have left, it is idle until the towers have computed.
    Link,
    /// The standby's task would compete with those towers for a host's cores. Once the next step's gradients are
    /// coming in they have finished, and the task has nothing to do until the agent has summed them.
    Cores,
}

impl Hold {
    /// Each at the position of its value.
    pub const ALL: [Self; 2] = [Self::Link, Self::Cores];

    /// The longest that it should last, since what it gives way to may never come.
    pub fn longest(self) -> Duration {
        Duration::from_millis(match self {
            Self::Link => 5,
            Self::Cores => 30,
        })
    }

    /// How many later steps must be here already. With fewer, the client would be waiting for the commit.
    pub(super) fn steps_behind(self) -> usize {
        match self {
            Self::Link => 1,
            Self::Cores => 3,
        }
    }
}

#[derive(Default)]
pub(super) struct DeferredSends {
    waiting: Vec<(Place, Transfer)>,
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

    /// Whether it holds anything of a step before this one.
    pub fn is_behind(&self, key: StepKey) -> bool {
        self.waiting.first().is_some_and(|(_, first)| first.key < key)
    }

    pub fn pull_in(&mut self, to: Place, transfer: Transfer) {
        self.waiting_bytes += bytes(&transfer);
        self.waiting.push((to, transfer));
    }

    /// Notes a transfer between machines that did not wait.
    pub fn passed_by(&mut self, transfer: &Transfer) {
        if self.is_behind(transfer.key) {
            self.passed_bytes += bytes(transfer);
        }
    }

    /// Whether what was worth waiting for has gone by. Ids run ahead of the chain, but they are small.
    pub fn is_clear_ahead(&self) -> bool {
        self.passed_bytes > self.waiting_bytes / 2
    }

    pub fn take(&mut self) -> Vec<(Place, Transfer)> {
        std::mem::take(self).waiting
    }
}
