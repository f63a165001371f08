//! Getting a node into its cluster, and noticing when it must start again.

mod bootstrap;
mod rules;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::time::{Duration, Instant};

pub(crate) use bootstrap::resume;
pub(crate) use rules::{best_placed, standstill};

use crate::discovery::{Discovery, Until};
use crate::incarnation::{Incarnation, JoinMode, has_leader, leads, votes};
use crate::node::Phase;
use crate::rpc::{Link, Reply, Request};
use crate::types::{IncarnationId, Metrics, addresses, term_of};
use crate::{Error, Machine, Node, Result, failover, member_slots};

/// How often a running master checks whether its incarnation is still of use to the cluster.
const CHECK: Duration = Duration::from_millis(50);
/// An incarnation with no leader starts to ask around after this long.
const LEADERLESS: Duration = Duration::from_millis(1000);
/// By now a bootstrap has reached all of its members, or never will.
const OVERDUE: Duration = Duration::from_secs(10);
/// How often a waiting master says why it waits.
const REMINDER: Duration = Duration::from_secs(5);

impl<M: Machine> Node<M> {
    /// Gets this member into its cluster and keeps it there. Never returns.
    pub async fn run(&self) -> Infallible {
        loop {
            let incarnation = match self.phase() {
                Phase::Running(incarnation) => incarnation,
                Phase::Waiting(id, _) => {
                    enter(self, id).await;
                    continue;
                }
            };
            tracing::info!(
                incarnation = incarnation.id,
                history_id = incarnation.group.history_id,
                "entered the masters' group"
            );
            let reason = tokio::select! {
                reason = look_after(self, &incarnation) => reason,
                never = failover::watch_leader(&incarnation, &self.config.security, &self.notes) => match never {},
            };
            tracing::warn!(incarnation = incarnation.id, reason, "starting a new incarnation");
            if let Err(error) = self.end_incarnation(incarnation.id).await {
                tracing::error!(%error, "cannot read the log back");
                tokio::time::sleep(REMINDER).await;
            }
        }
    }
}

async fn discovery<M: Machine>(node: &Node<M>, until: Until) -> Discovery {
    Discovery::take(Some(node.peer_status()), &node.peers(), &node.config.security, until).await
}

/// Returns once the incarnation `id` no longer waits.
async fn enter<M: Machine>(node: &Node<M>, id: IncarnationId) {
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

async fn try_to_enter<M: Machine>(node: &Node<M>, id: IncarnationId) -> Result<()> {
    let discovery = discovery(node, Until::LeaderAnswers).await;
    node.found_leader.send_replace(discovery.leader().map(|(leader, _)| leader.address.clone()));
    if let Some((leader, running)) = discovery.leader() {
        node.config.format().check(running.version).map_err(Error::refused)?;
        let mut link = Link::new(&leader.address, &node.config.security);
        return match link.call(Request::Join(id, node.config.address.clone())).await? {
            Reply::Admitted(group) => node.start_incarnation(id, JoinMode::Admitted(group)).await,
            _ => Err(Error::refused("the leader's answer made no sense")),
        };
    }
    let peers = node.peers();
    let relocation = node.config.are_others_stopped.then(|| rules::relocation(&discovery, &peers)).flatten();
    match relocation.unwrap_or_else(|| rules::bootstrap(&discovery, &peers)) {
        Ok(plan) if plan.bootstrapper.incarnation == id => bootstrap::found(node, &discovery, &plan).await,
        Ok(plan) => {
            Err(Error::refused(format!("waiting for {} to start the log", plan.bootstrapper.address)))
        }
        Err(absent) => {
            let silent = discovery.silent.iter().map(|(address, error)| format!("; {address}: {error}"));
            let silent: String = silent.collect();
            Err(Error::refused(format!(
                "there is no leader, so waiting to compare logs with {absent:?}{silent}. `stepwise masters` says what to do"
            )))
        }
    }
}

/// Does a running incarnation's chores, until it is of no more use. Returns why.
async fn look_after<M: Machine>(node: &Node<M>, incarnation: &Incarnation<M>) -> String {
    let (mut last_led, mut tidied) = (Instant::now(), false);
    loop {
        tokio::time::sleep(CHECK).await;
        let metrics = incarnation.metrics();
        if let Err(fatal) = &metrics.running_state {
            return fatal.to_string();
        }
        if has_leader(&metrics) {
            last_led = Instant::now();
        } else if last_led.elapsed() > LEADERLESS {
            let discovery = discovery(node, Until::LeaderAnswers).await;
            if let Some(reason) = rules::hopeless(
                incarnation.id,
                &incarnation.peer_status(),
                &discovery,
                last_led.elapsed() > OVERDUE,
            ) && !has_leader(&incarnation.metrics())
            {
                return reason.to_owned();
            }
            tokio::time::sleep(4 * CHECK).await;
        }
        if leads(&metrics)
            && let Err(error) = member_slots::promote(incarnation, &metrics).await
        {
            tracing::debug!(%error, "could not promote a learner yet");
        }
        if incarnation.replica.wants_snapshot(node.config.compact_bytes) {
            // Raft keeps a number of entries behind a snapshot, however large they are. This bounds their bytes.
            if let Some(last) = metrics.snapshot {
                let _ = incarnation.raft.trigger().purge_log(last.index).await;
            }
            let _ = incarnation.raft.trigger().snapshot().await;
        }
        // Otherwise its next incarnation would wait for peers that were replaced long ago.
        if votes(&metrics) {
            node.set_peers(addresses(metrics.committed_membership_config.membership()).into_iter().collect());
        }
        if !tidied && is_established(&metrics) {
            tidied = true;
            node.forget_earlier_incarnations(incarnation.id).await;
        }
    }
}

/// Whether this incarnation votes, and has applied every commit of earlier terms.
fn is_established(metrics: &Metrics) -> bool {
    has_leader(metrics)
        && metrics.last_applied.is_some_and(|applied| term_of(&applied) == metrics.current_term)
        && votes(metrics)
}
