//! Writes backups into the machines' finished plans.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_program::{Action, Backup, MachineId, MachinePlan, Place, Repeats};

/// The machines that have a backup, and those that have nothing but guests.
pub(super) fn excused(backups: &[Backup], has_work: impl Fn(MachineId) -> bool) -> BTreeSet<MachineId> {
    let idle = backups.iter().map(|backup| backup.host).filter(|&host| !has_work(host));
    idle.chain(backups.iter().map(|backup| backup.part).filter(|part| !part.is_post())).collect()
}

/// Gives each host a copy of its guest's part, and links it to all who send to that part or hear from it.
pub(super) fn seat_guests(
    machines: &mut BTreeMap<MachineId, MachinePlan>,
    backups: &[Backup],
    excused: BTreeSet<MachineId>,
) {
    if backups.is_empty() {
        return;
    }
    let mut senders = senders(machines.iter().map(|(&machine, part)| (machine, part)));
    let (mut links, mut guests) = (BTreeSet::new(), Vec::new());
    let table = Repeats { backups: backups.to_vec(), excused, ..Repeats::default() };
    for &Backup { part, host, .. } in backups {
        let repeats = Repeats { senders: senders[&part].clone(), ..Repeats::default() };
        guests.push((host, part, MachinePlan { repeats, ..machines[&part].clone() }));
        let hosts = |&peer: &MachineId| table.backups_of(peer).map(|it| it.host).chain([peer]);
        let peers = machines[&part].peers.iter().chain(part.is_post().then_some(&part));
        let others = peers.flat_map(hosts).filter(|&other| other != host);
        links.extend(others.flat_map(|other| [(host, other), (other, host)]));
    }
    machines.retain(|part, _| !part.is_post());
    for (machine, part) in machines.iter_mut() {
        assert!(
            part.children.is_empty() || !table.excused.contains(machine),
            "no launch waits for a laggard"
        );
        part.repeats = Repeats { senders: senders.remove(machine).unwrap_or_default(), ..table.clone() };
        let linked = links.range((*machine, MachineId(0))..=(*machine, MachineId(u32::MAX)));
        part.peers.extend(linked.map(|&(_, peer)| peer));
        part.peers.retain(|peer| !peer.is_post());
        part.peers.sort_unstable();
        part.peers.dedup();
    }
    for (host, part, guest) in guests {
        machines.entry(host).or_default().repeats.guests.insert(part, guest);
    }
}

/// Brings the lists of senders up to date on some machines whose programs have been edited.
pub(crate) fn refresh_senders(
    machines: &mut BTreeMap<MachineId, Arc<MachinePlan>>,
    edited: &BTreeSet<MachineId>,
    table: &Repeats,
) {
    let posts = machines.iter().filter_map(|(home, part)| part.repeats.guests.get_key_value(&home.post()));
    let parts = machines.iter().map(|(machine, part)| (machine, &**part)).chain(posts);
    let mut senders = senders(parts.map(|(&id, part)| (id, part)));
    for (machine, part) in machines.iter_mut().filter(|(machine, _)| edited.contains(machine)) {
        let repeats = &mut Arc::make_mut(part).repeats;
        repeats.senders = senders.remove(machine).unwrap_or_default();
        (repeats.backups, repeats.excused) = (table.backups.clone(), table.excused.clone());
    }
}

/// For each machine, the one that sends to each of its agent's receives.
fn senders<'a>(
    machines: impl Iterator<Item = (MachineId, &'a MachinePlan)> + Clone,
) -> BTreeMap<MachineId, Vec<MachineId>> {
    let own =
        |(machine, part): (MachineId, &MachinePlan)| (machine, vec![machine; part.agent.receives() as usize]);
    let mut senders = BTreeMap::from_iter(machines.clone().map(own));
    for (machine, part) in machines {
        for instruction in &part.agent.instructions {
            if let Action::Send { to: Place::Agent(to), edge } = instruction.action {
                senders.get_mut(&to).expect("a send goes to a machine of the plan")[edge.index()] = machine;
            }
        }
    }
    senders
}
