//! The thread that writes the log. Whatever is waiting goes out as one frame with one sync, so a power loss
//! can tear only the last frame.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use stepwise_transport::frame;
use tokio::sync::{oneshot, watch};

use super::{Label, off_thread, snapshot, sync_folder};
use crate::types::{Entry, Snapshot};

pub(super) const SEGMENT_PREFIX: &str = "log-";
/// A segment grows by this many zeroes at a time. Syncing a write over them touches no metadata.
const GROWTH_BYTES: usize = 256 << 10;

/// One thing that happened to the log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// The member has seen this term.
    Term(u64),
    Append(Vec<Entry>),
    /// The entries from this index on are withdrawn.
    Truncate(u64),
}

type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;

enum Job {
    Write(Change, Callback),
    /// A durable snapshot covers every entry before this index.
    Compact(u64),
    Stop(oneshot::Sender<()>),
}

/// A handle on one incarnation's folder. Raft bounds the queue: it sends only what awaits a commit.
#[derive(Clone)]
pub(crate) struct Writer {
    jobs: mpsc::Sender<Job>,
    snapshots: Arc<Snapshots>,
    /// When the thread began what it is doing, unless it is idle.
    busy_since: watch::Receiver<Option<Instant>>,
}

struct Snapshots {
    folder: PathBuf,
    label: Label,
    /// The index after the saved one's last. Held while writing, so that an older never replaces a newer.
    covered: Mutex<u64>,
}

impl Writer {
    pub(super) fn start(folder: PathBuf, label: Label) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let (segments, (tell, busy_since)) = (Segments::new(&folder)?, watch::channel(None));
        std::thread::Builder::new().name("log-writer".into()).spawn(move || segments.serve(&queue, &tell))?;
        Ok(Self {
            jobs,
            snapshots: Arc::new(Snapshots { folder, label, covered: Mutex::new(0) }),
            busy_since,
        })
    }

    /// How long the write that is under way has taken so far.
    pub fn delay(&self) -> Duration {
        self.busy_since.borrow().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Calls `done` once the change, and every one before it, is durable.
    pub fn write(
        &self,
        change: Change,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        self.jobs.send(Job::Write(change, Box::new(done))).map_err(|_| stopped())
    }

    pub async fn write_and_wait(&self, change: Change) -> io::Result<()> {
        let (done, written) = oneshot::channel();
        self.write(change, |result| drop(done.send(result)))?;
        written.await.map_err(|_| stopped())?
    }

    /// Saves a snapshot while the log goes on being written, and then frees the segments that it covers.
    pub async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        let (end, snapshots) = (snapshot.meta.last_log_id.next_index(), self.snapshots.clone());
        off_thread(move || {
            let mut covered = snapshots.covered.lock().unwrap_or_else(PoisonError::into_inner);
            if *covered < end {
                snapshot::write(&snapshots.folder, &snapshots.label, &snapshot)?;
                *covered = end;
            }
            Ok(())
        })
        .await?;
        self.jobs.send(Job::Compact(end)).map_err(|_| stopped())
    }

    /// Returns once the segments will change no more.
    pub async fn stop(&self) {
        let (done, stopped) = oneshot::channel();
        if self.jobs.send(Job::Stop(done)).is_ok() {
            let _ = stopped.await;
        }
    }
}

fn stopped() -> io::Error {
    io::Error::other("the log is no longer being written")
}

struct Segments {
    folder: PathBuf,
    file: File,
    number: u64,
    written: u64,
    zeroed: u64,
    term: u64,
    /// One more than the highest index ever appended.
    end: u64,
    /// The number of each earlier segment, and `end` as it was when that one was closed.
    closed: Vec<(u64, u64)>,
}

impl Segments {
    fn new(folder: &Path) -> io::Result<Self> {
        let file = create_segment(folder, 0)?;
        let folder = folder.to_owned();
        Ok(Self { folder, file, number: 0, written: 0, zeroed: 0, term: 0, end: 0, closed: Vec::new() })
    }

    /// Ends at the first failure, since after a failed sync no one knows what the file holds.
    fn serve(mut self, queue: &mpsc::Receiver<Job>, busy_since: &watch::Sender<Option<Instant>>) {
        while let Ok(first) = queue.recv() {
            busy_since.send_replace(Some(Instant::now()));
            let (mut changes, mut callbacks, mut compact, mut stop) = (Vec::new(), Vec::new(), None, None);
            for job in std::iter::once(first).chain(queue.try_iter()) {
                match job {
                    Job::Write(change, callback) => {
                        changes.push(change);
                        callbacks.push(callback);
                    }
                    Job::Compact(end) => compact = compact.max(Some(end)),
                    Job::Stop(done) => stop = Some(done),
                }
            }
            let written = self.write(&changes);
            for callback in callbacks {
                callback(written.as_ref().copied().map_err(|error| io::Error::other(error.to_string())));
            }
            if let Err(error) = written.and_then(|()| compact.map_or(Ok(()), |end| self.compact(end))) {
                return tracing::error!(folder = %self.folder.display(), %error, "cannot write the log");
            }
            busy_since.send_replace(None);
            if stop.is_some() {
                return;
            }
        }
    }

    fn write(&mut self, changes: &[Change]) -> io::Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        for change in changes {
            match change {
                Change::Term(term) => self.term = *term,
                Change::Append(new) => self.end = self.end.max(new.last().map(|e| e.log_id).next_index()),
                Change::Truncate(_) => {}
            }
        }
        let mut bytes = Vec::new();
        frame::encode(changes, &mut bytes).map_err(io::Error::other)?;
        let offset = self.written;
        self.written += bytes.len() as u64;
        if self.written > self.zeroed {
            bytes.resize(bytes.len() + GROWTH_BYTES, 0);
            self.zeroed = offset + bytes.len() as u64;
        }
        self.file.write_all_at(&bytes, offset)?;
        self.file.sync_data()
    }

    fn compact(&mut self, covered: u64) -> io::Result<()> {
        self.closed.push((self.number, self.end));
        self.number += 1;
        self.file = create_segment(&self.folder, self.number)?;
        (self.written, self.zeroed) = (0, 0);
        self.write(&[Change::Term(self.term)])?;
        let mut spent = self.closed.extract_if(.., |(_, end)| *end <= covered);
        spent.try_for_each(|(number, _)| fs::remove_file(segment_path(&self.folder, number)))
    }
}

fn segment_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{SEGMENT_PREFIX}{number}"))
}

fn create_segment(folder: &Path, number: u64) -> io::Result<File> {
    let file = File::create(segment_path(folder, number))?;
    sync_folder(folder)?;
    Ok(file)
}
