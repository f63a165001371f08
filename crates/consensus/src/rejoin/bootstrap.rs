//! Carrying out a bootstrap.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures_util::future::join_all;
use openraft::StoredMembership;
use openraft::vote::leader_id_std::CommittedLeaderId;

use super::discovery;
use super::rules::{self, Plan};
use crate::discovery::{Discovery, Until};
use crate::disk::off_thread;
use crate::format::encode_state;
use crate::incarnation::JoinMode;
use crate::node::Phase;
use crate::rpc::{Bootstrap, Link, PeerStatus, Reply, Request};
use crate::types::{Group, LogId, MemberSlot, Membership, SnapshotMeta, random_id};
use crate::{Error, Machine, Node, Result};

/// The operator's word is taken only after this long without a leader, in case an election is under way.
const RESUME_DELAY: Duration = Duration::from_secs(5);

/// Starts every voter of the plan from the same state. Each incarnation starts only once, so of two bootstraps that
/// race, at most one gets a quorum; the incarnations in the other give up and join it.
pub(super) async fn found<M: Machine>(node: &Node<M>, discovery: &Discovery, plan: &Plan<'_>) -> Result<()> {
    let old_log = match node.phase() {
        Phase::Waiting(id, old_log) if id == plan.bootstrapper.incarnation => old_log,
        _ => return Err(Error::refused("another bootstrap came first")),
    };
    let (format, is_kept) = (node.config.format(), plan.log.is_some());
    let state = off_thread(move || {
        let old = old_log.map_or_else(|| Ok(M::default()), |old_log| old_log.state(format));
        let mut state = if is_kept { old? } else { old.map(M::remnant).unwrap_or_default() };
        state.shed();
        encode_state(&state, 0)
    });
    let state = state.await.map_err(|error| node.folder_error(error))?;
    let bootstrap = describe(discovery, plan)?;
    let voters: Vec<_> = plan.voters.iter().map(|voter| &voter.address).collect();
    match plan.log {
        Some(log) => tracing::info!(?voters, last = %log.last, "resuming from the best log"),
        None if discovery.peer_statuses.iter().all(|one| one.old_log().is_none()) => {
            tracing::info!(?voters, "no master has a log: starting a new one");
        }
        None => tracing::warn!(?voters, "the best log may lack commits: starting a new one"),
    }
    let starts = plan.voters.iter().map(|voter| start(node, voter, bootstrap.clone(), state.clone()));
    let started = join_all(starts).await;
    if let Ok(incarnation) = node.incarnation() {
        incarnation.raft.trigger().elect(true).await.map_err(Error::refused)?;
    }
    started.into_iter().collect()
}

async fn start<M: Machine>(
    node: &Node<M>,
    voter: &PeerStatus,
    bootstrap: Bootstrap,
    state: Bytes,
) -> Result<()> {
    if voter.address == node.config.address {
        return node.start_incarnation(voter.incarnation, JoinMode::Bootstrapped(bootstrap, state)).await;
    }
    let mut link = Link::new(&voter.address, &node.config.security);
    link.call_with(state, Request::Found(voter.incarnation, bootstrap)).await.map(drop)
}

/// The new group's first state keeps the position of the log that it comes from. So a bootstrap that fails
/// half way leaves nothing on any disk that could outrank a real commit.
fn describe(discovery: &Discovery, plan: &Plan<'_>) -> Result<Bootstrap> {
    let logs = || discovery.peer_statuses.iter().filter_map(PeerStatus::old_log);
    let last = plan.log.map_or(LogId::new(CommittedLeaderId::new(1), 0), |log| log.last);
    let history_id = match plan.log {
        Some(log) if !plan.is_forced => log.label.history_id,
        // Rule: a log that went on without a member outranks that member's, whatever its term.
        _ => {
            // The clock ranks this above histories that no disk here recalls. If it is wrong and such a disk
            // turns up, the worst is one more new history.
            let clock = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64);
            logs().map(|log| log.label.history_id + 1).fold(clock, u64::max)
        }
    };
    let voters = plan.voters.iter().map(|voter| (voter.incarnation, voter.address.clone()));
    let vacant = plan.vacant.iter().map(|address| (random_id(), address.clone()));
    let member_slots: BTreeMap<_, _> =
        voters.chain(vacant).map(|(incarnation, address)| (incarnation, MemberSlot { address })).collect();
    let membership =
        Membership::new(vec![plan.voters.iter().map(|voter| voter.incarnation).collect()], member_slots);
    let last_membership = StoredMembership::new(Some(last), membership.map_err(Error::refused)?);
    Ok(Bootstrap {
        group: Group { history_id, bootstrap: random_id() },
        base: SnapshotMeta { last_log_id: Some(last), last_membership },
        term: logs().map(|log| log.term).fold(1, u64::max),
    })
}

/// Goes on with the masters that answer, on the operator's word that the others are gone.
/// Returns whether the log was kept.
pub(crate) async fn resume<M: Machine>(node: &Node<M>) -> Result<bool> {
    let mut found_now = discovery_once_leaderless(node).await?;
    let began = Instant::now();
    while began.elapsed() < RESUME_DELAY {
        tokio::time::sleep(Duration::from_millis(250)).await;
        found_now = leaderless_discovery(node).await?;
    }
    for peer_status in found_now.peer_statuses.iter().filter(|peer_status| peer_status.running().is_some()) {
        Link::new(&peer_status.address, &node.config.security)
            .call(Request::Retire(peer_status.incarnation))
            .await?;
    }
    let discovery = leaderless_discovery(node).await?;
    if let Ok(plan) = rules::bootstrap(&discovery, &node.peers()) {
        return Ok(plan.log.is_some());
    }
    if discovery.peer_statuses.iter().any(|peer_status| peer_status.running().is_some()) {
        return Err(Error::refused("the masters have resumed by themselves"));
    }
    // Each passes the word on only to one with a better log, or an equal one at a lower address, so it comes to rest.
    let best = rules::best_placed(&discovery);
    if best.address != node.config.address {
        return match Link::new(&best.address, &node.config.security).call(Request::Resume).await? {
            Reply::Resumed { log_kept } => Ok(log_kept),
            _ => Err(Error::refused("the master's answer made no sense")),
        };
    }
    let plan = rules::forced_bootstrap(&discovery, best, &node.peers());
    found(node, &discovery, &plan).await?;
    Ok(plan.log.is_some())
}

/// A leader whose followers have only just stopped does not know it yet.
async fn discovery_once_leaderless<M: Machine>(node: &Node<M>) -> Result<Discovery> {
    let began = Instant::now();
    loop {
        match leaderless_discovery(node).await {
            Err(_) if began.elapsed() < RESUME_DELAY => tokio::time::sleep(Duration::from_millis(250)).await,
            outcome => return outcome,
        }
    }
}

async fn leaderless_discovery<M: Machine>(node: &Node<M>) -> Result<Discovery> {
    let discovery = discovery(node, Until::LeaderAnswers).await;
    if let Some((address, error)) = discovery.of_other_releases().next() {
        return Err(Error::refused(format!(
            "{address} is not stopped: {error}. See Upgrading in the runbook"
        )));
    }
    match discovery.leader() {
        Some((leader, _)) => {
            Err(Error::refused(format!("the cluster is running, led by {}", leader.address)))
        }
        None => Ok(discovery),
    }
}
