//! Raft, taken as given: one log that only the newest leader can add to, and only with a quorum.
//!
//! Everything that Raft permits is done. A deposed leader is not told for a while, and any prefix of its last
//! proposals may commit without its hearing so.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_coordinator::Input;
use stepwise_ledger::{Applied, Branch, Ledger, Record};
use stepwise_protocol::Term;

use super::env::ProcessId;
use super::signal::Signal;
use super::{Cue, Env, Node};
use crate::over_the_wire;

const WATCH: Duration = Duration::from_millis(100);
/// How long a deposed leader may go on thinking that it leads.
pub const LONGEST_DEPOSITION: Duration = Duration::from_secs(6);

/// One coordinator's hold on the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaderTerm {
    pub term: Term,
    number: u64,
}

pub struct Log {
    masters: usize,
    ledger: Ledger,
    leader_term: LeaderTerm,
    leader: Option<ProcessId>,
    proposed: VecDeque<Record>,
    /// When the last record's outcome reaches the leader. The next must not overtake it.
    told_at: Duration,
    election_at: Option<Duration>,
    /// How often the masters have had to start again from their disks.
    bootstrap: u64,
    /// What `bootstrap` was when the leader was elected. Its term ends with the quorum that elected it.
    elected_in: u64,
    /// The masters that have died since there was last a leader to learn from.
    fallen: BTreeSet<Node>,
    /// What their disks held after each record, oldest first, if any fault will want that.
    images: Option<Vec<(Term, Ledger)>>,
    /// The histories that were in the log at each moment when it could have been lost.
    branches: BTreeSet<Branch>,
    /// How many records have cut shards.
    pub cuts: u64,
}

impl Log {
    pub(super) fn new(masters: usize) -> Self {
        let (ledger, proposed, told_at, bootstrap, fallen, images) = Default::default();
        let leader_term = LeaderTerm { term: Term(0), number: 0 };
        Self {
            masters,
            ledger,
            leader_term,
            leader: None,
            proposed,
            told_at,
            election_at: Some(Duration::ZERO),
            bootstrap,
            elected_in: bootstrap,
            fallen,
            images,
            branches: BTreeSet::new(),
            cuts: 0,
        }
    }

    pub fn masters(&self) -> Vec<Node> {
        (0..self.masters).map(Node).collect()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn leader(&self) -> Option<Node> {
        self.leader.map(|leader| leader.node)
    }

    /// Forgets everything. Every master must be down.
    pub fn wipe(&mut self) {
        let leader_term = LeaderTerm { term: Term(0), ..self.leader_term };
        let images = self.images.as_ref().map(|_| Vec::new());
        self.keep_branches();
        let branches = std::mem::take(&mut self.branches);
        *self = Self { leader_term, images, branches, bootstrap: self.bootstrap, ..Self::new(self.masters) };
    }

    /// Every history that the log has or may have forgotten.
    pub fn branches(&self) -> BTreeSet<Branch> {
        self.ledger.branches().chain(self.branches.iter().cloned()).collect()
    }

    fn keep_branches(&mut self) {
        self.branches.extend(self.ledger.branches());
    }

    fn apply(&mut self, record: &Record) -> Applied {
        let applied = self.ledger.apply(record);
        self.ledger.assert_invariants();
        applied
    }

    pub fn bootstrap(&self) -> u64 {
        self.bootstrap
    }

    pub(super) fn note_crash(&mut self, node: Node) {
        if node.0 < self.masters && self.fallen.insert(node) && 2 * self.fallen.len() > self.masters {
            self.bootstrap += 1;
        }
    }

    pub(super) fn keep_images(&mut self) {
        self.images = Some(Vec::new());
    }

    pub fn images(&self) -> &[(Term, Ledger)] {
        self.images.as_deref().unwrap_or_default()
    }

    /// Goes back to one of the images. Every master must be down.
    pub fn rewind(&mut self, image: usize) {
        self.keep_branches();
        (self.leader_term.term, self.ledger) = self.images()[image].clone();
        self.images.iter_mut().for_each(|images| images.truncate(image + 1));
        self.leader_term.number += 1;
        self.proposed.clear();
        self.leader = None;
    }
}

impl Env {
    pub(super) fn master_addresses(&self) -> Vec<String> {
        (0..self.log.masters).map(|index| format!("master-{index}")).collect()
    }

    /// Holds an election whenever there has been no leader with a quorum for a while.
    pub(super) fn watch_leader(&mut self) {
        if self.leads(self.log.leader_term) {
            self.log.election_at = None;
            self.log.fallen =
                self.log.masters().into_iter().filter(|&node| self.incarnation(node).is_none()).collect();
        } else if self.log.election_at.is_none() {
            self.log.election_at = Some(self.now() + self.random.span(300, 2_400));
        } else if self.log.election_at <= Some(self.now()) {
            self.elect();
        }
        self.later(WATCH, Self::watch_leader);
    }

    /// Ends the term, and starts another if any master has a quorum.
    pub fn elect(&mut self) {
        if let Some(deposed) = self.log.leader.take() {
            let delay = self.random.span(10, LONGEST_DEPOSITION.as_millis() as u64);
            self.post(deposed, delay, Signal::Deposed(self.log.leader_term));
        }
        let candidates: Vec<_> =
            self.log.masters().into_iter().filter(|&node| self.has_quorum(node)).collect();
        if let Some(winner) = self.random.pick(&candidates).and_then(|node| self.incarnation(node)) {
            let kept = self.random.within(0..=self.log.proposed.len());
            self.log.proposed.truncate(kept);
            self.log.leader_term.term = self.log.leader_term.term.next();
            self.install_leader(winner);
        }
    }

    /// Starts another coordinator in the same term, if it has not ended.
    pub(super) fn resign(&mut self, leader_term: LeaderTerm) {
        let (now, upgraded_at) = (self.now(), self.pace.upgraded_at);
        if !upgraded_at.is_zero() && now >= upgraded_at {
            self.resigned_for_upgrade_at.get_or_insert(now);
        }
        self.with_quorum(leader_term, |env, leader| env.install_leader(leader));
    }

    pub(super) fn propose(&mut self, leader_term: LeaderTerm, record: Record) {
        self.cue(Cue::Propose);
        self.hash(&record);
        if leader_term != self.log.leader_term {
            return;
        }
        self.log.proposed.push_back(record);
        self.with_quorum(leader_term, move |env, leader| {
            let record = env.log.proposed.pop_front().expect("there is one for each proposal");
            env.trace_at(leader.node, format_args!("commits {record:?}"));
            let (cuts_before, shards_before) = (env.log.ledger.cuts(), env.log.ledger.copies().count());
            let applied = env.log.apply(&over_the_wire(&record));
            env.log.cuts += u64::from(env.log.ledger.cuts() > cuts_before);
            if shards_before > 0 && env.log.ledger.copies().count() != shards_before {
                env.cue(Cue::Handover);
            }
            env.take_image();
            env.reliance.note_ledger(env.now(), &env.log.ledger);
            env.tell(leader, Signal::Input(leader_term, Input::Applied(applied)));
        });
    }

    pub(super) fn confirm(&mut self, leader_term: LeaderTerm) {
        self.with_quorum(leader_term, move |env, leader| {
            let delay = env.delay(env.pace.log);
            env.post(leader, delay, Signal::Input(leader_term, Input::Confirmed));
        });
    }

    fn take_image(&mut self) {
        let Some(images) = &mut self.log.images else { return };
        images.push((self.log.leader_term.term, self.log.ledger.clone()));
    }

    fn install_leader(&mut self, leader: ProcessId) {
        for record in std::mem::take(&mut self.log.proposed) {
            self.trace(format_args!("unknown to its proposer, the log commits {record:?}"));
            self.log.apply(&record);
        }
        self.reliance.note_ledger(self.now(), &self.log.ledger);
        // The new leader may distrust the log, and start another.
        self.log.keep_branches();
        self.log.leader_term.number += 1;
        self.log.fallen.clear();
        self.log.elected_in = self.log.bootstrap;
        (self.log.leader, self.log.election_at) = (Some(leader), None);
        // As if from a snapshot.
        self.log.ledger = over_the_wire(&self.log.ledger);
        self.tell(leader, Signal::Elected(self.log.leader_term, self.log.ledger.clone().into()));
    }

    fn tell(&mut self, leader: ProcessId, signal: Signal) {
        self.log.told_at = (self.now() + self.delay(self.pace.log)).max(self.log.told_at);
        self.post(leader, self.log.told_at - self.now(), signal);
    }

    /// Acts once the term's leader has reached a quorum, which may be never.
    fn with_quorum(&mut self, leader_term: LeaderTerm, act: impl FnOnce(&mut Self, ProcessId) + 'static) {
        let delay = self.delay(self.pace.log) + if self.leads(leader_term) { Duration::ZERO } else { WATCH };
        self.later(delay, move |env| match env.log.leader.filter(|_| env.log.leader_term == leader_term) {
            Some(leader) if env.leads(leader_term) => act(env, leader),
            Some(_) => env.with_quorum(leader_term, act),
            None => {}
        });
    }

    fn leads(&self, leader_term: LeaderTerm) -> bool {
        let sound = |leader: ProcessId| self.is_alive(leader) && self.has_quorum(leader.node);
        leader_term == self.log.leader_term
            && self.log.elected_in == self.log.bootstrap
            && self.log.leader.is_some_and(sound)
    }

    fn has_quorum(&self, master: Node) -> bool {
        let follows = |&other: &Node| self.is_running(other) && self.network.joins(master, other);
        self.is_running(master)
            && 2 * (0..self.log.masters).map(Node).filter(follows).count() > self.log.masters
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Random;
    use crate::scenario::{Family, Scenario};
    use crate::world::{Recording, World};

    #[test]
    fn masters_resume_at_once_however_soon_the_followers_are_back() {
        let mut random = Random::new(0);
        let scenario = Scenario { masters: 3, ..Scenario::draw(Family::Plain, &mut random) };
        let mut world = World::new(&scenario, random.fork(), Recording::Nothing);
        world.run_for(Duration::from_secs(5)).unwrap();
        let leader = world.env.log.leader().unwrap();
        for follower in world.env.log.masters().into_iter().filter(|&master| master != leader) {
            world.crash(follower, false);
            world.start(follower);
        }
        world.run_for(Duration::from_secs(5)).unwrap();
        assert_eq!(world.env.log.ledger().bootstrap, 1);
    }
}
