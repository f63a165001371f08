//! The trace in a few lines, for people.

use std::collections::BTreeMap;
use std::fmt::Write;

use crate::Trace;
use crate::usage::millis;

/// How many of a critical path's last stops a trace's summary prints.
const MOST_STOPS: usize = 40;
/// How many of the costliest kinds of instruction a trace's summary prints.
const MOST_KINDS: usize = 12;

impl Trace {
    /// The table of phases, what the last step waited for, and which instructions took longest.
    pub fn summary(&self) -> String {
        let mut text =
            String::from_iter(self.uncommitted.iter().map(|(step, fate)| format!("Step {step} {fate}\n")));
        if !self.silent.is_empty() {
            let _ = writeln!(text, "These did not answer, and are left out: {}", self.silent.join(", "));
        }
        let Some((step, stops)) = self.stops() else {
            return if text.is_empty() {
                "No step ran while the trace was being taken.\n".into()
            } else {
                text
            };
        };
        text.extend(self.breakdown().map(|table| table.to_string()));
        let caveat = if self.uncommitted.contains_key(&step) { " as far as it got" } else { "" };
        let _ = writeln!(text, "The critical path of step {step}{caveat}, in ms:");
        text += "      at  transit   queued   worked  process: its longest instruction\n";
        if stops.len() > MOST_STOPS {
            let _ = writeln!(text, "  ({} earlier stops)", stops.len() - MOST_STOPS);
        }
        for stop in &stops[stops.len().saturating_sub(MOST_STOPS)..] {
            let figures = [stop.start - stops[0].departure(), stop.transit, stop.queued, stop.worked];
            let _ = figures.iter().try_for_each(|&nanos| write!(text, "{:8.3} ", millis(nanos)));
            let _ = writeln!(text, " {}: {} {}", stop.process, stop.longest, stop.line);
        }
        self.describe_totals(&mut text);
        text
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
