//! Keeps the machine's parts of large plans when its leader is lost, so that the next leader need not make them again.

use std::collections::BTreeMap;

use stepwise_program::{MachineId, MachinePlan};
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::control::{KeptPlan, PlanStamp, Report};

#[derive(Default)]
pub(super) struct KeptPlans(BTreeMap<(WorkspaceId, PlanStamp), (MachineId, MachinePlan)>);

impl KeptPlans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A part takes the place of older ones of the same step, so leaders that come and go cannot make them pile up.
    pub fn keep(&mut self, workspace: WorkspaceId, stamp: PlanStamp, machine: MachineId, part: MachinePlan) {
        self.0.retain(|(_, other), _| other.inputs != stamp.inputs);
        self.0.insert((workspace, stamp), (machine, part));
    }

    /// What a new leader is to be told, if anything.
    pub fn report(&self) -> Option<Report> {
        let outline = |(&(workspace, stamp), (machine, part)): (_, &(MachineId, MachinePlan))| KeptPlan {
            workspace,
            stamp,
            machine: *machine,
            outline: part.outline(),
        };
        (!self.is_empty()).then(|| Report::KeptPlans(self.0.iter().map(outline).collect()))
    }

    /// A part that has been reported to the present leader, and that it has not said to forget.
    pub fn get(&self, workspace: WorkspaceId, stamp: PlanStamp) -> MachinePlan {
        self.0[&(workspace, stamp)].1.clone()
    }

    pub fn forget(&mut self, workspace: WorkspaceId) {
        self.0.retain(|(other, _), _| *other != workspace);
    }
}
