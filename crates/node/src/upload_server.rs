//! An agent's port for clients. It puts their arrays in the store and serves their parcels, on threads of its own, so that those pass
//! through neither the leader nor the agent's loop.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use stepwise_checkpoint::Store;
use stepwise_protocol::Piece;
use stepwise_protocol::control::{Report, StoreShare};
use stepwise_protocol::upload::{
    UploadAnswer, UploadBudget, UploadGrant, UploadId, UploadMessage, part_path,
};
use stepwise_transport::{Connection, Listener, Peer, Security};
use stepwise_worker::Depot;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;

use super::consignments::Consignments;
use super::depot_server::{DepotServer, Reports};
use super::side_links::Inlet;
use super::store_shares::{SHARE_POLL, StoreShares, folder_of};
use super::{WorkerError, new_incarnation};

/// The most threads on which an agent serves clients.
const MOST_THREADS: usize = 4;
/// Users share no limit here, so none can keep another out. Without TLS everyone is one user.
const CONNECTIONS_A_USER: usize = 256;
/// What one user's pieces may take of the agent's memory. A larger piece goes alone.
const BYTES_A_USER: usize = 128 << 20;
/// The largest first message of an upload's connection that is read.
const MOST_BEGIN_BYTES: usize = 1 << 10;
/// The largest piece of an upload that is read. A piece is larger than a few MiB only if one row is.
const MOST_PIECE_BYTES: usize = 256 << 20;
/// What a piece may have beside its ids and values.
const MOST_STRUCTURE_BYTES: usize = 1 << 10;
/// A client may get here before the leader's grant does.
const GRANT_WAIT: Duration = Duration::from_secs(5);
/// A connection that brings no piece for this long is closed.
const IDLE: Duration = Duration::from_secs(60);
/// An upload's budget is remembered for this long after its lease, unless a leader says that it has ended.
const REMEMBERED: Duration = Duration::from_secs(3600);
/// How often, at most, an agent forgets the uploads whose leases ended long ago.
const TIDY_INTERVAL: Duration = Duration::from_secs(60);

type Grants = BTreeMap<UploadId, Lease>;

struct Lease {
    upload: Arc<Upload>,
    until: Instant,
}

/// What is left of one user's limits.
struct Share {
    connections: Semaphore,
    depot_links: Semaphore,
    bytes: Semaphore,
}

pub(super) struct UploadServer {
    pub consignments: Consignments,
    /// See [`DepotServer::rescue`].
    pub rescue: watch::Sender<Option<(Instant, u64)>>,
    port: u16,
    runtime: Handle,
    grants: watch::Sender<Grants>,
    reports: watch::Sender<Reports>,
    tidied_at: Instant,
    store_shares: Arc<Mutex<StoreShares>>,
}

struct Upload {
    store: Result<Store, String>,
    folder: String,
    budget: Mutex<UploadBudget>,
    store_shares: Arc<Mutex<StoreShares>>,
}

impl UploadServer {
    /// The agent's own port has been checked for exposure, and this one is on the same interface.
    pub(super) fn start(
        address: SocketAddr,
        security: Security,
        depot: Depot,
        inlet: Inlet,
    ) -> Result<Self, WorkerError> {
        let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("clients")
            .enable_all()
            .build()?;
        let reports = watch::Sender::new(None);
        let (consignments, rescue) = (Consignments::default(), watch::Sender::new(None));
        let depot = DepotServer {
            depot,
            consignments: consignments.clone(),
            reports: reports.subscribe(),
            rescue: rescue.subscribe(),
        };
        runtime.spawn(depot.clone().keep_ticking());
        let mut listener = runtime
            .block_on(Listener::bind(&address.to_string(), security, true))
            .map_err(|reason| WorkerError::Listen { address, flag: "--upload-port", reason })?;
        let (port, (grants, watched)) = (listener.local_addr().port(), watch::channel(Grants::new()));
        let accept = async move {
            let mut shares = BTreeMap::new();
            loop {
                let connection = listener.accept().await;
                let share = shares.entry(connection.peer.to_string()).or_insert_with(|| {
                    Arc::new(Share {
                        connections: Semaphore::new(CONNECTIONS_A_USER),
                        depot_links: Semaphore::new(CONNECTIONS_A_USER),
                        bytes: Semaphore::new(BYTES_A_USER),
                    })
                });
                tokio::spawn(serve(connection, watched.clone(), share.clone(), depot.clone(), inlet.clone()));
            }
        };
        let handle = runtime.handle().clone();
        std::thread::Builder::new().name("uploads".into()).spawn(move || runtime.block_on(accept))?;
        Ok(Self {
            consignments,
            rescue,
            port,
            runtime: handle,
            grants,
            reports,
            tidied_at: Instant::now(),
            store_shares: Arc::default(),
        })
    }

    /// Follows a welcome from a leader.
    pub(super) fn report_to(&self, reports: &mpsc::UnboundedSender<Report>) {
        self.reports.send_replace(Some(reports.downgrade()));
    }

    pub(super) fn runtime(&self) -> &Handle {
        &self.runtime
    }

    pub(super) fn port(&self) -> u16 {
        self.port
    }

    /// Begins, renews or ends a lease. Renewing one does not renew its budget.
    pub(super) fn grant(&mut self, UploadGrant { id, store, identity, folder, bytes, lease }: UploadGrant) {
        let now = Instant::now();
        self.grants.send_modify(|grants| {
            let known = grants.remove(&id).map(|lease| lease.upload);
            let upload = known.filter(|it| it.folder == folder && it.store.is_ok()).unwrap_or_else(|| {
                let store =
                    Store::open(&store).map(|it| it.expecting(identity)).map_err(|error| error.to_string());
                let budget = UploadBudget::for_upload_of(bytes).into();
                Arc::new(Upload { store, folder, budget, store_shares: self.store_shares.clone() })
            });
            grants.insert(id, Lease { upload, until: now + lease });
            if now - self.tidied_at >= TIDY_INTERVAL {
                self.tidied_at = now;
                grants.retain(|_, lease| now < lease.until + REMEMBERED);
            }
        });
    }

    pub(super) fn share_store(&mut self, share: StoreShare) {
        lock(&self.store_shares).set(share, Instant::now());
    }

    pub(super) fn revoke(&mut self, id: UploadId) {
        self.grants.send_modify(|grants| drop(grants.remove(&id)));
    }
}

/// Any failure closes the connection, and the client then tries another machine.
async fn serve(
    connection: Connection,
    mut grants: watch::Receiver<Grants>,
    share: Arc<Share>,
    depot: DepotServer,
    inlet: Inlet,
) -> Option<()> {
    let permit = share.connections.try_acquire().ok()?;
    let peer = connection.peer.clone();
    let (mut answers, mut messages) = connection.split::<UploadAnswer, UploadMessage>();
    timeout(GRANT_WAIT, messages.next_size()).await.ok()?.ok().filter(|&bytes| bytes <= MOST_BEGIN_BYTES)?;
    let id = match timeout(GRANT_WAIT, messages.recv()).await.ok()?.ok()? {
        UploadMessage::Begin(id) => id,
        UploadMessage::Depot => {
            // Idle links to the depot must leave room for uploads.
            let _link = share.depot_links.try_acquire().ok()?;
            drop(permit);
            return depot.serve(peer, answers.retyped(), messages.retyped()).await;
        }
        UploadMessage::SideLink(from) if peer == Peer::Node => {
            drop(permit);
            return inlet.serve(from, answers.retyped(), messages.retyped()).await;
        }
        UploadMessage::Piece(..) | UploadMessage::SideLink(_) => return None,
    };
    let leased = |grants: &Grants| {
        grants.get(&id).filter(|lease| Instant::now() < lease.until).map(|lease| lease.upload.clone())
    };
    timeout(GRANT_WAIT, grants.wait_for(|grants| leased(grants).is_some())).await.ok()?.ok()?;
    loop {
        let bytes =
            timeout(IDLE, messages.next_size()).await.ok()?.ok().filter(|&it| it <= MOST_PIECE_BYTES)?;
        // A piece that began within the lease is finished, so that a slow link loses no work when the lease ends.
        let upload = leased(&grants.borrow())?;
        let _room =
            timeout(IDLE, share.bytes.acquire_many(bytes.min(BYTES_A_USER) as u32)).await.ok()?.ok()?;
        let message = timeout(IDLE, messages.recv_large::<()>(MOST_STRUCTURE_BYTES, IDLE, |_, _| {}))
            .await
            .ok()?
            .ok()?
            .ok()?;
        let UploadMessage::Piece(rows, values) = message else { return None };
        if !grants.borrow().contains_key(&id) {
            return None;
        }
        timeout(IDLE, answers.send(&upload.write(Piece { rows, values }).await)).await.ok()?.ok()?;
    }
}

impl Upload {
    async fn write(&self, piece: Piece) -> UploadAnswer {
        let store = self.store.as_ref()?;
        // A try that the client has given up may still land, so each has a name of its own.
        let unique = new_incarnation().map_err(|error| error.to_string())?.0;
        let name = part_path(&self.folder, format_args!("{unique:016x}"), &piece);
        let (cost, folder) = (lock(&self.budget).spend(&piece)?, folder_of(&name));
        let begins = || {
            let mut shares = lock(&self.store_shares);
            shares.admits(folder, Instant::now()).then(|| shares.note_begun(folder.into())).is_some()
        };
        while !begins() {
            tokio::time::sleep(SHARE_POLL).await;
        }
        let began = Instant::now();
        let outcome = store.write_part(&name, &piece).await;
        lock(&self.store_shares).note_ended(folder, began, Instant::now());
        outcome.map_err(|error| {
            lock(&self.budget).refund(cost);
            error.to_string()
        })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
