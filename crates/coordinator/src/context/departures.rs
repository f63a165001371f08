//! Stops counting on the machines that have left.
//!
//! A machine that is away counts as one that will come back: it shows as down, calls up a spare, and makes a step that would fit
//! with it wait where it would otherwise be refused. Where machines come and go under ever new names, that must end.

use std::time::Duration;

use stepwise_ledger::Presence;
use stepwise_ledger::change::Change;

use super::Context;

/// How long a machine is expected back, if another has taken its place.
const REPLACED_AFTER: Duration = Duration::from_secs(10 * 60);
/// How long it is expected back if none has. The cluster has then shrunk.
const GONE_AFTER: Duration = Duration::from_secs(24 * 60 * 60);

impl Context {
    /// Forgets the machines that have been away for long enough, the earliest first, unless they have a copy of a shard.
    pub fn forget_departed_machines(&mut self) {
        let away = self.machines().filter(|(_, entry)| entry.presence == Presence::Away);
        let away = away.map(|(id, _)| (self.members.machines[id.index()].heard.unwrap_or_default(), id));
        let mut away: Vec<_> = away.filter(|&(heard, _)| self.now - heard >= REPLACED_AFTER).collect();
        away.sort_unstable();
        let mut replaced = self.machines().count().saturating_sub(self.ledger.most_present);
        // A spare stands in only for a machine that is still expected.
        let has_spares = self.machines().any(|(_, entry)| entry.spare && entry.presence == Presence::Present);
        for (heard, id) in away {
            let is_gone = !has_spares && self.now - heard >= GONE_AFTER;
            if (replaced > 0 || is_gone) && !self.has_any_copy(id) {
                let entry = &self.ledger.machines[id.index()];
                tracing::info!(machine = entry.name, "stopped expecting a machine back");
                self.record(Change::Machine { id, spare: entry.spare, presence: Presence::Forgotten });
                replaced = replaced.saturating_sub(1);
            }
        }
    }
}
