//! Grants clients' [uploads](stepwise_protocol::upload), and checks the parts that their graphs then name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::{GraphError, Origin, Part, Step, TaskKind, Variable};
use stepwise_ledger::change::Edit;
use stepwise_ledger::manifest::{Serial, initializers_of};
use stepwise_ledger::workspace::{Metadata, Upload, WorkspaceState};
use stepwise_program::MachineId;
use stepwise_protocol::client::{Error, Reply, SessionId};
use stepwise_protocol::control::Command;
use stepwise_protocol::upload::{
    UploadBudget, UploadGrant, UploadId, UploadTargets, part_path, piece_bytes_in,
};
use stepwise_protocol::{Piece, WorkspaceId};

use crate::context::Context;
use crate::io::StoreCallId;
use crate::outbox::Caller;
use crate::store_jobs::{StoreCall, StoreOutput};
use crate::wait::{Patience, Wait};

/// How many agents share one upload. The client's own link is then the limit.
const AGENTS: usize = 4;
/// The most uploads that a user may have open, and the most requests for one that may wait in a workspace.
const UPLOADS_A_USER: usize = 256;
/// A user's uploads together may be this many times what their variables may be. Row ids can be eight times the values.
const ROOM_FACTOR: u64 = 10;
/// How long an agent accepts an upload's pieces after the leader last granted it.
const LEASE: Duration = Duration::from_secs(30);
/// The most pieces of a workspace's uploads that the leader itself writes to the store at a time.
const RELAYED_AT_ONCE: usize = 16;
/// An upload ends by itself once its session has been away for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);

/// What this leader knows of a workspace's uploads. The ledger lists them, so that they outlast it.
#[derive(Debug, Default)]
pub struct Uploads {
    /// The agents that it has granted each to.
    granted: BTreeMap<UploadId, BTreeSet<MachineId>>,
    /// Since when each has been without its session.
    orphaned: BTreeMap<UploadId, Duration>,
    /// Those of which every agent has been told that the lease is over.
    suspended: BTreeSet<UploadId>,
    /// Turns the choice of agents, so that a client which asks again is given others.
    requests: usize,
    /// Who waits for each piece that the leader itself is writing, and what that cost its upload.
    relayed: BTreeMap<StoreCallId, (Caller, UploadId, u64)>,
    relay_budgets: BTreeMap<UploadId, UploadBudget>,
    /// The requests that wait for a machine, as they may just after an election.
    waiting: Vec<(UploadRequest, Patience)>,
}

/// A client's request to begin an upload, or to go on with it.
#[derive(Clone, Copy, Debug)]
pub struct UploadRequest {
    pub session: SessionId,
    pub caller: Caller,
    pub id: UploadId,
    pub bytes: u64,
}

impl Uploads {
    /// Takes a request, which [`Self::answer_requests`] answers.
    pub fn request(&mut self, request: UploadRequest, now: Duration) -> Result<(), Error> {
        if self.waiting.len() >= UPLOADS_A_USER {
            return Err(Error::Overloaded("too many arrays are waiting to be sent".into()));
        }
        self.waiting.push((request, Patience::new(now)));
        Ok(())
    }

    /// Answers the requests of sessions that are still open, unless they must wait for a machine.
    pub fn answer_requests(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        is_open: impl Fn(SessionId) -> bool,
    ) -> Vec<(Caller, Wait)> {
        self.waiting.retain(|(request, _)| is_open(request.session));
        if self.waiting.is_empty() {
            return Vec::new();
        }
        let machines = machines_for_uploads(cx);
        let wait = Wait::Trouble(cx.now, "no machine is up that could take the values".into());
        for (request, mut patience) in std::mem::take(&mut self.waiting) {
            if !machines.is_empty() {
                let outcome = self.grant(cx, workspace, request, machines.clone());
                cx.out.reply(request.caller, outcome.map(Reply::Upload));
            } else if let Some(error) = patience.wait_or_fail(wait.clone(), cx.now, &cx.settings) {
                cx.out.refuse(request.caller, error);
            } else {
                self.waiting.push((request, patience));
            }
        }
        self.waiting.iter().map(|(request, _)| (request.caller, wait.clone())).collect()
    }

    fn grant(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        UploadRequest { session, id, bytes, .. }: UploadRequest,
        mut machines: Vec<MachineId>,
    ) -> Result<UploadTargets, Error> {
        if !cx.state(workspace).uploads.contains_key(&id) {
            check_new_upload(cx, workspace, id, bytes)?;
            cx.edit(workspace, Edit::Serial);
            cx.edit(
                workspace,
                Edit::BeginUpload(id, Upload { serial: cx.metadata(workspace).serial, session, bytes }),
            );
        }
        if cx.state(workspace).uploads[&id].session != session {
            return Err(Error::Invalid("the upload is another session's".into()));
        }
        let grant = grant_of(cx, workspace, id, LEASE);
        let turn = self.requests * AGENTS % machines.len();
        self.requests += 1;
        machines.rotate_left(turn);
        machines.truncate(AGENTS);
        machines.iter().for_each(|&machine| cx.command(machine, Command::GrantUpload(grant.clone())));
        self.granted.entry(id).or_default().extend(&machines);
        self.suspended.remove(&id);
        let address = |machine: &MachineId| cx.members.machines[machine.index()].upload_address.clone();
        Ok(UploadTargets { folder: grant.folder, addresses: machines.iter().map(address).collect() })
    }

    /// Writes a piece for a client that can reach no agent.
    pub fn relay(
        &mut self,
        cx: &mut Context,
        (workspace, caller): (WorkspaceId, Caller),
        id: UploadId,
        piece: Piece,
    ) -> Result<(), Error> {
        let folder = folder_of(cx.state(workspace), id);
        let folder = folder.ok_or_else(|| Error::Unavailable("the upload has ended".into()))?;
        if self.relayed.len() >= RELAYED_AT_ONCE {
            return Err(Error::Unavailable("the leader is writing too many pieces already".into()));
        }
        let bytes = cx.state(workspace).uploads[&id].bytes;
        let budget = self.relay_budgets.entry(id).or_insert_with(|| UploadBudget::for_upload_of(bytes));
        let cost = budget.spend(&piece).map_err(Error::Invalid)?;
        // Its own serial number makes the name unique, whatever becomes of this leader.
        cx.edit(workspace, Edit::Serial);
        let name = part_path(&folder, cx.metadata(workspace).serial, &piece);
        self.relayed.insert(cx.store(Some(workspace), StoreCall::WritePart(name, piece)), (caller, id, cost));
        Ok(())
    }

    /// The agents that may be taking pieces.
    pub fn agents(&self) -> BTreeSet<MachineId> {
        self.granted.values().flatten().copied().collect()
    }

    /// What the pieces cost that the leader itself is writing.
    pub fn bytes_under_way(&self) -> u64 {
        self.relayed.values().map(|&(.., cost)| cost).sum()
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.relayed.contains_key(&call)
    }

    pub fn on_store_answer(
        &mut self,
        cx: &mut Context,
        call: StoreCallId,
        outcome: Result<StoreOutput, String>,
    ) {
        let (caller, id, cost) = self.relayed.remove(&call).expect("it is awaited");
        match outcome {
            Ok(StoreOutput::Written(part)) => cx.out.reply(caller, Ok(Reply::Part(part))),
            _ => {
                self.relay_budgets.entry(id).and_modify(|budget| budget.refund(cost));
                cx.out.refuse(caller, Error::Unavailable(cx.store_trouble()));
            }
        }
    }

    pub fn end(&mut self, cx: &mut Context, workspace: WorkspaceId, id: UploadId) {
        if cx.state(workspace).uploads.contains_key(&id) {
            cx.edit(workspace, Edit::EndUpload(id));
        }
        self.orphaned.remove(&id);
        self.suspended.remove(&id);
        self.relay_budgets.remove(&id);
        for machine in self.granted.remove(&id).into_iter().flatten() {
            cx.command(machine, Command::RevokeUpload(id));
        }
    }

    /// Ends those whose sessions have long been gone, and says whether there were any. Their leases end as soon as the
    /// session goes, since its user may have been revoked.
    pub fn end_abandoned(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        is_open: impl Fn(SessionId) -> bool,
    ) -> bool {
        let (mut abandoned, mut newly_orphaned) = (Vec::new(), Vec::new());
        for (&id, upload) in &cx.state(workspace).uploads {
            if is_open(upload.session) {
                self.orphaned.remove(&id);
            } else if let Some(&since) = self.orphaned.get(&id) {
                abandoned.extend((cx.now - since >= ABANDONED_AFTER).then_some(id));
            } else {
                newly_orphaned.push(id);
            }
        }
        newly_orphaned.into_iter().for_each(|id| self.end_leases(cx, workspace, id));
        abandoned.iter().for_each(|&id| self.end(cx, workspace, id));
        !abandoned.is_empty()
    }

    /// Ends the leases of those whose sessions are not open. Any agent may have one from an earlier leader.
    pub fn suspend_orphans(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        is_open: impl Fn(SessionId) -> bool,
    ) {
        let orphans = cx.state(workspace).uploads.iter().filter(|(_, upload)| !is_open(upload.session));
        let orphans: Vec<_> = orphans.map(|(&id, _)| id).filter(|id| !self.suspended.contains(id)).collect();
        for id in orphans {
            self.granted.entry(id).or_default().extend(cx.members.by_connection.values());
            self.end_leases(cx, workspace, id);
            self.suspended.insert(id);
        }
    }

    fn end_leases(&mut self, cx: &mut Context, workspace: WorkspaceId, id: UploadId) {
        self.orphaned.entry(id).or_insert(cx.now);
        let expired = grant_of(cx, workspace, id, Duration::ZERO);
        for &machine in self.granted.get(&id).into_iter().flatten() {
            cx.command(machine, Command::GrantUpload(expired.clone()));
        }
    }

    /// Gives those who were waiting.
    pub fn end_all(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Vec<Caller> {
        let ids: Vec<_> = cx.state(workspace).uploads.keys().copied().collect();
        ids.into_iter().for_each(|id| self.end(cx, workspace, id));
        let relayed = std::mem::take(&mut self.relayed).into_values().map(|(caller, ..)| caller);
        relayed.chain(self.waiting.drain(..).map(|(request, _)| request.caller)).collect()
    }
}

/// Rule: uploads take room in the store, so a user's are bounded as their variables are.
fn check_new_upload(cx: &Context, workspace: WorkspaceId, id: UploadId, bytes: u64) -> Result<(), Error> {
    let (states, owner) = (&cx.ledger.workspaces, &cx.metadata(workspace).owner);
    // Agents know an upload by its id alone.
    if states.values().any(|state| state.uploads.contains_key(&id)) {
        return Err(Error::Invalid("another upload has the same id".into()));
    }
    let own = states
        .iter()
        .filter(|(id, state)| **id == workspace || owner.is_some() && state.metadata.owner == *owner);
    let open: Vec<_> = own.flat_map(|(_, state)| state.uploads.values()).map(|upload| upload.bytes).collect();
    let memory =
        cx.whole_cluster().tasks.iter().map(|task| task.spec.memory_bytes).fold(0, u64::saturating_add);
    let quota = cx.allowances_of(owner.as_deref()).find_map(|allowance| allowance.memory_bytes);
    let room = quota.unwrap_or(memory).min(memory);
    let most = room.saturating_mul(ROOM_FACTOR);
    if bytes > most {
        return Err(Error::Placement(GraphError {
            operation: "the array".into(),
            origin: Origin::default(),
            message: format!(
                "it has {bytes} bytes, and the memory quota or the cluster has room for only {room}"
            ),
        }));
    }
    if open.len() >= UPLOADS_A_USER || open.into_iter().fold(bytes, u64::saturating_add) > most {
        return Err(Error::Overloaded("too many of the user's arrays are being sent already".into()));
    }
    cx.check_store_has_not_gone_back()?;
    Ok(cx.check_store_bytes(workspace, bytes)?)
}

fn grant_of(cx: &Context, workspace: WorkspaceId, id: UploadId, lease: Duration) -> UploadGrant {
    let state = cx.state(workspace);
    let (folder, bytes) = (folder_of(state, id).expect("it has begun"), state.uploads[&id].bytes);
    UploadGrant {
        id,
        store: cx.leadership.store.clone(),
        identity: cx.ledger.store_identity(),
        folder,
        bytes,
        lease,
    }
}

fn folder_of(state: &WorkspaceState, id: UploadId) -> Option<String> {
    Some(format!("{}{}/", initializers_of(&state.metadata.folder), state.uploads.get(&id)?.serial))
}

/// Machines with parameter tasks are sure to have the store.
fn machines_for_uploads(cx: &Context) -> Vec<MachineId> {
    let tasks = cx.cluster().tasks;
    let has_parameter_tasks = tasks.iter().any(|task| task.spec.kind == TaskKind::Parameter);
    let chosen = tasks.iter().filter(|task| !has_parameter_tasks || task.spec.kind == TaskKind::Parameter);
    chosen.map(|task| task.id.machine).collect::<BTreeSet<_>>().into_iter().collect()
}

/// The uploaded parts that a variable's declaration names.
fn uploaded_parts(variable: &Variable) -> &[Part] {
    variable.upload().unwrap_or_default()
}

/// Rule: tasks read whatever parts a step names, so it may name only those of its own workspace.
pub(super) fn check_ownership(metadata: &Metadata, step: &Step) -> Result<(), Error> {
    let folder = initializers_of(&metadata.folder);
    let mut parts = step.graph.variables().iter().flat_map(uploaded_parts);
    match parts.find(|part| !part.path.starts_with(&folder) || part.path.contains("..")) {
        Some(part) => Err(Error::Denied(format!("'{}' was not uploaded to this workspace", part.path))),
        None => Ok(()),
    }
}

/// Rule: a variable's parts are charged to its owner at the sizes that its step states, so none may be less than was written.
pub(super) fn check_sizes(step: &Step) -> Result<(), Error> {
    for Part { path, bytes, .. } in step.graph.variables().iter().flat_map(uploaded_parts) {
        if let Some(written) = piece_bytes_in(path).filter(|written| written > bytes) {
            return Err(Error::Invalid(format!(
                "'{path}' holds {written} bytes, but is said to have {bytes}"
            )));
        }
    }
    Ok(())
}

/// Whether these parts span all of a variable, and belong to an upload that has not ended, so that none has been deleted.
pub(super) fn is_complete_and_kept(state: &WorkspaceState, variable: &Variable) -> bool {
    let (parts, folder) = (uploaded_parts(variable), initializers_of(&state.metadata.folder));
    let kept: BTreeSet<_> = state.uploads.values().map(|upload| upload.serial).collect();
    parts.iter().map(|part| part.span.len()).sum::<usize>() == variable.sharding().rows
        && parts.iter().all(|part| Serial::under(&folder, &part.path).is_some_and(|it| kept.contains(&it)))
}
