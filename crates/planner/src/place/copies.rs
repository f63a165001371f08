//! Finds tasks for further copies of shards.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stepwise_graph::{Constraint, GraphError, TaskKind, Variable};
use stepwise_program::{Homes, MachineId, Standbys, TaskId};

use super::Room;
use super::shards::shard_bytes;
use crate::Cluster;

/// Tasks whose memory differs by less than this are equally full.
const GRAIN_BYTES: u64 = 8 << 20;

/// A shard that wants one more copy.
#[derive(Clone, Debug)]
pub struct MissingCopy<'a> {
    /// Its variable.
    pub variable: &'a Variable,
    /// Which shard.
    pub shard: u32,
    /// Those that stay, the home first. The copy goes to none of their machines.
    pub holders: Vec<TaskId>,
    /// Those that it replaces. It goes to one of their machines only to be on a parameter task in place of a compute task.
    pub leaving: Vec<TaskId>,
    /// Where a shard that it is used with has its copy.
    pub beside: Option<TaskId>,
    /// What steps will need beside it, to write it.
    pub step_bytes: u64,
}

/// A task for each missing copy, where one has room.
///
/// A task in another zone than the home comes before any in the same. Shards that share a home stay together, so that a standby can repeat their optimizer's arithmetic. Among
/// equals the next machine wins, so that one machine's writes go to one other, in one frame.
pub fn place_copies(missing_copies: &[MissingCopy], cluster: &Cluster) -> Vec<Option<TaskId>> {
    let mut families = BTreeMap::<_, Vec<usize>>::new();
    for (at, MissingCopy { variable, shard, holders, leaving, beside, .. }) in
        missing_copies.iter().enumerate()
    {
        families.entry((holders, leaving, variable.shards, shard, beside)).or_default().push(at);
    }
    let bytes = |family: &[usize]| {
        let bytes = |&at: &usize| {
            let MissingCopy { variable, shard, step_bytes, .. } = missing_copies[at];
            shard_bytes(&[variable], shard as usize).saturating_add(step_bytes)
        };
        family.iter().map(bytes).fold(0, u64::saturating_add)
    };
    let mut families: Vec<_> = families.into_values().collect();
    families.sort_by_key(|family| Reverse(bytes(family).max(GRAIN_BYTES).ilog2()));
    let mut chooser = Chooser::new(cluster);
    let mut chosen = vec![None; missing_copies.len()];
    for family in families {
        let together = chooser.choose(&missing_copies[family[0]], bytes(&family));
        for at in family {
            chosen[at] = together.or_else(|| chooser.choose(&missing_copies[at], bytes(&[at])));
        }
    }
    chosen
}

/// Where the shard of the same number has a standby, in a variable with the same homes.
pub fn standby_beside<'a>(
    homes: &Homes,
    shard: u32,
    others: impl IntoIterator<Item = (&'a Homes, &'a Standbys)>,
) -> Option<TaskId> {
    // Comparing homes takes as long as there are shards, so it comes last.
    others.into_iter().find_map(|(theirs, standbys)| {
        standbys.get(shard as usize)?.first().copied().filter(|_| theirs == homes)
    })
}

/// The standbys of all of a step's variables, having placed those of the ones that were not `known`.
pub(crate) fn place_standbys(
    variables: &[Variable],
    (known, known_standbys): (&[Option<Homes>], &[Standbys]),
    homes: &[Homes],
    cluster: &Cluster,
) -> Result<Vec<Standbys>, GraphError> {
    let given = |at: usize| known_standbys.get(at).filter(|given| given.len() == homes[at].len()).cloned();
    let mut standbys: Vec<Standbys> =
        (0..homes.len()).map(|at| given(at).unwrap_or_else(|| vec![Vec::new(); homes[at].len()])).collect();
    let mut cluster = cluster.clone();
    let position = |cluster: &Cluster, id| cluster.tasks.binary_search_by_key(&id, |task| task.id).ok();
    let (mut missing_copies, mut owners) = (Vec::new(), Vec::new());
    for (at, variable) in variables.iter().enumerate() {
        if standbys[at].iter().flatten().any(|&task| position(&cluster, task).is_none()) {
            return Err(variable.blame("one of its copies is on a task that cannot be reached"));
        }
        let alike: Vec<_> = standbys
            .iter()
            .zip(homes)
            .filter(|_| known[at].is_none())
            .filter(|it| *it.1 == homes[at])
            .collect();
        for (shard, &home) in (0..).zip(&homes[at]).filter(|_| known[at].is_none()) {
            let task = position(&cluster, home).expect("it was just placed there");
            cluster.tasks[task].used_bytes += shard_bytes(&[variable], shard as usize);
            if variable.copies > 1 {
                let beside = alike.iter().find_map(|(standbys, _)| standbys[shard as usize].first().copied());
                missing_copies.push(MissingCopy {
                    variable,
                    shard,
                    holders: vec![home],
                    leaving: Vec::new(),
                    beside,
                    step_bytes: 0,
                });
                owners.push(at);
            }
        }
    }
    for ((missing_copy, at), task) in
        missing_copies.iter().zip(owners).zip(place_copies(&missing_copies, &cluster))
    {
        let refusal = "it asks for 2 copies, which never share a machine, and no other machine has room";
        standbys[at][missing_copy.shard as usize]
            .push(task.ok_or_else(|| missing_copy.variable.blame(refusal))?);
    }
    Ok(standbys)
}

/// Looks at one task of each class, so that a choice takes no longer among many like machines than among few.
struct Chooser<'a> {
    room: Room<'a>,
    /// How many families each task has been given.
    taken: Vec<u32>,
    classes: BTreeMap<Class<'a>, BTreeSet<TaskId>>,
    /// The position of the task with each name.
    named: FxHashMap<&'a str, usize>,
    /// The positions of the tasks that each variable names. Its list may be long, so it is not gone through for each shard.
    preferred: FxHashMap<*const Variable, Rc<BTreeSet<usize>>>,
}

/// All that a choice depends on, but for a task's name and its machine's id.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Class<'a> {
    /// The bytes that are free, and in all.
    memory: (u64, u64),
    taken: u32,
    was_used: bool,
    is_for_parameters: bool,
    is_spare: bool,
    zone: Option<&'a String>,
}

impl<'a> Chooser<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        let named = cluster.tasks.iter().map(|task| &task.spec.name[..]).zip(0..).collect();
        let (room, taken) = (Room::new(cluster, None), vec![0; cluster.tasks.len()]);
        let mut chooser =
            Self { room, taken, classes: BTreeMap::new(), named, preferred: FxHashMap::default() };
        (0..cluster.tasks.len()).for_each(|at| chooser.enter_class(at));
        chooser
    }

    fn class(&self, at: usize) -> Class<'a> {
        let (cluster, task) = (self.room.cluster, &self.room.cluster.tasks[at]);
        Class {
            memory: (self.room.free_bytes[at], task.spec.memory_bytes),
            taken: self.taken[at],
            was_used: task.used_bytes > 0,
            is_for_parameters: task.spec.kind == TaskKind::Parameter,
            is_spare: task.spare,
            zone: cluster.zones.get(&task.id.machine),
        }
    }

    fn enter_class(&mut self, at: usize) {
        self.classes.entry(self.class(at)).or_default().insert(self.room.id(at));
    }

    /// A constraint is only a preference here: one that names a single machine could never be met.
    fn choose(&mut self, missing_copy: &MissingCopy, bytes: u64) -> Option<TaskId> {
        let (cluster, MissingCopy { holders, leaving, .. }) = (self.room.cluster, missing_copy);
        let home = holders.iter().chain(leaving).next().expect("a copy is made from another").machine;
        let Constraint { tasks: names, kind, .. } = &missing_copy.variable.constraint;
        let find = || Rc::new(names.iter().filter_map(|name| self.named.get(&name[..]).copied()).collect());
        let named =
            self.preferred.entry(std::ptr::from_ref(missing_copy.variable)).or_insert_with(find).clone();
        let kind_of = |id: TaskId| self.room.position(id).map(|at| cluster.tasks[at].spec.kind);
        let is_safer =
            |new, old| (kind_of(new), kind_of(old)) == (Some(TaskKind::Parameter), Some(TaskKind::Compute));
        let is_apart = |&id: &TaskId| {
            holders.iter().all(|holder| holder.machine != id.machine)
                && leaving.iter().all(|&old| old.machine != id.machine || is_safer(id, old))
        };
        let next = TaskId { machine: MachineId(home.0 + 1), index: 0 };
        let nearest = |tasks: &BTreeSet<TaskId>| tasks.range(next..).chain(tasks).copied().find(is_apart);
        let candidates = self.classes.values().filter_map(nearest).chain(missing_copy.beside);
        let candidates = candidates.filter_map(|id| self.room.position(id)).chain(named.iter().copied());
        let fits = |&at: &usize| self.room.free_bytes[at] >= bytes && is_apart(&cluster.tasks[at].id);
        let home_zone = cluster.zones.get(&home);
        let best = candidates.filter(fits).min_by_key(|&at| {
            let (task, class, grain) = (&cluster.tasks[at], self.class(at), bytes.max(GRAIN_BYTES));
            let used = task.spec.memory_bytes - self.room.free_bytes[at];
            (
                !holders.is_empty() && class.zone == home_zone,
                missing_copy.beside != Some(task.id),
                !names.is_empty() && !named.contains(&at) || kind.is_some_and(|kind| kind != task.spec.kind),
                (!class.is_for_parameters, class.is_spare),
                (used.saturating_add(grain / 2) / grain, class.taken, class.was_used),
                (task.id.machine.0.wrapping_sub(home.0), at),
            )
        })?;
        if let Entry::Occupied(mut class) = self.classes.entry(self.class(best)) {
            class.get_mut().remove(&self.room.id(best));
            if class.get().is_empty() {
                class.remove();
            }
        }
        self.room.free_bytes[best] -= bytes;
        self.taken[best] += 1;
        self.enter_class(best);
        Some(cluster.tasks[best].id)
    }
}
