//! Takes clusters in the order in which a step reaches them, and gives each the task where it would be done soonest.
//!
//! A cut counts every tensor that crosses it, but a step waits only for the last. So this keeps a cluster with the input
//! that it would wait for, and does not put two that are due together on one task to save a transfer that is early.

use super::hypergraph::Hypergraph;
use super::timing::Timing;
use crate::place::singles::problem::{Problem, Site, Spot};

/// Stands for the task of a cluster that has none yet.
const UNPLACED: usize = usize::MAX;
/// About this much of a cluster's work is done before others can go on. In training, the rest is on the way back.
const LEADING_SHARE: f64 = 0.5;
/// What a second of transfers counts for, beside a second's delay.
const TRANSFER_WEIGHT: f64 = 0.3;
/// Among equals, a task that is in use wins, and then one on a machine that is.
const TIE_BREAK_SECONDS: [f64; 2] = [1e-6, 1e-5];

pub(super) struct ListScheduler<'a> {
    problem: &'a Problem<'a>,
    graph: &'a Hypergraph,
    order: Vec<usize>,
    /// For each vertex, the earlier ones that it reads from, each with the product.
    inputs: Vec<Vec<(usize, usize)>>,
}

impl<'a> ListScheduler<'a> {
    /// `clusters` has the vertex of each unit.
    pub fn new(problem: &'a Problem<'a>, graph: &'a Hypergraph, timing: &Timing, clusters: &[u32]) -> Self {
        let vertex_of = |job: usize| match problem.jobs[job].site {
            Site::Unit(unit) => Some(clusters[unit] as usize),
            Site::Fixed(_) => None,
        };
        let count = graph.vertices.len();
        let jobs = || {
            (0..problem.jobs.len()).filter_map(|job| Some((job, vertex_of(job)?, problem.jobs[job].seconds)))
        };
        let (mut longest, mut begins) = (vec![0.0f64; count], vec![f64::INFINITY; count]);
        jobs().for_each(|(_, vertex, seconds)| longest[vertex] = longest[vertex].max(seconds));
        // Reads and other trifles could run at any time.
        for (job, vertex, _) in jobs().filter(|&(_, vertex, seconds)| seconds >= longest[vertex] / 4.0) {
            begins[vertex] = begins[vertex].min(timing.earliest_start(job));
        }
        let mut inputs = vec![Vec::new(); count];
        for (index, product) in problem.products.iter().enumerate() {
            let Some(maker) = vertex_of(product.maker) else { continue };
            for reader in product.readers.iter().filter_map(|&reader| vertex_of(reader)) {
                if begins[maker] < begins[reader] && inputs[reader].last() != Some(&(maker, index)) {
                    inputs[reader].push((maker, index));
                }
            }
        }
        let mut order: Vec<usize> = (0..count).collect();
        order.sort_by(|&a, &b| begins[a].total_cmp(&begins[b]));
        Self { problem, graph, order, inputs }
    }

    /// A task for each vertex. It takes more than `width` tasks only for constraints or for memory.
    pub fn schedule(&self, width: usize) -> Vec<usize> {
        let problem = self.problem;
        let (mut tasks, mut ends) = (vec![UNPLACED; self.order.len()], vec![0.0; self.order.len()]);
        let (mut clocks, mut free_bytes) = (problem.busy.clone(), problem.free_bytes.clone());
        let (mut is_used, mut is_open) = (vec![false; clocks.len()], vec![false; problem.machines]);
        let mut used = 0;
        for &index in &self.order {
            let (vertex, (by_task, by_machine)) = (&self.graph.vertices[index], self.savings(index, &tasks));
            let end = |task: usize| {
                let arrival = |&(maker, product): &(usize, usize)| {
                    let remote_seconds = problem.products[product].remote_seconds;
                    ends[maker] + problem.delay(Spot::Task(tasks[maker]), Spot::Task(task), remote_seconds)
                };
                let start = self.inputs[index].iter().map(arrival).fold(clocks[task], f64::max);
                start + LEADING_SHARE * f64::from(vertex.load.total()) * problem.slowness[task]
            };
            let rank = |&task: &usize| {
                let machine = problem.machine_of[task];
                let novelty = [is_used[task], is_open[machine]].into_iter().zip(TIE_BREAK_SECONDS);
                let seconds = end(task) - TRANSFER_WEIGHT * (by_task[task] + by_machine[machine])
                    + novelty.map(|(is_old, seconds)| if is_old { 0.0 } else { seconds }).sum::<f64>();
                ((vertex.bytes > free_bytes[task], used >= width && !is_used[task]), seconds, task)
            };
            let best = vertex.tasks.iter().map(rank).min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
            let (.., task) = best.expect("a unit has tasks");
            let done = end(task);
            (tasks[index], ends[index], clocks[task]) = (task, done, done);
            free_bytes[task] = free_bytes[task].saturating_sub(vertex.bytes);
            used += usize::from(!std::mem::replace(&mut is_used[task], true));
            is_open[problem.machine_of[task]] = true;
        }
        tasks
    }

    /// The transfers that a vertex would save on each task, and on each machine.
    fn savings(&self, vertex: usize, tasks: &[usize]) -> (Vec<f64>, Vec<f64>) {
        let (mut by_task, mut by_machine) =
            (vec![0.0; self.problem.busy.len()], vec![0.0; self.problem.machines]);
        for net in self.graph.nets_of(vertex) {
            let seated = net.pins_near(vertex).iter().map(|&pin| tasks[pin as usize]);
            let mut places: Vec<usize> = seated.filter(|&task| task != UNPLACED).collect();
            places.sort_unstable();
            places.dedup();
            places.iter().for_each(|&task| by_task[task] += f64::from(net.task_seconds));
            places.iter_mut().for_each(|place| *place = self.problem.machine_of[*place]);
            places.dedup();
            places.iter().for_each(|&machine| by_machine[machine] += f64::from(net.machine_seconds));
        }
        (by_task, by_machine)
    }
}
