//! Keeps a machine's large transfers out of the kernel's hands until their turn is near.
//!
//! All of a machine's links share one cable, and the kernel shares that evenly among its sockets, each of which takes megabytes.
//! Whatever has been written can no longer be overtaken. So the pacer lets only a few tens of milliseconds' worth be
//! unacknowledged, over all links and on each. It needs no speed to be declared: both limits grow with what has lately been acknowledged.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stepwise_transport::Progress;

use super::PeerId;

/// This much may always be unacknowledged over all of a machine's links, so a step that sends less is never held back.
const LEAST_MACHINE_WINDOW: usize = 4 << 20;
/// Beyond that, this much may be on each link. A receiver that many send to then takes up little of the machine's window.
const LEAST_LINK_WINDOW: usize = 256 << 10;
/// Less room than this is not worth a frame.
const LEAST_ROOM: usize = 64 << 10;
/// A window grows by what has been acknowledged within one to two of these periods, to each of which two round trips are added.
const ACKNOWLEDGED_PERIOD: Duration = Duration::from_millis(10);
/// Bytes stop counting against the machine's window after one to two of these, so that slow and stalled links hold up no others.
const HANDED_PERIOD: Duration = Duration::from_millis(100);
/// A cable's rate is timed over at least this long, since one that has been idle may let a burst through at any speed.
const LEAST_TIMED: Duration = Duration::from_millis(200);
/// The least time between two looks at the sockets.
const LEAST_BETWEEN_LOOKS: Duration = Duration::from_micros(200);

/// Which windows hold a message back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// None, since nothing is to overtake it.
    Unpaced,
    /// Its machine's and its link's.
    Paced,
    /// Only its machine's, since its receiver has asked for it.
    AskedFor,
}

/// The bytes of the current period and of the one before.
#[derive(Default)]
struct Recent {
    began: Option<Instant>,
    bytes: [usize; 2],
}

impl Recent {
    fn advance(&mut self, now: Instant, period: Duration) {
        let age = now - *self.began.get_or_insert(now);
        if age >= period {
            (self.began, self.bytes) = (Some(now), [0, if age < 2 * period { self.bytes[0] } else { 0 }]);
        }
    }

    fn total(&self) -> usize {
        self.bytes[0] + self.bytes[1]
    }
}

#[derive(Default)]
struct Flow {
    /// What was unacknowledged at the last look, and what has been handed over since.
    outstanding: usize,
    /// The kernel's count at the last look.
    acknowledged_in_all: Option<u64>,
    acknowledged: Recent,
    handed: Recent,
}

impl Flow {
    fn room(&self) -> usize {
        (LEAST_LINK_WINDOW + 2 * self.acknowledged.total()).saturating_sub(self.outstanding)
    }
}

/// Between looks it takes nothing to have been acknowledged, so it need be told to look only when something waits.
#[derive(Default)]
pub(super) struct Pacer {
    /// The links that have lately carried anything that is paced.
    flows: BTreeMap<PeerId, Flow>,
    /// Over all links: what is outstanding, how much of that counts against the machine's window, and what that has grown by.
    outstanding: usize,
    counted: usize,
    acknowledged: usize,
    looked_at: Option<Instant>,
    /// The bytes that have been acknowledged while the cable had enough to carry, and in what time.
    carried: (u64, Duration),
}

impl Pacer {
    /// How much more a link may be handed now. With none, only the machine's window counts.
    pub fn room(&self, peer: Option<PeerId>) -> usize {
        let of_machine = (LEAST_MACHINE_WINDOW + self.acknowledged).saturating_sub(self.counted);
        let of_link = peer.map_or(usize::MAX, |it| self.flows.get(&it).map_or(LEAST_LINK_WINDOW, Flow::room));
        let room = of_machine.min(of_link).max(LEAST_MACHINE_WINDOW.saturating_sub(self.outstanding));
        if room < LEAST_ROOM { 0 } else { room }
    }

    pub fn note_handed(&mut self, peer: PeerId, bytes: usize) {
        let flow = self.flows.entry(peer).or_default();
        flow.outstanding += bytes;
        flow.handed.bytes[0] += bytes;
        self.outstanding += bytes;
        self.counted += bytes;
    }

    /// `progress` gives `None` for a link that has gone.
    pub fn look(&mut self, now: Instant, progress: impl Fn(PeerId) -> Option<Progress>) {
        if self.looked_at.is_some_and(|then| now - then < LEAST_BETWEEN_LOOKS) {
            return;
        }
        let since = now - self.looked_at.replace(now).unwrap_or(now);
        let (was_full, mut carried) = (self.counted >= LEAST_MACHINE_WINDOW / 2, 0);
        (self.outstanding, self.counted, self.acknowledged) = (0, 0, 0);
        self.flows.retain(|&peer, flow| {
            let Some(Progress { unacknowledged, acknowledged, round_trip }) = progress(peer) else {
                return false;
            };
            let period = ACKNOWLEDGED_PERIOD + 2 * round_trip;
            let before = flow.acknowledged_in_all.replace(acknowledged).filter(|_| since < period);
            flow.acknowledged.advance(now, period);
            let more = acknowledged.saturating_sub(before.unwrap_or(acknowledged));
            (flow.acknowledged.bytes[0], carried) =
                (flow.acknowledged.bytes[0] + more as usize, carried + more);
            flow.handed.advance(now, HANDED_PERIOD + 2 * round_trip);
            flow.outstanding = unacknowledged;
            self.outstanding += unacknowledged;
            self.counted += unacknowledged.min(flow.handed.total());
            self.acknowledged += flow.acknowledged.total();
            unacknowledged > 0 || flow.acknowledged.total() > 0 || before.is_none()
        });
        if was_full && self.counted >= LEAST_MACHINE_WINDOW / 2 && since < ACKNOWLEDGED_PERIOD {
            self.carried = (self.carried.0 + carried, self.carried.1 + since);
        }
    }

    /// The bytes a second that the cable has carried while it was full, once it has been for long enough since they were last taken.
    pub fn take_rate(&mut self) -> Option<f32> {
        let (bytes, time) = (self.carried.1 >= LEAST_TIMED).then(|| std::mem::take(&mut self.carried))?;
        Some(bytes as f32 / time.as_secs_f32())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1_000_000;

    /// Sends so many bytes on each link, the earlier links' first, and gives the millisecond in which each is through. The cable
    /// is shared evenly among the links that have anything to send, and each link takes at most its own bytes a millisecond.
    fn finishing_times(cable: usize, round_trip: usize, links: &[(usize, usize)]) -> Vec<usize> {
        send_through(&mut Pacer::default(), cable, round_trip, links)
    }

    fn send_through(
        pacer: &mut Pacer,
        cable: usize,
        round_trip: usize,
        links: &[(usize, usize)],
    ) -> Vec<usize> {
        let began = Instant::now();
        let (mut handed, mut sent) = (vec![0; links.len()], vec![vec![0; links.len()]; round_trip + 1]);
        let mut finished = vec![usize::MAX; links.len()];
        for now in 0..5000 {
            let acknowledged = &sent[now];
            pacer.look(began + Duration::from_millis(now as u64), |peer| {
                let (all, done) = (handed[peer as usize], acknowledged[peer as usize]);
                let round_trip = Duration::from_millis(round_trip as u64);
                Some(Progress { unacknowledged: all - done, acknowledged: done as u64, round_trip })
            });
            for (at, &(bytes, _)) in links.iter().enumerate() {
                let more = pacer.room(Some(at as PeerId)).min(bytes - handed[at]);
                handed[at] += more;
                (more > 0).then(|| pacer.note_handed(at as PeerId, more));
            }
            let (before, mut left) = (sent[now + round_trip].clone(), cable);
            let most = |at: usize| (handed[at] - before[at]).min(links[at].1);
            let (mut order, mut after) = (Vec::from_iter(0..links.len()), before.clone());
            order.sort_by_key(|&at| most(at));
            for (served, &at) in order.iter().enumerate() {
                let share = most(at).min(left / (links.len() - served));
                (after[at], left) = (after[at] + share, left - share);
                finished[at] = finished[at].min(if after[at] == links[at].0 { now + 1 } else { usize::MAX });
            }
            sent.push(after);
        }
        finished
    }

    fn last(times: &[usize]) -> usize {
        *times.iter().max().unwrap()
    }

    #[test]
    fn what_goes_first_has_the_cable_to_itself_and_the_cable_stays_full() {
        // Shared evenly, the first ten would be through after 640 ms, with the others.
        let times = finishing_times(MB / 8, 2, &[(4 * MB / 3, MB); 60]);
        assert!(last(&times[..10]) < 200 && last(&times) < 650, "{times:?}");
    }

    #[test]
    fn the_rate_is_that_of_the_time_for_which_the_cable_was_full() {
        for (bytes, expected) in [(MB, Some(125)), (MB / 5, None)] {
            let mut pacer = Pacer::default();
            send_through(&mut pacer, MB / 8, 2, &[(bytes, MB); 60]);
            let rate = pacer.take_rate();
            assert!(rate.is_some() == expected.is_some() && pacer.take_rate().is_none());
            assert!(
                rate.zip(expected).is_none_or(|(rate, it)| (rate / 1e6 - it as f32).abs() < 3.0),
                "{rate:?}"
            );
        }
    }

    #[test]
    fn slow_and_stalled_links_hold_up_no_others() {
        for (count, speed) in [(10, MB / 400), (30, MB / 4000), (30, 0)] {
            let links = [vec![(2 * MB, speed); count], vec![(2 * MB, MB); 30]].concat();
            let times = finishing_times(MB / 8, 2, &links);
            assert!(last(&times[count..]) < 1200, "{count} links of {speed}: {times:?}");
        }
    }

    #[test]
    fn fast_and_long_links_are_filled() {
        for (cable, round_trip, links) in [(3 * MB, 0, 1), (3 * MB, 1, 50), (MB, 80, 1), (MB / 8, 200, 8)] {
            let times = finishing_times(cable, round_trip, &vec![(2000 * cable / links, cable); links]);
            assert!(last(&times) < 2020 + 5 * round_trip, "{cable} {round_trip}: {times:?}");
        }
    }
}
