//! Answers those who watch.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::manifest::stem_of_name;
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::watch::{VitalsReport, Watch};
use stepwise_protocol::{WorkspaceId, without_file_names};

use crate::Coordinator;
use crate::connections::access::describe_damage;
use crate::durability::describe_orphan;
use crate::outbox::Caller;

impl Coordinator {
    pub(crate) fn watch(&mut self, caller: Caller, watch: Watch, user: Option<&str>) -> Result<(), Error> {
        self.cx.check_may_watch(user)?;
        let reply = match watch {
            Watch::VitalsReport => Reply::VitalsReport(self.vitals_report(user)),
            Watch::Plans(name) => {
                Reply::Plans(self.workspaces[&self.find(&name, user)?].plans().plan_views(&self.cx))
            }
            Watch::SlowSteps { workspace, seconds, count } => {
                let monitor = self.workspaces[&self.find(&workspace, user)?].monitor();
                Reply::SlowSteps(monitor.slowest_steps(
                    &self.cx,
                    Duration::from_secs(seconds.into()),
                    count as usize,
                ))
            }
            Watch::Trace(name, steps) => {
                let id = self.find(&name, user)?;
                let workspace =
                    self.workspaces.get_mut(&id).expect("each workspace in the ledger is running");
                return workspace.trace(&mut self.cx, caller, steps);
            }
        };
        self.cx.out.reply(caller, Ok(reply));
        Ok(())
    }

    fn vitals_report(&self, user: Option<&str>) -> VitalsReport {
        let open = self.workspaces.iter().filter(|&(&id, _)| self.cx.metadata(id).admits(user));
        // The leader may reach a store that the tasks do not.
        let save_failure = open.clone().find_map(|(_, workspace)| workspace.snapshots().store_failure());
        let store_error = self.cx.store_error.clone().or(save_failure.map(without_file_names));
        let workspaces = open.zip(self.workspace_statuses(user));
        let slow = self.cx.machines().filter(|&(id, _)| self.cx.health.straggler(id).is_some());
        let damaged = self
            .cx
            .ledger
            .damaged
            .iter()
            .map(|(stem, why)| describe_damage(&self.cx.ledger, stem, why, user));
        let orphans = self.cx.ledger.orphaned.iter();
        let orphans = orphans
            .map(|(stem, folder)| describe_damage(&self.cx.ledger, stem, &describe_orphan(folder), user));
        VitalsReport {
            term: self.cx.leadership.term,
            leader: self.cx.leadership.address.clone(),
            masters: self.cx.leadership.masters.clone(),
            slow_machines: slow.map(|(_, entry)| entry.name.clone()).collect(),
            store_error: store_error.or_else(|| self.cx.damage_to_allowances()),
            unrecoverable: damaged.chain(orphans).collect(),
            // The driver measures it.
            reclaimable_bytes: user.is_none().then_some(0),
            recovering: self.recovering_names(user),
            revoked: self.cx.revoked_users().filter(|_| user.is_none()).map(String::from).collect(),
            doubt_of_revocations: self.cx.doubt_of_revocations(),
            workspaces: workspaces
                .map(|((_, workspace), status)| {
                    let plans = workspace.plans().installed().map(|plan| plan.route.plan).collect();
                    workspace.monitor().vitals(&self.cx, status, workspace.snapshots().saved_at(), plans)
                })
                .collect(),
        }
    }

    /// Until a new leader has read their manifests it knows only their stems, and not whose they are.
    fn recovering_names(&self, user: Option<&str>) -> Vec<String> {
        let read: BTreeMap<_, _> =
            self.durability.recovering().map(|it| (stem_of_name(&it.name), it)).collect();
        let name = |stem: &String| match read.get(stem) {
            Some(metadata) => metadata.admits(user).then(|| metadata.name.clone()),
            None => user.is_none().then(|| stem.clone()),
        };
        self.cx.ledger.recovering().chain(self.durability.unread_stems()).filter_map(name).collect()
    }

    fn find(&self, name: &str, user: Option<&str>) -> Result<WorkspaceId, Error> {
        self.cx.ledger.check_recovered(name).map_err(Error::Unavailable)?;
        let stem = stem_of_name(name);
        if self.durability.unread_stems().any(|unread| *unread == stem) {
            let why = format!("the workspace '{name}' is still being read from the checkpoint store");
            return Err(Error::Unavailable(why));
        }
        let found = self.cx.ledger.workspace_named(name).filter(|&id| self.cx.metadata(id).admits(user));
        let denied = || Error::Denied(format!("there is no workspace '{name}' that you may open"));
        found.ok_or_else(denied)
    }
}
