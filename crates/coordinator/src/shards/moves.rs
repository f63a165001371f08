//! Requests to move shards. A move is a new copy, a hand-over to it, and the end of the old one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::TaskKind;
use stepwise_ledger::catalog::Entry;
use stepwise_ledger::change::Edit;
use stepwise_ledger::workspace::Metadata;
use stepwise_planner::{Cluster, Task, place_copies};
use stepwise_program::TaskId;
use stepwise_protocol::client::{Error, Move, Reply};
use stepwise_protocol::deadline::{CallKind, Waiter};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::{ShardId, WorkspaceId};

use super::Shards;
use super::former_layout::Shift;
use super::sites::Sites;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::wait::{Patience, Stall, Wait};

/// The most moves of shards that may be under way in a workspace, beyond one for each of its shards.
const MOVES_WAITING: usize = 1024;
/// How often a place is sought for a move that is waiting for a machine.
const PLACE_EVERY: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct Moves {
    /// The task that is to become each shard's home. A new leader knows none, and is asked again.
    pub destinations: BTreeMap<ShardId, TaskId>,
    /// The task that is to become each shard's standby. A move of its home cancels that.
    pub standbys: BTreeMap<ShardId, TaskId>,
    waiting: Vec<Waiting>,
    early: Vec<Early>,
    /// The copies that have been asked to make room for another workspace, or to level the shards.
    shifts: BTreeSet<(ShardId, TaskId)>,
    /// The moves that have lost a stream since they were last asked about, and when that stream began.
    undone: Vec<(Caller, Duration)>,
}

#[derive(Debug)]
struct Waiting {
    caller: Caller,
    /// The user who asked for it, since it outlasts the session that did.
    user: Option<String>,
    shards: Vec<(ShardId, TaskId)>,
    /// Each shard's home when the move was asked for.
    homes: Vec<Option<TaskId>>,
    /// Why it cannot go on, if other shards have taken its room.
    lost_room: Option<Error>,
    patience: Patience,
}

/// A move that has nowhere to go until some machine is back, or has found a new leader.
#[derive(Debug)]
struct Early {
    caller: Caller,
    user: Option<String>,
    request: Move,
    /// None if it has waited for the machines to find a new leader. One that has not come by then is not about to.
    patience: Option<Patience>,
    retry_at: Duration,
    /// When it began to wait, and for what.
    stall: (Duration, String),
}

impl Waiting {
    /// What to say when `cause` ends the move. Only [`Error::Unconfirmed`] may be said of one that has changed something.
    fn refusal(&self, metadata: &Metadata, cause: Error) -> Error {
        let has_moved =
            |&(&(shard, to), &before): &_| before != Some(to) && home_of(metadata, shard) == Some(to);
        match self.shards.iter().zip(&self.homes).filter(has_moved).count() {
            0 => cause,
            moved => {
                Error::Unconfirmed(format!("{moved} of {} shards have moved: {cause}", self.shards.len()))
            }
        }
    }
}

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.destinations.is_empty()
            && self.standbys.is_empty()
            && self.waiting.is_empty()
            && self.early.is_empty()
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.waiting.iter().map(|waiting| waiting.caller).chain(self.early.iter().map(|early| early.caller))
    }

    /// The shards that clients are waiting to see moved.
    pub fn asked_shards(&self) -> BTreeSet<ShardId> {
        self.waiting.iter().flat_map(|waiting| &waiting.shards).map(|&(shard, _)| shard).collect()
    }

    /// Whether a copy is on its way to this task, and no client is waiting for that.
    pub fn is_shifting(&self, shard: ShardId, to: TaskId) -> bool {
        self.shifts.contains(&(shard, to)) && !self.is_asked(shard, to)
    }

    /// Whether a client is waiting for a shard to move to this task.
    pub fn is_asked(&self, shard: ShardId, to: TaskId) -> bool {
        self.waiting.iter().any(|it| it.shards.contains(&(shard, to)))
    }

    pub fn call_off_shift(&mut self, shard: ShardId, to: TaskId) {
        self.shifts.remove(&(shard, to));
        for targets in [&mut self.destinations, &mut self.standbys] {
            targets.extract_if(shard..=shard, |_, task| *task == to).for_each(drop);
        }
    }

    /// Notes that all that has been copied to a task since this time must be copied again.
    pub fn note_failed_stream(&mut self, shard: ShardId, to: TaskId, since: Duration) {
        let served = self.waiting.iter().filter(|waiting| waiting.shards.contains(&(shard, to)));
        self.undone.extend(served.map(|waiting| (waiting.caller, since)));
    }
}

impl Shards {
    pub fn begin_move(
        &mut self,
        cx: &Context,
        caller: Caller,
        user: Option<&str>,
        request: &Move,
    ) -> Result<(), Error> {
        let (user, request) = (user.map(Into::into), request.clone());
        let patience = cx.members.assembled.then(|| Patience::new(cx.now));
        let stall = (cx.now, "the machines have yet to find the leader".into());
        self.try_move(cx, Early { caller, user, request, patience, retry_at: cx.now, stall })
    }

    /// Rule: a passing condition is waited out.
    fn try_move(&mut self, cx: &Context, mut early: Early) -> Result<(), Error> {
        match (self.place_move(cx, early.caller, early.user.as_deref(), &early.request), &mut early.patience)
        {
            (Err(Error::Unavailable(_) | Error::Placement(_)), _) if !cx.members.assembled => {}
            (Err(Error::Unavailable(why)), Some(patience)) if !is_to_drained(cx, &early.request) => {
                early.stall.1.clone_from(&why);
                patience.wait_or_fail(Wait::Trouble(cx.now, why), cx.now, &cx.settings).map_or(Ok(()), Err)?
            }
            (outcome, _) => return outcome,
        }
        self.moves.early.push(Early { retry_at: cx.now + PLACE_EVERY, ..early });
        Ok(())
    }

    fn place_move(
        &mut self,
        cx: &Context,
        caller: Caller,
        user: Option<&str>,
        request: &Move,
    ) -> Result<(), Error> {
        Limit::Shards.check(request.shards.len() as u64, cx.limit_in(self.id, Limit::Shards))?;
        let metadata = cx.metadata(self.id);
        let held: usize = metadata.catalog.values().map(|entry| entry.homes.len()).sum();
        let waiting: usize = self.moves.waiting.iter().map(|waiting| waiting.shards.len()).sum();
        let early: usize = self.moves.early.iter().map(|early| early.request.shards.len().max(1)).sum();
        if waiting + early + request.shards.len() > held + MOVES_WAITING {
            return Err(Error::Overloaded("too many moves are under way".into()));
        }
        let find = |(name, index): &(String, u32)| match metadata.variable(name) {
            Some((variable, entry)) if (*index as usize) < entry.homes.len() => {
                Ok(ShardId { variable, index: *index })
            }
            Some(_) => Err(Error::Invalid(format!("'{name}' has no shard {index}"))),
            None => Err(Error::Invalid(format!("there is no variable '{name}'"))),
        };
        let shards = request.shards.iter().map(find).collect::<Result<Vec<_>, _>>()?;
        let tasks = match &request.to {
            Some(name) => vec![named_task(cx, self.id, &shards, name)?; shards.len()],
            None => emptiest_tasks(cx, self.id, &shards)?,
        };
        let pair = |(shard, task): (ShardId, Option<TaskId>)| {
            Ok((shard, task.ok_or_else(|| no_room(metadata, shard))?))
        };
        let homes = shards.iter().map(|&shard| home_of(metadata, shard)).collect();
        let shards = shards.into_iter().zip(tasks).map(pair).collect::<Result<Vec<_>, Error>>()?;
        // A review goes through every shard, so the moves that pile up behind this one wait for the usual time.
        if self.moves.is_empty() && shards.iter().any(|&(shard, to)| home_of(metadata, shard) != Some(to)) {
            self.copies.review_at = cx.now;
        }
        self.moves.destinations.extend(shards.iter().copied());
        self.moves.waiting.push(Waiting {
            caller,
            user: user.map(Into::into),
            shards,
            homes,
            lost_room: None,
            patience: Patience::new(cx.now),
        });
        Ok(())
    }

    /// Gives up the moves of each user who `is_out`, apart from what others have asked for too.
    pub fn withdraw_moves(&mut self, cx: &mut Context, is_out: impl Fn(&Context, &str) -> bool) {
        self.moves.early.retain(|early| !early.user.as_ref().is_some_and(|user| is_out(cx, user)));
        let is_withdrawn = |waiting: &mut Waiting| waiting.user.as_ref().is_some_and(|user| is_out(cx, user));
        let withdrawn = self.moves.waiting.extract_if(.., is_withdrawn);
        let mut unwanted: BTreeSet<_> = withdrawn.flat_map(|waiting| waiting.shards).collect();
        if unwanted.is_empty() {
            return;
        }
        self.moves.waiting.iter().flat_map(|waiting| &waiting.shards).for_each(|it| _ = unwanted.remove(it));
        self.moves.destinations.retain(|&shard, &mut to| !unwanted.contains(&(shard, to)));
        unwanted.into_iter().for_each(|(shard, to)| self.streams.cancel_if_to(shard, to));
        self.drop_failed_streams(cx);
    }

    /// Moves copies for the cluster's own reasons, unless they are going elsewhere already.
    pub fn shift(&mut self, shifts: Vec<Shift>) {
        for Shift { shard, to, is_home } in shifts {
            let targets = if is_home { &mut self.moves.destinations } else { &mut self.moves.standbys };
            if *targets.entry(shard).or_insert(to) == to {
                self.moves.shifts.insert((shard, to));
            }
        }
    }

    /// Takes out of `streams` those for which there is no longer room. Others may have taken it since their ends were chosen.
    ///
    /// Rule: a new copy that nobody has asked for leaves room for steps beside all the streams before it, unless its shard `is_doomed`.
    pub(super) fn give_up_moves_without_room(
        &mut self,
        cx: &Context,
        streams: &mut Vec<(ShardId, TaskId)>,
        is_doomed: impl Fn(ShardId) -> bool,
    ) {
        if streams.is_empty() {
            return;
        }
        let asked: BTreeSet<_> =
            self.moves.waiting.iter().flat_map(|waiting| &waiting.shards).chain(&self.moves.shifts).collect();
        let free = |task: Task| (task.id, task.spec.memory_bytes.saturating_sub(task.used_bytes));
        let (cluster, steps) = (cx.whole_cluster(), cx.tenants.step_rooms.of(self.id));
        let beside_steps = self.leaving_room(cx, cluster.clone(), &steps);
        let [room, room_for_moves, room_beside_steps] =
            [cluster.clone(), cx.leaving_room(cluster, self.id, 0), beside_steps]
                .map(|cluster| BTreeMap::from_iter(cluster.tasks.into_iter().map(free)));
        let (mut taken, mut refused) = (BTreeMap::<_, (u64, u64)>::new(), BTreeSet::new());
        streams.retain(|stream @ (shard, task)| {
            let entry = &cx.metadata(self.id).catalog[&shard.variable];
            let taken = taken.entry(*task).or_default();
            let bytes = taken.0 + entry.declaration.shard_bytes(shard.index);
            let step_bytes = taken.1 + steps.beside_copy(shard.variable, entry, shard.index);
            let is_lagging = || cx.state(self.id).lagging.of(*shard).iter().any(|it| it.task == *task);
            let (needed, room) = if asked.contains(stream) {
                (bytes, &room_for_moves)
            } else if is_doomed(*shard) || is_lagging() {
                (bytes, &room)
            } else {
                (bytes + step_bytes, &room_beside_steps)
            };
            if needed > room.get(task).copied().unwrap_or(0) {
                self.moves.destinations.remove(shard);
                self.moves.standbys.extract_if(*shard..=*shard, |_, to| to == task).for_each(drop);
                refused.insert(*stream);
                return false;
            }
            *taken = (bytes, step_bytes);
            true
        });
        for waiting in &mut self.moves.waiting {
            if let Some(&(shard, _)) = waiting.shards.iter().find(|stream| refused.contains(stream)) {
                waiting.lost_room = Some(no_room(cx.metadata(self.id), shard));
            }
        }
    }

    /// Forgets the destinations that have been reached, and those that cannot be.
    pub(super) fn forget_hopeless_destinations(&mut self, cx: &Context) {
        let catalog = &cx.metadata(self.id).catalog;
        self.moves.destinations.retain(|shard, task| {
            let home = home_of(cx.metadata(self.id), *shard);
            home.is_some_and(|home| home != *task && !cx.members.is_cut(home.machine, task.machine))
                && (cx.can_host(*task) || cx.members.suspicion(*task).is_some())
        });
        self.moves.standbys.retain(|shard, task| {
            let entry =
                catalog.get(&shard.variable).filter(|entry| (shard.index as usize) < entry.homes.len());
            let is_due = |entry: &Entry| {
                entry.homes[shard.index as usize].machine != task.machine
                    && entry.standbys[shard.index as usize] != [*task]
            };
            entry.is_some_and(is_due) && cx.can_host(*task) && !self.moves.destinations.contains_key(shard)
        });
        let Moves { destinations, standbys, shifts, .. } = &mut self.moves;
        shifts.retain(|(shard, to)| destinations.get(shard).or(standbys.get(shard)) == Some(to));
    }

    /// The moves whose work has been undone since the last call, and when that work began.
    pub fn take_undone_moves(&mut self) -> Vec<(Caller, Duration)> {
        std::mem::take(&mut self.moves.undone)
    }

    /// The moves that are waiting for a task that is silent.
    pub fn stalled_moves(&self, cx: &Context) -> Vec<Stall> {
        let stall = |Waiting { caller, shards, .. }: &Waiting| {
            let ends = || shards.iter().filter_map(|&(shard, _)| self.streams.ends(shard)).flatten();
            let (since, why) = cx.silence_among(|suspect| ends().any(|task| suspect.includes(task)))?;
            Some((*caller, since, why))
        };
        self.moves.waiting.iter().filter_map(stall).collect()
    }

    /// Answers the moves that are over, and says what the others are waiting for. `verdict` gives an error for one that
    /// has got nowhere for too long.
    pub fn answer_moves(
        &mut self,
        cx: &mut Context,
        verdict: impl Fn(ConnectionId, Waiter) -> Option<Error>,
    ) -> Vec<(Caller, Wait)> {
        let is_due = |early: &mut Early| cx.members.assembled && cx.now >= early.retry_at;
        for early in Vec::from_iter(self.moves.early.extract_if(.., is_due)) {
            let caller = early.caller;
            self.try_move(cx, early).unwrap_or_else(|error| cx.out.refuse(caller, error));
        }
        let mut waits = Vec::new();
        for early in std::mem::take(&mut self.moves.early) {
            let (Caller { connection, call }, (began, why)) = (early.caller, &early.stall);
            if let Some(error) = verdict(connection, Waiter { call, began: *began, kind: CallKind::Other }) {
                cx.out.refuse(early.caller, error);
            } else {
                waits.push((early.caller, Wait::Trouble(cx.now, why.clone())));
                self.moves.early.push(early);
            }
        }
        for mut waiting in std::mem::take(&mut self.moves.waiting) {
            self.record_arrivals(cx, &waiting);
            let progress = match waiting.lost_room.take() {
                Some(error) => Err(Wait::Hopeless(error)),
                None => {
                    Wait::gravest(waiting.shards.iter().map(|&(shard, to)| self.check_move(cx, shard, to)))
                }
            };
            waits.extend(progress.clone().err().map(|wait| (waiting.caller, wait)));
            let Caller { connection, call } = waiting.caller;
            let spent = verdict(
                connection,
                Waiter { call, began: waiting.patience.arrived(), kind: CallKind::Other },
            );
            match progress.map_err(|wait| waiting.patience.wait_or_fail(wait, cx.now, &cx.settings).or(spent))
            {
                Ok(()) => cx.out.reply(waiting.caller, Ok(Reply::Done)),
                Err(None) => self.moves.waiting.push(waiting),
                Err(Some(error)) => {
                    for &(shard, to) in &waiting.shards {
                        self.moves
                            .destinations
                            .extract_if(shard..=shard, |_, task| *task == to)
                            .for_each(drop);
                    }
                    let error = waiting.refusal(cx.metadata(self.id), error);
                    cx.out.refuse(waiting.caller, error);
                }
            }
        }
        waits
    }

    /// Notes in the catalog which of a move's shards are where it has asked for them, so that they are left there.
    fn record_arrivals(&self, cx: &mut Context, waiting: &Waiting) {
        for &(shard, to) in &waiting.shards {
            let metadata = cx.metadata(self.id);
            if home_of(metadata, shard) == Some(to)
                && metadata.catalog[&shard.variable].asked.get(&shard.index) != Some(&to)
            {
                cx.edit(self.id, Edit::Asked(shard));
            }
        }
    }

    fn check_move(&mut self, cx: &mut Context, shard: ShardId, to: TaskId) -> Result<(), Wait> {
        if cx
            .metadata(self.id)
            .catalog
            .get(&shard.variable)
            .is_none_or(|entry| entry.homes.len() <= shard.index as usize)
        {
            Err(Wait::Hopeless(Error::Invalid(
                "there is no variable to move any more: it was dropped or resharded".into(),
            )))
        } else if self.check_shard(cx, shard)? == to {
            Ok(())
        } else if self.moves.destinations.get(&shard) == Some(&to) {
            self.check_standbys(cx, shard).and(Err(Wait::Busy))
        } else {
            let why = format!("{} could not take the shard, or it has been sent elsewhere", cx.task_name(to));
            Err(Wait::Hopeless(Error::Unavailable(why)))
        }
    }
}

fn home_of(metadata: &Metadata, shard: ShardId) -> Option<TaskId> {
    metadata.catalog.get(&shard.variable)?.homes.get(shard.index as usize).copied()
}

/// Whether a move names a machine that is being drained, or one of its tasks.
fn is_to_drained(cx: &Context, request: &Move) -> bool {
    let is_named = |name: &String| request.to.as_ref() == Some(name);
    let mut drained = cx.machines().filter(|&(machine, _)| cx.is_draining(machine));
    drained.any(|(_, it)| is_named(&it.name) || it.tasks.iter().any(|task| is_named(&task.name)))
}

fn no_room(metadata: &Metadata, shard: ShardId) -> Error {
    let variable = &metadata.catalog[&shard.variable].declaration.variable;
    Error::Placement(
        variable.blame(format!("no parameter task there has room for its shard {}", shard.index)),
    )
}

/// The emptiest parameter task for each shard, on a machine that has no copy of it. None if no task has room, even of those that are away.
fn emptiest_tasks(cx: &Context, id: WorkspaceId, shards: &[ShardId]) -> Result<Vec<Option<TaskId>>, Error> {
    let (metadata, sites) = (cx.metadata(id), Sites::new(cx, id));
    let describe = |&shard: &ShardId| {
        sites.missing_copy(shard, metadata.catalog[&shard.variable].holders(shard.index).collect())
    };
    let copies = Vec::from_iter(shards.iter().map(describe));
    let place = |cluster: Cluster| {
        let mut hosts = cx.leaving_room(cluster, id, 0);
        hosts.tasks.retain(|task| task.spec.kind == TaskKind::Parameter && !cx.is_draining(task.id.machine));
        let tasks = place_copies(&copies, &hosts).into_iter().zip(shards);
        Vec::from_iter(tasks.map(|(task, &shard)| task.or_else(|| spare_holder(cx, metadata, shard))))
    };
    let tasks = place(cx.hosts());
    if tasks.iter().any(|task| task.is_none_or(|task| !cx.can_host(task)))
        && let Some(if_healed) = place(cx.whole_cluster()).into_iter().collect::<Option<Vec<_>>>()
        && let Some(away) = if_healed.into_iter().find(|&task| !cx.can_host(task))
    {
        let name = cx.task_name(away);
        return Err(Error::Unavailable(format!("the move needs {name}, which cannot be reached")));
    }
    Ok(tasks)
}

/// A copy that a shard has beyond its number, such as one that is kept for a save. To move there takes no room.
fn spare_holder(cx: &Context, metadata: &Metadata, shard: ShardId) -> Option<TaskId> {
    let entry = &metadata.catalog[&shard.variable];
    let mut spares = entry.holders(shard.index).skip(entry.copies as usize);
    spares.find(|&task| cx.is_for_shards(task) && !cx.is_draining(task.machine))
}

/// The task of this name, or the best parameter task on the machine of this name. None if there is no room for the shards.
fn named_task(
    cx: &Context,
    id: WorkspaceId,
    shards: &[ShardId],
    name: &str,
) -> Result<Option<TaskId>, Error> {
    let (metadata, mut tasks) = (cx.metadata(id), cx.leaving_room(cx.whole_cluster(), id, 0).tasks);
    tasks.retain(|task| task.spec.name == name || cx.ledger.machines[task.id.machine.index()].name == name);
    if tasks.is_empty() {
        return Err(Error::Invalid(format!("there is no task or machine '{name}'")));
    }
    tasks.retain(|task| cx.can_host(task.id));
    if tasks.is_empty() {
        return Err(Error::Unavailable(format!("{name} cannot be reached, or is being drained")));
    }
    let needed = |task: TaskId| -> u64 {
        let entries = shards.iter().map(|shard| (&metadata.catalog[&shard.variable], shard.index));
        let lacking = entries.filter(|(entry, index)| entry.holders(*index).all(|holder| holder != task));
        lacking.map(|(entry, index)| entry.declaration.shard_bytes(index)).sum()
    };
    tasks.retain(|task| task.spec.name == name || task.spec.kind == TaskKind::Parameter);
    tasks.retain(|task| task.used_bytes.saturating_add(needed(task.id)) <= task.spec.memory_bytes);
    let best = tasks.iter().min_by_key(|task| (needed(task.id), task.used_bytes));
    Ok(best.map(|task| task.id))
}
