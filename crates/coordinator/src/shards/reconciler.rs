//! Works towards the holders that `layout` asks for: opens streams for new copies, the most endangered shard first, and levels
//! the shards when none is in need. `copies` then hands over to the new copies, and drops the old.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_planner::{Cluster, MissingCopy, Task, place_copies};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::coverage::{Probe, count_work};
use stepwise_protocol::{ShardId, VariableId};

use super::Shards;
use super::copies::{Needs, is_rescued};
use super::former_layout::Shift;
use super::layout::{Danger, Transfer, level};
use super::sites::Sites;
use crate::context::Context;
use crate::health::Stutter;
use crate::sharing::tenants::StepRoom;

/// A new copy waits until no parameter machine has arrived for this long, since the next may be a better place.
const QUIET: Duration = Duration::from_secs(1);
/// An endangered shard waits no longer than this for arrivals to end.
const ARRIVALS_AWAITED: Duration = Duration::from_secs(3);
/// New second copies wait this long at most for a saved variable whose drop was undone, so that they do not take its room.
const RETURN_AWAITED: Duration = Duration::from_secs(6);
/// How often a better place is sought for a shard that has all its copies, while none is found and no task arrives.
const SEARCH_EVERY: Duration = Duration::from_secs(1);
/// Shards are levelled once no parameter machine has arrived for this long, so that machines which start together share a round.
const LEVEL_AFTER_ARRIVAL: Duration = Duration::from_millis(200);
/// Levelling also waits this long after a shard has changed its holders for another reason. The time doubles with each round beyond
/// the three that follow an arrival.
const LEVEL_AFTER: Duration = Duration::from_secs(3);
/// The most times that it doubles.
const MOST_DOUBLINGS: u32 = 7;
/// How often the leader looks whether the shards are level, while no parameter machine arrives.
const LEVEL_EVERY: Duration = Duration::from_secs(15);
/// It waits that much longer for each so many pairs of a workspace and a machine.
const PAIRS_A_LOOK: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct Reconciler {
    /// Since when parameter machines have kept arriving.
    arrivals_since: Option<Duration>,
    /// When a new copy first waited for a saved variable that is still without homes since its drop was undone.
    return_awaited_since: Option<Duration>,
    /// When a search last found no better place for any shard, and the cluster's growth then.
    searched_in_vain: Option<(Duration, u64)>,
    /// When some shard last changed its holders.
    pub changed_at: Duration,
    /// When the shards were last found level.
    level_at: Option<Duration>,
    /// When the last round of levelling began, and how many have since a parameter machine arrived.
    rounds: (Duration, u32),
    /// The copies that are being made only to level the shards.
    pub levelling: BTreeSet<(ShardId, TaskId)>,
    /// The tasks that levelling has sent copies to since the shards were last level.
    newcomers: BTreeSet<TaskId>,
}

impl Shards {
    /// Opens the streams that are due. `delayed` are the shards whose clients' moves must wait, and those whose raises must.
    pub(super) fn reconcile(&mut self, cx: &mut Context, needs: &Needs, delayed: [&BTreeSet<ShardId>; 2]) {
        let is_quiet = cx.quiet_of_hosts() >= QUIET;
        let since = &mut self.reconciler.arrivals_since;
        *since = since.or(Some(cx.now)).filter(|_| !is_quiet);
        let is_awaiting = since.is_some_and(|since| cx.now - since < ARRIVALS_AWAITED * cx.slack().factor());
        self.give_up_futile_streams(cx, needs);
        if !cx.members.assembled || !self.streams.can_open(cx.now) {
            return;
        }
        let (mut streams, mut flawed) = self.survey(cx, delayed);
        // Only the choice of a place gains by the wait, and a move has its place already.
        if self.streams.are_short_of_time
            || is_awaiting
                && (!flawed.is_empty() || streams.iter().any(|&(danger, ..)| danger < Danger::Slight))
        {
            flawed.retain(|&danger, _| danger == Danger::Doomed);
            streams.retain(|&(danger, ..)| danger == Danger::Doomed);
            if flawed.is_empty() && streams.is_empty() {
                return;
            }
        }
        // These cost the running steps a restart, and can wait.
        if !is_quiet || needs.has_harried_step {
            flawed.remove(&Danger::Slight);
        }
        let is_any_doomed = flawed.contains_key(&Danger::Doomed);
        for &shard in flawed.get(&Danger::Doomed).into_iter().flatten() {
            for copy in cx.state(self.id).lagging.of(shard) {
                self.try_elsewhere(cx, shard, copy.task);
            }
        }
        let repairs = self.place_new_copies(cx, needs, flawed);
        // These would take the links and the room that a repair needs.
        if is_any_doomed || repairs.iter().any(|&(danger, ..)| danger < Danger::Slight) {
            let abandoned = self.abandon_levelling(cx);
            streams.retain(|&(_, shard, _)| !abandoned.contains(&shard));
        }
        streams.extend(repairs);
        streams.sort_by_key(|&(danger, ..)| danger);
        streams.truncate(self.streams.room());
        let dangers: BTreeMap<_, _> = streams.iter().map(|&(danger, shard, _)| (shard, danger)).collect();
        let mut streams: Vec<_> = streams.into_iter().map(|(_, shard, task)| (shard, task)).collect();
        self.give_up_moves_without_room(cx, &mut streams, |shard| dangers[&shard] == Danger::Doomed);
        streams.into_iter().for_each(|(shard, task)| self.open_stream(cx, shard, task, dangers[&shard]));
        self.level_shards(cx, needs);
    }

    /// The streams whose ends are settled already, and the other shards that have flaws.
    #[expect(clippy::type_complexity)]
    fn survey(
        &mut self,
        cx: &Context,
        [delayed, raised]: [&BTreeSet<ShardId>; 2],
    ) -> (Vec<(Danger, ShardId, TaskId)>, BTreeMap<Danger, Vec<ShardId>>) {
        let (state, sites) = (cx.state(self.id), Sites::new(cx, self.id));
        let (mut streams, mut flawed, mut holders) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (shard, entry) in sites.shards() {
            holders.clear();
            holders.extend(entry.holders(shard.index));
            let danger = sites.layout(entry, shard.index, &holders).danger();
            if danger != Some(Danger::Doomed) {
                self.streams.unfinished.remove(&shard);
            }
            let asked = self.moves.destinations.get(&shard).or(self.moves.standbys.get(&shard)).copied();
            // Rule: a rescue that has set out is finished before any move, which then starts from the new home.
            let is_in_rescue = self.streams.unfinished.contains_key(&shard);
            let destination = asked.filter(|task| !holders.contains(task) && !is_in_rescue);
            // A doomed shard has no time to find out whether the machine that has just failed it is well again.
            let lagging = self.copies.lagging.found(cx, state, shard).filter(|copy| {
                cx.is_good_host(copy.task)
                    && (danger != Some(Danger::Doomed) || copy.version == entry.version_of(shard.index))
            });
            if let Some(copy) = lagging.filter(|_| destination.is_none()) {
                // It has far less to fetch than a new copy, unless that is about to be sealed. Then no stream can open.
                self.streams.cancel_unless_to(shard, copy.task);
            }
            self.streams.note_danger(shard, danger.unwrap_or(Danger::Slight));
            let is_content = danger.is_none() && destination.is_none();
            let is_handing_over = is_rescued(cx, entry, &holders);
            if is_content
                || is_handing_over
                || self.streams.has(shard)
                || !self.is_sound(cx, shard, holders[0])
            {
                continue;
            }
            let is_suspected =
                || state.lagging.of(shard).iter().any(|it| cx.members.suspicion(it.task).is_some());
            match (danger, destination, lagging) {
                (None | Some(Danger::Slight), Some(_), _) if delayed.contains(&shard) => {}
                (danger, Some(task), _) => streams.push((danger.unwrap_or(Danger::Slight), shard, task)),
                (None, None, _) => {}
                (_, None, None) if raised.contains(&shard) => {}
                // It is about to be reinstated.
                (_, None, Some(copy)) if copy.version == entry.version_of(shard.index) => {}
                (Some(danger), None, Some(copy)) => streams.push((danger, shard, copy.task)),
                // A lagging copy's machine or task is about to answer, or to be given up.
                (Some(danger), None, None) if danger > Danger::Doomed && is_suspected() => {}
                // It is about to hand over, and may have other flaws then.
                (Some(Danger::Slight), None, None) if asked.is_some() => {}
                (Some(danger), None, None) => flawed.entry(danger).or_default().push(shard),
            }
        }
        (streams, flawed)
    }

    /// Finds a task for each of these shards whose flaws a new copy can lessen. The most endangered have the first pick of the room.
    fn place_new_copies(
        &mut self,
        cx: &mut Context,
        needs: &Needs,
        flawed: BTreeMap<Danger, Vec<ShardId>>,
    ) -> Vec<(Danger, ShardId, TaskId)> {
        // The workspace's later variables can make way for it only once they have been placed themselves.
        let metadata = cx.metadata(self.id);
        let is_any_returning =
            metadata.catalog.iter().any(|(&id, it)| it.is_returning() && metadata.is_saved(id));
        let since = &mut self.reconciler.return_awaited_since;
        *since = since.or((!flawed.is_empty()).then_some(cx.now)).filter(|_| is_any_returning);
        let is_futile = |(at, growth)| growth == cx.members.growth && cx.now - at < SEARCH_EVERY;
        let Some(&worst) = flawed.keys().next() else { return Vec::new() };
        if self.streams.room() == 0
            || worst > Danger::Doomed && since.is_some_and(|since| cx.now - since < RETURN_AWAITED)
            || worst > Danger::Short
                && (self.reconciler.searched_in_vain.is_some_and(is_futile) || !cx.upkeep.has_turn(self.id))
        {
            return Vec::new();
        }
        let steps = cx.tenants.step_rooms.ample_for(self.id);
        let mut preferred = self.leaving_room(cx, cx.hosts(), &steps);
        cx.upkeep.charge(preferred.tasks.len() + flawed.values().map(Vec::len).sum::<usize>());
        // A copy on a flapping machine restarts the running steps as it comes, and again as it goes.
        preferred.tasks.retain(|task| !needs.has_harried_step || cx.is_good_host(task.id));
        // A machine may have stopped stuttering only because steps no longer use it.
        preferred.tasks.retain(|task| cx.health.stutter(task.id.machine).is_none());
        preferred.tasks.retain(|task| !self.streams.shuns(task.id.machine, cx.now));
        let mut placed = Vec::new();
        for (danger, shards) in flawed {
            let shards = self.place_unfinished(cx, shards, &mut placed);
            let left = self.place_among(cx, (preferred.clone(), &steps), danger, shards, &mut placed);
            // Shards whose homes reach the same machines have the same choice.
            let mut by_reach = BTreeMap::<Vec<_>, Vec<_>>::new();
            for shard in left.into_iter().filter(|_| danger < Danger::Slight) {
                let home = cx.metadata(self.id).catalog[&shard.variable].homes[shard.index as usize];
                by_reach.entry(cx.members.cut_from(home.machine).collect()).or_default().push(shard);
            }
            for (cut_off, shards) in by_reach {
                let hosts = self.last_resorts(cx, needs, danger, &cut_off);
                self.place_among(cx, (hosts, &self.steps_to_spare(cx, danger)), danger, shards, &mut placed);
            }
        }
        self.reconciler.searched_in_vain = placed.is_empty().then_some((cx.now, cx.members.growth));
        placed
    }

    /// Places the doomed shards that some task has a part of already on that task, even if it is being drained. One whose task has
    /// only fallen silent waits for it. Gives the other shards.
    fn place_unfinished(
        &mut self,
        cx: &Context,
        mut shards: Vec<ShardId>,
        placed: &mut Vec<(Danger, ShardId, TaskId)>,
    ) -> Vec<ShardId> {
        let mut cluster = None;
        shards.retain(|&shard| {
            let Some(&(to, _)) = self.streams.unfinished.get(&shard) else { return true };
            let entry = &cx.metadata(self.id).catalog[&shard.variable];
            let is_unfit = |it: TaskId| it.machine == to.machine || cx.members.is_cut(it.machine, to.machine);
            let tasks = &mut cluster.get_or_insert_with(|| cx.whole_cluster()).tasks;
            let Some(task) = tasks.iter_mut().find(|task| task.id == to) else { return true };
            task.used_bytes += entry.declaration.shard_bytes(shard.index);
            if task.used_bytes > task.spec.memory_bytes || entry.holders(shard.index).any(is_unfit) {
                return true;
            }
            if cx.outage(to).is_some() {
                let machine = &cx.members.machines[to.machine.index()];
                return machine.connection.is_none() && !machine.has_fallen_silent;
            }
            if cx.is_for_shards(to) && cx.can_host(to) {
                self.moves.destinations.entry(shard).or_insert(to);
            }
            placed.push((Danger::Doomed, shard, to));
            false
        });
        shards
    }

    pub(super) fn leaving_room(&self, cx: &Context, hosts: Cluster, steps: &StepRoom) -> Cluster {
        let coming =
            self.streams.open.keys().filter_map(|&shard| Some((shard, self.streams.ends(shard)?[1])));
        Sites::new(cx, self.id).leaving_room(hosts, steps, coming)
    }

    /// The workspace's own steps for which even a last resort leaves room.
    fn steps_to_spare(&self, cx: &Context, danger: Danger) -> StepRoom {
        if danger > Danger::Doomed { cx.tenants.step_rooms.of(self.id) } else { StepRoom::default() }
    }

    /// The tasks that can take an endangered shard's copy, if its home is `cut_off` from some machines.
    ///
    /// Rule: preferences choose among destinations, and never prevent a rescue. A shard that is about to be lost goes wherever it fits.
    /// One that can wait still spares the steps, its own and other users'.
    pub(super) fn last_resorts(
        &self,
        cx: &Context,
        needs: &Needs,
        danger: Danger,
        cut_off: &[MachineId],
    ) -> Cluster {
        let mut hosts = cx.cluster();
        if danger > Danger::Doomed {
            hosts = self.leaving_room(cx, hosts, &self.steps_to_spare(cx, danger));
            hosts.tasks.retain(|&Task { id: TaskId { machine, .. }, .. }| {
                let may_stutter = match cx.health.stutter(machine) {
                    // A thin link shows nothing while steps do not use it.
                    Some(Stutter::Likely) => true,
                    Some(Stutter::Certain) => cx.health.is_stuttering(machine, cx.now),
                    None => false,
                };
                !(may_stutter
                    || cx.is_stranded(machine)
                    || needs.has_harried_step && cx.health.flaps(machine))
            });
        }
        hosts.tasks.retain(|task| !cx.is_draining(task.id.machine) && !cut_off.contains(&task.id.machine));
        for Task { id: TaskId { machine, .. }, spare, .. } in &mut hosts.tasks {
            *spare |= cx.health.is_stuttering(*machine, cx.now) || self.streams.shuns(*machine, cx.now);
        }
        hosts
    }

    /// Places what it can of some shards' copies on these hosts, beside those that have been `placed`. Gives the other shards.
    fn place_among(
        &mut self,
        cx: &Context,
        (mut hosts, steps): (Cluster, &StepRoom),
        danger: Danger,
        mut shards: Vec<ShardId>,
        placed: &mut Vec<(Danger, ShardId, TaskId)>,
    ) -> Vec<ShardId> {
        for &(_, shard, task) in placed.iter() {
            if let Ok(at) = hosts.tasks.binary_search_by_key(&task, |it| it.id) {
                let entry = &cx.metadata(self.id).catalog[&shard.variable];
                hosts.tasks[at].used_bytes += entry.declaration.shard_bytes(shard.index)
                    + steps.beside_copy(shard.variable, entry, shard.index);
            }
        }
        // Either of two holders may be the one to replace.
        for attempt in 0..2 {
            let room = self.streams.room().saturating_sub(placed.len());
            let found = self.place_beside_stayers(cx, (&mut hosts, steps), danger, &shards, attempt, room);
            shards.retain(|shard| !found.contains_key(shard));
            placed.extend(found.into_iter().map(|(shard, task)| (danger, shard, task)));
        }
        shards
    }

    /// Places at most so many copies, each beside its shard's `attempt`th best stayers, and charges the hosts for them.
    fn place_beside_stayers(
        &mut self,
        cx: &Context,
        (hosts, steps): (&mut Cluster, &StepRoom),
        danger: Danger,
        shards: &[ShardId],
        attempt: usize,
        most: usize,
    ) -> BTreeMap<ShardId, TaskId> {
        let (sites, catalog) = (Sites::new(cx, self.id), &cx.metadata(self.id).catalog);
        let holders_of = |shard: ShardId| Vec::from_iter(catalog[&shard.variable].holders(shard.index));
        let describe = |&shard: &ShardId| {
            let stayers = sites.layout(&catalog[&shard.variable], shard.index, &holders_of(shard)).stayers();
            let step_bytes = steps.beside_copy(shard.variable, &catalog[&shard.variable], shard.index);
            Some((
                shard,
                MissingCopy { step_bytes, ..sites.missing_copy(shard, stayers.into_iter().nth(attempt)?) },
            ))
        };
        let (shards, missing_copies): (Vec<_>, Vec<_>) = shards.iter().filter_map(describe).unzip();
        if shards.is_empty() || most == 0 {
            return BTreeMap::new();
        }
        count_work(shards.len() + hosts.tasks.len());
        let homes: BTreeSet<_> = catalog.values().flat_map(|entry| &entry.homes).collect();
        let mut chosen: Vec<_> =
            shards.iter().zip(&missing_copies).zip(place_copies(&missing_copies, hosts)).collect();
        // A variable and its state are then in the same round.
        chosen.sort_by_key(|((shard, _), task)| (shard.index, *task));
        let mut found = BTreeMap::new();
        for ((&shard, missing_copy), task) in chosen {
            let (entry, holders) = (&catalog[&shard.variable], holders_of(shard));
            let layout = sites.layout(entry, shard.index, &holders);
            let Some((task, after)) = task.and_then(|it| Some((it, layout.gain(&missing_copy.holders, it)?)))
            else {
                continue;
            };
            let before = layout.least_flaws();
            let is_return = after.exposed < before.exposed && after.draining == before.draining;
            // A slow machine has its standbys back only when it has recovered.
            if danger == Danger::Slight && is_return && cx.health.straggler(task.machine).is_some() {
                continue;
            }
            if found.len() == most {
                break;
            }
            Probe::CopyMovedToAnotherZone.hit_if(before.is_in_one_zone && !after.is_in_one_zone);
            Probe::CopyLeftComputeTask.hit_if(is_return);
            let home = (layout.site)(holders[0]);
            let relieves = self.copies.is_displaced(shard) && !homes.contains(&task);
            let replaces_home =
                home.is_draining || home.is_evacuated || !missing_copy.holders.contains(&holders[0]);
            if cx.is_for_shards(task) && (relieves || replaces_home) {
                self.moves.destinations.entry(shard).or_insert(task);
            }
            let at = hosts.tasks.binary_search_by_key(&task, |it| it.id).expect("it is one of them");
            hosts.tasks[at].used_bytes +=
                entry.declaration.shard_bytes(shard.index) + missing_copy.step_bytes;
            found.insert(shard, task);
        }
        found
    }

    /// Begins a round of levelling, if the shards are at rest and uneven.
    fn level_shards(&mut self, cx: &mut Context, needs: &Needs) {
        let Reconciler { changed_at, level_at, rounds: (last_round, rounds), .. } = self.reconciler;
        let arrived_at = cx.now - cx.quiet_of_hosts();
        let rounds = if arrived_at >= last_round { 0 } else { rounds };
        let calm_since = changed_at.max(arrived_at).max(last_round);
        // Homes, standbys and bytes have a round each, with no rest between.
        let rest = LEVEL_AFTER * (cx.slack().factor() << rounds.saturating_sub(2).min(MOST_DOUBLINGS));
        let is_own_change = !self.reconciler.levelling.is_empty();
        let gathered_at = arrived_at + LEVEL_AFTER_ARRIVAL * cx.slack().factor();
        let due = match rounds {
            0..=2 if is_own_change => gathered_at,
            0 if level_at >= Some(changed_at) => gathered_at,
            0 => gathered_at.max(changed_at + rest),
            _ => calm_since + rest,
        };
        let every = LEVEL_EVERY
            * (1 + cx.ledger.workspaces.len() * cx.members.by_connection.len() / PAIRS_A_LOOK) as u32;
        let is_known_level = level_at.is_some_and(|at| at > calm_since && cx.now - at < every);
        if is_known_level
            || cx.now < due
            || needs.has_harried_step
            || needs.has_long_step
            || !self.moves.is_empty()
            || !self.streams.is_idle()
            || !self.heat.is_idle()
            || self.successors.is_some()
            || cx.members.lacks_room
            || !cx.members.kept_room.is_empty()
            || cx.state(self.id).is_doubted
            || !cx.upkeep.has_turn(self.id)
            || !self.states.are_all_held(cx)
        {
            return;
        }
        let sites = Sites::new(cx, self.id);
        let Reconciler { levelling, newcomers, .. } = &mut self.reconciler;
        newcomers.extend(std::mem::take(levelling).into_iter().map(|(_, to)| to));
        let (mut hosts, groups) = (sites.hosts(newcomers), sites.groups(false));
        hosts.retain(|task, _| !self.streams.shuns(task.machine, cx.now));
        let work = 4 * (cx.ledger.machines.iter().map(|it| it.tasks.len()).sum::<usize>() + hosts.len())
            + self.states.by_copy.len();
        let transfers = level(hosts, &|one, other| sites.are_apart(one, other), &groups, &sites.groups(true));
        cx.upkeep.charge(work);
        if transfers.is_empty() {
            self.reconciler.level_at = Some(cx.now);
            self.reconciler.newcomers.clear();
            return;
        }
        Probe::ShardsLevelled.hit();
        log_in!(info, cx.state(self.id), moves = transfers.len(), "levelling shards");
        let shifts = transfers.into_iter().flat_map(|Transfer { variables, index, to, is_home }| {
            variables.into_iter().map(move |variable| Shift {
                shard: ShardId { variable, index },
                to,
                is_home,
            })
        });
        let shifts: Vec<_> = shifts.collect();
        self.reconciler.levelling = shifts.iter().map(|shift| (shift.shard, shift.to)).collect();
        self.reconciler.rounds = (cx.now, rounds + 1);
        self.shift(shifts);
        self.copies.review_at = cx.now;
    }

    /// Gives up the copies that are only for levelling, unless their shards have since come to need them.
    fn abandon_levelling(&mut self, cx: &mut Context) -> BTreeSet<ShardId> {
        let mut abandoned = BTreeSet::new();
        for (shard, to) in std::mem::take(&mut self.reconciler.levelling) {
            let Some(entry) = cx.metadata(self.id).catalog.get(&shard.variable) else { continue };
            let holders = || entry.holders(shard.index);
            if self.moves.is_shifting(shard, to)
                && holders().count() >= entry.copies as usize
                && holders().all(|task| task != to)
                && holders().any(|task| cx.members.notice(task.machine).is_none())
            {
                self.moves.call_off_shift(shard, to);
                self.close_stream_to(cx, shard, to);
                abandoned.insert(shard);
            }
        }
        abandoned
    }

    /// Keeps levelling from parting a new variable from the one that it is near, which its declaration does not say.
    pub fn keep_together(&self, cx: &mut Context, names: [&str; 2]) {
        let [Some(anchor), Some(follower)] = names.map(|name| cx.metadata(self.id).variable(name)) else {
            return;
        };
        if Sites::new(cx, self.id).are_kin(anchor.1, follower.1) {
            return;
        }
        let homes = [anchor, follower].into_iter().flat_map(|(variable, entry)| {
            entry.shards().map(move |(index, home)| (ShardId { variable, index }, home))
        });
        let asked: Vec<_> = homes.filter(|&(_, home)| cx.is_for_shards(home)).collect();
        asked.into_iter().for_each(|(shard, _)| cx.edit(self.id, Edit::Asked(shard)));
    }

    /// Records that a new variable's homes on compute tasks were asked for. The planner chooses one only if a constraint says so,
    /// if no parameter task is up, or to be beside a shard that is there already.
    pub fn note_new_variable(&self, cx: &mut Context, variable: VariableId) {
        let (sites, entry) = (Sites::new(cx, self.id), &cx.metadata(self.id).catalog[&variable]);
        let mut asked: Vec<_> =
            entry.shards().filter(|&(at, home)| sites.is_exposed(entry, at, home)).collect();
        if asked.is_empty() || !cx.hosts().tasks.iter().any(|task| cx.is_for_shards(task.id)) {
            return;
        }
        let others = sites.shards().filter(|(shard, _)| shard.variable != variable);
        let homes = others.map(|(shard, other)| (shard.index, other, other.homes[shard.index as usize]));
        let stranded: BTreeSet<_> =
            homes.filter(|&(at, other, home)| sites.is_exposed(other, at, home)).map(|it| it.2).collect();
        asked.retain(|(_, home)| !stranded.contains(home));
        asked.into_iter().for_each(|(index, _)| cx.edit(self.id, Edit::Asked(ShardId { variable, index })));
    }
}
