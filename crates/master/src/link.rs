//! One client's or agent's connection to the coordinator.
//!
//! The coordinator never waits for a link. What it sends is encoded at once and counted in bytes: a client
//! that falls behind is not read from and its steps wait, and one that falls too far behind is dropped. So is
//! any peer that stops.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::Serialize;
use stepwise_coordinator::{ConnectionId, Input};
use stepwise_protocol::client::{
    CallId, FIRST_UNASKED_PING, Reply, Request, {self},
};
use stepwise_protocol::control::{Command, Report};
use stepwise_protocol::limits::{Exceeded, Limit};
use stepwise_protocol::timing::PING_AFTER;
use stepwise_transport::{
    Connection, Error, LEAST_PROGRESS_BYTES, LaneReceiver, LaneRules, LaneSender, Receiver, frame,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, timeout};

use crate::shares::{Backlog, Share};

/// A larger request waits for room among its user's, and is decoded on another thread.
const LARGE_MESSAGE_BYTES: usize = 256 << 10;
/// Against the limit on a message, a byte outside its arrays and text counts as this many, since decoding swells it.
const STRUCTURE_WEIGHT: usize = 8;
/// A client's next request is not read while this much waits to be written to it.
const BACKLOG_BYTES: usize = 16 << 20;
/// A client that is behind is dropped if this much waits for all of its user's connections. An agent never is: what waits for
/// it is bounded by the feeds and plans that the coordinator has admitted, and would only be sent again.
const MAX_BACKLOG_BYTES: usize = frame::MAX_MESSAGE_BYTES;
/// About the most of a client's answers that wait in the kernel, which goes on sending them if this process freezes or dies. The
/// client takes them for signs of life, so on a thin link megabytes would put its error off.
const UNSENT_BYTES: u32 = 32 << 10;
/// A peer is dropped if it takes none of what is waiting for this long.
const STALL: Duration = Duration::from_secs(30);
/// How often a write that is getting nowhere looks at its peer.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A client is dropped if no more of a large request comes for this long, since its user's other large requests wait behind it.
const LARGE_MESSAGE_STALL: Duration = Duration::from_secs(3);
/// How long a connection that is being closed may take over its last words.
const FAREWELL: Duration = Duration::from_secs(2);

pub(crate) type Answer = (CallId, Result<Reply, client::Error>);

/// The coordinator's end of a link. Dropping it closes the connection, after what was sent on it.
pub(crate) enum Outbox {
    Client(mpsc::UnboundedSender<Answer>),
    Agent(mpsc::UnboundedSender<Command>),
}

/// An input on its way to the coordinator.
pub(crate) struct Arrival {
    pub input: Input,
    /// That of the client who sent it, if one did.
    pub share: Option<Arc<Share>>,
    /// The room that it takes in that share, until it has been handled.
    pub permits: [Option<OwnedSemaphorePermit>; 2],
}

impl From<Input> for Arrival {
    fn from(input: Input) -> Self {
        Self { input, share: None, permits: [None, None] }
    }
}

const ANSWERS: LaneRules<Answer> =
    LaneRules { lane_of: |(call, _)| call.lane(), supersedes: |_, _| false, excuse };
const COMMANDS: LaneRules<Command> =
    LaneRules { lane_of: Command::lane, supersedes: Command::supersedes, excuse: |_, _| None };

/// What to send in place of an answer that is too large.
fn excuse((call, outcome): Answer, error: &Error) -> Option<Answer> {
    let excuse = match outcome {
        Ok(Reply::Committed(step, _)) => client::Error::ResultExpired(step),
        _ => client::Error::Invalid(format!("the answer cannot be sent: {error}")),
    };
    Some((call, Err(excuse)))
}

/// Carries an agent's messages both ways until either end has had enough. Its reports are always read, or a busy
/// machine would seem dead.
pub(crate) async fn carry_agent(
    id: ConnectionId,
    connection: Connection,
    outbox: mpsc::UnboundedReceiver<Command>,
    inputs: mpsc::Sender<Arrival>,
) {
    let (address, mut delivery) = (connection.address, connection.delivery());
    let (sender, receiver) = connection.split::<Command, Report>();
    let mut receiver = LaneReceiver::new(receiver, Report::lane);
    let read = async {
        loop {
            let report = receiver.recv_or_progress().await?;
            let input = report.map_or(Input::Arriving(id), |report| Input::Report(id, report));
            inputs.send(input.into()).await.map_err(|_| Error::Closed)?;
        }
    };
    let tell_of_delivery = async {
        loop {
            // Only a long queue holds heartbeats up. Without one, a frozen machine that is being fed must be found at once.
            if delivery.progress().await == stepwise_transport::Backlog::Crawling {
                inputs.send(Input::Taking(id).into()).await.map_err(|_| Error::Closed)?;
            }
        }
    };
    let ended = tokio::select! {
        ended = write(LaneSender::new(sender, COMMANDS), outbox, |_| Ok(()), || false) => ended,
        ended = tell_of_delivery => ended,
        ended = read => ended,
    };
    tell_of_end(id, address, ended, &inputs).await;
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

/// Asks in a client's place while its link is full in either direction, so that its own pings or their answers are late.
struct UnaskedPings<'a> {
    connection: ConnectionId,
    inputs: &'a mpsc::Sender<Arrival>,
    share: &'a Arc<Share>,
    next: AtomicU64,
}

impl UnaskedPings<'_> {
    /// False if the coordinator has no room for it just now.
    fn ask(&self) -> bool {
        let ping = Input::Request(self.connection, CallId(self.next.fetch_add(1, Relaxed)), Request::Ping);
        self.inputs.try_send(Arrival { share: Some(self.share.clone()), ..ping.into() }).is_ok()
    }
}

async fn read_requests(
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

/// `note_backlog` is told how much waits to be written, and may give up on the peer. `is_taking` says whether the peer has had more of
/// what is in flight. A link that has just become thin can take so long over that, that the socket has no room for a whole [`STALL`].
async fn write<T: Serialize + Send + 'static>(
    mut sender: LaneSender<T>,
    mut outbox: mpsc::UnboundedReceiver<T>,
    mut note_backlog: impl FnMut(usize) -> Result<(), Error>,
    mut is_taking: impl FnMut() -> bool,
) -> Result<(), Error> {
    let mut messages = Vec::new();
    // Whether the socket has yet to take something, and since when it has taken nothing.
    let mut waiting_since = None;
    loop {
        let before = sender.written_bytes();
        note_backlog(sender.queued_bytes())?;
        let mut open = true;
        tokio::select! {
            biased;
            flushed = timeout(LOOK_EVERY, sender.flush()), if waiting_since.is_some() => {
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
            Some(since) if sender.written_bytes() > before => *since = Instant::now(),
            Some(since) if since.elapsed() >= LOOK_EVERY && is_taking() => *since = Instant::now(),
            Some(since) if since.elapsed() > STALL => return Err(Error::TimedOut),
            _ => {}
        }
        for message in messages.drain(..) {
            note_backlog(sender.queued_bytes())?;
            sender.queue(message)?;
            waiting_since.get_or_insert_with(Instant::now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;

    use stepwise_transport::{Listener, Security, Sender, Service, connect, connect_with};

    use super::*;

    struct Ends {
        outbox: mpsc::UnboundedSender<Answer>,
        inbox: mpsc::Receiver<Arrival>,
        requests: Sender<(CallId, Request)>,
        answers: Answers,
    }

    struct Answers(LaneReceiver<Answer>);

    impl Answers {
        async fn recv(&mut self) -> Result<Answer, Error> {
            loop {
                if let Some(answer) = self.0.recv_or_progress().await? {
                    return Ok(answer);
                }
            }
        }
    }

    async fn link() -> Ends {
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (client, master) =
            tokio::join!(connect(&address, Service::Client, &Security::Plain), listener.accept());
        let ((outbox, queued), (inputs, inbox)) = (mpsc::unbounded_channel(), mpsc::channel(1));
        tokio::spawn(carry_client(ConnectionId(1), master, queued, inputs, Arc::new(Share::new(1 << 20))));
        let (requests, answers) = client.unwrap().split();
        Ends { outbox, inbox, requests, answers: Answers(LaneReceiver::new(answers, ANSWERS.lane_of)) }
    }

    fn large_answer() -> Answer {
        (CallId(2), Err(client::Error::Invalid("x".repeat(3 * BACKLOG_BYTES))))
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
            read += usize::from(!matches!(input.map(|it| it.input), Some(Input::Backlogged(_, true))));
        }
        assert!(read <= 1, "only the read that was under way may finish");
        assert!(answers.recv().await.unwrap() == large_answer());
        while read < 3 {
            match inbox.recv().await.map(|it| it.input) {
                Some(Input::Request(..)) => read += 1,
                other => assert!(matches!(other, Some(Input::Backlogged(..)))),
            }
        }
    }

    #[tokio::test]
    async fn pings_are_asked_in_the_place_of_a_client_that_is_behind_and_overtake_its_answers() {
        let mut ends = link().await;
        let later = (CallId(3), Ok(Reply::Done));
        [large_answer(), later.clone()].into_iter().for_each(|answer| ends.outbox.send(answer).unwrap());
        while !matches!(
            ends.inbox.recv().await.unwrap().input,
            Input::Request(_, FIRST_UNASKED_PING, Request::Ping)
        ) {}
        let pong = (FIRST_UNASKED_PING, Ok(Reply::Done));
        ends.outbox.send(pong.clone()).unwrap();
        for answer in [pong, large_answer(), later] {
            assert!(ends.answers.recv().await.unwrap() == answer);
        }
    }

    #[tokio::test]
    async fn a_client_that_never_reads_is_dropped() {
        let mut ends = link().await;
        ends.outbox.send(large_answer()).unwrap();
        tokio::time::pause();
        let began = Instant::now();
        assert!(matches!(ends.inbox.recv().await.map(|it| it.input), Some(Input::Backlogged(_, true))));
        let mut input = ends.inbox.recv().await.unwrap().input;
        while matches!(input, Input::Request(_, _, Request::Ping)) {
            input = ends.inbox.recv().await.unwrap().input;
        }
        assert!(matches!(input, Input::Disconnected(_)));
        assert!(began.elapsed() >= STALL);
    }

    #[tokio::test]
    async fn a_client_is_kept_while_it_takes_what_is_in_flight() {
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (_client, master) =
            tokio::join!(connect(&address, Service::Client, &Security::Plain), listener.accept());
        let (sender, _requests) = master.split::<Answer, (CallId, Request)>();
        let (outbox, queued) = mpsc::unbounded_channel();
        outbox.send(large_answer()).unwrap();
        tokio::time::pause();
        let began = Instant::now();
        let is_taking = || began.elapsed() <= 3 * STALL;
        let ended = write(LaneSender::to_client(sender, ANSWERS), queued, |_| Ok(()), is_taking).await;
        assert!(matches!(ended, Err(Error::TimedOut)) && began.elapsed() > 3 * STALL);
    }

    #[tokio::test]
    async fn little_of_an_answer_arrives_after_its_leader_has_stopped() {
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let dial =
            connect_with(&address, Service::Client, &Security::Plain, |it| it.as_fd().try_clone_to_owned());
        let (client, master) = tokio::join!(dial, listener.accept());
        let mut socket = std::net::TcpStream::from(client.unwrap().1);
        let ((outbox, queued), (inputs, mut inbox)) = (mpsc::unbounded_channel(), mpsc::channel(1));
        let share = Arc::new(Share::new(1 << 20));
        let leader = tokio::spawn(carry_client(ConnectionId(1), master, queued, inputs, share));
        outbox.send(large_answer()).unwrap();
        assert!(matches!(inbox.recv().await.map(|it| it.input), Some(Input::Backlogged(_, true))));
        tokio::time::sleep(Duration::from_millis(300)).await;
        leader.abort();
        assert!(leader.await.unwrap_err().is_cancelled());

        socket.set_nonblocking(false).unwrap();
        let arrived = socket.peek(&mut vec![0; BACKLOG_BYTES]).unwrap();
        let late = socket.read_to_end(&mut Vec::new()).unwrap() - arrived;
        assert!(late < 256 << 10, "{late} bytes were still in the leader's kernel");
    }

    #[tokio::test]
    async fn a_client_that_stops_in_the_middle_of_a_large_request_is_dropped() {
        let (mut ends, mut frames) = (link().await, Vec::new());
        frame::encode(&(CallId(1), Request::DropVariable("x".repeat(600 << 10))), &mut frames).unwrap();
        frames.truncate(1000);
        ends.requests.queue_frames(frames);
        ends.requests.flush().await.unwrap();
        let arrival = timeout(Duration::from_secs(60), ends.inbox.recv()).await.expect("it keeps its room");
        assert!(matches!(arrival.map(|it| it.input), Some(Input::Disconnected(_))));
    }

    #[tokio::test]
    async fn pings_are_asked_in_the_place_of_a_client_whose_request_is_slow_to_arrive() {
        for (bytes, piece_bytes, is_asked) in
            [(600 << 10, 300 << 10, true), (60 << 10, 30 << 10, true), (60, 30, false)]
        {
            let (mut ends, mut frames) = (link().await, Vec::new());
            frame::encode(&(CallId(1), Request::DropVariable("x".repeat(bytes))), &mut frames).unwrap();
            for piece in frames.chunks(piece_bytes) {
                ends.requests.queue_frames(piece.to_vec());
                ends.requests.flush().await.unwrap();
                tokio::time::sleep(PING_AFTER * 5 / 4).await;
            }
            let first = ends.inbox.recv().await.unwrap().input;
            assert_eq!(matches!(first, Input::Request(_, FIRST_UNASKED_PING, Request::Ping)), is_asked);
        }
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
        assert!(LaneSender::new(sender, COMMANDS).queue(Command::Pong).is_ok());
    }

    /// The clock stands still between looks, and nothing here waits for it.
    #[tokio::test]
    async fn what_a_silent_agent_takes_speaks_for_it_only_while_its_backlog_outlasts_a_look() {
        const PIECE_BYTES: usize = 16 << 10;
        /// More than the buffers of two sockets hold.
        const PIECES_A_LOOK: usize = (64 << 20) / PIECE_BYTES;
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (agent, master) =
            tokio::join!(connect(&address, Service::Agent, &Security::Plain), listener.accept());
        let (_reports, mut commands) = agent.unwrap().split::<Report, Command>();
        let ((outbox, queued), (inputs, mut inbox)) = (mpsc::unbounded_channel(), mpsc::channel(1));
        tokio::time::pause();
        // While this runs, the runtime does not skip ahead to the next timer.
        let (_stop, stopped) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || stopped.recv());
        tokio::spawn(carry_agent(ConnectionId(1), master, queued, inputs));
        let feed =
            |pieces| (0..pieces).for_each(|_| outbox.send(Command::Refuse("x".repeat(PIECE_BYTES))).unwrap());
        let mut is_excused_after_taking = async |pieces| {
            for _ in 0..pieces {
                feed(1);
                commands.recv().await.unwrap();
            }
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            tokio::time::advance(Duration::from_millis(260)).await;
            tokio::task::yield_now().await;
            inbox.try_recv().is_ok_and(|it| matches!(it.input, Input::Taking(_)))
        };
        feed(PIECES_A_LOOK);
        for _ in 0..4 {
            assert!(!is_excused_after_taking(PIECES_A_LOOK).await, "a frozen machine would be found late");
        }
        for _ in 0..PIECES_A_LOOK {
            if is_excused_after_taking(4).await {
                return;
            }
        }
        panic!("a machine on a thin link would be given up");
    }

    #[tokio::test]
    async fn a_request_over_the_limit_is_refused_unread_and_the_next_ones_are_served() {
        let Ends { outbox: _outbox, mut inbox, mut requests, answers: _answers } = link().await;
        let named = |bytes| Request::DropVariable("x".repeat(bytes));
        let sent = [(CallId(300), named(3 << 20)), (CallId(301), named(600 << 10)), (CallId(302), named(1))];
        sent.iter().for_each(|message| requests.queue(message).unwrap());
        let heard = async {
            let first = inbox.recv().await.unwrap().input;
            assert!(matches!(first, Input::Refused(_, CallId(300), client::Error::Limit(_))));
            for (call, request) in &sent[1..] {
                let input = inbox.recv().await.unwrap().input;
                assert!(matches!(input, Input::Request(_, it, asked) if (it, &asked) == (*call, request)));
            }
        };
        tokio::join!(requests.flush(), heard).0.unwrap();
    }

    #[tokio::test]
    async fn a_request_that_would_swell_when_decoded_is_refused() {
        let Ends { outbox: _outbox, mut inbox, mut requests, answers: _answers } = link().await;
        requests.queue(&(CallId(1), Request::Share(vec![String::new(); 600 << 10]))).unwrap();
        requests.queue(&(CallId(2), Request::Ping)).unwrap();
        let heard = async {
            let first = inbox.recv().await.unwrap().input;
            assert!(matches!(first, Input::Refused(_, CallId(1), client::Error::Limit(_))));
            assert!(matches!(inbox.recv().await.unwrap().input, Input::Request(_, CallId(2), Request::Ping)));
        };
        tokio::join!(requests.flush(), heard).0.unwrap();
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
