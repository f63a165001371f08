//! A member's copy of the state, and its snapshots.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use tokio::sync::mpsc::UnboundedSender;

use super::entry_bytes;
use crate::Machine;
use crate::disk::{Writer, off_thread};
use crate::format::{Format, encode_state};
use crate::types::{Entry, LogId, Snapshot, SnapshotMeta, Types, addresses, term_of};

pub(crate) type Raft<M> = openraft::Raft<Types, Replica<M>>;

/// What a leader is told.
#[derive(Debug)]
pub enum Event<Output> {
    /// The next records are durable on a quorum, and gave these.
    Applied(Vec<Output>),
    /// A quorum still followed this leader at some time after [`Leadership::confirm`] was called.
    Confirmed,
    /// The members' addresses are now these.
    Members(Vec<String>),
    /// Every member reads this version of the log, so a record may raise the state's [version](Machine::version) to it.
    Readable(u16),
    /// The leadership is over. Of the records not yet applied, some prefix may still commit.
    Ended,
}

#[derive(Clone)]
pub(crate) struct Replica<M: Machine> {
    held: Arc<Mutex<Held<M>>>,
    writer: Writer,
    pub format: Format,
}

struct Held<M: Machine> {
    state: M,
    applied: SnapshotMeta,
    snapshot: Option<Snapshot>,
    bytes_since_snapshot: usize,
    /// The leadership that is following along, and its term.
    listener: Option<(u64, UnboundedSender<Event<M::Output>>)>,
}

impl<M: Machine> Held<M> {
    fn apply(&mut self, entry: Entry, format: Format) -> io::Result<()> {
        self.applied.last_log_id = Some(entry.log_id);
        self.bytes_since_snapshot += entry_bytes(&entry);
        let event = match entry.payload {
            EntryPayload::Blank => return Ok(()),
            EntryPayload::Normal(batch) => Event::Applied(format.apply(&batch, &mut self.state)?),
            EntryPayload::Membership(membership) => {
                let members = Event::Members(addresses(&membership).into_iter().collect());
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                members
            }
        };
        if let Some((term, listener)) = &self.listener
            && (*term != term_of(&entry.log_id) || listener.send(event).is_err())
        {
            self.listener = None;
        }
        Ok(())
    }
}

impl<M: Machine> Replica<M> {
    pub fn new(writer: Writer, format: Format) -> Self {
        let held = Held {
            state: M::default(),
            applied: SnapshotMeta::default(),
            snapshot: None,
            bytes_since_snapshot: 0,
            listener: None,
        };
        Self { held: Arc::new(Mutex::new(held)), writer, format }
    }

    fn held(&self) -> MutexGuard<'_, Held<M>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The version of the log, as of the last entry applied.
    pub fn version(&self) -> u16 {
        self.held().state.version()
    }

    /// The state and the members now, with every later change in `term` going to `listener`.
    /// `None` unless the last entry applied is of that term.
    pub fn follow(&self, term: u64, listener: UnboundedSender<Event<M::Output>>) -> Option<(M, Vec<String>)> {
        let mut held = self.held();
        held.applied.last_log_id.filter(|id| term_of(id) == term)?;
        held.listener = Some((term, listener));
        let members = addresses(held.applied.last_membership.membership());
        Some((held.state.clone(), members.into_iter().collect()))
    }

    /// Waiting for the log to outgrow the last snapshot keeps the cost of snapshots in proportion to the log,
    /// however large the state. It says yes once for each snapshot.
    pub fn wants_snapshot(&self, least_bytes: usize) -> bool {
        let mut held = self.held();
        let last_bytes = held.snapshot.as_ref().map_or(0, |snapshot| snapshot.snapshot.len());
        let due = held.bytes_since_snapshot > least_bytes.max(last_bytes);
        if due {
            held.bytes_since_snapshot = 0;
        }
        due
    }

    async fn keep(&self, snapshot: Snapshot) -> io::Result<()> {
        self.writer.save_snapshot(snapshot.clone()).await?;
        let mut held = self.held();
        if held.snapshot.as_ref().is_none_or(|kept| kept.meta.last_log_id < snapshot.meta.last_log_id) {
            held.snapshot = Some(snapshot);
        }
        Ok(())
    }
}

impl<M: Machine> RaftSnapshotBuilder<Types> for Replica<M> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (state, meta, last_bytes) = {
            let held = self.held();
            (
                held.state.clone(),
                held.applied.clone(),
                held.snapshot.as_ref().map_or(0, |it| it.snapshot.len()),
            )
        };
        let bytes = off_thread(move || encode_state(&state, last_bytes)).await?;
        let snapshot = Snapshot { meta, snapshot: bytes };
        self.keep(snapshot.clone()).await?;
        Ok(snapshot)
    }
}

impl<M: Machine> RaftStateMachine<Types> for Replica<M> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let applied = self.held().applied.clone();
        Ok((applied.last_log_id, applied.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.held().apply(entry, self.format)?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let (bytes, format) = (snapshot.clone(), self.format);
        let state = off_thread(move || format.decode_state(&bytes)).await?;
        self.keep(Snapshot { meta: meta.clone(), snapshot }).await?;
        let mut held = self.held();
        (held.state, held.applied) = (state, meta.clone());
        (held.bytes_since_snapshot, held.listener) = (0, None);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.held().snapshot.clone())
    }
}
