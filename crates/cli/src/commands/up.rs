//! `stepwise up` and `stepwise down`.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Args;
use rustix::process::{Signal, kill_process};

use crate::local::{self, Cluster, DEFAULT_DATA, Description, Folder, Options, Supervision};

const EXAMPLES: &str = "\
Examples:
  stepwise up
  stepwise up --parameter-tasks 80 --compute-tasks 400 --machines 60 --masters 3
  stepwise up --detach --tls --data /tmp/trial && stepwise down --data /tmp/trial";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Up {
    /// Return once it is up, and leave it running until `stepwise down`
    #[arg(long)]
    detach: bool,
    /// Describe the cluster as one JSON object
    #[arg(long)]
    json: bool,
    /// Take orders on standard input, and stop when it closes
    #[arg(long, hide = true)]
    controlled: bool,
    /// Remove the data folder at the end
    #[arg(long, hide = true)]
    temporary: bool,
    /// Be the process that `--detach` leaves behind
    #[arg(long, hide = true)]
    detached: bool,
    #[command(flatten)]
    options: Options,
}

impl Up {
    pub fn run(self) -> anyhow::Result<()> {
        crate::process::keep_files_private();
        if self.detach && !self.detached {
            return self.detach();
        }
        let supervision = Supervision { outlive_parent: self.detached, controlled: self.controlled };
        let options = self.options.clone();
        let forks = options.fork_agents();
        let outcome = local::supervise(
            || Cluster::start(options, forks?),
            supervision,
            |description| self.announce(description),
        );
        if self.temporary {
            let _ = std::fs::remove_dir_all(&self.options.data);
        }
        outcome
    }

    /// Runs the same command again in the background, and passes on what it says until it is up.
    fn detach(self) -> anyhow::Result<()> {
        let folder = Folder::new(&self.options.data)?;
        let log = folder.open_log("up")?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg("--detached").process_group(0);
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn()?;
        let line = BufReader::new(child.stdout.take().expect("piped")).lines().next();
        let line =
            line.with_context(|| format!("the cluster did not start:\n{}", folder.log_tail("up")))??;
        self.announce(&serde_json::from_str(&line)?);
        Ok(())
    }

    fn announce(&self, cluster: &Description) {
        if self.json || self.detached {
            return println!("{}", serde_json::to_string(cluster).expect("plain data"));
        }
        let (address, data) = (&cluster.address, cluster.data.display());
        let credentials = cluster.credentials.as_ref().map(|folder| format!(", credentials={folder:?}"));
        println!("Stepwise is up at {address}");
        println!("  Connect:  sw.connect({address:?}, \"WORKSPACE\"{})", credentials.unwrap_or_default());
        println!("  Data:     {data}");
        let elsewhere = self.options.data.as_os_str() != DEFAULT_DATA;
        let flag = if elsewhere { format!(" --data {data}") } else { String::new() };
        println!("  Watch:    stepwise dashboard{flag}");
        println!("  Stop:     stepwise down{flag}{}", if self.detach { "" } else { ", or Ctrl-C" });
    }
}

#[derive(Args)]
pub struct Down {
    /// The folder that `up` was given
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_DATA", default_value = DEFAULT_DATA)]
    data: PathBuf,
}

impl Down {
    pub fn run(self) -> anyhow::Result<()> {
        let folder = Folder::new(&self.data)?;
        let Some(owner) = folder.owner() else {
            println!("No cluster is up in {folder}.");
            return Ok(());
        };
        // It may have been suspended, with Ctrl-Z.
        [Signal::TERM, Signal::CONT].into_iter().try_for_each(|signal| kill_process(owner, signal))?;
        let deadline = Instant::now() + Duration::from_secs(60);
        while folder.owner() == Some(owner) {
            ensure!(Instant::now() < deadline, "process {owner} has not stopped the cluster in a minute");
            std::thread::sleep(Duration::from_millis(20));
        }
        println!("Stopped. Checkpoints are kept: `stepwise up` on {folder} goes on from them.");
        Ok(())
    }
}
