//! Links over real sockets, with peers that are slow, stopped or greedy.

use std::io::Read;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use stepwise_coordinator::{ConnectionId, Input};
use stepwise_protocol::client::{self, CallId, FIRST_UNASKED_PING, Reply, Request};
use stepwise_protocol::control::{Command, Report};
use stepwise_protocol::timing::PING_AFTER;
use stepwise_transport::{
    Error, LaneReceiver, LaneSender, Listener, Security, Sender, Service, connect, connect_with, frame,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::agents::COMMANDS;
use super::clients::{ANSWERS, BACKLOG_BYTES, MAX_BACKLOG_BYTES};
use super::writer::{STALL, write};
use super::{Answer, Arrival, carry_agent, carry_client};
use crate::shares::Share;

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
    tokio::spawn(carry_agent(ConnectionId(1), master, queued, inputs, super::QueuedReports::new()));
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
        // A large request that is slow to arrive has pings asked in its client's place.
        let mut next = async || loop {
            match inbox.recv().await.unwrap().input {
                Input::Request(_, _, Request::Ping) => {}
                input => break input,
            }
        };
        assert!(matches!(next().await, Input::Refused(_, CallId(300), client::Error::Limit(_))));
        for (call, request) in &sent[1..] {
            let input = next().await;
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
