//! Scenarios in which the store, its backups or the masters' disks fail.

use std::rc::Rc;
use std::time::Duration;

use super::{Family, Scenario};
use crate::faults::{
    AMNESIA, BACKUPS, BACKUPS_AND_CRASHES, BACKUPS_AND_FREEZES, BACKUPS_BY_HAND, DEPOSE, FLAKY_STORE,
    LATE_WRITES, LATER_FAULTS, STORE_LOSSES, STORE_OUTAGES, UNPUBLISHED_LOSSES,
};
use crate::random::Random;
use crate::workloads::{FORK, Habits, KEEP, LIST, NAME, OPERATE, RESTORE, Script, Workload};

impl Scenario {
    pub(super) fn draw_with_old_disks(random: &mut Random) -> Self {
        let mut scenario = Self { has_old_disks: true, ..Self::draw_plain(0.0, random) };
        scenario.faults.extend(LATER_FAULTS);
        scenario
    }

    /// If parts are destroyed, nothing else may make a shard load before the last save has replaced them.
    pub(super) fn draw_with_store_faults(random: &mut Random) -> Self {
        let mut scenario = Self::draw_plain(0.0, random);
        let loses_parts = random.chance(0.6);
        if loses_parts {
            scenario.clients.retain(|client| !client.restores());
            scenario.faults = STORE_LOSSES.iter().copied().filter(|_| random.chance(0.6)).collect();
        }
        scenario.faults.extend(STORE_OUTAGES.iter().copied().filter(|_| random.chance(0.4)));
        let (workspace, habits) =
            (scenario.workspaces[0].clone(), Habits::draw(scenario.storm, None, random));
        scenario.clients.push(Script { workload: KEEP, workspace, run: "keeper".into(), habits });
        scenario
    }

    /// A call overruns its bound only if the store is unwell for most of half a minute, yet never for long enough at once
    /// that the leader gives up.
    pub(super) fn draw_with_flaky_store(random: &mut Random) -> Self {
        let is_long = |it: &Self| it.storm >= Duration::from_secs(45);
        let mut scenario =
            std::iter::repeat_with(|| Self::draw_plain(0.0, random)).find(is_long).expect("there is no end");
        if random.chance(0.6) {
            scenario.clients.iter_mut().for_each(Script::save_often);
        }
        for (workload, run) in [(KEEP, "keeper"), (RESTORE, "restorer")] {
            let (workspace, habits) =
                (scenario.workspaces[0].clone(), Habits::draw(scenario.storm, None, random));
            scenario.clients.extend(random.chance(0.5).then(|| Script {
                workload,
                workspace,
                run: run.into(),
                habits,
            }));
        }
        scenario.faults = FLAKY_STORE.iter().copied().filter(|_| random.chance(0.6)).collect();
        scenario.pace.store = Duration::from_millis(random.one_of([10, 100, 300]));
        let (longest_gap_ms, longest_fault_ms) =
            (random.one_of([4_000, 16_000]), random.one_of([8_000, 32_000]));
        Self { longest_gap_ms, longest_fault_ms, ..scenario }
    }

    /// No client saves after the storm, so the cluster must mend its checkpoints unasked.
    pub(super) fn draw_with_backups(random: &mut Random) -> Self {
        let mut scenario = Self::draw_plain(0.0, random);
        scenario.clients.retain(|client| !client.restores());
        for (workload, run) in [(KEEP, "keeper"), (OPERATE, "operator")] {
            let (workspace, habits) =
                (scenario.workspaces[0].clone(), Habits::draw(scenario.storm, None, random));
            scenario.clients.push(Script { workload, workspace, run: run.into(), habits });
        }
        scenario.clients.iter_mut().for_each(|client| client.habits.leaves_unsaved = true);
        Self {
            faults: random
                .one_of([BACKUPS, BACKUPS_AND_FREEZES, BACKUPS_AND_CRASHES, BACKUPS_BY_HAND])
                .to_vec(),
            ..scenario
        }
    }

    pub(super) fn draw_with_names(random: &mut Random) -> Self {
        use Family::{Amnesia, FlakyStores, LateWrites, OldDisks, Plain, SlowSteps};
        let kind = random.one_of([Plain, Plain, OldDisks, Amnesia, LateWrites, FlakyStores, SlowSteps]);
        let mut scenario = Self::draw(kind, random).with_namer(NAME, random);
        let (workspace, habits) =
            (Rc::new(scenario.workspaces[0].for_copies()), Habits::draw(scenario.storm, None, random));
        scenario.clients.push(Script {
            workload: FORK,
            workspace,
            run: crate::checks::FORKER.into(),
            habits,
        });
        scenario
    }

    pub(super) fn with_namer(mut self, workload: Workload, random: &mut Random) -> Self {
        let (workspace, habits) = (self.workspaces[0].clone(), Habits::draw(self.storm, None, random));
        self.clients.push(Script { workload, workspace, run: "namer".into(), habits });
        self
    }

    pub(super) fn draw_with_quotas(random: &mut Random) -> Self {
        let mut scenario = Self::draw_with_amnesia(random);
        let (workspace, habits) =
            (scenario.workspaces[0].clone(), Habits::draw(scenario.storm, None, random));
        scenario.clients.push(Script { workload: OPERATE, workspace, run: "operator".into(), habits });
        scenario.faults.extend([DEPOSE; 3]);
        scenario
    }

    pub(super) fn draw_with_late_writes(random: &mut Random) -> Self {
        Self { faults: LATE_WRITES.to_vec(), ..Self::draw_with_quotas(random) }
    }

    /// A reader can go from the history only if a checkpoint has passed it, so these clients save often.
    pub(super) fn draw_with_listings(random: &mut Random) -> Self {
        let mut scenario = Self::draw_with_slow_steps(random);
        scenario.clients.iter_mut().for_each(Script::save_often);
        let (workspace, habits) =
            (scenario.workspaces[0].clone(), Habits::draw(scenario.storm, None, random));
        scenario.clients.push(Script { workload: LIST, workspace, run: "lister".into(), habits });
        let longest_gap_ms = scenario.storm.as_millis() as u64 / 8;
        Self { faults: UNPUBLISHED_LOSSES.to_vec(), longest_gap_ms, longest_fault_ms: 8_000, ..scenario }
    }

    /// Only what a client hears while the store takes nothing can be hidden, so that is most of the time here.
    pub(super) fn draw_with_amnesia(random: &mut Random) -> Self {
        let mut scenario = Self { has_old_disks: true, ..Self::draw_plain(0.0, random) };
        for index in 0..random.within(1..=2) {
            let (run, habits) = (format!("restorer-{index}"), Habits::draw(scenario.storm, None, random));
            let workspace = scenario.workspaces[0].clone();
            scenario.clients.push(Script { workload: RESTORE, workspace, run, habits });
        }
        scenario.faults = AMNESIA.iter().copied().filter(|_| random.chance(0.6)).collect();
        let longest_gap_ms = scenario.storm.as_millis() as u64 / random.one_of([8, 32]);
        Self { longest_gap_ms, longest_fault_ms: random.one_of([1_000, 8_000]), ..scenario }
    }
}
