//! A task's threads for the checkpoint store. They start with the first request, so most tasks never have one.

use std::collections::btree_map::{BTreeMap, Entry};
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Weak, mpsc};
use std::task::Waker;
use std::time::{Duration, Instant};

use stepwise_checkpoint::Store;
use stepwise_data::{DataError, HeaderCache, HeaderRoom, Roots, TensorRead, TensorRows};
use stepwise_protocol::control::{ChoreError, StoreShare};
use stepwise_protocol::{Part, Piece, Rows, StoreIdentity, without_file_names};
use stepwise_worker::PartId;
use tokio::runtime::Runtime;

use super::intake::{Intake, Request};
use super::store_shares::{SHARE_POLL, StoreShares, folder_of};

type Niceness = i32;
/// Steps come before saves. But they are waiting for loads, which must not starve on a busy machine.
const WRITING: Niceness = 10;
const READING: Niceness = 0;
/// Writes of fewer values are no load on the store or the link, and go at once unless their user's have piled up.
const LARGE_BYTES: usize = 1 << 20;

/// The parts that are being read take no more than this share of the task's memory, or the least if that is more.
const READING_SHARE: u64 = 8;
/// The memory that a task may use for parts that are being read, however small the task is.
const LEAST_READING_BYTES: u64 = 32 << 20;

/// The large parts that are being written take no more than this many times as much: once for saves, and once for imports.
const WRITING_ALLOWANCES: u64 = 2;

/// How often a part that waits behind other workspaces' is looked at again, in case those are overdue.
const OVERDUE_POLL: Duration = Duration::from_millis(250);

/// A warm start's file that is slower than this is like a store that is away. One read is about 16 MB.
const FILE_READ_TIMEOUT: Duration = Duration::from_secs(20);
/// A file's header is kept for this long after a warm start last read from it.
const HEADER_KEPT: Duration = Duration::from_secs(5);

pub(super) enum Outcome {
    Written(PartId, Result<Part, ChoreError>),
    Read(PartId, Result<Piece, ChoreError>),
    FileRead(u64, Result<TensorRows, ChoreError>),
}

/// With its request's folder and when it began, if it had waited for its turn in an [`Intake`].
type Timed = (Option<(String, Instant)>, Outcome);

/// A try's folder, when it began, and how it ended.
type Tried = (String, Instant, Result<(), ChoreError>);

/// A read of a part, by the first that asked for it.
type Read = (PartId, Part);
type Write = (PartId, String, Piece);

impl Request for Read {
    fn path(&self) -> &str {
        &self.1.path
    }

    fn bytes(&self) -> u64 {
        self.1.bytes
    }
}

impl Request for Write {
    fn path(&self) -> &str {
        &self.1
    }

    /// Its ids are held twice, since the file's head has a copy.
    fn bytes(&self) -> u64 {
        let id_bytes = if let Rows::Listed(ids) = &self.2.rows { ids.bytes().len() } else { 0 };
        (self.2.values.bytes().len() + 2 * id_bytes) as u64
    }
}

pub(super) struct StoreThreads {
    location: String,
    identity: Option<StoreIdentity>,
    store: Option<Arc<Store>>,
    runtimes: BTreeMap<Niceness, Runtime>,
    outcomes: (mpsc::Sender<Timed>, mpsc::Receiver<Timed>),
    tries: (mpsc::Sender<Tried>, mpsc::Receiver<Tried>),
    /// The chores bound this, and so both channels.
    outstanding: usize,
    intake: Intake<Read>,
    /// The reads that have begun.
    reading: Vec<Read>,
    /// Who waits for each part of an upload. Thousands of small shards may all want the same, and it is read once for them.
    upload_readers: HashMap<Part, Vec<PartId>>,
    large_writes: Intake<Write>,
    /// The large writes that have begun, and their sizes.
    writing: Vec<(PartId, u64)>,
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
            tries: mpsc::channel(),
            outstanding: 0,
            intake: Intake::with_tries(reading_bytes),
            reading,
            upload_readers,
            large_writes: Intake::new(WRITING_ALLOWANCES * reading_bytes),
            writing: Vec::new(),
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
        let may_pass = self.intake.may_be_passed() || self.large_writes.may_be_passed();
        (has_waiting && self.shared_until.is_some())
            .then_some(SHARE_POLL)
            .or(may_pass.then_some(OVERDUE_POLL))
    }

    /// Begins the requests that have waited long enough for their shares, or behind overdue ones.
    pub(super) fn resume(&mut self) -> io::Result<()> {
        if self.shared_until.is_none() && self.delay().is_none() {
            return Ok(());
        }
        self.shared_until.take_if(|until| *until <= Instant::now());
        self.begin_reads()?;
        self.begin_large_writes()
    }

    /// Rule: a chore that is given up frees its turn at once, so its pieces must not go on waiting beside the next one's.
    pub(super) fn write(
        &mut self,
        write: Write,
        tenant_of: impl Fn(PartId) -> Option<u32>,
    ) -> io::Result<()> {
        let tenant = tenant_of(write.0);
        let held: u64 = self.small_writes.iter().filter(|it| it.1 == tenant).map(|it| it.2).sum();
        if write.2.values.bytes().len() < LARGE_BYTES && held + write.bytes() <= self.most_small_bytes {
            self.small_writes.push((write.0, tenant, write.bytes()));
            return self.begin_write(write, None);
        }
        self.large_writes.keep_only(|&(id, ..)| tenant_of(id).is_some());
        self.large_writes.push(write, Instant::now());
        self.begin_large_writes()
    }

    fn begin_large_writes(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some(write) = self.large_writes.admit(now, |folder| self.shares.admits(folder, now)) {
            let folder = write.folder().into();
            self.writing.push((write.0, write.bytes()));
            self.begin_write(write, Some(folder))?;
        }
        Ok(())
    }

    fn begin_write(&mut self, (id, name, piece): Write, admitted: Option<String>) -> io::Result<()> {
        let store = self.store().map(|store| store.paced(self.write_rate));
        let write = async move { Ok(store?.write_part(&name, &piece).await?) };
        self.spawn(WRITING, admitted, async move { Outcome::Written(id, write.await) })
    }

    pub(super) fn link(&mut self, id: PartId, name: String, part: Part) -> io::Result<()> {
        let store = self.store();
        let link = async move { Ok(store?.link_part(&name, &part).await?) };
        self.spawn(READING, None, async move { Outcome::Written(id, link.await) })
    }

    pub(super) fn read(&mut self, id: PartId, part: Part) -> io::Result<()> {
        if is_upload(&id) {
            let readers = self.upload_readers.entry(part.clone()).or_default();
            readers.push(id);
            if readers.len() > 1 {
                return Ok(());
            }
        }
        self.intake.push((id, part), Instant::now());
        self.begin_reads()
    }

    /// Drops the reads of uploads that have not begun, and whose steps have all ended.
    pub(super) fn keep_reading_only(&mut self, is_awaited: impl Fn(PartId) -> bool) {
        let is_begun = |part: &Part| self.reading.iter().any(|(id, other)| is_upload(id) && other == part);
        self.upload_readers
            .retain(|part, readers| readers.iter().copied().any(&is_awaited) || is_begun(part));
        self.intake.keep_only(|(id, part)| !is_upload(id) || self.upload_readers.contains_key(part));
    }

    fn settle_read(&mut self, (id, part): Read, outcome: &Result<Piece, ChoreError>) {
        let readers = is_upload(&id).then(|| self.upload_readers.remove(&part)).flatten().unwrap_or(vec![id]);
        self.settled.extend(readers.into_iter().map(|id| Outcome::Read(id, outcome.clone())));
    }

    /// An import reads its file here, since it has the same need of threads.
    pub(super) fn read_file(
        &mut self,
        (job, tenant): (u64, Option<u32>),
        read: TensorRead,
        folder: String,
        roots: Arc<Roots>,
    ) -> io::Result<()> {
        let header = self.header_cache(tenant, (folder, read.path.clone()));
        self.spawn(READING, None, async move {
            let silence = ChoreError::Store(format!("{} does not answer", read.path));
            let kept = header.clone();
            let reading = tokio::task::spawn_blocking(move || read.perform(&roots, header));
            let outcome = match tokio::time::timeout(FILE_READ_TIMEOUT, reading).await {
                Ok(Ok(Ok(rows))) => Ok(rows),
                Ok(Ok(Err(DataError::Crowded(_)))) => Err(ChoreError::Crowded),
                Ok(Ok(Err(error))) if error.is_transient() => Err(ChoreError::Store(error.to_string())),
                Ok(Ok(Err(error))) => Err(ChoreError::Invalid(error.to_string())),
                Ok(Err(panic)) => Err(ChoreError::Invalid(panic.to_string())),
                Err(_) => Err(silence),
            };
            tokio::spawn(async move {
                tokio::time::sleep(HEADER_KEPT).await;
                drop(kept);
            });
            Outcome::FileRead(job, outcome)
        })
    }

    fn header_cache(&mut self, tenant: Option<u32>, key: (String, String)) -> Arc<HeaderCache> {
        self.headers.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let room = self.header_rooms.get(&tenant).and_then(Weak::upgrade).unwrap_or_default();
            self.header_rooms.retain(|_, room| room.strong_count() > 0);
            self.header_rooms.insert(tenant, Arc::downgrade(&room));
            let header = Arc::new(HeaderCache::within(room));
            self.headers.retain(|_, header| header.strong_count() > 0);
            self.headers.insert(key, Arc::downgrade(&header));
            header
        })
    }

    fn begin_reads(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some(request) = self.intake.admit(now, |folder| self.shares.admits(folder, now)) {
            let (folder, (id, part)) = (request.folder().into(), request.clone());
            self.reading.push(request);
            let store = self.store();
            let read = async move {
                Ok(match id {
                    PartId::Verification { .. } => store?.verify_part(&part).await?,
                    _ => store?.read_part(&part).await?,
                })
            };
            self.spawn(READING, Some(folder), async move { Outcome::Read(id, read.await) })?;
        }
        while let Some(read) = self.intake.next_try(now, |folder| self.shares.admits(folder, now)) {
            let (folder, part) = (read.folder().into(), read.1.clone());
            let (store, tries, waker) = (self.store(), self.tries.0.clone(), self.waker.clone());
            let attempt = async move { Ok(store?.try_part(&part).await?) };
            self.runtime(READING)?.spawn(async move {
                // It fails only when the process is on its way out.
                let _ = tries.send((folder, now, attempt.await));
                waker.wake();
            });
            self.outstanding += 1;
        }
        Ok(())
    }

    fn take_tries(&mut self) -> io::Result<()> {
        while let Some((folder, began, outcome)) =
            self.is_awaited().then(|| self.tries.1.try_recv().ok()).flatten()
        {
            self.outstanding -= 1;
            let failure = outcome.err();
            for read in self.intake.try_ended(&folder, failure.is_some(), began, Instant::now()) {
                self.settle_read(read, &Err(failure.clone().expect("only a failure fails reads")));
            }
            self.begin_reads()?;
        }
        Ok(())
    }

    /// Whether any outcome is still to be taken.
    pub(super) fn is_awaited(&self) -> bool {
        self.outstanding > 0
    }

    /// Call it until there is none, since the waker does not wake for them all.
    pub(super) fn take_outcome(&mut self) -> io::Result<Option<Outcome>> {
        self.take_tries()?;
        if let Some(outcome) = self.settled.pop_front() {
            return Ok(Some(outcome));
        }
        let Some((admitted, outcome)) = self.is_awaited().then(|| self.outcomes.1.try_recv().ok()).flatten()
        else {
            return Ok(None);
        };
        self.outstanding -= 1;
        admitted.iter().for_each(|(folder, began)| self.shares.note_ended(folder, *began, Instant::now()));
        match (admitted, &outcome) {
            (None, Outcome::Written(id, _)) => self.small_writes.retain(|(other, ..)| other != id),
            (None, _) | (_, Outcome::FileRead(..)) => {}
            (Some((folder, began)), Outcome::Read(id, piece)) => {
                let position = self.reading.iter().position(|(other, _)| other == id).expect("it had begun");
                let read = self.reading.swap_remove(position);
                self.intake.ended(&folder, read.bytes(), began, Instant::now());
                self.settle_read(read, piece);
                if let Err(ChoreError::Store(why)) = piece {
                    for read in self.intake.give_up(&folder, began, Instant::now()) {
                        let failure = shared_failure(&folder, why, read.path());
                        self.settle_read(read, &Err(failure));
                    }
                }
                self.begin_reads()?;
                return Ok(self.settled.pop_front());
            }
            (Some((folder, began)), Outcome::Written(id, part)) => {
                let position = self.writing.iter().position(|(other, _)| other == id).expect("it had begun");
                let (_, bytes) = self.writing.swap_remove(position);
                self.large_writes.ended(&folder, bytes, began, Instant::now());
                if let Err(ChoreError::Store(why)) = part {
                    let refuse =
                        |(id, name, _): Write| Outcome::Written(id, Err(shared_failure(&folder, why, &name)));
                    let failed = self.large_writes.give_up(&folder, began, Instant::now());
                    self.settled.extend(failed.into_iter().map(refuse));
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

    fn runtime(&mut self, niceness: Niceness) -> io::Result<&Runtime> {
        Ok(match self.runtimes.entry(niceness) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(start_runtime(niceness)?),
        })
    }

    fn spawn(
        &mut self,
        niceness: Niceness,
        admitted: Option<String>,
        request: impl Future<Output = Outcome> + Send + 'static,
    ) -> io::Result<()> {
        let (outcomes, waker) = (self.outcomes.0.clone(), self.waker.clone());
        admitted.iter().for_each(|folder| self.shares.note_begun(folder.clone()));
        self.runtime(niceness)?.spawn(async move {
            // It fails only when the process is on its way out.
            let _ = outcomes.send((admitted.map(|folder| (folder, Instant::now())), request.await));
            waker.wake();
        });
        self.outstanding += 1;
        Ok(())
    }
}

/// What the request for `path` is told when it fails along with one of `folder`. The names of files tell of steps and rows.
fn shared_failure(folder: &str, why: &str, path: &str) -> ChoreError {
    ChoreError::Store(if folder_of(path) == folder { why.into() } else { without_file_names(why) })
}

fn is_upload(id: &PartId) -> bool {
    matches!(id, PartId::Upload { .. })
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

#[cfg(test)]
mod tests {
    use stepwise_tensor::Tensor;

    use super::*;

    fn next_outcome(threads: &mut StoreThreads) -> Outcome {
        loop {
            match threads.take_outcome().unwrap() {
                Some(outcome) => return outcome,
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    #[test]
    fn the_writes_of_chores_that_were_given_up_take_only_so_much_memory() {
        let folder = tempfile::tempdir().unwrap();
        let mut threads = StoreThreads::new(Waker::noop().clone(), 128 << 20);
        threads.locate(folder.path().to_str().unwrap().into());
        let values = Tensor::zeros(stepwise_tensor::DType::Bool, &[1, 16 << 20]).unwrap();
        // The store refuses this name, but no outcome is taken. So it is like one that has yet to answer.
        let write = |job, position| {
            let piece = Piece { rows: Rows::Range(0..1), values: values.clone() };
            (PartId::Job { job, position }, "workspaces/ada/..".into(), piece)
        };
        // Quick writes have made room for many more. Their times are ahead, so that the room is kept however slowly this runs.
        let later = Instant::now() + Duration::from_secs(3600);
        for _ in 0..20 {
            threads.large_writes.push(write(0, 0), later);
            let quick = threads.large_writes.admit(later, |_| true).unwrap();
            threads.large_writes.ended("ada", quick.bytes(), later, later);
        }
        for job in 1..=10 {
            let tenant_of = |id| matches!(id, PartId::Job { job: other, .. } if other == job).then_some(0);
            (0..4).for_each(|position| threads.write(write(job, position), tenant_of).unwrap());
        }
        let waiting = threads.large_writes.give_up("ada", later, later);
        assert_eq!(threads.outstanding, 4);
        assert_eq!(Vec::from_iter(waiting.iter().map(|it| it.0)), [0, 1, 2, 3].map(|at| write(10, at).0));
    }

    #[test]
    fn a_users_small_writes_and_their_ids_take_only_so_much_memory() {
        let folder = tempfile::tempdir().unwrap();
        let mut threads = StoreThreads::new(Waker::noop().clone(), 128 << 20);
        threads.locate(folder.path().to_str().unwrap().into());
        let zeros = |dtype| Tensor::zeros(dtype, &[1 << 19]).unwrap();
        let (ids, values) = (zeros(stepwise_tensor::DType::I64), zeros(stepwise_tensor::DType::Bool));
        // The store refuses this name, so it is like one that has yet to answer until the outcome is taken.
        let write = |threads: &mut StoreThreads, job, tenant| {
            let piece = Piece { rows: Rows::Listed(ids.clone()), values: values.clone() };
            let id = PartId::Job { job, position: 0 };
            threads
                .write((id, "workspaces/ada/..".into(), piece), |it| (it == id).then_some(tenant))
                .unwrap();
            threads.outstanding
        };
        let begun = Vec::from_iter((0..6).map(|job| write(&mut threads, job, 0)));
        assert_eq!(begun, [1, 2, 3, 4, 4, 4], "three go at once, and one has its turn");
        assert_eq!(write(&mut threads, 6, 1), 5, "another user's does not wait");
        while threads.is_awaited() {
            next_outcome(&mut threads);
        }
        assert!(threads.small_writes.is_empty());
    }

    #[test]
    fn a_read_that_fails_with_a_silent_one_names_no_file_of_another_workspace() {
        let (mut threads, began) =
            (StoreThreads::new(Waker::noop().clone(), 0), Instant::now() - Duration::from_secs(12));
        let read = |job, path: &str| {
            (PartId::Job { job, position: 0 }, Part { path: path.into(), span: 0..1, bytes: 1, checksum: 0 })
        };
        let silent = read(0, "workspaces/ada/parts/1-77/0-123456");
        [silent.clone(), read(1, "workspaces/bob/parts/1")]
            .into_iter()
            .for_each(|it| threads.intake.push(it, began));
        threads.reading.extend(threads.intake.admit(began, |_| true));
        let failure = |file| ChoreError::Store(format!("workspaces/ada/parts/{file} does not answer"));
        let outcome = Outcome::Read(silent.0, Err(failure("1-77/0-123456")));
        threads.outcomes.0.send((Some((silent.folder().into(), began)), outcome)).unwrap();
        threads.outstanding += 1;
        threads.shares.note_begun(silent.folder().into());
        for file in ["1-77/0-123456", "*"] {
            assert!(
                matches!(next_outcome(&mut threads), Outcome::Read(_, Err(error)) if error == failure(file))
            );
        }
    }

    #[test]
    fn a_part_is_read_beside_those_of_four_workspaces_that_are_silent() {
        let folder = tempfile::tempdir().unwrap();
        let mut threads = StoreThreads::new(Waker::noop().clone(), 0);
        threads.locate(folder.path().to_str().unwrap().into());
        let id = |job| PartId::Job { job, position: 0 };
        let piece = Piece { rows: Rows::Range(0..1), values: Tensor::scalar(1i64).reshaped(&[1]).unwrap() };
        threads.write((id(0), "workspaces/ada/part".into(), piece.clone()), |_| Some(0)).unwrap();
        let Outcome::Written(_, Ok(sound)) = next_outcome(&mut threads) else { panic!() };

        // Opening a pipe that nobody writes to hangs, as a dead file server does.
        for job in 1..=4 {
            let path = format!("workspaces/{job}/part");
            std::fs::create_dir(folder.path().join(&path).parent().unwrap()).unwrap();
            rustix::fs::mkfifoat(rustix::fs::CWD, folder.path().join(&path), rustix::fs::Mode::RWXU).unwrap();
            threads.read(id(job), Part { path, ..sound.clone() }).unwrap();
        }
        threads.read(id(5), sound).unwrap();
        let outcome = loop {
            threads.resume().unwrap();
            match threads.take_outcome().unwrap() {
                Some(Outcome::Read(read, outcome)) if read == id(5) => break outcome,
                _ => std::thread::sleep(Duration::from_millis(1)),
            }
        };
        assert_eq!(outcome, Ok(piece));
    }

    #[test]
    fn a_part_that_the_store_refuses_fails_no_read_of_another_workspace() {
        let folder = tempfile::tempdir().unwrap();
        let mut threads = StoreThreads::new(Waker::noop().clone(), 1 << 30);
        threads.locate(folder.path().to_str().unwrap().into());
        let id = |job| PartId::Job { job, position: 0 };
        let piece = Piece { rows: Rows::Range(0..1), values: Tensor::scalar(1i64).reshaped(&[1]).unwrap() };
        threads.write((id(0), "workspaces/ada/part".into(), piece.clone()), |_| Some(0)).unwrap();
        let Outcome::Written(_, Ok(sound)) = next_outcome(&mut threads) else { panic!() };

        // A name that goes through a loop of links fails as an outage does, and at once.
        std::os::unix::fs::symlink("loop", folder.path().join("workspaces/mallory")).unwrap();
        std::os::unix::fs::symlink("mallory", folder.path().join("workspaces/loop")).unwrap();
        threads.read(id(1), Part { path: "workspaces/mallory/part".into(), ..sound.clone() }).unwrap();
        threads.read(id(2), sound).unwrap();
        assert!(threads.intake.has_waiting());
        assert!(matches!(next_outcome(&mut threads), Outcome::Read(_, Err(ChoreError::Store(_)))));
        assert!(matches!(next_outcome(&mut threads), Outcome::Read(_, Ok(read)) if read == piece));
    }
}
