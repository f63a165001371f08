//! Runs a plan on the workers' own executors, all in this process, beside the serial interpreter.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::serial::Interpreter;
use stepwise_graph::{Op, Step, Variable, VariableRef};
use stepwise_planner::Plan;
use stepwise_program::{Homes, MachineId, Place, ShardRef};
use stepwise_protocol::step::{Launch, Watermark};
use stepwise_protocol::{Epoch, PlanId, ShardId, StepKey, Ticket, VariableId, Version, WorkspaceId};
use stepwise_shard::{Packing, Shard};
use stepwise_tensor::Tensor;
use stepwise_worker::{Event, Executor, Shards};

use crate::validate::{holders, programs};

pub const WORKSPACE: WorkspaceId = WorkspaceId(0);
const EPOCH: Epoch = Epoch(1);

pub struct Runner<'a> {
    step: &'a Step,
    plan: &'a Plan,
    homes: &'a [Homes],
    processes: BTreeMap<Place, (Executor, Shards)>,
    versions: Vec<Version>,
    launched: u64,
    serial: Interpreter,
    /// The bytes that each machine has sent to others.
    pub sent_bytes: BTreeMap<MachineId, usize>,
    /// The bytes that each machine has received from others.
    pub received_bytes: BTreeMap<MachineId, usize>,
}

fn shard_id(ShardRef { variable, index }: ShardRef) -> (WorkspaceId, ShardId) {
    (WORKSPACE, ShardId { variable: VariableId(variable.0), index })
}

fn shards(step: &Step) -> impl Iterator<Item = (&Variable, ShardRef)> {
    step.graph.variables().iter().zip((0..).map(VariableRef)).flat_map(|(declared, variable)| {
        (0..declared.sharding().shards).map(move |index| (declared, ShardRef { variable, index }))
    })
}

/// The processes that hold shards, with those shards as their initializers make them.
pub fn first_shards(step: &Step, plan: &Plan, homes: &[Homes]) -> BTreeMap<Place, (Executor, Shards)> {
    let mut processes: BTreeMap<Place, (Executor, Shards)> = BTreeMap::new();
    for (variable, shard) in shards(step) {
        let rows = variable.sharding().range(shard.index);
        let value = variable.init.rows(variable.dtype, &variable.shape, rows.clone()).unwrap();
        let value = value.reshaped(shape_of(variable, &value)).unwrap();
        for holder in holders(plan, homes, shard) {
            let copy = match variable.is_sparse() {
                true => Shard::sparse(
                    rows.clone(),
                    Packing::empty(variable.dtype, variable.row_shape()).unwrap(),
                    Version::default(),
                ),
                false => Shard::new(rows.start, value.clone(), Version::default()),
            };
            processes.entry(holder).or_default().1.insert(shard_id(shard), copy);
        }
    }
    processes
}

/// Requires every copy of every shard to equal the serial run's.
pub fn assert_shards_equal(
    step: &Step,
    plan: &Plan,
    homes: &[Homes],
    processes: &BTreeMap<Place, (Executor, Shards)>,
    serial: &Interpreter,
) {
    for (variable, shard) in shards(step) {
        let (whole, rows) =
            (serial.read(&variable.name).unwrap().unwrap(), variable.sharding().range(shard.index));
        let expected = &whole.bytes()[rows.start * whole.row_bytes()..rows.end * whole.row_bytes()];
        for holder in holders(plan, homes, shard) {
            let (copy, mut held) = (&processes[&holder].1[&shard_id(shard)], vec![0; expected.len()]);
            copy.copy_range(copy.head(), rows.clone(), &mut held).unwrap();
            assert!(copy.rows() == rows && held == expected, "'{}' differs on {holder:?}", variable.name);
        }
    }
}

pub fn launch_of(key: StepKey, plan: PlanId, versions: Vec<Version>) -> Launch {
    Launch {
        priority: Default::default(),
        tenant: Default::default(),
        key,
        plan,
        versions,
        shard_versions: Vec::new(),
        predecessors: Vec::new(),
        watermark: Watermark::default(),
        trace: None,
        reader: None,
        may_spill: false,
        absent: Box::default(),
    }
}

impl<'a> Runner<'a> {
    pub fn new(step: &'a Step, plan: &'a Plan, homes: &'a [Homes], mut serial: Interpreter) -> Self {
        let variables = step.graph.variables();
        let mut processes = first_shards(step, plan, homes);
        for (place, program) in programs(plan) {
            let (executor, _) = processes.entry(place).or_default();
            executor.install(
                PlanId(0),
                program.clone(),
                (0..variables.len() as u32).map(VariableId).collect(),
            );
            executor.enter(WORKSPACE, EPOCH);
        }
        serial.declare(variables).unwrap();
        let (versions, [sent_bytes, received_bytes]) =
            (vec![Version::default(); variables.len()], Default::default());
        Self { step, plan, homes, processes, versions, launched: 0, serial, sent_bytes, received_bytes }
    }

    /// Runs steps, all in flight at once, and requires every fetch and every copy of a shard to equal the serial run's.
    pub fn run(&mut self, feeds: &[Vec<Tensor>]) {
        let expected: Vec<_> = feeds.iter().map(|feeds| self.serial.run(self.step, feeds).unwrap()).collect();
        feeds.iter().for_each(|feeds| self.launch(feeds));
        assert_eq!(self.drain().unwrap(), expected);
        assert!(self.processes.values().all(|(executor, _)| executor.is_empty()));
        assert_shards_equal(self.step, self.plan, self.homes, &self.processes, &self.serial);
    }

    /// Runs a step that fails serially, and gives the message with which it fails here.
    pub fn fail(mut self, feeds: &[Tensor]) -> String {
        self.serial.run(self.step, feeds).unwrap_err();
        self.launch(feeds);
        self.drain().unwrap_err()
    }

    fn launch(&mut self, feeds: &[Tensor]) {
        self.launched += 1;
        let key = StepKey { workspace: WORKSPACE, epoch: EPOCH, ticket: Ticket(self.launched) };
        let launch = launch_of(key, PlanId(0), self.versions.clone());
        for (&place, (executor, _)) in &mut self.processes {
            executor.launch(
                &launch,
                if place == Place::Agent(self.plan.root) { feeds.to_vec() } else { Vec::new() },
            );
        }
        for node in self.step.graph.nodes() {
            if let Op::Update(variable, _) = node.op {
                self.versions[variable.index()] = key.version();
            }
        }
    }

    fn drain(&mut self) -> Result<Vec<Vec<Tensor>>, String> {
        let (mut fetched, mut awake) = (BTreeMap::new(), BTreeSet::from_iter(self.processes.keys().copied()));
        while let Some(place) = awake.pop_last() {
            let (executor, shards) = self.processes.get_mut(&place).unwrap();
            let mut events = Vec::new();
            while executor.is_ready() {
                executor.advance(shards, &mut events);
            }
            for event in events {
                match event {
                    Event::ReadBatch(_) | Event::ReadUpload(..) => unreachable!("no graph here reads files"),
                    Event::GuestEnded(..) => unreachable!("no guest is installed here"),
                    Event::RunStage(_) => unreachable!("no graph here has code of its own"),
                    Event::Send(to, transfer) => {
                        if to.machine() != place.machine() {
                            let bytes: usize =
                                transfer.tensors.iter().map(|tensor| tensor.bytes().len()).sum();
                            *self.sent_bytes.entry(place.machine()).or_default() += bytes;
                            *self.received_bytes.entry(to.machine()).or_default() += bytes;
                        }
                        self.processes.get_mut(&to).unwrap().0.deliver(transfer);
                        awake.insert(to);
                    }
                    Event::Done(key, fetches) if place == Place::Agent(self.plan.root) => {
                        drop(fetched.insert(key, fetches))
                    }
                    Event::Done(..) => {}
                    Event::Failed(_, failure) => {
                        return Err(self.step.graph.blame(failure.node, failure.message).to_string());
                    }
                }
            }
        }
        Ok(fetched.into_values().collect())
    }
}

fn shape_of<'a>(variable: &Variable, rows: &'a Tensor) -> &'a [usize] {
    if variable.shape.is_empty() { &[] } else { rows.shape() }
}
