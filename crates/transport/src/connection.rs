use std::marker::PhantomData;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::frame::Fragment;
use crate::handshake_limiter::{AGENT, HandshakeLimiter};
use crate::hello::{self, Verdict};
use crate::web::{self, Visitor};
use crate::{Delivery, EarlyArrivals, Encoding, Error, Peer, Result, Security, Service, Tls, frame};

/// Generous, for a loaded machine. A caller with other addresses to try should set a shorter limit.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The least room offered to a read.
const READ_BYTES: usize = 16 << 10;
/// An empty buffer larger than this is given back, so that one large message costs nothing for good.
const KEPT_BYTES: usize = 8 << 20;
/// A long message shows that its sender is alive each time that this much more of it has come.
const PROGRESS_BYTES: u64 = 256 << 10;
/// On a thin link this much will do, once in `PROGRESS_INTERVAL`. Less does not, or a trickle could hold a call for ever.
pub const LEAST_PROGRESS_BYTES: u64 = 16 << 10;
/// It is half of the shortest silence that anyone watches for.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The first byte of every TLS handshake.
const TLS_HANDSHAKE: u8 = 0x16;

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

/// A number that is higher than that of any connection which this process has begun to make or to answer.
pub fn next_connection_number() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

enum Stream {
    Plain(TcpStream),
    Tls(Box<tokio_rustls::TlsStream<TcpStream>>),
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
    /// The two directions. Dropping both closes the connection.
    pub fn split<Out, In>(self) -> (Sender<Out>, Receiver<In>) {
        let early = Some((EarlyArrivals::of(self.socket()), 0));
        let encoding = self.encoding;
        let (reader, writer) = match self.stream {
            Stream::Plain(socket) => plain_halves(socket),
            Stream::Tls(stream) => tls_halves(*stream),
        };
        (
            Sender {
                writer,
                encoding,
                buffer: Vec::new(),
                written: 0,
                ever_written: 0,
                message: PhantomData,
            },
            Receiver {
                reader,
                encoding,
                buffer: Vec::new(),
                consumed: 0,
                ever_read: 0,
                progress: None,
                early,
                message: PhantomData,
            },
        )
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

    async fn dial(mut socket: TcpStream, service: Service, security: &Security) -> Result<Self> {
        let (address, number) = (tune(&socket)?, next_connection_number());
        let (encoding, stream) = match security.tls() {
            None => (hello::ask(&mut socket, service).await?, Stream::Plain(socket)),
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
        mut socket: TcpStream,
        security: &Security,
        handshake_limiter: &HandshakeLimiter,
    ) -> Result<Arrival> {
        let (address, number) = (tune(&socket)?, next_connection_number());
        let mut first = [0];
        socket.peek(&mut first).await?;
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

/// The sending half of a connection.
pub struct Sender<T> {
    writer: Writer,
    pub(crate) encoding: Encoding,
    buffer: Vec<u8>,
    written: usize,
    ever_written: u64,
    message: PhantomData<fn(T)>,
}

impl<T: Serialize> Sender<T> {
    /// The same sender, for a connection that goes on with messages of another type.
    pub fn retyped<U>(self) -> Sender<U> {
        let Self { writer, encoding, buffer, written, ever_written, message: _ } = self;
        Sender { writer, encoding, buffer, written, ever_written, message: PhantomData }
    }

    /// Adds a message to the next [`flush`](Self::flush), so that several share one write.
    /// After an error nothing was added, and the connection is still good.
    pub fn queue(&mut self, message: &T) -> Result<()> {
        frame::encode_within(self.encoding, message, self.open_buffer(), usize::MAX)
    }

    /// Queues a message, unless its frame would be over `most_bytes`. Says whether it did.
    pub(crate) fn queue_within(&mut self, message: &T, most_bytes: usize) -> bool {
        frame::encode_within(self.encoding, message, self.open_buffer(), most_bytes).is_ok()
    }

    pub(crate) fn queue_fragment(&mut self, fragment: &Fragment) {
        fragment.encode(self.open_buffer());
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.ever_written
    }

    fn open_buffer(&mut self) -> &mut Vec<u8> {
        // A sender that never quite catches up must not keep all that it ever wrote.
        if self.written > self.queued_bytes() {
            self.buffer.drain(..self.written);
            self.written = 0;
        }
        &mut self.buffer
    }

    /// Like [`queue`](Self::queue), for whole frames that [`frame::encode`] made from `T`s. The peer must be of this version.
    pub fn queue_frames(&mut self, mut frames: Vec<u8>) {
        if self.buffer.is_empty() {
            self.buffer = frames;
        } else {
            self.buffer.append(&mut frames);
        }
    }

    /// How much is queued and not yet written.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written
    }

    /// Writes everything queued. If cancelled, the next call carries on where this one stopped.
    pub async fn flush(&mut self) -> Result<()> {
        while self.written < self.buffer.len() {
            match self.writer.write(&self.buffer[self.written..]).await? {
                0 => return Err(Error::Closed),
                count => {
                    self.written += count;
                    self.ever_written += count as u64;
                }
            }
        }
        self.written = 0;
        recycle(&mut self.buffer);
        Ok(self.writer.flush().await?)
    }

    /// Queues one message and flushes.
    pub async fn send(&mut self, message: &T) -> Result<()> {
        self.queue(message)?;
        self.flush().await
    }
}

/// The receiving half of a connection. After any error it is of no further use, except that an [unreadable](Error::Unreadable)
/// message can be [skipped](Self::skip).
pub struct Receiver<T> {
    reader: Reader,
    pub(crate) encoding: Encoding,
    buffer: Vec<u8>,
    consumed: usize,
    ever_read: u64,
    /// When the frame that is arriving began or last showed progress, and `ever_read` as of that.
    progress: Option<(Instant, u64)>,
    /// What arrives beyond lost packets, and how much ever has.
    early: Option<(EarlyArrivals, u64)>,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The same receiver, for a connection that goes on with messages of another type.
    pub fn retyped<U>(self) -> Receiver<U> {
        let Self { reader, encoding, buffer, consumed, ever_read, progress, early, message: _ } = self;
        Receiver { reader, encoding, buffer, consumed, ever_read, progress, early, message: PhantomData }
    }

    /// The next message, or [`Error::Closed`]. Nothing is lost if this is cancelled.
    pub async fn recv(&mut self) -> Result<T> {
        loop {
            if !self.has_whole_frame()? {
                self.fill().await?;
            } else if let Some(message) = self.try_recv()? {
                return Ok(message);
            }
        }
    }

    /// Like [`recv`](Self::recv), but gives `None` now and then while a long message is arriving. Heartbeats wait
    /// behind such a message, so whoever watches for silence must count this as one.
    pub async fn recv_or_progress(&mut self) -> Result<Option<T>> {
        self.await_frame().await?;
        self.try_recv()
    }

    /// Waits for the next frame to have all arrived, but gives false now and then while a long one is arriving.
    pub(crate) async fn await_frame(&mut self) -> Result<bool> {
        loop {
            if self.has_whole_frame()? {
                self.progress = None;
                return Ok(true);
            }
            let unread = &self.buffer[self.consumed..];
            if !unread.is_empty() {
                let now = Instant::now();
                let (shown_at, before) =
                    *self.progress.get_or_insert((now, self.ever_read - unread.len() as u64));
                let enough =
                    if now - shown_at < PROGRESS_INTERVAL { PROGRESS_BYTES } else { LEAST_PROGRESS_BYTES };
                if self.ever_read - before >= enough {
                    self.progress = Some((now, self.ever_read));
                    return Ok(false);
                }
            }
            if !self.fill_or_progress().await? {
                return Ok(false);
            }
        }
    }

    fn has_whole_frame(&self) -> Result<bool> {
        let unread = &self.buffer[self.consumed..];
        Ok(frame::message_bytes(unread)?.is_some_and(|bytes| frame::HEADER_BYTES + bytes <= unread.len()))
    }

    /// The next frame, if it is a fragment that an earlier read already brought in.
    pub(crate) fn try_recv_fragment(&mut self) -> Result<Option<Fragment<'_>>> {
        let Some((fragment, bytes)) = Fragment::decode(&self.buffer[self.consumed..])? else {
            return Ok(None);
        };
        self.consumed += bytes;
        Ok(Some(fragment))
    }

    /// The size of the next message, once its header has come. Nothing is lost if this is cancelled.
    pub async fn next_size(&mut self) -> Result<usize> {
        loop {
            if let Some(bytes) = frame::message_bytes(&self.buffer[self.consumed..])? {
                return Ok(bytes);
            }
            self.fill().await?;
        }
    }

    /// The first of the pair that is the next message, as soon as that has come. Nothing is lost if this is cancelled.
    pub async fn peek<P: DeserializeOwned>(&mut self) -> Result<P> {
        const PREFIX_BYTES: usize = 32;
        let bytes = frame::HEADER_BYTES + self.next_size().await?;
        while self.buffer.len() - self.consumed < bytes.min(frame::HEADER_BYTES + PREFIX_BYTES) {
            self.fill().await?;
        }
        let prefix = self.encoding.read_first(&self.buffer[self.consumed + frame::HEADER_BYTES..]);
        prefix.map_err(|error| Error::Malformed(error.to_string()))
    }

    /// Throws the next message away as it arrives. It must not be cancelled.
    pub async fn skip(&mut self) -> Result<()> {
        let mut left = frame::HEADER_BYTES + self.next_size().await?;
        loop {
            let taken = left.min(self.buffer.len() - self.consumed);
            self.consumed += taken;
            left -= taken;
            if left == 0 {
                return Ok(());
            }
            self.fill().await?;
        }
    }

    /// Waits for the rest of the next message, unless nothing more of it comes for as long as `stall`. `note_read` is told how many
    /// bytes each read brings, and how long they were waited for.
    pub async fn await_rest(
        &mut self,
        stall: Duration,
        mut note_read: impl FnMut(u64, Duration),
    ) -> Result<()> {
        let bytes = frame::HEADER_BYTES + self.next_size().await?;
        while self.buffer.len() - self.consumed < bytes {
            let (before, began) = (self.read_bytes(), Instant::now());
            tokio::time::timeout(stall, self.fill_or_progress()).await.map_err(|_| Error::TimedOut)??;
            note_read(self.read_bytes() - before, began.elapsed());
        }
        Ok(())
    }

    /// Like [`recv`](Self::recv), but checks and decodes the message on another thread. It must not be cancelled.
    ///
    /// If over `most_structure` of its bytes are outside arrays and text, or it is [unreadable](Error::Unreadable), it gives
    /// only the first of the pair that the message is, and the error.
    /// It waits as [`await_rest`](Self::await_rest) does.
    pub async fn recv_large<P: DeserializeOwned + Send + 'static>(
        &mut self,
        most_structure: usize,
        stall: Duration,
        note_read: impl FnMut(u64, Duration),
    ) -> Result<std::result::Result<T, (P, Error)>>
    where
        T: Send + 'static,
    {
        let bytes = frame::HEADER_BYTES + self.next_size().await?;
        self.buffer.drain(..std::mem::take(&mut self.consumed));
        self.buffer.reserve_exact((bytes + READ_BYTES).saturating_sub(self.buffer.len()));
        self.await_rest(stall, note_read).await?;
        let later = self.buffer.split_off(bytes);
        let whole = std::mem::replace(&mut self.buffer, later);
        let encoding = self.encoding;
        let decoded = tokio::task::spawn_blocking(move || {
            let body = frame::checked_body(&whole)?.expect("the whole frame has arrived");
            let undecoded = |error| frame::undecoded(encoding, error);
            match encoding.read_within(body, most_structure).map_err(undecoded) {
                Err(error @ (Error::TooIntricate | Error::Unreadable(_))) => {
                    Ok(Err((encoding.read_first(body).map_err(undecoded)?, error)))
                }
                decoded => decoded.map(Ok),
            }
        });
        decoded.await.map_err(|error| Error::Malformed(error.to_string()))?
    }

    /// The next message if an earlier read already brought it in, unless it is of a kind that a later version has added, and is
    /// skipped. Makes no system call.
    pub fn try_recv(&mut self) -> Result<Option<T>> {
        let Some(body) = frame::checked_body(&self.buffer[self.consumed..])? else { return Ok(None) };
        // A message that finds a bug in decoding must cost only its own connection.
        let decoded = catch_unwind(AssertUnwindSafe(|| frame::read_or_skip(self.encoding, body)));
        let message =
            decoded.map_err(|_| Error::Malformed("its decoding panicked, which is a bug".into()))??;
        self.consumed += frame::HEADER_BYTES + body.len();
        if self.consumed == self.buffer.len() {
            self.consumed = 0;
            recycle(&mut self.buffer);
        }
        Ok(message)
    }

    /// It grows with all that arrives. What comes beyond a lost packet may count twice.
    pub(crate) fn read_bytes(&self) -> u64 {
        self.ever_read + self.early.as_ref().map_or(0, |&(_, bytes)| bytes)
    }

    /// Gives false if more has arrived, but cannot be read yet.
    async fn fill_or_progress(&mut self) -> Result<bool> {
        self.make_room();
        let Some((early, early_bytes)) = &mut self.early else { return self.fill().await.map(|()| true) };
        tokio::select! {
            biased;
            count = self.reader.read_buf(&mut self.buffer) => self.count_read(count?).map(|()| true),
            bytes = early.progress() => {
                *early_bytes += bytes;
                Ok(false)
            }
        }
    }

    async fn fill(&mut self) -> Result<()> {
        self.make_room();
        let count = self.reader.read_buf(&mut self.buffer).await?;
        self.count_read(count)
    }

    /// The buffer grows only with the bytes that arrive, never with the length that a header claims.
    fn make_room(&mut self) {
        self.buffer.drain(..self.consumed);
        self.consumed = 0;
        self.buffer.reserve(READ_BYTES);
    }

    fn count_read(&mut self, count: usize) -> Result<()> {
        match count {
            0 => Err(Error::Closed),
            count => {
                self.ever_read += count as u64;
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::LaneReceiver;

    const TICK: Duration = Duration::from_millis(100);

    /// The times between the signs of life of a peer that sends a message of this size at this pace.
    /// The receiver is cancelled at each tick, as an agent's is.
    async fn gaps(message_bytes: usize, bytes_a_second: usize) -> Vec<Duration> {
        let ((mut near, far), mut bytes) = (tokio::io::duplex(READ_BYTES), Vec::new());
        frame::encode(&"x".repeat(message_bytes), &mut bytes).unwrap();
        tokio::spawn(async move {
            for piece in bytes.chunks(bytes_a_second / 10) {
                sleep(TICK).await;
                near.write_all(piece).await.unwrap();
            }
        });
        let (buffer, consumed, ever_read, progress, early, message) = Default::default();
        let receiver = Receiver {
            reader: Box::new(far),
            encoding: Encoding::Compact,
            buffer,
            consumed,
            ever_read,
            progress,
            early,
            message,
        };
        let mut receiver = LaneReceiver::<String>::new(receiver, |_| None);
        let (mut gaps, mut heard_at) = (Vec::new(), Instant::now());
        loop {
            let Ok(received) = timeout(TICK, receiver.recv_or_progress()).await else { continue };
            gaps.push(std::mem::replace(&mut heard_at, Instant::now()).elapsed());
            if received.unwrap().is_some() {
                return gaps;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_message_on_a_thin_link_shows_progress_every_half_second() {
        for bytes_a_second in [150_000, 40_000] {
            let longest = gaps(6_000_000, bytes_a_second).await.into_iter().max().unwrap();
            assert!(longest <= 5 * TICK, "{longest:?} at {bytes_a_second} bytes a second");
        }
    }

    /// Whether a message shows progress, of which too little for that can be read, since a filter drops its second piece.
    async fn shows_progress_beyond_a_loss() -> bool {
        use std::io::Write;

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        near.set_nodelay(true).unwrap();
        let (far, address) = listener.accept().await.unwrap();
        let only_long_packets = [
            (libc::BPF_LD | libc::BPF_LEN, 0, 0),
            (libc::BPF_JMP | libc::BPF_JGT, 1, 1000),
            (libc::BPF_RET, 0, 0),
            (libc::BPF_RET, 0, u32::MAX),
        ];
        let filter = only_long_packets
            .map(|(code, skip, value)| socket2::SockFilter::new(code as u16, skip, 0, value));
        socket2::SockRef::from(&far).attach_filter(&filter).unwrap();
        let (service, peer, stream) = (Service::Agent, Peer::Node, Stream::Plain(far));
        let encoding = Encoding::Compact;
        let (_sender, mut receiver) =
            Connection { service, peer, address, time_left: None, number: 0, stream, encoding }
                .split::<(), String>();
        let mut bytes = Vec::new();
        frame::encode(&"x".repeat(100_000), &mut bytes).unwrap();
        for piece in [0..12_000, 12_000..12_100, 12_100..bytes.len()] {
            near.write_all(&bytes[piece]).unwrap();
        }
        matches!(timeout(Duration::from_secs(2), receiver.recv_or_progress()).await, Ok(Ok(None)))
    }

    #[tokio::test]
    async fn what_arrives_beyond_a_lost_packet_is_progress() {
        // A sender that is paused between two pieces finds the loss first, and then sends no more.
        for _ in 0..5 {
            if shows_progress_beyond_a_loss().await {
                return;
            }
        }
        panic!("the link passed for silent");
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_is_a_silence() {
        let gaps = gaps(100_000, 4_000).await;
        assert!(gaps[..gaps.len() - 1].iter().all(|&gap| gap >= Duration::from_secs(4)), "{gaps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_message_on_a_fast_link_shows_progress_seldom() {
        assert_eq!(gaps(200_000, 1 << 30).await.len(), 1);
        assert_eq!(gaps(900_000, 1 << 30).await.len(), 4);
    }
}
