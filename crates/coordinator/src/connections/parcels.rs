//! What clients and agents say of parcels.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::client::{Error, MOST_COLLECTED};
use stepwise_protocol::control::{ChoreOutput, Command};
use stepwise_protocol::parcel::{Item, ParcelId, Purpose, absent_layouts};

use super::client::Binding;
use crate::Coordinator;
use crate::io::{ConnectionId, Effect};

/// A client is dropped if it says nothing for this long while an agent keeps rows for it. It can read those again. But a step
/// cannot be run again, so fetches are kept for as long as the connection lasts.
const COLLECTOR_SILENCE: Duration = Duration::from_secs(30);

impl Coordinator {
    pub(super) fn parcel_made(
        &mut self,
        depot: (MachineId, ConnectionId),
        purpose: Purpose,
        parcel: ParcelId,
        items: Vec<Item>,
    ) {
        let (contents, mut answered) = (absent_layouts(&items), None);
        match purpose {
            Purpose::Feeds(_) => {}
            Purpose::Fetches(key) => self.visit(key.workspace, |workspace, cx| {
                answered = workspace.note_fetches(cx, key, items, parcel).map(|it| (key.workspace, it));
            }),
            Purpose::Rows(chore) => {
                if let Some(id) = self.cx.chores.remove(&chore) {
                    self.visit(id, |workspace, cx| {
                        answered = workspace.snapshots().reader_of(chore).map(|caller| (id, caller));
                        workspace.chore_ended(cx, chore, Ok(ChoreOutput::Parcel(parcel)));
                    });
                }
            }
        }
        self.cx.announce_parcel(depot, (purpose, parcel), answered, contents);
        let client = self.cx.parcels.client_of(purpose).and_then(|it| self.clients.get(&it));
        if let Some(user) = client.and_then(|it| it.user.clone()) {
            self.cx.out.at_once(Effect::Command(depot.1, Command::Consign(parcel, user)));
        }
    }

    pub(super) fn collected(&mut self, client: ConnectionId, parcels: &[ParcelId]) -> Result<(), Error> {
        if parcels.len() > MOST_COLLECTED {
            return Err(Error::Invalid(format!("a request may name at most {MOST_COLLECTED} parcels")));
        }
        self.dirty.extend(parcels.iter().filter_map(|&id| self.cx.note_collected(client, id)));
        Ok(())
    }

    pub(crate) fn review_parcels(&mut self) {
        let is_silent = |connection: &ConnectionId| {
            self.clients.get(connection).is_some_and(|it| self.cx.now - it.heard_at >= COLLECTOR_SILENCE)
                && self.cx.parcels.uncollected_fetches_of(*connection) == 0
        };
        let silent: BTreeSet<_> = self.cx.parcels.collectors().filter(is_silent).collect();
        silent.into_iter().for_each(|connection| self.hang_up(connection));
        self.cx.sweep_parcels(|connection| {
            self.clients.get(&connection).is_some_and(|it| matches!(it.binding, Binding::Session(..)))
        });
    }
}
