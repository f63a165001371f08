//! The newest small fetches, from which a retry is answered.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;
use stepwise_tensor::Tensor;

/// What a workspace's kept fetches may weigh in all. The oldest make room.
const KEPT_BYTES: usize = 16 << 20;
/// What a tensor that a master holds counts for, beside its values.
pub const TENSOR_OVERHEAD_BYTES: usize = 256;

/// The fetches of recent steps, so that a retry of one that has committed gets the same answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptFetches {
    /// In order of step.
    kept: VecDeque<Kept>,
    weight: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Kept {
    step: StepNumber,
    weight: usize,
    /// Serialized, since a tensor takes many times the size of the one number that it usually holds.
    tensors: Arc<[u8]>,
}

impl KeptFetches {
    /// A step's fetches, if they are still kept.
    pub fn get(&self, step: StepNumber) -> Option<Vec<Tensor>> {
        let found = self.kept.binary_search_by_key(&step, |kept| kept.step).ok()?;
        Some(postcard::from_bytes(&self.kept[found].tensors).expect("they were serialized here"))
    }

    /// Keeps a step's fetches, which may push out the oldest.
    pub fn keep(&mut self, step: StepNumber, fetches: &[Tensor]) {
        let tensors = postcard::to_stdvec(fetches).expect("tensors always serialize").into();
        let at = self.kept.partition_point(|kept| kept.step < step);
        self.kept.insert(at, Kept { step, weight: weight(fetches), tensors });
        self.weight += weight(fetches);
        self.trim(KEPT_BYTES);
    }

    /// About the memory that they take.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Forgets the oldest, until the rest weigh no more than this.
    pub fn trim(&mut self, most: usize) {
        while self.weight > most
            && let Some(oldest) = self.kept.pop_front()
        {
            self.weight -= oldest.weight;
        }
    }
}

/// The memory that tensors take, counting the small ones fairly.
pub fn weight(tensors: &[Tensor]) -> usize {
    tensors.iter().map(|tensor| tensor.bytes().len() + TENSOR_OVERHEAD_BYTES).sum()
}
