//! A cluster's machines, tasks and workspaces, as its leader sees them.

use serde::{Deserialize, Serialize};
use stepwise_graph::TaskKind;

use crate::StepNumber;
use crate::allowance::{Allowance, Priority, Subject};
use crate::checkpoints::{Checkpoint, SaveProgress};

/// A cluster as its leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The leader's address.
    pub leader: String,
    /// Every master's address.
    pub masters: Vec<String>,
    /// What the leader has done in its term.
    pub load: LeaderLoad,
    /// Every machine that has joined.
    pub machines: Vec<MachineStatus>,
    /// The workspaces that the caller may open.
    pub workspaces: Vec<WorkspaceStatus>,
    /// The allowances that concern the caller.
    pub allowances: Vec<(Subject, Allowance)>,
    /// Why the leader cannot use the checkpoint store, if it cannot.
    #[serde(default)]
    pub store_error: Option<String>,
}

/// A leader's work since it began to lead.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaderLoad {
    /// Its term.
    pub term: crate::Term,
    /// How long it has led.
    pub seconds: f64,
    /// The processor time that its process has taken, planning and the log included.
    pub cpu_seconds: f64,
    /// The plans that it has installed.
    pub plans: u64,
}

/// One machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineStatus {
    /// Its name.
    pub name: String,
    /// Where other agents reach it.
    pub address: String,
    /// The zone that its operator gave it, or nothing.
    #[serde(default)]
    pub zone: String,
    /// Whether its agent is answering.
    pub up: bool,
    /// Whether it is still held in reserve.
    pub spare: bool,
    /// Whether shards and work are being kept off it.
    pub draining: bool,
    /// Why plans are avoiding it, if they are.
    #[serde(default)]
    pub avoided: Option<String>,
    /// Whether it holds any shard or any part of a plan.
    pub in_use: bool,
    /// Whether it is down, and the masters are waiting for its shards. To end its agent then could lose steps, or a saved model.
    #[serde(default)]
    pub awaited: bool,
    /// Its agent's process.
    pub pid: u32,
    /// Bytes written to other machines, as of its last heartbeat.
    pub sent_bytes: u64,
    /// Bytes read from them.
    pub received_bytes: u64,
    /// Its tasks.
    pub tasks: Vec<TaskStatus>,
}

/// One task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// Its name.
    pub name: String,
    /// What it is for.
    pub kind: TaskKind,
    /// Its speed beside an ordinary task's 1.
    pub speed: f64,
    /// Whether it can take work.
    pub up: bool,
    /// Its process.
    pub pid: u32,
    /// The room that its shards take, in memory and on disk.
    pub shard_bytes: u64,
    /// The time that it has spent running instructions.
    pub busy_seconds: f64,
    /// Its limit of memory.
    #[serde(default)]
    pub memory_bytes: u64,
    /// The room for shards that it has on disk, beyond that.
    #[serde(default)]
    pub disk_bytes: u64,
}

/// One workspace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkspaceStatus {
    /// Its name.
    pub name: String,
    /// The user who made it.
    pub owner: String,
    /// Its last committed step.
    pub step: StepNumber,
    /// Its epoch, which grows with every failure.
    pub epoch: crate::Epoch,
    /// The priority of its steps.
    pub priority: Priority,
    /// Its plans that workers hold.
    pub plans: u32,
    /// Steps submitted and not yet answered.
    pub pending: u32,
    /// Its newest checkpoint.
    pub checkpoint: Option<Checkpoint>,
    /// Steps lost in all its rollbacks.
    pub lost_steps: u64,
    /// The size of its variables.
    pub bytes: u64,
    /// How much of that tasks are still loading, from a checkpoint or an initializer.
    pub loading_bytes: u64,
    /// Shards that have fewer copies than they should, until those are rebuilt.
    pub missing_copies: u32,
    /// How far its saves have come, while there are any.
    pub saving: Option<SaveProgress>,
    /// The damaged parts that its kept checkpoints need.
    pub damaged_parts: u32,
    /// Whether the checkpoint that a rollback would go back to needs one of them. The next save ends that.
    pub is_checkpoint_damaged: bool,
    /// The machines whose work has had a backup in this leader's term.
    #[serde(default)]
    pub backups: Vec<BackupStatus>,
    /// The machines that keep its variables between steps, in the plans that this leader has made and that are installed.
    #[serde(default)]
    pub owners: Vec<String>,
    /// As `backups`, for what owners and relays do for the other machines.
    #[serde(default)]
    pub spares: Vec<BackupStatus>,
}

/// How much of one machine's work its backups have done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The machine's name.
    pub machine: String,
    /// Its backups in the plans that are installed. It may have none any more.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// The steps in which it had a backup.
    pub steps: u64,
    /// Those that a backup began to run.
    pub repeated: u64,
    /// Its results that other machines have taken in.
    pub transfers: u64,
    /// Those of them that came from a backup first.
    pub from_backups: u64,
}

impl BackupStatus {
    /// A line for each of at most so many machines that have a backup now, and for as many that have a spare. Those that needed it most come first.
    pub fn describe(backups: &[Self], spares: &[Self], most: usize) -> Vec<String> {
        let as_backups = Self::lines(backups, most, ("is backed up by", "its work", "machines have backups"));
        [
            Self::lines(spares, most, ("has a spare in", "its work for others", "machines have spares")),
            as_backups,
        ]
        .concat()
    }

    fn lines(all: &[Self], most: usize, (has, work, others): (&str, &str, &str)) -> Vec<String> {
        let line = |it: &Self| {
            let percent = (100 * it.transfers.saturating_sub(it.from_backups)).checked_div(it.transfers);
            let share = percent.map(|percent| format!(", and has finished {percent}% of {work} itself"));
            format!("{} {has} {}{}", it.machine, it.hosts.join(" and "), share.unwrap_or_default())
        };
        let mut covered = Vec::from_iter(all.iter().filter(|it| !it.hosts.is_empty()));
        covered.sort_by_key(|it| std::cmp::Reverse((1000 * it.from_backups).checked_div(it.transfers)));
        let rest = (covered.len() > most).then(|| format!("{} more {others}", covered.len() - most));
        covered.into_iter().take(most).map(line).chain(rest).collect()
    }
}
