//! How many steps there is memory for, while one plan hands over to the next.

use crate::planner::Fingerprint;

/// What one step in flight takes of the memory that its plan was made for. Each plan of a compiled step counts on all of the same memory.
#[derive(Clone, Copy, Debug)]
pub struct MemoryShare {
    pub step: Fingerprint,
    /// There is room for this many.
    pub one_in: u32,
}

impl MemoryShare {
    pub fn fits_beside(self, others: impl Iterator<Item = Self>) -> bool {
        let (room, others) = (f64::from(self.one_in), others.filter(|other| other.step == self.step));
        others.map(|other| room / f64::from(other.one_in)).sum::<f64>() + 1.0 <= room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_plan_gets_only_the_memory_that_the_old_ones_steps_have_left() {
        let share = |step, one_in| MemoryShare { step: Fingerprint(step), one_in };
        let admitted = |new: MemoryShare, mut held: Vec<MemoryShare>| {
            let before = held.len();
            while new.fits_beside(held.iter().copied()) {
                held.push(new);
            }
            held.len() - before
        };
        assert_eq!([1, 3, 49].map(|one_in| admitted(share(0, one_in), Vec::new())), [1, 3, 49]);
        assert_eq!([4, 3, 1].map(|old| admitted(share(0, 16), vec![share(0, 4); old])), [0, 4, 12]);
        assert_eq!(admitted(share(0, 1), vec![share(0, 16)]), 0);
        assert_eq!(admitted(share(0, 4), vec![share(1, 4); 4]), 4);
    }
}
