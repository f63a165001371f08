//! One connection to an agent's depot.

use std::sync::Arc;

use stepwise_protocol::parcel::{DepotAnswer, DepotRequest};
use stepwise_protocol::upload::UploadMessage;
use stepwise_transport::{self as transport, Service};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Shared;
use super::link::BATCH_BYTES;
use super::socket::Socket;
use crate::session::LinkId;

/// Carries a link until it fails, and then tells the session, which also bounds the `outbox`.
pub(super) async fn run(
    shared: Arc<Shared>,
    link: LinkId,
    address: String,
    mut outbox: UnboundedReceiver<DepotRequest>,
) {
    let carry = async {
        let (connection, _socket) =
            transport::connect_with(&address, Service::Client, &shared.security, Socket::new).await?;
        let (mut sender, mut answers) = connection.split::<UploadMessage, DepotAnswer>();
        sender.queue(&UploadMessage::Depot)?;
        let mut sender = sender.retyped::<DepotRequest>();
        let write = async {
            while let Some(request) = outbox.recv().await {
                sender.queue(&request)?;
                if outbox.is_empty() || sender.queued_bytes() >= BATCH_BYTES {
                    sender.flush().await?;
                }
            }
            transport::Result::Ok(())
        };
        let read = async {
            loop {
                let answer = answers.recv().await?;
                shared.update(|state, now| state.session.depot_answered(now, link, answer));
            }
        };
        tokio::select! {
            ended = write => ended,
            ended = read => ended,
        }
    };
    let ended: transport::Result<()> = carry.await;
    if let Err(error) = ended {
        shared.update(|state, now| state.session.link_failed(now, link, &error.to_string(), false));
    }
}
