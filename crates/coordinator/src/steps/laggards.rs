//! Lets attempts go on without the machines whose parts have backups.
//!
//! Such a machine may be late, dead, cut off or short of memory, and that is all alike: it becomes one of the attempt's *gaps*. Only when
//! a part has no machine left does a fault end the epoch, or a failure count as the step's.

use stepwise_program::MachineId;
use stepwise_protocol::StepKey;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Failure;

use super::Steps;
use super::order::Attempt;
use crate::cluster::faults::{Fault, Suspect};

impl Attempt {
    /// Whether it was launched on this machine or task, and still counts on it.
    pub(super) fn counts_on(&self, suspect: Suspect) -> bool {
        self.route.depends_on(suspect) && !self.gaps.has(suspect.machine())
    }

    pub(super) fn can_spare(&self, machine: MachineId) -> bool {
        self.route.redundancy.spans(&self.gaps.with([machine]))
    }

    /// Whether it can still finish after this fault.
    pub(super) fn outlasts(&self, fault: Fault) -> bool {
        self.route.casualty(fault, &self.gaps).is_none_or(|machine| self.can_spare(machine))
    }

    pub(super) fn note_fault(&mut self, fault: Fault) {
        let casualty = self.route.casualty(fault, &self.gaps);
        Probe::AttemptOutlastedFault.hit_if(casualty.is_some_and(|machine| self.can_spare(machine)));
        self.gaps.machines.extend(casualty);
    }
}

impl Steps {
    /// Notes that one host of a post cannot run an attempt. If no other can, a new epoch starts again from the shards.
    pub fn note_lack_of_registers(&mut self, key: StepKey, post: MachineId, host: MachineId) {
        let Some(attempt) = self.attempt_mut(key).filter(|attempt| attempt.outcome.is_none()) else { return };
        attempt.gaps.failures.insert((post, host));
        if !attempt.route.redundancy.spans(&attempt.gaps) {
            self.break_epoch("no host of an owner has its rows");
        }
    }

    /// Notes that a part has failed on one machine.
    ///
    /// An operation that refuses its inputs does so everywhere. But a shortage, or a file that is out of reach, is that machine's own.
    pub fn note_failure(&mut self, key: StepKey, part: MachineId, host: MachineId, failure: Failure) {
        if let Some(attempt) = self.attempt_mut(key) {
            attempt.gaps.failures.insert((part, host));
            let is_local = failure.is_transient || failure.shortage.is_some();
            if !Probe::BackupOutlastedFailure
                .hit_if(is_local && attempt.route.redundancy.spans(&attempt.gaps))
            {
                attempt.outcome.get_or_insert(Err(failure));
            }
        }
    }
}
