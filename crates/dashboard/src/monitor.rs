//! What this master has heard from the leader.
//!
//! It takes the workspaces' vitals report all the time, so that the charts have a past when someone first looks. It asks
//! about machines, which costs more, only while someone does look, and no more often for many than for one.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use stepwise_client::Client;
use stepwise_client::session::Limits;
use stepwise_protocol::client::{Error, Reply, Request};
use stepwise_protocol::watch::{Vitals, VitalsReport, Watch};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use crate::Config;
use crate::fleet::Fleet;
use crate::series::MetricHistory;

/// How often each master asks the leader for the workspaces' figures.
const VITALS_REPORT_EVERY: Duration = Duration::from_secs(2);
/// With no word from a leader for this long, what is known is marked as old.
const STALE_AFTER: Duration = Duration::from_secs(6);
/// How long the machines' status is reused before the leader is asked for it again.
const FLEET_KEPT: Duration = Duration::from_millis(1500);
/// How long a visitor waits for the leader's word on machines, before making do with the last.
const FLEET_PATIENCE: Duration = Duration::from_secs(1);
/// Plans and traces that one user may await at once.
const QUESTIONS: usize = 4;

pub struct Monitor {
    pub config: Config,
    client: Client,
    state: Mutex<State>,
    /// When the leader was last asked about machines. Held while it is being.
    fleet_asked: tokio::sync::Mutex<Option<Instant>>,
    questions: Mutex<BTreeMap<Option<String>, Arc<Semaphore>>>,
}

#[derive(Default)]
pub struct State {
    pub vitals_report: VitalsReport,
    pub fleet: Fleet,
    heard: Option<Instant>,
    /// By each workspace's identity.
    metric_histories: BTreeMap<String, MetricHistory>,
}

impl Monitor {
    pub fn new(config: Config) -> std::io::Result<Self> {
        let masters = config.peers.iter().chain([&config.address]).cloned().collect();
        let (security, limits) = (config.security.clone(), Limits::default());
        Ok(Self {
            client: Client::start(stepwise_client::Config { masters, security, identity: None, limits })?,
            config,
            state: Mutex::default(),
            fleet_asked: tokio::sync::Mutex::default(),
            questions: Mutex::default(),
        })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub async fn keep_sampling(self: Arc<Self>) {
        loop {
            if let Ok(Reply::VitalsReport(vitals_report)) =
                self.call(Request::Watch(Watch::VitalsReport, None)).await
            {
                self.state().absorb(vitals_report);
            }
            sleep(VITALS_REPORT_EVERY).await;
        }
    }

    pub async fn refresh_fleet(&self) {
        let mut asked = self.fleet_asked.lock().await;
        if asked.is_none_or(|at| at.elapsed() >= FLEET_KEPT) {
            if let Ok(Ok(Reply::Status(status))) = timeout(FLEET_PATIENCE, self.call(Request::Status)).await {
                self.state().fleet.absorb(Instant::now(), status.machines);
            }
            *asked = Some(Instant::now());
        }
    }

    /// Asks the leader on a user's behalf.
    pub async fn ask(&self, watch: Watch, user: Option<String>) -> Result<Reply, Error> {
        let busy = |_| Error::Overloaded("too many plans and traces are awaited already".into());
        let _turn = {
            let mut questions = self.questions.lock().unwrap_or_else(PoisonError::into_inner);
            let own = questions.entry(user.clone()).or_insert_with(|| Arc::new(Semaphore::new(QUESTIONS)));
            own.clone().try_acquire_owned().map_err(busy)?
        };
        self.call(Request::Watch(watch, user)).await
    }

    async fn call(&self, request: Request) -> Result<Reply, Error> {
        let (sender, outcome) = oneshot::channel();
        self.client.call_then(request, |_, outcome| drop(sender.send(outcome)));
        outcome.await.unwrap_or_else(|_| Err(Error::Unavailable("the master is stopping".into())))
    }
}

impl State {
    pub fn is_fresh(&self) -> bool {
        self.heard.is_some_and(|at| at.elapsed() < STALE_AFTER)
    }

    /// Those that this user may see.
    pub fn workspaces(&self, user: Option<&str>) -> impl Iterator<Item = (&Vitals, &MetricHistory)> {
        let open = self.vitals_report.workspaces.iter().filter(move |vitals| vitals.admits(user));
        open.map(|vitals| (vitals, &self.metric_histories[&vitals.identity]))
    }

    pub fn metric_history(&self, workspace: &str, user: Option<&str>) -> Option<&MetricHistory> {
        self.workspaces(user).find(|(vitals, _)| vitals.status.name == workspace).map(|(_, found)| found)
    }

    fn absorb(&mut self, vitals_report: VitalsReport) {
        let (now, mut before) = (Instant::now(), std::mem::take(&mut self.metric_histories));
        for vitals in &vitals_report.workspaces {
            let mut metric_history =
                before.remove(&vitals.identity).unwrap_or_else(|| MetricHistory::new(now));
            metric_history.absorb(now, vitals_report.term, vitals);
            self.metric_histories.insert(vitals.identity.clone(), metric_history);
        }
        (self.vitals_report, self.heard) = (vitals_report, Some(now));
    }
}
