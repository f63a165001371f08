//! Ports that stay a node's own while it is down, however many clusters start at once.
//!
//! Masters must know each other's ports before any listens, and a restarted node wants its old one. So ports
//! come from below the range that the kernel hands to outgoing connections, and a cluster claims one by holding
//! the UDP port of the same number: that excludes other clusters, leaves TCP free, and ends with the process.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Context;

const CANDIDATES: Range<u64> = 10_000..32_000;
/// How long a master that has been killed may take to let go of its port.
const DEATH_AWAITED: Duration = Duration::from_secs(5);

/// The ports that one cluster has claimed.
#[derive(Default)]
pub struct Ports(Vec<UdpSocket>);

impl Ports {
    /// Claims a free port on loopback, and gives its address.
    pub fn any(&mut self) -> anyhow::Result<String> {
        let draw = |_| CANDIDATES.start + stepwise_client::random() % (CANDIDATES.end - CANDIDATES.start);
        let mut addresses = (0..1000).map(draw).map(|port| format!("{}:{port}", Ipv4Addr::LOCALHOST));
        addresses.find(|address| self.claim(address).is_ok()).context("no port is free")
    }

    /// Claims one that the cluster has had before. Its former processes may have been killed only just now.
    pub fn reclaim(&mut self, address: &str) -> std::io::Result<()> {
        let began = Instant::now();
        loop {
            match self.claim(address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse && began.elapsed() < DEATH_AWAITED => {
                    std::thread::sleep(Duration::from_millis(20))
                }
                outcome => return outcome,
            }
        }
    }

    fn claim(&mut self, address: &str) -> std::io::Result<()> {
        let claim = UdpSocket::bind(address)?;
        TcpListener::bind(address)?;
        self.0.push(claim);
        Ok(())
    }
}
