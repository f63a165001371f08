//! The batches that a task has been given to write, and the files that it is making of them. Nothing here blocks.
//!
//! A file is written only while its folder's marker has the hash of the prediction's token. Whoever put that there could write the
//! folder, and it goes before the result counts as finished. Any write that is late has the same rows as the file that it replaces.

use std::collections::{BTreeMap, HashMap};
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use sha2::{Digest, Sha256};
use stepwise_graph::ops::{FileState, Outputs, Target, WriteRows};
use stepwise_tensor::account::{self, Reservation, charging};
use stepwise_tensor::{DType, Tensor};
use twox_hash::XxHash3_64;

use crate::encode::parquet_of;
use crate::{DataError, Result, Roots};

/// The file that stands in a folder until its prediction has finished. Its name makes every reader of Parquet refuse the folder.
const MARKER: &str = "UNFINISHED.parquet";
/// Only so much is read of the small file that marks a prediction's folder.
const MOST_MARKER_BYTES: u64 = 16 << 20;
/// A prediction's files have this many digits of its token's hash in their names, which tells them from any other's.
const TAG_DIGITS: usize = 16;
/// A prediction's batches are kept for so long after its last plan has gone, in case another follows.
const KEPT_WITHOUT_A_PLAN: Duration = Duration::from_secs(10);
/// The most files of one prediction that a task writes at once.
const MOST_WRITES: usize = 8;
/// What a batch that waits to be written takes beside its values, for each column.
const COLUMN_BYTES: usize = 256;

/// Those of one process.
#[derive(Default)]
pub struct Outbox {
    /// By the address of their user's account.
    jobs: HashMap<(Option<usize>, Target), Job>,
}

struct Job {
    /// That of the last plan to have used it.
    target: Weak<Target>,
    planned_at: Instant,
    batches: BTreeMap<u64, Batch>,
    /// Each stays until its outcome has been told.
    writes: BTreeMap<u64, Arc<OnceLock<Result<()>>>>,
    /// The last few that have been written, since later steps in flight ask too.
    written: Vec<u64>,
}

struct Batch {
    hash: i64,
    columns: Vec<Tensor>,
    _memory: Reservation,
}

impl Outbox {
    /// Runs the operation. Memory is charged to the thread's account.
    pub fn take(&mut self, write: &WriteRows, inputs: &[Tensor], roots: &Arc<Roots>) -> Result<Outputs> {
        let (order, columns) = write.order(inputs)?;
        let user = account::current().map(|it| Arc::as_ptr(&it).addr());
        let job = self.jobs.entry((user, Target::clone(&write.target))).or_insert_with(|| {
            let (batches, writes, written) = Default::default();
            Job { target: Weak::new(), planned_at: Instant::now(), batches, writes, written }
        });
        job.target = Arc::downgrade(&write.target);
        let mut hash = 0;
        if let Some(number) = order.batch {
            let batch = Batch::new(number, columns)?;
            hash = batch.hash;
            job.batches.insert(number, batch);
        }
        let ask = |(file, batches, hash)| job.ask(file, batches, hash, &write.target, roots);
        let state = order.file.map(ask).transpose()?.unwrap_or(FileState::Lacking);
        let mut answer = Tensor::scratch(DType::I64, &[3])?;
        answer.values_mut().copy_from_slice(&[hash, columns[0].rows() as i64, state as i64]);
        Ok(Outputs::from_iter([answer]))
    }

    /// Frees what no plan can ask for any more.
    pub fn tidy(&mut self) {
        self.jobs.retain(|_, job| {
            if job.target.strong_count() > 0 {
                job.planned_at = Instant::now();
            }
            job.planned_at.elapsed() < KEPT_WITHOUT_A_PLAN
        });
    }
}

impl Batch {
    /// The columns are copied, since they may be lent by another process.
    fn new(number: u64, lent: &[Tensor]) -> Result<Self> {
        let (mut hasher, mut columns) = (XxHash3_64::with_seed(number), Vec::new());
        let _memory = Reservation::of(lent.len() * COLUMN_BYTES)?;
        for column in lent {
            let mut copy = Tensor::scratch(column.dtype(), column.shape())?;
            copy.bytes_mut().copy_from_slice(column.bytes());
            (column.shape(), column.bytes()).hash(&mut hasher);
            columns.push(copy);
        }
        Ok(Self { hash: hasher.finish() as i64, columns, _memory })
    }
}

impl Job {
    fn ask(
        &mut self,
        file: u64,
        numbers: Range<u64>,
        hash: i64,
        target: &Arc<Target>,
        roots: &Arc<Roots>,
    ) -> Result<FileState> {
        if let Some(outcome) = self.writes.get(&file).map(|it| it.get().cloned()) {
            let Some(outcome) = outcome else { return Ok(FileState::Writing) };
            self.writes.remove(&file);
            outcome?;
            self.written.insert(0, file);
            self.written.truncate(4 * MOST_WRITES);
        }
        if self.written.contains(&file) || numbers.is_empty() {
            return Ok(if numbers.is_empty() { FileState::Lacking } else { FileState::Written });
        }
        // For the file's bytes, and for the pages and levels on their way there.
        let columns = self.batches.range(numbers.clone()).flat_map(|(_, it)| &it.columns);
        let (bytes, account) = (2 * columns.map(|it| it.bytes().len()).sum::<usize>(), account::current());
        let under_way = self.writes.values().filter(|it| it.get().is_none()).count();
        if under_way >= MOST_WRITES
            || under_way > 0 && account.as_ref().is_some_and(|it| !it.has_room_for(bytes))
        {
            return Ok(FileState::Writing);
        }
        // The step itself is refused, so the leader may give the writing to another task.
        let memory = Reservation::of(bytes)?;
        let batches = Vec::from_iter(self.batches.extract_if(numbers.clone(), |_, _| true).map(|(_, it)| it));
        let found = batches.iter().fold(0i64, |sum, it| sum.wrapping_add(it.hash));
        if (batches.len() as u64, found) != (numbers.end - numbers.start, hash) {
            return Ok(FileState::Lacking);
        }
        let outcome = Arc::<OnceLock<_>>::default();
        let (told, own, roots) = (outcome.clone(), Target::clone(target), roots.clone());
        let work = move || {
            let _charging = account.map(charging);
            told.get_or_init(|| write(&roots, &own, file, batches, memory));
        };
        let thread = std::thread::Builder::new().name("outbox".into()).spawn(work);
        thread.map_err(|error| DataError::no_thread(&target.folder, error))?;
        self.writes.insert(file, outcome);
        Ok(FileState::Writing)
    }
}

fn write(roots: &Roots, target: &Target, file: u64, batches: Vec<Batch>, _memory: Reservation) -> Result<()> {
    let seal = String::from_iter(Sha256::digest(&target.token).iter().map(|byte| format!("{byte:02x}")));
    let (name, folder) =
        (format!("part-{file:06}-{}.parquet", &seal[..TAG_DIGITS]), roots.folder(&target.folder)?);
    let batches = Vec::from_iter(batches.iter().map(|it| &it.columns[..]));
    let bytes =
        parquet_of(&target.columns, &batches).map_err(|error| DataError::file(&target.folder, error))?;
    folder.put_while(&name, bytes.into(), || match folder.get(MARKER, MOST_MARKER_BYTES)? {
        Some(marker) if marker.starts_with(seal.as_bytes()) => Ok(()),
        _ => Err(DataError::file(
            &target.folder,
            format!("its {MARKER} is missing, or is another prediction's"),
        )),
    })
}
