use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use stepwise_transport::Security;
use tokio::sync::{Mutex, watch};

use crate::disk::{Disk, Label, OldLog, off_thread};
use crate::format::Format;
use crate::incarnation::{Incarnation, JoinMode, leads, silence};
use crate::rpc::{PeerStatus, Stage};
use crate::types::{IncarnationId, Metrics, random_id};
use crate::{Error, Leadership, Machine, Result, failover, member_slots};

/// How to run one member.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where the others reach it.
    pub address: String,
    /// The members of a new cluster, and where to look for an existing one. Empty for a member on its own.
    /// One that is not among them never forms a new cluster, and waits to be added to theirs.
    /// Once it votes in a cluster, that cluster's members take their place.
    pub peers: Vec<String>,
    /// The word of whoever starts the peers that no member runs anywhere else. If their logs were written at other addresses,
    /// they then take the place of all the members in those.
    pub are_others_stopped: bool,
    /// Its data folder.
    pub folder: PathBuf,
    /// How it calls the others.
    pub security: Security,
    /// The log is compacted when it outgrows both this and the last snapshot.
    pub compact_bytes: usize,
    /// The newest version of the log that it reads.
    pub newest_version: u16,
}

impl Config {
    pub(crate) fn format(&self) -> Format {
        Format { newest: self.newest_version }
    }
}

/// One member. It does nothing unless [`run`](Self::run) is polled, and its listener's Raft and admin
/// connections are given to [`serve`](Self::serve).
pub struct Node<M: Machine> {
    pub(crate) config: Config,
    disk: Arc<Disk>,
    pub(crate) phase: watch::Sender<Phase<M>>,
    /// Held while the phase changes, so that an incarnation starts at most once.
    changing: Mutex<()>,
    /// The configured peers, until it knows better.
    peers: watch::Sender<Vec<String>>,
    /// The leader that it last found while it waited.
    pub(crate) found_leader: watch::Sender<Option<String>>,
    pub(crate) notes: failover::Notes,
}

#[derive(Clone)]
pub(crate) enum Phase<M: Machine> {
    Waiting(IncarnationId, Option<Arc<OldLog>>),
    Running(Arc<Incarnation<M>>),
}

impl<M: Machine> Node<M> {
    /// Locks and reads the data folder, making it if need be.
    pub async fn open(mut config: Config) -> Result<Arc<Self>> {
        if config.peers.is_empty() {
            config.peers.push(config.address.clone());
        }
        let (folder, format) = (config.folder.clone(), config.format());
        let opened =
            off_thread(move || Disk::open(&folder, format).and_then(|disk| Ok((disk.old_log()?, disk))))
                .await;
        let (old_log, disk) =
            opened.map_err(|cause| Error::Folder { folder: config.folder.clone(), cause })?;
        let old_log = old_log.map(Arc::new);
        // Otherwise every bootstrap would fail, for as long as the process runs.
        if let Some(old_log) = old_log.clone()
            && let Err(cause) = off_thread(move || old_log.state::<M>(format).map(drop)).await
            && matches!(cause.kind(), io::ErrorKind::InvalidData | io::ErrorKind::Unsupported)
        {
            return Err(Error::Folder { folder: config.folder, cause });
        }
        let phase = watch::Sender::new(Phase::Waiting(random_id(), old_log));
        let (peers, found_leader) = (watch::Sender::new(config.peers.clone()), watch::Sender::default());
        Ok(Arc::new(Self {
            config,
            disk: Arc::new(disk),
            phase,
            changing: Mutex::new(()),
            peers,
            found_leader,
            notes: failover::Notes::default(),
        }))
    }

    /// Whether it is in no cluster, and its disk shows none that it has been in.
    pub fn is_new(&self) -> bool {
        matches!(self.phase(), Phase::Waiting(_, None))
    }

    /// Replaces [`Config::peers`].
    pub fn set_peers(&self, peers: Vec<String>) {
        self.peers.send_replace(peers);
    }

    pub(crate) fn peers(&self) -> Vec<String> {
        self.peers.borrow().clone()
    }

    /// Whether it has caught up with a cluster, and counts towards its quorum. It does not if its disk hangs, or no leader reaches it.
    pub fn is_voter(&self) -> bool {
        self.incarnation().is_ok_and(|incarnation| incarnation.is_working_voter())
    }

    /// Waits until this member leads and has applied everything proposed before. Drop one [`Leadership`]
    /// before asking for the next.
    pub async fn lead(&self) -> Leadership<M> {
        let mut phases = self.phase.subscribe();
        loop {
            let phase = phases.borrow_and_update().clone();
            if let Phase::Running(incarnation) = phase
                && let Some(leadership) = Leadership::await_in(incarnation, &self.config.security).await
            {
                return leadership;
            }
            let _ = phases.changed().await;
        }
    }

    /// The address of the leader, if this member has lately heard from one. It may have, even if it has been removed.
    pub fn leader(&self) -> Option<String> {
        let Ok(incarnation) = self.incarnation() else { return self.found_leader.borrow().clone() };
        let metrics = incarnation.metrics();
        let is_heard =
            leads(&metrics) || silence(&metrics).is_some_and(|it| it < 2 * failover::LEAST_SILENCE);
        let leader = metrics.current_leader.filter(|_| is_heard)?;
        Some(metrics.membership_config.get_node(&leader)?.address.clone())
    }

    /// Leaves a few bytes for the next leader. They go with each keepalive, and so need neither the log nor this thread.
    pub fn set_note(&self, note: Vec<u8>) {
        self.notes.note.send_replace(note);
    }

    /// The last note that this member has set, or has heard from a leader.
    pub fn note(&self) -> Vec<u8> {
        self.notes.note.borrow().clone()
    }

    /// Has a number shown to whichever member leads, until it is replaced or this process ends.
    pub fn set_report(&self, report: Option<u64>) {
        self.notes.report.send_replace(report);
    }

    /// What the members that follow this one are reporting.
    pub fn reports(&self) -> BTreeSet<u64> {
        self.notes.followers_reports.borrow().values().copied().collect()
    }

    /// Has another member take the lead, if this one has it and any other can.
    pub async fn give_up_the_lead(&self) {
        if let Ok(incarnation) = self.incarnation()
            && let Some(successor) = member_slots::successor(&incarnation.metrics())
        {
            let _ = incarnation.raft.trigger().transfer_leader(successor).await;
        }
    }

    /// [Gives up the lead](Self::give_up_the_lead), and waits until another member has it. That may never be, if the successor fails.
    pub async fn pass_on_the_lead(&self) {
        let Ok(incarnation) = self.incarnation() else { return };
        if member_slots::successor(&incarnation.metrics()).is_some() {
            tracing::info!("passing the lead on");
            self.give_up_the_lead().await;
            let is_led = |metrics: &Metrics| metrics.current_leader.is_some_and(|id| id != incarnation.id);
            let _ = incarnation.raft.wait(None).metrics(is_led, "another member leads").await;
        }
    }

    pub(crate) fn phase(&self) -> Phase<M> {
        self.phase.borrow().clone()
    }

    pub(crate) fn incarnation(&self) -> Result<Arc<Incarnation<M>>> {
        match self.phase() {
            Phase::Running(incarnation) => Ok(incarnation),
            Phase::Waiting(..) => Err(Error::refused("this master has not joined a cluster yet")),
        }
    }

    pub(crate) fn peer_status(&self) -> PeerStatus {
        let (incarnation, stage) = match self.phase() {
            Phase::Waiting(id, old_log) => (id, Stage::Waiting(old_log.map(|found| found.summary.clone()))),
            Phase::Running(incarnation) => (incarnation.id, Stage::Running(incarnation.peer_status())),
        };
        PeerStatus {
            address: self.config.address.clone(),
            incarnation,
            stage,
            newest_version: self.config.newest_version,
        }
    }

    /// Starts the incarnation `id`, if that is the one waiting.
    pub(crate) async fn start_incarnation(&self, id: IncarnationId, join_mode: JoinMode) -> Result<()> {
        let _changing = self.changing.lock().await;
        if !matches!(self.phase(), Phase::Waiting(waiting, _) if waiting == id) {
            return Err(Error::refused("that incarnation is no longer waiting"));
        }
        let label =
            Label { history_id: join_mode.group().history_id, member_slot: self.config.address.clone() };
        let disk = self.disk.clone();
        let writer = off_thread(move || disk.begin(id, label)).await.map_err(|e| self.folder_error(e))?;
        let (security, format) = (self.config.security.clone(), self.config.format());
        match Incarnation::start(id, join_mode, writer.clone(), security, format).await {
            Ok(incarnation) => {
                self.phase.send_replace(Phase::Running(Arc::new(incarnation)));
                Ok(())
            }
            Err(error) => {
                writer.stop().await;
                self.wait_again().await?;
                Err(self.folder_error(error))
            }
        }
    }

    /// Ends the incarnation `id`, if that is the one running, just as a restart of the process would.
    pub(crate) async fn end_incarnation(&self, id: IncarnationId) -> Result<()> {
        let _changing = self.changing.lock().await;
        let Some(incarnation) = self.incarnation().ok().filter(|incarnation| incarnation.id == id) else {
            return Ok(());
        };
        incarnation.end().await;
        self.wait_again().await
    }

    /// Frees the disk of what came before the incarnation `id`, if that is still the one running.
    pub(crate) async fn forget_earlier_incarnations(&self, id: IncarnationId) {
        let _changing = self.changing.lock().await;
        let disk = self.disk.clone();
        if self.incarnation().is_ok_and(|incarnation| incarnation.id == id)
            && let Err(error) = off_thread(move || disk.keep_only(id)).await
        {
            tracing::warn!(%error, "cannot remove an old log");
        }
    }

    async fn wait_again(&self) -> Result<()> {
        let disk = self.disk.clone();
        let old_log = off_thread(move || disk.old_log()).await.map_err(|error| self.folder_error(error))?;
        self.phase.send_replace(Phase::Waiting(random_id(), old_log.map(Arc::new)));
        Ok(())
    }

    pub(crate) fn folder_error(&self, cause: io::Error) -> Error {
        Error::Folder { folder: self.config.folder.clone(), cause }
    }
}
