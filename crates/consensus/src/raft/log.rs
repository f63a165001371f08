//! The log in memory. An incarnation never reads its own disk, so the disk is only written.

use std::collections::VecDeque;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};

use super::entry_bytes;
use crate::disk::{Change, Writer};
use crate::types::{Entry, LogId, Types, Vote};

/// One message to a follower stops growing here.
const MESSAGE_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Log {
    held: Arc<Mutex<Held>>,
    writer: Writer,
}

struct Held {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: VecDeque<Entry>,
}

impl Held {
    /// How many of the entries come before this index.
    fn before(&self, index: u64) -> usize {
        let first = self.entries.front().map_or(0, |entry| entry.log_id.index);
        index.saturating_sub(first).min(self.entries.len() as u64) as usize
    }

    fn range(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = &Entry> {
        let start = match range.start_bound() {
            Bound::Included(&index) => self.before(index),
            Bound::Excluded(&index) => self.before(index + 1),
            Bound::Unbounded => 0,
        };
        self.entries.range(start..).take_while(move |entry| range.contains(&entry.log_id.index))
    }
}

impl Log {
    /// A log that goes on from `purged`.
    pub fn new(writer: Writer, vote: Option<Vote>, purged: Option<LogId>) -> Self {
        Self { held: Arc::new(Mutex::new(Held { vote, purged, entries: VecDeque::new() })), writer }
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64>>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        Ok(self.held().range(range).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let fits = bytes < MESSAGE_BYTES;
            bytes += entry_bytes(entry);
            fits
        };
        Ok(self.held().range(start..end).take_while(fits).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.held().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let held = self.held();
        let last_log_id = held.entries.back().map(|entry| entry.log_id).or(held.purged);
        Ok(LogState { last_purged_log_id: held.purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// Only the term need outlast this incarnation, so that a bootstrap can start above it.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.writer.write_and_wait(Change::Term(vote.leader_id.term)).await?;
        self.held().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry>,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        self.held().entries.extend(entries.iter().cloned());
        self.writer.write(Change::Append(entries), move |result| flushed.io_completed(result))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let mut held = self.held();
        let kept = held.before(last.next_index());
        held.entries.truncate(kept);
        self.writer.write(Change::Truncate(last.next_index()), drop)
    }

    /// The disk is compacted when a snapshot is saved, not here.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut held = self.held();
        let purged = held.before(last.index + 1);
        held.entries.drain(..purged);
        held.purged = Some(last);
        Ok(())
    }
}
