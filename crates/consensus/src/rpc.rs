//! What masters say to each other, and what an operator says to them: one reply to each request.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use stepwise_transport::{Receiver, Security, Sender, Service, connect};

use crate::disk::Summary;
use crate::types::{Group, IncarnationId, LogId, SnapshotMeta, Types, Vote};
use crate::{Error, Result};

/// A snapshot goes from one master to another in pieces of this size.
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// For one incarnation in one group, and refused by any other.
    Raft(Group, IncarnationId, RaftCall),
    /// Part of the state that the next request needs, at this offset.
    Chunk(usize, Bytes),
    /// Answered by [`Reply::PeerStatus`].
    PeerStatus,
    /// Asks the leader to take this incarnation as a learner at this member slot. Answered by [`Reply::Admitted`].
    Join(IncarnationId, String),
    /// Starts this incarnation, if it is still waiting, from the chunks before.
    Found(IncarnationId, Bootstrap),
    /// Ends this incarnation if it has no leader, so that the next can take part in a bootstrap.
    Retire(IncarnationId),
    /// Asks the leader to expect a master at this address.
    AddMemberSlot(String),
    /// Asks the leader to do without the master at this address.
    RemoveMemberSlot(String),
    /// The operator's word: go on with the masters that are there. Answered by [`Reply::Resumed`].
    Resume,
    /// Asks this incarnation to reply again and again, for as long as its process runs. Only reports may follow.
    Keepalives(IncarnationId),
    /// Has no answer, and stands until the next or until the keepalives end.
    Report(Option<u64>),
    /// Adds a member slot, or removes it, if the membership is still the one of this entry. So a copy that arrives late undoes no
    /// later change. Since protocol 13.
    ChangeMemberSlot { address: String, is_wanted: bool, membership: LogId },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RaftCall {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    /// Installs the chunks before.
    Install(Vote, SnapshotMeta),
    TransferLeader(TransferLeaderRequest<Types>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    Appended(Appended),
    Voted(VoteResponse<Types>),
    Installed(SnapshotResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
    PeerStatus(PeerStatus),
    Admitted(Group),
    Resumed {
        log_kept: bool,
    },
    /// A keepalive, with its sender's note.
    Alive(Vec<u8>),
}

/// The start of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bootstrap {
    pub group: Group,
    /// The last entry in its first state, and its members.
    pub base: SnapshotMeta,
    /// Its first election is for a later term than this.
    pub term: u64,
}

/// How a master is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerStatus {
    pub address: String,
    pub incarnation: IncarnationId,
    pub stage: Stage,
    /// The newest version of the log that it reads.
    pub newest_version: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// In no group yet, with this on its disk. That stays the same for as long as the incarnation waits.
    Waiting(Option<Summary>),
    Running(Running),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Running {
    pub group: Group,
    /// Whether it is the leader, and has lately heard from a quorum.
    pub leads: bool,
    /// Each member's incarnation and address, as far as it knows.
    pub members: Vec<(IncarnationId, String)>,
    /// The incarnations that vote: two sets while that is changing.
    pub voters: Vec<BTreeSet<IncarnationId>>,
    pub last_index: Option<u64>,
    /// The version that its log has reached.
    pub version: u16,
    /// Whether a write of its log is taking too long for it to count as a voter.
    #[serde(default)]
    pub is_disk_stalled: bool,
    /// The entry that its members are from. A master that gives one takes [`Request::ChangeMemberSlot`].
    #[serde(default)]
    pub membership: Option<LogId>,
}

impl PeerStatus {
    pub fn running(&self) -> Option<&Running> {
        match &self.stage {
            Stage::Running(running) => Some(running),
            Stage::Waiting(_) => None,
        }
    }

    pub fn old_log(&self) -> Option<&Summary> {
        match &self.stage {
            Stage::Waiting(summary) => summary.as_ref(),
            Stage::Running(_) => None,
        }
    }

    /// The history that it runs in, or else that of its old log.
    pub fn history_id(&self) -> Option<u64> {
        self.running().map(|it| it.group.history_id).or(self.old_log().map(|log| log.label.history_id))
    }

    /// Every master that it knows of.
    pub fn member_slots(&self) -> BTreeSet<String> {
        match &self.stage {
            Stage::Waiting(summary) => {
                summary.iter().flat_map(|summary| summary.member_slots.clone()).collect()
            }
            Stage::Running(running) => running.members.iter().map(|(_, address)| address.clone()).collect(),
        }
    }
}

/// An [`AppendResult`], which has no serde form of its own.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matched) => Self::Matched(matched),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict(log_id, hint.map(|h| h.log_ids)),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Matched(matched) => Ok(matched),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

impl Request {
    fn service(&self) -> Service {
        match self {
            Self::AddMemberSlot(_)
            | Self::RemoveMemberSlot(_)
            | Self::ChangeMemberSlot { .. }
            | Self::Resume => Service::Admin,
            _ => Service::Raft,
        }
    }

    /// How long to wait before trying a new connection. After a partition heals, a new one works long before
    /// TCP's backoff would wake the old.
    fn patience(&self) -> Duration {
        Duration::from_secs(match self {
            Self::PeerStatus | Self::Keepalives(_) | Self::Report(_) => 1,
            Self::Raft(_, _, RaftCall::Install(..)) | Self::Found(..) | Self::Resume => 120,
            Self::Chunk(..)
            | Self::AddMemberSlot(_)
            | Self::RemoveMemberSlot(_)
            | Self::ChangeMemberSlot { .. }
            | Self::Retire(_) => 20,
            Self::Raft(..) | Self::Join(..) => 3,
        })
    }
}

/// A connection to a master, made when it is needed.
pub(crate) struct Link {
    address: String,
    security: Security,
    /// Absent during a call, so that a cancelled call leaves no reply for the next to find.
    idle: Option<Halves>,
}

type Halves = (Sender<Request>, Receiver<Result<Reply, String>>);

impl Link {
    pub fn new(address: &str, security: &Security) -> Self {
        Self { address: address.to_owned(), security: security.clone(), idle: None }
    }

    pub async fn call(&mut self, request: Request) -> Result<Reply> {
        let timed_out = |_| stepwise_transport::Error::TimedOut;
        let (mut sender, mut receiver) = match self.idle.take() {
            Some(halves) => halves,
            None => {
                let connecting = connect(&self.address, request.service(), &self.security);
                let patience = request.patience().min(Duration::from_secs(3));
                tokio::time::timeout(patience, connecting).await.map_err(timed_out)??.split()
            }
        };
        sender.queue(&request)?;
        // A second more for each 256 KiB, so that a slow link still makes progress.
        let patience = request.patience() + Duration::from_secs(sender.queued_bytes() as u64 >> 18);
        let exchange = async {
            sender.flush().await?;
            receiver.recv().await
        };
        let reply = tokio::time::timeout(patience, exchange).await.map_err(timed_out)??;
        self.idle = Some((sender, receiver));
        reply.map_err(Error::Refused)
    }

    /// Sends a state of any size ahead of the request that needs it.
    pub async fn call_with(&mut self, state: Bytes, request: Request) -> Result<Reply> {
        for offset in (0..state.len().max(1)).step_by(CHUNK_BYTES) {
            self.call(Request::Chunk(offset, state.slice(offset..state.len().min(offset + CHUNK_BYTES))))
                .await?;
        }
        self.call(request).await
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stepwise_encoding::{Encoding, Versions, golden};

    use super::*;

    #[test]
    fn golden_files_hold_every_message() {
        let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("golden");
        golden::check::<Request>(&folder, "request", Versions::OURS.range());
        golden::check::<Result<Reply, String>>(&folder, "reply", Versions::OURS.range());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Small bytes get deep into a message, and runs of 0xff make huge lengths there.
        #[test]
        fn no_bytes_crash_the_decoders(
            runs in prop::collection::vec((prop_oneof![12 => 0..3u8, 2 => 0..10u8, 1 => Just(0xff)], 1..6usize), 0..40),
            start in (0..12u8, 0..3u8, 0..3u8, 0..3u8, 0..6u8),
        ) {
            let rest = runs.into_iter().flat_map(|(byte, count)| std::iter::repeat_n(byte, count));
            let bytes: Vec<u8> = <[u8; 5]>::from(start).into_iter().chain(rest).collect();
            let _ = Encoding::Compact.take::<Request>(&bytes);
            let _ = Encoding::Compact.take::<Reply>(&bytes);
        }
    }
}
