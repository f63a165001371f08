//! Clients' requests to compile a step, and to explain its plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use stepwise_graph::{Initializer, Step, Variable};
use stepwise_program::Placer;
use stepwise_protocol::client::{BackupStatus, CompiledId, Error, Reply, SessionId};
use stepwise_protocol::limits::Limit;

use super::Plans;
use super::compiled::Compiled;
use super::first_values::source_initializer;
use super::installs::PlanEntry;
use crate::context::Context;
use crate::durability::WorkspaceDurability;
use crate::io::{ConnectionId, StoreCallId};
use crate::monitoring::Monitor;
use crate::outbox::Caller;
use crate::planner::Fingerprint;
use crate::shards::Shards;
use crate::sharing::budget::Budget;
use crate::wait::{Patience, Wait};

/// The most steps that a session may have compiled, and the most compiles that may wait in a workspace.
const COMPILED_A_SESSION: usize = 4096;
/// So many of the waiting compiles are looked at each time, whatever their size.
const LEAST_EXAMINED: usize = 8;
/// Later ones are left alone once those before them have had this many shards and operations, since each look goes through those.
const MOST_EXAMINED_SIZE: usize = 16_384;
/// The most machines whose backups an explanation names.
const BACKUPS_LISTED: usize = 128;

/// The steps that one open session has compiled, and with whose rights they may create variables.
#[derive(Debug)]
pub(super) struct SessionSteps {
    pub user: Option<String>,
    pub compiled: BTreeMap<CompiledId, Arc<Compiled>>,
}

#[derive(Debug)]
pub(super) struct Compiling {
    caller: Caller,
    session: SessionId,
    user: Option<String>,
    compiled: Arc<Compiled>,
    patience: Patience,
    /// The calls that write lost first values again, from when it is first looked at.
    rewrites: Option<Vec<StoreCallId>>,
    /// Whether a plan of its step has changed the catalog since it arrived.
    has_changed_catalog: bool,
}

impl Compiling {
    /// Rule: no error says that a compile changed nothing once it has made variables.
    fn refuse(&self, cx: &mut Context, error: Error) {
        let error = match self.has_changed_catalog {
            true => Error::Unconfirmed(format!("the step's variables were made, but then: {error}")),
            false => error,
        };
        cx.out.refuse(self.caller, error);
    }
}

impl Plans {
    /// Whether an earlier request on this connection may yet create variables.
    pub fn is_compiling_before(&self, caller: Caller) -> bool {
        let mut callers = self.compiles.iter().map(|compiling| compiling.caller);
        callers.any(|other| other.connection == caller.connection && other.call < caller.call)
    }

    /// Whose compiles may be waiting for first values to be written.
    pub fn callers_awaiting_first_values(&self, cx: &Context) -> impl Iterator<Item = Caller> {
        let (metadata, is_writing) = (cx.metadata(self.id), self.first_values.bytes_under_way() > 0);
        let is_new = |variable: &Variable| metadata.variable(&variable.name).is_none();
        let waiting = self
            .compiles
            .iter()
            .filter(move |it| is_writing && it.compiled.step.graph.variables().iter().any(is_new));
        waiting.map(|it| it.caller)
    }

    pub fn has_compiles(&self) -> bool {
        !self.compiles.is_empty()
    }

    pub fn open_session(&mut self, id: SessionId, user: Option<String>) {
        self.sessions.insert(id, SessionSteps { user, compiled: BTreeMap::new() });
    }

    /// Lets go of a session's compiled steps, and forgets those that it was waiting for.
    pub fn close_session(&mut self, id: SessionId, connection: ConnectionId) {
        self.sessions.remove(&id);
        self.compiles.retain(|compiling| compiling.caller.connection != connection);
    }

    /// The step that a session has compiled under this id, unless it has released it.
    pub fn compiled(&self, session: SessionId, id: CompiledId) -> Option<Arc<Compiled>> {
        self.sessions[&session].compiled.get(&id).cloned()
    }

    /// All such steps of a session.
    pub fn compiled_by(&self, session: SessionId) -> impl Iterator<Item = (&CompiledId, &Arc<Compiled>)> {
        self.sessions.get(&session).into_iter().flat_map(|it| &it.compiled)
    }

    pub fn release(&mut self, session: SessionId, id: CompiledId) {
        self.sessions.entry(session).and_modify(|session| drop(session.compiled.remove(&id)));
    }

    pub fn abandon_compiles(&mut self) -> Vec<Caller> {
        self.compiles.drain(..).map(|compiling| compiling.caller).collect()
    }

    /// Registers a step, and begins to create its variables and to plan it.
    pub fn compile(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        id: CompiledId,
        step: Step,
        placer: Placer,
    ) -> Result<(), Error> {
        // Rule: a drop or a restore waits for its session's earlier compiles. So one that comes after it has been sent again, and must not undo it.
        let state = cx.state(self.id);
        let did = state.sessions.get(session).and_then(|trace| trace.did);
        if did.is_some_and(|(call, _)| call > caller.call)
            && let Some(gone) =
                step.graph.variables().iter().find(|it| state.metadata.variable(&it.name).is_none())
        {
            return Err(Error::Unavailable(format!(
                "a later request of the session has removed '{}'",
                gone.name
            )));
        }
        let compiled = self.register(cx, session, id, step, placer)?;
        let user = self.sessions[&session].user.clone();
        self.compiles.push(Compiling {
            caller,
            session,
            user,
            compiled,
            patience: Patience::new(cx.now),
            rewrites: None,
            has_changed_catalog: false,
        });
        Ok(())
    }

    /// The step can be submitted from now on, even if it cannot be planned, so that a retry of a request
    /// that has committed gets its outcome whatever state the workers are in. Nothing is created until it has to run.
    pub fn register(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        id: CompiledId,
        step: Step,
        placer: Placer,
    ) -> Result<Arc<Compiled>, Error> {
        if self.sessions[&session].compiled.len().max(self.compiles.len()) >= COMPILED_A_SESSION {
            return Err(Error::Overloaded("too many steps are compiled; release some".into()));
        }
        let operations = step.graph.nodes().len().max(step.graph.variables().len()).max(step.fetches.len());
        Limit::Operations.check(operations as u64, cx.limit_in(self.id, Limit::Operations))?;
        let compiled = Compiled::new(step, placer).map_err(Error::Graph)?;
        if !self.entries.contains_key(&compiled.fingerprint) {
            let wanted = self.compiled_bytes() + compiled.bytes;
            cx.check_usage(self.id, Limit::CompiledBytes, |it| it.compiled_bytes, wanted)?;
        }
        self.first_values.admit(cx, &compiled)?;
        let entry =
            self.entries.entry(compiled.fingerprint).or_insert_with(|| PlanEntry::new(compiled, cx.now));
        entry.refusal = None;
        let compiled = entry.compiled.clone();
        let session = self.sessions.get_mut(&session).expect("the session is open");
        session.compiled.insert(id, compiled.clone());
        Ok(compiled)
    }

    /// Fails the waiting compiles whose sessions may not have their steps now.
    pub fn refuse_compiles(
        &mut self,
        cx: &mut Context,
        check: impl Fn(&mut Context, SessionId, &Step) -> Result<(), Error>,
    ) {
        self.compiles.retain(|it| {
            check(cx, it.session, &it.compiled.step).map_err(|error| it.refuse(cx, error)).is_ok()
        });
    }

    pub(super) fn is_compiling(&self, step: Fingerprint) -> bool {
        self.compiles.iter().any(|it| it.compiled.fingerprint == step)
    }

    /// Notes that a plan of this step has made variables, or given them more copies.
    pub(super) fn note_catalog_change(&mut self, step: Fingerprint) {
        let waiting = self.compiles.iter_mut().filter(|it| it.compiled.fingerprint == step);
        waiting.for_each(|compiling| compiling.has_changed_catalog = true);
    }

    /// Answers the requests to compile that are over, and says what the others are waiting for.
    pub fn advance_compiles(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        durability: &mut WorkspaceDurability,
        budget: Budget,
        is_behind_save: impl Fn(SessionId, Caller) -> bool,
    ) -> Vec<(Caller, Wait)> {
        let (mut waits, mut examined_size) = (Vec::new(), 0);
        for (position, mut compiling) in std::mem::take(&mut self.compiles).into_iter().enumerate() {
            if position >= LEAST_EXAMINED && examined_size >= MOST_EXAMINED_SIZE {
                self.compiles.push(compiling);
                continue;
            }
            let graph = &compiling.compiled.step.graph;
            examined_size +=
                graph.nodes().len() + graph.variables().iter().map(|it| it.shards as usize).sum::<usize>();
            // Rule: a save has no variable that its session makes afterwards.
            if graph.variables().iter().any(|it| cx.metadata(self.id).variable(&it.name).is_none())
                && is_behind_save(compiling.session, compiling.caller)
            {
                self.compiles.push(compiling);
                continue;
            }
            let fingerprint = compiling.compiled.fingerprint;
            let progress = (compiling.compiled.check_interpreters(cx, &compiling.user))
                .and_then(|()| self.rewrite_first_values(cx, shards, &mut compiling))
                .and_then(|()| self.lay_out(cx, shards, budget, fingerprint));
            waits.extend(progress.clone().err().map(|wait| (compiling.caller, wait)));
            match progress.map_err(|wait| compiling.patience.wait_or_fail(wait, cx.now, &cx.settings)) {
                Ok(()) => {
                    self.provisional.keep_those_of(cx, self.id, &compiling.compiled.step);
                    // Installing starts now, and its outcome is the first step's business.
                    let _ = self.prepare(cx, shards, budget, fingerprint);
                    let mut explanation = self.entry(fingerprint).explain().expect("it is laid out");
                    explanation.unused_initializers = self.unused_initializers(cx, &compiling.compiled.step);
                    explanation.source_initializers = self.source_initializers(cx, &compiling);
                    // Rule: the store hears first of a new variable. Its client may then let its first value's source go.
                    if self.names_unpublished_variable(cx, &compiling.compiled.step) {
                        durability.reply_when_published(cx, compiling.caller, Reply::Compiled(explanation));
                    } else {
                        cx.out.reply(compiling.caller, Ok(Reply::Compiled(explanation)));
                    }
                }
                Err(Some(error)) => {
                    // Or the planner's answer would make the variables afterwards. Whoever still wants a plan asks again.
                    self.planning.take_if(|it| it.is_of(fingerprint) && !it.declarations.is_empty());
                    compiling.refuse(cx, error);
                }
                Err(None) => self.compiles.push(compiling),
            }
        }
        waits
    }

    /// Offers the step's arrays in place of any first values that the store has lost, and passes once that is over.
    fn rewrite_first_values(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        compiling: &mut Compiling,
    ) -> Result<(), Wait> {
        let rewrites = &mut self.first_values.rewrites;
        let calls = compiling
            .rewrites
            .get_or_insert_with(|| rewrites.begin(cx, self.id, shards, &compiling.compiled.step));
        rewrites.await_calls(cx, calls)?;
        if !std::mem::take(calls).is_empty() {
            shards.retry_failed_loads();
        }
        Ok(())
    }

    fn names_unpublished_variable(&self, cx: &Context, step: &Step) -> bool {
        let state = cx.state(self.id);
        let mut named = step.graph.variables().iter().filter_map(|it| state.metadata.variable(&it.name));
        named.any(|(id, _)| state.unpublished_variables.contains_key(&id))
    }

    /// The step's variables that were created with another initializer.
    fn unused_initializers(&self, cx: &Context, step: &Step) -> Vec<String> {
        let is_unused = |variable: &&Variable| {
            let Some((_, entry)) = cx.metadata(self.id).variable(&variable.name) else { return false };
            let first = &entry.declaration;
            if let Some(import) = variable.import() {
                return import.upload().is_none() && !import.is_optional && first.began_cold();
            }
            // A first value that is in the store, as a large array's or a grown table's is, cannot be compared.
            first.first_value.is_none() && variable.init.conflicts_with(&first.variable.init)
        };
        step.graph.variables().iter().filter(is_unused).map(|variable| variable.name.clone()).collect()
    }

    /// How the sources of the step's warm starts began, where that was at random.
    fn source_initializers(&self, cx: &Context, compiling: &Compiling) -> BTreeMap<String, Initializer> {
        let began_as = |variable: &Variable| {
            variable.import()?;
            // The source may be gone by now. A variable of the same shape has inherited its initializer.
            let inherited =
                || Some(&cx.metadata(self.id).variable(&variable.name)?.1.declaration.variable.init);
            let init = source_initializer(cx, variable, &compiling.user).or_else(inherited)?;
            init.is_random().then(|| (variable.name.clone(), init.clone()))
        };
        compiling.compiled.step.graph.variables().iter().filter_map(began_as).collect()
    }

    pub fn explain(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        id: CompiledId,
        monitor: &Monitor,
    ) -> Result<(), Error> {
        let entry = self.sessions[&session].compiled.get(&id).map(|it| &self.entries[&it.fingerprint]);
        let mut explanation = entry
            .and_then(PlanEntry::explain)
            .ok_or_else(|| Error::Invalid("the step has no plan just now".into()))?;
        let backups = entry.and_then(PlanEntry::route).into_iter().flat_map(|it| it.redundancy.backups());
        let [backups, spares] = monitor.backups(cx, backups);
        let lines = BackupStatus::describe(&backups, &spares, BACKUPS_LISTED);
        explanation.text.extend(lines.into_iter().map(|line| format!("\n{line}.")));
        cx.out.reply(caller, Ok(Reply::Compiled(explanation)));
        Ok(())
    }
}
