//! Corners of the rules that are hard to reach with real faults.

use std::collections::BTreeSet;

use openraft::vote::leader_id_std::CommittedLeaderId;

use super::rules::{bootstrap, hopeless, standstill};
use crate::discovery::Discovery;
use crate::disk::{Label, Summary};
use crate::rpc::{PeerStatus, Running, Stage};
use crate::types::{Group, LogId};

fn member_slots<T: FromIterator<String>>(letters: &str) -> T {
    letters.chars().map(String::from).collect()
}

/// A waiting master whose log is of this history, and ends at this term and index.
fn holder(address: char, (history_id, term, index): (u64, u64, u64), voters: &str) -> PeerStatus {
    let label = Label { history_id, member_slot: address.into() };
    let last = LogId::new(CommittedLeaderId::new(term), index);
    let summary =
        Summary { label, last, term, voters: vec![member_slots(voters)], member_slots: member_slots(voters) };
    PeerStatus { stage: Stage::Waiting(Some(summary)), ..empty(address) }
}

fn empty(address: char) -> PeerStatus {
    PeerStatus {
        address: address.into(),
        incarnation: 1000 + address as u64,
        stage: Stage::Waiting(None),
        newest_version: 11,
    }
}

fn outcome(peers: &str, peer_statuses: impl Into<Vec<PeerStatus>>) -> String {
    let discovery = Discovery { peer_statuses: peer_statuses.into(), silent: Vec::new() };
    match bootstrap(&discovery, &member_slots::<Vec<_>>(peers)) {
        Ok(plan) if plan.log.is_some() => format!("{} resumes", plan.bootstrapper.address),
        Ok(plan) => format!("{} starts anew", plan.bootstrapper.address),
        Err(absent) => format!("wait for {}", absent.into_iter().collect::<String>()),
    }
}

#[test]
fn a_later_term_beats_a_longer_log() {
    let peer_statuses = [holder('a', (1, 2, 90), "abc"), holder('b', (1, 3, 50), "abc"), empty('c')];
    assert_eq!(outcome("abc", peer_statuses), "b resumes");
}

#[test]
fn the_operators_word_keeps_the_log_only_if_most_members_have_theirs() {
    let keeps = |peer_statuses: &[PeerStatus]| {
        standstill(&Discovery { peer_statuses: peer_statuses.into(), silent: Vec::new() })
            .map(|(_, keeps)| keeps)
    };
    let [a, b, c] =
        [('a', 9), ('b', 20), ('c', 9)].map(|(address, index)| holder(address, (2, 2, index), "abc"));
    assert_eq!(keeps(&[a.clone(), b.clone()]), Some(true));
    assert_eq!(keeps(&[empty('a'), b.clone()]), Some(false));
    assert_eq!(keeps(&[holder('a', (1, 2, 9), "abc"), b.clone()]), Some(false));
    assert_eq!(keeps(&[a, b, c]), None);
}

#[test]
fn a_master_that_was_resumed_alone_says_whom_it_waits_for() {
    let mut resumed = holder('a', (2, 2, 9), "a");
    let Stage::Waiting(Some(log)) = &mut resumed.stage else { panic!() };
    log.member_slots = member_slots("abc");
    let discovery = Discovery { peer_statuses: vec![resumed], silent: Vec::new() };
    assert_eq!(standstill(&discovery), Some((member_slots("bc"), true)));
}

#[test]
fn the_best_log_says_who_the_members_are() {
    let [a, b, c] =
        [holder('a', (1, 2, 9), "abc"), holder('b', (1, 2, 20), "abd"), holder('c', (1, 2, 9), "abc")];
    assert_eq!(outcome("abc", [a, b, c]), "wait for d");
}

#[test]
fn a_disk_from_before_the_cluster_grew_founds_nothing_alone() {
    assert_eq!(outcome("abc", [holder('a', (1, 2, 9), "a")]), "wait for bc");
}

#[test]
fn disks_of_an_earlier_history_id_count_as_empty() {
    let [old, new] = [(1, 9, 900), (2, 2, 5)];
    let abc = |logs: [_; 3]| {
        [holder('a', logs[0], "abc"), holder('b', logs[1], "abc"), holder('c', logs[2], "abc")]
    };
    assert_eq!(outcome("abc", abc([old, new, new])), "b resumes");
    assert_eq!(outcome("abc", abc([old, old, new])), "c starts anew");
}

#[test]
fn a_incarnation_gives_up_on_proof_and_never_on_silence() {
    let members = vec![(1, "a".into()), (2, "b".into()), (3, "gone".into())];
    let (group, voters) = (Group { history_id: 1, bootstrap: 1 }, vec![BTreeSet::from([1, 2, 3])]);
    let own = Running {
        group,
        leads: false,
        members,
        voters,
        last_index: Some(9),
        version: 11,
        is_disk_stalled: false,
        membership: None,
    };
    let gives_up = |peer_statuses: &[PeerStatus], overdue| {
        hopeless(1, &own, &Discovery { peer_statuses: peer_statuses.into(), silent: Vec::new() }, overdue)
            .is_some()
    };
    assert!(!gives_up(&[], true));
    assert!(!gives_up(&[holder('b', (1, 2, 9), "abc")], true));
    // It slept through the replacement of "gone" by c, and b and c now wait for it.
    let awaiting = [holder('b', (1, 2, 20), "abc"), holder('c', (1, 2, 20), "abc")];
    assert!(!gives_up(&awaiting, false));
    assert!(gives_up(&awaiting, true));
}
