//! A connection: the `handshake` that makes one, and the `sender` and `receiver` into which it is split.

mod handshake;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

pub(crate) use self::handshake::{Arrival, HANDSHAKE_TIMEOUT};
pub use self::handshake::{connect, connect_with, next_connection_number};
pub use self::receiver::Receiver;
pub use self::sender::Sender;
use crate::{Delivery, EarlyArrivals, Encoding, Peer, Service};

/// An empty buffer larger than this is given back, so that one large message costs nothing for good.
const KEPT_BYTES: usize = 8 << 20;

type Reader = Box<dyn AsyncRead + Unpin + Send + Sync>;

type Writer = Box<dyn AsyncWrite + Unpin + Send + Sync>;

/// A connection that has finished its handshake.
pub struct Connection {
    /// What it is for.
    pub service: Service,
    /// Who is at the other end: always a node, unless the service is [`Service::Client`].
    pub peer: Peer,
    /// Where that end is.
    pub address: SocketAddr,
    /// For a caller under TLS, how long its certificate had left when it called.
    pub time_left: Option<Duration>,
    /// The [`next_connection_number`] as of before its handshake, and so before the other end had sent any message.
    pub number: u64,
    stream: Stream,
    /// It follows from the two ends' versions.
    encoding: Encoding,
}

enum Stream {
    Plain(TcpStream),
    Tls(Box<tokio_rustls::TlsStream<TcpStream>>),
}

impl Connection {
    /// The two directions. Dropping both closes the connection.
    pub fn split<Out, In>(self) -> (Sender<Out>, Receiver<In>) {
        let early = EarlyArrivals::of(self.socket());
        let encoding = self.encoding;
        let (reader, writer) = match self.stream {
            Stream::Plain(socket) => plain_halves(socket),
            Stream::Tls(stream) => tls_halves(*stream),
        };
        (Sender::new(writer, encoding), Receiver::new(reader, encoding, Some(early)))
    }

    /// Tells whether the peer is taking what is sent. It must be asked for after any [move](Self::move_to_this_runtime).
    pub fn delivery(&self) -> Delivery {
        Delivery::of(self.socket())
    }

    /// Has the kernel take no more while about this much is waiting to be sent. What is in flight is not limited.
    pub fn limit_unsent(&self, bytes: u32) -> std::io::Result<()> {
        socket2::SockRef::from(self.socket()).set_tcp_notsent_lowat(bytes)
    }

    fn socket(&self) -> &TcpStream {
        match &self.stream {
            Stream::Plain(socket) => socket,
            Stream::Tls(stream) => stream.get_ref().0,
        }
    }

    /// Has the caller's runtime watch the socket, in place of the one that made the connection. If the system refuses, that one
    /// goes on watching it, which is only slower.
    pub fn move_to_this_runtime(&mut self) {
        let socket = match &mut self.stream {
            Stream::Plain(socket) => socket,
            Stream::Tls(stream) => stream.get_mut().0,
        };
        if let Ok(moved) = socket.as_fd().try_clone_to_owned().and_then(|fd| TcpStream::from_std(fd.into())) {
            *socket = moved;
        }
    }
}

fn plain_halves(socket: TcpStream) -> (Reader, Writer) {
    let (reader, writer) = socket.into_split();
    (Box::new(reader), Box::new(writer))
}

fn tls_halves(stream: tokio_rustls::TlsStream<TcpStream>) -> (Reader, Writer) {
    let (reader, writer) = tokio::io::split(stream);
    (Box::new(reader), Box::new(writer))
}

fn recycle(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > KEPT_BYTES {
        *buffer = Vec::new();
    }
}
