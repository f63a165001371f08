//! Asks the kernel how much of what has been written to some connections has yet to reach their peer.
//!
//! The HTTP client does not lend out its sockets, and tells only their addresses. So they are looked up in the kernel's table.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hyper_util::client::legacy::connect::{Connection, HttpInfo};
use object_store::Extensions;

/// How many of an HTTP client's newest connections are watched. It uses one at a time, but may open another while that is being freed.
const CONNECTIONS_WATCHED: usize = 4;

/// The newest connections of one HTTP client, each by its own address and its peer's.
#[derive(Clone, Debug, Default)]
pub(crate) struct SendQueue(Arc<Mutex<VecDeque<[SocketAddr; 2]>>>);

impl SendQueue {
    pub fn watch(&self, connection: &impl Connection) {
        let mut extras = Extensions::new();
        connection.connected().get_extras(&mut extras);
        if let Some(info) = extras.get::<HttpInfo>() {
            let mut connections = self.lock();
            connections.push_front([info.local_addr(), info.remote_addr()]);
            connections.truncate(CONNECTIONS_WATCHED);
        }
    }

    /// The bytes that the peer has not acknowledged. There are none on a system that does not tell.
    pub async fn bytes(&self) -> u64 {
        let rows: Vec<_> =
            self.lock().iter().map(|ends| ends.map(stepwise_transport::as_in_table).join(" ")).collect();
        let read = move || {
            let tables = ["/proc/net/tcp", "/proc/net/tcp6"].map(std::fs::read_to_string);
            tables.iter().flatten().flat_map(|table| rows.iter().filter_map(|row| queued(table, row))).sum()
        };
        tokio::task::spawn_blocking(read).await.unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<[SocketAddr; 2]>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// In a row, the two addresses are followed by the state, and then by the lengths of the two queues.
fn queued(table: &str, addresses: &str) -> Option<u64> {
    let (sending, _) = table.split_once(addresses)?.1.split_whitespace().nth(1)?.split_once(':')?;
    u64::from_str_radix(sending, 16).ok()
}
