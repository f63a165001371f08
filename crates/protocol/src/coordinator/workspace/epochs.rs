//! Ends the epoch when anything goes wrong, and finds the steps that kill their tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::NodeId;
use stepwise_planner::{MachineId, TaskId};

use super::Workspace;
use super::commits::blame;
use super::keys::KeyHash;
use super::order::Slot;
use super::sessions::Item;
use crate::client::Error;
use crate::coordinator::context::Context;
use crate::coordinator::wait::Patience;
use crate::ledger::change::Edit;
use crate::step::Failure;

/// A step that was running during this many crashes is run alone.
const CRASHES_TO_SUSPECT: u8 = 2;
/// And is held to be their cause after four more. The first may have been a neighbour's doing, and fewer would too
/// often be bad luck.
const CRASHES_TO_CONVICT: u8 = CRASHES_TO_SUSPECT + 4;
const SUSPECTS_KEPT: usize = 4096;

/// Something that went wrong in the cluster.
#[derive(Clone, Copy, Debug)]
pub(in crate::coordinator) enum Fault {
    MachineLost(MachineId),
    /// A task died, perhaps because of a step, and has restarted empty.
    TaskCrashed(TaskId),
    /// A task froze, or was restarted for that.
    TaskStopped(TaskId),
    /// Transfers between these may have been lost.
    LinkBroke(MachineId, MachineId),
    /// None can get through.
    Cut(MachineId, MachineId),
}

/// How many crashes each request has been running during. It goes by key, to outlast a rollback.
#[derive(Debug, Default)]
pub(super) struct Suspects {
    crashes: BTreeMap<KeyHash, u8>,
    /// A task that crashed in this epoch under a running step.
    victim: Option<TaskId>,
    /// Whether another workspace's step was running there too, and may have been the cause.
    has_alibi: bool,
    /// The request launched last, and the tasks that have restarted with no other launched since. Any other task may
    /// die of work left over from an earlier epoch, so only one of these convicts.
    launched: Option<KeyHash>,
    fresh: BTreeSet<TaskId>,
    victim_was_fresh: bool,
}

impl Fault {
    /// Whether it has put an end to whatever this task was doing.
    pub(super) fn stops(self, task: TaskId) -> bool {
        match self {
            Self::MachineLost(machine) => task.machine == machine,
            Self::TaskCrashed(stopped) | Self::TaskStopped(stopped) => task == stopped,
            Self::LinkBroke(..) | Self::Cut(..) => false,
        }
    }
}

impl Suspects {
    fn must_run_alone(&self, key: KeyHash) -> bool {
        self.crashes.get(&key).is_some_and(|&crashes| crashes >= CRASHES_TO_SUSPECT)
    }

    /// How long it may have the workspace to itself. That doubles with each crash, so a step that is slow to kill
    /// its task gets a long enough trial in the end.
    fn longest_trial(&self, key: KeyHash, patience: Duration) -> Duration {
        let crashes = self.crashes.get(&key).copied().unwrap_or(0);
        patience * (1 << crashes.saturating_sub(CRASHES_TO_SUSPECT).min(16))
    }

    pub fn note_launch(&mut self, key: KeyHash) {
        if self.launched.replace(key) != Some(key) {
            self.fresh.clear();
        }
    }

    pub fn acquit(&mut self, key: KeyHash) {
        self.crashes.remove(&key);
    }

    fn accuse(&mut self, key: KeyHash) -> u8 {
        if self.crashes.len() >= SUSPECTS_KEPT {
            self.crashes.clear();
        }
        let crashes = self.crashes.entry(key).or_default();
        *crashes = crashes.saturating_add(1);
        *crashes
    }
}

impl Workspace {
    /// Whether the fault is the crash of a task that one of its steps was using.
    pub fn is_hit_by(&self, fault: Fault) -> bool {
        matches!(fault, Fault::TaskCrashed(task) if self.order.flights().any(|flight| flight.route.uses(task)))
    }

    /// `is_shared` says whether it hit several workspaces.
    pub fn suffer(&mut self, cx: &mut Context, fault: Fault, is_shared: bool) {
        // What held no shard and ran no step takes nothing with it. So of many such losses, only the first costs an
        // epoch.
        self.order.broken |= match fault {
            Fault::MachineLost(machine) => {
                self.note_fault_on(cx, machine);
                let is_holder = self.shards.is_holder(machine);
                self.shards.leave(machine);
                is_holder || self.order.flights().any(|flight| flight.route.has(machine))
            }
            Fault::TaskCrashed(task) | Fault::TaskStopped(task) => {
                self.note_fault_on(cx, task.machine);
                self.shards.is_holder(task.machine)
                    || self.order.flights().any(|flight| flight.route.uses(task))
            }
            Fault::LinkBroke(one, other) | Fault::Cut(one, other) => {
                self.order.flights().any(|flight| flight.route.has(one) && flight.route.has(other))
            }
        };
        if let Fault::TaskCrashed(task) = fault {
            let (is_hit, suspects) = (self.is_hit_by(fault), &mut self.order.suspects);
            let was_fresh = !suspects.fresh.insert(task);
            if is_hit && (was_fresh || suspects.victim.is_none()) {
                (suspects.victim, suspects.victim_was_fresh, suspects.has_alibi) =
                    (Some(task), was_fresh, is_shared);
            }
        }
        self.plans.suffer(fault);
        self.shards.interrupt(cx, fault);
        self.errands.interrupt(cx, fault);
        self.streams.interrupt(fault);
    }

    fn note_fault_on(&mut self, cx: &Context, machine: MachineId) {
        if self.shards.was_told(machine) {
            self.troubled_at = Some(cx.now);
        }
    }

    pub(super) fn end_broken_epoch(&mut self, cx: &mut Context) {
        if !self.order.broken {
            return;
        }
        self.troubled_at = Some(cx.now);
        if let Some(task) = self.order.suspects.victim.take() {
            self.judge(cx, task);
        }
        let mut worn_out = Vec::new();
        for Slot { item, flight } in &mut self.order.slots {
            let Some(flight) = flight else { continue };
            if cx.now - flight.launched >= cx.settings.patience {
                // Whatever troubled it before was over long ago.
                item.patience = Patience::new(cx.now);
            }
            if item.patience.troubled_for(cx.now, cx.now) >= 2 * cx.settings.patience {
                worn_out.push(item.session);
            }
        }
        self.end_epoch(cx);
        let error = Error::Unavailable("the step was interrupted by one failure after another".into());
        worn_out.into_iter().for_each(|session| self.fail_queued_steps(cx, session, &error));
    }

    /// Fails a step that was due for the cluster's reasons, and so its session's later ones too.
    pub(super) fn fail_for_now(&mut self, cx: &mut Context, item: Item, failure: Failure) {
        let why = blame(&item.step().expect("only steps fail").compiled.step, failure);
        let session = item.session;
        self.order.slots.push_front(Slot { item, flight: None });
        self.troubled_at = Some(cx.now);
        self.end_epoch(cx);
        self.fail_queued_steps(cx, session, &Error::Unavailable(why.to_string()));
    }

    /// Drops all uncommitted work. The steps go back to their queues, and their clients notice nothing.
    pub(super) fn end_epoch(&mut self, cx: &mut Context) {
        self.abort(cx);
        cx.edit(self.id, Edit::Epoch);
        log_in!(info, cx.state(self.id), "began an epoch");
        self.announce_epoch(cx);
    }

    /// Takes back what is in the order. The caller records the end of the epoch.
    pub(super) fn abort(&mut self, cx: &mut Context) {
        for Slot { item, flight } in self.order.abort().into_iter().rev() {
            flight.inspect(|flight| cx.precedence.landed(flight.key, cx.now));
            match self.sessions.get_mut(&item.session) {
                Some(session) if session.connection == item.caller.connection => {
                    self.turns.retain(|&session| session != item.session);
                    self.turns.push_front(item.session);
                    session.queue.push_front(item);
                }
                _ => self.discharge(&item),
            }
        }
        self.order.suspects.victim = None;
        self.plans.doubt_readiness();
        cx.trial.take_if(|workspace| *workspace == self.id);
    }

    /// Lets other steps run beside a suspect that has been alone for long enough, since it may never end.
    pub(super) fn adjourn_trial(&self, cx: &mut Context) {
        let is_overdue = |Slot { item, flight }: &Slot| {
            item.step().zip(flight.as_ref()).is_some_and(|(step, flight)| {
                cx.now - flight.launched >= self.order.suspects.longest_trial(step.key, cx.settings.patience)
            })
        };
        if cx.trial == Some(self.id) && self.order.slots.iter().any(is_overdue) {
            cx.trial = None;
        }
    }

    /// Whether a step should wait to run alone. Not if that means waiting for another that may never end.
    pub(super) fn needs_trial(&self, cx: &Context, key: KeyHash) -> bool {
        self.order.suspects.must_run_alone(key)
            && self.order.flights().all(|flight| cx.now - flight.launched < cx.settings.patience)
    }

    /// Counts a crash against each step that was using the task, and fails one that had it to itself.
    fn judge(&mut self, cx: &mut Context, task: TaskId) {
        let mut convicted = None;
        for (at, Slot { item, flight }) in self.order.slots.iter().enumerate() {
            if let (Some(step), Some(flight)) = (item.step(), flight)
                && flight.route.uses(task)
                && self.order.suspects.accuse(step.key) >= CRASHES_TO_CONVICT
                && cx.trial == Some(self.id)
                && self.order.suspects.victim_was_fresh
                && !self.order.suspects.has_alibi
            {
                let message = format!("the task {} died each time that this step ran", cx.task_name(task));
                convicted = Some((at, blame(&step.compiled.step, Failure::new(NodeId(u32::MAX), message))));
            }
        }
        if let Some((at, error)) = convicted {
            let slot = self.order.remove(at);
            slot.flight.inspect(|flight| cx.precedence.landed(flight.key, cx.now));
            self.fail_step(cx, slot.item, error);
        }
    }
}
