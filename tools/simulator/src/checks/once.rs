//! Promise 4: a request is applied once however often it is made, and never if its caller was told so.

use std::collections::BTreeMap;

use stepwise_protocol::client::Error;

use super::{Evidence, Verdict, require};
use crate::history::{Ask, Call};

pub fn check(evidence: &Evidence) -> Verdict {
    let tree = &evidence.tree;
    for ancestry in &tree.ancestries {
        let mut steps = BTreeMap::new();
        for &step in ancestry {
            let key = tree.nodes[&step].key;
            let first = *steps.entry(key).or_insert(step);
            require!(first == step, "once", "'{key}' was applied as step {first} and as step {step}");
        }
    }
    for (&step, node) in &tree.nodes {
        let may_have_applied = |call: &&Call| match call.error() {
            _ if evidence.era(call) != node.era => false,
            _ if call.outcome.is_none() || call.step() == Some(step) => true,
            Some(Error::OutcomeUnknown(_)) => true,
            // It was applied and undone before its caller could be told, and the report says as much.
            Some(Error::StepsLost(_)) => (node.era..tree.ancestries.len()).any(|era| !tree.stands(step, era)),
            _ => false,
        };
        let attempts = &evidence.attempts[node.key];
        require!(
            attempts.iter().any(may_have_applied),
            "not applied",
            "step {step} committed in spite of {}",
            attempts.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ")
        );
    }
    for call in evidence.calls.iter().filter(|call| matches!(call.ask, Ask::Misuse(_))) {
        require!(call.step().is_none(), "once", "{call} was accepted under a key that is used up");
    }
    Ok(())
}
