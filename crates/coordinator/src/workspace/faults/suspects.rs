//! Finds the step that kills its task. One that has run during a few crashes is put on trial: it runs alone, so
//! that the next crash can only be its own doing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::NodeId;
use stepwise_program::TaskId;
use stepwise_protocol::step::Failure;

use crate::context::Context;
use crate::workspace::Workspace;
use crate::workspace::steps::{KeyHash, Slot, blame};

/// A step that was running during this many crashes is run alone.
const CRASHES_TO_SUSPECT: u8 = 2;
/// And is held to be their cause after four more. The first may have been a neighbour's doing, and fewer would too
/// often be bad luck.
const CRASHES_TO_CONVICT: u8 = CRASHES_TO_SUSPECT + 4;
const SUSPECTS_KEPT: usize = 4096;

/// How many crashes each request has been running during. It goes by key, to outlast a rollback.
#[derive(Debug, Default)]
pub struct Suspects {
    crashes: BTreeMap<KeyHash, u8>,
    /// A task that crashed in this epoch under a running step.
    pub(super) victim: Option<TaskId>,
    /// Whether another workspace's step was running there too, and may have been the cause.
    pub(super) has_alibi: bool,
    /// The request launched last, and the tasks that have restarted with no other launched since. Any other task may
    /// die of work left over from an earlier epoch, so only one of these convicts.
    launched: Option<KeyHash>,
    pub(super) fresh: BTreeSet<TaskId>,
    pub(super) victim_was_fresh: bool,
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
    /// Whether a step should wait to run alone. Not if that means waiting for another that may never end.
    pub fn needs_trial(&self, cx: &Context, key: KeyHash) -> bool {
        self.order.suspects.must_run_alone(key)
            && self.order.flights().all(|flight| cx.now - flight.launched < cx.settings.patience)
    }

    /// Lets other steps run beside a suspect that has been alone for long enough, since it may never end.
    pub fn adjourn_trial(&self, cx: &mut Context) {
        let is_overdue = |Slot { item, flight }: &Slot| {
            item.step().zip(flight.as_ref()).is_some_and(|(step, flight)| {
                cx.now - flight.launched >= self.order.suspects.longest_trial(step.key, cx.settings.patience)
            })
        };
        if cx.trial == Some(self.id) && self.order.slots.iter().any(is_overdue) {
            cx.trial = None;
        }
    }

    /// Counts a crash against each step that was using the task, and fails one that had it to itself.
    pub(super) fn judge(&mut self, cx: &mut Context, task: TaskId) {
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
