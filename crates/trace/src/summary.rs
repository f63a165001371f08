//! The trace in a few lines, for people.

use std::collections::BTreeMap;
use std::fmt::Write;

use crate::{Cause, Leg, Trace};

const MOST_STOPS: usize = 40;
const MOST_KINDS: usize = 12;

fn millis(nanos: i64) -> f64 {
    nanos as f64 / 1e6
}

impl Trace {
    /// What the last step waited for, stop by stop, and where all the processes' time went.
    pub fn summary(&self) -> String {
        let path = self.last_path();
        let Some(step) = self.steps.keys().next_back().filter(|_| !path.is_empty()) else {
            return "No step ran while the trace was being taken.\n".into();
        };
        let own = path.iter().position(|leg| self.span(leg.span).step == *step).unwrap_or(0);
        let stops: Vec<_> = path[own..].chunk_by(|a, b| a.span.0 == b.span.0).collect();
        let mut text = format!("The critical path of step {step}, in ms:\n");
        text += "      at  transit   queued   worked  process: its longest instruction\n";
        let origin = self.span(path[own].span).start - path[own].waited;
        if stops.len() > MOST_STOPS {
            let _ = writeln!(text, "  ({} earlier stops)", stops.len() - MOST_STOPS);
        }
        for legs in &stops[stops.len().saturating_sub(MOST_STOPS)..] {
            self.describe_stop(&mut text, legs, origin);
        }
        self.describe_totals(&mut text);
        text
    }

    fn describe_stop(&self, text: &mut String, legs: &[Leg], origin: i64) {
        let took = |leg: &Leg| self.span(leg.span).end - self.span(leg.span).start;
        let is_arrival = |leg: &&Leg| matches!(self.span(leg.span).cause, Cause::Transfer(_));
        let transit: i64 = legs.iter().filter(is_arrival).map(|leg| leg.waited).sum();
        let queued = legs.iter().map(|leg| leg.waited).sum::<i64>() - transit;
        let longest = legs.iter().max_by_key(|leg| took(leg)).expect("a stop has a leg").span;
        let figures = [self.span(legs[0].span).start - origin, transit, queued, legs.iter().map(took).sum()];
        let _ = figures.iter().try_for_each(|&nanos| write!(text, "{:8.3} ", millis(nanos)));
        let _ = writeln!(
            text,
            " {}: {} {}",
            self.timelines[longest.0].0,
            self.label(longest),
            self.origin(longest)
        );
    }

    fn describe_totals(&self, text: &mut String) {
        let mut totals: BTreeMap<&str, (i64, usize)> = BTreeMap::new();
        for (id, span) in self.spans() {
            let (nanos, count) = totals.entry(self.label(id)).or_default();
            (*nanos, *count) = (*nanos + span.end - span.start, *count + 1);
        }
        let mut totals = Vec::from_iter(totals);
        totals.sort_by_key(|(_, (nanos, _))| std::cmp::Reverse(*nanos));
        let (steps, all) = (self.steps.len(), totals.iter().map(|(_, (nanos, _))| nanos).sum());
        let _ = writeln!(
            text,
            "Instructions took {:.3} ms a step over all processes:",
            millis(all) / steps as f64
        );
        for (label, (nanos, count)) in totals.into_iter().take(MOST_KINDS) {
            let _ = writeln!(text, "{:8.3}  {label} x {}", millis(nanos) / steps as f64, count / steps);
        }
    }
}
