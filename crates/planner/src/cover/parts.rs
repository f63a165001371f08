//! Finds the machines whose parts another could run, with nobody waiting to hear that they have staged a step.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::ops::ReadBatch;
use stepwise_graph::{NodeId, Pure};
use stepwise_program::{Action, Backup, MachineId, Place};

use crate::net::{Dispatch, Net, Size, WireId, Wires, Work};

/// A reader holds the window that it is in and the next, and its pages and footers are taken to be as large as both.
const WINDOWS_OF_A_READER: u64 = 4;

/// What each machine of a plan does.
pub(crate) struct Parts(pub BTreeMap<MachineId, Part>);

#[derive(Default)]
pub(crate) struct Part {
    /// Whether it holds shards, or does what no other machine can or may.
    pub is_bound: bool,
    /// Whether it has registers. Only a post can have those on two machines.
    pub owns: bool,
    /// By index.
    pub tasks: BTreeMap<u16, TaskPart>,
}

#[derive(Default)]
pub(crate) struct TaskPart {
    /// The nodes that it has work for.
    pub nodes: BTreeSet<NodeId>,
    /// About what it holds of the files that it reads.
    pub window_bytes: u64,
}

/// A second reader of a bucket doubles what is downloaded, so parts that read one are bound unless backups have been `asked_for`.
pub(crate) fn find_parts(net: &Net, root: MachineId, asked_for: bool) -> Parts {
    let mut parts = BTreeMap::from([(root, Part { is_bound: true, ..Part::default() })]);
    for work in &net.work {
        let part = parts.entry(work.place.machine()).or_default();
        part.is_bound |= is_bound(work, asked_for);
        part.owns |= is_keep(work);
        if let Place::Task(task) = work.place {
            let task = part.tasks.entry(task.index).or_default();
            task.nodes.extend(work.action.as_ref().map(|_| work.node));
            if let Some(Action::Compute(Pure::ReadBatch(ReadBatch { dataset }))) = &work.action {
                let batches = u64::from(dataset.window_rows.div_ceil(dataset.batch_rows.max(1)));
                let bytes = net.bytes(work.outputs()).saturating_mul(WINDOWS_OF_A_READER * batches);
                task.window_bytes = task.window_bytes.saturating_add(bytes);
            }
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

fn is_keep(work: &Work) -> bool {
    matches!(work.action, Some(Action::Keep(_)))
}

fn is_bound(work: &Work, may_download_twice: bool) -> bool {
    match &work.action {
        // Any machine may be given a replica, and so has to have its files.
        Some(Action::Compute(Pure::ReadBatch(read))) => {
            read.dataset.folder.starts_with("s3://") && !may_download_twice
        }
        Some(Action::Compute(pure)) if !pure.is_repeatable() => true,
        Some(Action::Preview { .. } | Action::Feed(_) | Action::ReadUpload(_)) => true,
        Some(Action::Keep(_)) => false,
        // What gives nothing is done for its effect.
        Some(action) => action.shard().is_some() || work.outputs.is_empty(),
        None => work.mirror_hop.is_some(),
    }
}

/// For each place, an output of all the work there that no transfer to another machine is sure to wait for, such as a check.
///
/// Rule: all that a post keeps is among them, so that a step commits only after some host has sent its registers to the others.
fn loose_ends(net: &Net) -> BTreeMap<Place, Wires> {
    let (mut is_awaited, mut ends) = (vec![false; net.wires.len()], BTreeMap::<_, Wires>::new());
    for work in net.work.iter().rev() {
        if is_keep(work) {
            ends.entry(work.place).or_default().extend(work.needs());
        } else if !work.outputs().any(|wire| is_awaited[wire.index()]) {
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
        // It must not overtake a post's registers, which trail.
        net.set_dispatch(token, if machine.is_post() { Dispatch::Trailing } else { Dispatch::Early });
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
