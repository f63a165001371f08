//! Makes a small call to the store again if it is late, and takes whichever answer comes first.
//!
//! A save waits for several such calls in turn, on tasks and on the leader, so each one that straggled would hold it up in full.

use std::collections::BTreeMap;
use std::time::Duration;

/// A small call to the store is made again each time that it has gone unanswered for this long.
const CALL_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// The most times that one call is made again.
const MOST_REPEATS: u32 = 3;
/// No call is made again while this many repeats are unanswered, so that they add little to an overload.
const REPEATS_IN_FLIGHT: usize = 16;
/// A manifest, a file of history or a part is written again if it is late, and is no larger than this.
pub const SMALL_WRITE_BYTES: usize = 256 << 10;

/// One process's calls that may be made again, and the repeats that it has made.
#[derive(Debug)]
pub struct LateCalls<Id, Call> {
    /// By its first call, each one for which that has had no answer.
    watched: BTreeMap<Id, Watched<Call>>,
    /// The first call of each repeat that has had none.
    repeats: BTreeMap<Id, Id>,
}

#[derive(Debug)]
enum Watched<Call> {
    Awaited { call: Box<Call>, due_at: Duration, repeats: u32 },
    Overtaken,
}

impl<Id, Call> Default for LateCalls<Id, Call> {
    fn default() -> Self {
        Self { watched: BTreeMap::new(), repeats: BTreeMap::new() }
    }
}

impl<Id: Copy + Ord, Call: Clone> LateCalls<Id, Call> {
    /// Takes a call that has just been made. It must do no harm if a second copy takes effect at any later time.
    pub fn watch(&mut self, id: Id, call: Call, now: Duration) {
        self.watched
            .insert(id, Watched::Awaited { call: call.into(), due_at: now + CALL_AGAIN_AFTER, repeats: 0 });
    }

    /// Makes no call again whose answer is no longer wanted.
    pub fn keep_only(&mut self, is_wanted: impl Fn(Id) -> bool) {
        self.watched.retain(|&id, _| is_wanted(id));
    }

    /// When [`Self::repeat`] will next have a call to make, unless an answer comes first.
    pub fn next_due(&self) -> Option<Duration> {
        let due = self.watched.values().filter_map(|watched| match watched {
            Watched::Awaited { due_at, repeats: ..MOST_REPEATS, .. } => Some(*due_at),
            _ => None,
        });
        due.min().filter(|_| self.repeats.len() < REPEATS_IN_FLIGHT)
    }

    /// The calls to make now. `fresh_id` is given the id of the first call.
    pub fn repeat(&mut self, now: Duration, mut fresh_id: impl FnMut(Id) -> Id) -> Vec<(Id, Call)> {
        let mut calls = Vec::new();
        for (&first, watched) in &mut self.watched {
            if let Watched::Awaited { call, due_at, repeats } = watched
                && now >= *due_at
                && *repeats < MOST_REPEATS
                && self.repeats.len() < REPEATS_IN_FLIGHT
            {
                (*due_at, *repeats) = (now + CALL_AGAIN_AFTER, *repeats + 1);
                let id = fresh_id(first);
                self.repeats.insert(id, first);
                calls.push((id, (**call).clone()));
            }
        }
        calls
    }

    /// The call that an answer counts for, if any. A call fails only if its first try does.
    pub fn take_answer(&mut self, id: Id, has_succeeded: bool) -> Option<Id> {
        let Some(first) = self.repeats.remove(&id) else {
            return (!matches!(self.watched.remove(&id), Some(Watched::Overtaken))).then_some(id);
        };
        let watched = self.watched.get_mut(&first).filter(|_| has_succeeded)?;
        matches!(std::mem::replace(watched, Watched::Overtaken), Watched::Awaited { .. }).then_some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Watches so many reads for a minute, in which none is answered. Their repeats are numbered from 101.
    fn unanswered(count: u64) -> (LateCalls<u64, ()>, usize) {
        let (mut reads, mut ids) = (LateCalls::default(), 101..);
        (0..count).for_each(|id| reads.watch(id, (), Duration::ZERO));
        let repeat = |second| reads.repeat(Duration::from_secs(second), |_| ids.next().unwrap()).len();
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
                let counts_for = reads.take_answer(id, has_succeeded);
                assert_eq!(counts_for, (id == winner).then_some(0));
            }
            assert!(reads.watched.is_empty() && reads.repeats.is_empty());
        }
    }

    #[test]
    fn a_call_is_due_only_while_it_could_be_made_again() {
        let mut calls = LateCalls::default();
        calls.watch(0, (), Duration::ZERO);
        assert_eq!(calls.next_due(), Some(CALL_AGAIN_AFTER));
        calls.keep_only(|_| false);
        assert_eq!(calls.next_due(), None);
        assert_eq!([1, 100].map(|count| unanswered(count).0.next_due()), [None; 2]);
    }
}
