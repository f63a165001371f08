//! The newest small fetches, from which a retry is answered.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::SessionId;
use stepwise_tensor::Tensor;

/// What a workspace's kept fetches may weigh in all. The oldest make room.
const KEPT_BYTES: usize = 16 << 20;
/// The most that the values of one step's fetches may take and still be kept.
const KEPT_BYTES_A_STEP: usize = 68 << 10;
/// A session's newest fetches, up to this weight, may be the answers to its steps in flight.
const NEWEST_BYTES: usize = 1280 << 10;
/// What a tensor that a master holds counts for, beside its values.
pub const TENSOR_OVERHEAD_BYTES: usize = 256;

/// The fetches of recent steps, so that a retry of one that has committed gets the same answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptFetches {
    /// In order of step.
    kept: VecDeque<Kept>,
    /// Of all that are kept or spared.
    weight: usize,
    /// What each session has in `kept`.
    #[serde(default)]
    sessions: BTreeMap<SessionId, usize>,
    /// Those that were among their sessions' newest when their turn came to make room.
    #[serde(default)]
    spared: BTreeMap<StepNumber, Kept>,
    #[serde(default)]
    spared_weight: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Kept {
    /// A log from before version 12 does not say.
    #[serde(default)]
    session: Option<SessionId>,
    step: StepNumber,
    weight: usize,
    /// Serialized, since a tensor takes many times the size of the one number that it usually holds.
    #[serde(default)]
    packed: Option<Bytes>,
    /// The same in a log from before version 12, whose snapshots write each of these bytes as a number.
    tensors: Arc<[u8]>,
}

impl KeptFetches {
    /// A step's fetches, if they are still kept.
    pub fn get(&self, step: StepNumber) -> Option<Vec<Tensor>> {
        let found = self.kept.binary_search_by_key(&step, |kept| kept.step).map(|at| &self.kept[at]);
        let found = found.ok().or_else(|| self.spared.get(&step))?;
        Some(
            postcard::from_bytes(found.packed.as_deref().unwrap_or(&found.tensors))
                .expect("they were serialized here"),
        )
    }

    /// Keeps a step's fetches as a log from before version 12 does.
    pub fn keep(&mut self, step: StepNumber, fetches: &[Tensor]) {
        self.keep_for(None, step, fetches);
    }

    /// Keeps a step's fetches, which may push out the oldest.
    pub fn keep_for(&mut self, session: Option<SessionId>, step: StepNumber, fetches: &[Tensor]) {
        let bytes = postcard::to_stdvec(fetches).expect("tensors always serialize");
        let (weight, packed, tensors) = match session {
            Some(_) => {
                (bytes.len() + TENSOR_OVERHEAD_BYTES, Some(Bytes::copy_from_slice(&bytes)), Arc::default())
            }
            None => (weight(fetches), None, bytes.into()),
        };
        let at = self.kept.partition_point(|kept| kept.step < step);
        self.kept.insert(at, Kept { session, step, weight, packed, tensors });
        self.weight += weight;
        if let Some(session) = session {
            *self.sessions.entry(session).or_default() += weight;
        }
        self.trim(KEPT_BYTES);
    }

    /// About the memory that they take.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Forgets the oldest, until the rest weigh no more than this.
    ///
    /// Rule: one session's fetches do not push out another's newest, for which a quarter of the room is spared.
    pub fn trim(&mut self, most: usize) {
        while self.weight > most {
            if self.spared_weight > most / 4 || self.kept.is_empty() {
                let (_, oldest) = self.spared.pop_first().expect("something has that weight");
                self.spared_weight -= oldest.weight;
                self.weight -= oldest.weight;
            } else if let Some(oldest) = self.kept.pop_front() {
                if self.take_from_session(&oldest).is_some_and(|newer| newer < NEWEST_BYTES) {
                    self.spared_weight += oldest.weight;
                    self.spared.insert(oldest.step, oldest);
                } else {
                    self.weight -= oldest.weight;
                }
            }
        }
    }

    /// Gives what the session then has left in `kept`.
    fn take_from_session(&mut self, kept: &Kept) -> Option<usize> {
        let session = kept.session?;
        let left = self.sessions.remove(&session)? - kept.weight;
        self.sessions.extend((left > 0).then_some((session, left)));
        Some(left)
    }
}

/// Whether a step's fetches are kept with its key, however many tensors they are.
pub fn are_small(fetches: &[Tensor]) -> bool {
    fetches.iter().map(|tensor| tensor.bytes().len().max(1)).sum::<usize>() <= KEPT_BYTES_A_STEP
}

/// The memory that tensors take, counting the small ones fairly.
pub fn weight(tensors: &[Tensor]) -> usize {
    tensors.iter().map(|tensor| tensor.bytes().len() + TENSOR_OVERHEAD_BYTES).sum()
}
