//! Finds the step that kills its task. One that has run during a few crashes is *isolated*: it runs alone, so
//! that the next crash can only be its own doing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::{GraphError, NodeId};
use stepwise_program::TaskId;
use stepwise_protocol::step::Failure;

use super::Steps;
use super::commits::blame;
use super::keys::KeyHash;
use super::order::Slot;
use super::requests::SubmittedStep;
use crate::context::Context;
use crate::plans::Route;

/// A step that was running during this many crashes is run alone.
const CRASHES_TO_ISOLATE: u8 = 2;
/// A step that was running during this many crashes is held to be their cause. The first may have been a neighbour's doing,
/// and fewer would too often be bad luck.
const CRASHES_TO_FAIL: u8 = CRASHES_TO_ISOLATE + 4;
/// The most steps whose crashes are counted. Beyond that, all the counts start again.
const MOST_COUNTED: usize = 4096;

/// How many crashes each request has been running during. It goes by key, to outlast a rollback.
#[derive(Debug, Default)]
pub struct Crashes {
    counts: BTreeMap<KeyHash, u8>,
    /// A task that crashed in this epoch under a running step.
    crashed_task: Option<TaskId>,
    /// Whether another workspace's step was running there too, and may have been the cause.
    was_task_shared: bool,
    /// The request launched last, and the tasks that have restarted with no other launched since. Any other task may
    /// die of work left over from an earlier epoch, so only the crash of one of these fails a step.
    launched: Option<KeyHash>,
    fresh: BTreeSet<TaskId>,
    was_task_fresh: bool,
}

impl Crashes {
    fn must_run_alone(&self, key: KeyHash) -> bool {
        self.counts.get(&key).is_some_and(|&crashes| crashes >= CRASHES_TO_ISOLATE)
    }

    /// How long it may have the workspace to itself. That doubles with each crash, so a step that is slow to kill
    /// its task gets long enough alone in the end.
    fn longest_isolation(&self, key: KeyHash, patience: Duration) -> Duration {
        let crashes = self.counts.get(&key).copied().unwrap_or(0);
        patience * (1 << crashes.saturating_sub(CRASHES_TO_ISOLATE).min(16))
    }

    pub fn note_launch(&mut self, key: KeyHash) {
        if self.launched.replace(key) != Some(key) {
            self.fresh.clear();
        }
    }

    /// Notes a task's crash. `is_hit` says whether a running step was using it, and `is_shared` whether another
    /// workspace's was too.
    pub fn note_crash(&mut self, task: TaskId, is_hit: bool, is_shared: bool) {
        let was_fresh = !self.fresh.insert(task);
        if is_hit && (was_fresh || self.crashed_task.is_none()) {
            self.crashed_task = Some(task);
            self.was_task_fresh = was_fresh;
            self.was_task_shared = is_shared;
        }
    }

    pub fn note_epoch_ended(&mut self) {
        self.crashed_task = None;
    }

    pub fn forget(&mut self, key: KeyHash) {
        self.counts.remove(&key);
    }

    fn count_crash(&mut self, key: KeyHash) -> u8 {
        if self.counts.len() >= MOST_COUNTED {
            self.counts.clear();
        }
        let crashes = self.counts.entry(key).or_default();
        *crashes = crashes.saturating_add(1);
        *crashes
    }
}

impl Steps {
    /// Whether a step should wait to run alone. Not if that means waiting for another that may never end.
    pub(super) fn needs_isolation(&self, cx: &Context, key: KeyHash) -> bool {
        self.crashes.must_run_alone(key)
            && self.order.attempts().all(|attempt| cx.now - attempt.launched < cx.settings.patience)
    }

    /// Whether another workspace's isolated step uses one of the same tasks, so that a crash could be blamed on neither. That
    /// step may never end, so it is waited for only for a while.
    pub(super) fn must_await_other_isolation(
        &self,
        cx: &Context,
        step: &SubmittedStep,
        route: &Route,
    ) -> bool {
        cx.now - step.arrived.max(step.restart_costs.restarted_at()) < cx.settings.patience
            && cx.isolated.values().flatten().any(|&task| route.uses(task))
    }

    /// Lets other steps run beside an isolated one that has been alone for long enough, since it may never end.
    pub fn end_overdue_isolation(&self, cx: &mut Context) {
        let is_overdue = |Slot { pending, attempt }: &Slot| {
            pending.step().zip(attempt.as_ref()).is_some_and(|(step, attempt)| {
                cx.now - attempt.launched >= self.crashes.longest_isolation(step.key, cx.settings.patience)
            })
        };
        if cx.isolated.contains_key(&self.id) && self.order.slots.iter().any(is_overdue) {
            cx.isolated.remove(&self.id);
        }
    }

    /// Whether a task has crashed in this epoch under a running step.
    pub fn has_met_crash(&self) -> bool {
        self.crashes.crashed_task.is_some()
    }

    /// Counts this epoch's crash, if there was one, against each step that was using the task. Fails a step that had the
    /// task to itself, and gives its error.
    pub fn charge_crash(&mut self, cx: &mut Context) -> Option<GraphError> {
        let task = self.crashes.crashed_task.take()?;
        let mut culprit = None;
        for (at, Slot { pending, attempt }) in self.order.slots.iter().enumerate() {
            if let (Some(step), Some(attempt)) = (pending.step(), attempt)
                && attempt.route.uses(task)
                && self.crashes.count_crash(step.key) >= CRASHES_TO_FAIL
                && cx.isolated.contains_key(&self.id)
                && self.crashes.was_task_fresh
                && !self.crashes.was_task_shared
            {
                let message = format!("the task {} died each time that this step ran", cx.task_name(task));
                culprit = Some((at, blame(&step.compiled.step, Failure::new(NodeId(u32::MAX), message))));
            }
        }
        let (at, error) = culprit?;
        let slot = self.order.remove(at);
        slot.attempt.inspect(|attempt| cx.precedence.note_finished(attempt.key, cx.now));
        self.record_failure(cx, slot.pending, error.clone());
        Some(error)
    }
}
