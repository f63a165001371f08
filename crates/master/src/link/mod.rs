//! One client's or agent's connection to the coordinator.
//!
//! The coordinator never waits for a link. What it sends is encoded at once and counted in bytes: a client
//! that falls behind is not read from and its steps wait, and one that falls too far behind is dropped. So is
//! any peer that stops.

mod agents;
mod clients;
mod requests;
mod stand_in;
#[cfg(test)]
mod tests;
mod writer;

use std::net::SocketAddr;
use std::sync::Arc;

use stepwise_coordinator::{ConnectionId, Input};
use stepwise_protocol::client::{self, CallId, Reply};
use stepwise_protocol::control::Command;
use stepwise_transport::Error;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

pub(crate) use self::agents::{QueuedReports, carry_agent};
pub(crate) use self::clients::carry_client;
pub(crate) use self::stand_in::stand_in;
use crate::shares::Share;

pub(crate) type Answer = (CallId, Result<Reply, client::Error>);

/// The coordinator's end of a link. Dropping it closes the connection, after what was sent on it.
pub(crate) enum Outbox {
    Client(mpsc::UnboundedSender<Answer>),
    Agent(mpsc::UnboundedSender<Command>, QueuedReports),
}

/// An input on its way to the coordinator.
pub(crate) struct Arrival {
    pub input: Input,
    /// That of the client who sent it, if one did.
    pub share: Option<Arc<Share>>,
    /// The room that it takes in that share, or among its agent's queued reports, until it has been handled.
    pub permits: [Option<OwnedSemaphorePermit>; 2],
}

impl From<Input> for Arrival {
    fn from(input: Input) -> Self {
        Self { input, share: None, permits: [None, None] }
    }
}

async fn tell_of_end(
    id: ConnectionId,
    address: SocketAddr,
    ended: Result<(), Error>,
    inputs: &mpsc::Sender<Arrival>,
) {
    match ended {
        Ok(()) | Err(Error::Closed | Error::Io(_)) => tracing::debug!(%address, ?ended, "a connection ended"),
        Err(error) => tracing::warn!(%address, %error, "dropped a connection"),
    }
    let _ = inputs.send(Input::Disconnected(id).into()).await;
}
