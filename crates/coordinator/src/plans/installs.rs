//! Keeps each compiled step's plan installed on the machines that run it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::{Plan, Precedent};
use stepwise_program::{Action, MachineId, MachinePlan, TaskId};
use stepwise_protocol::client::Explanation;
use stepwise_protocol::control::{Command, Install, InstalledPart};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{PlanId, WorkspaceId};

use super::Plans;
use super::compiled::Compiled;
use super::footprint::Footprint;
use super::installation::{Base, Installation};
use super::layout::Layout;
use super::memory_share::MemoryShare;
use super::recasts::News;
use super::redundancy::{Gaps, Redundancy};
use super::refusal::Refusal;
use super::route::Route;
use super::shortfalls::Shortfalls;
use super::tuning::Tuning;
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::health::MOST_LAGS_A_STEP;
use crate::planner::Fingerprint;
use crate::shards::Shards;
use crate::sharing::budget::Budget;
use crate::sharing::tenants::Programs;

/// How long a plan outlives its last user, who may only be reconnecting.
const LINGER: Duration = Duration::from_secs(2);
/// How long a variant outlives its last use, while the step that it is a variant of is compiled.
const VARIANT_LINGER: Duration = Duration::from_secs(30);
/// How long a plan runs one step at a time after it has run out of memory.
const SINGLY_FOR: Duration = Duration::from_secs(60);

/// One thing that a step was found to be waiting for, and when.
///
/// Every machine's every answer dirties the workspace, and a full look goes through all machines and shards. So until
/// this one thing has come, the next look waits for a tick.
#[derive(Clone, Copy, Debug)]
pub(super) struct Blocker(pub Awaited, pub Duration);

#[derive(Clone, Copy, Debug)]
pub(super) enum Awaited {
    Planner,
    Machine(MachineId),
}

#[derive(Debug)]
pub(super) struct PlanEntry {
    /// Sessions and their steps hold the other references.
    pub compiled: Arc<Compiled>,
    pub(super) footprint: Footprint,
    pub layout: Option<Layout>,
    /// Its last layout, if it has none because its shards have other holders. That cannot run until it has been patched.
    pub(super) outdated: Option<Layout>,
    /// The decisions behind its last plan if that was a large one, and how far the cluster had grown when they were made.
    pub precedent: Option<(Arc<Precedent>, u64)>,
    pub refusal: Option<Refusal>,
    pub tuning: Tuning,
    pub(super) shortfalls: Shortfalls,
    /// Whether no plan has left room for the values that its writes replace.
    pub(super) may_spill: bool,
    pub(super) installation: Option<Installation>,
    /// The plan before that one, on which steps are launched until it is ready. It is among the retired ones.
    pub(super) outgoing: Option<Installation>,
    /// What the machines already have, from which they can make their parts of its next installation.
    pub(super) base: Option<Base>,
    pub(super) blocker: Option<Blocker>,
    pub(super) wanted_at: Duration,
}

impl PlanEntry {
    pub fn new(compiled: Compiled, now: Duration) -> Self {
        let tuning = Tuning::default();
        Self {
            footprint: Footprint::new(compiled.bytes),
            compiled: Arc::new(compiled),
            tuning,
            layout: None,
            outdated: None,
            precedent: None,
            refusal: None,
            shortfalls: Shortfalls::default(),
            may_spill: false,
            installation: None,
            outgoing: None,
            base: None,
            blocker: None,
            wanted_at: now,
        }
    }

    pub fn route(&self) -> Option<&Arc<Route>> {
        self.installation.as_ref().map(|installation| &installation.route)
    }

    /// Makes its installation the base of the next, and gives the route that is to be retired.
    fn spoil(&mut self, now: Duration) -> Option<Arc<Route>> {
        let installation = self.installation.take()?;
        let route = installation.route.clone();
        self.base = installation.is_stamped.then(|| Base::spoilt(installation, now));
        Some(route)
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
            source_initializers: BTreeMap::new(),
        })
    }

    /// What installing its plan would take on the tasks.
    pub(super) fn programs(&self) -> Programs {
        let layout = self.layout.as_ref().expect("a step is laid out before it is installed");
        let message_bytes = layout.programs().map(|(_, program)| program.message_bytes()).max().unwrap_or(0);
        let mut bytes = BTreeMap::new();
        layout.programs().for_each(|(task, program)| *bytes.entry(task).or_default() += program.bytes());
        Programs { step: self.compiled.fingerprint.0, bytes: bytes.into_iter().collect(), message_bytes }
    }

    /// Every installation has an id of its own, so no answer about an earlier one can be taken for its.
    pub(super) fn install(&mut self, cx: &mut Context, workspace: WorkspaceId) -> &mut Installation {
        let layout = self.layout.as_ref().expect("a step is laid out before it is installed");
        let writes: BTreeSet<_> =
            self.compiled.writes.iter().map(|it| layout.variables[it.index()]).collect();
        let variables = layout.variables.iter().enumerate();
        let subsets = variables.filter_map(|(at, &id)| Some((id, self.compiled.subset(at)?.clone())));
        let route = Route {
            workspace,
            subsets: Arc::new(subsets.collect()),
            plan: PlanId(cx.fresh_id()),
            root: layout.plan.root,
            variables: layout.variables.clone(),
            used: layout.variables.iter().copied().collect(),
            writes: writes.into_iter().collect(),
            memory: MemoryShare {
                step: self.compiled.fingerprint,
                one_in: layout.plan.model.most_in_flight(),
            },
            looks_ahead: layout.plan.model.looks_ahead(),
            redundancy: Redundancy::of(&layout.plan),
            owners: owners(&layout.plan),
            machines: layout.plan.machines.keys().copied().collect(),
            tasks: layout.tasks().collect(),
            stage_machines: self.compiled.stage_machines(&layout.plan),
        };
        let (stamp, base) = (self.stamp(cx, workspace), self.base.take());
        for (&machine, part) in &layout.plan.machines {
            let plan = base.as_ref().and_then(|base| base.part_for(cx, machine)).unwrap_or_else(|| {
                assert!(!layout.is_outline, "an outline has no programs to send");
                InstalledPart::Whole(part.clone())
            });
            let address = |&peer: &MachineId| (peer, cx.members.machines[peer.index()].address.clone());
            let (variables, addresses) = (route.variables.clone(), part.peers.iter().map(address).collect());
            let install = Install { workspace, id: route.plan, variables, plan, addresses, stamp };
            cx.command(machine, Command::Install(Box::new(install)));
        }
        route.tasks.iter().for_each(|&task| *cx.plans_on.entry(task).or_default() += 1);
        cx.demand.release(layout.job);
        cx.demand.add(route.plan, layout.plan.forecast.utilization.clone(), cx.now);
        cx.plans_installed += 1;
        let unanswered = route.machines.iter().copied().collect();
        let connections = route.machines().map(|machine| cx.members.connection(machine)).collect();
        self.installation.insert(Installation {
            route: Arc::new(route),
            connections,
            is_stamped: stamp.is_some(),
            unanswered,
            ready: false,
            left_out: Gaps::default(),
            absent: Gaps::default(),
        })
    }
}

/// The machines that keep something between steps, for their own parts or for their posts, and that have no shard.
pub(super) fn owners(plan: &Plan) -> Vec<MachineId> {
    let does = |(machine, part): (&MachineId, &Arc<MachinePlan>), is_it: fn(&Action) -> bool| {
        let parts = part.repeats.guests.get(&machine.post()).into_iter().chain([&**part]);
        let mut programs = parts.flat_map(|part| part.tasks.values().chain([&part.agent]));
        programs.any(|program| program.instructions.iter().any(|it| is_it(&it.action)))
    };
    let owns =
        |part| does(part, |it| matches!(it, Action::Keep(_))) && !does(part, |it| it.shard().is_some());
    plan.machines.iter().filter(|&part| owns(part)).map(|(&machine, _)| machine).collect()
}

impl Plans {
    pub(super) fn entry(&mut self, fingerprint: Fingerprint) -> &mut PlanEntry {
        self.entries.get_mut(&fingerprint).expect("a plan is kept while anything refers to it")
    }

    /// A step's entry, if this installation is still the one that runs it.
    pub(super) fn running(&mut self, fingerprint: Fingerprint, plan: PlanId) -> Option<&mut PlanEntry> {
        self.entries
            .get_mut(&fingerprint)
            .filter(|entry| entry.route().is_some_and(|route| route.plan == plan))
    }

    /// Whether a lag is at least a fifth of the time that some step takes, or was forecast to.
    pub fn would_notice(&self, lag: Duration) -> bool {
        let mut seconds = self.entries.values().filter_map(|entry| {
            entry.tuning.pace.seconds.or(entry.layout.as_ref().map(|layout| layout.plan.forecast.seconds))
        });
        seconds.any(|seconds| MOST_LAGS_A_STEP * lag.as_secs_f64() >= seconds)
    }

    pub fn uploading_agents(&self) -> BTreeSet<MachineId> {
        self.first_values.uploading_agents()
    }

    pub fn importing_tasks(&self) -> BTreeSet<TaskId> {
        self.first_values.importing_tasks()
    }

    pub fn compiled_bytes(&self) -> u64 {
        self.entries.values().map(|entry| entry.footprint.bytes()).sum()
    }

    /// Has a plan run one step at a time for a while, and beside no other of the same session.
    pub fn run_singly(&mut self, plan: PlanId, now: Duration) {
        self.single.insert(plan, now);
    }

    pub fn runs_singly(&self, route: &Route) -> bool {
        self.single.contains_key(&route.plan)
    }

    /// The memory that a step of a plan needs just now.
    pub fn memory_share(&self, route: &Route) -> MemoryShare {
        if self.runs_singly(route) { MemoryShare { one_in: 1, ..route.memory } } else { route.memory }
    }

    pub(super) fn retire(&mut self, fingerprint: Fingerprint) {
        let entry = self.entry(fingerprint);
        (entry.base, entry.outgoing) = (None, None);
        let installation = entry.installation.take();
        self.retired.extend(installation.map(|installation| installation.route));
    }

    /// Retires a plan that still works. Steps are launched on it until the next is ready, so the change costs them no pause.
    pub(super) fn phase_out(&mut self, fingerprint: Fingerprint) {
        let entry = self.entry(fingerprint);
        let ready = entry.installation.take_if(|installation| installation.ready);
        let route = ready.as_ref().map(|installation| installation.route.clone());
        let outgoing = ready.or(entry.outgoing.take());
        self.retire(fingerprint);
        self.retired.extend(route);
        self.entry(fingerprint).outgoing = outgoing;
    }

    /// Rule: no step is launched on an outgoing plan after anything that would have had a plan in use looked at again.
    fn abandon_outgoing(&mut self) {
        for entry in self.entries.values_mut() {
            Probe::OutgoingPlanAbandoned.hit_if(entry.outgoing.take().is_some());
        }
    }

    /// Has each plan's machines and shards looked at again before its next launch.
    pub fn check_readiness_again(&mut self) {
        self.abandon_outgoing();
        let installations = self.entries.values_mut().filter_map(|entry| entry.installation.as_mut());
        installations.for_each(|installation| installation.ready = false);
    }

    /// Retires the installations that a fault has spoilt. Their layouts may do again once it is over. One whose backups make up for the
    /// fault runs on, until a new plan has been made and installed.
    pub fn note_fault(&mut self, cx: &mut Context, fault: Fault) {
        self.first_values.interrupt(cx, fault);
        for entry in self.entries.values_mut() {
            let abandoned = entry.outgoing.take_if(|outgoing| !(outgoing.outlast(fault) && outgoing.ready));
            Probe::OutgoingPlanAbandoned.hit_if(abandoned.is_some());
            let (Some(layout), Some(installation)) = (&mut entry.layout, &mut entry.installation) else {
                continue;
            };
            let are_peers =
                |one, other| layout.plan.machines.get(one).is_some_and(|it| it.peers.contains(other));
            if matches!(&fault, Fault::Cut(one, other) if !are_peers(one, other)) {
                continue;
            }
            let gaps = installation.left_out.machines.len();
            if installation.outlast(fault) {
                layout.is_provisional |= installation.left_out.machines.len() > gaps;
            } else {
                self.retired.extend(entry.spoil(cx.now));
            }
        }
    }

    /// Retires the plans whose variables have been dropped, cut or moved. A large one whose shards have only moved is kept, to be patched.
    pub fn check_variables(&mut self, cx: &Context) {
        self.abandon_outgoing();
        let metadata = cx.metadata(self.id);
        for entry in self.entries.values_mut() {
            (entry.refusal, entry.tuning.trial) = (None, None);
            let declared = entry.compiled.step.graph.variables();
            let is_stale = |it: &mut Layout| !it.matches(metadata) || !it.has_same_names(metadata, declared);
            if let Some(layout) = entry.layout.take_if(is_stale) {
                self.retired.extend(entry.spoil(cx.now));
                entry.outdated = Some(layout);
            }
            let is_large = entry.precedent.is_some();
            let declared = entry.compiled.step.graph.variables();
            let can_be_patched = |it: &Layout| {
                is_large
                    && !it.is_outline
                    && it.has_same_shards(metadata)
                    && it.has_same_names(metadata, declared)
            };
            if entry.outdated.take_if(|layout| !can_be_patched(layout)).is_some() {
                entry.base = None;
            }
        }
    }

    pub fn uninstall_all(&mut self, cx: &mut Context) {
        let routes = self.entries.values().filter_map(PlanEntry::route).chain(&self.retired);
        routes.for_each(|route| route.uninstall(cx));
        cx.tenants.step_rooms.forget_workspace(self.id);
        cx.tenants.have_grown.remove(&self.id);
    }

    /// Uninstalls the retired plans that no running step holds.
    pub(super) fn uninstall_retired(&mut self, cx: &mut Context) {
        self.retired
            .extract_if(.., |route| Arc::strong_count(route) == 1)
            .for_each(|route| route.uninstall(cx));
    }

    pub fn note_installed(&mut self, machine: MachineId, plan: PlanId) {
        let mut installations =
            self.entries.values_mut().flat_map(|it| it.installation.iter_mut().chain(&mut it.outgoing));
        if let Some(installation) = installations.find(|installation| installation.route.plan == plan) {
            installation.unanswered.remove(&machine);
        }
    }

    /// Plans again the steps that use a draining machine, even those that no one is running just now, and those that a late or slow machine
    /// holds up. Their next launch may be long in coming.
    pub fn leave_unfit_machines(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        budget: Budget,
        is_awaited: impl Fn(Fingerprint) -> bool,
    ) {
        self.review_measures(cx, &is_awaited);
        let lingers = |&(&step, entry): &(&Fingerprint, &PlanEntry)| {
            entry.route().is_some_and(|route| route.machines().any(|machine| cx.is_draining(machine)))
                || entry.tuning.recasts.news >= News::Speed && entry.is_ready()
                || entry.tuning.recasts.news == News::HeldUp && is_awaited(step)
        };
        let lingering: Vec<_> = self.entries.iter().filter(lingers).map(|(&step, _)| step).collect();
        lingering.into_iter().for_each(|fingerprint| self.improve(cx, shards, budget, fingerprint));
    }

    /// Forgets and uninstalls what is no longer wanted. `longest_run` is how long the oldest running step has run. Says
    /// whether that has left anything in the store that nothing needs.
    #[must_use]
    pub fn tidy(&mut self, cx: &mut Context, longest_run: Duration) -> bool {
        self.cancel_unwanted_planning(cx);
        // A step that takes longer than that must not be restarted for ever.
        let is_slow = longest_run >= SINGLY_FOR / 2;
        self.single.retain(|_, since| is_slow || cx.now - *since < SINGLY_FOR);
        let Self { id, entries, retired, .. } = self;
        let in_use = entries.values().filter(|entry| Arc::strong_count(&entry.compiled) > 1);
        let in_use: BTreeSet<_> = in_use.map(|entry| entry.compiled.fingerprint).collect();
        entries.retain(|_, entry| {
            entry.base.take_if(|base| base.has_expired(cx.now));
            if in_use.contains(&entry.compiled.fingerprint) {
                entry.wanted_at = cx.now;
            }
            let is_live_variant =
                entry.compiled.original().is_some_and(|original| in_use.contains(&original));
            let is_wanted = cx.now - entry.wanted_at < if is_live_variant { VARIANT_LINGER } else { LINGER };
            retired.extend(entry.installation.take_if(|_| !is_wanted).map(|installation| installation.route));
            if !is_wanted {
                cx.tenants.step_rooms.release(*id, entry.compiled.fingerprint.0);
            }
            is_wanted
        });
        self.uninstall_retired(cx);
        let is_compiled = |fingerprint| self.entries.contains_key(&fingerprint);
        self.first_values.tidy(cx, is_compiled, |session| self.sessions.contains_key(&session))
    }
}
