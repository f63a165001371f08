//! Starting, restarting and stopping a local cluster's processes.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use stepwise_node::{Forks, Invocation};
use stepwise_protocol::client::Status;
use stepwise_transport::Security;

use super::folder::{DEFAULT_DATA, Folder, Record};
use super::known_store::{KnownStore, LAUNCH_RECORD};
use super::layout::{Machine, Size};
use super::ports::Ports;
use crate::process;
use crate::tasks::Offers;

/// A real master has cores of its own. Among more machines than this, it would get too small a share of one box's
/// to hold its term, so they give way to it.
const MACHINES_BESIDE_MASTERS: usize = 100;
/// How many forks a local cluster makes for an agent that is added, or that comes back from a drain: one to be it, and one to make the next.
const LATER_FORKS: usize = 2;

#[derive(Args, Clone)]
pub struct Options {
    #[command(flatten)]
    size: Size,
    /// How many masters: 1, or 3 or 5 to survive the loss of some
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=9))]
    masters: u8,
    /// How many zones to deal the machines out to, in turn. A shard's copies are kept in different zones
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    zones: u16,
    /// The folder for logs and checkpoints. Given the same one again, the cluster goes on from them
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_DATA", default_value = DEFAULT_DATA)]
    pub data: PathBuf,
    /// Where checkpoints go instead: a folder, or s3://BUCKET/PREFIX. The data folder remembers it
    #[arg(long)]
    store: Option<String>,
    /// A folder or s3://BUCKET/PREFIX under which graphs may read data. Repeat it for more [default: none]
    #[arg(long = "read-root", value_name = "LOCATION")]
    read_roots: Vec<String>,
    /// A folder or s3://BUCKET/PREFIX under which `sw.predict` may write. Repeat it for more [default: none]
    #[arg(long = "write-root", value_name = "LOCATION")]
    write_roots: Vec<String>,
    /// A folder on a local disk, where parameter tasks keep the rows that do not fit in their memory
    #[arg(long, value_name = "FOLDER")]
    disk: Option<PathBuf>,
    /// The interpreter that runs every user's own code, in a sandbox under TLS [default: this environment's, for your code alone]
    #[arg(long, value_name = "PATH")]
    python: Option<PathBuf>,
    /// That default
    #[arg(long, value_name = "PATH", hide = true)]
    own_python: Option<PathBuf>,
    /// Use mutual TLS, with credentials made in the data folder. A cluster that has had TLS keeps it
    #[arg(long)]
    tls: bool,
    /// How long a shard may be unreachable before its workspace rolls back to a checkpoint
    #[arg(long, value_name = "SECONDS", value_parser = crate::flags::seconds)]
    shard_grace: Option<Duration>,
    #[command(flatten)]
    offers: Offers,
}

impl Options {
    /// The processes that [`Cluster::start`] will make its agents of, and one to make more.
    pub fn fork_agents(&self) -> anyhow::Result<Forks> {
        Ok(process::fork(self.size.layout()?.len() + 1)?)
    }
}

/// A running cluster, as its users need to know it.
#[derive(Serialize, Deserialize)]
pub struct Description {
    /// The masters' addresses, with commas between.
    pub address: String,
    pub data: PathBuf,
    pub store: String,
    /// A user's, if it is under TLS.
    pub credentials: Option<PathBuf>,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Role {
    Master,
    Agent,
}

/// A master or an agent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    role: Role,
    name: String,
    address: String,
    /// None while it is not running.
    pid: Option<i32>,
    /// Only a master keeps anything on disk.
    data: Option<PathBuf>,
    log: PathBuf,
    #[serde(skip)]
    flags: Vec<String>,
    /// What it runs, unless that is the supervisor's own executable.
    #[serde(skip)]
    executable: Option<PathBuf>,
    /// Whether its last life ended in any way but a drain.
    #[serde(skip)]
    has_crashed: bool,
}

impl Node {
    fn new(role: Role, name: String, address: String, log: PathBuf, flags: Vec<String>) -> Self {
        Self { role, name, address, pid: None, data: None, log, flags, executable: None, has_crashed: false }
    }
}

/// The processes of a cluster, which end when this is dropped. It must stay on the main thread.
pub struct Cluster {
    folder: Folder,
    record: Record,
    store: String,
    zones: usize,
    shard_grace: Option<Duration>,
    read_roots: Vec<String>,
    write_roots: Vec<String>,
    disk: Option<PathBuf>,
    python_flag: Option<String>,
    offers: Offers,
    node_credentials: Option<PathBuf>,
    nodes: Vec<Node>,
    ports: Ports,
    /// The processes that agents are made of, by executable.
    forks: BTreeMap<PathBuf, Forks>,
    _lock: File,
}

impl Cluster {
    /// Starts every node, without waiting for any.
    pub fn start(options: Options, forks: Forks) -> anyhow::Result<Self> {
        let machines = options.size.layout()?;
        let (folder, mut ports) = (Folder::new(&options.data)?, Ports::default());
        let _lock = folder.lock()?;
        let record = settle_record(&folder, &options, machines, &mut ports)?;
        let own_python = options.own_python.map_or_else(process::python, Ok)?;
        let python_flag = match (options.python, record.tls) {
            (Some(path), _) => Some(format!("--python={}", std::path::absolute(path)?.display())),
            (None, _) if !own_python.is_absolute() => None,
            (None, true) => Some(format!("--python-for={}={}", super::folder::USER, own_python.display())),
            (None, false) => Some(format!("--python={}", own_python.display())),
        };
        let mut cluster = Self {
            store: record.store.location(&folder),
            offers: options.offers.sharing_memory(options.size.parameter_tasks, options.size.compute_tasks),
            node_credentials: record.tls.then(|| folder.ensure_credentials()).transpose()?,
            zones: options.zones.into(),
            shard_grace: options.shard_grace,
            read_roots: options.read_roots,
            write_roots: options.write_roots,
            disk: options.disk.map(std::path::absolute).transpose()?,
            python_flag,
            nodes: Vec::new(),
            folder,
            record,
            ports,
            forks: [(std::env::current_exe()?, forks)].into(),
            _lock,
        };
        (0..cluster.record.masters.len()).try_for_each(|index| cluster.add_master(index))?;
        cluster.record.machines.clone().iter().try_for_each(|machine| cluster.add_agent(machine))?;
        Ok(cluster)
    }

    fn add_master(&mut self, index: usize) -> anyhow::Result<()> {
        let name = format!("master-{index}");
        let data = self.folder.master(index);
        let mut flags = vec![
            "master".into(),
            format!("--peers={}", self.record.masters.join(",")),
            format!("--data={}", data.display()),
            format!("--store={}", self.store),
        ];
        flags.extend(self.shard_grace.map(|grace| format!("--shard-grace={}", grace.as_secs_f64())));
        if self.record.machines.iter().all(|machine| machine.parameter.is_empty()) {
            flags.push("--no-parameter-tasks".into());
        }
        let (address, log) = (self.record.masters[index].clone(), self.folder.log(&name));
        self.nodes.push(Node { data: Some(data), ..Node::new(Role::Master, name, address, log, flags) });
        self.spawn(self.nodes.len() - 1)
    }

    fn add_agent(&mut self, machine: &Machine) -> anyhow::Result<()> {
        let mut flags = vec![
            "agent".into(),
            format!("--name={}", machine.name),
            format!("--join={}", self.record.masters.join(",")),
            format!("--parameter-tasks={}", machine.parameter.len()),
            format!("--first-parameter={}", machine.parameter.start),
            format!("--compute-tasks={}", machine.compute.len()),
            format!("--first-compute={}", machine.compute.start),
        ];
        if self.zones > 1 {
            let agents = self.nodes.iter().filter(|node| node.role == Role::Agent).count();
            flags.push(format!("--zone=zone-{}", agents % self.zones));
        }
        flags.extend(self.read_roots.iter().map(|root| format!("--read-root={root}")));
        flags.extend(self.write_roots.iter().map(|root| format!("--write-root={root}")));
        if let Some(folder) = &self.disk {
            let (own, all) =
                (machine.parameter.len().max(1), self.record.machines.iter().map(|it| it.parameter.len()));
            let share = own as f64 / all.sum::<usize>().max(own) as f64;
            flags.extend([format!("--disk={}", folder.display()), format!("--disk-share={share}")]);
        }
        flags.extend(self.python_flag.clone());
        flags.extend(machine.spare.then(|| "--spare".into()).into_iter().chain(self.offers.flags()));
        let (name, address, log) = (machine.name.clone(), self.ports.any()?, self.folder.log(&machine.name));
        self.nodes.push(Node::new(Role::Agent, name, address, log, flags));
        self.spawn(self.nodes.len() - 1)
    }

    fn spawn(&mut self, index: usize) -> anyhow::Result<()> {
        let node = &mut self.nodes[index];
        let log = self.folder.open_log(&node.name)?;
        let executable = node.executable.clone().map_or_else(std::env::current_exe, Ok)?;
        let path = executable.clone().into_os_string();
        let flags = node
            .flags
            .iter()
            .cloned()
            .chain([format!("--listen={}", node.address), format!("--die-with={}", std::process::id())])
            .chain(self.node_credentials.iter().map(|folder| format!("--credentials={}", folder.display())));
        let invocation = Invocation {
            arguments: [path.clone()].into_iter().chain(flags.map(Into::into)).collect(),
            path,
            hidden_variables: vec!["STEPWISE_NODE_CREDENTIALS".into(), crate::config::VARIABLE.into()],
            // A group of its own holds an agent's tasks too, and keeps the terminal's Ctrl-C from reaching them.
            leads_group: true,
        };
        // A master gains nothing from the workers' layout of memory, and has one of its own. So has an agent that has crashed, or crashing
        // it again and again could reveal the others'.
        let mut forks = &mut Forks::default();
        if node.role == Role::Agent && !node.has_crashed {
            forks = self.forks.entry(executable.clone()).or_default();
            process::replenish(forks, &executable, LATER_FORKS);
        }
        let child = forks.start(&invocation, [File::open("/dev/null")?.as_fd(), log.as_fd(), log.as_fd()]);
        let child = child.with_context(|| format!("cannot start {}", node.name))?;
        node.pid = Some(child.as_raw_pid());
        if node.role == Role::Agent && self.record.machines.len() > MACHINES_BESIDE_MASTERS {
            // This fails only if the agent has ended, or is nicer already.
            let _ = rustix::process::setpriority_pgrp(Some(child), 15);
        }
        Ok(())
    }

    /// Records the store's identity, unless that is known or the location has yet to prove itself.
    pub fn note_store_identity(&mut self, is_awaited: bool) -> anyhow::Result<()> {
        if self.record.store.learn_identity(&self.folder, is_awaited) {
            self.folder.write_record(&self.record)
        } else {
            Ok(())
        }
    }

    /// Starts one more machine, and gives its name.
    pub fn add_machine(
        &mut self,
        parameter_tasks: usize,
        compute_tasks: usize,
        spare: bool,
    ) -> anyhow::Result<String> {
        ensure!(parameter_tasks + compute_tasks > 0, "a machine needs at least one task");
        let machine = Machine::after(&self.record.machines, parameter_tasks, compute_tasks, spare);
        self.record.machines.push(machine.clone());
        self.folder.write_record(&self.record)?;
        self.add_agent(&machine).map(|()| machine.name)
    }

    /// Starts a master or an agent again, first killing it if it still runs. Given an executable, it runs that from now on.
    pub fn restart(&mut self, name: &str, executable: Option<PathBuf>) -> anyhow::Result<()> {
        let index = self.nodes.iter().position(|node| node.name == name);
        let index = index.with_context(|| format!("there is no master or agent named '{name}'"))?;
        let node = &mut self.nodes[index];
        if let Some(path) = executable {
            let can_run = path.is_file() && rustix::fs::access(&path, rustix::fs::Access::EXEC_OK).is_ok();
            ensure!(can_run, "{} is not an executable", path.display());
            node.executable = Some(path);
        }
        if let Some(pid) = node.pid.take().and_then(Pid::from_raw) {
            node.has_crashed = true;
            kill_process_group(pid, Signal::KILL)?;
            rustix::process::waitpid(Some(pid), rustix::process::WaitOptions::empty())?;
        }
        self.spawn(index)
    }

    /// Notes the nodes that have ended, and gives their names. They stay down until they are restarted.
    pub fn reap(&mut self) -> Vec<String> {
        let ended = std::iter::from_fn(process::reap).filter_map(|(pid, status)| {
            let node = self.nodes.iter_mut().find(|node| node.pid == Some(pid.as_raw_pid()))?;
            (node.pid, node.has_crashed) = (None, status.exit_status() != Some(0));
            Some(node.name.clone())
        });
        ended.collect()
    }

    /// The agents that the leader has yet to see with all their tasks up.
    pub fn unready(&self, status: &Status) -> Vec<&str> {
        let is_up = |node: &Node| {
            let mut lives = status.machines.iter().filter(|machine| Some(machine.pid as i32) == node.pid);
            lives.any(|machine| machine.up && machine.tasks.iter().all(|task| task.up))
        };
        let agents = self.nodes.iter().filter(|node| node.role == Role::Agent);
        agents.filter(|node| !is_up(node)).map(|node| node.name.as_str()).collect()
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn client_config(&self) -> anyhow::Result<stepwise_client::Config> {
        let security = Security::from_folder(self.describe().credentials.as_deref())?;
        Ok(stepwise_client::Config { masters: self.record.masters.clone(), security, ..Default::default() })
    }

    pub fn describe(&self) -> Description {
        Description {
            address: self.record.masters.join(","),
            data: self.folder.path().into(),
            store: self.store.clone(),
            credentials: self.record.tls.then(|| self.folder.user_credentials()),
            nodes: self.nodes.clone(),
        }
    }
}

/// Every node has to survive being killed anyway, so there is no gentler way to stop.
impl Drop for Cluster {
    fn drop(&mut self) {
        // Masters go first, so that none takes the others' end for a failure.
        for pid in self.nodes.iter().filter_map(|node| Pid::from_raw(node.pid?)) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
        drop(std::mem::take(&mut self.forks));
        process::reap_all(Duration::from_secs(30));
        // A new store may have had none yet when the cluster came up. The next start tries again.
        let _ = self.note_store_identity(false);
    }
}

/// Keeps what an earlier life of the cluster fixed, and claims the masters' ports.
fn settle_record(
    folder: &Folder,
    options: &Options,
    machines: Vec<Machine>,
    ports: &mut Ports,
) -> anyhow::Result<Record> {
    let mut record = Record {
        masters: Vec::new(),
        tls: options.tls,
        store: KnownStore::default(),
        size: options.size.clone(),
        machines,
    };
    let old = folder.record()?;
    let is_old = old.is_some();
    if let Some(old) = old {
        let masters = old.masters.len();
        ensure!(
            masters == usize::from(options.masters),
            "the cluster in {folder} has --masters {masters}; keep that, or choose other --data"
        );
        for address in &old.masters {
            ports
                .reclaim(address)
                .with_context(|| format!("the cluster in {folder} needs {address} again"))?;
        }
        record.masters = old.masters;
        record.tls |= old.tls;
        record.store = old.store;
        if old.size == record.size {
            record.machines = old.machines;
        }
    } else {
        ensure!(
            !(folder.path().join(LAUNCH_RECORD).exists() && folder.master(0).exists()),
            "{folder} has the masters of a `stepwise launch`; launch there again, or choose other --data"
        );
        // A cluster that has run may start while its store is away. For a new one it is far likelier a slip.
        if let Some(store) = options.store.as_ref().filter(|store| !store.contains("://")) {
            std::fs::create_dir_all(store).with_context(|| format!("cannot keep checkpoints in {store}"))?;
        }
        record.masters = (0..options.masters).map(|_| ports.any()).collect::<anyhow::Result<_>>()?;
    }
    let has_log = is_old && (0..record.masters.len()).any(|index| folder.master(index).exists());
    if !has_log {
        record.store.check_without_log(folder, options.store.as_deref())?;
    }
    record.store = record.store.settle(folder, options.store.as_deref(), has_log)?;
    folder.write_record(&record)?;
    Ok(record)
}
