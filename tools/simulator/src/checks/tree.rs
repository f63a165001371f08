//! Every step that ever committed, and the step that each followed.
//!
//! Losses divide a workspace's past into *eras*. Step numbers only grow, and a loss names either the last
//! step of its era or nothing undone, so the reports alone say in which era each step ran. An era's first step
//! follows the step that was restored, and each other follows the one numbered before it.

use std::collections::BTreeMap;

use stepwise_protocol::StepNumber;
use stepwise_protocol::client::Loss;

use super::{Violation, require};

/// The state before any step.
pub const ROOT: StepNumber = StepNumber(0);

pub struct Node<'a> {
    pub key: &'a str,
    pub era: usize,
    pub parent: StepNumber,
    /// False if steps that nobody saw may lie between it and `parent`, because the log that named them is lost.
    pub follows_directly: bool,
}

/// A mention of a step.
pub struct Mention<'a> {
    pub step: StepNumber,
    pub key: &'a str,
    /// The era of the client that saw it commit, or `None` if the history or a loss lists it.
    pub era: Option<usize>,
}

pub struct Tree<'a> {
    pub nodes: BTreeMap<StepNumber, Node<'a>>,
    /// The steps that stood at the end of each era, in order.
    pub ancestries: Vec<Vec<StepNumber>>,
}

impl<'a> Tree<'a> {
    pub fn grow(mentions: &[Mention<'a>], losses: &[Loss]) -> Result<Self, Violation> {
        let mut steps = BTreeMap::new();
        for &Mention { step, key, era } in mentions {
            let (known, is_listed) = steps.entry(step).or_insert((key, false));
            require!(*known == key, "step numbers", "step {step} was both '{known}' and '{key}'");
            *is_listed |= era.is_none();
        }
        let mut tree = Self { nodes: BTreeMap::new(), ancestries: Vec::new() };
        let (mut steps, mut head) = (steps.into_iter().peekable(), ROOT);
        for era in 0..=losses.len() {
            let last = losses.get(era).map_or(StepNumber(u64::MAX), |loss| last_before(loss, era, mentions));
            while let Some((step, (key, is_listed))) = steps.next_if(|(step, _)| *step <= last) {
                let follows_directly = is_listed || step == head.next();
                tree.nodes.insert(step, Node { key, era, parent: head, follows_directly });
                head = step;
            }
            tree.ancestries.push(tree.path_to(head));
            head = losses.get(era).map_or(head, |loss| loss.restored_step);
            require!(
                head == ROOT || tree.nodes.contains_key(&head),
                "losses",
                "unknown step {head} was restored"
            );
        }
        Ok(tree)
    }

    /// The step and all that it follows, in order.
    pub fn path_to(&self, mut step: StepNumber) -> Vec<StepNumber> {
        let mut path = Vec::new();
        while let Some(node) = self.nodes.get(&step) {
            path.push(std::mem::replace(&mut step, node.parent));
        }
        path.reverse();
        path
    }

    pub fn stands(&self, step: StepNumber, era: usize) -> bool {
        step == ROOT || self.ancestries[era].binary_search(&step).is_ok()
    }
}

/// The highest step number known to have been used before a loss.
fn last_before(loss: &Loss, era: usize, mentions: &[Mention]) -> StepNumber {
    let seen = mentions.iter().filter(|seen| !loss.exact && seen.era == Some(era)).map(|seen| seen.step);
    seen.chain(loss.steps.iter().map(|(step, _)| *step)).fold(loss.restored_step, StepNumber::max)
}
