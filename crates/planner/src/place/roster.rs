//! Which machines a step uses, by their measured lateness and speed.
//!
//! A step waits for the latest of all its machines, and each sends a whole gradient of every dense variable. So it does without a machine
//! that is late if that pays, and light replicas may be quicker on only the steadier ones. `shares` then divides the replicas among them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Op, Pure, TaskKind};
use stepwise_program::{Choices, Cover, Homes, MachineId, OwnersOn, Precedent, TaskId};
use stepwise_trace::lag::CRAWLING_LAG;

use super::shares::{self, Crew, Tower};
use super::{Placement, shard_bytes};
use crate::flow::Flow;
use crate::{Cluster, Costs, Task, quantile};

/// Replicas on no more machines than this stay on all of them, unless one is late.
const MOST_MACHINES_UNPACKED: usize = 12;
/// On one host, replicas may go on fewer machines if their work and their wait for the latest would fall to this share.
const WORTH_FEWER_MACHINES: f64 = 0.95;
/// Between hosts those may grow to this share, since fewer machines also have less to exchange.
const BORNE_BY_FEWER_HOSTS: f64 = 1.5;
/// With pairs, replicas take at most this share of the machines. It is over a half, or the loss of one machine could halve their number.
/// The steadiest then have no second machine.
const MOST_SHARE_FOR_PAIRS: f64 = 0.57;
/// For owners on machines of their own, one in this many is set aside, unless their number is given.
const MACHINES_FOR_AN_IDLE_OWNER: usize = 4;
/// A product that takes this long borrows its machine's idle cores.
const LEAST_DIVISIBLE_SECONDS: f64 = 1e-3;
/// A machine that has replicas already counts as this much less late than it is, so that noise moves none.
pub(super) const FOR_AN_INCUMBENT: f64 = 0.5;
/// With fewer parameter machines than this, all are given shards unless their hosts stall them far more than the rest.
const FEWEST_HOLDERS_TO_CHOOSE_AMONG: usize = 32;
/// That means this many times the median's lateness. Such a machine takes three times as long over its work.
const STALLED_FACTOR: f64 = 4.0;
/// It must also be this many seconds late.
const STALLED_LATENESS: f64 = 1e-3;
/// One in this many may then be given none.
const HOLDERS_FOR_EACH_STALLED: usize = 5;
/// One parameter machine in this many may be given no shards because its host stalls it. Of 50 real ones, the same 11 held up
/// most of the slowest steps for minutes.
const HOLDERS_FOR_EACH_SHUNNED: usize = 3;
/// So may up to half of them, if that leaves this many.
const AMPLE_HOLDERS: usize = 64;
/// A parameter machine may be given no new variable's shards if its lateness is over this many seconds.
const SHUNNED_LATENESS: f64 = 0.3e-3;

/// The late machines that a step should do without. Only those that compute cost it anything to leave.
pub(super) fn machines_to_leave(cluster: &Cluster, costs: &Costs) -> BTreeSet<MachineId> {
    let computing = machines_of(cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Compute));
    let late = machines_of(cluster.tasks.iter()).into_iter().filter(|&it| costs.measure(it).is_late());
    let (mut late, mut left): (Vec<_>, Vec<_>) = late.partition(|it| computing.binary_search(it).is_ok());
    late.sort_by_key(|&machine| Reverse(costs.measure(machine).lateness.to_bits()));
    let lags = Vec::from_iter(late.iter().map(|&machine| costs.measure(machine).lateness));
    left.extend(&late[..worth_leaving(&lags, computing.len(), costs.usual_seconds)]);
    left.into_iter().collect()
}

/// For how many of these lags, the longest first, it pays to leave out a machine. The step takes so many `seconds` on all of them.
fn worth_leaving(lags: &[f64], machines: usize, seconds: f64) -> usize {
    // The lag of one that hardly runs, or keeps failing, says only how long it stops for, and not how often.
    let least = lags.iter().take_while(|&&lag| lag >= CRAWLING_LAG.as_secs_f64()).count();
    let time =
        |left: usize| lags.get(left).unwrap_or(&0.0) + seconds * machines as f64 / (machines - left) as f64;
    (least..=lags.len()).min_by(|&one, &other| time(one).total_cmp(&time(other))).unwrap_or(least)
}

impl Placement {
    /// Gives each slow machine only its share of the replicas.
    pub fn with_shares(self, flow: &Flow, cluster: &Cluster) -> Self {
        self.respread(flow, |_, spread, tower| shares::deal(spread, tower, cluster, flow.costs))
    }

    /// Itself, and then the same with ever higher powers of two replicas on each machine, for as long as one of those might be the quickest.
    ///
    /// So whatever a smaller cluster would try, a larger one tries too.
    pub fn and_narrower(self, flow: &Flow, cluster: &Cluster) -> Vec<Self> {
        let margin = if flow.costs.has_late_machines() { BORNE_BY_FEWER_HOSTS } else { WORTH_FEWER_MACHINES };
        let pack = |_, spread: &[TaskId], tower: Tower| {
            pack_tighter(spread, tower, (&[], &self.set_aside), cluster, flow.costs)
        };
        let seconds = |placement: &Self| placement.work(flow) + placement.stalls(flow);
        let (mut least, mut even, mut all) = (seconds(&self), self.clone(), vec![self.clone()]);
        loop {
            let (wider, tighter) = (even.machines(), even.respread(flow, pack));
            let packed = tighter.clone().with_shares(flow, cluster);
            if tighter.machines() == wider || seconds(&packed) >= margin * least {
                return all;
            }
            (least, even) = (least.min(seconds(&packed)), tighter);
            all.push(packed);
        }
    }

    /// Those that have replicas.
    pub fn machines(&self) -> BTreeSet<MachineId> {
        self.distinct_spreads().flatten().map(|task| task.machine).collect()
    }

    /// Packs the replicas so that they and their pairs take no more than so many machines, or than there are.
    pub fn within(
        mut self,
        machines: Option<u32>,
        Choices { cover, owners, owners_on, .. }: Choices,
        precedent: Option<&Precedent>,
        flow: &Flow,
        cluster: &Cluster,
    ) -> Self {
        let (asked, mut others) =
            (machines.map_or(usize::MAX, |it| it as usize), computing_machines(cluster));
        if owners_on == OwnersOn::Idle {
            let busy = precedent.iter().flat_map(|it| &it.spreads).flat_map(|(_, spread)| spread);
            let busy = BTreeSet::from_iter(busy.map(|task| task.machine));
            let unsteadiness = |machine| match busy.contains(&machine) {
                true => flow.costs.unsteadiness(machine),
                false => self.incumbents.unsteadiness_of_idle(machine, flow.costs),
            };
            others.sort_by_key(|&machine| unsteadiness(machine).to_bits());
            let count = owners.map_or(others.len() / MACHINES_FOR_AN_IDLE_OWNER, |it| it as usize);
            self.set_aside = others.drain(..count.min(others.len() / 2)).collect();
        }
        let most = match (cover, owners_on) {
            (Cover::Pairs, _) => (asked / 2).min((others.len() as f64 * MOST_SHARE_FOR_PAIRS) as usize),
            (_, OwnersOn::Idle) => asked.min(others.len()),
            _ => asked,
        };
        let set_aside = self.set_aside.clone();
        self.respread(flow, |first, spread, tower| {
            let before = precedent.and_then(|it| it.spread_of(&[first])).unwrap_or_default();
            let each = spread.len().div_ceil(most.max(1)).next_power_of_two();
            let crews = Crew::all_in(spread, tower, cluster, flow.costs);
            (crews.len() > most).then(|| pack(crews, (spread.len(), each), (before, &set_aside), flow.costs))
        })
    }

    /// The task of each replica, once for all the nodes that share them.
    pub fn distinct_spreads(&self) -> impl Iterator<Item = &[TaskId]> {
        let mut seen = BTreeSet::new();
        self.spreads.iter().flatten().filter(move |it| seen.insert(it.as_ptr())).map(|it| &it[..])
    }

    /// The compute machines that have no replica and no shard, and are not late. The steadiest come first.
    pub fn idle_machines(&self, cluster: &Cluster, costs: &Costs) -> Vec<MachineId> {
        let used = self.distinct_spreads().flatten().chain(self.homes.iter().flatten());
        let used = BTreeSet::from_iter(used.map(|task| task.machine));
        let mut idle = computing_machines(cluster);
        idle.retain(|&machine| !used.contains(&machine) && !costs.measure(machine).is_late());
        idle.sort_by_key(|&machine| self.incumbents.unsteadiness_of_idle(machine, costs).to_bits());
        idle
    }

    /// Packs the replicas on about as many machines as a precedent had, and leaves as many as it can where they were.
    pub(super) fn packed_like(self, precedent: &Precedent, flow: &Flow, cluster: &Cluster) -> Self {
        let set_aside = self.set_aside.clone();
        self.respread(flow, |first, spread, tower| {
            let before = precedent.spread_of(&[first]).filter(|before| before.len() == spread.len())?;
            let pack =
                |spread: &[TaskId]| pack_tighter(spread, tower, (before, &set_aside), cluster, flow.costs);
            let distance = |spread: &Vec<TaskId>| {
                (count_machines(spread) as f64 / count_machines(before) as f64).ln().abs().to_bits()
            };
            std::iter::successors(Some(spread.to_vec()), |spread| pack(spread)).min_by_key(distance)
        })
    }

    /// Changes each spread, given the first node that has it, unless `change` gives `None`.
    fn respread(
        mut self,
        flow: &Flow,
        change: impl Fn(NodeId, &[TaskId], Tower) -> Option<Vec<TaskId>>,
    ) -> Self {
        let changed = self.towers(flow).into_iter().filter_map(|(first, spread, tower)| {
            Some((Arc::as_ptr(spread), Arc::from(change(first, spread, tower)?)))
        });
        let changed: FxHashMap<_, Arc<[TaskId]>> = changed.collect();
        for spread in self.spreads.iter_mut().flatten() {
            *spread = changed.get(&Arc::as_ptr(spread)).unwrap_or(spread).clone();
        }
        self
    }

    /// Each spread, with the first node that has it and what one of its replicas takes.
    fn towers(&self, flow: &Flow) -> Vec<(NodeId, &Arc<[TaskId]>, Tower)> {
        let (mut towers, mut positions) = (Vec::new(), FxHashMap::default());
        for (id, node) in flow.nodes() {
            let Some(spread) = &self.spreads[id.index()] else { continue };
            let position = *positions.entry(Arc::as_ptr(spread)).or_insert(towers.len());
            if position == towers.len() {
                towers.push((id, spread, Tower::default()));
            }
            let tower: &mut Tower = &mut towers[position].2;
            tower.seconds += flow.seconds(id) + flow.costs.instruction_seconds;
            if matches!(node.op, Op::Pure(Pure::Matmul(_)))
                && flow.seconds(id) >= LEAST_DIVISIBLE_SECONDS * flow.costs.compute_scale
            {
                tower.divisible_seconds += flow.seconds(id);
            }
            if matches!(node.op, Op::ReplicaSum) {
                tower.summed_bytes += flow.bytes(id.into()) as f64;
            }
        }
        towers
    }

    /// The seconds that the replicas take on an average machine.
    pub fn work(&self, flow: &Flow) -> f64 {
        let work = |(_, spread, tower): (NodeId, &Arc<[TaskId]>, Tower)| {
            let cores =
                flow.costs.machine_cores.map_or(usize::MAX, |cores| cores as usize * count_machines(spread));
            let cores = flow.costs.shared_cores.map_or(cores, |cores| cores as usize);
            let tasks = BTreeSet::from_iter(spread.iter()).len();
            tower.seconds * spread.len() as f64 / cores.min(tasks) as f64
        };
        self.towers(flow).into_iter().map(work).sum()
    }

    /// The seconds that a step loses to the latest of their machines.
    fn stalls(&self, flow: &Flow) -> f64 {
        let machines = self.machines().into_iter().map(|machine| (machine, 1.0));
        flow.costs.lateness(&machines.collect()) / f64::from(flow.overlap)
    }
}

/// Raises the replicas on each of a spread's machines to the next power of two, if it has many.
fn pack_tighter(
    spread: &[TaskId],
    tower: Tower,
    seating: (&[TaskId], &BTreeSet<MachineId>),
    cluster: &Cluster,
    costs: &Costs,
) -> Option<Vec<TaskId>> {
    let crews = Crew::all_in(spread, tower, cluster, costs);
    let each = spread.len().div_ceil(crews.len().max(2) - 1).next_power_of_two();
    (crews.len() > MOST_MACHINES_UNPACKED).then(|| pack(crews, (spread.len(), each), seating, costs))
}

/// The machines that would finish soonest get so many replicas `each`: those that they had `before`, or else the best come last, as
/// owners do.
fn pack(
    mut crews: Vec<Crew>,
    (replicas, each): (usize, usize),
    (before, set_aside): (&[TaskId], &BTreeSet<MachineId>),
    costs: &Costs,
) -> Vec<TaskId> {
    let incumbents = BTreeSet::from_iter(before.iter().map(|task| task.machine));
    crews.sort_by_cached_key(|crew| {
        let weight = if incumbents.contains(&crew.machine()) { FOR_AN_INCUMBENT } else { 1.0 };
        let seconds = crew.seconds_for(each) + weight * costs.unsteadiness(crew.machine());
        (set_aside.contains(&crew.machine()), seconds.to_bits())
    });
    crews.truncate(replicas.div_ceil(each));
    let mut incumbent = |seat: usize| {
        let machine = before.get(seat * each)?.machine;
        crews.iter().position(|crew| crew.machine() == machine).map(|at| crews.remove(at))
    };
    let seats = Vec::from_iter((0..replicas.div_ceil(each)).map(&mut incumbent));
    let seated = seats.into_iter().map(|seat| seat.or_else(|| crews.pop()).expect("there are enough"));
    seated.flat_map(|crew| crew.tasks_for(each)).take(replicas).collect()
}

fn computing_machines(cluster: &Cluster) -> Vec<MachineId> {
    machines_of(cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Compute && !task.spare))
}

fn count_machines(spread: &[TaskId]) -> usize {
    BTreeSet::from_iter(spread.iter().map(|task| task.machine)).len()
}

/// The parameter machines that a step's new variables should do without. Among many, a few stall far more than the rest, and the
/// others lose less by taking their shards than by waiting for them. There are none unless the rest have memory to spare.
pub(crate) fn shunned_holders(
    flow: &Flow,
    cluster: &Cluster,
    homes: &[Option<Homes>],
) -> BTreeSet<MachineId> {
    let new = flow.graph.variables().iter().zip(homes).filter(|(_, homes)| homes.is_none());
    let bytes: f64 = new.map(|(it, _)| shard_bytes(&[it], 0) as f64 * f64::from(it.shards)).sum();
    let free_bytes: f64 = holders(cluster).map(|task| task.free_bytes() as f64).sum();
    let (machines, costs) = (machines_of(holders(cluster)), flow.costs);
    let count = machines.len();
    // A step with long replicas can bear the stalls, and may need every link.
    let replicated = flow.nodes().filter(|(_, node)| node.replicas.is_some());
    let borne: f64 = replicated.map(|(id, _)| flow.seconds(id)).sum();
    if 4.0 * bytes > free_bytes {
        BTreeSet::new()
    } else if count < FEWEST_HOLDERS_TO_CHOOSE_AMONG {
        let least = stalled_lateness(&machines, costs).max(borne);
        latest(machines, costs, least, count / HOLDERS_FOR_EACH_STALLED)
    } else {
        let most = count.saturating_sub(AMPLE_HOLDERS).clamp(count / HOLDERS_FOR_EACH_SHUNNED, count / 2);
        latest(machines, costs, SHUNNED_LATENESS.max(borne), most)
    }
}

/// The machines that shards should not be moved to for the sake of evenness. They are more than new variables do without, so that
/// a small change in one's stalls moves nothing.
pub fn unsteady_holders(cluster: &Cluster, costs: &Costs) -> BTreeSet<MachineId> {
    let machines = machines_of(holders(cluster));
    let (least, most) = match machines.len() {
        count @ FEWEST_HOLDERS_TO_CHOOSE_AMONG.. => (SHUNNED_LATENESS, count * 2 / 3),
        count => (stalled_lateness(&machines, costs), count / HOLDERS_FOR_EACH_STALLED * 2),
    };
    latest(machines, costs, least / 2.0, most)
}

fn stalled_lateness(machines: &[MachineId], costs: &Costs) -> f64 {
    let median = quantile(machines.iter().map(|&machine| costs.measure(machine).lateness).collect(), 0.5);
    STALLED_LATENESS.max(STALLED_FACTOR * median.unwrap_or(0.0))
}

fn latest(mut machines: Vec<MachineId>, costs: &Costs, least: f64, most: usize) -> BTreeSet<MachineId> {
    machines.retain(|&machine| costs.measure(machine).lateness > least);
    machines.sort_by_key(|&machine| Reverse(costs.measure(machine).lateness.to_bits()));
    machines.into_iter().take(most).collect()
}

fn holders(cluster: &Cluster) -> impl Iterator<Item = &Task> {
    cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Parameter && !task.spare)
}

fn machines_of<'a>(tasks: impl Iterator<Item = &'a Task>) -> Vec<MachineId> {
    let mut machines = Vec::from_iter(tasks.map(|task| task.id.machine));
    machines.dedup();
    machines
}

#[cfg(test)]
mod tests {
    use stepwise_program::TaskSpec;

    use super::*;
    use crate::Measure;

    /// The machines that a step of so many seconds does without, among so many with these lags.
    fn left(machines: u32, usual_seconds: f64, lag_ms: impl Fn(u32) -> u32) -> Vec<u32> {
        let spec = TaskSpec {
            name: String::new(),
            kind: TaskKind::Compute,
            speed: 1.0,
            memory_bytes: 1,
            disk_bytes: 0,
        };
        let task = |machine| Task {
            id: TaskId { machine: MachineId(machine), index: 0 },
            spec: spec.clone(),
            used_bytes: 0,
            load: 0.0,
            spare: false,
        };
        let measure = |machine| Measure { lateness: f64::from(lag_ms(machine)) / 1e3, speed: 1.0 };
        let costs =
            Costs { usual_seconds, measures: (0..machines).map(measure).collect(), ..Costs::default() };
        let cluster = Cluster { tasks: (0..machines).map(task).collect(), ..Cluster::default() };
        machines_to_leave(&cluster, &costs).into_iter().map(|machine| machine.0).collect()
    }

    #[test]
    fn as_many_are_left_out_as_pays() {
        let lag_ms = |machine: u32| [20, 100, 20, 400].get(machine as usize).map_or(0, |&it| it);
        let left = [0.01, 0.5, 60.0].map(|seconds| left(12, seconds, lag_ms));
        assert_eq!(left, [&[0, 1, 2, 3][..], &[1, 3], &[3]]);
    }

    #[test]
    fn mild_noise_on_many_machines_costs_a_long_step_none_of_them() {
        let noise = |machine: u32| if machine % 29 < 4 { 40 + machine % 20 } else { 0 };
        assert_eq!(left(200, 1.0, noise), [0; 0]);
        assert_eq!(left(200, 1.0, |machine| if machine == 77 { 300 } else { noise(machine) }), [77]);
    }
}
