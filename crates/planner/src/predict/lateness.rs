//! What a step loses to the latest of its machines, and how much of that their backups win back.

use std::collections::BTreeMap;

use stepwise_program::{Backup, MachineId};

use super::model::{Kind, Model};
use crate::Costs;
use crate::costs::LATENESS_NORM;

/// However late its machines are, a step loses at most this share of its usual time to those whose backups have to be woken.
const WAKING_SHARE: f64 = 0.5;
/// Backups that sleep make a calm step this much longer, for the transfers that are kept and compared and for false alarms.
const COST_OF_BACKUPS: f64 = 0.04;

impl Model {
    /// The seconds that are added to a step which would otherwise take `usual` ones, and the number of machines that it has.
    pub(super) fn lateness(&self, costs: &Costs, usual: f64) -> (f64, usize) {
        let (machines, overlap) =
            (self.frames_on_the_chain(), f64::from(self.overlap.min(self.useful_window(costs))));
        (lateness(&machines, &self.backups, costs, usual * overlap) / overlap, machines.len())
    }

    /// What a step that takes about `usual` seconds would gain by these backups, which sleep. It is negative if they cost more.
    pub(super) fn gain_from(&self, backups: &[Backup], costs: &Costs, usual: f64) -> f64 {
        let mut covered = self.clone();
        covered.backups = backups.iter().map(|&backup| (backup.part, backup)).collect();
        let loss = |model: &Self| model.lateness(costs, usual).0 + model.cost_of_backups(usual);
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
    frames: &BTreeMap<MachineId, f64>,
    backups: &BTreeMap<MachineId, Backup>,
    costs: &Costs,
    chain: f64,
) -> f64 {
    let (mut all, mut exposed, mut waking) = (0.0, 0.0, 0.0);
    for (machine, term) in costs.terms_of_lateness(frames) {
        let backup = backups.get(&machine);
        let both = backup.map_or(1.0, |it| (costs.unsteadiness(it.host) / chain).min(1.0));
        all += term;
        exposed += term * both.powf(LATENESS_NORM);
        waking += if backup.is_some_and(|it| !it.is_always_awake) { term } else { 0.0 };
    }
    let waking = 1.0 / (waking.powf(-1.0 / LATENESS_NORM) + 1.0 / (WAKING_SHARE * chain));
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
        let ms = |host: Option<u32>, is_always_awake| {
            let backups = host.map(|host| (part, Backup { part, host: MachineId(host), is_always_awake }));
            (lateness(&frames, &backups.into_iter().collect(), &costs, 0.01) * 1e3).round()
        };
        assert_eq!(
            [ms(None, false), ms(Some(2), true), ms(Some(2), false), ms(Some(3), true)],
            [100.0, 0.0, 5.0, 100.0]
        );
    }
}
