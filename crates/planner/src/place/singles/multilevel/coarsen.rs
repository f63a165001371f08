//! Merges each vertex with the neighbour that it shares most with.

use std::rc::Rc;

use rustc_hash::FxHashMap;

use super::hypergraph::{Hypergraph, Net, Vertex};
use super::timing::PHASES;
use crate::place::Rng;
use crate::place::singles::problem::Problem;

/// A cluster fills at most this share of a task.
const LARGEST_SHARE: f64 = 0.5;
/// In any one phase, a cluster fills at most this share of a task.
const LARGEST_SHARE_OF_PHASE: f64 = 1.0;
/// A level that merges less than this share of the vertices is not worth having.
const LEAST_SHRINKAGE: f64 = 0.08;
/// A vertex whose best neighbours are full does not settle for one that it shares far less with.
const LEAST_BOND: f32 = 0.25;
/// Stands for the cluster of a vertex that has joined none yet.
const ALONE: u32 = u32::MAX;

/// The next level, and the cluster that each vertex has joined. Two merge only if that saves `grain` times the lesser
/// one's work: at 1 or more, running them side by side could never pay.
pub(super) fn coarsen(
    problem: &Problem,
    graph: &Hypergraph,
    period: f64,
    grain: f32,
    rng: &mut Rng,
) -> Option<(Vec<u32>, Hypergraph)> {
    let count = graph.vertices.len();
    let (parents, clusters) = (vec![ALONE; count], Vec::new());
    let mut merger =
        Merger { problem, graph, period, grain, parents, clusters, overlaps: FxHashMap::default() };
    // The lightest go first, so that small operations join the large ones that they serve.
    let weight = |vertex: usize| graph.vertices[vertex].load.total() * (64 + rng.below(64)) as f32;
    let mut order: Vec<(f32, usize)> = (0..count).map(weight).zip(0..).collect();
    order.sort_by(|a, b| a.0.total_cmp(&b.0));
    order.into_iter().for_each(|(_, vertex)| merger.visit(vertex));
    let Merger { parents, clusters, .. } = merger;
    ((clusters.len() as f64) < (1.0 - LEAST_SHRINKAGE) * count as f64)
        .then(|| contract(graph, parents, &clusters))
}

/// The level at which the vertices of each group are one, as far as they may use the same tasks and fit on them.
pub(super) fn merge_groups(problem: &Problem, graph: &Hypergraph, groups: &[u32]) -> (Vec<u32>, Hypergraph) {
    let (parents, clusters, overlaps) = Default::default();
    let mut merger = Merger { problem, graph, period: 0.0, grain: 0.0, parents, clusters, overlaps };
    let mut open = FxHashMap::<u32, usize>::default();
    for (vertex, &group) in graph.vertices.iter().zip(groups) {
        let joined = open.get(&group).and_then(|&cluster| {
            merger.clusters[cluster] = merger.union(vertex, &merger.clusters[cluster].clone())?;
            Some(cluster)
        });
        let cluster = joined.unwrap_or_else(|| {
            merger.clusters.push(vertex.clone());
            merger.clusters.len() - 1
        });
        if vertex.tasks.len() > 1 {
            open.insert(group, cluster);
        }
        merger.parents.push(cluster as u32);
    }
    contract(graph, merger.parents, &merger.clusters)
}

fn contract(graph: &Hypergraph, mut parents: Vec<u32>, clusters: &[Vertex]) -> (Vec<u32>, Hypergraph) {
    // Numbered as their first members are, which keeps them in the order of the graph.
    let (mut numbers, mut vertices) = (vec![ALONE; clusters.len()], Vec::new());
    for parent in &mut parents {
        if numbers[*parent as usize] == ALONE {
            numbers[*parent as usize] = vertices.len() as u32;
            vertices.push(clusters[*parent as usize].clone());
        }
        *parent = numbers[*parent as usize];
    }
    let net = |net: &Net| Net { pins: net.pins.iter().map(|&pin| parents[pin as usize]).collect(), ..*net };
    let coarser = Hypergraph::of(vertices, graph.nets.iter().map(net).collect());
    (parents, coarser)
}

/// The tasks that two sets have in common, if one holds the other, and the median memory free on those.
type Overlap = Option<(Rc<[usize]>, u64)>;

struct Merger<'a> {
    problem: &'a Problem<'a>,
    graph: &'a Hypergraph,
    period: f64,
    grain: f32,
    parents: Vec<u32>,
    clusters: Vec<Vertex>,
    /// By the sets' addresses.
    overlaps: FxHashMap<[*const [usize]; 2], Overlap>,
}

impl Merger<'_> {
    fn visit(&mut self, vertex: usize) {
        if self.parents[vertex] != ALONE {
            return;
        }
        let bonds = self.bonds(vertex);
        let strongest = bonds.iter().map(|bond| bond.1).fold(0.0, f32::max);
        let mut best: Option<(f32, usize, Vertex)> = None;
        for (other, bond) in bonds.into_iter().filter(|bond| bond.1 >= LEAST_BOND * strongest) {
            let Some(merged) = self.merged(vertex, other, bond) else { continue };
            let rating = if self.grain > 0.0 {
                bond
            } else {
                bond / (merged.load.total() + self.period as f32 / 64.0).sqrt()
            };
            best = best.filter(|best| best.0 >= rating).or(Some((rating, other, merged)));
        }
        let (other, cluster) =
            best.map_or((vertex, self.graph.vertices[vertex].clone()), |best| (best.1, best.2));
        if self.parents[other] == ALONE {
            self.parents[other] = self.clusters.len() as u32;
            self.clusters.push(cluster);
        } else {
            self.clusters[self.parents[other] as usize] = cluster;
        }
        self.parents[vertex] = self.parents[other];
    }

    /// What keeping a vertex with each of its neighbours would save.
    fn bonds(&self, vertex: usize) -> Vec<(usize, f32)> {
        let mut bonds = Vec::new();
        for net in self.graph.nets_of(vertex) {
            let share = (net.task_seconds + net.machine_seconds) / (net.pins.len() - 1) as f32;
            let others = net.pins_near(vertex).iter().map(|&pin| pin as usize).filter(|&pin| pin != vertex);
            bonds.extend(others.map(|other| (other, share)));
        }
        bonds.sort_by_key(|bond| bond.0);
        bonds
            .chunk_by(|a, b| a.0 == b.0)
            .map(|same| (same[0].0, same.iter().map(|bond| bond.1).sum()))
            .collect()
    }

    fn merged(&mut self, vertex: usize, other: usize, bond: f32) -> Option<Vertex> {
        let one = &self.graph.vertices[vertex];
        let other = self.clusters.get(self.parents[other] as usize).unwrap_or(&self.graph.vertices[other]);
        let load = one.load + other.load;
        let is_small = f64::from(load.total()) <= LARGEST_SHARE * self.period
            && f64::from(load.peak()) <= LARGEST_SHARE_OF_PHASE * self.period / PHASES as f64;
        let lesser = one.load.total().min(other.load.total());
        // Something tiny may join a cluster of any size.
        if bond < self.grain * lesser || !is_small && f64::from(lesser) > self.period / 256.0 {
            return None;
        }
        self.union(one, &other.clone())
    }

    /// Two vertices as one, if some tasks suit both and have room for them.
    fn union(&mut self, one: &Vertex, other: &Vertex) -> Option<Vertex> {
        let (load, bytes) = (one.load + other.load, one.bytes.saturating_add(other.bytes));
        let sets = [&one.tasks, &other.tasks];
        let (tasks, free_bytes) = self
            .overlaps
            .entry(sets.map(Rc::as_ptr))
            .or_insert_with(|| overlap(self.problem, sets))
            .clone()?;
        let urgent_seconds = one.urgent_seconds + other.urgent_seconds;
        (bytes as f64 <= LARGEST_SHARE * free_bytes as f64).then_some(Vertex {
            tasks,
            load,
            urgent_seconds,
            bytes,
        })
    }
}

fn overlap(problem: &Problem, mut sets: [&Rc<[usize]>; 2]) -> Overlap {
    sets.sort_by_key(|tasks| tasks.len());
    let [fewer, more] = sets;
    // What is pinned only attracts. Anything merged with it could never leave.
    let is_possible =
        (fewer.len() > 1 || more.len() == 1) && fewer.iter().all(|task| more.binary_search(task).is_ok());
    let mut free: Vec<u64> = fewer.iter().map(|&task| problem.free_bytes[task]).collect();
    is_possible.then(|| (fewer.clone(), *free.select_nth_unstable(fewer.len() / 2).1))
}
