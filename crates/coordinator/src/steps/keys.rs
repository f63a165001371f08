//! Finds requests by their keys. The ledger's history is the record; this is only an index over it.
//!
//! Keys that count upwards share one entry for each stretch of history, so the index hardly grows with the steps.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use stepwise_ledger::change::HashedKey;
use stepwise_ledger::history::{Request, RunId};
use stepwise_ledger::packed::{self, hash_stem};
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_protocol::StepNumber;
use stepwise_protocol::lost_steps::split_key;

use crate::sharing::budget::RECORD_COPIES;

/// What an entry in the index takes, and one step in a report of a loss.
const ENTRY_BYTES: u64 = 100;

/// A key and its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyHash {
    /// A hash of all but its number.
    stem: [u8; 16],
    number: u64,
}

/// Keys with consecutive numbers, whose steps are in one stretch and in the same order.
#[derive(Debug)]
struct Series {
    last_number: u64,
    first_step: StepNumber,
    last_step: StepNumber,
}

#[derive(Debug, Default)]
pub struct Keys {
    /// A new leader gets round to each workspace within a few ticks, or when a session opens it.
    is_indexed: bool,
    /// The steps that stand, by the first key of each series.
    committed: BTreeMap<KeyHash, Series>,
    /// How many attempts at each request are queued or running. It is never walked, so nothing depends on its order.
    pending: HashMap<KeyHash, u32>,
    /// What the history and this index take in a master. A key that follows the one before counts as one byte.
    record_bytes: u64,
}

impl KeyHash {
    pub fn of(request: &Request) -> Self {
        Self::new(request.run, &request.key)
    }

    pub fn new(run: RunId, key: &str) -> Self {
        let (stem, number) = split_key(key);
        Self { stem: hash_stem(run, &stem), number }
    }

    /// As the log has it.
    pub fn hashed(self) -> HashedKey {
        (self.stem, self.number)
    }

    /// Whether it is the other key, or has its stem and a higher number.
    pub fn reaches(self, other: Self) -> bool {
        self.stem == other.stem && self.number >= other.number
    }
}

impl Keys {
    pub fn is_indexed(&self) -> bool {
        self.is_indexed
    }

    /// About how many keys and series it took to make the index.
    pub fn work_of_indexing(&self, state: &WorkspaceState) -> usize {
        self.committed.len() + state.history.unpacked_steps()
    }

    /// Makes the index afresh, as after a rollback, which frees the keys of the steps that it undid.
    pub fn reindex(&mut self, state: &WorkspaceState) {
        self.is_indexed = true;
        self.record_bytes = 0;
        let entry =
            |packed::Series { stem, first_number, first_step, last_step, keys, key_bytes, .. }| {
                let followers = u64::from(keys) - 1;
                self.record_bytes += ENTRY_BYTES + RECORD_COPIES * u64::from(key_bytes) + followers;
                let series = Series { last_number: first_number + followers, first_step, last_step };
                (KeyHash { stem, number: first_number }, series)
            };
        self.committed = state.series().map(entry).collect();
        // Steps that were undone stay in the history.
        let whole_history = RECORD_COPIES * state.history.irregular_bytes() as u64;
        self.record_bytes =
            self.record_bytes.max(whole_history) + ENTRY_BYTES * state.lost_steps() + state.lost_key_bytes();
    }

    pub fn record_bytes(&self) -> u64 {
        self.record_bytes
    }

    /// Counts something else that a request has left in the ledger.
    pub fn charge(&mut self, bytes: usize) {
        self.record_bytes += RECORD_COPIES * bytes as u64;
    }

    /// The numbers in a series whose keys no step that stands has used up.
    pub fn unused(&self, series: &packed::Series) -> Vec<Range<u64>> {
        let (Range { start: mut next, end }, mut unused) = (series.numbers(), Vec::new());
        let key = |number| KeyHash { stem: series.stem, number };
        for (first, used) in
            self.series_of(key(next)).into_iter().chain(self.committed.range(key(next)..key(end)))
        {
            unused.extend((next < first.number).then_some(next..first.number));
            next = next.max(used.last_number + 1);
        }
        unused.extend((next < end).then_some(next..end));
        unused
    }

    fn series_of(&self, key: KeyHash) -> Option<(&KeyHash, &Series)> {
        assert!(self.is_indexed, "only a session looks for keys");
        let nearest = self.committed.range(..=key).next_back();
        nearest.filter(|(first, series)| first.stem == key.stem && key.number <= series.last_number)
    }

    /// Whether a step that stands has used up this key, or one with its stem and a higher number.
    pub fn has_reached(&self, key: KeyHash) -> bool {
        self.series_of(key).is_some()
            || self.committed.range(key..).next().is_some_and(|(first, _)| first.reaches(key))
    }

    /// Whether a step has used up this key, or still may.
    pub fn is_taken(&self, key: KeyHash) -> bool {
        self.series_of(key).is_some() || self.attempts(key) > 0
    }

    /// The step that has used up a request's key, and what it was asked for as.
    pub fn committed(
        &self,
        state: &WorkspaceState,
        key: KeyHash,
        retry: &Request,
    ) -> Option<(StepNumber, Request)> {
        let (first, series) = self.series_of(key)?;
        // The series' other keys take a step each. If no one else's came between, that leaves just one to look at.
        let earliest = StepNumber(series.first_step.0 + (key.number - first.number));
        let latest = StepNumber(series.last_step.0 - (series.last_number - key.number));
        let is_it = |(step, it): &(StepNumber, Request)| {
            (it.run, &it.key) == (retry.run, &retry.key) && state.is_step(*step)
        };
        // A key can be made to have another's hash. It is then taken for a misuse of that key.
        let duplicate = || Some(series.first_step).zip(state.history.get(series.first_step));
        let found = state.history.between(earliest, latest).find(is_it).or_else(duplicate);
        Some(found.expect("the index follows the history"))
    }

    /// Notes a step that is in the history by now.
    pub fn commit(&mut self, state: &WorkspaceState, (key, key_bytes): (KeyHash, usize), step: StepNumber) {
        if let Some((first, series)) = self.committed.range_mut(..key).next_back()
            && (first.stem, series.last_number + 1) == (key.stem, key.number)
            && series.last_step < step
            && state.history.start_of(step) <= Some(series.first_step)
        {
            (series.last_number, series.last_step) = (key.number, step);
            self.record_bytes += 1;
        } else {
            self.record_bytes += ENTRY_BYTES + RECORD_COPIES * key_bytes as u64;
            self.committed.insert(key, Series { last_number: key.number, first_step: step, last_step: step });
        }
    }

    pub fn attempts(&self, key: KeyHash) -> u32 {
        self.pending.get(&key).copied().unwrap_or(0)
    }

    pub fn begin_attempt(&mut self, key: KeyHash) {
        *self.pending.entry(key).or_default() += 1;
    }

    pub fn end_attempt(&mut self, key: KeyHash) {
        if let Entry::Occupied(mut attempts) = self.pending.entry(key) {
            *attempts.get_mut() -= 1;
            if *attempts.get() == 0 {
                attempts.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use stepwise_ledger::history::History;
    use stepwise_ledger::workspace::Metadata;

    use super::*;

    #[test]
    fn keys_that_count_share_entries_and_are_each_found() {
        let request = |step: u64| {
            let key = format!("client-{}/batch-{}.parquet", step % 7, step / 7).into();
            Request { run: RunId(0), key, work: [step as u8; 16] }
        };
        let mut history = History::default();
        (1..=20_000).for_each(|step| history.push(StepNumber(step), StepNumber(step - 1), request(step)));
        let state =
            WorkspaceState::new(Metadata { head: StepNumber(20_000), ..Metadata::default() }, history);
        let mut keys = Keys::default();
        keys.reindex(&state);
        assert!(keys.committed.len() < 100, "{}", keys.committed.len());
        for step in (0..20_100).step_by(13) {
            let found = keys.committed(&state, KeyHash::of(&request(step)), &request(step));
            assert_eq!(found, (1..=20_000).contains(&step).then(|| (StepNumber(step), request(step))));
        }
    }
}
