//! The cluster as its leader sees it.

use stepwise_planner::TaskId;

use super::Coordinator;
use super::members::shard_bytes;
use crate::client::{LeaderLoad, MachineStatus, Status, TaskStatus, WorkspaceStatus};

impl Coordinator {
    pub(super) fn status(&self, user: Option<&str>) -> Status {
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
            workspaces: self.workspace_statuses(user),
        }
    }

    fn machine_statuses(&self) -> Vec<MachineStatus> {
        let cx = &self.cx;
        let (used, reserve) = (shard_bytes(&cx.ledger), cx.reserve());
        let is_in_use =
            |task| used.contains_key(&task) || cx.plans_on.get(&task).is_some_and(|&plans| plans > 0);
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
                }
            });
            MachineStatus {
                name: entry.name.clone(),
                address: machine.address.clone(),
                up: machine.connection.is_some(),
                spare: reserve.contains(&id),
                draining: entry.draining,
                in_use: (0..entry.tasks.len() as u16).any(|index| is_in_use(TaskId { machine: id, index })),
                pid: machine.health.pid,
                sent_bytes: machine.health.sent_bytes,
                received_bytes: machine.health.received_bytes,
                tasks: tasks.collect(),
            }
        });
        statuses.collect()
    }

    fn workspace_statuses(&self, user: Option<&str>) -> Vec<WorkspaceStatus> {
        let open = self.cx.ledger.workspaces.iter().filter(|(_, state)| state.book.admits(user));
        let statuses = open.map(|(id, state)| {
            let book = &state.book;
            let lost = book.losses.iter().map(|loss| state.history.undone(loss.from, loss.to).count() as u64);
            WorkspaceStatus {
                name: book.name.clone(),
                owner: book.owner.clone().unwrap_or_default(),
                step: book.head,
                epoch: state.epoch,
                pending: self.workspaces[id].pending_steps() as u32,
                checkpoint: book.base().map(|base| base.summary()),
                lost_steps: lost.sum(),
                bytes: book.catalog.values().map(|entry| entry.declaration.bytes()).sum(),
                loading_bytes: self.workspaces[id].loading_bytes(&self.cx),
                missing_copies: book.catalog.values().map(|entry| entry.missing_copies()).sum(),
            }
        });
        statuses.collect()
    }
}
