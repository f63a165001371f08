//! Makes new copies of shards while training goes on, from task to task.
//!
//! Each pass of a stream sends the rows that changed during the one before, so passes get shorter. Once they are
//! short, no more steps are launched, a last pass makes the copies exact, and the log makes them standbys. A
//! workspace's streams finish together, so that there is one pause and one new plan. But those of the most endangered shards wait only
//! briefly for the rest, which then go on and finish later. Nor does a missing copy wait long for another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::{MachineId, MachinePlan, TaskId};
use stepwise_protocol::control::{Chore, ChoreError, Command, Install, InstalledPart, Pass};
use stepwise_protocol::{ChoreId, PlanId, ShardId, StreamId, Ticket, Version};

use super::layout::Danger;
use super::{Interruption, Shards};
use crate::cluster::faults::Fault;
use crate::cluster::notices::Notice;
use crate::context::Context;

/// After a round of passes as short as this, the next is the last.
const SHORT_ROUND: Duration = Duration::from_millis(200);
/// The same for shards on a machine that holds steps up, which lose about as much by another round as by the pause.
const SHORT_URGENT_ROUND: Duration = Duration::from_secs(10);
/// The shards of a machine that only stalls wait this long at most for saves to end before they leave it.
const SAVE_AWAITED: Duration = Duration::from_secs(40);
/// Steps that such a machine has brought almost to a stop leave its link to its shards for this long at most.
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(8);
/// They do so at most this often.
const GIVING_WAY_EVERY: Duration = Duration::from_secs(60);
/// How long a round waits for the passes of shards that are in less danger than some other.
const SAFER_AWAITED: Duration = Duration::from_millis(500);
/// How long a missing copy that is ready waits for the passes of others.
const EQUALS_AWAITED: Duration = Duration::from_secs(10);
/// How long running writers are left to commit before the last pass. One that takes longer may never end.
const LONGEST_SETTLING: Duration = Duration::from_secs(5);
/// The same, while a shard's every copy is on a machine that has been given notice, or that holds those writers up.
const LONGEST_SETTLING_ON_NOTICE: Duration = Duration::from_secs(1);
/// The most streams that a workspace has open at once. Each takes a plan on two agents, and the leader often goes through them all.
const MOST_STREAMS: usize = 1024;
/// A destination is slow once its first passes have taken this long, and this many times as long for each byte as another's.
const SLOW_DESTINATION: (Duration, f64) = (Duration::from_secs(5), 10.0);
/// After a stream fails, no other starts for this long.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long steps wait for a stream to take up an interrupted rescue, times the cluster's slack.
const RESUMPTION_AWAITED: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Streams {
    pub open: BTreeMap<ShardId, Stream>,
    /// The machines to which a stream has been given up, and until when others are preferred.
    shunned: BTreeMap<MachineId, Duration>,
    phase: Phase,
    retry_at: Duration,
    /// Whether one has failed since copies were last made. The next may do so too, for ever.
    has_failed: bool,
    /// Whether some doomed shard's machine has a tight notice, as of the last review.
    pub are_short_of_time: bool,
    /// When steps last began to leave a thin link to the streams, and whether they still do.
    given_way_at: Option<Duration>,
    has_right_of_way: bool,
    /// The machines whose doomed shards have been sent elsewhere for being late, during their present notices.
    pub rerouted: BTreeSet<MachineId>,
    /// The rescues that were interrupted: the task that has some of each shard, and until when it is preferred.
    pub unfinished: BTreeMap<ShardId, (TaskId, Duration)>,
    /// The last ticket before the newest copies were made. They cannot answer for an earlier pin.
    pub sealed_at: Ticket,
}

#[derive(Debug)]
pub(super) struct Stream {
    id: StreamId,
    pub from: TaskId,
    pub to: TaskId,
    /// A plan with no instructions, for which the two agents keep a link and watch over it.
    link: PlanId,
    opened_at: Duration,
    pub danger: Danger,
    /// The bytes of its first pass, unless those are unknown or its destination has been found slow before.
    trial_bytes: Option<u64>,
    first_pass_time: Option<Duration>,
    /// Whether it has kept up with the rounds. Only such streams are sealed.
    is_in_round: bool,
    /// Whether its present pass has kept a missing copy waiting for too long.
    is_late: bool,
    pass: Option<ChoreId>,
    /// When its latest pass began, and when one last ended.
    pass_times: (Duration, Duration),
    failure: Option<ChoreError>,
}

impl Stream {
    /// How long its latest pass took, or has taken so far, unless it has fallen out of the rounds.
    pub fn pass_time(&self, now: Duration) -> Option<Duration> {
        let (began, ended) = self.pass_times;
        self.is_in_round.then(|| if self.is_sending() { now } else { ended }.saturating_sub(began))
    }

    pub fn is_sending(&self) -> bool {
        self.pass.is_some()
    }

    pub fn machines(&self) -> [MachineId; 2] {
        [self.from.machine, self.to.machine]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Phase {
    #[default]
    Idle,
    /// When this round began, and how long the one before took.
    Copying(Duration, Option<Duration>),
    /// Since this time, running writers have been left to commit. Readers start again, as do slow writers.
    Settling(Duration),
    Sealing,
}

impl Streams {
    /// Whether no step may be launched.
    pub fn hold_steps(&self) -> bool {
        matches!(self.phase, Phase::Settling(_) | Phase::Sealing)
    }

    /// Whether the last passes have begun. An epoch that is announced now does not list the new copies, so their tasks drop them.
    pub fn are_sealing(&self) -> bool {
        self.phase == Phase::Sealing
    }

    pub fn can_open(&self, now: Duration) -> bool {
        !self.hold_steps() && now >= self.retry_at
    }

    /// How many more may be opened.
    pub fn room(&self) -> usize {
        MOST_STREAMS.saturating_sub(self.open.len())
    }

    pub fn shun(&mut self, machine: MachineId, until: Duration) {
        self.shunned.insert(machine, until);
    }

    pub fn shuns(&self, machine: MachineId, now: Duration) -> bool {
        self.shunned.get(&machine).is_some_and(|&until| now < until)
    }

    pub fn is_idle(&self) -> bool {
        self.phase == Phase::Idle
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.open.contains_key(&shard)
    }

    /// Notes the danger that a shard is in now, if it has a stream.
    pub fn note_danger(&mut self, shard: ShardId, danger: Danger) {
        self.open.entry(shard).and_modify(|stream| stream.danger = danger);
    }

    fn in_round(&self) -> impl Iterator<Item = (ShardId, &Stream)> {
        self.open.iter().filter(|(_, stream)| stream.is_in_round).map(|(&shard, stream)| (shard, stream))
    }

    /// The streams of the shards that are in the most danger, without those that are late if there are others.
    fn foremost(&self) -> impl Iterator<Item = &Stream> {
        let rank = |stream: &Stream| (stream.danger, stream.is_late);
        let first = self.open.values().map(rank).min();
        self.open.values().filter(move |stream| Some(rank(stream)) == first)
    }

    /// Rule: one slow link keeps no other shard short of a copy.
    fn note_late_passes(&mut self, now: Duration) {
        let is_kept_waiting = |it: &Stream| {
            it.danger == Danger::Short && !it.is_sending() && now - it.pass_times.1 >= EQUALS_AWAITED
        };
        if self.open.values().any(is_kept_waiting) {
            self.open
                .values_mut()
                .for_each(|stream| stream.is_late = stream.is_sending() && stream.danger == Danger::Short);
        }
    }

    /// Steps that fill a thin link would leave a stream a fifth of it, and change its rows as fast as it sent them.
    fn review_right_of_way(&mut self, cx: &Context) {
        let is_wanted = self.open.values().any(|it| cx.health.has_collapsed_steps(it.from.machine));
        if is_wanted && self.given_way_at.is_none_or(|at| cx.now - at >= GIVING_WAY_EVERY) {
            self.given_way_at = Some(cx.now);
        }
        self.has_right_of_way =
            is_wanted && self.given_way_at.is_some_and(|at| cx.now - at < LONGEST_GIVING_WAY);
    }

    fn is_round_over(&self, now: Duration) -> bool {
        let has_all_ended = self.in_round().all(|(_, stream)| stream.pass.is_none());
        let Phase::Copying(began, _) = self.phase else { return has_all_ended };
        self.foremost().all(|stream| stream.pass.is_none()) && (has_all_ended || now - began >= SAFER_AWAITED)
    }

    /// The sources and destinations between which first passes crawl. Only another destination of the same source shows that
    /// the source is not to blame.
    pub fn slow_links(&self, now: Duration) -> BTreeSet<[MachineId; 2]> {
        let mut links = BTreeMap::<_, (u64, Duration, bool)>::new();
        for stream in self.open.values() {
            let Some(trial_bytes) = stream.trial_bytes else { continue };
            let (bytes, time, is_sending) = links.entry(stream.machines()).or_default();
            *bytes += trial_bytes;
            *time = stream.first_pass_time.unwrap_or(now - stream.opened_at).max(*time);
            *is_sending |= stream.first_pass_time.is_none();
        }
        let rate = |bytes: u64, time: Duration| bytes as f64 / time.as_secs_f64();
        let mut best = BTreeMap::<_, f64>::new();
        for (&[from, _], &(bytes, time, _)) in links.iter().filter(|(_, (.., is_sending))| !is_sending) {
            let best = best.entry(from).or_default();
            *best = best.max(rate(bytes, time));
        }
        let (least_time, factor) = SLOW_DESTINATION;
        links.retain(|[from, _], &mut (bytes, time, is_sending)| {
            let is_outrun = best.get(from).is_some_and(|&best| best > factor * rate(bytes, time));
            is_sending && time > least_time && is_outrun
        });
        links.into_keys().collect()
    }

    /// The two tasks of a shard's stream, if it has one.
    pub fn ends(&self, shard: ShardId) -> Option<[TaskId; 2]> {
        self.open.get(&shard).map(|stream| [stream.from, stream.to])
    }

    /// Gives up a shard's stream if it goes to any other task than this.
    pub fn cancel_unless_to(&mut self, shard: ShardId, to: TaskId) {
        if let Some(stream) = self.open.get_mut(&shard).filter(|stream| stream.to != to) {
            stream.failure = Some(ChoreError::Gone);
        }
    }

    /// Gives up a shard's stream if it goes to this task, and is no rescue.
    pub fn cancel_if_to(&mut self, shard: ShardId, to: TaskId) {
        if let Some(stream) = self.open.get_mut(&shard).filter(|it| it.to == to && it.danger > Danger::Doomed)
        {
            stream.failure = Some(ChoreError::Gone);
        }
    }

    pub fn awaits(&self, chore: ChoreId) -> bool {
        self.open.values().any(|stream| stream.pass == Some(chore))
    }

    pub fn pass_ended(&mut self, chore: ChoreId, failure: Option<ChoreError>, now: Duration) {
        if let Some(stream) = self.open.values_mut().find(|stream| stream.pass == Some(chore)) {
            (stream.pass, stream.failure, stream.pass_times.1) = (None, failure, now);
            stream.is_late = false;
            stream.first_pass_time.get_or_insert(now - stream.opened_at);
        }
    }

    pub fn interrupt(&mut self, fault: Fault) {
        for Stream { from, to, failure, .. } in self.open.values_mut() {
            let ends = [from.machine, to.machine];
            let is_severed = match fault {
                Fault::LinkBroke(one, other) | Fault::Cut(one, other) => {
                    ends == [one, other] || ends == [other, one]
                }
                _ => fault.stops(*from) || fault.stops(*to),
            };
            if is_severed {
                *failure = Some(ChoreError::Gone);
            }
        }
    }
}

impl Shards {
    /// Whether no step may be launched, because new copies are being made exact, or would otherwise be too late.
    pub fn holds_steps_back(&self) -> bool {
        self.streams.hold_steps() || self.is_short_of_time() || self.streams.has_right_of_way
    }

    /// Whether a rescue may not end within its notice.
    pub fn is_short_of_time(&self) -> bool {
        self.streams.are_short_of_time && !self.streams.is_idle() || !self.streams.unfinished.is_empty()
    }

    /// Whether a shard is on its way off a machine that has been given notice, and has no other copy.
    ///
    /// Rule: no client's call makes such a stream begin again.
    pub fn is_rescuing(&self) -> bool {
        self.streams.open.values().any(|stream| stream.danger == Danger::Doomed)
            || !self.streams.unfinished.is_empty()
    }

    /// The machines that have some of an interrupted rescue.
    pub fn unfinished_destinations(&self) -> impl Iterator<Item = MachineId> {
        self.streams.unfinished.values().map(|(task, _)| task.machine)
    }

    /// Notes that a machine with notice was sending a shard to this task, which should have some of it.
    pub fn note_unfinished_rescue(&mut self, cx: &Context, shard: ShardId, to: TaskId) {
        self.streams.unfinished.insert(shard, (to, cx.now + RESUMPTION_AWAITED * cx.slack().factor()));
    }

    pub(super) fn open_stream(&mut self, cx: &mut Context, shard: ShardId, to: TaskId, danger: Danger) {
        let entry = &cx.metadata(self.id).catalog[&shard.variable];
        // A doomed shard's newer copy was begun before that machine's notice came, so it should outlast the home.
        let spare = entry.holders(shard.index).skip(entry.copies as usize).last();
        let (home, made_at) =
            (entry.homes[shard.index as usize], |task| self.states.made_at.get(&(shard, task)));
        let is_better = |&task: &TaskId| self.is_sound(cx, shard, task) && made_at(task) >= made_at(home);
        let from = spare.filter(|_| danger == Danger::Doomed).filter(is_better).unwrap_or(home);
        let bytes = entry.declaration.shard_bytes(shard.index);
        tracing::debug!(variable = entry.name(), shard.index, to = cx.task_name(to), "copying a shard");
        let link = PlanId(cx.fresh_id());
        // The seed keeps it apart from an earlier leader's, whose pieces may still be on their way.
        let id = StreamId(cx.leadership.seed.wrapping_add(link.0));
        for (machine, peer) in [(from.machine, to.machine), (to.machine, from.machine)] {
            if machine != peer {
                let plan =
                    InstalledPart::Whole(MachinePlan { peers: vec![peer], ..MachinePlan::default() }.into());
                let addresses = vec![(peer, cx.members.machines[peer.index()].address.clone())];
                let install = Install {
                    workspace: self.id,
                    id: link,
                    variables: Vec::new(),
                    plan,
                    addresses,
                    stamp: None,
                };
                cx.command(machine, Command::Install(Box::new(install)));
            }
        }
        cx.incoming.insert(id, (to, bytes));
        if let Some(notice) = &mut cx.members.machines[from.machine.index()].notice {
            notice.shard_bytes.insert((self.id, shard), bytes);
        }
        let is_catching_up = cx.state(self.id).lagging.of(shard).iter().any(|copy| copy.task == to);
        let trial_bytes = (!is_catching_up && !self.streams.shuns(to.machine, cx.now)).then_some(bytes);
        self.streams.open.insert(
            shard,
            Stream {
                id,
                from,
                to,
                link,
                opened_at: cx.now,
                danger,
                trial_bytes,
                first_pass_time: None,
                is_in_round: true,
                is_late: false,
                pass: None,
                pass_times: (cx.now, cx.now),
                failure: None,
            },
        );
        self.streams.phase = Phase::Copying(cx.now, None);
        self.begin_pass(cx, shard);
    }

    /// Begins the next round of passes once the last is over. `has_writers` says whether any running step writes.
    #[must_use]
    pub fn advance_streams(
        &mut self,
        cx: &mut Context,
        has_writers: bool,
        is_saving: bool,
    ) -> Option<Interruption> {
        self.streams.review_right_of_way(cx);
        if self.streams.phase == Phase::Idle {
            return None;
        }
        self.drop_failed_streams(cx);
        if matches!(self.streams.phase, Phase::Copying(..)) {
            self.streams.note_late_passes(cx.now);
        }
        if !self.streams.is_round_over(cx.now) {
            return None;
        }
        let is_urgent =
            self.streams.foremost().all(|stream| cx.health.holds_steps_up_badly(stream.from.machine));
        if let Phase::Copying(began, before) = self.streams.phase {
            let took = cx.now - began;
            // A save would make the pause longer, and keep the old copies until another epoch.
            let can_wait = |(&shard, it): (&ShardId, &Stream)| {
                (it.danger, self.moves.is_asked(shard, it.to)) == (Danger::Slight, false)
                    && cx.health.holds_steps_up(it.from.machine)
                    && cx.now - it.opened_at < SAVE_AWAITED
            };
            let open = &self.streams.open;
            if is_saving && !is_urgent && !open.is_empty() && open.iter().all(can_wait) {
                self.streams.phase = Phase::Copying(began, None);
                return None;
            }
            self.streams.open.values_mut().for_each(|stream| stream.is_in_round &= stream.pass.is_none());
            if self.streams.foremost().any(|stream| !stream.is_in_round) {
                self.begin_round(cx, Phase::Copying(cx.now, None));
                return None;
            }
            // If rounds have stopped shrinking, the pause will never be shorter than now.
            let short = if is_urgent { SHORT_URGENT_ROUND } else { SHORT_ROUND };
            if took > short && before.is_none_or(|before| 4 * took < 3 * before) {
                self.begin_round(cx, Phase::Copying(cx.now, Some(took)));
                return None;
            }
            if self.give_up_slow_luxuries(cx) {
                // The rest have waited for those, and have that much to catch up on.
                self.begin_round(cx, Phase::Copying(cx.now, None));
                return None;
            }
            self.streams.phase = Phase::Settling(cx.now);
        }
        let are_sources_sure = self.streams.in_round().all(|(shard, at)| {
            self.states.is_held(shard, at.from) && !self.aborting.contains_key(&at.from.machine)
        });
        let is_doomed = self.streams.foremost().any(|stream| stream.danger == Danger::Doomed);
        let longest_settling =
            if is_doomed || is_urgent { LONGEST_SETTLING_ON_NOTICE } else { LONGEST_SETTLING };
        match self.streams.phase {
            Phase::Sealing => {
                let is_for_drain = self.are_streams_for_drain(cx);
                self.record_new_copies(cx);
                return Some(if is_for_drain {
                    Interruption::DrainsHolders
                } else {
                    Interruption::NewHolders
                });
            }
            _ if self.streams.open.is_empty() => self.streams.phase = Phase::Idle,
            _ if self.streams.in_round().next().is_none() => {
                self.streams.phase = Phase::Copying(cx.now, None)
            }
            _ if !has_writers && are_sources_sure => self.begin_round(cx, Phase::Sealing),
            Phase::Settling(since) if has_writers && cx.now - since >= longest_settling => {
                let is_for_drain = self.are_streams_for_drain(cx) && !self.streams.has_failed;
                return Some(if is_for_drain {
                    Interruption::DrainsSlowWriters
                } else {
                    Interruption::SlowWriters
                });
            }
            _ => {}
        }
        None
    }

    fn are_streams_for_drain(&self, cx: &Context) -> bool {
        self.streams.in_round().any(|(shard, _)| self.is_copied_for_drain(cx, shard))
    }

    /// Gives up every stream. The caller starts a new epoch.
    pub(super) fn close_streams(&mut self, cx: &mut Context) {
        self.streams.phase = Phase::Idle;
        for (shard, stream) in std::mem::take(&mut self.streams.open) {
            self.close_stream(cx, shard, &stream);
        }
    }

    pub fn drop_failed_streams(&mut self, cx: &mut Context) {
        let catalog = &cx.metadata(self.id).catalog;
        let has_failed = |shard: &ShardId, stream: &mut Stream| {
            let holds = |task| {
                catalog.get(&shard.variable).is_some_and(|it| it.holders(shard.index).any(|at| at == task))
            };
            stream.failure.is_some() || !holds(stream.from) || holds(stream.to)
        };
        for (shard, stream) in self.streams.open.extract_if(.., has_failed).collect::<Vec<_>>() {
            (self.streams.retry_at, self.streams.has_failed) = (cx.now + RETRY_AFTER, true);
            self.close_stream(cx, shard, &stream);
            self.moves.note_failed_stream(shard, stream.to, stream.opened_at);
            if stream.danger == Danger::Doomed {
                self.try_elsewhere(cx, shard, stream.to);
                if stream.failure == Some(ChoreError::Gone)
                    && cx.members.notice(stream.from.machine).is_some_and(Notice::is_committed)
                {
                    self.note_unfinished_rescue(cx, shard, stream.to);
                }
            }
            if let Some(ChoreError::Invalid(why)) = stream.failure {
                tracing::warn!(task = cx.task_name(stream.to), why, "a task cannot take a copy");
                self.moves.destinations.remove(&shard);
                self.moves.standbys.remove(&shard);
            }
        }
    }

    /// Gives up a shard's stream if it goes to this task. That is no failure, so others may open at once.
    pub(super) fn close_stream_to(&mut self, cx: &mut Context, shard: ShardId, to: TaskId) {
        let closed = self.streams.open.extract_if(shard..=shard, |_, stream| stream.to == to).next();
        closed.into_iter().for_each(|(_, stream)| self.close_stream(cx, shard, &stream));
    }

    fn close_stream(&self, cx: &mut Context, shard: ShardId, stream: &Stream) {
        cx.incoming.remove(&stream.id);
        stream.pass.inspect(|chore| _ = cx.chores.remove(chore));
        for end in [stream.from, stream.to] {
            cx.send_chore(self.id, end, (shard, Version::default()), |_| Chore::CloseStream(stream.id));
            cx.command(end.machine, Command::Uninstall(self.id, stream.link));
        }
    }

    fn begin_round(&mut self, cx: &mut Context, phase: Phase) {
        self.streams.phase = phase;
        if phase != Phase::Sealing {
            self.streams.open.values_mut().for_each(|stream| stream.is_in_round = stream.pass.is_none());
        }
        for shard in self.streams.in_round().map(|(shard, _)| shard).collect::<Vec<_>>() {
            self.begin_pass(cx, shard);
        }
    }

    fn begin_pass(&mut self, cx: &mut Context, shard: ShardId) {
        let (entry, stream) = (&cx.metadata(self.id).catalog[&shard.variable], &self.streams.open[&shard]);
        let variable = &entry.declaration.variable;
        let (rows, mut shape) = (variable.sharding().range(shard.index), variable.shape.clone());
        shape.first_mut().into_iter().for_each(|length| *length = rows.len());
        let pass = Pass {
            is_sparse: variable.is_sparse(),
            elastic: (variable.is_elastic && !variable.is_sparse())
                .then(|| Box::new((variable.init.clone(), variable.shape.clone()))),
            stream: stream.id,
            from: stream.from,
            dtype: variable.dtype,
            shape,
            first_row: rows.start,
            is_last: self.streams.phase == Phase::Sealing,
            is_urgent: cx.health.holds_steps_up(stream.from.machine),
        };
        let chore =
            self.give_chore(cx, stream.to, (shard, entry.version_of(shard.index)), |_| Chore::Copy(pass));
        self.streams.open.entry(shard).and_modify(|it| (it.pass, it.pass_times.0) = (Some(chore), cx.now));
    }

    /// No step has run since the last passes began. Nothing is entrusted to the new copies until the next epoch's
    /// inventory has found them.
    fn record_new_copies(&mut self, cx: &mut Context) {
        let sealed: Vec<_> = self.streams.in_round().map(|(shard, stream)| (shard, stream.to)).collect();
        sealed.iter().for_each(|&(shard, to)| self.close_stream_to(cx, shard, to));
        self.streams.phase =
            if self.streams.open.is_empty() { Phase::Idle } else { Phase::Copying(cx.now, None) };
        self.streams.sealed_at = cx.state(self.id).ticket;
        self.streams.has_failed &= sealed.is_empty();
        tracing::info!(workspace = cx.metadata(self.id).name, shards = sealed.len(), "made new copies");
        for (shard, to) in sealed {
            let holders =
                cx.metadata(self.id).catalog[&shard.variable].holders(shard.index).chain([to]).collect();
            self.set_holders(cx, shard, holders);
            self.states
                .made_at
                .insert((shard, to), cx.metadata(self.id).catalog[&shard.variable].version_of(shard.index));
        }
        self.note_new_holders(cx.now);
    }
}
