//! Patches a plan after machines have been lost or shards have changed their holders.
//!
//! Nothing is placed or lowered. The programs that have to change are edited, so the time follows the loss. There are four edits:
//!
//! 1. Standbys that are no longer right lose their work.
//! 2. Instructions that cannot stay with their program `move`: those of a shard that has a new home, and those that are pinned.
//! 3. Each lost machine's part goes to one of the `heirs`.
//! 4. Each standby that lacks its write is sent that write's inputs from the shard's home.

mod editor;
mod heirs;
mod moves;
mod posts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::{Op, Step, UpdateKind, VariableRef};
use stepwise_program::{Action, Homes, MachineId, Repeats, ShardRef, Standbys, Takeover, TaskId};

use self::editor::{Editor, program_of, standby_work};
use self::heirs::Heir;
use self::moves::Move;
use self::posts::dissolve_posts;
use crate::partition::refresh_senders;
use crate::pins::Pins;
use crate::place::shard_bytes;
use crate::{Cluster, Costs, Plan};

/// A standby that a patch adds is sent each update, and does no arithmetic of its own. So a step that works on the whole of a larger
/// shard than this waits for a repair instead.
const MOST_REPEATED_BYTES: u64 = 16 << 20;

type ShardsByTask = BTreeMap<TaskId, BTreeSet<ShardRef>>;

/// What has happened since a plan was made.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    /// The plan's step.
    pub step: &'a Step,
    /// The homes that the plan was made for.
    pub old_homes: &'a [Homes],
    /// The homes as they are now, of as many shards. None that the plan uses is on a lost machine.
    pub homes: &'a [Homes],
    /// The same for the standbys.
    pub standbys: &'a [Standbys],
    /// The plan's machines that are away.
    pub lost: &'a BTreeSet<MachineId>,
    /// The tasks that may be given work.
    pub cluster: &'a Cluster,
    /// The cluster with the lost machines still in it.
    pub whole: &'a Cluster,
    /// They say which machines are slow.
    pub costs: &'a Costs,
}

/// How a plan has been patched.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Patch {
    /// By these, in turn, each machine that has not been rewritten can change its own part.
    pub takeovers: Vec<Takeover>,
    /// The machines that have to be sent their parts whole.
    pub rewritten: BTreeSet<MachineId>,
    /// Whether a repair would be faster, since some machine has the work of two or some tensor goes a long way round.
    pub is_provisional: bool,
}

/// Makes a plan suit a change. Gives `None`, and leaves the plan as it was, if some lost machine has no like one left, if some
/// operation has no task left that its constraint allows, or if a standby would have to be sent too much.
pub fn patch(plan: &mut Plan, change: &Change) -> Option<Patch> {
    let pins = Pins::new(change.step);
    let heirs = heirs::choose(plan, change, &pins)?;
    let moves = moves::choose(plan, change, &pins, &heirs)?;
    let is_disturbed = |task: TaskId| heirs.contains_key(&task.machine) || moves.contains_key(&task);
    let (dropped, missing) = review_standbys(plan, change, is_disturbed);
    let whole = used_whole(change.step);
    let is_too_large = |shard: &ShardRef| {
        let variable = change.step.graph.variable(shard.variable);
        whole.contains(&shard.variable)
            && shard_bytes(&[variable], shard.index as usize) > MOST_REPEATED_BYTES
    };
    let has_edits = !(moves.is_empty() && dropped.is_empty() && missing.is_empty());
    if missing.values().flatten().any(is_too_large) {
        return None;
    }
    let repeats = plan.machines[&plan.root].repeats.clone();
    let is_provisional =
        has_edits || heirs.values().any(Heir::is_busy) || !repeats.backups.is_empty() && !heirs.is_empty();

    let mut editor = Editor::new(&mut plan.machines);
    dropped.iter().for_each(|(&task, shards)| editor.drop_standby_work(task, shards));
    Move::apply_all(moves, &mut editor);
    let mut rewritten = editor.finish();

    let mut takeovers = if heirs.is_empty() { Vec::new() } else { dissolve_posts(plan) };
    takeovers.extend(heirs.into_iter().map(|(left, heir)| heir.take_over(left, plan)));
    rewritten.extend(takeovers.iter().flat_map(|it| [it.lost.home(), it.heir]));

    let mut editor = Editor::new(&mut plan.machines);
    for (standby, shards) in missing {
        shards
            .into_iter()
            .for_each(|shard| editor.repeat_write(shard, *holders_of(change.homes, shard), standby));
    }
    rewritten.extend(editor.finish());
    if !repeats.backups.is_empty() {
        review_backups(plan, &repeats, !takeovers.is_empty(), &mut rewritten);
    }
    plan.standbys = change.standbys.to_vec();
    Some(Patch { takeovers, rewritten, is_provisional })
}

/// Backups stay only while their guests are still copies of parts that keep nothing. A takeover tells every machine that they have gone.
fn review_backups(
    plan: &mut Plan,
    repeats: &Repeats,
    has_takeovers: bool,
    rewritten: &mut BTreeSet<MachineId>,
) {
    if !has_takeovers && rewritten.is_disjoint(&repeats.excused) {
        return refresh_senders(&mut plan.machines, rewritten, repeats);
    }
    dissolve_posts(plan);
    rewritten.extend(plan.machines.keys().filter(|_| !has_takeovers));
    plan.machines.values_mut().for_each(|part| Arc::make_mut(part).repeats = Repeats::default());
    Arc::make_mut(&mut plan.model).drop_backups();
}

/// A shard's home, or its standbys.
fn holders_of<T>(all: &[Vec<T>], shard: ShardRef) -> &T {
    &all[shard.variable.index()][shard.index as usize]
}

impl Change<'_> {
    /// Each shard, with its old home and its new one.
    fn shards(&self) -> impl Iterator<Item = (ShardRef, TaskId, TaskId)> {
        let variables = (0..).map(VariableRef).zip(self.old_homes.iter().zip(self.homes));
        variables.flat_map(|(variable, (old, new))| {
            let homes = (0..).zip(old.iter().zip(new));
            homes.map(move |(index, (&old, &new))| (ShardRef { variable, index }, old, new))
        })
    }
}

/// The shards for which each task is to lose its work as a standby, and those whose writes it will then lack.
///
/// A standby's work is kept only if its shard's home stays, and nothing moves out of its own program.
fn review_standbys(
    plan: &Plan,
    change: &Change,
    is_disturbed: impl Fn(TaskId) -> bool,
) -> (ShardsByTask, ShardsByTask) {
    let (mut dropped, mut missing) = (ShardsByTask::new(), ShardsByTask::new());
    for (shard, old_home, home) in change.shards() {
        let (old, new) = (holders_of(&plan.standbys, shard), holders_of(change.standbys, shard));
        let is_kept = |task: &TaskId| {
            old_home == home && old.contains(task) && new.contains(task) && !is_disturbed(*task)
        };
        for &task in old.iter().filter(|task| !is_kept(task)) {
            dropped.entry(task).or_default().insert(shard);
        }
        for &task in new.iter().filter(|task| !is_kept(task)) {
            missing.entry(task).or_default().insert(shard);
        }
    }
    // A standby's arithmetic for one shard may lead to its write of another.
    for (&task, shards) in &dropped {
        let Some(program) = program_of(&plan.machines, task) else { continue };
        let mut goes = standby_work(program.slots, |shard| shards.contains(&shard));
        for instruction in program.instructions.iter().filter(|it| goes(it)) {
            if let Action::Write(shard, _) = instruction.action
                && holders_of(change.standbys, shard).contains(&task)
            {
                missing.entry(task).or_default().insert(shard);
            }
        }
    }
    (dropped, missing)
}

/// The variables that a step writes, with updates that may be as large as their shards.
fn used_whole(step: &Step) -> BTreeSet<VariableRef> {
    let (mut written, mut whole) = (BTreeSet::new(), BTreeSet::new());
    for node in step.graph.nodes() {
        match node.op {
            Op::Update(variable, UpdateKind::ScatterAdd | UpdateKind::ScatterAssign) => {
                _ = written.insert(variable)
            }
            Op::Update(variable, _) => _ = (written.insert(variable), whole.insert(variable)),
            Op::Read(variable) => _ = whole.insert(variable),
            _ => {}
        }
    }
    &written & &whole
}
