//! The step as the scheduler of single operations sees it: jobs, some of which it may move.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use stepwise_graph::{GraphError, Node, NodeId, Op, TaskKind, VariableRef};

use super::Setting;
use crate::Costs;
use crate::fan::Fan;
use crate::flow::{Flow, Layout};
use crate::place::affinity::Affinity;
use crate::place::constraints::{Allowed, Anchor};
use crate::place::shards::shard_bytes;
use crate::place::{Constraints, Placement, Room};

/// Where a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Site {
    /// Wherever the scheduler puts this unit.
    Unit(usize),
    Fixed(Spot),
}

/// A place, with tasks and machines numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// What one job hands to others.
pub(super) struct Product {
    pub maker: usize,
    pub bytes: u64,
    /// The delay in bringing it from one agent to another.
    pub remote_seconds: f64,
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
    pub fn new(setting: Setting<'a>, room: &Room) -> Result<Self, GraphError> {
        let Setting { flow, constraints, affinity, placement, drifters, is_cautious } = setting;
        let mut machines: Vec<_> = room.cluster.tasks.iter().map(|task| task.id.machine).collect();
        machines.dedup();
        let machine = |id| machines.iter().position(|&machine| machine == id).expect("it has tasks");
        let problem = Problem {
            costs: flow.costs,
            jobs: Vec::new(),
            products: Vec::new(),
            units: Vec::new(),
            order: Vec::new(),
            machines: machines.len(),
            agent_busy: exchanged_seconds(flow) / machines.len() as f64,
            machine_of: room.cluster.tasks.iter().map(|task| machine(task.id.machine)).collect(),
            slowness: (0..room.busy.len()).map(|task| room.slowness(task)).collect(),
            free_bytes: room.free_bytes.clone(),
            busy: room.busy.clone(),
        };
        let root = Spot::Agent(machine(placement.root));
        let first_products = vec![None; flow.id_limit()];
        let (units, choices) = Default::default();
        let mut builder = Builder {
            flow,
            room,
            constraints,
            affinity,
            placement,
            problem,
            root,
            first_products,
            units,
            holders: None,
            choices,
        };
        drifters.iter().for_each(|family| builder.add_drifters(family));
        flow.nodes().try_for_each(|(id, _)| builder.add_node(id))?;
        for &fetch in &flow.fetches {
            let inputs =
                builder.first_products[fetch.node.index()].map(|first| first + usize::from(fetch.output));
            builder.add_job(fetch.node, Site::Fixed(root), 0.0, inputs.into_iter().collect());
        }
        builder.problem.order = builder.problem.by_urgency();
        builder.problem.charge_memory(is_cautious);
        Ok(builder.problem)
    }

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
    fn charge_memory(&mut self, is_cautious: bool) {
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

    fn by_urgency(&self) -> Vec<usize> {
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

/// The agents' time for all that goes into replicas from shards, or comes out of them.
fn exchanged_seconds(flow: &Flow) -> f64 {
    let seconds = |(id, node): (NodeId, &Node)| {
        let moved = match node.op {
            Op::Lookup(_) | Op::Split { .. } | Op::SplitBy => id.into(),
            Op::Join | Op::ReplicaSum | Op::SumRows { .. } => *node.inputs.last()?,
            _ => return None,
        };
        Some(f64::from(flow.width(id)?) * flow.costs.frame(flow.bytes(moved)))
    };
    flow.nodes().filter_map(seconds).sum()
}

struct Builder<'a, 'b> {
    flow: &'b Flow<'a>,
    room: &'b Room<'b>,
    constraints: &'b Constraints,
    affinity: Option<&'b Affinity>,
    placement: &'b Placement,
    problem: Problem<'a>,
    root: Spot,
    /// For each node that has a job, the product of its first output. After its last comes one for control edges.
    first_products: Vec<Option<usize>>,
    units: FxHashMap<Anchor, usize>,
    /// The tasks that may hold a new variable.
    holders: Option<Rc<[usize]>>,
    /// The tasks to choose among, with the least memory free on any, for each set by its address.
    choices: FxHashMap<*const [usize], (Rc<[usize]>, u64)>,
}

impl Builder<'_, '_> {
    /// Makes a unit of some new variables, and gives back the memory of the home that they had for now.
    fn add_drifters(&mut self, family: &[VariableRef]) {
        let variables: Vec<_> = family.iter().map(|&variable| self.flow.graph.variable(variable)).collect();
        let bytes = shard_bytes(&variables, 0);
        for (&variable, declared) in family.iter().zip(&variables) {
            let home = self.homes(variable)[0];
            self.problem.free_bytes[home] += shard_bytes(&[declared], 0);
            self.units.insert(Anchor::Variable(variable), self.problem.units.len());
        }
        let holders =
            || self.room.choices(&self.constraints.anywhere, Some(TaskKind::Parameter)).swap_remove(0).into();
        let tasks = self.holders.get_or_insert_with(holders).clone();
        self.problem.units.push(Unit { tasks, bytes, variables: family.to_vec(), jobs: SmallVec::new() });
    }

    fn drifting_unit(&self, variable: VariableRef) -> Option<usize> {
        let unit = self.units.get(&Anchor::Variable(variable)).copied();
        unit.filter(|&unit| !self.problem.units[unit].variables.is_empty())
    }

    fn add_node(&mut self, id: NodeId) -> Result<(), GraphError> {
        let (flow, node) = (self.flow, self.flow.node(id));
        if flow.layout(id) == Layout::Anywhere {
            return Ok(());
        }
        let product =
            |node: NodeId, output: usize| self.first_products[node.index()].map(|first| first + output);
        let data = node.inputs.iter().filter_map(|input| product(input.node, usize::from(input.output)));
        let control = node.after.iter().filter_map(|&after| product(after, flow.node(after).outputs.len()));
        let inputs = data.chain(control).collect();
        let (site, seconds) = self.site(id)?;
        let maker = self.add_job(id, site, seconds, inputs);
        let job = &mut self.problem.jobs[maker];
        job.is_update = matches!(node.op, Op::Update(..));
        job.is_read = matches!(node.op, Op::Read(_));
        job.chained |= matches!(node.op, Op::Read(variable) | Op::Lookup(variable) if flow.late_variables[variable.index()]);
        let first = self.problem.products.len();
        job.outputs = first..first + node.outputs.len() + 1;
        self.first_products[id.index()] = Some(first);
        let sizes = flow.outputs(id).map(|output| flow.bytes(output)).chain([0]);
        let product = |bytes| {
            let source_copies = Fan::choose(bytes, usize::MAX, flow.costs).source_copies();
            Product {
                maker,
                bytes,
                remote_seconds: flow.costs.remote_hop(bytes),
                source_copies,
                readers: SmallVec::new(),
            }
        };
        self.problem.products.extend(sizes.map(product));
        Ok(())
    }

    fn add_job(&mut self, node: NodeId, site: Site, seconds: f64, mut inputs: SmallVec<[usize; 3]>) -> usize {
        let Problem { jobs, products, units, .. } = &mut self.problem;
        inputs.sort_unstable();
        inputs.dedup();
        inputs.iter().for_each(|&input| products[input].readers.push(jobs.len()));
        if let Site::Unit(unit) = site {
            units[unit].jobs.push(jobs.len());
        }
        let chained = inputs.iter().any(|&input| jobs[products[input].maker].chained);
        jobs.push(Job {
            node,
            site,
            seconds,
            inputs,
            outputs: 0..0,
            chained,
            is_update: false,
            is_read: false,
        });
        jobs.len() - 1
    }

    /// Where a node runs, and for how long.
    fn site(&mut self, id: NodeId) -> Result<(Site, f64), GraphError> {
        let (flow, costs) = (self.flow, self.flow.costs);
        let (name, estimate) = match &flow.node(id).op {
            Op::Pure(pure) => (pure.name(), flow.seconds(id)),
            Op::Update(_, _) if flow.node(id).inputs.len() == 1 => {
                ("write", 2.0 * costs.touch(flow.bytes(flow.node(id).inputs[0])))
            }
            _ => ("read", 0.0),
        };
        let seconds = (estimate + costs.instruction_seconds) * costs.timings.factor(name, id);
        if let Some(unit) = flow.node(id).op.variable().and_then(|variable| self.drifting_unit(variable)) {
            return Ok((Site::Unit(unit), seconds));
        }
        let (spot, seconds) = match (&flow.node(id).op, flow.layout(id)) {
            _ if flow.needs_task(id) => return Ok((Site::Unit(self.unit(id)?), seconds)),
            (Op::Input { .. }, _) => (self.root, 0.0),
            (Op::Pure(_), Layout::Single)
                if matches!(flow.node(flow.node(id).inputs[0].node).op, Op::Input { .. }) =>
            {
                (self.root, 0.0)
            }
            (&Op::Read(variable) | &Op::Update(variable, _), _)
                if flow.graph.variable(variable).shards == 1 =>
            {
                (Spot::Task(self.homes(variable)[0]), seconds)
            }
            (Op::Pure(_) | Op::Lookup(_), Layout::ByShard(key)) => {
                let homes = self.homes(flow.keyed_variable(key));
                let share = seconds / homes.len() as f64;
                homes.into_iter().for_each(|task| self.problem.busy[task] += share);
                (Spot::Wide, share)
            }
            (Op::Pure(_) | Op::ReplicaIndex { .. }, _) => (Spot::Wide, seconds),
            _ => (
                Spot::Wide,
                if self.problem.machines > 1 { costs.remote_hop(0) } else { 0.0 } + costs.local_hop(),
            ),
        };
        Ok((Site::Fixed(spot), seconds))
    }

    fn homes(&self, variable: VariableRef) -> Vec<usize> {
        self.room.positions(&self.placement.homes[variable.index()])
    }

    /// The unit that a node belongs to, narrowed to the tasks on which the node can run.
    fn unit(&mut self, id: NodeId) -> Result<usize, GraphError> {
        let (flow, room, anchor) = (self.flow, self.room, self.constraints.anchor(id));
        let unit = *self.units.entry(anchor).or_insert(self.problem.units.len());
        let (is_new, bytes) = (unit == self.problem.units.len(), flow.least_memory(id));
        let so_far =
            (!is_new).then(|| Allowed { tasks: self.problem.units[unit].tasks.clone(), is_named: true });
        let tasks = match so_far.or_else(|| self.only_choice(id, anchor)) {
            Some(allowed) => room.with_memory(&allowed, None, bytes).map(Rc::from),
            None => self
                .choose_among(self.constraints.allowed(anchor).unwrap_or(&self.constraints.anywhere), bytes),
        };
        let tasks = tasks.map_err(|message| flow.graph.blame(id, message))?;
        if is_new {
            self.problem.units.push(Unit {
                tasks: tasks.clone(),
                bytes: 0,
                variables: Vec::new(),
                jobs: SmallVec::new(),
            });
        }
        self.problem.units[unit].tasks = tasks;
        Ok(unit)
    }

    /// The tasks of the replicas that a node must be near, or that of the variable that it updates.
    fn only_choice(&self, id: NodeId, anchor: Anchor) -> Option<Allowed> {
        let replicated = |node: NodeId| self.flow.layout(node) == Layout::Replicated;
        if let Anchor::Node(near) = anchor
            && replicated(near)
        {
            return Some(Allowed::only(self.room.positions(self.placement.spreads[near.index()].as_ref()?)));
        }
        let variable = *self.affinity?.updaters.get(&id).filter(|_| self.flow.is_free(id))?;
        let home = self.homes(Some(variable).filter(|&variable| self.drifting_unit(variable).is_none())?)[0];
        (self.room.free_bytes[home] >= self.flow.least_memory(id)).then(|| Allowed::only([home]))
    }

    /// As [`Room::with_memory`], but nodes that fit on any task share one list.
    fn choose_among(&mut self, allowed: &Allowed, bytes: u64) -> Result<Rc<[usize]>, String> {
        let room = self.room;
        let (tasks, least_free) = self.choices.entry(Rc::as_ptr(&allowed.tasks)).or_insert_with(|| {
            let tasks = room.choices(allowed, None).swap_remove(0);
            let least_free = tasks.iter().map(|&task| room.free_bytes[task]).min().unwrap_or(0);
            (tasks.into(), least_free)
        });
        if bytes <= *least_free {
            Ok(tasks.clone())
        } else {
            room.with_memory(allowed, None, bytes).map(Rc::from)
        }
    }
}
