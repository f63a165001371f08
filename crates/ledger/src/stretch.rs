//! Committed steps in their plain form, each with the request behind it.

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;

stepwise_tensor::id! {
    /// A run within its workspace.
    RunId(u64)
}

impl RunId {
    /// That of a run which the ledger does not list. Listed ones are numbered from 0.
    pub fn unlisted(name: &str) -> Self {
        Self(twox_hash::XxHash3_128::oneshot(name.as_bytes()) as u64 | 1 << 63)
    }
}

/// What a committed step was asked for as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The run that asked for it. Keys of different runs never clash.
    pub run: RunId,
    /// The name that its client gave it.
    pub key: Box<str>,
    /// A hash of its graph and feeds.
    pub work: [u8; 16],
}

/// Steps with consecutive numbers, each following the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The number of its first step.
    pub first: StepNumber,
    /// The step that the first follows, or 0.
    pub previous: StepNumber,
    /// One for each step, in order.
    pub requests: Vec<Request>,
}

impl Stretch {
    /// The number after its last step's.
    pub(crate) fn end(&self) -> u64 {
        self.first.0 + self.requests.len() as u64
    }

    /// The number of its last step.
    pub fn last(&self) -> StepNumber {
        StepNumber(self.end() - 1)
    }

    /// Whether one from the store can be walked.
    pub fn is_sound(&self) -> bool {
        self.previous < self.first && self.first.0 < u64::MAX / 2 && !self.requests.is_empty()
    }
}
