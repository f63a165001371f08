//! The step as the scheduler of single operations sees it: jobs, some of which it may move.

use std::ops::Range;
use std::rc::Rc;

use smallvec::SmallVec;
use stepwise_graph::{NodeId, VariableRef};

use crate::Costs;

/// Where a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Site {
    /// Wherever the scheduler puts this unit.
    Unit(usize),
    Fixed(Spot),
}

/// A place, with tasks and machines numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Spot {
    Task(usize),
    Agent(usize),
    /// All over the cluster, as replicas and shards are. Equally far from every task.
    Wide,
}

pub(super) struct Job {
    pub node: NodeId,
    pub site: Site,
    pub seconds: f64,
    /// The products that it reads or waits for.
    pub inputs: SmallVec<[usize; 3]>,
    /// The products that it makes.
    pub outputs: Range<usize>,
    /// Whether it depends on a late variable.
    pub chained: bool,
    pub is_update: bool,
    pub is_read: bool,
}

impl Job {
    /// `None` if its spot is fixed.
    pub fn unit(&self) -> Option<usize> {
        if let Site::Unit(unit) = self.site { Some(unit) } else { None }
    }
}

/// What one job hands to others.
pub(super) struct Product {
    pub maker: usize,
    pub bytes: u64,
    /// The delay in bringing it from one agent to another.
    pub remote_seconds: f64,
    /// What it costs any other task to take it in.
    pub handover_seconds: f64,
    /// The copies that its own machine sends. Further ones go down a tree, in which each machine that takes one
    /// passes about one on.
    pub source_copies: usize,
    pub readers: SmallVec<[usize; 3]>,
}

/// Operations that must share a task.
pub(super) struct Unit {
    pub tasks: Rc<[usize]>,
    /// The memory of its variables, and roughly what its outputs add to a task's peak.
    pub bytes: u64,
    /// The new variables that will live wherever it runs.
    pub variables: Vec<VariableRef>,
    pub jobs: SmallVec<[usize; 1]>,
}

pub(super) struct Problem<'a> {
    pub costs: &'a Costs,
    /// How many steps can be on the chain at once.
    pub overlap: u32,
    /// Each after the makers of its inputs.
    pub jobs: Vec<Job>,
    pub products: Vec<Product>,
    pub units: Vec<Unit>,
    /// The jobs, with those that have the longest way still to go first.
    pub order: Vec<usize>,
    pub machines: usize,
    /// Roughly the time that each agent already spends on exchanges between replicas and shards.
    pub agent_busy: f64,
    // For each task:
    pub machine_of: Vec<usize>,
    pub slowness: Vec<f64>,
    pub free_bytes: Vec<u64>,
    /// The time that it already spends on replicas and shards.
    pub busy: Vec<f64>,
}

impl<'a> Problem<'a> {
    pub fn spot(&self, job: usize, assignment: &[usize]) -> Spot {
        match self.jobs[job].site {
            Site::Unit(unit) => Spot::Task(assignment[unit]),
            Site::Fixed(spot) => spot,
        }
    }

    #[inline]
    pub fn machine(&self, spot: Spot) -> Option<usize> {
        match spot {
            Spot::Task(task) => Some(self.machine_of[task]),
            Spot::Agent(machine) => Some(machine),
            Spot::Wide => (self.machines == 1).then_some(0),
        }
    }

    /// The delay in bringing a tensor from one spot to another.
    #[inline]
    pub fn delay(&self, from: Spot, to: Spot, remote_seconds: f64) -> f64 {
        if from == to {
            return 0.0;
        }
        let tasks = [from, to].into_iter().filter(|spot| !matches!(spot, Spot::Agent(_))).count();
        let between = if self.machine(from) == self.machine(to) { 0.0 } else { remote_seconds };
        tasks as f64 * self.costs.local_hop() + between
    }

    /// How many ordinary tasks' worth of work can be done at once.
    pub fn cores(&self) -> f64 {
        let cores =
            self.costs.shared_cores.or(self.costs.machine_cores.map(|cores| cores * self.machines as u32));
        self.slowness
            .iter()
            .map(|slowness| 1.0 / slowness)
            .sum::<f64>()
            .min(cores.map_or(f64::INFINITY, f64::from))
    }

    /// Charges each unit for its outputs. One that is soon used up counts for less, unless `is_cautious`.
    pub fn charge_memory(&mut self, is_cautious: bool) {
        let mut positions = vec![0; self.jobs.len()];
        self.order.iter().enumerate().for_each(|(position, &job)| positions[job] = position);
        for product in &self.products {
            let Site::Unit(unit) = self.jobs[product.maker].site else { continue };
            let last = product.readers.iter().map(|&reader| positions[reader]).max().unwrap_or(0);
            let life = last.saturating_sub(positions[product.maker]) as f64 / self.jobs.len() as f64;
            let share = if is_cautious { 1.0 } else { (0.25 + 2.0 * life).min(1.0) };
            if !self.jobs[product.maker].is_read {
                self.units[unit].bytes =
                    self.units[unit].bytes.saturating_add((product.bytes as f64 * share) as u64);
            }
        }
    }

    pub fn by_urgency(&self) -> Vec<usize> {
        let mut remaining = vec![0.0f64; self.jobs.len()];
        for (index, job) in self.jobs.iter().enumerate().rev() {
            remaining[index] += job.seconds;
            for product in job.inputs.iter().map(|&input| &self.products[input]) {
                // Before placement, a transfer is as likely as not.
                let onward = remaining[index] + self.costs.remote_hop(product.bytes) / 2.0;
                remaining[product.maker] = remaining[product.maker].max(onward);
            }
        }
        let mut order: Vec<usize> = (0..self.jobs.len()).collect();
        order.sort_by(|&a, &b| remaining[b].total_cmp(&remaining[a]));
        order
    }
}
