//! A task's threads for the checkpoint store. They start with the first request, so most tasks never have one.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, mpsc};

use stepwise_checkpoint::Store;
use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{Part, Piece};
use tokio::runtime::Runtime;

use crate::PartId;

type Niceness = i32;
/// Steps come before saves. But they are waiting for loads, which must not starve on a busy machine.
const WRITING: Niceness = 10;
const READING: Niceness = 0;

pub(super) enum Outcome {
    Written(PartId, Result<Part, ChoreError>),
    Read(PartId, Result<Piece, ChoreError>),
}

#[derive(Default)]
pub(super) struct StoreThread {
    location: String,
    store: Option<Arc<Store>>,
    running: Option<Running>,
    /// The chores bound this, and so the channel of outcomes.
    outstanding: usize,
}

struct Running {
    runtimes: BTreeMap<Niceness, Runtime>,
    outcomes: (mpsc::Sender<Outcome>, mpsc::Receiver<Outcome>),
    /// One byte for each outcome.
    bell: (PipeReader, Arc<PipeWriter>),
}

impl StoreThread {
    pub(super) fn locate(&mut self, location: String) {
        if location != self.location {
            (self.location, self.store) = (location, None);
        }
    }

    pub(super) fn write(&mut self, id: PartId, name: String, piece: Piece) -> io::Result<()> {
        let store = self.store();
        let write = async move { Ok(store?.write_part(&name, &piece).await?) };
        self.spawn(WRITING, async move { Outcome::Written(id, write.await) })
    }

    pub(super) fn read(&mut self, id: PartId, part: Part) -> io::Result<()> {
        let store = self.store();
        let read = async move { Ok(store?.read_part(&part).await?) };
        self.spawn(READING, async move { Outcome::Read(id, read.await) })
    }

    /// Readable when there is an outcome. `None` if none is expected.
    pub(super) fn bell(&self) -> Option<BorrowedFd<'_>> {
        self.running.as_ref().filter(|_| self.outstanding > 0).map(|running| running.bell.0.as_fd())
    }

    pub(super) fn take_outcome(&mut self) -> io::Result<Option<Outcome>> {
        let Some(running) = &mut self.running else { return Ok(None) };
        let Ok(outcome) = running.outcomes.1.try_recv() else { return Ok(None) };
        running.bell.0.read_exact(&mut [0])?;
        self.outstanding -= 1;
        Ok(Some(outcome))
    }

    fn store(&mut self) -> Result<Arc<Store>, ChoreError> {
        match &self.store {
            Some(store) => Ok(store.clone()),
            None => Ok(self.store.insert(Arc::new(Store::open(&self.location)?)).clone()),
        }
    }

    fn spawn(
        &mut self,
        niceness: Niceness,
        request: impl Future<Output = Outcome> + Send + 'static,
    ) -> io::Result<()> {
        let running = match &mut self.running {
            Some(running) => running,
            none => none.insert(Running::start()?),
        };
        let (outcomes, bell) = (running.outcomes.0.clone(), running.bell.1.clone());
        let runtime = match running.runtimes.entry(niceness) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(start_runtime(niceness)?),
        };
        runtime.spawn(async move {
            // Either fails only when the process is on its way out.
            let _ = outcomes.send(request.await);
            let _ = (&*bell).write_all(&[0]);
        });
        self.outstanding += 1;
        Ok(())
    }
}

impl Running {
    fn start() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        Ok(Self { runtimes: BTreeMap::new(), outcomes: mpsc::channel(), bell: (reader, Arc::new(writer)) })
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
