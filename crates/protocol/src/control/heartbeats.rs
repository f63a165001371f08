//! What a heartbeat says, and how it reaches the leader.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_program::MachineId;

use crate::Incarnation;

/// An agent's part in gathering heartbeats. Each peer comes with its address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayRole {
    /// It sends its own heartbeats to the leader, and those of these members.
    Relay(Vec<(MachineId, String)>),
    /// It sends its heartbeats to this relay.
    Member((MachineId, String)),
}

impl RelayRole {
    /// Its relay, if it is a member.
    pub fn relay(&self) -> Option<MachineId> {
        if let Self::Member((relay, _)) = self { Some(*relay) } else { None }
    }

    /// Those of its relay or its members.
    pub fn addresses(&self) -> &[(MachineId, String)] {
        match self {
            Self::Relay(members) => members,
            Self::Member(relay) => std::slice::from_ref(relay),
        }
    }
}

impl Default for RelayRole {
    fn default() -> Self {
        Self::Relay(Vec::new())
    }
}

/// A member's heartbeat, on its way from its relay to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayedHeartbeat {
    /// The member.
    pub machine: MachineId,
    /// How it was.
    pub health: Health,
    /// How long the relay has held it.
    pub age: Duration,
}

/// How a machine is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Each task, by index.
    pub tasks: Vec<TaskHealth>,
    /// Peers in its plans that it has not heard from for some seconds.
    pub unreachable: Vec<MachineId>,
    /// Peers that were silent for most of a second or more, and have been heard again since the last heartbeat.
    pub stalled: Vec<MachineId>,
    /// Peers whose links have just brought nothing for so long, though something had been sent.
    pub silences: Vec<(MachineId, Duration)>,
    /// Whether the agent has lately been halted for most of the time, though it was not waiting for a core.
    pub is_halting: bool,
    /// Bytes written to other agents' sockets in this life.
    pub sent_bytes: u64,
    /// Bytes read from them.
    pub received_bytes: u64,
    /// The agent's process.
    pub pid: u32,
    /// The processor time that the agent's loop has had.
    pub agent_nanos: u64,
    /// The same for all its living tasks.
    pub task_nanos: u64,
    /// How late the worst of them has mostly been in waking from a sleep, lately.
    pub task_lag: Duration,
    /// The echoes that have come back since the last heartbeat.
    pub round_trips: Vec<RoundTrip>,
    /// The link whose echoes take far longer than those of its others, if one does.
    pub slow_link: Option<SlowLink>,
    /// The longest delays that the agent has seen since then.
    pub delays: Vec<Delay>,
    /// The share of the time that its cores have lately wanted, for which its host has run something else. Masters of protocol 13 go by
    /// this, and later ones by the next.
    #[serde(default)]
    pub stolen_share: f32,
    /// How long something that came at a random moment would lately have waited for its host to let it run.
    #[serde(default)]
    pub wake_delay: Duration,
    /// The bytes a second that its link has carried while steps filled it, if they have since the last heartbeat.
    #[serde(default)]
    pub link_rate: Option<f32>,
    /// How long its steps have waited for each of their senders since then.
    #[serde(default)]
    pub waits: Vec<Wait>,
}

/// How much later than its like one machine's transfers have come, in so far as steps were waiting for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The machine.
    pub sender: MachineId,
    /// The steps in which it was one of several senders.
    pub steps: u32,
    /// The time in all of those.
    pub micros: u32,
}

/// A time for which something kept an agent waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// What it was.
    pub source: DelaySource,
    /// How long it lasted.
    pub length: Duration,
    /// The time from its end to the heartbeat.
    pub ended_ago: Duration,
}

impl Delay {
    /// Shorter delays are not reported.
    pub const SHORTEST: Duration = Duration::from_millis(10);
}

/// What kept an agent waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DelaySource {
    /// The agent was due to run, and did not: its process or its machine was paused, or it had no core.
    NotRunning,
    /// One turn of the agent's loop was all work.
    AgentBusy,
    /// This task had its inputs, and had not answered.
    Task(u16),
    /// A frame from this peer was later than the link's best.
    LinkFrom(MachineId),
    /// Frames for this peer waited for a connection, or for room in its socket.
    SendQueueTo(MachineId),
}

/// A request for an echo, to another agent, and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTrip {
    /// The other agent.
    pub peer: MachineId,
    /// The padding that it carried on the way out.
    pub bytes: u32,
    /// How long it took.
    pub nanos: u64,
}

/// A link that one of its ends finds slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowLink {
    /// The other end.
    pub peer: MachineId,
    /// How much longer most of its recent echoes have taken than those of the other links.
    pub lag: Duration,
    /// Whether even the quickest of them was late. A queue is empty now and then, and a slow path never is quick.
    pub is_never_prompt: bool,
}

/// How a task is. One that dies is restarted at once, empty and with no plans, under a new incarnation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskHealth {
    /// This life of it.
    pub incarnation: Incarnation,
    /// Its process.
    pub pid: u32,
    /// Whether it shows signs of life. A long computation does show them.
    pub liveness: Liveness,
    /// Whether it has missed a beat just now, or has lately been halted for most of the time, though it was not waiting for a core.
    pub is_overdue: bool,
    /// The time that it has spent running instructions in this life.
    pub busy_seconds: f64,
    /// Its steps in this life, as of the end of a recent one.
    #[serde(default)]
    pub worked: Worked,
}

/// A count of steps, and the time that all of a task's threads have spent on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worked {
    /// How many it has staged.
    pub steps: u64,
    /// The time in all, and apart from waits for a core.
    pub nanos: [u64; 2],
}

impl Worked {
    /// Those two times for each step since an earlier count, in seconds. It is `None` if the task has started again.
    pub fn a_step_since(self, earlier: Self) -> Option<[f64; 2]> {
        let steps = self.steps.checked_sub(earlier.steps).filter(|&steps| steps > 0)?;
        let seconds =
            |at: usize| Some(self.nanos[at].checked_sub(earlier.nanos[at])? as f64 / 1e9 / steps as f64);
        Some([seconds(0)?, seconds(1)?])
    }
}

/// Whether a task shows signs of life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Liveness {
    /// It does, or is only waiting for a core.
    #[default]
    Alive,
    /// Its process has been halted for half a second or more, or is very slow to start, so the leader may suspect it.
    Silent,
    /// It has shown none for some seconds, so the leader gives it up.
    Frozen,
}
