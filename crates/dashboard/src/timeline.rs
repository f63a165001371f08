//! A trace, cut down to what the page draws: its table, the last step's critical path, and all the work beside it.

use serde::Serialize;
use stepwise_program::Place;
use stepwise_trace::breakdown::Breakdown;
use stepwise_trace::{Stop, Timeline, Trace};

/// Neighbouring spans are merged until there are at most about this many in all.
const SPANS: usize = 200_000;

/// Times are nanoseconds from the start of the path.
#[derive(Serialize)]
pub struct View {
    step: u64,
    duration: i64,
    /// Each with the position of its lane.
    stops: Vec<(usize, Stop)>,
    lanes: Vec<Lane>,
    breakdown: Option<Breakdown>,
}

/// One process. An agent comes just before its tasks.
#[derive(Serialize)]
struct Lane {
    name: String,
    is_agent: bool,
    labels: Vec<String>,
    /// Start, end, position in `labels`, and whether it works for this step.
    spans: Vec<(i64, i64, u32, bool)>,
}

/// None if no step ran.
pub fn view(mut trace: Trace) -> Option<View> {
    trace.align_clocks();
    trace.timelines.sort_by_key(|(_, it)| (it.place.machine(), matches!(it.place, Place::Task(_)), it.place));
    let (step, stops) = trace.stops()?;
    let breakdown = trace.breakdown();
    let origin = stops.first()?.departure();
    let duration = stops.last()?.end - origin;
    let grain = duration / (SPANS / trace.timelines.len()).max(1) as i64;
    let lane = |(name, Timeline { place, labels, spans, .. }): (String, Timeline)| {
        let spans = spans.iter().map(|it| (it.start - origin, it.end - origin, it.label, it.step == step));
        let spans = coarsen(spans.filter(|&(start, end, ..)| end >= 0 && start <= duration), grain);
        Lane { name, is_agent: matches!(place, Place::Agent(_)), labels, spans }
    };
    let shift =
        |stop: Stop| (stop.timeline, Stop { start: stop.start - origin, end: stop.end - origin, ..stop });
    let stops = stops.into_iter().map(shift).collect();
    Some(View { step, duration, stops, lanes: trace.timelines.into_iter().map(lane).collect(), breakdown })
}

/// A span that ends within `grain` of the start of the one before joins it.
fn coarsen(spans: impl Iterator<Item = (i64, i64, u32, bool)>, grain: i64) -> Vec<(i64, i64, u32, bool)> {
    let mut kept: Vec<(i64, i64, u32, bool)> = Vec::new();
    for span in spans {
        match kept.last_mut() {
            Some(last) if span.1 - last.0 <= grain => {
                let label = if span.1 - span.0 > last.1 - last.0 { span.2 } else { last.2 };
                *last = (last.0, last.1 + (span.1 - span.0), label, last.3 || span.3);
            }
            _ => kept.push(span),
        }
    }
    kept
}
