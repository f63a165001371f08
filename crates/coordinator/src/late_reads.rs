//! Makes a small read of the store again if it is late, and takes whichever answer comes first.
//!
//! A save waits for several such reads in turn, so each one that straggled would hold it up in full. Either answer is of the store at
//! some time after the read was first asked for, which is all that any rule needs. Writes and deletions are never repeated, since the
//! slower one could land long after the leader had gone on.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::workspace::Metadata;

use crate::io::{StoreCall, StoreCallId};

/// A small read of the store is made again each time that it has gone unanswered for this long.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// The most times that one read is made again.
const MOST_REPEATS: u32 = 3;
/// No read is made again while this many repeats are unanswered, so that they add little to an overload.
const REPEATS_IN_FLIGHT: usize = 16;
/// A listing is small, and is made again if it is late, if it should have no more names than this.
pub(crate) const SMALL_LISTING_NAMES: usize = 1000;

/// Whether a listing of a workspace's whole folder is small, with so many files that its metadata does not name yet.
pub(crate) fn is_small_folder(metadata: &Metadata, unnamed: usize) -> bool {
    let mut parts = metadata.needed_parts().chain(metadata.unsaved_parts());
    let room = SMALL_LISTING_NAMES.checked_sub(metadata.archives.len() + unnamed);
    room.is_some_and(|room| parts.nth(room).is_none())
}

#[derive(Debug, Default)]
pub(crate) struct LateReads {
    /// By its first call, each small read for which that has had no answer.
    reads: BTreeMap<StoreCallId, Read>,
    /// The first call of each repeat that has had none.
    repeats: BTreeMap<StoreCallId, StoreCallId>,
}

#[derive(Debug)]
enum Read {
    Awaited { call: Box<StoreCall>, due_at: Duration, repeats: u32 },
    Overtaken,
}

impl LateReads {
    pub fn watch(&mut self, id: StoreCallId, call: StoreCall, now: Duration) {
        assert!(matches!(call, StoreCall::Get(_) | StoreCall::List(_)), "only reads are repeated");
        self.reads
            .insert(id, Read::Awaited { call: call.into(), due_at: now + READ_AGAIN_AFTER, repeats: 0 });
    }

    /// The calls to make now.
    pub fn repeat(
        &mut self,
        now: Duration,
        mut fresh_id: impl FnMut() -> StoreCallId,
    ) -> Vec<(StoreCallId, StoreCall)> {
        let mut calls = Vec::new();
        for (&first, read) in &mut self.reads {
            if let Read::Awaited { call, due_at, repeats } = read
                && now >= *due_at
                && *repeats < MOST_REPEATS
                && self.repeats.len() < REPEATS_IN_FLIGHT
            {
                (*due_at, *repeats) = (now + READ_AGAIN_AFTER, *repeats + 1);
                let id = fresh_id();
                self.repeats.insert(id, first);
                calls.push((id, (**call).clone()));
            }
        }
        calls
    }

    /// The call that an answer counts for, if any. A read fails only if its first call does.
    pub fn take_answer(&mut self, id: StoreCallId, has_succeeded: bool) -> Option<StoreCallId> {
        let Some(first) = self.repeats.remove(&id) else {
            return (!matches!(self.reads.remove(&id), Some(Read::Overtaken))).then_some(id);
        };
        let read = self.reads.get_mut(&first).filter(|_| has_succeeded)?;
        matches!(std::mem::replace(read, Read::Overtaken), Read::Awaited { .. }).then_some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Watches so many reads for a minute, in which none is answered. Their repeats are numbered from 101.
    fn unanswered(count: u64) -> (LateReads, usize) {
        let (mut reads, mut ids) = (LateReads::default(), (101..).map(StoreCallId));
        (0..count).for_each(|id| reads.watch(StoreCallId(id), StoreCall::Get(String::new()), Duration::ZERO));
        let repeat = |second| reads.repeat(Duration::from_secs(second), || ids.next().unwrap()).len();
        let repeats = (0..60).map(repeat).sum();
        (reads, repeats)
    }

    #[test]
    fn a_store_that_is_silent_is_asked_only_a_few_times_more() {
        assert_eq!([1, 100].map(|count| unanswered(count).1), [MOST_REPEATS as usize, REPEATS_IN_FLIGHT]);
    }

    #[test]
    fn a_read_has_one_answer() {
        let orders = [
            ([(101, false), (102, true), (103, true), (0, false)], 102),
            ([(0, false), (101, true), (102, true), (103, false)], 0),
        ];
        for (answers, winner) in orders {
            let mut reads = unanswered(1).0;
            for (id, has_succeeded) in answers {
                let counts_for = reads.take_answer(StoreCallId(id), has_succeeded);
                assert_eq!(counts_for, (id == winner).then_some(StoreCallId(0)));
            }
            assert!(reads.reads.is_empty() && reads.repeats.is_empty());
        }
    }
}
