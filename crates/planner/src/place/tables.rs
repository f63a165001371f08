//! Homes for tables by the work and the traffic that they bring, for as long as that crowds no task.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stepwise_graph::{NodeId, Op, TaskKind, VariableRef};
use stepwise_program::{Homes, MachineId, TaskId};

use super::Room;
use crate::flow::{Flow, Section, row_bytes};

/// A dense variable of more than this is placed as a table is, so that large ones do not all load one link.
const LARGE_DENSE_BYTES: u64 = 1 << 20;
/// A table's shards share a machine, which can then sum its bags, if the bags' rows are this many times the bytes of their sums.
const LEAST_POOLING: u64 = 3;

/// The guess for how often a step names each row that it touches, when tables are weighed against each other.
const IDS_A_ROW: u64 = 3;
/// Reading and updating a row takes about so many times as long as exchanging it.
const UPDATE_PASSES: f64 = 3.0;

/// The share of a task's memory above which its shards crowd it, if tasks are this full on average. The leader moves shards off such a task.
pub fn crowded_share(mean: f64) -> f64 {
    (1.25 * mean).min(mean.midpoint(1.0)).max(0.5)
}

/// What the replicas ask of one variable in a step.
#[derive(Clone, Default)]
struct Demand {
    seconds: f64,
    row_bytes: u64,
    /// The same, once any bags are summed.
    pooled_bytes: u64,
    /// What crosses between machines each way, if each of its sections is on one.
    crossing_bytes: u64,
    /// The ranges of shards that have bags of their own.
    sections: Vec<Range<usize>>,
}

pub(super) struct Tables {
    demands: Vec<Demand>,
    /// For each small variable that replicas read whole, the time to sum their gradients.
    dense_seconds: Vec<f64>,
    /// A task that would be fuller than this gets shards by their bytes alone.
    most_fullness: f64,
    /// The work that each task has been given so far.
    seconds: BTreeMap<TaskId, f64>,
    /// The same for each machine's traffic.
    bytes: BTreeMap<MachineId, u64>,
}

impl Tables {
    /// `new_bytes` is the size of the variables that have no homes yet.
    pub fn new(flow: &Flow, room: &Room, new_bytes: f64) -> Self {
        let of_kind =
            |kind| room.cluster.tasks.iter().filter(move |task| task.spec.kind == kind && !task.spare);
        let machines =
            BTreeSet::from_iter(of_kind(TaskKind::Compute).map(|task| task.id.machine)).len().max(1);
        let mut demands = vec![Demand::default(); flow.graph.variables().len()];
        let mut dense_seconds = vec![0.0; demands.len()];
        for (id, node) in flow.nodes() {
            match (&node.op, node.replicas) {
                (Op::Lookup(variable), Some(replicas)) => demands[variable.index()].add_lookup(
                    flow,
                    id,
                    replicas,
                    (replicas as usize).div_ceil(machines),
                ),
                (Op::Read(variable), _) => {
                    let replicas =
                        flow.readers(id).iter().find_map(|&reader| match flow.is_narrowing(reader) {
                            true => flow.readers(reader).iter().find_map(|&it| flow.node(it).replicas),
                            false => flow.node(reader).replicas,
                        });
                    let (bytes, demand) = (flow.bytes(id.into()), &mut demands[variable.index()]);
                    let seconds = flow.costs.touch(bytes) * f64::from(replicas.unwrap_or(0));
                    if bytes > LARGE_DENSE_BYTES && flow.graph.variable(*variable).shards == 1 {
                        (demand.seconds, demand.crossing_bytes) = (demand.seconds + seconds, bytes);
                    } else {
                        dense_seconds[variable.index()] += seconds;
                    }
                }
                _ => {}
            }
        }
        // Less work than a few messages take is best packed together.
        if demands.iter().map(|it| it.seconds).sum::<f64>() < 4.0 * flow.costs.local_hop() {
            demands.fill(Demand::default());
        }
        let used: f64 = of_kind(TaskKind::Parameter).map(|task| task.used_bytes as f64).sum();
        let memory: f64 = of_kind(TaskKind::Parameter).map(|task| task.spec.memory_bytes as f64).sum();
        let most_fullness = crowded_share(if memory > 0.0 { (used + new_bytes) / memory } else { 0.0 });
        Self { demands, dense_seconds, most_fullness, seconds: BTreeMap::new(), bytes: BTreeMap::new() }
    }

    fn demand(&self, family: &[VariableRef]) -> Option<&Demand> {
        let demands = family.iter().map(|member| &self.demands[member.index()]);
        demands.filter(|it| it.seconds > 0.0).max_by_key(|it| it.row_bytes)
    }

    /// What a family sends to other machines in a step, if it is placed as [`Self::suggest`] would have it.
    pub fn crossing_bytes(&self, family: &[VariableRef]) -> u64 {
        self.demand(family).map_or(0, |it| it.crossing_bytes)
    }

    /// One of these tasks for each of a family's shards of so many bytes, if it has a busy table and they have room to spare.
    pub fn suggest(
        &self,
        room: &Room,
        tasks: impl FnOnce() -> Option<Vec<usize>>,
        family: &[VariableRef],
        (shards, bytes): (usize, u64),
    ) -> Option<Homes> {
        let (demand, tasks) = (self.demand(family)?, &tasks()?[..]);
        let has_room = |&task: &usize| {
            room.fullness(task) + bytes as f64 / room.cluster.tasks[task].spec.memory_bytes as f64
                <= self.most_fullness
        };
        let traffic = |task: usize| self.bytes.get(&room.id(task).machine).copied().unwrap_or(0);
        let least_busy = |tasks: &[usize], count: usize| {
            let mut tasks = Vec::from_iter(tasks.iter().copied().filter(has_room));
            let seconds = |task| self.seconds.get(&room.id(task)).map_or(0, |it| it.to_bits());
            tasks.sort_by_key(|&task| (traffic(task), seconds(task), room.fullness(task).to_bits()));
            tasks.get_mut(..count).map(|chosen| {
                chosen.sort_unstable();
                chosen.to_vec()
            })
        };
        let mut machines = Vec::from_iter(tasks.chunk_by(|&a, &b| room.id(a).machine == room.id(b).machine));
        // One machine's link then carries all of its sums. That must be no more than each would carry of all tables' rows.
        let each =
            self.demands.iter().map(|it| it.row_bytes / machines.len() as u64).fold(0, u64::saturating_add);
        let pools = demand.pooled_bytes <= demand.row_bytes.min(each) / LEAST_POOLING;
        let on_one_machine = |section: Range<usize>| {
            let options = machines
                .iter()
                .enumerate()
                .filter_map(|(at, own)| Some((at, least_busy(own, section.len())?)));
            let (at, chosen) =
                options.min_by_key(|(_, tasks)| (traffic(tasks[0]), room.fullness(tasks[0]).to_bits()))?;
            machines.remove(at);
            Some(chosen)
        };
        let sections = demand.sections_of(shards);
        let together: Option<Vec<_>> = (pools || sections.len() > 1)
            .then(|| sections.into_iter().map(on_one_machine).collect())
            .flatten();
        let has_others = self.demands.iter().filter(|it| it.seconds > 0.0).count() > 1;
        let chosen =
            together.map(|it| it.concat()).or_else(|| least_busy(tasks, shards).filter(|_| has_others))?;
        Some(chosen.into_iter().map(|task| room.id(task)).collect())
    }

    /// Counts a family against the tasks that hold it.
    pub fn note(&mut self, family: &[VariableRef], homes: &[TaskId]) {
        let dense = || Demand {
            seconds: family.iter().map(|member| self.dense_seconds[member.index()]).sum(),
            ..Demand::default()
        };
        let demand = self.demand(family).cloned().unwrap_or_else(dense);
        let is_together =
            |section: Range<usize>| homes[section].windows(2).all(|pair| pair[0].machine == pair[1].machine);
        let is_together = demand.sections_of(homes.len()).into_iter().all(is_together);
        for &home in homes {
            let bytes = self.bytes.entry(home.machine).or_default();
            *bytes = bytes.saturating_add(
                if is_together { demand.crossing_bytes } else { demand.row_bytes } / homes.len() as u64,
            );
            *self.seconds.entry(home).or_default() += demand.seconds / homes.len() as f64;
        }
    }
}

impl Demand {
    fn add_lookup(&mut self, flow: &Flow, id: NodeId, replicas: u32, on_a_machine: usize) {
        let (node, costs) = (flow.node(id), flow.costs);
        let declared = flow.graph.variable(node.op.variable().expect("it is a lookup"));
        let (width, ids) =
            (row_bytes(declared), flow.elements(node.inputs[0]).saturating_mul(replicas.into()));
        let distinct = ids.min(declared.sharding().rows as u64) / IDS_A_ROW;
        self.seconds += 3.0 * costs.pool(ids, width) + UPDATE_PASSES * costs.exchange(distinct, width);
        let each_way = flow.crossing(id, 0, on_a_machine).map(|it| it.pooled.min(it.distinct) / 2);
        for (sum, bytes) in [
            (&mut self.row_bytes, flow.bytes(id.into())),
            (&mut self.pooled_bytes, flow.bytes(flow.bags.of.get(&id).map_or(id.into(), |it| it.pooled))),
            (&mut self.crossing_bytes, each_way.map_or(flow.bytes(id.into()), |it| it / on_a_machine as u64)),
        ] {
            *sum = sum.saturating_add(bytes.saturating_mul(replicas.into()));
        }
        if let Some(Section { own_shards: shards, .. }) = flow.bags.section(id, 0) {
            self.sections.push(shards.start as usize..shards.end as usize);
        }
    }

    /// Its sections if they have each of so many shards in turn, or else one range of them all.
    fn sections_of(&self, shards: usize) -> Vec<Range<usize>> {
        let mut sections = self.sections.clone();
        sections.retain(|section| !section.is_empty());
        sections.sort_by_key(|section| section.start);
        sections.dedup();
        let end = sections.iter().try_fold(0, |end, section| (section.start == end).then_some(section.end));
        if end == Some(shards) { sections } else { std::iter::once(0..shards).collect() }
    }
}
