//! A task's reading of data: the batches that its steps wait for, and the lanes that they come from.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::event::{EventfdFlags, eventfd};
use stepwise_data::{Lanes, Roots, Waker};

use crate::Task;
use crate::executor::BatchRequest;

pub(super) struct DataReader {
    roots: Arc<Roots>,
    lanes: Lanes,
    /// In the order asked. The steps in flight bound it.
    waiting: Vec<BatchRequest>,
    bell: Arc<OwnedFd>,
    waker: Waker,
}

impl DataReader {
    pub(super) fn new(roots: Roots) -> io::Result<Self> {
        let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let rung = bell.clone();
        let waker = Arc::new(move || {
            // It fails only if it has been rung more often than it can count.
            let _ = rustix::io::write(&rung, &1u64.to_ne_bytes());
        });
        Ok(Self { roots: Arc::new(roots), lanes: Lanes::default(), waiting: Vec::new(), bell, waker })
    }

    pub(super) fn ask(&mut self, request: BatchRequest, task: &mut Task) {
        self.waiting.push(request);
        self.serve(task);
    }

    /// Readable when a window has been loaded. `None` if no step waits for one.
    pub(super) fn bell(&self) -> Option<BorrowedFd<'_>> {
        (!self.waiting.is_empty()).then(|| self.bell.as_fd())
    }

    /// Answers whatever can be answered by now, and frees what is no longer wanted.
    pub(super) fn advance(&mut self, task: &mut Task) {
        if !self.waiting.is_empty() {
            // Silencing it first means that no window which arrives later goes unnoticed.
            let _ = rustix::io::read(&self.bell, &mut [0; 8]);
            self.serve(task);
        }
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
