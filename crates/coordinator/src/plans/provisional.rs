//! The variables that submitted steps have made again after a drop, and of which no client has been told.
//!
//! A step that is refused must have changed nothing, so these go again once no step is waiting for them. Only this leader
//! knows them. Whatever it forgets is kept, so a variable that anyone relies on is never taken.

use std::collections::BTreeMap;

use stepwise_graph::Step;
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
    /// Notes the variable that the workspace is about to create.
    pub(super) fn note_next(&mut self, cx: &Context, id: WorkspaceId, name: String) {
        let metadata = cx.metadata(id);
        self.by_name.insert(name, Made { variable: metadata.next_variable, last_loss: metadata.last_loss() });
        self.wanted_at = None;
    }

    /// Keeps for good those of a step that has committed, or whose compile has been answered.
    pub fn keep_those_of(&mut self, step: &Step) {
        if !self.by_name.is_empty() {
            step.graph.variables().iter().for_each(|variable| _ = self.by_name.remove(&variable.name));
        }
    }

    pub fn keep_all(&mut self) {
        self.by_name.clear();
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
