//! Spreads a shard that gets far more than its share of the work, while training goes on.
//!
//! The traces of reviews, and one of a step's first launches, say which rows each task touches, which `load_sample` adds up, and `rebalance` decides what to do.
//! A hot shard is *cut* where it lies, by one record in the log and a new epoch. Its *split ranges* are shards like any
//! other, and are then moved like any other. Those that have cooled are moved back and joined, once cuts run short.
//!
//! Only the cuts are in the log. A new leader that finds split ranges still together on a hot task moves them itself.

mod load_sample;
mod rebalance;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::Sharding;
use stepwise_ledger::change::Edit;
use stepwise_ledger::workspace::Metadata;
use stepwise_program::TaskId;
use stepwise_protocol::{ShardId, VariableId};
use stepwise_trace::Trace;

use self::load_sample::LoadSample;
use self::rebalance::{Rebalance, Room};
use super::{Interruption, Shards};
use crate::context::Context;
use crate::planner::Fingerprint;

/// Each rebalance stops training for a moment, so the next waits for this many windows.
const REST_WINDOWS: u32 = 8;
/// While one rebalance follows another the wait doubles, up to this many times, so that heat which keeps moving is not
/// chased.
const MOST_DOUBLINGS: u32 = 5;
/// After a cut, steps wait up to this long for the split ranges to move. One new plan then does for both, and none runs on the hot task.
const MOVES_AWAITED: Duration = Duration::from_millis(600);

#[derive(Debug, Default)]
pub(super) struct Heat {
    /// Each step has its own, since one may be hot where another is not.
    detections: BTreeMap<Fingerprint, Detections>,
    /// Waiting for a moment when nothing else is being done to the shards. One for each way of dividing rows.
    pending: BTreeMap<Sharding, PendingRebalance>,
    rebalanced_at: Option<Duration>,
    doublings: u32,
    moves_awaited_until: Duration,
}

#[derive(Debug, Default)]
struct Detections {
    /// The tasks that were hot when last seen, by the first variable of a load sample. One detection may be one odd batch.
    candidates: BTreeSet<(VariableId, TaskId)>,
    /// Whether the last look found the first of them.
    are_new: bool,
    /// Whether the next trace is of the step's first launches.
    is_first_look: bool,
}

#[derive(Debug)]
struct PendingRebalance {
    step: Fingerprint,
    variables: Vec<VariableId>,
    rebalance: Rebalance,
}

impl Detections {
    /// Whether a task has now been seen hot twice running.
    fn confirm(&mut self, load_sample: &LoadSample, hot: &BTreeSet<TaskId>) -> bool {
        let first = load_sample.variables[0];
        let is_confirmed = hot.iter().any(|&task| self.candidates.contains(&(first, task)));
        self.are_new |= !hot.is_empty() && !is_confirmed;
        self.candidates.retain(|(variable, task)| *variable != first || !load_sample.seen.contains(task));
        self.candidates.extend(hot.iter().map(|&task| (first, task)));
        is_confirmed
    }
}

impl Heat {
    /// Whether no rebalance is waiting.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    fn has_rested(&self, cx: &Context, times: u32) -> bool {
        let rest = cx.settings.window * (REST_WINDOWS << self.doublings) * cx.slack().factor();
        self.rebalanced_at.is_none_or(|at| cx.now - at >= rest * times)
    }

    fn note_rebalance(&mut self, cx: &Context) {
        self.doublings = if self.has_rested(cx, 4) { 0 } else { MOST_DOUBLINGS.min(self.doublings + 1) };
        self.rebalanced_at = Some(cx.now);
    }
}

impl Shards {
    /// Whether the step's next review should not wait.
    pub fn wants_review(&self, step: Fingerprint) -> bool {
        self.heat.detections.get(&step).is_some_and(|detections| detections.are_new)
    }

    /// Whether a step's next launches should be traced for heat, which is so once if it uses a table that could have any.
    pub fn take_first_look(
        &mut self,
        cx: &Context,
        step: Fingerprint,
        variables: &[VariableId],
        is_compiled: impl Fn(Fingerprint) -> bool,
    ) -> bool {
        if self.heat.detections.contains_key(&step) {
            return false;
        }
        self.heat.detections.retain(|step, _| is_compiled(*step));
        self.heat.detections.insert(step, Detections { is_first_look: true, ..Detections::default() });
        let mut entries = variables.iter().map(|id| &cx.metadata(self.id).catalog[id]);
        entries.any(|entry| {
            entry.homes.len() > 1 && entry.declaration.shard_bytes(0) >= cx.settings.least_hot_bytes
        })
    }

    /// Whether steps should wait for the moves that follow a cut.
    pub fn awaits_split_ranges(&self, now: Duration) -> bool {
        now < self.heat.moves_awaited_until && !self.moves.destinations.is_empty()
    }

    /// Looks for hot shards in a trace of one step, and forgets the steps that are no longer compiled.
    pub fn find_hot_shards(
        &mut self,
        cx: &Context,
        step: Fingerprint,
        trace: &Trace,
        is_compiled: impl Fn(Fingerprint) -> bool,
    ) {
        let (least, is_rested) = (cx.settings.least_hot_bytes as f64, self.heat.has_rested(cx, 1));
        let Heat { detections, pending, .. } = &mut self.heat;
        detections.retain(|step, _| is_compiled(*step));
        pending.retain(|_, earlier| earlier.step != step && detections.contains_key(&earlier.step));
        let (detections, mut room) = (detections.entry(step).or_default(), None);
        detections.are_new = false;
        let is_first_look = std::mem::take(&mut detections.is_first_look);
        for load_sample in LoadSample::all(cx.metadata(self.id), trace) {
            let is_hot = detections.confirm(&load_sample, &load_sample.hot_homes(least))
                || is_first_look && load_sample.is_plainly_hot(least, trace);
            let is_cut = !load_sample.sharding.cuts().is_empty();
            if !(is_hot || is_cut) || !self.moves.is_empty() || pending.contains_key(&load_sample.sharding) {
                continue;
            }
            let room = room.get_or_insert_with(|| free_bytes(cx));
            let rebalance =
                (is_hot && is_rested).then(|| rebalance::spread(&load_sample, least, room)).flatten();
            // This only finishes the last spread, so it needs no rest.
            let rebalance = rebalance.or_else(|| rebalance::relieve_standbys(&load_sample, least, room));
            if let Some(rebalance) =
                rebalance.or_else(|| is_rested.then(|| rebalance::gather(&load_sample, least, room))?)
            {
                pending.insert(
                    load_sample.sharding,
                    PendingRebalance { step, variables: load_sample.variables, rebalance },
                );
            }
        }
    }

    /// Cuts, joins and moves shards as their heat requires. `longest_run` is how long the oldest running step has run.
    #[must_use]
    pub fn apply_rebalances(
        &mut self,
        cx: &mut Context,
        longest_run: Duration,
        has_pins: bool,
    ) -> Option<Interruption> {
        // A rebalance starts every running step again, so one after another could starve a long step.
        let is_long_step_running = longest_run > cx.settings.patience;
        if self.heat.pending.is_empty() || is_long_step_running || !self.can_renumber_shards(cx, has_pins) {
            return None;
        }
        let mut is_resplit = false;
        for (sharding, PendingRebalance { variables, rebalance, .. }) in
            std::mem::take(&mut self.heat.pending)
        {
            let (metadata, new) = (cx.metadata(self.id), sharding.with_cuts(rebalance.cuts.clone()));
            let alike = alike(metadata, &sharding);
            if !variables.iter().all(|id| alike.contains(id)) || !can_join(metadata, &alike, &new) {
                continue;
            }
            let (variable, moves) =
                (metadata.catalog[&variables[0]].name(), rebalance.homes.len() + rebalance.standbys.len());
            log_in!(info, cx.state(self.id), variable, shards = new.shards, moves, "balancing a variable");
            for variable in alike.into_iter().filter(|_| new != sharding) {
                self.states.renumber(variable);
                self.copies.renumber(variable);
                cx.edit(self.id, Edit::Resplit(variable, rebalance.cuts.clone()));
                is_resplit = true;
            }
            for variable in variables {
                let of_variable = |(&index, &task): (&u32, &TaskId)| (ShardId { variable, index }, task);
                self.moves.destinations.extend(rebalance.homes.iter().map(of_variable));
                if cx.metadata(self.id).catalog[&variable].copies > 1 {
                    self.moves.standbys.extend(rebalance.standbys.iter().map(of_variable));
                }
            }
        }
        self.heat.note_rebalance(cx);
        if is_resplit {
            self.heat.moves_awaited_until = cx.now + MOVES_AWAITED;
            self.note_new_holders(cx.now);
        }
        is_resplit.then_some(Interruption::NewCuts)
    }

    /// Rule: shards are cut or joined only while nothing refers to them by number, and no old version is pinned.
    fn can_renumber_shards(&self, cx: &Context, has_pins: bool) -> bool {
        !has_pins
            && self.moves.is_empty()
            && self.streams.is_idle()
            && self.copies.are_settled()
            && !cx.state(self.id).is_doubted
            && self.states.are_all_held(cx)
    }
}

fn free_bytes(cx: &Context) -> Room {
    let tasks = cx.hosts().tasks.into_iter();
    tasks
        .map(|task| (task.id, task.spec.memory_bytes.saturating_sub(task.used_bytes)))
        .collect::<BTreeMap<_, _>>()
}

/// All the variables that are divided alike are cut alike, so that plans can go on pairing their shards.
fn alike(metadata: &Metadata, sharding: &Sharding) -> Vec<VariableId> {
    metadata.catalog.iter().filter(|(_, entry)| entry.sharding() == *sharding).map(|(&id, _)| id).collect()
}

/// Whether all the rows of each new shard have the same holders and the same version now.
fn can_join(metadata: &Metadata, variables: &[VariableId], new: &Sharding) -> bool {
    variables.iter().map(|id| &metadata.catalog[id]).all(|entry| {
        let old = entry.sharding();
        let is_joined =
            |shard: u32| old.is_split_range(shard) && !new.cuts().contains(&old.range(shard).start);
        (1..old.shards).filter(|&shard| is_joined(shard)).all(|shard| {
            entry.holders(shard).eq(entry.holders(shard - 1))
                && entry.version_of(shard) == entry.version_of(shard - 1)
        })
    })
}
