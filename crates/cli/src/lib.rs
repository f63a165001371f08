//! What the `stepwise` executable does: every node of a cluster, and the commands that people type.

mod commands;
mod config;
mod flags;
mod local;
mod logs;
mod process;
mod table;
mod tasks;

use std::ffi::OsString;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use commands::{
    allow, completion, credentials, export, inspect, launch, maintain, masters, nodes, python, store, up,
    watch, workspaces,
};

const EXAMPLES: &str = "\
Examples:
  stepwise demo
  stepwise up --parameter-tasks 4 --compute-tasks 8
  stepwise status
  stepwise dashboard
  stepwise down";

/// A distributed engine for stateful dataflow graphs, where every step is a transaction.
#[derive(Parser)]
#[command(name = "stepwise", version, after_help = EXAMPLES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Train a ranking model on a cluster sized to this machine
    #[command(disable_help_flag = true)]
    Demo(python::Forwarded),
    /// Run a whole cluster on this machine, until `down` or Ctrl-C
    Up(Box<up::Up>),
    /// Run a whole cluster on Slurm or Ray
    Launch(Box<launch::Launch>),
    /// Check a configuration file
    Config {
        /// The TOML file, as `--config` takes it
        file: std::path::PathBuf,
    },
    /// Stop the cluster that `up` started
    Down(up::Down),
    /// Show a cluster's masters, machines and workspaces
    Status(inspect::ShowStatus),
    /// Show how each workspace is doing: its rate, latency, last checkpoint and lost steps
    Workspaces(workspaces::ShowWorkspaces),
    /// List checkpoints
    Checkpoints(workspaces::ShowCheckpoints),
    /// Show what a step is waiting for, and write its timeline
    Trace(watch::TraceSteps),
    /// Show the slowest steps of the last hour, and the machine, link or queue that held each up
    SlowSteps(watch::ShowSlowSteps),
    /// Watch the cluster in a browser
    Dashboard(watch::Dashboard),
    /// Write a checkpoint as safetensors, or only the rows that differ from another's, with no cluster needed
    Export(export::ExportCheckpoint),
    /// Bring an export up to date with a delta
    Apply(export::ApplyDelta),
    /// Check a backup of the checkpoint store, or put one back, with or without a cluster
    Store(store::StoreCommand),
    /// Take all shards and work off a machine, while training goes on
    Drain(maintain::Drain),
    /// Move a shard to another task, while training goes on
    Move(maintain::Move),
    /// Set a memory quota, a priority and limits, for a user or a workspace
    Allow(allow::Allow),
    /// End a user's access, at once and for good
    Revoke(allow::Revoke),
    /// List, add, remove or replace a cluster's masters
    Masters(masters::Masters),
    /// Run one master of a real cluster
    Master(Box<nodes::Master>),
    /// Run one machine of a real cluster: an agent and its tasks
    Agent(Box<nodes::Agent>),
    /// Make a cluster's TLS credentials, add users to them, or renew them
    Credentials(credentials::Credentials),
    /// Convert CSV or TSV files to Parquet
    #[command(disable_help_flag = true)]
    Convert(python::Forwarded),
    /// Run a benchmark
    #[command(disable_help_flag = true)]
    Bench(python::Forwarded),
    /// Print a script that lets a shell complete these commands
    Completion(completion::Completion),
}

/// Does what a command line says. A worker that was forked begins here too.
pub fn start(arguments: Vec<OsString>) -> ExitCode {
    // Agents start tasks by the hundred, so a task does not even parse arguments, and logs nothing but probes.
    let outcome = match arguments.get(1) {
        Some(command) if command == "task" => {
            logs::start_for_probes();
            stepwise_node::run_task(|| mimalloc::collect(true)).map_err(Into::into)
        }
        Some(command) if command == stepwise_node::SANDBOX_COMMAND => {
            stepwise_node::run_sandbox(&arguments[2..])
                .map(|status| std::process::exit(status))
                .map_err(Into::into)
        }
        Some(command) if command == process::FORK_COMMAND => process::fork_for_parent(&arguments[2..]),
        _ => parse(arguments).and_then(run),
    };
    outcome.map_or_else(
        |error: anyhow::Error| {
            eprintln!("stepwise: {}", table::printable(&format!("{error:#}")));
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

fn parse(arguments: Vec<OsString>) -> anyhow::Result<Command> {
    let matches = config::configure(Arguments::command(), &arguments)?.get_matches_from(arguments);
    Ok(Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()).command)
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(arguments) => arguments.run("stepwise.demo"),
        Command::Up(up) => up.run(),
        Command::Launch(launch) => launch.run(),
        Command::Config { file } => {
            config::apply(Arguments::command(), &file).map(|_| println!("{} is valid.", file.display()))
        }
        Command::Down(down) => down.run(),
        Command::Status(status) => status.run(),
        Command::Workspaces(workspaces) => workspaces.run(),
        Command::Checkpoints(checkpoints) => checkpoints.run(),
        Command::SlowSteps(show) => show.run(),
        Command::Trace(trace) => trace.run(),
        Command::Dashboard(dashboard) => dashboard.run(),
        Command::Apply(apply) => apply.run(),
        Command::Export(export) => export.run(),
        Command::Store(store) => store.run(),
        Command::Drain(drain) => drain.run(),
        Command::Move(request) => request.run(),
        Command::Allow(allow) => allow.run(),
        Command::Revoke(revoke) => revoke.run(),
        Command::Masters(masters) => masters.run(),
        Command::Master(master) => master.run(),
        Command::Agent(agent) => agent.run(),
        Command::Credentials(credentials) => credentials.run(),
        Command::Convert(arguments) => arguments.run("stepwise.data.convert"),
        Command::Bench(arguments) => arguments.run("stepwise.bench"),
        Command::Completion(completion) => completion.run(config::configure(Arguments::command(), &[])?),
    }
}
