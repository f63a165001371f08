//! From a client's graph to programs that are ready on the workers.
//!
//! `compiles` answers the client, and keeps its step as `compiled`. `planning` has `jobs` find it a `layout` or a `refusal`, and `new_variables` creates its variables
//! once their `first_values` are in the store. Some are only `provisional`. `installs` hands the plan to the machines, which gives it a `route`,
//! and `readiness` says when it can be launched. Its `redundancy` says which machines it can do without. `patching` hands a lost machine's part of it to another, and
//! `inheritance` goes on with the last leader's. `pace` measures it
//! as it runs, and a `stopwatch` its machines. `recasts` keeps it on the best of those. `tuning` replaces it if it was wrong,
//! as `shortfalls` does if it runs out of memory. `variants` gives a sparse
//! step a plan for just the shards that it touches, and `oversize` gives a very large batch one for the larger tasks.
//! `interpreters` keeps users' own code to the machines that can and may run it.

mod compiled;
mod compiles;
mod feeds;
mod first_values;
mod footprint;
mod inheritance;
mod installation;
mod installs;
mod interpreters;
mod jobs;
mod layout;
mod memory_share;
mod new_variables;
mod oversize;
mod pace;
mod patching;
mod placement;
mod planning;
mod provisional;
mod readiness;
mod recasts;
mod redundancy;
mod refusal;
mod route;
mod shortfalls;
mod stopwatch;
mod touched_rows;
mod tuning;
mod variants;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::client::SessionId;
use stepwise_protocol::{PlanId, WorkspaceId};

pub use self::compiled::Compiled;
use self::compiles::{Compiling, SessionSteps};
pub use self::feeds::Feeds;
use self::first_values::FirstValues;
pub use self::first_values::{UploadRequest, beginning_of, checkpoint_contents};
use self::installation::Installation;
use self::installs::PlanEntry;
pub use self::memory_share::MemoryShare;
pub use self::oversize::Oversize;
pub use self::planning::Adopted;
use self::planning::Planning;
use self::provisional::ProvisionalVariables;
pub use self::redundancy::Gaps;
pub use self::route::Route;
pub use self::touched_rows::TouchedRows;
use self::tuning::Effort;
use self::variants::RecentVariants;
use crate::context::Context;
use crate::planner::Fingerprint;

/// One workspace's compiled steps and their plans, for one term. It knows nothing of the steps that are submitted.
#[derive(Debug)]
pub struct Plans {
    id: WorkspaceId,
    entries: BTreeMap<Fingerprint, PlanEntry>,
    sessions: BTreeMap<SessionId, SessionSteps>,
    /// Requests to compile that are not yet answered.
    compiles: Vec<Compiling>,
    first_values: FirstValues,
    provisional: ProvisionalVariables,
    /// The last machine on which a plan would have made a variable, though it had been given notice.
    leaver: Option<MachineId>,
    /// The planner works on one step at a time, so that each plan sees the load and variables of the last.
    planning: Option<Planning>,
    /// Whether a trace is being analysed.
    is_reviewing: bool,
    effort: Effort,
    /// Where the last thorough search put its operations.
    earlier_tasks: Arc<stepwise_planner::EarlierTasks>,
    recent_variants: RecentVariants,
    /// Installed, but not to be launched again.
    retired: Vec<Arc<Route>>,
    /// The plans that run one step at a time because a task ran out of memory, and since when.
    single: BTreeMap<PlanId, Duration>,
}

/// How a plan that has been sent to its machines is doing.
#[derive(Clone, Copy, Debug)]
pub struct InstalledPlan<'a> {
    pub route: &'a Route,
    /// The machines that it has been doing without since a fault.
    pub left_out: &'a Gaps,
    /// Whether its steps can be launched.
    pub is_ready: bool,
    /// The time that each of its steps has taken lately, once that has been measured.
    pub step_seconds: Option<f64>,
    /// What stands in for that until it has been measured.
    pub expected_seconds: f64,
    /// Until its usual pace is known, the time that its first steps have taken each, or zero.
    pub early_seconds: Option<f64>,
    pub last_commit: Duration,
}

impl Plans {
    pub fn new(cx: &Context, id: WorkspaceId) -> Self {
        Self {
            id,
            entries: BTreeMap::new(),
            sessions: BTreeMap::new(),
            compiles: Vec::new(),
            first_values: FirstValues::new(id),
            provisional: ProvisionalVariables::inherited(cx, id),
            leaver: None,
            planning: None,
            is_reviewing: false,
            effort: Effort::default(),
            earlier_tasks: Arc::default(),
            recent_variants: RecentVariants::default(),
            retired: Vec::new(),
            single: BTreeMap::new(),
        }
    }

    pub fn is_compiled(&self, step: Fingerprint) -> bool {
        self.entries.contains_key(&step)
    }

    /// Whether this installation is still the one that runs the step.
    pub fn is_installed(&self, step: Fingerprint, plan: PlanId) -> bool {
        self.entries.get(&step).and_then(PlanEntry::route).is_some_and(|route| route.plan == plan)
    }

    /// Since when a step's plan has needed a machine or a task that is silent, if it does, and which.
    pub fn silence_of(&self, cx: &Context, step: Fingerprint) -> Option<(Duration, String)> {
        let Installation { route, left_out, .. } = self.entries.get(&step)?.installation.as_ref()?;
        route.silent_machine(cx, left_out)
    }

    /// The machines that a launch of this plan, which has just been prepared, must leave out.
    pub fn absentees(&self, step: Fingerprint, plan: PlanId) -> &Gaps {
        let PlanEntry { installation, outgoing, .. } = &self.entries[&step];
        &installation.iter().chain(outgoing).find(|it| it.route.plan == plan).expect("it was prepared").absent
    }

    pub fn installed(&self) -> impl Iterator<Item = InstalledPlan<'_>> {
        self.entries.values().filter_map(|entry| {
            Some(InstalledPlan {
                route: entry.route()?,
                left_out: &entry.installation.as_ref()?.left_out,
                is_ready: entry.is_ready(),
                step_seconds: entry.tuning.pace.seconds,
                expected_seconds: entry.tuning.expected_seconds(),
                early_seconds: entry.tuning.early_seconds(),
                last_commit: entry.tuning.pace.last_commit,
            })
        })
    }

    /// The uploads, imports and large arrays from which new variables take their first values.
    pub fn first_values(&self) -> &FirstValues {
        &self.first_values
    }

    pub fn first_values_mut(&mut self) -> &mut FirstValues {
        &mut self.first_values
    }

    pub fn provisional_mut(&mut self) -> &mut ProvisionalVariables {
        &mut self.provisional
    }
}
