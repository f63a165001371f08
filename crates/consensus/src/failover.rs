//! Starts an election early when the leader's process or machine is gone, and not merely busy.
//!
//! Raft's own timeouts are long, because the leader's thread has other work, and a needless election stops every job. But a
//! machine's kernel accepts a connection however busy its processes are. So a follower that has missed some heartbeats dials the
//! leader, and if that is refused or goes unanswered, it stops honouring the leader's lease and stands for election. It uses a
//! pre-vote, so nothing changes unless most members have found the same. No read relies on the lease, so this is safe.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::time::Duration;

use openraft::Instant;
use openraft::raft::TransferLeaderRequest;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::Machine;
use crate::incarnation::Incarnation;
use crate::raft::Metrics;

const CHECK: Duration = Duration::from_millis(20);
/// Together these outlast the 0.4 s for which healthy virtual machines have been seen to stall.
pub(crate) const DIAL_AFTER: Duration = Duration::from_millis(200);
const DIAL_TIMEOUT: Duration = Duration::from_millis(330);
/// The followers stand one after another, this far apart, so that they do not split the vote.
const TURN: Duration = Duration::from_millis(40);
const ROUNDS: usize = 4;

pub(crate) async fn watch_leader<M: Machine>(incarnation: &Incarnation<M>) -> Infallible {
    loop {
        sleep(CHECK).await;
        let metrics = incarnation.metrics();
        let Some(leader) = metrics.current_leader.filter(|&leader| leader != incarnation.id) else {
            continue;
        };
        let Some(member_slot) = metrics.membership_config.get_node(&leader) else { continue };
        if silence(&metrics).is_none_or(|silence| silence < DIAL_AFTER) {
            continue;
        }
        let is_unchanged = || {
            let now = incarnation.metrics();
            now.vote == metrics.vote && now.last_leader_contact == metrics.last_leader_contact
        };
        if is_gone(&member_slot.address).await && is_unchanged() {
            tracing::info!(leader = member_slot.address, "the leader is gone");
            // A transfer to any other member only ends the lease here.
            let _ = incarnation
                .raft
                .handle_transfer_leader(TransferLeaderRequest::new(metrics.vote, leader, None))
                .await;
            let followers: Vec<_> =
                metrics.membership_config.voter_ids().filter(|&voter| voter != leader).collect();
            for &follower in
                followers.iter().cycle().take(ROUNDS * followers.len()).take_while(|_| is_unchanged())
            {
                if follower == incarnation.id {
                    let _ = incarnation.raft.trigger().elect(true).await;
                }
                sleep(TURN).await;
            }
        } else {
            sleep(DIAL_AFTER / 2).await;
        }
    }
}

/// How long it has been since this follower heard from its leader.
pub(crate) fn silence(metrics: &Metrics) -> Option<Duration> {
    metrics.last_leader_contact.map(|contact| contact.into_inner().elapsed())
}

async fn is_gone(address: &str) -> bool {
    match timeout(DIAL_TIMEOUT, TcpStream::connect(address)).await {
        Ok(Ok(_)) => false,
        Ok(Err(error)) => matches!(
            error.kind(),
            ErrorKind::ConnectionRefused | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable
        ),
        Err(_) => true,
    }
}
