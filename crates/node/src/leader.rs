//! An agent's connection to the leader, on a thread of its own so that control never queues behind data.

use std::task::Waker;
use std::time::Duration;

use stepwise_graph::NodeId;
use stepwise_protocol::Slack;
use stepwise_protocol::control::{ChoreError, Command, Join, Report, Welcome};
use stepwise_protocol::step::Failure;
use stepwise_transport::{
    LaneReceiver, LaneRules, LaneSender, Receiver, Security, Sender, Service, {self as transport},
};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout};

use super::{TICK, luck};

/// A leader answers each heartbeat. Once an answer is this late, the agent asks the other masters whether one of them leads now.
/// It keeps its connection meanwhile, and hangs up only after `SILENCE_TICKS`.
const SEARCH_TICKS: u32 = 7;
/// An agent hangs up on a leader that has been silent for this many ticks. A large cluster's slack adds to that.
const SILENCE_TICKS: u32 = 25;
/// The thread speaks for the agent's loop whenever that has said nothing for this long, but only so many times in a row, since the
/// loop may be stuck.
const BUSY_AFTER: Duration = Duration::from_secs(1);
/// How many times in a row the link's thread speaks for a silent loop. It is divided by the cluster's slack.
const MOST_BUSY_REPORTS: u32 = 4;
/// How long a master has to answer an agent that asks to join. It is doubled until the agent knows the cluster's slack.
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest pause between two tries of a machine that has never joined, and cannot know how many others are trying.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// The least pause after a refused handshake, which only a person can cure.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(500);
/// How often an agent says in its log that a master still refuses its handshake.
const REMINDER: Duration = Duration::from_secs(30);
/// How long a search takes before an agent tries an address that it was started with and that no leader has named, and the pause
/// between such tries. It may be another name for a master that is being asked already.
const FALLBACK_PAUSE: Duration = Duration::from_secs(3);
/// The most events from the leader's link that may wait for the agent's loop.
const MOST_QUEUED_EVENTS: usize = 1024;

/// What the thread tells the agent's loop.
pub(super) enum LeaderEvent {
    /// Reports go to this channel until the connection is lost. Dropping it hangs up. It needs no bound of
    /// its own: nearly every report answers a command, and a leader that stops reading stops commanding.
    Joined(Welcome, mpsc::UnboundedSender<Report>),
    Command(Command),
    Lost,
    /// The machine will never be accepted as it is.
    Refused(String),
}

/// Where the leader may be.
#[derive(Clone, Default)]
struct Addresses {
    /// What the last leader named, if there has been one.
    masters: Vec<String>,
    /// Those that the agent was started with, and that no leader has named.
    given: Vec<String>,
}

struct LeaderLink {
    addresses: watch::Sender<Addresses>,
    security: Security,
    join: watch::Receiver<Join>,
    /// Changes whenever the agent's loop hears, through its relay, that the leader has answered.
    relayed_answers: watch::Receiver<()>,
    events: mpsc::Sender<LeaderEvent>,
    waker: Waker,
    /// None until a leader has said.
    slack: Option<Slack>,
}

type Joined = (Welcome, Sender<Report>, Receiver<Command>);

/// Starts the thread. It introduces the machine by the latest value of `join`.
pub(super) fn start(
    masters: Vec<String>,
    security: Security,
    join: watch::Receiver<Join>,
    relayed_answers: watch::Receiver<()>,
    waker: Waker,
) -> std::io::Result<mpsc::Receiver<LeaderEvent>> {
    let (events, receiver) = mpsc::channel(MOST_QUEUED_EVENTS);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let addresses = watch::Sender::new(Addresses { masters: Vec::new(), given: masters });
    let link = LeaderLink { addresses, security, join, relayed_answers, events, waker, slack: None };
    std::thread::Builder::new().name("leader".into()).spawn(move || runtime.block_on(link.run()))?;
    Ok(receiver)
}

impl LeaderLink {
    async fn run(mut self) {
        let mut successor = None;
        while !self.events.is_closed() {
            let found = match successor.take() {
                Some(joined) => Ok(joined),
                None => self.search(None).find().await,
            };
            let (welcome, sender, receiver) = match found {
                Ok(joined) => joined,
                Err(reason) => return self.tell(LeaderEvent::Refused(reason)).await,
            };
            self.learn(welcome.masters.clone());
            let search = self.search(Some(&welcome.leader));
            let (reports, queued) = mpsc::unbounded_channel();
            let (answers, is_late) = (reports.downgrade(), watch::Sender::new(false));
            let slack = self.slack.unwrap_or_default();
            self.tell(LeaderEvent::Joined(welcome, reports)).await;
            tokio::select! {
                error = speak(sender, queued, self.relayed_answers.clone(), slack) => tracing::info!(%error, "lost the leader"),
                error = self.listen(receiver, answers, &is_late) => tracing::info!(%error, "lost the leader"),
                joined = search.find_while(is_late.subscribe()) => successor = Some(joined),
            };
            self.tell(LeaderEvent::Lost).await;
            if successor.is_none() {
                sleep(pause(self.slack, 0) / 2).await;
            }
        }
    }

    fn search(&self, except: Option<&str>) -> Search {
        let (addresses, security, join) =
            (self.addresses.subscribe(), self.security.clone(), self.join.clone());
        Search { addresses, except: except.map(Into::into), security, join, slack: self.slack }
    }

    fn learn(&self, masters: Vec<String>) {
        self.addresses.send_modify(|addresses| {
            addresses.given.retain(|address| !masters.contains(address));
            addresses.masters = masters;
        });
    }

    /// Passes commands on, and answers pings itself, so that they time the machine and not the work in the agent's loop.
    /// It also reports each silence of the link as it ends. The leader cannot tell one from a queue ahead of its ping.
    async fn listen(
        &mut self,
        receiver: Receiver<Command>,
        answers: mpsc::WeakUnboundedSender<Report>,
        is_late: &watch::Sender<bool>,
    ) -> transport::Error {
        let mut receiver = LaneReceiver::new(receiver, Command::lane);
        let answer = |report| _ = answers.upgrade().map(|answers| answers.send(report).ok());
        let (mut ticks, mut silent) = (interval(TICK), 0);
        let (mut read_bytes, mut ticks_without_bytes) = (receiver.read_bytes(), 0);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while silent < self.slack.unwrap_or_default().patience(SILENCE_TICKS) {
            let late_after = SEARCH_TICKS * self.slack.unwrap_or_default().factor();
            let late = silent >= late_after;
            is_late.send_if_modified(|was_late| std::mem::replace(was_late, late) != late);
            let mut command = None;
            tokio::select! {
                received = receiver.recv_or_progress() => match received {
                    Ok(received) => (command, silent) = (received, 0),
                    Err(error) => return error,
                },
                Ok(()) = self.relayed_answers.changed() => silent = 0,
                _ = ticks.tick() => (silent, ticks_without_bytes) = (silent + 1, ticks_without_bytes + 1),
            }
            if command.is_some() || receiver.read_bytes() > read_bytes {
                if ticks_without_bytes >= late_after {
                    answer(Report::HeardNothing(TICK * ticks_without_bytes));
                }
                (read_bytes, ticks_without_bytes) = (receiver.read_bytes(), 0);
            }
            match command {
                None | Some(Command::Pong) => {}
                Some(Command::Ping) => answer(Report::Alive),
                Some(Command::Padding(bytes)) => answer(Report::Padding(bytes)),
                Some(Command::Masters(masters)) => self.learn(masters),
                Some(command) => {
                    if let Command::Relax(slack) = command {
                        self.slack = Some(slack);
                    }
                    self.tell(LeaderEvent::Command(command)).await;
                }
            }
        }
        std::io::Error::from(std::io::ErrorKind::TimedOut).into()
    }

    async fn tell(&self, event: LeaderEvent) {
        // Either fails only when the agent is on its way out.
        let _ = self.events.send(event).await;
        self.waker.wake_by_ref();
    }
}

/// A search for the leader.
#[derive(Clone)]
struct Search {
    addresses: watch::Receiver<Addresses>,
    /// The master that is not asked, since the agent is connected to it.
    except: Option<String>,
    security: Security,
    join: watch::Receiver<Join>,
    slack: Option<Slack>,
}

impl Search {
    /// Asks them all at once, so that a frozen one costs no time.
    async fn find(&self) -> Result<Joined, String> {
        let mut attempts = JoinSet::new();
        let Addresses { masters, given } = self.addresses.borrow().clone();
        // A second name for the present leader would displace the connection to it.
        let given = given.into_iter().filter(|_| self.except.is_none());
        for address in masters.into_iter().filter(|master| Some(master) != self.except.as_ref()).chain(given)
        {
            attempts.spawn(keep_asking(address, self.clone()));
        }
        let mut refusal = "there is no master to join".to_string();
        while let Some(outcome) = attempts.join_next().await {
            match outcome.map_err(|error| error.to_string())? {
                Ok(joined) => return Ok(joined),
                Err(Refusal { reason, by_leader: true }) => return Err(reason),
                Err(Refusal { reason, .. }) => refusal = reason,
            }
        }
        Err(refusal)
    }

    /// Searches only while the present leader is late. A master sends a welcome only once its log has taken the machine in, so
    /// one that does has replaced that leader.
    async fn find_while(&self, mut is_late: watch::Receiver<bool>) -> Joined {
        loop {
            let _ = is_late.wait_for(|&is_late| is_late).await;
            tokio::select! {
                Ok(joined) = self.find() => return joined,
                _ = is_late.wait_for(|&is_late| !is_late) => {}
            }
        }
    }
}

async fn speak(
    sender: Sender<Report>,
    mut reports: mpsc::UnboundedReceiver<Report>,
    mut relayed_answers: watch::Receiver<()>,
    slack: Slack,
) -> transport::Error {
    let mut sender =
        LaneSender::new(sender, LaneRules { lane_of: Report::lane, supersedes: |_, _| false, excuse });
    let mut is_flushed = true;
    let (busy_after, most_busy_reports) = (BUSY_AFTER * slack.factor(), MOST_BUSY_REPORTS / slack.factor());
    let (mut batch, mut loop_spoke_at, mut busy_reports) = (Vec::new(), Instant::now(), 0);
    loop {
        let due = loop_spoke_at + busy_after * (busy_reports + 1);
        tokio::select! {
            biased;
            flushed = sender.flush(), if !is_flushed => {
                if let Err(error) = flushed {
                    return error;
                }
                is_flushed = true;
                continue;
            }
            count = reports.recv_many(&mut batch, 256) => if count == 0 { return transport::Error::Closed },
            Ok(()) = relayed_answers.changed() => (loop_spoke_at, busy_reports) = (Instant::now(), 0),
            () = sleep_until(due), if busy_reports < most_busy_reports => {
                busy_reports += 1;
                batch.push(Report::Busy);
            }
        }
        if batch.iter().any(|report| {
            !matches!(report, Report::Alive | Report::Padding(_) | Report::Busy | Report::HeardNothing(_))
        }) {
            (loop_spoke_at, busy_reports) = (Instant::now(), 0);
        } else if busy_reports == most_busy_reports && !batch.contains(&Report::Busy) {
            // Answers to pings must not hide a loop that is stuck, so they wait for it.
            continue;
        }
        if let Err(error) = batch.drain(..).try_for_each(|report| sender.queue(report)) {
            return error;
        }
        is_flushed = false;
    }
}

/// An answer too large for a frame fails its own request. Hanging up would only have it asked for again.
fn excuse(report: Report, error: &transport::Error) -> Option<Report> {
    let message = format!("the result cannot be sent: {error}");
    match report {
        Report::Staged(key, _) => Some(Report::Failed(key, Failure::new(NodeId(0), message))),
        Report::Chore(chore, _) => Some(Report::Chore(chore, Err(ChoreError::Invalid(message)))),
        _ => None,
    }
}

struct Refusal {
    reason: String,
    /// Otherwise it is only this address that will not do, and another still might.
    by_leader: bool,
}

/// An agent that has ever joined may hold the only copy of committed steps, so no refused handshake makes it give up.
async fn keep_asking(master: String, search: Search) -> Result<Joined, Refusal> {
    let Search { addresses, security, join, slack, .. } = search;
    let Addresses { masters, given } = addresses.borrow().clone();
    let has_joined = !masters.is_empty();
    let known = if has_joined { masters } else { given };
    let (mut hint, mut tries, mut remind_at) = (None, 0, Instant::now());
    loop {
        if hint.is_none() && !known.contains(&master) {
            sleep(FALLBACK_PAUSE).await;
        }
        let address = hint.take().unwrap_or_else(|| master.clone());
        let ask = async {
            let (mut sender, mut receiver) =
                transport::connect(&address, Service::Agent, &security).await?.split();
            let introduction = Report::Join(Box::new(join.borrow().clone()));
            sender.send(&introduction).await?;
            Ok::<_, transport::Error>((receiver.recv().await?, sender, receiver))
        };
        match timeout(slack.map_or(2 * JOIN_TIMEOUT, |slack| slack.patience(JOIN_TIMEOUT)), ask).await {
            Ok(Ok((Command::Welcome(welcome), sender, receiver))) => return Ok((welcome, sender, receiver)),
            Ok(Ok((Command::Refuse(reason), ..))) => return Err(Refusal { reason, by_leader: true }),
            // A known master is being asked already, and two joins at one leader would displace each other.
            Ok(Ok((Command::Redirect(leader), ..))) => hint = leader.filter(|leader| !known.contains(leader)),
            Ok(Err(error)) if error.is_permanent() && has_joined => {
                if Instant::now() >= remind_at {
                    tracing::error!(address, %error, "cannot connect to a master, and will keep trying");
                    remind_at = Instant::now() + REMINDER;
                }
                sleep(PAUSE_AFTER_REFUSAL).await;
            }
            Ok(Err(error)) if error.is_permanent() => {
                return Err(Refusal { reason: format!("{address}: {error}"), by_leader: false });
            }
            _ => {}
        }
        sleep(pause(slack, tries)).await;
        tries = tries.saturating_add(1);
    }
}

/// How long to leave the masters alone. Each try costs one a handshake on the thread that runs its election, so the
/// agents of a large cluster try seldom, and not all at once.
fn pause(slack: Option<Slack>, tries: u32) -> Duration {
    let mean = match slack {
        Some(slack) => TICK * slack.factor().pow(2),
        None => (TICK * (1 + tries.min(100))).min(LONGEST_PAUSE),
    };
    mean.mul_f64(0.5 + luck())
}

#[cfg(test)]
mod tests {
    use stepwise_transport::{Listener, frame};

    use super::*;

    /// Both ends of a connection to a leader, and what the agent's loop would hear of it.
    struct Ends {
        link: LeaderLink,
        commands: Receiver<Command>,
        leader: Sender<Command>,
        heard: mpsc::Receiver<LeaderEvent>,
        _kept_open: (Sender<Report>, Receiver<Report>),
    }

    async fn connected() -> Ends {
        let security = Security::Plain;
        let mut listener = Listener::bind("127.0.0.1:0", security.clone(), false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (agent, leader) =
            tokio::join!(transport::connect(&address, Service::Agent, &security), listener.accept());
        let (reports, commands) = agent.unwrap().split::<Report, Command>();
        let (leader, unread) = leader.split::<Command, Report>();

        let (events, heard) = mpsc::channel(1);
        let waker = Waker::noop().clone();
        let (name, address, upload_address, incarnation, host, spare, zone, tasks, health, workspaces) =
            Default::default();
        let (_, join) = watch::channel(Join {
            name,
            incarnation,
            address,
            upload_address,
            host,
            spare,
            zone,
            tasks,
            health,
            workspaces,
            memo: None,
            can_abort: true,
            python: None,
        });
        let link = LeaderLink {
            addresses: watch::Sender::default(),
            security,
            join,
            relayed_answers: watch::channel(()).1,
            events,
            waker,
            slack: None,
        };
        Ends { link, commands, leader, heard, _kept_open: (reports, unread) }
    }

    /// The reports of an agent that gets a ping after this many ticks, in each of which it gets a byte if the link `is_busy`.
    async fn answers_to_late_ping(ticks: u32, is_busy: bool) -> Vec<Report> {
        let Ends { mut link, commands, mut leader, heard: _heard, _kept_open } = connected().await;
        let ((reports, mut queued), is_late) = (mpsc::unbounded_channel(), watch::Sender::new(false));
        let mut bytes = Vec::new();
        frame::encode(&Command::Refuse("x".repeat(100)), &mut bytes).unwrap();
        let speak = async {
            for _ in 0..ticks {
                leader.queue_frames(bytes.drain(..usize::from(is_busy)).collect());
                leader.flush().await.unwrap();
                sleep(TICK).await;
            }
            leader.queue_frames(bytes);
            leader.send(&Command::Ping).await.unwrap();
            let mut answers = Vec::new();
            while answers.last() != Some(&Report::Alive) {
                answers.extend(queued.recv().await);
            }
            answers
        };
        tokio::select! {
            error = link.listen(commands, reports.downgrade(), &is_late) => panic!("it gave up on the leader: {error}"),
            answers = speak => answers,
        }
    }

    #[tokio::test]
    async fn a_silence_is_reported_before_the_ping_that_ends_it_is_answered() {
        let answers = answers_to_late_ping(2 * SEARCH_TICKS, false).await;
        assert!(matches!(answers[..], [Report::HeardNothing(_), Report::Alive]), "{answers:?}");
    }

    #[tokio::test]
    async fn a_link_that_brings_anything_at_all_is_not_silent() {
        assert_eq!(answers_to_late_ping(2 * SEARCH_TICKS, true).await, [Report::Alive]);
    }

    /// The frame and the ticks are timed by one thread, so a loaded machine delays both alike.
    #[tokio::test]
    async fn a_leader_is_not_silent_while_a_long_command_is_arriving() {
        const PIECE_BYTES: usize = 256 << 10;
        let Ends { mut link, commands, mut leader, mut heard, _kept_open } = connected().await;
        let (long, mut bytes) =
            (Command::Refuse("x".repeat(PIECE_BYTES * 3 * SILENCE_TICKS as usize / 2)), Vec::new());
        frame::encode(&long, &mut bytes).unwrap();
        let trickle = async {
            for piece in bytes.chunks(PIECE_BYTES) {
                leader.queue_frames(piece.to_vec());
                leader.flush().await.unwrap();
                sleep(TICK).await;
            }
            heard.recv().await
        };
        let (answers, is_late) = (mpsc::unbounded_channel().0.downgrade(), watch::Sender::new(false));
        tokio::select! {
            error = link.listen(commands, answers, &is_late) => panic!("it gave up on the leader: {error}"),
            event = trickle => assert!(matches!(event, Some(LeaderEvent::Command(command)) if command == long)),
        }
    }
}
