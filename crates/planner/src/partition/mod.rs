//! From placed instructions to programs: transfers, their bundling into messages, and the launch tree.

mod bundle;
mod guests;
mod late_reads;
mod launch;
mod mirror;
mod piggyback;
mod programs;
mod stages;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(crate) use bundle::{Message, bundle};
pub(crate) use guests::refresh_senders;
pub(crate) use launch::MOST_FAN_OUT;
pub(crate) use mirror::mirror_writes;
pub(crate) use stages::check_stages;
use stepwise_program::{Action, Backup, MachineId, MachinePlan, Place};
pub(crate) use transfers::insert_transfers;

use crate::links::Links;
use crate::net::Net;
use crate::threads::Threads;

/// Each machine's programs, and its place in the launch tree.
pub(crate) fn machine_plans(
    (net, messages, order): (&Net, &[Message], &[u32]),
    (root, backups): (MachineId, &[Backup]),
    links: &Links,
    threads: Threads,
) -> BTreeMap<MachineId, Arc<MachinePlan>> {
    let mut machines = BTreeMap::from([(root, MachinePlan::default())]);
    let (programs, edges) = programs::cut(net, messages, order, threads);
    for (message, edge) in messages.iter().zip(edges) {
        if let Place::Agent(from) = message.from {
            let sender = machines.entry(from).or_default();
            sender.mirrored.extend(message.is_mirrored.then_some((message.to, edge)));
            sender.trailing.extend(message.trails(net).then_some((message.to, edge)));
            sender.riders.extend(message.least_lead.map(|lead| (message.to, edge, lead)));
            let due = message.due.filter(|_| message.to.machine() != from);
            sender.departures.extend(due.map(|due| (message.to, edge, due)));
        }
    }
    for (place, program) in programs {
        let machine = machines.entry(place.machine()).or_default();
        match place {
            Place::Agent(_) => machine.agent = program,
            Place::Task(task) => drop(machine.tasks.insert(task.index, program)),
        }
    }
    for message in messages.iter().filter(|it| it.from.machine().home() != it.to.machine().home()) {
        let sender = machines.entry(message.from.machine().home()).or_default();
        *sender.sent_bytes.entry(message.to.machine().home()).or_default() += message.bytes;
    }
    let mut pairs: BTreeSet<_> =
        messages.iter().map(|message| (message.from.machine(), message.to.machine())).collect();
    // Machines that write are the last to stage a step, and the others' word of theirs can go with what they send them.
    let writes = net.work.iter().filter(|work| matches!(work.action, Some(Action::Write(..))));
    let writers: BTreeSet<_> = writes.map(|work| work.place.machine()).collect();
    let uses = net.work.iter().filter(|work| work.action.as_ref().and_then(Action::shard).is_some());
    let holders: BTreeSet<_> = uses.map(|work| work.place.machine()).collect();
    let has_work =
        |machine| machines.get(&machine).is_some_and(|part| part.agent.slots > 0 || !part.tasks.is_empty());
    let excused = guests::excused(backups, |machine| machine == root || has_work(machine));
    let mut members =
        Vec::from_iter(machines.keys().copied().filter(|it| !it.is_post() && !excused.contains(it)));
    members.sort_by_key(|machine| (!writers.contains(machine), !holders.contains(machine)));
    let counts = [holders.len(), members.len()];
    members.extend(&excused);
    for (parent, child) in launch::tree(root, (members, counts), links) {
        machines.entry(child).or_default().parent = Some(parent);
        machines.entry(parent).or_default().children.push(child);
        pairs.insert((parent, child));
    }
    let both_ways: BTreeSet<_> =
        pairs.into_iter().filter(|(a, b)| a != b).flat_map(|(a, b)| [(a, b), (b, a)]).collect();
    both_ways.into_iter().for_each(|(machine, peer)| machines.entry(machine).or_default().peers.push(peer));
    guests::seat_guests(&mut machines, backups, excused);
    machines.into_iter().map(|(machine, part)| (machine, part.into())).collect()
}
