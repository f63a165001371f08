//! One connection's socket.

use std::sync::Arc;

use stepwise_protocol::client::{CallId, Error, Request};
use stepwise_transport::{
    LaneReceiver, Receiver, Sender, Service, {self as transport},
};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Shared;
use super::socket::Socket;
use crate::session::{LinkId, Outcome};

/// Small requests share a write up to this size. Large ones go singly, so the buffer stays in the cache.
pub(super) const BATCH_BYTES: usize = 256 << 10;

/// Bounded by the session, which sends each unanswered call once.
type Outbox = UnboundedReceiver<(CallId, Request)>;

/// Carries a link until it fails, and then tells the session.
pub(super) async fn run(shared: Arc<Shared>, link: LinkId, address: String, outbox: Outbox) {
    let carry = async {
        let (connection, _socket) =
            transport::connect_with(&address, Service::Client, &shared.security, Socket::new).await?;
        let (sender, receiver) = connection.split();
        tokio::select! {
            ended = write(&shared, link, sender, outbox) => ended,
            ended = read(&shared, link, receiver) => ended,
        }
    };
    if let Err(error) = carry.await {
        let reason = error.to_string();
        shared.update(|state, now| state.session.link_failed(now, link, &reason, error.is_permanent()));
    }
}

async fn write(
    shared: &Shared,
    link: LinkId,
    mut sender: Sender<(CallId, Request)>,
    mut outbox: Outbox,
) -> transport::Result<()> {
    while let Some(message) = outbox.recv().await {
        if let Err(error) = sender.queue(&message) {
            let refusal = Err(Error::Invalid(format!("the request cannot be sent: {error}")));
            shared.update(|state, now| state.session.received(now, link, message.0, refusal));
        }
        if outbox.is_empty() || sender.queued_bytes() >= BATCH_BYTES {
            sender.flush().await?;
        }
    }
    Ok(())
}

async fn read(shared: &Shared, link: LinkId, answers: Receiver<(CallId, Outcome)>) -> transport::Result<()> {
    let mut answers = LaneReceiver::new(answers, |(call, _)| call.lane());
    loop {
        let answer = answers.recv_or_progress().await?;
        shared.update(|state, now| match answer {
            Some((call, outcome)) => state.session.received(now, link, call, outcome),
            None => state.session.receiving(now, link),
        });
    }
}
