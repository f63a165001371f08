//! Who is let in: the limit on connections, revoked users, and workspaces that are somebody else's.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{Error, Open, Priority};
use stepwise_protocol::limits::Limit;

use super::client::{Access, Binding, Client};
use crate::Coordinator;
use crate::context::Context;
use crate::io::{ConnectionId, Effect};
use crate::outbox::Caller;

/// How long a connection beyond its user's limit is kept, so that it can be told why.
const TIME_TO_BE_TOLD: Duration = Duration::from_secs(2);
/// Connections leave one part in this many of the files that a master may have open.
const FILES_SHARE: u64 = 4;

impl Access {
    pub fn check(&self, cx: &Context, user: Option<&str>) -> Result<(), Error> {
        cx.check_standing(user)?;
        self.excess.as_ref().map_or(Ok(()), |(exceeded, _)| Err(exceeded.clone().into()))
    }
}

/// Why the workspace with this stem cannot be recovered. Nobody can tell whose it is, so a user learns no more than its name
/// and the version of its format.
pub(crate) fn describe_damage(ledger: &Ledger, stem: &str, reason: &str, user: Option<&str>) -> String {
    match user {
        None => reason.into(),
        Some(_) if let Some(why) = ledger.public_damage.get(stem) => {
            format!("a file of '{stem}' cannot be read: {why}")
        }
        Some(_) => format!(
            "a file of '{stem}' is missing or damaged, and an operator's `stepwise status` says which"
        ),
    }
}

impl Coordinator {
    /// The highest priority among each connected user's sessions.
    pub fn priorities(&self) -> BTreeMap<&str, Priority> {
        let mut priorities = BTreeMap::new();
        for client in self.clients.values() {
            if let (Some(user), Binding::Session(id, _)) = (&client.user, &client.binding)
                && self.workspaces.contains_key(id)
            {
                let highest = priorities.entry(user.as_str()).or_insert(Priority::Low);
                *highest = self.cx.priority(*id).max(*highest);
            }
        }
        priorities
    }

    /// The name of the workspace in which a connection has its session.
    pub fn workspace_of(&self, connection: ConnectionId) -> Option<&str> {
        let (Binding::Session(id, _) | Binding::Unshared(id)) = self.clients.get(&connection)?.binding else {
            return None;
        };
        Some(&self.cx.ledger.workspaces.get(&id)?.metadata.name)
    }

    /// How much of something a user may have.
    pub fn limit(&self, user: Option<&str>, limit: Limit) -> u64 {
        self.cx.limit(user, limit)
    }

    pub(crate) fn client_connected(&mut self, connection: ConnectionId, user: Option<String>) {
        let admitted = || self.clients.values().filter(|it| it.access.excess.is_none());
        let own = admitted().filter(|it| it.user == user).count();
        // Rule: connections leave the master files for its log and its store, and no user takes over half of the rest. Neither bound
        // depends on who came first, so all whom one leader has admitted fit under the next.
        let for_connections = self.cx.settings.open_files - self.cx.settings.open_files / FILES_SHARE;
        let others = admitted().count() - own + self.cx.members.by_connection.len();
        let share = for_connections.saturating_sub(others as u64).min(for_connections / 2);
        // The masters' own dashboards connect as operators, and an operator must be able to undo any limit.
        let most = if user.is_some() {
            self.cx.limit(user.as_deref(), Limit::Connections).min(share)
        } else {
            u64::MAX
        };
        let exceeded = Limit::Connections.check(own as u64 + 1, most).err();
        let excess = exceeded.map(|exceeded| (exceeded, self.cx.now + TIME_TO_BE_TOLD));
        self.clients.insert(connection, Client::new(user, Access { excess }, self.cx.ledger.serial));
    }

    /// Checks that a workspace is the one that an `Open` means.
    ///
    /// Rule: a user enters another's workspace only by naming its owner, since anyone can make a workspace with a
    /// tempting name and share it.
    pub(crate) fn check_owner(&self, user: Option<&str>, id: WorkspaceId, open: &Open) -> Result<(), Error> {
        let (metadata, name) = (self.cx.metadata(id), &open.workspace);
        match (&open.owner, &metadata.owner) {
            (Some(meant), _) if !metadata.belongs_to(meant, user) => {
                Err(Error::Denied(format!("the workspace '{name}' does not belong to the user '{meant}'")))
            }
            (None, Some(owner)) if user.is_some_and(|user| user != owner) => Err(Error::Denied(format!(
                "the workspace '{name}' belongs to the user '{owner}', who can read and change all of it. \
                 Connect with owner='{owner}' if you mean that, or choose another name"
            ))),
            _ => Ok(()),
        }
    }

    /// Ends the sessions of revoked users, with their running steps, and closes connections that were one too many.
    pub(crate) fn expel_clients(&mut self) {
        let revoked: Vec<_> = self.cx.revoked_users().collect();
        let must_go = |client: &Client| {
            let is_revoked = client.user.as_deref().is_some_and(|user| revoked.contains(&user));
            // A connection with no session stays, so that it hears the reason and does not just try again.
            (is_revoked && !matches!(client.binding, Binding::None))
                || client.access.excess.as_ref().is_some_and(|(_, until)| self.cx.now >= *until)
        };
        let expelled: Vec<_> = self.clients.iter().filter(|(_, it)| must_go(it)).map(|(&id, _)| id).collect();
        expelled.into_iter().for_each(|connection| self.hang_up(connection));
    }

    /// Follows the end of a session whose user has lost access. Its calls have been forgotten, and only hanging up ends those.
    pub(crate) fn shut_out(&mut self, connection: ConnectionId, id: WorkspaceId) {
        let Some(client) = self.clients.get_mut(&connection) else { return };
        client.binding = Binding::Unshared(id);
        if client.unanswered > 0 {
            self.hang_up(connection);
        }
    }

    /// If access has been given back meanwhile, the client only has to open its session again.
    pub(crate) fn refuse_unshared(&mut self, caller: Caller, id: WorkspaceId) {
        let metadata = self.cx.metadata(id);
        if metadata.admits(self.clients[&caller.connection].user.as_deref()) {
            return self.hang_up(caller.connection);
        }
        let why = format!("the workspace '{}' is no longer shared with you", metadata.name);
        self.cx.out.refuse(caller, Error::Denied(why));
    }

    pub(super) fn hang_up(&mut self, connection: ConnectionId) {
        self.cx.out.at_once(Effect::Close(connection));
        self.client_left(connection);
    }

    pub(crate) fn count_usage(&mut self) {
        let cx = &self.cx;
        let usage =
            self.workspaces.iter().map(|(&id, workspace)| ((cx.tenant_id(id), id), workspace.usage(cx)));
        let usage = usage.collect();
        self.cx.tenants.replace_usage(usage);
    }
}
