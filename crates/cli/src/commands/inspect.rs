//! `stepwise status`.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use clap::Args;
use stepwise_graph::TaskKind;
use stepwise_protocol::client::{BackupStatus, MachineStatus, TaskStatus, WorkspaceStatus};

use super::target::{Target, show, status};
use super::workspaces;
use crate::table::{Table, count};

/// The most machines that are listed unasked.
const LISTED: usize = 20;
/// The same for a workspace's machines that have backups.
const BACKUPS_LISTED: usize = 5;

const EXAMPLES: &str = "\
Examples:
  stepwise status
  stepwise status --all --connect a:7400,b:7400,c:7400 --credentials secrets/users/ada
  stepwise status --json | jq -r '.machines[] | select(.up | not) | .name'";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct ShowStatus {
    /// List every machine, even of a large cluster
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    target: Target,
}

impl ShowStatus {
    pub fn run(self) -> anyhow::Result<()> {
        let mut status =
            status(self.target.config()?).map_err(|error| super::masters::explain(&self.target, error))?;
        // Shorter names first, so that machine-2 comes before machine-10.
        status.machines.sort_by_key(|machine| (machine.name.len(), machine.name.clone()));
        if self.target.json {
            return show(format!("{}\n", serde_json::to_string(&status)?));
        }
        let cores = status.load.cpu_seconds / status.load.seconds.max(1e-3);
        let leader = format!("leader for {:.0} s, on {cores:.2} of a core", status.load.seconds);
        let role = |address: &String| if *address == status.leader { leader.clone() } else { String::new() };
        let masters = Table::new(["master", "role"], status.masters.iter().map(|it| [it.clone(), role(it)]));
        let workspaces = workspaces::describe(&workspaces::vitals_report(self.target.config()?)?);
        let machines = describe_machines(&status.machines, self.all);
        let roles: String = status.workspaces.iter().map(|it| describe_roles(it, self.all)).collect();
        show(format!("{masters}\n{machines}\n{workspaces}{roles}"))
    }
}

/// A workspace's owners, and the machines that have backups.
fn describe_roles(
    WorkspaceStatus { name, owners, backups, spares, .. }: &WorkspaceStatus,
    all: bool,
) -> String {
    let owners = match owners.len() {
        0 => None,
        many if many > LISTED && !all => Some(format!("{many} machines are owners")),
        _ => Some(format!("its owners are {}", owners.join(", "))),
    };
    let backups = BackupStatus::describe(backups, spares, if all { usize::MAX } else { BACKUPS_LISTED });
    owners.into_iter().chain(backups).map(|line| format!("{name}: {line}\n")).collect()
}

/// The totals, and then each machine of a small cluster, or those of a large one that are not simply up.
fn describe_machines(machines: &[MachineStatus], all: bool) -> String {
    let tasks = || machines.iter().flat_map(|machine| &machine.tasks);
    let mut states: BTreeMap<_, u64> = BTreeMap::new();
    machines.iter().for_each(|machine| *states.entry(state(machine)).or_default() += 1);
    let states: String =
        states.iter().rev().map(|(state, many)| format!(", {} {state}", count(*many))).collect();
    let mut text = format!(
        "Machines: {}{states}. Tasks: {}, {} up. Shards: {}.\n",
        count(machines.len() as u64),
        count(tasks().count() as u64),
        count(tasks().filter(|task| task.up).count() as u64),
        describe_shards(tasks()),
    );
    let mut listed: Vec<_> = machines.iter().collect();
    if !all && machines.len() > LISTED {
        listed.retain(|machine| !matches!(state(machine), "up" | "spare"));
        listed.sort_by_key(|machine| machine.up);
        listed.truncate(LISTED);
    }
    if !listed.is_empty() {
        let heading = ["machine", "state", "address", "parameter", "compute", "shards", "sent", "received"];
        text += &Table::new(heading, listed.iter().copied().map(machine_row)).to_string();
    }
    for (name, why) in machines.iter().filter_map(|it| Some((&it.name, it.avoided.as_ref()?))) {
        text += &format!("Plans avoid {name} for now, because {why}.\n");
    }
    if listed.len() < machines.len() {
        text += &format!("(--all lists {} more)\n", count((machines.len() - listed.len()) as u64));
    }
    text
}

/// What these tasks' shards take, and the room of each kind if any has a disk.
fn describe_shards<'a>(tasks: impl Iterator<Item = &'a TaskStatus> + Clone) -> String {
    let holders = tasks.clone().filter(|task| task.kind == TaskKind::Parameter);
    let sum = |bytes: fn(&TaskStatus) -> u64| ByteSize(holders.clone().map(bytes).sum());
    let shards = ByteSize(tasks.map(|task| task.shard_bytes).sum());
    match sum(|task| task.disk_bytes) {
        ByteSize(0) => shards.to_string(),
        disk => format!("{shards}, in {} of memory and {disk} of disk", sum(|task| task.memory_bytes)),
    }
}

fn state(machine: &MachineStatus) -> &'static str {
    match machine {
        MachineStatus { up: false, .. } => "DOWN",
        MachineStatus { draining: true, in_use: true, .. } => "draining",
        MachineStatus { draining: true, .. } => "drained",
        _ if machine.tasks.iter().any(|task| !task.up) => "DEGRADED",
        MachineStatus { avoided: Some(_), .. } => "SLOW",
        MachineStatus { spare: true, .. } => "spare",
        _ => "up",
    }
}

fn machine_row(machine: &MachineStatus) -> [String; 8] {
    let tasks_up = |kind: TaskKind| {
        let tasks = || machine.tasks.iter().filter(|task| task.kind == kind);
        match tasks().count() {
            0 => "-".into(),
            all => format!("{}/{all} up", tasks().filter(|task| task.up).count()),
        }
    };
    [
        machine.name.clone(),
        state(machine).into(),
        match machine.zone.as_str() {
            "" => machine.address.clone(),
            zone => format!("{} in {zone}", machine.address),
        },
        tasks_up(TaskKind::Parameter),
        tasks_up(TaskKind::Compute),
        describe_shards(machine.tasks.iter()),
        ByteSize(machine.sent_bytes).to_string(),
        ByteSize(machine.received_bytes).to_string(),
    ]
}
