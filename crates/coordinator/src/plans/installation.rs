//! What the machines have of a plan, or had of the one before it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::Patch;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::{InstalledPart, PlanStamp};
use stepwise_protocol::coverage::Probe;

use super::redundancy::Gaps;
use super::route::Route;
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::shards::Shards;

/// How long a spoilt plan is kept installed. If no step wants its successor by then, there is no hurry.
pub(super) const BASE_KEPT_FOR: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(super) struct Installation {
    pub route: Arc<Route>,
    /// The connection on which each of the route's machines was sent its part. It drops the part when that ends.
    pub connections: Vec<Option<ConnectionId>>,
    /// Whether its machines hold on to their parts' programs, so that the next installation can be made from them.
    pub is_stamped: bool,
    pub unanswered: BTreeSet<MachineId>,
    /// Whether its machines and shards are known to be ready in this epoch.
    pub ready: bool,
    /// The machines that a fault may have cost their parts. It does without them for good.
    pub left_out: Gaps,
    /// While it is ready, those and the others that cannot take a launch yet.
    pub absent: Gaps,
}

impl Installation {
    /// Rule: no step counts on a machine that lacks the plan, the epoch or an abort, since that one may drop its launch.
    pub fn is_missing(&self, shards: &Shards, machine: MachineId) -> bool {
        self.left_out.has(machine) || self.unanswered.contains(&machine) || !shards.has_entered(machine)
    }

    /// Makes it ready if each part has a machine that is, and says whether it has. Its shards must be.
    pub fn call_roll(&mut self, shards: &Shards) -> bool {
        self.absent = Gaps::default().with(self.route.machines().filter(|&it| self.is_missing(shards, it)));
        self.ready = self.route.redundancy.spans(&self.absent);
        self.ready
    }

    /// Has launches go to the absent machines that have caught up.
    pub fn admit_latecomers(&mut self, shards: &Shards) {
        let absent = std::mem::take(&mut self.absent.machines);
        self.absent.machines = absent.into_iter().filter(|&it| self.is_missing(shards, it)).collect();
    }

    /// Does without whichever machine a fault has struck. False if some part then has none.
    pub fn outlast(&mut self, fault: Fault) -> bool {
        // A link that has broken is made again, and only what was on its way is lost.
        let casualty =
            self.route.casualty(fault, &self.left_out).filter(|_| !matches!(fault, Fault::LinkBroke(..)));
        let Some(machine) = casualty else { return true };
        self.left_out.machines.insert(machine);
        self.absent.machines.insert(machine);
        self.ready &= self.route.redundancy.spans(&self.absent);
        Probe::PlanOutlastedFault.hit_if(self.route.redundancy.spans(&self.left_out))
    }

    pub fn is_whole(&self) -> bool {
        self.left_out.machines.is_empty()
    }
}

/// Parts of a plan that the machines still have.
#[derive(Debug)]
pub struct Base {
    source: Source,
    since: Duration,
}

#[derive(Debug)]
enum Source {
    /// An installation that a fault has spoilt, and how the step's plan has been patched since.
    Spoilt(Installation, Patch),
    /// One of an earlier leader's, which every machine of the step's plan has kept.
    Kept(PlanStamp),
}

impl Base {
    pub(super) fn spoilt(installation: Installation, now: Duration) -> Self {
        Self { source: Source::Spoilt(installation, Patch::default()), since: now }
    }

    pub(super) fn kept(stamp: PlanStamp, now: Duration) -> Self {
        Self { source: Source::Kept(stamp), since: now }
    }

    pub(super) fn has_expired(&self, now: Duration) -> bool {
        now - self.since >= BASE_KEPT_FOR
    }

    /// How a machine can make its next part from the one that it has, if it can.
    pub(super) fn part_for(&self, cx: &Context, machine: MachineId) -> Option<InstalledPart> {
        match &self.source {
            Source::Kept(stamp) => Some(InstalledPart::Kept(*stamp)),
            Source::Spoilt(Installation { route, connections, .. }, patch) => {
                let sent_on = connections[route.machines.binary_search(&machine).ok()?]?;
                (cx.members.connection(machine) == Some(sent_on) && !patch.rewritten.contains(&machine))
                    .then(|| InstalledPart::Patched(route.plan, patch.takeovers.clone()))
            }
        }
    }

    pub(super) fn uses(&self, task: TaskId) -> bool {
        matches!(&self.source, Source::Spoilt(installation, _) if installation.route.uses(task))
    }

    pub(super) fn note_patch(&mut self, more: Patch) {
        if let Source::Spoilt(_, patch) = &mut self.source {
            patch.takeovers.extend(more.takeovers);
            patch.rewritten.extend(more.rewritten);
        }
    }
}
