//! Carries out what [`backups`](super::backups) decides, and runs the machine's guests.

use stepwise_program::{MachineId, Seat};
use stepwise_protocol::StepKey;
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch};

use super::backups::{Early, Order};
use super::steps::{Seated, predecessor};
use super::{Agent, AgentOutput};
use crate::{BackupId, PeerMessage, ToTask};

impl Agent {
    /// The time on its clock at which [`Self::advance`] is due, even if nothing else happens.
    pub fn next_deadline(&self) -> Option<i64> {
        self.backups.next_deadline()
    }

    /// Transfers to and from a peer may have been lost. If it has a backup, that is woken for them.
    pub fn link_broke(&mut self, peer: MachineId) {
        self.backups.wake_for_lacks(self.executor.now(), |part, _| part.home() == peer);
        self.follow_orders();
        if self.reports_link_to(peer) {
            self.outputs.push(AgentOutput::Leader(Report::LinkBroke(peer)));
        }
    }

    /// Does what is due with each regular heartbeat.
    pub(super) fn review_backups(&mut self) {
        if self.backups.has_plans() {
            self.backups.wake_for_lacks(self.executor.now(), |_, is_overdue| is_overdue);
            self.follow_orders();
            let posts = self.backups.overdue_posts(self.executor.now());
            let stuck = posts.filter(|&(key, seat, _)| self.executor.lacks_registers(key, seat));
            self.outputs
                .extend(stuck.map(|(key, _, post)| AgentOutput::Leader(Report::LacksRegisters(key, post))));
            // A rider could wait for a step that has committed without this machine, and of which it has yet to hear.
            self.piggyback.overdue_places(|_, _| false).into_iter().for_each(|to| self.send_riders(to));
            self.outputs.extend(self.backups.take_tallies().map(AgentOutput::Leader));
        }
    }

    pub(super) fn hear_awake(&mut self, backup: BackupId, keys: Vec<StepKey>) {
        for &key in keys.iter().filter(|&&key| self.executor.awaits_launch(key, Seat::OWN)) {
            self.backups.keep_early(key, Early::Awake(backup));
        }
        self.backups.note_awake(backup, keys);
        self.follow_orders();
    }

    pub(super) fn follow_orders(&mut self) {
        while let Some(order) = self.backups.take_order() {
            match order {
                Order::Send(host, transfer) if host == self.id() => self.deliver(Some(host), transfer),
                Order::Send(host, it) => {
                    self.outputs.push(AgentOutput::Peer(host, PeerMessage::Transfer(it)))
                }
                Order::Tell(machine, backup, keys) => {
                    self.outputs.push(AgentOutput::Peer(machine, PeerMessage::Awake(backup, keys)))
                }
                Order::Run(seat, launch) => self.launch_guest(seat, *launch),
                Order::Trace(trace, stand_in) => self.executor.trace_stand_in(trace, stand_in),
                Order::Report(it) => self.outputs.push(AgentOutput::Leader(Report::Disagreed(it))),
            }
        }
    }

    fn launch_guest(&mut self, seat: Seat, launch: Launch) {
        assert!(self.executor.launch_at(seat, &launch, Vec::new()), "a guest is woken once for a live step");
        self.running.insert((launch.key, seat), predecessor(&launch));
        let Seated { part, tasks } = &self.parts[&launch.plan].seats[usize::from(seat.0)];
        self.executor.trace_guest(&launch, seat, *part);
        for &(index, wake) in tasks {
            let output = if wake { AgentOutput::Task } else { AgentOutput::TaskLater };
            self.outputs.push(output(index, ToTask::LaunchGuest(seat, launch.clone())));
        }
    }

    /// An operation that refuses its inputs does so on any host. Any other failure is only this machine's.
    pub(super) fn guest_failed(&mut self, key: StepKey, seat: Seat, failure: Failure) {
        let Some(plan) = self.backups.plan_of(key) else { return };
        self.outputs.push(AgentOutput::Leader(if failure.is_transient || failure.shortage.is_some() {
            Report::BackupFailed(key, self.parts[&plan].seats[usize::from(seat.0)].part, failure)
        } else {
            Report::Failed(key, failure)
        }));
    }
}
