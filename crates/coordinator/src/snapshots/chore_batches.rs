//! Runs a chore on each of some shards, at versions that are committed and pinned, and gathers the outputs.
//!
//! Every copy of a shard has each committed version, so a read need not wait to learn whether a silent task is lost. It is *hedged*:
//! another copy is asked too, and the first answer counts. Later reads avoid that task until it has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::workspace::Metadata;
use stepwise_program::TaskId;
use stepwise_protocol::client::{Error, SaveProgress};
use stepwise_protocol::control::{Chore, ChoreError, ChoreOutput};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{ChoreId, ShardId, Version, WorkspaceId};

use super::store_watch::StoreWatch;
use crate::TICK;
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::shards::Shards;
use crate::wait::{Patience, Wait};

stepwise_tensor::id! {
    /// A save's or a read's work on the shards.
    ChoreBatchId(u64)
}

/// How soon a task that lacked its shard, or room for a read, is asked again. By then the leader has usually learnt why it lacked a shard.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A small read is hedged once its task has been asked this long ago. A large one is only if its task is suspected.
const HEDGE_AFTER: Duration = Duration::from_millis(200);

/// A chore batch's business with one shard.
#[derive(Debug)]
pub struct ShardChore {
    pub shard: ShardId,
    pub version: Version,
    /// With none, the shard need only be there.
    pub chore: Option<Chore>,
    pub output: Option<ChoreOutput>,
}

#[derive(Debug)]
struct ChoreBatch {
    shard_chores: Vec<ShardChore>,
    unsent: Vec<usize>,
    outstanding: usize,
    /// How many may be outstanding.
    slots: usize,
    /// The workspace whose share of the store it takes, if it is a save.
    saver: Option<WorkspaceId>,
    patience: Patience,
    /// When all the unsent shard chores' shards were last looked for.
    looked_at: Duration,
    /// The last chore that failed, and when.
    failure: Option<(ChoreError, Duration)>,
    /// The shard chores that the store has failed. They are sent again when [`ChoreBatches::pass_news_of_store`] says so.
    stalled: Vec<usize>,
    /// What has happened at the store since that was last called: the bytes of each success, or a failure.
    store_news: Vec<Result<u64, String>>,
    /// How often each shard chore's task has said that it lacks the version.
    times_gone: BTreeMap<usize, u32>,
    /// How far each shard chore of a save has come.
    progress: BTreeMap<usize, SaveProgress>,
}

/// A shard chore that a task has been given.
#[derive(Clone, Copy, Debug)]
struct Given {
    task: TaskId,
    batch: ChoreBatchId,
    shard_chore: usize,
    at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct ChoreBatches {
    chore_batches: BTreeMap<ChoreBatchId, ChoreBatch>,
    chores: BTreeMap<ChoreId, Given>,
    /// The unanswered chores that have been hedged. They do not count as outstanding, and may outlast their batches.
    hedged: BTreeMap<ChoreId, Given>,
    /// When chores were last looked through for that.
    hedged_at: Duration,
    /// What chore batches have been found waiting for, since [`Self::take_waits`] was last called.
    waits: Vec<(ChoreBatchId, Wait)>,
}

/// The positions of the shard chores, taking one from each machine in turn. Neighbouring shards share a machine, so in their own order
/// the few that may work at once would all be on a few machines, and would use only those machines' links.
fn machine_by_machine(metadata: &Metadata, shard_chores: &[ShardChore]) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    let turn = |ShardChore { shard, .. }: &ShardChore| {
        let homes = metadata.catalog.get(&shard.variable).map(|entry| &entry.homes);
        let machine = homes.and_then(|homes| homes.get(shard.index as usize)).map(|home| home.machine);
        *counts.entry(machine).and_modify(|count| *count += 1).or_insert(0)
    };
    let turns: Vec<usize> = shard_chores.iter().map(turn).collect();
    let mut positions = Vec::from_iter(0..shard_chores.len());
    positions.sort_by_key(|&position| turns[position]);
    positions
}

impl ChoreBatch {
    fn note_progress(&mut self, shard_chore: usize, progress: SaveProgress) {
        let before = self.progress.insert(shard_chore, progress).unwrap_or_default();
        if progress.written_bytes > before.written_bytes {
            self.store_news.push(Ok(progress.written_bytes - before.written_bytes));
        }
    }

    fn is_out_despite_crowd(&self) -> bool {
        self.outstanding > 0 && matches!(self.failure, Some((ChoreError::Crowded, _)))
    }

    fn is_full(&self) -> bool {
        self.outstanding >= self.slots
    }
}

impl ChoreBatches {
    pub fn start(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        shard_chores: Vec<ShardChore>,
        patience: Patience,
    ) -> ChoreBatchId {
        let id = ChoreBatchId(cx.fresh_id());
        let unsent = machine_by_machine(cx.metadata(workspace), &shard_chores);
        let (failure, stalled, store_news, progress) = Default::default();
        let looked_at = cx.now;
        let chore_batch = ChoreBatch {
            slots: cx.settings.chores_at_once,
            saver: shard_chores
                .iter()
                .any(|shard_chore| matches!(shard_chore.chore, Some(Chore::Save(_))))
                .then_some(workspace),
            shard_chores,
            unsent,
            outstanding: 0,
            patience,
            looked_at,
            failure,
            stalled,
            store_news,
            times_gone: BTreeMap::new(),
            progress,
        };
        self.chore_batches.insert(id, chore_batch);
        id
    }

    pub fn cancel(&mut self, cx: &mut Context, id: ChoreBatchId) {
        self.chore_batches.remove(&id);
        for (chore, _) in self.chores.extract_if(.., |_, given| given.batch == id) {
            cx.chores.remove(&chore);
        }
    }

    pub fn batch_of(&self, chore: ChoreId) -> Option<ChoreBatchId> {
        self.chores.get(&chore).map(|given| given.batch)
    }

    /// How many shards a chore batch concerns.
    pub fn shards_in(&self, id: ChoreBatchId) -> usize {
        self.chore_batches[&id].shard_chores.len()
    }

    /// The task of each shard that is being saved.
    pub fn saving_tasks(&self) -> impl Iterator<Item = TaskId> {
        let saves = self.chores.values().filter(|given| self.chore_batches[&given.batch].saver.is_some());
        saves.map(|given| given.task)
    }

    pub fn has_found_spent(&self, id: ChoreBatchId) -> bool {
        self.chore_batches
            .get(&id)
            .is_some_and(|chore_batch| matches!(chore_batch.failure, Some((ChoreError::Spent, _))))
    }

    /// Whether a task has lacked a shard chore's version at all.
    pub fn has_missed_version(&self, id: ChoreBatchId) -> bool {
        self.chore_batches[&id].times_gone.values().any(|&times| times > 0)
    }

    /// Whether a task has lacked a shard chore's version again, after the leader had time to hear of any fault. Its copy was then made
    /// after that version, which a new leader cannot know.
    pub fn has_lost_version(&self, id: ChoreBatchId) -> bool {
        self.chore_batches.get(&id).is_some_and(|batch| batch.times_gone.values().any(|&times| times > 1))
    }

    /// Tells `watch` how the store has treated a save's chores, and lets those that it failed go again if it is time.
    pub fn pass_news_of_store(&mut self, id: ChoreBatchId, watch: &mut StoreWatch, now: Duration) {
        let chore_batch = self.chore_batches.get_mut(&id).expect("a chore batch is run until it ends");
        for news in chore_batch.store_news.drain(..) {
            match news {
                Ok(bytes) => watch.note_success(bytes, now),
                Err(why) => watch.note_failure(why, now),
            }
        }
        if watch.may_retry(now) {
            chore_batch.unsent.splice(..0, chore_batch.stalled.drain(..));
        }
    }

    pub fn progress(&self, id: ChoreBatchId) -> SaveProgress {
        let shard_chores =
            || self.chore_batches.get(&id).into_iter().flat_map(|chore_batch| chore_batch.progress.values());
        let written_bytes = shard_chores().map(|shard_chore| shard_chore.written_bytes).sum();
        SaveProgress {
            written_bytes,
            left_bytes: shard_chores().map(|shard_chore| shard_chore.left_bytes).sum(),
        }
    }

    pub fn save_progressed(&mut self, chore: ChoreId, progress: SaveProgress) {
        if let Some(given) = self.chores.get(&chore)
            && let Some(chore_batch) = self.chore_batches.get_mut(&given.batch)
        {
            chore_batch.note_progress(given.shard_chore, progress);
        }
    }

    /// The chore batches that are waiting only for tasks that are silent, with since when and why. Among many tasks some are
    /// always late, and the batch gets on meanwhile. One that has no chore out is waiting for its shards' homes to answer.
    pub fn stalled(&self, cx: &Context, shards: &Shards) -> BTreeMap<ChoreBatchId, (Duration, String)> {
        let (mut stalled, mut moving) = (BTreeMap::new(), BTreeSet::new());
        for &Given { task, batch: id, .. } in self.chores.values() {
            match cx.silence_among(|suspect| suspect.includes(task)) {
                Some(silence) => drop(stalled.insert(id, silence)),
                None => drop(moving.insert(id)),
            }
        }
        stalled.retain(|id, _| !moving.contains(id));
        for (&id, batch) in self.chore_batches.iter().filter(|(_, batch)| batch.outstanding == 0) {
            let silences = batch.unsent.iter().map(|&at| shards.silence_of(cx, batch.shard_chores[at].shard));
            let latest = silences.collect::<Option<Vec<_>>>().into_iter().flatten().max();
            stalled.extend(latest.map(|silence| (id, silence)));
        }
        stalled
    }

    pub fn take_waits(&mut self) -> Vec<(ChoreBatchId, Wait)> {
        std::mem::take(&mut self.waits)
    }

    pub fn clear(&mut self, cx: &mut Context) {
        self.chore_batches.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.cancel(cx, id));
    }

    /// Takes back the chores that a fault has ended, to give them again when their shards are back.
    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        for (chore, given) in self.chores.extract_if(.., |_, given| fault.stops(given.task)) {
            cx.chores.remove(&chore);
            let chore_batch = self
                .chore_batches
                .get_mut(&given.batch)
                .expect("cancelling a chore batch forgets its chores");
            chore_batch.outstanding -= 1;
            chore_batch.unsent.push(given.shard_chore);
        }
        for (chore, _) in self.hedged.extract_if(.., |_, given| fault.stops(given.task)) {
            cx.chores.remove(&chore);
        }
    }

    /// The copy to read from, if any can answer and is not late with an earlier read.
    fn prompt_holder(&self, cx: &Context, shards: &Shards, wanted: &ShardChore) -> Option<TaskId> {
        let mut holders = shards.ready_holders(cx, wanted.shard, wanted.version);
        holders.find(|&task| self.hedged.values().all(|given| given.task != task))
    }

    /// Has the reads that are late asked of another copy, where there is one.
    pub fn hedge_reads(&mut self, cx: &Context, shards: &Shards) {
        if self.chores.is_empty() || cx.now - self.hedged_at < TICK / 2 {
            return;
        }
        self.hedged_at = cx.now;
        let late_tasks = BTreeSet::from_iter(self.hedged.values().map(|given| given.task));
        let is_due = |_: &_, given: &mut Given| {
            let wanted = &self.chore_batches[&given.batch].shard_chores[given.shard_chore];
            let is_late = match wanted.chore {
                Some(Chore::Read(_)) => cx.now - given.at >= HEDGE_AFTER || late_tasks.contains(&given.task),
                Some(Chore::Deposit(_)) => cx.outage(given.task).is_some(),
                _ => false,
            };
            let is_other = |task| task != given.task && !late_tasks.contains(&task);
            is_late && shards.ready_holders(cx, wanted.shard, wanted.version).any(is_other)
        };
        for (chore, given) in Vec::from_iter(self.chores.extract_if(.., is_due)) {
            Probe::ReadHedged.hit();
            let chore_batch = self.chore_batches.get_mut(&given.batch).expect("it had a chore");
            chore_batch.outstanding -= 1;
            chore_batch.unsent.push(given.shard_chore);
            self.hedged.insert(chore, given);
        }
    }

    /// Takes the rows that a task has given late, unless another has given them first. A parcel is let go, since it has no reader.
    fn hedged_chore_ended(
        &mut self,
        cx: &mut Context,
        late: Given,
        outcome: Result<ChoreOutput, ChoreError>,
    ) {
        let (Some(chore_batch), Ok(rows @ ChoreOutput::Rows(_))) =
            (self.chore_batches.get_mut(&late.batch), outcome)
        else {
            return;
        };
        chore_batch.shard_chores[late.shard_chore].output = Some(rows);
        chore_batch.unsent.retain(|&unsent| unsent != late.shard_chore);
        let is_twin = |_: &_, it: &mut Given| (it.batch, it.shard_chore) == (late.batch, late.shard_chore);
        for (twin, _) in self.chores.extract_if(.., is_twin) {
            cx.chores.remove(&twin);
            chore_batch.outstanding -= 1;
        }
    }

    pub fn chore_ended(
        &mut self,
        cx: &mut Context,
        chore: ChoreId,
        outcome: Result<ChoreOutput, ChoreError>,
    ) {
        if let Some(late) = self.hedged.remove(&chore) {
            return self.hedged_chore_ended(cx, late, outcome);
        }
        let Some(Given { batch, shard_chore, .. }) = self.chores.remove(&chore) else { return };
        let (chore_batch, now) = (
            self.chore_batches.get_mut(&batch).expect("cancelling a chore batch forgets its chores"),
            cx.now,
        );
        chore_batch.outstanding -= 1;
        match outcome {
            Ok(output) => {
                if let ChoreOutput::Saved { parts, .. } = &output {
                    let written_bytes = parts.iter().map(|part| part.bytes).sum();
                    chore_batch.note_progress(shard_chore, SaveProgress { written_bytes, left_bytes: 0 });
                }
                chore_batch.shard_chores[shard_chore].output = Some(output);
                chore_batch.patience = Patience::new(now);
            }
            Err(ChoreError::Store(why)) => {
                chore_batch.stalled.push(shard_chore);
                chore_batch.store_news.push(Err(why));
            }
            Err(error) => {
                *chore_batch.times_gone.entry(shard_chore).or_default() +=
                    u32::from(error == ChoreError::Gone);
                chore_batch.unsent.push(shard_chore);
                chore_batch.failure = Some((error, now));
            }
        }
    }

    /// Sends the chores that can be sent. Once the chore batch is over, forgets it and gives its outcome.
    pub fn run(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        id: ChoreBatchId,
    ) -> Option<Result<Vec<ShardChore>, Error>> {
        let mut chore_batch = self.chore_batches.remove(&id).expect("a chore batch is run until it ends");
        let progress = match &chore_batch.failure {
            Some((error @ ChoreError::Gone, at)) if cx.now - *at < RETRY_AFTER => {
                Err(Wait::Trouble(*at, error.to_string()))
            }
            // Those that were given back go again one at a time, since their ids would otherwise flood the agent.
            Some((ChoreError::Crowded, at))
                if cx.now - *at < RETRY_AFTER
                    || self.chore_batches.values().any(ChoreBatch::is_out_despite_crowd) =>
            {
                Err(Wait::Busy)
            }
            Some((ChoreError::Gone | ChoreError::Crowded, _)) | None => {
                self.send_shard_chores(cx, shards, id, &mut chore_batch)
            }
            Some((ChoreError::Invalid(why), _)) => Err(Wait::Hopeless(Error::Invalid(why.clone()))),
            Some((error, _)) => Err(Wait::Hopeless(Error::Checkpoint(error.to_string()))),
        };
        self.waits.extend(progress.clone().err().map(|wait| (id, wait)));
        if let Some(error) =
            progress.err().and_then(|wait| chore_batch.patience.wait_or_fail(wait, cx.now, &cx.settings))
        {
            self.cancel(cx, id);
            Some(Err(error))
        } else if chore_batch.unsent.is_empty()
            && chore_batch.stalled.is_empty()
            && chore_batch.outstanding == 0
        {
            Some(Ok(chore_batch.shard_chores))
        } else {
            self.chore_batches.insert(id, chore_batch);
            None
        }
    }

    /// Those that there is no room for are looked at only now and then, and not each time that a chore ends.
    fn send_shard_chores(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        id: ChoreBatchId,
        chore_batch: &mut ChoreBatch,
    ) -> Result<(), Wait> {
        if let Some(workspace) = chore_batch.saver.filter(|_| !chore_batch.unsent.is_empty()) {
            chore_batch.slots = cx.store_slots(workspace);
        }
        let is_thorough = cx.now - chore_batch.looked_at >= RETRY_AFTER;
        if is_thorough {
            chore_batch.looked_at = cx.now;
        }
        let (mut unsent, mut waits) = (std::mem::take(&mut chore_batch.unsent).into_iter(), Vec::new());
        while (is_thorough || !chore_batch.is_full())
            && let Some(shard_chore) = unsent.next()
        {
            waits.push(self.send_shard_chore(cx, shards, id, chore_batch, shard_chore));
        }
        chore_batch.unsent.extend(unsent);
        Wait::gravest(waits)
    }

    fn send_shard_chore(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        id: ChoreBatchId,
        chore_batch: &mut ChoreBatch,
        index: usize,
    ) -> Result<(), Wait> {
        let shard_chore = &chore_batch.shard_chores[index];
        let is_read = matches!(shard_chore.chore, Some(Chore::Read(_) | Chore::Deposit(_)));
        let prompt = is_read.then(|| self.prompt_holder(cx, shards, shard_chore)).flatten();
        let task = prompt
            .map_or_else(|| shards.find_version(cx, shard_chore.shard, shard_chore.version), Ok)
            .inspect_err(|_| chore_batch.unsent.push(index))?;
        if shard_chore.chore.is_some() && chore_batch.is_full() {
            chore_batch.unsent.push(index);
        } else if let Some(mut chore) = shard_chore.chore.clone() {
            let term = cx.leadership.term;
            let chore = shards.give_chore(cx, task, (shard_chore.shard, shard_chore.version), |id| {
                // An earlier try that was given up may still be writing, so each has names of its own.
                if let Chore::Save(order) = &mut chore {
                    order.prefix = format!("{}{term}.{id}-", order.prefix);
                }
                chore
            });
            self.chores.insert(chore, Given { task, batch: id, shard_chore: index, at: cx.now });
            chore_batch.outstanding += 1;
        }
        Ok(())
    }
}

/// Tells every task that may be working on the workspace's save, or waiting to go on with it, to drop it.
pub(super) fn cancel_saves_on_tasks(cx: &mut Context, workspace: WorkspaceId) {
    let tasks: BTreeSet<_> =
        cx.metadata(workspace).catalog.values().flat_map(|it| it.holdings()).map(|it| it.1).collect();
    for task in tasks {
        cx.send_workspace_chore(workspace, task, Chore::CancelSave);
    }
}
