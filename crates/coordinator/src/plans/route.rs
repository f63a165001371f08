//! What the rest of the leader needs to know of an installed plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::shard_versions::ShardSubset;
use stepwise_program::{MachineId, Place, TaskId};
use stepwise_protocol::control::Command;
use stepwise_protocol::{PlanId, ShardId, VariableId, WorkspaceId};

use super::memory_share::MemoryShare;
use super::redundancy::{Gaps, Redundancy};
use crate::cluster::faults::{Fault, Suspect};
use crate::context::Context;
use crate::sharing::precedence::Footprint;

/// Where an installed plan runs and what it uses. It never changes, and each running step holds its own.
#[derive(Clone, Debug)]
pub struct Route {
    pub(super) workspace: WorkspaceId,
    pub plan: PlanId,
    pub root: MachineId,
    pub variables: Vec<VariableId>,
    /// The same, for looking one up.
    pub(super) used: BTreeSet<VariableId>,
    /// They ascend.
    pub writes: Arc<[VariableId]>,
    /// The shards that it runs on, for the variables of which it leaves any out.
    pub subsets: Arc<BTreeMap<VariableId, ShardSubset>>,
    pub memory: MemoryShare,
    /// Whether its steps use the ids of later ones.
    pub looks_ahead: bool,
    pub redundancy: Redundancy,
    /// The machines that keep variables between its steps.
    pub owners: Vec<MachineId>,
    /// Both ascend.
    pub(super) machines: Vec<MachineId>,
    pub(super) tasks: Vec<TaskId>,
    /// Those that run users' own code.
    pub(super) stage_machines: Vec<MachineId>,
}

impl Route {
    pub fn has(&self, machine: MachineId) -> bool {
        self.machines.binary_search(&machine).is_ok()
    }

    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        self.machines.iter().copied()
    }

    pub fn uses(&self, task: TaskId) -> bool {
        self.tasks.binary_search(&task).is_ok()
    }

    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.tasks.iter().copied()
    }

    pub fn depends_on(&self, suspect: Suspect) -> bool {
        match suspect {
            Suspect::Machine(machine) => self.has(machine),
            Suspect::Task(task) => self.uses(task),
        }
    }

    /// The machine that a fault takes from a step which has these gaps already, if it takes any. It is enough to do without one end of a link.
    pub fn casualty(&self, fault: Fault, gaps: &Gaps) -> Option<MachineId> {
        let counts_on = |machine| self.has(machine) && !gaps.has(machine);
        match fault {
            Fault::MachineLost(machine) => Some(machine),
            Fault::Suspected(suspect) => self.depends_on(suspect).then_some(suspect.machine()),
            Fault::TaskCrashed(task) | Fault::TaskStopped(task) => self.uses(task).then_some(task.machine),
            Fault::LinkBroke(reporter, peer) | Fault::Cut(reporter, peer) => (counts_on(reporter)
                && counts_on(peer))
            .then_some(if self.redundancy.excuses(peer) { peer } else { reporter }),
        }
        .filter(|&machine| counts_on(machine))
    }

    /// Since when a machine, a task or a link has been silent that a step with these gaps cannot do without, if any is, and which.
    pub fn silence(&self, cx: &Context, gaps: &Gaps) -> Option<(Duration, String)> {
        let link = cx.silent_link_among(self.needs(cx, gaps));
        self.silent_machine(cx, gaps).into_iter().chain(link).min()
    }

    /// The same, apart from links.
    pub(super) fn silent_machine(&self, cx: &Context, gaps: &Gaps) -> Option<(Duration, String)> {
        let needs = self.needs(cx, gaps);
        cx.silence_among(|suspect| self.depends_on(suspect) && needs(suspect.machine()))
    }

    /// Rule: a part whose machines are all silent is a stall.
    fn needs(&self, cx: &Context, gaps: &Gaps) -> impl Fn(MachineId) -> bool {
        let mut silent = gaps.clone();
        for fault in cx.silences() {
            silent.machines.extend(self.casualty(fault, &silent).filter(|&it| self.redundancy.excuses(it)));
        }
        let is_spanned = self.redundancy.spans(&silent);
        move |machine| self.has(machine) && !if is_spanned { &silent } else { gaps }.has(machine)
    }

    pub fn writes_to(&self, variable: &VariableId) -> bool {
        self.writes.binary_search(variable).is_ok()
    }

    /// Whether either plan writes what the other uses.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        other.writes.iter().any(|variable| self.used.contains(variable))
            || self.writes.iter().any(|variable| other.used.contains(variable))
    }

    pub fn uses_shard(&self, ShardId { variable, index }: ShardId) -> bool {
        self.subsets.get(&variable).map_or_else(|| self.used.contains(&variable), |it| it.contains(index))
    }

    pub fn footprint(&self) -> Footprint<'_> {
        Footprint { plan: self.plan, machines: &self.machines, tasks: self.tasks.len() }
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.machines.iter().copied().map(Place::Agent).chain(self.tasks.iter().copied().map(Place::Task))
    }

    pub(super) fn uninstall(&self, cx: &mut Context) {
        cx.installs.remove(&self.plan);
        cx.data_readers.remove(&self.plan);
        cx.demand.remove(self.plan);
        self.machines
            .iter()
            .for_each(|&machine| cx.command(machine, Command::Uninstall(self.workspace, self.plan)));
        for task in &self.tasks {
            cx.plans_on.entry(*task).and_modify(|plans| *plans -= 1);
        }
    }
}
