//! The rows and the shards that a step's feeds name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stepwise_graph::Sharding;
use stepwise_ledger::catalog::Entry;
use stepwise_ledger::shard_versions::ShardSubset;

/// For each of a step's variables, the shards that it runs on, unless that is all of them.
pub(super) type Subsets = Vec<Option<ShardSubset>>;

/// The rows that one submitted step can touch.
#[derive(Debug)]
pub struct TouchedRows {
    /// For each variable, or `None` if they could be any.
    pub(super) ids: Vec<Option<Vec<i64>>>,
    /// Whether a recent step touched the same shards. It is asked once, however often this one has to wait.
    pub(super) is_repeat: Option<bool>,
}

impl TouchedRows {
    pub(super) fn new(ids: Vec<Option<Vec<i64>>>) -> Self {
        Self { ids, is_repeat: None }
    }

    /// The memory that the list takes.
    pub fn weight(&self) -> usize {
        size_of_val(&self.ids[..]) + self.ids.iter().flatten().map(|ids| size_of_val(&ids[..])).sum::<usize>()
    }

    /// Whether it may touch any of these rows of the step's variable at this position.
    pub fn may_touch(&self, variable: usize, rows: &Range<usize>) -> bool {
        let ids = self.ids.get(variable).and_then(Option::as_ref);
        ids.is_none_or(|ids| ids.iter().any(|&id| usize::try_from(id).is_ok_and(|row| rows.contains(&row))))
    }

    pub(super) fn bytes(&self, entries: &[&Entry]) -> u64 {
        let bytes = |(entry, ids): (&&Entry, &Option<Vec<i64>>)| {
            entry.declaration.row_bytes().saturating_mul(ids.as_ref().map_or(0, Vec::len) as u64)
        };
        entries.iter().zip(&self.ids).map(bytes).fold(0, u64::saturating_add)
    }

    /// Variables that are divided alike get the same shards, so that a plan can still pair a table with its optimizer's
    /// state. An id out of range needs no shard, since it fails the step before it reaches one.
    pub(super) fn subsets(&self, entries: &[&Entry]) -> Subsets {
        let mut touched = BTreeMap::<Sharding, BTreeSet<u32>>::new();
        for (entry, ids) in entries.iter().zip(&self.ids) {
            let (sharding, ids) = (entry.sharding(), ids.iter().flatten());
            let rows = ids.filter_map(|&id| usize::try_from(id).ok()).filter(|&row| row < sharding.rows);
            touched.entry(sharding.clone()).or_default().extend(rows.map(|row| sharding.shard_of(row)));
        }
        let subset = |(entry, ids): (&&Entry, &Option<_>)| {
            let sharding = ids.as_ref().map(|_| entry.sharding())?;
            let shards = &touched[&sharding];
            // A plan needs some shard to send no ids to.
            let shards = if shards.is_empty() { vec![0] } else { shards.iter().copied().collect() };
            (shards.len() < sharding.shards as usize).then_some(ShardSubset { shards, of: sharding.shards })
        };
        entries.iter().zip(&self.ids).map(subset).collect()
    }
}
