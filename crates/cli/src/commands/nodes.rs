//! `stepwise master` and `stepwise agent`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use clap::builder::RangedU64ValueParser;
use stepwise_coordinator::Settings;
use stepwise_graph::TaskKind;
use stepwise_master::MasterConfig;
use stepwise_node::{AgentConfig, PythonConfig};
use stepwise_transport::Security;
use tracing_subscriber::filter::Targets;

use crate::flags::seconds;
use crate::logs::{
    LogFormat, {self},
};
use crate::process;
use crate::tasks::Offers;

/// The greatest `--checkpoints-kept`, since every manifest lists all the parts of every kept checkpoint.
const MOST_CHECKPOINTS_KEPT: u64 = 100;

const MASTER_EXAMPLES: &str = "\
Examples:
  stepwise master --data master --store checkpoints
  stepwise master --listen 0.0.0.0:7400 --advertise a:7400 --peers a:7400,b:7400,c:7400 \\
      --data /var/lib/stepwise --store s3://bucket/stepwise --credentials secrets/node";

const AGENT_EXAMPLES: &str = "\
Examples:
  stepwise agent --join 127.0.0.1:7400 --parameter-tasks 2 --compute-tasks 4
  stepwise agent --join a:7400,b:7400,c:7400 --listen 0.0.0.0:7401 --advertise d:7401 \\
      --compute-tasks 8 --first-compute 16 --credentials secrets/node";

/// What every node is told.
#[derive(Args)]
struct Node {
    /// Where other nodes reach it [default: where it listens; or, for 0.0.0.0, by the host's name]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The nodes' folder from `stepwise credentials`. Turns on mutual TLS
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_NODE_CREDENTIALS")]
    credentials: Option<PathBuf>,
    /// Listen beyond loopback without TLS, so that anyone who can reach it can do anything
    #[arg(long)]
    insecure: bool,
    /// What to log: a level, and any exceptions by module
    #[arg(
        long,
        value_name = "FILTER",
        env = "STEPWISE_LOG",
        default_value = "warn,stepwise=info,openraft=off"
    )]
    log: Targets,
    /// How to write it
    #[arg(long, value_name = "FORMAT", env = "STEPWISE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// End when this process, its parent, does
    #[arg(long, value_name = "PID", hide = true)]
    die_with: Option<i32>,
}

impl Node {
    fn prepare(&self) -> anyhow::Result<Security> {
        self.die_with.map_or(Ok(()), process::die_with)?;
        process::raise_open_files_limit();
        logs::start(self.log.clone(), self.log_format);
        process::keep_files_private();
        let security = Security::from_folder(self.credentials.as_deref())?;
        if security.tls().is_some() {
            watch_credentials(security.clone())?;
        }
        Ok(security)
    }
}

/// Takes up renewed credentials within a second, for the handshakes between agents, which cannot wait for the files. Logs a
/// warning every hour, for as long as the node's certificate is about to expire.
fn watch_credentials(security: Security) -> std::io::Result<()> {
    let watch = move || {
        loop {
            security.expiry_warning().inspect(|warning| tracing::warn!("{warning}"));
            for _ in 0..3600 {
                std::thread::sleep(Duration::from_secs(1));
                security.tls().inspect(|tls| tls.begin_refresh());
            }
        }
    };
    std::thread::Builder::new().name("expiry".into()).stack_size(256 << 10).spawn(watch).map(drop)
}

#[derive(Args)]
#[command(after_help = MASTER_EXAMPLES)]
pub struct Master {
    /// Where clients, agents and other masters connect
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    listen: String,
    /// Every master's address, this one's included [default: it is the only one, unless it is new and its store was last used from another address]
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',')]
    peers: Vec<String>,
    /// A launcher's word that the masters of its earlier launches are stopped, so that these peers take their place
    #[arg(long, hide = true)]
    others_are_stopped: bool,
    /// The folder for its log
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,
    /// Where checkpoints go: a folder that every machine sees, or s3://BUCKET/PREFIX
    #[arg(long)]
    store: String,
    /// How long a shard may be unreachable before its workspace rolls back to a checkpoint
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    shard_grace: Option<Duration>,
    /// How many of each workspace's newest checkpoints to keep. Older ones are deleted at its next save
    #[arg(long, value_name = "COUNT", default_value_t = Settings::default().checkpoints_kept)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MOST_CHECKPOINTS_KEPT))]
    checkpoints_kept: usize,
    /// For how many of each workspace's training loops to keep the last checkpoint, beside those
    #[arg(long, value_name = "COUNT", default_value_t = Settings::default().loops_kept)]
    loops_kept: usize,
    /// Keep variables on compute tasks while no parameter task has joined, instead of waiting for one
    #[arg(long)]
    no_parameter_tasks: bool,
    #[command(flatten)]
    node: Node,
}

impl Master {
    pub fn run(self) -> anyhow::Result<()> {
        let security = self.node.prepare()?;
        let Self { listen, peers, data, store, node: Node { advertise, insecure, .. }, .. } = self;
        let mut settings = Settings { has_parameter_tasks: !self.no_parameter_tasks, ..Settings::default() };
        settings.shard_grace = self.shard_grace.unwrap_or(settings.shard_grace);
        settings.checkpoints_kept = self.checkpoints_kept;
        settings.loops_kept = self.loops_kept;
        settings.open_files = process::open_files_limit();
        let are_others_stopped = self.others_are_stopped;
        let config = MasterConfig {
            listen,
            advertise,
            peers,
            are_others_stopped,
            data,
            store,
            security,
            insecure,
            settings,
        };
        Ok(stepwise_master::run(config)?)
    }
}

#[derive(Args)]
#[command(after_help = AGENT_EXAMPLES)]
pub struct Agent {
    /// One or more of the masters
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', required = true)]
    join: Vec<String>,
    /// The machine's name: unique in the cluster, and the same after a restart [default: the host's]
    #[arg(long)]
    name: Option<String>,
    /// Where other agents connect
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    listen: String,
    /// How many tasks hold shards
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    parameter_tasks: u16,
    /// How many tasks only compute
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    compute_tasks: u16,
    /// Name them parameter-N and up [default: NAME-parameter-0 and up]
    #[arg(long, value_name = "N")]
    first_parameter: Option<usize>,
    /// Name them compute-N and up [default: NAME-compute-0 and up]
    #[arg(long, value_name = "N")]
    first_compute: Option<usize>,
    /// The port to which clients send large arrays, for `session.write` and large initial values [default: any]
    #[arg(long, value_name = "PORT", default_value_t = 0, hide_default_value = true)]
    upload_port: u16,
    /// Hold the machine in reserve until another is lost
    #[arg(long)]
    spare: bool,
    /// Its rack or zone. A shard's copies are kept in different zones, so that losing one loses no step
    #[arg(long, value_name = "NAME", env = "STEPWISE_ZONE")]
    zone: Option<String>,
    /// A folder or s3://BUCKET/PREFIX under which graphs may read data. Repeat it for more [default: none]
    #[arg(long = "read-root", value_name = "LOCATION", env = "STEPWISE_READ_ROOT", hide_env_values = true)]
    read_roots: Vec<String>,
    /// A folder or s3://BUCKET/PREFIX under which `sw.predict` may write. Repeat it for more [default: none]
    #[arg(long = "write-root", value_name = "LOCATION", env = "STEPWISE_WRITE_ROOT", hide_env_values = true)]
    write_roots: Vec<String>,
    /// A folder on a local disk, where parameter tasks keep the rows that do not fit in their memory
    #[arg(long, value_name = "FOLDER")]
    disk: Option<PathBuf>,
    /// The part of that disk's free space that is this agent's, if others use it too
    #[arg(long, value_name = "SHARE", default_value = "1", requires = "disk", value_parser = share)]
    disk_share: f64,
    /// The interpreter that runs users' own code: in a sandbox, unless only this account can connect [default: none, and no such code runs]
    #[arg(long, value_name = "PATH")]
    python: Option<PathBuf>,
    /// Without --python, runs only this user's code, with this interpreter and all the agent's own rights
    #[arg(long, value_name = "USER=PATH", value_parser = user_and_path)]
    python_for: Option<(String, PathBuf)>,
    /// After SIGTERM, how long it may take to move its shards and work elsewhere before it stops anyway
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "25")]
    notice: Duration,
    /// A file to create once no shard lacks a copy, and to remove at SIGTERM. It is for a readiness probe
    #[arg(long, value_name = "PATH")]
    ready_file: Option<PathBuf>,
    #[command(flatten)]
    node: Node,
    #[command(flatten)]
    offers: Offers,
}

fn user_and_path(text: &str) -> Result<(String, PathBuf), &'static str> {
    text.split_once('=')
        .map(|(user, path)| (user.into(), path.into()))
        .ok_or("it must be like ada=/usr/bin/python3")
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|&share: &f64| share > 0.0 && share <= 1.0).ok_or("not above 0 and at most 1")
}

impl Agent {
    pub fn run(self) -> anyhow::Result<()> {
        let (parameter_tasks, compute_tasks) = (self.parameter_tasks.into(), self.compute_tasks.into());
        anyhow::ensure!(parameter_tasks + compute_tasks > 0, "give it --parameter-tasks or --compute-tasks");
        let forks = process::fork(parameter_tasks + compute_tasks)?;
        let security = self.node.prepare()?;
        let name = self.name.unwrap_or_else(process::host_name);
        let offers = self.offers.sharing_memory(parameter_tasks, compute_tasks);
        let specs = |kind, first: Option<usize>, count: usize| match first {
            Some(first) => offers.specs("", kind, first..first + count),
            None => offers.specs(&format!("{name}-"), kind, 0..count),
        };
        let tasks = [
            specs(TaskKind::Parameter, self.first_parameter, parameter_tasks),
            specs(TaskKind::Compute, self.first_compute, compute_tasks),
        ]
        .concat();
        let for_one = self.python_for.map(|(user, path)| (Some(user), path));
        let python = self.python.map(|path| (None, path)).or(for_one).map(|(only_for, path)| {
            let config = crate::config::named_in(&Vec::from_iter(std::env::args_os()));
            PythonConfig {
                path,
                only_for,
                secrets: self.node.credentials.iter().cloned().chain(config).collect(),
            }
        });
        let Self { join, listen, spare, zone, read_roots, node: Node { advertise, insecure, .. }, .. } = self;
        // As a master does, so that one file can serve every machine.
        let is_everywhere = listen.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_unspecified());
        let advertise = advertise.or_else(|| is_everywhere.then(process::host_name));
        let config = AgentConfig {
            name,
            join,
            listen,
            advertise,
            tasks,
            spare,
            zone: zone.unwrap_or_default(),
            security,
            insecure,
            read_roots,
            write_roots: self.write_roots,
            disk: self.disk,
            disk_share: self.disk_share,
            python,
            upload_port: self.upload_port,
            notice: self.notice,
            ready_file: self.ready_file,
        };
        Ok(stepwise_node::run_agent(config, forks)?)
    }
}
