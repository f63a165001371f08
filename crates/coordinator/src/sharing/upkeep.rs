//! Spreads over several ticks the work that falls due for every workspace at once, as after an election or the loss of a machine.

use stepwise_protocol::WorkspaceId;

/// No more workspaces have a turn in a tick once their upkeep has gone through this many keys, shards and tasks.
const WORK_A_TICK: usize = 100_000;

/// Workspaces ask in the order of their ids. Each tick goes on where the last stopped, so that none is starved.
#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    work: usize,
    first_due: Option<WorkspaceId>,
    first_refused: Option<WorkspaceId>,
}

impl Upkeep {
    pub fn tick(&mut self) {
        *self = Self { first_due: self.first_refused, ..Self::default() };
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
