//! Decides which tasks hold each shard: fails over, hands over, and drops what is surplus.
//!
//! A shard's *holders* are its home, which steps read, and its standbys, which repeat every write. Each change to
//! them is a record in the log, made while no step that uses the shard can commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::catalog::Entry;
use stepwise_ledger::change::Edit;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::coverage::{Probe, count_work};
use stepwise_protocol::{ShardId, Ticket, VariableId};

use super::lagging::LaggingInventory;
use super::sites::Sites;
use super::{Interruption, Shards};
use crate::cluster::faults::Suspect;
use crate::cluster::members::Outage;
use crate::context::Context;
use crate::health::{Finding, Stutter};

/// How often the leader looks for shards that lack a copy or should change their holders, while all is settled.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// How long a machine may be out of touch before its copies are left behind, if there are others. While steps
/// are waiting it has a quarter of this, which is enough to connect again.
const FAILOVER_GRACE: Duration = Duration::from_secs(1);
/// How long the reports of one fault take to come in, at most.
const REPORTS_TAKE: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Copies {
    /// When the holders are next reviewed, while all is settled.
    pub(super) review_at: Duration,
    pub(super) reviewed_at: Duration,
    /// When holders changed, if more changes may follow from the inventory. Planning waits for those.
    unsettled_since: Option<Duration>,
    /// The shards that failed over, onto tasks that have work of their own, and the home that each had before.
    displaced: BTreeMap<ShardId, TaskId>,
    /// The shards whose copies a drain has set moving, until they come to rest. They go on if it is undone.
    unsettled_by_drain: BTreeSet<ShardId>,
    /// The variables whose copies a client has raised, until they have them all.
    raised: BTreeSet<VariableId>,
    pub(super) lagging: LaggingInventory,
}

impl Copies {
    pub fn are_settled(&self) -> bool {
        self.unsettled_since.is_none()
    }

    /// Has the holders reviewed as soon as the coming inventory is over.
    pub fn unsettle(&mut self, now: Duration) {
        self.unsettled_since.get_or_insert(now);
    }

    /// Whether a shard has failed over, and has had no home of its own since.
    pub(super) fn is_displaced(&self, shard: ShardId) -> bool {
        self.displaced.contains_key(&shard)
    }

    /// Forgets what it knew by the numbers of a variable's shards.
    pub(super) fn renumber(&mut self, variable: VariableId) {
        self.unsettled_by_drain.retain(|shard| shard.variable != variable);
        self.displaced.retain(|shard, _| shard.variable != variable);
    }
}

/// What the choice of holders depends on, beside the shards themselves.
pub struct Needs<'a> {
    /// Whether steps are pending, and none that is running uses this machine or task.
    pub are_steps_waiting_on: &'a dyn Fn(Suspect) -> bool,
    /// Whether a running step uses this machine or task.
    pub is_in_use: &'a dyn Fn(Suspect) -> bool,
    /// Whether a machine that lags by this much would slow some step noticeably.
    pub would_notice: &'a dyn Fn(Duration) -> bool,
    /// Whether a save or a read needs the shards as of an earlier ticket than this.
    pub is_pinned_before: &'a dyn Fn(Ticket) -> bool,
    /// Whether a running step has been restarted again and again.
    pub has_harried_step: bool,
    /// Whether a step has been running for so long that it should not be restarted without need.
    pub has_long_step: bool,
    /// Whether a running step has made way for one client's move, and is to have time before the next.
    pub must_delay_moves: &'a dyn Fn() -> bool,
}

impl Shards {
    /// Whether no further change of holders is expected to follow from the last.
    pub fn are_holders_settled(&self) -> bool {
        self.copies.are_settled()
    }

    /// Notes that a client has asked for more copies of a variable. Like a move, that makes way for a step that it has restarted.
    pub fn note_raise(&mut self, variable: VariableId) {
        self.copies.raised.insert(variable);
    }

    /// Whether a client has asked for any of the changes of holders that are due.
    pub fn has_clients_changes(&self) -> bool {
        self.moves.callers().next().is_some() || !self.copies.raised.is_empty()
    }

    /// How many more copies the shards that should have several need. A copy counts only while its task can be reached, and has said
    /// that it holds it. One in the same zone as the others does not count, if there are other zones. What tasks have said
    /// no longer holds once the epoch is broken.
    pub fn missing_copies(&self, cx: &Context, is_epoch_broken: bool) -> u32 {
        let sites = Sites::new(cx, self.id);
        let missing = |(shard, entry): (ShardId, &Entry)| {
            let sound = entry
                .holders(shard.index)
                .filter(|&task| !is_epoch_broken && self.is_sound(cx, shard, task))
                .count();
            let is_in_one_zone = sites.has_zones && cx.are_in_one_zone(entry, shard.index);
            entry.copies.saturating_sub(sound as u32).max(is_in_one_zone.into())
        };
        sites.shards().filter(|(_, entry)| entry.copies > 1).map(missing).sum()
    }

    /// Changes the holders that should change, and opens streams for the copies that are missing.
    #[must_use]
    pub fn review_copies(&mut self, cx: &mut Context, needs: &Needs) -> Option<Interruption> {
        let is_due = match self.copies.unsettled_since {
            Some(since) => cx.now - since >= REPORTS_TAKE || self.states.has_heard_all(cx),
            None => cx.now >= self.copies.review_at,
        };
        if !is_due {
            return None;
        }
        self.copies.review_at = cx.now + REVIEW_EVERY.max(cx.upkeep.rest_after_scan(self.copy_count()));
        (self.copies.reviewed_at, self.copies.unsettled_since) = (cx.now, None);
        count_work(self.copy_count());
        self.forget_hopeless_destinations(cx);
        self.copies.displaced.retain(|shard, _| cx.metadata(self.id).catalog.contains_key(&shard.variable));
        let drained =
            Sites::new(cx, self.id).shards().filter(|(at, it)| has_draining_holder(cx, it, at.index));
        self.copies.unsettled_by_drain.extend(drained.map(|(shard, _)| shard));
        let (asked, raised) = (self.moves.asked_shards(), self.shards_short_of_a_raise(cx));
        let is_delayed = self.has_clients_changes() && (needs.must_delay_moves)();
        let [delayed, raised] =
            [asked.clone(), raised].map(|it| if is_delayed { it } else { BTreeSet::new() });
        self.reconcile(cx, needs, [&delayed, &raised]);
        let (mut changes, sites) = (self.reinstatements(cx), Sites::new(cx, self.id));
        for (shard, entry) in sites.shards().filter(|(at, it)| it.holders(at.index).count() > 1) {
            let holders: Vec<_> = entry.holders(shard.index).collect();
            // A move to a standby needs no stream, so it waits here. One that has made a spare copy has begun already.
            let is_delayed = delayed.contains(&shard)
                && holders.len() <= entry.copies as usize
                && !cx.is_draining(holders[0].machine);
            // A shard that has arrived stays until the rest of its move has.
            let has_arrived = asked.contains(&shard)
                && !self.moves.destinations.contains_key(&shard)
                && holders.len() <= entry.copies as usize;
            let must_wait = is_delayed || has_arrived || self.streams.are_sealing();
            let better = self
                .surviving_holders(cx, needs, shard, &holders)
                .or_else(|| self.preferred_holders(cx, sites, needs, shard, &holders).filter(|_| !must_wait));
            changes.extend(better.filter(|better| *better != holders).map(|better| (shard, better)));
        }
        if changes.is_empty() {
            self.forget_settled_drains(cx);
            return self
                .copies
                .lagging
                .give_up_hopes(cx, cx.state(self.id))
                .then_some(Interruption::CopyNeverCame);
        }
        tracing::info!(
            workspace = cx.metadata(self.id).name,
            shards = changes.len(),
            "changing shards' holders"
        );
        let is_failover = changes.iter().all(|(shard, holders)| {
            let before = cx.metadata(self.id).catalog[&shard.variable].holders(shard.index);
            before.filter(|task| cx.members.connection(task.machine).is_some()).eq(holders.iter().copied())
        });
        let is_for_drain = changes.iter().any(|(shard, holders)| {
            let entry = &cx.metadata(self.id).catalog[&shard.variable];
            let former_home = Some(entry.homes[shard.index as usize]).filter(|&home| home != holders[0]);
            let dropped = entry.holders(shard.index).filter(|task| !holders.contains(task));
            dropped.chain(former_home).any(|task| cx.is_draining(task.machine))
                || self.copies.unsettled_by_drain.contains(shard)
                    && !has_draining_holder(cx, entry, shard.index)
        });
        changes.into_iter().for_each(|(shard, holders)| self.set_holders(cx, shard, holders));
        self.note_new_holders(cx.now);
        Some(match (is_failover, is_for_drain) {
            (true, _) => Interruption::FewerHolders,
            (false, true) => Interruption::DrainsHolders,
            (false, false) => Interruption::NewHolders,
        })
    }

    /// The shards that have never had all the copies that were asked for.
    fn shards_short_of_a_raise(&mut self, cx: &Context) -> BTreeSet<ShardId> {
        let mut short = BTreeSet::new();
        self.copies.raised.retain(|&variable| {
            let Some(entry) = cx.metadata(self.id).catalog.get(&variable) else { return false };
            let lacks = |&index: &u32| entry.holders(index).count() < entry.copies as usize;
            let indices = entry.shards().map(|(index, _)| index).filter(lacks);
            let mut shards = indices.map(|index| ShardId { variable, index }).peekable();
            let is_short = shards.peek().is_some();
            short.extend(shards.filter(|shard| !has_draining_holder(cx, entry, shard.index)));
            is_short
        });
        short
    }

    /// Whether a shard's new copy is for a drain, even one that has since been undone.
    pub(super) fn is_copied_for_drain(&self, cx: &Context, shard: ShardId) -> bool {
        self.copies.unsettled_by_drain.contains(&shard)
            || has_draining_holder(cx, &cx.metadata(self.id).catalog[&shard.variable], shard.index)
    }

    fn forget_settled_drains(&mut self, cx: &Context) {
        self.copies.unsettled_by_drain.retain(|&shard| {
            let entry = cx.metadata(self.id).catalog.get(&shard.variable);
            entry.filter(|entry| (shard.index as usize) < entry.homes.len()).is_some_and(|entry| {
                has_draining_holder(cx, entry, shard.index)
                    || self.streams.has(shard)
                    || self.moves.destinations.contains_key(&shard)
                    || entry.holders(shard.index).count() > entry.copies as usize
            })
        });
    }

    /// New holders for the shards that have a lagging copy which has missed no step.
    fn reinstatements(&self, cx: &Context) -> Vec<(ShardId, Vec<TaskId>)> {
        let state = cx.state(self.id);
        let short: BTreeSet<_> = state.lagging.iter().map(|(shard, _)| shard).collect();
        let reinstate = |shard: ShardId| {
            let (entry, copy) =
                (&state.metadata.catalog[&shard.variable], self.copies.lagging.found(cx, state, shard)?);
            let is_needed = self.copies.lagging.is_last_hope(shard)
                || cx.outage(entry.homes[shard.index as usize]).is_some();
            let is_welcome = is_needed || cx.is_good_host(copy.task) && !self.streams.are_sealing();
            Probe::CopyReinstated
                .hit_if(copy.version == entry.version_of(shard.index) && is_welcome)
                .then(|| (shard, entry.holders(shard.index).chain([copy.task]).collect()))
        };
        short.into_iter().filter_map(reinstate).collect()
    }

    /// Records a shard's holders, the home first. [`Self::note_new_holders`] must come next.
    pub(super) fn set_holders(&mut self, cx: &mut Context, shard: ShardId, holders: Vec<TaskId>) {
        let before: Vec<_> = cx.metadata(self.id).catalog[&shard.variable].holders(shard.index).collect();
        for &dropped in before.iter().filter(|task| !holders.contains(task)) {
            self.states.forget(shard, dropped);
            self.copies.lagging.forget(shard, dropped);
            if cx.is_draining(dropped.machine) {
                // Plans that still compute there need not any longer.
                cx.members.growth += 1;
            }
        }
        if self.moves.destinations.get(&shard) == Some(&holders[0]) {
            self.moves.destinations.remove(&shard);
            self.copies.displaced.remove(&shard);
            if Probe::ShardLeftLateMachine.hit_if(cx.health.holds_steps_up_badly(before[0].machine)) {
                cx.health.note_hand_over(before[0].machine, holders[0].machine, cx.now);
            }
        } else if self.copies.displaced.get(&shard) == Some(&holders[0]) {
            self.copies.displaced.remove(&shard);
        } else if holders[0] != before[0] {
            self.copies.displaced.entry(shard).or_insert(before[0]);
            cx.health.note_hand_over(before[0].machine, holders[0].machine, cx.now);
        }
        cx.edit(self.id, Edit::Holders(shard, holders));
    }

    /// Has the holders reviewed again once the next epoch's tasks have answered.
    pub(super) fn note_new_holders(&mut self, now: Duration) {
        (self.copies.unsettled_since, self.reconciler.changed_at) = (Some(now), now);
    }

    /// The holders that are left, if some are dead. None is given up unless one that stays is known to be sound.
    fn surviving_holders(
        &self,
        cx: &Context,
        needs: &Needs,
        shard: ShardId,
        holders: &[TaskId],
    ) -> Option<Vec<TaskId>> {
        let sound = holders.iter().filter(|&&task| self.is_sound(cx, shard, task));
        let best = sound
            .map(|task| task.machine)
            .min_by_key(|&machine| (cx.is_stranded(machine), cx.health.is_stuttering(machine, cx.now)))?;
        let is_cut_off = |machine| {
            (cx.is_stranded(machine) && !cx.is_stranded(best))
                || (cx.members.is_cut(machine, best) && !has_relay(cx, machine, best))
        };
        let is_dead = |task: TaskId| {
            is_cut_off(task.machine)
                || has_lapsed(cx, needs, task)
                || self.states.has_failed(shard, task)
                || self.holds_steps_up(cx, needs, shard, task, best)
        };
        let left: Vec<_> = holders.iter().copied().filter(|&task| !is_dead(task)).collect();
        (left.len() < holders.len()).then_some(left)
    }

    /// Whether steps are waiting for a copy on a machine that stutters, though the one on `best` would do.
    fn holds_steps_up(
        &self,
        cx: &Context,
        needs: &Needs,
        shard: ShardId,
        task: TaskId,
        best: MachineId,
    ) -> bool {
        let is_dispensable = match cx.health.stutter(task.machine) {
            None => false,
            // The link to another zone may be thin, and a copy there is worth the wait.
            Some(Stutter::Likely) => cx.label(task.machine) == cx.label(best),
            Some(Stutter::Certain) => true,
        };
        let suspect = Suspect::Task(task);
        is_dispensable
            // It would only be made again.
            && [&self.moves.destinations, &self.moves.standbys].iter().all(|it| it.get(&shard) != Some(&task))
            && cx.health.is_stuttering(task.machine, cx.now)
            && !cx.health.is_stuttering(best, cx.now)
            && ((needs.is_in_use)(suspect)
                || !self.states.is_held(shard, task) && (needs.are_steps_waiting_on)(suspect))
    }

    /// The holders as they should be once a new copy is in place: with the right one at home, and none to spare.
    fn preferred_holders(
        &self,
        cx: &Context,
        sites: Sites,
        needs: &Needs,
        shard: ShardId,
        holders: &[TaskId],
    ) -> Option<Vec<TaskId>> {
        let entry = &cx.metadata(self.id).catalog[&shard.variable];
        let destination = self.moves.destinations.get(&shard).copied();
        let destination =
            destination.filter(|task| holders.contains(task) || !is_rescued(cx, entry, holders));
        if self.streams.has(shard)
            // Either may outlast the other.
            || holders.iter().all(|task| cx.members.notice(task.machine).is_some())
            || !holders.iter().all(|&task| self.is_sound(cx, shard, task))
            || destination.is_some_and(|task| !holders.contains(&task))
        {
            return None;
        }
        let layout = sites.layout(entry, shard.index, holders);
        let mut kept = layout.kept(destination, self.moves.standbys.get(&shard).copied());
        let home = destination.unwrap_or_else(|| {
            kept.sort_by_key(|&task| {
                let site = (layout.site)(task);
                (
                    (site.has_notice, site.is_draining),
                    site.is_exposed || task != holders[0] && !cx.health.may_be_home(task.machine),
                )
            });
            self.best_home(cx, needs, shard, &kept)
        });
        kept.sort_by_key(|&task| task != home);
        if (needs.is_pinned_before)(self.streams.sealed_at) {
            // A save or a read may need a version that only the older copies have.
            kept.extend(Vec::from_iter(holders.iter().copied().filter(|task| !kept.contains(task))));
        }
        Some(kept)
    }

    /// Which of its holders a shard should have as its home. That is the one that it had before it failed over, or else the
    /// first, unless that is a straggler whose lag matters to the steps.
    fn best_home(&self, cx: &Context, needs: &Needs, shard: ShardId, holders: &[TaskId]) -> TaskId {
        let is_fit = |task: &TaskId| {
            cx.can_host(*task)
                && cx.is_for_shards(*task)
                && cx.health.may_be_home(task.machine)
                && !is_leaving(cx, task.machine)
        };
        let former = self.copies.displaced.get(&shard).copied().filter(|task| holders.contains(task));
        let holds_up = |it: &Finding| cx.health.should_hand_over(it, (needs.would_notice)(it.lag));
        // Making shards slows a machine down, and they would hand over one by one as they became ready.
        let is_slow = !self.is_loading() && cx.health.straggler(holders[0].machine).is_some_and(holds_up);
        let standby = holders[1..]
            .iter()
            .copied()
            .find(|task| Probe::StragglerHandedOver.hit_if(is_slow && is_fit(task)));
        former.filter(is_fit).or(standby).unwrap_or(holders[0])
    }

    pub(super) fn is_sound(&self, cx: &Context, shard: ShardId, task: TaskId) -> bool {
        self.states.is_held(shard, task) && cx.outage(task).is_none()
    }
}

fn has_draining_holder(cx: &Context, entry: &Entry, shard: u32) -> bool {
    entry.holders(shard).any(|task| cx.is_draining(task.machine))
}

/// Whether a shard's home is on a machine that has been given notice, and it has all its copies on machines that have not.
pub(super) fn is_rescued(cx: &Context, entry: &Entry, holders: &[TaskId]) -> bool {
    cx.members.notice(holders[0].machine).is_some()
        && holders.iter().filter(|task| cx.members.notice(task.machine).is_none()).count()
            >= entry.copies as usize
}

/// Whether a machine's shards should move to others.
fn is_leaving(cx: &Context, machine: MachineId) -> bool {
    cx.is_draining(machine) || cx.health.is_evacuated(machine)
}

/// Whether a plan could go round a cut by way of a third machine.
fn has_relay(cx: &Context, one: MachineId, other: MachineId) -> bool {
    let joins = |relay| [one, other].iter().all(|&end| end != relay && !cx.members.is_cut(end, relay));
    cx.cluster().tasks.iter().any(|task| joins(task.id.machine))
}

/// Whether a task has been away for too long to wait for, when another has a copy.
fn has_lapsed(cx: &Context, needs: &Needs, task: TaskId) -> bool {
    let suspect = cx.members.suspicion(task);
    let are_steps_waiting = (needs.are_steps_waiting_on)(suspect.unwrap_or(Suspect::Machine(task.machine)));
    let grace = FAILOVER_GRACE * cx.slack().factor();
    match cx.outage(task) {
        None => false,
        Some(Outage::Gone) => true,
        // Machines that an old leader has held on to come late and together. To give up the copies of all but the
        // first would leave none to spare.
        Some(Outage::Unseen) => cx.members.assembled && cx.now - cx.members.found_at >= grace,
        Some(Outage::Since(_)) if suspect.is_some() => are_steps_waiting,
        // A task that its agent calls frozen has been so for seconds already.
        Some(Outage::Since(_)) if cx.members.connection(task.machine).is_some() => true,
        Some(Outage::Since(since)) => cx.now - since >= if are_steps_waiting { grace / 4 } else { grace },
    }
}
