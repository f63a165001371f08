//! What every process did in a few steps, and which of it the steps were waiting for.

mod clocks;
pub mod downtime;
pub mod lag;
pub mod lateness;
mod path;
mod perfetto;
mod stops;
mod summary;

use std::collections::{BTreeMap, HashMap};

pub use path::Leg;
use serde::{Deserialize, Serialize};
use stepwise_graph::{NodeId, Origin};
use stepwise_program::{EdgeId, Place};
pub use stops::Stop;

/// A few consecutive steps of one workspace.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// One for each process that answered, with its name.
    pub timelines: Vec<(String, Timeline)>,
    /// For each step, the user's line behind each of its nodes.
    pub steps: BTreeMap<u64, Vec<Origin>>,
    /// The steps that did not commit, and what happened to each instead. Their timelines may stop short.
    pub uncommitted: BTreeMap<u64, String>,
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

    /// The send behind each receive.
    pub fn senders(&self) -> HashMap<SpanId, SpanId> {
        let sends: HashMap<_, _> =
            self.spans().filter_map(|(id, span)| Some(((span.step, span.sent?), id))).collect();
        let sender = |(id, span): (SpanId, &Span)| match span.cause {
            Cause::Transfer(edge) => Some((id, *sends.get(&(span.step, (self.place(id), edge)))?)),
            _ => None,
        };
        self.spans().filter_map(sender).collect()
    }

    /// The process that ran a span.
    pub fn place(&self, id: SpanId) -> Place {
        self.timelines[id.0].1.place
    }
}
