//! What must be true of the ledger after every record, and a view of its history for the simulator's checks.

use std::collections::BTreeSet;

use stepwise_protocol::StepNumber;

use super::workspace::WorkspaceState;
use super::{Ledger, Presence};

/// The steps that led to one state of a workspace, in order, each with its key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Branch {
    /// The workspace's name.
    pub workspace: String,
    /// The steps.
    pub steps: Vec<(StepNumber, String)>,
}

impl Ledger {
    /// Panics if the ledger contradicts itself. This reads all of it, so only tests call it.
    pub fn assert_invariants(&self) {
        let present = self.machines.iter().filter(|machine| machine.presence == Presence::Present).count();
        assert_eq!(self.present, present, "the count of present machines is wrong");
        let mut folders = BTreeSet::new();
        for (&id, state) in &self.workspaces {
            assert!(id < self.next_workspace, "a workspace has an id that will be given out again");
            assert!(folders.insert(&state.metadata.folder), "two workspaces share a folder");
            assert_steps_are_ordered(state);
            assert_catalog_is_sound(state);
        }
    }

    /// For each workspace, the steps that stand, and those that stood just before each of its losses.
    pub fn branches(&self) -> impl Iterator<Item = Branch> {
        self.workspaces.values().flat_map(|state| {
            let heads = state.metadata.losses.iter().map(|loss| loss.from).chain([state.metadata.head]);
            heads.map(move |head| {
                let steps = state.history.steps(StepNumber(0), head).filter(|(step, _)| state.is_step(*step));
                let steps = steps.map(|(step, request)| (step, request.key.into())).collect();
                Branch { workspace: state.metadata.name.clone(), steps }
            })
        })
    }
}

fn assert_catalog_is_sound(state: &WorkspaceState) {
    let mut names = BTreeSet::new();
    for (&id, entry) in state.metadata.catalog.iter() {
        assert!(id < state.metadata.next_variable, "a variable has an id that will be given out again");
        assert!(names.insert(entry.name()), "two variables share a name");
        assert!(entry.version.ticket <= state.ticket, "a variable was written by an uncommitted step");
        assert_eq!(entry.homes.len(), entry.standbys.len(), "not every shard has a list of standbys");
        for (index, _) in entry.shards() {
            let mut tasks = BTreeSet::new();
            assert!(entry.holders(index).all(|task| tasks.insert(task)), "a task holds a shard twice");
        }
    }
}

fn assert_steps_are_ordered(state: &WorkspaceState) {
    let metadata = &state.metadata;
    assert!(
        metadata.saved_step() <= metadata.head,
        "the base checkpoint is ahead of the last step that stands"
    );
    assert!(
        metadata.head <= metadata.committed,
        "the last step that stands has a number that was never used"
    );
    assert!(metadata.base.is_none() || metadata.base().is_some(), "the base checkpoint has not been kept");
    assert!(
        metadata.checkpoints.is_sorted_by(|a, b| a.serial < b.serial),
        "the checkpoints are out of order"
    );
    assert!(metadata.has_what_it_keeps(), "a checkpoint that was to stay has gone");
    assert!(metadata.losses.is_sorted_by(|a, b| a.generation < b.generation), "the losses are out of order");
    assert!(metadata.last_loss() <= metadata.generation(), "a loss began a generation that has not come");
}
