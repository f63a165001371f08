//! Finds peers' addresses. A name server can take many seconds to answer, so an agent's loop never waits for one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;
use std::task::Waker;

use stepwise_program::MachineId;

type Answer = (String, io::Result<SocketAddr>);

pub(super) struct Resolver {
    look_up: fn(&str) -> io::Result<SocketAddr>,
    waker: Waker,
    /// The latest name of each peer that has yet to be found.
    sought: BTreeMap<MachineId, String>,
    /// The names being looked up. Each has one thread, so a slow one holds up no other.
    asked: BTreeSet<String>,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
}

/// Blocks until the name is found.
pub(super) fn look_up(address: &str) -> io::Result<SocketAddr> {
    address
        .to_socket_addrs()?
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| io::Error::other("it has no address"))
}

impl Resolver {
    pub(super) fn new(waker: Waker) -> Self {
        Self { look_up, waker, sought: BTreeMap::new(), asked: BTreeSet::new(), answers: mpsc::channel() }
    }

    /// A peer's address, if that is all that its name is. Otherwise [`Self::found`] gives it later.
    pub(super) fn seek(&mut self, peer: MachineId, name: &str) -> Option<SocketAddr> {
        if let Ok(address) = name.parse() {
            self.sought.remove(&peer);
            return Some(address);
        }
        self.sought.insert(peer, name.into());
        if self.asked.insert(name.into()) {
            let (look_up, answers, waker) = (self.look_up, self.answers.0.clone(), self.waker.clone());
            let asked = name.to_string();
            let ask = move || {
                let answer = look_up(&asked);
                // Either fails only when the agent is on its way out.
                let _ = answers.send((asked, answer));
                waker.wake_by_ref();
            };
            if let Err(error) = std::thread::Builder::new().name("names".into()).spawn(ask) {
                let _ = self.answers.0.send((name.into(), Err(error)));
            }
        }
        None
    }

    /// The peers that have been found since the last call.
    pub(super) fn found(&mut self) -> Vec<(MachineId, SocketAddr)> {
        let mut found = Vec::new();
        for (name, answer) in self.answers.1.try_iter() {
            self.asked.remove(&name);
            for (peer, _) in self.sought.extract_if(.., |_, sought| *sought == name) {
                match &answer {
                    Ok(address) => found.push((peer, *address)),
                    Err(error) => tracing::warn!(%peer, name, %error, "cannot find a peer"),
                }
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use stepwise_fabric::local::{AgentSignals, Segment};

    use super::*;

    static STALL: Barrier = Barrier::new(2);

    fn stalling(name: &str) -> io::Result<SocketAddr> {
        let (host, port) = name.split_once(':').unwrap();
        if host == "slow" {
            STALL.wait();
        }
        look_up(&format!("localhost:{port}"))
    }

    #[test]
    fn a_slow_name_holds_up_no_other_and_overwrites_no_newer_address() {
        let signals = AgentSignals::new(Segment::create(1).unwrap()).unwrap();
        let mut resolver = Resolver { look_up: stalling, ..Resolver::new(signals.waker().unwrap()) };
        let next_found = |resolver: &mut Resolver| {
            signals.sleep_on(&[], std::time::Duration::MAX);
            Vec::from_iter(resolver.found().into_iter().map(|(peer, address)| (peer.0, address.port())))
        };
        for (peer, name) in [(0, "slow:10"), (1, "slow:10"), (2, "quick:12")] {
            assert_eq!(resolver.seek(MachineId(peer), name), None);
        }
        assert_eq!(next_found(&mut resolver), [(2, 12)]);
        assert_eq!(resolver.seek(MachineId(1), "127.0.0.1:11"), "127.0.0.1:11".parse().ok());
        STALL.wait();
        assert_eq!(next_found(&mut resolver), [(0, 10)]);
    }
}
