//! Clients' requests to compile a step, and to explain its plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use stepwise_graph::{Initializer, Step, Variable};
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, SessionId};
use stepwise_protocol::limits::Limit;

use super::compiled::Compiled;
use super::installs::{PlanEntry, Plans};
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::wait::Patience;
use crate::workspace::Workspace;

const COMPILED_A_SESSION: usize = 4096;

#[derive(Debug)]
pub struct Compiling {
    caller: Caller,
    compiled: Arc<Compiled>,
    patience: Patience,
}

impl Plans {
    /// Whether an earlier request on this connection may yet create variables.
    pub fn is_compiling_before(&self, caller: Caller) -> bool {
        let mut callers = self.compiles.iter().map(|compiling| compiling.caller);
        callers.any(|other| other.connection == caller.connection && other.call < caller.call)
    }

    pub fn forget_compiles(&mut self, connection: ConnectionId) {
        self.compiles.retain(|compiling| compiling.caller.connection != connection);
    }

    pub fn abandon_compiles(&mut self) -> Vec<Caller> {
        self.compiles.drain(..).map(|compiling| compiling.caller).collect()
    }
}

impl Workspace {
    /// The step can be submitted from now on, even if it cannot be planned, so that a retry of a request
    /// that has committed gets its outcome whatever state the workers are in.
    pub fn compile(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        id: CompiledId,
        step: Step,
        placer: Placer,
    ) -> Result<(), Error> {
        self.check_access(cx, session)?;
        let session = self.sessions.get_mut(&session).expect("the session is open");
        if session.compiled.len().max(self.plans.compiles.len()) >= COMPILED_A_SESSION {
            return Err(Error::Overloaded("too many steps are compiled; release some".into()));
        }
        let operations = step.graph.nodes().len().max(step.graph.variables().len()).max(step.fetches.len());
        Limit::Operations.check(operations as u64, cx.limit_in(self.id, Limit::Operations))?;
        let compiled = Compiled::new(step, placer).map_err(Error::Graph)?;
        if !self.plans.entries.contains_key(&compiled.fingerprint) {
            let wanted = self.plans.compiled_bytes() + compiled.bytes;
            cx.check_usage(self.id, Limit::CompiledBytes, |it| it.compiled_bytes, wanted)?;
        }
        self.first_values.admit(cx, &compiled)?;
        let entry = self
            .plans
            .entries
            .entry(compiled.fingerprint)
            .or_insert_with(|| PlanEntry::new(compiled, cx.now));
        entry.refusal = None;
        let compiled = entry.compiled.clone();
        session.compiled.insert(id, compiled.clone());
        self.plans.compiles.push(Compiling { caller, compiled, patience: Patience::new(cx.now) });
        Ok(())
    }

    pub fn advance_compiles(&mut self, cx: &mut Context) {
        for mut compiling in std::mem::take(&mut self.plans.compiles) {
            let fingerprint = compiling.compiled.fingerprint;
            let progress = self.lay_out(cx, fingerprint).inspect_err(|wait| self.note_wait(cx, wait));
            match progress.map_err(|wait| compiling.patience.bear(wait, cx)) {
                Ok(()) => {
                    // Installing starts now, and its outcome is the first step's business.
                    let _ = self.prepare(cx, fingerprint);
                    let mut explanation = self.plans.entry(fingerprint).explain().expect("it is laid out");
                    explanation.unused_initializers = self.unused_initializers(cx, &compiling.compiled.step);
                    if self.first_values.has_open_upload(cx, &compiling.compiled) {
                        // The client will let its upload go, and could not make these variables a second time.
                        self.durability.reply_when_published(
                            cx,
                            compiling.caller,
                            Reply::Compiled(explanation),
                        );
                    } else {
                        cx.out.reply(compiling.caller, Ok(Reply::Compiled(explanation)));
                    }
                }
                Err(Some(error)) => cx.out.refuse(compiling.caller, error),
                Err(None) => self.plans.compiles.push(compiling),
            }
        }
    }

    /// The step's variables that were created with another initializer.
    fn unused_initializers(&self, cx: &Context, step: &Step) -> Vec<String> {
        let catalog = cx.metadata(self.id).catalog.values();
        let declared: BTreeMap<_, _> = catalog.map(|entry| (entry.name(), &entry.declaration)).collect();
        let is_unused = |variable: &&Variable| {
            let Some(first) = declared.get(variable.name.as_str()) else { return false };
            if let Some(import) = variable.import() {
                // Sources are not recorded, so all that can be seen is a warm start of a variable that began cold.
                return import.upload().is_none() && first.first_value.is_none();
            }
            // A large first value is in the store, so it cannot be compared with another array.
            let is_array = matches!(&variable.init, Initializer::Value(value) if !value.shape().is_empty());
            !(first.first_value.is_some() && is_array) && variable.init.conflicts_with(&first.variable.init)
        };
        step.graph.variables().iter().filter(is_unused).map(|variable| variable.name.clone()).collect()
    }

    pub fn explain(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        id: CompiledId,
    ) -> Result<(), Error> {
        self.check_access(cx, session)?;
        let compiled = self.sessions[&session].compiled.get(&id);
        let explanation = compiled.and_then(|compiled| self.plans.entry(compiled.fingerprint).explain());
        let explanation =
            explanation.ok_or_else(|| Error::Invalid("the step has no plan just now".into()))?;
        cx.out.reply(caller, Ok(Reply::Compiled(explanation)));
        Ok(())
    }
}
