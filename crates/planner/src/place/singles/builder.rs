//! Turns a flow's nodes into a problem's jobs and units.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use stepwise_graph::{GraphError, Node, NodeId, Op, UpdateKind, VariableRef};

use super::Setting;
use super::problem::{Job, Problem, Product, Site, Spot, Unit};
use crate::fan::Fan;
use crate::flow::{Flow, Layout};
use crate::place::affinity::Affinity;
use crate::place::constraints::{Allowed, Anchor};
use crate::place::shards::shard_bytes;
use crate::place::{Constraints, Placement, Room};

/// A new variable that is updated whole is given room for this many old values, so that steps need not wait for commits.
const OLD_VERSIONS: u64 = 2;

impl<'a> Problem<'a> {
    pub fn new(setting: Setting<'a>, room: &Room) -> Result<Self, GraphError> {
        let Setting { flow, constraints, affinity, placement, drifters, is_cautious } = setting;
        let mut machines: Vec<_> = room.cluster.tasks.iter().map(|task| task.id.machine).collect();
        machines.dedup();
        let machine = |id| machines.iter().position(|&machine| machine == id).expect("it has tasks");
        let problem = Problem {
            costs: flow.costs,
            overlap: flow.overlap.min(flow.costs.steps_in_flight),
            jobs: Vec::new(),
            products: Vec::new(),
            units: Vec::new(),
            order: Vec::new(),
            machines: machines.len(),
            agent_busy: exchanged_seconds(flow) / machines.len() as f64,
            machine_of: room.cluster.tasks.iter().map(|task| machine(task.id.machine)).collect(),
            slowness: room
                .cluster
                .tasks
                .iter()
                .map(|task| {
                    flow.costs.stretch(task.id)
                        / (task.spec.speed * flow.costs.measure(task.id.machine).speed)
                })
                .collect(),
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
        let holders = || self.room.holders(&self.constraints.anywhere).swap_remove(0).into();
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
        if let (&Op::Update(variable, UpdateKind::Assign | UpdateKind::Add), Site::Unit(unit)) =
            (&node.op, site)
        {
            self.problem.units[unit].bytes += OLD_VERSIONS * shard_bytes(&[flow.graph.variable(variable)], 0);
        }
        job.is_read = matches!(node.op, Op::Read(_));
        job.chained |= matches!(node.op, Op::Read(variable) | Op::Lookup(variable) | Op::FindKeys(variable) if flow.late_variables[variable.index()]);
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
                handover_seconds: flow.costs.handover(bytes),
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
                ("write", costs.touch(flow.bytes(flow.node(id).inputs[0])))
            }
            _ => ("read", 0.0),
        };
        let seconds = (estimate + costs.instruction_seconds) * costs.timings.factor(name, id);
        if let Some(unit) = flow.node(id).op.variable().and_then(|variable| self.drifting_unit(variable)) {
            return Ok((Site::Unit(unit), seconds));
        }
        let (spot, seconds) = match (&flow.node(id).op, flow.layout(id)) {
            _ if flow.needs_task(id) => return Ok((Site::Unit(self.unit(id)?), seconds)),
            _ if let Some(distribution) = flow.distribution(id) => {
                (Spot::Wide, self.share_among_shards(distribution.variable, seconds))
            }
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
                (Spot::Wide, self.share_among_shards(flow.keyed_variable(key), seconds))
            }
            (Op::Pure(_) | Op::ReplicaIndex { .. }, _) => (Spot::Wide, seconds),
            _ => (
                Spot::Wide,
                if self.problem.machines > 1 { costs.remote_hop(0) } else { 0.0 } + costs.local_hop(),
            ),
        };
        Ok((Site::Fixed(spot), seconds))
    }

    /// Charges each of a variable's homes for its share of some work, and gives that share.
    fn share_among_shards(&mut self, variable: VariableRef, seconds: f64) -> f64 {
        let homes = self.homes(variable);
        let share = seconds / homes.len() as f64;
        homes.into_iter().for_each(|task| self.problem.busy[task] += share);
        share
    }

    fn homes(&self, variable: VariableRef) -> Vec<usize> {
        self.room.positions(&self.placement.homes[variable.index()])
    }

    /// The unit that a node belongs to, narrowed to the tasks on which the node can run.
    fn unit(&mut self, id: NodeId) -> Result<usize, GraphError> {
        let (flow, room, anchor) = (self.flow, self.room, self.constraints.anchor(id));
        let bytes = flow.least_memory(id);
        let updated = || self.drifting_unit(self.updated_by(id)?);
        if let Some(unit) = self.units.get(&anchor).copied().or_else(updated)
            && self.problem.units[unit].tasks.iter().all(|&task| room.free_bytes[task] >= bytes)
        {
            return Ok(unit);
        }
        let unit = *self.units.entry(anchor).or_insert(self.problem.units.len());
        let is_new = unit == self.problem.units.len();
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
        let home = self.homes(self.updated_by(id).filter(|&it| self.drifting_unit(it).is_none())?)[0];
        (self.room.free_bytes[home] >= self.flow.least_memory(id)).then(|| Allowed::only([home]))
    }

    /// The variable on whose task a node should run, as part of its update.
    fn updated_by(&self, id: NodeId) -> Option<VariableRef> {
        self.affinity?.updaters.get(&id).copied().filter(|_| self.flow.is_free(id))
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
