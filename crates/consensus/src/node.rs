use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use stepwise_transport::{Connection, Security};
use tokio::sync::{Mutex, watch};

use crate::disk::{Disk, Label, Remains, off_thread};
use crate::life::{Birth, Life, leads};
use crate::raft::{LifeId, random_id};
use crate::rpc::{Stage, Standing};
use crate::{Error, Leadership, Machine, Result, failover, rejoin, server};

/// How to run one member.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where the others reach it.
    pub address: String,
    /// The members of a new cluster, and where to look for an existing one. Empty for a member on its own.
    /// One that is not among them never forms a new cluster, and waits to be added to theirs.
    pub peers: Vec<String>,
    /// Its data folder.
    pub folder: PathBuf,
    /// How it calls the others.
    pub security: Security,
    /// The log is compacted when it outgrows both this and the last snapshot.
    pub compact_bytes: usize,
}

/// One member. It does nothing unless [`run`](Self::run) is polled, and its listener's Raft and admin
/// connections are given to [`serve`](Self::serve).
pub struct Node<M: Machine> {
    pub(crate) config: Config,
    disk: Arc<Disk>,
    pub(crate) phase: watch::Sender<Phase<M>>,
    /// Held while the phase changes, so that a life starts at most once.
    changing: Mutex<()>,
}

#[derive(Clone)]
pub(crate) enum Phase<M: Machine> {
    Waiting(LifeId, Option<Arc<Remains>>),
    Running(Arc<Life<M>>),
}

impl<M: Machine> Node<M> {
    /// Locks and reads the data folder, making it if need be.
    pub async fn open(mut config: Config) -> Result<Arc<Self>> {
        if config.peers.is_empty() {
            config.peers.push(config.address.clone());
        }
        let folder = config.folder.clone();
        let opened =
            off_thread(move || Disk::open(&folder).and_then(|disk| Ok((disk.remains()?, disk)))).await;
        let (remains, disk) =
            opened.map_err(|source| Error::Folder { folder: config.folder.clone(), source })?;
        let phase = watch::Sender::new(Phase::Waiting(random_id(), remains.map(Arc::new)));
        Ok(Arc::new(Self { config, disk: Arc::new(disk), phase, changing: Mutex::new(()) }))
    }

    /// Gets this member into its cluster and keeps it there. Never returns.
    pub async fn run(&self) -> std::convert::Infallible {
        rejoin::supervise(self).await
    }

    /// Answers another master or an operator, until the connection ends.
    pub async fn serve(&self, connection: Connection) {
        server::serve(self, connection).await;
    }

    /// Waits until this member leads and has applied everything proposed before. Drop one [`Leadership`]
    /// before asking for the next.
    pub async fn lead(&self) -> Leadership<M> {
        let mut phases = self.phase.subscribe();
        loop {
            let phase = phases.borrow_and_update().clone();
            if let Phase::Running(life) = phase
                && let Some(leadership) = Leadership::await_in(life).await
            {
                return leadership;
            }
            let _ = phases.changed().await;
        }
    }

    /// The address of the leader, if this member has lately heard from one.
    pub fn leader(&self) -> Option<String> {
        let metrics = self.life().ok()?.metrics();
        let is_heard =
            leads(&metrics) || failover::silence(&metrics).is_some_and(|it| it < 2 * failover::DIAL_AFTER);
        let leader = metrics.current_leader.filter(|_| is_heard)?;
        Some(metrics.membership_config.get_node(&leader)?.address.clone())
    }

    pub(crate) fn phase(&self) -> Phase<M> {
        self.phase.borrow().clone()
    }

    pub(crate) fn life(&self) -> Result<Arc<Life<M>>> {
        match self.phase() {
            Phase::Running(life) => Ok(life),
            Phase::Waiting(..) => Err(Error::refused("this master has not joined a cluster yet")),
        }
    }

    pub(crate) fn standing(&self) -> Standing {
        let (life, stage) = match self.phase() {
            Phase::Waiting(id, remains) => (id, Stage::Waiting(remains.map(|found| found.summary.clone()))),
            Phase::Running(life) => (life.id, Stage::Running(life.standing())),
        };
        Standing { address: self.config.address.clone(), life, stage }
    }

    /// Starts the life `id`, if that is the one waiting.
    pub(crate) async fn start_life(&self, id: LifeId, birth: Birth) -> Result<()> {
        let _changing = self.changing.lock().await;
        if !matches!(self.phase(), Phase::Waiting(waiting, _) if waiting == id) {
            return Err(Error::refused("that life is no longer waiting"));
        }
        let label = Label { lineage: birth.group().lineage, seat: self.config.address.clone() };
        let disk = self.disk.clone();
        let writer = off_thread(move || disk.begin(id, label)).await.map_err(|e| self.folder_error(e))?;
        match Life::start(id, birth, writer.clone(), self.config.security.clone()).await {
            Ok(life) => {
                self.phase.send_replace(Phase::Running(Arc::new(life)));
                Ok(())
            }
            Err(error) => {
                writer.stop().await;
                self.wait_again().await?;
                Err(self.folder_error(error))
            }
        }
    }

    /// Ends the life `id`, if that is the one running, just as a restart of the process would.
    pub(crate) async fn end_life(&self, id: LifeId) -> Result<()> {
        let _changing = self.changing.lock().await;
        let Some(life) = self.life().ok().filter(|life| life.id == id) else { return Ok(()) };
        life.end().await;
        self.wait_again().await
    }

    /// Frees the disk of what came before the life `id`, if that is still the one running.
    pub(crate) async fn forget_earlier_lives(&self, id: LifeId) {
        let _changing = self.changing.lock().await;
        let disk = self.disk.clone();
        if self.life().is_ok_and(|life| life.id == id)
            && let Err(error) = off_thread(move || disk.keep_only(id)).await
        {
            tracing::warn!(%error, "cannot remove an old log");
        }
    }

    async fn wait_again(&self) -> Result<()> {
        let disk = self.disk.clone();
        let remains = off_thread(move || disk.remains()).await.map_err(|error| self.folder_error(error))?;
        self.phase.send_replace(Phase::Waiting(random_id(), remains.map(Arc::new)));
        Ok(())
    }

    pub(crate) fn folder_error(&self, source: io::Error) -> Error {
        Error::Folder { folder: self.config.folder.clone(), source }
    }
}
