//! Successions: steps of one plan that follow one another, with nothing else writing the plan's variables in between.
//!
//! Within a succession, what workers computed for one step is still true in the next, so they may keep it. A launch names its
//! step's predecessors in the succession, and workers use nothing that any other step has kept.

use std::collections::BTreeMap;

use stepwise_program::MOST_REACH;

use crate::coverage::Probe;
use crate::{Epoch, PlanId, StepKey, Ticket, VariableId, Version};

/// A step recalls what up to [`MOST_REACH`] predecessors kept, and may read its other rows as the one before those left them.
const MOST_PREDECESSORS: usize = MOST_REACH as usize + 1;

/// The successions of one workspace, each under the first variable that its plan writes.
#[derive(Debug, Default)]
pub struct Successions(BTreeMap<VariableId, Succession>);

#[derive(Debug)]
struct Succession {
    plan: PlanId,
    epoch: Epoch,
    /// Its last steps, the latest first.
    tickets: Vec<Ticket>,
    /// The version of each of the plan's variables after the latest step.
    versions: Vec<Version>,
}

impl Successions {
    /// Notes a launch that names these `versions` of the plan's `variables`, and gives its predecessors, the latest first.
    ///
    /// Rule: a step continues a succession only if it reads the very versions that the succession's last step left, in the same
    /// epoch. Every other write, rollback or restore gives a variable another version, and so ends the succession.
    pub fn extend(
        &mut self,
        key: StepKey,
        plan: PlanId,
        variables: &[VariableId],
        versions: &[Version],
        is_written: impl Fn(&VariableId) -> bool,
    ) -> Vec<Ticket> {
        let Some(&first_written) = variables.iter().find(|variable| is_written(variable)) else {
            return Vec::new();
        };
        let continues = |succession: &Succession| {
            (succession.plan, succession.epoch) == (plan, key.epoch)
                && !Probe::SuccessionEndedByAnotherWriter.hit_if(succession.versions != versions)
        };
        let predecessors = self
            .0
            .remove(&first_written)
            .filter(continues)
            .map_or_else(Vec::new, |succession| succession.tickets);
        let tickets =
            [key.ticket].into_iter().chain(predecessors.iter().copied()).take(MOST_PREDECESSORS).collect();
        let after = |(variable, &before)| if is_written(variable) { key.version() } else { before };
        let versions = variables.iter().zip(versions).map(after).collect();
        self.0.insert(first_written, Succession { plan, epoch: key.epoch, tickets, versions });
        predecessors
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkspaceId;

    const VARIABLES: [VariableId; 2] = [VariableId(0), VariableId(1)];

    fn key(epoch: u64, ticket: u64) -> StepKey {
        StepKey { workspace: WorkspaceId(0), epoch: Epoch(epoch), ticket: Ticket(ticket) }
    }

    /// Launches a step of a plan that writes the first variable and reads the second, as these steps left them.
    fn launch(successions: &mut Successions, step: StepKey, plan: u64, writers: [StepKey; 2]) -> Vec<u64> {
        let versions = writers.map(|writer| writer.version());
        let predecessors =
            successions.extend(step, PlanId(plan), &VARIABLES, &versions, |&it| it == VARIABLES[0]);
        predecessors.into_iter().map(|ticket| ticket.0).collect()
    }

    #[test]
    fn a_succession_grows_until_anything_else_changes_its_variables() {
        let (mut successions, start) = (Successions::default(), key(1, 0));
        let named: Vec<_> =
            (1..=5).map(|n| launch(&mut successions, key(1, n), 7, [key(1, n - 1), start])).collect();
        assert_eq!(named, [&[][..], &[1], &[2, 1], &[3, 2, 1], &[4, 3, 2, 1]]);

        // Step 6 writes only the variable that the plan reads.
        assert!(launch(&mut successions, key(1, 7), 7, [key(1, 5), key(1, 6)]).is_empty());
        assert_eq!(launch(&mut successions, key(1, 9), 7, [key(1, 7), key(1, 6)]), [7]);
        assert!(
            launch(&mut successions, key(1, 10), 8, [key(1, 9), key(1, 6)]).is_empty(),
            "the plan is another"
        );
        assert!(
            launch(&mut successions, key(2, 11), 8, [key(1, 10), key(1, 6)]).is_empty(),
            "the epoch is another"
        );
    }

    #[test]
    fn a_launch_names_one_more_predecessor_than_any_plan_can_recall() {
        let mut successions = Successions::default();
        let named = (1..=20).map(|n| launch(&mut successions, key(1, n), 7, [key(1, n - 1), key(1, 0)]));
        assert_eq!(Vec::from_iter(named)[19], [19, 18, 17, 16, 15, 14, 13, 12, 11]);
    }
}
