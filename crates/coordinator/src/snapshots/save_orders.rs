//! What each shard is told to write for a save, and the checkpoint that their answers make.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::catalog::{Declaration, Entry, SavedState, SavedVariable};
use stepwise_ledger::compaction::Upkeep;
use stepwise_ledger::layers::{Composition, Layer, Layers};
use stepwise_ledger::manifest::{Serial, parts_of_save};
use stepwise_ledger::saving::Cut;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::DamagedPart;
use stepwise_protocol::control::{Chore, ChoreOutput, Compaction, SaveOrder};
use stepwise_protocol::ranges::RangeSet;
use stepwise_protocol::{Part, Rewrite, ShardId, VariableId};
use stepwise_shard::COMPACTION_SLICES;

use super::chore_batches::ShardChore;
use crate::settings::Settings;

/// Which rows a save must rewrite, besides those of damaged parts.
#[derive(Clone, Copy, Debug)]
pub enum Demand {
    Nothing,
    Everything,
    /// The next stage of a full save: at most about `task_bytes` from each task, of the rows that it still lacks.
    Full {
        since: Serial,
        task_bytes: u64,
    },
}

pub struct Orders<'a> {
    pub metadata: &'a Metadata,
    pub damaged: &'a BTreeMap<String, DamagedPart>,
    pub serial: Serial,
    pub demand: Demand,
    pub settings: &'a Settings,
    /// A machine's budget leaves its link to steps. On one host they use none, and a slow save would only keep old rows for longer.
    pub is_on_one_host: bool,
    /// The time since the save before began.
    pub period: Option<Duration>,
}

impl Orders<'_> {
    /// A shard with nothing to write has no chore, but must be loaded: its old parts were sound then. That is not asked of a variable
    /// whose drop has been undone, since it may never find room.
    pub fn shard_chores(&self, cut: &Cut) -> Vec<ShardChore> {
        let heaviest = heaviest_task_bytes(self.metadata);
        let (mut shard_chores, mut machine_bytes) = (Vec::new(), BTreeMap::new());
        let mut saved_shards = 0;
        for (variable, &version) in &cut.versions {
            let entry = &self.metadata.catalog[variable];
            for (index, home) in entry.shards().filter(|_| version != entry.saved || self.may_rewrite()) {
                *machine_bytes.entry(home.machine).or_insert(0) += entry.declaration.shard_bytes(index);
                saved_shards += 1;
            }
        }
        let slots = self.settings.chores_at_once;
        let slot_bytes =
            if saved_shards > slots { machine_bytes.values().sum::<u64>() / slots as u64 } else { 0 };
        for (&variable, &version) in &cut.versions {
            let entry = &self.metadata.catalog[&variable];
            let has_changed = version != entry.saved;
            let none = Layers::default();
            let layers = saved(self.metadata, variable).map_or(&none, |saved| &saved.layers);
            let mut basis = (has_changed || self.may_rewrite()).then(|| {
                let (sharding, is_damaged) =
                    (entry.sharding(), |part: &Part| self.damaged.contains_key(&part.path));
                let compositions = layers.composition(0..sharding.rows).by_shard(&sharding, is_damaged);
                (self.upkeep(layers, entry, has_changed), compositions.into_iter())
            });
            for (index, home) in entry.shards() {
                let shard = ShardId { variable, index };
                let turns = slot_bytes.div_ceil(entry.declaration.shard_bytes(index).max(1));
                let order = basis.as_mut().map(|(upkeep, compositions)| SaveOrder {
                    share_of_machine: match self.is_on_one_host {
                        true => 1.0,
                        false => {
                            entry.declaration.shard_bytes(index) as f32
                                / machine_bytes[&home.machine].max(1) as f32
                        }
                    },
                    other_turns: turns.saturating_sub(1).try_into().unwrap_or(u32::MAX),
                    ..self.order(
                        shard,
                        entry,
                        *upkeep,
                        compositions.next().expect("each shard has one"),
                        heaviest,
                    )
                });
                let chore = order.filter(|order| has_changed || !order.required.is_empty()).map(Chore::Save);
                if chore.is_some() || !entry.is_returning() {
                    shard_chores.push(ShardChore {
                        shard,
                        version: cut.version_of(shard),
                        chore,
                        output: None,
                    });
                }
            }
        }
        shard_chores
    }

    fn may_rewrite(&self) -> bool {
        !self.damaged.is_empty() || !matches!(self.demand, Demand::Nothing)
    }

    /// Rule: layers are merged only by a save that every shard of the variable takes part in.
    fn upkeep(&self, layers: &Layers, entry: &Entry, has_changed: bool) -> Upkeep {
        let stored = entry.declaration.bytes().min(layers.iter().map(|layer| layer.bytes()).sum());
        let always_rewritten = self.settings.least_compaction_bytes * entry.homes.len() as u64;
        let small_bytes =
            Some(stored / self.settings.small_layer_divisor).filter(|&bytes| bytes > always_rewritten);
        let upkeep = layers.upkeep(small_bytes.unwrap_or(0), entry.loaded);
        Upkeep { merges: upkeep.merges && has_changed, ..upkeep }
    }

    /// The shard's `composition` has only its damaged parts.
    fn order(
        &self,
        shard: ShardId,
        entry: &Entry,
        upkeep: Upkeep,
        composition: Composition,
        heaviest_task_bytes: u64,
    ) -> SaveOrder {
        let rows = entry.sharding().range(shard.index);
        let layer_count = saved(self.metadata, shard.variable).map_or(0, |saved| saved.layers.len());
        // Rows leave these sets as they are found to need rewriting, and to need it densely.
        let (mut spared, mut may_be_sparse) = (RangeSet::of(rows.clone()), RangeSet::of(rows.clone()));
        for part in &composition.parts {
            spared.remove(&part.span);
        }
        let first_parts = entry.declaration.first_parts_under(&composition);
        let damaged = first_parts.into_iter().filter(|part| self.damaged.contains_key(&part.path));
        let mut dense: Vec<_> = damaged.map(|part| part.span.clone()).collect();
        match self.demand {
            Demand::Nothing => {}
            Demand::Everything => spared = RangeSet::default(),
            Demand::Full { since, task_bytes } => {
                let share = task_bytes as f64 / heaviest_task_bytes.max(1) as f64;
                let mut budget = (rows.len() as f64 * share).ceil() as usize;
                for lacking in lacking(&entry.declaration, &composition, since) {
                    let count = budget.min(lacking.rows.len());
                    dense.push(lacking.rows.start..lacking.rows.start + count);
                    budget -= count;
                }
            }
        }
        for rows in &dense {
            spared.remove(rows);
            // Any rewrite of an elastic variable has all the rows that its initializer does not give.
            if !entry.declaration.variable.is_elastic {
                may_be_sparse.remove(rows);
            }
        }
        let (mut required, mut oldest_first) = (Vec::new(), Vec::new());
        let spares_all = spared == RangeSet::of(rows);
        // Rule: rows that were once written densely always are, since their first value may no longer be there.
        for (_, Rewrite { rows, is_dense }) in composition.ranges {
            if spares_all {
                oldest_first.push(Rewrite { rows, is_dense });
                continue;
            }
            let mut rest = RangeSet::of(rows.clone());
            for rows in spared.remove(&rows) {
                rest.remove(&rows);
                oldest_first.push(Rewrite { rows, is_dense });
            }
            for rows in rest.ranges().collect::<Vec<_>>().iter().flat_map(|rows| may_be_sparse.remove(rows)) {
                rest.remove(&rows);
                required.push(Rewrite { rows, is_dense });
            }
            required.extend(rest.ranges().map(|rows| Rewrite { rows, is_dense: true }));
        }
        SaveOrder {
            folder: parts_of_save(&self.metadata.folder, self.serial),
            prefix: format!("{}-{}-", shard.variable, shard.index),
            since: entry.saved,
            required,
            oldest_first,
            compaction: match upkeep.compacts {
                // A shard that never changes would otherwise keep old layers alive, and so all those above them.
                true if layer_count >= COMPACTION_SLICES => Compaction::Always,
                true => Compaction::IfChanged,
                false => Compaction::Deferred,
            },
            anchor: upkeep.anchor.unwrap_or(entry.saved),
            merges: upkeep.merges,
            least_compaction_bytes: self.settings.least_compaction_bytes,
            share_of_machine: 1.0,
            other_turns: 0,
            period_seconds: self
                .period
                .filter(|_| matches!(self.demand, Demand::Nothing))
                .map(|it| it.as_secs_f32()),
        }
    }
}

/// The checkpoint that finished shard chores make, with only its own layers. It is interim until someone is to be told of it.
pub fn checkpoint(
    metadata: &Metadata,
    serial: Serial,
    cut: &Cut,
    shard_chores: Vec<ShardChore>,
) -> SavedState {
    let mut layers = BTreeMap::new();
    for ShardChore { shard, output, .. } in shard_chores {
        if let Some(ChoreOutput::Saved { parts, rewritten, since }) = output {
            let empty = || Layer { serial, rewritten: Vec::new(), parts: Vec::new(), since: None };
            let layer = layers.entry(shard.variable).or_insert_with(empty);
            layer.rewritten.extend(rewritten);
            layer.parts.extend(parts);
            layer.since = layer.since.max(Some(since));
        }
    }
    layers.retain(|_, layer| !(layer.parts.is_empty() && layer.rewritten.is_empty()));
    let bytes = layers.values().map(Layer::bytes).sum();
    let variables = cut.versions.iter().map(|(&id, &version)| {
        let Entry { declaration, homes, .. } = &metadata.catalog[&id];
        let layers = layers.remove(&id).map(Arc::new).into_iter().collect();
        (id, SavedVariable { declaration: declaration.clone(), homes: homes.clone(), version, layers })
    });
    SavedState {
        serial,
        step: cut.head,
        bytes,
        is_interim: true,
        inherited_digest: None,
        variables: variables.collect(),
        names: Default::default(),
    }
}

/// How much of a checkpoint a full save that began at `since` has yet to rewrite. None once it is complete.
pub fn lacking_bytes(state: &SavedState, since: Serial) -> Option<u64> {
    let of_variable = |saved: &SavedVariable| {
        let composition = saved.layers.composition(saved.rows());
        let Declaration { variable, .. } = &*saved.declaration;
        let bytes = lacking(&saved.declaration, &composition, since).map(|range| match variable.is_elastic {
            true => variable.occupancy.bytes_in(&range.rows).max(1),
            false => range.rows.len() as u64 * saved.declaration.row_bytes(),
        });
        bytes.reduce(u64::saturating_add)
    };
    state.variables.values().filter_map(of_variable).reduce(u64::saturating_add)
}

fn lacking<'a>(
    declaration: &Declaration,
    composition: &'a Composition,
    since: Serial,
) -> impl Iterator<Item = &'a Rewrite> {
    // A sparse variable's other rows are blank, and so need no initializer. An elastic one's would have no room.
    let is_sparse = declaration.variable.grows();
    let ranges = composition
        .ranges
        .iter()
        .filter(move |(serial, range)| !(range.is_dense || is_sparse) || *serial <= Some(since));
    ranges.map(|(_, range)| range)
}

fn saved(metadata: &Metadata, variable: VariableId) -> Option<&SavedVariable> {
    metadata.base()?.variables.get(&variable)
}

fn heaviest_task_bytes(metadata: &Metadata) -> u64 {
    let mut bytes = BTreeMap::new();
    for entry in metadata.catalog.values() {
        for (index, home) in entry.shards() {
            *bytes.entry(home).or_insert(0) += entry.declaration.shard_bytes(index);
        }
    }
    bytes.into_values().max().unwrap_or(0)
}
