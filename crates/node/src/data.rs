//! A task's reading of data: the batches that its steps wait for, and the lanes that they come from. And its writing of predictions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use stepwise_data::{Lanes, Outbox, Roots, Waker};
use stepwise_graph::Pure;
use stepwise_worker::{BatchRequest, Task};

/// Once one user's batches have taken this much of a task's thread, the rest of them wait for its next turn.
const BATCH_TURN: Duration = Duration::from_millis(5);

pub(super) struct DataReader {
    roots: Arc<Roots>,
    lanes: Lanes,
    write_roots: Arc<Roots>,
    outbox: Outbox,
    /// In the order asked. The steps in flight bound it.
    waiting: Vec<BatchRequest>,
    /// Whether any has been asked for since they were last served.
    has_news: bool,
    waker: Waker,
}

impl DataReader {
    /// It wakes `waker` whenever a window has been loaded.
    pub(super) fn new(roots: Roots, write_roots: Roots, waker: std::task::Waker) -> Self {
        let waker = Arc::new(move || waker.wake_by_ref());
        Self {
            roots: Arc::new(roots),
            lanes: Lanes::default(),
            write_roots: Arc::new(write_roots),
            outbox: Outbox::default(),
            waiting: Vec::new(),
            has_news: false,
            waker,
        }
    }

    pub(super) fn roots(&self) -> Arc<Roots> {
        self.roots.clone()
    }

    pub(super) fn ask(&mut self, request: BatchRequest) {
        self.waiting.push(request);
        self.has_news = true;
    }

    /// Answers what it can, if anything new has been asked for.
    pub(super) fn serve_news(&mut self, task: &mut Task) {
        if self.has_news {
            self.serve(task);
        }
    }

    /// Answers whatever can be answered by now, and frees what is no longer wanted.
    pub(super) fn advance(&mut self, task: &mut Task) {
        self.serve(task);
        self.lanes.tidy();
        self.outbox.tidy();
    }

    /// A lane's batches are served in order, since a later one would put out the window that an earlier awaits.
    fn serve(&mut self, task: &mut Task) {
        self.has_news = false;
        let (mut held_up, mut spent) = (BTreeSet::new(), BTreeMap::<u32, Duration>::new());
        self.waiting.retain(|BatchRequest { id, op, inputs }| {
            let Some((tenant, charging)) = task.charging_reader_of(*id) else { return false };
            let spent = spent.entry(tenant).or_default();
            if *spent >= BATCH_TURN {
                return true;
            }
            let read = match op {
                Pure::ReadBatch(read) => read,
                Pure::WriteRows(write) => {
                    let began = Instant::now();
                    let outcome = self.outbox.take(write, inputs, &self.write_roots);
                    *spent += began.elapsed();
                    drop(charging);
                    task.batch_read(*id, outcome);
                    return false;
                }
                _ => unreachable!("no other operation uses files"),
            };
            let outcome = match read.address(inputs) {
                Err(error) => Err(error.into()),
                Ok(address) => {
                    let lane = (Arc::as_ptr(&read.dataset), address.lane);
                    if held_up.contains(&lane) {
                        return true;
                    }
                    let began = Instant::now();
                    let outcome =
                        self.lanes.batch(&read.dataset, address, id.launch(), &self.roots, &self.waker);
                    *spent += began.elapsed();
                    let Ok(outcome) = outcome else {
                        held_up.insert(lane);
                        return true;
                    };
                    outcome
                }
            };
            drop(charging);
            task.batch_read(*id, outcome);
            false
        });
        if spent.values().any(|&spent| spent >= BATCH_TURN) {
            (self.waker)();
        }
    }
}
