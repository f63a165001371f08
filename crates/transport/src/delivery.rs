//! Asks the kernel whether a link that brings nothing to read is busy all the same.
//!
//! A long message fills a thin link's queue. The acknowledgements of the peer's own messages then wait behind it, and TCP
//! holds the peer's next ones back for seconds. A packet that is lost is sent again through the whole queue, and nothing
//! that arrives meanwhile can be read.

use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// On a thin link a long message shows progress with this much, once in `PROGRESS_INTERVAL`. Less does not, or a trickle could hold a call for ever.
pub const LEAST_PROGRESS_BYTES: u64 = 16 << 10;
/// It is half of the shortest silence that anyone watches for.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// A link is full if its round trips take this much longer than its best.
const QUEUEING_OF_A_FULL_LINK: Duration = Duration::from_millis(10);

/// Watches what one connection sends. It means nothing once that has closed.
pub struct Delivery {
    socket: RawFd,
    /// What the peer had acknowledged as of the last progress, or of the last look that found nothing waiting.
    acknowledged: u64,
    /// What the socket had been given as of the last look.
    written: u64,
}

/// What one look at a socket has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// Nothing is waiting, or the system does not tell.
    Empty,
    /// The peer has taken no more, or only a trickle.
    Stuck,
    /// The peer has taken more, but not all that was waiting at the last look.
    Crawling,
    /// The peer has taken all of that, and what is waiting is newer. Any busy link looks like this.
    Flowing,
}

impl Backlog {
    /// Whether the peer has taken more. Its process need not be running: a frozen one's kernel takes megabytes.
    pub fn is_moving(self) -> bool {
        matches!(self, Self::Crawling | Self::Flowing)
    }
}

/// How far a connection has got with what it has been given.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The bytes that are waiting or on their way.
    pub unacknowledged: usize,
    /// The bytes that the peer has taken so far.
    pub acknowledged: u64,
    /// Its quickest round trip.
    pub round_trip: Duration,
}

impl Delivery {
    /// Watches a TCP socket.
    pub fn of(socket: &impl AsRawFd) -> Self {
        Self { socket: socket.as_raw_fd(), acknowledged: 0, written: 0 }
    }

    /// `None` if the system does not tell.
    pub fn progress_so_far(&self) -> Option<Progress> {
        let info = tcp_info(self.socket)?;
        let written =
            info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans) + u64::from(info.tcpi_notsent_bytes);
        Some(Progress {
            unacknowledged: written.saturating_sub(info.tcpi_bytes_acked) as usize,
            acknowledged: info.tcpi_bytes_acked,
            round_trip: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        })
    }

    /// Compares the socket with how it was at the earlier looks.
    pub fn look(&mut self) -> Backlog {
        let Some(info) = tcp_info(self.socket) else { return Backlog::Empty };
        // What has arrived beyond a lost packet counts too.
        let acknowledged = info.tcpi_bytes_acked + u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss);
        let is_empty = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
        let sent = info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans);
        let written_before = std::mem::replace(&mut self.written, sent + u64::from(info.tcpi_notsent_bytes));
        if !is_empty && acknowledged < self.acknowledged + LEAST_PROGRESS_BYTES {
            return Backlog::Stuck;
        }
        self.acknowledged = acknowledged;
        if is_empty {
            Backlog::Empty
        } else if info.tcpi_bytes_acked < written_before {
            Backlog::Crawling
        } else {
            Backlog::Flowing
        }
    }

    /// Looks now and then, until the backlog is [moving](Backlog::is_moving).
    pub async fn progress(&mut self) -> Backlog {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let backlog = self.look();
            if backlog.is_moving() {
                return backlog;
            }
        }
    }
}

/// Watches what arrives on one connection beyond a lost packet. It means nothing once that has closed.
pub struct EarlyArrivals {
    socket: RawFd,
    /// The kernel's count of such packets, as of the last that were told of.
    packets: u32,
    looked_at: Instant,
}

impl EarlyArrivals {
    /// Watches a TCP socket.
    pub fn of(socket: &impl AsRawFd) -> Self {
        Self { socket: socket.as_raw_fd(), packets: 0, looked_at: Instant::now() }
    }

    /// About how many more bytes have arrived, unless that is only a trickle.
    pub fn look(&mut self) -> Option<u64> {
        let info = tcp_info(self.socket)?;
        let bytes =
            u64::from(info.tcpi_rcv_ooopack.wrapping_sub(self.packets)) * u64::from(info.tcpi_rcv_mss);
        (bytes >= LEAST_PROGRESS_BYTES).then(|| {
            self.packets = info.tcpi_rcv_ooopack;
            bytes
        })
    }

    /// Looks now and then, until more have. Nothing is lost if this is cancelled.
    pub(crate) async fn progress(&mut self) -> u64 {
        loop {
            sleep_until(self.looked_at + PROGRESS_INTERVAL).await;
            self.looked_at = Instant::now();
            if let Some(bytes) = self.look() {
                return bytes;
            }
        }
    }
}

/// Watches for any packet at all from the peer of a connection, such as its acknowledgement of a ping.
///
/// A queue that other connections keep full, as a save's do, can drop a long packet again and again while it lets short ones through.
pub struct QueuedPackets {
    socket: RawFd,
    /// The kernel's count at the last look.
    packets: Option<u32>,
}

impl QueuedPackets {
    /// Watches a TCP socket.
    pub fn of(socket: &impl AsRawFd) -> Self {
        Self { socket: socket.as_raw_fd(), packets: None }
    }

    /// Whether any has come since an earlier look, over a link that is full.
    pub fn look(&mut self) -> bool {
        tcp_info(self.socket).is_some_and(|info| {
            let queueing = Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into());
            self.packets.replace(info.tcpi_segs_in).is_some_and(|before| before != info.tcpi_segs_in)
                && queueing >= QUEUEING_OF_A_FULL_LINK
        })
    }
}

/// The fields that an older kernel lacks are zero.
#[allow(unsafe_code)]
fn tcp_info(socket: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: it has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (value, mut size) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the call writes at most `size` bytes at `value`, which are `info`, and keeps no pointer.
    let status = unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size) };
    (status == 0).then_some(info)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use socket2::SockRef;

    use super::*;

    #[test]
    fn a_busy_link_crawls_only_if_its_backlog_outlasts_a_look() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        SockRef::from(&listener).set_recv_buffer_size(64 << 10).unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        SockRef::from(&near).set_send_buffer_size(1 << 20).unwrap();
        near.set_nonblocking(true).unwrap();
        let (mut far, mut delivery) = (listener.accept().unwrap().0, Delivery::of(&near));
        let (mut piece, mut fill) = ([0; 16 << 10], || while near.write(&[0; 64 << 10]).is_ok() {});
        for _ in 0..3 {
            for _ in 0..512 {
                fill();
                far.read_exact(&mut piece).unwrap();
            }
            fill();
            assert_eq!(delivery.look(), Backlog::Flowing);
        }
        let backlog = loop {
            far.read_exact(&mut piece).unwrap();
            match delivery.look() {
                Backlog::Stuck => {}
                backlog => break backlog,
            }
        };
        assert_eq!(backlog, Backlog::Crawling);
    }
}
