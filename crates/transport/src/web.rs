//! Callers that speak HTTP. They come to the same port as everyone else, with the same credentials.

use std::io::Cursor;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

use crate::{Peer, Result, Security, Tls};

/// Both directions of a connection.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// A caller whose first bytes were those of an HTTP request.
pub struct Visitor {
    /// Who it is, unless it came in the clear to a port that has TLS.
    pub peer: Option<Peer>,
    /// Where it is.
    pub address: SocketAddr,
    /// Under TLS, how long its certificate had left when it called.
    pub time_left: Option<Duration>,
    /// Everything that it sends, from the first byte.
    pub stream: Box<dyn Stream>,
}

/// Whether a connection that starts so carries a `GET`, a `HEAD` or a `POST`.
pub(crate) fn starts_request(first: u8) -> bool {
    matches!(first, b'G' | b'H' | b'P')
}

/// Puts back a byte that has been read.
pub(crate) fn unread(first: u8, stream: impl Stream) -> impl Stream {
    let (reader, writer) = tokio::io::split(stream);
    tokio::io::join(Cursor::new([first]).chain(reader), writer)
}

/// Connects to a master, to speak HTTP to it.
pub async fn visit(address: &str, security: &Security) -> Result<Box<dyn Stream>> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let Some(tls) = security.tls() else { return Ok(Box::new(socket)) };
    tls.refresh().await;
    let connector = tokio_rustls::TlsConnector::from(tls.client.clone());
    Ok(Box::new(connector.connect(Tls::server_name(), socket).await?))
}
