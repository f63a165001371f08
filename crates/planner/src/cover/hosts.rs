//! Chooses the machine that repeats each part. The least steady parts choose first, among their siblings, and each machine takes one guest.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::TaskKind;
use stepwise_program::{Backup, Cover, MachineId, Place, TaskId};

use super::parts::{Part, Parts};
use super::peers::Peers;
use crate::flow::Flow;
use crate::memory::MemoryFit;
use crate::partition::MOST_FAN_OUT;
use crate::pins::Pins;
use crate::place::Placement;
use crate::{Cluster, Task};

/// The backups, in order of part. Their memory costs the plan none of the steps that a client keeps in flight. Those that are to be `kept`
/// stay if they can, since a new host needs new links and has to read its guest's rows.
pub(crate) fn choose_hosts(
    (cover, most_machines): (Cover, usize),
    (Parts(parts), peers, kept): (&Parts, &Peers, &[Backup]),
    (flow, cluster, placement): (&Flow, &Cluster, &Placement),
    pins: &Pins,
    fit: &MemoryFit,
) -> Vec<Backup> {
    let is_present = |machine| cluster.tasks.iter().any(|task| task.id.machine == machine);
    // Any machine may then have to pass launches on, and any two may have to talk.
    if cluster.cuts.iter().any(|&(one, other)| is_present(one) && is_present(other)) {
        return Vec::new();
    }
    let (costs, is_always_awake) = (flow.costs, cover == Cover::Pairs);
    let unsteadiness = |machine: &MachineId| costs.unsteadiness(*machine).to_bits();
    let (bound, mut free): (Vec<_>, Vec<_>) = parts.keys().copied().partition(|it| parts[it].is_bound);
    // All that such a machine does goes to its post.
    free.retain(|it| !(parts[it].owns && parts[it].tasks.is_empty()));
    free.sort_by_key(unsteadiness);

    let is_late = |machine: &MachineId| costs.measure(*machine).is_late();
    let computing = cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Compute && !task.spare);
    let computing = BTreeSet::from_iter(computing.map(|task| task.id.machine));
    let mut hosts = Vec::from_iter(computing.into_iter().filter(|it| parts.contains_key(it) || !is_late(it)));
    // A guest would hold up the chain on a machine that owns rows.
    hosts.sort_by_key(|host| {
        (parts.get(host).map(|part| (is_late(host), part.is_bound || part.owns)), unsteadiness(host))
    });
    let idle = hosts.partition_point(|host| !parts.contains_key(host));
    let busy = hosts[idle..].iter().filter(|host| !parts[host].tasks.is_empty()).count();
    let most_idle = most_machines.saturating_sub(busy).min(idle);
    hosts.drain(most_idle..if is_always_awake { hosts.len() } else { idle });

    let chooser = Chooser {
        parts,
        cluster,
        placement,
        pins,
        steps: fit.most_in_flight.min(costs.steps_in_flight),
        fit,
    };
    let mut backups = Vec::new();
    // Launches pass only through the machines that a commit waits for.
    let mut uncovered = Vec::from_iter(free.into_iter().rev().take(bound.len() * MOST_FAN_OUT / 2));
    let mut seat = |part, candidates: Vec<MachineId>, hosts: &mut Vec<MachineId>| {
        let host = candidates.into_iter().find(|&host| chooser.suits(host, part));
        hosts.retain(|&other| Some(other) != host);
        backups.extend(host.map(|host| Backup { part, host, is_always_awake }));
        host.is_some()
    };
    uncovered.retain(|&part| {
        let former = kept.iter().filter(|it| it.part == part && hosts.contains(&it.host));
        !seat(part, former.map(|it| it.host).collect(), &mut hosts)
    });
    uncovered.retain(|&part| !seat(part, peers.nearest_first(part, &hosts), &mut hosts));
    // The only host that is left for a part may be its own machine, which can take another's guest.
    for part in uncovered.into_iter().filter(|part| hosts.contains(part)) {
        let can_swap = |it: &&mut Backup| chooser.suits(part, it.part) && chooser.suits(it.host, part);
        let host = backups.iter_mut().rfind(can_swap).map(|it| std::mem::replace(&mut it.host, part));
        backups.extend(host.map(|host| Backup { part, host, is_always_awake }));
    }
    backups.sort_by_key(|backup| backup.part);
    backups
}

struct Chooser<'a> {
    parts: &'a BTreeMap<MachineId, Part>,
    cluster: &'a Cluster,
    placement: &'a Placement,
    pins: &'a Pins<'a>,
    /// Those in flight.
    steps: u32,
    fit: &'a MemoryFit,
}

impl Chooser<'_> {
    /// Whether the host has a task like each of the part's under the same index, which the constraints allow and which has room.
    fn suits(&self, host: MachineId, machine: MachineId) -> bool {
        self.parts[&machine].tasks.iter().all(|(&index, guest)| {
            let [own, other] = [machine, host].map(|machine| TaskId { machine, index });
            let (Some(from), Some(to)) = (self.task(own), self.task(other)) else { return false };
            let resident = self.parts.get(&host).and_then(|part| part.tasks.get(&index));
            let needed_bytes = (self.fit.needs(own) + self.fit.needs(other))
                .saturating_mul(self.steps.into())
                .saturating_add(guest.window_bytes)
                .saturating_add(resident.map_or(0, |it| it.window_bytes));
            to.spec.kind == from.spec.kind
                && !to.spare
                && needed_bytes <= free_bytes(self.cluster, self.placement, other)
                && guest
                    .nodes
                    .iter()
                    .all(|&node| self.pins.allow(self.pins.anchor(node), &from.spec, &to.spec))
        })
    }

    fn task(&self, task: TaskId) -> Option<&Task> {
        self.cluster.task(Place::Task(task))
    }
}

/// Adds the guests' memory to that of their hosts' tasks.
pub(crate) fn count_guests(
    backups: &[Backup],
    cluster: &Cluster,
    placement: &Placement,
    fit: &mut MemoryFit,
) {
    let hosts = BTreeMap::from_iter(backups.iter().map(|backup| (backup.part, backup.host)));
    for (task, bytes) in fit.step.by_task.clone() {
        let Some(other) = hosts.get(&task.machine).map(|&machine| TaskId { machine, ..task }) else {
            continue;
        };
        for needs in [&mut fit.step.by_task, &mut fit.step.apart_from_writes] {
            *needs.entry(other).or_default() += bytes;
        }
        let steps = free_bytes(cluster, placement, other).checked_div(fit.needs(other)).unwrap_or(u64::MAX);
        fit.most_in_flight = steps.min(fit.most_in_flight.into()) as u32;
    }
}

fn free_bytes(cluster: &Cluster, placement: &Placement, task: TaskId) -> u64 {
    cluster.position(task).map_or(0, |at| placement.free_bytes[at])
}
