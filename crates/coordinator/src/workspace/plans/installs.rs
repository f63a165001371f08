//! Keeps each compiled step's plan installed on the machines that run it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::Sharding;
use stepwise_ledger::shard_versions::ShardSubset;
use stepwise_ledger::workspace::Metadata;
use stepwise_planner::{Plan, Precedent};
use stepwise_program::{Homes, MachineId, MachinePlan, Place, TaskId};
use stepwise_protocol::client::Explanation;
use stepwise_protocol::control::{Command, Install};
use stepwise_protocol::{PlanId, ShardId, VariableId};

use super::compiled::{Compiled, Fingerprint};
use super::compiles::Compiling;
use super::planning::{Planning, Refusal};
use super::readiness::Blocker;
use super::tuning::{Effort, Tuning};
use super::variants::RecentVariants;
use crate::context::Context;
use crate::precedence::Footprint;
use crate::workspace::Workspace;
use crate::workspace::faults::Fault;

/// How long a plan outlives its last user, who may only be reconnecting.
const LINGER: Duration = Duration::from_secs(2);
/// How long a variant outlives its last use, while the step that it is a variant of is compiled.
const VARIANT_LINGER: Duration = Duration::from_secs(30);
/// How long a plan runs one step at a time after it has run out of memory.
const SINGLY_FOR: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Plans {
    pub entries: BTreeMap<Fingerprint, PlanEntry>,
    /// Requests to compile that are not yet answered.
    pub compiles: Vec<Compiling>,
    /// The planner works on one step at a time, so that each plan sees the load and variables of the last.
    pub planning: Option<Planning>,
    /// Whether a trace is being analysed.
    pub is_reviewing: bool,
    pub effort: Effort,
    pub(super) recent_variants: RecentVariants,
    /// Installed, but not to be launched again.
    retired: Vec<Arc<Route>>,
    /// The plans that run one step at a time because a task ran out of memory, and since when.
    single: BTreeMap<PlanId, Duration>,
}

#[derive(Debug)]
pub struct PlanEntry {
    /// Sessions and their steps hold the other references.
    pub compiled: Arc<Compiled>,
    pub layout: Option<Layout>,
    /// The decisions behind its last plan if that was a large one, and how far the cluster had grown when they were made.
    pub precedent: Option<(Arc<Precedent>, u64)>,
    pub refusal: Option<Refusal>,
    pub tuning: Tuning,
    pub(super) installation: Option<Installation>,
    pub(super) blocker: Option<Blocker>,
    pub(super) wanted_at: Duration,
}

/// A plan, and what it was made for.
#[derive(Debug)]
pub struct Layout {
    pub plan: Plan,
    pub variables: Vec<VariableId>,
    pub shardings: Vec<Sharding>,
    pub homes: Vec<Homes>,
    /// How far the cluster had grown.
    pub growth: u64,
}

#[derive(Debug)]
pub(super) struct Installation {
    pub route: Arc<Route>,
    pub unanswered: BTreeSet<MachineId>,
    /// Whether its machines and shards are known to be ready in this epoch.
    pub ready: bool,
}

/// What the sequencer needs of an installed plan.
#[derive(Debug)]
pub struct Route {
    pub plan: PlanId,
    pub root: MachineId,
    pub variables: Vec<VariableId>,
    pub writes: Arc<[VariableId]>,
    /// The shards that it runs on, for the variables of which it leaves any out.
    pub subsets: Arc<BTreeMap<VariableId, ShardSubset>>,
    /// How many of its steps there is memory for.
    pub most_in_flight: u32,
    /// How many must be in flight for their full pace.
    pub overlap: f64,
    /// Both ascend.
    pub(super) machines: Vec<MachineId>,
    tasks: Vec<TaskId>,
}

impl Route {
    pub fn has(&self, machine: MachineId) -> bool {
        self.machines.binary_search(&machine).is_ok()
    }

    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        self.machines.iter().copied()
    }

    pub fn uses(&self, task: TaskId) -> bool {
        self.tasks.binary_search(&task).is_ok()
    }

    pub fn uses_shard(&self, ShardId { variable, index }: ShardId) -> bool {
        self.subsets
            .get(&variable)
            .map_or_else(|| self.variables.contains(&variable), |it| it.contains(index))
    }

    pub fn footprint(&self) -> Footprint<'_> {
        Footprint { plan: self.plan, machines: &self.machines, tasks: self.tasks.len() }
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.machines.iter().copied().map(Place::Agent).chain(self.tasks.iter().copied().map(Place::Task))
    }

    fn uninstall(&self, cx: &mut Context) {
        cx.installs.remove(&self.plan);
        cx.demand.remove(self.plan);
        self.machines.iter().for_each(|&machine| cx.command(machine, Command::Uninstall(self.plan)));
        for task in &self.tasks {
            cx.plans_on.entry(*task).and_modify(|plans| *plans -= 1);
        }
    }
}

impl Layout {
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        let machines = self.plan.machines.iter();
        machines.flat_map(|(&machine, part)| part.tasks.keys().map(move |&index| TaskId { machine, index }))
    }

    fn matches(&self, metadata: &Metadata) -> bool {
        let mut variables =
            self.variables.iter().zip(&self.shardings).zip(self.homes.iter().zip(&self.plan.standbys));
        variables.all(|((id, sharding), held)| {
            metadata
                .catalog
                .get(id)
                .is_some_and(|entry| (&entry.homes, &entry.standbys) == held && entry.sharding() == *sharding)
        })
    }

    /// Whether everything that it uses is up and connected.
    pub fn is_usable(&self, cx: &Context) -> bool {
        let is_linked = |(&machine, part): (&MachineId, &MachinePlan)| {
            cx.members.is_responsive(machine)
                && !part.peers.iter().any(|&peer| cx.members.is_cut(machine, peer))
        };
        self.plan.machines.iter().all(is_linked) && self.tasks().all(|task| cx.outage(task).is_none())
    }
}

impl PlanEntry {
    pub fn new(compiled: Compiled, now: Duration) -> Self {
        let tuning = Tuning::default();
        Self {
            compiled: Arc::new(compiled),
            tuning,
            layout: None,
            precedent: None,
            refusal: None,
            installation: None,
            blocker: None,
            wanted_at: now,
        }
    }

    pub fn route(&self) -> Option<&Arc<Route>> {
        self.installation.as_ref().map(|installation| &installation.route)
    }

    /// Whether its steps can be launched.
    pub fn is_ready(&self) -> bool {
        self.installation.as_ref().is_some_and(|installation| installation.ready)
    }

    pub fn explain(&self) -> Option<Explanation> {
        let layout = self.layout.as_ref()?;
        let Plan { operations, machines, forecast, description, traffic, .. } = &layout.plan;
        let (headline, details) = description.split_once('\n').unwrap_or((description, ""));
        let predicted_seconds = forecast.seconds * self.tuning.correction();
        let measured = self.tuning.pace.seconds.map(|seconds| {
            let [measured, predicted] = [seconds, predicted_seconds].map(|seconds| seconds * 1e3);
            format!("Measured lately: {measured:.3} ms a step. The cost below, corrected by past errors: {predicted:.3} ms.\n")
        });
        let is_current =
            self.tuning.pace.plan.is_some_and(|plan| self.route().is_some_and(|route| route.plan == plan));
        let traffic = traffic.describe(if is_current {
            &self.tuning.pace.sent_bytes
        } else {
            const { &BTreeMap::new() }
        });
        Some(Explanation {
            text: format!(
                "{headline}\n{}{}\n{details}\n{traffic}",
                measured.unwrap_or_default(),
                forecast.text
            )
            .trim_end()
            .into(),
            operations: *operations,
            tasks: layout.tasks().count() as u32,
            machines: machines.len() as u32,
            predicted_seconds,
            modelled_seconds: forecast.seconds,
            unused_initializers: Vec::new(),
        })
    }

    /// Every installation has an id of its own, so no answer about an earlier one can be taken for its.
    pub(super) fn install(&mut self, cx: &mut Context) -> &mut Installation {
        let layout = self.layout.as_ref().expect("a step is laid out before it is installed");
        let variables = layout.variables.iter().enumerate();
        let subsets = variables.filter_map(|(at, &id)| Some((id, self.compiled.subset(at)?.clone())));
        let route = Route {
            subsets: Arc::new(subsets.collect()),
            plan: PlanId(cx.fresh_id()),
            root: layout.plan.root,
            variables: layout.variables.clone(),
            writes: self.compiled.writes.iter().map(|variable| layout.variables[variable.index()]).collect(),
            most_in_flight: layout.plan.model.most_in_flight(),
            overlap: layout.plan.forecast.overlap,
            machines: layout.plan.machines.keys().copied().collect(),
            tasks: layout.tasks().collect(),
        };
        for (&machine, part) in &layout.plan.machines {
            let address = |&peer: &MachineId| (peer, cx.members.machines[peer.index()].address.clone());
            let addresses = part.peers.iter().map(address).collect();
            let install =
                Install { id: route.plan, variables: route.variables.clone(), plan: part.clone(), addresses };
            cx.command(machine, Command::Install(Box::new(install)));
        }
        route.tasks.iter().for_each(|&task| *cx.plans_on.entry(task).or_default() += 1);
        cx.demand.add(route.plan, layout.plan.forecast.utilization.clone(), cx.now);
        cx.plans_installed += 1;
        let unanswered = route.machines.iter().copied().collect();
        self.installation.insert(Installation { route: Arc::new(route), unanswered, ready: false })
    }
}

impl Plans {
    pub fn entry(&mut self, fingerprint: Fingerprint) -> &mut PlanEntry {
        self.entries.get_mut(&fingerprint).expect("a plan is kept while anything refers to it")
    }

    /// A step's entry, if this installation is still the one that runs it.
    pub fn running(&mut self, fingerprint: Fingerprint, plan: PlanId) -> Option<&mut PlanEntry> {
        self.entries
            .get_mut(&fingerprint)
            .filter(|entry| entry.route().is_some_and(|route| route.plan == plan))
    }

    /// Whether a lag is at least a fifth of the time that some step takes, or was forecast to.
    pub fn would_notice(&self, lag: Duration) -> bool {
        let mut seconds = self.entries.values().filter_map(|entry| {
            entry.tuning.pace.seconds.or(entry.layout.as_ref().map(|layout| layout.plan.forecast.seconds))
        });
        seconds.any(|seconds| 5.0 * lag.as_secs_f64() >= seconds)
    }

    pub fn compiled_bytes(&self) -> u64 {
        self.entries.values().map(|entry| entry.compiled.bytes).sum()
    }

    /// Has a plan run one step at a time for a while. False if it already does.
    pub fn run_singly(&mut self, plan: PlanId, now: Duration) -> bool {
        self.single.insert(plan, now).is_none()
    }

    pub fn runs_singly(&self, plan: PlanId) -> bool {
        self.single.contains_key(&plan)
    }

    pub fn retire(&mut self, fingerprint: Fingerprint) {
        let installation = self.entry(fingerprint).installation.take();
        self.retired.extend(installation.map(|installation| installation.route));
    }

    pub fn doubt_readiness(&mut self) {
        let installations = self.entries.values_mut().filter_map(|entry| entry.installation.as_mut());
        installations.for_each(|installation| installation.ready = false);
    }

    /// Retires the installations that a fault has spoilt. Their layouts may do again once it is over.
    pub fn suffer(&mut self, fault: Fault) {
        for entry in self.entries.values_mut() {
            let (Some(layout), Some(route)) = (&entry.layout, entry.route()) else { continue };
            let is_spoilt = match fault {
                Fault::MachineLost(machine) | Fault::Suspected(machine) => route.has(machine),
                Fault::TaskCrashed(task) | Fault::TaskStopped(task) => route.uses(task),
                Fault::Cut(one, other) => {
                    layout.plan.machines.get(&one).is_some_and(|p| p.peers.contains(&other))
                }
                Fault::LinkBroke(..) => false,
            };
            if is_spoilt {
                self.retired.extend(entry.installation.take().map(|installation| installation.route));
            }
        }
    }

    /// Forgets the plans whose variables have been dropped or moved.
    pub fn check_variables(&mut self, metadata: &Metadata) {
        for entry in self.entries.values_mut() {
            (entry.refusal, entry.tuning.trial) = (None, None);
            if entry.layout.as_ref().is_some_and(|layout| !layout.matches(metadata)) {
                entry.layout = None;
                self.retired.extend(entry.installation.take().map(|installation| installation.route));
            }
        }
    }

    pub fn uninstall_all(&mut self, cx: &mut Context) {
        let routes = self.entries.values().filter_map(PlanEntry::route).chain(&self.retired);
        routes.for_each(|route| route.uninstall(cx));
    }

    /// Uninstalls the retired plans that no running step holds.
    pub fn uninstall_retired(&mut self, cx: &mut Context) {
        self.retired
            .extract_if(.., |route| Arc::strong_count(route) == 1)
            .for_each(|route| route.uninstall(cx));
    }
}

impl Workspace {
    pub fn installed(&mut self, machine: MachineId, plan: PlanId) {
        let mut installations =
            self.plans.entries.values_mut().filter_map(|entry| entry.installation.as_mut());
        if let Some(installation) = installations.find(|installation| installation.route.plan == plan) {
            installation.unanswered.remove(&machine);
        }
    }

    /// Plans again the steps that use a draining machine, even those that no one is running just now.
    pub fn leave_draining_machines(&mut self, cx: &mut Context) {
        let lingers = |entry: &PlanEntry| {
            entry.route().is_some_and(|route| route.machines.iter().any(|&machine| cx.is_draining(machine)))
        };
        let lingering: Vec<_> =
            self.plans.entries.iter().filter(|(_, entry)| lingers(entry)).map(|(&id, _)| id).collect();
        lingering.into_iter().for_each(|fingerprint| self.improve(cx, fingerprint));
    }

    pub fn tidy_plans(&mut self, cx: &mut Context) {
        self.cancel_unwanted_planning(cx);
        // A step that takes longer than that must not be restarted for ever.
        let is_slow = self.order.flights().any(|flight| cx.now - flight.launched >= SINGLY_FOR / 2);
        self.plans.single.retain(|_, since| is_slow || cx.now - *since < SINGLY_FOR);
        let Plans { entries, retired, .. } = &mut self.plans;
        let in_use = entries.values().filter(|entry| Arc::strong_count(&entry.compiled) > 1);
        let in_use: BTreeSet<_> = in_use.map(|entry| entry.compiled.fingerprint).collect();
        entries.retain(|_, entry| {
            if in_use.contains(&entry.compiled.fingerprint) {
                entry.wanted_at = cx.now;
            }
            let is_live_variant =
                entry.compiled.original().is_some_and(|original| in_use.contains(&original));
            let is_wanted = cx.now - entry.wanted_at < if is_live_variant { VARIANT_LINGER } else { LINGER };
            retired.extend(entry.installation.take_if(|_| !is_wanted).map(|installation| installation.route));
            is_wanted
        });
        self.plans.uninstall_retired(cx);
        let is_compiled = |fingerprint| self.plans.entries.contains_key(&fingerprint);
        if self.first_values.tidy(cx, is_compiled, |session| self.sessions.contains_key(&session)) {
            self.durability.note_garbage();
            self.durability.note_change();
        }
    }
}
