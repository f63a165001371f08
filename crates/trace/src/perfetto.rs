//! The trace in the JSON format that Perfetto and Chrome open.

use serde_json::json;
use stepwise_program::Place;

use crate::{SpanId, Trace};

impl Trace {
    /// Each machine is a process and each of its workers a thread. The critical path is drawn again on top.
    pub fn to_perfetto(&self) -> String {
        let mut events = Vec::new();
        let mut emit = |event: serde_json::Value| events.push(event.to_string());
        let title = |kind, (pid, tid): (u32, u32), name: &str| json!({"ph": "M", "name": kind, "pid": pid, "tid": tid, "args": {"name": name}});
        emit(title("process_name", (0, 0), "critical path"));
        for (name, timeline) in &self.timelines {
            emit(title("thread_name", track(timeline.place), name));
            if matches!(timeline.place, Place::Agent(_)) {
                emit(title("process_name", track(timeline.place), name));
            }
        }
        for (id, span) in self.spans() {
            emit(self.slice(id, track(self.place(id)), self.label(id), span.start, span.end));
        }
        for (&step, fate) in &self.uncommitted {
            let end = self.spans().filter(|(_, span)| span.step == step).map(|(_, span)| span.end).max();
            let (name, micros) = (format!("Step {step} {fate}"), end.unwrap_or(0) as f64 / 1e3);
            emit(json!({"ph": "i", "s": "g", "name": name, "pid": 0, "tid": 0, "ts": micros}));
        }
        for leg in self.last_path() {
            let (span, label) = (self.span(leg.span), self.label(leg.span));
            if leg.waited > 0 {
                emit(self.slice(
                    leg.span,
                    (0, 0),
                    &format!("before {label}"),
                    span.start - leg.waited,
                    span.start,
                ));
            }
            emit(self.slice(leg.span, (0, 0), label, span.start, span.end));
        }
        format!("{{\"displayTimeUnit\":\"ns\",\"traceEvents\":[\n{}\n]}}\n", events.join(",\n"))
    }

    fn slice(
        &self,
        id: SpanId,
        (pid, tid): (u32, u32),
        name: &str,
        start: i64,
        end: i64,
    ) -> serde_json::Value {
        let (span, micros) = (self.span(id), |nanos: i64| nanos as f64 / 1e3);
        let args = json!({"step": span.step, "bytes": span.bytes, "line": self.origin(id), "on": self.timelines[id.0].0});
        json!({"ph": "X", "name": name, "pid": pid, "tid": tid, "ts": micros(start), "dur": micros(end - start), "args": args})
    }
}

fn track(place: Place) -> (u32, u32) {
    match place {
        Place::Agent(machine) => (machine.0 + 1, 0),
        Place::Task(task) => (task.machine.0 + 1, u32::from(task.index) + 1),
    }
}
