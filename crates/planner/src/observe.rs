//! What a trace says of the costs of things. Only times by one machine's clock are compared.

use std::collections::BTreeMap;

use stepwise_graph::NodeId;
use stepwise_program::{Place, Seat};
use stepwise_trace::{Role, Span, Timeline, Trace};

use crate::{Channel, Observation, Timing, quantile};

fn seconds(from: i64, to: i64) -> f64 {
    to.saturating_sub(from).max(0) as f64 / 1e9
}

impl Observation {
    /// Reduces a trace to what the planner can learn from.
    pub fn of(trace: &Trace) -> Self {
        let mut seen = Self::default();
        trace.timelines.iter().for_each(|(_, timeline)| seen.timings.extend(timings(timeline)));
        // The model has no guests, so their work would make a host seem slow.
        for (id, span) in trace.spans().filter(|(_, span)| span.seat == Seat::OWN) {
            let (Some((to, _)), from) = (span.sent, trace.place(id)) else { continue };
            let channel = Channel { from, node: span.node, is_remote: from.machine() != to.machine() };
            *seen.sent_bytes.entry(channel).or_default() += span.bytes;
        }
        seen.sent_bytes.values_mut().for_each(|bytes| *bytes /= trace.steps.len().max(1) as u64);
        for (receive, send) in BTreeMap::from_iter(trace.senders()) {
            let Place::Task(_) = trace.place(receive) else { continue };
            let (sent, received) = (trace.span(send).end, trace.span(receive).start);
            let idle_since =
                receive.1.checked_sub(1).map_or(sent, |before| trace.span((receive.0, before)).end);
            if idle_since <= sent {
                seen.wake_seconds.push(seconds(sent, received));
            }
        }
        seen
    }
}

fn timings(timeline: &Timeline) -> impl Iterator<Item = Timing> {
    let is_work =
        |span: &&Span| span.seat == Seat::OWN && !matches!(timeline.role(span), Role::Transfer | Role::Data);
    let mut totals: BTreeMap<(NodeId, u32), BTreeMap<u64, f64>> = BTreeMap::new();
    for span in timeline.spans.iter().filter(is_work) {
        *totals.entry((span.node, span.label)).or_default().entry(span.step).or_default() +=
            seconds(span.start, span.end);
    }
    totals.into_iter().filter_map(|((node, label), by_step)| {
        Some(Timing {
            place: timeline.place,
            node,
            name: timeline.labels.get(label as usize)?.clone(),
            usual_seconds: quantile(by_step.into_values().collect(), 0.5)?,
        })
    })
}
