//! Runs a plan on the workers' own executors, all in this process, beside the serial interpreter.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::serial::Interpreter;
use stepwise_graph::{Op, Step};
use stepwise_planner::{Homes, MachineId, Place, Plan};
use stepwise_protocol::shard::Shard;
use stepwise_protocol::step::{Launch, Watermark};
use stepwise_protocol::{Epoch, PlanId, ShardId, StepId, StepKey, VariableId, Version, WorkspaceId};
use stepwise_tensor::Tensor;
use stepwise_worker::{Event, Executor, Shards};

use crate::validate::programs;

const WORKSPACE: WorkspaceId = WorkspaceId(0);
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

fn shard_id(variable: usize, index: usize) -> (WorkspaceId, ShardId) {
    (WORKSPACE, ShardId { variable: VariableId(variable as u32), index: index as u32 })
}

impl<'a> Runner<'a> {
    pub fn new(step: &'a Step, plan: &'a Plan, homes: &'a [Homes], mut serial: Interpreter) -> Self {
        let variables = step.graph.variables();
        let mut processes: BTreeMap<Place, (Executor, Shards)> = BTreeMap::new();
        for (place, program) in programs(plan) {
            let (executor, _) = processes.entry(place).or_default();
            executor.install(
                PlanId(0),
                program.clone(),
                (0..variables.len() as u32).map(VariableId).collect(),
            );
            executor.enter(WORKSPACE, EPOCH);
        }
        for (position, (variable, homes)) in variables.iter().zip(homes).enumerate() {
            for (index, &home) in homes.iter().enumerate() {
                let rows = variable.sharding().range(index as u32);
                let value = variable.init.rows(variable.dtype, &variable.shape, rows.clone()).unwrap();
                let shard = Shard::new(
                    rows.start,
                    value.reshaped(shape_of(variable, &value)).unwrap(),
                    Version::default(),
                );
                processes.entry(Place::Task(home)).or_default().1.insert(shard_id(position, index), shard);
            }
        }
        serial.declare(variables).unwrap();
        let (versions, [sent_bytes, received_bytes]) =
            (vec![Version::default(); variables.len()], Default::default());
        Self { step, plan, homes, processes, versions, launched: 0, serial, sent_bytes, received_bytes }
    }

    /// Runs steps, all in flight at once, and requires every fetch and variable to equal the serial run's.
    pub fn run(&mut self, feeds: &[Vec<Tensor>]) {
        let expected: Vec<_> = feeds.iter().map(|feeds| self.serial.run(self.step, feeds).unwrap()).collect();
        feeds.iter().for_each(|feeds| self.launch(feeds));
        assert_eq!(self.drain().unwrap(), expected);
        assert!(self.processes.values().all(|(executor, _)| executor.is_empty()));
        for (position, (variable, homes)) in self.step.graph.variables().iter().zip(self.homes).enumerate() {
            let shard = |(index, &home)| {
                self.processes[&Place::Task(home)].1[&shard_id(position, index)].value().bytes()
            };
            let bytes: Vec<u8> = homes.iter().enumerate().flat_map(shard).copied().collect();
            assert!(
                bytes == self.serial.read(&variable.name).unwrap().bytes(),
                "'{}' differs",
                variable.name
            );
        }
    }

    /// Runs a step that fails serially, and gives the message with which it fails here.
    pub fn fail(mut self, feeds: &[Tensor]) -> String {
        self.serial.run(self.step, feeds).unwrap_err();
        self.launch(feeds);
        self.drain().unwrap_err()
    }

    fn launch(&mut self, feeds: &[Tensor]) {
        self.launched += 1;
        let key = StepKey { workspace: WORKSPACE, epoch: EPOCH, ticket: StepId(self.launched) };
        let launch = Launch {
            priority: Default::default(),
            key,
            plan: PlanId(0),
            versions: self.versions.clone(),
            watermark: Watermark::default(),
            trace: None,
        };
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
                    Event::ReadBatch(_) => unreachable!("no graph here reads files"),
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

fn shape_of<'a>(variable: &stepwise_graph::Variable, rows: &'a Tensor) -> &'a [usize] {
    if variable.shape.is_empty() { &[] } else { rows.shape() }
}
