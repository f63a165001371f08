//! An incarnation that has started Raft.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::Instant;
use openraft::alias::SerdeInstantOf;
use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftStateMachine;
use stepwise_transport::Security;

use crate::Machine;
use crate::disk::{Change, Writer};
use crate::format::Format;
use crate::raft;
use crate::raft::log::Log;
use crate::raft::machine::{Raft, Replica};
use crate::raft::network::Network;
use crate::rpc::{Bootstrap, Running};
use crate::types::{Group, IncarnationId, Metrics, Types, Vote};

/// Word from a leader, or from a quorum, counts as recent for this long.
const RECENT: Duration = Duration::from_millis(1200);
/// A master no longer counts as a voter once it has heard from no leader for this long, or one write of its log has taken as long.
const OUT_OF_TOUCH: Duration = Duration::from_secs(10);

pub(crate) struct Incarnation<M: Machine> {
    pub id: IncarnationId,
    pub group: Group,
    pub raft: Raft<M>,
    pub replica: Replica<M>,
    writer: Writer,
}

/// How an incarnation gets into a group.
pub(crate) enum JoinMode {
    /// With nothing, for a leader to fill.
    Admitted(Group),
    /// With the group's first state.
    Bootstrapped(Bootstrap, Bytes),
}

impl JoinMode {
    pub fn group(&self) -> Group {
        match self {
            Self::Admitted(group) => *group,
            Self::Bootstrapped(bootstrap, _) => bootstrap.group,
        }
    }
}

impl<M: Machine> Incarnation<M> {
    pub async fn start(
        id: IncarnationId,
        join_mode: JoinMode,
        writer: Writer,
        security: Security,
        format: Format,
    ) -> io::Result<Self> {
        let group = join_mode.group();
        let mut replica = Replica::new(writer.clone(), format);
        let log = match join_mode {
            JoinMode::Admitted(_) => Log::new(writer.clone(), None, None),
            JoinMode::Bootstrapped(Bootstrap { base, term, .. }, state) => {
                writer.write_and_wait(Change::Term(term)).await?;
                replica.install_snapshot(&base, state).await?;
                Log::new(writer.clone(), Some(Vote::new(term, id)), base.last_log_id)
            }
        };
        let config = Arc::new(raft::config().validate().map_err(io::Error::other)?);
        let raft = Raft::new(id, config, Network { group, security }, log, replica.clone());
        Ok(Self { id, group, raft: raft.await.map_err(io::Error::other)?, replica, writer })
    }

    /// To the rest of the group this is a crash, and so always safe.
    pub async fn end(&self) {
        let _ = self.raft.shutdown().await;
        self.writer.stop().await;
    }

    pub fn metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Whether it votes, and could acknowledge an entry now.
    pub fn is_working_voter(&self) -> bool {
        let metrics = self.metrics();
        let is_led = leads(&metrics) || silence(&metrics).is_some_and(|it| it < OUT_OF_TOUCH);
        votes(&metrics) && is_led && self.writer.delay() < OUT_OF_TOUCH
    }

    pub fn peer_status(&self) -> Running {
        let metrics = self.metrics();
        let membership = metrics.membership_config.membership();
        Running {
            group: self.group,
            leads: leads(&metrics),
            members: membership
                .nodes()
                .map(|(incarnation, member_slot)| (*incarnation, member_slot.address.clone()))
                .collect(),
            voters: membership.get_joint_config().clone(),
            last_index: metrics.last_log_index,
            version: self.replica.version(),
            is_disk_stalled: self.writer.delay() >= OUT_OF_TOUCH,
            membership: *metrics.membership_config.log_id(),
        }
    }
}

pub(crate) fn is_recent(instant: Option<SerdeInstantOf<Types>>) -> bool {
    instant.is_some_and(|instant| instant.into_inner().elapsed() < RECENT)
}

/// Whether this incarnation leads a quorum, as far as a clock can tell. Nothing about safety rests on it.
pub(crate) fn leads(metrics: &Metrics) -> bool {
    let alone = || metrics.membership_config.voter_ids().eq([metrics.id]);
    metrics.running_state.is_ok()
        && metrics.state.is_leader()
        && (is_recent(metrics.last_quorum_acked) || alone())
}

/// Whether this incarnation leads, or has lately heard from one that does.
pub(crate) fn has_leader(metrics: &Metrics) -> bool {
    leads(metrics) || is_recent(metrics.last_leader_contact)
}

/// Whether this incarnation runs, and is a voter by the last membership that it knows to have committed.
pub(crate) fn votes(metrics: &Metrics) -> bool {
    metrics.running_state.is_ok()
        && metrics.committed_membership_config.voter_ids().any(|voter| voter == metrics.id)
}

/// How long it has been since this follower heard from its leader.
pub(crate) fn silence(metrics: &Metrics) -> Option<Duration> {
    metrics.last_leader_contact.map(|contact| contact.into_inner().elapsed())
}
