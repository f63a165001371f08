//! A life that has started Raft.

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
use crate::raft::{self, Group, LifeId, Log, Metrics, Network, Raft, Replica, Types, Vote};
use crate::rpc::{Founding, Running};

/// Word from a leader, or from a quorum, counts as recent for this long.
const RECENT: Duration = Duration::from_millis(1200);

pub(crate) struct Life<M: Machine> {
    pub id: LifeId,
    pub group: Group,
    pub raft: Raft<M>,
    pub replica: Replica<M>,
    writer: Writer,
}

/// How a life gets into a group.
pub(crate) enum Birth {
    /// With nothing, for a leader to fill.
    Admitted(Group),
    /// With the group's first state.
    Founded(Founding, Bytes),
}

impl Birth {
    pub fn group(&self) -> Group {
        match self {
            Self::Admitted(group) => *group,
            Self::Founded(founding, _) => founding.group,
        }
    }
}

impl<M: Machine> Life<M> {
    pub async fn start(id: LifeId, birth: Birth, writer: Writer, security: Security) -> io::Result<Self> {
        let group = birth.group();
        let mut replica = Replica::new(writer.clone());
        let log = match birth {
            Birth::Admitted(_) => Log::new(writer.clone(), None, None),
            Birth::Founded(Founding { base, term, .. }, state) => {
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

    pub fn standing(&self) -> Running {
        let metrics = self.metrics();
        let membership = metrics.membership_config.membership();
        Running {
            group: self.group,
            leads: leads(&metrics),
            members: membership.nodes().map(|(life, seat)| (*life, seat.address.clone())).collect(),
            voters: membership.get_joint_config().clone(),
            last_index: metrics.last_log_index,
        }
    }
}

pub(crate) fn is_recent(instant: Option<SerdeInstantOf<Types>>) -> bool {
    instant.is_some_and(|instant| instant.into_inner().elapsed() < RECENT)
}

/// Whether this life leads a quorum, as far as a clock can tell. Nothing about safety rests on it.
pub(crate) fn leads(metrics: &Metrics) -> bool {
    let alone = || metrics.membership_config.voter_ids().eq([metrics.id]);
    metrics.running_state.is_ok()
        && metrics.state.is_leader()
        && (is_recent(metrics.last_quorum_acked) || alone())
}

/// Whether this life leads, or has lately heard from one that does.
pub(crate) fn has_leader(metrics: &Metrics) -> bool {
    leads(metrics) || is_recent(metrics.last_leader_contact)
}
