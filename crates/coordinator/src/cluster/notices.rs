//! Whether the shards of a machine that has been given notice will get away in time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use stepwise_protocol::control::Backlog;
use stepwise_protocol::{ShardId, WorkspaceId};

/// Steps are held back if their writes have undone this share of what a machine has sent, since the pause will then never be shorter.
const UNDONE_SHARE: f64 = 0.7;
/// That is judged once it has been sending for this long.
const JUDGED_AFTER: Duration = Duration::from_secs(2);
/// Its shards are sent to other machines once it has seemed for this long that they will not arrive in time.
const LATE_FOR: Duration = Duration::from_secs(2);
/// A task that has reported no backlog for this long is taken to have none.
const BACKLOG_KEPT: Duration = Duration::from_secs(2);
/// Reads go on, even if steps do not, while it needs less than this share of the rest of its notice.
const AMPLE_SHARE: f64 = 0.1;
/// Pieces are confirmed in bursts, so what a link can do is judged over about this long.
const RATE_AVERAGED: Duration = Duration::from_secs(4);
/// A test of a leaving machine's own link sends as much as it has at best carried in this time, within these sizes.
const TEST_PADDING: (Duration, RangeInclusive<usize>) = (Duration::from_millis(100), 32 << 10..=1 << 20);
/// Its destination is to blame if the padding went there and back this many times as fast as its shards are going one way.
const BLAMED_AT: f64 = 2.0;
/// How long such a test holds, and how soon another may follow it.
const TEST_HOLDS: Duration = Duration::from_secs(3);

/// Padding between the leader and a leaving machine, which tells a slow destination from a slow spell of the machine's own link.
#[derive(Clone, Copy, Debug)]
enum LinkTest {
    Sent { at: Duration, bytes: usize },
    Ended { at: Duration, bytes_a_second: f64 },
}

#[derive(Debug, Default)]
pub(crate) struct Notice {
    /// Each task's last report, and when it came.
    backlogs: BTreeMap<u16, (Duration, Backlog)>,
    /// When the last task to begin sending did so, and what all had yet to send then.
    began: (Duration, f64),
    is_tight: bool,
    /// What the tasks have lately sent in a second, and when that was reckoned.
    steady_rate: (f64, Duration),
    /// The most that this has been.
    best_rate: f64,
    /// Whether its shards had set out before it last joined.
    was_interrupted: bool,
    /// The size of each shard that has set out. After an interruption, the tasks report only what is left of them.
    pub shard_bytes: BTreeMap<(WorkspaceId, ShardId), u64>,
    is_committed: bool,
    has_time_for_reads: bool,
    /// The first and the last of the reports by which the shards will be late, unless one since has said otherwise.
    late: Option<(Duration, Duration)>,
    link_test: Option<LinkTest>,
    /// Whether that test has shown its own link to be far quicker than its shards are going.
    is_own_link_well: bool,
}

impl Notice {
    /// The tasks share one link, so only their sums tell. Gives the size of any padding that should test that link.
    pub fn note_backlog(&mut self, task: u16, backlog: Backlog, now: Duration) -> Option<usize> {
        // Half a second says little by itself.
        let earlier = self.backlogs.get(&task).map(|(_, it)| it.bytes_a_second);
        let bytes_a_second = earlier.map_or(backlog.bytes_a_second, |it| it.midpoint(backlog.bytes_a_second));
        // A task's first report may be the first of all, and so show only its own share of the link.
        let is_first = self.backlogs.insert(task, (now, Backlog { bytes_a_second, ..backlog })).is_none();
        let fresh = || self.backlogs.values().filter(|(at, _)| now - *at < BACKLOG_KEPT).map(|(_, it)| it);
        let unsent: f64 = fresh().map(|it| it.unsent_bytes as f64).sum();
        let rate: f64 = fresh().map(|it| it.bytes_a_second as f64).sum();
        if is_first {
            self.began = (now, unsent);
        }
        let (sendable, passed) = (rate * backlog.time_left.as_secs_f64(), now - self.began.0);
        let (sent, gained) = (rate * passed.as_secs_f64(), self.began.1 - unsent);
        self.is_tight |= passed >= JUDGED_AFTER && sent - gained > UNDONE_SHARE * sent;
        self.is_tight |= !is_first && unsent > Backlog::TIGHT_SHARE * sendable;
        // A destination that is silent for a moment says nothing of what the link can do.
        let (steady, reckoned_at) = self.steady_rate;
        let weight =
            if is_first { 1.0 } else { (now - reckoned_at).div_duration_f64(RATE_AVERAGED).min(1.0) };
        self.steady_rate = (steady + weight * (rate - steady), now);
        self.best_rate = self.best_rate.max(self.steady_rate.0);
        let at_best = self.best_rate * backlog.time_left.as_secs_f64();
        self.link_test.take_if(|test| matches!(*test, LinkTest::Ended { at, .. } if now - at >= TEST_HOLDS));
        // Only a rate that was measured after the test is compared with it, since a slow spell may just have ended.
        self.is_own_link_well = matches!(self.link_test, Some(LinkTest::Ended { at, bytes_a_second })
            if now - at >= 2 * Backlog::EVERY && bytes_a_second > BLAMED_AT * rate);
        // While the machine's own link may be what is slow, much that has arrived is given up only with time to spare.
        let allowed =
            if gained > unsent && !self.is_own_link_well { Backlog::TIGHT_SHARE * at_best } else { at_best };
        let whole = if self.was_interrupted { self.shard_bytes.values().sum::<u64>() as f64 } else { 0.0 };
        let afresh = self.began.1.max(whole);
        self.is_committed = unsent <= at_best && afresh > allowed;
        // Once the rate is known, reads that have had to wait do not take the end of the notice either.
        let may_have_time = self.has_time_for_reads || passed < RATE_AVERAGED;
        self.has_time_for_reads = may_have_time && unsent < AMPLE_SHARE * at_best;
        let is_late = unsent > sendable;
        self.late = is_late.then(|| (self.late.map_or(now, |(first, _)| first), now));
        let is_in_doubt = is_late && self.is_committed && afresh <= at_best;
        (is_in_doubt && self.link_test.is_none()).then(|| {
            let (time, sizes) = TEST_PADDING;
            let bytes = ((self.best_rate * time.as_secs_f64()) as usize).clamp(*sizes.start(), *sizes.end());
            self.link_test = Some(LinkTest::Sent { at: now, bytes });
            bytes
        })
    }

    /// So much padding has come back from the machine.
    pub fn note_padding(&mut self, returned: usize, now: Duration) {
        if let Some(LinkTest::Sent { at, bytes }) = self.link_test
            && bytes == returned
        {
            let bytes_a_second = bytes as f64 / (now - at).as_secs_f64();
            self.link_test = Some(LinkTest::Ended { at: now, bytes_a_second });
        }
    }

    /// Its shards had set out before it last joined, and steps may have been held back already.
    pub fn note_interruption(&mut self) {
        (self.was_interrupted, self.is_committed) = (true, true);
    }

    /// Whether steps must neither use its link nor change its rows any more. That lasts, since one step can change them all.
    pub fn is_tight(&self) -> bool {
        self.is_tight || self.was_interrupted
    }

    /// Whether it is sending and has been seen to be short of time, so that no read of its shards may begin.
    pub fn needs_its_link(&self, now: Duration) -> bool {
        self.is_tight
            && !self.has_time_for_reads
            && self.backlogs.values().any(|(at, _)| now - *at < BACKLOG_KEPT)
    }

    /// Whether its shards can still arrive where they are going, and would be too late if they set out again.
    ///
    /// Rule: such shards keep their destinations, for as long as those may answer.
    pub fn is_committed(&self) -> bool {
        self.is_committed
    }

    pub fn was_interrupted(&self) -> bool {
        self.was_interrupted
    }

    /// Whether its shards will not arrive in time even so.
    pub fn is_too_short(&self) -> bool {
        !self.is_committed
            && self.late.is_some_and(|(first, last)| self.is_own_link_well || last - first >= LATE_FOR)
    }
}
