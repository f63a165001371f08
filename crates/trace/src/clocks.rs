//! Putting machines' clocks on one scale.

use std::collections::BTreeMap;

use stepwise_program::MachineId;

use crate::Trace;

/// The sender, the receiver, and what their clocks make of the quickest transfer.
type Link = (MachineId, MachineId, i64);

impl Trace {
    /// Moves clocks so that nothing arrives before it was sent, and starts time at zero. Clocks that agree are left as they are.
    /// Otherwise each ends up where its machine's quickest transfers in and out take equally long.
    pub fn align_clocks(&mut self) {
        let mut quickest: BTreeMap<(MachineId, MachineId), i64> = BTreeMap::new();
        for (receive, send) in self.senders() {
            let took = self.span(receive).start.saturating_sub(self.span(send).end);
            let link =
                quickest.entry((self.place(send).machine(), self.place(receive).machine())).or_insert(took);
            *link = took.min(*link);
        }
        let links = quickest.into_iter().map(|((from, to), took)| (from, to, took));
        let links = Vec::from_iter(links.filter(|(from, to, _)| from != to));
        let mut shifts = least_shifts(&links);
        if shifts.values().any(|&shift| shift > 0) {
            centre(&mut shifts, &links);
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
            timeline.launches.iter_mut().for_each(|(_, time)| *time = time.saturating_add(by));
        }
    }
}

/// The least that each clock must go forward, so that no link's quickest transfer takes less than no time.
fn least_shifts(links: &[Link]) -> BTreeMap<MachineId, i64> {
    let mut shifts: BTreeMap<MachineId, i64> = BTreeMap::new();
    // A clock that jumped during the trace leaves no answer, so the rounds are bounded.
    for _ in 0..64 {
        let before = shifts.clone();
        for &(from, to, took) in links {
            let needed = shifts.get(&from).unwrap_or(&0).saturating_sub(took);
            let shift = shifts.entry(to).or_default();
            *shift = needed.max(*shift);
        }
        if shifts == before {
            break;
        }
    }
    shifts
}

/// Moves each clock in turn to the middle of the room that the others leave it.
fn centre(shifts: &mut BTreeMap<MachineId, i64>, links: &[Link]) {
    let mut links_of: BTreeMap<MachineId, Vec<Link>> = BTreeMap::new();
    for &link in links {
        [link.0, link.1].into_iter().for_each(|end| links_of.entry(end).or_default().push(link));
    }
    for (machine, links) in (0..16).flat_map(|_| &links_of) {
        let shift = |machine| shifts.get(machine).copied().unwrap_or(0);
        let inward = links.iter().filter(|(_, to, _)| to == machine);
        let outward = links.iter().filter(|(from, ..)| from == machine);
        let least = inward.map(|(from, _, took)| shift(from).saturating_sub(*took)).max();
        let most = outward.map(|(_, to, took)| shift(to).saturating_add(*took)).min();
        shifts.extend(least.zip(most).map(|(least, most)| (*machine, least.midpoint(most))));
    }
}
