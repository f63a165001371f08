//! The master process: the sockets, disks and threads around the coordinator.
//!
//! The first thread runs the listener and Raft. A second runs the coordinator and its links, so that a long turn costs no
//! election. Planning, snapshots and the store's files are left to blocking threads.
//!
//! ```text
//! listener ─ other masters, operators ─▶ consensus::Node
//!          ├ browsers, scrapers ─▶ the dashboard's thread
//!          └ clients, agents ─▶ acceptor ─ not leading ─▶ redirect
//!                                    └ leading ─▶ link ⇄ term ⇄ Coordinator
//! ```

mod aborts;
mod acceptor;
mod audit;
mod config;
mod coordinator_thread;
#[cfg(test)]
mod golden;
mod leader_term;
mod link;
mod notice;
mod planners;
mod predecessor;
mod replicated;
mod shares;
mod store;
mod strikes;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use acceptor::Acceptor;
pub use config::MasterConfig;
use coordinator_thread::CoordinatorThread;
use planners::Planners;
use replicated::Replicated;
use stepwise_checkpoint::{Store, StoreError};
use stepwise_consensus::Node;
pub use stepwise_consensus::admin;
use stepwise_coordinator::Settings;
use stepwise_ledger::LOG_VERSION;
use stepwise_transport::{Listener, Service};

/// The log is compacted at this size, or at the ledger's if that is larger.
const COMPACT_BYTES: usize = 8 << 20;
/// Keeps a coordinator that ends at once from being made again in a tight loop.
const PAUSE_BETWEEN_LEADER_TERMS: Duration = Duration::from_millis(50);
/// The size of the stack of each thread that decodes or checks graphs.
const STACK_BYTES: usize = 16 << 20;

/// Why a master could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It could not listen.
    #[error("cannot listen at {0}: {1}")]
    Listen(String, stepwise_transport::Error),
    /// It cannot tell others where it is.
    #[error("listening at {0} needs an address to advertise")]
    Nameless(SocketAddr),
    /// Its data folder cannot be used.
    #[error(transparent)]
    Log(#[from] stepwise_consensus::Error),
    /// The store's location makes no sense.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The system refused it a thread or a poller.
    #[error(transparent)]
    Runtime(#[from] std::io::Error),
}

/// Runs a master on this thread. It returns only if it cannot start, and is stopped by ending the process,
/// which is safe at any moment.
pub fn run(config: MasterConfig) -> Result<(), Error> {
    runtime()?.block_on(async {
        let listener = Listener::bind(&config.listen, config.security.clone(), config.insecure).await;
        let mut listener = listener.map_err(|error| Error::Listen(config.listen.clone(), error))?;
        let master = open(config, &mut listener).await?;
        notice::pass_on_the_lead_at_sigterm(master.node.clone())?;
        match serve(master, listener).await {}
    })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().thread_stack_size(STACK_BYTES).build()
}

fn start_agents_thread() -> std::io::Result<tokio::runtime::Handle> {
    let runtime = runtime()?;
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name("agents".into()).stack_size(STACK_BYTES);
    thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

/// What outlasts any one term.
struct Master {
    node: Arc<Node<Replicated>>,
    thread: CoordinatorThread,
    /// Carries the agents' links on a thread of its own, so that they are served during the coordinator's long turns.
    agents_runtime: tokio::runtime::Handle,
    acceptor: Acceptor,
    planners: Planners,
    address: String,
    data: PathBuf,
    store: Arc<Store>,
    store_location: String,
    settings: Settings,
}

async fn open(config: MasterConfig, listener: &mut Listener) -> Result<Arc<Master>, Error> {
    let (address, store_location) = (config.address(listener.local_addr())?, config.store_location());
    let store = Arc::new(Store::open(&store_location)?);
    tracing::info!(%address, peers = ?config.peers, store = store.location(), "master starting");
    if !config.peers.is_empty() && !config.peers.contains(&address) {
        tracing::warn!(%address, "this master is not among its peers, so it can only be added to their cluster");
    }
    let MasterConfig { peers, are_others_stopped, data, security, settings, .. } = config;
    let member = stepwise_consensus::Config {
        address: address.clone(),
        peers: peers.clone(),
        are_others_stopped,
        folder: data.clone(),
        security: security.clone(),
        compact_bytes: COMPACT_BYTES,
        newest_version: LOG_VERSION,
    };
    let node = Node::open(member).await?;
    aborts::recall(&node, &data);
    if peers.is_empty()
        && node.is_new()
        && let Some(running) = predecessor::find(&store, &address).await
    {
        node.set_peers(running);
    }
    let voter = node.clone();
    let is_voter = Arc::new(move || voter.is_voter());
    let thread = CoordinatorThread::start()?;
    let is_stuck = thread.is_stuck.clone();
    let site = stepwise_dashboard::Config { address: address.clone(), peers, security, is_voter, is_stuck };
    listener.send_visitors_to(stepwise_dashboard::start(site)?);
    Ok(Arc::new(Master {
        node,
        thread,
        agents_runtime: start_agents_thread()?,
        acceptor: Acceptor::default(),
        planners: Planners::new(),
        address,
        data,
        store,
        store_location,
        settings,
    }))
}

async fn serve(master: Arc<Master>, listener: Listener) -> Infallible {
    tokio::select! {
        never = master.node.run() => never,
        never = accept(&master, listener) => never,
        never = master.thread.watch(&master.node, &master.data) => never,
        ended = master.thread.spawn(lead(master.clone())) => ended.expect("only a term may panic"),
    }
}

async fn accept(master: &Arc<Master>, mut listener: Listener) -> Infallible {
    let keeper = master.clone();
    listener.want_agents_while(move || keeper.acceptor.is_open());
    loop {
        let (connection, master) = (listener.accept().await, master.clone());
        tokio::spawn(async move {
            match connection.service {
                Service::Raft | Service::Admin => master.node.serve(connection).await,
                Service::Client | Service::Agent => acceptor::receive(&master, connection).await,
            }
        });
    }
}

async fn lead(master: Arc<Master>) -> Infallible {
    loop {
        let leadership = master.node.lead().await;
        let term = leadership.term;
        tracing::info!(term, "leading");
        // A task of its own, so that a panic in the coordinator costs what a change of leader does.
        match tokio::spawn(leader_term::run(master.clone(), leadership)).await {
            Ok(reason) => tracing::warn!(term, reason, "no longer leading"),
            Err(error) => {
                tracing::error!(term, %error, "the coordinator failed");
                master.thread.blame_payer(&master.node);
            }
        }
        master.thread.payer.set(None);
        tokio::time::sleep(PAUSE_BETWEEN_LEADER_TERMS).await;
    }
}
