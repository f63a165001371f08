//! Holds each workspace to the share of the store that the leader has given it, from one part to the next.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use stepwise_protocol::control::StoreShare;

/// However small its share of the store is, a workspace rests for no longer than this between two parts. The leader, or a client
/// that is uploading, would take a much longer silence for a failure.
const LONGEST_REST: Duration = Duration::from_secs(2);
/// How often a part that waits for its workspace's share of the store is looked at again.
pub(super) const SHARE_POLL: Duration = Duration::from_millis(10);

/// Every part is under `workspaces/`, in its workspace's folder.
pub(super) fn folder_of(path: &str) -> &str {
    path.split('/').nth(1).unwrap_or_default()
}

/// By folder. A workspace that is not here has no part on its way, and may begin any number.
#[derive(Default)]
pub(super) struct StoreShares(HashMap<String, Usage>);

#[derive(Default)]
struct Usage {
    running: usize,
    /// The parts that it may have on their way, and until when that holds.
    lease: Option<(f32, Instant)>,
    /// When its last part ended, and how long that had taken.
    last: Option<(Instant, Duration)>,
}

impl Usage {
    fn parts(&self, now: Instant) -> Option<f32> {
        self.lease.filter(|&(_, until)| now < until).map(|(parts, _)| parts)
    }
}

impl StoreShares {
    pub fn set(&mut self, StoreShare { folder, parts }: StoreShare, now: Instant) {
        self.forget_idle(now);
        self.0.entry(folder).or_default().lease = Some((parts, now + StoreShare::LEASE));
    }

    /// Whether the workspace may begin another part.
    pub fn admits(&self, folder: &str, now: Instant) -> bool {
        let Some((usage, parts)) = self.0.get(folder).and_then(|usage| Some((usage, usage.parts(now)?)))
        else {
            return true;
        };
        let is_rested = |(ended, took): (Instant, Duration)| {
            let rest = took.as_secs_f32() * (1.0 / parts - 1.0);
            (now - ended).as_secs_f32() >= rest.min(LONGEST_REST.as_secs_f32())
        };
        usage.running < (parts as usize).max(1) && usage.last.is_none_or(is_rested)
    }

    pub fn note_begun(&mut self, folder: String) {
        self.0.entry(folder).or_default().running += 1;
    }

    pub fn note_ended(&mut self, folder: &str, began: Instant, now: Instant) {
        let usage = self.0.get_mut(folder).expect("it is kept while it has a part on its way");
        usage.running -= 1;
        usage.last = Some((now, now - began));
        self.forget_idle(now);
    }

    fn forget_idle(&mut self, now: Instant) {
        self.0.retain(|_, usage| usage.running > 0 || usage.parts(now).is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_slows_a_transfer_that_has_begun_until_the_leader_stops_repeating_it() {
        let (mut shares, start) = (StoreShares::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        (0..2).for_each(|_| shares.note_begun("hog".into()));
        assert!(shares.admits("hog", at(0)));
        shares.set(StoreShare { folder: "hog".into(), parts: 0.25 }, at(0));
        shares.note_ended("hog", at(0), at(100));
        assert!(!shares.admits("hog", at(900)) && shares.admits("other", at(900)));
        shares.note_ended("hog", at(0), at(100));
        assert_eq!([390, 410].map(|millis| shares.admits("hog", at(millis))), [false, true]);
        shares.note_begun("hog".into());
        assert_eq!([990, 1010].map(|millis| shares.admits("hog", at(millis))), [false, true]);
    }
}
