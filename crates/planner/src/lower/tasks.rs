//! Shares a machine's routing and summing among its tasks, when that would be too much for its agent's one thread.
//!
//! An exchange then has these levels, and its agents only pass tensors on by their addresses:
//!
//! 1. Each task routes its own ids, toward each task that holds shards.
//! 2. If that task is on another machine, one of the source machine's tasks merges the machine's ids for it.
//! 3. The task that holds the shards merges what comes from all sources.
//!
//! A large dense sum is cut into stripes of rows, and each task sums one stripe of all the machine's terms. Tasks that hold
//! variables are preferred, since they can sum one layer while the replicas work on the next. Every sum follows the
//! same tree over the replicas as it does in an agent, so no bit changes.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_program::{Action, MachineId, Place, TaskId};

use super::exchange::{Builder, DISTINCT_SHARE, Exchange, Lane, count};
use super::relays::MOST_PEERS;
use super::{Holders, Lowering};
use crate::Costs;
use crate::fan::local_subtrees;
use crate::net::{Dispatch, WireId, Wires, stripes_of};

/// Tasks take the work only if they should do it this many times as quickly as the agent, since they use more processor time.
const LEAST_SPEEDUP: f64 = 2.0;
/// What it costs an agent to take one tensor of a message and pass it on, in instructions.
const INSTRUCTIONS_PER_TENSOR: f64 = 2.0;

impl Builder<'_, '_> {
    /// Whether the exchange of these ids, which are wanted on these tasks, should run on tasks.
    pub fn suits_tasks(&self, sources: &[Lane], tasks: &[TaskId]) -> bool {
        let (costs, holders) = (self.lowering.flow.costs, Vec::from_iter(self.holders().into_keys()));
        let mut machines = Vec::from_iter(tasks.iter().chain(&holders).map(|task| task.machine));
        machines.sort_unstable();
        machines.dedup();
        let seconds = costs.exchange(count(sources), self.row_bytes);
        let ends = [(tasks, seconds, holders.len()), (&holders, seconds * DISTINCT_SHARE, tasks.len())];
        let (mut in_agents, mut in_tasks) = (0.0, 0.0);
        for (end, seconds, other_end) in ends {
            let crowd = Crowd::fullest(end);
            let seconds = seconds * crowd.share;
            in_agents += seconds;
            in_tasks += crowd.seconds(seconds, 3 * other_end, machines.len(), costs);
        }
        machines.len() <= MOST_PEERS && LEAST_SPEEDUP * in_tasks < in_agents
    }

    /// Builds the whole exchange on tasks.
    pub fn route_on_tasks(mut self, sources: &[Lane], tasks: &[TaskId]) -> Exchange {
        let (holders, shards): (Vec<TaskId>, Vec<Vec<u32>>) = self.holders().into_iter().unzip();
        let mut arrived = vec![Vec::new(); holders.len()];
        // Between machines, that would cost more frames.
        if tasks.iter().chain(&holders).all(|task| task.machine == tasks[0].machine) {
            self.dispatch = Dispatch::Apart;
        }
        let machines: Vec<MachineId> = tasks.iter().map(|task| task.machine).collect();
        let on_tasks = local_subtrees(tasks);
        for subtree in local_subtrees(&machines) {
            let members: Vec<_> = on_tasks.iter().filter(|own| subtree.contains(&own.start)).collect();
            let routed: Vec<Vec<Lane>> = (members.iter())
                .map(|&own| self.route(&sources[own.clone()], Place::Task(tasks[own.start]), &shards))
                .collect();
            for (target, holder) in holders.iter().enumerate() {
                let mut lanes: Vec<Lane> = routed.iter().map(|lanes| lanes[target]).collect();
                if lanes.len() > 1 && holder.machine != machines[subtree.start] {
                    let merger = tasks[members[target % members.len()].start];
                    lanes = self.route(&lanes, Place::Task(merger), &shards[target..=target]);
                }
                arrived[target].extend(lanes);
            }
        }
        for ((holder, shards), lanes) in holders.into_iter().zip(shards).zip(arrived) {
            self.hand_to_shards(&lanes, Place::Task(holder), &shards);
        }
        self.finish()
    }

    /// The shards of each task that holds any.
    fn holders(&self) -> BTreeMap<TaskId, Vec<u32>> {
        let mut holders: BTreeMap<TaskId, Vec<u32>> = BTreeMap::new();
        let homes = self.lowering.homes_named(self.variable);
        for (&home, shard) in homes.iter().zip(self.lowering.shards_named(self.variable)) {
            holders.entry(home).or_default().push(shard);
        }
        holders
    }
}

impl Lowering<'_> {
    /// Sums the terms of one aligned subtree of replicas on the tasks of their machine. It gives `None` if the
    /// agent had better do that.
    pub(super) fn sum_on_tasks(&mut self, terms: &[WireId], first_replica: u32) -> Option<WireId> {
        let (costs, spread, size) = (self.flow.costs, self.spread(), self.net.wire(terms[0]).size);
        let mut tasks = spread[first_replica as usize..][..terms.len()].to_vec();
        tasks.sort_unstable();
        tasks.dedup();
        let bytes = self.net.bytes(terms.iter().copied());
        let in_agent = costs.touch(bytes) + costs.handover(bytes);
        let machines = spread.chunk_by(|a, b| a.machine == b.machine).count();
        let seconds = |stripes: usize| {
            Crowd { tasks: stripes, share: 1.0 }.seconds(in_agent, terms.len(), machines, costs)
        };
        let stripes = (2..=tasks.len().min(size.rows)).min_by(|&a, &b| seconds(a).total_cmp(&seconds(b)))?;
        if LEAST_SPEEDUP * (seconds(stripes) + costs.touch(size.bytes)) >= in_agent {
            return None;
        }
        tasks.truncate(stripes);
        let machine = tasks[0].machine;
        let user =
            self.flow.readers(self.node).iter().find_map(|reader| self.placement.tasks[reader.index()]);
        let user = user.filter(|task| task.machine == machine && terms.len() == spread.len());
        let wanted = stripes.min(self.load.parts_beside_replicas(costs.touch(bytes)));
        let helper = user.filter(|_| self.holders == Holders::Help);
        let tasks = helper.and_then(|user| self.holders_beside(user, wanted)).unwrap_or(tasks);
        let action = Action::TreeSum { leaves: (first_replica..).take(terms.len()).collect() };
        if let [only] = tasks[..] {
            return Some(self.emit_pass(action, Place::Task(only), terms.into(), &[size], 0)[0]);
        }
        let divide = |&term: &WireId| {
            let (action, sizes) = stripes_of(size, tasks.len());
            self.emit(action, self.net.wire(term).place, [term], sizes)
        };
        let divided: Vec<Wires> = terms.iter().map(divide).collect();
        let sum = |(stripe, &task): (usize, &TaskId)| {
            let inputs: Wires = divided.iter().map(|stripes| stripes[stripe]).collect();
            let size = self.net.wire(inputs[0]).size;
            self.emit_pass(action.clone(), Place::Task(task), inputs, &[size], 0)[0]
        };
        let sums = tasks.iter().enumerate().map(sum).collect();
        Some(
            self.emit_pass(Action::Concat, user.map_or(Place::Agent(machine), Place::Task), sums, &[size], 0)
                [0],
        )
    }

    /// `user` and other tasks of its machine that hold variables and have none of the current node's replicas, if there are so many.
    fn holders_beside(&self, user: TaskId, count: usize) -> Option<Vec<TaskId>> {
        let (spread, homes) = (self.spread(), self.placement.homes.iter().flatten().copied());
        let mut holders = BTreeSet::from_iter(homes.filter(|task| task.machine == user.machine));
        holders.retain(|task| !spread.contains(task));
        (holders.contains(&user) && holders.len() >= count)
            .then(|| holders.range(user..).chain(&holders).take(count).copied().collect())
    }
}

/// The tasks that one machine has among some pieces of work.
struct Crowd {
    tasks: usize,
    /// Their share of the pieces.
    share: f64,
}

impl Crowd {
    /// That of the machine with the most pieces, given the task of each.
    fn fullest(pieces: &[TaskId]) -> Self {
        let mut pieces = pieces.to_vec();
        pieces.sort_unstable();
        let machines = pieces.chunk_by(|a, b| a.machine == b.machine);
        let fullest = machines.max_by_key(|pieces| pieces.len()).expect("there are pieces");
        Self {
            tasks: fullest.chunk_by(|a, b| a == b).count(),
            share: fullest.len() as f64 / pieces.len() as f64,
        }
    }

    /// The time that these tasks take to share some seconds of work, if each has so many tensors passed on by their agent
    /// and the work involves so many machines.
    fn seconds(&self, work_seconds: f64, tensors: usize, machines: usize, costs: &Costs) -> f64 {
        let shared = costs.shared_cores.map(|cores| f64::from(cores) / machines as f64);
        let cores = shared.or(costs.machine_cores.map(f64::from)).unwrap_or(f64::INFINITY);
        let passing = (self.tasks * tensors) as f64 * INSTRUCTIONS_PER_TENSOR * costs.instruction_seconds;
        work_seconds / cores.clamp(1.0, self.tasks as f64) + passing + 2.0 * costs.local_hop()
    }
}
