//! Homes for the variables that have none yet.

use std::cmp::Reverse;

use stepwise_graph::{Constraint, GraphError, Op, UpdateKind, Variable, VariableRef};
use stepwise_program::{Homes, TaskId};

use super::Room;
use super::affinity::{Affinity, Sets};
use super::constraints::{Allowed, Anchor, Constraints, NOT_NEAR};
use super::shards::{fill, shard_bytes};
use super::tables::Tables;
use crate::flow::{Flow, Layout, row_bytes};

/// Whole variables that are used together share a task up to this size, and so share their messages. Updating
/// much more than this on one task would take longer than those messages do.
const PACK_BYTES: u64 = 4 << 20;
/// A shard of no more than one part in this many of a task's memory fits anywhere.
const SMALL_PARTS: u64 = 32;

pub(super) fn place(
    flow: &Flow,
    room: &mut Room,
    constraints: &Constraints,
    affinity: &Affinity,
    homes: &[Option<Homes>],
) -> Result<Vec<Homes>, GraphError> {
    let variables = flow.graph.variables();
    for (variable, homes) in variables.iter().zip(homes) {
        if let Some(shard) = homes.iter().flatten().position(|&home| room.position(home).is_none()) {
            return Err(variable.blame(format!("its shard {shard} is on a task that cannot be reached")));
        }
    }
    let allowed = allowed_tasks(flow, room, constraints, homes)?;
    let cluster = room.cluster;
    let new = variables.iter().zip(homes).filter(|(_, homes)| homes.is_none());
    let tables =
        Tables::new(flow, room, new.map(|(it, _)| row_bytes(it) as f64 * it.sharding().rows as f64).sum());
    let mut home_chooser = HomeChooser { flow, room, allowed, homes: homes.to_vec(), pack: None, tables };
    let mut families: Vec<&Vec<VariableRef>> = affinity.families.iter().collect();
    // Those that already have a home start the pack. Then the largest go first, while there is room.
    // Among those that fit anywhere, the links are what has to be evened out.
    let has_links = cluster.tasks.iter().any(|task| task.id.machine != cluster.tasks[0].id.machine);
    let small_bytes =
        cluster.tasks.iter().map(|task| task.spec.memory_bytes / SMALL_PARTS).min().unwrap_or(0);
    families.sort_by_cached_key(|family| {
        let crossing = if has_links { home_chooser.tables.crossing_bytes(family) } else { 0 };
        let bytes = home_chooser.shard_bytes(family).max(if crossing > 0 { small_bytes } else { 0 });
        (family.iter().all(|member| homes[member.index()].is_none()), Reverse((bytes, crossing)))
    });
    let (packed, overheads) = (packed_variables(flow), overhead_bytes(flow, constraints, affinity));
    for family in families {
        let is_packed = family.iter().any(|member| packed[member.index()]);
        home_chooser.place_family(family, is_packed, family.iter().map(|it| overheads[it.index()]).sum())?;
    }
    (0..variables.len() as u32).try_for_each(|variable| home_chooser.place_near(VariableRef(variable)))?;
    Ok(home_chooser.homes.into_iter().flatten().collect())
}

/// The groups of new variables that should go wherever the operations that use them do: each a family, and all that must be near
/// its members. Nothing else may depend on where they are. A group that no operation uses has nothing to follow, and keeps the homes
/// that it is first given.
pub(super) fn drifters(
    flow: &Flow,
    constraints: &Constraints,
    affinity: &Affinity,
    homes: &[Option<Homes>],
) -> Vec<Vec<VariableRef>> {
    let variables = flow.graph.variables();
    let (mut is_tied, mut sets) = (packed_variables(flow), Sets::new(variables.len()));
    for family in &affinity.families {
        family.iter().for_each(|member| sets.join(family[0].index(), member.index()));
    }
    for (variable, reference) in variables.iter().zip((0..).map(VariableRef)) {
        let (Constraint { tasks, kind, .. }, target) = (&variable.constraint, near(flow, reference));
        is_tied[reference.index()] |=
            homes[reference.index()].is_some() || variable.shards > 1 || !tasks.is_empty() || kind.is_some();
        target.into_iter().for_each(|target| sets.join(target.index(), reference.index()));
    }
    let mut is_used = vec![false; variables.len()];
    for (id, node) in flow.nodes() {
        if let anchor @ Anchor::Variable(variable) = constraints.anchor(id) {
            let can_follow = match node.op {
                Op::Read(_) | Op::Update(_, UpdateKind::Add | UpdateKind::Assign) => true,
                Op::Pure(_) => flow.needs_task(id) || flow.layout(id) == Layout::Anywhere,
                _ => false,
            };
            is_used[variable.index()] |= flow.layout(id) != Layout::Anywhere;
            is_tied[variable.index()] |= !can_follow || constraints.allowed(anchor).is_some();
        }
    }
    let mut groups = sets.into_variables();
    groups.retain(|group| {
        group.iter().any(|member| is_used[member.index()])
            && group.iter().all(|member| !is_tied[member.index()])
    });
    groups
}

fn near(flow: &Flow, variable: VariableRef) -> Option<VariableRef> {
    flow.graph.node(flow.graph.variable(variable).constraint.near?).op.variable()
}

/// For each new variable, the tasks that suit it and everything that has to be near it.
fn allowed_tasks(
    flow: &Flow,
    room: &Room,
    constraints: &Constraints,
    homes: &[Option<Homes>],
) -> Result<Vec<Allowed>, GraphError> {
    let variables = flow.graph.variables();
    let mut allowed = vec![constraints.anywhere.clone(); variables.len()];
    for index in (0..variables.len()).rev().filter(|&index| homes[index].is_none()) {
        let (variable, reference) = (&variables[index], VariableRef(index as u32));
        let own =
            Allowed::by(&variable.constraint, room.cluster).map_err(|message| variable.blame(message))?;
        let conflict = || variable.blame(NOT_NEAR);
        allowed[index] = own.and(&allowed[index]).ok_or_else(conflict)?;
        // An operation near a sharded variable needs only one of its shards.
        if let Some(others) =
            constraints.allowed(Anchor::Variable(reference)).filter(|_| variable.shards == 1)
        {
            allowed[index] = allowed[index].and(others).ok_or_else(conflict)?;
        }
        if let Some(target) = near(flow, reference).filter(|target| variables[target.index()].shards == 1) {
            allowed[target.index()] = allowed[target.index()].and(&allowed[index]).ok_or_else(conflict)?;
        }
    }
    Ok(allowed)
}

/// Which variables are worth packing: those that replicas read, or all of them if the step is so short that
/// spreading it could only add hops.
fn packed_variables(flow: &Flow) -> Vec<bool> {
    let seconds: f64 = flow
        .nodes()
        .filter(|&(id, _)| flow.layout(id) == Layout::Single)
        .map(|(id, _)| flow.seconds(id))
        .sum();
    let mut packed = vec![seconds < 4.0 * flow.costs.remote_hop(0); flow.graph.variables().len()];
    for (id, node) in flow.nodes() {
        if let Op::Read(variable) = node.op {
            packed[variable.index()] |=
                flow.readers(id).iter().any(|&reader| flow.layout(reader) == Layout::Replicated);
        }
    }
    packed
}

/// For each variable that is near no other, the bytes that a task could update in the time that it spends on starting the
/// instructions of that variable and of all that is near it. For a small variable, that is most of the work.
fn overhead_bytes(flow: &Flow, constraints: &Constraints, affinity: &Affinity) -> Vec<u64> {
    let each = (flow.costs.instruction_seconds * flow.costs.memory_bytes_per_second) as u64;
    let mut bytes = vec![0; flow.graph.variables().len()];
    for (id, _) in flow.nodes().filter(|&(id, _)| flow.layout(id) == Layout::Single) {
        let variable = match constraints.anchor(id) {
            Anchor::Variable(variable) => Some(variable),
            Anchor::Node(_) => affinity.updaters.get(&id).copied(),
        };
        let first = std::iter::successors(variable, |&it| near(flow, it)).last();
        first.into_iter().for_each(|first| bytes[first.index()] += each);
    }
    bytes
}

struct HomeChooser<'a, 'r> {
    flow: &'a Flow<'a>,
    room: &'a mut Room<'r>,
    allowed: Vec<Allowed>,
    homes: Vec<Option<Homes>>,
    /// The task that is being packed, and the bytes put there, with their overhead.
    pack: Option<(TaskId, u64)>,
    tables: Tables,
}

impl<'a> HomeChooser<'a, '_> {
    fn declarations(&self, members: &[VariableRef]) -> Vec<&'a Variable> {
        members.iter().map(|&member| self.flow.graph.variable(member)).collect()
    }

    fn shard_bytes(&self, members: &[VariableRef]) -> u64 {
        shard_bytes(&self.declarations(members), 0)
    }

    /// Places a family as one if it can, and otherwise each member as near to the one before as it can.
    fn place_family(
        &mut self,
        family: &[VariableRef],
        is_packed: bool,
        overhead_bytes: u64,
    ) -> Result<(), GraphError> {
        let (bytes, shards) = (self.shard_bytes(family), self.flow.graph.variable(family[0]).shards);
        let tasks = || {
            self.room
                .holders(&self.allowed[family[0].index()])
                .into_iter()
                .next()
                .filter(|_| self.room.rng.is_none())
        };
        let suggested = self.tables.suggest(self.room, tasks, family, (shards as usize, bytes));
        let is_packed = is_packed && suggested.is_none() && shards == 1 && bytes <= PACK_BYTES;
        let bytes = bytes.saturating_add(overhead_bytes);
        let pack = self.pack.filter(|(_, packed)| is_packed && packed + bytes <= PACK_BYTES);
        let relative = family.iter().find_map(|member| self.homes[member.index()].clone());
        let mut beside = relative.or(suggested).or(pack.map(|(task, _)| vec![task])).unwrap_or_default();
        let is_new =
            |member: &VariableRef| self.homes[member.index()].is_none() && near(self.flow, *member).is_none();
        let members: Vec<VariableRef> = family.iter().copied().filter(is_new).collect();
        if self.room.rng.as_mut().is_some_and(|rng| rng.below(2) == 0) {
            return members.iter().try_for_each(|&member| self.place_together(&[member], &[]).map(drop));
        }
        match self.place_together(&members, &beside) {
            Ok(homes) => beside = homes,
            Err(_) => {
                for &member in &members {
                    beside = self.place_together(&[member], &beside)?;
                }
            }
        }
        self.tables.note(family, &beside);
        if let (true, &[task]) = (is_packed, &beside[..]) {
            self.pack = Some((task, bytes + pack.filter(|pack| pack.0 == task).map_or(0, |pack| pack.1)));
        }
        Ok(())
    }

    fn place_together(&mut self, members: &[VariableRef], beside: &[TaskId]) -> Result<Homes, GraphError> {
        let variables = self.declarations(members);
        let Some(first) = members.first() else { return Ok(beside.to_vec()) };
        let all = members.iter().try_fold(self.allowed[first.index()].clone(), |all, member| {
            all.and(&self.allowed[member.index()]).ok_or_else(|| variables[0].blame(NOT_NEAR))
        })?;
        let homes =
            fill(self.room, &variables, &all, &vec![None; variables[0].sharding().shards as usize], beside)?;
        members.iter().for_each(|member| self.homes[member.index()] = Some(homes.clone()));
        Ok(homes)
    }

    /// Places a variable on the tasks of the earlier one that it must be near.
    fn place_near(&mut self, variable: VariableRef) -> Result<(), GraphError> {
        let Some(target) = near(self.flow, variable).filter(|_| self.homes[variable.index()].is_none())
        else {
            return Ok(());
        };
        let declared = self.flow.graph.variable(variable);
        let conflict = || declared.blame(NOT_NEAR);
        let theirs = self.homes[target.index()].clone().expect("earlier variables are placed first");
        let allowed = &mut self.allowed[variable.index()];
        *allowed = allowed.and(&Allowed::only(self.room.positions(&theirs))).ok_or_else(conflict)?;
        let shards = declared.sharding().shards as usize;
        let beside: Homes = (0..shards).map(|shard| theirs[shard * theirs.len() / shards]).collect();
        self.place_together(&[variable], &beside).map(drop)
    }
}
