//! Gives the leaves of a step's exchanges a second machine each, which does all that they do.
//!
//! A machine's leaves are its tasks' work and its agent's share of that. They keep nothing from step to step, and give the same bits
//! anywhere. So its *twin* is sent all that they are sent, and sends what they send to the same receives. A receive takes the first
//! transfer and drops the second, so the chain between steps waits only for the quicker of the two. A commit still waits for both.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use stepwise_graph::TaskKind;
use stepwise_program::{Action, MachineId, Place, TaskId};

use crate::flow::Flow;
use crate::net::{Net, Wire, WireId, Work};
use crate::{Cluster, Task};

/// Repeats the leaves of as many machines as there are idle ones for. What twins send is left to `bundle`.
pub(crate) fn repeat_leaves(mut net: Net, flow: &Flow, cluster: &Cluster) -> Net {
    let twins = choose(&net, flow, cluster);
    let mut repeater =
        Repeater { sources: FxHashMap::default(), brought: FxHashMap::default(), net: &mut net };
    for at in 0..repeater.net.work.len() {
        let work = repeater.net.work[at].clone();
        let Some(&twin) = twins.get(&work.place.machine()) else { continue };
        match (&work.action, work.inputs.first().map(|&input| repeater.net.wire(input).place), work.place) {
            (None, Some(Place::Agent(_)), Place::Agent(_)) => {
                _ = repeater.sources.insert(WireId(work.outputs.start), work.inputs[0])
            }
            (Some(_), _, Place::Agent(_)) if !work.is_of_leaf => {}
            _ => repeater.repeat(work, twin),
        }
    }
    net
}

/// The least steady machines get twins first, and get the steadiest. One that has shards, or work that must run once or in a certain
/// place, gets none.
fn choose(net: &Net, flow: &Flow, cluster: &Cluster) -> BTreeMap<MachineId, MachineId> {
    let (mut tasks, mut barred) = (BTreeMap::<MachineId, BTreeSet<TaskId>>::new(), BTreeSet::new());
    for work in &net.work {
        tasks.entry(work.place.machine()).or_default().extend(cluster.task(work.place).map(|task| task.id));
        let is_bound = match &work.action {
            Some(Action::ReadUpload(_)) => true,
            Some(Action::Compute(pure)) if !pure.is_repeatable() => true,
            Some(action) => action.shard().is_some() || flow.node(work.node).constraint != Default::default(),
            None => false,
        };
        barred.extend(is_bound.then_some(work.place.machine()));
    }
    barred.extend(cluster.cuts.iter().flat_map(|&(one, other)| [one, other]));
    let ranked = |machines: BTreeSet<MachineId>| {
        let mut machines = Vec::from_iter(machines.difference(&barred).copied());
        machines.sort_by(|&a, &b| flow.costs.unsteadiness(a).total_cmp(&flow.costs.unsteadiness(b)));
        machines
    };
    let is_idle = |task: &&Task| {
        task.spec.kind == TaskKind::Compute && !task.spare && !tasks.contains_key(&task.id.machine)
    };
    let mut idle = ranked(cluster.tasks.iter().filter(is_idle).map(|task| task.id.machine).collect());
    let pair = |machine: MachineId| {
        let suits = |&twin: &MachineId| {
            tasks[&machine].iter().all(|&task| {
                let [own, other] =
                    [machine, twin].map(|machine| cluster.task(Place::Task(TaskId { machine, ..task })));
                own.zip(other)
                    .is_some_and(|(own, other)| is_idle(&other) && other.free_bytes() >= own.free_bytes())
            })
        };
        Some((machine, idle.remove(idle.iter().position(suits)?)))
    };
    let working = tasks.iter().filter(|(_, tasks)| !tasks.is_empty()).map(|(&machine, _)| machine);
    ranked(working.collect()).into_iter().rev().filter_map(pair).collect()
}

struct Repeater<'a> {
    net: &'a mut Net,
    /// For each wire that came to a twinned machine from another, the wire there.
    sources: FxHashMap<WireId, WireId>,
    /// The twin's copy of each wire that leaves read and do not make.
    brought: FxHashMap<WireId, WireId>,
}

impl Repeater<'_> {
    fn repeat(&mut self, mut work: Work, twin: MachineId) {
        for wire in work.inputs.iter_mut().chain(&mut work.after) {
            *wire = self.net.twin_wires.get(wire).copied().unwrap_or_else(|| self.bring(*wire, twin));
        }
        work.place = match work.place {
            Place::Agent(_) => Place::Agent(twin),
            Place::Task(task) => Place::Task(TaskId { machine: twin, ..task }),
        };
        let originals = work.outputs();
        let copies = self.push_like(work);
        self.net.twin_wires.extend(originals.zip(copies));
    }

    /// Sends the twin a wire from where its machine had it, or else from that machine.
    fn bring(&mut self, wire: WireId, twin: MachineId) -> WireId {
        if let Some(&copy) = self.brought.get(&wire) {
            return copy;
        }
        let source = self.sources.get(&wire).copied().unwrap_or(wire);
        let work = Work::new(Action::Receive, Place::Agent(twin), [source], self.net.wire(wire).node);
        let copy = self.push_like(Work { action: None, outputs: wire.0..wire.0 + 1, ..work })[0];
        self.brought.insert(wire, copy);
        copy
    }

    /// Adds work whose outputs are like those that it names so far.
    fn push_like(&mut self, work: Work) -> Vec<WireId> {
        let (place, originals) =
            (work.place, Vec::from_iter(work.outputs().map(|wire| *self.net.wire(wire))));
        let copies = self.net.push(work, originals.iter().map(|wire| wire.size), true);
        for (copy, original) in copies.iter().zip(originals) {
            self.net.wires[copy.index()] = Wire { place, ..original };
        }
        copies.to_vec()
    }
}
