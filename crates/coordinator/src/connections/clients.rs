//! Clients' connections, and the opening of sessions.

use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_ledger::manifest::{new_folder, stem_of_folder, stem_of_name};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{
    Allowance, CallId, ClusterIdentity, Error, FIRST_UNASKED_PING, NEWS, Open, Progress, Reply, Request,
    Subject, Work,
};

use super::client::{Binding, Client, Setting};
use crate::Coordinator;
use crate::connections::access::describe_damage;
use crate::io::{ConnectionId, Effect};
use crate::outbox::Caller;
use crate::settings::NAME_BYTES;
use crate::workspace::Workspace;

/// How long a new leader keeps new sessions waiting while it compares its log with the store.
const FENCE_WAIT: Duration = Duration::from_secs(1);
/// How long a new session waits to learn whether its workspace is about to roll back.
const INVENTORY_WAIT: Duration = Duration::from_secs(5);

/// Who pays for the opening of a session.
fn opener(user: Option<&str>, open: &Open) -> Subject {
    user.map_or_else(|| Subject::Workspace(open.workspace.clone()), |user| Subject::User(user.into()))
}

impl Coordinator {
    pub(crate) fn request(&mut self, caller: Caller, request: Request) {
        if !self.keeps_order_of_settings(caller.connection, &request) {
            return self.hang_up(caller.connection);
        }
        let Some(client) = self.clients.get_mut(&caller.connection) else { return };
        client.heard_at = self.cx.now;
        if caller.call == NEWS {
            // Its answer would pass for news, which waits for no witness.
            return self.hang_up(caller.connection);
        }
        if matches!(
            request,
            Request::Ping
                | Request::Collected(_)
                | Request::Forward(_)
                | Request::Status
                | Request::Greet
                | Request::Drain(..)
                | Request::Allow(..)
                | Request::Revoke(_)
        ) {
            client.cluster_calls.insert(caller.call);
        } else {
            client.unanswered += 1;
        }
        if matches!(request, Request::Submit(_)) {
            client.next_step = CallId(caller.call.0.saturating_add(1));
        }
        if let Err(error) = client.access.check(&self.cx, client.user.as_deref()) {
            return self.cx.out.refuse(caller, error);
        }
        match (request, &client.binding) {
            (Request::Greet, _) => self.cx.out.reply(caller, Ok(Reply::Done)),
            (Request::Ping, _) => {
                let answer = self.answer_ping(caller);
                self.cx.out.reply(caller, Ok(answer))
            }
            (Request::Collected(parcels), _) => {
                let outcome = self.collected(caller.connection, &parcels).map(|()| Reply::Done);
                self.cx.out.at_once(Effect::Reply(caller.connection, caller.call, outcome));
            }
            (Request::Forward(request), _) => {
                let outcome = self.cx.forward_request(caller.connection, request).map(|()| Reply::Done);
                self.cx.out.at_once(Effect::Reply(caller.connection, caller.call, outcome));
            }
            (Request::Status, _) => {
                let user = client.user.clone();
                let status = self.cx.check_may_watch(user.as_deref()).map(|()| self.status(user.as_deref()));
                self.cx.out.reply(caller, status.map(Reply::Status));
            }
            (Request::Drain(..), _) if client.user.is_some() => {
                self.cx
                    .out
                    .refuse(caller, Error::Denied("draining a machine takes a node's credentials".into()));
            }
            (Request::Drain(name, draining), _) => {
                let outcome = self.drain(&name, draining);
                self.cx.out.reply(caller, outcome);
            }
            (Request::Allow(..) | Request::Revoke(_), _) if client.user.is_some() => {
                let why = "quotas, priorities and revocations are set with the nodes' credentials";
                self.cx.out.refuse(caller, Error::Denied(why.into()));
            }
            (Request::Allow(subject, allowance), _) => {
                self.durability.allow(&mut self.cx, caller, subject, allowance)
            }
            (Request::Revoke(user), _) => {
                let revocation = Allowance { is_revoked: true, ..Allowance::default() };
                self.request(caller, Request::Allow(Subject::User(user), revocation));
                self.expel_clients();
            }
            (Request::Watch(watch, on_behalf_of), _) => {
                let user = client.user.clone().or(on_behalf_of);
                if let Err(error) = self.watch(caller, watch, user.as_deref()) {
                    self.cx.out.refuse(caller, error);
                }
            }
            (Request::Open(open), Binding::None) => {
                client.binding = Binding::Opening(caller, Box::new(open), self.cx.now);
                self.opening.insert(caller.connection);
            }
            (Request::Open(_), _) => self.refuse_as_invalid(caller, "the connection already has a session"),
            (request, &Binding::Session(id, session)) if self.workspaces.contains_key(&id) => {
                self.visit(id, |workspace, cx| workspace.request(cx, session, caller, request));
            }
            (_, &Binding::Unshared(id)) if self.workspaces.contains_key(&id) => {
                self.refuse_unshared(caller, id)
            }
            (_, Binding::Session(..) | Binding::Unshared(_)) => {
                self.refuse_as_invalid(caller, "the workspace has been dropped")
            }
            _ => self.refuse_as_invalid(caller, "a session must be open first"),
        }
    }

    /// Rule: a connection changes no setting that another has changed since it was made. Its client may have given it up, sent the
    /// request again and gone on to undo it. A client that is still there connects again and repeats its request.
    fn keeps_order_of_settings(&mut self, connection: ConnectionId, request: &Request) -> bool {
        let Some(setting) = Setting::changed_by(request) else { return true };
        let Some(own) = self.clients.get(&connection).filter(|it| it.user.is_none()) else { return true };
        // A session's next connection shuts out the last.
        if matches!(own.binding, Binding::None) && own.overtaken.contains(&setting) {
            return false;
        }
        for (_, other) in self.clients.iter_mut().filter(|(id, _)| **id != connection) {
            if other.user.is_none() && matches!(other.binding, Binding::None) {
                other.overtaken.insert(setting.clone());
            }
        }
        true
    }

    fn answer_ping(&self, Caller { connection, call }: Caller) -> Reply {
        let client = &self.clients[&connection];
        let progress = match client.binding {
            Binding::Session(id, session) => self.workspaces.get(&id).map(|workspace| {
                let first = (call >= FIRST_UNASKED_PING).then_some(client.next_step);
                let arriving = first.and_then(|first| workspace.arriving_steps(&self.cx, session, first));
                Progress { arriving, ..workspace.progress(&self.cx, connection) }
            }),
            Binding::None | Binding::Opening(..) | Binding::Unshared(_) => None,
        };
        let mut progress = progress.unwrap_or_else(|| {
            let cluster =
                ClusterIdentity { store: self.cx.ledger.store, masters: self.cx.leadership.masters.clone() };
            Progress { now: self.cx.now, cluster: Some(cluster.into()), ..Progress::default() }
        });
        if self.durability.holds_request(&self.cx, connection) {
            (progress.work, progress.store_calls) = (Work::Store(None), None);
        }
        Reply::Progress(progress)
    }

    pub(crate) fn backlogged(&mut self, connection: ConnectionId, is_behind: bool) {
        if let Some(&Client { binding: Binding::Session(id, session), .. }) = self.clients.get(&connection) {
            self.visit(id, |workspace, _| workspace.note_backlog(session, connection, is_behind));
        }
    }

    pub(crate) fn client_left(&mut self, connection: ConnectionId) {
        self.opening.remove(&connection);
        if let Some(Client { binding: Binding::Session(id, session), .. }) = self.clients.remove(&connection)
        {
            self.visit(id, |workspace, cx| workspace.close(cx, session, connection));
        }
    }

    /// Hands every reply to a session to the gate, and adds those that the gate now lets through.
    pub(crate) fn withhold_replies(&mut self, mut effects: Vec<Effect>) -> Vec<Effect> {
        let replies = effects.extract_if(.., |effect| {
            let Effect::Reply(connection, call, _) = effect else { return false };
            let Some(client) = self.clients.get_mut(connection) else { return true };
            if *call == NEWS || client.cluster_calls.remove(call) {
                return false;
            }
            client.unanswered = client.unanswered.saturating_sub(1);
            matches!(client.binding, Binding::Session(id, _) if self.workspaces.contains_key(&id))
        });
        for reply in replies.collect::<Vec<_>>() {
            if let Effect::Reply(connection, ..) = reply
                && let Some(&Client { binding: Binding::Session(id, _), .. }) = self.clients.get(&connection)
            {
                self.workspaces[&id].durability.reply_when_witnessed(&mut self.cx, reply);
            }
        }
        let (ledger, now, patience) = (&self.cx.ledger, self.cx.now, self.cx.settings.patience);
        let proven = |id| self.workspaces[&id].durability.proven_change_count(&ledger.workspaces[&id]);
        let overdue =
            self.cx.gate.release_witnessed(proven, |since| now - since >= 2 * patience, &mut effects);
        // As when a leader dies, the client will ask again for whatever it still wants.
        for connection in overdue {
            effects.push(Effect::Close(connection));
            self.client_left(connection);
        }
        effects
    }

    /// Answers each `Open` that need wait no longer.
    pub(crate) fn open_sessions(&mut self) {
        for connection in std::mem::take(&mut self.opening) {
            let client = self.clients.get_mut(&connection).expect("a client that leaves stops opening");
            let user = client.user.clone();
            let Binding::Opening(caller, open, arrived) =
                std::mem::replace(&mut client.binding, Binding::None)
            else {
                continue;
            };
            self.payer.set(Some(opener(user.as_deref(), &open)));
            let binding = match self.open(caller, &open, user, self.cx.now - arrived) {
                Ok(Some(id)) => Binding::Session(id, open.session),
                Ok(None) => {
                    self.opening.insert(connection);
                    Binding::Opening(caller, open, arrived)
                }
                Err(Error::Unavailable(why))
                    if self.clients.get(&connection).is_some_and(|it| it.has_begun_opening) =>
                {
                    self.cx.out.refuse(caller, Error::Unconfirmed(why));
                    Binding::None
                }
                Err(error) => {
                    self.cx.out.refuse(caller, error);
                    Binding::None
                }
            };
            self.clients.entry(connection).and_modify(|client| client.binding = binding);
        }
    }

    /// Gives the session's workspace, or none if it is too soon to say.
    fn open(
        &mut self,
        caller: Caller,
        open: &Open,
        user: Option<String>,
        waited: Duration,
    ) -> Result<Option<WorkspaceId>, Error> {
        if [&open.workspace, &open.run].iter().any(|name| name.is_empty() || name.len() > NAME_BYTES) {
            return Err(Error::Invalid(format!("workspaces and runs have names of 1 to {NAME_BYTES} bytes")));
        }
        let (cx, stem) = (&self.cx, stem_of_name(&open.workspace));
        let named = cx.ledger.workspace_named(&open.workspace);
        let mut dropped = cx.ledger.dropped.iter();
        let awaits_tombstone = dropped.any(|(folder, it)| stem_of_folder(folder) == stem && it.is_none());
        // After an ordinary election the log is whole, so a session that was already open carries on at once.
        let carries_on = open.generation.is_some() && named.is_some_and(|id| !cx.state(id).is_doubted);
        let awaits_fence = !cx.fence.is_checked() && !carries_on && (cx.now < FENCE_WAIT || named.is_none());
        if !cx.ledger.recovered || awaits_tombstone || awaits_fence {
            return self.await_store(waited);
        }
        if let Err(why) = cx.ledger.check_recovered(&open.workspace) {
            let is_given_up = waited >= cx.settings.patience && cx.store_error.is_none();
            return if is_given_up { Err(Error::Unavailable(why)) } else { self.await_store(waited) };
        }
        // After old disks, the revocation is known before the workspace has the new manifest that is awaited below.
        cx.check_standing(user.as_deref())?;
        cx.check_not_barred(&opener(user.as_deref(), open))?;
        let id = match named {
            Some(id) => id,
            None => {
                let owner = self.check_new_workspace(open, user.clone())?;
                self.check_follows_drops(caller.connection, &stem)?;
                if !self.durability.is_name_free(&mut self.cx, &open.workspace)? {
                    return self.await_store(waited);
                }
                self.clients.entry(caller.connection).and_modify(|it| it.has_begun_opening = true);
                self.create_workspace(open.workspace.clone(), owner)
            }
        };
        if !self.cx.metadata(id).admits(user.as_deref()) {
            return Err(Error::Denied(format!("the workspace '{}' is not shared with you", open.workspace)));
        }
        self.check_owner(user.as_deref(), id, open)?;
        self.cx.check_not_barred(&self.cx.payer_of(id))?;
        if !self.cx.metadata(id).runs.contains_key(&open.run) && open.keeps_run() {
            self.workspaces[&id].budget().check_records(&self.cx, 0)?;
        }
        if self.cx.state(id).is_doubted {
            return self.await_witness(waited);
        }
        let workspace = self.workspaces.get_mut(&id).expect("each workspace in the ledger is running");
        // Rule: after the masters restart, a workspace opens only once it has a new manifest, which outranks any that
        // is still on its way.
        if self.cx.state(id).published.is_none() {
            self.dirty.insert(id);
            return self.await_store(waited);
        }
        // Rule: a session never passes to another workspace of the same name. It would lose its steps in silence, and a drop that
        // it sends again would take the new one.
        if open.identity.as_ref().is_some_and(|known| known.folder != self.cx.metadata(id).folder) {
            return Err(Error::WorkspaceIsGone(open.workspace.clone()));
        }
        // Its answer would be withheld, and the client would never learn why.
        if self.cx.store_error.is_some() && workspace.durability.needs_store_as_witness(&self.cx) {
            self.cx.turned_away_at.retain(|_, at| self.cx.now - *at < super::status::RETRY_EXPECTED);
            self.cx.turned_away_at.insert(id, self.cx.now);
            return Err(Error::Unavailable(self.cx.store_trouble()));
        }
        if open.generation.is_none()
            && waited < INVENTORY_WAIT
            && workspace.shards().is_taking_inventory(&self.cx)
        {
            return Ok(None);
        }
        self.dirty.insert(id);
        if !workspace.durability.enrol_run(&mut self.cx, open) {
            self.clients.entry(caller.connection).and_modify(|it| it.has_begun_opening = true);
            return self.await_store(waited);
        }
        if let Some(silenced) = workspace.open(&mut self.cx, caller, open, user)? {
            self.clients.remove(&silenced);
            self.cx.out.at_once(Effect::Close(silenced));
        }
        Ok(Some(id))
    }

    fn await_store(&self, waited: Duration) -> Result<Option<WorkspaceId>, Error> {
        let given_up = waited >= self.cx.settings.patience;
        if given_up { Err(Error::Unavailable(self.cx.store_trouble())) } else { Ok(None) }
    }

    fn await_witness(&self, waited: Duration) -> Result<Option<WorkspaceId>, Error> {
        if self.cx.fence.is_checked() && waited >= self.cx.settings.patience {
            let why = "the masters have restarted, and are waiting for the machines that held the workspace";
            return Err(Error::Unavailable(why.into()));
        }
        self.await_store(waited)
    }

    /// Gives the owner that it would have.
    fn check_new_workspace(&mut self, open: &Open, user: Option<String>) -> Result<Option<String>, Error> {
        let (ledger, name) = (&self.cx.ledger, open.workspace.clone());
        let stem = stem_of_name(&name);
        // Earlier versions of the format had longer stems.
        if let Some((stem, reason)) = ledger.damaged.iter().find(|(other, _)| other.starts_with(&stem)) {
            let reason = describe_damage(ledger, stem, reason, user.as_deref());
            return Err(Error::Checkpoint(format!("the workspace '{name}' cannot be recovered: {reason}")));
        }
        if open.generation.is_some() {
            // To go on in an empty workspace of the same name would drop the session's steps in silence.
            return Err(Error::WorkspaceIsGone(name));
        }
        if ledger.workspaces.values().any(|state| stem_of_folder(&state.metadata.folder) == stem) {
            return Err(Error::Invalid(format!(
                "the store cannot tell '{name}' from another workspace's name"
            )));
        }
        if let Some(meant) = open.owner.as_ref().filter(|&meant| user.as_ref().is_some_and(|it| it != meant))
        {
            return Err(Error::Denied(format!(
                "the user '{meant}' has shared no workspace '{name}' with you"
            )));
        }
        // An operator makes it for the user who is meant to have it, if there is one.
        let owner =
            user.or_else(|| open.owner.clone()).or_else(|| self.cx.reserved_for(&name).map(Into::into));
        self.cx.check_new_workspace(&name, owner.as_deref())?;
        if let Some(owner) = owner.as_ref().filter(|_| open.keeps_run()) {
            self.cx.check_first_run(owner)?;
        }
        Ok(owner)
    }

    /// Rule: a connection makes no workspace that has been dropped since it was made. Its client may have given it up, opened the
    /// session on another and dropped the workspace itself. A client that is still there connects again.
    fn check_follows_drops(&self, connection: ConnectionId, stem: &str) -> Result<(), Error> {
        let made_after = self.clients[&connection].made_after;
        let mut later = self.cx.ledger.past_drops.iter().filter(|(_, tombstone)| *tombstone > made_after);
        match later.any(|(folder, _)| stem_of_folder(folder) == stem) {
            true => Err(Error::Unavailable("a workspace of that name has just been dropped".into())),
            false => Ok(()),
        }
    }

    fn create_workspace(&mut self, name: String, owner: Option<String>) -> WorkspaceId {
        self.cx.record(Change::Serial);
        let (id, serial) = (self.cx.ledger.next_workspace, self.cx.ledger.serial);
        let metadata =
            Metadata { folder: new_folder(&name, serial), name, owner, serial, ..Metadata::default() };
        self.cx.record(Change::AddWorkspace(Box::new(metadata)));
        self.workspaces.insert(id, Workspace::new(&self.cx, id));
        id
    }

    fn refuse_as_invalid(&mut self, caller: Caller, why: &str) {
        self.cx.out.refuse(caller, Error::Invalid(why.into()));
    }
}
