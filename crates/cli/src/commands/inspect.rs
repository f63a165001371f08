//! `stepwise status` and `stepwise checkpoints`.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use stepwise_client::session::{Identity, Limits};
use stepwise_client::{Client, Config};
use stepwise_graph::TaskKind;
use stepwise_protocol::client::{
    Checkpoint, MachineStatus, Reply, Request, SessionId, Status, UNNAMED_RUN, WorkspaceStatus,
};
use stepwise_transport::Security;

use crate::local::{DEFAULT_DATA, Folder};
use crate::table::Table;

/// Long enough for an election, and short enough for a person.
const PATIENCE: Duration = Duration::from_secs(10);

/// Which cluster to ask, and how to answer.
#[derive(Args)]
pub(super) struct Target {
    /// One or more of the masters [default: the cluster that `up` started]
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', env = "STEPWISE_ADDRESS", global = true)]
    connect: Vec<String>,
    /// A user's folder from `stepwise credentials`
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_CREDENTIALS", global = true)]
    credentials: Option<PathBuf>,
    /// The folder that `up` was given
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_DATA", default_value = DEFAULT_DATA, global = true)]
    data: PathBuf,
    /// Print one JSON object
    #[arg(long, global = true)]
    pub json: bool,
}

impl Target {
    /// The masters, and how to call them. `local` picks the credentials for a cluster that `up` started.
    pub fn find(&self, local: fn(&Folder) -> PathBuf) -> anyhow::Result<(Vec<String>, Security)> {
        let (mut masters, mut credentials) = (self.connect.clone(), self.credentials.clone());
        if masters.is_empty() {
            let folder = Folder::new(&self.data)?;
            let record = folder.record()?.filter(|_| folder.owner().is_some());
            let record =
                record.with_context(|| format!("no cluster is up in {folder}; name one with --connect"))?;
            masters = record.masters;
            credentials = credentials.or(record.tls.then(|| local(&folder)));
        }
        Ok((masters, Security::from_folder(credentials.as_deref())?))
    }

    fn config(&self) -> anyhow::Result<Config> {
        self.config_as(Folder::user_credentials)
    }

    pub fn config_as(&self, local: fn(&Folder) -> PathBuf) -> anyhow::Result<Config> {
        let (masters, security) = self.find(local)?;
        Ok(Config {
            masters,
            security,
            identity: None,
            limits: Limits { patience: PATIENCE, ..Limits::default() },
        })
    }
}

pub(super) fn status(config: Config) -> anyhow::Result<Status> {
    match Client::start(config)?.call(Request::Status).wait()? {
        Reply::Status(status) => Ok(status),
        other => bail!("the leader answered with {other:?}"),
    }
}

pub(super) fn show(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match write!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

#[derive(Args)]
pub struct ShowStatus {
    #[command(flatten)]
    target: Target,
}

impl ShowStatus {
    pub fn run(self) -> anyhow::Result<()> {
        let mut status = status(self.target.config()?)?;
        // Shorter names first, so that machine-2 comes before machine-10.
        status.machines.sort_by_key(|machine| (machine.name.len(), machine.name.clone()));
        if self.target.json {
            return show(format!("{}\n", serde_json::to_string(&status)?));
        }
        let cores = status.load.cpu_seconds / status.load.seconds.max(1e-3);
        let leader = format!("leader for {:.0} s, on {cores:.2} of a core", status.load.seconds);
        let role = |address: &String| if *address == status.leader { leader.clone() } else { String::new() };
        let masters = Table::new(["master", "role"], status.masters.iter().map(|it| [it.clone(), role(it)]));
        let heading = ["machine", "state", "address", "parameter", "compute", "shards", "sent", "received"];
        let machines = Table::new(heading, status.machines.iter().map(machine_row));
        let heading = [
            "workspace",
            "owner",
            "priority",
            "size",
            "step",
            "pending",
            "saved at",
            "lost steps",
            "missing copies",
            "epoch",
        ];
        show(format!(
            "{masters}\n{machines}\n{}",
            Table::new(heading, status.workspaces.iter().map(workspace_row))
        ))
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
    let state = match (machine.up, machine.spare) {
        (false, _) => "DOWN",
        _ if machine.draining && machine.in_use => "draining",
        _ if machine.draining => "drained",
        (true, true) => "spare",
        (true, false) => "up",
    };
    [
        machine.name.clone(),
        state.into(),
        machine.address.clone(),
        tasks_up(TaskKind::Parameter),
        tasks_up(TaskKind::Compute),
        ByteSize(machine.tasks.iter().map(|task| task.shard_bytes).sum()).to_string(),
        ByteSize(machine.sent_bytes).to_string(),
        ByteSize(machine.received_bytes).to_string(),
    ]
}

fn workspace_row(workspace: &WorkspaceStatus) -> [String; 10] {
    let size = match (workspace.bytes, workspace.loading_bytes) {
        (all, 0) => ByteSize(all).to_string(),
        (all, left) => format!("{} ({}% loaded)", ByteSize(all), all.saturating_sub(left) * 100 / all.max(1)),
    };
    [
        workspace.name.clone(),
        workspace.owner.clone(),
        format!("{:?}", workspace.priority).to_lowercase(),
        size,
        workspace.step.to_string(),
        workspace.pending.to_string(),
        workspace.checkpoint.as_ref().map_or("never".into(), |checkpoint| checkpoint.step.to_string()),
        workspace.lost_steps.to_string(),
        workspace.missing_copies.to_string(),
        workspace.epoch.to_string(),
    ]
}

#[derive(Args)]
pub struct ShowCheckpoints {
    /// Only this workspace's [default: every one that you may open]
    workspace: Option<String>,
    #[command(flatten)]
    target: Target,
}

impl ShowCheckpoints {
    pub fn run(self) -> anyhow::Result<()> {
        let config = self.target.config()?;
        // Opening a workspace creates it, so only those that exist are asked.
        let mut names: Vec<_> = status(config.clone())?.workspaces.into_iter().map(|it| it.name).collect();
        if let Some(wanted) = self.workspace {
            anyhow::ensure!(names.contains(&wanted), "there is no workspace '{wanted}' that you may open");
            names = vec![wanted];
        }
        let mut found = Vec::new();
        for name in &names {
            found.extend(checkpoints(config.clone(), name)?.into_iter().map(|checkpoint| (name, checkpoint)));
        }
        if self.target.json {
            let object = |(name, it): &(_, Checkpoint)| json!({"workspace": name, "id": it.id, "step": it.step, "bytes": it.bytes});
            return show(format!(
                "{}\n",
                json!({"checkpoints": found.iter().map(object).collect::<Vec<_>>()})
            ));
        }
        let row = |(name, it): (&String, Checkpoint)| {
            [name.clone(), it.id, it.step.to_string(), ByteSize(it.bytes).to_string()]
        };
        show(Table::new(["workspace", "checkpoint", "step", "written"], found.into_iter().map(row)))
    }
}

/// A session in a run of its own.
pub(super) fn open(config: Config, workspace: &str) -> anyhow::Result<Client> {
    let session = stepwise_client::random();
    let identity = Identity {
        workspace: workspace.into(),
        run: format!("{UNNAMED_RUN}{session:x}"),
        session: SessionId(session),
    };
    Ok(Client::start(Config { identity: Some(identity), ..config })?)
}

fn checkpoints(config: Config, workspace: &str) -> anyhow::Result<Vec<Checkpoint>> {
    match open(config, workspace)?.call(Request::Checkpoints).wait()? {
        Reply::Checkpoints(checkpoints) => Ok(checkpoints),
        other => bail!("the leader answered with {other:?}"),
    }
}
