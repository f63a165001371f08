//! Finds out which machines the steps wait for.
//!
//! A transfer is *late* by the time after half of its fan-in had come, and after the step before had ended here. A machine that is held up holds all
//! its receivers up alike, so the blame does not spread to them. And what is sent steps ahead is late only if a step had to wait for it.

use std::collections::BTreeMap;

use stepwise_program::{EdgeId, MachineId, Seat};
use stepwise_protocol::control::Wait;
use stepwise_protocol::{PlanId, StepKey};

use super::fan_ins::FanInId;

/// A longer wait counts as this many nanoseconds, or as twice its step's own time. One freeze says little of the next steps.
const LONGEST_WAIT: i64 = 50_000_000;

/// One of a plan's programs in this agent.
pub(super) struct Receiver {
    /// For each receive, its fan-in.
    fan_ins: Vec<FanInId>,
    /// For each receive, the part that sends it, if the plan has backups.
    parts: Vec<MachineId>,
    ended_at: Option<i64>,
}

impl Receiver {
    pub fn new(fan_ins: Vec<FanInId>, parts: &[MachineId]) -> Self {
        Self { fan_ins, parts: parts.to_vec(), ended_at: None }
    }
}

#[derive(Clone, Copy)]
struct Arrival {
    edge: EdgeId,
    host: MachineId,
    at: i64,
}

#[derive(Default)]
pub(super) struct Waits {
    receivers: BTreeMap<(PlanId, Seat), Receiver>,
    arrivals: BTreeMap<(StepKey, Seat), Vec<Arrival>>,
    /// Since the last report.
    senders: BTreeMap<MachineId, Wait>,
}

impl Waits {
    pub fn install(&mut self, plan: PlanId, seat: Seat, receiver: Receiver) {
        self.receivers.insert((plan, seat), receiver);
    }

    pub fn uninstall(&mut self, plan: PlanId) {
        self.receivers.extract_if((plan, Seat::OWN)..=(plan, Seat(u8::MAX)), |_, _| true).for_each(drop);
    }

    /// Notes a transfer from another part.
    pub fn note_arrival(&mut self, key: StepKey, edge: EdgeId, host: MachineId, at: i64) {
        self.arrivals.entry((key, edge.seat())).or_default().push(Arrival {
            edge: edge.position(),
            host,
            at,
        });
    }

    /// Notes that a run has ended, and charges its senders.
    pub fn note_end(&mut self, (key, seat): (StepKey, Seat), plan: Option<PlanId>, now: i64) {
        let mut arrivals = self.arrivals.remove(&(key, seat)).unwrap_or_default();
        let Some(receiver) = plan.and_then(|plan| self.receivers.get_mut(&(plan, seat))) else { return };
        // A plan's first step waits for links and memory.
        let Some(began) = receiver.ended_at.replace(now) else { return };
        // The sorts are stable, so a receive's first transfer stays.
        arrivals.retain(|it| it.edge.index() < receiver.fan_ins.len());
        arrivals.sort_by_key(|it| it.edge);
        arrivals.dedup_by_key(|it| it.edge);
        let fan_in = |arrival: &Arrival| receiver.fan_ins[arrival.edge.index()];
        arrivals.sort_by_key(|it| (fan_in(it), it.at));
        let mut charges = Vec::with_capacity(arrivals.len());
        for (number, group) in arrivals.chunk_by(|one, other| fan_in(one) == fan_in(other)).enumerate() {
            if group.iter().all(|it| it.host == group[0].host) {
                continue;
            }
            let due = group[(group.len() - 1) / 2].at.max(began);
            for &Arrival { edge, host, at } in group {
                let part = receiver.parts.get(edge.index()).copied().unwrap_or(host);
                // An owner whose spare has come first has no cover left, and its work is sent twice. That counts as half a step.
                let (sender, is_replaced) = (part.home(), part.is_post() && part.home() != host);
                let least = if is_replaced { LONGEST_WAIT.min((due - began) / 2) } else { 0 };
                let wait = (at - due).max(least).min(LONGEST_WAIT.max(2 * (due - began)));
                charges.push((sender, number, wait));
            }
        }
        charges.sort_unstable();
        for charges in charges.chunk_by(|one, other| one.0 == other.0) {
            let sender = charges[0].0;
            let wait = self.senders.entry(sender).or_insert(Wait { sender, steps: 0, micros: 0 });
            let longest = charges.chunk_by(|one, other| one.1 == other.1).map(|it| it[it.len() - 1].2);
            let micros = u32::try_from(longest.sum::<i64>() / 1000).unwrap_or(u32::MAX);
            (wait.steps, wait.micros) = (wait.steps.saturating_add(1), wait.micros.saturating_add(micros));
        }
    }

    /// What it has counted since the last call. It forgets what has come for steps that are not live.
    pub fn take(&mut self, is_live: impl Fn(StepKey) -> bool) -> Vec<Wait> {
        self.arrivals.retain(|&(key, _), _| is_live(key));
        std::mem::take(&mut self.senders).into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use stepwise_protocol::{Epoch, Ticket, WorkspaceId};

    use super::*;

    const MS: i64 = 1_000_000;

    /// The milliseconds charged to four senders of one fan-in, in a step that follows one which ended at 100 ms. Each comes from a host, at a time.
    fn charged(arrivals: [(u32, i64); 4]) -> Vec<u32> {
        let (mut waits, plan) = (Waits::default(), PlanId(1));
        let key = |ticket| StepKey { workspace: WorkspaceId(0), epoch: Epoch(1), ticket: Ticket(ticket) };
        waits.install(
            plan,
            Seat::OWN,
            Receiver::new(
                vec![FanInId::default(); 4],
                &[MachineId(0), MachineId(1), MachineId(2), MachineId(3).post()],
            ),
        );
        waits.note_end((key(1), Seat::OWN), Some(plan), 100 * MS);
        for (edge, (host, ms)) in (0..).zip(arrivals) {
            waits.note_arrival(key(2), EdgeId(edge), MachineId(host), ms * MS);
        }
        waits.note_end((key(2), Seat::OWN), Some(plan), 10_000 * MS);
        assert!(waits.arrivals.is_empty());
        waits.take(|_| true).iter().map(|wait| wait.micros / 1000).collect()
    }

    #[test]
    fn only_a_sender_that_is_later_than_its_like_and_than_the_step_before_is_charged() {
        assert_eq!(charged([(0, 110), (1, 110), (2, 118), (3, 111)]), [0, 0, 8, 1]);
        assert_eq!(charged([(0, 900), (1, 900), (2, 900), (3, 900)]), [0; 4]);
        assert_eq!(charged([(0, 10), (1, 12), (2, 95), (3, 103)]), [0, 0, 0, 3]);
    }

    #[test]
    fn one_freeze_counts_for_little_and_a_backup_hides_its_machine_but_a_spare_does_not() {
        assert_eq!(charged([(0, 110), (1, 110), (2, 110), (3, 5000)]), [0, 0, 0, 50]);
        assert_eq!(charged([(0, 110), (1, 110), (1, 110), (0, 110)]), [0, 0, 0, 5]);
    }
}
