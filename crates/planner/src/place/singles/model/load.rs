//! How long each task and each agent works in a step.

use super::outline::{Flow, Outline};
use crate::place::singles::problem::{Problem, Spot};

/// An agent that is never idle handles several messages or frames each time that it looks, so each takes only this share of its
/// usual fixed cost.
const BATCHED_SHARE: f64 = 0.5;

pub(super) struct Load<'a> {
    problem: &'a Problem<'a>,
    outline: &'a Outline,
    /// For each task, and then each agent.
    busy: Vec<f64>,
    /// For the same processes, what each would save by batching if it were never idle.
    savings: Vec<f64>,
    /// For the same processes, the last product that each has handled.
    last_products: Vec<usize>,
    /// The processor time and the wake-ups that all transfers take together.
    pub transfer_seconds: f64,
}

impl<'a> Load<'a> {
    pub fn new(problem: &'a Problem<'a>, outline: &'a Outline) -> Self {
        Self {
            problem,
            outline,
            busy: Vec::new(),
            savings: Vec::new(),
            last_products: Vec::new(),
            transfer_seconds: 0.0,
        }
    }

    pub fn tally(&mut self, spots: &[Spot]) {
        let (problem, outline) = (self.problem, self.outline);
        self.busy.clone_from(&problem.busy);
        self.busy.resize(self.agent(problem.machines), problem.agent_busy);
        self.savings.clear();
        self.savings.resize(self.busy.len(), 0.0);
        self.last_products.clear();
        self.last_products.resize(self.busy.len(), usize::MAX);
        self.transfer_seconds = 0.0;
        for (block, &spot) in outline.blocks.iter().zip(spots) {
            if let Spot::Task(task) = spot {
                if self.busy[task] == 0.0 {
                    // For its launch, and its word that it has staged.
                    self.add_message(task);
                }
                self.busy[task] += block.seconds * problem.slowness[task];
            }
        }
        for flow in &outline.flows {
            let (from, mut crossings) = (spots[flow.maker], 0);
            for to in flow.readers.iter().map(|&reader| spots[reader]).filter(|&to| to != from) {
                self.add_transfer(flow, from, to, &mut crossings);
            }
        }
    }

    /// Each process that has any work, and the shortest time per step that it allows.
    pub fn limits(&self) -> impl Iterator<Item = (usize, f64)> {
        let limits = self.busy.iter().zip(&self.savings).map(|(busy, saving)| busy - saving);
        limits.enumerate().filter(|&(_, seconds)| seconds > 0.0)
    }

    /// The processor time on the busiest host, for each of its cores. A task that is held back sleeps.
    pub fn on_busiest_cores(&self) -> f64 {
        let (problem, costs) = (self.problem, self.problem.costs);
        let (tasks, agents) = self.busy.split_at(problem.busy.len());
        let mut machines = agents.to_vec();
        for (task, &busy) in tasks.iter().enumerate().filter(|(_, busy)| **busy > 0.0) {
            machines[problem.machine_of[task]] += busy / problem.slowness[task].max(1.0);
        }
        match (costs.shared_cores, costs.machine_cores) {
            (Some(cores), _) => machines.iter().sum::<f64>() / f64::from(cores),
            (None, Some(cores)) => machines.into_iter().fold(0.0, f64::max) / f64::from(cores),
            (None, None) => 0.0,
        }
    }

    /// The position in `busy` of a machine's agent.
    pub fn agent(&self, machine: usize) -> usize {
        self.problem.busy.len() + machine
    }

    fn add_message(&mut self, task: usize) {
        let (agent, seconds) =
            (self.agent(self.problem.machine_of[task]), self.problem.costs.message_seconds);
        self.busy[task] += seconds;
        self.busy[agent] += seconds;
        self.savings[agent] += (1.0 - BATCHED_SHARE) * seconds;
        self.transfer_seconds += self.problem.costs.local_hop();
    }

    /// Whether this is the first that a process sees of a product.
    fn is_new_to(&mut self, process: usize, product: usize) -> bool {
        std::mem::replace(&mut self.last_products[process], product) != product
    }

    /// A product leaves its task once, crosses to a machine once, and enters a task once.
    fn add_transfer(&mut self, flow: &Flow, from: Spot, to: Spot, crossings: &mut usize) {
        let (problem, product) = (self.problem, &self.problem.products[flow.product]);
        if let Spot::Task(task) = from
            && self.is_new_to(task, flow.product)
        {
            self.add_message(task);
        }
        if let Spot::Task(task) = to
            && self.is_new_to(task, flow.product)
        {
            self.add_message(task);
            self.busy[task] += product.handover_seconds * problem.slowness[task];
            self.transfer_seconds += product.handover_seconds;
        }
        let [source, target] =
            [from, to].map(|spot| problem.machine(spot).map(|machine| self.agent(machine)));
        if source != target && target.is_none_or(|agent| self.is_new_to(agent, flow.product)) {
            let frame = problem.costs.frame(product.bytes);
            let sender = if *crossings < product.source_copies { source } else { target };
            *crossings += 1;
            // Batching saves nothing of the time that frames take on a real link.
            let saving =
                (1.0 - BATCHED_SHARE) * problem.costs.frame_seconds - problem.costs.link_frame_seconds;
            for agent in [sender, target].into_iter().flatten() {
                self.busy[agent] += frame;
                self.savings[agent] += saving.max(0.0);
            }
            self.transfer_seconds += 2.0 * frame;
        }
    }
}
