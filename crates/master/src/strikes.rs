//! Tells the next leader whom this one was working for when it stopped, and whether it is still stuck.
//!
//! A turn may end in the death of the process, so its payer is named while it is still going on, in the note that goes with Raft's keepalives.
//! The note is withdrawn once the thread works for anyone else. Only processor time counts, so a leader that is paused, starved or killed blames nobody.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use stepwise_consensus::Node;
use stepwise_coordinator::Input;
use stepwise_encoding::Encoding;
use stepwise_protocol::client::Subject;

use crate::Replicated;

/// A turn's payer is named once it has had this much processor time. No honest turn should need nearly so much.
const SUSPICIOUS: Duration = Duration::from_secs(1);
/// On a busy machine the lead could pass on before that. So after this many checks, which is half that time, a tenth as much will do.
const CHECKS_OF_A_LONG_TURN: u32 = 50;

/// Adds up the processor time that each payer has had of the coordinator's present turn.
#[derive(Default)]
pub(crate) struct TurnCosts {
    costs: Vec<(Subject, Duration)>,
    /// The thread's processor time at the last check.
    spent: Duration,
    checks: u32,
}

/// What this master is saying of a turn that has not ended.
#[derive(Default)]
pub(crate) struct Accusation {
    subject: Option<Subject>,
    /// A turn has one, whoever is named.
    occasion: Option<u64>,
}

impl TurnCosts {
    /// Makes one check, and gives the `payer` if it is to be named. It is charged the time since the last check, unless a turn has ended in that.
    pub fn check(&mut self, has_moved: bool, payer: Option<Subject>, spent: Duration) -> Option<Subject> {
        let cost = spent.saturating_sub(std::mem::replace(&mut self.spent, spent));
        if has_moved {
            self.costs.clear();
            self.checks = 0;
            return None;
        }
        self.checks = self.checks.saturating_add(1);
        let payer = payer?;
        let before = self.costs.extract_if(.., |(other, _)| *other == payer).next();
        let cost = cost + before.map_or(Duration::ZERO, |(_, cost)| cost);
        self.costs.push((payer.clone(), cost));
        let most = if self.checks < CHECKS_OF_A_LONG_TURN { SUSPICIOUS } else { SUSPICIOUS / 10 };
        (cost >= most).then_some(payer)
    }
}

impl Accusation {
    /// From the first name until the turn ends, every later leader hears that this master is still stuck.
    pub fn update(&mut self, node: &Node<Replicated>, has_moved: bool, subject: Option<Subject>) {
        if self.subject != subject {
            match &subject {
                Some(subject) => leave_note(node, subject, *self.occasion.get_or_insert_with(new_occasion)),
                None => withdraw(node),
            }
            self.subject = subject;
        }
        self.occasion.take_if(|_| has_moved);
        node.set_report(self.occasion);
    }
}

/// Leaves the next leader a strike for work that has ended.
pub(crate) fn name(node: &Node<Replicated>, subject: &Subject) {
    leave_note(node, subject, new_occasion());
}

fn leave_note(node: &Node<Replicated>, subject: &Subject, occasion: u64) {
    node.set_note(Encoding::Tagged.to_vec(&(subject, occasion)));
}

fn new_occasion() -> u64 {
    RandomState::new().hash_one(0)
}

pub(crate) fn withdraw(node: &Node<Replicated>) {
    node.set_note(Vec::new());
}

/// The strike that the last leader has left, if it has.
pub(crate) fn inherited(node: &Node<Replicated>) -> Option<Input> {
    let (subject, occasion) = Encoding::Tagged.read(&node.note()).ok()?;
    Some(Input::Strike(subject, occasion))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn user(name: &str) -> Option<Subject> {
        Some(Subject::User(name.into()))
    }

    /// Who is named at the end of a turn of so many checks, with this much processor time between two.
    fn named_after(checks: u32, each_ms: u64) -> Option<Subject> {
        let mut costs = TurnCosts::default();
        (1..=checks)
            .fold(None, |_, at| costs.check(false, user("mallory"), at * Duration::from_millis(each_ms)))
    }

    #[test]
    fn a_turn_is_blamed_for_its_processor_time_and_not_for_its_length() {
        assert_eq!(named_after(1000, 0), None);
        assert_eq!(named_after(1000, 100), user("mallory"));
        assert!(named_after(CHECKS_OF_A_LONG_TURN, 5).is_some(), "a twentieth of a core is enough");
    }

    #[test]
    fn a_turn_that_ends_is_not_blamed_and_nor_are_many_short_ones() {
        let mut costs = TurnCosts::default();
        assert!(costs.check(false, user("ada"), SUSPICIOUS).is_some());
        assert_eq!(costs.check(true, user("ada"), SUSPICIOUS), None);
        assert!((3..100).all(|at| costs.check(at % 2 == 0, user("ada"), SUSPICIOUS / 2 * at).is_none()));
    }

    #[test]
    fn a_user_whose_long_work_has_ended_is_not_blamed_for_the_rest_of_the_turn() {
        for next in [user("mallory"), None] {
            let mut costs = TurnCosts::default();
            assert_eq!(costs.check(false, user("ada"), SUSPICIOUS), user("ada"));
            assert_eq!(costs.check(false, next.clone(), 2 * SUSPICIOUS), next);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: request_that_kills_a_master_at_once_is_not_traced")]
    fn a_turn_for_which_the_kernel_kills_the_process_within_a_second_has_been_blamed() {
        assert!(
            named_after(5, 100).is_some(),
            "known issue: request_that_kills_a_master_at_once_is_not_traced"
        );
    }
}
