//! The I/O around [`stepwise_worker::Agent`] and [`stepwise_worker::Task`]: real processes, shared memory, sockets and stores.

mod affinity;
mod agent;
mod backoff;
mod children;
mod code_pages;
mod consignments;
mod core_log;
mod data;
mod delays;
mod depot_server;
mod disk;
mod forks;
mod halts;
mod heap;
mod home_core;
mod host;
mod intake;
mod leader;
mod lending;
mod main_thread;
mod names;
mod notice;
mod pace;
mod python;
mod side_links;
mod stages;
mod store;
mod store_shares;
mod task;
mod temporary_disk;
mod threads;
mod throttle;
mod timesheet;
mod upload_server;
mod wakes;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

pub use agent::run_agent;
pub use forks::{Forks, Invocation};
pub use heap::WorkerHeap;
pub use python::PythonConfig;
use stepwise_program::TaskSpec;
use stepwise_protocol::Incarnation;
pub use stepwise_stages::{SANDBOX_COMMAND, run_sandbox};
use stepwise_transport::Security;
pub use task::run_task;

/// The unit in which workers count silence.
const TICK: Duration = Duration::from_millis(100);

/// How to run one machine.
#[derive(Clone)]
pub struct AgentConfig {
    /// The machine's name, unique in the cluster.
    pub name: String,
    /// The masters' addresses. One that works is enough.
    pub join: Vec<String>,
    /// Where to listen for other agents, as `host:port`.
    pub listen: String,
    /// Where they should dial, if not there. A bare host takes the listener's port.
    pub advertise: Option<String>,
    /// The port for clients' uploads, on the same interface and host. With 0, any that is free.
    pub upload_port: u16,
    /// The tasks to start.
    pub tasks: Vec<TaskSpec>,
    /// Whether to wait in reserve until another machine is lost.
    pub spare: bool,
    /// The name of the machines that may fail together with this one. It may be empty.
    pub zone: String,
    /// How connections are protected.
    pub security: Security,
    /// Allows listening beyond loopback without TLS.
    pub insecure: bool,
    /// The folders and `s3://` URLs under which graphs may read data.
    pub read_roots: Vec<String>,
    /// Those under which they may write predictions.
    pub write_roots: Vec<String>,
    /// The folder in which parameter tasks may keep the rows that do not fit in their memory.
    pub disk: Option<PathBuf>,
    /// The part of what is free there that this machine may count on.
    pub disk_share: f64,
    /// The interpreter that runs users' own code. With none, no such code runs here.
    pub python: Option<PythonConfig>,
    /// How long it may go on after SIGTERM, to be drained.
    pub notice: Duration,
    /// A file that is to exist from when the machine is ready until it is given notice.
    pub ready_file: Option<PathBuf>,
}

impl AgentConfig {
    /// Its tasks, with the room for shards that each offers the leader.
    fn offered_tasks(&self) -> Result<Vec<TaskSpec>, WorkerError> {
        let Some(folder) = &self.disk else { return Ok(self.tasks.clone()) };
        disk::with_room_on(folder, self.disk_share, self.tasks.clone()).map_err(|error| {
            WorkerError::Config(format!(
                "--disk needs a folder that takes direct I/O: {}: {error}",
                folder.display()
            ))
        })
    }

    /// Refuses what cannot work, and gives the address to listen at.
    fn check(&self) -> Result<SocketAddr, WorkerError> {
        let Self { listen, tasks, .. } = self;
        if tasks.len() > usize::from(u16::MAX)
            || tasks.iter().any(|task| task.speed.is_nan() || task.speed < 1e-6)
        {
            return Err(WorkerError::Config(
                "a machine has at most 65,535 tasks, each of positive speed".into(),
            ));
        }
        let listen =
            names::look_up(listen).map_err(|error| WorkerError::Config(format!("{listen}: {error}")))?;
        self.security.check_exposure(listen, self.insecure)?;
        // Found out here, and not by each task as it starts.
        stepwise_data::Roots::default().allow(&self.read_roots)?.allow(&self.write_roots)?;
        Ok(listen)
    }
}

/// Why a worker stopped.
#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    /// The system refused something.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The listener or the credentials are not as they should be.
    #[error(transparent)]
    Transport(#[from] stepwise_transport::Error),
    /// One of its ports cannot be had.
    #[error("cannot listen at {address}, which {flag} chooses: {reason}")]
    Listen {
        /// Where it tried.
        address: SocketAddr,
        /// The flag that sets the port.
        flag: &'static str,
        /// What the system said.
        reason: stepwise_transport::Error,
    },
    /// A root for data makes no sense.
    #[error(transparent)]
    Data(#[from] stepwise_data::DataError),
    /// The configuration cannot work.
    #[error("{0}")]
    Config(String),
    /// The masters will not have this machine.
    #[error("the masters refused this machine: {0}")]
    Refused(String),
}

fn new_incarnation() -> std::io::Result<Incarnation> {
    let mut bytes = [0; 8];
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())?;
    Ok(Incarnation(u64::from_le_bytes(bytes)))
}

/// A random number from 0 to 1, for keeping processes out of step with each other.
fn luck() -> f64 {
    new_incarnation().map_or(0.5, |random| random.0 as f64 / u64::MAX as f64)
}

fn clock() -> i64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as i64)
}
