//! The [parcels](stepwise_protocol::parcel) that an agent keeps for clients.
//!
//! The threads that serve clients share the depot with the agent's own, so no piece takes any of that one's time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stepwise_protocol::control::{Chore, ChoreError, ChoreOrder, ChoreOutput, Report};
use stepwise_protocol::parcel::{
    self, DepotAnswer, DepotRequest, Fed, Filling, Item, Layout, ParcelId, Purpose,
};
use stepwise_protocol::{ChoreId, StepKey};
use stepwise_tensor::Tensor;

/// One machine's parcels. A clone is the same depot.
#[derive(Clone, Default)]
pub struct Depot(Arc<Mutex<Shelves>>);

#[derive(Default)]
struct Shelves {
    /// Each has a lock of its own, since a piece takes a while to copy.
    parcels: BTreeMap<ParcelId, Arc<Mutex<Kept>>>,
    /// The chores whose rows are to stay here.
    depositing: BTreeSet<ChoreId>,
    /// The answers that may still be in their tasks' memory, each with whether it has seen a tick.
    borrowed: BTreeMap<ParcelId, bool>,
    made: u64,
    is_repeatable: bool,
}

enum Kept {
    Feeds(Filling),
    Answer(Vec<Tensor>),
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Shelves {
    fn add(&mut self, kept: Kept) -> ParcelId {
        self.made = self.made.wrapping_add(1);
        // The kernel draws each id, since agents that are forks of one process would share any generator in its memory.
        let drawn = || getrandom::u64().expect("the system has no source of randomness");
        let id = ParcelId(if self.is_repeatable { self.made } else { drawn() });
        self.borrowed.extend(matches!(kept, Kept::Answer(_)).then_some((id, false)));
        self.parcels.insert(id, Arc::new(Mutex::new(kept)));
        id
    }
}

impl Depot {
    /// Has its ids count up from this, for a simulation that must be repeatable. They are then no secrets.
    pub fn count_from(&self, first: u64) {
        let shelves = &mut *lock(&self.0);
        (shelves.made, shelves.is_repeatable) = (first, true);
    }

    /// Answers a client, and gives what the leader must then be told.
    ///
    /// Rule: a client reaches only the parcels whose ids the leader has given it.
    pub fn serve(&self, request: DepotRequest) -> (DepotAnswer, Option<Report>) {
        match request {
            DepotRequest::Ping => (DepotAnswer::Pong, None),
            DepotRequest::Get(id, start, most) => {
                let piece = self.with(id, |kept| match kept {
                    Kept::Answer(tensors) => parcel::piece_of(tensors, start, most),
                    Kept::Feeds(_) => None,
                });
                (piece.map_or(DepotAnswer::Gone(id), |piece| DepotAnswer::Piece(id, start, piece)), None)
            }
            DepotRequest::Put(id, start, piece) => {
                let has_filled = self.with(id, |kept| {
                    let Kept::Feeds(filling) = kept else { return None };
                    let was_full = filling.contents().is_some();
                    filling.add(start, &piece).ok()?;
                    Some(!was_full && filling.contents().is_some())
                });
                let Some(has_filled) = has_filled else { return (DepotAnswer::Gone(id), None) };
                (
                    DepotAnswer::Taken(id, start + piece.bytes().len()),
                    has_filled.then_some(Report::Filled(id)),
                )
            }
        }
    }

    /// Whether a parcel is here.
    pub fn has(&self, id: ParcelId) -> bool {
        lock(&self.0).parcels.contains_key(&id)
    }

    /// A launch's feeds, unless their parcel has been discarded.
    pub fn feeds(&self, fed: Fed) -> Option<Vec<Tensor>> {
        match fed {
            Fed::Values(feeds) => Some(feeds),
            Fed::Parcel(items, id) => self.with(id, |kept| match kept {
                Kept::Feeds(filling) => Some(parcel::join(items, filling.contents()?.into())),
                Kept::Answer(_) => None,
            }),
        }
    }

    /// Copies the answers that clients are slow to collect, so that their tasks get their memory back. This is due about ten times a second.
    pub fn tick(&self) {
        let is_old = |_: &ParcelId, has_aged: &mut bool| std::mem::replace(has_aged, true);
        let old: Vec<_> = lock(&self.0).borrowed.extract_if(.., is_old).collect();
        for (id, _) in old {
            self.with(id, |kept| {
                let Kept::Answer(tensors) = kept else { return None };
                for rows in tensors {
                    let mut copy = Tensor::private(rows.dtype(), rows.shape()).ok()?;
                    copy.bytes_mut().copy_from_slice(rows.bytes());
                    *rows = copy;
                }
                Some(())
            });
        }
    }

    pub(super) fn expect(&self, number: u64, layouts: Vec<Layout>) -> Report {
        Report::Parcel(
            Purpose::Feeds(number),
            lock(&self.0).add(Kept::Feeds(Filling::new(layouts))),
            Vec::new(),
        )
    }

    /// What to tell the leader of a step that is staged everywhere. Large fetches stay here.
    pub(super) fn staged(&self, key: StepKey, fetches: Vec<Tensor>, inline_bytes: usize) -> Report {
        match parcel::split(&fetches, inline_bytes) {
            Some((items, contents)) => {
                Report::Parcel(Purpose::Fetches(key), lock(&self.0).add(Kept::Answer(contents)), items)
            }
            None => Report::Staged(key, fetches),
        }
    }

    /// The order as its task is to have it. A task knows nothing of parcels.
    pub(super) fn note_order(&self, mut order: ChoreOrder) -> ChoreOrder {
        if let Chore::Deposit(rows) = order.chore {
            lock(&self.0).depositing.insert(order.id);
            order.chore = Chore::Read(rows);
        }
        order
    }

    /// What to tell the leader of a chore's outcome.
    pub(super) fn chore_ended(&self, chore: ChoreId, outcome: Result<ChoreOutput, ChoreError>) -> Report {
        let shelves = &mut *lock(&self.0);
        match (shelves.depositing.remove(&chore), outcome) {
            (true, Ok(ChoreOutput::Rows(rows))) => {
                let items = vec![Item::Absent(Layout::of(&rows))];
                let id = shelves.add(Kept::Answer(vec![rows]));
                Report::Parcel(Purpose::Rows(chore), id, items)
            }
            (_, outcome) => Report::Chore(chore, outcome),
        }
    }

    pub(super) fn discard(&self, id: ParcelId) {
        let _freed_without_the_lock = lock(&self.0).parcels.remove(&id);
    }

    pub(super) fn clear(&self) {
        let shelves = &mut *lock(&self.0);
        shelves.parcels.clear();
        shelves.depositing.clear();
    }

    pub(super) fn is_empty(&self) -> bool {
        lock(&self.0).parcels.is_empty()
    }

    fn with<T>(&self, id: ParcelId, act: impl FnOnce(&mut Kept) -> Option<T>) -> Option<T> {
        let kept = lock(&self.0).parcels.get(&id)?.clone();
        act(&mut lock(&kept))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn forks_draw_different_ids_whatever_was_made_before_them() {
        let mut shelves = Shelves::default();
        let mut draw = || shelves.add(Kept::Answer(Vec::new())).0.to_le_bytes();
        draw();
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        // SAFETY: the child only allocates, which the C library keeps possible after a fork, and makes system calls.
        let child = unsafe { libc::fork() };
        if child == 0 {
            let code = i32::from(writer.write_all(&draw()).is_err());
            // SAFETY: this ends the child before it can return to the test's harness.
            unsafe { libc::_exit(code) };
        }
        drop(writer);
        let mut theirs = [0; 8];
        reader.read_exact(&mut theirs).unwrap();
        assert_ne!(draw(), theirs);
    }
}
