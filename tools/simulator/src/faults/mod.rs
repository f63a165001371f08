//! What goes wrong, and the nemesis that decides when.

mod clients;
mod hosts;
mod machines;
mod masters;
mod network;
mod store;
mod tasks;
mod zones;

use std::ops::Range;
use std::time::Duration;

pub use self::hosts::SHORTAGE;
pub use self::machines::{JOIN, RESTART_ALL};
pub use self::masters::{CRASH_AND_SPOIL, DEPOSE, LOSE_LOG};
pub use self::network::{DELAY_REPORTS, STRAND};
pub use self::store::{CORRUPT, SPOILT};
pub use self::tasks::{FILL_DISK, POISON, SPOIL_DISK, STALL_DISK};
use crate::Violation;
use crate::checks::copies::could_lose_a_machine;
use crate::random::Random;
use crate::scenario::{Copies, Scenario};
use crate::world::{Cue, LONGEST_SILENT_DEATH, Node, Role, World};

pub const FAULTS: &[Fault] = &[
    clients::CRASH,
    machines::CRASH,
    machines::FREEZE,
    machines::SLOW,
    machines::JOIN,
    machines::LEAVE,
    machines::BLACKOUT,
    masters::CRASH,
    masters::FREEZE,
    masters::DEPOSE,
    masters::LOSE_QUORUM,
    masters::LOSE_LOG,
    network::BREAK,
    network::CUT,
    network::CUT_WORKERS,
    network::ISOLATE,
    network::PARTITION,
    network::STRAND,
    store::ABSENT,
    store::FULL,
    store::FORGETFUL,
    store::SLOW,
    store::DAMAGED,
    tasks::CRASH_COMPUTE,
    tasks::CRASH_PARAMETER,
    tasks::FREEZE,
    tasks::POISON,
];

/// Only in the seeds with old disks.
pub const LATER_FAULTS: &[Fault] = &[
    masters::STOP_AND_REWIND,
    masters::STOP_AND_REWIND,
    masters::REWIND_TERMS,
    masters::REWIND_A_LITTLE,
    clients::BACKLOG,
];

/// Those that make the masters forget, or keep the store and the machines from reminding them.
pub const AMNESIA: &[Fault] = &[
    masters::STOP_AND_REWIND,
    masters::STOP_AND_REWIND,
    masters::REWIND_TERMS,
    masters::REWIND_A_LITTLE,
    masters::LOSE_LOG,
    masters::CRASH,
    store::FULL_FOR_LONG,
    store::FULL_FOR_LONG,
    store::FULL_FOR_LONG,
    store::ABSENT,
    store::FORGETFUL,
    store::SLOW,
    machines::CRASH,
    tasks::CRASH_PARAMETER,
    network::BREAK,
    clients::CRASH,
];

/// Those that let a manifest outlast the leader, the log or the disks that it came from.
pub const LATE_WRITES: &[Fault] = &[
    store::DELAYING,
    store::DELAYING,
    store::DELAYING,
    masters::STOP_AND_REWIND,
    masters::REWIND_A_LITTLE,
    masters::LOSE_LOG,
    masters::DEPOSE,
];

/// Those that lose the log while the newest manifest is behind it.
pub const UNPUBLISHED_LOSSES: &[Fault] = &[store::FULL_FOR_LONG, store::SLOW, masters::LOSE_LOG];

/// Those that keep saves from the store for a while, or take their leader away.
pub const STORE_OUTAGES: &[Fault] =
    &[store::HUNG, store::UNMOUNTED, store::ABSENT, store::FULL, store::FORGETFUL, masters::CRASH];

/// Those that make the store unwell, and a few that make shards load from it or take the leader away.
pub const FLAKY_STORE: &[Fault] = &[
    store::HUNG,
    store::HUNG,
    store::SLOW,
    store::SLOW,
    store::FORGETFUL,
    store::FULL,
    store::ABSENT,
    store::UNMOUNTED,
    tasks::CRASH_PARAMETER,
    machines::FREEZE,
    masters::CRASH,
    masters::LOSE_LOG,
];

/// Those that put the store back under one leader or between two.
pub const BACKUPS: &[Fault] = &[store::PUT_ALL_BACK, store::PUT_ALL_BACK, store::SLOW, masters::DEPOSE];

/// Those that put the store back, and take the leader away or hold a shard up in the midst of the repair.
pub const BACKUPS_AND_FREEZES: &[Fault] = &[
    store::PUT_ALL_BACK,
    store::PUT_ALL_BACK,
    store::PUT_ALL_BACK,
    store::SLOW,
    masters::CRASH,
    masters::FREEZE,
    machines::FREEZE,
    tasks::FREEZE,
];

/// Those that copy a backup over the store by hand before they put it back, among losses of leaders and shards.
pub const BACKUPS_BY_HAND: &[Fault] = &[
    store::COPY_OVER,
    store::COPY_OVER,
    store::COPY_OVER,
    store::COPY_OVER,
    store::PUT_USABLE_BACK,
    store::SLOW,
    masters::CRASH,
    masters::DEPOSE,
    machines::FREEZE,
    tasks::CRASH_PARAMETER,
];

/// Those that put the store back, and take shards away too.
pub const BACKUPS_AND_CRASHES: &[Fault] = &[
    store::PUT_USABLE_BACK,
    store::PUT_USABLE_BACK,
    store::PUT_USABLE_BACK,
    store::PUT_USABLE_BACK,
    store::SLOW,
    masters::CRASH,
    machines::CRASH,
    machines::FREEZE,
    tasks::CRASH_PARAMETER,
];

/// Those that take machines out of a plan or its leader away, and a few that may spoil what follows.
pub const TAKEOVERS: &[Fault] = &[
    machines::CRASH,
    machines::CRASH,
    machines::FREEZE,
    machines::FREEZE,
    masters::CRASH,
    network::BREAK,
    network::CUT,
    network::ISOLATE,
    tasks::CRASH_COMPUTE,
];

/// Those that make a machine late or dead, or keep its peers' frames from it.
pub const LAGGARDS: &[Fault] = &[
    machines::FREEZE,
    machines::FREEZE,
    machines::FREEZE,
    machines::CRASH,
    machines::SLOW,
    network::CLOG,
    network::CLOG,
    network::BREAK,
    network::CUT_WORKERS,
    tasks::CRASH_COMPUTE,
    tasks::FREEZE,
];

/// Those that are aimed at the hosts of one part.
pub const HOSTS: &[Fault] = &[
    hosts::IN_TURN,
    hosts::IN_TURN,
    hosts::IN_TURN,
    hosts::IN_TURN,
    hosts::IN_TURN,
    hosts::SHORTAGE,
    hosts::MISCOMPUTE,
    network::CLOG,
    network::BREAK,
];

/// Those of a pool of preemptible machines that an autoscaler refills.
pub const CHURN: &[Fault] = &[
    machines::CRASH,
    machines::CRASH,
    machines::CRASH,
    machines::LEAVE,
    machines::PREEMPT,
    machines::PREEMPT,
    machines::REFILL,
    machines::REFILL,
    tasks::CRASH_PARAMETER,
    masters::CRASH,
];

/// Those that make links slow or keep stalling them, and a few that may spoil the remedies.
pub const LINKS: &[Fault] = &[
    network::STALL_LINKS,
    network::STALL_LINKS,
    network::STALL_LINKS,
    network::STALL_LINKS,
    network::SLOW_LINK,
    machines::SLOW,
    masters::FREEZE,
    tasks::FREEZE,
];

/// Those that may keep coming back.
pub const RELAPSES: &[Fault] = &[
    machines::FREEZE,
    machines::FREEZE,
    machines::FREEZE,
    machines::CRASH,
    tasks::FREEZE,
    tasks::CRASH_COMPUTE,
    masters::DEPOSE,
    masters::FREEZE,
    network::BREAK,
    network::CUT,
    network::CUT_WORKERS,
];

/// Those that destroy parts for good.
pub const STORE_LOSSES: &[Fault] = &[store::UNSHARED, store::PUT_BACK, store::CORRUPT];

/// Those that harm one machine at most.
pub const SURVIVABLE: &[Fault] = &[
    clients::CRASH,
    machines::CRASH,
    machines::FREEZE,
    machines::JOIN,
    machines::LEAVE,
    masters::CRASH,
    masters::FREEZE,
    masters::LOSE_QUORUM,
    network::CUT,
    network::CUT_WORKERS,
    network::ISOLATE,
    tasks::CRASH_PARAMETER,
    tasks::FREEZE,
];

/// Those that harm one zone at most.
pub const ZONE_FAULTS: &[Fault] = &[zones::CRASH, zones::CUT_OFF, masters::CRASH];

/// How long after a machine's fault has healed the leader may still act on it.
const AFTERMATH: Duration = Duration::from_secs(5);

const CUES: [Cue; 12] = [
    Cue::Launch,
    Cue::Launch,
    Cue::Staged,
    Cue::Staged,
    Cue::Propose,
    Cue::Install,
    Cue::NewEpoch,
    Cue::Election,
    Cue::Load,
    Cue::Save,
    Cue::Read,
    Cue::StoreCall,
];

/// One way for things to go wrong.
#[derive(Clone, Copy)]
pub struct Fault {
    pub name: &'static str,
    pub harm: Harm,
    /// Does nothing, and gives `None`, if there is nothing to strike.
    strike: fn(&mut World, &mut Random) -> Option<Injection>,
}

impl Fault {
    pub fn rewinds_log(&self) -> bool {
        [masters::STOP_AND_REWIND.name, masters::REWIND_TERMS.name, masters::REWIND_A_LITTLE.name]
            .contains(&self.name)
    }
}

impl std::fmt::Debug for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name)
    }
}

/// The worst that a fault may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    Time,
    /// A rollback, with an exact report.
    Steps,
    /// A rollback that cannot name all its steps.
    Log,
}

/// What a fault has done to one part of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Injury {
    /// A node has lost its memory, or one of its tasks has.
    Death(Node, Option<usize>),
    /// A node, or one of its tasks, is silent or late.
    Stall(Node, Option<usize>),
    /// What the first sends to the second is lost or late.
    Cut(Node, Node),
    /// The masters have lost their leader, and machines may stay with the old one for a while.
    Election,
    /// The store is failing, slow or away.
    Store,
    /// The store has lost something, which may be missed at any later time.
    Damage,
}

/// One time that a fault struck.
#[derive(Clone, Debug)]
pub struct Strike {
    pub fault: Fault,
    pub injuries: Vec<Injury>,
    /// It ends at `Duration::MAX` if it has not healed.
    pub time: Range<Duration>,
}

type Repair = Box<dyn FnOnce(&mut World)>;

/// A fault that has struck.
struct Injection {
    target: String,
    repair: Repair,
    /// A fault that names none excuses no error and no rollback.
    injuries: Vec<Injury>,
    /// How long they last, unless that is until the repair.
    length: Option<Duration>,
    /// How long after the repair they may still be found out.
    lag: Duration,
}

impl Injection {
    fn new(target: impl Into<String>, repair: impl FnOnce(&mut World) + 'static) -> Option<Self> {
        Some(Self {
            target: target.into(),
            repair: Box::new(repair),
            injuries: Vec::new(),
            length: None,
            lag: Duration::ZERO,
        })
    }

    /// One that leaves nothing to repair.
    fn passing(target: impl Into<String>) -> Option<Self> {
        Some(Self::new(target, |_| {})?.lasting(Duration::ZERO))
    }

    fn causing(self, injuries: impl IntoIterator<Item = Injury>) -> Self {
        Self { injuries: injuries.into_iter().collect(), ..self }
    }

    fn lasting(self, length: Duration) -> Self {
        Self { length: Some(length), ..self }
    }

    fn crash(nodes: Vec<Node>, world: &mut World, random: &mut Random) -> Option<Self> {
        let silent = random.chance(0.4);
        nodes.iter().for_each(|&node| world.crash(node, silent));
        let (target, deaths) =
            (names(&nodes, world), Vec::from_iter(nodes.iter().map(|&it| Injury::Death(it, None))));
        let injection = Self::new(target, move |world| nodes.into_iter().for_each(|node| world.start(node)))?;
        Some(Self {
            lag: if silent { LONGEST_SILENT_DEATH } else { Duration::ZERO },
            ..injection.causing(deaths)
        })
    }

    fn freeze(node: Node, world: &mut World) -> Option<Self> {
        world.freeze(node);
        Some(
            Self::new(world.env.name(node), move |world| world.thaw(node))?
                .causing([Injury::Stall(node, None)]),
        )
    }
}

fn names(nodes: &[Node], world: &World) -> String {
    nodes.iter().map(|&node| world.env.name(node)).collect::<Vec<_>>().join(", ")
}

fn running(world: &World, test: impl Fn(&Role) -> bool) -> Vec<Node> {
    world.nodes(test).into_iter().filter(|&node| world.env.is_running(node)).collect()
}

fn running_machines(world: &World) -> Vec<Node> {
    running(world, |role| matches!(role, Role::Machine(_)))
}

pub struct Nemesis {
    pub struck: Vec<Strike>,
    faults: Vec<Fault>,
    cue: Option<Cue>,
    copies: Copies,
    /// When the last fault that may have harmed a machine will be over.
    harmed_until: Duration,
    storm: Duration,
    longest_gap_ms: u64,
    longest_fault_ms: u64,
    relapses: bool,
    random: Random,
    /// Latest first, each with its position in `struck`.
    repairs: Vec<(Duration, usize, Injection)>,
}

impl Nemesis {
    pub fn new(scenario: &Scenario, random: Random) -> Self {
        let &Scenario { cue, copies, storm, longest_gap_ms, longest_fault_ms, relapses, .. } = scenario;
        let (faults, struck, repairs) = (scenario.faults.clone(), Vec::new(), Vec::new());
        Self {
            struck,
            faults,
            cue,
            copies,
            harmed_until: Duration::ZERO,
            storm,
            longest_gap_ms,
            longest_fault_ms,
            relapses,
            random,
            repairs,
        }
    }

    /// Runs the world through the storm, and leaves every fault healed.
    ///
    /// Most of the time nothing is in flight, so most faults wait for a cue. One that comes hard on the heels
    /// of another lands in the middle of its recovery.
    pub fn rage(&mut self, world: &mut World) -> Result<(), Violation> {
        if self.relapses {
            return self.relapse(world);
        }
        while world.env.now() < self.storm {
            if self.struck.is_empty() || self.random.chance(0.7) {
                let gap = self.random.span(self.longest_gap_ms / 16, self.longest_gap_ms);
                self.wait(world, gap, None)?;
            }
            let is_for_copies = self.copies != Copies::Single && self.random.chance(0.5);
            let cue = if let Some(cue) = self.cue {
                cue
            } else if is_for_copies {
                self.random.one_of([Cue::Copy, Cue::Seal])
            } else {
                self.random.one_of(CUES)
            };
            let patience = self.random.span(250, 8_000);
            if self.wait(world, patience, Some(cue))? && self.random.chance(0.7) {
                let pace = world.env.pace;
                let scale = self.random.one_of([pace.process, pace.network, pace.log, pace.store]);
                let moment = self.random.around(2 * scale);
                self.wait(world, moment, None)?;
            }
            self.strike(world);
        }
        while !self.repairs.is_empty() {
            self.repair(world);
        }
        // `FULL_FOR_LONG` has no repair of its own. The others' have run by now.
        world.env.store.troubles.clear();
        for strike in self.struck.iter_mut().filter(|it| it.fault.name == store::FULL_FOR_LONG.name) {
            strike.time.end = strike.time.end.min(world.env.now());
        }
        Ok(())
    }

    /// Strikes, repairs and strikes again. Each strike makes the same random choices, and so finds the same place.
    fn relapse(&mut self, world: &mut World) -> Result<(), Violation> {
        let (fault, choices) = (self.faults[0], self.random.fork());
        let calm = self.random.span(1_000, 60_000);
        self.wait(world, calm, None)?;
        while world.env.now() < self.storm {
            if let Some(injection) = (fault.strike)(world, &mut choices.clone()) {
                let strike = self.note_strike(fault, &injection, world);
                self.repairs.push((Duration::MAX, strike, injection));
            }
            let length = self.random.span(self.longest_fault_ms / 2, self.longest_fault_ms);
            self.wait(world, length, None)?;
            self.repair(world);
            let lull = self.random.span(self.longest_gap_ms / 2, self.longest_gap_ms);
            self.wait(world, lull, None)?;
        }
        Ok(())
    }

    fn note_strike(&mut self, fault: Fault, injection: &Injection, world: &mut World) -> usize {
        world.env.trace(format_args!("FAULT {}: {}", fault.name, injection.target));
        let now = world.env.now();
        let time = now..now.saturating_add(injection.length.unwrap_or(Duration::MAX));
        self.struck.push(Strike { fault, injuries: injection.injuries.clone(), time });
        world.env.timesheet.iter_mut().for_each(|timesheet| timesheet.faults += 1);
        self.struck.len() - 1
    }

    fn strike(&mut self, world: &mut World) {
        let Some(mut fault) = self.random.pick(&self.faults) else { return };
        let must_be_survived = self.copies == Copies::Enough && fault.harm > Harm::Time;
        if must_be_survived {
            if world.env.now() < self.harmed_until || !could_lose_a_machine(world) {
                return;
            }
            fault.harm = Harm::Time;
        }
        let Some(injection) = (fault.strike)(world, &mut self.random) else { return };
        let strike = self.note_strike(fault, &injection, world);
        let until = world.env.now() + self.random.span(self.longest_fault_ms / 128, self.longest_fault_ms);
        if must_be_survived {
            self.harmed_until = until + AFTERMATH;
        }
        self.repairs.insert(self.repairs.partition_point(|(at, ..)| *at > until), (until, strike, injection));
    }

    /// Strikes with this fault after the storm, and heals it at once.
    pub fn strike_with(&mut self, fault: Fault, world: &mut World) {
        self.faults = vec![fault];
        self.strike(world);
        self.repair(world);
    }

    /// Strikes with a fault that has no repair and makes no choice, so that the seed's later choices are as without it.
    pub fn strike_once(&mut self, fault: Fault, world: &mut World) {
        if let Some(injection) = (fault.strike)(world, &mut self.random.clone()) {
            self.note_strike(fault, &injection, world);
        }
    }

    fn repair(&mut self, world: &mut World) {
        if let Some((_, strike, injection)) = self.repairs.pop() {
            let Strike { fault, time, .. } = &mut self.struck[strike];
            if injection.length.is_none() {
                time.end = world.env.now() + injection.lag;
            }
            world.env.trace(format_args!("HEALED {}: {}", fault.name, injection.target));
            (injection.repair)(world);
        }
    }

    /// Lets time pass, making the repairs that fall due. True if the cue came.
    fn wait(&mut self, world: &mut World, time: Duration, cue: Option<Cue>) -> Result<bool, Violation> {
        let deadline = self.storm.min(world.env.now() + time);
        while let Some(&(due, ..)) = self.repairs.last().filter(|(due, ..)| *due <= deadline) {
            if world.run_until(due, cue)? {
                return Ok(true);
            }
            self.repair(world);
        }
        world.run_until(deadline, cue)
    }
}
