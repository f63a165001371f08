//! Scenarios with steps or data of a special kind.

use std::rc::Rc;

use stepwise_worker::Thresholds;

use super::{Family, Scenario};
use crate::programs::Workspace;
use crate::random::Random;
use crate::workloads::{GLANCE, Habits, IMPORT, Script, WORKLOADS, WRITE};

impl Scenario {
    pub(super) fn draw_with_training(random: &mut Random) -> Self {
        use Family::{Copies, Hot, LateReports, OldDisks, Plain, Reshards, SlowSteps};
        let kind = random.one_of([Plain, Copies, Copies, OldDisks, LateReports, SlowSteps, Reshards, Hot]);
        Self::draw_for_trainer(kind, Workspace::with_training, random)
    }

    pub(super) fn draw_with_delay(random: &mut Random) -> Self {
        use Family::{Amnesia, Churn, Copies, Hot, Names, OldDisks, Plain, Reshards, Stores};
        let kind = random
            .one_of([Plain, Plain, Copies, Copies, OldDisks, Amnesia, Reshards, Hot, Stores, Churn, Names]);
        let mut scenario = Self::draw_for_trainer(kind, Workspace::with_delay, random);
        scenario.pace.thresholds = random.chance(0.2).then(|| Self::draw_thresholds(random));
        scenario
    }

    pub(super) fn draw_for_trainer(
        kind: Family,
        train: fn(&Workspace, &mut Random) -> Workspace,
        random: &mut Random,
    ) -> Self {
        let mut scenario = std::iter::repeat_with(|| Self::draw(kind, random))
            .find(|it| it.machines.len() >= 3)
            .expect("there is no end");
        let workspace = scenario.replace_workspace(train(&scenario.workspaces[0], random));
        let clients = scenario.clients.iter_mut().filter(|client| client.workspace.name == workspace.name);
        clients.for_each(Script::fill_the_window);
        scenario.settings.in_flight = 16;
        scenario
    }

    pub(super) fn draw_with_slices(random: &mut Random) -> Self {
        use Family::{Copies, Hot, Lanes, Plain, Reshards, SlowSteps, Stores, Training, Uploads, Zones};
        let kind = random.one_of([
            Plain, Copies, SlowSteps, Reshards, Hot, Training, Stores, Zones, Uploads, Uploads, Lanes,
        ]);
        let mut scenario = Self::draw(kind, random);
        scenario.pace.thresholds = Some(Self::draw_thresholds(random));
        scenario
    }

    pub(super) fn draw_with_rows_on_disk(random: &mut Random) -> Self {
        use Family::{
            Churn, Copies, Delay, Failovers, Hot, Names, Plain, Reshards, Slices, Stores, Training, Uploads,
        };
        let kind = random.one_of([
            Plain, Copies, Reshards, Hot, Training, Stores, Uploads, Slices, Slices, Failovers, Churn, Names,
            Delay,
        ]);
        let mut scenario = Self::draw(kind, random);
        scenario.pace.memory_beside_disk = Some(random.one_of([0, 0, 200, 2000]));
        if scenario.copies != super::Copies::Enough
            && scenario.faults.iter().any(|it| it.harm >= crate::faults::Harm::Steps)
        {
            scenario.faults.extend([
                crate::faults::SPOIL_DISK,
                crate::faults::FILL_DISK,
                crate::faults::STALL_DISK,
            ]);
        }
        scenario
    }

    pub(super) fn draw_with_parcels(random: &mut Random) -> Self {
        use Family::{Amnesia, Churn, Copies, Hot, Lanes, Plain, Reshards, Slices, SlowSteps, Takeovers};
        let kind = random.one_of([
            Plain, Plain, Copies, SlowSteps, Reshards, Hot, Amnesia, Takeovers, Churn, Lanes, Slices,
        ]);
        let mut scenario = Self::draw(kind, random);
        scenario.pace.has_parcels = true;
        scenario.pace.thresholds.get_or_insert_default().inline_bytes = random.one_of([0, 0, 16]);
        scenario.settings.inline_bytes = random.one_of([0, 0, 32]);
        let (workspace, habits) =
            (scenario.workspaces[0].clone(), Habits::draw(scenario.storm, None, random));
        scenario.clients.push(Script { workload: GLANCE, workspace, run: "glancer".into(), habits });
        scenario
    }

    pub(super) fn draw_thresholds(random: &mut Random) -> Thresholds {
        Thresholds {
            long_instruction_ns: random.one_of([0.0, 15.0, 50.0]),
            slice_ns: random.one_of([0.0, 0.0, 30.0]),
            copied_bytes: random.one_of([1, 64]),
            old_rows_budget: random.one_of([1, 1, 200]),
            quick_read_rows: random.one_of([0, 4]),
            unspilled_bytes: random.one_of([0, 0, usize::MAX]),
            least_packed_bytes: (0, 1),
            ..Thresholds::default()
        }
    }

    pub(super) fn draw_with_uploads(random: &mut Random) -> Self {
        use Family::{Amnesia, Copies, FlakyStores, Hot, OldDisks, Plain, SlowSteps};
        let kind =
            random.one_of([Plain, Plain, Copies, Copies, OldDisks, Amnesia, SlowSteps, Hot, FlakyStores]);
        let mut scenario = Self::draw(kind, random);
        let workspace = scenario.replace_workspace(scenario.workspaces[0].with_writes());
        let copies = Rc::new(workspace.for_copies());
        for (workload, workspace, run) in [(WRITE, workspace, "writer"), (IMPORT, copies, "importer")] {
            let habits = Habits::draw(scenario.storm, None, random);
            scenario.clients.push(Script { workload, workspace, run: run.into(), habits });
        }
        scenario
    }

    pub(super) fn draw_with_slow_steps(random: &mut Random) -> Self {
        let plain = Self::draw_plain(0.0, random);
        let workspace = Rc::new(Workspace::draw("space-0".into(), 0.0, random).with_slow_steps(random));
        let clients = (0..random.within(3..=6)).map(|index| Script {
            workload: if index < 3 { WORKLOADS[0] } else { random.one_of(WORKLOADS) },
            workspace: workspace.clone(),
            run: format!("run-{index}"),
            habits: Habits::draw(plain.storm, Some(plain.storm / 12), random),
        });
        Self { clients: clients.collect(), workspaces: vec![workspace], ..plain }
    }
}
