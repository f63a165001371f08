//! A step's way through an agent: down the launch tree, through the agent's own program, and back up as "staged".

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use stepwise_program::{EdgeId, MachineId, MachinePlan, Place, TaskId};
use stepwise_protocol::control::{Install, InstalledPart, PlanStamp, Report};
use stepwise_protocol::step::{Launch, Transfer};
use stepwise_protocol::{PlanId, StepKey, WorkspaceId};
use stepwise_tensor::{Tensor, TensorError};

use super::{Agent, AgentOutput, Hold};
use crate::executor::{BatchRequest, Event, Shards, starts_by_itself};
use crate::{PeerMessage, ToTask};

/// The machine's part of an installed plan.
pub(super) struct Part {
    /// The next plan may be patched from it.
    pub(super) plan: MachinePlan,
    /// What it is to be kept under, if it is to outlast the connection.
    pub(super) stamp: Option<(WorkspaceId, PlanStamp)>,
    /// Each task with a program, and whether a launch should wake it.
    tasks: Vec<(u16, bool)>,
    /// The least lead of each of [`MachinePlan::riders`].
    riders: FxHashMap<(Place, EdgeId), usize>,
}

/// A step that this machine has not yet reported.
pub(super) struct Staging {
    plan: PlanId,
    parent: Option<MachineId>,
    /// The agent itself, its tasks and its children, until each has staged.
    awaited: Vec<Place>,
    fetches: Vec<Tensor>,
}

impl Agent {
    pub(super) fn install(&mut self, Install { workspace, id, variables, plan, stamp, .. }: Install) {
        let plan = match plan {
            InstalledPart::Whole(plan) => plan,
            InstalledPart::Kept(stamp) => self.kept_plans.get(workspace, stamp),
            InstalledPart::Patched(base, takeovers) => {
                let mut plan = self.parts[&base].plan.clone();
                takeovers.into_iter().for_each(|takeover| takeover.readdress(&mut plan));
                plan
            }
        };
        let mut tasks = Vec::new();
        for (&task, program) in &plan.tasks {
            tasks.push((task, starts_by_itself(program)));
            self.outputs
                .push(AgentOutput::Task(task, ToTask::Install(id, program.clone(), variables.clone())));
        }
        self.executor.install(id, plan.agent.clone(), variables);
        let riders = plan.riders.iter().map(|&(to, edge, lead)| ((to, edge), lead as usize)).collect();
        self.parts.insert(id, Part { plan, stamp: stamp.map(|stamp| (workspace, stamp)), tasks, riders });
        self.outputs.push(AgentOutput::Leader(Report::Installed(id)));
    }

    pub(super) fn uninstall(&mut self, plan: PlanId) {
        self.executor.uninstall(plan);
        let tasks = self.parts.remove(&plan).into_iter().flat_map(|part| part.tasks);
        self.outputs.extend(tasks.map(|(task, _)| AgentOutput::TaskLater(task, ToTask::Uninstall(plan))));
    }

    pub(super) fn launch(&mut self, launch: Launch, feeds: Vec<Tensor>) {
        if self.staging.contains_key(&launch.key) || !self.executor.launch(&launch, feeds) {
            return;
        }
        let (machine, part) = (self.id(), &self.parts[&launch.plan]);
        let mut awaited = vec![Place::Agent(machine)];
        for &child in &part.plan.children {
            awaited.push(Place::Agent(child));
            self.outputs.push(AgentOutput::Peer(child, PeerMessage::Launch(launch.clone())));
        }
        for &(index, wake) in &part.tasks {
            awaited.push(Place::Task(TaskId { machine, index }));
            let output = if wake { AgentOutput::Task } else { AgentOutput::TaskLater };
            self.outputs.push(output(index, ToTask::Launch(launch.clone())));
        }
        self.staging.insert(
            launch.key,
            Staging { plan: launch.plan, parent: part.plan.parent, awaited, fetches: Vec::new() },
        );
    }

    /// Whether [`Self::advance`] has anything to do.
    pub fn is_ready(&self) -> bool {
        self.executor.is_ready()
    }

    /// Runs some of its own program for the step whose turn it is.
    pub fn advance(&mut self) {
        let mut events = Vec::new();
        self.executor.advance(&mut Shards::new(), &mut events);
        let mut events = VecDeque::from(events);
        while let Some(event) = events.pop_front() {
            match event {
                Event::ReadBatch(BatchRequest { id, .. }) | Event::ReadUpload(id, _) => {
                    let refusal = TensorError::Invalid("only a task can read data".into());
                    events.extend(self.executor.batch_read(id, Err(refusal.into())));
                }
                // A machine that has taken over another's part runs both ends of the transfers between the two.
                Event::Send(to, transfer) if to == Place::Agent(self.id()) => self.executor.deliver(transfer),
                Event::Send(to, transfer) => self.send(to, transfer),
                Event::Failed(key, failure) => {
                    self.outputs.push(AgentOutput::Leader(Report::Failed(key, failure)))
                }
                Event::Done(key, fetches) => {
                    self.staging.entry(key).and_modify(|staging| staging.fetches = fetches);
                    self.staged(key, Place::Agent(self.id()));
                    self.send_what_is_no_longer_ahead();
                }
            }
        }
        for hold in Hold::ALL {
            if self.laybys[hold as usize].is_clear_ahead() {
                self.send_held(hold);
            }
        }
    }

    /// Whether transfers for standbys are waiting for a later step's, which may never come.
    pub fn is_holding_back(&self, hold: Hold) -> bool {
        !self.laybys[hold as usize].is_empty()
    }

    /// Sends them now. This is due once they have waited for [`Hold::longest`].
    pub fn send_held(&mut self, hold: Hold) {
        self.laybys[hold as usize].take().into_iter().for_each(|(to, transfer)| self.send_now(to, transfer));
    }

    pub(super) fn receive(&mut self, transfer: Transfer) {
        self.laybys[Hold::Cores as usize].passed_by(&transfer);
        self.executor.deliver(transfer);
    }

    /// The plan that a transfer is part of, if it is for a standby.
    fn mirroring_plan(&self, to: Place, Transfer { key, edge, .. }: &Transfer) -> Option<PlanId> {
        let plan = self.staging.get(key)?.plan;
        self.parts.get(&plan)?.plan.mirrored.contains(&(to, *edge)).then_some(plan)
    }

    fn send(&mut self, to: Place, transfer: Transfer) {
        let hold = if matches!(to, Place::Agent(_)) { Hold::Link } else { Hold::Cores };
        if let Some(plan) = self.mirroring_plan(to, &transfer) {
            // A standby falls no more than one step behind.
            if hold == Hold::Cores && self.laybys[hold as usize].is_behind(transfer.key) {
                self.send_held(hold);
            }
            let later = self.staging.range(transfer.key..).skip(1).take(hold.steps_behind());
            if later.filter(|(_, later)| later.plan == plan).count() == hold.steps_behind() {
                return self.laybys[hold as usize].pull_in(to, transfer);
            }
        }
        if let Place::Agent(peer) = to {
            if let Some(least_lead) = self.least_lead_to_ride(to, &transfer) {
                return self.piggyback.hold(peer, transfer, least_lead);
            }
            self.laybys[hold as usize].passed_by(&transfer);
        }
        self.send_now(to, transfer);
    }

    /// Gives `None` unless the transfer can wait now for a frame that an earlier step will send the same way.
    fn least_lead_to_ride(&self, to: Place, &Transfer { key, edge, .. }: &Transfer) -> Option<usize> {
        let least_lead = *self.parts.get(&self.staging.get(&key)?.plan)?.riders.get(&(to, edge))?;
        (self.executor.running_before(key) >= least_lead).then_some(least_lead)
    }

    fn send_now(&mut self, to: Place, transfer: Transfer) {
        match to {
            Place::Agent(peer) => {
                self.outputs.push(AgentOutput::Peer(peer, PeerMessage::Transfer(transfer)));
                self.send_riders(peer);
            }
            Place::Task(task) => self.outputs.push(AgentOutput::Task(task.index, ToTask::Transfer(transfer))),
        }
    }

    fn send_riders(&mut self, peer: MachineId) {
        let riders = self.piggyback.take(peer);
        self.outputs.extend(riders.map(|transfer| AgentOutput::Peer(peer, PeerMessage::Transfer(transfer))));
    }

    fn send_what_is_no_longer_ahead(&mut self) {
        for peer in self.piggyback.overdue_peers(|key| self.executor.running_before(key)) {
            self.send_riders(peer);
        }
    }

    /// Rule: a step commits only when every shard has staged it. The leader hears only from the root, so this
    /// is where that is counted.
    pub(super) fn staged(&mut self, key: StepKey, by: Place) {
        let Some(staging) = self.staging.get_mut(&key) else { return };
        staging.awaited.retain(|&place| place != by);
        if staging.awaited.is_empty() {
            let Staging { parent, fetches, .. } = self.staging.remove(&key).expect("found above");
            self.outputs.push(match parent {
                Some(parent) => AgentOutput::Peer(parent, PeerMessage::Staged(key)),
                None => AgentOutput::Leader(Report::Staged(key, fetches)),
            });
        }
    }
}
