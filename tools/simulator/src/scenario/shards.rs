//! Scenarios in which shards are copied, moved or cut.

use std::time::Duration;

use stepwise_graph::TaskKind;

use super::{Copies, Family, MachineSpec, STEADFAST_MACHINES, Scenario};
use crate::faults::{CHURN, CRASH_AND_SPOIL, Harm, SPOILT, SURVIVABLE, ZONE_FAULTS};
use crate::random::Random;
use crate::workloads::{Habits, RESHARD, RESHARD_AND_RESTORE, SHUFFLE, Script};
use crate::world::Cue;

impl Scenario {
    pub(super) fn draw_with_copies(random: &mut Random) -> Self {
        let copies = random.one_of([Copies::Some, Copies::Enough]);
        let copied = if copies == Copies::Enough { 1.0 } else { random.one_of([0.0, 0.5, 1.0, 1.0]) };
        let mut scenario = Self { copies, ..Self::draw_plain(copied, random) };
        let least = random.within(STEADFAST_MACHINES..=4);
        scenario
            .machines
            .extend((scenario.machines.len()..least).map(|index| MachineSpec::draw(index, random)));
        for index in 0..random.one_of([0, 1, 1, 2]) {
            let (run, habits) = (format!("mover-{index}"), Habits::draw(scenario.storm, None, random));
            let workspace = random.pick(&scenario.workspaces).expect("there is one");
            scenario.clients.push(Script { workload: SHUFFLE, workspace, run, habits });
        }
        if copies == Copies::Enough {
            scenario.faults = SURVIVABLE.iter().copied().filter(|_| random.chance(0.5)).collect();
        }
        scenario
    }

    pub(super) fn draw_with_zones(random: &mut Random) -> Self {
        let mut scenario = Self { copies: Copies::Enough, ..Self::draw_plain(1.0, random) };
        let (zones, least) = (random.within(2..=3), random.within(4..=6));
        scenario
            .machines
            .extend((scenario.machines.len()..least).map(|index| MachineSpec::draw(index, random)));
        for (index, machine) in scenario.machines.iter_mut().enumerate() {
            machine.zone = format!("zone-{}", index % zones);
        }
        Self { faults: ZONE_FAULTS.to_vec(), ..scenario }
    }

    pub(super) fn draw_with_failovers(random: &mut Random) -> Self {
        let mut scenario = std::iter::repeat_with(|| Self::draw_with_training(random))
            .find(|it| it.copies != Copies::Single)
            .expect("there is no end");
        let (holders, tasks) = (random.within(3..=4), random.within(1..=2));
        let kind = |index| if index < holders { TaskKind::Parameter } else { TaskKind::Compute };
        let machines = 0..holders + random.within(2..=4);
        scenario.machines =
            machines.map(|at| MachineSpec::draw_alike(at, (kind(at), tasks), random)).collect();
        scenario.settings.least_repaired_instructions = 0;
        scenario
    }

    /// With only two parameter machines, each reboot sends copies to compute tasks.
    pub(super) fn draw_with_churn(random: &mut Random) -> Self {
        let is_long = |it: &Self| it.storm >= Duration::from_secs(30);
        let mut scenario =
            std::iter::repeat_with(|| Self::draw_with_copies(random)).find(is_long).expect("there is no end");
        if random.chance(0.7) {
            scenario.clients.retain(|client| !client.run.starts_with("mover"));
        }
        let (holders, tasks) = (random.one_of([2, 2, 3]), random.within(1..=2));
        let kind = |index| if index < holders { TaskKind::Parameter } else { TaskKind::Compute };
        let machines = 0..holders + random.within(2..=4);
        scenario.machines =
            machines.map(|at| MachineSpec::draw_alike(at, (kind(at), tasks), random)).collect();
        let (longest_gap_ms, longest_fault_ms) =
            (random.one_of([1_000, 4_000]), random.one_of([2_000, 16_000]));
        Self { faults: CHURN.to_vec(), longest_gap_ms, longest_fault_ms, ..scenario }
    }

    /// Adds a hot spot to one of the other kinds.
    pub(super) fn draw_with_heat(random: &mut Random) -> Self {
        use Family::{Copies, OldDisks, Plain, Reshards, SlowSteps};
        let kind = random.one_of([Plain, Copies, Copies, OldDisks, SlowSteps, Reshards]);
        let suits = |it: &Self| it.machines.len() >= 2 && it.workspaces[0].can_heat();
        let mut scenario =
            std::iter::repeat_with(|| Self::draw(kind, random)).find(suits).expect("there is no end");
        scenario.workspaces[0].hot_spell.set(Some(random.one_of([6, 15, 1000])));
        (scenario.settings.least_hot_bytes, scenario.settings.window_steps) = (1, 1);
        // Shards are cut only after two reviews, and joined only after many.
        let haste = random.one_of([2, 4, 8]);
        scenario.clients.iter_mut().for_each(|client| client.train_faster(haste));
        scenario
    }

    /// Adds resharding to one of the other kinds. In some the store cannot be trusted, and no fault needs it to be.
    pub(super) fn draw_with_reshards(random: &mut Random) -> Self {
        use Family::{Copies, OldDisks, Plain, SlowSteps};
        let kind = random.one_of([Plain, Plain, Copies, Copies, OldDisks, SlowSteps]);
        let mut scenario = Self::draw(kind, random);
        let is_spoilt = !scenario.has_old_disks && random.chance(0.4);
        if is_spoilt {
            scenario.clients.retain(|client| !client.restores());
            scenario.faults.retain(|fault| fault.harm == Harm::Time);
            scenario.faults.extend(vec![SPOILT; 1 + scenario.faults.len() / 2]);
        }
        for index in 0..random.one_of([1, 1, 2]) {
            let workload = if is_spoilt { RESHARD } else { random.one_of([RESHARD, RESHARD_AND_RESTORE]) };
            let (run, habits) = (format!("divider-{index}"), Habits::draw(scenario.storm, None, random));
            let workspace = scenario.workspaces[0].clone();
            scenario.clients.push(Script { workload, workspace, run, habits });
        }
        scenario.clients.iter_mut().for_each(Script::expect_reshards);
        scenario
    }

    pub(super) fn draw_with_handovers(random: &mut Random) -> Self {
        let is_spoilt = |it: &Self| it.faults.iter().any(|fault| fault.name == SPOILT.name);
        let scenario = std::iter::repeat_with(|| Self::draw_with_reshards(random))
            .find(is_spoilt)
            .expect("there is no end");
        Self { faults: vec![CRASH_AND_SPOIL], cue: Some(Cue::Handover), ..scenario }
    }
}
