//! What a step loses to the latest of its machines, and how much of that their backups win back.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::TaskKind;
use stepwise_program::{Backup, MachineId};

use super::model::{Kind, Model};
use crate::costs::LATENESS_NORM;
use crate::{Cluster, Costs};

/// Backups that have to be woken leave this share of what their machines' stalls cost. It is fitted to 50 real machines.
const LEFT_BY_BACKUPS: f64 = 0.4;
/// Where rows have owners, a stall of their holders is spread over about this many steps.
const STEPS_OF_SLACK: f64 = 5.0;
/// A machine that is this many seconds late is taken to be stalled half of the time, as it would be by stalls of 10 ms.
const HALF_STALLED: f64 = 0.02;
/// However late its machines are, a step loses at most this share of its usual time to those whose backups have to be woken.
const WAKING_SHARE: f64 = 0.5;
/// Backups that sleep make a calm step this much longer, for the transfers that are kept and compared and for false alarms.
const COST_OF_BACKUPS: f64 = 0.04;

pub(super) struct Lateness {
    pub seconds: f64,
    /// The part of that which is lost to machines that only hold shards.
    pub of_holders: f64,
    pub machines: usize,
}

impl Model {
    /// The seconds that are added to a step which would otherwise take `usual` ones.
    ///
    /// No plan can leave a machine that only holds shards. It counts by itself, or one that is very late would hide all the others.
    pub(super) fn lateness(&self, cluster: &Cluster, costs: &Costs, usual: f64) -> Lateness {
        let (machines, overlap) =
            (self.frames_on_the_chain(), f64::from(self.overlap.min(self.useful_window(costs))));
        let tasks = self.places.iter().filter_map(|&place| cluster.task(place));
        let machines_of = |kind| {
            BTreeSet::from_iter(tasks.clone().filter(|it| it.spec.kind == kind).map(|it| it.id.machine))
        };
        let holders = &machines_of(TaskKind::Parameter) - &machines_of(TaskKind::Compute);
        let (holding, others): (Vec<_>, Vec<_>) =
            costs.terms_of_lateness(&machines).partition(|(machine, _)| holders.contains(machine));
        let slack = if self.looks_ahead && self.useful_window(costs) > 1 { STEPS_OF_SLACK } else { 1.0 };
        let [holding, others] =
            [holding, others].map(|terms| lateness(&terms, &self.backups, costs, usual * overlap));
        Lateness {
            seconds: (others + holding / slack) / overlap,
            of_holders: holding / slack / overlap,
            machines: machines.len(),
        }
    }

    /// What a step that takes about `usual` seconds would gain by these backups, which sleep. It is negative if they cost more.
    pub(super) fn gain_from(&self, backups: &[Backup], cluster: &Cluster, costs: &Costs, usual: f64) -> f64 {
        let mut covered = self.clone();
        covered.backups = backups.iter().map(|&backup| (backup.part, backup)).collect();
        let loss =
            |model: &Self| model.lateness(cluster, costs, usual).seconds + model.cost_of_backups(usual);
        loss(self) - loss(&covered)
    }

    pub(super) fn cost_of_backups(&self, usual: f64) -> f64 {
        if self.backups.is_empty() { 0.0 } else { COST_OF_BACKUPS * usual }
    }

    /// For each machine, one more than the frames that it sends and receives on the chain.
    fn frames_on_the_chain(&self) -> BTreeMap<MachineId, f64> {
        let mut frames = BTreeMap::from_iter(self.places.iter().map(|place| (place.machine(), 1.0)));
        for job in self.jobs.iter().filter(|job| job.chained && matches!(job.kind, Kind::Frame { .. })) {
            frames.entry(self.places[job.process as usize].machine()).and_modify(|count| *count += 1.0);
        }
        frames
    }
}

/// A part that has a backup holds the chain up while both its hosts are late, and until the backup has woken.
fn lateness(
    terms: &[(MachineId, f64)],
    backups: &BTreeMap<MachineId, Backup>,
    costs: &Costs,
    chain: f64,
) -> f64 {
    let (mut all, mut exposed, mut waking) = (0.0, 0.0, 0.0);
    for &(machine, term) in terms {
        let backup = backups.get(&machine);
        let both = backup.map_or(1.0, |it| 1.0 / (1.0 + HALF_STALLED / costs.unsteadiness(it.host)));
        all += term;
        exposed += term * both.powf(LATENESS_NORM);
        waking += if backup.is_some_and(|it| !it.is_always_awake) { term } else { 0.0 };
    }
    let waking = 1.0 / (waking.powf(-1.0 / LATENESS_NORM) / LEFT_BY_BACKUPS + 1.0 / (WAKING_SHARE * chain));
    f64::min(all, exposed + waking.powf(LATENESS_NORM)).powf(1.0 / LATENESS_NORM)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Measure;

    #[test]
    fn a_part_with_a_backup_is_late_only_while_that_wakes_or_is_late_too() {
        let measures = [0.0, 0.1, 0.0, 0.1].map(|lateness| Measure { lateness, speed: 1.0 }).into();
        let (costs, part) = (Costs { measures, ..Costs::default() }, MachineId(1));
        let frames = BTreeMap::from([(MachineId(0), 1.0), (part, 1.0)]);
        let terms = Vec::from_iter(costs.terms_of_lateness(&frames));
        let ms = |host: Option<u32>, is_always_awake| {
            let backups = host.map(|host| (part, Backup { part, host: MachineId(host), is_always_awake }));
            (lateness(&terms, &backups.into_iter().collect(), &costs, 0.01) * 1e3).round()
        };
        assert_eq!(
            [ms(None, false), ms(Some(2), true), ms(Some(2), false), ms(Some(3), true)],
            [100.0, 0.0, 4.0, 83.0]
        );
    }
}
