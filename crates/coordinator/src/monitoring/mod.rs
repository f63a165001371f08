//! What can be seen of a workspace: its `vitals`, its `slow_steps`, and `traces` of its next steps.

mod outcomes;
mod slow_steps;
mod traces;
mod vitals;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::{GraphError, Step};
use stepwise_program::MachineId;
use stepwise_protocol::client::BackupStatus;
use stepwise_protocol::control::Tally;
use stepwise_protocol::watch::SlowStep;
use stepwise_protocol::{ChangeCount, WorkspaceId};
use stepwise_tensor::Tensor;

use self::slow_steps::SlowSteps;
pub use self::slow_steps::StepTimes;
use self::traces::Tracing;
pub use self::traces::{REVIEWED_STEPS, ReviewTrace};
use self::vitals::Meter;
use crate::context::Context;
use crate::wait::Wait;

/// What has been seen of one workspace in this term. It is told what happens, and changes nothing in the ledger.
#[derive(Debug)]
pub struct Monitor {
    id: WorkspaceId,
    meter: Meter,
    slow_steps: SlowSteps,
    tracing: Option<Tracing>,
    backups: BTreeMap<MachineId, BackupStatus>,
}

impl Monitor {
    pub fn new(id: WorkspaceId) -> Self {
        let (meter, slow_steps, tracing, backups) = Default::default();
        Self { id, meter, slow_steps, tracing, backups }
    }

    pub fn tick(&mut self, cx: &Context, has_pending_steps: bool) {
        self.meter.tick(cx.now);
        self.tracing.iter_mut().for_each(|tracing| tracing.has_pending_steps = has_pending_steps);
        self.slow_steps.tick(cx, &cx.metadata(self.id).name, has_pending_steps);
    }

    /// Notes why a request cannot go on yet, and whether any shard is loading meanwhile.
    pub fn note_wait(&mut self, wait: &Wait, is_loading: bool, now: Duration) {
        self.slow_steps.note_wait(wait, is_loading, now);
    }

    /// Notes a call that has just been handled.
    pub fn note_call(&mut self, cx: &Context) {
        self.slow_steps.note_call(cx);
    }

    /// Notes a step whose commit is the latest change to the ledger.
    pub fn note_commit<'a>(
        &mut self,
        cx: &Context,
        times: StepTimes,
        key: &str,
        step: &Step,
        fetch: impl Fn(usize) -> Option<&'a Tensor>,
    ) {
        self.meter.outcomes.note_commit(cx.now, key, step, fetch);
        self.meter.note_commit(times.arrived, cx.now);
        self.slow_steps.note_recorded(cx.out.position(), cx.state(self.id).change_count, times);
    }

    /// Adds up what an agent has seen of the parts that have backups.
    pub fn note_tallies(&mut self, tallies: &[Tally]) {
        for tally in tallies {
            let sums = self.backups.entry(tally.part).or_default();
            sums.steps += tally.steps;
            sums.repeated += tally.repeated;
            sums.transfers += tally.transfers;
            sums.from_backups += tally.from_backups;
        }
    }

    /// The machines that have had backups, and those that have had spares. `present` gives each part that has either now, with one of them.
    pub fn backups(
        &self,
        cx: &Context,
        present: impl Iterator<Item = (MachineId, MachineId)>,
    ) -> [Vec<BackupStatus>; 2] {
        let name = |id: MachineId| Some(cx.ledger.machines.get(id.index())?.name.clone());
        let mut backups = self.backups.clone();
        for (part, host) in BTreeSet::from_iter(present) {
            backups.entry(part).or_default().hosts.extend(name(host));
        }
        let named =
            |(part, status): (MachineId, _)| Some(BackupStatus { machine: name(part.home())?, ..status });
        let spares = backups.split_off(&MachineId(0).post());
        [backups, spares].map(|all| all.into_iter().filter_map(named).collect())
    }

    pub fn note_failure(&mut self, error: &GraphError) {
        self.meter.outcomes.note_failure(error);
    }

    /// Times the steps whose commits have become durable, and are among the changes that have been `witnessed`.
    pub fn note_durable(&mut self, cx: &Context, witnessed: ChangeCount) {
        self.slow_steps.note_durable(cx, witnessed);
    }

    /// The slowest steps that committed within `period`, slowest first.
    pub fn slowest_steps(&self, cx: &Context, period: Duration, count: usize) -> Vec<SlowStep> {
        self.slow_steps.slowest(cx, period, count)
    }
}
