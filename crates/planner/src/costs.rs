//! The constants of the cost model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::NodeId;
use stepwise_program::{MachineId, TaskId};
use stepwise_tensor::Shape;

use crate::{EarlierTasks, Measure};

/// The wait for the latest machine lies between the greatest of their latenesses and the sum. It is their norm of this order.
pub(crate) const LATENESS_NORM: f64 = 1.0 / 0.6;
/// Weights that take a link this long have a flat exchange if that fits, since it has the fewest bytes and hops. Forecasts cannot tell the
/// forms apart then, because they let nothing overtake on a link.
pub(crate) const BULKY_SECONDS: f64 = 0.05;
/// Every machine on a host of its own is taken to be this many seconds late, or less on a network of under a millisecond.
const LEAST_LATENESS: f64 = 0.15e-3;
/// So many bytes cost a virtual machine's link as much processor time as an empty frame does.
const LINK_FRAME_BYTES: f64 = 40e3;

/// What moving and running things costs. Operations estimate their own time.
#[derive(Clone, Debug, PartialEq)]
pub struct Costs {
    /// Measured time over estimated time, for operations.
    pub compute_scale: f64,
    /// The executor's own time for one instruction.
    pub instruction_seconds: f64,
    /// The time to find one row by its id, in an exchange.
    pub row_seconds: f64,
    /// How fast one process copies or adds tensors.
    pub memory_bytes_per_second: f64,
    /// How fast a task takes in a tensor that another process made, on top of its work on it: the bytes are not
    /// copied, but they are in another core's cache.
    pub handover_bytes_per_second: f64,
    /// The processor time that a message between a task and its agent takes at each end.
    pub message_seconds: f64,
    /// The delay of such a message, which is mostly waking its receiver.
    pub message_latency_seconds: f64,
    /// What waking any process takes on average beyond the usual, even while cores are free. Most wake-ups are prompt,
    /// and a few wait for a millisecond behind some other process.
    pub wake_jitter_seconds: f64,
    /// The processor time that an empty frame between two agents takes at each end.
    pub frame_seconds: f64,
    /// The time that an empty frame keeps the link busy at each end. Between virtual machines every packet passes
    /// through software that the agent's own processor time does not show.
    pub link_frame_seconds: f64,
    /// The delay between two agents.
    pub frame_latency_seconds: f64,
    /// How fast an agent sends to other machines, or receives from them.
    pub network_bytes_per_second: f64,
    /// The same, if its own processor time were the only limit.
    pub socket_bytes_per_second: f64,
    /// Owners that would hear from more replicas' or holders' machines than this are given a further level of relays.
    pub most_peers_of_owners: usize,
    /// How many steps a client keeps in flight.
    pub steps_in_flight: u32,
    /// Whether its steps mostly follow one another, with no other plan writing their variables in between.
    pub runs_in_succession: bool,
    /// The cores that all processes share, when one box poses as many machines.
    pub shared_cores: Option<u32>,
    /// Otherwise, the cores that each machine has for its agent and its tasks.
    pub machine_cores: Option<u32>,
    /// What has been measured of each machine, by its id.
    pub measures: Arc<[Measure]>,
    /// How long the step in question takes when no machine is late, or zero if that is not known.
    pub usual_seconds: f64,
    /// The tasks that a batch has shown to be too small. Plans avoid those too.
    pub cramped: BTreeSet<TaskId>,
    /// The share of each task's time that other plans want. Work there takes that much longer.
    pub contention: BTreeMap<TaskId, f64>,
    /// Whether time spent on planning counts for more than the last few percent of the step's own.
    pub is_hasty: bool,
    /// Where a thorough search put the operations of some other step. A hasty plan starts from that, if it has most of its own.
    pub earlier_tasks: Arc<EarlierTasks>,
    /// How the instructions of the step in question have compared with their estimates.
    pub timings: Arc<Timings>,
    /// The shapes that the step in question has been fed. If there are none, the lengths that it leaves open are guessed.
    pub feed_shapes: Vec<Shape>,
}

/// Measured time over estimated time, for each name of instruction: in each node, and under `None` in any other.
#[derive(Clone, Default, PartialEq)]
pub struct Timings {
    factors: BTreeMap<String, rustc_hash::FxHashMap<Option<NodeId>, f64>>,
    /// The processor time that goes with the instructions and shows in none of their usual times, as a share of those.
    pub(crate) overhead: f64,
}

impl Timings {
    pub(crate) fn is_empty(&self) -> bool {
        self.factors.is_empty()
    }

    pub(crate) fn factor(&self, name: &str, node: NodeId) -> f64 {
        let factor = self
            .factors
            .get(name)
            .and_then(|factors| factors.get(&Some(node)).or_else(|| factors.get(&None)));
        factor.copied().unwrap_or(1.0)
    }

    /// Moves halfway to a new measurement.
    pub(crate) fn note(&mut self, name: &str, node: Option<NodeId>, factor: f64) {
        let (factor, factors) = (factor.clamp(1e-3, 1e6), self.factors.entry(name.into()).or_default());
        factors.entry(node).and_modify(|known| *known = (*known * factor).sqrt()).or_insert(factor);
    }
}

impl std::fmt::Debug for Timings {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let overall =
            self.factors.iter().filter_map(|(name, factors)| Some((name, *factors.get(&None)? as f32)));
        f.debug_map().entries(overall).finish()
    }
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            compute_scale: 1.0,
            instruction_seconds: 0.3e-6,
            row_seconds: 15e-9,
            memory_bytes_per_second: 8e9,
            handover_bytes_per_second: 4e9,
            message_seconds: 10e-6,
            message_latency_seconds: 25e-6,
            wake_jitter_seconds: 60e-6,
            frame_seconds: 15e-6,
            link_frame_seconds: 0.0,
            frame_latency_seconds: 100e-6,
            network_bytes_per_second: 2e9,
            socket_bytes_per_second: 2e9,
            most_peers_of_owners: 128,
            steps_in_flight: 16,
            runs_in_succession: true,
            shared_cores: None,
            machine_cores: None,
            measures: Arc::default(),
            usual_seconds: 0.0,
            cramped: BTreeSet::new(),
            contention: BTreeMap::new(),
            is_hasty: false,
            earlier_tasks: Arc::default(),
            timings: Arc::default(),
            feed_shapes: Vec::new(),
        }
    }
}

impl Costs {
    /// The time to pass over some bytes in memory.
    pub(crate) fn touch(&self, bytes: u64) -> f64 {
        bytes as f64 / self.memory_bytes_per_second
    }

    /// The time to find some rows of a shard, which are seldom in any cache.
    pub(crate) fn find_in_shard(&self, rows: u64) -> f64 {
        4.0 * self.row_seconds * rows as f64
    }

    /// The time to route some ids, copy their rows back, and add their gradients.
    pub(crate) fn exchange(&self, ids: u64, row_bytes: u64) -> f64 {
        ids as f64 * (3.0 * self.row_seconds + 2.0 * self.touch(row_bytes))
    }

    /// The time to add some ids' rows to their bags, or their bags' gradients to their rows. Most of those are in a cache.
    pub(crate) fn pool(&self, ids: u64, row_bytes: u64) -> f64 {
        ids as f64 * (self.row_seconds + self.touch(row_bytes)) / 4.0
    }

    /// What a task loses by reading bytes that it did not make.
    pub(crate) fn handover(&self, bytes: u64) -> f64 {
        bytes as f64 / self.handover_bytes_per_second
    }

    /// An agent's time to send or to receive one frame.
    pub(crate) fn frame(&self, bytes: u64) -> f64 {
        self.frame_seconds + bytes as f64 / self.network_bytes_per_second
    }

    /// Whether links are slower than the agents at their ends.
    pub(crate) fn has_slower_wire(&self) -> bool {
        self.network_bytes_per_second < self.socket_bytes_per_second
    }

    /// The time that a transfer keeps a link busy. It pays this share of a frame's fixed cost, and pays for its bytes
    /// only if the link is slower than the agents.
    pub(crate) fn on_wire(&self, bytes: u64, share: f64) -> f64 {
        let for_bytes =
            if self.has_slower_wire() { bytes as f64 / self.network_bytes_per_second } else { 0.0 };
        share * self.link_frame_seconds + for_bytes
    }

    /// The processor time that a virtual machine's link takes for a transfer, at each end, outside the agent.
    pub(crate) fn link_work(&self, bytes: u64, share: f64) -> f64 {
        self.link_frame_seconds * (share + bytes as f64 / LINK_FRAME_BYTES)
    }

    /// How much longer work takes on a task than it would with no other plan there.
    pub(crate) fn stretch(&self, task: TaskId) -> f64 {
        1.0 + self.contention.get(&task).copied().unwrap_or(0.0)
    }

    /// What has been measured of a machine.
    pub fn measure(&self, machine: MachineId) -> Measure {
        self.measures.get(machine.index()).copied().unwrap_or_default()
    }

    /// Whether machines are on hosts of their own, each of which may stall while the others wait.
    pub(crate) fn has_late_machines(&self) -> bool {
        self.shared_cores.is_none() && self.machine_cores.is_some()
    }

    /// The seconds that a machine is expected to hold a step up. Owners and relays are those with the least.
    pub(crate) fn unsteadiness(&self, machine: MachineId) -> f64 {
        let least = LEAST_LATENESS * (self.frame_latency_seconds / 1e-3).min(1.0);
        self.measure(machine).lateness + if self.has_late_machines() { least } else { 0.0 }
    }

    /// What the chain loses to the latest of these machines, if none has a backup.
    pub(crate) fn lateness(&self, frames: &BTreeMap<MachineId, f64>) -> f64 {
        self.terms_of_lateness(frames).map(|(_, term)| term).sum::<f64>().powf(1.0 / LATENESS_NORM)
    }

    /// Each machine's term in that norm. One that has more than its share of the frames counts for more, and one alone for nothing.
    pub(crate) fn terms_of_lateness(
        &self,
        frames: &BTreeMap<MachineId, f64>,
    ) -> impl Iterator<Item = (MachineId, f64)> {
        let mean = frames.values().sum::<f64>() / frames.len() as f64;
        let weighted = move |(&machine, own): (_, &f64)| {
            (machine, self.unsteadiness(machine).powf(LATENESS_NORM) * (own / mean).max(1.0))
        };
        frames.iter().filter(|_| frames.len() > 1).map(weighted)
    }

    /// From end to end, between a task and its agent. The bytes stay where they are, in shared memory.
    pub(crate) fn local_hop(&self) -> f64 {
        2.0 * self.message_seconds + self.message_latency_seconds + self.wake_jitter_seconds
    }

    /// From end to end, between two agents.
    pub(crate) fn remote_hop(&self, bytes: u64) -> f64 {
        2.0 * self.frame(bytes) + self.frame_latency_seconds + self.wake_jitter_seconds
    }
}
