//! Watching over a local cluster until it is told to stop, or no one is left to want it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::bail;
use serde::Deserialize;
use serde_json::json;
use stepwise_client::Client;
use stepwise_protocol::client::{Reply, Request};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{Cluster, Description};
use crate::process;

/// Only a bound on a hang: a large cluster on a small, busy machine takes a while.
const START_PATIENCE: Duration = Duration::from_secs(180);
/// How often a small local cluster is asked whether it has started. The supervisor looks for its parent a fifth as often.
const POLL: Duration = Duration::from_millis(20);

/// How the supervisor is tied to whoever started it.
#[derive(Clone, Copy)]
pub struct Supervision {
    /// Whether to go on when the parent process ends.
    pub outlive_parent: bool,
    /// Whether to take [`Order`]s on standard input, and stop when it closes.
    pub controlled: bool,
}

/// One line of JSON, answered by another: `{"ok": ...}` or `{"error": "..."}`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    Describe,
    Restart { name: String, executable: Option<PathBuf> },
    AddMachine { parameter_tasks: usize, compute_tasks: usize, spare: bool },
}

/// Starts a cluster, announces it once every task is up, and stops it at the end. Call it on the main thread.
pub fn supervise(
    start: impl FnOnce() -> anyhow::Result<Cluster>,
    supervision: Supervision,
    announce: impl FnOnce(&Description),
) -> anyhow::Result<()> {
    process::adopt_orphans()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let unwanted = unwanted(supervision)?;
        let mut cluster = start()?;
        let serve = async {
            wait_until_up(&mut cluster).await?;
            announce(&cluster.describe());
            serve(&mut cluster, supervision.controlled).await
        };
        tokio::select! {
            served = serve => served,
            () = unwanted => Ok(()),
        }
    })
}

/// Resolves on a signal to stop, or when the parent has ended.
fn unwanted(supervision: Supervision) -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hang_up = signal(SignalKind::hangup())?;
    // The kernel's own notice would come when the *thread* that started this process ends, which is too soon.
    let parent = rustix::process::getppid();
    let orphaned = async move {
        while supervision.outlive_parent || rustix::process::getppid() == parent {
            sleep(5 * POLL).await;
        }
    };
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hang_up.recv(), if !supervision.outlive_parent => {}
            () = orphaned => {}
        }
    })
}

async fn wait_until_up(cluster: &mut Cluster) -> anyhow::Result<()> {
    let (client, started) = (Client::start(cluster.client_config()?)?, Instant::now());
    let (mut asked, mut trouble) = (client.call(Request::Status), "no leader".to_string());
    // A large cluster's status is long, and its leader is busy.
    let pause = POLL * (1 + cluster.describe().nodes.len() as u32 / 100);
    while started.elapsed() < START_PATIENCE {
        sleep(pause).await;
        if let Some(name) = cluster.reap().first() {
            bail!("{name} stopped while starting:\n{}", cluster.folder().log_tail(name));
        }
        trouble = match asked.wait_for(Duration::ZERO) {
            None => continue,
            Some(Ok(Reply::Status(status))) => match cluster.unready(&status).as_slice() {
                [] => return cluster.note_store_identity(status.store_error.is_none()),
                names => status
                    .store_error
                    .clone()
                    .unwrap_or_else(|| format!("still waiting for {}", names.join(", "))),
            },
            Some(other) => format!("{other:?}"),
        };
        asked = client.call(Request::Status);
    }
    bail!("the cluster was not up after {START_PATIENCE:?} ({trouble}); see {}/logs", cluster.folder())
}

async fn serve(cluster: &mut Cluster, controlled: bool) -> anyhow::Result<()> {
    let mut child_ended = signal(SignalKind::child())?;
    let (sender, mut orders) = mpsc::channel(1);
    if controlled {
        let mut lines = std::iter::from_fn(|| std::io::stdin().lines().next()?.ok());
        std::thread::spawn(move || lines.try_for_each(|line| sender.blocking_send(line)));
    }
    loop {
        for name in cluster.reap().iter().filter(|_| !controlled) {
            eprintln!("{name} has stopped; see {}", cluster.folder().log(name).display());
        }
        tokio::select! {
            _ = child_ended.recv() => {}
            order = orders.recv(), if controlled => {
                let Some(order) = order else { return Ok(()) };
                cluster.reap();
                match obey(cluster, &order) {
                    Ok(answer) => println!("{}", json!({"ok": answer})),
                    Err(error) => println!("{}", json!({"error": format!("{error:#}")})),
                }
            }
        }
    }
}

fn obey(cluster: &mut Cluster, order: &str) -> anyhow::Result<serde_json::Value> {
    Ok(match serde_json::from_str(order)? {
        Order::Describe => json!(cluster.describe()),
        Order::Restart { name, executable } => json!(cluster.restart(&name, executable)?),
        Order::AddMachine { parameter_tasks, compute_tasks, spare } => {
            json!(cluster.add_machine(parameter_tasks, compute_tasks, spare)?)
        }
    })
}
