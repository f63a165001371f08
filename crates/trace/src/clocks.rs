//! Putting machines' clocks on one scale.

use std::collections::BTreeMap;

use stepwise_program::MachineId;

use crate::Trace;

impl Trace {
    /// Moves clocks forward just enough that nothing arrives before it was sent, and starts time at zero.
    /// Clocks that agree are left as they are. Others end up right to within the quickest transfer.
    pub fn align_clocks(&mut self) {
        let mut quickest: BTreeMap<(MachineId, MachineId), i64> = BTreeMap::new();
        for (receive, send) in self.senders() {
            let took = self.span(receive).start.saturating_sub(self.span(send).end);
            let link =
                quickest.entry((self.place(send).machine(), self.place(receive).machine())).or_insert(took);
            *link = took.min(*link);
        }
        let mut shifts: BTreeMap<MachineId, i64> = BTreeMap::new();
        // A clock that jumped during the trace leaves no answer, so the rounds are bounded.
        for _ in 0..64 {
            let before = shifts.clone();
            for (&(from, to), &took) in quickest.iter().filter(|((from, to), _)| from != to) {
                let needed = shifts.get(&from).unwrap_or(&0).saturating_sub(took);
                let shift = shifts.entry(to).or_default();
                *shift = needed.max(*shift);
            }
            if shifts == before {
                break;
            }
        }
        self.shift(|machine| shifts.get(&machine).copied().unwrap_or(0));
        let origin = self.spans().map(|(_, span)| span.start).min().unwrap_or(0);
        self.shift(|_| origin.saturating_neg());
    }

    fn shift(&mut self, by: impl Fn(MachineId) -> i64) {
        for (_, timeline) in &mut self.timelines {
            let by = by(timeline.place.machine());
            for span in &mut timeline.spans {
                (span.start, span.end) = (span.start.saturating_add(by), span.end.saturating_add(by));
            }
        }
    }
}
