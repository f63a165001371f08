//! `stepwise launch`. Flags and the configuration file become a plan here, which Python carries out.

use std::ffi::OsString;
use std::path::{PathBuf, absolute};
use std::time::Duration;

use clap::{Args, ValueEnum};
use serde::Serialize;
use serde_json::json;
use stepwise_coordinator::Settings;

use super::python::Forwarded;
use crate::local::{DEFAULT_DATA, Folder, Size, absolute_location};

const EXAMPLES: &str = "\
Examples:
  stepwise launch slurm --machines 6 --parameter-tasks 8 --compute-tasks 40 --masters 3 -- python train.py
  stepwise launch slurm --config cluster.toml --srun-option=--partition=night
  stepwise launch ray --config cluster.toml";

#[derive(Clone, Copy, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Manager {
    Slurm,
    Ray,
}

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Launch {
    /// The cluster manager to run on
    #[arg(required_unless_present = "plan")]
    manager: Option<Manager>,
    #[command(flatten)]
    size: Size,
    /// How many masters, each on a node of its own: 1, or 3 or 5 to survive the loss of some
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=9))]
    masters: u8,
    /// A folder that every node sees, for credentials, logs and checkpoints. A later launch goes on from it
    #[arg(long, value_name = "FOLDER", default_value = DEFAULT_DATA)]
    data: PathBuf,
    /// Where checkpoints go instead: a folder, or s3://BUCKET/PREFIX. The data folder remembers it
    #[arg(long)]
    store: Option<String>,
    /// How long a shard may be unreachable before its workspace rolls back, and its machine is replaced
    #[arg(long, value_name = "SECONDS", value_parser = crate::flags::seconds)]
    shard_grace: Option<Duration>,
    /// How many CPUs to ask for, for each machine [default: one for each of its tasks]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    cpus_per_machine: Option<u16>,
    /// How long to wait for the nodes, in the manager's queue too
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    patience: u32,
    /// Passed on to every srun. May be repeated
    #[arg(long, value_name = "OPTION", allow_hyphen_values = true)]
    srun_option: Vec<String>,
    /// The Ray cluster
    #[arg(long, value_name = "ADDRESS", env = "RAY_ADDRESS", default_value = "auto")]
    ray_address: String,
    /// Only print the plan
    #[arg(long, hide = true)]
    plan: bool,
    /// With --plan, record the store in the data folder instead, and print where it is
    #[arg(long, hide = true, requires = "plan")]
    settle_store: bool,
    /// Run this with STEPWISE_ADDRESS and STEPWISE_CREDENTIALS set, then stop [default: stay until Ctrl-C]
    #[arg(last = true)]
    command: Vec<OsString>,
}

impl Launch {
    pub fn run(self) -> anyhow::Result<()> {
        let data = absolute(&self.data)?;
        if self.settle_store {
            crate::process::keep_files_private();
            println!(
                "{}",
                Folder::new(&data)?.settle_launch_store(self.store.as_deref(), self.masters.into())?
            );
            return Ok(());
        }
        let config = crate::config::named_in(&Vec::from_iter(std::env::args_os()));
        let plan = json!({
            "manager": self.manager,
            "machines": self.size.layout()?,
            "masters": self.masters,
            "data": data.to_string_lossy(),
            "store": self.store.as_deref().map(absolute_location).transpose()?,
            "config": config.map(absolute).transpose()?.as_deref().map(|path| path.to_string_lossy()),
            "shard_grace": self.shard_grace.unwrap_or(Settings::default().shard_grace).as_secs_f64(),
            "cpus_per_machine": self.cpus_per_machine,
            "patience": self.patience,
            "srun_options": self.srun_option,
            "ray_address": self.ray_address,
        });
        if self.plan {
            println!("{plan}");
            return Ok(());
        }
        Forwarded { arguments: [vec![plan.to_string().into()], self.command].concat() }.run("stepwise.launch")
    }
}
