//! Finds out whether a machine that has been left idle for its lateness is still behind a thin link.
//!
//! Such a link is prompt while nothing crosses it. So before the machine is taken back, a few pings to it follow some padding, which it sends
//! back. So do those to a machine that is not late, since the leader's own link may be the thin one.

use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_trace::lag::stands_out;

/// The padding that tests an idle machine's link. It takes a link of 100 Mbit/s about 20 ms, there and back.
pub const PADDING_BYTES: usize = 128 << 10;
/// A machine whose link has proved thin is tested again after this long.
pub const RETEST_AFTER: Duration = Duration::from_secs(3);
/// A machine is taken back if its link's test has shown nothing in this long.
const LONGEST_TEST: Duration = Duration::from_secs(5);
/// A link must pass so many times running, since a stall of the other machine would let any link pass.
const ROUNDS: u32 = 3;

#[derive(Debug)]
pub struct LinkTest {
    began: Duration,
    rounds_passed: u32,
    /// The machine in question, and the one that it is compared with.
    trips: [(MachineId, Trip); 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trip {
    Due,
    SentAt(Duration),
    Took(Duration),
}

impl LinkTest {
    pub fn new(subject: MachineId, reference: MachineId, now: Duration) -> Self {
        Self { began: now, rounds_passed: 0, trips: [subject, reference].map(|machine| (machine, Trip::Due)) }
    }

    pub fn subject(&self) -> MachineId {
        self.trips[0].0
    }

    /// Notes a ping, and says whether padding is to go before it.
    pub fn note_ping(&mut self, machine: MachineId, now: Duration) -> bool {
        let due = self.trips.iter_mut().find(|trip| **trip == (machine, Trip::Due));
        due.map(|(_, trip)| *trip = Trip::SentAt(now)).is_some()
    }

    pub fn note_answer(&mut self, machine: MachineId, now: Duration) {
        for (_, trip) in self.trips.iter_mut().filter(|(id, _)| *id == machine) {
            if let Trip::SentAt(at) = *trip {
                *trip = Trip::Took(now - at);
            }
        }
        if let [(_, Trip::Took(own)), (_, Trip::Took(usual))] = self.trips
            && !stands_out(own, usual)
        {
            self.rounds_passed += 1;
            self.trips.iter_mut().for_each(|(_, trip)| *trip = Trip::Due);
        }
    }

    /// Whether the link is thin, once that is known.
    pub fn verdict(&self, now: Duration) -> Option<bool> {
        let [own, usual] = self.trips.map(|(_, trip)| match trip {
            Trip::Due => Duration::ZERO,
            Trip::SentAt(at) => now - at,
            Trip::Took(time) => time,
        });
        let is_thin = matches!(self.trips[1].1, Trip::Took(_)) && stands_out(own, usual);
        (is_thin || self.rounds_passed >= ROUNDS || now - self.began >= LONGEST_TEST).then_some(is_thin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict, and the millisecond at which it comes, if the two trips take so many in each round.
    fn verdict(trips_ms: impl Fn(u32) -> [u64; 2]) -> (bool, u64) {
        let machines = [MachineId(0), MachineId(1)];
        let (mut test, mut ends) = (LinkTest::new(machines[0], machines[1], Duration::ZERO), [0; 2]);
        let at = |ms: u64| {
            let now = Duration::from_millis(ms);
            (0..2).filter(|&at| ends[at] == ms).for_each(|at| test.note_answer(machines[at], now));
            for at in 0..2 {
                if test.note_ping(machines[at], now) {
                    ends[at] = ms.saturating_add(trips_ms(test.rounds_passed)[at]);
                }
            }
            Some((test.verdict(now)?, ms))
        };
        (0..).find_map(at).unwrap()
    }

    #[test]
    fn a_link_is_thin_only_beside_a_wider_one_and_no_silence_holds_the_verdict_up() {
        const NEVER: u64 = u64::MAX;
        assert_eq!(verdict(|_| [6, 5]), (false, 18));
        assert_eq!(verdict(|_| [100, 5]), (true, 20));
        assert_eq!(verdict(|_| [NEVER, 5]), (true, 20));
        assert_eq!(verdict(|_| [400, 300]), (false, 1200));
        assert_eq!(verdict(|round| [100, if round == 0 { 80 } else { 5 }]), (true, 120));
        assert_eq!(verdict(|_| [100, NEVER]), (false, 5000));
        assert_eq!(verdict(|_| [NEVER, NEVER]), (false, 5000));
    }
}
