//! The critical path: from a step's last instruction, back through whatever each one waited for.

use serde::Serialize;

use crate::{SpanId, Trace};

/// One instruction on a critical path.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Leg {
    /// The instruction.
    pub span: SpanId,
    /// The nanoseconds between the end of the leg before and its start: in transit, or queued behind other work.
    pub waited: i64,
}

impl Trace {
    /// The path to the end of `step`, first leg first. It runs back through earlier steps in the trace for as
    /// long as their writes were what was awaited.
    pub fn critical_path(&self, step: u64) -> Vec<Leg> {
        let senders = self.senders();
        let cause = |&id: &SpanId| self.cause(id, &senders);
        let in_vain = self.spans_in_vain(&senders);
        let last = self
            .spans()
            .filter(|(id, span)| span.step == step && !in_vain.contains(id))
            .max_by_key(|(_, span)| span.end);
        let path = std::iter::successors(last.map(|(id, _)| id), cause);
        let leg = |span| {
            let start = self.span(span).start;
            Leg { span, waited: cause(&span).map_or(0, |before| start.saturating_sub(self.span(before).end)) }
        };
        let mut legs: Vec<Leg> = path.take(self.spans().count()).map(leg).collect();
        legs.reverse();
        legs
    }

    /// The critical path of the last step.
    pub fn last_path(&self) -> Vec<Leg> {
        self.steps.last_key_value().map_or_else(Vec::new, |(&step, _)| self.critical_path(step))
    }
}
