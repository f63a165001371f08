//! What a seed stands for. Each draws its own sizes, speeds and mix of faults, and leaves much out, since a
//! bug that needs one thing to happen often is hidden when everything happens a little.

mod family;
mod machines;
mod shards;
mod steps;
mod stores;

use std::rc::Rc;
use std::time::Duration;

use clap::ValueEnum;
use stepwise_coordinator::Settings;
use stepwise_graph::TaskKind;
use stepwise_program::TaskSpec;
use stepwise_worker::Thresholds;

pub use self::family::Family;
use crate::faults::{FAULTS, Fault};
use crate::programs::Workspace;
use crate::random::Random;
use crate::workloads::{Habits, NAME_ONLY, Script, WORKLOADS};
use crate::world::Cue;

/// With copies, this many machines are never drained or destroyed, so that there is somewhere to put them.
pub const STEADFAST_MACHINES: usize = 2;

/// What is asked of copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    /// Each shard has one, and stays where it is.
    Single,
    /// Some have two, and anything may happen to them at any time.
    Some,
    /// All have two. Machines fail one at a time, though masters and clients do at any, and no step may be lost.
    Enough,
}

#[derive(Debug)]
pub struct Scenario {
    pub copies: Copies,
    pub has_old_disks: bool,
    pub masters: usize,
    pub machines: Vec<MachineSpec>,
    pub workspaces: Vec<Rc<Workspace>>,
    pub clients: Vec<Script>,
    pub settings: Settings,
    pub pace: Pace,
    pub faults: Vec<Fault>,
    /// What every fault waits for, unless each is to draw its own.
    pub cue: Option<Cue>,
    /// How long faults go on for.
    pub storm: Duration,
    /// The longest wait between two faults.
    pub longest_gap_ms: u64,
    /// The longest that a fault lasts.
    pub longest_fault_ms: u64,
    /// Whether its one fault keeps striking the same place, with a lull after each repair.
    pub relapses: bool,
}

#[derive(Clone, Debug)]
pub struct MachineSpec {
    pub name: String,
    pub tasks: Vec<TaskSpec>,
    pub spare: bool,
    pub zone: String,
    /// Whether it listens on another port after each restart.
    pub moves: bool,
}

/// How long things take on average.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub network: Duration,
    pub process: Duration,
    pub log: Duration,
    pub store: Duration,
    pub planner: Duration,
    /// The share of delays that are far longer than the rest.
    pub stragglers: f64,
    /// Whether a message that has a lane may be held up while others pass it.
    pub has_lanes: bool,
    /// Whether clients put tiny feeds in parcels.
    pub has_parcels: bool,
    /// Whether machines report a lateness and a speed that keep changing.
    pub has_moods: bool,
    /// The bytes that a link takes at a time, if transfers are paced.
    pub link_room: Option<usize>,
    /// When every master has come to read the newest version of the log.
    pub upgraded_at: Duration,
    /// With none, no work is large enough to be divided or to leave its thread.
    pub thresholds: Option<Thresholds>,
    /// The memory that parameter tasks share out among their shards, if they have disks for the rest.
    pub memory_beside_disk: Option<usize>,
}

impl Scenario {
    pub fn draw(family: Family, random: &mut Random) -> Self {
        match family {
            Family::Plain => Self::draw_plain(0.0, random),
            Family::Copies => Self::draw_with_copies(random),
            Family::OldDisks => Self::draw_with_old_disks(random),
            Family::Sleepers => Self::draw_sleepers(random),
            Family::LateReports => Self::draw_with_late_reports(random),
            Family::SlowSteps => Self::draw_with_slow_steps(random),
            Family::Reshards => Self::draw_with_reshards(random),
            Family::Handovers => Self::draw_with_handovers(random),
            Family::Hot => Self::draw_with_heat(random),
            Family::Amnesia => Self::draw_with_amnesia(random),
            Family::Quotas => Self::draw_with_quotas(random),
            Family::LateWrites => Self::draw_with_late_writes(random),
            Family::Listings => Self::draw_with_listings(random),
            Family::Training => Self::draw_with_training(random),
            Family::Stores => Self::draw_with_store_faults(random),
            Family::Zones => Self::draw_with_zones(random),
            Family::FlakyStores => Self::draw_with_flaky_store(random),
            Family::Uploads => Self::draw_with_uploads(random),
            Family::Backups => Self::draw_with_backups(random),
            Family::Takeovers => Self::draw_with_takeovers(random),
            Family::Failovers => Self::draw_with_failovers(random),
            Family::Lanes => Self::draw_with_lanes(random),
            Family::Links => Self::draw_with_bad_links(random),
            Family::Relapses => Self::draw_with_relapses(random),
            Family::Churn => Self::draw_with_churn(random),
            Family::Slices => Self::draw_with_slices(random),
            Family::Parcels => Self::draw_with_parcels(random),
            Family::Delay => Self::draw_with_delay(random),
            Family::Names => Self::draw_with_names(random),
            Family::NamedBackups => Self::draw_with_backups(random).with_namer(NAME_ONLY, random),
            Family::RowsOnDisk => Self::draw_with_rows_on_disk(random),
            Family::Recasts => Self::draw_with_recasts(random),
            Family::Laggards => Self::draw_with_laggards(random),
            Family::Hosts => Self::draw_with_faults_of_hosts(random),
            Family::Pacing => Self::draw_with_pacing(random),
            Family::Upgrades => Self::draw_with_upgrade(random).1,
        }
    }

    /// Also gives the family that it is otherwise of.
    pub fn draw_with_upgrade(random: &mut Random) -> (Family, Self) {
        let all = Family::value_variants();
        let (earlier, rest) = all.split_at(all.partition_point(|&it| it < Family::Upgrades));
        // Families that are added later have a draw of their own, so that most recorded seeds keep their meaning.
        let (family, mut apart) = (random.pick(earlier).expect("there are some"), random.clone().fork());
        let family = rest[1..].get(apart.within(0..=all.len() - 2)).copied().unwrap_or(family);
        let mut scenario = Self::draw(family, random);
        scenario.pace.upgraded_at = random.around(scenario.storm);
        (family, scenario)
    }

    /// Puts this in the first workspace's place, for its clients too.
    fn replace_workspace(&mut self, workspace: Workspace) -> Rc<Workspace> {
        self.workspaces[0] = Rc::new(workspace);
        for client in
            self.clients.iter_mut().filter(|client| client.workspace.name == self.workspaces[0].name)
        {
            client.workspace = self.workspaces[0].clone();
        }
        self.workspaces[0].clone()
    }

    fn draw_plain(copied: f64, random: &mut Random) -> Self {
        let storm = random.span(4_000, 100_000);
        let workspaces: Vec<_> = (0..random.one_of([1, 1, 1, 2]))
            .map(|index| Rc::new(Workspace::draw(format!("space-{index}"), copied, random)))
            .collect();
        let beat = random.chance(0.5).then_some(storm / 12);
        let clients = (0..random.within(workspaces.len()..=4)).map(|index| Script {
            workload: if index == 0 { WORKLOADS[0] } else { random.one_of(WORKLOADS) },
            workspace: workspaces[index % workspaces.len()].clone(),
            run: format!("run-{index}"),
            habits: Habits::draw(storm, beat, random),
        });
        let clients = clients.collect();
        let share = random.one_of([0.1, 0.2, 0.4, 1.0]);
        Self {
            copies: Copies::Single,
            has_old_disks: false,
            masters: random.one_of([1, 3, 3, 5]),
            machines: (0..random.within(1..=6)).map(|index| MachineSpec::draw(index, random)).collect(),
            workspaces,
            clients,
            settings: with_few_chores(Settings {
                in_flight: random.one_of([1, 2, 4, 16, 16]),
                queued_steps: random.one_of([6, 4096, 4096, 4096]),
                shard_grace: random.one_of([Duration::from_secs(8), Settings::default().shard_grace]),
                checkpoints_kept: random.one_of([1, 2, 5]),
                // Steps are few here, so plans are reviewed early, and often replaced for no gain at all.
                window: Duration::ZERO,
                window_steps: random.one_of([1, 2, 16]),
                least_gain_percent: random.one_of([-100, -100, 12]),
                // Shards are tiny here, and would otherwise always be saved whole and at once.
                least_compaction_bytes: 0,
                least_preloaded_bytes: 0,
                first_stage_bytes: 64,
                ..Settings::default()
            }),
            pace: Pace::draw(random),
            faults: FAULTS.iter().copied().filter(|_| random.chance(share)).collect(),
            cue: None,
            storm,
            longest_gap_ms: storm.as_millis() as u64 / random.one_of([1, 2, 8]),
            longest_fault_ms: random.one_of([1_000, 8_000, 64_000]),
            relapses: false,
        }
    }
}

impl MachineSpec {
    /// One with so many ordinary tasks of one kind.
    pub fn draw_alike(index: usize, (kind, tasks): (TaskKind, usize), random: &mut Random) -> Self {
        let label = if kind == TaskKind::Parameter { "parameter" } else { "compute" };
        let task = |position| TaskSpec {
            name: format!("{label}-{index}-{position}"),
            kind,
            speed: 1.0,
            disk_bytes: 0,
            memory_bytes: 1 << 30,
        };
        Self { tasks: (0..tasks).map(task).collect(), ..Self::draw(index, random) }
    }

    /// The first machine can run anything by itself, so there can be progress whichever others leave.
    pub fn draw(index: usize, random: &mut Random) -> Self {
        let least = usize::from(index == 0);
        let parameter = random.within(least..=2);
        let compute = random.within(least.max(usize::from(parameter == 0))..=2);
        let kinds = [(TaskKind::Parameter, "parameter", parameter), (TaskKind::Compute, "compute", compute)];
        let mut tasks = Vec::new();
        for (kind, label, count) in kinds {
            tasks.extend((0..count).map(|position| TaskSpec {
                name: format!("{label}-{index}-{position}"),
                kind,
                speed: random.one_of([1.0, 1.0, 1.0, 0.1]),
                disk_bytes: 0,
                memory_bytes: 1 << 30,
            }));
        }
        let spare = index > 0 && random.chance(0.1);
        Self {
            name: format!("machine-{index}"),
            tasks,
            spare,
            zone: String::new(),
            moves: random.chance(0.5),
        }
    }
}

impl Pace {
    /// Whether its steps take seconds, because each slice takes a whole turn of the slowest kind of process.
    pub fn has_long_steps(&self) -> bool {
        self.thresholds.is_some() && self.process >= Duration::from_millis(1)
    }

    fn draw(random: &mut Random) -> Self {
        let mut micros = |choices: [u64; 3]| Duration::from_micros(random.one_of(choices));
        Self {
            network: micros([100, 1_000, 10_000]),
            process: micros([20, 200, 2_000]),
            log: micros([200, 3_000, 30_000]),
            store: micros([500, 10_000, 100_000]),
            planner: micros([500, 10_000, 200_000]),
            has_lanes: false,
            has_parcels: false,
            has_moods: false,
            link_room: None,
            upgraded_at: Duration::ZERO,
            thresholds: None,
            memory_beside_disk: None,
            stragglers: random.one_of([0.0, 0.002, 0.02]),
        }
    }
}

/// In a third of the scenarios, saves and reads visit their shards in turn, as they do in a large cluster.
fn with_few_chores(mut settings: Settings) -> Settings {
    // Likewise, plans are repaired in two thirds of them, however small they are.
    if settings.window_steps != 2 {
        settings.least_repaired_instructions = 0;
    }
    // In about half, every tombstone is soon replaced by a range tombstone.
    if settings.window_steps == 2 || settings.checkpoints_kept == 1 {
        settings.most_tombstones = 0;
    }
    // In three fifths, most saves count as small, so that their layers are merged.
    if settings.in_flight > 2 {
        settings.small_layer_divisor = 1;
    }
    // In a third, workspaces count as large, so that their manifests have indexes.
    if settings.window_steps == 1 {
        settings.most_inline_parts = 12;
    }
    // And in some, most machines send their heartbeats through others.
    if settings.checkpoints_kept == 1 {
        settings.most_relays = 2;
    }
    if settings.checkpoints_kept == 2 { Settings { chores_at_once: 2, ..settings } } else { settings }
}
