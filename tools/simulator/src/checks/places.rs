//! Whether every copy ends where it should be. This goes by the log and by the machines that really run, and shares no code with
//! the leader's own rules.

use std::collections::BTreeSet;

use stepwise_graph::TaskKind;
use stepwise_ledger::catalog::Entry;
use stepwise_ledger::{Ledger, MachineEntry, Presence};
use stepwise_program::{MachineId, TaskId};

use super::{Verdict, require};
use crate::world::World;

/// Once all is calm, no copy is on a compute task unasked if a parameter task could have it, and each variable's homes are spread
/// evenly over the parameter tasks, unless a client has moved shards or the leader has cut them.
pub fn check(world: &World) -> Verdict {
    let ledger = world.env.log.ledger();
    let running: BTreeSet<_> = world.machines().map(|machine| &machine.introduction().name).collect();
    let mut hosts = Vec::new();
    for (machine, entry) in (0..).map(MachineId).zip(&ledger.machines) {
        if entry.presence == Presence::Present && running.contains(&entry.name) && !entry.draining {
            let tasks = (0..entry.tasks.len() as u16).map(|index| TaskId { machine, index });
            hosts.extend(tasks.filter(|&task| kind(ledger, task) == Some(TaskKind::Parameter)));
        }
    }
    for state in ledger.workspaces.values() {
        let entries = || state.metadata.catalog.values();
        let is_arranged = entries().any(|entry| !entry.asked.is_empty());
        // One that could not be loaded is tried again only when something needs it.
        for entry in entries().filter(|entry| !entry.is_pristine()) {
            check_kinds(ledger, entry, &hosts)?;
            if !is_arranged && entry.declaration.variable.cuts.is_empty() {
                check_spread(ledger, entry, &hosts)?;
            }
        }
    }
    Ok(())
}

fn check_kinds(ledger: &Ledger, entry: &Entry, hosts: &[TaskId]) -> Verdict {
    let zone = |task: TaskId| machine(ledger, task).map(|machine| &machine.zone);
    for (shard, holder) in entry.holdings() {
        let is_as_safe = |&&host: &&TaskId| {
            entry.holders(shard).filter(|&other| other != holder).all(|other| {
                other.machine != host.machine && (zone(other) != zone(host) || zone(other) == zone(holder))
            })
        };
        let is_unasked =
            kind(ledger, holder) == Some(TaskKind::Compute) && entry.asked.get(&shard) != Some(&holder);
        let better = hosts.iter().find(is_as_safe).filter(|_| is_unasked);
        require!(
            better.is_none(),
            "places",
            "shard {shard} of {} is on {holder:?}, and not on {better:?}",
            entry.name()
        );
    }
    Ok(())
}

fn check_spread(ledger: &Ledger, entry: &Entry, hosts: &[TaskId]) -> Verdict {
    let ordinary = hosts.iter().filter(|&&task| machine(ledger, task).is_some_and(|machine| !machine.spare));
    let counts: BTreeSet<_> =
        ordinary.map(|task| entry.homes.iter().filter(|&home| home == task).count()).collect();
    let is_even = counts.first().zip(counts.last()).is_none_or(|(least, most)| most - least < 2);
    require!(is_even, "places", "{} has the homes {:?}, among {hosts:?}", entry.name(), entry.homes);
    Ok(())
}

fn machine(ledger: &Ledger, task: TaskId) -> Option<&MachineEntry> {
    ledger.machines.get(task.machine.index())
}

fn kind(ledger: &Ledger, task: TaskId) -> Option<TaskKind> {
    Some(machine(ledger, task)?.tasks[usize::from(task.index)].kind)
}
