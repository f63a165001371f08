//! Variables, as they are now and as checkpoints hold them.

use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use stepwise_graph::{Cuts, Sharding, Variable};
use stepwise_program::{Homes, MachineId, Standbys, TaskId};
use stepwise_protocol::control::{Recipe, Source};
use stepwise_protocol::keeps::{NamedSource, Provenance};
use stepwise_protocol::{Part, StepNumber, VariableId, Version};

use super::first_value::FirstValue;
use super::layers::{Composition, Layers};
use super::manifest::Serial;
use super::shard_versions::ShardVersions;

/// A warm start from a fork that is further back counts as another source.
const MOST_RECORDED_FORKS: usize = 8;

/// Set in the id of a machine that is no longer a shard's home, which makes it none of this cluster's.
const FORMER_MACHINE: u32 = 1 << 31;
/// Set too while a variable that a rollback has brought back is waiting for homes, or one that has made way for it.
const RETURNING: u32 = 1 << 30;

/// Leaves shards with no home, but keeps which of them shared a task, so that they can be put together again.
pub fn disown(homes: &mut Homes) {
    homes.iter_mut().for_each(|home| home.machine = MachineId(home.machine.0 | FORMER_MACHINE));
}

/// Stands in for these homes while their variable waits for whatever room the others leave.
pub fn suspended(homes: &Homes) -> Homes {
    let mut homes = homes.clone();
    homes.iter_mut().for_each(|home| home.machine.0 |= FORMER_MACHINE | RETURNING);
    homes
}

/// What a variable was created as.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// Its name, type, shape, number of shards and initializer.
    pub variable: Variable,
    /// Parts that are laid over the variable's initializer, if its first value was imported or too large for the log.
    pub first_value: Option<FirstValue>,
    /// Where those came from.
    #[serde(default)]
    pub provenance: Provenance,
    /// What its graph called that, or for a fork's what it first came from. Since version 13.
    #[serde(default)]
    pub named_source: Option<NamedSource>,
    /// If it is a fork's, how it first began and then the earlier forks that it has been through. Since version 13.
    #[serde(default)]
    pub before_fork: Vec<Provenance>,
    /// The last step that stood when it was made. Since version 13.
    #[serde(default)]
    pub made_after: Option<StepNumber>,
}

impl Declaration {
    /// Of a variable that starts as its initializer says.
    pub fn new(variable: Variable) -> Self {
        let (first_value, provenance, named_source, before_fork, made_after) = Default::default();
        Self { variable, first_value, provenance, named_source, before_fork, made_after }
    }

    /// The `before_fork` of a fork's copy of it, which is empty if an earlier release left no record of how it began.
    pub fn past_for_fork(&self, is_in_fork: bool) -> Vec<Provenance> {
        if self.began_cold() {
            return vec![Provenance::Graph];
        }
        let is_unrecorded = is_in_fork && self.named_source.is_none() && self.before_fork.is_empty();
        if is_unrecorded || self.provenance == Provenance::Unknown {
            return Vec::new();
        }
        let mut past = self.before_fork.clone();
        past.push(self.provenance.clone());
        if past.len() > MOST_RECORDED_FORKS {
            past.remove(1);
        }
        past
    }

    /// Whether it is known to have started from its graph, and not from a checkpoint or a file.
    pub fn began_cold(&self) -> bool {
        self.first_value.is_none() || self.provenance == Provenance::Graph
    }
}

/// A workspace's variables by id, with an index of their names. Requests name thousands of variables at once, and a search for
/// each would hold up the leader.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "BTreeMap<VariableId, Entry>")]
pub struct Catalog {
    entries: BTreeMap<VariableId, Entry>,
    ids: BTreeMap<Arc<str>, VariableId>,
}

impl Catalog {
    /// The variable that has this name.
    pub fn named(&self, name: &str) -> Option<(VariableId, &Entry)> {
        self.ids.get(name).map(|&id| (id, &self.entries[&id]))
    }

    /// Adds a variable, in place of any other of its name or id.
    pub fn insert(&mut self, id: VariableId, entry: Entry) {
        self.remove(&id);
        if let Some(other) = self.ids.insert(entry.name().into(), id) {
            self.entries.remove(&other);
        }
        self.entries.insert(id, entry);
    }

    /// Takes a variable out.
    pub fn remove(&mut self, id: &VariableId) {
        if let Some(entry) = self.entries.remove(id) {
            self.ids.remove(entry.name());
        }
    }

    /// A variable to change, in anything but its name.
    pub fn get_mut(&mut self, id: &VariableId) -> Option<&mut Entry> {
        self.entries.get_mut(id)
    }

    /// Every variable, likewise.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.entries.values_mut()
    }
}

impl Deref for Catalog {
    type Target = BTreeMap<VariableId, Entry>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl Serialize for Catalog {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.entries.serialize(serializer)
    }
}

impl From<BTreeMap<VariableId, Entry>> for Catalog {
    fn from(entries: BTreeMap<VariableId, Entry>) -> Self {
        Self { ids: entries.iter().map(|(&id, entry)| (entry.name().into(), id)).collect(), entries }
    }
}

/// A variable that exists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// What it was created as, with the shards that it has now.
    pub declaration: Arc<Declaration>,
    /// For each shard, the task that steps read it from.
    pub homes: Homes,
    /// The other live copies. Every committed write is in each of them.
    pub standbys: Standbys,
    /// How many copies each shard should have: the most that any step has declared.
    pub copies: u32,
    /// The shards that a client has put on a task, or that a constraint on some step has. Each is left there for as long as it can be.
    #[serde(default)]
    pub asked: BTreeMap<u32, TaskId>,
    /// Its last committed value.
    pub version: Version,
    /// Those of its shards. Ask [`Self::version_of`].
    pub shard_versions: ShardVersions,
    /// The version that it was created or restored at.
    pub loaded: Version,
    /// The version whose value the base checkpoint holds, or the initializer if that lacks the variable.
    pub saved: Version,
}

/// The holders that a variable is to have, with another number of shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Division {
    /// The variable that is divided anew.
    pub variable: VariableId,
    /// The home of each new shard.
    pub homes: Homes,
    /// The other copies of each new shard.
    pub standbys: Standbys,
}

/// A checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedState {
    /// The serial number of the save that made it, which no other checkpoint has.
    pub serial: Serial,
    /// The last step whose writes it holds.
    pub step: StepNumber,
    /// Written for it, not counting its parents'.
    pub bytes: u64,
    /// Whether no client was told of it: it is a stage of a full save, or its caller had stopped waiting.
    pub is_interim: bool,
    /// That of the damaged checkpoint whose place it has taken. Since version 12.
    #[serde(default)]
    pub inherited_digest: Option<Digest>,
    /// Every variable that existed at that step.
    pub variables: BTreeMap<VariableId, SavedVariable>,
    /// For [`Self::variable`].
    #[serde(skip)]
    pub names: NameIndex,
}

/// A hash of all that a checkpoint's values are made from. Exports keep it, so the way in which it is made must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Of the workspace's folder and the parts' checksums. The exports of release 0.3 have only this.
    pub(crate) parts: u64,
    /// Of each variable's name, its initializer, and how many of those parts it has.
    pub(crate) variables: u64,
}

/// The ids of a checkpoint's variables by name, worked out when they are first wanted. It makes no two checkpoints differ.
#[derive(Clone, Debug, Default)]
pub struct NameIndex(OnceLock<BTreeMap<String, VariableId>>);

impl PartialEq for NameIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// A variable in a checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedVariable {
    /// What it was created as, so that a restore can bring it back after a drop.
    pub declaration: Arc<Declaration>,
    /// Where its shards were, and where they go if a restore brings it back.
    pub homes: Homes,
    /// Its version when it was saved.
    pub version: Version,
    /// What saves have laid over its first value.
    pub layers: Layers,
}

impl Declaration {
    /// The size of one row.
    pub fn row_bytes(&self) -> u64 {
        (self.variable.row_shape().iter().product::<usize>() * self.variable.dtype.size()) as u64
    }

    /// The memory that one copy of the whole variable takes.
    pub fn bytes(&self) -> u64 {
        match self.variable.grows() || self.variable.occupancy.is_known() {
            true => (0..self.variable.sharding().shards)
                .map(|it| self.shard_bytes(it))
                .fold(0, u64::saturating_add),
            false => self.dense_bytes(),
        }
    }

    /// The size of all its rows.
    pub fn dense_bytes(&self) -> u64 {
        self.variable.sharding().rows as u64 * self.row_bytes()
    }

    /// The size of one copy of a shard.
    pub fn shard_bytes(&self, shard: u32) -> u64 {
        self.variable.shard_bytes(shard)
    }

    /// How to make a shard, given how the variable was last saved.
    pub fn recipe(&self, saved: Option<&SavedVariable>, shard: u32) -> Recipe {
        self.recipe_for_rows(saved, self.variable.sharding().range(shard))
    }

    /// How to make any range of rows, given how the variable was last saved.
    pub fn recipe_for_rows(&self, saved: Option<&SavedVariable>, rows: Range<usize>) -> Recipe {
        let none = Layers::default();
        let composition = saved.map_or(&none, |saved| &saved.layers).composition(rows.clone());
        let implicit = composition.implicit();
        let parts = self.first_parts_under(&composition).into_iter().cloned().collect();
        let source = Source { init: self.variable.init.clone(), parts };
        let (dtype, shape) = (self.variable.dtype, self.variable.shape.clone());
        Recipe {
            dtype,
            shape,
            rows,
            source,
            implicit,
            saved: composition.parts.into_iter().cloned().collect(),
            is_sparse: self.variable.is_sparse(),
            is_elastic: self.variable.is_elastic && !self.variable.is_sparse(),
        }
    }

    /// The parts of its first value that some rows still build on. A rewrite of a variable that grows has all the rows that it stores.
    pub fn first_parts_under(&self, composition: &Composition) -> Vec<&Part> {
        let unsaved = composition.ranges.iter().filter(|(serial, _)| serial.is_none());
        let ranges = match self.variable.grows() {
            true => unsaved.map(|(_, range)| range.rows.clone()).collect(),
            false => composition.implicit(),
        };
        self.first_parts_for(&ranges)
    }

    /// The parts of its first value that hold any of these rows. The ranges ascend.
    pub fn first_parts_for(&self, ranges: &[Range<usize>]) -> Vec<&Part> {
        self.first_value.as_ref().map_or_else(Vec::new, |it| it.parts_for(ranges))
    }
}

impl Entry {
    /// A variable that has just been loaded at this version, and has no standbys yet.
    pub fn new(declaration: Arc<Declaration>, homes: Homes, version: Version) -> Self {
        let (standbys, copies) = (vec![Vec::new(); homes.len()], declaration.variable.copies);
        let shard_versions = ShardVersions::default();
        Self {
            declaration,
            homes,
            standbys,
            copies,
            asked: BTreeMap::new(),
            version,
            shard_versions,
            loaded: version,
            saved: version,
        }
    }

    /// A dropped variable that a rollback brings back. Others may have taken its room, so it has no homes yet.
    pub(crate) fn returning(saved: &SavedVariable, version: Version) -> Self {
        Self::new(saved.declaration.clone(), suspended(&saved.homes), version)
    }

    /// Whether a rollback has undone its drop, or it has made way for such a variable, and it has had no homes since.
    pub fn is_returning(&self) -> bool {
        self.homes.iter().all(|home| home.machine.0 & RETURNING != 0)
    }

    /// The name by which graphs refer to it.
    pub fn name(&self) -> &str {
        &self.declaration.variable.name
    }

    /// How its rows are divided among its shards now.
    pub fn sharding(&self) -> Sharding {
        self.declaration.variable.sharding()
    }

    /// The version by which a shard knows the last committed value.
    pub fn version_of(&self, shard: u32) -> Version {
        self.shard_versions.resolve(self.version, shard)
    }

    /// Whether no step has written it since it was loaded, so that loading it again loses nothing.
    pub fn is_pristine(&self) -> bool {
        self.version == self.loaded
    }

    /// Whether no step has written a shard since it was loaded or saved, so that the store or the initializer has its present value.
    pub fn can_reload(&self, shard: u32) -> bool {
        self.is_pristine() || self.version_of(shard) <= self.saved
    }

    /// Each shard's index and home.
    pub fn shards(&self) -> impl Iterator<Item = (u32, TaskId)> {
        (0..).zip(self.homes.iter().copied())
    }

    /// A shard's home, and then its standbys.
    pub fn holders(&self, shard: u32) -> impl Iterator<Item = TaskId> {
        std::iter::once(self.homes[shard as usize]).chain(self.standbys[shard as usize].iter().copied())
    }

    /// Every live copy: its shard's index, and its task.
    pub fn holdings(&self) -> impl Iterator<Item = (u32, TaskId)> {
        self.shards().flat_map(|(shard, _)| self.holders(shard).map(move |task| (shard, task)))
    }

    /// Gives it even shards, with these holders.
    pub fn divide(&mut self, Division { homes, standbys, .. }: &Division) {
        let variable = &mut Arc::make_mut(&mut self.declaration).variable;
        (variable.shards, variable.cuts) = (homes.len() as u32, Cuts::default());
        (self.homes, self.standbys) = (homes.clone(), standbys.clone());
        self.asked.clear();
    }

    /// Each new shard has the holders and the version of its first row.
    pub fn resplit(&mut self, cuts: &Cuts) {
        let old = self.sharding();
        Arc::make_mut(&mut self.declaration).variable.cuts = cuts.clone();
        let new = self.sharding();
        let sources = (0..new.shards).map(|shard| old.shard_of(new.range(shard).start) as usize);
        self.shard_versions = self.shard_versions.after_resplit(self.version, sources.clone());
        let asked = |(shard, old): (u32, usize)| Some((shard, *self.asked.get(&(old as u32))?));
        self.asked = (0..).zip(sources.clone()).filter_map(asked).collect();
        (self.homes, self.standbys) =
            sources.map(|old| (self.homes[old], self.standbys[old].clone())).unzip();
    }

    /// Notes what some of a sparse variable's shards now store.
    pub fn note_occupancy(&mut self, measured: &BTreeMap<u32, u64>) {
        let (sharding, variable) = (self.sharding(), &mut Arc::make_mut(&mut self.declaration).variable);
        let bytes = |shard| {
            let rows = sharding.range(shard);
            let bytes = measured.get(&shard).copied().unwrap_or_else(|| variable.occupancy.bytes_in(&rows));
            (rows, bytes)
        };
        variable.occupancy = (0..sharding.shards).map(bytes).collect();
    }

    /// Gives shards new homes, when all their copies are gone.
    pub fn rehome(&mut self, homes: &Homes) {
        for ((home, standbys), new) in self.homes.iter_mut().zip(&mut self.standbys).zip(homes) {
            if std::mem::replace(home, *new) != *new {
                standbys.clear();
            }
        }
        Vec::from_iter(self.asked.keys().copied()).into_iter().for_each(|shard| self.review_asked(shard));
    }

    /// Gives a shard these holders, its home first.
    pub fn set_holders(&mut self, shard: u32, holders: &[TaskId]) {
        (self.homes[shard as usize], self.standbys[shard as usize]) = (holders[0], holders[1..].to_vec());
        self.review_asked(shard);
    }

    /// Forgets where a shard was asked for, if it has no copy there any more.
    fn review_asked(&mut self, shard: u32) {
        if self.asked.get(&shard).is_some_and(|&asked| self.holders(shard).all(|task| task != asked)) {
            self.asked.remove(&shard);
        }
    }
}

impl SavedState {
    /// The variable that had this name.
    pub fn variable(&self, name: &str) -> Option<&SavedVariable> {
        let name_and_id = |(&id, saved): (_, &SavedVariable)| (saved.declaration.variable.name.clone(), id);
        self.variables
            .get(self.names.0.get_or_init(|| self.variables.iter().map(name_and_id).collect()).get(name)?)
    }

    /// What clients know it by.
    pub fn id(&self) -> String {
        let Serial { token, count } = self.serial;
        format!("step-{}.{token}.{count}", self.step)
    }
}
