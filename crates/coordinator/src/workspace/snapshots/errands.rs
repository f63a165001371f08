//! Runs a chore on each of some shards, at versions that are committed and pinned, and gathers the outputs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::TaskId;
use stepwise_protocol::client::{Error, SaveProgress};
use stepwise_protocol::control::{Chore, ChoreError, ChoreOrder, ChoreOutput, Command};
use stepwise_protocol::{ChoreId, ShardId, VariableId, Version};

use super::store_watch::StoreWatch;
use crate::context::Context;
use crate::wait::{Patience, Wait};
use crate::workspace::Workspace;
use crate::workspace::faults::Fault;

stepwise_tensor::id! {
    /// A save's or a read's work on the shards.
    ErrandId(u64)
}

/// How soon a task that lacked its shard is asked again. By then the leader has usually learnt why.
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// An errand's business with one shard.
#[derive(Debug)]
pub struct Leg {
    pub shard: ShardId,
    pub version: Version,
    /// With none, the shard need only be there.
    pub chore: Option<Chore>,
    pub output: Option<ChoreOutput>,
}

#[derive(Debug)]
struct Errand {
    legs: Vec<Leg>,
    unsent: Vec<usize>,
    outstanding: usize,
    patience: Patience,
    /// When all the unsent legs' shards were last looked for.
    looked_at: Duration,
    /// The last chore that failed, and when.
    failure: Option<(ChoreError, Duration)>,
    /// The legs that the store has failed. They are sent again when [`Errands::pass_news_of_store`] says so.
    stalled: Vec<usize>,
    /// What has happened at the store since that was last called: the bytes of each success, or a failure.
    store_news: Vec<Result<u64, String>>,
    /// How far each leg of a save has come.
    progress: BTreeMap<usize, SaveProgress>,
}

#[derive(Debug, Default)]
pub struct Errands {
    errands: BTreeMap<ErrandId, Errand>,
    chores: BTreeMap<ChoreId, (TaskId, ErrandId, usize)>,
}

impl Errand {
    fn note_progress(&mut self, leg: usize, progress: SaveProgress) {
        let before = self.progress.insert(leg, progress).unwrap_or_default();
        if progress.written_bytes > before.written_bytes {
            self.store_news.push(Ok(progress.written_bytes - before.written_bytes));
        }
    }

    fn is_full(&self, cx: &Context) -> bool {
        self.outstanding >= cx.settings.chores_at_once
    }
}

impl Errands {
    pub fn start(&mut self, cx: &mut Context, legs: Vec<Leg>, patience: Patience) -> ErrandId {
        let id = ErrandId(cx.fresh_id());
        let unsent = (0..legs.len()).collect();
        let (failure, stalled, store_news, progress) = Default::default();
        let looked_at = cx.now;
        let errand = Errand {
            legs,
            unsent,
            outstanding: 0,
            patience,
            looked_at,
            failure,
            stalled,
            store_news,
            progress,
        };
        self.errands.insert(id, errand);
        id
    }

    pub fn cancel(&mut self, cx: &mut Context, id: ErrandId) {
        self.errands.remove(&id);
        for (chore, _) in self.chores.extract_if(.., |_, (_, errand, _)| *errand == id) {
            cx.chores.remove(&chore);
        }
    }

    pub fn has_found_spent(&self, id: ErrandId) -> bool {
        self.errands.get(&id).is_some_and(|errand| matches!(errand.failure, Some((ChoreError::Spent, _))))
    }

    /// Tells `watch` how the store has treated a save's chores, and lets those that it failed go again if it is time.
    pub fn pass_news_of_store(&mut self, id: ErrandId, watch: &mut StoreWatch, now: Duration) {
        let errand = self.errands.get_mut(&id).expect("an errand is run until it ends");
        for news in errand.store_news.drain(..) {
            match news {
                Ok(bytes) => watch.note_success(bytes, now),
                Err(why) => watch.note_failure(why, now),
            }
        }
        if errand.outstanding == 0 {
            watch.note_idle(now);
        }
        if watch.may_retry(now) {
            errand.unsent.splice(..0, errand.stalled.drain(..));
        }
    }

    pub fn progress(&self, id: ErrandId) -> SaveProgress {
        let legs = || self.errands.get(&id).into_iter().flat_map(|errand| errand.progress.values());
        let written_bytes = legs().map(|leg| leg.written_bytes).sum();
        SaveProgress { written_bytes, left_bytes: legs().map(|leg| leg.left_bytes).sum() }
    }

    pub fn save_progressed(&mut self, chore: ChoreId, progress: SaveProgress) {
        if let Some((_, id, leg)) = self.chores.get(&chore)
            && let Some(errand) = self.errands.get_mut(id)
        {
            errand.note_progress(*leg, progress);
        }
    }

    pub fn clear(&mut self, cx: &mut Context) {
        self.errands.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.cancel(cx, id));
    }

    /// Takes back the chores that a fault has ended, to give them again when their shards are back.
    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        for (chore, (_, id, leg)) in self.chores.extract_if(.., |_, (task, ..)| fault.stops(*task)) {
            cx.chores.remove(&chore);
            let errand = self.errands.get_mut(&id).expect("cancelling an errand forgets its chores");
            errand.outstanding -= 1;
            errand.unsent.push(leg);
        }
    }

    pub fn chore_ended(&mut self, chore: ChoreId, outcome: Result<ChoreOutput, ChoreError>, now: Duration) {
        let Some((_, id, leg)) = self.chores.remove(&chore) else { return };
        let errand = self.errands.get_mut(&id).expect("cancelling an errand forgets its chores");
        errand.outstanding -= 1;
        match outcome {
            Ok(output) => {
                if let ChoreOutput::Saved { parts, .. } = &output {
                    let written_bytes = parts.iter().map(|part| part.bytes).sum();
                    errand.note_progress(leg, SaveProgress { written_bytes, left_bytes: 0 });
                }
                errand.legs[leg].output = Some(output);
                errand.patience = Patience::new(now);
            }
            Err(ChoreError::Store(why)) => {
                errand.stalled.push(leg);
                errand.store_news.push(Err(why));
            }
            Err(error) => {
                errand.unsent.push(leg);
                errand.failure = Some((error, now));
            }
        }
    }
}

impl Workspace {
    /// Sends the chores that can be sent. Once the errand is over, forgets it and gives its outcome.
    pub(super) fn run_errand(&mut self, cx: &mut Context, id: ErrandId) -> Option<Result<Vec<Leg>, Error>> {
        let mut errand = self.errands.errands.remove(&id).expect("an errand is run until it ends");
        let progress = match &errand.failure {
            Some((error @ ChoreError::Gone, at)) if cx.now - *at < RETRY_AFTER => {
                Err(Wait::Trouble(*at, error.to_string()))
            }
            Some((ChoreError::Gone, _)) | None => self.send_legs(cx, id, &mut errand),
            Some((ChoreError::Invalid(why), _)) => Err(Wait::Hopeless(Error::Invalid(why.clone()))),
            Some((error, _)) => Err(Wait::Hopeless(Error::Checkpoint(error.to_string()))),
        };
        let progress = progress.inspect_err(|wait| self.note_wait(cx, wait));
        if let Some(error) = progress.err().and_then(|wait| errand.patience.bear(wait, cx)) {
            self.errands.cancel(cx, id);
            Some(Err(error))
        } else if errand.unsent.is_empty() && errand.stalled.is_empty() && errand.outstanding == 0 {
            Some(Ok(errand.legs))
        } else {
            self.errands.errands.insert(id, errand);
            None
        }
    }

    /// Tells every task that may be working on the workspace's save, or waiting to go on with it, to drop it.
    pub(super) fn cancel_saves_on_tasks(&mut self, cx: &mut Context) {
        let (workspace, store, version) = (self.id, cx.ledger.store, Version::default());
        let tasks: BTreeSet<_> =
            cx.book(self.id).catalog.values().flat_map(|it| it.holdings()).map(|it| it.1).collect();
        for task in tasks {
            let (id, shard) = (ChoreId(cx.fresh_id()), ShardId { variable: VariableId(0), index: 0 });
            let order = ChoreOrder {
                id,
                task: task.index,
                workspace,
                shard,
                version,
                store,
                chore: Chore::CancelSave,
            };
            cx.command(task.machine, Command::Chore(order));
        }
    }

    /// Those that there is no room for are looked at only now and then, and not each time that a chore ends.
    fn send_legs(&mut self, cx: &mut Context, id: ErrandId, errand: &mut Errand) -> Result<(), Wait> {
        let is_thorough = cx.now - errand.looked_at >= RETRY_AFTER;
        if is_thorough {
            errand.looked_at = cx.now;
        }
        let (mut unsent, mut waits) = (std::mem::take(&mut errand.unsent).into_iter(), Vec::new());
        while (is_thorough || !errand.is_full(cx))
            && let Some(leg) = unsent.next()
        {
            waits.push(self.send_leg(cx, id, errand, leg));
        }
        errand.unsent.extend(unsent);
        Wait::gravest(waits)
    }

    fn send_leg(
        &mut self,
        cx: &mut Context,
        id: ErrandId,
        errand: &mut Errand,
        index: usize,
    ) -> Result<(), Wait> {
        let leg = &errand.legs[index];
        let home =
            self.find_version(cx, leg.shard, leg.version).inspect_err(|_| errand.unsent.push(index))?;
        if leg.chore.is_some() && errand.is_full(cx) {
            errand.unsent.push(index);
        } else if let Some(mut chore) = leg.chore.clone() {
            let term = cx.leadership.term;
            let chore = self.give_chore(cx, home, (leg.shard, leg.version), |id| {
                // An earlier try that was given up may still be writing, so each has names of its own.
                if let Chore::Save(order) = &mut chore {
                    order.prefix = format!("{}{term}.{id}-", order.prefix);
                }
                chore
            });
            self.errands.chores.insert(chore, (home, id, index));
            errand.outstanding += 1;
        }
        Ok(())
    }
}
