//! `stepwise status`, and how every command finds and asks a cluster.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use bytesize::ByteSize;
use clap::Args;
use stepwise_client::session::{Identity, Limits};
use stepwise_client::{Client, Config};
use stepwise_graph::TaskKind;
use stepwise_protocol::client::{MachineStatus, Reply, Request, SessionId, Status, UNNAMED_RUN};
use stepwise_transport::Security;

use super::workspaces;
use crate::local::{DEFAULT_DATA, Folder};
use crate::table::{Table, count};

/// Long enough for an election, and short enough for a person.
const PATIENCE: Duration = Duration::from_secs(10);
/// The most machines that are listed unasked.
const LISTED: usize = 20;

const EXAMPLES: &str = "\
Examples:
  stepwise status
  stepwise status --all --connect a:7400,b:7400,c:7400 --credentials secrets/users/ada
  stepwise status --json | jq -r '.machines[] | select(.up | not) | .name'";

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

    pub fn config(&self) -> anyhow::Result<Config> {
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
        show(format!("{masters}\n{}\n{workspaces}", describe_machines(&status.machines, self.all)))
    }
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
        ByteSize(tasks().map(|task| task.shard_bytes).sum()),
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
        ByteSize(machine.tasks.iter().map(|task| task.shard_bytes).sum()).to_string(),
        ByteSize(machine.sent_bytes).to_string(),
        ByteSize(machine.received_bytes).to_string(),
    ]
}

/// A session in a run of its own.
pub(super) fn open(config: Config, workspace: &str, owner: Option<String>) -> anyhow::Result<Client> {
    let session = stepwise_client::random();
    let identity = Identity {
        owner,
        workspace: workspace.into(),
        run: format!("{UNNAMED_RUN}{session:x}"),
        is_named: false,
        session: SessionId(session),
    };
    Ok(Client::start(Config { identity: Some(identity), ..config })?)
}
