//! Holds back the steps of a workspace while one of higher priority is busy on the same machines.
//!
//! Executors already run the higher step first, but tasks also share cores, agents and links, where only doing
//! less helps. So few outranked steps run at once, and few in a second, and a large one is followed by a rest. Users take turns.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::client::Priority;
use stepwise_protocol::{PlanId, StepKey, WorkspaceId};

use crate::TICK;

/// How many outranked steps run at once, in the whole cluster.
const OUTRANKED_STEPS: usize = 4;
/// Outranked steps are launched this far apart on average, in the whole cluster. So what they cost does not grow with the number of users.
const SPACING: Duration = Duration::from_millis(10);
/// A workspace that has waited this long goes however many outranked steps are running, and a step that has run this long no longer counts.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// A step as wide as the one that outranks it rests for this many times as long as it ran.
const REST: f64 = 5.0;
/// The longest that an outranked workspace rests after one of its steps.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// A workspace counts as busy for this long after it last had a step running.
const BUSY_FOR: Duration = Duration::from_millis(200);

/// Where a plan runs.
#[derive(Clone, Copy)]
pub(crate) struct Footprint<'a> {
    pub plan: PlanId,
    /// Ascending.
    pub machines: &'a [MachineId],
    pub tasks: usize,
}

#[derive(Debug)]
struct Busy {
    plan: PlanId,
    machines: Vec<MachineId>,
    tasks: usize,
    at: Duration,
}

/// An outranked step that is running.
#[derive(Debug)]
struct OutrankedStep {
    launched: Duration,
    /// Its tasks over those of the step that outranks it.
    width: f64,
}

#[derive(Debug)]
struct Waiting {
    workspace: WorkspaceId,
    tenant: u32,
    since: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Precedence {
    /// For each priority, so that the usual case of no one above costs nothing.
    busy: [BTreeMap<WorkspaceId, Busy>; Priority::ALL.len()],
    outranked_steps: BTreeMap<StepKey, OutrankedStep>,
    /// When the launches so far would have ended, had they been evenly spaced.
    spaced_until: Duration,
    /// The workspaces that want to launch one, in order of arrival.
    waiting: VecDeque<Waiting>,
    /// The one that has been told that it may go.
    called: Option<WorkspaceId>,
    rested_at: BTreeMap<WorkspaceId, Duration>,
}

impl Precedence {
    /// Notes that a workspace has a step running.
    pub fn note_busy(&mut self, id: WorkspaceId, priority: Priority, footprint: Footprint, now: Duration) {
        let Footprint { plan, machines, tasks } = footprint;
        let peers = &mut self.busy[priority as usize];
        match peers
            .get_mut(&id)
            .filter(|busy| busy.plan == plan || (busy.tasks > tasks && now - busy.at < BUSY_FOR))
        {
            Some(busy) if busy.plan == plan => busy.at = now,
            Some(_) => {}
            None => drop(peers.insert(id, Busy { plan, machines: machines.to_vec(), tasks, at: now })),
        }
    }

    /// Whether a workspace of higher priority is busy anywhere.
    pub fn is_any_above(&self, priority: Priority) -> bool {
        self.busy[priority as usize + 1..].iter().any(|above| !above.is_empty())
    }

    /// If a step of this priority is outranked, how wide it is beside the widest step that outranks it.
    pub fn outranked(&self, priority: Priority, footprint: Footprint) -> Option<f64> {
        let above = self.busy[priority as usize + 1..].iter().flat_map(BTreeMap::values);
        let shares = |busy: &&Busy| {
            footprint.machines.iter().any(|machine| busy.machines.binary_search(machine).is_ok())
        };
        let widest = above.filter(shares).map(|busy| busy.tasks).max()?;
        Some((footprint.tasks as f64 / widest.max(1) as f64).min(1.0))
    }

    /// Whether an outranked step may be launched now. If not, its workspace is called or ticked when it may.
    pub fn admits(&mut self, id: WorkspaceId, tenant: u32, now: Duration) -> bool {
        // Nothing would wake it from a shorter rest, so those add up.
        if self.rested_at.get(&id).is_some_and(|&rested_at| rested_at > now + TICK) {
            return false;
        }
        if self.called.take_if(|called| *called == id).is_some()
            || (self.waiting.is_empty() && self.has_room(now) && self.is_spaced(now))
        {
            return true;
        }
        if !self.waiting.iter().any(|waiting| waiting.workspace == id) {
            self.waiting.push_back(Waiting { workspace: id, tenant, since: now });
        }
        false
    }

    /// The next waiting workspace that may go.
    pub fn call_next(&mut self, now: Duration) -> Option<WorkspaceId> {
        let (has_room, is_spaced) = (self.has_room(now), self.is_spaced(now));
        let next =
            self.waiting.pop_front_if(|next| is_spaced && (has_room || now - next.since >= LONGEST_WAIT));
        if let Some(next) = &next {
            // A user with many workspaces gets no more turns for that.
            self.waiting.make_contiguous().sort_by_key(|other| other.tenant == next.tenant);
        }
        self.called = next.map(|next| next.workspace);
        self.called
    }

    pub fn note_launched(&mut self, key: StepKey, width: f64, now: Duration) {
        self.spaced_until = self.spaced_until.max(now) + SPACING;
        self.outranked_steps.insert(key, OutrankedStep { launched: now, width });
    }

    /// Notes the end of any step.
    pub fn note_finished(&mut self, key: StepKey, now: Duration) {
        if let Some(OutrankedStep { launched, width }) = self.outranked_steps.remove(&key) {
            let rested_at = self.rested_at.entry(key.workspace).or_default();
            *rested_at =
                (now.max(*rested_at) + (now - launched).mul_f64(REST * width)).min(now + LONGEST_REST);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.busy.iter_mut().for_each(|peers| peers.retain(|_, busy| now - busy.at < BUSY_FOR));
        self.rested_at.retain(|_, rested_at| *rested_at > now);
    }

    /// Nothing may wake the leader before its next tick, so a tick's launches may go together.
    fn is_spaced(&self, now: Duration) -> bool {
        self.spaced_until < now + TICK
    }

    fn has_room(&self, now: Duration) -> bool {
        self.outranked_steps
            .values()
            .filter(|outranked_step| outranked_step.launched + LONGEST_WAIT > now)
            .count()
            < OUTRANKED_STEPS
    }
}

#[cfg(test)]
mod tests {
    use stepwise_protocol::{Epoch, Ticket};

    use super::*;

    #[test]
    fn outranked_users_share_a_rate_equally_however_many_workspaces_they_have() {
        let (mut precedence, mut steps) = (Precedence::default(), [0; 3]);
        let tenant_of = |workspace: WorkspaceId| workspace.0.min(2) as usize;
        for millis in 0..10_000 {
            let now = Duration::from_millis(millis);
            let mut asking: Vec<_> = (0..100).map(WorkspaceId).collect();
            while let Some(workspace) = asking.pop().or_else(|| precedence.call_next(now)) {
                if precedence.admits(workspace, tenant_of(workspace) as u32, now) {
                    let key = StepKey { workspace, epoch: Epoch(1), ticket: Ticket(millis) };
                    precedence.note_launched(key, 0.0, now);
                    precedence.note_finished(key, now);
                    steps[tenant_of(workspace)] += 1;
                }
            }
        }
        assert!(steps.iter().all(|steps| (330..=340).contains(steps)), "{steps:?}");
    }
}
