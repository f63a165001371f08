//! Runs a chore on each of some shards, at versions that are committed and pinned, and gathers the outputs.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_planner::TaskId;

use crate::client::Error;
use crate::control::{Chore, ChoreError, ChoreOutput};
use crate::coordinator::context::Context;
use crate::coordinator::wait::{Patience, Wait};
use crate::coordinator::workspace::Workspace;
use crate::coordinator::workspace::faults::Fault;
use crate::coordinator::workspace::steps::Order;
use crate::ledger::workspace::WorkspaceState;
use crate::{ChoreId, ShardId, StepId, VariableId, Version};

stepwise_tensor::id! {
    /// A save's or a read's work on the shards.
    ErrandId(u64)
}

/// How soon a task that lacked its shard is asked again. By then the leader has usually learnt why.
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// The workspace between two commits.
#[derive(Clone, Debug)]
pub struct Cut {
    /// The tickets to pin.
    pub pins: Vec<StepId>,
    /// The last step in it, which is an earlier one just after a rollback.
    pub head: StepId,
    pub versions: BTreeMap<VariableId, Version>,
}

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
}

#[derive(Debug, Default)]
pub struct Errands {
    errands: BTreeMap<ErrandId, Errand>,
    chores: BTreeMap<ChoreId, (TaskId, ErrandId, usize)>,
}

impl Cut {
    pub fn of(state: &WorkspaceState, order: &Order) -> Self {
        let book = &state.book;
        let versions = book.catalog.iter().map(|(&id, entry)| (id, entry.version)).collect();
        Self { pins: order.pins_of_present(state), head: book.head, versions }
    }

    /// Follows a rollback that lost nothing. Says whether the state that this cut names is still there.
    pub fn renew(&mut self, state: &WorkspaceState, order: &Order) -> bool {
        let mut renewed = Self::of(state, order);
        renewed.versions.retain(|id, _| self.versions.contains_key(id));
        std::mem::replace(self, renewed).head == state.book.head
    }

    /// Follows a reshard, which gave a value a new version. Says whether the state that this cut names is still there.
    pub fn follow(&mut self, variable: VariableId, old: Version, new: Version) -> bool {
        self.versions.get_mut(&variable).is_none_or(|version| std::mem::replace(version, new) == old)
    }
}

impl Errand {
    fn is_full(&self, cx: &Context) -> bool {
        self.outstanding >= cx.settings.chores_at_once
    }
}

impl Errands {
    pub fn start(&mut self, cx: &mut Context, legs: Vec<Leg>, patience: Patience) -> ErrandId {
        let id = ErrandId(cx.fresh_id());
        let unsent = (0..legs.len()).collect();
        let errand = Errand { legs, unsent, outstanding: 0, patience, looked_at: cx.now, failure: None };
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
                errand.legs[leg].output = Some(output);
                errand.patience = Patience::new(now);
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
        } else if errand.unsent.is_empty() && errand.outstanding == 0 {
            Some(Ok(errand.legs))
        } else {
            self.errands.errands.insert(id, errand);
            None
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
            let chore = self.give_chore(cx, home, (leg.shard, leg.version), |id| {
                // An earlier try that was given up may still be writing, so each has names of its own.
                if let Chore::Save { prefix, .. } = &mut chore {
                    *prefix = format!("{prefix}{id}-");
                }
                chore
            });
            self.errands.chores.insert(chore, (home, id, index));
            errand.outstanding += 1;
        }
        Ok(())
    }
}
