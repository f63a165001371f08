//! Tells a client where a step's variables and operations are.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::Step;
use stepwise_program::{Action, Place, Program, TaskId};
use stepwise_protocol::client::{CompiledId, Error, Placement, Reply, SessionId};

use super::installs::Layout;
use crate::context::Context;
use crate::outbox::Caller;
use crate::workspace::Workspace;

impl Workspace {
    pub fn report_placement(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        id: CompiledId,
    ) -> Result<(), Error> {
        self.check_access(cx, session)?;
        let placement = self.sessions[&session].compiled.get(&id).and_then(|compiled| {
            Some(placement(cx, &compiled.step, self.plans.entries[&compiled.fingerprint].layout.as_ref()?))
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
