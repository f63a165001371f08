//! A task's reading of data: the batches that its steps wait for, and the lanes that they come from.

use std::sync::Arc;

use stepwise_data::{Lanes, Roots, Waker};
use stepwise_worker::{BatchRequest, Task};

use super::fd_waker::FdWaker;

pub(super) struct DataReader {
    roots: Arc<Roots>,
    lanes: Lanes,
    /// In the order asked. The steps in flight bound it.
    waiting: Vec<BatchRequest>,
    waker: Waker,
}

impl DataReader {
    /// It wakes `fd_waker` whenever a window has been loaded.
    pub(super) fn new(roots: Roots, fd_waker: FdWaker) -> Self {
        let waker = Arc::new(move || fd_waker.wake());
        Self { roots: Arc::new(roots), lanes: Lanes::default(), waiting: Vec::new(), waker }
    }

    pub(super) fn roots(&self) -> Arc<Roots> {
        self.roots.clone()
    }

    pub(super) fn ask(&mut self, request: BatchRequest, task: &mut Task) {
        self.waiting.push(request);
        self.serve(task);
    }

    /// Whether any step waits for a window.
    pub(super) fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Answers whatever can be answered by now, and frees what is no longer wanted.
    pub(super) fn advance(&mut self, task: &mut Task) {
        self.serve(task);
        self.lanes.tidy();
    }

    /// A lane's batches are served in order, since a later one would put out the window that an earlier awaits.
    fn serve(&mut self, task: &mut Task) {
        let mut held_up = Vec::new();
        self.waiting.retain(|BatchRequest { id, read, inputs }| {
            let outcome = match read.arguments(inputs) {
                _ if !task.awaits(*id) => return false,
                Err(error) => Err(error.into()),
                Ok(arguments @ (_, lane)) => {
                    let lane = (Arc::as_ptr(&read.dataset), lane);
                    if held_up.contains(&lane) {
                        return true;
                    }
                    let Ok(outcome) =
                        self.lanes.batch(&read.dataset, arguments, id.launch(), &self.roots, &self.waker)
                    else {
                        held_up.push(lane);
                        return true;
                    };
                    outcome
                }
            };
            task.batch_read(*id, outcome);
            false
        });
    }
}
