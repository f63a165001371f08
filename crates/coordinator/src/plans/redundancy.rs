//! Which of a plan's machines its steps can finish without.
//!
//! A machine's *part* is its share of the plan, and a *backup* is another machine that can run the same part. No commit waits for an
//! *excused* machine. So an attempt is sure to finish for as long as each part has one machine that was sent its launch, and has had no fault since.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_planner::Plan;
use stepwise_program::MachineId;

/// The backups of one plan.
#[derive(Clone, Debug, Default)]
pub struct Redundancy {
    excused: BTreeSet<MachineId>,
    /// The machines that can run each part that has a backup, its own among them unless it is a post.
    hosts: BTreeMap<MachineId, Vec<MachineId>>,
}

/// What an attempt, or an installation, has to do without.
#[derive(Clone, Debug, Default)]
pub struct Gaps {
    pub machines: BTreeSet<MachineId>,
    /// Each is a part, and a machine on which only that part has failed.
    pub failures: BTreeSet<(MachineId, MachineId)>,
}

impl Gaps {
    pub fn has(&self, machine: MachineId) -> bool {
        self.machines.contains(&machine)
    }

    /// The same gaps, and these machines too.
    pub fn with(&self, machines: impl IntoIterator<Item = MachineId>) -> Self {
        let mut wider = self.clone();
        wider.machines.extend(machines);
        wider
    }
}

impl Redundancy {
    pub(super) fn of(plan: &Plan) -> Self {
        let repeats = &plan.machines[&plan.root].repeats;
        let mut hosts = BTreeMap::new();
        for backup in &repeats.backups {
            let own = || Vec::from_iter(Some(backup.part).filter(|part| !part.is_post()));
            hosts.entry(backup.part).or_insert_with(own).push(backup.host);
        }
        assert!(!repeats.excused.contains(&plan.root), "the root reports every step");
        Self { excused: repeats.excused.clone(), hosts }
    }

    pub fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    /// Each part that has a backup, with each of its hosts but its home.
    pub fn backups(&self) -> impl Iterator<Item = (MachineId, MachineId)> {
        self.hosts.iter().flat_map(|(&part, hosts)| hosts[1..].iter().map(move |&host| (part, host)))
    }

    pub fn excuses(&self, machine: MachineId) -> bool {
        self.excused.contains(&machine)
    }

    /// Whether a step can finish in spite of these gaps.
    ///
    /// Rule: no step is left to run with a part that has no machine.
    pub fn spans(&self, gaps: &Gaps) -> bool {
        let can_run = |part, host| !gaps.has(host) && !gaps.failures.contains(&(part, host));
        gaps.machines.is_subset(&self.excused)
            && gaps.failures.iter().all(|(part, _)| self.hosts.contains_key(part))
            && self.hosts.iter().all(|(&part, hosts)| hosts.iter().any(|&host| can_run(part, host)))
    }

    /// Whether a step has to wait for a machine, or for one of its like, to stop being missing.
    pub(super) fn waits_for(&self, machine: MachineId, is_missing: impl Fn(MachineId) -> bool) -> bool {
        let is_bare = |hosts: &Vec<MachineId>| hosts.iter().all(|&host| is_missing(host));
        if self.excuses(machine) {
            [machine, machine.post()].iter().any(|part| self.hosts.get(part).is_some_and(is_bare))
        } else {
            is_missing(machine)
        }
    }
}
