//! Gathers heartbeats, so that the leader hears from a bounded number of machines however large the cluster is.
//!
//! The leader may give an agent a *relay*: another agent, which sends the heartbeats of its *members* along with its own and
//! passes the leader's answer back. A member uses its relay only while answers keep coming that way, and only when it has no
//! fault to report. So no machine is judged by its relay's health.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::control::{Health, Liveness, RelayRole, RelayedHeartbeat, Report};

use super::{Agent, AgentOutput};
use crate::PeerMessage;

#[derive(Default)]
pub(super) struct Relaying {
    role: RelayRole,
    /// Whether its relay has passed on an answer since the last regular heartbeat.
    is_answered: bool,
    /// The latest heartbeat of each member, and when it came.
    gathered: BTreeMap<MachineId, (Health, i64)>,
}

impl Relaying {
    pub fn assume(&mut self, role: RelayRole) {
        self.is_answered &= role.relay() == self.role.relay();
        self.role = role;
    }

    /// Its relay, or its members.
    pub fn peers(&self) -> impl Iterator<Item = MachineId> {
        self.role.addresses().iter().map(|&(peer, _)| peer)
    }

    pub fn gather(&mut self, member: MachineId, health: Health, now: i64) {
        if self.peers().any(|peer| peer == member) {
            self.gathered.insert(member, (health, now));
        }
    }

    /// False if the answer is not from its relay.
    pub fn note_answer(&mut self, peer: MachineId) -> bool {
        let is_from_relay = self.role.relay() == Some(peer);
        self.is_answered |= is_from_relay;
        is_from_relay
    }
}

impl Agent {
    /// Sends a heartbeat to its relay, or else gives the reports that take it to the leader. One that `is_regular` is due only
    /// because its time has come.
    pub fn heartbeat(&mut self, mut health: Health, is_regular: bool) -> Vec<Report> {
        if is_regular {
            self.review_backups();
        }
        health.unreachable.retain(|&peer| self.reports_link_to(peer));
        health.stalled.retain(|&peer| self.reports_link_to(peer));
        health.silences.retain(|(peer, _)| self.plans_by_peer.contains_key(peer));
        health.slow_link = self.echoes.slow_link();
        health.waits = self.waits.take(|key| self.executor.is_live(key));
        let has_fault = !health.unreachable.is_empty()
            || !health.stalled.is_empty()
            || !health.silences.is_empty()
            || health.tasks.iter().any(|task| task.liveness != Liveness::Alive);
        let is_answered = is_regular && std::mem::take(&mut self.relaying.is_answered);
        match &self.relaying.role {
            &RelayRole::Member((relay, _)) if is_answered && !has_fault => {
                self.outputs.push(AgentOutput::Peer(relay, PeerMessage::Heartbeat(Box::new(health))));
                Vec::new()
            }
            RelayRole::Relay(members) if is_regular && !members.is_empty() => {
                let now = self.executor.now();
                let relayed = |(machine, (health, came_at)): (_, (_, i64))| {
                    let age = Duration::from_nanos(now.saturating_sub(came_at).try_into().unwrap_or(0));
                    RelayedHeartbeat { machine, health, age }
                };
                let gathered = std::mem::take(&mut self.relaying.gathered).into_iter().map(relayed);
                vec![Report::Heartbeat(health), Report::Relayed(gathered.collect())]
            }
            _ => vec![Report::Heartbeat(health)],
        }
    }

    /// Whether the leader should hear of trouble on the link to a peer. No step needs a link that carries only heartbeats.
    pub fn reports_link_to(&self, peer: MachineId) -> bool {
        self.relaying.peers().all(|other| other != peer) || self.plans_by_peer.contains_key(&peer)
    }
}
