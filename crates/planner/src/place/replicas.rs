//! A task for each replica. A machine gets consecutive replicas, and those with the roundest numbers come first, so
//! that machines hold aligned subtrees wherever the numbers allow.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_graph::{GraphError, NodeId, Op, TaskKind};
use stepwise_program::{MachineId, TaskId};

use super::Room;
use super::affinity::Sets;
use super::constraints::{Allowed, Anchor, Constraints, NOT_NEAR};
use crate::flow::{Flow, Layout};
use crate::{Costs, Precedent};

/// A lost machine's replicas are divided among at most this many others.
const MOST_BLOCKS_A_MACHINE: usize = 8;

/// Nodes that have as many replicas and may use the same tasks. Replica `i` of each is on one task.
struct Gang {
    replicas: u32,
    allowed: Allowed,
    members: Vec<NodeId>,
}

pub(super) fn place(
    flow: &Flow,
    room: &mut Room,
    constraints: &mut Constraints,
    precedent: Option<&Precedent>,
) -> Result<Vec<Option<Arc<[TaskId]>>>, GraphError> {
    pin_near_singles(flow, room, constraints)?;
    let mut spreads = vec![None; flow.id_limit()];
    let hubs = precedent.iter().flat_map(|it| &it.hubs).map(|hub| hub.machine);
    for gang in gangs(flow, constraints) {
        let largest =
            gang.members.iter().copied().max_by_key(|&id| memory(flow, id)).expect("a gang has members");
        let kind = Some(TaskKind::Compute).filter(|_| room.rng.is_none());
        let tasks = room.with_memory(&gang.allowed, kind, memory(flow, largest));
        let tasks = tasks.map_err(|message| flow.graph.blame(largest, message))?;
        let seconds = gang.members.iter().map(|&id| flow.seconds(id) + flow.costs.instruction_seconds).sum();
        let before = precedent.and_then(|precedent| precedent.spread_of(&gang.members));
        let spread = match before.filter(|before| before.len() == gang.replicas as usize) {
            Some(before) => respread(room, &tasks, (before, hubs.clone()), flow.costs),
            None => spread(room, &tasks, gang.replicas as usize, seconds),
        };
        spread.iter().for_each(|&task| room.busy[task] += seconds * room.slowness(task));
        let spread: Arc<[TaskId]> = spread.into_iter().map(|task| room.id(task)).collect();
        gang.members.iter().for_each(|id| spreads[id.index()] = Some(spread.clone()));
    }
    Ok(spreads)
}

fn memory(flow: &Flow, id: NodeId) -> u64 {
    if matches!(flow.node(id).op, Op::Pure(_)) { flow.least_memory(id) } else { 0 }
}

/// Replicas that must be near a single operation all share its task, which is therefore chosen now.
fn pin_near_singles(flow: &Flow, room: &Room, constraints: &mut Constraints) -> Result<(), GraphError> {
    for (id, node) in flow.nodes().filter(|&(id, _)| flow.layout(id) == Layout::Replicated) {
        let anchor = constraints.anchor(id);
        if matches!(anchor, Anchor::Node(_)) && node.constraint.near.is_some_and(|near| flow.needs_task(near))
        {
            let allowed = constraints.allowed(anchor).unwrap_or(&constraints.anywhere);
            let tasks = room.with_memory(allowed, Some(TaskKind::Compute), memory(flow, id));
            let tasks = tasks.map_err(|message| flow.graph.blame(id, message))?;
            let fastest = tasks.into_iter().min_by(|&a, &b| room.slowness(a).total_cmp(&room.slowness(b)));
            constraints
                .narrow(anchor, &Allowed::only(fastest))
                .ok_or_else(|| flow.graph.blame(id, NOT_NEAR))?;
        }
    }
    Ok(())
}

fn gangs(flow: &Flow, constraints: &Constraints) -> Vec<Gang> {
    let own =
        |id| constraints.allowed(constraints.anchor(id)).filter(|_| flow.node(id).op.variable().is_none());
    let mut gangs: Vec<Gang> = Vec::new();
    let mut positions: FxHashMap<(u32, &Allowed), usize> = FxHashMap::default();
    for tower in towers(flow) {
        // A constraint on much of a tower is meant for all of it, with its gradients.
        let mut votes: FxHashMap<&Allowed, usize> = FxHashMap::default();
        tower.iter().filter_map(|&id| own(id)).for_each(|allowed| *votes.entry(allowed).or_default() += 1);
        let usual =
            votes.into_iter().filter(|&(_, votes)| 4 * votes >= tower.len()).max_by_key(|&(_, votes)| votes);
        for &id in &tower {
            let replicas = flow.width(id).expect("a tower's nodes have replicas");
            let allowed = own(id).or(usual.map(|(allowed, _)| allowed)).unwrap_or(&constraints.anywhere);
            let position = *positions.entry((replicas, allowed)).or_insert(gangs.len());
            if position == gangs.len() {
                gangs.push(Gang { replicas, allowed: allowed.clone(), members: Vec::new() });
            }
            gangs[position].members.push(id);
        }
    }
    // Those with the least choice go first, and the others avoid them.
    gangs.sort_by_key(|gang| gang.allowed.tasks.len());
    gangs
}

/// The nodes that have replicas, in sets that are connected replica by replica.
fn towers(flow: &Flow) -> impl Iterator<Item = Vec<NodeId>> {
    let mut sets = Sets::new(flow.id_limit());
    let nodes = || flow.nodes().filter(|&(id, _)| flow.width(id).is_some());
    for (id, node) in nodes() {
        let sources = node.inputs.iter().map(|input| input.node).chain(node.constraint.near);
        sources
            .filter(|&source| flow.node(source).replicas.is_some())
            .for_each(|source| sets.join(id.index(), source.index()));
    }
    let mut towers: BTreeMap<usize, Vec<NodeId>> = BTreeMap::new();
    nodes().for_each(|(id, _)| towers.entry(sets.find(id.index())).or_default().push(id));
    towers.into_values()
}

/// Gives each replica in turn to the task that would finish it first, the steadiest among equals, and then numbers them by machine.
fn spread(room: &mut Room, tasks: &[usize], replicas: usize, seconds: f64) -> Vec<usize> {
    if let Some(rng) = &mut room.rng {
        // Runs of one task, so that there are subtrees of all sizes.
        let run = || std::iter::repeat_n(tasks[rng.below(tasks.len())], 1 + rng.below(3));
        return std::iter::repeat_with(run).flatten().take(replicas).collect();
    }
    let has_a_few_over =
        (1..=tasks.len() / MOST_BLOCKS_A_MACHINE).contains(&replicas.saturating_sub(tasks.len()));
    if has_a_few_over && tasks.iter().all(|&task| room.slowness(task) == room.slowness(tasks[0])) {
        // Some machines are away. The first few must not be given all their work.
        let placed = spread(room, tasks, tasks.len(), seconds);
        return fill_gaps(room, tasks, with_even_gaps(room, &placed, replicas));
    }
    let entry = |task: usize, count: usize| {
        let end = room.busy[task] + count as f64 * seconds * room.slowness(task);
        let delay = room.unsteadiness[task] + seconds * (1.0 / room.speeds[task] - 1.0);
        Reverse(((end.to_bits(), delay.to_bits()), task, count))
    };
    let mut soonest: BinaryHeap<_> = tasks.iter().map(|&task| entry(task, 1)).collect();
    let mut chosen = Vec::with_capacity(replicas);
    while let Some(Reverse((_, task, count))) = soonest.pop().filter(|_| chosen.len() < replicas) {
        chosen.push(task);
        soonest.push(entry(task, count + 1));
    }
    chosen.sort_unstable();
    let mut machines: Vec<&[usize]> =
        chosen.chunk_by(|&a, &b| room.id(a).machine == room.id(b).machine).collect();
    machines.sort_by_key(|replicas| (Reverse(replicas.len().trailing_zeros()), Reverse(replicas.len())));
    machines.concat()
}

/// Makes room for more replicas, as if machines had been lost at even intervals. The last group of relays may be short, so it is spared.
fn with_even_gaps(room: &Room, placed: &[usize], replicas: usize) -> Vec<Option<usize>> {
    let (mut spaced, mut passed) = (Vec::with_capacity(replicas), 0);
    for machine in placed.chunk_by(|&a, &b| room.id(a).machine == room.id(b).machine) {
        spaced.extend(machine.iter().copied().map(Some));
        passed += machine.len();
        let is_due = spaced.len() + machine.len() / 2 < (passed * replicas).div_ceil(placed.len());
        if is_due && spaced.len() - passed + machine.len() <= replicas - placed.len() {
            spaced.extend(machine.iter().map(|_| None));
        }
    }
    spaced.resize(replicas, None);
    spaced
}

/// Leaves each replica where it was, if that is one of `tasks`. Those of a machine that has none go to the steadiest idle one like it,
/// and to one of the `hubs` only if there is no other.
fn respread(
    room: &Room,
    tasks: &[usize],
    (before, hubs): (&[TaskId], impl Iterator<Item = MachineId>),
    costs: &Costs,
) -> Vec<usize> {
    let keep = |&task: &TaskId| room.position(task).filter(|task| tasks.binary_search(task).is_ok());
    let used = BTreeSet::from_iter(before.iter().map(|task| task.machine));
    let mut idle =
        Vec::from_iter(tasks.iter().map(|&it| room.id(it).machine).filter(|it| !used.contains(it)));
    idle.dedup();
    let hubs = BTreeSet::from_iter(hubs);
    idle.sort_by_key(|&machine| (hubs.contains(&machine), costs.unsteadiness(machine).to_bits()));
    let place = |replicas: &[TaskId]| {
        let on = |machine| replicas.iter().map(move |&task| keep(&TaskId { machine, ..task }));
        let is_lost = replicas.iter().all(|task| keep(task).is_none());
        let is_like =
            |&machine: &MachineId| on(machine).all(|task| task.is_some_and(|it| room.busy[it] == 0.0));
        let heir = is_lost.then(|| idle.iter().position(is_like)).flatten();
        Vec::from_iter(on(heir.map_or(replicas[0].machine, |at| idle.remove(at))))
    };
    fill_gaps(room, tasks, before.chunk_by(|a, b| a.machine == b.machine).flat_map(place).collect())
}

/// Finds tasks for the replicas that have none. They go to idle tasks in order, so that a spare machine takes over a whole subtree.
/// Failing that they go to several machines, since a step waits for its busiest. They go in blocks, because each block sends a
/// partial sum of its own. And they go to the machines that are nearest in the tree of sums, which have the same relays.
fn fill_gaps(room: &Room, tasks: &[usize], kept: Vec<Option<usize>>) -> Vec<usize> {
    let mut counts = vec![0u32; room.busy.len()];
    kept.iter().flatten().for_each(|&task| counts[task] += 1);
    let most_on_a_machine =
        tasks.chunk_by(|&a, &b| room.id(a).machine == room.id(b).machine).map(<[_]>::len).max().unwrap_or(0);
    let block = most_on_a_machine.div_ceil(MOST_BLOCKS_A_MACHINE).next_power_of_two();
    let hosts =
        kept.iter().enumerate().filter_map(|(replica, &task)| Some((room.id(task?).machine, replica)));
    let positions = FxHashMap::from_iter(hosts);
    let mut ranks: FxHashMap<MachineId, usize> = FxHashMap::default();
    let entry = |&task: &usize| {
        let rank = ranks.entry(room.id(task).machine).or_default();
        *rank += 1;
        let turn = if counts[task] == 0 { 0 } else { rank.div_ceil(block) };
        let position = positions.get(&room.id(task).machine).filter(|_| counts[task] > 0);
        ((counts[task], room.busy[task].to_bits(), turn), position.copied().unwrap_or(usize::MAX), task)
    };
    let mut by_load: BTreeSet<_> = tasks.iter().map(entry).collect();
    let mut nearest = |replica: usize| {
        let (load @ (count, busy, turn), ..) = *by_load.first().expect("there is a task");
        let here = (load, replica, 0);
        let beside = by_load.range(..here).next_back().into_iter().chain(by_load.range(here..).next());
        let (_, position, task) = *beside
            .filter(|it| it.0 == load)
            .min_by_key(|it| it.1 ^ replica)
            .expect("the first is on one side");
        by_load.remove(&(load, position, task));
        by_load.insert(((count + 1, busy, turn), position, task));
        task
    };
    kept.iter().enumerate().map(|(replica, task)| task.unwrap_or_else(|| nearest(replica))).collect()
}
