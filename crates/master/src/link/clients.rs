//! Carries a client's requests and answers, and holds it back while it is behind.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use stepwise_coordinator::{ConnectionId, Input};
use stepwise_protocol::client::{self, FIRST_UNASKED_PING, Reply};
use stepwise_protocol::timing::PING_AFTER;
use stepwise_transport::{Connection, Error, LaneRules, LaneSender, frame};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::requests::{UnaskedPings, read_requests};
use super::writer::write;
use super::{Answer, Arrival, tell_of_end};
use crate::shares::{Backlog, Share};

/// A client's next request is not read while this much waits to be written to it.
pub(super) const BACKLOG_BYTES: usize = 16 << 20;
/// A client that is behind is dropped if this much waits for all of its user's connections. An agent never is: what waits for
/// it is bounded by the feeds and plans that the coordinator has admitted, and would only be sent again.
pub(super) const MAX_BACKLOG_BYTES: usize = frame::MAX_MESSAGE_BYTES;
/// About the most of a client's answers that wait in the kernel, which goes on sending them if this process freezes or dies. The
/// client takes them for signs of life, so on a thin link megabytes would put its error off.
const UNSENT_BYTES: u32 = 32 << 10;

pub(super) const ANSWERS: LaneRules<Answer> =
    LaneRules { lane_of: |(call, _)| call.lane(), supersedes: |_, _| false, excuse };

/// What to send in place of an answer that is too large.
fn excuse((call, outcome): Answer, error: &Error) -> Option<Answer> {
    let excuse = match outcome {
        Ok(Reply::Committed(step, _)) => client::Error::ResultExpired(step),
        _ => client::Error::Invalid(format!("the answer cannot be sent: {error}")),
    };
    Some((call, Err(excuse)))
}

/// The same for a client, whose user is charged for the time that it takes.
pub(crate) async fn carry_client(
    id: ConnectionId,
    connection: Connection,
    outbox: mpsc::UnboundedReceiver<Answer>,
    inputs: mpsc::Sender<Arrival>,
    share: Arc<Share>,
) {
    let (address, time_left) = (connection.address, connection.time_left);
    if let Err(error) = connection.limit_unsent(UNSENT_BYTES) {
        tracing::debug!(%address, %error, "cannot limit what the kernel holds for a client");
    }
    let mut delivery = connection.delivery();
    let is_taking = || delivery.look().is_moving();
    let (sender, receiver) = connection.split();
    let ((backlogged, held_back), mut backlog) = (watch::channel(false), Backlog::new(share.clone()));
    let next = AtomicU64::new(FIRST_UNASKED_PING.0);
    let (pings, mut full_since) =
        (UnaskedPings { connection: id, inputs: &inputs, share: &share, next }, None);
    let note_backlog = |bytes: usize| {
        if bytes == 0 {
            full_since = None;
        } else if full_since.get_or_insert_with(Instant::now).elapsed() >= PING_AFTER && pings.ask() {
            full_since = Some(Instant::now());
        }
        let is_behind = bytes > BACKLOG_BYTES;
        backlogged.send_if_modified(|was| std::mem::replace(was, is_behind) != is_behind);
        match backlog.update(bytes) {
            all if is_behind && all > MAX_BACKLOG_BYTES => Err(Error::TooLarge(all)),
            _ => Ok(()),
        }
    };
    let mut carry = pin!(async {
        tokio::select! {
            ended = write(LaneSender::to_client(sender, ANSWERS), outbox, note_backlog, is_taking) => ended,
            ended = tell_of_backlog(id, &inputs, held_back.clone()) => ended,
            ended = read_requests(id, receiver, &inputs, held_back.clone(), &share, &pings) => ended,
            // A client that has renewed its certificate connects again, and notices nothing.
            () = tokio::time::sleep(time_left.unwrap_or_default()), if time_left.is_some() => Ok(()),
        }
    });
    let metered = poll_fn(|context| {
        let (began, poll) = (Instant::now(), carry.as_mut().poll(context));
        share.charge(began.elapsed());
        poll
    });
    tell_of_end(id, address, metered.await, &inputs).await;
}

async fn tell_of_backlog(
    id: ConnectionId,
    inputs: &mpsc::Sender<Arrival>,
    mut backlogged: watch::Receiver<bool>,
) -> Result<(), Error> {
    loop {
        backlogged.changed().await.map_err(|_| Error::Closed)?;
        let is_behind = *backlogged.borrow_and_update();
        inputs.send(Input::Backlogged(id, is_behind).into()).await.map_err(|_| Error::Closed)?;
    }
}
