//! A task's threads for the checkpoint store. They start with the first request, so most tasks never have one.

mod files;
mod reads;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::btree_map::{BTreeMap, Entry};
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Weak, mpsc};
use std::task::Waker;
use std::time::{Duration, Instant};

use stepwise_checkpoint::Store;
use stepwise_data::{HeaderCache, HeaderRoom, TensorRows};
use stepwise_protocol::control::{ChoreError, StoreShare};
use stepwise_protocol::{Part, Piece, StoreIdentity};
use stepwise_worker::PartId;
use tokio::runtime::Runtime;

use self::reads::Read;
use self::writes::Write;
use super::intake::{Intake, Turn};
use super::store_shares::{SHARE_POLL, StoreShares};

type Niceness = i32;
/// Steps come before saves. But they are waiting for loads, which must not starve on a busy machine.
const WRITING: Niceness = 10;
const READING: Niceness = 0;

/// The parts that are being read take no more than this share of the task's memory, or the least if that is more.
const READING_SHARE: u64 = 8;
/// The memory that a task may use for parts that are being read, however small the task is.
const LEAST_READING_BYTES: u64 = 32 << 20;

/// The large parts that are being written take no more than this many times as much: once for saves, and once for imports.
const WRITING_ALLOWANCES: u64 = 2;

/// How often a part that waits behind other workspaces' is looked at again, in case it has waited too long.
const TURN_POLL: Duration = Duration::from_millis(250);

pub(super) enum Outcome {
    Written(PartId, Result<Part, ChoreError>),
    Read(PartId, Result<Piece, ChoreError>),
    FileRead(u64, Result<TensorRows, ChoreError>),
}

/// With its request's turn, if it had waited for one in an [`Intake`].
type Ended = (Option<Turn>, Outcome);

pub(super) struct StoreThreads {
    location: String,
    identity: Option<StoreIdentity>,
    store: Option<Arc<Store>>,
    runtimes: BTreeMap<Niceness, Runtime>,
    outcomes: (mpsc::Sender<Ended>, mpsc::Receiver<Ended>),
    /// The chores bound this, and so the channel.
    outstanding: usize,
    intake: Intake<Read>,
    /// The reads that have begun.
    reading: Vec<(PartId, Part)>,
    /// Who waits for each part of an upload. Thousands of small shards may all want the same, and it is read once for them.
    upload_readers: HashMap<Part, Vec<PartId>>,
    large_writes: Intake<Write>,
    /// The writes that went at once, with their users and sizes.
    small_writes: Vec<(PartId, Option<u32>, u64)>,
    /// What one user's may take. Any more wait among the large ones.
    most_small_bytes: u64,
    /// The bytes a second at which each part is sent, while saves give way to steps.
    write_rate: Option<f64>,
    shares: StoreShares,
    /// Until then a request may be waiting for its share, and not for another request to end.
    shared_until: Option<Instant>,
    /// By the folder that a warm start writes to, and the path of its file. Another warm start reads the header afresh.
    headers: HashMap<(String, String), Weak<HeaderCache>>,
    /// What those take, for each user.
    header_rooms: HashMap<Option<u32>, Weak<HeaderRoom>>,
    /// Outcomes that came with another's.
    settled: VecDeque<Outcome>,
    waker: Waker,
}

impl StoreThreads {
    /// They wake `waker` after each outcome.
    pub(super) fn new(waker: Waker, memory_bytes: u64) -> Self {
        let (location, runtimes, reading, upload_readers, headers, settled) = Default::default();
        let reading_bytes = LEAST_READING_BYTES.max(memory_bytes / READING_SHARE);
        Self {
            location,
            identity: None,
            store: None,
            runtimes,
            outcomes: mpsc::channel(),
            outstanding: 0,
            intake: Intake::new(reading_bytes),
            reading,
            upload_readers,
            large_writes: Intake::new(WRITING_ALLOWANCES * reading_bytes),
            small_writes: Vec::new(),
            most_small_bytes: reading_bytes,
            write_rate: None,
            shares: StoreShares::default(),
            shared_until: None,
            headers,
            header_rooms: HashMap::new(),
            settled,
            waker,
        }
    }

    pub(super) fn locate(&mut self, location: String) {
        if location != self.location {
            (self.location, self.store) = (location, None);
        }
    }

    pub(super) fn expect(&mut self, identity: StoreIdentity) {
        self.identity = Some(identity);
        self.store = None;
    }

    pub(super) fn share(&mut self, share: StoreShare) {
        let now = Instant::now();
        self.shares.set(share, now);
        self.shared_until = Some(now + StoreShare::LEASE);
    }

    pub(super) fn set_write_rate(&mut self, bytes_a_second: Option<f64>) {
        self.write_rate = bytes_a_second;
    }

    /// How soon [`Self::resume`] must be called, if it must.
    pub(super) fn delay(&self) -> Option<Duration> {
        let has_waiting = self.intake.has_waiting() || self.large_writes.has_waiting();
        let has_idle_waiter = self.intake.has_idle_waiter() || self.large_writes.has_idle_waiter();
        (has_waiting && self.shared_until.is_some())
            .then_some(SHARE_POLL)
            .or(has_idle_waiter.then_some(TURN_POLL))
    }

    /// Begins the requests that have waited long enough for their shares, or for their turns.
    pub(super) fn resume(&mut self) -> io::Result<()> {
        if self.shared_until.is_none() && self.delay().is_none() {
            return Ok(());
        }
        self.shared_until.take_if(|until| *until <= Instant::now());
        self.begin_reads()?;
        self.begin_large_writes()
    }

    /// Whether any outcome is still to be taken.
    pub(super) fn is_awaited(&self) -> bool {
        self.outstanding > 0
    }

    /// Call it until there is none, since the waker does not wake for them all.
    pub(super) fn take_outcome(&mut self) -> io::Result<Option<Outcome>> {
        if let Some(outcome) = self.settled.pop_front() {
            return Ok(Some(outcome));
        }
        let Some((turn, outcome)) = self.is_awaited().then(|| self.outcomes.1.try_recv().ok()).flatten()
        else {
            return Ok(None);
        };
        self.outstanding -= 1;
        turn.iter().for_each(|turn| self.shares.note_ended(&turn.folder, turn.began, Instant::now()));
        match (turn, &outcome) {
            (None, Outcome::Written(id, _)) => self.small_writes.retain(|(other, ..)| other != id),
            (None, _) | (_, Outcome::FileRead(..)) => {}
            (Some(turn), Outcome::Read(id, piece)) => {
                self.read_ended(&turn, id, piece)?;
                return Ok(self.settled.pop_front());
            }
            (Some(turn), Outcome::Written(_, part)) => self.write_ended(&turn, part)?,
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

    fn runtime(&mut self, niceness: Niceness) -> io::Result<&Runtime> {
        Ok(match self.runtimes.entry(niceness) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(start_runtime(niceness)?),
        })
    }

    fn spawn(
        &mut self,
        niceness: Niceness,
        turn: Option<Turn>,
        request: impl Future<Output = Outcome> + Send + 'static,
    ) -> io::Result<()> {
        let (outcomes, waker) = (self.outcomes.0.clone(), self.waker.clone());
        turn.iter().for_each(|turn| self.shares.note_begun(turn.folder.clone()));
        self.runtime(niceness)?.spawn(async move {
            // It fails only when the process is on its way out.
            let _ = outcomes.send((turn, request.await));
            waker.wake();
        });
        self.outstanding += 1;
        Ok(())
    }
}

fn start_runtime(niceness: Niceness) -> io::Result<Runtime> {
    // One thread receives about a gigabyte a second, which is less than a load may be offered.
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(if niceness == READING { 4 } else { 1 })
        .thread_name("store")
        // If the system will not have it so, saves are merely less polite.
        .on_thread_start(move || {
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), niceness);
        })
        .enable_all()
        .build()
}
