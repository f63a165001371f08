//! Finds the machines whose parts another could run, with nobody waiting to hear that they have staged a step.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{NodeId, Pure};
use stepwise_program::{Action, Backup, MachineId, Place};

use crate::net::{Net, Size, WireId, Wires, Work};

/// What each machine of a plan does.
pub(crate) struct Parts(pub BTreeMap<MachineId, Part>);

#[derive(Default)]
pub(crate) struct Part {
    /// Whether it keeps something between steps, or does what no other machine can or may.
    pub is_bound: bool,
    /// The nodes that each of its tasks has work for.
    pub nodes: BTreeMap<u16, BTreeSet<NodeId>>,
}

pub(crate) fn find_parts(net: &Net, root: MachineId) -> Parts {
    let mut parts = BTreeMap::from([(root, Part { is_bound: true, ..Part::default() })]);
    for work in &net.work {
        let part = parts.entry(work.place.machine()).or_default();
        part.is_bound |= is_bound(work);
        if let Place::Task(task) = work.place {
            part.nodes.entry(task.index).or_default().extend(work.action.as_ref().map(|_| work.node));
        }
    }
    Parts(parts)
}

/// Sees to it that parts with backups have nothing left to do once the others have all that they send. False if that was so already.
pub(crate) fn tie_loose_ends(net: &mut Net, backups: &[Backup], root: MachineId) -> bool {
    let (backed, before) = (BTreeSet::from_iter(backups.iter().map(|backup| backup.part)), net.work.len());
    let mut loose_ends = loose_ends(net);
    loose_ends.retain(|place, _| backed.contains(&place.machine()));
    report_to_root(net, loose_ends, root);
    net.work.len() > before
}

fn is_bound(work: &Work) -> bool {
    match &work.action {
        Some(Action::Compute(pure)) if !pure.is_repeatable() => true,
        Some(Action::Recall { .. } | Action::Preview { .. } | Action::Feed(_) | Action::ReadUpload(_)) => {
            true
        }
        // What gives nothing is done for its effect.
        Some(action) => action.shard().is_some() || work.outputs.is_empty(),
        None => work.mirror_hop.is_some(),
    }
}

/// For each place, an output of all the work there that no transfer to another machine is sure to wait for, such as a check.
fn loose_ends(net: &Net) -> BTreeMap<Place, Wires> {
    let (mut is_awaited, mut ends) = (vec![false; net.wires.len()], BTreeMap::<_, Wires>::new());
    for work in net.work.iter().rev() {
        if !work.outputs().any(|wire| is_awaited[wire.index()]) {
            ends.entry(work.place).or_default().extend(work.outputs().next());
        }
        let is_choice = matches!(work.action, Some(Action::Compute(Pure::Choose(_))));
        let inputs = &work.inputs[..if is_choice { 1 } else { work.inputs.len() }];
        inputs.iter().chain(&work.after).for_each(|wire| is_awaited[wire.index()] = true);
    }
    ends
}

/// Rule: a check that feeds no write still runs before its step commits, since the root waits for a signal from behind it.
fn report_to_root(net: &mut Net, loose_ends: BTreeMap<Place, Wires>, root: MachineId) {
    let mut on_agents = BTreeMap::<MachineId, Wires>::new();
    for (place, after) in loose_ends {
        let (machine, mut token) = (place.machine(), signal(net, place, after));
        if place != Place::Agent(machine) {
            token = carry(net, token, machine);
        }
        on_agents.entry(machine).or_default().push(token);
    }
    for (machine, after) in on_agents {
        let token = signal(net, Place::Agent(machine), after);
        carry(net, token, root);
    }
}

fn signal(net: &mut Net, place: Place, after: Wires) -> WireId {
    let work = Work::new(Action::Signal, place, [], net.wire(after[0]).node);
    net.push(Work { after, ..work }, [Size::default()], true)[0]
}

fn carry(net: &mut Net, token: WireId, to: MachineId) -> WireId {
    let work = Work::new(Action::Receive, Place::Agent(to), [token], net.wire(token).node);
    net.push(Work { action: None, ..work }, [Size::default()], true)[0]
}
