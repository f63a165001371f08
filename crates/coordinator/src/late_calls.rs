//! Makes a small call to the store again if it is late, and takes whichever answer comes first.
//!
//! A save waits for several such calls in turn, so each one that straggled would hold it up in full. Either answer to a read is of the
//! store at some time after it was first asked for, which is all that any rule needs. The slower copy of a manifest or of history is
//! like any write that lands late. A fence is never repeated, since its answer says who holds the token.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::manifest::FENCES;
use stepwise_ledger::workspace::Metadata;

use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreJob};

/// A small call to the store is made again each time that it has gone unanswered for this long.
const CALL_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// The most times that one call is made again.
const MOST_REPEATS: u32 = 3;
/// No call is made again while this many repeats are unanswered, so that they add little to an overload.
const REPEATS_IN_FLIGHT: usize = 16;
/// A listing is small, and is made again if it is late, if it should have no more names than this.
pub(crate) const SMALL_LISTING_NAMES: usize = 1000;
/// A manifest or a file of history is written again if it is late, and is no larger than this.
pub(crate) const SMALL_WRITE_BYTES: usize = 256 << 10;

/// Whether a listing of a workspace's whole folder is small, with so many files that its metadata does not name yet.
pub(crate) fn is_small_folder(metadata: &Metadata, unnamed: usize) -> bool {
    let mut parts = metadata.needed_parts().chain(metadata.unsaved_parts());
    let room = SMALL_LISTING_NAMES.checked_sub(metadata.archives.len() + unnamed);
    // Most of the parts that it names are needed, and counting those takes far longer.
    metadata.part_count() <= 10 * SMALL_LISTING_NAMES && room.is_some_and(|room| parts.nth(room).is_none())
}

#[derive(Debug, Default)]
pub(crate) struct LateCalls {
    /// By its first call, each small one for which that has had no answer.
    watched: BTreeMap<StoreCallId, Watched>,
    /// The first call of each repeat that has had none.
    repeats: BTreeMap<StoreCallId, StoreCallId>,
}

#[derive(Debug)]
enum Watched {
    Awaited { call: Box<StoreCall>, due_at: Duration, repeats: u32 },
    Overtaken,
}

impl LateCalls {
    pub fn watch(&mut self, id: StoreCallId, call: StoreCall, now: Duration) {
        let is_write = matches!(&call, StoreCall::Create(path, _) if !path.starts_with(FENCES));
        assert!(
            is_write
                || matches!(
                    call,
                    StoreCall::Get(_)
                        | StoreCall::List(_)
                        | StoreCall::Job(StoreJob::Find(_) | StoreJob::Compare(..))
                ),
            "this call cannot be repeated"
        );
        self.watched
            .insert(id, Watched::Awaited { call: call.into(), due_at: now + CALL_AGAIN_AFTER, repeats: 0 });
    }

    /// The calls to make now.
    pub fn repeat(
        &mut self,
        now: Duration,
        mut fresh_id: impl FnMut() -> StoreCallId,
    ) -> Vec<(StoreCallId, StoreCall)> {
        let mut calls = Vec::new();
        for (&first, read) in &mut self.watched {
            if let Watched::Awaited { call, due_at, repeats } = read
                && now >= *due_at
                && *repeats < MOST_REPEATS
                && self.repeats.len() < REPEATS_IN_FLIGHT
            {
                (*due_at, *repeats) = (now + CALL_AGAIN_AFTER, *repeats + 1);
                let id = fresh_id();
                self.repeats.insert(id, first);
                calls.push((id, (**call).clone()));
            }
        }
        calls
    }

    /// The call that an answer counts for, if any. A call fails only if its first try does.
    pub fn take_answer(&mut self, id: StoreCallId, has_succeeded: bool) -> Option<StoreCallId> {
        let Some(first) = self.repeats.remove(&id) else {
            return (!matches!(self.watched.remove(&id), Some(Watched::Overtaken))).then_some(id);
        };
        let read = self.watched.get_mut(&first).filter(|_| has_succeeded)?;
        matches!(std::mem::replace(read, Watched::Overtaken), Watched::Awaited { .. }).then_some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Watches so many reads for a minute, in which none is answered. Their repeats are numbered from 101.
    fn unanswered(count: u64) -> (LateCalls, usize) {
        let (mut reads, mut ids) = (LateCalls::default(), (101..).map(StoreCallId));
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
            assert!(reads.watched.is_empty() && reads.repeats.is_empty());
        }
    }
}
