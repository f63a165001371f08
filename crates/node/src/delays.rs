//! Notices what holds steps up on this machine, so that the leader can say afterwards why a step was slow.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use stepwise_protocol::StepKey;
use stepwise_protocol::control::{Delay, DelaySource};
use stepwise_worker::{FromTask, ToTask};

use super::host::processor_time;

/// A heartbeat carries only the longest delays since the one before.
const MOST_DELAYS: usize = 24;
/// For each task, the last input is remembered for this many steps.
const MOST_INPUTS: usize = 64;
/// Reading the thread's processor time is a system call, so it is done no more often than this.
const PROCESSOR_SAMPLING: Duration = Duration::from_millis(4);

struct Interval {
    source: DelaySource,
    end: Instant,
    length: Duration,
}

pub(super) struct DelayLog {
    intervals: Vec<Interval>,
    /// For each task, when it was last given anything for each of its recent steps.
    inputs: Vec<Vec<(StepKey, Instant)>>,
    turn_began: Instant,
    /// When the thread's processor time was last read, and what it was.
    processor_sample: (Instant, Duration),
}

impl DelayLog {
    pub(super) fn new(tasks: usize, now: Instant) -> Self {
        let (inputs, processor_sample) = (vec![Vec::new(); tasks], (now, processor_time()));
        Self { intervals: Vec::new(), inputs, turn_began: now, processor_sample }
    }

    /// Notes a delay that has just ended. Of two from one source that overlap, only the longer is kept.
    pub(super) fn record(&mut self, source: DelaySource, length: Duration, end: Instant) {
        if length < Delay::SHORTEST {
            return;
        }
        let new = Interval { source, end, length };
        match self.intervals.iter_mut().find(|old| old.source == source && end - old.end < length) {
            Some(old) if old.length < length => *old = new,
            Some(_) => {}
            None => self.intervals.push(new),
        }
        if self.intervals.len() > MOST_DELAYS {
            self.intervals.sort_by_key(|interval| Reverse(interval.length));
            self.intervals.pop();
        }
    }

    /// The agent has woken. It had asked to be woken by `deadline` at the latest.
    pub(super) fn begin_turn(&mut self, deadline: Instant, now: Instant) {
        self.record(DelaySource::NotRunning, now - deadline, now);
        self.turn_began = now;
        if now - self.processor_sample.0 >= PROCESSOR_SAMPLING {
            self.processor_sample = (now, processor_time());
        }
    }

    /// The agent is about to wait again.
    pub(super) fn end_turn(&mut self, now: Instant) {
        let length = now - self.turn_began;
        if length >= Delay::SHORTEST {
            let was_working = processor_time().saturating_sub(self.processor_sample.1) > length / 2;
            self.record(
                if was_working { DelaySource::AgentBusy } else { DelaySource::NotRunning },
                length,
                now,
            );
        }
    }

    pub(super) fn note_sent(&mut self, task: u16, message: &ToTask) {
        match message {
            ToTask::Launch(launch) => self.note_input(task, launch.key),
            ToTask::Transfer(transfer) => self.note_input(task, transfer.key),
            _ => {}
        }
    }

    /// A task's output for a step depends only on its inputs for that step and for earlier ones. So the time since the
    /// last of those was spent in the task, or in waiting for it to get a core.
    pub(super) fn note_heard(&mut self, task: u16, message: &FromTask) {
        let key = match message {
            FromTask::Transfer(transfer) => transfer.key,
            FromTask::Staged(key) => *key,
            _ => return,
        };
        let is_earlier = |other: StepKey| other.workspace == key.workspace && other < key;
        let inputs = &mut self.inputs[usize::from(task)];
        let needed = inputs.iter().filter(|&&(other, _)| other == key || is_earlier(other));
        let Some(last_input) = needed.map(|&(_, at)| at).max() else { return };
        if matches!(message, FromTask::Staged(_)) {
            inputs.retain(|&(other, _)| !is_earlier(other));
        }
        self.record(DelaySource::Task(task), self.turn_began - last_input, self.turn_began);
    }

    fn note_input(&mut self, task: u16, key: StepKey) {
        let inputs = &mut self.inputs[usize::from(task)];
        if let Some((_, at)) = inputs.iter_mut().find(|(other, _)| *other == key) {
            *at = self.turn_began;
            return;
        }
        if inputs.len() == MOST_INPUTS {
            inputs.remove(0);
        }
        inputs.push((key, self.turn_began));
    }

    /// The delays since the last call.
    pub(super) fn take(&mut self, now: Instant) -> Vec<Delay> {
        let delay = |Interval { source, end, length }| Delay { source, length, ended_ago: now - end };
        self.intervals.drain(..).map(delay).collect()
    }
}

#[cfg(test)]
mod tests {
    use stepwise_program::EdgeId;
    use stepwise_protocol::step::Transfer;
    use stepwise_protocol::{Epoch, Ticket, WorkspaceId};

    use super::*;

    fn transfer(ticket: u64) -> Transfer {
        let key = StepKey { workspace: WorkspaceId(0), epoch: Epoch(1), ticket: Ticket(ticket) };
        Transfer { key, edge: EdgeId(0), tensors: Vec::new() }
    }

    #[test]
    fn a_task_is_blamed_only_for_the_time_after_it_had_all_that_it_needed() {
        let start = Instant::now();
        let mut log = DelayLog::new(1, start);
        let at = |millis| start + Duration::from_millis(millis);
        // Step 2's read waits for step 1's gradient, which comes late. Step 3's ids come later still.
        for (millis, ticket) in [(0, 2), (500, 1), (530, 3)] {
            log.begin_turn(at(millis), at(millis));
            log.note_sent(0, &ToTask::Transfer(transfer(ticket)));
        }
        log.begin_turn(at(540), at(540));
        log.note_heard(0, &FromTask::Transfer(transfer(2)));
        let (length, ended_ago) = (Duration::from_millis(40), Duration::from_millis(60));
        assert_eq!(log.take(at(600)), [Delay { source: DelaySource::Task(0), length, ended_ago }]);
    }
}
