//! The variables that submitted steps have made again after a drop, and of which no client has been told.
//!
//! A step that is refused must have changed nothing, so these go again once no step is waiting for them. The log lists them
//! for the next leader. It forgets them if it may be old, and whatever is forgotten is kept, so a variable that anyone relies on is never taken.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::Step;
use stepwise_ledger::change::Edit;
use stepwise_protocol::{Generation, VariableId, WorkspaceId};

use crate::context::Context;

#[derive(Debug, Default)]
pub struct ProvisionalVariables {
    by_name: BTreeMap<String, Made>,
    /// How many steps had been turned away when all of these were last found to be wanted.
    wanted_at: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Made {
    variable: VariableId,
    last_loss: Generation,
}

impl ProvisionalVariables {
    /// Those that the last leader left.
    pub fn inherited(cx: &Context, id: WorkspaceId) -> Self {
        let (state, last_loss) = (cx.state(id), cx.metadata(id).last_loss());
        let named = |&variable: &VariableId| {
            Some((state.metadata.catalog.get(&variable)?.name().into(), Made { variable, last_loss }))
        };
        Self { by_name: state.provisional.iter().filter_map(named).collect(), wanted_at: None }
    }

    /// Notes the variable that the workspace is about to create.
    pub(super) fn note_next(&mut self, cx: &Context, id: WorkspaceId, name: String) {
        let metadata = cx.metadata(id);
        self.by_name.insert(name, Made { variable: metadata.next_variable, last_loss: metadata.last_loss() });
        self.wanted_at = None;
    }

    /// Keeps for good those of a step that has committed, or whose compile is about to be answered.
    pub fn keep_those_of(&mut self, cx: &mut Context, id: WorkspaceId, step: &Step) {
        if !self.by_name.is_empty() {
            step.graph.variables().iter().for_each(|variable| _ = self.by_name.remove(&variable.name));
            self.record(cx, id);
        }
    }

    pub fn keep_all(&mut self, cx: &mut Context, id: WorkspaceId) {
        self.by_name.clear();
        self.record(cx, id);
    }

    /// Rule: a variable leaves the log's list before any answer tells of it.
    pub(super) fn record(&self, cx: &mut Context, id: WorkspaceId) {
        let listed = self.by_name.values().filter(|made| !cx.metadata(id).is_stale(made.last_loss));
        let listed: BTreeSet<_> = listed.map(|made| made.variable).collect();
        if listed != cx.state(id).provisional && cx.ledger.log_version() >= 12 {
            cx.edit(id, Edit::Provisional(listed));
        }
    }

    /// Forgets those that none of the `pending` steps names, and gives the ones among them that are to be dropped.
    /// `turned_away` counts the steps that have ended without committing.
    pub fn take_unwanted<'a>(
        &mut self,
        cx: &mut Context,
        id: WorkspaceId,
        turned_away: u64,
        pending: impl Iterator<Item = &'a Step>,
    ) -> Vec<VariableId> {
        if self.by_name.is_empty() || self.wanted_at.replace(turned_away) == Some(turned_away) {
            return Vec::new();
        }
        let (mut unwanted, mut work) = (std::mem::take(&mut self.by_name), 0);
        for variable in pending.flat_map(|step| step.graph.variables()) {
            work += 1;
            self.by_name.extend(unwanted.remove_entry(&variable.name));
            if unwanted.is_empty() {
                break;
            }
        }
        cx.charge_work(id, work);
        self.record(cx, id);
        let state = cx.state(id);
        // A rollback may have renamed a variable, and told of that.
        let is_untouched = |made: &Made| {
            state.unused_variables.contains(&made.variable)
                && !state.metadata.is_stale(made.last_loss)
                && !state.metadata.checkpoints.iter().any(|it| it.variables.contains_key(&made.variable))
        };
        unwanted.into_values().filter(is_untouched).map(|made| made.variable).collect()
    }
}
