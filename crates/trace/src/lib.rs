//! What every process did in a few steps, and which of it the steps were waiting for.

pub mod breakdown;
mod clocks;
pub mod downtime;
mod hosts;
pub mod lag;
pub mod lateness;
mod path;
mod perfetto;
mod role;
mod stops;
mod summary;
mod usage;

use std::collections::{BTreeMap, BTreeSet, HashMap};

pub use hosts::StandIn;
pub use path::Leg;
pub use role::Role;
use serde::{Deserialize, Serialize};
use stepwise_graph::{NodeId, Origin};
use stepwise_program::{EdgeId, MachineId, Place, Seat};
pub use stops::Stop;
pub use usage::{CoreTicks, Requests, Spread};

/// A few consecutive steps of one workspace.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// One for each process that answered, with its name.
    pub timelines: Vec<(String, Timeline)>,
    /// For each step, the user's line behind each of its nodes.
    pub steps: BTreeMap<u64, Vec<Origin>>,
    /// The steps that did not commit, and what happened to each instead. Their timelines may stop short.
    pub uncommitted: BTreeMap<u64, String>,
    /// For each step, the nodes that are inside replicas.
    #[serde(default)]
    pub replicated: BTreeMap<u64, BTreeSet<NodeId>>,
    /// The processes that did not answer.
    #[serde(default)]
    pub silent: Vec<String>,
    /// The steps before it or, if there were none, its own.
    #[serde(default)]
    pub requests: Requests,
}

/// What one process did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// The process.
    pub place: Place,
    /// The names of its instructions.
    pub labels: Vec<String>,
    /// In order of time.
    pub spans: Vec<Span>,
    /// Its reads and writes of rows by their ids.
    pub touches: Vec<Touch>,
    /// The role that goes with each label.
    #[serde(default)]
    pub roles: Vec<Role>,
    /// Each step, and when its launch came.
    #[serde(default)]
    pub launches: Vec<(u64, i64)>,
    /// For an agent, what its host's cores did meanwhile.
    #[serde(default)]
    pub cores: Option<CoreTicks>,
    /// For an agent, each step that one of its guests ran, with that guest's seat and part.
    #[serde(default)]
    pub guests: Vec<(u64, Seat, MachineId)>,
    /// For an agent, its receives that backups filled.
    #[serde(default)]
    pub stand_ins: Vec<StandIn>,
}

impl Timeline {
    /// That of a process that has done nothing.
    pub fn new(place: Place) -> Self {
        let (labels, spans, touches, roles, launches, guests, stand_ins) = Default::default();
        Self { place, labels, spans, touches, roles, launches, cores: None, guests, stand_ins }
    }

    /// What one of its spans is for. A worker of an older release tells only which are transfers.
    pub fn role(&self, span: &Span) -> Role {
        match self.roles.get(span.label as usize) {
            Some(&role) => role,
            None if span.sent.is_some() || matches!(span.cause, Cause::Transfer(_)) => Role::Transfer,
            None => Role::Operation,
        }
    }
}

/// Some rows of one shard, which one instruction read or wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touch {
    /// The variable's id in its workspace.
    pub variable: u32,
    /// How many rows.
    pub rows: u64,
    /// The ids of an even sample of them, and of one at least.
    pub sample: Vec<usize>,
}

/// One instruction in one step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// The step.
    pub step: u64,
    /// The node that it works for.
    pub node: NodeId,
    /// Its name, as a position in [`Timeline::labels`].
    pub label: u32,
    /// When it began, in nanoseconds by its own machine's clock.
    pub start: i64,
    /// When it ended.
    pub end: i64,
    /// The bytes of its inputs or, for a receive, of what arrived.
    pub bytes: u64,
    /// The last of the things that it had to wait for.
    pub cause: Cause,
    /// For a send, where to.
    pub sent: Option<(Place, EdgeId)>,
    /// Whether it is of the machine's own part, or of which guest.
    #[serde(default)]
    pub seat: Seat,
}

/// What let an instruction run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Only its step's launch.
    Launch,
    /// The span at this position in the same timeline, which may be an earlier step's write.
    Span(u32),
    /// It is the receive of this edge.
    Transfer(EdgeId),
}

/// A span, by its timeline's position and its own.
pub type SpanId = (usize, usize);

impl Trace {
    /// The span with this id.
    pub fn span(&self, (timeline, span): SpanId) -> &Span {
        &self.timelines[timeline].1.spans[span]
    }

    /// A span's name.
    pub fn label(&self, id: SpanId) -> &str {
        self.timelines[id.0].1.labels.get(self.span(id).label as usize).map_or("?", String::as_str)
    }

    /// What a span is for.
    pub fn role(&self, id: SpanId) -> Role {
        self.timelines[id.0].1.role(self.span(id))
    }

    fn is_replicated_operation(&self, id: SpanId) -> bool {
        let span = self.span(id);
        self.role(id) == Role::Operation
            && self.replicated.get(&span.step).is_some_and(|nodes| nodes.contains(&span.node))
    }

    /// The span that one waited for last, given [`Self::senders`].
    fn cause(&self, id: SpanId, senders: &HashMap<SpanId, SpanId>) -> Option<SpanId> {
        match self.span(id).cause {
            Cause::Span(earlier) => Some((id.0, earlier as usize)).filter(|earlier| earlier.1 < id.1),
            Cause::Transfer(_) => senders.get(&id).copied(),
            Cause::Launch => None,
        }
    }

    /// The user's line behind a span.
    pub fn origin(&self, id: SpanId) -> &str {
        let span = self.span(id);
        self.steps
            .get(&span.step)
            .and_then(|origins| origins.get(span.node.index()))
            .map_or("", |line| &line.0)
    }

    /// Every span.
    pub fn spans(&self) -> impl Iterator<Item = (SpanId, &Span)> {
        let timelines = self.timelines.iter().enumerate();
        timelines.flat_map(|(at, (_, timeline))| {
            timeline.spans.iter().enumerate().map(move |(i, span)| ((at, i), span))
        })
    }

    /// The process that ran a span.
    pub fn place(&self, id: SpanId) -> Place {
        self.timelines[id.0].1.place
    }
}
