//! Starts an election early when the leader's process is gone or frozen, and not merely busy.
//!
//! Raft's own timeouts are long, because its thread also applies the log, and a needless election stops every job. So each
//! follower also asks the leader for keepalives, which come from a thread that does nothing else. If those stop too, or their
//! connection is refused, the follower stops honouring the leader's lease and stands for election. It uses a pre-vote, so nothing
//! changes unless most members have found the same. No read relies on the lease, so this is safe.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use futures_util::FutureExt;
use openraft::raft::TransferLeaderRequest;
use stepwise_transport::{Receiver, Security, Sender, Service, connect};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Machine;
use crate::incarnation::{Incarnation, silence};
use crate::rpc::{Reply, Request};
use crate::types::{IncarnationId, Metrics, random_id};

/// How often a follower checks that the leader's keepalives are still arriving.
const CHECK: Duration = Duration::from_millis(20);
/// How often the leader sends each follower a keepalive.
const KEEPALIVE: Duration = Duration::from_millis(50);
/// The leader is frozen after this many checks with no keepalive. That outlasts the 0.4 s for which healthy virtual machines have
/// been seen to stall. Counting checks and not time means that a follower which was itself paused first hears what came meanwhile.
const CHECKS_WITHOUT_KEEPALIVE: u32 = 25;
/// A leader whose heartbeats have come within this long is there, whatever has become of its keepalives.
pub(crate) const LEAST_SILENCE: Duration = Duration::from_millis(200);
/// The followers stand one after another, this far apart, so that they do not split the vote.
const TURN: Duration = Duration::from_millis(40);
/// How many turns each follower gets to stand for election in place of a leader that has gone.
const ROUNDS: usize = 4;

/// What a follower last learned by asking for keepalives.
#[derive(Clone, Copy, PartialEq)]
enum Contact {
    /// None has come yet, which may only mean that the leader has been too busy to begin.
    Awaited,
    Alive,
    Refused,
}

/// What goes to and fro with the keepalives.
#[derive(Default)]
pub(crate) struct Notes {
    /// See [`Node::note`](crate::Node::note).
    pub note: watch::Sender<Vec<u8>>,
    /// See [`Node::set_report`](crate::Node::set_report).
    pub report: watch::Sender<Option<u64>>,
    /// The last on each connection.
    pub followers_reports: watch::Sender<BTreeMap<u64, u64>>,
}

pub(crate) async fn watch_leader<M: Machine>(
    incarnation: &Incarnation<M>,
    security: &Security,
    notes: &Notes,
) -> Infallible {
    loop {
        sleep(CHECK).await;
        let metrics = incarnation.metrics();
        let Some(leader) = metrics.current_leader.filter(|&leader| leader != incarnation.id) else {
            continue;
        };
        let Some(member_slot) = metrics.membership_config.get_node(&leader) else { continue };
        let (tell, contact) = watch::channel(Contact::Awaited);
        tokio::select! {
            never = hear_keepalives(leader, &member_slot.address, security, &tell, notes) => match never {},
            () = follow(incarnation, leader, &member_slot.address, contact) => {}
        }
    }
}

/// Sends keepalives until the caller hangs up, even while this thread is busy.
pub(crate) async fn send_keepalives(
    mut sender: Sender<Result<Reply, String>>,
    mut receiver: Receiver<Request>,
    notes: &Notes,
) {
    let (note, connection) = (notes.note.subscribe(), random_id());
    let (_is_wanted, unwanted) = mpsc::channel::<()>();
    let send = move || {
        let keepalive = || Ok(Reply::Alive(note.borrow().clone()));
        // A socket with room is written to at once, with no help from the runtime.
        while matches!(sender.send(&keepalive()).now_or_never(), Some(Ok(())))
            && unwanted.recv_timeout(KEEPALIVE) == Err(RecvTimeoutError::Timeout)
        {}
    };
    if std::thread::Builder::new().name("keepalives".into()).spawn(send).is_ok() {
        let stand = |report: Option<u64>| {
            notes.followers_reports.send_modify(|reports| {
                reports.remove(&connection);
                reports.extend(report.map(|report| (connection, report)));
            })
        };
        while let Ok(Request::Report(report)) = receiver.recv().await {
            stand(report);
        }
        stand(None);
    }
}

async fn hear_keepalives(
    leader: IncarnationId,
    address: &str,
    security: &Security,
    tell: &watch::Sender<Contact>,
    notes: &Notes,
) -> Infallible {
    loop {
        let hear = async {
            let connection = connect(address, Service::Raft, security).await?;
            let (mut sender, mut receiver) = connection.split::<Request, Result<Reply, String>>();
            sender.send(&Request::Keepalives(leader)).await?;
            let mut reported = None;
            while let Ok(Reply::Alive(heard)) = receiver.recv().await? {
                notes.note.send_replace(heard);
                tell.send_replace(Contact::Alive);
                let report = *notes.report.borrow();
                if std::mem::replace(&mut reported, report) != report {
                    sender.send(&Request::Report(report)).await?;
                }
            }
            Ok::<_, stepwise_transport::Error>(())
        };
        let is_refused = match hear.await {
            // Another incarnation listens there now.
            Ok(()) => true,
            Err(stepwise_transport::Error::Io(error)) => matches!(
                error.kind(),
                ErrorKind::ConnectionRefused | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable
            ),
            Err(_) => false,
        };
        if is_refused {
            tell.send_replace(Contact::Refused);
        }
        sleep(LEAST_SILENCE / 2).await;
    }
}

/// Stands for election whenever the leader seems to be gone. Returns once it is no longer this member's leader.
async fn follow<M: Machine>(
    incarnation: &Incarnation<M>,
    leader: IncarnationId,
    address: &str,
    mut contact: watch::Receiver<Contact>,
) {
    let mut misses = 0;
    loop {
        sleep(CHECK).await;
        let metrics = incarnation.metrics();
        if metrics.current_leader != Some(leader) {
            return;
        }
        misses = if matches!(contact.has_changed(), Ok(true)) { 0 } else { misses + 1 };
        let is_gone = match *contact.borrow_and_update() {
            Contact::Awaited => false,
            Contact::Alive => misses >= CHECKS_WITHOUT_KEEPALIVE,
            Contact::Refused => true,
        };
        if is_gone && silence(&metrics).is_some_and(|silence| silence >= LEAST_SILENCE) {
            tracing::info!(leader = address, "the leader is gone");
            stand(incarnation, leader, &metrics).await;
        }
    }
}

/// Takes turns with the other followers, until anything changes.
async fn stand<M: Machine>(incarnation: &Incarnation<M>, leader: IncarnationId, metrics: &Metrics) {
    let is_unchanged = || {
        let now = incarnation.metrics();
        now.vote == metrics.vote && now.last_leader_contact == metrics.last_leader_contact
    };
    // A transfer to any other member only ends the lease here.
    let _ =
        incarnation.raft.handle_transfer_leader(TransferLeaderRequest::new(metrics.vote, leader, None)).await;
    let followers: Vec<_> = metrics.membership_config.voter_ids().filter(|&voter| voter != leader).collect();
    for &follower in followers.iter().cycle().take(ROUNDS * followers.len()).take_while(|_| is_unchanged()) {
        if follower == incarnation.id {
            let _ = incarnation.raft.trigger().elect(true).await;
        }
        sleep(TURN).await;
    }
}
