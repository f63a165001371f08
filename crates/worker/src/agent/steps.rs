//! A step's way through an agent: down the launch tree, through the agent's own program, and back up as "staged".

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_program::{Action, Departure, EdgeId, MachineId, MachinePlan, Place, Program, Seat, TaskId};
use stepwise_protocol::control::{Install, InstalledPart, PlanStamp, Report};
use stepwise_protocol::step::{Launch, Transfer};
use stepwise_protocol::{PlanId, StepKey, WorkspaceId};
use stepwise_tensor::{Tensor, TensorError};

use super::backups::{Early, is_present};
use super::fan_ins::{FanIns, Peers, fan_in_of_each};
use super::waits::Receiver;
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
    /// Its own programs, and then those of its guests.
    pub(super) seats: Vec<Seated>,
    /// The least lead of each of [`MachinePlan::riders`]. Here and below, an edge has the seat of its sender.
    riders: FxHashMap<(Place, EdgeId), usize>,
    /// [`MachinePlan::trailing`].
    trailing: FxHashSet<(Place, EdgeId)>,
    /// [`MachinePlan::departures`].
    departures: FxHashMap<(Place, EdgeId), Departure>,
    fan_ins: FanIns,
    exchanges_rows: bool,
    holds_shards: bool,
}

/// A machine's part, as one of its hosts has it.
pub(super) struct Seated {
    pub(super) part: MachineId,
    /// Each task with a program, and whether a launch should wake it.
    pub(super) tasks: Vec<(u16, bool)>,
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
        let fan_ins = FanIns::of(&plan.agent);
        let exchanges_rows = plan.agent.instructions.iter().any(|it| matches!(it.action, Action::Route(_)));
        self.backups.uninstall(id);
        self.backups.install(self.id(), (workspace, id), &plan);
        let guests = plan.repeats.seats().filter(|(backup, _)| backup.host == self.id());
        let seating = [(self.id(), Seat::OWN)].into_iter().chain(guests.map(|(it, seat)| (it.part, seat)));
        let (mut seats, mut riders, mut trailing) = (Vec::new(), FxHashMap::default(), FxHashSet::default());
        let mut departures = FxHashMap::default();
        for (part, seat) in Vec::from_iter(seating) {
            let plan = match seat {
                Seat::OWN => &mut plan,
                _ => {
                    plan.repeats.guests.get_mut(&part).expect("a backup has its guest").moved(part, self.id())
                }
            };
            // A backup is given its transfers all at once as it wakes, so it cannot tell which were late.
            if part.home() == self.id() {
                let fan_ins = fan_in_of_each(&plan.agent, (part, &plan.repeats.senders));
                self.waits.install(id, seat, Receiver::new(fan_ins, &plan.repeats.senders));
            }
            let mut tasks = Vec::new();
            for (&task, program) in &mut plan.tasks {
                tasks.push((task, starts_by_itself(program)));
                let install = match seat {
                    Seat::OWN => ToTask::Install(id, hand_over(program), variables.clone()),
                    _ => ToTask::InstallGuest(id, seat, hand_over(program)),
                };
                self.outputs.push(AgentOutput::Task(task, install));
            }
            match seat {
                Seat::OWN => self.executor.install(id, hand_over(&mut plan.agent), variables.clone()),
                _ => {
                    self.executor.install_guest(id, seat, hand_over(&mut plan.agent).sharing_registers(part))
                }
            }
            trailing.extend(part.is_post().then_some((Place::Agent(part), EdgeId::REGISTERS.at(seat))));
            riders.extend(plan.riders.iter().map(|&(to, edge, lead)| ((to, edge.at(seat)), lead as usize)));
            trailing.extend(plan.trailing.iter().map(|&(to, edge)| (to, edge.at(seat))));
            departures.extend(plan.departures.iter().map(|&(to, edge, due)| ((to, edge), due)));
            seats.push(Seated { part, tasks });
        }
        self.take_part(id);
        plan.peers.iter().for_each(|&peer| *self.plans_by_peer.entry(peer).or_default() += 1);
        self.parts.insert(
            id,
            Part {
                plan,
                stamp: stamp.map(|stamp| (workspace, stamp)),
                seats,
                riders,
                trailing,
                departures,
                fan_ins,
                exchanges_rows,
                holds_shards,
            },
        );
        self.outputs.push(AgentOutput::Leader(Report::Installed(id)));
    }

    pub(super) fn uninstall(&mut self, plan: PlanId) {
        self.executor.uninstall(plan);
        self.backups.uninstall(plan);
        self.waits.uninstall(plan);
        let Some(part) = self.take_part(plan) else { return };
        let tasks = BTreeSet::from_iter(part.seats.iter().flat_map(|it| &it.tasks).map(|&(task, _)| task));
        self.outputs
            .extend(tasks.into_iter().map(|task| AgentOutput::TaskLater(task, ToTask::Uninstall(plan))));
        if !part.plan.repeats.backups.is_empty() {
            self.staging.retain(|_, staging| staging.plan != plan);
            self.running.retain(|&(key, seat), _| self.executor.is_running(key, seat));
            self.send_what_is_no_longer_ahead();
        }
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
        let is_new = !self.staging.contains_key(&launch.key) && self.executor.launch(&launch, feeds);
        self.drop_passed_steps();
        if !is_new {
            return;
        }
        let before = if self.streak.0 == launch.plan { self.streak.1 } else { 0 };
        self.streak = (launch.plan, before.saturating_add(1));
        let (key, machine, part) = (launch.key, self.id(), &self.parts[&launch.plan]);
        let mut awaited = vec![Place::Agent(machine)];
        for &child in &part.plan.children {
            let (is_excused, is_present) =
                (part.plan.repeats.excused.contains(&child), is_present(&launch, child));
            assert!(is_present || is_excused, "only an excused machine is ever absent");
            awaited.extend((!is_excused).then_some(Place::Agent(child)));
            self.outputs.extend(
                is_present.then(|| AgentOutput::Peer(child, PeerMessage::Launch(launch.clone().into()))),
            );
        }
        for &(index, wake) in &part.seats[0].tasks {
            awaited.push(Place::Task(TaskId { machine, index }));
            let output = if wake { AgentOutput::Task } else { AgentOutput::TaskLater };
            self.outputs.push(output(index, ToTask::Launch(launch.clone())));
        }
        let staging = Staging { plan: launch.plan, parent: part.plan.parent, awaited, fetches: Vec::new() };
        self.staging.insert(key, staging);
        self.running.insert((key, Seat::OWN), predecessor(&launch));
        for early in self.backups.launch(&launch, self.executor.now()) {
            match early {
                Early::Transfer(peer, transfer) => self.deliver(Some(peer), transfer),
                Early::Awake(backup) => self.backups.note_awake(backup, vec![key]),
            }
        }
        self.follow_orders();
    }

    /// Drops all that it holds of the steps that have committed without waiting for it.
    pub(super) fn drop_passed_steps(&mut self) {
        if !self.backups.is_empty() {
            self.drop_ended_steps();
            self.send_what_is_no_longer_ahead();
        }
    }

    /// Drops all that it holds of the steps that have committed or been aborted, and of earlier epochs.
    pub(super) fn drop_ended_steps(&mut self) {
        let is_live = |key| self.executor.is_live(key);
        self.staging.retain(|&key, _| is_live(key));
        self.running.retain(|&(key, _), _| is_live(key));
        self.piggyback.keep_only(is_live);
        self.reassembly.keep_only(is_live);
        self.backups.keep_only(is_live, self.executor.now());
    }

    /// Takes a transfer from the host of another part, or else from within its own part.
    pub(super) fn deliver(&mut self, host: Option<MachineId>, transfer: Transfer) {
        if let Some(host) = host.filter(|_| self.backups.has_plans()) {
            if self.executor.awaits_launch(transfer.key, Seat::OWN) {
                return self.backups.keep_early(transfer.key, Early::Transfer(host, transfer));
            }
            self.backups.note_arrival(host, &transfer, self.executor.now());
        }
        let edge = transfer.edge;
        if let Some(host) = host {
            self.waits.note_arrival(transfer.key, edge, host, self.executor.now());
        }
        if let Some(part) = self.executor.deliver(transfer).and_then(|plan| self.parts.get_mut(&plan)) {
            let sender =
                host.map(|host| part.plan.repeats.senders.get(edge.index()).copied().unwrap_or(host));
            part.fan_ins.note_arrival(edge, sender);
        }
    }

    /// The only peers that are worth waking for, and for how long at most. Its two oldest steps can do nothing until one of them, or a
    /// task, has spoken.
    ///
    /// It is `None` unless the plan's machines share too few cores. With cores to spare, frames are best read as they come. So they
    /// are where no rows are exchanged, since such steps may be so short that launches and commits set their pace.
    pub fn awaited_peers(&self) -> Option<(Peers, Duration)> {
        let (plan, launches) = self.streak;
        let is_steady =
            launches >= LEAST_LAUNCHES_IN_A_ROW && self.executor.running_steps() >= LEAST_STEPS_AHEAD;
        let part = self.parts.get(&plan).filter(|part| is_steady && part.exchanges_rows)?;
        self.running.keys().all(|&(_, seat)| seat == Seat::OWN).then_some(())?;
        self.echoes.share_fewer_cores_than(part.plan.peers.len() * part.seats[0].tasks.len()).then_some(())?;
        let mut awaited = Peers::new();
        for (other, lacks) in self.executor.lacking().take(2) {
            (other == plan).then(|| part.fan_ins.add_awaited(lacks, &mut awaited))??;
        }
        let backups = Peers::from_iter(awaited.iter().flat_map(|&part| self.backups.awake_hosts(plan, part)));
        awaited.extend(backups.into_iter().filter(|&host| host != self.id()));
        awaited.retain(|part| !part.is_post());
        let deafness =
            self.backups.longest_deafness(plan).map_or(Duration::MAX, |it| Duration::from_nanos(it as u64));
        Some((awaited, deafness))
    }

    /// `None` unless it has lately run only one large plan, and with peers on its own host alone.
    pub fn crowd(&self) -> Option<Crowd> {
        let (plan, launches) = self.streak;
        (launches >= LEAST_LAUNCHES_IN_A_ROW && self.echoes.share_a_host()).then_some(())?;
        let &Part { stamp, holds_shards, .. } = self.parts.get(&plan)?;
        Some(Crowd { own: self.id(), machines: stamp?.1.machines, holds_shards, launches })
    }

    /// When a transfer to a host is to leave, if its plan says. A step that has just been staged here is taken to be of the latest plan.
    pub fn departure(&self, host: MachineId, &Transfer { key, edge, .. }: &Transfer) -> Option<Departure> {
        let part = self.part_for(key).or_else(|| self.parts.get(&self.streak.0));
        let Part { plan, departures, .. } = part.filter(|it| !it.departures.is_empty())?;
        let guest = plan.repeats.seats().find(|(backup, seat)| (backup.host, *seat) == (host, edge.seat()));
        let to = Place::Agent(guest.map_or(host, |(backup, _)| backup.part));
        departures.get(&(to, edge.position())).copied()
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
                Event::Send(to, transfer)
                    if to == Place::Agent(self.id()) && transfer.edge.seat() == Seat::OWN =>
                {
                    self.deliver(None, transfer)
                }
                Event::Send(to, transfer) => self.send(to, transfer),
                Event::GuestEnded(key, seat, Some(failure)) => self.guest_failed(key, seat, failure),
                Event::GuestEnded(key, seat, None) => {
                    self.waits.note_end((key, seat), self.backups.plan_of(key), self.executor.now());
                    self.running.remove(&(key, seat));
                    self.send_what_is_no_longer_ahead();
                }
                Event::Failed(key, failure) => {
                    self.outputs.push(AgentOutput::Leader(Report::Failed(key, failure)))
                }
                Event::Done(key, fetches) => {
                    let plan = self.staging.get(&key).map(|staging| staging.plan);
                    self.waits.note_end((key, Seat::OWN), plan, self.executor.now());
                    self.running.remove(&(key, Seat::OWN));
                    self.staging.entry(key).and_modify(|staging| staging.fetches = fetches);
                    self.staged(key, Place::Agent(self.id()));
                    self.send_what_is_no_longer_ahead();
                }
            }
        }
        if self.backups.has_plans() {
            self.backups.wake_for_deadlines(self.executor.now());
            self.follow_orders();
        }
        if self.deferred.is_clear_ahead() {
            self.send_deferred();
        }
        if !self.trailing.is_empty() {
            self.trailing.release(self.executor.is_ready(), self.executor.now(), &mut self.outputs);
        }
    }

    /// The installed plan of a step that this machine has not yet reported, or that its guests may be running.
    fn part_for(&self, key: StepKey) -> Option<&Part> {
        let plan = self.staging.get(&key).map(|staging| staging.plan).or_else(|| self.backups.plan_of(key));
        self.parts.get(&plan?)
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
                let earlier = self.outputs.len();
                self.send_now(to, transfer);
                self.trailing.hold(self.outputs.drain(earlier..), self.executor.now());
            }
            Place::Agent(_) => {
                self.deferred.passed_by(&transfer);
                self.send_now(to, transfer);
            }
        }
    }

    fn trails(&self, to: Place, &Transfer { key, edge, .. }: &Transfer) -> bool {
        self.part_for(key).is_some_and(|part| part.trailing.contains(&(to, edge)))
    }

    /// Gives `None` unless the transfer can wait now for one that an earlier step will send the same way.
    fn least_lead_to_ride(&self, to: Place, transfer: &Transfer) -> Option<usize> {
        let least_lead = *self.part_for(transfer.key)?.riders.get(&(to, transfer.edge))?;
        self.has_lead(transfer, least_lead).then_some(least_lead)
    }

    /// Whether a transfer's step waits for at least so many others, one after another, that its part is still running in the agent.
    fn has_lead(&self, Transfer { key, edge, .. }: &Transfer, lead: usize) -> bool {
        let running = |key: StepKey| self.running.get(&(key, edge.seat()));
        std::iter::successors(running(*key), |before| running((**before)?)).nth(lead).is_some()
    }

    /// Riders go last, so that the receiver comes to the urgent transfer first.
    fn send_now(&mut self, to: Place, transfer: Transfer) {
        self.address(to, transfer);
        self.send_riders(to);
    }

    pub(super) fn send_riders(&mut self, to: Place) {
        self.piggyback.take(to).for_each(|transfer| self.address(to, transfer));
    }

    fn address(&mut self, to: Place, transfer: Transfer) {
        match to {
            Place::Task(task) => self.outputs.push(AgentOutput::Task(task.index, ToTask::Transfer(transfer))),
            Place::Agent(part) => match self.backups.send(part, transfer) {
                Some(it) if it.edge.seat() == Seat::OWN => {
                    self.outputs.push(AgentOutput::Peer(part, PeerMessage::Transfer(it)))
                }
                _ => self.follow_orders(),
            },
        }
    }

    fn send_what_is_no_longer_ahead(&mut self) {
        for to in self.piggyback.overdue_places(|transfer, lead| self.has_lead(transfer, lead)) {
            self.send_riders(to);
        }
    }

    /// Rule: a step commits only when every shard has staged it. The leader hears only from the root, so this
    /// is where that is counted.
    pub(super) fn staged(&mut self, key: StepKey, by: Place) {
        let Some(staging) = self.staging.get_mut(&key) else { return };
        staging.awaited.retain(|&place| place != by);
        if staging.awaited.is_empty() {
            let Staging { plan, parent, fetches, .. } = self.staging.remove(&key).expect("found above");
            if self.parts.get(&plan).is_some_and(|part| part.plan.repeats.excused.contains(&self.id())) {
                return;
            }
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

/// The last earlier step of its epoch that writes any of a step's variables.
pub(super) fn predecessor(launch: &Launch) -> Option<StepKey> {
    let writers = launch.versions.iter().filter(|version| version.epoch == launch.key.epoch);
    writers.map(|version| StepKey { ticket: version.ticket, ..launch.key }).max()
}
