//! The threads on which a process runs its long instructions.

use std::cell::RefCell;
use std::rc::Rc;

use stepwise_worker::{Job, Spawner};

use crate::world::Env;

/// The chance that a long instruction ends in any one turn of its process.
const ENDS_IN_A_TURN: f64 = 0.5;

/// The instructions that have been handed over and have not ended.
#[derive(Default)]
pub struct Threads(Rc<RefCell<Vec<Job>>>);

impl Threads {
    pub fn spawner(&self) -> Spawner {
        let jobs = self.0.clone();
        Box::new(move |job| jobs.borrow_mut().push(job))
    }

    pub fn are_busy(&self) -> bool {
        !self.0.borrow().is_empty()
    }

    /// Lets some of the instructions end.
    pub fn advance(&self, env: &mut Env) {
        self.0
            .borrow_mut()
            .extract_if(.., |_| env.random.chance(ENDS_IN_A_TURN))
            .for_each(|mut job| job.run());
    }
}
