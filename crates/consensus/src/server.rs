//! Answers the requests of [`rpc`](crate::rpc).

use bytes::Bytes;
use stepwise_transport::Connection;

use crate::life::{Birth, has_leader};
use crate::raft::{Raft, Snapshot};
use crate::rpc::{RaftCall, Reply, Request};
use crate::{Error, Machine, Node, Result, rejoin, seats};

pub(crate) async fn serve<M: Machine>(node: &Node<M>, connection: Connection) {
    let (mut sender, mut receiver) = connection.split::<Result<Reply, String>, Request>();
    let mut chunks = Vec::new();
    while let Ok(request) = receiver.recv().await {
        let reply = answer(node, request, &mut chunks).await.map_err(|error| error.to_string());
        if sender.send(&reply).await.is_err() {
            return;
        }
    }
}

async fn answer<M: Machine>(node: &Node<M>, request: Request, chunks: &mut Vec<u8>) -> Result<Reply> {
    match request {
        Request::Raft(group, id, call) => {
            let life = node.life()?;
            if (life.group, life.id) != (group, id) {
                return Err(Error::refused("that life has ended"));
            }
            return answer_raft(&life.raft, call, std::mem::take(chunks).into()).await;
        }
        Request::Standing => return Ok(Reply::Standing(node.standing())),
        Request::Join(id, address) => {
            return seats::admit(&*node.life()?, id, address).await.map(Reply::Admitted);
        }
        Request::Resume => return rejoin::resume(node).await.map(|log_kept| Reply::Resumed { log_kept }),
        Request::Chunk(offset, bytes) if offset <= chunks.len() => {
            chunks.truncate(offset);
            chunks.extend_from_slice(&bytes);
        }
        Request::Chunk(..) => return Err(Error::refused("a chunk is missing")),
        Request::Found(id, founding) => {
            node.start_life(id, Birth::Founded(founding, std::mem::take(chunks).into())).await?;
        }
        Request::Retire(_) if has_leader(&node.life()?.metrics()) => {
            return Err(Error::refused("this master has a leader"));
        }
        Request::Retire(id) => node.end_life(id).await?,
        Request::AddSeat(address) => seats::add(&*node.life()?, address).await?,
        Request::RemoveSeat(address) => seats::remove(&*node.life()?, &address).await?,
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
