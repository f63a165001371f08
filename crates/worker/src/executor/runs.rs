//! The steps in flight in one process, and which of them have something to do.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use stepwise_program::Seat;
use stepwise_protocol::StepKey;

use super::RunId;
use super::run::Run;

#[derive(Default)]
pub(super) struct Runs {
    /// In order of id.
    all: VecDeque<(RunId, Box<Run>)>,
    ready: Vec<RunId>,
    ids: FxHashMap<(StepKey, Seat), RunId>,
    last_id: RunId,
}

impl Runs {
    pub fn add(&mut self, run: Box<Run>) {
        self.last_id += 1;
        assert!(self.ids.insert((run.key, run.seat), self.last_id).is_none(), "a step is launched once");
        self.all.push_back((self.last_id, run));
        self.wake(self.last_id);
    }

    pub fn remove(&mut self, id: RunId) -> Box<Run> {
        let (_, run) =
            self.position(id).and_then(|position| self.all.remove(position)).expect("it was running");
        self.ids.remove(&(run.key, run.seat));
        if run.is_queued {
            self.ready.retain(|&other| other != id);
        }
        run
    }

    pub fn keep_only(&mut self, is_kept: impl Fn(&Run) -> bool) {
        self.all.retain(|(_, run)| is_kept(run) || self.ids.remove(&(run.key, run.seat)).is_none());
        self.ready = self.iter().filter(|(_, run)| run.is_queued).map(|(id, _)| id).collect();
    }

    #[inline]
    pub fn id_of(&self, key: StepKey, seat: Seat) -> Option<RunId> {
        self.ids.get(&(key, seat)).copied()
    }

    #[inline]
    pub fn get(&self, id: RunId) -> Option<&Run> {
        Some(&self.all[self.position(id)?].1)
    }

    #[inline]
    pub fn get_mut(&mut self, id: RunId) -> Option<&mut Run> {
        self.position(id).map(|position| &mut *self.all[position].1)
    }

    /// Steps mostly end in order, so the ids are mostly consecutive.
    fn position(&self, id: RunId) -> Option<usize> {
        let guess = self.all.len().wrapping_sub(1 + (self.last_id - id) as usize);
        if self.all.get(guess).is_some_and(|(other, _)| *other == id) {
            return Some(guess);
        }
        self.all.binary_search_by_key(&id, |(id, _)| *id).ok()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (RunId, &Run)> {
        self.all.iter().map(|(id, run)| (*id, &**run))
    }

    #[inline]
    pub fn oldest(&self) -> Option<RunId> {
        self.all.front().map(|(id, _)| *id)
    }

    /// Queues a run for a turn, if it has anything to do.
    pub fn wake(&mut self, id: RunId) {
        self.queue_if(id, |run| run.frame.can_advance());
    }

    #[inline]
    pub fn queue_if(&mut self, id: RunId, needs_turn: impl FnOnce(&Run) -> bool) {
        if let Some(run) = self.get_mut(id).filter(|run| !run.is_queued && needs_turn(run)) {
            run.is_queued = true;
            self.ready.push(id);
        }
    }

    #[inline]
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Takes the queued run of the lowest rank, and of those the oldest.
    #[inline]
    pub fn take_ready(&mut self, rank: impl Fn(&Run) -> i64) -> Option<RunId> {
        let order = |&position: &usize| (self.get(self.ready[position]).map(&rank), self.ready[position]);
        let first = if self.ready.len() == 1 { 0 } else { (0..self.ready.len()).min_by_key(order)? };
        let id = self.ready.swap_remove(first);
        self.get_mut(id).expect("a queued run is running").is_queued = false;
        Some(id)
    }
}
