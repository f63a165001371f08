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
use stepwise_planner::TaskId;
use stepwise_trace::Trace;

use self::remedy::{Remedy, Room};
use self::survey::Survey;
use crate::coordinator::context::Context;
use crate::coordinator::workspace::Workspace;
use crate::ledger::change::Edit;
use crate::ledger::workspace::Book;
use crate::{ShardId, VariableId};

/// Each remedy stops training for a moment, so the next waits for this many spells. While one follows another the wait
/// doubles, up to this many times, so that heat which keeps moving is not chased.
const REST_SPELLS: u32 = 8;
const MOST_DOUBLINGS: u32 = 5;

#[derive(Debug, Default)]
pub struct Heat {
    /// The tasks that were hot when last seen, by the first variable of a survey. One sighting may be one odd batch.
    suspects: BTreeSet<(VariableId, TaskId)>,
    /// Whether the last look found a new one, so that the next should not wait.
    pub wants_review: bool,
    /// Waiting for a moment when nothing else is being done to the shards.
    pending: Vec<Prescription>,
    treated_at: Option<Duration>,
    doublings: u32,
}

#[derive(Debug)]
struct Prescription {
    variables: Vec<VariableId>,
    /// How they were divided.
    sharding: Sharding,
    remedy: Remedy,
}

impl Heat {
    /// Whether a task has now been seen hot twice running.
    fn confirms(&mut self, survey: &Survey, hot: &BTreeSet<TaskId>) -> bool {
        let first = survey.variables[0];
        let is_confirmed = hot.iter().any(|&task| self.suspects.contains(&(first, task)));
        self.wants_review |= !hot.is_empty() && !is_confirmed;
        self.suspects.retain(|(variable, task)| *variable != first || !survey.seen.contains(task));
        self.suspects.extend(hot.iter().map(|&task| (first, task)));
        is_confirmed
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
    pub fn look_for_heat(&mut self, cx: &Context, trace: &Trace) {
        let (book, least) = (cx.book(self.id), cx.settings.least_hot_bytes as f64);
        self.heat.suspects.retain(|(variable, _)| book.catalog.contains_key(variable));
        self.heat.wants_review = false;
        let is_rested = self.heat.has_rested(cx, 1);
        let mut room = None;
        let mut prescribed = BTreeSet::new();
        for survey in Survey::all(book, trace) {
            self.heat.pending.retain(|earlier| earlier.variables != survey.variables);
            let is_hot = self.heat.confirms(&survey, &survey.hot_homes(least));
            let is_cut = !survey.sharding.cuts().is_empty();
            if !self.moves.is_empty() || !(is_hot || is_cut) || prescribed.contains(&survey.sharding) {
                continue;
            }
            let room = room.get_or_insert_with(|| free_bytes(cx));
            let remedy = (is_hot && is_rested).then(|| remedy::spread(&survey, least, room)).flatten();
            // This only finishes the last spread, so it needs no rest.
            let remedy = remedy.or_else(|| remedy::relieve_standbys(&survey, least, room));
            if let Some(remedy) = remedy.or_else(|| is_rested.then(|| remedy::gather(&survey, room))?) {
                let Survey { variables, sharding, .. } = survey;
                prescribed.insert(sharding.clone());
                self.heat.pending.push(Prescription { variables, sharding, remedy });
            }
        }
    }

    pub fn apply_remedies(&mut self, cx: &mut Context) {
        if self.heat.pending.is_empty() || !self.can_renumber_shards(cx) {
            return;
        }
        let mut is_recut = false;
        for Prescription { variables, sharding, remedy } in std::mem::take(&mut self.heat.pending) {
            let (book, new) = (cx.book(self.id), sharding.with_cuts(remedy.cuts.clone()));
            let alike = alike(book, &sharding);
            if !variables.iter().all(|id| alike.contains(id)) || !keeps_holders(book, &alike, &new) {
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

/// Whether all the rows of each new shard have the same holders now.
fn keeps_holders(book: &Book, variables: &[VariableId], new: &Sharding) -> bool {
    variables.iter().map(|id| &book.catalog[id]).all(|entry| {
        let old = entry.sharding();
        let is_joined = |shard: u32| old.is_offcut(shard) && !new.cuts().contains(&old.range(shard).start);
        (1..old.shards)
            .filter(|&shard| is_joined(shard))
            .all(|shard| entry.holders(shard).eq(entry.holders(shard - 1)))
    })
}
