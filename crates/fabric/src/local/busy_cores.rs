//! Which cores a machine's tasks are working on, so that a kernel can borrow the others.
//!
//! Each task writes only its own words, and they are only hints. Those of a dead task stay until it is started again.

use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use super::Segment;
use super::signals::{GROUP_TASKS, group_and_bit};

/// How many of one task's threads can say which core they are on.
const SEATS: usize = 8;

/// For each task of a group, one more than the core of each thread that is at work, or else zero. The main thread's comes first, and counts
/// only while it is awake.
#[repr(C, align(64))]
pub(super) struct Seats([[AtomicU16; SEATS]; GROUP_TASKS]);

/// One task's view of them.
#[derive(Clone)]
pub struct BusyCores {
    segment: Arc<Segment>,
    task: u16,
}

/// A thread other than a task's main one counts as being at work until this is dropped.
pub struct Seat {
    cores: BusyCores,
    index: usize,
}

fn word(core: usize) -> u16 {
    u16::try_from(core + 1).unwrap_or(u16::MAX)
}

impl BusyCores {
    /// For the task with this index. It clears what that task's last life left.
    pub fn new(segment: Arc<Segment>, task: u16) -> Self {
        let cores = Self { segment, task };
        cores.own().iter().for_each(|seat| seat.store(0, Relaxed));
        cores
    }

    fn own(&self) -> &[AtomicU16; SEATS] {
        &self.segment.groups()[group_and_bit(self.task).0].seats.0[usize::from(self.task) % GROUP_TASKS]
    }

    fn note(&self, index: usize, core: usize) {
        // Other tasks' words are on the same line, so it is written only for news.
        if self.own()[index].load(Relaxed) != word(core) {
            self.own()[index].store(word(core), Relaxed);
        }
    }

    /// Says which core the main thread is on.
    pub fn note_main_thread(&self, core: usize) {
        self.note(0, core);
    }

    /// Says that another thread is at work on this core, unless too many have said so.
    pub fn take_seat(&self, core: usize) -> Option<Seat> {
        let take =
            |&index: &usize| self.own()[index].compare_exchange(0, word(core), Relaxed, Relaxed).is_ok();
        (1..SEATS).find(take).map(|index| Seat { cores: self.clone(), index })
    }

    /// Visits the core of each thread that is at work, with the index of its task.
    pub fn for_each(&self, mut visit: impl FnMut(usize, usize)) {
        for (first, group) in (0..).step_by(GROUP_TASKS).zip(self.segment.groups()) {
            let awake = group.awake_tasks();
            for (task, seats) in group.seats.0.iter().enumerate() {
                let words = seats.iter().skip(usize::from(awake >> task & 1 == 0)).map(|it| it.load(Relaxed));
                words.filter(|&word| word > 0).for_each(|word| visit(usize::from(word - 1), first + task));
            }
        }
    }
}

impl Seat {
    /// Says which core the thread is on now.
    pub fn note(&self, core: usize) {
        self.cores.note(self.index, core);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.cores.own()[self.index].store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::{AgentSignals, TaskSignals};

    fn listed(cores: &BusyCores) -> Vec<(usize, usize)> {
        let mut all = Vec::new();
        cores.for_each(|core, task| all.push((core, task)));
        all
    }

    #[test]
    fn a_sleeping_task_is_at_work_only_on_its_other_threads_and_only_in_its_present_life() {
        let segment = Segment::create(41).unwrap();
        let agent = AgentSignals::new(segment.clone()).unwrap();
        let [other, cores] = [0, 35].map(|task| BusyCores::new(segment.clone(), task));
        cores.note_main_thread(0);
        let seat = cores.take_seat(5).unwrap();
        assert_eq!(listed(&other), [(5, 35)]);
        let signals = TaskSignals::new(segment.clone(), 35, agent.event().try_clone().unwrap());
        std::task::Wake::wake(Arc::new(signals));
        seat.note(6);
        assert_eq!(listed(&other), [(0, 35), (6, 35)]);
        drop(seat);
        assert_eq!(listed(&other), [(0, 35)]);
        let seats = Vec::from_iter(std::iter::from_fn(|| cores.take_seat(7)));
        assert_eq!((seats.len(), listed(&other).len()), (SEATS - 1, SEATS));
        BusyCores::new(segment, 35);
        assert_eq!(listed(&other), []);
    }
}
