//! Homes for tables by the work and the traffic that they bring, for as long as memory is plentiful.

use std::collections::BTreeMap;

use stepwise_graph::{Op, VariableRef};
use stepwise_program::{Homes, MachineId, TaskId};

use super::{Room, row_bytes};
use crate::flow::Flow;

/// A task that would be fuller than this gets shards by their bytes alone, and the leader would level them.
const MOST_FULLNESS: f64 = 0.5;
/// A table's shards share a machine, which can then sum its bags, if the bags' rows are this many times the bytes of their sums.
const LEAST_POOLING: u64 = 3;

/// The guess for how often a step names each row that it touches, when tables are weighed against each other.
const IDS_A_ROW: u64 = 3;
/// Reading and updating a row takes about so many times as long as exchanging it.
const UPDATE_PASSES: f64 = 3.0;

/// What the replicas' lookups ask of one table in a step.
#[derive(Clone, Copy, Default)]
struct Demand {
    seconds: f64,
    row_bytes: u64,
    /// The same, once any bags are summed.
    pooled_bytes: u64,
}

pub(super) struct Tables {
    demands: Vec<Demand>,
    /// For each variable that replicas read whole, the time to sum their gradients.
    dense_seconds: Vec<f64>,
    /// The work that each task has been given so far.
    seconds: BTreeMap<TaskId, f64>,
    /// The same for each machine's traffic.
    bytes: BTreeMap<MachineId, u64>,
}

impl Tables {
    pub fn new(flow: &Flow) -> Self {
        let mut demands = vec![Demand::default(); flow.graph.variables().len()];
        let mut dense_seconds = vec![0.0; demands.len()];
        for (id, node) in flow.nodes() {
            if let Op::Read(variable) = node.op {
                let replicas = flow.readers(id).iter().find_map(|&reader| flow.node(reader).replicas);
                dense_seconds[variable.index()] +=
                    flow.costs.touch(flow.bytes(id.into())) * f64::from(replicas.unwrap_or(0));
            }
            let (Op::Lookup(variable), Some(replicas)) = (&node.op, node.replicas) else { continue };
            let (demand, pooled) =
                (&mut demands[variable.index()], flow.bags.of.get(&id).map_or(id.into(), |it| it.pooled));
            let add = |sum: &mut u64, value| {
                *sum = sum.saturating_add(flow.bytes(value).saturating_mul(replicas.into()))
            };
            let (declared, costs) = (flow.graph.variable(*variable), flow.costs);
            let (width, ids) =
                (row_bytes(declared), flow.elements(node.inputs[0]).saturating_mul(replicas.into()));
            let distinct = ids.min(declared.sharding().rows as u64) / IDS_A_ROW;
            demand.seconds += 3.0 * costs.pool(ids, width) + UPDATE_PASSES * costs.exchange(distinct, width);
            add(&mut demand.row_bytes, id.into());
            add(&mut demand.pooled_bytes, pooled);
        }
        // Less work than a few messages take is best packed together.
        if demands.iter().map(|it| it.seconds).sum::<f64>() < 4.0 * flow.costs.local_hop() {
            demands.fill(Demand::default());
        }
        Self { demands, dense_seconds, seconds: BTreeMap::new(), bytes: BTreeMap::new() }
    }

    fn demand(&self, family: &[VariableRef]) -> Option<Demand> {
        let demands = family.iter().map(|member| self.demands[member.index()]);
        demands.filter(|it| it.seconds > 0.0).max_by_key(|it| it.row_bytes)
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
                <= MOST_FULLNESS
        };
        let traffic = |task: usize| self.bytes.get(&room.id(task).machine).copied().unwrap_or(0);
        let least_busy = |tasks: &[usize]| {
            let mut tasks = Vec::from_iter(tasks.iter().copied().filter(has_room));
            let seconds = |task| self.seconds.get(&room.id(task)).map_or(0, |it| it.to_bits());
            tasks.sort_by_key(|&task| (traffic(task), seconds(task), room.fullness(task).to_bits()));
            tasks.get(..shards).map(<[_]>::to_vec)
        };
        // One machine's link then carries all of its sums. That must be no more than each would carry of all tables' rows.
        let machines = || tasks.chunk_by(|&a, &b| room.id(a).machine == room.id(b).machine);
        let each = self
            .demands
            .iter()
            .map(|it| it.row_bytes / machines().count() as u64)
            .fold(0, u64::saturating_add);
        let pools = demand.pooled_bytes <= demand.row_bytes.min(each) / LEAST_POOLING;
        let together = machines()
            .filter(|_| pools)
            .filter_map(least_busy)
            .min_by_key(|tasks| (traffic(tasks[0]), room.fullness(tasks[0]).to_bits()));
        let has_others = self.demands.iter().filter(|it| it.seconds > 0.0).count() > 1;
        let mut chosen = together.or_else(|| least_busy(tasks).filter(|_| has_others))?;
        chosen.sort_unstable();
        Some(chosen.into_iter().map(|task| room.id(task)).collect())
    }

    /// Counts a family against the tasks that hold it.
    pub fn note(&mut self, family: &[VariableRef], homes: &[TaskId]) {
        let dense = || Demand {
            seconds: family.iter().map(|member| self.dense_seconds[member.index()]).sum(),
            ..Demand::default()
        };
        let demand = self.demand(family).unwrap_or_else(dense);
        let is_together = homes.iter().all(|home| home.machine == homes[0].machine);
        for &home in homes {
            let bytes = self.bytes.entry(home.machine).or_default();
            *bytes = bytes.saturating_add(
                if is_together { demand.pooled_bytes } else { demand.row_bytes } / homes.len() as u64,
            );
            *self.seconds.entry(home).or_default() += demand.seconds / homes.len() as f64;
        }
    }
}
