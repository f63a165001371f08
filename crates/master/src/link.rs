//! One client's or agent's connection to the coordinator.
//!
//! The coordinator never waits for a link. What it sends is encoded at once and counted in bytes: a client
//! that falls behind is not read from and its steps wait, and one that falls too far behind is dropped. So is
//! any peer that stops.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stepwise_protocol::client::{self, CallId, Reply, Request};
use stepwise_protocol::control::{Command, Report};
use stepwise_protocol::coordinator::{ConnectionId, Input};
use stepwise_transport::{Connection, Error, Receiver, Sender, frame};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

/// A client's next request is not read while this much waits to be written to it.
const BACKLOG_BYTES: usize = 16 << 20;
/// A client is dropped if this much is already waiting when there is more for it. An agent never is: what waits for
/// it is bounded by the feeds and plans that the coordinator has admitted, and would only be sent again.
const MAX_BACKLOG_BYTES: usize = frame::MAX_MESSAGE_BYTES;
/// A peer is dropped if it takes none of what is waiting for this long.
const STALL: Duration = Duration::from_secs(30);
/// How long a connection that is being closed may take over its last words.
const FAREWELL: Duration = Duration::from_secs(2);

pub(crate) type Answer = (CallId, Result<Reply, client::Error>);

/// The coordinator's end of a link. Dropping it closes the connection, after what was sent on it.
pub(crate) enum Outbox {
    Client(mpsc::UnboundedSender<Answer>),
    Agent(mpsc::UnboundedSender<Command>),
}

/// What differs between the two kinds of link, named by what the master sends on it.
pub(crate) trait Outgoing: Serialize + Sized {
    type Incoming: DeserializeOwned;
    /// Only clients are held back. An agent's reports are always read, or a busy machine would seem dead.
    const IS_CLIENT: bool;

    fn input(id: ConnectionId, message: Self::Incoming) -> Input;
    /// What to send in place of a message that is too large.
    fn excuse(self, error: &Error) -> Option<Self>;
}

impl Outgoing for Answer {
    type Incoming = (CallId, Request);
    const IS_CLIENT: bool = true;

    fn input(id: ConnectionId, (call, request): Self::Incoming) -> Input {
        Input::Request(id, call, request)
    }

    fn excuse(self, error: &Error) -> Option<Self> {
        let excuse = match self.1 {
            Ok(Reply::Committed(step, _)) => client::Error::ResultExpired(step),
            _ => client::Error::Invalid(format!("the answer cannot be sent: {error}")),
        };
        Some((self.0, Err(excuse)))
    }
}

impl Outgoing for Command {
    type Incoming = Report;
    const IS_CLIENT: bool = false;

    fn input(id: ConnectionId, report: Report) -> Input {
        Input::Report(id, report)
    }

    fn excuse(self, _: &Error) -> Option<Self> {
        None
    }
}

/// Carries messages both ways until either end has had enough, and then says so to the coordinator.
pub(crate) async fn carry<T: Outgoing>(
    id: ConnectionId,
    connection: Connection,
    outbox: mpsc::UnboundedReceiver<T>,
    inputs: mpsc::Sender<Input>,
) {
    let address = connection.address;
    let (sender, receiver) = connection.split();
    let (backlogged, held_back) = watch::channel(false);
    let ended = tokio::select! {
        ended = write(sender, outbox, backlogged) => ended,
        ended = tell_of_backlog(id, &inputs, held_back.clone()), if T::IS_CLIENT => ended,
        ended = read::<T>(id, receiver, &inputs, held_back) => ended,
    };
    match ended {
        Ok(()) | Err(Error::Closed | Error::Io(_)) => tracing::debug!(%address, ?ended, "a connection ended"),
        Err(error) => tracing::warn!(%address, %error, "dropped a connection"),
    }
    let _ = inputs.send(Input::Disconnected(id)).await;
}

async fn tell_of_backlog(
    id: ConnectionId,
    inputs: &mpsc::Sender<Input>,
    mut backlogged: watch::Receiver<bool>,
) -> Result<(), Error> {
    loop {
        backlogged.changed().await.map_err(|_| Error::Closed)?;
        let is_behind = *backlogged.borrow_and_update();
        inputs.send(Input::Backlogged(id, is_behind)).await.map_err(|_| Error::Closed)?;
    }
}

async fn read<T: Outgoing>(
    id: ConnectionId,
    mut receiver: Receiver<T::Incoming>,
    inputs: &mpsc::Sender<Input>,
    mut held_back: watch::Receiver<bool>,
) -> Result<(), Error> {
    loop {
        if T::IS_CLIENT {
            held_back.wait_for(|held_back| !held_back).await.map_err(|_| Error::Closed)?;
        }
        let message = receiver.recv_or_progress().await?;
        let input = message.map_or(Input::Arriving(id), |message| T::input(id, message));
        inputs.send(input).await.map_err(|_| Error::Closed)?;
    }
}

async fn write<T: Outgoing>(
    mut sender: Sender<T>,
    mut outbox: mpsc::UnboundedReceiver<T>,
    backlogged: watch::Sender<bool>,
) -> Result<(), Error> {
    let mut messages = Vec::new();
    // Whether the socket has yet to take something, and since when it has taken nothing.
    let mut waiting_since = None;
    loop {
        let before = sender.queued_bytes();
        backlogged.send_if_modified(|was| std::mem::replace(was, before > BACKLOG_BYTES) != *was);
        let mut open = true;
        tokio::select! {
            biased;
            flushed = timeout(Duration::from_secs(1), sender.flush()), if waiting_since.is_some() => {
                if let Ok(flushed) = flushed {
                    flushed?;
                    waiting_since = None;
                }
            }
            count = outbox.recv_many(&mut messages, usize::MAX) => open = count > 0,
        }
        if !open {
            return timeout(FAREWELL, sender.flush()).await.unwrap_or(Ok(()));
        }
        match &mut waiting_since {
            Some(since) if sender.queued_bytes() < before => *since = Instant::now(),
            Some(since) if since.elapsed() > STALL => return Err(Error::TimedOut),
            _ => {}
        }
        for message in messages.drain(..) {
            queue(&mut sender, message)?;
            waiting_since.get_or_insert_with(Instant::now);
        }
    }
}

fn queue<T: Outgoing>(sender: &mut Sender<T>, message: T) -> Result<(), Error> {
    if T::IS_CLIENT && sender.queued_bytes() > MAX_BACKLOG_BYTES {
        return Err(Error::TooLarge(sender.queued_bytes()));
    }
    sender.queue(&message).or_else(|error| match message.excuse(&error) {
        Some(excuse) => sender.queue(&excuse),
        None => Err(error),
    })
}

#[cfg(test)]
mod tests {
    use stepwise_transport::{Listener, Security, Service, connect};

    use super::*;

    struct Ends {
        outbox: mpsc::UnboundedSender<Answer>,
        inbox: mpsc::Receiver<Input>,
        requests: Sender<(CallId, Request)>,
        answers: Receiver<Answer>,
    }

    async fn link() -> Ends {
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (client, master) =
            tokio::join!(connect(&address, Service::Client, &Security::Plain), listener.accept());
        let ((outbox, queued), (inputs, inbox)) = (mpsc::unbounded_channel(), mpsc::channel(1));
        tokio::spawn(carry::<Answer>(ConnectionId(1), master, queued, inputs));
        let (requests, answers) = client.unwrap().split();
        Ends { outbox, inbox, requests, answers }
    }

    fn large_answer() -> Answer {
        (CallId(0), Err(client::Error::Invalid("x".repeat(3 * BACKLOG_BYTES))))
    }

    #[tokio::test]
    async fn a_client_that_does_not_read_is_not_read_until_it_does() {
        let Ends { outbox, mut inbox, mut requests, mut answers } = link().await;
        outbox.send(large_answer()).unwrap();
        tokio::task::yield_now().await;
        for call in 1..=3 {
            requests.send(&(CallId(call), Request::Ping)).await.unwrap();
        }
        let mut read = 0;
        while let Ok(input) = timeout(Duration::from_millis(300), inbox.recv()).await {
            read += usize::from(!matches!(input, Some(Input::Backlogged(_, true))));
        }
        assert!(read <= 1, "only the read that was under way may finish");
        assert!(answers.recv().await.unwrap() == large_answer());
        while read < 3 {
            match inbox.recv().await {
                Some(Input::Request(..)) => read += 1,
                other => assert!(matches!(other, Some(Input::Backlogged(..)))),
            }
        }
    }

    #[tokio::test]
    async fn a_client_that_never_reads_is_dropped() {
        let mut ends = link().await;
        ends.outbox.send(large_answer()).unwrap();
        tokio::time::pause();
        let began = Instant::now();
        assert!(matches!(ends.inbox.recv().await, Some(Input::Backlogged(_, true))));
        assert!(matches!(ends.inbox.recv().await, Some(Input::Disconnected(_))));
        assert!(began.elapsed() >= STALL);
    }

    #[tokio::test]
    async fn an_agent_is_not_dropped_for_the_feeds_that_wait_for_it() {
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (_agent, master) =
            tokio::join!(connect(&address, Service::Agent, &Security::Plain), listener.accept());
        let (mut sender, _reports) = master.split::<Command, Report>();
        // These pages are never touched, and so take no memory.
        let mut feeds = vec![0; MAX_BACKLOG_BYTES + 4096];
        feeds.truncate(MAX_BACKLOG_BYTES + 1);
        sender.queue_frames(feeds);
        assert!(queue(&mut sender, Command::Pong).is_ok());
    }

    #[tokio::test]
    async fn closing_comes_after_what_was_sent() {
        let Ends { outbox, mut answers, inbox: _inbox, requests: _requests } = link().await;
        outbox.send((CallId(7), Ok(Reply::Done))).unwrap();
        drop(outbox);
        assert_eq!(answers.recv().await.unwrap(), (CallId(7), Ok(Reply::Done)));
        assert!(matches!(answers.recv().await, Err(Error::Closed)));
    }
}
