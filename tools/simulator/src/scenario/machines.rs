//! Scenarios in which machines, links or messages misbehave in one particular way.

use std::time::Duration;

use stepwise_graph::TaskKind;

use super::{Copies, Family, MachineSpec, STEADFAST_MACHINES, Scenario};
use crate::faults::{DELAY_REPORTS, HOSTS, LAGGARDS, LINKS, RELAPSES, SPOILT, STRAND, TAKEOVERS};
use crate::programs::Workspace;
use crate::random::Random;
use crate::workloads::{Habits, Script, TIDY, WORKLOADS};
use crate::world::Cue;

impl Scenario {
    pub(super) fn draw_with_bad_links(random: &mut Random) -> Self {
        let scenario = Self::draw_with_training(random);
        // Stalls must be long enough to be noticed, and too short to break a link.
        let (storm, longest_gap_ms, longest_fault_ms) = (Duration::from_secs(60), 4_000, 2_500);
        Self { faults: LINKS.to_vec(), cue: None, storm, longest_gap_ms, longest_fault_ms, ..scenario }
    }

    /// A machine is patched around only if there is another like it.
    pub(super) fn draw_with_takeovers(random: &mut Random) -> Self {
        let suits = |it: &Self| it.copies == Copies::Single && !it.has_old_disks;
        let mut scenario =
            std::iter::repeat_with(|| Self::draw_with_training(random)).find(suits).expect("there is no end");
        scenario.machines.truncate(1);
        scenario.machines[0].tasks.retain(|task| task.kind == TaskKind::Parameter);
        let tasks = random.within(1..=2);
        for index in 1..=random.within(3..=7) {
            scenario.machines.push(MachineSpec::draw_alike(index, (TaskKind::Compute, tasks), random));
        }
        scenario.settings.least_repaired_instructions = 0;
        let longest_gap_ms = scenario.storm.as_millis() as u64 / random.one_of([8, 32]);
        Self { faults: TAKEOVERS.to_vec(), cue: None, longest_gap_ms, ..scenario }
    }

    /// It keeps the faults and clients of its kind of training. Replicas have more machines than they need, or several each.
    pub(super) fn draw_with_recasts(random: &mut Random) -> Self {
        let draw = if random.chance(0.5) { Self::draw_with_takeovers } else { Self::draw_with_training };
        let mut scenario = draw(random);
        for _ in 0..random.one_of([0, 0, 3, 12]) {
            let index = scenario.machines.len();
            scenario.machines.push(MachineSpec::draw_alike(index, (TaskKind::Compute, 1), random));
        }
        (scenario.pace.has_moods, scenario.settings.least_gain_percent) = (true, -100);
        scenario
    }

    /// Half of the seeds have only the faults that make laggards, and the others also those of their kind of training.
    pub(super) fn draw_with_laggards(random: &mut Random) -> Self {
        use Family::{Copies, Hot, Plain, Reshards, SlowSteps};
        let kind = random.one_of([Plain, Plain, Plain, Copies, SlowSteps, Reshards, Hot]);
        let mut scenario = Self::draw_for_trainer(kind, Workspace::with_backups, random);
        scenario.machines.truncate(STEADFAST_MACHINES + random.within(0..=1));
        for spec in &mut scenario.machines[1..] {
            spec.tasks.iter_mut().for_each(|task| task.kind = TaskKind::Parameter);
        }
        let tasks = random.within(1..=2);
        for _ in 0..random.within(4..=10) {
            let index = scenario.machines.len();
            scenario.machines.push(MachineSpec::draw_alike(index, (TaskKind::Compute, tasks), random));
        }
        scenario.clients.iter_mut().filter(|_| random.chance(0.3)).for_each(Script::cancel_often);
        (scenario.pace.has_moods, scenario.pace.has_lanes) = (random.chance(0.3), random.chance(0.3));
        scenario.pace.thresholds = random.chance(0.15).then(|| Self::draw_thresholds(random));
        if scenario.copies == super::Copies::Enough {
            return scenario;
        }
        if random.chance(0.5) {
            scenario.faults.clear();
        }
        // Parts are spoilt for good only where no fault can lose a shard.
        scenario.faults.retain(|fault| fault.name != SPOILT.name);
        scenario.faults.extend(LAGGARDS);
        let longest_gap_ms = scenario.storm.as_millis() as u64 / random.one_of([8, 32]);
        let (cue, longest_fault_ms) = (Some(Cue::Launch), random.one_of([400, 2_000, 8_000]));
        Self { cue, longest_gap_ms, longest_fault_ms, ..scenario }
    }

    /// Its clients save often, since a save may race with a disagreement.
    pub(super) fn draw_with_faults_of_hosts(random: &mut Random) -> Self {
        let suits = |it: &Self| it.copies != Copies::Enough && it.pace.process < Duration::from_millis(1);
        let mut scenario =
            std::iter::repeat_with(|| Self::draw_with_laggards(random)).find(suits).expect("there is no end");
        if random.chance(0.7) {
            scenario.faults.clear();
        }
        scenario.faults.extend(HOSTS);
        scenario.clients.iter_mut().filter(|_| random.chance(0.5)).for_each(|it| it.habits.saves = 0.3);
        let longest_gap_ms = random.one_of([200, 1_000, 4_000]);
        Self { longest_gap_ms, longest_fault_ms: random.one_of([128, 400, 2_000]), ..scenario }
    }

    pub(super) fn draw_with_pacing(random: &mut Random) -> Self {
        use Family::{Delay, Laggards, Training};
        let mut scenario = Self::draw(random.one_of([Training, Delay, Laggards, Laggards]), random);
        scenario.pace.link_room = Some(random.one_of([32, 128, 1024]));
        scenario
    }

    pub(super) fn draw_with_lanes(random: &mut Random) -> Self {
        use Family::{Amnesia, Copies, LateReports, OldDisks, Plain, SlowSteps, Takeovers, Training, Zones};
        let kind = random.one_of([
            Plain,
            Copies,
            OldDisks,
            LateReports,
            SlowSteps,
            Amnesia,
            Training,
            Zones,
            Takeovers,
        ]);
        let mut scenario = Self::draw(kind, random);
        scenario.pace.has_lanes = true;
        scenario
    }

    pub(super) fn draw_with_relapses(random: &mut Random) -> Self {
        let storm = Duration::from_secs(600);
        let mut scenario = Self::draw_with_slow_steps(random);
        for (index, client) in scenario.clients.iter_mut().enumerate() {
            // Any but the first three may hold a snapshot while it rests, and a snapshot that is idle for long is let go.
            let span = if index < 3 { storm } else { storm / 8 };
            client.habits = Habits::draw(span, Some(span / 12), random);
        }
        let (workspace, habits) = (scenario.workspaces[0].clone(), Habits::draw(storm / 4, None, random));
        let dropper = Script { workload: TIDY, workspace, run: "dropper".into(), habits };
        scenario.clients.extend(random.chance(0.3).then_some(dropper));
        scenario.pace.process = Duration::from_millis(2);
        scenario.pace.thresholds = Some(Self::draw_thresholds(random));
        Self {
            faults: vec![random.pick(RELAPSES).expect("there are some")],
            storm,
            longest_gap_ms: random.one_of([8, 40, 400, 4_000, 16_000]),
            longest_fault_ms: random.one_of([1_200, 2_500, 8_000]),
            relapses: true,
            ..scenario
        }
    }

    /// Left to chance, all that this needs comes together in one seed of thousands.
    pub(super) fn draw_sleepers(random: &mut Random) -> Self {
        let suits = |it: &Self| {
            let is_divided = |space: &Workspace| {
                space.runs_specialize
                    && space.programs.len() >= 3
                    && space.variables.iter().all(|it| it.shards <= 2)
            };
            matches!(&it.workspaces[..], [only] if is_divided(only))
                && it.machines.len() >= 4
                && it.clients.len() == 4
        };
        let mut scenario =
            std::iter::repeat_with(|| Self::draw_plain(0.0, random)).find(suits).expect("there is no end");
        scenario.clients.iter_mut().for_each(|client| client.workload = WORKLOADS[0]);
        let longest_gap_ms = scenario.storm.as_millis() as u64 / 32;
        Self { faults: vec![STRAND], longest_gap_ms, longest_fault_ms: 8_000, ..scenario }
    }

    /// A late report can be mistaken only for that of a step which has taken its ticket, and runs on other machines.
    pub(super) fn draw_with_late_reports(random: &mut Random) -> Self {
        let mut scenario = Self::draw_sleepers(random);
        scenario.clients.iter_mut().for_each(Script::cancel_often);
        let longest_fault_ms = random.one_of([128, 512, 2_048]);
        Self { faults: vec![DELAY_REPORTS], cue: Some(Cue::Launch), longest_fault_ms, ..scenario }
    }
}
