//! Tells no client of a step, a loss or anything else that is [tallied](Edit::is_tallied), until something that old
//! disks cannot undo knows of it.
//!
//! The log names up to two agents as a workspace's witnesses. Each hears its tally whenever more of that is durable,
//! and replies wait until *all* have answered, so *any* that outlives the masters can say whether their disks lack a
//! step that a client knows of. A manifest begun after the step does as well, and stands in for a witness that is away.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_planner::MachineId;

use crate::Tally;
use crate::control::Command;
use crate::coordinator::context::Context;
use crate::coordinator::io::{ConnectionId, Effect};
use crate::coordinator::recovery::has_unpublished_leap;
use crate::coordinator::wait::Wait;
use crate::coordinator::workspace::Workspace;
use crate::ledger::change::Edit;
use crate::ledger::workspace::{Activity, Witness, WorkspaceState};

/// With two, a workspace that can lose a machine can lose it together with the masters.
const WITNESSES: usize = 2;
/// A reply that has waited this long for a witness turns to the store, and no more steps start.
const LATE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Witnesses {
    /// The highest tally known to be durable.
    durable: Tally,
    /// The tally of the last loss.
    lost: Tally,
    /// What each was last told, and on which connection.
    told: BTreeMap<Witness, (ConnectionId, Tally)>,
    answered: BTreeMap<Witness, Tally>,
    /// In the order that they are to be sent.
    withheld: VecDeque<Withheld>,
}

/// A reply that may tell of anything up to `tally`.
#[derive(Debug)]
struct Withheld {
    connection: ConnectionId,
    reply: Effect,
    tally: Tally,
    since: Duration,
}

impl Witnesses {
    pub fn new(state: &WorkspaceState) -> Self {
        let has_unpublished_loss = state.published.is_some_and(|it| state.book.is_stale(it.generation));
        let lost = if has_unpublished_loss { state.tally } else { Tally(0) };
        Self { durable: state.tally, lost, ..Self::default() }
    }

    pub fn note_loss(&mut self, state: &WorkspaceState) {
        self.lost = state.tally;
    }

    /// A log that is resting asks no machine. And one that machines show to be old is recovered from the store, which
    /// must then leap past every generation that a session has heard of, keep every loss on record, and bring back no
    /// step that a restore undid.
    fn machines_will_do(&self, state: &WorkspaceState) -> bool {
        state.activity == Activity::Busy && !has_unpublished_leap(state) && state.published_tally >= self.lost
    }

    /// The highest tally that any old disk would be found to lack.
    fn proven(&self, state: &WorkspaceState) -> Tally {
        let answers = sworn(state).map(|witness| self.answered.get(&witness).copied().unwrap_or_default());
        let by_machines = answers.min().filter(|_| self.machines_will_do(state));
        by_machines.unwrap_or_default().max(state.published_tally)
    }

    fn late_since(&self, cx: &Context) -> Option<Duration> {
        self.withheld.front().map(|first| first.since).filter(|&since| cx.now - since >= LATE)
    }
}

/// Every agent that some disk may name as a witness, without the store's showing that disk to be old.
fn sworn(state: &WorkspaceState) -> impl Iterator<Item = Witness> {
    state.witnesses.iter().chain(state.dismissed.keys()).copied()
}

impl Workspace {
    /// Prefers machines that hold its shards: when those are gone, there is a rollback anyway.
    pub fn appoint_witnesses(&mut self, cx: &mut Context) {
        let (state, members) = (cx.state(self.id), &cx.members);
        if state.activity == Activity::Resting || state.is_doubted || !members.assembled {
            return;
        }
        let holders = state.book.machines();
        let (present, away): (Vec<Witness>, Vec<_>) =
            state.witnesses.iter().partition(|&&it| members.is_present(it));
        let holds = |witness: &Witness| holders.contains(&witness.machine);
        let candidates = (present.iter().copied().filter(holds))
            .chain(holders.iter().filter_map(|&machine| members.witness(machine)))
            .chain(away.iter().copied().filter(|it| holds(it) && members.witness(it.machine).is_none()));
        let mut chosen = BTreeSet::new();
        for candidate in candidates {
            if chosen.len() < WITNESSES {
                chosen.insert(candidate);
            }
        }
        if chosen.is_empty() {
            let others = members.by_connection.values().filter_map(|&machine| members.witness(machine));
            chosen.extend(present.into_iter().chain(others).next());
        }
        if !chosen.is_empty() && chosen != state.witnesses {
            // They then know its epochs too.
            chosen.iter().for_each(|witness| self.enter(cx, witness.machine));
            cx.edit(self.id, Edit::Witnesses(chosen));
            self.publisher.note_change();
        }
    }

    pub fn tally_is_durable(&mut self, tally: Tally) {
        self.witnesses.durable = tally;
    }

    pub fn inform_witnesses(&mut self, cx: &mut Context) {
        let (tally, state) = (self.witnesses.durable, cx.state(self.id));
        if self.witnesses.proven(state) < tally {
            let listeners: Vec<_> = sworn(state).filter(|&witness| cx.members.is_present(witness)).collect();
            for witness in listeners {
                let machine = &cx.members.machines[witness.machine.index()];
                let news = (machine.connection.expect("it is present"), tally);
                if cx.out.is_durable(machine.welcomed)
                    && self.witnesses.told.insert(witness, news) != Some(news)
                {
                    cx.command_at_once(witness.machine, Command::Witness(self.id, tally));
                }
            }
        }
        if self.witnesses.late_since(cx).is_some() {
            self.troubled_at = Some(cx.now);
        }
    }

    pub fn witnessed(&mut self, cx: &Context, machine: MachineId, tally: Tally) {
        let Witnesses { told, answered, .. } = &mut self.witnesses;
        answered.extend(cx.members.witness(machine).map(|witness| (witness, tally)));
        let is_sworn = |witness: &Witness| sworn(cx.state(self.id)).any(|other| other == *witness);
        answered.retain(|witness, _| is_sworn(witness));
        told.retain(|witness, _| is_sworn(witness));
    }

    /// Whether a manifest should stand in for the machines.
    pub fn needs_store_as_witness(&self, cx: &Context) -> bool {
        let state = cx.state(self.id);
        self.witnesses.proven(state) < self.witnesses.durable
            && (!self.witnesses.machines_will_do(state)
                || state.witnesses.is_empty()
                || sworn(state).any(|witness| !cx.members.is_present(witness))
                || self.witnesses.late_since(cx).is_some())
    }

    /// Checks that a step's answer would not just pile up behind others.
    pub fn check_witnesses(&self, cx: &Context) -> Result<(), Wait> {
        let Some(since) = self.witnesses.late_since(cx) else { return Ok(()) };
        Err(Wait::Trouble(since, format!("a machine cannot be reached, and {}", cx.store_trouble())))
    }

    /// Whether no reply waits for a witness, or will have to.
    pub fn is_all_told(&self, cx: &Context) -> bool {
        let state = cx.state(self.id);
        self.witnesses.proven(state) == state.tally && self.witnesses.withheld.is_empty()
    }

    /// Takes a reply that has left the outbox, and so tells only of what is durable.
    pub fn withhold(&mut self, cx: &Context, connection: ConnectionId, reply: Effect) {
        let tally = self.witnesses.durable;
        self.witnesses.withheld.push_back(Withheld { connection, reply, tally, since: cx.now });
    }

    /// Gives the replies that may now be sent, and the connections of those that have waited too long. Says whether
    /// any are left.
    pub fn release(
        &mut self,
        cx: &Context,
        replies: &mut Vec<Effect>,
        overdue: &mut BTreeSet<ConnectionId>,
    ) -> bool {
        let (proven, withheld) = (self.witnesses.proven(cx.state(self.id)), &mut self.witnesses.withheld);
        while let Some(first) = withheld.pop_front_if(|first| first.tally <= proven) {
            replies.push(first.reply);
        }
        while let Some(first) =
            withheld.front().filter(|first| cx.now - first.since >= 2 * cx.settings.patience)
        {
            let connection = first.connection;
            withheld.retain(|other| other.connection != connection);
            overdue.insert(connection);
        }
        !withheld.is_empty()
    }
}
