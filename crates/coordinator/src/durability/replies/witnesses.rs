//! Keeps a record of each step, and of all else that is [counted](Edit::is_counted), where old disks cannot undo it.
//!
//! The log names up to two agents as a workspace's witnesses. Each hears its change count whenever more of that is durable,
//! and replies wait until *all* have answered, so *any* that outlives the masters can say whether their disks lack a
//! step that a client knows of. A manifest begun after the step does as well, and stands in for a witness that is away.
//!
//! [`Edit::is_counted`]: stepwise_ledger::change::Edit::is_counted

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::Presence;
use stepwise_ledger::workspace::{Activity, Witness, WorkspaceState};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::Command;
use stepwise_protocol::{ChangeCount, WorkspaceId};

use crate::context::Context;
use crate::io::ConnectionId;

/// With two, a workspace that can lose a machine can lose it together with the masters.
const WITNESSES: usize = 2;
/// A reply that has waited this long for a witness turns to the store, and no more steps start.
const LATE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(in crate::durability) struct Witnesses {
    id: WorkspaceId,
    /// The highest change count known to be durable.
    durable: ChangeCount,
    /// What each was last told, and on which connection.
    told: BTreeMap<Witness, (ConnectionId, ChangeCount)>,
    answered: BTreeMap<Witness, ChangeCount>,
}

impl Witnesses {
    pub fn new(id: WorkspaceId, state: &WorkspaceState) -> Self {
        Self { id, durable: state.change_count, told: BTreeMap::new(), answered: BTreeMap::new() }
    }

    pub fn durable(&self) -> ChangeCount {
        self.durable
    }

    pub fn note_durable(&mut self, change_count: ChangeCount) {
        self.durable = self.durable.max(change_count);
    }

    /// The highest change count that any old disk would be found to lack.
    pub fn proven(&self, state: &WorkspaceState) -> ChangeCount {
        let answers = possible(state).map(|witness| self.answered.get(&witness).copied().unwrap_or_default());
        let by_machines = answers.min().filter(|_| machines_will_do(state));
        by_machines.unwrap_or_default().max(state.published_change_count)
    }

    /// Since when a reply has waited for them, if that is too long.
    pub fn late_since(&self, cx: &Context) -> Option<Duration> {
        cx.gate.awaits_witnesses_since(self.id).filter(|&since| cx.now - since >= LATE)
    }

    /// Whether a manifest should stand in for the machines.
    pub fn need_store(&self, cx: &Context) -> bool {
        let state = cx.state(self.id);
        self.proven(state) < self.durable
            && (!machines_will_do(state)
                || state.witnesses.is_empty()
                || possible(state).any(|witness| !cx.members.is_present(witness))
                || self.late_since(cx).is_some())
    }

    /// Sends the durable change count to those that have not been sent it.
    pub fn inform(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        if self.proven(state) >= self.durable {
            return;
        }
        let listeners: Vec<_> = possible(state).filter(|&witness| cx.members.is_present(witness)).collect();
        for witness in listeners {
            let machine = &cx.members.machines[witness.machine.index()];
            let news = (machine.connection.expect("it is present"), self.durable);
            if cx.out.is_durable(machine.welcomed) && self.told.insert(witness, news) != Some(news) {
                cx.command_at_once(witness.machine, Command::Witness(self.id, self.durable));
            }
        }
    }

    pub fn note_answer(&mut self, cx: &Context, machine: MachineId, change_count: ChangeCount) {
        self.answered.extend(cx.members.witness(machine).map(|witness| (witness, change_count)));
        let is_possible = |witness: &Witness| possible(cx.state(self.id)).any(|other| other == *witness);
        self.answered.retain(|witness, _| is_possible(witness));
        self.told.retain(|witness, _| is_possible(witness));
    }

    /// Whether a witness is away, has not been replaced, and has yet to have its grace. A log in doubt waits for it as for a shard's
    /// last copy, even if its own copies have since been given up, because the same steps depend on it.
    pub fn may_any_return(&self, cx: &Context) -> bool {
        let state = cx.state(self.id);
        let is_all_saved = state.metadata.head == state.metadata.saved_step();
        state.witnesses.iter().any(|&Witness { machine, incarnation }| {
            cx.members.connection(machine).is_none()
                && cx.ledger.machines.get(machine.index()).is_some_and(|it| it.agents.is_holder(incarnation))
                && !cx.is_given_up(TaskId { machine, index: 0 }, is_all_saved)
        })
    }

    /// Who should be the witnesses, if that is not who they are.
    ///
    /// Rule: they are where the next leader would look for the workspace's shards. If those outlive the masters, so does a
    /// witness, and if they do not there is a rollback anyway. That leader starts from the ledger, so the choice goes by the
    /// ledger too, and not by who is connected just now.
    pub fn choose(&self, cx: &Context) -> Option<BTreeSet<Witness>> {
        let (state, members) = (cx.state(self.id), &cx.members);
        // A log in doubt must ask those that it has. Once one has vouched for it, so can any that is named afterwards: no step commits
        // in doubt, and one that commits on another copy of these disks needs a manifest, which shows them to be old.
        let can_end_doubt = |witnesses: &BTreeSet<Witness>| {
            !state.is_doubted || !witnesses.is_disjoint(&members.with_progress_reported)
        };
        // A resting log asks no witness.
        if state.activity == Activity::Resting || !can_end_doubt(&state.witnesses) {
            return None;
        }
        let holders = state.machines_to_resume_on();
        let (expected, away): (Vec<Witness>, Vec<_>) =
            state.witnesses.iter().partition(|&&it| is_expected(cx, it));
        let holds = |witness: &Witness| holders.contains(&witness.machine);
        // One that is away comes last, since replies wait for the store in its place.
        let candidates = (expected.iter().copied().filter(holds))
            .chain(holders.iter().filter_map(|&machine| members.witness(machine)))
            .chain(away.iter().copied().filter(|it| holds(it) && members.witness(it.machine).is_none()));
        let candidates: Vec<_> = candidates.collect();
        let mut chosen = BTreeSet::<Witness>::new();
        // Two in one zone could be lost together, so a second from the same zone is the last resort.
        for must_be_apart in [true, false] {
            for &candidate in &candidates {
                let is_apart =
                    chosen.iter().all(|other| cx.zone(other.machine) != cx.zone(candidate.machine));
                if chosen.len() < WITNESSES && (is_apart || !must_be_apart) {
                    chosen.insert(candidate);
                }
            }
        }
        if chosen.is_empty() {
            let others = members.by_connection.values().filter_map(|&machine| members.witness(machine));
            chosen.extend(expected.into_iter().chain(others).next());
        }
        (!chosen.is_empty() && chosen != state.witnesses && can_end_doubt(&chosen)).then_some(chosen)
    }
}

/// Whether a witness is here, or the ledger has its machine present and it has yet to find this leader.
fn is_expected(cx: &Context, witness: Witness) -> bool {
    match cx.members.connection(witness.machine) {
        Some(_) => cx.members.is_present(witness),
        None => cx.ledger.machines[witness.machine.index()].presence == Presence::Present,
    }
}

/// A log that is resting asks no machine. And one that machines show to be old is recovered from the store, which must
/// then keep every loss on record, and bring back no step that a restore undid.
fn machines_will_do(state: &WorkspaceState) -> bool {
    state.activity == Activity::Busy
        && state.published.is_some()
        && state.published_change_count >= state.loss_change_count
}

/// Every agent that some disk may name as a witness, without the store's showing that disk to be old.
fn possible(state: &WorkspaceState) -> impl Iterator<Item = Witness> {
    state.witnesses.iter().chain(state.dismissed.keys()).copied()
}
