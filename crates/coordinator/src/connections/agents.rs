//! Takes in what agents report, and notices when they fall silent.

use std::time::Duration;

use stepwise_graph::TaskKind;
use stepwise_ledger::change::Change;
use stepwise_ledger::workspace::Witness;
use stepwise_ledger::{MachineEntry, Presence};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::control::{
    Command, Health, Join, Liveness, NewEpoch, RelayedHeartbeat, Report, TaskHealth, Welcome,
};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Epoch, WorkspaceId};

use crate::Coordinator;
use crate::cluster::faults::Fault;
use crate::cluster::members::Machine;
use crate::cluster::waves;
use crate::context::Context;
use crate::context::namesakes::host_of;
use crate::io::{ConnectionId, Effect};

/// Agents report a cut only while a plan crosses it, so it is forgotten, and may be tried again, after this.
const CUT_MEMORY: Duration = Duration::from_secs(6);
/// What an agent is given to find a new leader, beyond the time that it takes to miss the old one.
const REJOIN: Duration = Duration::from_secs(1);
/// A machine that is filling its memory with shards can stall for seconds, and to give it up would only start its loads again.
const SILENCE_WHILE_LOADING: Duration = Duration::from_secs(8);
/// A machine that goes on taking its commands is kept through this much silence, since they would only be sent again. Its steps do not wait so long.
const SILENCE_WHILE_TAKING: Duration = Duration::from_secs(30);

impl Coordinator {
    pub(crate) fn report(&mut self, connection: ConnectionId, report: Report) {
        let Some(&machine) = self.cx.members.by_connection.get(&connection) else {
            return match report {
                Report::Join(join) => self.join(connection, *join),
                _ => self.cx.out.at_once(Effect::Close(connection)),
            };
        };
        self.cx.members.machines[machine.index()].heard = Some(self.cx.now);
        match report {
            Report::Join(_) => self.lose(machine),
            Report::Progress(progress, change_counts) => {
                let incarnation = self.cx.members.machines[machine.index()].incarnation;
                self.cx.members.with_progress_reported.insert(Witness { machine, incarnation });
                self.durability.compare_progress(&mut self.cx, machine, &progress, &change_counts);
            }
            Report::Witnessed(id, change_count) => {
                self.visit(id, |workspace, cx| workspace.durability.note_witnessed(cx, machine, change_count))
            }
            // A leader that really was deposed can commit nothing, so for it this comes to nothing.
            Report::Superseded => self.durability.note_later_term(&mut self.cx),
            Report::Leaving => self.note_notice(machine),
            Report::Backlog(task, backlog) => {
                if let Some(notice) = &mut self.cx.members.machines[machine.index()].notice
                    && let Some(bytes) = notice.note_backlog(task, backlog, self.cx.now)
                {
                    self.cx.send_padding(machine, bytes);
                }
            }
            Report::UnfinishedCopies(copies) => self.note_unfinished_copies(machine, copies),
            Report::AwaitsReadiness => self.cx.members.machines[machine.index()].awaits_readiness = true,
            Report::Heartbeat(health) => self.heartbeat(machine, health),
            Report::Relayed(heartbeats) => self.relayed(machine, heartbeats),
            Report::KeptPlans(kept) => self.cx.members.kept_plans.note(machine, kept),
            Report::SentAt(stamp) => self.cx.delays.time_report(machine, stamp, self.last_input, self.cx.now),
            Report::Alive => {
                if self.cx.note_ping_answered(machine) {
                    self.note_growth(machine);
                }
            }
            Report::Padding(bytes) => {
                if let Some(notice) = &mut self.cx.members.machines[machine.index()].notice {
                    notice.note_padding(bytes.len(), self.cx.now);
                }
            }
            Report::Busy => self.cx.pong(machine),
            Report::HeardNothing(length) => self.cx.note_unheard(machine, length),
            Report::LinkBroke(peer) => {
                self.cx.blame_link(machine, peer);
                self.tell_all(Fault::LinkBroke(machine, peer));
            }
            Report::Entered(id, epoch) => {
                self.visit(id, |workspace, cx| workspace.note_entered(cx, machine, epoch))
            }
            Report::Aborted(id, epoch) => {
                self.visit(id, |workspace, cx| workspace.note_aborted(cx, machine, epoch))
            }
            Report::Holding { task, incarnation, workspace, epoch, missing } => {
                // The heartbeat that tells of any other life of the task ends this epoch.
                let tasks = &self.cx.members.machines[machine.index()].health.tasks;
                if tasks.get(usize::from(task)).is_some_and(|task| task.incarnation == incarnation) {
                    let task = TaskId { machine, index: task };
                    self.visit(workspace, |workspace, cx| {
                        workspace.note_missing_shards(cx, task, epoch, &missing)
                    });
                }
            }
            Report::Occupancy(index, id, shards) => {
                self.cx.note_occupancy(id, TaskId { machine, index }, &shards)
            }
            Report::Installed(plan) => {
                if let Some(&id) = self.cx.installs.get(&plan) {
                    self.visit(id, |workspace, _| workspace.note_installed(machine, plan));
                }
            }
            Report::Staged(key, fetches) => {
                self.visit(key.workspace, |workspace, _| workspace.note_staged(key, fetches));
            }
            Report::Parcel(purpose, id, items) => self.parcel_made((machine, connection), purpose, id, items),
            Report::Filled(id) => self.dirty.extend(self.cx.parcels.note_filled(id)),
            Report::Forwarded(answer) => self.cx.forward_answer(answer),
            Report::Failed(key, failure) => {
                self.visit(key.workspace, |workspace, _| {
                    workspace.note_failure(key, machine, machine, failure)
                });
            }
            Report::BackupFailed(key, part, failure) => {
                self.visit(key.workspace, |workspace, _| workspace.note_failure(key, part, machine, failure));
            }
            Report::LacksRegisters(key, post) => {
                self.visit(key.workspace, |workspace, _| {
                    workspace.note_lack_of_registers(key, post, machine)
                });
            }
            Report::Disagreed(it) => {
                self.visit(it.key.workspace, |workspace, cx| workspace.note_disagreement(cx, it))
            }
            Report::Tallies(id, tallies) => self.visit(id, |workspace, _| workspace.note_tallies(&tallies)),
            Report::Timeline(id, trace, timeline) => {
                self.visit(id, |workspace, cx| workspace.note_timeline(cx, trace, machine, timeline));
            }
            Report::Loading(chore, thousandths) => {
                if let Some(&id) = self.cx.chores.get(&chore) {
                    self.visit(id, |workspace, cx| workspace.note_load_progress(cx, chore, thousandths));
                }
            }
            Report::Saving(chore, progress) => {
                if let Some(&id) = self.cx.chores.get(&chore) {
                    self.visit(id, |workspace, cx| workspace.note_save_progress(cx, chore, progress));
                }
            }
            Report::Chore(chore, outcome) => {
                if let Some(id) = self.cx.chores.remove(&chore) {
                    self.visit(id, |workspace, cx| workspace.chore_ended(cx, chore, outcome));
                }
            }
        }
    }

    pub(crate) fn report_arriving(&mut self, connection: ConnectionId) {
        if let Some(&machine) = self.cx.members.by_connection.get(&connection) {
            self.cx.members.machines[machine.index()].heard = Some(self.cx.now);
            self.cx.health.note_bulk(machine);
            self.cx.pong(machine);
        }
    }

    pub(crate) fn commands_taken(&mut self, connection: ConnectionId) {
        if let Some(&machine) = self.cx.members.by_connection.get(&connection) {
            self.cx.members.machines[machine.index()].took_at = Some(self.cx.now);
            self.cx.health.note_bulk(machine);
        }
    }

    /// Gives up on a machine's connection. The agent drops its plans, chores and steps when it notices.
    pub(crate) fn lose(&mut self, id: MachineId) {
        let members = &mut self.cx.members;
        let Some(connection) = members.machines[id.index()].connection.take() else { return };
        members.by_connection.remove(&connection);
        self.cx.delays.forget_clock(id);
        members.cuts.retain(|&(one, other), _| one != id && other != id);
        self.cx.out.at_once(Effect::Close(connection));
        tracing::warn!(machine = self.cx.ledger.machines[id.index()].name, "lost a machine");
        self.set_presence(id, Presence::Away);
        self.cx.note_lost(id);
        self.cx.leave_relays(id);
        self.cx.members.kept_plans.forget(id);
        self.cx.join_wave();
        self.tell_all(Fault::MachineLost(id));
    }

    pub(crate) fn watch_agents(&mut self) {
        let (now, silence) = (self.cx.now, self.cx.silence());
        let is_silent = |&id: &MachineId| {
            let machine = &self.cx.members.machines[id.index()];
            let has_been_for = |time| machine.heard < now.checked_sub(time);
            has_been_for(silence)
                && (has_been_for(SILENCE_WHILE_TAKING) || machine.took_at < now.checked_sub(silence))
                && (has_been_for(SILENCE_WHILE_LOADING)
                    || !self.workspaces.values().any(|it| it.shards().is_loading_on(id)))
        };
        let silent: Vec<_> = self.cx.members.by_connection.values().copied().filter(is_silent).collect();
        for id in silent {
            self.cx.members.machines[id.index()].has_fallen_silent = true;
            self.lose(id);
        }
        self.cx.watch_wave();
        self.release_leavers();
        self.announce_readiness();
        self.cx.expire_kept_plans();
        self.cx.members.cuts.retain(|_, reported| now - *reported < CUT_MEMORY);
        if !self.cx.members.assembled && self.has_waited_for_assembly() {
            Vec::from_iter(self.awaited()).into_iter().for_each(|id| self.set_presence(id, Presence::Away));
        }
        self.check_assembly();
    }

    pub(crate) fn check_assembly(&mut self) {
        if !self.cx.members.assembled && self.awaited().next().is_none() {
            self.cx.members.assembled = true;
            self.dirty.extend(self.workspaces.keys());
        }
    }

    /// Agents look for a new leader all at once, so once most have come and no more are coming, the rest have probably failed.
    /// After a restart of the masters it is worth waiting longer, for a witness.
    fn has_waited_for_assembly(&self) -> bool {
        let (cx, rejoin) = (&self.cx, REJOIN * self.cx.slack().factor());
        let have_most_come = cx.members.by_connection.len() > self.awaited().count()
            && cx.now - cx.members.found_at >= rejoin
            && cx.ledger.workspaces.values().all(|state| !state.is_doubted);
        have_most_come || cx.now >= cx.silence() + rejoin
    }

    fn awaited(&self) -> impl Iterator<Item = MachineId> {
        let present = self.cx.machines().filter(|(_, entry)| entry.presence == Presence::Present);
        present.map(|(id, _)| id).filter(|&id| self.cx.members.connection(id).is_none())
    }

    fn join(&mut self, connection: ConnectionId, join: Join) {
        if let Some(flaw) = flaw_in(&join) {
            self.cx.out.at_once(Effect::Command(connection, Command::Refuse(flaw.into())));
            return self.cx.out.at_once(Effect::Close(connection));
        }
        let known = self.cx.members.by_name.get(&join.name).copied();
        if let Some(id) = known {
            if self.cx.keeps_out(id, &join, connection) {
                return self.cx.out.at_once(Effect::Close(connection));
            }
            if self.cx.members.machines[id.index()].heard.is_none() {
                self.cx.members.found_at = self.cx.now;
            }
            self.lose(id);
        }
        let slack = self.cx.slack();
        let id = self.enrol(known, &join);
        tracing::info!(machine = join.name, "a machine joined");
        let cx = &mut self.cx;
        cx.members.by_connection.insert(connection, id);
        cx.members.machines[id.index()] = Machine {
            connection: Some(connection),
            joined_on: Some(connection),
            incarnation: join.incarnation,
            is_new: cx.members.met.insert((join.name.clone(), join.incarnation)),
            address: join.address,
            upload_address: join.upload_address,
            can_abort: join.can_abort,
            python: join.python,
            host: join.host,
            welcomed: cx.out.position(),
            heard: Some(cx.now),
            heartbeat_at: cx.now,
            health: join.health.clone(),
            ..Machine::default()
        };
        let (store, masters) = (cx.leadership.store.clone(), cx.leadership.masters.clone());
        let (cluster, term, leader) = (cx.ledger.cluster, cx.leadership.term, cx.leadership.address.clone());
        let welcome = Welcome {
            cluster,
            term,
            machine: id,
            store,
            identity: cx.ledger.store_identity(),
            leader,
            masters,
            consigns: true,
        };
        cx.command(id, Command::Welcome(welcome));
        let told =
            if cx.slack() == slack { vec![id] } else { cx.members.by_connection.values().copied().collect() };
        told.into_iter().for_each(|machine| cx.command(machine, Command::Relax(cx.slack())));
        cx.join_relays(id);
        self.note_growth(id);
        self.review_tasks(id, join.health);
        self.cx.end_absences();
        self.reenter(id, &join.workspaces);
        self.durability.note_agent(&mut self.cx, connection, join.memo.map(|memo| *memo));
        self.check_assembly();
    }

    /// A machine keeps its id, and so its shards, for as long as it offers the same tasks.
    fn enrol(&mut self, known: Option<MachineId>, join: &Join) -> MachineId {
        let (spare, presence) = (join.spare, Presence::Present);
        let before = known.map(|id| self.cx.ledger.machines[id.index()].agents.clone()).unwrap_or_default();
        let mut agents = before.held_by(join.incarnation);
        agents.host = (self.cx.ledger.log_version() >= 12).then(|| host_of(&join.address).into());
        if let Some(id) = known {
            let entry = &self.cx.ledger.machines[id.index()];
            if entry.tasks == join.tasks {
                let has_moved = entry.zone != join.zone;
                if (entry.spare, entry.presence) != (spare, presence) {
                    self.cx.record(Change::Machine { id, spare, presence });
                }
                if has_moved {
                    self.cx.record(Change::Zone(id, join.zone.clone()));
                }
                if agents != before {
                    self.cx.record(Change::Agents(id, agents));
                }
                return id;
            }
            self.set_presence(id, Presence::Retired);
        }
        let entry = MachineEntry {
            name: join.name.clone(),
            tasks: join.tasks.clone(),
            spare,
            zone: join.zone.clone(),
            draining: known.is_some_and(|id| self.cx.ledger.machines[id.index()].draining),
            presence,
            agents,
        };
        self.cx.record(Change::AddMachine(entry));
        let id = MachineId(self.cx.members.machines.len() as u32);
        self.cx.members.machines.push(Machine::default());
        self.cx.members.by_name.insert(join.name.clone(), id);
        id
    }

    /// Has a machine that just joined check its shards, and clear those that are no longer its own.
    fn reenter(&mut self, machine: MachineId, entered: &[WorkspaceId]) {
        for (id, workspace) in &mut self.workspaces {
            let is_lagging = self.cx.state(*id).lagging.iter().any(|(_, copy)| copy.task.machine == machine);
            if entered.contains(id) || is_lagging || self.cx.live_copies(*id).machines.contains(&machine) {
                workspace.enter(&mut self.cx, machine);
            }
        }
        for &workspace in entered {
            if workspace < self.cx.ledger.next_workspace && !self.workspaces.contains_key(&workspace) {
                let last = NewEpoch { workspace, epoch: Epoch(u64::MAX), shards: Vec::new() };
                self.cx.command(machine, Command::Enter(last));
            }
        }
    }

    fn heartbeat(&mut self, id: MachineId, health: Health) {
        let cx = &mut self.cx;
        let machine = &cx.members.machines[id.index()];
        if health.tasks.len() != machine.health.tasks.len() {
            return self.lose(id);
        }
        cx.pong(id);
        cx.take_figures(id, &health, cx.now);
        cx.members.machines[id.index()].has_reported = true;
        for &peer in &health.unreachable {
            // One that the leader has missed too has more likely died or stalled. If not, a later heartbeat says the same again.
            let is_up = peer != id && self.cx.is_running_steadily(peer);
            if is_up && self.cx.members.cuts.insert((id.min(peer), id.max(peer)), self.cx.now).is_none() {
                tracing::warn!(%id, %peer, "two machines cannot reach each other");
                self.cx.blame_link(id, peer);
                self.cx.health.note_cut(self.cx.now);
                self.tell_all(Fault::Cut(id, peer));
            }
        }
        self.cx.note_stalled_links(id, &health.stalled);
        self.cx.note_silent_links(id, &health.silences);
        self.review_tasks(id, health);
    }

    /// Takes the heartbeats of a relay's members, and answers them.
    ///
    /// A member whose own connection may be broken is neither believed nor answered. It then turns to that connection, and is
    /// judged like any other machine.
    fn relayed(&mut self, relay: MachineId, heartbeats: Vec<RelayedHeartbeat>) {
        let cx = &mut self.cx;
        let is_sound = |member: &MachineId| {
            cx.members.machines[member.index()].has_reported && !cx.health.owes_answer(*member, cx.now)
        };
        let members: Vec<_> = cx.members.relays.members_of(relay).filter(is_sound).collect();
        for RelayedHeartbeat { machine: id, health, age } in heartbeats {
            let sent_at = cx.now.saturating_sub(age);
            let Some(machine) = members.binary_search(&id).ok().map(|_| &cx.members.machines[id.index()])
            else {
                continue;
            };
            let state = |task: &TaskHealth| (task.incarnation, task.liveness);
            if !health.tasks.iter().map(state).eq(machine.health.tasks.iter().map(state)) {
                // A change is reported on the member's own connection, so one of the two heartbeats has been held up.
                cx.members.relays.watch(id);
            } else if sent_at > machine.heartbeat_at {
                Probe::HeartbeatRelayed.hit();
                cx.take_figures(id, &health, sent_at);
                cx.members.machines[id.index()].health = health;
            }
        }
        if cx.can_answer(relay) {
            cx.command_at_once(relay, Command::PongMembers(members));
        }
    }

    fn review_tasks(&mut self, id: MachineId, health: Health) {
        for (index, now) in (0..).zip(&health.tasks) {
            let task = TaskId { machine: id, index };
            let machine = &mut self.cx.members.machines[id.index()];
            let before = machine.health.tasks[usize::from(index)].incarnation;
            let restarted = before != now.incarnation;
            let is_frozen = now.liveness == Liveness::Frozen;
            let thawed = (restarted || !is_frozen) && machine.frozen.remove(&index).is_some();
            let froze = is_frozen && !machine.frozen.contains_key(&index);
            if froze {
                machine.frozen.insert(index, self.cx.now);
            }
            if restarted {
                let crashed = machine.condemned.remove(&index) != Some(before);
                tracing::warn!(task = self.cx.task_name(task), crashed, "a task restarted");
                self.tell_all(if crashed { Fault::TaskCrashed(task) } else { Fault::TaskStopped(task) });
            }
            if froze {
                tracing::warn!(task = self.cx.task_name(task), "a task froze");
                self.tell_all(Fault::TaskStopped(task));
            }
            if self.cx.note_liveness(task, now.liveness, restarted) || thawed {
                self.note_growth(id);
                self.cx.end_absences();
            }
        }
        self.cx.members.machines[id.index()].health = health;
        self.restart_frozen_tasks(id);
    }

    /// A frozen task that holds no shard is not worth waiting for.
    fn restart_frozen_tasks(&mut self, id: MachineId) {
        let machine = &mut self.cx.members.machines[id.index()];
        let mut frozen: Vec<_> = machine.frozen.keys().copied().collect();
        frozen.retain(|index| !machine.condemned.contains_key(index));
        if !frozen.is_empty() {
            let used = self.cx.shard_bytes();
            for index in
                frozen.into_iter().filter(|&index| !used.contains_key(&TaskId { machine: id, index }))
            {
                let machine = &mut self.cx.members.machines[id.index()];
                let incarnation = machine.health.tasks[usize::from(index)].incarnation;
                machine.condemned.insert(index, incarnation);
                self.cx.command(id, Command::Restart(index, incarnation));
            }
        }
    }

    /// Each workspace moves its own shards and plans off a machine that is draining.
    pub(crate) fn drain(&mut self, name: &str, draining: bool) -> Result<Reply, Error> {
        let Some(&id) = self.cx.members.by_name.get(name) else {
            return Err(Error::Invalid(format!("there is no machine '{name}'")));
        };
        if self.cx.ledger.machines[id.index()].draining != draining {
            self.cx.record(Change::Drain(id, draining));
            self.note_growth(id);
        }
        Ok(Reply::Done)
    }

    fn set_presence(&mut self, id: MachineId, presence: Presence) {
        let spare = self.cx.ledger.machines[id.index()].spare;
        self.cx.record(Change::Machine { id, spare, presence });
    }

    pub(super) fn note_growth(&mut self, machine: MachineId) {
        let tasks = &self.cx.ledger.machines[machine.index()].tasks;
        let is_host = !self.cx.settings.has_parameter_tasks
            || tasks.iter().any(|task| task.kind == TaskKind::Parameter);
        let (slack, now, members) = (self.cx.slack().factor(), self.cx.now, &mut self.cx.members);
        members.growth += 1;
        let own_arrivals = members.arrivals_by_machine.entry(machine).or_default();
        if own_arrivals.note_arrival(waves::OF_A_MACHINE, slack, now) {
            if members.arrivals.note_arrival(waves::OF_THE_CLUSTER, slack, now) {
                members.grew_at = now;
            }
            if is_host && members.arrivals_of_hosts.note_arrival(waves::OF_THE_CLUSTER, slack, now) {
                members.hosts_grew_at = now;
            }
        }
        self.dirty.extend(self.workspaces.keys());
    }

    fn tell_all(&mut self, fault: Fault) {
        self.cx.delays.note_fault(fault, self.cx.now);
        let is_shared =
            self.workspaces.values().filter(|workspace| workspace.steps().is_hit_by(fault)).count() > 1;
        self.workspaces
            .values_mut()
            .for_each(|workspace| workspace.note_fault(&mut self.cx, fault, is_shared));
        self.dirty.extend(self.workspaces.keys());
    }
}

impl Context {
    fn pong(&mut self, id: MachineId) {
        if self.can_answer(id) {
            self.health.note_pong(id, self.now);
            self.command_at_once(id, Command::Pong);
        }
    }

    /// A leader that has lost its quorum keeps quiet, so that its agents look for another.
    fn can_answer(&self, id: MachineId) -> bool {
        let is_welcomed = self.out.is_durable(self.members.machines[id.index()].welcomed);
        is_welcomed && self.out.doubt(self.now) < self.settings.silence
    }

    /// Takes what any heartbeat shows: that the agent is running, and what it has measured.
    fn take_figures(&mut self, id: MachineId, health: &Health, sent_at: Duration) {
        self.delays.hear(id, &health.delays, sent_at);
        self.gauges.hear(&health.round_trips);
        self.health.note_waits(&health.waits);
        self.gauges.hear_link_rate(id, health.link_rate);
        self.note_heartbeat(id, sent_at);
        let machine = &mut self.members.machines[id.index()];
        machine.heard_at_step = self.gauges.steps;
        if !health.round_trips.is_empty() {
            machine.echoed_at = sent_at;
        }
    }
}

fn flaw_in(join: &Join) -> Option<&'static str> {
    if join.name.is_empty() || join.name.len() > 255 {
        Some("a machine's name must have 1 to 255 bytes")
    } else if join.zone.len() > 255 {
        Some("a zone's name must have at most 255 bytes")
    } else if join.tasks.len() >= usize::from(u16::MAX) || join.tasks.len() != join.health.tasks.len() {
        Some("the machine has too many tasks, or does not say how each is")
    } else if !join.tasks.iter().all(|task| task.speed.is_finite() && task.speed > 0.0) {
        Some("a task's speed must be a positive number")
    } else {
        None
    }
}
