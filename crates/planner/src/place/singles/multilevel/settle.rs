//! Moves each vertex to the task where it costs least: in transfers, and in waiting for others on that task.

use std::ops::Range;

use super::hypergraph::{Hypergraph, Vertex};
use super::timing::{Load, PHASES};
use crate::fan::ranges;
use crate::place::Rng;
use crate::place::singles::problem::Problem;

/// Stands for the task of a vertex that has none yet.
const UNSEATED: usize = usize::MAX;
/// How many machines a vertex looks at beside those of its neighbours.
const STRANGERS: usize = 2;
/// Annealing starts with noise of this share of what a vertex's nets cost.
const FIRST_NOISE: f32 = 0.5;

pub(super) struct Seating<'a> {
    problem: &'a Problem<'a>,
    /// For each vertex.
    pub tasks: Vec<usize>,
    /// Turns cubes of load into seconds. More work on a task that is busy for the whole period costs itself again.
    crowding_weight: f32,
    // For each task:
    loads: Vec<Load>,
    bytes: Vec<u64>,
    task_pulls: Pulls,
    // For each machine:
    members: Vec<Range<usize>>,
    machine_loads: Vec<Load>,
    machine_pulls: Pulls,
}

/// What the vertex in hand would save by being in each place.
struct Pulls {
    seconds: Vec<f32>,
    last_net: Vec<u32>,
    touched: Vec<usize>,
}

impl Pulls {
    fn new(places: usize) -> Self {
        Self { seconds: vec![0.0; places], last_net: vec![u32::MAX; places], touched: Vec::new() }
    }

    /// Counts each net once.
    fn add(&mut self, place: usize, net: u32, seconds: f32) {
        let last = std::mem::replace(&mut self.last_net[place], net);
        self.touched.extend((last == u32::MAX).then_some(place));
        self.seconds[place] += if last == net { 0.0 } else { seconds };
    }

    fn clear(&mut self) {
        self.touched
            .drain(..)
            .for_each(|place| (self.seconds[place], self.last_net[place]) = (0.0, u32::MAX));
    }
}

impl<'a> Seating<'a> {
    pub fn new(problem: &'a Problem<'a>, graph: &Hypergraph, period: f64) -> Self {
        let tasks = problem.busy.len();
        let mut seating = Self {
            problem,
            tasks: vec![UNSEATED; graph.vertices.len()],
            crowding_weight: (PHASES as f64 / period).powi(2) as f32 / 3.0,
            loads: problem.busy.iter().map(|&busy| Load([busy as f32 / PHASES as f32; PHASES])).collect(),
            bytes: vec![0; tasks],
            task_pulls: Pulls::new(tasks),
            members: ranges(problem.machine_of.chunk_by(|a, b| a == b).map(<[usize]>::len)),
            machine_loads: vec![Load::default(); problem.machines],
            machine_pulls: Pulls::new(problem.machines),
        };
        for (index, vertex) in graph.vertices.iter().enumerate() {
            if let [task] = vertex.tasks[..] {
                seating.seat(index, vertex, task);
            }
        }
        seating
    }

    /// Seats the vertices in the order of the graph, and then shakes them less and less.
    pub fn anneal(&mut self, graph: &Hypergraph, sweeps: usize, rng: &mut Rng) {
        self.sweep(graph, 0.0, rng);
        (0..sweeps).rev().for_each(|left| self.sweep(graph, FIRST_NOISE * left as f32 / sweeps as f32, rng));
    }

    pub fn sweep(&mut self, graph: &Hypergraph, noise: f32, rng: &mut Rng) {
        for (index, vertex) in graph.vertices.iter().enumerate().filter(|(_, vertex)| vertex.tasks.len() > 1)
        {
            let old = std::mem::replace(&mut self.tasks[index], UNSEATED);
            if old != UNSEATED {
                self.loads[old] = self.loads[old] - vertex.load.times(self.problem.slowness[old] as f32);
                self.bytes[old] -= vertex.bytes;
                let machine_load = &mut self.machine_loads[self.problem.machine_of[old]];
                *machine_load = *machine_load - vertex.load;
                self.machine_pulls.add(self.problem.machine_of[old], u32::MAX - 1, 0.0);
            }
            let at_stake = self.feel_pulls(graph, index);
            for _ in 0..STRANGERS {
                let task = vertex.tasks[rng.below(vertex.tasks.len())];
                self.machine_pulls.add(self.problem.machine_of[task], u32::MAX - 1, 0.0);
            }
            let task = self.best_task(vertex, noise * at_stake, rng).unwrap_or_else(|| self.roomiest(vertex));
            self.seat(index, vertex, task);
            self.task_pulls.clear();
            self.machine_pulls.clear();
        }
    }

    fn seat(&mut self, index: usize, vertex: &Vertex, task: usize) {
        self.tasks[index] = task;
        self.loads[task] = self.loads[task] + vertex.load.times(self.problem.slowness[task] as f32);
        self.bytes[task] += vertex.bytes;
        let machine_load = &mut self.machine_loads[self.problem.machine_of[task]];
        *machine_load = *machine_load + vertex.load;
    }

    /// Gives the most that the vertex's nets could cost.
    fn feel_pulls(&mut self, graph: &Hypergraph, vertex: usize) -> f32 {
        let mut at_stake = 0.0;
        for (net, &id) in graph.nets_of(vertex).zip(&graph.incident[vertex]) {
            at_stake += net.machine_seconds;
            for task in net
                .pins_near(vertex)
                .iter()
                .map(|&pin| self.tasks[pin as usize])
                .filter(|&task| task != UNSEATED)
            {
                self.task_pulls.add(task, id, net.task_seconds);
                self.machine_pulls.add(self.problem.machine_of[task], id, net.machine_seconds);
            }
        }
        at_stake
    }

    fn best_task(&self, vertex: &Vertex, noise: f32, rng: &mut Rng) -> Option<usize> {
        let mut best = (f32::INFINITY, None);
        for &machine in &self.machine_pulls.touched {
            let luck = if noise > 0.0 { noise * rng.below(1024) as f32 / 1024.0 } else { 0.0 };
            let (members, base) = (&self.members[machine], luck - self.machine_pulls.seconds[machine]);
            let allowed = &vertex.tasks[vertex.tasks.partition_point(|&task| task < members.start)..];
            // However work is divided among a machine's tasks, it is at least as crowded as if it were spread over its cores.
            let on_cores = self.problem.costs.machine_cores.map_or(0.0, |cores| {
                self.machine_loads[machine].crowding(&vertex.load) / (cores as f32).powi(2)
            });
            for &task in allowed.iter().take_while(|&&task| task < members.end) {
                let slowness = self.problem.slowness[task] as f32;
                let cost = base - self.task_pulls.seconds[task] + vertex.urgent_seconds * slowness;
                if cost < best.0 && self.bytes[task] + vertex.bytes <= self.problem.free_bytes[task] {
                    let cost = cost
                        + self.crowding_weight
                            * self.loads[task].crowding(&vertex.load.times(slowness)).max(on_cores);
                    best = if cost < best.0 { (cost, Some(task)) } else { best };
                }
            }
        }
        best.1
    }

    fn roomiest(&self, vertex: &Vertex) -> usize {
        let free = |&task: &usize| self.problem.free_bytes[task].saturating_sub(self.bytes[task]);
        vertex.tasks.iter().copied().max_by_key(free).expect("some task is allowed")
    }
}
