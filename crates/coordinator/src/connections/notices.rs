//! Tells the machines that have been given notice when they may go, and those that have come when they are ready.

use std::time::Duration;

use stepwise_ledger::{MachineEntry, Presence};
use stepwise_program::MachineId;
use stepwise_protocol::control::{Command, UnfinishedCopy};

use crate::Coordinator;
use crate::cluster::members::Machine;
use crate::cluster::notices::Notice;

/// How long a machine that is away counts as one that could take the shards of those that are leaving.
const RETURN_AWAITED: Duration = Duration::from_secs(30);
/// How long a machine that has found a new leader has to say to which others it was sending its shards.
const REPORTS_AWAITED: Duration = Duration::from_millis(500);

impl Coordinator {
    /// The machine is drained from now on.
    pub(super) fn note_notice(&mut self, id: MachineId) {
        if self.cx.members.notice(id).is_none() {
            self.cx.members.machines[id.index()].notice = Some(Notice::default());
            tracing::info!(
                machine = self.cx.ledger.machines[id.index()].name,
                "a machine has been given notice"
            );
            self.note_growth(id);
        }
    }

    /// Has the rescues that had begun before a machine last joined go on to the same tasks.
    pub(super) fn note_unfinished_copies(&mut self, id: MachineId, copies: Vec<UnfinishedCopy>) {
        let Some(notice) = &mut self.cx.members.machines[id.index()].notice else { return };
        notice.note_interruption();
        for UnfinishedCopy { workspace, shard, to } in copies {
            self.visit(workspace, |workspace, cx| workspace.note_unfinished_rescue(cx, shard, to));
        }
    }

    /// A machine may go once it is drained. So may all, if none is staying to take their shards.
    pub(super) fn release_leavers(&mut self) {
        let mut leavers = self.connected(|machine| machine.notice.is_some());
        if leavers.is_empty() {
            return;
        }
        let is_staying = |(id, entry): (MachineId, &MachineEntry)| {
            let machine = &self.cx.members.machines[id.index()];
            let is_expected = entry.presence == Presence::Present
                || self.cx.now - machine.heard.unwrap_or_default() < RETURN_AWAITED;
            is_expected && machine.notice.is_none()
        };
        if self.cx.machines().any(is_staying) {
            let mut in_use = self.cx.machines_in_use();
            in_use.extend(self.workspaces.values().flat_map(|it| it.shards().unfinished_destinations()));
            let members = &self.cx.members;
            let has_heard_all = members.assembled && self.cx.now - members.found_at >= REPORTS_AWAITED;
            leavers.retain(|id| has_heard_all && !in_use.contains(id));
        }
        leavers.into_iter().for_each(|id| self.cx.command(id, Command::Shutdown));
    }

    /// Rule: a machine is not ready while any shard lacks a copy, even if it has no part in that. Whoever restarts machines in turn
    /// waits for the last one that came, and could otherwise take the remaining copy next.
    pub(super) fn announce_readiness(&mut self) {
        let mut waiting = self.connected(|machine| machine.awaits_readiness);
        if waiting.is_empty() || !self.cx.members.assembled || !self.cx.members.is_readiness_due(self.cx.now)
        {
            return;
        }
        let cx = &self.cx;
        let is_awaited = |task| cx.outage(task).is_some() && !cx.is_given_up(task, false);
        if cx.shard_bytes().into_keys().any(is_awaited) {
            return;
        }
        for workspace in self.workspaces.values() {
            let is_broken = workspace.steps().is_epoch_broken();
            if is_broken || workspace.shards().missing_copies(&self.cx, is_broken) > 0 {
                return;
            }
            let unsure = workspace.shards().machines_with_absent_copies(&self.cx);
            waiting.retain(|id| !unsure.contains(id));
        }
        for id in waiting {
            self.cx.members.machines[id.index()].awaits_readiness = false;
            self.cx.command(id, Command::Ready);
        }
    }

    fn connected(&self, test: impl Fn(&Machine) -> bool) -> Vec<MachineId> {
        let members = &self.cx.members;
        members.by_connection.values().copied().filter(|id| test(&members.machines[id.index()])).collect()
    }
}
