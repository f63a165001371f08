//! Tells clients and the dashboard where a step's variables and operations are.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{NodeId, Step};
use stepwise_program::{Action, MachineId, Place, Program, TaskId};
use stepwise_protocol::client::{CompiledId, Error, Placement, Reply, SessionId};
use stepwise_protocol::watch::{GraphPart, PlanView};

use super::Plans;
use super::installs::PlanEntry;
use super::layout::Layout;
use crate::context::Context;
use crate::outbox::Caller;

/// Once the plans in one answer take this much of `compiled_bytes`, the rest are left out of it.
const MOST_VIEWED_BYTES: u64 = 256 << 20;
/// The least that an operation counts for in that, since its name and its line are copied.
const VIEWED_OPERATION_BYTES: u64 = 4096;

impl Plans {
    pub fn plan_views(&self, cx: &Context) -> Vec<PlanView> {
        let mut viewed_bytes = 0;
        let installed = self.entries.values().filter(|entry| entry.route().is_some());
        let viewed = installed.take_while(|entry| {
            let has_room = viewed_bytes < MOST_VIEWED_BYTES;
            let operations = entry.compiled.step.graph.nodes().len() as u64;
            viewed_bytes += entry.footprint.bytes().max(operations * VIEWED_OPERATION_BYTES);
            has_room
        });
        viewed.filter_map(|entry| view(cx, entry)).collect()
    }

    pub fn report_placement(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        id: CompiledId,
    ) -> Result<(), Error> {
        let placement = self.sessions[&session].compiled.get(&id).and_then(|compiled| {
            Some(placement(cx, &compiled.step, self.entries[&compiled.fingerprint].layout.as_ref()?))
        });
        let placement = placement.ok_or_else(|| Error::Invalid("the step has no plan just now".into()))?;
        cx.out.reply(caller, Ok(Reply::Placement(placement)));
        Ok(())
    }
}

fn placement(cx: &Context, step: &Step, layout: &Layout) -> Placement {
    let name = |place| match place {
        Place::Task(task) => cx.task_name(task).to_owned(),
        Place::Agent(machine) => cx.ledger.machines[machine.index()].name.clone(),
    };
    let mut sites = BTreeMap::new();
    let operations = step.graph.nodes().iter().zip(places_of_nodes(step, layout)).map(|(node, places)| {
        let next = sites.len();
        (node.op.name(&step.graph), node.origin.to_string(), *sites.entry(places).or_insert(next))
    });
    let operations = operations.collect();
    let mut sites = Vec::from_iter(sites);
    sites.sort_by_key(|(_, position)| *position);
    let variables = step.graph.variables().iter().zip(&layout.homes).map(|(variable, homes)| {
        (variable.name.clone(), homes.iter().map(|&home| name(Place::Task(home))).collect())
    });
    let sites = sites.into_iter().map(|(places, _)| places.into_iter().map(name).collect()).collect();
    Placement { variables: variables.collect(), sites, operations }
}

/// The tasks that work for each node or, if none does, the agents.
fn places_of_nodes(step: &Step, layout: &Layout) -> Vec<BTreeSet<Place>> {
    let mut places = vec![BTreeSet::new(); step.graph.nodes().len()];
    let mut add = |place, program: &Program| {
        for instruction in &program.instructions {
            if !matches!(
                instruction.action,
                Action::Send { .. } | Action::Receive | Action::Signal | Action::Fetch(_)
            ) && let Some(places) = places.get_mut(instruction.node.index())
            {
                places.insert(place);
            }
        }
    };
    for (&machine, part) in &layout.plan.machines {
        add(Place::Agent(machine), &part.agent);
        part.tasks.iter().for_each(|(&index, program)| add(Place::Task(TaskId { machine, index }), program));
    }
    let is_task = |place: &Place| matches!(place, Place::Task(_));
    places.iter_mut().filter(|places| places.iter().any(is_task)).for_each(|places| places.retain(is_task));
    places
}

/// None unless it is installed.
fn view(cx: &Context, entry: &PlanEntry) -> Option<PlanView> {
    let (id, layout, step) = (entry.route()?.plan, entry.layout.as_ref()?, &entry.compiled.step);
    let machines: Vec<MachineId> = layout.plan.machines.keys().copied().collect();
    let position = |machine| machines.binary_search(&machine).ok().map(|at| at as u32);
    let homes = |mut tasks: Vec<TaskId>| {
        tasks.sort_unstable();
        tasks.dedup();
        let names = |tasks: &[TaskId]| tasks.iter().map(|&task| cx.task_name(task).to_owned()).collect();
        let by_machine = tasks.chunk_by(|a, b| a.machine == b.machine);
        by_machine.filter_map(|tasks| Some((position(tasks[0].machine)?, names(tasks)))).collect()
    };
    let variables = step.graph.variables().iter().zip(&layout.homes).map(|(variable, tasks)| GraphPart {
        variable: Some((variable.name.clone(), variable.ty().to_string())),
        operations: Vec::new(),
        homes: homes(tasks.clone()),
    });
    let describe = |node: NodeId| {
        let node = step.graph.nodes().get(node.index())?;
        Some((node.op.name(&step.graph), node.origin.to_string()))
    };
    let operations = nodes_by_tasks(layout).into_iter().map(|(tasks, nodes)| GraphPart {
        variable: None,
        operations: nodes.into_iter().filter_map(describe).collect(),
        homes: homes(tasks),
    });
    let traffic = (0..).zip(layout.plan.machines.values()).flat_map(|(from, part)| {
        part.sent_bytes.iter().filter_map(move |(&to, &bytes)| Some((from, position(to)?, bytes)))
    });
    let explanation = entry.explain()?;
    Some(PlanView {
        id,
        predicted_seconds: explanation.predicted_seconds,
        explanation: explanation.text,
        machines: machines.iter().map(|machine| cx.ledger.machines[machine.index()].name.clone()).collect(),
        parts: variables.chain(operations).collect(),
        traffic: traffic.collect(),
    })
}

fn nodes_by_tasks(layout: &Layout) -> BTreeMap<Vec<TaskId>, Vec<NodeId>> {
    let mut tasks_of: BTreeMap<NodeId, Vec<TaskId>> = BTreeMap::new();
    for task in layout.tasks() {
        let own = layout.plan.machines[&task.machine].tasks.get(&task.index);
        let instructions = own.map_or(&[][..], |program| &program.instructions);
        for instruction in instructions.iter().filter(|it| matches!(it.action, Action::Compute(_))) {
            let tasks = tasks_of.entry(instruction.node).or_default();
            if tasks.last() != Some(&task) {
                tasks.push(task);
            }
        }
    }
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    tasks_of.into_iter().for_each(|(node, tasks)| groups.entry(tasks).or_default().push(node));
    groups
}
