//! Units, or clusters of them, joined by the tensors that they share.

use std::collections::BTreeMap;
use std::rc::Rc;

use smallvec::SmallVec;

use super::timing::{Load, Timing};
use crate::place::singles::problem::{Problem, Site, Spot};

#[derive(Clone)]
pub(super) struct Vertex {
    pub tasks: Rc<[usize]>,
    pub load: Load,
    /// Its work, weighted by how much each part holds the chain up. A slow task makes that longer.
    pub urgent_seconds: f32,
    pub bytes: u64,
}

/// A tensor. It costs the same however many vertices on one task, or on one machine, need it.
#[derive(Clone)]
pub(super) struct Net {
    /// Its maker and its readers, ascending.
    pub pins: SmallVec<[u32; 4]>,
    /// The cost of each further task, and of each further machine.
    pub task_seconds: f32,
    pub machine_seconds: f32,
}

pub(super) struct Hypergraph {
    pub vertices: Vec<Vertex>,
    pub nets: Vec<Net>,
    /// For each vertex.
    pub incident: Vec<SmallVec<[u32; 6]>>,
}

impl Hypergraph {
    /// The units come first, and then a vertex for each task that has jobs fixed to it. A second on the chain
    /// counts for `chain_weight` more than a second of processor time anywhere.
    pub fn new(problem: &Problem, timing: &Timing, chain_weight: f64) -> Self {
        let empty = |tasks, bytes| Vertex { tasks, load: Load::default(), urgent_seconds: 0.0, bytes };
        let mut vertices: Vec<_> =
            problem.units.iter().map(|unit| empty(unit.tasks.clone(), unit.bytes)).collect();
        let (mut fixed, mut vertex_of) = (BTreeMap::new(), Vec::new());
        for (index, job) in problem.jobs.iter().enumerate() {
            let vertex = match job.site {
                Site::Unit(unit) => Some(unit),
                Site::Fixed(Spot::Task(task)) => Some(*fixed.entry(task).or_insert_with(|| {
                    vertices.push(empty([task].into(), 0));
                    vertices.len() - 1
                })),
                Site::Fixed(_) => None,
            };
            vertex_of.push(vertex.map(|vertex| vertex as u32));
            if let Some(vertex) = vertex.map(|vertex| &mut vertices[vertex]) {
                vertex.load = vertex.load + timing.load(index, job.seconds);
                vertex.urgent_seconds +=
                    (chain_weight * job.seconds * timing.criticality(index, index, job.seconds)) as f32;
            }
        }
        let nets = problem.products.iter().map(|product| {
            let seconds = |job: usize| problem.jobs[job].seconds;
            let criticality = |&reader: &usize| {
                timing.criticality(product.maker, reader, seconds(product.maker) + seconds(reader))
            };
            let urgency = chain_weight * product.readers.iter().map(criticality).fold(0.0, f64::max);
            let costs = problem.costs;
            let between_tasks = 4.0 * costs.message_seconds + product.handover_seconds;
            Net {
                pins: product
                    .readers
                    .iter()
                    .chain([&product.maker])
                    .filter_map(|&job| vertex_of[job])
                    .collect(),
                task_seconds: (between_tasks
                    + urgency
                        * (between_tasks + 2.0 * (costs.message_latency_seconds + costs.wake_jitter_seconds)))
                    as f32,
                machine_seconds: (2.0 * costs.frame(product.bytes)
                    + urgency * costs.remote_hop(product.bytes)) as f32,
            }
        });
        Self::of(vertices, nets.collect())
    }

    /// Drops the nets that lie inside one vertex, and merges those that join the same ones.
    pub fn of(vertices: Vec<Vertex>, mut nets: Vec<Net>) -> Self {
        nets.retain_mut(|net| {
            net.pins.sort_unstable();
            net.pins.dedup();
            net.pins.len() > 1
        });
        nets.sort_by(|a, b| a.pins.cmp(&b.pins));
        nets.dedup_by(|later, kept| {
            let is_same = later.pins == kept.pins;
            if is_same {
                kept.task_seconds += later.task_seconds;
                kept.machine_seconds += later.machine_seconds;
            }
            is_same
        });
        let mut incident = vec![SmallVec::new(); vertices.len()];
        for (net, index) in nets.iter().zip(0..) {
            net.pins.iter().for_each(|&pin| incident[pin as usize].push(index));
        }
        Self { vertices, nets, incident }
    }

    pub fn nets_of(&self, vertex: usize) -> impl Iterator<Item = &Net> {
        self.incident[vertex].iter().map(|&net| &self.nets[net as usize])
    }
}

impl Net {
    /// Its pins, or of a very wide net those that are numbered nearest to one of them.
    pub fn pins_near(&self, vertex: usize) -> &[u32] {
        const REACH: usize = 24;
        if self.pins.len() <= 2 * REACH {
            return &self.pins;
        }
        let at = self.pins.partition_point(|&pin| (pin as usize) < vertex);
        &self.pins[at.saturating_sub(REACH)..self.pins.len().min(at + REACH)]
    }
}
