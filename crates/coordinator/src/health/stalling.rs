//! Finds the parameter machines whose hosts keep stalling them, so that their shards move to the others.
//!
//! Such a machine is late by milliseconds, which makes no straggler. But no backup can cover for it, and every step waits for it twice. Its
//! shards leave once its stalls have cost the steps as much as the move will, so a spell that ends just then has cost twice the least that it could.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_graph::TaskKind;
use stepwise_planner::quantile;
use stepwise_program::MachineId;
use stepwise_protocol::coverage::Probe;

use super::measures::lateness_of_stalls;
use super::penalty::Penalty;
use super::watch::Work;
use crate::TICK;
use crate::context::Context;

/// A parameter machine's stalls stand out if they cost a step this many times what the median one's do.
const TIMES_THE_TYPICAL: f64 = 4.0;
/// They must also cost it this many seconds.
const LEAST_LATENESS: f64 = 1e-3;
/// And that must be this share of the step, as well as half the share of the work that the other parameter machines would take on.
const LEAST_SHARE_OF_A_STEP: f64 = 0.05;
/// The seconds that steps lose to the epochs and plans of any move.
const SECONDS_OF_A_MOVE: f64 = 0.5;
/// They lose a second more for so many bytes, since copying those slows them by about a tenth.
const BYTES_A_LOST_SECOND: f64 = 4e9;
/// One parameter machine in this many may be left without shards for its stalls.
const MACHINES_FOR_EACH_LEFT: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Stalling {
    /// The seconds that each machine's stalls have cost the steps since they began to stand out.
    lost: BTreeMap<MachineId, f64>,
    /// Those whose shards are to leave, and the earliest that each may have any again.
    left: BTreeMap<MachineId, Duration>,
    penalties: BTreeMap<MachineId, Penalty>,
}

impl Stalling {
    pub fn has(&self, machine: MachineId) -> bool {
        self.left.contains_key(&machine)
    }
}

impl Context {
    pub(super) fn review_stalling_holders(&mut self, works: &BTreeMap<MachineId, Work>) {
        let holds = |id: &MachineId| {
            self.ledger.machines[id.index()].tasks.iter().any(|task| task.kind == TaskKind::Parameter)
        };
        let measure =
            |id: MachineId| (id, lateness_of_stalls(self.members.machines[id.index()].health.wake_delay));
        // One host's stalls stop all its machines at once.
        let machines = self.members.by_connection.values().copied().filter(holds).map(measure);
        let machines = if self.is_on_one_host() { BTreeMap::new() } else { BTreeMap::from_iter(machines) };
        let typical = quantile(machines.values().copied().collect(), 0.5).unwrap_or_default();
        let bar = LEAST_LATENESS.max(TIMES_THE_TYPICAL * typical);

        let (mut stalling, now) = (std::mem::take(&mut self.health.stalling), self.now);
        // It must do clearly better to get shards again.
        stalling.left.retain(|id, until| now < *until || machines.get(id).is_some_and(|&it| it > bar / 2.0));
        stalling.penalties.retain(|_, penalty| !penalty.is_forgiven(now));
        let least_share = LEAST_SHARE_OF_A_STEP.max(0.5 / machines.len() as f64);
        let before = std::mem::take(&mut stalling.lost);
        let late =
            machines.iter().filter(|&(id, &lateness)| lateness >= bar && !stalling.left.contains_key(id));
        for (&id, lateness) in late {
            let share = works.get(&id).map(|work| (lateness - typical) / work.step.as_secs_f64());
            let loss = share.filter(|&share| share >= least_share).map_or(0.0, |share| share.min(1.0));
            stalling.lost.insert(id, before.get(&id).unwrap_or(&0.0) + loss * TICK.as_secs_f64());
        }
        let worst = stalling.lost.iter().max_by(|one, other| one.1.total_cmp(other.1));
        if let Some((&id, &lost)) = worst.filter(|&(_, &lost)| lost >= SECONDS_OF_A_MOVE)
            && stalling.left.len() < machines.len() / MACHINES_FOR_EACH_LEFT
            && lost >= self.seconds_of_a_move(id)
        {
            Probe::StallingHolderWasLeft.hit();
            let machine = &self.ledger.machines[id.index()].name;
            tracing::warn!(
                machine,
                lateness = machines[&id],
                "moving shards off a machine whose host keeps stalling it"
            );
            stalling.left.insert(id, stalling.penalties.entry(id).or_default().impose(now));
        }
        self.health.stalling = stalling;
    }

    fn seconds_of_a_move(&self, machine: MachineId) -> f64 {
        let held = self.shard_bytes().into_iter().filter(|(task, _)| task.machine == machine);
        SECONDS_OF_A_MOVE + held.map(|(_, bytes)| bytes as f64).sum::<f64>() / BYTES_A_LOST_SECOND
    }
}
