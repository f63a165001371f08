//! Reads a client's requests at its user's pace, and refuses those that are too large or cannot be read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stepwise_coordinator::{ConnectionId, Input};
use stepwise_protocol::client::{self, CallId, Request};
use stepwise_protocol::limits::{Exceeded, Limit};
use stepwise_protocol::timing::PING_AFTER;
use stepwise_transport::{Error, LEAST_PROGRESS_BYTES, Receiver};
use tokio::sync::{mpsc, watch};

use super::Arrival;
use crate::shares::Share;

/// A larger request waits for room among its user's, and is decoded on another thread.
const LARGE_MESSAGE_BYTES: usize = 256 << 10;
/// Against the limit on a message, a byte outside its arrays and text counts as this many, since decoding swells it.
const STRUCTURE_WEIGHT: usize = 8;
/// A client is dropped if no more of a large request comes for this long, since its user's other large requests wait behind it.
const LARGE_MESSAGE_STALL: Duration = Duration::from_secs(3);

/// Asks in a client's place while its link is full in either direction, so that its own pings or their answers are late.
pub(super) struct UnaskedPings<'a> {
    pub connection: ConnectionId,
    pub inputs: &'a mpsc::Sender<Arrival>,
    pub share: &'a Arc<Share>,
    pub next: AtomicU64,
}

impl UnaskedPings<'_> {
    /// False if the coordinator has no room for it just now.
    pub fn ask(&self) -> bool {
        let ping = Input::Request(self.connection, CallId(self.next.fetch_add(1, Relaxed)), Request::Ping);
        self.inputs.try_send(Arrival { share: Some(self.share.clone()), ..ping.into() }).is_ok()
    }
}

pub(super) async fn read_requests(
    id: ConnectionId,
    mut receiver: Receiver<(CallId, Request)>,
    inputs: &mpsc::Sender<Arrival>,
    mut held_back: watch::Receiver<bool>,
    share: &Arc<Share>,
    pings: &UnaskedPings<'_>,
) -> Result<(), Error> {
    // What has arrived since the last unasked ping, and how long it was waited for. A trickle earns none.
    let (mut arrived, mut waited) = (0, Duration::ZERO);
    loop {
        let note_read = |bytes, time| {
            (arrived, waited) = (arrived + bytes, waited + time);
            if waited >= PING_AFTER && arrived >= LEAST_PROGRESS_BYTES && pings.ask() {
                (arrived, waited) = Default::default();
            }
        };
        held_back.wait_for(|held_back| !held_back).await.map_err(|_| Error::Closed)?;
        let bytes = receiver.next_size().await?;
        let is_large = bytes > LARGE_MESSAGE_BYTES;
        let mut large = if is_large { Some(share.room_for_large_message().await) } else { None };
        share.turn().await;
        let most = share.message_bytes();
        let input = match Limit::check_message(bytes as u64, most as u64) {
            Err(exceeded) => {
                large.take();
                // The refusal goes first, since the rest of the message is read only at the user's pace.
                let refusal = Input::Refused(id, receiver.peek().await?, exceeded.into());
                inputs.send(refusal.into()).await.map_err(|_| Error::Closed)?;
                share.paced(receiver.skip()).await?;
                continue;
            }
            _ if is_large => {
                let request = receiver.recv_large(most / STRUCTURE_WEIGHT, LARGE_MESSAGE_STALL, note_read);
                match share.paced(request).await? {
                    Ok((call, request)) => Input::Request(id, call, request),
                    Err((call, Error::Unreadable(reason))) => Input::Refused(id, call, unreadable(&reason)),
                    Err((call, _)) => {
                        let (wanted, most) = ((bytes * STRUCTURE_WEIGHT) as u64, most as u64);
                        Input::Refused(id, call, Exceeded { limit: Limit::MessageBytes, wanted, most }.into())
                    }
                }
            }
            _ => {
                receiver.await_rest(Duration::MAX, note_read).await?;
                match receiver.recv().await {
                    Ok((call, request)) => Input::Request(id, call, request),
                    Err(Error::Unreadable(reason)) => {
                        let call = receiver.peek().await?;
                        receiver.skip().await?;
                        Input::Refused(id, call, unreadable(&reason))
                    }
                    Err(error) => return Err(error),
                }
            }
        };
        // Any other request may take the coordinator a long time, which is known only afterwards.
        let is_quick = matches!(
            input,
            Input::Request(
                _,
                _,
                Request::Submit(_) | Request::Ping | Request::Collected(_) | Request::Forward(_)
            )
        );
        let waiting = if is_quick { None } else { Some(share.room_for_request().await) };
        if !is_quick {
            share.turn().await;
        }
        let arrival = Arrival { input, share: Some(share.clone()), permits: [large, waiting] };
        inputs.send(arrival).await.map_err(|_| Error::Closed)?;
    }
}

fn unreadable(reason: &str) -> client::Error {
    client::Error::Invalid(format!(
        "the cluster runs another release than this client, and cannot read the request. Upgrade the older of them ({reason})"
    ))
}
