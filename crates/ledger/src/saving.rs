//! What a new leader needs in order to carry on with a workspace's saves. None of it goes in a manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::client::{CallId, DamagedPart, SessionId};
use stepwise_protocol::coverage::count_work;
use stepwise_protocol::keeps::Keep;
use stepwise_protocol::{Generation, ShardId, StepNumber, Ticket, VariableId, Version};

use super::catalog::SavedState;
use super::manifest::Serial;
use super::metadata::Metadata;
use super::shard_versions::ShardVersions;

/// The workspace between two commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The tickets to pin.
    pub pins: Vec<Ticket>,
    /// The last step in it, which is an earlier one just after a rollback.
    pub head: StepNumber,
    /// Each variable's version.
    pub versions: BTreeMap<VariableId, Version>,
    /// The versions of the shards that sparse steps have left out. Ask [`Self::version_of`].
    pub shard_versions: BTreeMap<VariableId, ShardVersions>,
}

impl Cut {
    /// The workspace as it is now, which these pins keep on the shards.
    pub fn of(metadata: &Metadata, pins: Vec<Ticket>) -> Self {
        Self::of_variables(metadata, metadata.catalog.keys().copied(), pins)
    }

    /// The same for only these variables, as far as they exist.
    pub fn of_variables(
        metadata: &Metadata,
        variables: impl IntoIterator<Item = VariableId>,
        pins: Vec<Ticket>,
    ) -> Self {
        let entries = variables.into_iter().filter_map(|id| Some((id, metadata.catalog.get(&id)?)));
        let (versions, shard_versions): (BTreeMap<_, _>, _) =
            entries.map(|(id, it)| ((id, it.version), (id, it.shard_versions.clone()))).unzip();
        count_work(versions.len());
        Self { pins, head: metadata.head, versions, shard_versions }
    }

    /// The version by which a shard knows this cut.
    pub fn version_of(&self, ShardId { variable, index }: ShardId) -> Version {
        self.shard_versions[&variable].resolve(self.versions[&variable], index)
    }

    /// Follows a rollback that lost nothing. Says whether the state that this cut names is still there.
    pub fn renew(&mut self, metadata: &Metadata, pins: Vec<Ticket>) -> bool {
        let renewed = Self::of_variables(metadata, self.versions.keys().copied(), pins);
        std::mem::replace(self, renewed).head == metadata.head
    }

    /// Follows a reshard, which gave a value a new version. Says whether the state that this cut names is still there.
    pub fn follow(&mut self, variable: VariableId, old: Version, new: Version) -> bool {
        self.versions.get_mut(&variable).is_none_or(|version| std::mem::replace(version, new) == old)
    }
}

/// A save's place in the order. To create, drop or grow a variable takes no step, so the step alone does not say it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The generation of the last loss before it.
    pub last_loss: Generation,
    /// The last step before it.
    pub step: StepNumber,
    /// Every later variable has this id or a higher one.
    pub next_variable: VariableId,
    /// How many variables there were.
    pub variables: usize,
}

impl Place {
    /// The present.
    pub fn of(metadata: &Metadata) -> Self {
        let Metadata { head, next_variable, ref catalog, .. } = *metadata;
        Self { last_loss: metadata.last_loss(), step: head, next_variable, variables: catalog.len() }
    }

    /// This place, but at another step, and with only those of its variables that are among these.
    pub fn among<'a>(&self, step: StepNumber, variables: impl Iterator<Item = &'a VariableId>) -> Self {
        Self { step, variables: variables.filter(|&&it| it < self.next_variable).count(), ..*self }
    }
}

/// What a client has asked of a save.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SaveCall {
    /// The session that asked.
    pub session: SessionId,
    /// Its call.
    pub call: CallId,
    /// What the checkpoint is to be kept as.
    pub keep: Option<Keep>,
    /// Whether it is to rewrite every row.
    pub is_full: bool,
    /// Its place in the order.
    pub place: Place,
}

/// What the log knows of a workspace's saves, beside their checkpoints, so that a new leader can carry them on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saving {
    under_way: Option<(Serial, Arc<Cut>)>,
    #[serde(default)]
    owner: Option<SaveCall>,
    full_since: Option<Serial>,
    damaged: BTreeMap<String, DamagedPart>,
    /// For each kept checkpoint that needs a damaged part, the path of one.
    damaged_checkpoints: BTreeMap<Serial, String>,
    repair: Repair,
    restore_point: Ticket,
    /// The version that the last rollback gave every variable, and the older versions that had the same values.
    restored: (Version, BTreeMap<VariableId, Version>),
    /// The base checkpoint's cut, which has each shard's own version, unless shards have been numbered anew since.
    base_cut: Option<Arc<Cut>>,
    /// What that was at the last rollback.
    restored_cut: Option<Arc<Cut>>,
}

/// Whether the store is known to lack something that the workspace needs. While a repair is owed, nothing is deleted from the
/// store. It is owed until a manifest has been shown to be whole there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Repair {
    /// Nothing is known to be missing.
    #[default]
    NotOwed,
    /// The store has been put back from a backup, and may lack any part.
    Unassessed,
    /// The store lacks parts that the workspace needs, and those are among the damaged ones.
    Owed(Option<Fallback>),
}

/// The newest state that a store which has gone back still holds. The workspace goes back to it if its shards are lost too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fallback {
    /// There is none if the store is from before the first save.
    pub checkpoint: Option<Serial>,
    /// The variables that it would not help, since it lacks them and the store lacks their first values.
    pub stranded: BTreeSet<VariableId>,
}

impl Fallback {
    /// Whether the workspace goes back to it if this variable cannot be loaded.
    ///
    /// Rule: it does so for a stranded variable too, if rows of that have been saved. Only the rollback tells that their steps are lost.
    pub fn is_called_for_by(&self, metadata: &Metadata, variable: VariableId) -> bool {
        let saved = metadata.base().and_then(|base| base.variables.get(&variable));
        !self.stranded.contains(&variable) || saved.is_some_and(|saved| !saved.layers.is_empty())
    }
}

/// One change to a workspace's [`Saving`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SavingEdit {
    /// Shards are writing this cut, as parts that are named by this serial number.
    Begun(Serial, Arc<Cut>),
    /// The save under way has ended without a new checkpoint.
    Abandoned,
    /// A full save is rewriting every row that was last rewritten at or before this serial number, or none is.
    Full(Option<Serial>),
    /// These parts are missing, or are not what was written.
    Damaged(Vec<DamagedPart>),
    /// The parts at these paths, which were damaged, have been read back whole.
    Intact(Vec<String>),
    /// The store has been found to lack something, or to be whole again.
    Repair(Repair),
    /// The save under way is for this call, or is no longer for any.
    Owner(Option<SaveCall>),
}

impl Saving {
    /// The serial number and the cut of the save that shards are writing.
    pub fn under_way(&self) -> Option<&(Serial, Arc<Cut>)> {
        self.under_way.as_ref()
    }

    /// The call that the save under way is for, if it is for any.
    pub fn owner(&self) -> Option<&SaveCall> {
        self.under_way.as_ref().and(self.owner.as_ref())
    }

    /// If a full save is unfinished, the serial number at which it began.
    pub fn full_since(&self) -> Option<Serial> {
        self.full_since
    }

    /// What the store is known to lack.
    pub fn repair(&self) -> &Repair {
        &self.repair
    }

    /// Whether the store has been found to lack something, and has not been shown to be whole since.
    pub fn is_repair_owed(&self) -> bool {
        self.repair != Repair::NotOwed
    }

    /// Where to go back to, for as long as the base checkpoint or a growth since then is damaged, and that one is not.
    pub fn fallback(&self, metadata: &Metadata) -> Option<&Fallback> {
        let Repair::Owed(Some(fallback)) = &self.repair else { return None };
        let is_sound = |state: &Arc<SavedState>| self.damage_in(state).is_none();
        let is_usable =
            fallback.checkpoint.is_none() || metadata.checkpoint(fallback.checkpoint).is_some_and(is_sound);
        let is_needed = !metadata.base().is_none_or(is_sound) || !self.lost_replacements(metadata).is_empty();
        (is_usable && is_needed).then_some(fallback)
    }

    /// Whether loading these rows of a variable in the catalog would read a damaged part.
    pub fn has_damaged_rows(&self, metadata: &Metadata, variable: VariableId, rows: Range<usize>) -> bool {
        let parts = || match metadata.base().and_then(|base| base.variables.get(&variable)) {
            Some(saved) => saved.parts_for(rows),
            None => metadata.catalog[&variable].declaration.first_parts_for(&[rows]),
        };
        !self.damaged.is_empty() && parts().iter().any(|part| self.damaged.contains_key(&part.path))
    }

    /// The replacements since the base checkpoint that cannot be loaded.
    pub(crate) fn lost_replacements(&self, metadata: &Metadata) -> Vec<VariableId> {
        let replacements = metadata.base().into_iter().flat_map(|base| metadata.replacements_since(base));
        replacements
            .filter(|&id| self.has_damaged_rows(metadata, id, 0..metadata.catalog[&id].sharding().rows))
            .collect()
    }

    /// By path.
    pub fn damaged(&self) -> &BTreeMap<String, DamagedPart> {
        &self.damaged
    }

    /// A damaged part that this checkpoint needs.
    pub fn damage_in(&self, state: &SavedState) -> Option<&DamagedPart> {
        self.damaged.get(self.damaged_checkpoints.get(&state.serial)?)
    }

    /// The ticket as of which the shards had the values that a rollback would bring back.
    pub fn restore_point(&self) -> Ticket {
        self.restore_point
    }

    /// An older version of a shard that has the same value as `version`, if a rollback made the one from the other.
    pub fn restored_from(&self, shard: ShardId, version: Version) -> Option<Version> {
        let (new, old) = &self.restored;
        let saved = old.get(&shard.variable).filter(|_| version == *new)?;
        let cut = self.restored_cut.as_ref().filter(|cut| cut.versions.get(&shard.variable) == Some(saved));
        Some(cut.map_or(*saved, |cut| cut.version_of(shard)))
    }

    /// Some shards have other numbers now.
    pub(super) fn note_renumbering(&mut self) {
        self.base_cut = None;
        self.restored_cut = None;
    }

    pub(super) fn edit(&mut self, edit: &SavingEdit, metadata: &Metadata) {
        match edit {
            SavingEdit::Begun(serial, cut) => {
                (self.under_way, self.owner) = (Some((*serial, cut.clone())), None)
            }
            SavingEdit::Owner(owner) => self.owner.clone_from(owner),
            SavingEdit::Abandoned => self.under_way = None,
            SavingEdit::Full(since) => self.full_since = *since,
            SavingEdit::Repair(repair) => self.repair.clone_from(repair),
            SavingEdit::Damaged(parts) => {
                self.damaged.extend(parts.iter().map(|part| (part.path.clone(), part.clone())));
                self.find_needed_damage(metadata);
            }
            SavingEdit::Intact(paths) => {
                paths.iter().for_each(|path| drop(self.damaged.remove(path)));
                self.find_needed_damage(metadata);
            }
        }
    }

    /// Notes which checkpoints are damaged, and gives the paths of the damaged parts that any of them needs.
    fn find_needed_damage<'a>(&mut self, metadata: &'a Metadata) -> BTreeSet<&'a str> {
        self.damaged_checkpoints.clear();
        // The suspects include every damaged part that the checkpoint in hand needs. One that it does not need can go, since it is
        // found again if a later checkpoint does.
        let (mut needed, mut suspects) = (BTreeSet::new(), Vec::new());
        for (state, previous) in metadata.checkpoints_in_pairs().filter(|_| !self.damaged.is_empty()) {
            for (id, part) in
                state.parts_beyond(previous).filter(|(_, it)| self.damaged.contains_key(&it.path))
            {
                needed.insert(part.path.as_str());
                suspects.push((id, part));
            }
            let is_needed = |id, part| state.variables.get(&id).is_some_and(|saved| saved.needs(part));
            while suspects.pop_if(|&mut (id, part)| !is_needed(id, part)).is_some() {}
            self.damaged_checkpoints
                .extend(suspects.last().map(|(_, part)| (state.serial, part.path.clone())));
        }
        needed
    }

    /// Follows a checkpoint that has just been added to `metadata`.
    pub(super) fn note_checkpoint(&mut self, state: &SavedState, metadata: &Metadata) {
        self.base_cut =
            self.under_way.take().filter(|(serial, _)| *serial == state.serial).map(|(_, cut)| cut);
        let tickets = state.variables.values().map(|saved| saved.version.ticket);
        self.restore_point = tickets.max().unwrap_or(self.restore_point);
        self.forget_unneeded_damage(metadata);
    }

    /// Follows a change to the checkpoints that are kept. The next will need the first values that none of them has yet.
    pub(super) fn forget_unneeded_damage(&mut self, metadata: &Metadata) {
        let mut needed = self.find_needed_damage(metadata);
        if !self.damaged.is_empty() {
            needed.extend(
                metadata
                    .unsaved_parts()
                    .map(|(_, part)| part.path.as_str())
                    .filter(|&it| self.damaged.contains_key(it)),
            );
        }
        self.damaged.retain(|path, _| needed.contains(path.as_str()));
    }

    /// Follows a rollback that is about to give every variable in `metadata` the new `version`. It `is_known` if those are the saved versions' values.
    pub(super) fn note_rollback(&mut self, metadata: &Metadata, version: Version, is_known: bool) {
        self.forget_progress();
        self.restore_point = version.ticket;
        self.restored_cut = self.base_cut.take();
        let entries = metadata.catalog.iter().filter(|_| is_known);
        self.restored = (version, entries.map(|(&id, entry)| (id, entry.saved)).collect());
    }

    /// The saves under way are void, or the log may have lost records of them.
    pub(super) fn forget_progress(&mut self) {
        (self.under_way, self.full_since) = (None, None);
    }
}
