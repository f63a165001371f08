//! The stored form of a workspace: its manifest.

use std::collections::BTreeMap;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stepwise_protocol::client::BegunLoop;
use stepwise_protocol::{Generation, StepNumber, VariableId, Version};

use super::checkpoint::{LayerTable, StoredCheckpoint, StoredFork, StoredKeeps};
use super::index::{Indexes, Resolver};
use super::parts::StoredLayer;
use super::variable::{Declarations, StoredDeclaration, StoredVariable};
use super::{Flaw, USUAL_VERSION, decode, decode_all, encode_in};
use crate::catalog::Entry;
use crate::history::RunId;
use crate::loops::{Loop, Loops};
use crate::manifest::{Archive, Serial, index_path};
use crate::variable_drops::{VariableDrop, VariableDrops};
use crate::workspace::{LossEntry, Metadata, Run};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredManifest {
    name: String,
    /// Where its history and parts are, under `workspaces/`.
    folder: String,
    /// The same as in the manifest's own name.
    serial: String,
    owner: Option<String>,
    shared_with: Vec<String>,
    generation: u64,
    /// The last step that stands.
    head: u64,
    /// No client has seen a step number above this.
    reserved: u64,
    /// The numbers in the history that were set aside for read-only steps which have not committed.
    unfilled_numbers: Vec<u64>,
    /// The files of history, in order. Each starts after the last step of the one before.
    history: Vec<StoredArchive>,
    runs: Vec<StoredRun>,
    losses: Vec<StoredLoss>,
    next_variable: u32,
    declarations: Vec<StoredDeclaration>,
    catalog: Vec<StoredEntry>,
    layers: Vec<StoredLayer>,
    /// The serial numbers of the indexes that it refers to. Since version 6.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    indexes: Vec<String>,
    /// Oldest first.
    checkpoints: Vec<StoredCheckpoint>,
    /// The serial number of the checkpoint that was last saved or restored.
    base: Option<String>,
    /// Versions 3 and 4 have none of these three.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    loops: Option<StoredLoops>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    keeps: Option<StoredKeeps>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fork: Option<StoredFork>,
    /// Version 3 has none.
    #[serde(default)]
    drops: Option<StoredDrops>,
    /// The first builds of version 4 wrote this in its place: the ids of the variables whose drops directly followed the base checkpoint.
    #[serde(default, skip_serializing)]
    standing_drops: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredDrops {
    /// Oldest first.
    kept: Vec<StoredDrop>,
    /// The highest step that any other drop followed, if a step had used its variable.
    forgotten: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredDrop {
    id: u32,
    name: String,
    /// The last step that stood when the variable was dropped.
    after: u64,
    /// Whether any step may have read or written it.
    used: bool,
    /// Whether a copy of it took its name. Since version 6.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    replaced: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredArchive {
    serial: String,
    last: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredRun {
    name: String,
    id: u64,
    /// The generation of the last loss that it has acknowledged.
    acknowledged: u64,
    ended: bool,
    /// Version 3 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_loop: Option<StoredLoop>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredLoops {
    /// How the keys begin of each loop that has not ended, oldest first.
    unended: Vec<String>,
    /// The last write beside them that none would run again, or 0.
    last_outside_write: u64,
    /// How the keys begin of the loops beside which writes may have gone unrecorded. Since version 6.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    forgotten: Vec<String>,
    /// For the loops that have a callback, how many batches it has been given. Since version 8.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    reported: BTreeMap<String, u64>,
}

/// The last loop that a run began.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredLoop {
    /// A hash of how its keys begin.
    prefix: u64,
    /// The last step before it.
    after: u64,
    /// How many batches it will have run when it stops.
    end: Option<u64>,
}

/// A rollback that undid the steps which lead to `from` but not to `to`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredLoss {
    generation: u64,
    from: u64,
    to: u64,
    exact: bool,
    reason: String,
    /// The names of the variables whose drops it undid. Version 3 has none.
    #[serde(default)]
    undone_drops: Vec<String>,
    /// Whether it undid a write beside a loop, and may not list that. Versions 3 and 4 never say so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    hides_write: bool,
}

/// A variable that exists.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredEntry {
    variable: StoredVariable,
    /// The most copies that any step has declared.
    copies: u32,
}

/// A manifest that has been parsed, and may refer to indexes that have yet to be read.
pub struct Manifest(StoredManifest);

/// A workspace as its manifest and its indexes describe it.
#[derive(Clone, Debug, PartialEq)]
pub struct Decoded {
    /// If there is a `lack`, its lists of parts are incomplete and must not be used.
    pub metadata: Metadata,
    /// The path of an index that is missing or damaged, and what is wrong with it.
    pub lack: Option<(String, Flaw)>,
}

impl Decoded {
    /// The workspace, unless it lacks an index.
    pub fn whole(self) -> Result<Metadata, Flaw> {
        self.lack
            .map_or(Ok(self.metadata), |(path, flaw)| Err(format!("it needs '{path}', and {flaw}").into()))
    }
}

impl Manifest {
    /// Checks and parses a manifest's bytes.
    pub fn parse(bytes: &[u8]) -> Result<Self, Flaw> {
        decode("manifest", bytes).map(Self)
    }

    /// The paths of its indexes.
    pub fn index_paths(&self) -> Vec<String> {
        self.0
            .indexes
            .iter()
            .filter_map(|serial| Some(index_path(&self.0.folder, serial.parse().ok()?)))
            .collect()
    }

    /// Takes those of its indexes that the store has, by path.
    pub fn decode(self, indexes: BTreeMap<String, Vec<u8>>) -> Result<Decoded, Flaw> {
        let mut resolver = Resolver::new(&self.0.folder, indexes);
        Ok(Decoded { metadata: load(self.0, &mut resolver)?, lack: resolver.lack })
    }
}

/// A manifest that lists all its parts itself.
pub fn encode_manifest(metadata: &Metadata, reserved: StepNumber) -> Vec<u8> {
    encode_manifest_with(metadata, reserved, &Indexes::default())
}

/// Reads such a manifest.
pub fn decode_manifest(bytes: &[u8]) -> Result<Metadata, Flaw> {
    Manifest::parse(bytes)?.decode(BTreeMap::new())?.whole()
}

/// A workspace's manifest. A workspace that is recovered from it numbers its steps from above `reserved`.
pub fn encode_manifest_with(metadata: &Metadata, reserved: StepNumber, indexes: &Indexes) -> Vec<u8> {
    let mut declarations = Declarations::default();
    let store_entry = |(&id, entry): (&VariableId, &Entry)| StoredEntry {
        variable: declarations.store(id, &entry.declaration, &entry.homes),
        copies: entry.copies,
    };
    let catalog = metadata.catalog.iter().map(store_entry).collect();
    let mut layers = LayerTable::default();
    let checkpoints = metadata
        .checkpoints
        .iter()
        .map(|it| StoredCheckpoint::new(it, &mut declarations, &mut layers))
        .collect();
    let store_run = |(name, run): (&String, &Run)| StoredRun {
        name: name.clone(),
        id: run.id.0,
        acknowledged: run.acknowledged.0,
        ended: run.ended,
        last_loop: run.last_loop.map(|BegunLoop { prefix, after, end }| StoredLoop {
            prefix,
            after: after.0,
            end,
        }),
    };
    let store_loss = |loss: &LossEntry| StoredLoss {
        generation: loss.generation.0,
        from: loss.from.0,
        to: loss.to.0,
        exact: loss.exact,
        reason: loss.reason.clone(),
        undone_drops: loss.undone_drops.clone(),
        hides_write: loss.hides_write,
    };
    let store_drop = |drop: &VariableDrop| StoredDrop {
        id: drop.variable.0,
        name: drop.name.to_string(),
        after: drop.after.0,
        used: drop.was_used,
        replaced: drop.was_replaced,
    };
    let VariableDrops { kept, forgotten } = &metadata.drops;
    let stored = StoredManifest {
        name: metadata.name.clone(),
        folder: metadata.folder.clone(),
        serial: metadata.serial.to_string(),
        owner: metadata.owner.clone(),
        shared_with: metadata.shared.clone(),
        generation: metadata.generation.0,
        head: metadata.head.0,
        reserved: reserved.0,
        unfilled_numbers: metadata.unfilled_numbers.iter().map(|step| step.0).collect(),
        history: metadata
            .archives
            .iter()
            .map(|it| StoredArchive { serial: it.serial.to_string(), last: it.last.0 })
            .collect(),
        runs: metadata.runs.iter().map(store_run).collect(),
        losses: metadata.losses.iter().map(store_loss).collect(),
        next_variable: metadata.next_variable.0,
        declarations: declarations.finish(indexes),
        catalog,
        layers: layers.finish(indexes),
        indexes: indexes.serials().iter().map(Serial::to_string).collect(),
        checkpoints,
        base: metadata.base.map(|serial| serial.to_string()),
        loops: (metadata.loops != Loops::default()).then(|| StoredLoops {
            unended: metadata.loops.unended.iter().map(|it| it.prefix.clone()).collect(),
            last_outside_write: metadata.loops.last_outside_write.0,
            forgotten: metadata.loops.forgotten.iter().cloned().collect(),
            reported: metadata.loops.reported.clone(),
        }),
        keeps: StoredKeeps::new(&metadata.keeps),
        fork: metadata.fork.as_ref().map(StoredFork::new),
        drops: Some(StoredDrops { kept: kept.iter().map(store_drop).collect(), forgotten: forgotten.0 }),
        standing_drops: Vec::new(),
    };
    let has_repair = metadata.checkpoints.iter().any(|it| it.inherited_digest.is_some());
    let has_reports = !metadata.loops.reported.is_empty();
    let version = match stored.declarations.iter().any(StoredDeclaration::needs_version_9) {
        true => 9,
        false if has_repair || has_reports => 8,
        false => USUAL_VERSION,
    };
    encode_in(version, "manifest", &stored)
}

/// Every reserved step number counts as used, since a client may have seen it. Shards have no versions or standbys.
fn load(stored: StoredManifest, resolver: &mut Resolver) -> Result<Metadata, Flaw> {
    let declarations: Vec<_> = decode_all(stored.declarations, |it| it.resolve(resolver))?;
    let layers: Vec<_> = decode_all(stored.layers, |it| resolver.layer(&it))?;
    let load_entry = |StoredEntry { variable, copies }| {
        let (id, declaration, homes) = variable.load(&declarations)?;
        Ok((id, Entry { copies, ..Entry::new(declaration, homes, Version::default()) }))
    };
    let load_run = |StoredRun { name, id, acknowledged, ended, last_loop }| {
        let load_loop =
            |StoredLoop { prefix, after, end }| BegunLoop { prefix, after: StepNumber(after), end };
        let (acknowledged, last_loop) = (Generation(acknowledged), last_loop.map(load_loop));
        (name, Run { id: RunId(id), acknowledged, ended, began: Serial::default(), last_loop })
    };
    let load_loss =
        |StoredLoss { generation, from, to, exact, reason, undone_drops, hides_write }| LossEntry {
            generation: Generation(generation),
            from: StepNumber(from),
            to: StepNumber(to),
            exact,
            reason,
            undone_drops,
            hides_write,
        };
    let load_loops = |StoredLoops { unended, last_outside_write, forgotten, reported }| Loops {
        unended: unended.into_iter().map(Loop::recovered).collect(),
        reported,
        forgotten: forgotten.into_iter().collect(),
        last_outside_write: StepNumber(last_outside_write),
    };
    let load_archive =
        |StoredArchive { serial, last }| Ok(Archive { serial: serial.parse()?, last: StepNumber(last) });
    let mut metadata = Metadata {
        name: stored.name,
        folder: stored.folder,
        owner: stored.owner,
        shared: stored.shared_with,
        serial: stored.serial.parse()?,
        generation: Generation(stored.generation),
        committed: StepNumber(stored.reserved),
        head: StepNumber(stored.head),
        unfilled_numbers: stored.unfilled_numbers.into_iter().map(StepNumber).collect(),
        catalog: decode_all::<_, _, BTreeMap<_, _>>(stored.catalog, load_entry)?.into(),
        next_variable: VariableId(stored.next_variable),
        runs: stored.runs.into_iter().map(load_run).collect(),
        losses: stored.losses.into_iter().map(load_loss).collect(),
        checkpoints: decode_all(stored.checkpoints, |checkpoint| checkpoint.load(&declarations, &layers))?,
        base: stored.base.map(|serial| serial.parse()).transpose()?,
        keeps: stored.keeps.map(StoredKeeps::load).transpose()?.unwrap_or_default(),
        loops: stored.loops.map(load_loops).unwrap_or_default(),
        fork: stored.fork.map(StoredFork::load),
        archives: decode_all(stored.history, load_archive)?,
        drops: VariableDrops::default(),
    };
    let load_drop = |StoredDrop { id, name, after, used, replaced }| VariableDrop {
        variable: VariableId(id),
        name: name.into(),
        after: StepNumber(after),
        was_used: used,
        was_replaced: replaced,
    };
    metadata.drops = match stored.drops {
        Some(StoredDrops { kept, forgotten }) => VariableDrops {
            kept: kept.into_iter().map(load_drop).collect(),
            forgotten: StepNumber(forgotten),
        },
        None => evident_drops(&metadata, &stored.standing_drops),
    };
    if !is_consistent(&metadata) {
        return Err("it contradicts itself".into());
    }
    Ok(metadata)
}

/// The drops that directly followed the base checkpoint: those that are `listed`, or all if no step has followed it.
fn evident_drops(metadata: &Metadata, listed: &[u32]) -> VariableDrops {
    let Some(base) = metadata.base() else { return VariableDrops::default() };
    let stands = |id: &VariableId| base.step == metadata.head || listed.contains(&id.0);
    let kept = metadata.dropped_since(base).filter(|(id, _)| stands(id)).map(|(variable, saved)| {
        let name = saved.declaration.variable.name.as_str().into();
        VariableDrop { variable, name, after: base.step, was_used: true, was_replaced: false }
    });
    VariableDrops { kept: kept.collect(), ..VariableDrops::default() }
}

/// Everything that the coordinator takes for granted in a ledger of its own making.
fn is_consistent(metadata: &Metadata) -> bool {
    let saved = metadata.checkpoints.iter().flat_map(|state| state.variables.keys());
    let names: BTreeSet<_> = metadata.catalog.values().map(|entry| entry.name()).collect();
    metadata.committed.0.max(metadata.generation.0) < u64::MAX / 4
        && metadata.next_variable.0 < u32::MAX / 2
        && metadata.head.max(metadata.archived()) <= metadata.committed
        && metadata.archives.is_sorted_by_key(|archive| archive.last)
        && metadata.base.is_some() == metadata.base().is_some()
        && metadata.has_what_it_keeps()
        && metadata.checkpoints.iter().all(|state| state.step <= metadata.archived())
        && metadata.catalog.values().all(|entry| entry.copies > 0)
        && names.len() == metadata.catalog.len()
        && metadata.catalog.keys().chain(saved).all(|id| *id < metadata.next_variable)
}
