//! An agent's port for clients' arrays. It puts them in the store, on a thread of its own, so that they pass through
//! neither the leader nor the agent's loop.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stepwise_checkpoint::Store;
use stepwise_protocol::upload::{UploadAnswer, UploadGrant, UploadId, UploadMessage};
use stepwise_protocol::{Piece, Rows};
use stepwise_tensor::Tensor;
use stepwise_transport::{Connection, Listener, Peer, Receiver, Security};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use super::{WorkerError, new_incarnation};

/// Each holds one piece at a time.
const MOST_CONNECTIONS: usize = 16;
const MOST_CONNECTIONS_A_USER: usize = 8;
/// A larger first message or piece is not read. A piece is larger than a few MiB only if one row is.
const MOST_BEGIN_BYTES: usize = 1 << 10;
const MOST_PIECE_BYTES: usize = 256 << 20;
/// A client may get here before the leader's grant does.
const GRANT_WAIT: Duration = Duration::from_secs(5);
/// A connection that brings no piece for this long is closed.
const IDLE: Duration = Duration::from_secs(60);
/// Grants outlast leaders, so a lost log could leave some behind. Beyond this many, the oldest goes.
const MOST_GRANTS: usize = 1024;

type Grants = BTreeMap<UploadId, Arc<Upload>>;

pub(super) struct UploadServer {
    port: u16,
    grants: watch::Sender<Grants>,
    granted: u64,
}

struct Upload {
    store: Result<Store, String>,
    folder: String,
    bytes_left: AtomicU64,
    /// How many grants came before it.
    number: u64,
}

impl UploadServer {
    /// The agent's own port has been checked for exposure, and this one is on the same interface.
    pub(super) fn start(address: SocketAddr, security: Security) -> Result<Self, WorkerError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut listener = runtime.block_on(Listener::bind(&address.to_string(), security, true))?;
        let (port, (grants, watched)) = (listener.local_addr().port(), watch::channel(Grants::new()));
        let accept = async move {
            let room = Arc::new(Semaphore::new(MOST_CONNECTIONS));
            let mut shares = BTreeMap::new();
            loop {
                let connection = listener.accept().await;
                let most =
                    if connection.peer == Peer::Node { MOST_CONNECTIONS } else { MOST_CONNECTIONS_A_USER };
                let share = shares
                    .entry(connection.peer.to_string())
                    .or_insert_with(|| Arc::new(Semaphore::new(most)));
                tokio::spawn(serve(connection, watched.clone(), [share.clone(), room.clone()]));
            }
        };
        std::thread::Builder::new().name("uploads".into()).spawn(move || runtime.block_on(accept))?;
        Ok(Self { port, grants, granted: 0 })
    }

    pub(super) fn port(&self) -> u16 {
        self.port
    }

    pub(super) fn grant(&mut self, UploadGrant { id, store, identity, folder, bytes }: UploadGrant) {
        let store = Store::open(&store).map(|it| it.expecting(identity)).map_err(|error| error.to_string());
        let upload = Upload { store, folder, bytes_left: bytes.into(), number: self.granted };
        self.granted += 1;
        self.grants.send_modify(|grants| {
            grants.insert(id, Arc::new(upload));
            if grants.len() > MOST_GRANTS {
                let oldest = grants.values().map(|upload| upload.number).min();
                grants.retain(|_, upload| Some(upload.number) != oldest);
            }
        });
    }

    pub(super) fn revoke(&mut self, id: UploadId) {
        self.grants.send_modify(|grants| drop(grants.remove(&id)));
    }
}

/// Any failure closes the connection, and the client then tries another machine.
async fn serve(
    connection: Connection,
    mut grants: watch::Receiver<Grants>,
    [share, room]: [Arc<Semaphore>; 2],
) -> Option<()> {
    let (mut answers, mut messages) = connection.split::<UploadAnswer, UploadMessage>();
    let UploadMessage::Begin(id) =
        timeout(GRANT_WAIT, receive(&mut messages, MOST_BEGIN_BYTES)).await.ok()??
    else {
        return None;
    };
    timeout(GRANT_WAIT, grants.wait_for(|grants| grants.contains_key(&id))).await.ok()?.ok()?;
    let _share = timeout(IDLE, share.acquire()).await.ok()?;
    let _turn = timeout(IDLE, room.acquire()).await.ok()?;
    loop {
        let UploadMessage::Piece(rows, values) =
            timeout(IDLE, receive(&mut messages, MOST_PIECE_BYTES)).await.ok()??
        else {
            return None;
        };
        let upload = grants.borrow().get(&id).cloned()?;
        timeout(IDLE, answers.send(&upload.write(rows, values).await)).await.ok()?.ok()?;
    }
}

async fn receive(messages: &mut Receiver<UploadMessage>, most_bytes: usize) -> Option<UploadMessage> {
    if messages.next_size().await.ok()? > most_bytes { None } else { messages.recv().await.ok() }
}

impl Upload {
    async fn write(&self, rows: Rows, values: Tensor) -> UploadAnswer {
        let bytes = values.bytes().len() as u64;
        let spend = |left: u64| left.checked_sub(bytes);
        if bytes == 0 || self.bytes_left.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend).is_err() {
            return Err("the piece is empty, or more than the upload was said to have".into());
        }
        // A try that the client has given up may still land, so each has a name of its own.
        let unique = new_incarnation().map_err(|error| error.to_string())?.0;
        let name = format!("{}{unique:016x}.safetensors", self.folder);
        let written = self.store.as_ref()?.write_part(&name, &Piece { rows, values }).await;
        written.map_err(|error| {
            self.bytes_left.fetch_add(bytes, Ordering::Relaxed);
            error.to_string()
        })
    }
}
