//! Carrying out a founding.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures_util::future::join_all;
use openraft::StoredMembership;
use openraft::vote::leader_id_std::CommittedLeaderId;

use super::rules::{self, Plan};
use super::{Survey, Until, survey};
use crate::disk::off_thread;
use crate::life::Birth;
use crate::node::Phase;
use crate::raft::{Group, LogId, Membership, Seat, SnapshotMeta, random_id};
use crate::rpc::{Founding, Link, Request, Standing};
use crate::{Error, Machine, Node, Result};

/// The operator's word is taken only after this long without a leader, in case an election is under way.
const RESUME_DELAY: Duration = Duration::from_secs(5);

/// Starts every voter of the plan from the same state. Each life starts only once, so of two foundings that
/// race, at most one gets a quorum; the lives in the other give up and join it.
pub(super) async fn found<M: Machine>(node: &Node<M>, survey: &Survey, plan: &Plan<'_>) -> Result<()> {
    let remains = match node.phase() {
        Phase::Waiting(id, remains) if id == plan.founder.life => remains.filter(|_| plan.log.is_some()),
        _ => return Err(Error::refused("another founding came first")),
    };
    let state = off_thread(move || {
        let state = remains.map_or_else(|| Ok(M::default()), |remains| remains.state())?;
        postcard::to_stdvec(&state).map(Bytes::from).map_err(io::Error::other)
    });
    let state = state.await.map_err(|error| node.folder_error(error))?;
    let founding = describe(survey, plan)?;
    let voters: Vec<_> = plan.voters.iter().map(|voter| &voter.address).collect();
    match plan.log {
        Some(log) => tracing::info!(?voters, last = %log.last, "resuming from the best log"),
        None if survey.standings.iter().all(|one| one.remains().is_none()) => {
            tracing::info!(?voters, "no master has a log: starting a new one");
        }
        None => tracing::warn!(?voters, "the best log may lack commits: starting a new one"),
    }
    let starts = plan.voters.iter().map(|voter| start(node, voter, founding.clone(), state.clone()));
    let started = join_all(starts).await;
    if let Ok(life) = node.life() {
        life.raft.trigger().elect(true).await.map_err(Error::refused)?;
    }
    started.into_iter().collect()
}

async fn start<M: Machine>(node: &Node<M>, voter: &Standing, founding: Founding, state: Bytes) -> Result<()> {
    if voter.address == node.config.address {
        return node.start_life(voter.life, Birth::Founded(founding, state)).await;
    }
    let mut link = Link::new(&voter.address, &node.config.security);
    link.call_with(state, Request::Found(voter.life, founding)).await.map(drop)
}

/// The new group's first state keeps the position of the log that it comes from. So a founding that fails
/// half way leaves nothing on any disk that could outrank a real commit.
fn describe(survey: &Survey, plan: &Plan<'_>) -> Result<Founding> {
    let logs = || survey.standings.iter().filter_map(Standing::remains);
    let (lineage, last) = match plan.log {
        Some(log) => (log.label.lineage, log.last),
        None => {
            // The clock ranks this above lineages that no disk here recalls. If it is wrong and such a disk
            // turns up, the worst is one more new lineage.
            let clock = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64);
            (
                logs().map(|log| log.label.lineage + 1).fold(clock, u64::max),
                LogId::new(CommittedLeaderId::new(1), 0),
            )
        }
    };
    let voters = plan.voters.iter().map(|voter| (voter.life, voter.address.clone()));
    let vacant = plan.vacant.iter().map(|address| (random_id(), address.clone()));
    let seats: BTreeMap<_, _> =
        voters.chain(vacant).map(|(life, address)| (life, Seat { address })).collect();
    let membership = Membership::new(vec![plan.voters.iter().map(|voter| voter.life).collect()], seats);
    let last_membership = StoredMembership::new(Some(last), membership.map_err(Error::refused)?);
    Ok(Founding {
        group: Group { lineage, founding: random_id() },
        base: SnapshotMeta { last_log_id: Some(last), last_membership },
        term: logs().map(|log| log.term).fold(1, u64::max),
    })
}

/// Goes on with the masters that answer, on the operator's word that the others are gone.
/// Returns whether the log was kept, which it is only if no word was needed after all.
pub(crate) async fn resume<M: Machine>(node: &Node<M>) -> Result<bool> {
    let mut found_now = survey_once_leaderless(node).await?;
    let began = Instant::now();
    while began.elapsed() < RESUME_DELAY {
        tokio::time::sleep(Duration::from_millis(250)).await;
        found_now = leaderless_survey(node).await?;
    }
    for standing in found_now.standings.iter().filter(|standing| standing.running().is_some()) {
        Link::new(&standing.address, &node.config.security).call(Request::Retire(standing.life)).await?;
    }
    let survey = leaderless_survey(node).await?;
    if let Ok(plan) = rules::founding(&survey, &node.config.peers) {
        return Ok(plan.log.is_some());
    }
    let own =
        survey.at(&node.config.address).filter(|_| survey.standings.iter().all(|s| s.running().is_none()));
    let own = own.ok_or_else(|| Error::refused("the masters have resumed by themselves"))?;
    found(node, &survey, &rules::forced_founding(&survey, own, &node.config.peers)).await?;
    Ok(false)
}

/// A leader whose followers have only just stopped does not know it yet.
async fn survey_once_leaderless<M: Machine>(node: &Node<M>) -> Result<Survey> {
    let began = Instant::now();
    loop {
        match leaderless_survey(node).await {
            Err(_) if began.elapsed() < RESUME_DELAY => tokio::time::sleep(Duration::from_millis(250)).await,
            outcome => return outcome,
        }
    }
}

async fn leaderless_survey<M: Machine>(node: &Node<M>) -> Result<Survey> {
    let survey = survey(node, Until::LeaderAnswers).await;
    match survey.leader() {
        Some((leader, _)) => {
            Err(Error::refused(format!("the cluster is running, led by {}", leader.address)))
        }
        None => Ok(survey),
    }
}
