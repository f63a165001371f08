//! Spreads a shard that gets far more than its share of the work, while training goes on.
//!
//! The traces of reviews say which rows each task touches, which `survey` adds up, and `remedy` decides what to do.
//! A hot shard is *cut* where it lies, by one record in the log and a new epoch. Its *offcuts* are shards like any
//! other, and are then moved like any other. Those that have cooled are moved back and joined, once cuts run short.
//!
//! Only the cuts are in the log. A new leader that finds offcuts still together on a hot task moves them itself.

mod remedy;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::Sharding;
use stepwise_ledger::change::Edit;
use stepwise_ledger::workspace::Book;
use stepwise_program::TaskId;
use stepwise_protocol::{ShardId, VariableId};
use stepwise_trace::Trace;

use self::remedy::{Remedy, Room};
use self::survey::Survey;
use crate::context::Context;
use crate::workspace::Workspace;
use crate::workspace::plans::Fingerprint;

/// Each remedy stops training for a moment, so the next waits for this many spells. While one follows another the wait
/// doubles, up to this many times, so that heat which keeps moving is not chased.
const REST_SPELLS: u32 = 8;
const MOST_DOUBLINGS: u32 = 5;

#[derive(Debug, Default)]
pub struct Heat {
    /// Each step has its own, since one may be hot where another is not.
    sightings: BTreeMap<Fingerprint, Sightings>,
    /// Waiting for a moment when nothing else is being done to the shards. One for each way of dividing rows.
    pending: BTreeMap<Sharding, Prescription>,
    treated_at: Option<Duration>,
    doublings: u32,
}

#[derive(Debug, Default)]
struct Sightings {
    /// The tasks that were hot when last seen, by the first variable of a survey. One sighting may be one odd batch.
    suspects: BTreeSet<(VariableId, TaskId)>,
    /// Whether the last look found the first of them.
    are_new: bool,
}

#[derive(Debug)]
struct Prescription {
    step: Fingerprint,
    variables: Vec<VariableId>,
    remedy: Remedy,
}

impl Sightings {
    /// Whether a task has now been seen hot twice running.
    fn confirm(&mut self, survey: &Survey, hot: &BTreeSet<TaskId>) -> bool {
        let first = survey.variables[0];
        let is_confirmed = hot.iter().any(|&task| self.suspects.contains(&(first, task)));
        self.are_new |= !hot.is_empty() && !is_confirmed;
        self.suspects.retain(|(variable, task)| *variable != first || !survey.seen.contains(task));
        self.suspects.extend(hot.iter().map(|&task| (first, task)));
        is_confirmed
    }
}

impl Heat {
    /// Whether the step's next review should not wait.
    pub fn wants_review(&self, step: Fingerprint) -> bool {
        self.sightings.get(&step).is_some_and(|sightings| sightings.are_new)
    }

    fn has_rested(&self, cx: &Context, times: u32) -> bool {
        let rest = cx.settings.spell * (REST_SPELLS << self.doublings) * cx.slack().factor();
        self.treated_at.is_none_or(|at| cx.now - at >= rest * times)
    }

    fn note_treatment(&mut self, cx: &Context) {
        self.doublings = if self.has_rested(cx, 4) { 0 } else { MOST_DOUBLINGS.min(self.doublings + 1) };
        self.treated_at = Some(cx.now);
    }
}

impl Workspace {
    pub fn look_for_heat(&mut self, cx: &Context, step: Fingerprint, trace: &Trace) {
        let (least, is_rested) = (cx.settings.least_hot_bytes as f64, self.heat.has_rested(cx, 1));
        let Heat { sightings, pending, .. } = &mut self.heat;
        sightings.retain(|step, _| self.plans.entries.contains_key(step));
        pending.retain(|_, earlier| earlier.step != step && sightings.contains_key(&earlier.step));
        let (sightings, mut room) = (sightings.entry(step).or_default(), None);
        sightings.are_new = false;
        for survey in Survey::all(cx.book(self.id), trace) {
            let is_hot = sightings.confirm(&survey, &survey.hot_homes(least));
            let is_cut = !survey.sharding.cuts().is_empty();
            if !(is_hot || is_cut) || !self.moves.is_empty() || pending.contains_key(&survey.sharding) {
                continue;
            }
            let room = room.get_or_insert_with(|| free_bytes(cx));
            let remedy = (is_hot && is_rested).then(|| remedy::spread(&survey, least, room)).flatten();
            // This only finishes the last spread, so it needs no rest.
            let remedy = remedy.or_else(|| remedy::relieve_standbys(&survey, least, room));
            if let Some(remedy) =
                remedy.or_else(|| is_rested.then(|| remedy::gather(&survey, least, room))?)
            {
                pending.insert(survey.sharding, Prescription { step, variables: survey.variables, remedy });
            }
        }
    }

    pub fn apply_remedies(&mut self, cx: &mut Context) {
        // A remedy starts every running step again, so one after another could starve a long step.
        let is_long_step_running =
            || self.order.flights().any(|flight| cx.now - flight.launched > cx.settings.patience);
        if self.heat.pending.is_empty() || is_long_step_running() || !self.can_renumber_shards(cx) {
            return;
        }
        let mut is_recut = false;
        for (sharding, Prescription { variables, remedy, .. }) in std::mem::take(&mut self.heat.pending) {
            let (book, new) = (cx.book(self.id), sharding.with_cuts(remedy.cuts.clone()));
            let alike = alike(book, &sharding);
            if !variables.iter().all(|id| alike.contains(id)) || !can_join(book, &alike, &new) {
                continue;
            }
            let (variable, moves) =
                (book.catalog[&variables[0]].name(), remedy.homes.len() + remedy.standbys.len());
            log_in!(info, cx.state(self.id), variable, shards = new.shards, moves, "balancing a variable");
            for variable in alike.into_iter().filter(|_| new != sharding) {
                self.shards.renumber(variable);
                self.copies.renumber(variable);
                cx.edit(self.id, Edit::Recut(variable, remedy.cuts.clone()));
                is_recut = true;
            }
            for variable in variables {
                let of_variable = |(&index, &task): (&u32, &TaskId)| (ShardId { variable, index }, task);
                self.moves.destinations.extend(remedy.homes.iter().map(of_variable));
                if cx.book(self.id).catalog[&variable].copies > 1 {
                    self.moves.standbys.extend(remedy.standbys.iter().map(of_variable));
                }
            }
        }
        self.heat.note_treatment(cx);
        if is_recut {
            self.follow_holders(cx);
            self.end_epoch(cx);
        }
    }

    /// Rule: shards are cut or joined only while nothing refers to them by number, and no old version is pinned.
    fn can_renumber_shards(&self, cx: &Context) -> bool {
        self.pins().next().is_none()
            && self.moves.is_empty()
            && self.streams.is_idle()
            && self.copies.are_settled()
            && !cx.state(self.id).is_doubted
            && self.shards.are_all_held(cx)
    }
}

fn free_bytes(cx: &Context) -> Room {
    let tasks = cx.hosts().tasks.into_iter();
    tasks
        .map(|task| (task.id, task.spec.memory_bytes.saturating_sub(task.used_bytes)))
        .collect::<BTreeMap<_, _>>()
}

/// All the variables that are divided alike are cut alike, so that plans can go on pairing their shards.
fn alike(book: &Book, sharding: &Sharding) -> Vec<VariableId> {
    book.catalog.iter().filter(|(_, entry)| entry.sharding() == *sharding).map(|(&id, _)| id).collect()
}

/// Whether all the rows of each new shard have the same holders and the same version now.
fn can_join(book: &Book, variables: &[VariableId], new: &Sharding) -> bool {
    variables.iter().map(|id| &book.catalog[id]).all(|entry| {
        let old = entry.sharding();
        let is_joined = |shard: u32| old.is_offcut(shard) && !new.cuts().contains(&old.range(shard).start);
        (1..old.shards).filter(|&shard| is_joined(shard)).all(|shard| {
            entry.holders(shard).eq(entry.holders(shard - 1))
                && entry.version_of(shard) == entry.version_of(shard - 1)
        })
    })
}
