use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};

use crate::connection::{Arrival, HANDSHAKE_TIMEOUT};
use crate::handshake_limiter::HandshakeLimiter;
use crate::web::Visitor;
use crate::{Connection, Error, Result, Security};

/// Beyond this many unfinished handshakes the oldest is dropped, so that idle strangers cannot keep
/// members out. It leaves room for every agent of a large cluster to call a new leader at once.
const MAX_HANDSHAKES: usize = 2048;

/// Accepts connections. Handshakes run side by side, so a slow one delays no other.
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    security: Security,
    handshake_limiter: Arc<HandshakeLimiter>,
    handshakes: JoinSet<Option<Arrival>>,
    by_age: VecDeque<AbortHandle>,
    visitors: Option<mpsc::Sender<Visitor>>,
}

impl Listener {
    /// Listens at `host:port`. Without TLS that must be a loopback address, unless `insecure` is set.
    pub async fn bind(address: &str, security: Security, insecure: bool) -> Result<Self> {
        let socket = TcpListener::bind(address).await?;
        socket2::SockRef::from(&socket).listen(MAX_HANDSHAKES as i32)?;
        crate::tune_for_bursts(&socket)?;
        let address = socket.local_addr()?;
        security.check_exposure(address, insecure)?;
        let handshake_limiter = Arc::new(HandshakeLimiter::new(|| true));
        Ok(Self {
            socket,
            address,
            security,
            handshake_limiter,
            handshakes: JoinSet::new(),
            by_age: VecDeque::new(),
            visitors: None,
        })
    }

    /// Under TLS, spends little on agents except while `is_wanted` says that they can be served.
    pub fn want_agents_while(&mut self, is_wanted: impl Fn() -> bool + Send + Sync + 'static) {
        self.handshake_limiter = Arc::new(HandshakeLimiter::new(is_wanted));
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Sends those who speak HTTP here, while there is room. Otherwise it hangs up on them.
    pub fn send_visitors_to(&mut self, visitors: mpsc::Sender<Visitor>) {
        self.visitors = Some(visitors);
    }

    /// The next connection to pass its handshake; failures are only logged. Safe to cancel.
    pub async fn accept(&mut self) -> Connection {
        loop {
            tokio::select! {
                accepted = self.socket.accept() => match accepted {
                    Ok((socket, from)) => self.greet(socket, from),
                    Err(error) => {
                        // Most likely out of descriptors, which only time or a dropped handshake cures.
                        tracing::warn!(%error, "cannot accept a connection");
                        self.drop_oldest();
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                },
                Some(finished) = self.handshakes.join_next() => match (finished, &self.visitors) {
                    (Ok(Some(Arrival::Member(connection))), _) => return connection,
                    (Ok(Some(Arrival::Visitor(visitor))), Some(visitors)) => drop(visitors.try_send(visitor)),
                    _ => {}
                },
            }
        }
    }

    fn greet(&mut self, socket: TcpStream, from: SocketAddr) {
        if self.by_age.len() >= MAX_HANDSHAKES {
            self.by_age.retain(|handshake| !handshake.is_finished());
        }
        if self.by_age.len() >= MAX_HANDSHAKES {
            self.drop_oldest();
        }
        let (security, handshake_limiter) = (self.security.clone(), self.handshake_limiter.clone());
        let listening = self.address.ip();
        self.by_age.push_back(self.handshakes.spawn(async move {
            let answered = tokio::time::timeout(
                HANDSHAKE_TIMEOUT,
                Connection::answer((socket, listening), &security, &handshake_limiter),
            );
            match answered.await.unwrap_or(Err(Error::TimedOut)) {
                Ok(arrival) => return Some(arrival),
                Err(error) if error.is_permanent() => tracing::warn!(%from, %error, "refused a connection"),
                Err(error) => tracing::debug!(%from, %error, "a handshake failed"),
            }
            None
        }));
    }

    fn drop_oldest(&mut self) {
        self.by_age.retain(|handshake| !handshake.is_finished());
        if let Some(oldest) = self.by_age.pop_front() {
            oldest.abort();
        }
    }
}
