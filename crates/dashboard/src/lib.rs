//! What a master serves over HTTP: the dashboard, Prometheus metrics and health checks.
//!
//! It is an ordinary client of the leader, on a thread of its own in every master. So it takes no time from the
//! coordinator's thread beyond its questions, any master can answer, and the charts outlive a leader.
//!
//! ```text
//! browser ─▶ gateway (the user's certificate) ─▶ any master's port ─▶ routes ─▶ monitor ─▶ the leader
//! ```

mod assets;
mod fleet;
pub mod gateway;
mod http;
mod metrics;
mod monitor;
mod routes;
mod series;
mod slots;
mod timeline;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use stepwise_transport::Security;
use stepwise_transport::web::Visitor;
use tokio::sync::mpsc;

use crate::monitor::Monitor;
use crate::slots::Slots;

/// The connections that may wait for the dashboard's thread to take them.
const VISITORS: usize = 4096;

/// The master that a dashboard is served by.
#[derive(Clone)]
pub struct Config {
    /// Its address.
    pub address: String,
    /// Those of the other masters.
    pub peers: Vec<String>,
    /// A node's credentials.
    pub security: Security,
    /// Says whether it counts towards the masters' quorum now.
    pub is_voter: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Whether its coordinator is stuck, so that it votes and cannot lead.
    pub is_stuck: Arc<AtomicBool>,
}

/// Starts the dashboard's thread, which serves whoever is sent to it, until the sender is dropped.
pub fn start(config: Config) -> std::io::Result<mpsc::Sender<Visitor>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let monitor = Arc::new(Monitor::new(config)?);
    let (sender, visitors) = mpsc::channel(VISITORS);
    std::thread::Builder::new()
        .name("dashboard".into())
        .spawn(move || runtime.block_on(serve(monitor, visitors)))?;
    Ok(sender)
}

async fn serve(monitor: Arc<Monitor>, mut visitors: mpsc::Receiver<Visitor>) {
    tokio::spawn(monitor.clone().keep_sampling());
    let mut slots = Slots::default();
    while let Some(Visitor { peer, address, time_left, stream }) = visitors.recv().await {
        let (monitor, caller) = (monitor.clone(), peer.clone());
        let answer = move |request| routes::answer(monitor.clone(), caller.clone(), address, request);
        slots.admit(peer, address.ip(), tokio::spawn(http::serve(stream, time_left, answer)).abort_handle());
        // It gets a turn before any later one can push it out.
        tokio::task::yield_now().await;
    }
}
