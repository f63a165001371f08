//! The stored form of committed steps and their keys.

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;

use super::{Flaw, decode, decode_all, encode};
use crate::history::{Request, RunId, Stretch};
use crate::packed::Packed;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredHistory {
    stretches: Vec<StoredStretch>,
}

/// Steps with consecutive numbers, each following the one before.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredStretch {
    first: u64,
    /// The step that the first follows, or 0.
    previous: u64,
    /// For each step: its run's id, its key, and the hash of its graph and feeds in hexadecimal.
    steps: Vec<(u64, String, String)>,
}

/// A file of history that holds these stretches.
pub fn encode_history(stretches: Vec<Stretch>) -> Vec<u8> {
    let store_step =
        |Request { run, key, work }| (run.0, key.into(), format!("{:032x}", u128::from_be_bytes(work)));
    let store = |Stretch { first, previous, requests }| StoredStretch {
        first: first.0,
        previous: previous.0,
        steps: requests.into_iter().map(store_step).collect(),
    };
    encode("history", &StoredHistory { stretches: stretches.into_iter().map(store).collect() })
}

/// Reads what [`encode_history`] wrote.
pub fn decode_history(bytes: &[u8]) -> Result<Vec<Stretch>, Flaw> {
    let load_step = |(run, key, work): (u64, String, String)| {
        let work = u128::from_str_radix(&work, 16).map_err(|_| "a step's hash is not hexadecimal")?;
        Ok(Request { run: RunId(run), key: key.into(), work: work.to_be_bytes() })
    };
    let stored: StoredHistory = decode("history", bytes)?;
    decode_all(stored.stretches, |StoredStretch { first, previous, steps }| {
        let requests = decode_all(steps, load_step)?;
        let stretch = Stretch { first: StepNumber(first), previous: StepNumber(previous), requests };
        stretch.is_sound().then_some(stretch).ok_or_else(|| "its steps are out of order".into())
    })
}

impl Packed {
    /// Packs the stretches in a file of history.
    pub fn decode_all(file: &[u8]) -> Result<Vec<Self>, Flaw> {
        Ok(decode_history(file)?.iter().map(Self::new).collect())
    }
}
