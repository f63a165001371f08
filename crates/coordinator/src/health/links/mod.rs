//! Decides which links between workers plans go round, and what to do where there is no way round.

mod remedies;

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;

use super::penalty::Penalty;
use super::trials::Evidence;

/// A link's ends, the lower first.
pub type Link = (MachineId, MachineId);

#[derive(Debug, Default)]
pub(super) struct Links {
    /// What has been found of each slow one. Once plans go round it, it is no longer timed.
    slow: BTreeMap<Link, Evidence>,
    avoided: Vec<Link>,
    evacuated: Option<MachineId>,
    /// Plans go round a cut, so nothing shows that it has healed. This is when they next try the links again.
    retry_cuts_at: Option<Duration>,
    cut_penalty: Penalty,
}

impl Links {
    pub fn avoided(&self) -> &[Link] {
        &self.avoided
    }

    pub fn evacuated(&self) -> Option<MachineId> {
        self.evacuated
    }

    pub fn note_cut(&mut self, now: Duration) {
        self.retry_cuts_at.get_or_insert_with(|| self.cut_penalty.impose(now));
    }

    pub fn slow(&self) -> impl Iterator<Item = Evidence> {
        self.slow.values().copied()
    }
}
