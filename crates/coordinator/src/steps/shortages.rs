//! Runs a step alone once it has been refused memory, since the steps beside it may have been the cause.
//!
//! Its attempt is *withdrawn*: it stays in its slot until the epoch ends, as an aborted slot does. The step then has a *lone turn*,
//! during which no other step of the workspace is launched, nor any of its owner's that uses one of its tasks. A step may never
//! end, so a lone turn does.

use std::time::Duration;

use stepwise_program::TaskId;
use stepwise_protocol::client::SessionId;

use super::Steps;
use super::commits::FailedAttempt;
use super::requests::{PendingRequest, RequestKind, Retry};
use crate::context::Context;
use crate::plans::Route;
use crate::sharing::lone_turn::LoneTurn;

/// How long a step waits before each further try, for other steps to end and give their memory back.
const PAUSES: [Duration; 5] = [
    Duration::ZERO,
    Duration::from_millis(100),
    Duration::from_millis(400),
    Duration::from_millis(1600),
    Duration::from_millis(6400),
];

impl PendingRequest {
    fn retry(&self) -> Option<&Retry> {
        self.step()?.retry.as_ref()
    }
}

impl Steps {
    /// Whether a step that was refused memory may yet succeed, on the same plan, with less beside it.
    pub fn may_fit_alone(&self, failed: &FailedAttempt, is_crowded: bool) -> bool {
        let retry = self.order.slots[failed.at].pending.retry();
        retry.is_none_or(|retry| is_crowded && retry.round + 1 < PAUSES.len())
    }

    /// Has a step that is too large for `task` run on larger ones. False if it cannot.
    pub fn retry_with_more_room(&mut self, cx: &Context, failed: &FailedAttempt, task: TaskId) -> bool {
        let RequestKind::Step(step) = &mut self.order.slots[failed.at].pending.kind else {
            unreachable!("only steps fail")
        };
        let Some(oversize) = step.oversize.after_shortage(cx, task) else { return false };
        step.oversize = oversize;
        self.retry_alone(cx, failed, true);
        true
    }

    /// Withdraws an attempt, and has its step run alone in the next epoch. If it is to have a new plan, it starts its tries afresh.
    pub fn retry_alone(&mut self, cx: &Context, failed: &FailedAttempt, has_new_plan: bool) {
        let slot = &mut self.order.slots[failed.at];
        let (RequestKind::Step(step), Some(attempt)) = (&mut slot.pending.kind, &mut slot.attempt) else {
            unreachable!("only steps fail")
        };
        let round = step.retry.as_ref().filter(|_| !has_new_plan).map_or(0, |retry| retry.round + 1);
        let (tasks, ran_for) = (attempt.route.tasks().collect(), cx.now - attempt.launched);
        step.retry = Some(Retry { round, tasks, ran_for });
        attempt.is_withdrawn = true;
        self.aborted_slots.note_left(cx.now);
    }

    /// Takes the lone turn from a step that is done with it, and gives it to the next that needs one.
    pub fn pass_on_lone_turn(&self, cx: &mut Context) {
        let queued = || self.turns.iter().filter_map(|id| self.sessions[id].queue.front());
        if let Some(turn) = cx.lone_turns.get(&self.id) {
            let running =
                self.order.slots.iter().filter(|slot| !slot.is_withdrawn()).map(|slot| &slot.pending);
            if running.chain(queued()).any(|it| it.caller == turn.caller && it.retry().is_some()) {
                return;
            }
            cx.lone_turns.remove(&self.id);
        }
        let mut retries = queued().filter_map(|pending| Some((pending.caller, pending.retry()?)));
        let next = retries.find(|(_, retry)| {
            !self.is_held_back_from_elsewhere(cx, |task| retry.tasks.binary_search(&task).is_ok())
        });
        if let Some((caller, retry)) = next {
            let launch_at = cx.now + PAUSES[retry.round];
            let ends_at = launch_at + cx.settings.patience + 2 * retry.ran_for;
            let tasks = retry.tasks.clone();
            cx.lone_turns.insert(self.id, LoneTurn { caller, tasks, launch_at, ends_at });
        }
    }

    /// Whether a session's next step must wait for a lone turn: another step's, or the start of its own.
    pub(super) fn awaits_lone_turn(&self, cx: &Context, id: SessionId, route: &Route) -> bool {
        match cx.lone_turns.get(&self.id).filter(|turn| cx.now < turn.ends_at) {
            // Shards keep what a step has replaced until its commit is durable.
            Some(turn) if turn.caller == self.next_caller(id) => {
                cx.now < turn.launch_at || self.order.running > 0 || self.order.undurable() > 0
            }
            Some(_) => true,
            None => self.is_held_back_from_elsewhere(cx, |task| route.uses(task)),
        }
    }

    /// Whether a step in another of the owner's workspaces has a lone turn on any of these tasks, and is not outranked.
    pub(super) fn is_held_back_from_elsewhere(&self, cx: &Context, uses: impl Fn(TaskId) -> bool) -> bool {
        cx.lone_turns.iter().any(|(&workspace, turn)| {
            workspace != self.id
                && cx.now < turn.ends_at
                && cx.metadata(workspace).owner == cx.metadata(self.id).owner
                && cx.priority(workspace) >= cx.priority(self.id)
                && turn.tasks.iter().any(|&task| uses(task))
        })
    }

    /// Whether a session's next step would run beside another of its own, though one of the two has been short of memory.
    pub(super) fn would_crowd(
        &self,
        id: SessionId,
        route: &Route,
        is_single: impl Fn(&Route) -> bool,
    ) -> bool {
        let mut own = self.order.slots.iter().filter(|slot| slot.pending.session == id);
        own.any(|slot| {
            slot.attempt.as_ref().is_some_and(|attempt| {
                slot.pending.retry().is_some() || is_single(&attempt.route) || is_single(route)
            })
        })
    }
}
