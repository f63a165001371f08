//! Dialling and answering: who is at the other end, and what the connection is for.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Connection, Stream};
use crate::handshake_limiter::{AGENT, HandshakeLimiter};
use crate::hello::{self, Verdict};
use crate::web::{self, Visitor};
use crate::{Error, Peer, Result, Security, Service, Tls};

/// Generous, for a loaded machine. A caller with other addresses to try should set a shorter limit.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte of every TLS handshake.
const TLS_HANDSHAKE: u8 = 0x16;

/// A number that is higher than that of any connection which this process has begun to make or to answer.
pub fn next_connection_number() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

/// What a caller turns out to be.
pub(crate) enum Arrival {
    Member(Connection),
    Visitor(Visitor),
}

/// Connects to a master at `host:port`.
pub async fn connect(address: &str, service: Service, security: &Security) -> Result<Connection> {
    Ok(connect_with(address, service, security, |_| Ok(())).await?.0)
}

/// Like [`connect`], and also gives what `inspect` makes of the socket.
pub async fn connect_with<T>(
    address: &str,
    service: Service,
    security: &Security,
    inspect: impl FnOnce(&TcpStream) -> std::io::Result<T>,
) -> Result<(Connection, T)> {
    let handshake = async {
        let socket = TcpStream::connect(address).await?;
        let found = inspect(&socket)?;
        Ok((Connection::dial(socket, service, security).await?, found))
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| Error::TimedOut)?
}

impl Connection {
    async fn dial(mut socket: TcpStream, service: Service, security: &Security) -> Result<Self> {
        let (address, number) = (tune(&socket)?, next_connection_number());
        let (encoding, stream) = match security.tls() {
            None => {
                let encoding = hello::ask(&mut socket, service).await?;
                // An agent does what it is told, so another account must not stand in for its master.
                if service == Service::Agent {
                    security.check_account(address.ip(), socket.local_addr()?, address)?;
                }
                (encoding, Stream::Plain(socket))
            }
            Some(tls) => {
                tls.refresh().await;
                if service == Service::Agent {
                    socket.write_u8(AGENT).await?;
                }
                let connector = tokio_rustls::TlsConnector::from(tls.client.clone());
                let mut stream = connector.connect(Tls::server_name(), socket).await.map_err(dial_error)?;
                (hello::ask(&mut stream, service).await?, Stream::Tls(Box::new(stream.into())))
            }
        };
        Ok(Self { service, peer: Peer::Node, address, time_left: None, number, stream, encoding })
    }

    pub(crate) async fn answer(
        (mut socket, listening): (TcpStream, IpAddr),
        security: &Security,
        handshake_limiter: &HandshakeLimiter,
    ) -> Result<Arrival> {
        let (address, number) = (tune(&socket)?, next_connection_number());
        let mut first = [0];
        socket.peek(&mut first).await?;
        if let Err(refusal) = security.check_account(listening, socket.local_addr()?, address) {
            if !web::starts_request(first[0]) {
                let _ = hello::read(&mut socket).await;
                hello::write(&mut socket, Verdict::OtherAccount as u8).await?;
            }
            return Err(refusal);
        }
        if web::starts_request(first[0]) {
            let peer = security.tls().is_none().then_some(Peer::Node);
            return Ok(Arrival::Visitor(Visitor {
                peer,
                address,
                time_left: None,
                stream: Box::new(socket),
            }));
        }
        let Some(tls) = security.tls() else {
            let (service, encoding) = hello::answer(&mut socket, &Peer::Node).await?;
            return Ok(Arrival::Member(Self {
                service,
                peer: Peer::Node,
                address,
                time_left: None,
                number,
                stream: Stream::Plain(socket),
                encoding,
            }));
        };
        if first == [AGENT] {
            socket.read_u8().await?;
            if !handshake_limiter.pass().await {
                return Err(Error::Closed);
            }
        } else if first != [TLS_HANDSHAKE] {
            hello::read(&mut socket).await?;
            hello::write(&mut socket, Verdict::NeedsTls as u8).await?;
            return Err(Error::Denied("the caller has no credentials".into()));
        } else {
            handshake_limiter.take_turn().await;
        }
        tls.refresh().await;
        let attempt = handshake_limiter.begin(address.ip(), first == [AGENT]).await.ok_or(Error::Closed)?;
        let mut stream = tokio_rustls::TlsAcceptor::from(tls.server.clone()).accept(socket).await?;
        let peer = Peer::from_certificates(stream.get_ref().1.peer_certificates())?;
        attempt.succeed();
        let time_left = Some(tls.time_left_for(stream.get_ref().1.peer_certificates()));
        let first = stream.read_u8().await?;
        if web::starts_request(first) {
            let stream = Box::new(web::unread(first, stream));
            return Ok(Arrival::Visitor(Visitor { peer: Some(peer), address, time_left, stream }));
        }
        let (service, encoding) = hello::answer(&mut web::unread(first, &mut stream), &peer).await?;
        let stream = Stream::Tls(Box::new(stream.into()));
        Ok(Arrival::Member(Self { service, peer, address, time_left, number, stream, encoding }))
    }
}

/// A listener without TLS answers a TLS handshake with a hello, which is no TLS record.
fn dial_error(error: std::io::Error) -> Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidMessage(rustls::InvalidMessage::InvalidContentType)) => {
            Error::Denied("credentials were given, but the peer does not use TLS".into())
        }
        _ => error.into(),
    }
}

/// Keepalives free what a peer held when its machine vanished without closing the connection. They are
/// not sent while data is unacknowledged, so the user timeout bounds that case too.
fn tune(socket: &TcpStream) -> std::io::Result<SocketAddr> {
    crate::tune_for_bursts(socket)?;
    let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(30));
    socket2::SockRef::from(socket).set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(5)))?;
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(Duration::from_secs(50)))?;
    socket.peer_addr()
}
