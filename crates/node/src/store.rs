//! A task's threads for the checkpoint store. They start with the first request, so most tasks never have one.

use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use stepwise_checkpoint::Store;
use stepwise_data::{DataError, Roots, TensorRead, TensorRows};
use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{Part, Piece, StoreId};
use stepwise_worker::PartId;
use tokio::runtime::Runtime;

use super::fd_waker::FdWaker;
use super::intake::Intake;

type Niceness = i32;
/// Steps come before saves. But they are waiting for loads, which must not starve on a busy machine.
const WRITING: Niceness = 10;
const READING: Niceness = 0;
/// Smaller writes are no load on the store or the link, and go at once.
const LARGE_BYTES: usize = 1 << 20;

/// A file system that hangs is like a store that is away. One read is about 16 MB.
const FILE_READ_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) enum Outcome {
    Written(PartId, Result<Part, ChoreError>),
    Read(PartId, Result<Piece, ChoreError>),
    FileRead(u64, Result<TensorRows, ChoreError>),
}

/// With when its request began, if it had waited for its turn in an [`Intake`].
type Timed = (Option<Instant>, Outcome);

pub(super) struct StoreThreads {
    location: String,
    identity: Option<StoreId>,
    store: Option<Arc<Store>>,
    runtimes: BTreeMap<Niceness, Runtime>,
    outcomes: (mpsc::Sender<Timed>, mpsc::Receiver<Timed>),
    /// The chores bound this, and so the channel of outcomes.
    outstanding: usize,
    intake: Intake<(PartId, Part)>,
    large_writes: Intake<(PartId, String, Piece)>,
    /// The outcomes of requests that were never begun.
    refused: VecDeque<Outcome>,
    fd_waker: FdWaker,
}

impl StoreThreads {
    /// They wake `fd_waker` after each outcome.
    pub(super) fn new(fd_waker: FdWaker) -> Self {
        let (location, runtimes, intake, large_writes, refused) = Default::default();
        Self {
            location,
            identity: None,
            store: None,
            runtimes,
            outcomes: mpsc::channel(),
            outstanding: 0,
            intake,
            large_writes,
            refused,
            fd_waker,
        }
    }

    pub(super) fn locate(&mut self, location: String) {
        if location != self.location {
            (self.location, self.store) = (location, None);
        }
    }

    pub(super) fn expect(&mut self, identity: StoreId) {
        self.identity = Some(identity);
        self.store = None;
    }

    pub(super) fn write(&mut self, id: PartId, name: String, piece: Piece) -> io::Result<()> {
        if piece.values.bytes().len() < LARGE_BYTES {
            return self.begin_write((id, name, piece), false);
        }
        self.large_writes.push((id, name, piece), Instant::now());
        self.begin_large_writes()
    }

    fn begin_large_writes(&mut self) -> io::Result<()> {
        while let Some(write) = self.large_writes.admit() {
            self.begin_write(write, true)?;
        }
        Ok(())
    }

    fn begin_write(&mut self, (id, name, piece): (PartId, String, Piece), is_large: bool) -> io::Result<()> {
        let store = self.store();
        let write = async move { Ok(store?.write_part(&name, &piece).await?) };
        self.spawn(WRITING, is_large, async move { Outcome::Written(id, write.await) })
    }

    pub(super) fn read(&mut self, id: PartId, part: Part) -> io::Result<()> {
        self.intake.push((id, part), Instant::now());
        self.begin_reads()
    }

    /// An import reads its file here, since it has the same need of threads.
    pub(super) fn read_file(&mut self, job: u64, read: TensorRead, roots: Arc<Roots>) -> io::Result<()> {
        self.spawn(READING, false, async move {
            let silence = ChoreError::Store(format!("{} does not answer", read.path));
            let reading = tokio::task::spawn_blocking(move || read.perform(&roots));
            let outcome = match tokio::time::timeout(FILE_READ_TIMEOUT, reading).await {
                Ok(Ok(Ok(rows))) => Ok(rows),
                Ok(Ok(Err(error @ DataError::Unreachable { .. }))) => {
                    Err(ChoreError::Store(error.to_string()))
                }
                Ok(Ok(Err(error))) => Err(ChoreError::Invalid(error.to_string())),
                Ok(Err(panic)) => Err(ChoreError::Invalid(panic.to_string())),
                Err(_) => Err(silence),
            };
            Outcome::FileRead(job, outcome)
        })
    }

    fn begin_reads(&mut self) -> io::Result<()> {
        while let Some((id, part)) = self.intake.admit() {
            let store = self.store();
            let read = async move {
                Ok(match id {
                    PartId::Verification { .. } => store?.verify_part(&part).await?,
                    _ => store?.read_part(&part).await?,
                })
            };
            self.spawn(READING, true, async move { Outcome::Read(id, read.await) })?;
        }
        Ok(())
    }

    /// Whether any outcome is still to be taken.
    pub(super) fn is_awaited(&self) -> bool {
        self.outstanding > 0
    }

    /// Call it until there is none, since the waker does not wake for them all.
    pub(super) fn take_outcome(&mut self) -> io::Result<Option<Outcome>> {
        let Some((began, outcome)) = self.is_awaited().then(|| self.outcomes.1.try_recv().ok()).flatten()
        else {
            return Ok(self.refused.pop_front());
        };
        self.outstanding -= 1;
        match (began, &outcome) {
            (None, _) | (_, Outcome::FileRead(..)) => {}
            (Some(began), Outcome::Read(_, piece)) => {
                self.intake.ended(began, Instant::now());
                if let Err(error @ ChoreError::Store(_)) = piece {
                    let refuse = |(id, _)| Outcome::Read(id, Err(error.clone()));
                    self.refused.extend(self.intake.give_up().into_iter().map(refuse));
                }
                self.begin_reads()?;
            }
            (Some(began), Outcome::Written(_, part)) => {
                self.large_writes.ended(began, Instant::now());
                if let Err(error @ ChoreError::Store(_)) = part {
                    let refuse = |(id, _, _)| Outcome::Written(id, Err(error.clone()));
                    self.refused.extend(self.large_writes.give_up().into_iter().map(refuse));
                }
                self.begin_large_writes()?;
            }
        }
        Ok(Some(outcome))
    }

    fn store(&mut self) -> Result<Arc<Store>, ChoreError> {
        match &self.store {
            Some(store) => Ok(store.clone()),
            None => {
                Ok(self.store.insert(Arc::new(Store::open(&self.location)?.expecting(self.identity))).clone())
            }
        }
    }

    fn spawn(
        &mut self,
        niceness: Niceness,
        was_admitted: bool,
        request: impl Future<Output = Outcome> + Send + 'static,
    ) -> io::Result<()> {
        let (outcomes, fd_waker) = (self.outcomes.0.clone(), self.fd_waker.clone());
        let runtime = match self.runtimes.entry(niceness) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(start_runtime(niceness)?),
        };
        runtime.spawn(async move {
            // It fails only when the process is on its way out.
            let _ = outcomes.send((was_admitted.then(Instant::now), request.await));
            fd_waker.wake();
        });
        self.outstanding += 1;
        Ok(())
    }
}

fn start_runtime(niceness: Niceness) -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("store")
        // If the system will not have it so, saves are merely less polite.
        .on_thread_start(move || {
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), niceness);
        })
        .enable_all()
        .build()
}
