//! The leader's care of the membership.
//!
//! A seat is an address in the membership. A new life at that address becomes a learner beside the seat's
//! old voter, and takes over its vote once it has caught up. A seat that no master has taken yet is a learner
//! under an id that no one has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::alias::SerdeInstantOf;
use openraft::{ChangeMembers, Instant, LogIdOptionExt, Precondition, TokioInstant};

use crate::life::{Life, is_recent, leads};
use crate::raft::{Group, LifeId, Metrics, Seat, Types, random_id};
use crate::{Error, Machine, Result};

/// A learner this few entries behind holds up no commit for long.
const CAUGHT_UP_ENTRIES: u64 = 256;
/// Time for a few heartbeats.
const ROLL_CALL: Duration = Duration::from_millis(500);
/// A change that takes longer has probably lost its quorum. If it commits later, no harm is done.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Makes `id` the seat's only learner. Returns once a quorum has agreed, so a deposed leader admits no one.
pub(crate) async fn admit<M: Machine>(life: &Life<M>, id: LifeId, address: String) -> Result<Group> {
    let metrics = life.metrics();
    let lives = lives_at(&metrics, &address)?;
    let earlier_learners = &(&lives - &voters(&metrics)) - &BTreeSet::from([id]);
    let learner = BTreeMap::from([(id, Seat { address })]);
    let edits = vec![ChangeMembers::RemoveNodes(earlier_learners), ChangeMembers::AddNodes(learner)];
    change(life, &metrics, edits).await?;
    Ok(life.group)
}

pub(crate) async fn add<M: Machine>(life: &Life<M>, address: String) -> Result<()> {
    let metrics = life.metrics();
    if lives_at(&metrics, &address).is_ok() {
        return Ok(());
    }
    let vacancy = BTreeMap::from([(random_id(), Seat { address })]);
    change(life, &metrics, vec![ChangeMembers::AddNodes(vacancy)]).await
}

/// A change that the remaining voters cannot commit would stop the cluster, so they must first answer anew.
pub(crate) async fn remove<M: Machine>(life: &Life<M>, address: &str) -> Result<()> {
    let asked = TokioInstant::now();
    tokio::time::sleep(ROLL_CALL).await;
    let metrics = life.metrics();
    let answered = |id: &&LifeId| **id == life.id || heard(&metrics, **id).is_some_and(|at| *at > asked);
    let leaving = lives_at(&metrics, address)?;
    let staying = &voters(&metrics) - &leaving;
    if staying.iter().filter(answered).count() * 2 <= staying.len() {
        return Err(Error::refused(format!(
            "without {address}, too few masters would be left to form a quorum"
        )));
    }
    change(
        life,
        &metrics,
        vec![ChangeMembers::ReplaceAllVoters(staying), ChangeMembers::RemoveNodes(leaving)],
    )
    .await
}

/// Gives each learner that has caught up its seat's vote, and finishes any change that was left half made.
pub(crate) async fn promote<M: Machine>(life: &Life<M>, metrics: &Metrics) -> Result<()> {
    let membership = metrics.membership_config.membership();
    let mut wanted = voters(metrics);
    if membership.get_joint_config().len() == 1 {
        let Some(learner) = membership.non_write_voter_ids().find(|id| has_caught_up(metrics, *id)) else {
            return Ok(());
        };
        let seat = membership.get_node(&learner);
        wanted.retain(|voter| membership.get_node(voter) != seat);
        wanted.insert(learner);
    }
    change(life, metrics, vec![ChangeMembers::ReplaceAllVoters(wanted)]).await
}

/// The voters once any change under way is complete.
fn voters(metrics: &Metrics) -> BTreeSet<LifeId> {
    metrics.membership_config.get_joint_config().last().cloned().unwrap_or_default()
}

fn lives_at(metrics: &Metrics, address: &str) -> Result<BTreeSet<LifeId>> {
    let members = metrics.membership_config.nodes();
    let lives: BTreeSet<_> = members.filter(|(_, seat)| seat.address == address).map(|(id, _)| *id).collect();
    if lives.is_empty() {
        return Err(Error::refused(format!("{address} is not one of the cluster's masters")));
    }
    Ok(lives)
}

fn heard(metrics: &Metrics, id: LifeId) -> Option<SerdeInstantOf<Types>> {
    *metrics.heartbeat.as_ref()?.get(&id)?
}

fn has_caught_up(metrics: &Metrics, id: LifeId) -> bool {
    let matched = metrics.replication.as_ref().and_then(|progress| *progress.get(&id)?);
    is_recent(heard(metrics, id))
        && matched >= *metrics.membership_config.log_id()
        && matched.next_index() + CAUGHT_UP_ENTRIES > metrics.last_log_index.unwrap_or(0)
}

/// Edits the membership in `seen`, and fails if that is no longer the current one.
async fn change<M: Machine>(
    life: &Life<M>,
    seen: &Metrics,
    edits: Vec<ChangeMembers<LifeId, Seat>>,
) -> Result<()> {
    if !leads(seen) {
        return Err(Error::refused("this master is not the leader"));
    }
    let unchanged =
        Precondition::LastMembershipLogId { last_membership_log_id: *seen.membership_config.log_id() };
    let changing = life.raft.change_membership_if(ChangeMembers::Batch(edits), false, [unchanged]);
    let changed = tokio::time::timeout(CHANGE_TIMEOUT, changing).await;
    changed
        .map_err(|_| Error::refused("no quorum of masters agreed in time"))?
        .map(drop)
        .map_err(Error::refused)
}
