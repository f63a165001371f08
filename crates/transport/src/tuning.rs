//! Socket options for connections that carry one short burst a step, and hold up every machine while that is late.
//!
//! That is true of all of a cluster's connections: between agents, to the leader, between masters, and from clients.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use socket2::SockRef;

/// Linux has had this option since 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// And this one.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The longest that a link between agents waits before it sends a lost packet again.
const LONGEST_TIMEOUT_MILLIS: libc::c_int = 1500;
/// A kernel accepts no less than two ticks of its clock, which usually has 250 a second but may have 100.
const LEAST_TIMEOUTS_MICROS: [libc::c_int; 2] = [8_000, 20_000];

/// Tunes a TCP socket. Only the first option is needed: where the system refuses the others, steps are merely slower.
///
/// A listener passes the options on to the connections that it accepts, in time for their handshakes.
pub fn tune_for_bursts(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    // BBR spreads a burst out over time.
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let _ = socket.set_tcp_congestion(b"cubic");
    }
    // No later packet shows that a burst's last was lost, so it is sent again only after a timeout, of 200 ms unless
    // told. With thousands of bursts a step, one lost packet in ten thousand would take most of the time.
    // But Linux then delays no acknowledgement for long enough to ride with the next burst. Within a host no packet is lost.
    if !socket.local_addr()?.as_socket().is_some_and(|address| address.ip().is_loopback()) {
        let _ = LEAST_TIMEOUTS_MICROS.into_iter().any(|micros| set_option(&socket, TCP_RTO_MIN_US, micros));
    }
    Ok(())
}

/// Keeps a socket that is given up after a few seconds of silence from backing off for as long, where the system allows.
///
/// TCP doubles its wait at each loss. A link that was full for five seconds could otherwise stay idle for five more.
pub fn limit_back_off(socket: &impl AsFd) {
    set_option(&SockRef::from(socket), TCP_RTO_MAX_MS, LONGEST_TIMEOUT_MILLIS);
}

#[allow(unsafe_code)]
fn set_option(socket: &SockRef, option: libc::c_int, number: libc::c_int) -> bool {
    let (value, size) = ((&raw const number).cast(), size_of_val(&number) as libc::socklen_t);
    // SAFETY: the call reads `size` bytes at `value`, which are `number`, and keeps no pointer.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, value, size) == 0 }
}
