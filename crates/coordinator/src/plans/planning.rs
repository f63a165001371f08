//! Has a step planned: binds its variables to the catalog, calls the planner, and adopts the plan that comes back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::{Cuts, Occupancy, Sharding, Variable};
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::change::Edit;
use stepwise_ledger::workspace::Metadata;
use stepwise_planner::{Forecast, MemoryLimit, Plan, Task};
use stepwise_program::{Homes, TaskId};
use stepwise_protocol::client::Error;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::limits::Limit;
use stepwise_protocol::{Generation, ShardId};

use super::Plans;
use super::compiled::Compiled;
use super::installation::Installation;
use super::installs::PlanEntry;
use super::layout::{Binding, Layout};
use super::recasts::{News, explain_shares};
use super::refusal::Refusal;
use crate::cluster::demand::break_ties;
use crate::context::Context;
use crate::context::hosts::SETTLING;
use crate::health::Finding;
use crate::io::Effect;
use crate::planner::Fingerprint;
use crate::planner::job::{CancelOnDrop, PlanJob, Unplanned};
use crate::planner::plan_limits::PlanLimits;
use crate::planner::search::Search;
use crate::shards::{Shards, reach_holder};
use crate::sharing::budget::Budget;
use crate::wait::Wait;

/// For this long a new leader repairs the last one's plans. A step that comes later was not running, and can wait for a search.
const INHERITED_FOR: Duration = Duration::from_secs(15);

/// A plan whose tasks others took meanwhile is made again at most this many times running.
const MOST_LOST_RACES: u32 = 5;

/// Each of a step's variables that exists.
pub(super) type Bindings = Vec<Option<Binding>>;

/// What the planner is working on.
#[derive(Debug)]
pub(super) struct Planning {
    /// Tells its outcome from that of a search which it has taken the place of.
    job: u64,
    /// False if the step has a plan that works, and this is only a search for a better one.
    is_needed: bool,
    is_recast: bool,
    /// Whether it repairs a plan of the last leader's.
    is_inherited: bool,
    pub(super) compiled: Arc<Compiled>,
    pub(super) bindings: Bindings,
    /// For the variables that do not exist.
    pub(super) declarations: Vec<Declaration>,
    /// The workspace's last loss when they were declared.
    last_loss: Generation,
    /// How far the cluster had grown, and how far it had at the last search if this is only a repair.
    growth: u64,
    searched_growth: u64,
    /// The memory that shards took on each task.
    pub(super) used: BTreeMap<TaskId, u64>,
    /// What other plans wanted of each task.
    contention: BTreeMap<TaskId, f64>,
    memory_limit: MemoryLimit,
    _cancel: CancelOnDrop,
}

impl Planning {
    pub(super) fn is_of(&self, step: Fingerprint) -> bool {
        self.compiled.fingerprint == step
    }
}

/// Why a step is planned.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    /// It has no plan that works, or only one that a straggler holds up badly.
    Needed,
    /// Its plan was only meant to run until a repair was ready.
    Provisional,
    /// There are tasks that its plan did not know of.
    Grown,
    /// There may be a faster plan, which is taken only if it promises enough.
    Faster,
    /// The same, but only its machines and their shares are chosen again.
    Recast,
}

/// What has followed from a new plan.
#[derive(Clone, Debug)]
pub struct Adopted {
    pub has_created_variables: bool,
    pub step: Fingerprint,
    /// The forecast of its time for each step.
    pub seconds: f64,
    /// The stragglers that it does without.
    pub left_out: Vec<Finding>,
}

impl Plans {
    /// Checks that a step has a plan that can be used now, and otherwise sees to getting one.
    pub(super) fn lay_out(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        budget: Budget,
        fingerprint: Fingerprint,
    ) -> Result<(), Wait> {
        let entry = self.entry(fingerprint);
        if entry.route().is_some() {
            return Ok(());
        }
        if entry.layout.take_if(|layout| layout.is_outline).is_some() {
            entry.base = None;
        }
        let is_usable = entry.layout.as_ref().is_some_and(|layout| layout.is_usable(cx));
        if is_usable && self.suits_interpreters(cx, fingerprint) || self.inherit(cx, fingerprint) {
            return Ok(());
        }
        let (id, entry) = (self.id, &self.entries[&fingerprint]);
        // A small plan has no precedent. A search for it takes no time to speak of, and gives a better plan than a patch.
        if entry.precedent.is_some()
            && self.can_plan(cx, shards)
            && let Some(bindings) = self.bind_all(cx, &entry.compiled)
            && self.entry(fingerprint).patch(cx, id, bindings)
            && self.suits_interpreters(cx, fingerprint)
        {
            // Whatever the planner is making for this step would use the lost machines.
            self.planning.take_if(|planning| planning.is_of(fingerprint));
            return Ok(());
        }
        self.plan(cx, shards, budget, fingerprint, Purpose::Needed)?;
        Err(Wait::Busy)
    }

    /// Gives a step that has no plan the one that its machines have kept, if they have.
    fn inherit(&mut self, cx: &mut Context, fingerprint: Fingerprint) -> bool {
        let (id, entry) = (self.id, &self.entries[&fingerprint]);
        let has_had_plan = entry.layout.is_some() || entry.outdated.is_some() || !entry.shortfalls.is_empty();
        // An outline would not show which machines run users' code.
        if has_had_plan || entry.compiled.needs.is_some() || cx.members.kept_plans.is_empty() {
            return false;
        }
        let bindings = self.bind_all(cx, &entry.compiled);
        let has_inherited =
            bindings.is_some_and(|bindings| self.entry(fingerprint).inherit(cx, id, bindings));
        if let Some(planning) =
            self.planning.as_mut().filter(|planning| has_inherited && planning.is_of(fingerprint))
        {
            planning.is_needed = false;
        }
        has_inherited
    }

    /// Plans a step again once the cluster or its feeds have grown, or more is known of it. Its old plan runs meanwhile.
    pub(super) fn improve(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        budget: Budget,
        fingerprint: Fingerprint,
    ) {
        if self.entry(fingerprint).tuning.recasts.news == News::HeldUp {
            let _ = self.plan(cx, shards, budget, fingerprint, Purpose::Needed);
            return;
        }
        let (is_free, is_rested) = (self.planning.is_none(), self.effort.is_rested(cx.now));
        let entry = self.entry(fingerprint);
        if is_free && entry.layout.as_ref().is_some_and(|layout| layout.is_provisional) {
            let _ = self.plan(cx, shards, budget, fingerprint, Purpose::Provisional);
            return;
        }
        let Some(layout) = entry.layout.as_ref().filter(|_| is_free && cx.quiet() >= SETTLING) else {
            return;
        };
        let (tuning, placer) = (&entry.tuning, entry.compiled.placer);
        let purpose = if layout.growth != cx.members.growth || tuning.feeds.is_new() {
            Purpose::Grown
        } else if tuning.recasts.news != News::Speed && tuning.wants_search(cx, placer, layout, is_rested) {
            Purpose::Faster
        } else if tuning.wants_recast(cx, placer) {
            Purpose::Recast
        } else {
            return;
        };
        let _ = self.plan(cx, shards, budget, fingerprint, purpose);
    }

    /// Takes in what the planner has found, and makes that the step's plan if it is still wanted.
    #[must_use]
    pub fn finish_search(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        budget: Budget,
        job: u64,
        outcome: Result<(Plan, Vec<Homes>), Unplanned>,
        incumbent: Option<Forecast>,
    ) -> Option<Adopted> {
        let planning = self.planning.take_if(|planning| planning.job == job)?;
        let is_recast = planning.is_recast;
        if !is_recast {
            self.effort.end_search(cx);
        }
        // If the catalog has changed meanwhile, whoever still wants a plan asks again.
        if self.bind(cx, &planning.compiled).ok().as_ref() != Some(&planning.bindings) {
            return None;
        }
        // A rollback may have freed the name of a new variable for the steps that it undid.
        if !planning.declarations.is_empty() && cx.metadata(self.id).is_stale(planning.last_loss) {
            return None;
        }
        let (compiled, growth) = (planning.compiled.clone(), planning.searched_growth);
        let is_inherited = planning.is_inherited;
        let outcome = outcome.and_then(|it| self.check_plan(cx, &compiled, &it.0).map(|()| it));
        let entry = self.entry(compiled.fingerprint);
        if entry.footprint.end_search(&planning.memory_limit, outcome.is_ok()) {
            return None;
        }
        let (mut plan, homes) = match outcome {
            Ok(planned) => planned,
            Err(_) if entry.layout.is_none() && entry.shortfalls.excuse_refusal() => return None,
            Err(_)
                if entry.route().is_none()
                    && entry.tuning.pace.plan.is_some()
                    && entry.shortfalls.take_slack() =>
            {
                return None;
            }
            Err(why) => {
                entry.refuse(Refusal {
                    why,
                    at: cx.now,
                    growth: planning.growth,
                    was_needed: planning.is_needed,
                });
                return None;
            }
        };
        let has_created_variables = !planning.declarations.is_empty();
        // A step that has no plan asks again, and so does one that is due a search, unless only a straggler prompted that.
        let will_ask_again =
            entry.layout.is_none() || incumbent.is_some() && cx.health.stragglers().next().is_none();
        if will_ask_again && entry.should_plan_again(cx, &plan, &planning.contention)
            || incumbent.as_ref().is_some_and(|forecast| entry.keeps_its_plan(cx, forecast, &plan, is_recast))
            || !self.create_variables(cx, shards, budget, planning, &homes, &plan.standbys)
        {
            return None;
        }
        let is_used = |machine| plan.machines.contains_key(&machine);
        let left_out = cx.health.stragglers().filter(|it| !is_used(it.machine)).copied().collect();
        let seconds = plan.forecast.seconds;
        let idle_machines = cx.explain_idle_machines(is_used)
            + &explain_shares(cx, &self.entries[&compiled.fingerprint].tuning.recasts, &plan);
        // The last leader may have left a machine out for a reason that has passed. Only a search would take it back.
        let is_idle = |task: &Task| !task.spare && !is_used(task.id.machine);
        let growth = if is_inherited && cx.cluster().tasks.iter().any(is_idle) { 0 } else { growth };
        plan.description += &idle_machines;
        let metadata = cx.metadata(self.id);
        let id_of = |name| metadata.variable(name).expect("it was bound or created").0;
        let variables: Vec<_> =
            compiled.step.graph.variables().iter().map(|variable| id_of(&variable.name)).collect();
        let shardings = variables.iter().map(|id| metadata.catalog[id].sharding()).collect();
        // Other plans learn nothing from one for oversized batches.
        let is_usual = compiled.cramped_bytes.is_none();
        // A search would move replicas away from the windows of data that their tasks hold.
        if plan.model.instructions() >= cx.settings.least_repaired_instructions || compiled.reads_data() {
            self.entry(compiled.fingerprint).precedent = Some((plan.precedent.clone(), growth));
            if is_usual && cx.state(self.id).precedents.would_keep(compiled.fingerprint.0, &plan.precedent) {
                cx.edit(self.id, Edit::Precedent(compiled.fingerprint.0, plan.precedent.clone()));
            }
        }
        if let Some(tasks) = plan.searched_tasks.take().filter(|_| is_usual) {
            self.earlier_tasks = tasks;
        }
        cx.demand.reserve(job, plan.forecast.utilization.clone(), cx.now);
        let layout = Layout {
            plan,
            variables,
            shardings,
            homes,
            growth,
            is_provisional: false,
            is_outline: false,
            job,
        };
        self.adopt(cx, compiled.fingerprint, layout, incumbent.is_some(), is_recast);
        Some(Adopted { has_created_variables, step: compiled.fingerprint, seconds, left_out })
    }

    /// Makes this a step's plan. If it was chosen only for its speed, the old one is kept to fall back on.
    fn adopt(
        &mut self,
        cx: &mut Context,
        fingerprint: Fingerprint,
        layout: Layout,
        is_for_speed: bool,
        is_recast: bool,
    ) {
        layout.note_room(cx, self.id, fingerprint);
        let entry = self.entry(fingerprint);
        let is_same =
            |old: &Layout| old.plan.root == layout.plan.root && old.plan.machines == layout.plan.machines;
        let is_whole = entry.installation.as_ref().is_none_or(Installation::is_whole);
        let is_same = is_whole && entry.layout.as_ref().is_some_and(is_same);
        let moves_replicas = |old: &Layout| old.plan.precedent.spreads != layout.plan.precedent.spreads;
        if entry.layout.as_ref().is_some_and(moves_replicas) && entry.compiled.reads_a_bucket() {
            entry.tuning.recasts.note_windows_lost(cx.now);
        }
        let old = entry.layout.take().filter(|_| is_for_speed && !is_same);
        entry.tuning.begin_trial(old, is_recast);
        entry.tuning.forecast_seconds = layout.plan.forecast.seconds;
        if is_same {
            cx.demand.release(layout.job);
        }
        (entry.layout, entry.outdated, entry.refusal) = (Some(layout), None, None);
        if !is_same {
            self.phase_out(fingerprint);
        }
    }

    /// Sets the planner to work on a step, if it can be.
    fn plan(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        budget: Budget,
        fingerprint: Fingerprint,
        purpose: Purpose,
    ) -> Result<(), Wait> {
        let compiled = self.entry(fingerprint).compiled.clone();
        let bindings = self.bind(cx, &compiled)?;
        // Rule: a search for a better plan gives up sooner than one for a step that has none, so its failure refuses no step.
        self.entry(fingerprint).refusal.take_if(|it| purpose == Purpose::Needed && !it.was_needed);
        if let Some(refusal) = &self.entry(fingerprint).refusal {
            refusal.check(cx)?;
        }
        self.first_values.await_import(cx, fingerprint)?;
        if !self.can_plan(cx, shards) {
            return Err(Wait::Busy);
        }
        // Variants are chosen by the catalog as it is, so one that no longer fits it is only being tidied away.
        let fits = |(at, bound): (usize, &Option<(_, Homes, _, _)>)| {
            compiled
                .subset(at)
                .is_none_or(|subset| bound.as_ref().is_some_and(|it| it.1.len() == subset.of as usize))
        };
        if !bindings.iter().enumerate().all(fits) {
            return Err(Wait::Busy);
        }
        let declarations = self.declare_variables(cx, budget, &compiled, &bindings)?;
        let entry = self.entry(fingerprint);
        (entry.base, entry.outdated) = (None, None);
        self.uninstall_retired(cx);
        // A step's old plan is no rival to its new one.
        let own = self.entry(fingerprint).route().cloned();
        let is_own = |task| own.as_ref().is_some_and(|route| route.uses(task));
        let new_bytes = declarations.iter().map(Declaration::bytes).fold(0, u64::saturating_add);
        let (id, is_awaited) = (self.id, budget.queued_steps > 0);
        let earlier_tasks = self.earlier_tasks.clone();
        let room_bytes = self.room_for_plan(cx, fingerprint);
        let unfit = self.unfit_tasks(cx, &compiled);
        let entry = self.entry(fingerprint);
        let (bytes, memory_limit) = (entry.footprint.bytes(), entry.footprint.begin_search(room_bytes));
        entry.tuning.begin_search(cx);
        let mut costs = entry.tuning.costs(cx, own.as_ref().map(|route| route.plan));
        if cx.ledger.workspaces.len() > 1 {
            let seed = cx.fresh_id();
            break_ties(&mut costs.contention, cx.cluster().tasks.iter().map(|task| task.id), seed);
        }
        // Most steps that are compiled run only a few times, and the others are soon planned again. But variables stay.
        costs.is_hasty = entry.tuning.pace.plan.is_none() && !bindings.contains(&None);
        let (job, is_needed) = (cx.fresh_id(), purpose == Purpose::Needed);
        let contention = costs.contention.clone();
        costs.earlier_tasks = earlier_tasks;
        if let Some(bytes) = compiled.cramped_bytes {
            let cramped = cx.whole_cluster().tasks.into_iter().filter(|task| task.free_bytes() <= bytes);
            costs.cramped = cramped.map(|task| task.id).collect();
        }
        let inherited = || Some((cx.state(id).precedents.get(fingerprint.0)?, cx.members.growth));
        let precedent = entry.precedent.clone().or_else(|| inherited().filter(|_| cx.now < INHERITED_FOR));
        let precedent = precedent.filter(|_| is_needed || purpose == Purpose::Provisional);
        let is_inherited = precedent.is_some() && entry.precedent.is_none();
        let is_recast = purpose == Purpose::Recast;
        let present = entry.layout.as_ref().filter(|_| is_recast);
        let precedent = precedent.or(present.map(|layout| (layout.plan.precedent.clone(), layout.growth)));
        // A repair uses no task that the last search did not know of, unless it has to.
        let searched_growth = precedent.as_ref().map_or(cx.members.growth, |&(_, growth)| growth);
        let offered = |mut cluster: stepwise_planner::Cluster| {
            cluster.tasks.retain(|task| !unfit.contains(&task.id));
            entry.shortfalls.apply(if new_bytes == 0 {
                cluster
            } else {
                cx.leaving_room(cluster, id, new_bytes)
            })
        };
        let search = Search {
            limits: PlanLimits::new(|limit| cx.limit_in(id, limit)),
            memory_limit: memory_limit.clone(),
            precedent: precedent.map(|(precedent, _)| precedent),
            is_recast,
            job,
            costs,
            incumbent: entry
                .layout
                .as_ref()
                .filter(|_| purpose == Purpose::Faster || is_recast)
                .map(|layout| layout.plan.model.clone()),
            step: compiled.step.clone(),
            cuts: cuts(compiled.step.graph.variables(), &bindings),
            occupancies: occupancies(cx.metadata(id), &bindings, &declarations),
            avoided_links: cx.health.avoided_links(),
            subsets: (0..bindings.len()).map(|at| compiled.subset(at).cloned()).collect(),
            placer: entry.shortfalls.placer(compiled.placer),
            homes: bindings.iter().map(|bound| bound.as_ref().map(|it| it.1.clone())).collect(),
            standbys: bindings
                .iter()
                .map(|bound| bound.as_ref().map_or_else(Vec::new, |it| it.2.clone()))
                .collect(),
            cluster: cx.loaded(offered(cx.cluster()), is_own),
            whole: cx.loaded(offered(cx.whole_cluster()), is_own),
        };
        let work = PlanJob::search(cx, self.id, search, bytes, is_needed, is_awaited);
        let _cancel = work.cancel_on_drop();
        cx.out.at_once(Effect::Plan(Box::new(work)));
        self.entry(fingerprint).shortfalls.has_lacked_workers |= cx.lacks_workers();
        let (growth, used) = (cx.members.growth, cx.shard_bytes());
        self.effort.begin(cx.now);
        Probe::NeededPlanReplacedSearch.hit_if(self.planning.is_some());
        self.planning = Some(Planning {
            job,
            is_needed,
            is_recast,
            is_inherited,
            compiled,
            bindings,
            declarations,
            last_loss: cx.metadata(self.id).last_loss(),
            growth,
            searched_growth,
            used,
            contention,
            memory_limit,
            _cancel,
        });
        Ok(())
    }

    /// What the owner's other compiled steps leave of `compiled_bytes`.
    fn room_for_plan(&self, cx: &Context, fingerprint: Fingerprint) -> u64 {
        let beside = self.compiled_bytes() - self.entries[&fingerprint].footprint.bytes();
        let elsewhere = cx.used_elsewhere(self.id, |it| it.compiled_bytes);
        cx.limit_in(self.id, Limit::CompiledBytes).saturating_sub(beside + elsewhere)
    }

    /// Stops the planner if no session, compile or step holds what it is working on any more.
    pub fn cancel_unwanted_planning(&mut self, cx: &mut Context) {
        let entries = &self.entries;
        let is_unwanted = |planning: &mut Planning| match planning.compiled.original() {
            // Steps hold the original, and not its variant.
            Some(original) => {
                entries.get(&original).is_none_or(|entry| Arc::strong_count(&entry.compiled) == 1)
            }
            // The plan's entry and the planning itself are two.
            None => Arc::strong_count(&planning.compiled) <= 2,
        };
        if self.planning.take_if(is_unwanted).is_some() {
            self.effort.end_search(cx);
        }
    }

    /// Whether a plan that is needed could be begun now. It takes the place of a search for a better one.
    pub(super) fn can_plan(&self, cx: &Context, shards: &Shards) -> bool {
        let is_settled = cx.members.assembled && cx.members.wave.is_none() && shards.are_holders_settled();
        is_settled && self.planning.as_ref().is_none_or(|planning| !planning.is_needed)
    }

    /// `None` unless all of a step's variables exist and can be reached.
    fn bind_all(&self, cx: &Context, compiled: &Compiled) -> Option<Vec<Binding>> {
        self.bind(cx, compiled).ok()?.into_iter().collect()
    }

    fn bind(&self, cx: &Context, compiled: &Compiled) -> Result<Bindings, Wait> {
        let (metadata, variables) = (cx.metadata(self.id), compiled.step.graph.variables());
        let found: Vec<_> = variables.iter().map(|variable| metadata.variable(&variable.name)).collect();
        Wait::gravest(variables.iter().zip(&found).enumerate().map(|(at, (variable, found))| {
            let Some((id, entry)) = *found else { return Ok(()) };
            let existing = &entry.declaration.variable;
            if !variable.same_declaration(existing) {
                return Err(Wait::Hopeless(Error::Graph(variable.redeclared(existing))));
            }
            let needed = entry
                .holdings()
                .filter(|&(shard, _)| compiled.subset(at).is_none_or(|it| it.contains(shard)));
            Wait::gravest(
                needed.map(|(index, task)| reach_holder(cx, self.id, ShardId { variable: id, index }, task)),
            )
        }))?;
        Ok(found
            .into_iter()
            .map(|found| {
                found.map(|(id, entry)| (id, entry.homes.clone(), entry.standbys.clone(), entry.sharding()))
            })
            .collect())
    }
}

impl PlanEntry {
    /// Any old plan will have to do.
    fn refuse(&mut self, refusal: Refusal) {
        if let Some(layout) = &mut self.layout {
            layout.growth = refusal.growth;
            layout.is_provisional = false;
            self.tuning.end_search(&layout.plan.forecast);
        }
        self.refusal = Some(refusal);
    }

    /// Whether other plans took a new plan's tasks while it was being made, and it is small enough to make again.
    fn should_plan_again(&mut self, cx: &Context, plan: &Plan, seen: &BTreeMap<TaskId, f64>) -> bool {
        let own = self.route().map(|route| route.plan);
        let again = self.tuning.lost_races < MOST_LOST_RACES
            && plan.model.instructions() < cx.settings.least_repaired_instructions
            && cx.demand.has_grown_on(&plan.forecast.utilization, seen, own, cx.now);
        self.tuning.lost_races = if again { self.tuning.lost_races + 1 } else { 0 };
        again
    }

    /// Whether the plan that it has still works, and a new one promises too little over it.
    fn keeps_its_plan(&mut self, cx: &Context, old: &Forecast, plan: &Plan, is_recast: bool) -> bool {
        let unseen = self.route().map_or(0.0, |route| self.tuning.recasts.unseen_gain(cx, route, plan));
        let new = &plan.forecast;
        let Some(layout) = self.layout.as_mut().filter(|layout| layout.is_usable(cx)) else { return false };
        let [before, after] = [old, new].map(|it| if is_recast { it.for_recasts } else { it.seconds });
        let changes = self.tuning.is_worth_a_change(cx, before + unseen, after, is_recast);
        tracing::info!(old = before, new = after, unseen, changes, is_recast, "planned a step again");
        layout.plan.forecast = old.clone();
        if is_recast {
            self.tuning.recasts.end(Probe::PlanWasRecast.hit_if(changes), cx.now);
        } else {
            self.tuning.end_search(if changes { new } else { old });
        }
        !changes
    }
}

/// What each of a step's variables is known to store. The `new` ones are those that have no bindings.
fn occupancies(metadata: &Metadata, bindings: &Bindings, new: &[Declaration]) -> Vec<Occupancy> {
    let mut new = new.iter();
    let declarations = bindings.iter().filter_map(|bound| match bound {
        Some((id, ..)) => Some(&*metadata.catalog[id].declaration),
        None => new.next(),
    });
    declarations.map(|it| it.variable.occupancy.clone()).collect()
}

/// The cuts of each of a step's variables. A new one takes those of one like it, so that an optimizer's state can lie
/// beside its table.
pub(super) fn cuts(variables: &[Variable], bindings: &Bindings) -> Vec<Cuts> {
    let cut = bindings.iter().flatten().map(|bound| &bound.3).filter(|sharding| !sharding.cuts().is_empty());
    let cut: BTreeMap<_, _> = cut.map(|sharding| (sharding.uncut(), sharding)).collect();
    let cuts = |(variable, bound): (&Variable, &Option<(_, _, _, Sharding)>)| {
        let like = bound.as_ref().map(|bound| &bound.3).or(cut.get(&variable.sharding().uncut()).copied());
        like.map(Sharding::cuts).cloned().unwrap_or_default()
    };
    variables.iter().zip(bindings).map(cuts).collect()
}
