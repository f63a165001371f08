//! A step's way through an agent: down the launch tree, through the agent's own program, and back up as "staged".

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_program::{Action, EdgeId, MachineId, MachinePlan, Place, Program, TaskId};
use stepwise_protocol::control::{Install, InstalledPart, PlanStamp, Report};
use stepwise_protocol::step::{Launch, Transfer};
use stepwise_protocol::{PlanId, StepKey, WorkspaceId};
use stepwise_tensor::{Tensor, TensorError};

use super::fan_ins::{FanIns, Peers};
use super::{Agent, AgentOutput, Crowd};
use crate::executor::{BatchRequest, Event, Shards, starts_by_itself};
use crate::{PeerMessage, ToTask};

/// An agent listens to all of its peers until so many launches in a row have been of one plan.
const LEAST_LAUNCHES_IN_A_ROW: u32 = 32;
/// So it does while fewer steps than this are running, since a launch or a commit that is late could then hold up the chain.
const LEAST_STEPS_AHEAD: usize = 5;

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
    /// [`MachinePlan::trailing`].
    trailing: FxHashSet<(Place, EdgeId)>,
    fan_ins: FanIns,
    exchanges_rows: bool,
    holds_shards: bool,
}

/// A step that this machine has not yet reported.
pub(super) struct Staging {
    plan: PlanId,
    parent: Option<MachineId>,
    /// The agent itself, its tasks and its children, until each has staged.
    awaited: Vec<Place>,
    fetches: Vec<Tensor>,
    /// Whether the agent's own program has yet to end.
    is_running: bool,
    /// The last earlier step of its epoch that writes any of its variables.
    follows: Option<StepKey>,
}

impl Agent {
    pub(super) fn install(&mut self, Install { workspace, id, variables, plan, stamp, .. }: Install) {
        let mut plan = match plan {
            InstalledPart::Whole(plan) => Arc::unwrap_or_clone(plan),
            InstalledPart::Kept(stamp) => self.kept_plans.get(workspace, stamp),
            InstalledPart::Patched(base, takeovers) => {
                assert!(self.parts[&base].stamp.is_some(), "the base has its programs");
                let mut plan = self.parts[&base].plan.clone();
                takeovers.into_iter().for_each(|takeover| takeover.readdress(&mut plan));
                plan
            }
        };
        // Only a plan with a stamp is ever patched or kept, so the agent needs no copy of any other's programs.
        let hand_over =
            |program: &mut Program| if stamp.is_some() { program.clone() } else { std::mem::take(program) };
        let holds_shards =
            plan.tasks.values().flat_map(|it| &it.instructions).any(|it| it.action.shard().is_some());
        let mut tasks = Vec::new();
        for (&task, program) in &mut plan.tasks {
            tasks.push((task, starts_by_itself(program)));
            self.outputs
                .push(AgentOutput::Task(task, ToTask::Install(id, hand_over(program), variables.clone())));
        }
        let fan_ins = FanIns::of(&plan.agent);
        let exchanges_rows = plan.agent.instructions.iter().any(|it| matches!(it.action, Action::Route(_)));
        self.executor.install(id, hand_over(&mut plan.agent), variables);
        let riders = plan.riders.iter().map(|&(to, edge, lead)| ((to, edge), lead as usize)).collect();
        let trailing = plan.trailing.iter().copied().collect();
        self.take_part(id);
        plan.peers.iter().for_each(|&peer| *self.plans_by_peer.entry(peer).or_default() += 1);
        self.parts.insert(
            id,
            Part {
                plan,
                stamp: stamp.map(|stamp| (workspace, stamp)),
                tasks,
                riders,
                trailing,
                fan_ins,
                exchanges_rows,
                holds_shards,
            },
        );
        self.outputs.push(AgentOutput::Leader(Report::Installed(id)));
    }

    pub(super) fn uninstall(&mut self, plan: PlanId) {
        self.executor.uninstall(plan);
        let tasks = self.take_part(plan).into_iter().flat_map(|part| part.tasks);
        self.outputs.extend(tasks.map(|(task, _)| AgentOutput::TaskLater(task, ToTask::Uninstall(plan))));
    }

    fn take_part(&mut self, plan: PlanId) -> Option<Part> {
        let part = self.parts.remove(&plan)?;
        for &peer in &part.plan.peers {
            if let Some(plans @ 2..) = self.plans_by_peer.remove(&peer) {
                self.plans_by_peer.insert(peer, plans - 1);
            }
        }
        Some(part)
    }

    pub(super) fn launch(&mut self, launch: Launch, feeds: Vec<Tensor>) {
        if self.staging.contains_key(&launch.key) || !self.executor.launch(&launch, feeds) {
            return;
        }
        let before = if self.streak.0 == launch.plan { self.streak.1 } else { 0 };
        self.streak = (launch.plan, before.saturating_add(1));
        let (machine, part) = (self.id(), &self.parts[&launch.plan]);
        let mut awaited = vec![Place::Agent(machine)];
        for &child in &part.plan.children {
            awaited.push(Place::Agent(child));
            self.outputs.push(AgentOutput::Peer(child, PeerMessage::Launch(launch.clone().into())));
        }
        for &(index, wake) in &part.tasks {
            awaited.push(Place::Task(TaskId { machine, index }));
            let output = if wake { AgentOutput::Task } else { AgentOutput::TaskLater };
            self.outputs.push(output(index, ToTask::Launch(launch.clone())));
        }
        let writers = launch.versions.iter().filter(|version| version.epoch == launch.key.epoch);
        let follows = writers.map(|version| StepKey { ticket: version.ticket, ..launch.key }).max();
        self.staging.insert(
            launch.key,
            Staging {
                plan: launch.plan,
                parent: part.plan.parent,
                awaited,
                fetches: Vec::new(),
                is_running: true,
                follows,
            },
        );
    }

    /// Takes a transfer from a peer, or else from this machine.
    pub(super) fn deliver(&mut self, peer: Option<MachineId>, transfer: Transfer) {
        let edge = transfer.edge;
        if let Some(part) = self.executor.deliver(transfer).and_then(|plan| self.parts.get_mut(&plan)) {
            part.fan_ins.note_arrival(edge, peer);
        }
    }

    /// The only peers that are worth waking for. Its two oldest steps can do nothing until one of them, or a task, has spoken.
    ///
    /// It is `None` unless the plan's machines share too few cores. With cores to spare, frames are best read as they come. So they
    /// are where no rows are exchanged, since such steps may be so short that launches and commits set their pace.
    pub fn awaited_peers(&self) -> Option<Peers> {
        let (plan, launches) = self.streak;
        let is_steady =
            launches >= LEAST_LAUNCHES_IN_A_ROW && self.executor.running_steps() >= LEAST_STEPS_AHEAD;
        let part = self.parts.get(&plan).filter(|part| is_steady && part.exchanges_rows)?;
        self.echoes.share_fewer_cores_than(part.plan.peers.len() * part.tasks.len()).then_some(())?;
        let mut awaited = Peers::new();
        for (other, lacks) in self.executor.lacking().take(2) {
            (other == plan).then(|| part.fan_ins.add_awaited(lacks, &mut awaited))??;
        }
        Some(awaited)
    }

    /// `None` unless it has lately run only one large plan, and with peers on its own host alone.
    pub fn crowd(&self) -> Option<Crowd> {
        let (plan, launches) = self.streak;
        (launches >= LEAST_LAUNCHES_IN_A_ROW && self.echoes.share_a_host()).then_some(())?;
        let &Part { stamp, holds_shards, .. } = self.parts.get(&plan)?;
        Some(Crowd { own: self.id(), machines: stamp?.1.machines, holds_shards, launches })
    }

    /// Whether [`Self::advance`] has anything to do.
    pub fn is_ready(&self) -> bool {
        self.executor.is_ready() || !self.trailing.is_empty()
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
                Event::RunStage(request) => {
                    let refusal = TensorError::Invalid("only a task can run a user's code".into());
                    events.extend(self.executor.batch_read(request.id, Err(refusal.into())));
                }
                // A machine that has taken over another's part runs both ends of the transfers between the two.
                Event::Send(to, transfer) if to == Place::Agent(self.id()) => self.deliver(None, transfer),
                Event::Send(to, transfer) => self.send(to, transfer),
                Event::Failed(key, failure) => {
                    self.outputs.push(AgentOutput::Leader(Report::Failed(key, failure)))
                }
                Event::Done(key, fetches) => {
                    self.staging
                        .entry(key)
                        .and_modify(|staging| (staging.fetches, staging.is_running) = (fetches, false));
                    self.staged(key, Place::Agent(self.id()));
                    self.send_what_is_no_longer_ahead();
                }
            }
        }
        if self.deferred.is_clear_ahead() {
            self.send_deferred();
        }
        if !self.trailing.is_empty() {
            self.trailing.release(self.executor.is_ready(), self.executor.now(), &mut self.outputs);
        }
    }

    /// Whether frames for standbys are waiting for a later step's, which may never come.
    pub fn has_deferred_sends(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Sends them now. This is due once they have waited for [`LONGEST_DEFERRAL`](super::LONGEST_DEFERRAL).
    pub fn send_deferred(&mut self) {
        self.deferred
            .take()
            .into_iter()
            .for_each(|(peer, transfer)| self.send_now(Place::Agent(peer), transfer));
    }

    /// Whether a transfer is for a standby, and the next step is here already. If not, the client may be waiting for the commit.
    fn can_defer(&self, to: Place, &Transfer { key, edge, .. }: &Transfer) -> bool {
        let Some(&Staging { plan, .. }) = self.staging.get(&key) else { return false };
        self.parts.get(&plan).is_some_and(|part| part.plan.mirrored.contains(&(to, edge)))
            && self.staging.range(key..).nth(1).is_some_and(|(_, next)| next.plan == plan)
    }

    fn send(&mut self, to: Place, transfer: Transfer) {
        match to {
            Place::Agent(peer) if self.can_defer(to, &transfer) => self.deferred.defer(peer, transfer),
            _ if let Some(least_lead) = self.least_lead_to_ride(to, &transfer) => {
                self.piggyback.hold(to, transfer, least_lead)
            }
            Place::Task(_) => self.send_now(to, transfer),
            Place::Agent(_) if self.trails(to, &transfer) => {
                let frame = [transfer].into_iter().chain(self.piggyback.take(to));
                self.trailing.hold(frame.map(|transfer| addressed(to, transfer)), self.executor.now());
            }
            Place::Agent(_) => {
                self.deferred.passed_by(&transfer);
                self.send_now(to, transfer);
            }
        }
    }

    fn trails(&self, to: Place, &Transfer { key, edge, .. }: &Transfer) -> bool {
        let part = self.staging.get(&key).and_then(|staging| self.parts.get(&staging.plan));
        part.is_some_and(|part| part.trailing.contains(&(to, edge)))
    }

    /// Gives `None` unless the transfer can wait now for one that an earlier step will send the same way.
    fn least_lead_to_ride(&self, to: Place, &Transfer { key, edge, .. }: &Transfer) -> Option<usize> {
        let least_lead = *self.parts.get(&self.staging.get(&key)?.plan)?.riders.get(&(to, edge))?;
        self.has_lead(key, least_lead).then_some(least_lead)
    }

    /// Whether a step waits for at least so many others, one after another, that are still running in the agent.
    fn has_lead(&self, key: StepKey, lead: usize) -> bool {
        let before = |step: &&Staging| self.staging.get(&step.follows?).filter(|it| it.is_running);
        std::iter::successors(self.staging.get(&key), before).nth(lead).is_some()
    }

    /// Riders go last, so that the receiver comes to the urgent transfer first.
    fn send_now(&mut self, to: Place, transfer: Transfer) {
        self.outputs.push(addressed(to, transfer));
        self.send_riders(to);
    }

    fn send_riders(&mut self, to: Place) {
        self.outputs.extend(self.piggyback.take(to).map(|transfer| addressed(to, transfer)));
    }

    fn send_what_is_no_longer_ahead(&mut self) {
        for to in self.piggyback.overdue_places(|key, lead| self.has_lead(key, lead)) {
            self.send_riders(to);
        }
    }

    /// Rule: a step commits only when every shard has staged it. The leader hears only from the root, so this
    /// is where that is counted.
    pub(super) fn staged(&mut self, key: StepKey, by: Place) {
        let Some(staging) = self.staging.get_mut(&key) else { return };
        staging.awaited.retain(|&place| place != by);
        if staging.awaited.is_empty() {
            let Staging { parent, fetches, .. } = self.staging.remove(&key).expect("found above");
            match parent.map(|parent| AgentOutput::Peer(parent, PeerMessage::Staged(key))) {
                // The parent holds shards, so it can share the frame of their sums.
                Some(word) if !self.trailing.is_empty() => self.trailing.hold([word], self.executor.now()),
                Some(word) => self.outputs.push(word),
                None => {
                    let inline_bytes = self.executor.thresholds().inline_bytes;
                    self.outputs.push(AgentOutput::Leader(self.depot.staged(key, fetches, inline_bytes)));
                }
            }
        }
    }
}

fn addressed(to: Place, transfer: Transfer) -> AgentOutput {
    match to {
        Place::Task(task) => AgentOutput::Task(task.index, ToTask::Transfer(transfer)),
        Place::Agent(peer) => AgentOutput::Peer(peer, PeerMessage::Transfer(transfer)),
    }
}
