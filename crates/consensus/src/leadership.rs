//! A stretch of one term in which this member leads and may propose.

use std::sync::Arc;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::impls::ProgressResponder;
use openraft::vote::leader_id_std::CommittedLeaderId;
use stepwise_transport::Security;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;

use crate::Machine;
use crate::discovery::{Discovery, Until};
use crate::format::append_record;
use crate::incarnation::{Incarnation, leads};
use crate::raft::machine::Event;
use crate::types::{Batch, addresses};

/// The pause before the leader tries again to begin its term, to confirm it, or to write after its lease has run out.
const RETRY: Duration = Duration::from_millis(5);
/// How often the leader checks that it still leads and has a quorum.
const CHECK: Duration = Duration::from_millis(100);
/// A leader steps down after this many checks in a row without a quorum. Counting checks and not time means
/// that one which was itself paused first hears what arrived meanwhile.
const CHECKS_WITHOUT_QUORUM: u32 = 12;
/// How often a leader that reads a later version of the log than is in use asks whether the other masters do too.
const VERSION_CHECK: Duration = Duration::from_secs(1);
/// An entry takes no more records once it is this large.
const BATCH_BYTES: usize = 1 << 20;

/// The right to propose records. The caller bounds its queues, by limiting what it has proposed and not yet
/// seen applied.
pub struct Leadership<M: Machine> {
    /// Larger than any earlier leader's in this history.
    pub term: u64,
    /// Changes whenever the members start again from their disks, with no running quorum to learn from. If those
    /// were old, so is the state.
    pub bootstrap: u64,
    /// The state at the start, for the caller to take.
    pub state: M,
    /// The members' addresses at the start.
    pub members: Vec<String>,
    proposals: mpsc::UnboundedSender<M::Record>,
    confirmation: Arc<Notify>,
    events: mpsc::UnboundedReceiver<Event<M::Output>>,
    _driver: JoinSet<()>,
}

impl<M: Machine> Leadership<M> {
    /// Appends a record after those proposed before it.
    pub fn propose(&self, record: M::Record) {
        let _ = self.proposals.send(record);
    }

    /// Asks for an [`Event::Confirmed`]. Wait for it before asking again.
    pub fn confirm(&self) {
        self.confirmation.notify_one();
    }

    /// The next event. Safe to cancel.
    pub async fn next(&mut self) -> Event<M::Output> {
        self.events.recv().await.unwrap_or(Event::Ended)
    }

    /// `None` if the incarnation ends first.
    pub(crate) async fn await_in(incarnation: Arc<Incarnation<M>>, security: &Security) -> Option<Self> {
        let mut changes = incarnation.raft.metrics();
        loop {
            let term = {
                let metrics = changes.borrow_and_update();
                metrics.running_state.as_ref().ok()?;
                leads(&metrics).then_some(metrics.current_term)
            };
            match term {
                Some(term) => match Self::begin(incarnation.clone(), term, security.clone()).await {
                    Some(leadership) => return Some(leadership),
                    None => tokio::time::sleep(RETRY).await,
                },
                None => changes.changed().await.ok()?,
            }
        }
    }

    async fn begin(incarnation: Arc<Incarnation<M>>, term: u64, security: Security) -> Option<Self> {
        // An empty entry flushes out whatever an earlier leadership in this same term had proposed.
        tokio::select! {
            written = write(&incarnation, term, Batch { count: 0, records: bytes::Bytes::new() }) => written?,
            () = lose_quorum(&incarnation, term) => return None,
        }
        let (tell, events) = mpsc::unbounded_channel();
        let (state, members) = incarnation.replica.follow(term, tell.clone())?;
        let (proposals, proposed) = mpsc::unbounded_channel();
        let confirmation = Arc::new(Notify::new());
        let asked = confirmation.clone();
        let bootstrap = incarnation.group.bootstrap;
        let mut driver = JoinSet::new();
        driver.spawn(async move {
            tokio::select! {
                _ = write_all(&incarnation, term, proposed) => {}
                () = confirm_all(&incarnation, term, &asked, &tell) => {}
                never = compare_versions(&incarnation, &security, &tell) => match never {},
                () = lose_quorum(&incarnation, term) => {}
            }
            let _ = tell.send(Event::Ended);
        });
        Some(Self { term, bootstrap, state, members, proposals, confirmation, events, _driver: driver })
    }
}

/// One entry is under way at a time, holding all that was proposed while the last was. That batches by itself
/// under load, and lets a refused entry be tried again without any passing it.
async fn write_all<M: Machine>(
    incarnation: &Incarnation<M>,
    term: u64,
    mut proposed: mpsc::UnboundedReceiver<M::Record>,
) -> Option<()> {
    loop {
        let (mut count, mut records) = (0, Vec::new());
        let mut next = Some(proposed.recv().await?);
        let version = incarnation.replica.version();
        while let Some(record) = next {
            append_record::<M>(&record, version, &mut records).ok()?;
            count += 1;
            next = if records.len() < BATCH_BYTES { proposed.try_recv().ok() } else { None };
        }
        write(incarnation, term, Batch { count, records: records.into() }).await?;
    }
}

async fn write<M: Machine>(incarnation: &Incarnation<M>, term: u64, batch: Batch) -> Option<()> {
    loop {
        let (responder, outcome) = ProgressResponder::complete_only();
        let request = incarnation.raft.write(batch.clone()).with_leader(CommittedLeaderId::new(term));
        request.responder(responder).await.ok()?;
        match outcome.await.ok()? {
            Ok(_) => return Some(()),
            // Refused before it was appended, after a stall that the term may well survive.
            Err(ClientWriteError::ForwardToLeader(refusal))
                if refusal.reason == ForwardReason::LeaseExpired =>
            {
                tokio::time::sleep(RETRY).await;
            }
            Err(_) => return None,
        }
    }
}

async fn confirm_all<M: Machine>(
    incarnation: &Incarnation<M>,
    term: u64,
    asked: &Notify,
    tell: &mpsc::UnboundedSender<Event<M::Output>>,
) {
    loop {
        asked.notified().await;
        let confirmed = loop {
            match incarnation.raft.ensure_linearizable(ReadPolicy::ReadIndex).await {
                Ok(position) => break position,
                Err(_) => tokio::time::sleep(RETRY).await,
            }
        };
        if confirmed.committed_leader_id().term != term || tell.send(Event::Confirmed).is_err() {
            return;
        }
    }
}

/// Rule: the log's version rises only to one that every member has said it reads. A voter that does not answer may come back as it
/// was. Any other is not waited for, since its member slot may never be taken, and no quorum needs it.
async fn compare_versions<M: Machine>(
    incarnation: &Incarnation<M>,
    security: &Security,
    tell: &mpsc::UnboundedSender<Event<M::Output>>,
) -> std::convert::Infallible {
    while incarnation.replica.version() < incarnation.replica.format.newest {
        let asked = Vec::from_iter(addresses(incarnation.metrics().membership_config.membership()));
        let discovery = Discovery::take(None, &asked, security, Until::AllAnswer).await;
        let membership = incarnation.metrics().membership_config;
        let newest = membership.nodes().filter_map(|(id, member_slot)| {
            let version = discovery.at(&member_slot.address).map(|member| member.newest_version);
            (version.is_some() || membership.voter_ids().any(|voter| voter == *id)).then_some(version)
        });
        if let Some(version) =
            newest.min().flatten().filter(|&version| version > incarnation.replica.version())
        {
            let _ = tell.send(Event::Readable(version));
        }
        tokio::time::sleep(VERSION_CHECK).await;
    }
    std::future::pending().await
}

/// Returns when the term is over, or its quorum has been silent for too long.
async fn lose_quorum<M: Machine>(incarnation: &Incarnation<M>, term: u64) {
    let mut misses = 0;
    while misses < CHECKS_WITHOUT_QUORUM {
        tokio::time::sleep(CHECK).await;
        let metrics = incarnation.metrics();
        if metrics.running_state.is_err() || !metrics.state.is_leader() || metrics.current_term != term {
            return;
        }
        misses = if leads(&metrics) { 0 } else { misses + 1 };
    }
}
