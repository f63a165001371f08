//! Spreads over several ticks the work that falls due for every workspace at once, as after an election or the loss of a machine.

use std::time::Duration;

use stepwise_protocol::WorkspaceId;

/// No more workspaces have a turn in a tick once their upkeep has gone through this many keys, shards and tasks.
const WORK_A_TICK: usize = 100_000;
/// The workspaces that are awake rest this long between two scans of their shards, for each copy that they have together.
const REST_A_COPY: Duration = Duration::from_micros(6);
/// Idle workspaces are looked at one after another, with this much time for each copy of a shard. A look takes a twentieth of that.
const NAP_A_COPY: Duration = Duration::from_micros(20);
/// A shorter nap is not taken, so the idle workspaces of a small cluster miss no tick.
const SHORTEST_NAP: Duration = Duration::from_millis(100);

/// Workspaces ask in the order of their ids. Each tick goes on where the last stopped, so that none is starved.
#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    work: usize,
    first_due: Option<WorkspaceId>,
    first_refused: Option<WorkspaceId>,
    /// When the last of the idle workspaces is to be looked at.
    booked_until: Duration,
    /// How many workspaces are awake in this tick, and their copies of shards.
    awake: (usize, usize),
}

impl Upkeep {
    pub fn tick(&mut self) {
        *self = Self { first_due: self.first_refused, booked_until: self.booked_until, ..Self::default() };
    }

    pub fn note_awake(&mut self, copies: usize) {
        self.awake = (self.awake.0 + 1, self.awake.1 + copies);
    }

    /// Rule: scans that fall due by the clock leave most of the leader's time to its inputs. A small workspace does not wait for large ones.
    pub fn rest_after_scan(&self, copies: usize) -> Duration {
        REST_A_COPY * (copies * self.awake.0).min(self.awake.1) as u32
    }

    /// When an idle workspace is next looked at, unless that is at once.
    pub fn book_nap(&mut self, now: Duration, work: usize) -> Option<Duration> {
        self.booked_until = self.booked_until.max(now) + NAP_A_COPY * work as u32;
        Some(self.booked_until).filter(|&end| end >= now + SHORTEST_NAP)
    }

    /// Gives back the time of a nap that has ended early, so that interruptions do not lengthen the later ones.
    pub fn cancel_nap(&mut self, work: usize) {
        self.booked_until = self.booked_until.saturating_sub(NAP_A_COPY * work as u32);
    }

    /// Whether a workspace may do its upkeep in this tick.
    pub fn has_turn(&mut self, id: WorkspaceId) -> bool {
        if self.work >= WORK_A_TICK {
            self.first_refused.get_or_insert(id);
        }
        self.first_refused.is_none() && Some(id) >= self.first_due
    }

    pub fn charge(&mut self, work: usize) {
        self.work += work;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_workspace_that_always_has_much_to_do_starves_no_other() {
        let (mut upkeep, mut turns) = (Upkeep::default(), Vec::new());
        for _ in 0..6 {
            upkeep.tick();
            for id in 0..3 {
                if upkeep.has_turn(WorkspaceId(id)) {
                    upkeep.charge(WORK_A_TICK);
                    turns.push(id);
                }
            }
        }
        assert_eq!(turns, [0, 1, 2, 0, 1, 2]);
    }
}
