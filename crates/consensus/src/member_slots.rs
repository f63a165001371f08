//! The leader's care of the membership.
//!
//! A member slot is an address in the membership. A new incarnation at that address becomes a learner beside the member slot's
//! old voter, and takes over its vote once it has caught up. A member slot that no master has taken yet is a learner
//! under an id that no one has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::alias::{LogIdOf, SerdeInstantOf};
use openraft::{ChangeMembers, Instant, LogIdOptionExt, Precondition, TokioInstant};

use crate::incarnation::{Incarnation, is_recent, leads};
use crate::types::{Group, IncarnationId, LogId, MemberSlot, Metrics, Types, random_id};
use crate::{Error, Machine, Result};

/// A learner this few entries behind holds up no commit for long.
const CAUGHT_UP_ENTRIES: u64 = 256;
/// Before a master is removed, most of the others must have stored a new entry within this long of its commit.
const ROLL_CALL: Duration = Duration::from_secs(1);
/// A change that takes longer has probably lost its quorum. If it commits later, no harm is done.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Makes `id` the member slot's only learner. Returns once a quorum has agreed, so a deposed leader admits no one.
pub(crate) async fn admit<M: Machine>(
    incarnation: &Incarnation<M>,
    id: IncarnationId,
    address: String,
) -> Result<Group> {
    let metrics = incarnation.metrics();
    let incarnations = incarnations_at(&metrics, &address)?;
    let earlier_learners = &(&incarnations - &voters(&metrics)) - &BTreeSet::from([id]);
    let learner = BTreeMap::from([(id, MemberSlot { address })]);
    let edits = vec![ChangeMembers::RemoveNodes(earlier_learners), ChangeMembers::AddNodes(learner)];
    change(incarnation, &metrics, edits).await?;
    Ok(incarnation.group)
}

/// Opens or closes a member slot, unless the membership has changed since the operator's command saw it as `seen`.
pub(crate) async fn set<M: Machine>(
    incarnation: &Incarnation<M>,
    address: String,
    is_wanted: bool,
    seen: Option<LogId>,
) -> Result<()> {
    let metrics = incarnation.metrics();
    if seen.is_some() && seen != *metrics.membership_config.log_id() {
        return Err(Error::refused("the masters have changed meanwhile"));
    }
    if !is_wanted {
        return remove(incarnation, metrics, &address).await;
    }
    if incarnations_at(&metrics, &address).is_ok() {
        return Ok(());
    }
    let vacancy = BTreeMap::from([(random_id(), MemberSlot { address })]);
    change(incarnation, &metrics, vec![ChangeMembers::AddNodes(vacancy)]).await
}

/// A change that the remaining voters cannot commit would stop the cluster, so they must first store a new entry. Heartbeats
/// would not do, since they need no disk.
async fn remove<M: Machine>(incarnation: &Incarnation<M>, before: Metrics, address: &str) -> Result<()> {
    incarnations_at(&before, address)?;
    change(incarnation, &before, Vec::new()).await?;
    let asked = TokioInstant::now();
    let (metrics, staying, leaving) = loop {
        let metrics = incarnation.metrics();
        let leaving = incarnations_at(&metrics, address)?;
        let staying = &voters(&metrics) - &leaving;
        let has_stored = |id: &&IncarnationId| matched(&metrics, **id).index() > before.last_log_index;
        if metrics.membership_config.log_id() != before.membership_config.log_id()
            && staying.iter().filter(has_stored).count() * 2 > staying.len()
        {
            break (metrics, staying, leaving);
        }
        if asked.elapsed() > ROLL_CALL {
            return Err(Error::refused(format!(
                "without {address}, too few masters would be left to form a quorum"
            )));
        }
        tokio::time::sleep(ROLL_CALL / 50).await;
    };
    change(
        incarnation,
        &metrics,
        vec![ChangeMembers::ReplaceAllVoters(staying), ChangeMembers::RemoveNodes(leaving)],
    )
    .await
}

/// Gives each learner that has caught up its member slot's vote, and finishes any change that was left half made.
pub(crate) async fn promote<M: Machine>(incarnation: &Incarnation<M>, metrics: &Metrics) -> Result<()> {
    let membership = metrics.membership_config.membership();
    let mut wanted = voters(metrics);
    if membership.get_joint_config().len() == 1 {
        let Some(learner) = membership.non_write_voter_ids().find(|id| has_caught_up(metrics, *id)) else {
            return Ok(());
        };
        let member_slot = membership.get_node(&learner);
        wanted.retain(|voter| membership.get_node(voter) != member_slot);
        wanted.insert(learner);
    }
    change(incarnation, metrics, vec![ChangeMembers::ReplaceAllVoters(wanted)]).await
}

/// The voter that a leader should pass the lead to. They take turns, so that two which cannot use it do not keep it from a third.
pub(crate) fn successor(metrics: &Metrics) -> Option<IncarnationId> {
    let able = voters(metrics).into_iter().filter(|&id| id != metrics.id && has_caught_up(metrics, id));
    able.min_by_key(|id| id.wrapping_sub(metrics.id)).filter(|_| leads(metrics))
}

/// The voters once any change under way is complete.
fn voters(metrics: &Metrics) -> BTreeSet<IncarnationId> {
    metrics.membership_config.get_joint_config().last().cloned().unwrap_or_default()
}

fn incarnations_at(metrics: &Metrics, address: &str) -> Result<BTreeSet<IncarnationId>> {
    let members = metrics.membership_config.nodes();
    let incarnations: BTreeSet<_> =
        members.filter(|(_, member_slot)| member_slot.address == address).map(|(id, _)| *id).collect();
    if incarnations.is_empty() {
        return Err(Error::refused(format!("{address} is not one of the cluster's masters")));
    }
    Ok(incarnations)
}

fn heard(metrics: &Metrics, id: IncarnationId) -> Option<SerdeInstantOf<Types>> {
    *metrics.heartbeat.as_ref()?.get(&id)?
}

/// The last entry that a member is known to have stored.
fn matched(metrics: &Metrics, id: IncarnationId) -> Option<LogIdOf<Types>> {
    *metrics.replication.as_ref()?.get(&id)?
}

fn has_caught_up(metrics: &Metrics, id: IncarnationId) -> bool {
    let matched = matched(metrics, id);
    is_recent(heard(metrics, id))
        && matched >= *metrics.membership_config.log_id()
        && matched.next_index() + CAUGHT_UP_ENTRIES > metrics.last_log_index.unwrap_or(0)
}

/// Edits the membership in `seen`, and fails if that is no longer the current one.
async fn change<M: Machine>(
    incarnation: &Incarnation<M>,
    seen: &Metrics,
    edits: Vec<ChangeMembers<IncarnationId, MemberSlot>>,
) -> Result<()> {
    if !leads(seen) {
        return Err(Error::refused("this master is not the leader"));
    }
    let unchanged =
        Precondition::LastMembershipLogId { last_membership_log_id: *seen.membership_config.log_id() };
    let changing = incarnation.raft.change_membership_if(ChangeMembers::Batch(edits), false, [unchanged]);
    let changed = tokio::time::timeout(CHANGE_TIMEOUT, changing).await;
    changed
        .map_err(|_| Error::refused("no quorum of masters agreed in time"))?
        .map(drop)
        .map_err(Error::refused)
}
