//! Getting a node into its cluster, and noticing when it must start again.

mod founding;
mod rules;
mod survey;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::time::{Duration, Instant};

pub(crate) use founding::resume;
pub(crate) use survey::{Survey, Until};

use crate::life::{Birth, Life, has_leader, leads};
use crate::node::Phase;
use crate::raft::{LifeId, Metrics, term_of};
use crate::rpc::{Link, Reply, Request};
use crate::{Error, Machine, Node, Result, failover, seats};

const CHECK: Duration = Duration::from_millis(50);
/// A life with no leader starts to ask around after this long.
const LEADERLESS: Duration = Duration::from_millis(1000);
/// By now a founding has reached all of its members, or never will.
const OVERDUE: Duration = Duration::from_secs(10);
/// How often a waiting master says why it waits.
const REMINDER: Duration = Duration::from_secs(5);

pub(crate) async fn supervise<M: Machine>(node: &Node<M>) -> Infallible {
    loop {
        let life = match node.phase() {
            Phase::Running(life) => life,
            Phase::Waiting(id, _) => {
                enter(node, id).await;
                continue;
            }
        };
        tracing::info!(life = life.id, lineage = life.group.lineage, "entered the masters' group");
        let reason = tokio::select! {
            reason = look_after(node, &life) => reason,
            never = failover::watch_leader(&life) => match never {},
        };
        tracing::warn!(life = life.id, reason, "starting a new life");
        if let Err(error) = node.end_life(life.id).await {
            tracing::error!(%error, "cannot read the log back");
            tokio::time::sleep(REMINDER).await;
        }
    }
}

async fn survey<M: Machine>(node: &Node<M>, until: Until) -> Survey {
    Survey::take(Some(node.standing()), &node.config.peers, &node.config.security, until).await
}

/// Returns once the life `id` no longer waits.
async fn enter<M: Machine>(node: &Node<M>, id: LifeId) {
    let mut phases = node.phase.subscribe();
    let (began, mut reminded) = (Instant::now(), Instant::now());
    while matches!(*phases.borrow_and_update(), Phase::Waiting(waiting, _) if waiting == id) {
        match try_to_enter(node, id).await {
            Err(error @ Error::Folder { .. }) => {
                tracing::error!(%error, "cannot start");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            Err(reason) if reminded.elapsed() > REMINDER => {
                tracing::warn!(%reason, "this master is not yet part of a cluster");
                reminded = Instant::now();
            }
            _ => {}
        }
        let pause = (began.elapsed() / 8).clamp(Duration::from_millis(10), Duration::from_millis(400));
        let _ = tokio::time::timeout(pause, phases.changed()).await;
    }
}

async fn try_to_enter<M: Machine>(node: &Node<M>, id: LifeId) -> Result<()> {
    let survey = survey(node, Until::LeaderAnswers).await;
    if let Some((leader, _)) = survey.leader() {
        let mut link = Link::new(&leader.address, &node.config.security);
        return match link.call(Request::Join(id, node.config.address.clone())).await? {
            Reply::Admitted(group) => node.start_life(id, Birth::Admitted(group)).await,
            _ => Err(Error::refused("the leader's answer made no sense")),
        };
    }
    match rules::founding(&survey, &node.config.peers) {
        Ok(plan) if plan.founder.life == id => founding::found(node, &survey, &plan).await,
        Ok(plan) => Err(Error::refused(format!("waiting for {} to start the log", plan.founder.address))),
        Err(absent) => {
            let silent = survey.silent.iter().map(|(address, error)| format!("; {address}: {error}"));
            let silent: String = silent.collect();
            Err(Error::refused(format!(
                "there is no leader, so waiting to compare logs with {absent:?}{silent}"
            )))
        }
    }
}

/// Does a running life's chores, until it is of no more use. Returns why.
async fn look_after<M: Machine>(node: &Node<M>, life: &Life<M>) -> String {
    let (mut last_led, mut tidied) = (Instant::now(), false);
    loop {
        tokio::time::sleep(CHECK).await;
        let metrics = life.metrics();
        if let Err(fatal) = &metrics.running_state {
            return fatal.to_string();
        }
        if has_leader(&metrics) {
            last_led = Instant::now();
        } else if last_led.elapsed() > LEADERLESS {
            let survey = survey(node, Until::LeaderAnswers).await;
            if let Some(reason) =
                rules::hopeless(life.id, &life.standing(), &survey, last_led.elapsed() > OVERDUE)
                && !has_leader(&life.metrics())
            {
                return reason.to_owned();
            }
            tokio::time::sleep(4 * CHECK).await;
        }
        if leads(&metrics)
            && let Err(error) = seats::promote(life, &metrics).await
        {
            tracing::debug!(%error, "could not promote a learner yet");
        }
        if life.replica.wants_snapshot(node.config.compact_bytes) {
            let _ = life.raft.trigger().snapshot().await;
        }
        if !tidied && is_established(&metrics) {
            tidied = true;
            node.forget_earlier_lives(life.id).await;
        }
    }
}

/// Whether this life votes, and has applied every commit of earlier terms.
fn is_established(metrics: &Metrics) -> bool {
    has_leader(metrics)
        && metrics.last_applied.is_some_and(|applied| term_of(&applied) == metrics.current_term)
        && metrics.committed_membership_config.voter_ids().any(|voter| voter == metrics.id)
}
