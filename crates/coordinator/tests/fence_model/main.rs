//! Checks the design of the store's fence in every interleaving of a small model, and that it needs each of its rules.
//!
//! `coordinator::durability` is the code that this describes, and the simulator tests that code.

mod backups;
mod model;

use std::collections::VecDeque;
use std::fmt::Debug;
use std::hash::{BuildHasher, Hash, RandomState};

use rustc_hash::FxHashSet;

use self::model::{Config, Rule, State};

/// A state of a model, which starts from its default.
trait Model: Default + Hash {
    type Config;

    /// The promise that would be broken if the log were lost now and the workspace recovered from the store.
    fn violation(&self) -> Option<&'static str>;

    /// How many changes clients have been told are saved.
    fn acknowledgements(&self) -> u32;

    /// The states that follow, each with the name of the action that leads to it.
    fn successors(&self, config: &Self::Config) -> Vec<(&'static str, Self)>;
}

#[derive(Debug)]
enum Verdict {
    Safe { states: usize, most_acknowledgements: u32 },
    Broken { promise: &'static str, trace: Vec<&'static str> },
}

/// Searches breadth first, so a trace is one of the shortest. States are remembered by 128 bits of hash.
fn check<State: Model>(config: State::Config) -> Verdict {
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

impl Verdict {
    fn expect_safe(self, leaders: usize, manifests: usize) {
        match self {
            Self::Safe { states, most_acknowledgements } => {
                println!("{leaders} leaders, {manifests} manifests: {states} states");
                assert_eq!(most_acknowledgements as usize, manifests, "the model never got far");
            }
            Self::Broken { promise, trace } => panic!("{promise}: {trace:#?}"),
        }
    }

    fn expect_broken(self, rule: impl Debug) {
        match self {
            Self::Broken { promise, trace } => println!("without {rule:?}, {promise}: {}", trace.join("; ")),
            safe => panic!("nothing goes wrong without {rule:?}: {safe:?}"),
        }
    }
}

fn expect_safe(leaders: usize, manifests: usize) {
    check::<State>(Config { leaders, manifests, without: None }).expect_safe(leaders, manifests);
}

fn expect_safe_with_backup(leaders: usize, manifests: u8) {
    let config = backups::Config { leaders, manifests, without: None };
    check::<backups::State>(config).expect_safe(leaders, manifests.into());
}

#[test]
fn no_interleaving_loses_what_was_acknowledged() {
    expect_safe(3, 2);
    expect_safe(2, 3);
    expect_safe_with_backup(3, 3);
}

#[test]
#[ignore = "it takes half a minute"]
fn nor_does_any_in_a_larger_model() {
    expect_safe(3, 3);
    expect_safe(2, 4);
    expect_safe(4, 2);
    expect_safe_with_backup(4, 3);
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
        check::<State>(Config { leaders: 3, manifests: 2, without: Some(rule) }).expect_broken(rule);
    }
}

#[test]
fn and_so_is_each_rule_for_a_backup() {
    use backups::Rule::{CheckOwnFence, CompareEnds, CompareHolders, FillGaps};
    for rule in [CheckOwnFence, CompareHolders, CompareEnds, FillGaps] {
        check::<backups::State>(backups::Config { leaders: 3, manifests: 3, without: Some(rule) })
            .expect_broken(rule);
    }
}
