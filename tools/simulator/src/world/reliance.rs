//! Which machines each workspace has relied on, and when it rolled back. Only the judge of causes reads this.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_protocol::client::Loss;
use stepwise_protocol::control::Command;
use stepwise_protocol::{Generation, StepNumber, WorkspaceId};

use super::Node;

/// One copy of one shard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    pub workspace: String,
    pub variable: String,
    pub shard: u32,
    pub machine: String,
    pub task: usize,
}

#[derive(Default)]
pub struct Reliance {
    /// Where the log had the copies, from each moment at which that changed.
    holdings: Vec<(Duration, Vec<Holding>)>,
    /// The machines that the log had, and whether each was drained and empty, from each moment at which that changed.
    members: Vec<(Duration, Vec<(String, bool)>)>,
    /// By workspace, each time that a machine was sent a plan, a step or a chore, or was asked to witness.
    orders: BTreeMap<String, Vec<(Duration, Node)>>,
    /// By workspace, the witnesses from which masters that have restarted are waiting to hear, from each moment at which that changed.
    awaited: BTreeMap<String, Vec<(Duration, Vec<String>)>>,
    /// By workspace, the checkpoints that the log kept, from each moment at which that changed.
    checkpoints: BTreeMap<String, Vec<(Duration, Vec<String>)>>,
    /// For each generation that a loss began, the workspace, the step that it went back to, and when the log first had it.
    losses: BTreeMap<Generation, Vec<(String, StepNumber, Duration)>>,
    /// For each workspace, the times from when the log no longer had it until it was back.
    absences: BTreeMap<String, Vec<Range<Duration>>>,
    /// Each time that a lethal feed killed a task, with its machine and its index.
    pub poisonings: Vec<(Duration, Node, usize)>,
}

impl Reliance {
    pub fn note_ledger(&mut self, now: Duration, ledger: &Ledger) {
        let holdings = || {
            ledger.copies().flat_map(|it| {
                it.holders.into_iter().map(move |(machine, task)| {
                    (it.workspace, it.variable, it.shard.1.index, machine, task.into())
                })
            })
        };
        let last = self.holdings.last().into_iter().flat_map(|(_, holdings)| holdings);
        if !holdings().eq(last.map(|it| (&*it.workspace, &*it.variable, it.shard, &*it.machine, it.task))) {
            let own = |(workspace, variable, shard, machine, task): (&str, &str, u32, &str, usize)| Holding {
                workspace: workspace.into(),
                variable: variable.into(),
                shard,
                machine: machine.into(),
                task,
            };
            self.holdings.push((now, holdings().map(own).collect()));
        }
        let members = ledger.machines.iter().map(|it| {
            let mut holders = ledger.copies().flat_map(|copies| copies.holders);
            (it.name.clone(), it.draining && holders.all(|(machine, _)| machine != it.name))
        });
        note_change(&mut self.members, now, members.collect());
        for state in ledger.workspaces.values() {
            let metadata = &state.metadata;
            let kept = metadata.checkpoints.iter().map(|it| it.id()).collect();
            note_change(self.checkpoints.entry(metadata.name.clone()).or_default(), now, kept);
            let witnesses = state.witnesses.iter().filter(|_| state.is_doubted);
            let names: Vec<_> = witnesses
                .filter_map(|it| Some(ledger.machines.get(it.machine.index())?.name.clone()))
                .collect();
            if names
                != self.awaited.get(&metadata.name).and_then(|it| it.last()).map_or(&[][..], |(_, last)| last)
            {
                self.awaited.entry(metadata.name.clone()).or_default().push((now, names));
            }
        }
        for (name, absences) in &mut self.absences {
            match (absences.last_mut().filter(|it| it.end == Duration::MAX), ledger.workspace_named(name)) {
                (Some(absence), Some(_)) => absence.end = now,
                (None, None) => absences.push(now..Duration::MAX),
                _ => {}
            }
        }
        for metadata in ledger.workspaces.values().map(|state| &state.metadata) {
            if !self.absences.contains_key(&metadata.name) {
                self.absences.insert(metadata.name.clone(), Vec::new());
            }
            for loss in &metadata.losses {
                let known = self.losses.entry(loss.generation).or_default();
                if !known.iter().any(|(name, to, _)| *name == metadata.name && *to == loss.to) {
                    known.push((metadata.name.clone(), loss.to, now));
                }
            }
        }
    }

    pub fn note_command(&mut self, now: Duration, ledger: &Ledger, machine: Node, command: &Command) {
        let workspace = match command {
            Command::Install(install) => install.workspace,
            Command::Launch(launch, _) => launch.key.workspace,
            Command::Chore(order) | Command::Preload(order) => order.workspace,
            Command::Witness(workspace, _) => *workspace,
            _ => return,
        };
        self.note_order(now, ledger, machine, workspace);
    }

    /// Notes that a machine is sent some of a workspace's work, by the leader or by a peer.
    pub fn note_order(&mut self, now: Duration, ledger: &Ledger, machine: Node, workspace: WorkspaceId) {
        if let Some(state) = ledger.workspaces.get(&workspace) {
            self.orders.entry(state.metadata.name.clone()).or_default().push((now, machine));
        }
    }

    /// The copies that a workspace had at any moment of this time.
    pub fn holdings(&self, workspace: &str, time: &Range<Duration>) -> BTreeSet<&Holding> {
        let first = self.holdings.partition_point(|(at, _)| *at < time.start).saturating_sub(1);
        let states = self.holdings[first..].iter().take_while(|(at, _)| *at <= time.end);
        states.flat_map(|(_, holdings)| holdings).filter(|it| it.workspace == workspace).collect()
    }

    /// Whether the log knew of a machine at this moment.
    pub fn has_joined(&self, machine: &str, at: Duration) -> bool {
        state_at(&self.members, at).iter().any(|(name, _)| name == machine)
    }

    /// Whether the log had a machine as drained at this moment, with no shard left on it.
    pub fn is_drained(&self, machine: &str, at: Duration) -> bool {
        state_at(&self.members, at).iter().any(|(name, is_drained)| name == machine && *is_drained)
    }

    /// The checkpoints of a workspace that the log kept at this moment, oldest first.
    pub fn checkpoints(&self, workspace: &str, at: Duration) -> &[String] {
        self.checkpoints.get(workspace).map_or(&[], |states| state_at(states, at))
    }

    /// The witnesses that a workspace was waiting for at any moment of this time.
    pub fn awaited(&self, workspace: &str, time: &Range<Duration>) -> impl Iterator<Item = &str> {
        let states = self.awaited.get(workspace).map_or(&[][..], Vec::as_slice);
        let first = states.partition_point(|(at, _)| *at < time.start).saturating_sub(1);
        states[first..]
            .iter()
            .take_while(|(at, _)| *at <= time.end)
            .flat_map(|(_, names)| names)
            .map(String::as_str)
    }

    /// The machines that were given any of a workspace's work in this time.
    pub fn workers(&self, workspace: &str, time: &Range<Duration>) -> BTreeSet<Node> {
        let orders = self.orders.get(workspace).map_or(&[][..], Vec::as_slice);
        let later = orders[orders.partition_point(|(at, _)| *at < time.start)..].iter();
        later.take_while(|(at, _)| *at <= time.end).map(|&(_, machine)| machine).collect()
    }

    /// When the log lost a workspace, if that came back from the store at this very moment.
    pub fn absent_since(&self, workspace: &str, back_at: Duration) -> Option<Duration> {
        self.absences.get(workspace)?.iter().find(|absence| absence.end == back_at).map(|it| it.start)
    }

    pub fn time_of(&self, loss: &Loss) -> Option<Duration> {
        let mut known = self.losses.get(&loss.generation)?.iter();
        known.find(|(name, to, _)| *name == loss.workspace && *to == loss.restored_step).map(|&(.., at)| at)
    }
}

fn note_change<T: PartialEq>(states: &mut Vec<(Duration, Vec<T>)>, now: Duration, state: Vec<T>) {
    if state != state_at(states, now) {
        states.push((now, state));
    }
}

fn state_at<T>(states: &[(Duration, Vec<T>)], at: Duration) -> &[T] {
    states.iter().rfind(|(since, _)| *since <= at).map_or(&[], |(_, state)| state)
}
