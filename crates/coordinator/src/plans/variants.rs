//! Runs a sparse step on only the shards that its ids lie in.
//!
//! If a step's ids follow from its feeds, the leader can tell which shards it touches before it launches it. A *variant*
//! is the same step planned on just those shards, and it is installed, tuned and retired as any other plan is. A step
//! takes one when the full plan would wait for a shard that it does not need, or when the variant is cheaper and likely
//! to be used again.

use std::collections::VecDeque;
use std::sync::Arc;

use stepwise_ledger::catalog::Entry;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::coverage::Probe;

use super::Plans;
use super::compiled::Compiled;
use super::feeds::Feeds;
use super::installs::PlanEntry;
use super::oversize::Oversize;
use super::touched_rows::{Subsets, TouchedRows};
use crate::context::Context;
use crate::planner::Fingerprint;

/// With this many plans in a workspace, no more variants are made just to save time.
const MOST_PLANS: usize = 512;
/// Nor are they for a step with more nodes than this, counting each replica, since planning it takes too long.
const MOST_NODES: u64 = 512;
/// A set of shards is likely to come again if it came twice among this many steps.
const RECENT_STEPS: usize = 8;

/// The variants that the last few steps could have used.
#[derive(Debug, Default)]
pub(super) struct RecentVariants(VecDeque<Fingerprint>);

impl RecentVariants {
    /// Adds one, and says whether it was there already.
    fn note(&mut self, variant: Fingerprint) -> bool {
        let is_repeat = self.0.contains(&variant);
        self.0.push_front(variant);
        self.0.truncate(RECENT_STEPS);
        is_repeat
    }
}

impl Plans {
    /// The step whose plan to use with these feeds: `full`, or a variant of it.
    pub fn choose(
        &mut self,
        cx: &Context,
        full: &Arc<Compiled>,
        rows: &mut TouchedRows,
        feeds: &Feeds,
        oversize: Oversize,
    ) -> Arc<Compiled> {
        let chosen =
            self.choose_variant(cx, cx.metadata(self.id), full, rows).unwrap_or_else(|| full.clone());
        let chosen = self.with_room_for(cx, &chosen, oversize).unwrap_or(chosen);
        self.entry(chosen.fingerprint).tuning.feeds.observe(&full.step, feeds);
        chosen
    }

    fn choose_variant(
        &mut self,
        cx: &Context,
        metadata: &Metadata,
        full: &Compiled,
        rows: &mut TouchedRows,
    ) -> Option<Arc<Compiled>> {
        rows.ids.iter().flatten().next()?;
        let entries =
            full.step.graph.variables().iter().map(|variable| Some(metadata.variable(&variable.name)?.1));
        let entries: Vec<&Entry> = entries.collect::<Option<_>>()?;
        let subsets = rows.subsets(&entries);
        subsets.iter().flatten().next()?;
        let fingerprint = full.fingerprint_on(&subsets);
        let is_repeat = *rows.is_repeat.get_or_insert_with(|| self.recent_variants.note(fingerprint));
        let is_full_ready = self.entries[&full.fingerprint].is_ready();
        let is_needed = || {
            !is_full_ready
                && Probe::PlannedAroundAbsentShard.hit_if(leaves_out_an_absent_shard(cx, &entries, &subsets))
        };
        let is_usable = match self.entries.get(&fingerprint) {
            // A step that can make a shard hot gains more from having it spread, which takes traces of one plan for all.
            _ if rows.bytes(&entries) >= cx.settings.least_hot_bytes => is_needed(),
            Some(entry) if entry.refusal.is_some() => is_needed(),
            Some(entry) if entry.layout.is_some() => true,
            // The planner may be at work on another step for a long time.
            Some(_) => {
                !is_full_ready || self.planning.as_ref().is_none_or(|planning| planning.is_of(fingerprint))
            }
            None => is_needed() || self.planning.is_none() && self.is_worth_making(full, &subsets, is_repeat),
        };
        if !is_usable {
            return None;
        }
        let entry =
            self.entries.entry(fingerprint).or_insert_with(|| PlanEntry::new(full.variant(subsets), cx.now));
        entry.wanted_at = cx.now;
        Some(entry.compiled.clone())
    }

    fn is_worth_making(&self, full: &Compiled, subsets: &Subsets, is_repeat: bool) -> bool {
        let nodes = || full.step.graph.nodes().iter().map(|node| u64::from(node.replicas.unwrap_or(1)));
        let mut subsets = subsets.iter().flatten();
        // There are only as many sets of one shard as there are shards, so those soon come again.
        (is_repeat || subsets.clone().all(|subset| subset.shards.len() == 1))
            && subsets.any(|subset| 2 * subset.shards.len() <= subset.of as usize)
            && self.entries.len() < MOST_PLANS
            && nodes().sum::<u64>() <= MOST_NODES
    }
}

fn leaves_out_an_absent_shard(cx: &Context, entries: &[&Entry], subsets: &Subsets) -> bool {
    entries.iter().zip(subsets).any(|(entry, subset)| {
        let is_left_out = |shard| subset.as_ref().is_some_and(|subset| !subset.contains(shard));
        entry.holdings().any(|(shard, task)| is_left_out(shard) && cx.outage(task).is_some())
    })
}
