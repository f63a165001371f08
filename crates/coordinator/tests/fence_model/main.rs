//! Checks the design of the store's fence in every interleaving of a small model, and that it needs each of its rules.
//!
//! `coordinator::durability` is the code that this describes, and the simulator tests that code.

mod model;

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use rustc_hash::FxHashSet;

use self::model::{Config, Rule, State};

#[derive(Debug)]
enum Verdict {
    Safe { states: usize, most_acknowledgements: u32 },
    Broken { promise: &'static str, trace: Vec<&'static str> },
}

/// Searches breadth first, so a trace is one of the shortest. States are remembered by 128 bits of hash.
fn check(config: Config) -> Verdict {
    let hashers = [RandomState::new(), RandomState::new()];
    let mut seen = FxHashSet::default();
    // For each state but the first, the position of the state before it and the action between them.
    let mut arrivals: Vec<(usize, &'static str)> = vec![(0, "")];
    let mut queue = VecDeque::from([(0, State::default())]);
    let mut most_acknowledgements = 0;
    while let Some((mut position, state)) = queue.pop_front() {
        if let Some(promise) = state.violation() {
            let mut trace = Vec::new();
            while position != 0 {
                trace.insert(0, arrivals[position].1);
                position = arrivals[position].0;
            }
            return Verdict::Broken { promise, trace };
        }
        most_acknowledgements = most_acknowledgements.max(state.acknowledgements());
        for (action, next) in state.successors(&config) {
            if seen.insert(hashers.each_ref().map(|hasher| hasher.hash_one(&next))) {
                queue.push_back((arrivals.len(), next));
                arrivals.push((position, action));
            }
        }
    }
    Verdict::Safe { states: arrivals.len(), most_acknowledgements }
}

fn expect_safe(leaders: usize, manifests: usize) {
    match check(Config { leaders, manifests, without: None }) {
        Verdict::Safe { states, most_acknowledgements } => {
            println!("{leaders} leaders, {manifests} manifests: {states} states");
            assert_eq!(most_acknowledgements as usize, manifests, "the model never got far");
        }
        Verdict::Broken { promise, trace } => panic!("{promise}: {trace:#?}"),
    }
}

#[test]
fn no_interleaving_loses_what_was_acknowledged() {
    expect_safe(3, 2);
    expect_safe(2, 3);
}

#[test]
#[ignore = "it takes half a minute"]
fn nor_does_any_in_a_larger_model() {
    expect_safe(3, 3);
    expect_safe(2, 4);
    expect_safe(4, 2);
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::ClaimOnlyIfAbsent,
        Rule::ClaimBeforeListing,
        Rule::CompareLogWithStore,
        Rule::TokenInNames,
        Rule::CheckFenceAfterWriting,
        Rule::PublishBeforeServing,
        Rule::PublishBeforeDeleting,
        Rule::DeleteOnlyOlderNames,
        Rule::KeepFences,
        Rule::KeepTombstones,
    ] {
        match check(Config { leaders: 3, manifests: 2, without: Some(rule) }) {
            Verdict::Broken { promise, trace } => {
                println!("without {rule:?}, {promise}: {}", trace.join("; "))
            }
            safe => panic!("nothing goes wrong without {rule:?}: {safe:?}"),
        }
    }
}
