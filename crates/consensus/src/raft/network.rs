//! Raft's calls, as our requests.

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use stepwise_transport::Security;

use crate::rpc::{Link, RaftCall, Reply, Request};
use crate::types::{Group, IncarnationId, MemberSlot, Snapshot, Types, Vote};
use crate::{Error, Result};

pub(crate) struct Network {
    pub group: Group,
    pub security: Security,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Member;

    async fn new_client(&mut self, incarnation: IncarnationId, member_slot: &MemberSlot) -> Member {
        Member { group: self.group, incarnation, link: Link::new(&member_slot.address, &self.security) }
    }
}

/// One incarnation of another member. Whatever else now listens at its address is as good as unreachable.
pub(crate) struct Member {
    group: Group,
    incarnation: IncarnationId,
    link: Link,
}

impl Member {
    async fn call(&mut self, call: RaftCall) -> Result<Reply> {
        self.link.call(Request::Raft(self.group, self.incarnation, call)).await
    }

    async fn ask_vote(&mut self, call: RaftCall) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(call).await {
            Ok(Reply::Voted(response)) => Ok(response),
            other => Err(unreachable(other).into()),
        }
    }
}

fn unreachable(answer: Result<Reply>) -> Unreachable<Types> {
    Unreachable::new(&answer.err().unwrap_or_else(|| Error::refused("the reply does not fit the call")))
}

impl RaftNetworkV2<Types> for Member {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.call(RaftCall::Append(request)).await {
            Ok(Reply::Appended(outcome)) => Ok(outcome.into()),
            other => Err(unreachable(other).into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(RaftCall::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(RaftCall::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = Request::Raft(self.group, self.incarnation, RaftCall::Install(vote, snapshot.meta));
        tokio::select! {
            closed = cancel => Err(closed.into()),
            answer = self.link.call_with(snapshot.snapshot, request) => match answer {
                Ok(Reply::Installed(response)) => Ok(response),
                other => Err(unreachable(other).into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(RaftCall::TransferLeader(request)).await {
            Ok(Reply::Transferred(response)) => Ok(response),
            other => Err(unreachable(other).into()),
        }
    }
}
