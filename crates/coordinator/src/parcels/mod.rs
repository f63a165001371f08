//! The leader's list of the [parcels](stepwise_protocol::parcel) that agents keep, and of whose they are.

mod messages;

use std::collections::BTreeMap;

use stepwise_protocol::WorkspaceId;
use stepwise_protocol::parcel::{ParcelId, Purpose};

use crate::io::ConnectionId;
use crate::outbox::Caller;

/// Against a user's queued bytes, each parcel that waits to be collected counts as this much more than it holds.
const PARCEL_OVERHEAD_BYTES: usize = 4 << 10;

#[derive(Debug, Default)]
pub(super) struct Parcels {
    entries: BTreeMap<Purpose, Entry>,
    purposes: BTreeMap<ParcelId, Purpose>,
    /// What waits to be collected in each workspace. Feeds are counted with their steps.
    uncollected: BTreeMap<WorkspaceId, usize>,
    /// The fetches among that, for each client.
    uncollected_fetches: BTreeMap<ConnectionId, usize>,
}

#[derive(Debug)]
struct Entry {
    workspace: WorkspaceId,
    caller: Caller,
    /// The agent's connection, with which the parcel ends.
    agent: ConnectionId,
    /// A parcel for feeds has none until its agent has made it.
    id: Option<ParcelId>,
    bytes: usize,
    forwarded_bytes: usize,
    is_filled: bool,
}

impl Parcels {
    pub fn has(&self, purpose: Purpose) -> bool {
        self.entries.contains_key(&purpose)
    }

    pub fn uncollected_in(&self, workspace: WorkspaceId) -> usize {
        self.uncollected.get(&workspace).copied().unwrap_or(0)
    }

    pub fn uncollected_fetches_of(&self, client: ConnectionId) -> usize {
        self.uncollected_fetches.get(&client).copied().unwrap_or(0)
    }

    /// The client of each parcel that waits to be collected.
    pub fn collectors(&self) -> impl Iterator<Item = ConnectionId> {
        let answers = self.entries.iter().filter(|(purpose, _)| !matches!(purpose, Purpose::Feeds(_)));
        answers.map(|(_, entry)| entry.caller.connection)
    }

    pub fn client_of(&self, purpose: Purpose) -> Option<ConnectionId> {
        Some(self.entries.get(&purpose)?.caller.connection)
    }

    /// The id of a parcel for feeds, once it is full.
    pub fn filled(&self, purpose: Purpose) -> Option<ParcelId> {
        self.entries.get(&purpose).filter(|entry| entry.is_filled)?.id
    }

    /// Gives the workspace in which a step may now be launched.
    pub fn note_filled(&mut self, id: ParcelId) -> Option<WorkspaceId> {
        let entry = self.entry(id)?;
        entry.is_filled = true;
        Some(entry.workspace)
    }

    fn entry(&mut self, id: ParcelId) -> Option<&mut Entry> {
        self.entries.get_mut(self.purposes.get(&id)?)
    }

    /// Adds a parcel to the totals, or takes it from them.
    fn count(&mut self, purpose: Purpose, entry: &Entry, change: fn(usize, usize) -> Option<usize>) {
        fn update<K: Ord>(totals: &mut BTreeMap<K, usize>, key: K, change: impl Fn(usize) -> Option<usize>) {
            let total = change(totals.remove(&key).unwrap_or(0)).expect("each parcel is counted once");
            totals.extend((total > 0).then_some((key, total)));
        }
        let change = |total| change(total, entry.bytes + PARCEL_OVERHEAD_BYTES);
        if !matches!(purpose, Purpose::Feeds(_)) {
            update(&mut self.uncollected, entry.workspace, change);
        }
        if matches!(purpose, Purpose::Fetches(_)) {
            update(&mut self.uncollected_fetches, entry.caller.connection, change);
        }
    }

    fn add(
        &mut self,
        purpose: Purpose,
        (workspace, caller): (WorkspaceId, Caller),
        agent: ConnectionId,
        bytes: usize,
    ) {
        let entry = Entry { workspace, caller, agent, id: None, bytes, forwarded_bytes: 0, is_filled: false };
        self.count(purpose, &entry, usize::checked_add);
        assert!(self.entries.insert(purpose, entry).is_none(), "no two parcels have one purpose");
    }
}
