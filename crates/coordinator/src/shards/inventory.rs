//! Tells the machines of each epoch and each abort, and hears which shards their tasks still hold.

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::{Abort, Command, NewEpoch, ShardAssignment};
use stepwise_protocol::{ShardId, Version};

use super::Shards;
use super::rehoming::needs_no_rollback;
use super::states::State;
use crate::context::Context;

/// What a task's answer means for the rest of the workspace.
#[must_use]
#[derive(Debug, Default)]
pub struct Findings {
    /// Whether the epoch must end, so that the tasks are asked again.
    pub must_ask_again: bool,
    /// Whether any shard has failed over to its other holders.
    pub has_failed_over: bool,
    /// Which shard has lost its last copy, if any has, in words for clients.
    pub loss: Option<String>,
}

impl Shards {
    /// The machines that have been told of this epoch.
    pub fn machines(&self) -> Vec<MachineId> {
        self.entered.keys().copied().collect()
    }

    pub fn holders(&self) -> impl Iterator<Item = MachineId> {
        self.holders.keys().copied()
    }

    pub fn is_holder(&self, machine: MachineId) -> bool {
        self.holders.contains_key(&machine)
    }

    pub fn was_told(&self, machine: MachineId) -> bool {
        self.entered.contains_key(&machine)
    }

    /// Whether a machine has entered the epoch, and dropped all that has been aborted in it. It gets no launch or watermark until then.
    pub fn has_entered(&self, machine: MachineId) -> bool {
        self.entered.get(&machine) == Some(&true) && !self.aborting.contains_key(&machine)
    }

    /// Tells the machines that ran some attempts to take them back. That need not wait for the log, since they can never commit.
    ///
    /// Rule: a machine that has yet to enter the epoch is not told. It has none of those attempts, and would never answer.
    pub fn announce_abort(
        &mut self,
        cx: &mut Context,
        abort: &Abort,
        machines: impl IntoIterator<Item = MachineId>,
    ) {
        for machine in machines.into_iter().filter(|it| self.entered.get(it) == Some(&true)) {
            cx.members.relays.watch(machine);
            cx.command_at_once(machine, Command::Abort(Box::new(abort.clone())));
            *self.aborting.entry(machine).or_default() += 1;
        }
    }

    /// Notes that a machine has obeyed an abort of the present epoch.
    pub fn note_aborted(&mut self, machine: MachineId) {
        if let Some(left @ 2..) = self.aborting.remove(&machine) {
            self.aborting.insert(machine, left - 1);
        }
    }

    /// Tells a machine of the epoch, unless it has been told or cannot be.
    ///
    /// Rule: a shard that slept through epochs learns where each one ended. Its last committed version says
    /// so, because a version names the epoch that wrote it.
    pub fn enter(&mut self, cx: &mut Context, machine: MachineId) {
        if self.was_told(machine) || cx.members.connection(machine).is_none() {
            return;
        }
        let (live_copies, state) = (cx.live_copies(self.id), cx.state(self.id));
        let assignment = |task: TaskId, shard: ShardId, lagging_at: Option<Version>| {
            let entry = &state.metadata.catalog[&shard.variable];
            let (rows, version) =
                (entry.sharding().range(shard.index), lagging_at.unwrap_or(entry.version_of(shard.index)));
            let restored_from = state.saving.restored_from(shard, version);
            let saving = state.saving.under_way().and_then(|(_, cut)| {
                cut.versions.contains_key(&shard.variable).then(|| cut.version_of(shard))
            });
            (
                task.index,
                ShardAssignment {
                    shard,
                    rows,
                    version,
                    restored_from,
                    saving,
                    is_lagging: lagging_at.is_some(),
                },
            )
        };
        let mut shards: Vec<_> =
            live_copies.on(machine).map(|(task, shard)| assignment(task, shard, None)).collect();
        let lagging = state.lagging.iter().filter(|(_, copy)| copy.task.machine == machine);
        shards.extend(lagging.map(|(shard, copy)| assignment(copy.task, shard, Some(copy.version))));
        for &(index, _) in &shards {
            self.holders.entry(machine).or_default().insert(TaskId { machine, index });
        }
        cx.command(machine, Command::Enter(NewEpoch { workspace: self.id, epoch: state.epoch, shards }));
        self.entered.insert(machine, false);
    }

    pub fn announce_epoch(&mut self, cx: &mut Context) {
        self.release_dropped(cx);
        let metadata = cx.metadata(self.id);
        self.states.follow(metadata);
        self.holders.clear();
        self.aborting.clear();
        let mut machines: Vec<_> = std::mem::take(&mut self.entered).into_keys().collect();
        machines.extend(metadata.machines());
        machines.into_iter().for_each(|machine| self.enter(cx, machine));
    }

    /// Has a lost machine's copies confirmed again when it is back, within this epoch. False if a reshard's new shards may have gone with it,
    /// or if it may still have an aborted write.
    pub fn await_return(&mut self, machine: MachineId) -> bool {
        let copies = self.states.by_copy.iter_mut().filter(|((_, task), _)| task.machine == machine);
        copies.filter(|(_, state)| **state == State::Held).for_each(|(_, state)| *state = State::Unknown);
        self.successors.is_none() && !self.aborting.contains_key(&machine)
    }

    /// Notes that a machine has entered the present epoch.
    pub fn note_entered(&mut self, machine: MachineId) {
        self.entered.entry(machine).and_modify(|answered| *answered = true);
    }

    /// Takes in which of its shards a task lacks in the present epoch.
    pub fn note_missing(&mut self, cx: &mut Context, task: TaskId, missing: &[ShardId]) -> Findings {
        let (live_copies, state) = (cx.live_copies(self.id), cx.state(self.id));
        let must_ask_again = self.copies.lagging.note_answer(state, task, missing);
        let (mut loss, mut failovers) = (None, Vec::new());
        for (_, shard) in live_copies.on(task.machine).filter(|&(holder, _)| holder == task) {
            let (entry, index) = (&state.metadata.catalog[&shard.variable], shard.index);
            if self.states.by_copy[&(shard, task)] != State::Unknown {
            } else if !missing.contains(&shard) {
                self.states.by_copy.insert((shard, task), State::Held);
            } else if entry.is_pristine() {
                self.states.request_load(shard, task);
            } else if entry.holders(index).count() > 1 {
                // If the others turn out to have lost theirs too, the last to say so causes the rollback.
                failovers.push((shard, entry.holders(index).filter(|&holder| holder != task).collect()));
            } else if self.copies.lagging.may_replace(cx, state, shard) {
            } else if needs_no_rollback(state, shard) {
                self.states.request_load(shard, task);
            } else {
                loss =
                    Some(format!("{} no longer has shard {index} of '{}'", cx.task_name(task), entry.name()));
            }
        }
        let has_failed_over = !failovers.is_empty();
        if has_failed_over {
            // No step that uses these copies is running, since they have not been confirmed since the task was asked.
            failovers.into_iter().for_each(|(shard, holders)| self.set_holders(cx, shard, holders));
            self.note_new_holders(cx.now);
            // The ledger now has them as lagging, and this is all that the task will say of them in this epoch.
            self.copies.lagging.note_answer(cx.state(self.id), task, missing);
        }
        Findings { must_ask_again, has_failed_over, loss }
    }

    /// Whether tasks that will soon answer have yet to say if they still hold their shards.
    pub fn is_taking_inventory(&self, cx: &Context) -> bool {
        let catalog = &cx.metadata(self.id).catalog;
        let mut unknown = self.states.by_copy.iter().filter(|(_, state)| **state == State::Unknown);
        unknown.any(|((shard, task), _)| {
            !catalog[&shard.variable].is_pristine() && (!cx.members.assembled || cx.outage(*task).is_none())
        })
    }
}
