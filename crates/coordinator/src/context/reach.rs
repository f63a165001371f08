//! Which machines and tasks can be used just now, and the cluster as the planner is shown it.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_graph::TaskKind;
use stepwise_ledger::{MachineEntry, Presence};
use stepwise_planner::{Cluster, Task};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::Slack;

use super::Context;
use crate::cluster::members::{Outage, WAVE_GAP};
use crate::wait::Wait;

/// Two heartbeats: more than machines that both hear their peers can differ by in saying so.
const ECHO_MARGIN: Duration = Duration::from_secs(1);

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

    /// Whether a machine with compute tasks is silent or slow, so that plans do without it for now.
    pub fn lacks_workers(&self) -> bool {
        self.machines().any(|(machine, entry)| {
            let is_away = |index| match self.outage(TaskId { machine, index }) {
                Some(outage) => !matches!(outage, Outage::Gone),
                None => self.health.straggler(machine).is_some(),
            };
            (0..).zip(&entry.tasks).any(|(index, spec)| spec.kind == TaskKind::Compute && is_away(index))
        })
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
                let mut why = format!("is on {}, which cannot be reached", self.task_name(home));
                if self.members.lacks_room && self.is_given_up(home, false) {
                    why += ", and the tasks that are up have no room for it beside their shards and steps. Add tasks, or drop variables";
                }
                (since, why)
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
            || self.members.notice(machine).is_some()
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
                // New shards would only have to leave a machine that holds steps up.
                let is_held_back = reserve.contains(&machine)
                    || self.is_for_shards(id) && self.health.holds_steps_up(machine);
                tasks.push(Task {
                    id,
                    spec: spec.clone(),
                    used_bytes: used.get(&id).copied().unwrap_or(0),
                    load: 0.0,
                    spare: self.is_draining(machine) || (is_held_back && !used.contains_key(&id)),
                });
            }
        }
        let zones = self.machines().map(|(id, _)| (id, self.zone(id))).filter(|(_, zone)| !zone.is_empty());
        Cluster { tasks, cuts: Vec::new(), zones: zones.map(|(id, zone)| (id, zone.into())).collect() }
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
        let is_up = |id| self.members.is_responsive(id) && !self.is_draining(id) && self.health.keeps_up(id);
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
