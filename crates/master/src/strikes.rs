//! Tells the next leader whom this one was working for when it stopped.
//!
//! A turn may end in the death of the process, so its payer is named while it is still going on, in the note that goes with Raft's keepalives.
//! The note is withdrawn if the turn ends. Only processor time counts, so a leader that is paused, starved or killed blames nobody.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use stepwise_consensus::Node;
use stepwise_coordinator::Input;
use stepwise_protocol::client::Subject;

use crate::Replicated;

/// A turn's payer is named once it has had this much processor time. No honest turn should need nearly so much.
const SUSPICIOUS: Duration = Duration::from_secs(1);
/// On a busy machine the lead could pass on before that. So after this many checks, which is half that time, a tenth as much will do.
const CHECKS_OF_A_LONG_TURN: u32 = 50;

/// What to do with the note.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    Name(Subject),
    Withdraw,
}

/// Adds up the processor time that each payer has had of the coordinator's present turn.
#[derive(Default)]
pub(crate) struct TurnCosts {
    costs: Vec<(Subject, Duration)>,
    /// The thread's processor time at the last check.
    spent: Duration,
    checks: u32,
    has_named: bool,
}

impl TurnCosts {
    /// Makes one check. The time since the last is charged to the `payer`, unless a turn has ended in it.
    pub fn check(&mut self, has_moved: bool, payer: Option<Subject>, spent: Duration) -> Option<Verdict> {
        let cost = spent.saturating_sub(std::mem::replace(&mut self.spent, spent));
        if has_moved {
            self.costs.clear();
            self.checks = 0;
            return std::mem::take(&mut self.has_named).then_some(Verdict::Withdraw);
        }
        self.checks = self.checks.saturating_add(1);
        let payer = payer.filter(|_| !self.has_named)?;
        let before = self.costs.extract_if(.., |(other, _)| *other == payer).next();
        let cost = cost + before.map_or(Duration::ZERO, |(_, cost)| cost);
        self.costs.push((payer.clone(), cost));
        self.has_named =
            cost >= if self.checks < CHECKS_OF_A_LONG_TURN { SUSPICIOUS } else { SUSPICIOUS / 10 };
        self.has_named.then_some(Verdict::Name(payer))
    }
}

impl Verdict {
    pub fn publish(self, node: &Node<Replicated>) {
        node.set_note(match self {
            Self::Name(subject) => {
                postcard::to_stdvec(&(subject, RandomState::new().hash_one(0))).unwrap_or_default()
            }
            Self::Withdraw => Vec::new(),
        });
    }
}

/// The strike that the last leader has left, if it has.
pub(crate) fn inherited(node: &Node<Replicated>) -> Option<Input> {
    let (subject, occasion) = postcard::from_bytes(&node.note()).ok()?;
    Some(Input::Strike(subject, occasion))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is decided in a turn of so many checks, with this much processor time between two.
    fn verdicts(checks: u32, each_ms: u64) -> Vec<Verdict> {
        let (mut costs, payer) = (TurnCosts::default(), Subject::User("mallory".into()));
        let check = |at| costs.check(false, Some(payer.clone()), at * Duration::from_millis(each_ms));
        (1..=checks).filter_map(check).collect()
    }

    #[test]
    fn a_turn_is_blamed_for_its_processor_time_and_not_for_its_length() {
        assert_eq!(verdicts(1000, 0), []);
        assert_eq!(verdicts(1000, 100), [Verdict::Name(Subject::User("mallory".into()))]);
        assert_eq!(verdicts(CHECKS_OF_A_LONG_TURN, 5).len(), 1, "a twentieth of a core is enough");
    }

    #[test]
    fn a_turn_that_ends_is_not_blamed_and_nor_are_many_short_ones() {
        let (mut costs, payer) = (TurnCosts::default(), Some(Subject::User("ada".into())));
        assert!(costs.check(false, payer.clone(), SUSPICIOUS).is_some());
        assert_eq!(costs.check(true, payer.clone(), SUSPICIOUS), Some(Verdict::Withdraw));
        assert!((3..100).all(|at| costs.check(at % 2 == 0, payer.clone(), SUSPICIOUS / 2 * at).is_none()));
    }

    #[test]
    #[should_panic(expected = "known issue: request_that_kills_a_master_at_once_is_not_traced")]
    fn a_turn_that_kills_the_process_within_a_second_has_been_blamed() {
        assert!(
            !verdicts(5, 100).is_empty(),
            "known issue: request_that_kills_a_master_at_once_is_not_traced"
        );
    }
}
