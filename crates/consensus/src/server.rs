//! Answers the requests of [`rpc`](crate::rpc).

use bytes::Bytes;
use stepwise_transport::Connection;

use crate::incarnation::{JoinMode, has_leader};
use crate::raft::machine::Raft;
use crate::rpc::{RaftCall, Reply, Request};
use crate::types::Snapshot;
use crate::{Error, Machine, Node, Result, failover, member_slots, rejoin};

impl<M: Machine> Node<M> {
    /// Answers another master or an operator, until the connection ends.
    pub async fn serve(&self, connection: Connection) {
        let (mut sender, mut receiver) = connection.split::<Result<Reply, String>, Request>();
        let mut chunks = Vec::new();
        while let Ok(request) = receiver.recv().await {
            if matches!(request, Request::Keepalives(id) if self.incarnation().is_ok_and(|incarnation| incarnation.id == id))
            {
                return failover::send_keepalives(sender, receiver, &self.notes).await;
            }
            let reply = answer(self, request, &mut chunks).await.map_err(|error| error.to_string());
            if sender.send(&reply).await.is_err() {
                return;
            }
        }
    }
}

async fn answer<M: Machine>(node: &Node<M>, request: Request, chunks: &mut Vec<u8>) -> Result<Reply> {
    match request {
        Request::Raft(group, id, call) => {
            let incarnation = node.incarnation()?;
            if (incarnation.group, incarnation.id) != (group, id) {
                return Err(Error::refused("that incarnation has ended"));
            }
            return answer_raft(&incarnation.raft, call, std::mem::take(chunks).into()).await;
        }
        Request::Keepalives(_) => return Err(Error::refused("that incarnation has ended")),
        Request::Report(_) => return Err(Error::refused("a report follows a request for keepalives")),
        Request::PeerStatus => return Ok(Reply::PeerStatus(node.peer_status())),
        Request::Join(id, address) => {
            return member_slots::admit(&*node.incarnation()?, id, address).await.map(Reply::Admitted);
        }
        Request::Resume => return rejoin::resume(node).await.map(|log_kept| Reply::Resumed { log_kept }),
        Request::Chunk(offset, bytes) if offset <= chunks.len() => {
            chunks.truncate(offset);
            chunks.extend_from_slice(&bytes);
        }
        Request::Chunk(..) => return Err(Error::refused("a chunk is missing")),
        Request::Found(id, bootstrap) => {
            node.start_incarnation(id, JoinMode::Bootstrapped(bootstrap, std::mem::take(chunks).into()))
                .await?;
        }
        Request::Retire(_) if has_leader(&node.incarnation()?.metrics()) => {
            return Err(Error::refused("this master has a leader"));
        }
        Request::Retire(id) => node.end_incarnation(id).await?,
        Request::AddMemberSlot(address) => {
            member_slots::set(&*node.incarnation()?, address, true, None).await?
        }
        Request::RemoveMemberSlot(address) => {
            member_slots::set(&*node.incarnation()?, address, false, None).await?
        }
        Request::ChangeMemberSlot { address, is_wanted, membership } => {
            member_slots::set(&*node.incarnation()?, address, is_wanted, Some(membership)).await?
        }
    }
    Ok(Reply::Done)
}

async fn answer_raft<M: Machine>(raft: &Raft<M>, call: RaftCall, chunks: Bytes) -> Result<Reply> {
    Ok(match call {
        RaftCall::Append(request) => {
            Reply::Appended(raft.append_entries(request).await.map_err(Error::refused)?.into())
        }
        RaftCall::Vote(request) => Reply::Voted(raft.vote(request).await.map_err(Error::refused)?),
        RaftCall::PreVote(request) => Reply::Voted(raft.pre_vote(request).await.map_err(Error::refused)?),
        RaftCall::Install(vote, meta) => {
            let installed = raft.install_full_snapshot(vote, Snapshot { meta, snapshot: chunks });
            Reply::Installed(installed.await.map_err(Error::refused)?)
        }
        RaftCall::TransferLeader(request) => {
            Reply::Transferred(raft.handle_transfer_leader(request).await.map_err(Error::refused)?)
        }
    })
}
