//! Tells agents and clients where the masters are, so that they can find a leader that came after they did.

use stepwise_ledger::change::Change;
use stepwise_protocol::client::{NEWS, Reply};
use stepwise_protocol::control::Command;

use crate::Coordinator;
use crate::io::Effect;

impl Coordinator {
    /// From this record on, the log may hold what only masters of this version read.
    pub(crate) fn raise_log_version(&mut self, version: u16) {
        if version > self.cx.ledger.log_version() {
            self.cx.record(Change::LogVersion(version));
        }
    }

    /// A master is in the list before it can vote, so everyone who is connected hears of it before it can lead.
    pub(crate) fn announce_masters(&mut self, masters: Vec<String>) {
        if masters == self.cx.leadership.masters {
            return;
        }
        for machine in Vec::from_iter(self.cx.members.by_connection.values().copied()) {
            self.cx.command(machine, Command::Masters(masters.clone()));
        }
        for &connection in self.clients.keys() {
            self.cx.out.at_once(Effect::Reply(connection, NEWS, Ok(Reply::Masters(masters.clone()))));
        }
        self.cx.leadership.masters = masters;
    }
}
