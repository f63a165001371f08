//! Grants clients' [uploads](crate::upload), and checks the parts that their graphs then name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::{Part, Step, TaskKind, Variable};
use stepwise_planner::MachineId;

use crate::client::{Error, Reply, SessionId};
use crate::control::Command;
use crate::coordinator::context::Context;
use crate::coordinator::io::{StoreCall, StoreCallId, StoreOutput};
use crate::coordinator::outbox::Caller;
use crate::ledger::change::Edit;
use crate::ledger::manifest::{Serial, initializers_of};
use crate::ledger::workspace::{Book, Upload, WorkspaceState};
use crate::upload::{UploadGrant, UploadId, UploadTargets};
use crate::{Piece, WorkspaceId};

/// How many agents share one upload. The client's own link is then the limit.
const AGENTS: usize = 4;
const UPLOADS_A_WORKSPACE: usize = 256;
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
    /// Turns the choice of agents, so that a client which asks again is given others.
    requests: usize,
    /// Who waits for each piece that the leader itself is writing.
    relayed: BTreeMap<StoreCallId, Caller>,
}

impl Uploads {
    /// Begins an upload, or goes on with it.
    pub fn grant(
        &mut self,
        cx: &mut Context,
        (workspace, session): (WorkspaceId, SessionId),
        id: UploadId,
        bytes: u64,
    ) -> Result<UploadTargets, Error> {
        let mut machines = machines_for_uploads(cx);
        if machines.is_empty() {
            return Err(Error::Unavailable("no machine is up that could take the values".into()));
        }
        let uploads = &cx.state(workspace).uploads;
        if !uploads.contains_key(&id) {
            if uploads.len() >= UPLOADS_A_WORKSPACE {
                return Err(Error::Overloaded("too many arrays are being sent to the workspace".into()));
            }
            cx.edit(workspace, Edit::Serial);
            cx.edit(workspace, Edit::BeginUpload(id, Upload { serial: cx.book(workspace).serial, session }));
        }
        let folder = folder_of(cx.state(workspace), id).expect("it has begun");
        let turn = self.requests * AGENTS % machines.len();
        self.requests += 1;
        machines.rotate_left(turn);
        machines.truncate(AGENTS);
        let (store, identity) = (cx.leadership.store.clone(), cx.ledger.store);
        let grant = UploadGrant { id, store, identity, folder: folder.clone(), bytes };
        machines.iter().for_each(|&machine| cx.command(machine, Command::GrantUpload(grant.clone())));
        self.granted.entry(id).or_default().extend(&machines);
        let address = |machine: &MachineId| cx.members.machines[machine.index()].upload_address.clone();
        Ok(UploadTargets { folder, addresses: machines.iter().map(address).collect() })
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
        // Its own serial number makes the name unique, whatever becomes of this leader.
        cx.edit(workspace, Edit::Serial);
        let name = format!("{folder}{}.safetensors", cx.book(workspace).serial);
        self.relayed.insert(cx.store(Some(workspace), StoreCall::WritePart(name, piece)), caller);
        Ok(())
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
        let caller = self.relayed.remove(&call).expect("it is awaited");
        match outcome {
            Ok(StoreOutput::Written(part)) => cx.out.reply(caller, Ok(Reply::Part(part))),
            _ => cx.out.refuse(caller, Error::Unavailable(cx.store_trouble())),
        }
    }

    pub fn end(&mut self, cx: &mut Context, workspace: WorkspaceId, id: UploadId) {
        if cx.state(workspace).uploads.contains_key(&id) {
            cx.edit(workspace, Edit::EndUpload(id));
        }
        self.orphaned.remove(&id);
        for machine in self.granted.remove(&id).into_iter().flatten() {
            cx.command(machine, Command::RevokeUpload(id));
        }
    }

    /// Ends those whose sessions are gone. Says whether there were any.
    pub fn end_abandoned(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        is_open: impl Fn(SessionId) -> bool,
    ) -> bool {
        let mut abandoned = Vec::new();
        for (&id, upload) in &cx.state(workspace).uploads {
            if is_open(upload.session) {
                self.orphaned.remove(&id);
            } else if cx.now - *self.orphaned.entry(id).or_insert(cx.now) >= ABANDONED_AFTER {
                abandoned.push(id);
            }
        }
        abandoned.iter().for_each(|&id| self.end(cx, workspace, id));
        !abandoned.is_empty()
    }

    /// Gives those who were waiting for a piece.
    pub fn end_all(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Vec<Caller> {
        let ids: Vec<_> = cx.state(workspace).uploads.keys().copied().collect();
        ids.into_iter().for_each(|id| self.end(cx, workspace, id));
        std::mem::take(&mut self.relayed).into_values().collect()
    }
}

fn folder_of(state: &WorkspaceState, id: UploadId) -> Option<String> {
    Some(format!("{}{}/", initializers_of(&state.book.folder), state.uploads.get(&id)?.serial))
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
pub(super) fn check_ownership(book: &Book, step: &Step) -> Result<(), Error> {
    let folder = initializers_of(&book.folder);
    let mut parts = step.graph.variables().iter().flat_map(uploaded_parts);
    match parts.find(|part| !part.path.starts_with(&folder) || part.path.contains("..")) {
        Some(part) => Err(Error::Denied(format!("'{}' was not uploaded to this workspace", part.path))),
        None => Ok(()),
    }
}

/// Whether these parts span all of a variable, and belong to an upload that has not ended, so that none has been deleted.
pub(super) fn is_complete_and_kept(state: &WorkspaceState, variable: &Variable) -> bool {
    let (parts, folder) = (uploaded_parts(variable), initializers_of(&state.book.folder));
    let kept: BTreeSet<_> = state.uploads.values().map(|upload| upload.serial).collect();
    parts.iter().map(|part| part.span.len()).sum::<usize>() == variable.sharding().rows
        && parts.iter().all(|part| Serial::under(&folder, &part.path).is_some_and(|it| kept.contains(&it)))
}
