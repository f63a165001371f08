//! Which machines and tasks there are, and how they are.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::workspace::Witness;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::Incarnation;
use stepwise_protocol::control::{Health, Host};

use crate::cluster::faults::Suspect;
use crate::cluster::kept_plans::KeptPlans;
use crate::cluster::notices::Notice;
use crate::cluster::relays::Relays;
use crate::cluster::waves::Wave;
use crate::io::ConnectionId;

/// The pause that ends a wave of losses, for each step of slack beyond the first.
pub const WAVE_GAP: Duration = Duration::from_millis(250);

/// How often the leader looks whether the machines that have asked are ready. That goes through every shard.
const READINESS_EVERY: Duration = Duration::from_millis(500);
/// How long a backlog of commands may hold up a machine's heartbeats before it is silent. A call allows 10 s for a fault to be noticed.
const LONGEST_HOLD_UP: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(crate) struct Absences {
    /// What earlier leaders had counted, for the tasks that have not been usable since.
    pub inherited: BTreeMap<TaskId, Duration>,
    pub recorded_at: Duration,
}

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
    /// What the zones are, unless the machines may have changed since that was found.
    pub zoning: OnceCell<Option<Zoning>>,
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
    pub can_abort: bool,
    pub python: Option<stepwise_protocol::control::Python>,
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
    /// The notice that its agent has been given. Unlike an operator's drain, that ends when the machine joins again.
    pub notice: Option<Notice>,
    /// Whether the leader ended its connection for silence, so that its agent may well be running still.
    pub has_fallen_silent: bool,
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
    pub fn suspected_since(&self, task: u16) -> Option<Duration> {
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

    pub fn notice(&self, machine: MachineId) -> Option<&Notice> {
        self.machines.get(machine.index())?.notice.as_ref()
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

/// What tells a cluster's zones apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Zoning {
    /// The operator's labels.
    Labels,
    /// The host in each machine's address.
    Hosts,
}
