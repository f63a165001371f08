//! Gives up the streams that do more harm than good.
//!
//! A stream whose destination can no longer serve uses up the time in which its shard could have gone elsewhere. And a *luxury*, which
//! nothing requires, is not worth a long pause of the steps.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::ShardId;

use super::Shards;
use super::copies::Needs;
use super::layout::Danger;
use super::streams::{Stream, Streams};
use crate::cluster::notices::Notice;
use crate::context::Context;

/// A copy that nothing requires is given up if its last pass would hold steps back for longer than this.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// It is also given up once that pass has taken this long. So is any other that keeps a machine which has been given notice waiting.
const LONGEST_SEALING: Duration = Duration::from_secs(5);
/// After a machine has been too slow to take such a copy, levelling leaves it out for this long.
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(300);
/// After a shard has failed to get away to a machine, others are preferred for this long.
const FAILURE_REMEMBERED: Duration = Duration::from_secs(20);

impl Shards {
    /// Gives up the streams that lead nowhere or keep others waiting, and decides whether steps must wait for the rest.
    pub(super) fn give_up_futile_streams(&mut self, cx: &mut Context, needs: &Needs) {
        self.drop_failed_streams(cx);
        self.streams.rerouted.retain(|&machine| cx.members.notice(machine).is_some());
        let Streams { unfinished, open, .. } = &mut self.streams;
        unfinished.retain(|shard, &mut (_, until)| cx.now < until && !open.contains_key(shard));
        let is_tight = |stream| notice_of(cx, stream).is_some_and(Notice::is_tight);
        self.streams.are_short_of_time = self.streams.open.values().any(is_tight);
        if self.streams.are_short_of_time {
            // These would share its links. They begin again once it is over.
            let others = self.streams.open.iter().filter(|(_, stream)| stream.danger > Danger::Doomed);
            for (shard, to) in Vec::from_iter(others.map(|(&shard, stream)| (shard, stream.to))) {
                self.close_stream_to(cx, shard, to);
            }
        }
        // No stream can open during the last passes.
        let is_rescue_kept_waiting = self.streams.are_sealing()
            && self.holders.keys().any(|&machine| cx.members.notice(machine).is_some());
        let (mut futile, mut late, mut choices) = (Vec::new(), Vec::new(), BTreeMap::new());
        let slow_links = self.streams.slow_links(cx.now);
        for (&shard, stream) in &self.streams.open {
            let (from, is_doomed) = (stream.from.machine, stream.danger == Danger::Doomed);
            let mut has_choice = || {
                let hosts = choices.entry(from).or_insert_with(|| {
                    self.last_resorts(cx, needs, Danger::Doomed, &Vec::from_iter(cx.members.cut_from(from)))
                });
                let Some(entry) = cx.metadata(self.id).catalog.get(&shard.variable) else { return false };
                let (bytes, ends) = (entry.declaration.shard_bytes(shard.index), [stream.to]);
                hosts.tasks.iter().any(|task| {
                    entry.holders(shard.index).chain(ends).all(|it| it.machine != task.id.machine)
                        && task.used_bytes + bytes <= task.spec.memory_bytes
                })
            };
            // The machine's own link may be what is slow, and its shards then gain nothing by starting again and again.
            let is_late = stream.is_sending()
                && notice_of(cx, stream).is_some_and(Notice::is_too_short)
                && !self.streams.rerouted.contains(&from);
            let is_in_the_way = self.streams.are_sealing()
                && stream.is_sending()
                && stream.pass_time(cx.now) > Some(LONGEST_SEALING);
            // All the others wait for it, and steps would for its last pass. A doomed shard goes by its deadline instead.
            let is_crawling = !is_doomed
                && stream.is_sending()
                && slow_links.contains(&stream.machines())
                && !self.moves.is_asked(shard, stream.to);
            // A doomed shard can move on from a machine that is leaving, and has only this chance to leave its own.
            let is_to_leaver = match notice_of(cx, stream) {
                Some(notice) => {
                    cx.members.notice(stream.to.machine).is_some()
                        && !notice.is_committed()
                        && !notice.was_interrupted()
                        && has_choice()
                }
                None => cx.is_draining(stream.to.machine),
            };
            if is_to_leaver {
                futile.push((shard, stream.to, false));
            } else if is_late && has_choice() {
                late.push((shard, from, stream.to));
            } else if is_crawling && has_choice()
                || is_in_the_way
                    && (is_rescue_kept_waiting && !is_doomed || self.is_luxury(cx, shard, stream))
            {
                futile.push((shard, stream.to, true));
            }
        }
        futile.into_iter().for_each(|(shard, to, is_slow)| self.give_up(cx, shard, to, is_slow));
        for (shard, from, to) in late {
            self.streams.rerouted.insert(from);
            self.give_up(cx, shard, to, false);
            self.try_elsewhere(cx, shard, to);
        }
    }

    /// Gives up the luxuries whose last passes would hold steps back for long, to judge by the round that has ended. Says whether there were any.
    pub(super) fn give_up_slow_luxuries(&mut self, cx: &mut Context) -> bool {
        let is_slow = |(&shard, stream): (&ShardId, &Stream)| {
            (stream.pass_time(cx.now) > Some(LONGEST_PAUSE) && self.is_luxury(cx, shard, stream))
                .then_some((shard, stream.to))
        };
        let slow: Vec<_> = self.streams.open.iter().filter_map(is_slow).collect();
        slow.iter().for_each(|&(shard, to)| self.give_up(cx, shard, to, true));
        !slow.is_empty()
    }

    /// Has a doomed shard's place chosen afresh, and not on the same machine if another will do.
    pub(super) fn try_elsewhere(&mut self, cx: &Context, shard: ShardId, failed: TaskId) {
        self.moves.call_off_shift(shard, failed);
        self.streams.shun(failed.machine, cx.now + FAILURE_REMEMBERED);
    }

    /// Whether a stream's shard is safe and not held up where it is, and neither a client nor another workspace is waiting for it.
    fn is_luxury(&self, cx: &Context, shard: ShardId, stream: &Stream) -> bool {
        let makes_room = || {
            self.moves.is_shifting(shard, stream.to)
                && !self.reconciler.levelling.contains(&(shard, stream.to))
        };
        let is_slow = |machine: MachineId| {
            cx.health.is_crawling(machine)
                || cx.health.is_evacuated(machine)
                || cx.health.holds_steps_up(machine)
        };
        let entry = cx.metadata(self.id).catalog.get(&shard.variable);
        stream.danger == Danger::Slight
            && !self.moves.is_asked(shard, stream.to)
            && !makes_room()
            && entry.is_none_or(|entry| !entry.holders(shard.index).any(|task| is_slow(task.machine)))
    }

    fn give_up(&mut self, cx: &mut Context, shard: ShardId, to: TaskId, is_slow: bool) {
        tracing::debug!(shard.index, to = cx.task_name(to), "gave up a new copy");
        self.close_stream_to(cx, shard, to);
        self.moves.call_off_shift(shard, to);
        if is_slow && !self.streams.shuns(to.machine, cx.now) {
            log_in!(warn, cx.state(self.id), task = cx.task_name(to), "a task is too slow to take a copy");
            self.streams.shun(to.machine, cx.now + SLOWNESS_REMEMBERED);
        }
    }
}

/// The notice within which a stream must end, if its shard would otherwise be lost.
fn notice_of<'a>(cx: &'a Context, stream: &Stream) -> Option<&'a Notice> {
    cx.members.notice(stream.from.machine).filter(|_| stream.danger == Danger::Doomed)
}
