//! The cluster as its leader sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::TaskId;
use stepwise_protocol::client::{LeaderLoad, MachineStatus, Status, Subject, TaskStatus, WorkspaceStatus};

use super::client::Binding;
use crate::Coordinator;

/// A session that is turned away for want of the store counts as pending for this long, since it keeps asking.
pub(super) const RETRY_EXPECTED: Duration = Duration::from_secs(5);

impl Coordinator {
    pub(crate) fn status(&self, user: Option<&str>) -> Status {
        let workspaces = self.workspace_statuses(user);
        let concerns = |subject: &Subject| match subject {
            Subject::EachUser => true,
            Subject::User(name) => user.is_none_or(|user| user == name),
            Subject::Workspace(name) => user.is_none() || workspaces.iter().any(|open| open.name == *name),
        };
        let allowances = self.cx.ledger.allowances.iter().filter(|(subject, _)| concerns(subject));
        Status {
            leader: self.cx.leadership.address.clone(),
            masters: self.cx.leadership.masters.clone(),
            // Only the driver can tell the times.
            load: LeaderLoad {
                term: self.cx.leadership.term,
                plans: self.cx.plans_installed,
                ..LeaderLoad::default()
            },
            machines: self.machine_statuses(),
            allowances: allowances.map(|(subject, allowance)| (subject.clone(), allowance.clone())).collect(),
            workspaces,
            store_error: self.cx.store_error.clone(),
        }
    }

    fn machine_statuses(&self) -> Vec<MachineStatus> {
        let cx = &self.cx;
        let (used, reserve, in_use) = (cx.shard_bytes(), cx.reserve(), cx.machines_in_use());
        let awaited = crate::shards::awaited_machines(cx);
        let statuses = cx.machines().map(|(id, entry)| {
            let machine = &cx.members.machines[id.index()];
            let tasks = (0..).zip(&entry.tasks).map(|(index, spec)| {
                let task = TaskId { machine: id, index };
                let health = machine.health.tasks.get(usize::from(index)).cloned().unwrap_or_default();
                TaskStatus {
                    name: spec.name.clone(),
                    kind: spec.kind,
                    speed: spec.speed,
                    up: cx.outage(task).is_none(),
                    pid: health.pid,
                    shard_bytes: used.get(&task).copied().unwrap_or(0),
                    busy_seconds: health.busy_seconds,
                    memory_bytes: spec.memory_bytes.saturating_sub(spec.disk_bytes),
                    disk_bytes: spec.disk_bytes,
                }
            });
            MachineStatus {
                name: entry.name.clone(),
                address: machine.address.clone(),
                zone: entry.zone.clone(),
                up: machine.connection.is_some(),
                spare: reserve.contains(&id),
                draining: cx.is_draining(id),
                avoided: cx.health.straggler(id).map(ToString::to_string),
                in_use: in_use.contains(&id),
                awaited: awaited.contains(&id),
                pid: machine.health.pid,
                sent_bytes: machine.health.sent_bytes,
                received_bytes: machine.health.received_bytes,
                tasks: tasks.collect(),
            }
        });
        statuses.collect()
    }

    pub(crate) fn workspace_statuses(&self, user: Option<&str>) -> Vec<WorkspaceStatus> {
        let open = self.cx.ledger.workspaces.iter().filter(|(_, state)| state.metadata.admits(user));
        let mut waiting = BTreeMap::<_, usize>::new();
        for client in self.clients.values().filter(|client| client.unanswered > 0) {
            let id = match &client.binding {
                Binding::Session(id, _) => Some(*id),
                Binding::Opening(_, open, _) => self.cx.ledger.workspace_named(&open.workspace),
                Binding::None | Binding::Unshared(_) => None,
            };
            *waiting.entry(id).or_default() += client.unanswered;
        }
        let statuses = open.map(|(id, state)| {
            let metadata = &state.metadata;
            // A job that a fault has stopped may be waiting in any kind of call.
            let is_held_up = || {
                self.cx.store_error.is_some()
                    || !self.workspaces[id].shards().out_of_reach(&self.cx).is_empty()
            };
            let turned_away_at =
                self.cx.turned_away_at.get(id).copied().filter(|&at| self.cx.now - at < RETRY_EXPECTED);
            let held_up = waiting
                .get(&Some(*id))
                .copied()
                .or(self.cx.gate.awaits_witnesses_since(*id).or(turned_away_at).map(|_| 1))
                .filter(|_| is_held_up())
                .unwrap_or(0);
            let routes = || self.workspaces[id].plans().installed().map(|plan| plan.route);
            let owners = BTreeSet::from_iter(routes().flat_map(|route| &route.owners));
            let present = routes().flat_map(|route| route.redundancy.backups());
            let [backups, spares] = self.workspaces[id].monitor().backups(&self.cx, present);
            WorkspaceStatus {
                name: metadata.name.clone(),
                owner: metadata.owner.clone().unwrap_or_default(),
                step: metadata.head,
                epoch: state.epoch,
                priority: self.cx.priority(*id),
                plans: self.cx.installs.values().filter(|owner| *owner == id).count() as u32,
                pending: self.workspaces[id].steps().pending_steps().max(held_up) as u32,
                checkpoint: metadata.base().map(|base| metadata.summary_of(base)),
                lost_steps: state.lost_steps(),
                bytes: metadata.bytes(),
                loading_bytes: self.workspaces[id].shards().loading_bytes(&self.cx),
                saving: self.workspaces[id].snapshots().save_progress(),
                damaged_parts: state.saving.damaged().len() as u32,
                is_checkpoint_damaged: metadata
                    .base()
                    .is_some_and(|base| state.saving.damage_in(base).is_some()),
                backups,
                spares,
                owners: owners
                    .into_iter()
                    .map(|it| self.cx.ledger.machines[it.index()].name.clone())
                    .collect(),
                missing_copies: self.workspaces[id]
                    .shards()
                    .missing_copies(&self.cx, self.workspaces[id].steps().is_epoch_broken()),
            }
        });
        statuses.collect()
    }
}
