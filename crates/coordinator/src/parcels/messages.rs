//! What agents and clients say of parcels, and are told of them.

use stepwise_program::MachineId;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{Error, NEWS, Reply};
use stepwise_protocol::control::Command;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::parcel::{DepotAnswer, DepotRequest, Layout, Parcel, ParcelId, Purpose, bytes_of};

use super::Entry;
use crate::context::Context;
use crate::io::{ConnectionId, Effect};
use crate::outbox::Caller;

impl Context {
    /// Has a machine make a parcel for a step's feeds. Its client is then told to fill it.
    pub fn invite_feeds(
        &mut self,
        (workspace, caller): (WorkspaceId, Caller),
        machine: MachineId,
        layouts: Vec<Layout>,
    ) -> Option<Purpose> {
        let (agent, number) = (self.members.connection(machine)?, self.fresh_id());
        self.parcels.add(Purpose::Feeds(number), (workspace, caller), agent, bytes_of(&layouts));
        self.command_at_once(machine, Command::Expect(workspace, number, layouts));
        Some(Purpose::Feeds(number))
    }

    /// The machine that has a parcel, unless it has gone.
    pub fn depot_of(&self, purpose: Purpose) -> Option<MachineId> {
        self.members.by_connection.get(&self.parcels.entries.get(&purpose)?.agent).copied()
    }

    /// Tells a client of a parcel that a machine has made, or discards it if nobody waits for it. `answered` is the call that its
    /// `contents` answer.
    pub fn announce_parcel(
        &mut self,
        (machine, agent): (MachineId, ConnectionId),
        (purpose, id): (Purpose, ParcelId),
        answered: Option<(WorkspaceId, Caller)>,
        contents: Vec<Layout>,
    ) {
        if let Some(call) = answered {
            self.parcels.add(purpose, call, agent, bytes_of(&contents));
        }
        let Some(entry) = self.parcels.entries.get_mut(&purpose) else {
            return self.out.at_once(Effect::Command(agent, Command::Discard(None, id)));
        };
        entry.id = Some(id);
        self.parcels.purposes.insert(id, purpose);
        let (caller, address) = (entry.caller, self.members.machines[machine.index()].upload_address.clone());
        let parcel = Parcel { id, address, contents: answered.map(|_| contents) };
        self.tell(caller.connection, Reply::Parcel(caller.call, parcel));
    }

    pub fn discard_parcel(&mut self, purpose: Purpose) {
        let Some(entry) = self.parcels.entries.remove(&purpose) else { return };
        self.parcels.count(purpose, &entry, usize::checked_sub);
        if let Some(id) = entry.id {
            self.parcels.purposes.remove(&id);
            self.command_on(entry.agent, Command::Discard(Some(entry.workspace), id));
        }
    }

    /// Discards a parcel that its client has done with, and gives its workspace.
    pub fn note_collected(&mut self, client: ConnectionId, id: ParcelId) -> Option<WorkspaceId> {
        let workspace = self.parcels.entry(id).filter(|it| it.caller.connection == client)?.workspace;
        self.discard_parcel(self.parcels.purposes[&id]);
        Some(workspace)
    }

    /// Passes a client's request on to an agent that it cannot reach. No byte of a parcel is forwarded twice, so the
    /// user's limits bound what waits in the leader.
    ///
    /// A client awaits every piece that it has asked for, so the leader answers as the depot would for a parcel that it has discarded.
    pub fn forward_request(&mut self, client: ConnectionId, request: DepotRequest) -> Result<(), Error> {
        let (id, bytes) = match &request {
            DepotRequest::Ping => return Ok(()),
            &DepotRequest::Get(id, _, bytes) => (id, bytes),
            DepotRequest::Put(id, _, piece) => (*id, piece.bytes().len()),
        };
        let Some(entry) = self.parcels.entry(id).filter(|it| it.caller.connection == client) else {
            self.tell(client, Reply::Forwarded(DepotAnswer::Gone(id)));
            return Err(Error::Invalid("the connection has no such parcel".into()));
        };
        entry.forwarded_bytes = entry.forwarded_bytes.saturating_add(bytes.max(1));
        if entry.forwarded_bytes > entry.bytes {
            return Err(Error::Invalid("the whole parcel has been forwarded already".into()));
        }
        Probe::PieceForwarded.hit();
        let (agent, workspace) = (entry.agent, entry.workspace);
        if let Some(&machine) = self.members.by_connection.get(&agent) {
            self.health.note_bulk(machine);
        }
        self.command_on(agent, Command::Forward(workspace, request));
        Ok(())
    }

    pub fn forward_answer(&mut self, answer: DepotAnswer) {
        if let DepotAnswer::Piece(id, ..) | DepotAnswer::Taken(id, _) | DepotAnswer::Gone(id) = answer
            && let Some(client) = self.parcels.entry(id).map(|entry| entry.caller.connection)
        {
            self.tell(client, Reply::Forwarded(answer));
        }
    }

    /// Discards the parcels whose agents have gone, or whose clients no longer have a session.
    ///
    /// Rule: a user who has lost access to a workspace collects nothing more of it.
    pub fn sweep_parcels(&mut self, has_session: impl Fn(ConnectionId) -> bool) {
        let is_over = |it: &Entry| {
            !has_session(it.caller.connection)
                || !self.members.by_connection.contains_key(&it.agent)
                || !self.ledger.workspaces.contains_key(&it.workspace)
        };
        let over = self.parcels.entries.iter().filter(|(_, entry)| is_over(entry));
        for (purpose, client, id) in Vec::from_iter(over.map(|(&key, it)| (key, it.caller.connection, it.id)))
        {
            self.discard_parcel(purpose);
            if let Some(id) = id.filter(|_| has_session(client)) {
                self.tell(client, Reply::Forwarded(DepotAnswer::Gone(id)));
            }
        }
    }

    fn command_on(&mut self, agent: ConnectionId, command: Command) {
        if self.members.by_connection.contains_key(&agent) {
            self.out.at_once(Effect::Command(agent, command));
        }
    }

    /// It need not wait for the log, since a client shows nothing of a parcel until its call has an answer.
    fn tell(&mut self, client: ConnectionId, news: Reply) {
        self.out.at_once(Effect::Reply(client, NEWS, Ok(news)));
    }
}
