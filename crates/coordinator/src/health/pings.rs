//! Pings the machines that have work, and keeps their round trips.
//!
//! An agent answers on the thread that holds its connection, so a round trip shows the machine and its network, and not how much
//! work its plan gives it. The leader sends a bounded number a second, however large the cluster is.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_trace::lag::{CRAWLING_LAG, RecentDelays, stands_out};

use crate::TICK;

/// The time between two pings of one machine, unless there are too many machines for that.
const INTERVAL: Duration = Duration::from_millis(100);
/// The most routine pings that the leader sends in a second. It may send a quarter as many again to machines that were late.
const PINGS_A_SECOND: u32 = 800;
/// Round trips say nothing of a machine that has not been pinged for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// A link that is merely full lets a ping through promptly at least once in this many steps.
const STEPS_TO_DRAIN: u32 = 2;

#[derive(Debug, Default)]
pub struct Pings {
    machines: BTreeMap<MachineId, Record>,
}

#[derive(Debug, Default)]
struct Record {
    pinged_at: Duration,
    is_unanswered: bool,
    /// When the last ping that it has answered was sent.
    answered_ping_at: Duration,
    /// Whether a long message shares the connection with the ping, so that its round trip shows nothing.
    is_behind_bulk: bool,
    /// When the leader last sent the machine a ping or a pong.
    spoke_at: Duration,
    /// The longest times for which it sent neither: up to the last answer from the one before, and since.
    pauses: [Duration; 2],
    round_trips: RecentDelays,
    quickest: Option<Duration>,
    /// When it last answered about as quickly as that.
    prompt_at: Duration,
}

impl Record {
    fn note_spoken(&mut self, now: Duration) {
        self.pauses[1] = self.pauses[1].max(now - self.spoke_at);
        self.spoke_at = now;
    }
}

impl Pings {
    /// Chooses which of these machines to ping now. Each comes with the time at which a step on it became overdue, if one has.
    pub fn choose(
        &mut self,
        watched: &BTreeMap<MachineId, Option<Duration>>,
        now: Duration,
    ) -> Vec<MachineId> {
        self.machines.retain(|_, record| record.is_unanswered || now - record.pinged_at < FORGOTTEN_AFTER);
        let usual_interval = INTERVAL.max(Duration::from_secs(1) * watched.len() as u32 / PINGS_A_SECOND);
        // A machine that has just been late is asked again soon, but all of them being late must not swamp the leader.
        let mut follow_ups = (PINGS_A_SECOND * TICK.as_millis() as u32 / 4000) as usize;
        let mut chosen = Vec::new();
        for (&machine, &overdue_since) in watched {
            let record = self.machines.entry(machine).or_default();
            let waited = now - record.pinged_at + TICK / 2;
            let is_due =
                waited >= usual_interval || overdue_since.is_some_and(|since| record.pinged_at < since);
            let was_late = record.round_trips.was_late();
            let follows_up = !is_due && was_late && waited >= INTERVAL && follow_ups > 0;
            if !record.is_unanswered && (is_due || follows_up) {
                follow_ups -= usize::from(follows_up);
                record.pinged_at = now;
                record.is_unanswered = true;
                record.note_spoken(now);
                chosen.push(machine);
            }
        }
        chosen
    }

    /// Takes in an answer, and returns its round trip if that shows anything.
    pub fn answered(&mut self, machine: MachineId, now: Duration) -> Option<Duration> {
        let record = self.machines.get_mut(&machine).filter(|record| record.is_unanswered)?;
        (record.is_unanswered, record.answered_ping_at) = (false, record.pinged_at);
        record.pauses = [record.pauses[1], Duration::ZERO];
        if std::mem::take(&mut record.is_behind_bulk) {
            return None;
        }
        let round_trip = now - record.pinged_at;
        record.round_trips.push(round_trip);
        let quickest = record.quickest.map_or(round_trip, |quickest| quickest.min(round_trip));
        record.quickest = Some(quickest);
        if !stands_out(round_trip, quickest) {
            record.prompt_at = now;
        }
        Some(round_trip)
    }

    /// Whether a machine has ever answered within this long of the quickest that any has.
    pub fn has_been_within(&self, machine: MachineId, margin: Duration) -> bool {
        let best = self.machines.values().filter_map(|record| record.quickest).min();
        let own = self.machines.get(&machine).and_then(|record| record.quickest);
        own.zip(best).is_some_and(|(own, best)| own < best + margin)
    }

    /// Whether a machine's answers may be late only because steps that usually take so long fill its link. Such a queue is much shorter
    /// than a step, and drains in each. Behind a link that holds the steps up, it lasts longer.
    pub fn is_behind_own_traffic(
        &self,
        machine: MachineId,
        lag: Duration,
        step: Duration,
        now: Duration,
    ) -> bool {
        let has_drained = |record: &Record| (now - record.prompt_at) / STEPS_TO_DRAIN < step;
        lag <= step / 2
            && self.machines.get(&machine).is_some_and(has_drained)
            && self.has_been_within(machine, lag / 2)
    }

    /// Notes that a long message is going to the machine or coming from it.
    pub fn note_bulk(&mut self, machine: MachineId) {
        self.machines.entry(machine).and_modify(|record| record.is_behind_bulk = true);
    }

    pub fn note_pong(&mut self, machine: MachineId, now: Duration) {
        self.machines.entry(machine).and_modify(|record| record.note_spoken(now));
    }

    /// The longest that the leader itself has said nothing to a machine, of the pauses that it may have yet to report.
    pub fn longest_pause(&self, machine: MachineId, now: Duration) -> Duration {
        let longest = |record: &Record| record.pauses.into_iter().fold(now - record.spoke_at, Duration::max);
        self.machines.get(&machine).map_or(now, longest)
    }

    /// Forgets a machine whose connection has ended.
    pub fn forget(&mut self, machine: MachineId) {
        self.machines.remove(&machine);
    }

    /// Whether a machine has answered a ping that was sent after this time.
    pub fn has_answered_since(&self, machine: MachineId, time: Duration) -> bool {
        self.machines.get(&machine).is_some_and(|record| record.answered_ping_at > time)
    }

    /// When a machine was pinged, if it owes an answer.
    pub fn unanswered_since(&self, machine: MachineId) -> Option<Duration> {
        self.machines.get(&machine).filter(|record| record.is_unanswered).map(|record| record.pinged_at)
    }

    /// The machines that owe an answer, and when each was pinged.
    pub fn unanswered(&self) -> impl Iterator<Item = (MachineId, Duration)> {
        let waiting = self.machines.iter().filter(|(_, record)| record.is_unanswered);
        waiting.map(|(&machine, record)| (machine, record.pinged_at))
    }

    /// The longest recent round trip of the median machine, among those that have answered often enough to have a lag.
    pub fn typical_longest_trip(&self) -> Duration {
        let timed = self.machines.values().filter(|record| record.round_trips.lag().is_some());
        let mut longest: Vec<_> = timed.map(|record| record.round_trips.longest()).collect();
        longest.sort_unstable();
        longest.get(longest.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// The lag of each machine that has one. A lag that rests on only its few longest trips must stand out from others' longest.
    pub fn lags(&self, typical_longest: Duration) -> Vec<(MachineId, Duration)> {
        let lag = |trips: &RecentDelays| {
            trips
                .lag()
                .filter(|&lag| lag < CRAWLING_LAG || stands_out(lag, typical_longest))
                .or_else(|| trips.usual())
        };
        self.machines
            .iter()
            .filter_map(|(&machine, record)| Some((machine, lag(&record.round_trips)?)))
            .collect()
    }
}
