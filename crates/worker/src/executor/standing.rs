//! How far a workspace has come, and so which of its steps a process may still hold anything of.

use std::collections::{BTreeMap, VecDeque};

use stepwise_program::Seat;
use stepwise_protocol::control::Abort;
use stepwise_protocol::step::Watermark;
use stepwise_protocol::{Epoch, StepKey, Ticket, WorkspaceId};

#[derive(Default)]
pub(super) struct Standing {
    pub epoch: Epoch,
    /// Every ticket up to this one has ended, apart from the overtaken ones.
    pub committed: Ticket,
    overtaken: Vec<Ticket>,
    /// The tickets that have been launched here and have not committed, ascending.
    launched: VecDeque<(Ticket, Seat)>,
    /// False from losing the leader until a leader names the epoch again.
    pub open: bool,
    /// The latest in the epoch. Launches and transfers of the attempts that it has ended may still be on their way.
    pub abort: Option<Box<Abort>>,
}

impl Standing {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, ..Self::default() }
    }

    pub fn reopen(&mut self) {
        if !std::mem::replace(&mut self.open, true) {
            self.launched.clear();
        }
    }

    /// Watermarks come by several ways, and so in any order. A ticket has been passed once any of them says so.
    pub fn note(&mut self, watermark: &Watermark) {
        self.overtaken.retain(|&ticket| !watermark.has_passed(ticket));
        self.overtaken
            .extend(watermark.open.iter().filter(|&&it| it > self.committed && it <= watermark.committed));
        self.committed = self.committed.max(watermark.committed);
        self.launched.retain(|(ticket, _)| *ticket > self.committed || self.overtaken.contains(ticket));
    }

    pub fn has_passed(&self, ticket: Ticket) -> bool {
        ticket <= self.committed && !self.overtaken.contains(&ticket)
    }

    pub fn note_launch(&mut self, ticket: Ticket, seat: Seat) {
        self.launched.insert(self.launched.partition_point(|&it| it < (ticket, seat)), (ticket, seat));
    }

    pub fn has_launched(&self, ticket: Ticket, seat: Seat) -> bool {
        self.launched.binary_search(&(ticket, seat)).is_ok()
    }
}

/// The leader launches nothing in an epoch until every machine that is not absent has entered it, so a later one does not count.
pub(super) fn is_live(standings: &BTreeMap<WorkspaceId, Standing>, key: StepKey) -> bool {
    standings.get(&key.workspace).is_some_and(|at| {
        at.open
            && at.epoch == key.epoch
            && !at.has_passed(key.ticket)
            && at.abort.as_ref().is_none_or(|abort| !abort.has_ended(key))
    })
}
