//! Bounds the fetches that the masters keep for retries, over the whole cluster.

use std::collections::BTreeMap;

use stepwise_ledger::change::Edit;
use stepwise_protocol::WorkspaceId;

use crate::context::Context;

/// What all the workspaces that have a session together keep of fetches, for retries.
const KEPT_BYTES_IN_USE: usize = 32 << 20;
/// What all the workspaces that have no session together keep of fetches, for programs that are run again.
const KEPT_BYTES_UNUSED: usize = 16 << 20;
/// A workspace in use keeps this much beyond its fair share if need be, which covers the answers to a session's steps in flight.
const IN_FLIGHT_BYTES: usize = 1280 << 10;
/// What all the workspaces in use together keep on that ground.
const ALL_IN_FLIGHT_BYTES: usize = 80 << 20;

impl Context {
    /// Rule: kept fetches have a bound for the whole cluster. Those who keep the most give way, and no workspace that is in use gives
    /// way to one that is not.
    pub(crate) fn bound_kept_fetches(&mut self, is_in_use: impl Fn(WorkspaceId) -> bool) {
        let weights = self.ledger.workspaces.iter().map(|(&id, state)| (id, state.fetches.weight()));
        let (in_use, unused): (Vec<_>, Vec<_>) = weights.partition(|&(id, _)| is_in_use(id));
        let in_flight =
            fair_share(in_use.iter().map(|it| it.1).collect(), ALL_IN_FLIGHT_BYTES).min(IN_FLIGHT_BYTES);
        for (pool, bound, least) in [(in_use, KEPT_BYTES_IN_USE, in_flight), (unused, KEPT_BYTES_UNUSED, 0)] {
            if total(&pool) > bound {
                // The slack keeps the next steps from costing a record in every workspace.
                self.trim_fetches(pool, bound / 4 * 3, least);
            }
        }
    }

    /// Divides the room among the users, and each user's part among that user's workspaces.
    fn trim_fetches(&mut self, pool: Vec<(WorkspaceId, usize)>, room: usize, least: usize) {
        let mut by_user = BTreeMap::<_, Vec<_>>::new();
        pool.into_iter().for_each(|it| by_user.entry(self.tenant_id(it.0)).or_default().push(it));
        let for_a_user = fair_share(by_user.values().map(|own| total(own)).collect(), room);
        for own in by_user.into_values() {
            let most = fair_share(own.iter().map(|it| it.1).collect(), for_a_user).max(least);
            for (id, _) in own.into_iter().filter(|it| it.1 > most) {
                self.edit(id, Edit::TrimFetches(most));
            }
        }
    }
}

fn total(weights: &[(WorkspaceId, usize)]) -> usize {
    weights.iter().map(|it| it.1).sum()
}

/// The most that each may have, if those who want less leave the rest to the others.
fn fair_share(mut wants: Vec<usize>, room: usize) -> usize {
    wants.sort_unstable();
    let mut left = room;
    for (served, &want) in wants.iter().enumerate() {
        let even = left / (wants.len() - served);
        if want > even {
            return even;
        }
        left -= want;
    }
    room
}
