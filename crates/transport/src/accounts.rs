//! Which of this machine's accounts is at the other end of a connection over the loopback. Without TLS, nothing else tells them apart.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Socket, Type};

use crate::{Error, Result, Security};

/// The kernel's `SOCK_DIAG_BY_FAMILY`.
const LOOK_UP: u16 = 20;
/// The kernel's `TCP_LISTEN`.
const LISTENING: u8 = 10;
/// The sizes of the kernel's `nlmsghdr`, and of that with an `inet_diag_req_v2` or an `inet_diag_msg`.
const BYTES: (usize, usize, usize) = (16, 72, 88);

impl Security {
    /// Checks the account at the `far` end of a connection, if the listener's end is `listening` at the loopback without TLS.
    ///
    /// Rule: such a connection is only between processes of one account, or with root's.
    pub fn check_account(&self, listening: IpAddr, near: SocketAddr, far: SocketAddr) -> Result<()> {
        if self.tls().is_some() || !listening.to_canonical().is_loopback() {
            return Ok(());
        }
        let unknown = |error| Error::Denied(format!("cannot tell whose {far} is, so use TLS: {error}"));
        // Sandboxes such as gVisor have only the table.
        match look_up(far, near).or_else(|_| find_in_table(far, near)).map_err(unknown)? {
            Some(account) if account == 0 || account == rustix::process::geteuid().as_raw() => Ok(()),
            Some(account) => {
                Err(Error::Denied(format!("{far} is of another account, with the id {account}")))
            }
            None => Err(Error::Closed),
        }
    }
}

/// The account that has the socket at `own` which is connected to `other`, unless that has been closed.
fn look_up(own: SocketAddr, other: SocketAddr) -> io::Result<Option<u32>> {
    let (header_bytes, request_bytes, answer_bytes) = BYTES;
    let octets = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(address) => [&address.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(address) => address.octets().into(),
    };
    let family = if own.ip().to_canonical().is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (sequence_and_port, any_state, any_interface, any_cookie) = ([0; 8], [255; 4], [0; 4], [255; 8]);
    let request = [
        &(request_bytes as u32).to_ne_bytes()[..],
        &LOOK_UP.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_port,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &own.port().to_be_bytes(),
        &other.port().to_be_bytes(),
        &octets(own),
        &octets(other),
        &any_interface,
        &any_cookie,
    ];
    let mut kernel =
        Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(libc::NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&request.concat())?;
    let mut answer = [0; 512];
    let length = kernel.read(&mut answer)?;
    let word = |at: usize| u32::from_ne_bytes(answer[at..at + 4].try_into().expect("it has four bytes"));
    if length < answer_bytes || answer[4..6] != LOOK_UP.to_ne_bytes() {
        let code = -(word(header_bytes) as i32);
        return if code == libc::ENOENT { Ok(None) } else { Err(io::Error::from_raw_os_error(code)) };
    }
    // A socket that its process has closed has no inode, and passes for root's. One that is gone may be mistaken for a listener at its port.
    let (state, account, inode) = (answer[header_bytes + 1], word(answer_bytes - 8), word(answer_bytes - 4));
    Ok((state != LISTENING && inode != 0).then_some(account))
}

/// The same, from a list of all sockets, which is far slower on a machine that has thousands.
fn find_in_table(own: SocketAddr, other: SocketAddr) -> io::Result<Option<u32>> {
    let table = std::fs::read_to_string(if own.is_ipv4() { "/proc/net/tcp" } else { "/proc/net/tcp6" })?;
    let ends = [own, other].map(as_in_table);
    Ok(table.lines().find_map(|row| match Vec::from_iter(row.split_whitespace())[..] {
        [_, near, far, _, _, _, _, account, _, inode, ..] if ends == [near, far] && inode != "0" => {
            account.parse().ok()
        }
        _ => None,
    }))
}

/// An address as `/proc/net/tcp` has it.
pub fn as_in_table(address: SocketAddr) -> String {
    let octets = match address {
        SocketAddr::V4(address) => address.ip().octets().to_vec(),
        SocketAddr::V6(address) => address.ip().octets().to_vec(),
    };
    let words = octets.as_chunks().0.iter().map(|&word| format!("{:08X}", u32::from_ne_bytes(word)));
    format!("{}:{:04X}", String::from_iter(words), address.port())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_socket_has_an_account_only_until_it_is_closed() {
        for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(TcpListener::bind) {
            let near = listener.local_addr().unwrap();
            let (caller, (_answerer, far)) = (TcpStream::connect(near).unwrap(), listener.accept().unwrap());
            let accounts = || [look_up, find_in_table].map(|find| find(far, near).unwrap());
            assert_eq!(accounts(), [Some(rustix::process::geteuid().as_raw()); 2]);
            drop(caller);
            assert_eq!(accounts(), [None; 2]);
        }
    }
}
