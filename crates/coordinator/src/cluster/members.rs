//! Which machines and tasks there are, and how they are.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::workspace::Witness;
use stepwise_ledger::{MachineEntry, Presence};
use stepwise_planner::{Cluster, Task};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::{Health, Host};
use stepwise_protocol::{Incarnation, Slack};

use crate::cluster::absences::Absences;
use crate::cluster::faults::Suspect;
use crate::cluster::kept_plans::KeptPlans;
use crate::cluster::relays::Relays;
use crate::cluster::waves::Wave;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::wait::Wait;

/// The pause that ends a wave of losses, for each step of slack beyond the first.
const WAVE_GAP: Duration = Duration::from_millis(250);

/// How often the leader looks whether the machines that have asked are ready. That goes through every shard.
const READINESS_EVERY: Duration = Duration::from_millis(500);
/// Two heartbeats: more than machines that both hear their peers can differ by in saying so.
const ECHO_MARGIN: Duration = Duration::from_secs(1);
/// How long a backlog of commands may hold up a machine's heartbeats before it is silent. A call allows 10 s for a fault to be noticed.
const LONGEST_HOLD_UP: Duration = Duration::from_secs(8);

/// What the leader has heard in this term. The ledger has each machine's name and tasks.
#[derive(Debug, Default)]
pub(crate) struct Members {
    /// By machine id.
    pub machines: Vec<Machine>,
    pub by_connection: BTreeMap<ConnectionId, MachineId>,
    /// Those that are not retired.
    pub by_name: BTreeMap<String, MachineId>,
    /// Every life of an agent that has joined, by name.
    pub met: BTreeSet<(String, Incarnation)>,
    /// Those lives that knew the cluster before, and have said how far it had come. That stays true if they then end.
    pub with_progress_reported: BTreeSet<Witness>,
    /// Pairs of machines that cannot reach each other, the lower first, and when that was last reported.
    pub cuts: BTreeMap<(MachineId, MachineId), Duration>,
    /// Grows whenever a task becomes usable.
    pub growth: u64,
    /// When one last did, unless that was no sign that more are about to.
    pub grew_at: Duration,
    pub arrivals: Wave,
    /// The same two, for the machines that are meant to hold shards.
    pub hosts_grew_at: Duration,
    pub arrivals_of_hosts: Wave,
    pub arrivals_by_machine: BTreeMap<MachineId, Wave>,
    /// Whether each machine that was present in the last term has joined, or has had time to.
    pub assembled: bool,
    /// Whether this term follows an election, and not a restart of the masters.
    pub follows_election: bool,
    /// Whether the last search for new homes left some shard without one.
    pub lacks_room: bool,
    /// The bytes that tasks keep for the workspaces that are being recovered.
    pub kept_room: BTreeMap<TaskId, u64>,
    /// When a workspace was last found to have come from the store, unless there has been a search for homes since.
    pub room_owed_since: Option<Duration>,
    /// When a machine from an earlier term last found this leader for the first time.
    pub found_at: Duration,
    /// When the first and the last machine were lost, of those that are going together.
    pub wave: Option<(Duration, Duration)>,
    /// When it was last looked whether machines are ready.
    pub readiness_checked_at: Duration,
    /// What [`Context::has_zones`] found, unless the machines may have changed since.
    pub has_zones: OnceCell<bool>,
    pub absences: Absences,
    pub relays: Relays,
    pub kept_plans: KeptPlans,
}

#[derive(Debug, Default)]
pub(crate) struct Machine {
    pub connection: Option<ConnectionId>,
    /// The last connection on which it joined in this term, even if that has ended.
    pub joined_on: Option<ConnectionId>,
    pub incarnation: Incarnation,
    pub address: String,
    pub upload_address: String,
    pub host: Host,
    /// The record that its welcome waits for.
    pub welcomed: u64,
    /// When it was last heard. It has not been in this term if there is none.
    pub heard: Option<Duration>,
    /// When it last took more of a backlog of commands.
    pub took_at: Option<Duration>,
    /// When its agent's loop was last heard. Other reports come from a thread that may run while the loop does not.
    pub heartbeat_at: Duration,
    /// If its heartbeats have had a gap, when its links will have had time to recover from that.
    pub recovered_at: Duration,
    pub health: Health,
    /// Whether steps have gone on without it, because it has not answered a ping.
    pub is_suspected: bool,
    /// Whether its agent has been given notice. Unlike an operator's drain, that ends when the machine joins again.
    pub is_leaving: bool,
    /// Whether its agent has asked to be told when it is ready, and has not been yet.
    pub awaits_readiness: bool,
    /// Whether it has sent a heartbeat on this connection, and so any progress that it had to report.
    pub has_reported: bool,
    /// Whether this is its first connection, so that all it knows is from earlier terms.
    pub is_new: bool,
    /// The cluster's count of steps when it last said how it was.
    pub heard_at_step: u64,
    /// When it last said that some other machine had answered it.
    pub echoed_at: Duration,
    /// The tasks that are silent and not yet frozen.
    pub silent: BTreeMap<u16, SilentTask>,
    /// The tasks that are frozen, and since when.
    pub frozen: BTreeMap<u16, Duration>,
    /// The lives that the leader has ordered ended, which are no step's fault.
    pub condemned: BTreeMap<u16, Incarnation>,
    /// The other agents that have asked for its name during this connection, and when each first did.
    pub turned_away: BTreeMap<Incarnation, Duration>,
}

impl Machine {
    /// When it last seemed to be running.
    ///
    /// Rule: what it takes speaks for it only briefly, since a frozen machine's kernel takes as much. After that it has been silent all along.
    pub fn alive_at(&self, now: Duration) -> Option<Duration> {
        self.heard.max(self.took_at.filter(|_| self.heard >= now.checked_sub(LONGEST_HOLD_UP)))
    }
}

/// A task that its agent has found halted.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SilentTask {
    pub since: Duration,
    /// Whether steps have gone on without it.
    pub is_suspected: bool,
}

/// Why a task cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outage {
    /// It is no longer part of the cluster.
    Gone,
    /// Its machine has not joined in this term.
    Unseen,
    /// It has not answered since this time.
    Since(Duration),
}

impl Machine {
    fn suspected_since(&self, task: u16) -> Option<Duration> {
        self.silent.get(&task).filter(|task| task.is_suspected).map(|task| task.since)
    }
}

impl Members {
    /// Whether it is time to look again whether machines are ready.
    pub fn is_readiness_due(&mut self, now: Duration) -> bool {
        let is_due = now - self.readiness_checked_at >= READINESS_EVERY;
        if is_due {
            self.readiness_checked_at = now;
        }
        is_due
    }

    pub fn connection(&self, machine: MachineId) -> Option<ConnectionId> {
        self.machines.get(machine.index())?.connection
    }

    /// Whether a machine is connected, and not suspected.
    pub fn is_responsive(&self, machine: MachineId) -> bool {
        self.connection(machine).is_some() && !self.machines[machine.index()].is_suspected
    }

    /// The suspects on the machines that are connected, and when each was last heard.
    pub fn suspects(&self) -> impl Iterator<Item = (Suspect, Duration)> {
        self.by_connection.values().flat_map(|&id| {
            let machine = &self.machines[id.index()];
            let tasks = machine.silent.iter().filter(|(_, task)| task.is_suspected);
            let tasks =
                tasks.map(move |(&index, task)| (Suspect::Task(TaskId { machine: id, index }), task.since));
            machine
                .heard
                .filter(|_| machine.is_suspected)
                .map(|heard| (Suspect::Machine(id), heard))
                .into_iter()
                .chain(tasks)
        })
    }

    /// The suspect that a task is, or is part of.
    pub fn suspicion(&self, task: TaskId) -> Option<Suspect> {
        let machine =
            self.machines.get(task.machine.index()).filter(|machine| machine.connection.is_some())?;
        if machine.is_suspected {
            return Some(Suspect::Machine(task.machine));
        }
        machine.suspected_since(task.index).map(|_| Suspect::Task(task))
    }

    /// The life of a machine's agent, if it is responsive.
    pub fn witness(&self, machine: MachineId) -> Option<Witness> {
        self.is_responsive(machine)
            .then(|| Witness { machine, incarnation: self.machines[machine.index()].incarnation })
    }

    pub fn is_present(&self, witness: Witness) -> bool {
        self.witness(witness.machine) == Some(witness)
    }

    pub fn cut_from(&self, machine: MachineId) -> impl Iterator<Item = MachineId> {
        let ends = self.cuts.keys().flat_map(|&(one, other)| [(one, other), (other, one)]);
        ends.filter(move |(near, _)| *near == machine).map(|(_, far)| far)
    }

    pub fn is_cut(&self, one: MachineId, other: MachineId) -> bool {
        self.cuts.contains_key(&(one.min(other), one.max(other)))
    }
}

impl Context {
    pub fn outage(&self, task: TaskId) -> Option<Outage> {
        let entry = self.ledger.machines.get(task.machine.index());
        if entry.is_none_or(|entry| entry.presence == Presence::Retired) {
            return Some(Outage::Gone);
        }
        let machine = &self.members.machines[task.machine.index()];
        match (machine.connection, machine.heard) {
            (Some(_), Some(heard)) if machine.is_suspected => Some(Outage::Since(heard)),
            (Some(_), _) => machine
                .frozen
                .get(&task.index)
                .copied()
                .or(machine.suspected_since(task.index))
                .map(Outage::Since),
            (None, Some(heard)) => Some(Outage::Since(heard)),
            (None, None) => Some(Outage::Unseen),
        }
    }

    /// Whether a task is up, or at worst only suspected.
    pub fn is_usable_or_suspected(&self, task: TaskId) -> bool {
        self.members.connection(task.machine).is_some()
            && !self.members.machines[task.machine.index()].frozen.contains_key(&task.index)
    }

    /// Checks that the home of a variable's shard can be reached.
    pub fn reach(&self, variable: &str, shard: u32, home: TaskId) -> Result<(), Wait> {
        let (since, why) = match self.outage(home) {
            None => return Ok(()),
            Some(Outage::Gone) if self.members.lacks_room => {
                let why = "has no task to live on yet: the tasks that are up, or the quota, have no room for all of the \
                           workspace's shards. Add tasks, or drop variables";
                (Duration::ZERO, why.into())
            }
            Some(Outage::Gone) => (Duration::ZERO, "has no task to live on yet".into()),
            Some(outage) => {
                let since = if let Outage::Since(since) = outage { since } else { Duration::ZERO };
                (since, format!("is on {}, which cannot be reached", self.task_name(home)))
            }
        };
        Err(Wait::Trouble(since, format!("shard {shard} of '{variable}' {why}")))
    }

    /// Whether a machine seems to be cut off from all others. The first cut to be reported does not say which of its
    /// ends that is, but only one of them has gone on hearing from other peers.
    pub fn is_stranded(&self, machine: MachineId) -> bool {
        let members = &self.members;
        let echoed_at = |machine: MachineId| members.machines[machine.index()].echoed_at;
        let margin = ECHO_MARGIN * self.slack().factor();
        members.cut_from(machine).any(|other| echoed_at(other) >= echoed_at(machine) + margin)
    }

    pub fn is_draining(&self, machine: MachineId) -> bool {
        self.ledger.machines.get(machine.index()).is_some_and(|entry| entry.draining)
            || self.members.machines.get(machine.index()).is_some_and(|machine| machine.is_leaving)
    }

    pub fn task_name(&self, task: TaskId) -> &str {
        let machine = self.ledger.machines.get(task.machine.index());
        machine.and_then(|machine| machine.tasks.get(usize::from(task.index))).map_or("", |spec| &spec.name)
    }

    /// It never shrinks, so no agent is slower than the leader expects. Nor does it grow as machines come and go under
    /// ever new names.
    pub fn slack(&self) -> Slack {
        Slack::of(self.ledger.most_present)
    }

    /// How long an agent may be silent.
    pub fn silence(&self) -> Duration {
        self.slack().patience(self.settings.silence)
    }

    /// Whether a machine has missed its heartbeats, and is likely to be given up soon.
    pub fn is_overdue(&self, machine: MachineId) -> bool {
        self.members.machines[machine.index()].alive_at(self.now) < self.now.checked_sub(self.silence() / 2)
    }

    pub fn note_heartbeat(&mut self, machine: MachineId, sent_at: Duration) {
        let (longest_gap, machine) = (self.silence() / 2, &mut self.members.machines[machine.index()]);
        if sent_at - machine.heartbeat_at > longest_gap {
            machine.recovered_at = self.now + longest_gap;
        }
        machine.heartbeat_at = sent_at;
        machine.heard = machine.heard.max(Some(sent_at));
    }

    /// Whether a machine's agent has been running without a long gap. If not, as when the machine is busy making shards, its
    /// peers' not hearing from it says nothing of their links.
    pub fn is_running_steadily(&self, id: MachineId) -> bool {
        self.members.connection(id).is_some() && {
            let machine = &self.members.machines[id.index()];
            self.now - machine.heartbeat_at <= self.silence() / 2 && self.now >= machine.recovered_at
        }
    }

    /// Notes that a machine is lost. In a large cluster it seldom goes alone, and a plan for each would be wasted.
    pub fn join_wave(&mut self) {
        if self.slack() != Slack::NONE {
            self.members.wave.get_or_insert((self.now, self.now)).1 = self.now;
        }
    }

    /// Ends the wave once no more machines seem about to follow, or it has gone on for too long.
    pub fn watch_wave(&mut self) {
        let Some((first, last)) = self.members.wave else { return };
        let is_quiet = self.now - last >= WAVE_GAP * (self.slack().factor() - 1)
            && !self.members.by_connection.values().any(|&machine| self.is_overdue(machine));
        if is_quiet || self.now - first >= self.silence() / 2 {
            self.members.wave = None;
        }
    }

    /// How long it has been since a task last became usable, apart from those that keep coming back.
    pub fn quiet(&self) -> Duration {
        self.now - self.members.grew_at
    }

    /// The same, for the machines that are meant to hold shards.
    pub fn quiet_of_hosts(&self) -> Duration {
        self.now - self.members.hosts_grew_at
    }

    /// The machines that hold a shard, a copy in the making or a part of a plan.
    pub fn machines_in_use(&self) -> BTreeSet<MachineId> {
        // A copy in the making may be a shard's only one by the time that its machine is stopped.
        let receiving = self.incoming.values().map(|&(task, _)| task);
        let planned = self.plans_on.iter().filter(|&(_, &plans)| plans > 0).map(|(&task, _)| task);
        self.shard_bytes().into_keys().chain(receiving).chain(planned).map(|task| task.machine).collect()
    }

    /// The tasks that can be used now.
    pub fn cluster(&self) -> Cluster {
        let mut cluster = self.whole_cluster();
        let used = self.shard_bytes();
        let is_drained = |task: TaskId| self.is_draining(task.machine) && !used.contains_key(&task);
        cluster.tasks.retain(|task| self.outage(task.id).is_none() && !is_drained(task.id));
        cluster.tasks.iter_mut().for_each(|task| task.spare |= self.is_stranded(task.id.machine));
        cluster.cuts = self.members.cuts.keys().copied().collect();
        cluster
    }

    /// The cluster as it would be if every fault healed.
    pub fn whole_cluster(&self) -> Cluster {
        let (mut used, reserve) = (self.shard_bytes(), self.reserve());
        self.incoming.values().for_each(|&(task, bytes)| *used.entry(task).or_default() += bytes);
        self.members.kept_room.iter().for_each(|(&task, bytes)| *used.entry(task).or_default() += bytes);
        let mut tasks = Vec::new();
        for (machine, entry) in self.machines() {
            for (index, spec) in (0..).zip(&entry.tasks) {
                let id = TaskId { machine, index };
                tasks.push(Task {
                    id,
                    spec: spec.clone(),
                    used_bytes: used.get(&id).copied().unwrap_or(0),
                    load: 0.0,
                    spare: self.is_draining(machine)
                        || (reserve.contains(&machine) && !used.contains_key(&id)),
                });
            }
        }
        let labelled = self.machines().filter(|(_, entry)| !entry.zone.is_empty());
        Cluster {
            tasks,
            cuts: Vec::new(),
            zones: labelled.map(|(id, entry)| (id, entry.zone.clone())).collect(),
        }
    }

    /// Adds each task's load, leaving out one plan on those that are `own`.
    pub fn loaded(&self, mut cluster: Cluster, own: impl Fn(TaskId) -> bool) -> Cluster {
        for task in &mut cluster.tasks {
            // Plans take turns, so the others leave a new one an equal share.
            let others =
                f64::from(self.plans_on.get(&task.id).map_or(0, |plans| plans - u32::from(own(task.id))));
            task.load = others / (others + 1.0);
        }
        cluster
    }

    /// The spares still held back. Each ordinary machine that is away, draining or slow calls up the one most like it.
    pub fn reserve(&self) -> Vec<MachineId> {
        let is_up = |id| {
            self.members.is_responsive(id) && !self.is_draining(id) && self.health.straggler(id).is_none()
        };
        let mut spares: Vec<_> = self.machines().filter(|(id, entry)| entry.spare && is_up(*id)).collect();
        for (_, lost) in self.machines().filter(|(id, entry)| !entry.spare && !is_up(*id)) {
            let likeness = |spare: &MachineEntry| {
                lost.tasks.iter().filter(|task| spare.tasks.iter().any(|spec| spec.kind == task.kind)).count()
            };
            let alike = (0..spares.len()).rev().filter(|&at| likeness(spares[at].1) > 0);
            if let Some(best) = alike.max_by_key(|&at| likeness(spares[at].1)) {
                spares.remove(best);
            }
        }
        spares.into_iter().map(|(id, _)| id).collect()
    }

    /// Every machine that is neither retired nor forgotten.
    pub fn machines(&self) -> impl Iterator<Item = (MachineId, &MachineEntry)> {
        self.named_machines().filter(|(_, entry)| entry.presence != Presence::Forgotten)
    }

    /// Every machine that still has its name.
    pub fn named_machines(&self) -> impl Iterator<Item = (MachineId, &MachineEntry)> {
        let machines = (0..).map(MachineId).zip(&self.ledger.machines);
        machines.filter(|(_, entry)| entry.presence != Presence::Retired)
    }
}
