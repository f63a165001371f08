//! Puts a new variable's first value in the workspace's own folder, before the variable is created.
//!
//! A small array or a formula goes in the log. A larger array that the graph carries is written by the leader
//! (`inline`). A very large one has been sent around the leader (`uploads`). A value from a checkpoint or a file is
//! copied by tasks (`imports`, from its `sources`). Whichever way it came, the variable then has an initializer and some
//! parts to lay over it, and nothing else knows the difference. If the store loses those, a graph's array can serve for `rewrites`.

mod forks;
mod imports;
mod inline;
mod occupancy;
mod rewrites;
mod sources;
mod store_room;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::{Cuts, ImportSource, Initializer, Occupancy, Variable};
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::manifest::Serial;
use stepwise_program::{Homes, MachineId, TaskId};
use stepwise_protocol::client::{Error, SessionId};
use stepwise_protocol::control::{ChoreError, ChoreOutput};
use stepwise_protocol::keeps::Provenance;
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{ChoreId, Piece, WorkspaceId};
use stepwise_tensor::Tensor;

pub use self::forks::{beginning_of, checkpoint_contents};
pub(super) use self::forks::{check_may_fork, fork_made_by};
use self::imports::Imports;
use self::inline::{InlineValues, LOGGED_BYTES};
use self::rewrites::Rewrites;
pub(super) use self::sources::source_initializer;
pub use self::uploads::UploadRequest;
use self::uploads::Uploads;
use super::Compiled;
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::io::StoreCallId;
use crate::outbox::Caller;
use crate::planner::Fingerprint;
use crate::store_jobs::StoreOutput;
use crate::wait::Wait;

/// The first values that are on their way to one workspace's folder.
#[derive(Debug)]
pub struct FirstValues {
    id: WorkspaceId,
    inline: InlineValues,
    uploads: Uploads,
    imports: Imports,
    pub(super) rewrites: Rewrites,
    /// Whether some parts have been let go since the last call of [`Self::tidy`].
    has_garbage: bool,
}

impl FirstValues {
    pub(super) fn new(id: WorkspaceId) -> Self {
        let (inline, uploads, imports, rewrites) = Default::default();
        Self { id, inline, uploads, imports, rewrites, has_garbage: false }
    }

    /// Checks a step that a client has sent to be compiled, and lets its import be tried again if that had failed.
    pub(super) fn admit(&mut self, cx: &mut Context, compiled: &Compiled) -> Result<(), Error> {
        self.has_garbage |= self.imports.forget_failure(cx, self.id, compiled.fingerprint);
        uploads::check_ownership(cx.metadata(self.id), &compiled.step)?;
        uploads::check_sizes(&compiled.step)
    }

    /// Moves a step's import on, and passes once it has ended well or if it has not begun.
    pub(super) fn await_import(&mut self, cx: &mut Context, step: Fingerprint) -> Result<(), Wait> {
        self.imports.advance(cx, self.id, step)
    }

    /// What to plan one of a step's new variables with. If that is still an import, its source is sound and one of
    /// `users` may read it, but it has not been copied.
    pub(super) fn declare(
        &mut self,
        cx: &mut Context,
        compiled: &Compiled,
        index: usize,
        cuts: Cuts,
        users: &[Option<String>],
    ) -> Result<Declaration, Wait> {
        let mut variable = Variable {
            cuts,
            occupancy: Occupancy::default(),
            ..compiled.step.graph.variables()[index].clone()
        };
        // It names a node, which means nothing outside this step.
        variable.constraint.near = None;
        variable.is_elastic = occupancy::is_elastic(cx, &variable);
        match &variable.init {
            Initializer::Value(value) if value.bytes().len() > LOGGED_BYTES => {
                let parts =
                    self.inline.write(cx, self.id, (compiled.fingerprint, index), &variable, value)?;
                variable.init =
                    Initializer::Value(Tensor::zeros(variable.dtype, &[]).expect("a scalar fits"));
                Ok(Declaration {
                    first_value: Some(parts.into()),
                    provenance: Provenance::Graph,
                    ..Declaration::new(variable)
                })
            }
            // Rule: a write never creates its variable, or its values would be there even if it then failed. It sends them
            // again when it is repeated, so nothing is wrong with its program.
            _ if compiled.reads_upload && variable.upload().is_some() => {
                let why = format!("'{}' has been dropped or lost since the write began", variable.name);
                Err(Wait::Hopeless(Error::Unavailable(why)))
            }
            _ => {
                if variable.import().is_some() {
                    cx.check_store_has_not_gone_back().map_err(Wait::Hopeless)?;
                }
                sources::await_source(cx, &variable)?;
                let mut declaration =
                    self.resolve(cx, compiled.fingerprint, variable, users).map_err(Wait::Hopeless)?;
                declaration.variable.occupancy = occupancy::first_occupancy(
                    cx,
                    &declaration,
                    compiled.step.graph.variables()[index].is_elastic,
                );
                Ok(declaration)
            }
        }
    }

    /// Says whether a step's new variables can be created now, as they were planned. If so, the caller must create
    /// them. If any has not been imported, this begins that, on the tasks that the plan has chosen for it.
    pub(super) fn take_or_import(
        &mut self,
        cx: &mut Context,
        compiled: &Compiled,
        planned: &[(&Declaration, &Homes)],
        users: &[Option<String>],
    ) -> bool {
        let (step, mut sources, mut is_ready) = (compiled.fingerprint, Vec::new(), true);
        if self.imports.has_lost_access(cx, step) {
            return false;
        }
        let planned: BTreeMap<_, _> = planned.iter().map(|&it| (&it.0.variable.name, it)).collect();
        // A workspace plans one step at a time, so no other has created a variable since these were declared.
        let is_forgotten = |(index, declared): (usize, &Variable)| {
            let parts = planned.get(&declared.name).and_then(|it| it.0.first_value.as_deref());
            declared.import().is_none() && parts.is_some_and(|parts| !self.inline.holds((step, index), parts))
        };
        assert!(
            !compiled.step.graph.variables().iter().enumerate().any(is_forgotten),
            "a variable would be created from parts that may have been swept"
        );
        for declared in compiled.step.graph.variables().iter().filter(|it| it.import().is_some()) {
            let Some(&(planned, homes)) = planned.get(&declared.name) else {
                continue;
            };
            // Rule: planning takes time, in which an upload may have ended, or a source gone. So it is looked at again.
            let variable = Variable { init: declared.init.clone(), ..planned.variable.clone() };
            if self.resolve(cx, step, variable.clone(), users).ok().as_ref() != Some(planned) {
                return false;
            }
            is_ready &= planned.variable.import().is_none();
            sources.extend(variable.upload().is_none().then_some((variable, homes)));
        }
        if is_ready {
            self.has_garbage |= self.inline.forget_created(step, |name| planned.contains_key(name));
            self.imports.conclude(cx, self.id, step);
        } else if sources.iter().all(|(variable, _)| sources::check_source(cx, variable, users).is_ok()) {
            // They are all copied together, so that those from one workspace come from one checkpoint.
            self.imports.begin(cx, (self.id, step), &sources, users);
        } else {
            self.imports.cancel(cx, self.id, step);
        }
        is_ready
    }

    pub fn request_upload(&mut self, request: UploadRequest, now: Duration) -> Result<(), Error> {
        self.uploads.request(request, now)
    }

    /// Says what any requests that it could not answer are waiting for.
    pub fn answer_upload_requests(
        &mut self,
        cx: &mut Context,
        is_open: impl Fn(SessionId) -> bool,
    ) -> Vec<(Caller, Wait)> {
        self.uploads.answer_requests(cx, self.id, is_open)
    }

    pub fn relay_piece(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        id: UploadId,
        piece: Piece,
    ) -> Result<(), Error> {
        self.uploads.relay(cx, (self.id, caller), id, piece)
    }

    pub fn end_upload(&mut self, cx: &mut Context, id: UploadId) {
        self.uploads.end(cx, self.id, id);
        self.has_garbage = true;
    }

    /// Has agents take no more pieces for the sessions that are not open.
    pub fn suspend_orphaned_uploads(&mut self, cx: &mut Context, is_open: impl Fn(SessionId) -> bool) {
        self.uploads.suspend_orphans(cx, self.id, is_open);
    }

    /// Lets go of what nobody wants any more. Says whether that has left garbage in the store.
    pub(super) fn tidy(
        &mut self,
        cx: &mut Context,
        is_compiled: impl Fn(Fingerprint) -> bool,
        is_open: impl Fn(SessionId) -> bool,
    ) -> bool {
        self.has_garbage |= self.inline.keep_only(is_compiled);
        self.has_garbage |= self.imports.tidy(cx, self.id);
        self.has_garbage |= self.uploads.end_abandoned(cx, self.id, is_open);
        std::mem::take(&mut self.has_garbage)
    }

    /// Lets go of everything, as the workspace is dropped. Gives those who were waiting.
    pub fn abandon(&mut self, cx: &mut Context) -> Vec<Caller> {
        self.imports.cancel_all(cx, self.id);
        self.uploads.end_all(cx, self.id)
    }

    /// The size of the values that are being written.
    pub fn bytes_under_way(&self) -> u64 {
        [self.inline.bytes_under_way(), self.uploads.bytes_under_way(), self.imports.bytes_under_way()]
            .into_iter()
            .fold(0, u64::saturating_add)
    }

    /// The room in the store that has been taken for variables that do not exist yet. Uploads have their own account.
    pub fn claimed_bytes(&self) -> u64 {
        self.inline.claimed_bytes() + self.imports.claimed_bytes()
    }

    /// How many shards' rows are being copied.
    pub fn shards_under_way(&self) -> usize {
        self.imports.shards_under_way()
    }

    pub fn inline_paths(&self) -> impl Iterator<Item = &String> {
        self.inline.paths()
    }

    pub fn uploading_agents(&self) -> BTreeSet<MachineId> {
        self.uploads.agents()
    }

    pub fn importing_tasks(&self) -> BTreeSet<TaskId> {
        self.imports.busy_tasks()
    }

    pub fn import_serials(&self) -> impl Iterator<Item = Serial> {
        self.imports.serials()
    }

    pub fn awaits_store(&self, call: StoreCallId) -> bool {
        self.inline.awaits(call) || self.uploads.awaits(call) || self.rewrites.awaits(call)
    }

    pub fn on_store_answer(
        &mut self,
        cx: &mut Context,
        call: StoreCallId,
        outcome: Result<StoreOutput, String>,
    ) {
        if self.uploads.awaits(call) {
            self.uploads.on_store_answer(cx, call, outcome);
        } else if self.rewrites.awaits(call) {
            // The manifest that follows shows the store to be whole again, and the garbage has been kept until then.
            self.has_garbage |= self.rewrites.on_answer(cx, self.id, call, &outcome);
        } else {
            self.inline.heard(call, outcome, cx.now);
        }
    }

    pub fn awaits_chore(&self, chore: ChoreId) -> bool {
        self.imports.awaits(chore)
    }

    pub fn note_progress(&mut self, chore: ChoreId, now: Duration) {
        self.imports.note_progress(chore, now);
    }

    pub fn chore_ended(&mut self, chore: ChoreId, outcome: Result<ChoreOutput, ChoreError>, now: Duration) {
        self.imports.chore_ended(chore, outcome, now);
    }

    pub(super) fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        self.imports.interrupt(cx, self.id, fault);
    }

    /// Replaces a variable's import by parts, if those are there.
    fn resolve(
        &self,
        cx: &Context,
        step: Fingerprint,
        variable: Variable,
        users: &[Option<String>],
    ) -> Result<Declaration, Error> {
        let Some(import) = variable.import() else { return Ok(Declaration::new(variable)) };
        if let ImportSource::Upload(parts) = &import.source {
            if !uploads::is_complete_and_kept(cx.state(self.id), &variable) {
                let why = "it does not exist, and the cluster no longer has its first value: compile the step again";
                return Err(Error::Graph(variable.blame(why)));
            }
            let (init, first_value) = (import.rest.clone(), Some(parts.clone().into()));
            return Ok(Declaration {
                first_value,
                provenance: Provenance::Graph,
                ..Declaration::new(Variable { init, ..variable })
            });
        }
        if let Some(declaration) = self.imports.declaration(step, &variable) {
            return Ok(declaration);
        }
        sources::check_source(cx, &variable, users)?;
        Ok(Declaration::new(variable))
    }
}
