//! The saves that a workspace has been asked for. They go one at a time, so the base checkpoint is a save's parent from
//! its start to its end.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::saving::{Cut, Saving};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::{CallId, SessionId};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Ticket, VariableId, Version};

use super::Snapshots;
use super::chore_batches::ChoreBatchId;
use super::places::PlacedSave;
use super::store_watch::StoreWatch;
use crate::io::StoreCallId;
use crate::needs::Comparison;
use crate::outbox::Caller;
use crate::store_jobs::StoreOutput;
use crate::wait::Patience;

/// A save keeps its own checkpoint until it has waited this long for those ahead of it.
const LEAST_WAIT: Duration = Duration::from_secs(2);
/// After that, one checkpoint serves it and all those behind it, if the last would otherwise be this late.
const LONG_WAIT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub enum Purpose {
    /// It writes what the base checkpoint lacks.
    Checkpoint,
    /// It goes on in stages until every row has been rewritten densely by a save that is newer than this.
    Full(Serial),
    /// It rewrites everything, and so rests on no older save.
    /// Each named variable is then to have so many shards.
    Reshard(Vec<(String, u32)>),
}

#[derive(Debug)]
pub(super) struct Save {
    /// There is none if the store was away for too long, or if an earlier leader began the save and its client has yet to send it again.
    pub caller: Option<(SessionId, Caller)>,
    /// The user who asked for it, since it may outlast the session that did.
    pub user: Option<String>,
    /// Whether an earlier leader began it, so that nobody knows who asked for it.
    pub is_inherited: bool,
    pub purpose: Purpose,
    /// What a client has asked of it, unless that has been told that the store is away. A reshard has none.
    pub placed: Option<PlacedSave>,
    pub cut: Cut,
    /// Whether shards may forget each row of the cut as soon as they have copied it.
    pub spends_its_cut: bool,
    pub patience: Patience,
    /// When its session first asked for it. That may have been for an earlier save, which it has since given up.
    pub asked_at: Duration,
    pub stage: Stage,
    /// When the stage began to be written.
    pub began_at: Duration,
    /// How often it has found that the store lacked something, and has begun again.
    pub repairs: u32,
    /// The audit of the manifests that was asked for when it last asked for a listing.
    pub audit: u64,
    pub shared_check: SharedCheck,
    /// What its earlier stages wrote, if it is a full save.
    pub earlier_bytes: u64,
}

/// What a waiting save has learnt from the checks of those ahead of it.
///
/// Rule: a save goes by another's check only if that was asked for after the save was, and the save adds nothing to what it found whole.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SharedCheck {
    None,
    /// Every check that ends from now on was asked for after this save.
    Due,
    /// One of those has found this checkpoint whole.
    Passed(Serial),
}

#[derive(Debug)]
pub(super) enum Stage {
    Waiting,
    /// An earlier leader began it under this serial number, and the shards may have kept their work.
    Inherited(Serial),
    Writing(Serial, ChoreBatchId),
    /// The parts are durable, and the store is being asked whether it has all that the checkpoint needs.
    Checking(Arc<SavedState>, Listing),
    /// It is sound. Only a reshard stays at this stage, while its new shards load.
    Checked(Arc<SavedState>),
}

#[derive(Debug)]
pub(super) enum Listing {
    Due,
    Asked(StoreCallId),
    Heard(Arc<Comparison>),
    /// That of a save ahead of it will do.
    Shared,
}

#[derive(Debug)]
pub(super) struct Saves {
    pub(super) queue: VecDeque<Save>,
    /// How the store is doing for the first.
    pub(super) store: StoreWatch,
    /// What each task is asked for in the next stage of a full save, once a stage has shown how long it takes.
    pub(super) stage_bytes: Option<u64>,
    /// When the last save's last stage began.
    pub(super) last_began_at: Option<Duration>,
    /// How long the last save's last stage took.
    pub(super) last_took: Duration,
    /// What the full save under way has yet to rewrite.
    pub(super) lacking_bytes: u64,
    /// When this leader took over, until it has had a full save. The last may have left one between two stages, which will be sent again.
    pub(super) full_left_at: Option<Duration>,
}

impl Save {
    pub fn new(caller: Option<(SessionId, Caller)>, purpose: Purpose, cut: Cut, now: Duration) -> Self {
        Self {
            caller,
            user: None,
            is_inherited: false,
            spends_its_cut: !matches!(purpose, Purpose::Reshard(_)),
            purpose,
            placed: None,
            cut,
            patience: Patience::new(now),
            asked_at: now,
            stage: Stage::Waiting,
            began_at: now,
            repairs: 0,
            audit: 0,
            shared_check: SharedCheck::None,
            earlier_bytes: 0,
        }
    }

    /// A save that must be of its very cut spends nothing, so that it can begin again after a fault.
    pub fn placed_as(self, placed: Option<PlacedSave>) -> Self {
        let save = Self { placed, ..self };
        Self { spends_its_cut: save.spends_its_cut && !save.is_exact(), ..save }
    }

    pub(super) fn is_exact(&self) -> bool {
        self.placed.as_ref().is_some_and(|placed| placed.name().is_some())
    }

    /// Whether a client may yet be told of its checkpoint.
    pub fn is_awaited(&self) -> bool {
        self.caller.is_some() || self.placed.is_some()
    }

    pub fn is_full(&self) -> bool {
        matches!(self.purpose, Purpose::Full(_))
    }

    fn call(&self) -> Option<(SessionId, CallId)> {
        let placed = self.placed.as_ref().map(|placed| (placed.call.session, placed.call.call));
        placed.or(self.caller.map(|(session, caller)| (session, caller.call)))
    }
}

impl Saves {
    /// Takes up the save that the last leader left.
    pub fn new(saving: &Saving, now: Duration) -> Self {
        let full_since = saving.full_since().filter(|_| saving.owner().is_some_and(|call| call.is_full));
        let purpose = full_since.map_or(Purpose::Checkpoint, Purpose::Full);
        let inherited = saving.under_way().map(|(serial, cut)| Save {
            stage: Stage::Inherited(*serial),
            is_inherited: true,
            ..Save::new(None, purpose, Cut::clone(cut), now)
                .placed_as(saving.owner().cloned().map(PlacedSave::inherited))
        });
        let (queue, store) = (inherited.into_iter().collect(), StoreWatch::new(now));
        let full_left_at = full_since.is_none().then_some(now);
        Self {
            queue,
            store,
            stage_bytes: None,
            last_began_at: None,
            last_took: Duration::ZERO,
            lacking_bytes: 0,
            full_left_at,
        }
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.queue.iter().filter_map(|save| Some(save.caller?.1))
    }

    /// Those whose saves are neither full nor named.
    pub fn plain_callers(&self) -> impl Iterator<Item = Caller> {
        let is_plain = |save: &&Save| {
            matches!(save.purpose, Purpose::Checkpoint)
                && save.placed.as_ref().is_none_or(|it| it.name().is_none())
        };
        self.queue.iter().filter(is_plain).filter_map(|save| Some(save.caller?.1))
    }

    pub fn pins(&self) -> impl Iterator<Item = Ticket> {
        self.queue.iter().flat_map(|save| save.cut.pins.iter().copied())
    }

    /// The pins whose rows shards may forget as they save them, and the rest.
    pub fn pins_by_kind(&self) -> (Vec<Ticket>, impl Iterator<Item = Ticket>) {
        let spending = self.queue.front().filter(|save| save.spends_its_cut);
        let others = self.queue.iter().skip(spending.iter().len()).flat_map(|save| &save.cut.pins);
        (spending.map(|save| save.cut.pins.clone()).unwrap_or_default(), others.copied())
    }

    /// Follows a reshard, which gave a value a new version.
    pub fn follow(&mut self, variable: VariableId, old: Version, new: Version) {
        self.queue.iter_mut().for_each(|save| _ = save.cut.follow(variable, old, new));
    }

    /// Forgets the next saves if their clients have hung up. Otherwise clients that give up on a long queue and ask again
    /// would only make it longer.
    pub(super) fn skip_orphans(&mut self, is_connected: impl Fn(SessionId, Caller) -> bool) {
        let mut given_up = BTreeMap::new();
        for save in &mut self.queue {
            let Some((session, caller)) = save.caller else { continue };
            if !is_connected(session, caller) {
                given_up.entry(session).or_insert(save.asked_at);
            }
            save.asked_at = given_up.get(&session).map_or(save.asked_at, |&first| save.asked_at.min(first));
        }
        let is_orphan = |save: &mut Save| {
            matches!((&save.purpose, &save.stage), (Purpose::Checkpoint, Stage::Waiting))
                && save.caller.is_some_and(|(session, caller)| !is_connected(session, caller))
        };
        while self.queue.pop_front_if(is_orphan).is_some() {}
    }

    /// Gives the waiting saves the latest of their cuts, if the first has waited long and has not begun. The others then find
    /// nothing left to write. Otherwise saves that are asked for faster than they are written would fail on a store that is well.
    ///
    /// Rule: a save that has nothing left to write keeps its cut, or each of those others would be moved on again when its turn came.
    pub(super) fn catch_up(&mut self, metadata: &Metadata, now: Duration) {
        let end = now + self.last_took * self.queue.len() as u32;
        let is_late = |save: &Save| {
            matches!(save.stage, Stage::Waiting)
                && now - save.asked_at >= LEAST_WAIT
                && end - save.asked_at >= LONG_WAIT
        };
        let is_written = |save: &Save| {
            save.cut
                .versions
                .iter()
                .all(|(id, version)| metadata.catalog.get(id).is_some_and(|it| it.saved == *version))
        };
        if !self.queue.front().is_some_and(|first| is_late(first) && !is_written(first)) {
            return;
        }
        let count = self.queue.iter().take_while(|save| !matches!(save.purpose, Purpose::Reshard(_))).count();
        let count = self.queue.range(..count).position(Save::is_exact).map_or(count, |at| at + 1);
        if Probe::SavesCaughtUp.hit_if(count > 1) {
            let latest = self.queue[count - 1].cut.clone();
            self.queue.range_mut(..count - 1).for_each(|save| save.cut = latest.clone());
        }
    }

    /// The first save is about to ask the store for what it needs.
    pub(super) fn note_check_asked(&mut self) {
        let waiting = self.queue.iter_mut().skip(1).filter(|save| save.shared_check == SharedCheck::None);
        waiting.for_each(|save| save.shared_check = SharedCheck::Due);
    }

    /// The first save's own check has passed, and has shown this checkpoint to be whole.
    pub(super) fn note_check_passed(&mut self, checkpoint: Serial) {
        let waiting = self.queue.iter_mut().skip(1).filter(|save| save.shared_check != SharedCheck::None);
        waiting.for_each(|save| save.shared_check = SharedCheck::Passed(checkpoint));
    }

    pub fn awaits_store(&self, call: StoreCallId) -> bool {
        matches!(self.queue.front(), Some(Save { stage: Stage::Checking(_, Listing::Asked(asked)), .. }) if *asked == call)
    }

    pub fn heard_from_store(&mut self, outcome: Result<StoreOutput, String>, now: Duration) {
        let Some(Save { stage: Stage::Checking(_, listing), .. }) = self.queue.front_mut() else { return };
        *listing = match outcome {
            Ok(StoreOutput::Compared(comparison)) => {
                self.store.note_success(0, now);
                Listing::Heard(comparison)
            }
            Ok(other) => unreachable!("a comparison gave {other:?}"),
            Err(why) => {
                self.store.note_failure(why, now);
                Listing::Due
            }
        };
    }
}

impl Snapshots {
    /// Has the answer to this call go to its new connection. Says whether it is among the saves.
    pub fn redirect_save(&mut self, session: SessionId, caller: Caller, user: Option<&str>) -> bool {
        let save = self.saves.queue.iter_mut().find(|save| save.call() == Some((session, caller.call)));
        let Some(save) = save else { return false };
        (save.caller, save.user, save.is_inherited) = (Some((session, caller)), user.map(Into::into), false);
        true
    }

    /// Whether the first save is a reshard's, and has been written.
    pub fn is_resharding(&self) -> bool {
        matches!(self.saves.queue.front(), Some(Save { stage: Stage::Checked(_), .. }))
    }

    /// The serial number that names the parts of the save under way.
    pub fn serial_under_way(&self) -> Option<Serial> {
        match &self.saves.queue.front()?.stage {
            Stage::Waiting => None,
            Stage::Inherited(serial) | Stage::Writing(serial, _) => Some(*serial),
            Stage::Checking(state, _) | Stage::Checked(state) => Some(state.serial),
        }
    }

    /// Whether any save that is under way or waiting includes this variable.
    pub fn includes(&self, variable: VariableId) -> bool {
        self.saves.queue.iter().any(|save| save.cut.versions.contains_key(&variable))
    }

    /// Whether a client may be waiting for a save that includes this variable.
    ///
    /// Rule: every stage of a save holds a later drop back, under any leader.
    pub fn is_saving(&self, variable: VariableId) -> bool {
        self.awaited_saves_of(variable).next().is_some()
    }

    /// Whether such a save is a full one, which may take hours.
    pub fn is_saving_in_full(&self, variable: VariableId) -> bool {
        self.awaited_saves_of(variable).any(Save::is_full)
    }

    /// Whether a client may be waiting for any save.
    pub fn has_awaited_saves(&self) -> bool {
        self.saves.queue.iter().any(Save::is_awaited)
    }

    fn awaited_saves_of(&self, variable: VariableId) -> impl Iterator<Item = &Save> {
        self.saves
            .queue
            .iter()
            .filter(move |save| save.is_awaited() && save.cut.versions.contains_key(&variable))
    }
}
