//! Which checkpoints stay: the newest few, the named ones, and the last of each recent loop.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::client::{CallId, Checkpoint, SessionId};

use crate::catalog::SavedState;
use crate::manifest::Serial;
use crate::workspace::Metadata;

/// The reasons for which a workspace's checkpoints outlast the newer ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keeps {
    pub(crate) names: BTreeMap<String, Named>,
    /// In the order in which the loops ended.
    pub(crate) loop_ends: Vec<Serial>,
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    /// The checkpoint.
    pub checkpoint: Serial,
    /// The save that gave the name, which may be sent again after later steps. No manifest has this.
    pub by: Option<(SessionId, CallId)>,
}

/// One change to a workspace's [`Keeps`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeepEdit {
    /// The name stands for this checkpoint, and no longer for any other.
    Name(String, Named),
    /// The name stands for nothing.
    Unname(String),
    /// A loop ended with this checkpoint. Only so many of those stay.
    LoopEnd(Serial, usize),
    /// The checkpoint has no name, and no longer counts as the end of a loop.
    Release(Serial),
}

impl Keeps {
    /// What this name stands for.
    pub fn named(&self, name: &str) -> Option<Named> {
        self.names.get(name).copied()
    }

    /// How many names there are.
    pub fn name_count(&self) -> usize {
        self.names.len()
    }

    /// A checkpoint's names, in order.
    pub fn names_of(&self, checkpoint: Serial) -> impl Iterator<Item = &String> {
        self.names.iter().filter(move |(_, named)| named.checkpoint == checkpoint).map(|(name, _)| name)
    }

    /// Whether a checkpoint has any name.
    pub fn is_named(&self, checkpoint: Serial) -> bool {
        self.names_of(checkpoint).next().is_some()
    }

    /// The checkpoints with which recent loops ended, oldest first.
    pub fn loop_ends(&self) -> &[Serial] {
        &self.loop_ends
    }

    /// Every checkpoint that is kept for any reason, perhaps more than once.
    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = Serial> {
        self.names.values().map(|named| named.checkpoint).chain(self.loop_ends.iter().copied())
    }
}

impl Metadata {
    /// The checkpoint with this id or name.
    pub fn find_checkpoint(&self, id_or_name: &str) -> Option<&Arc<SavedState>> {
        match self.keeps.named(id_or_name) {
            Some(named) => self.checkpoint(Some(named.checkpoint)),
            None => self.checkpoints.iter().find(|state| state.id() == id_or_name),
        }
    }

    /// The checkpoint with this id or name, or else the base. The error is worded to follow the workspace's name.
    pub fn choose_checkpoint(&self, id_or_name: Option<&str>) -> Result<&Arc<SavedState>, String> {
        let Some(wanted) = id_or_name else { return self.base().ok_or("has never been saved".into()) };
        self.find_checkpoint(wanted).ok_or_else(|| {
            let ids = self.checkpoints.iter().map(|state| state.id());
            let kept: Vec<_> = self.keeps.names.keys().cloned().chain(ids).collect();
            format!("has no checkpoint '{wanted}', only {kept:?}")
        })
    }

    /// A checkpoint as clients are shown it.
    pub fn summary_of(&self, state: &SavedState) -> Checkpoint {
        Checkpoint {
            id: state.id(),
            step: state.step,
            bytes: state.bytes,
            names: self.keeps.names_of(state.serial).cloned().collect(),
            ends_loop: self.keeps.loop_ends.contains(&state.serial),
        }
    }

    /// Every kept checkpoint as clients are shown it, oldest first.
    pub fn summaries(&self) -> Vec<Checkpoint> {
        self.checkpoints.iter().map(|state| self.summary_of(state)).collect()
    }

    /// Makes the change, and retires no checkpoint.
    pub fn edit_keeps(&mut self, edit: &KeepEdit) {
        let Keeps { names, loop_ends } = &mut self.keeps;
        match edit {
            KeepEdit::Name(name, named) => _ = names.insert(name.clone(), *named),
            KeepEdit::Unname(name) => _ = names.remove(name),
            &KeepEdit::LoopEnd(checkpoint, most) => {
                loop_ends.retain(|&other| other != checkpoint);
                loop_ends.push(checkpoint);
                loop_ends.drain(..loop_ends.len().saturating_sub(most));
            }
            &KeepEdit::Release(checkpoint) => {
                names.retain(|_, named| named.checkpoint != checkpoint);
                loop_ends.retain(|&other| other != checkpoint);
            }
        }
        assert!(self.has_what_it_keeps(), "only a checkpoint that exists is kept");
    }

    pub(crate) fn has_what_it_keeps(&self) -> bool {
        self.keeps.checkpoints().all(|serial| self.checkpoint(Some(serial)).is_some())
    }

    /// Lets go of the checkpoints that have no reason to stay. A named or an interim one is not among the `newest` that do.
    ///
    /// Rule: a named checkpoint is never retired.
    pub fn retire_checkpoints(&mut self, newest: usize) {
        let (keeps, last) = (&self.keeps, self.checkpoints.last().map(|state| state.serial));
        let counts = |state: &SavedState| !state.is_interim && !keeps.is_named(state.serial);
        let mut left = self.checkpoints.iter().filter(|state| counts(state)).count();
        self.checkpoints.retain(|state| {
            left -= usize::from(counts(state));
            keeps.is_named(state.serial)
                || counts(state) && left < newest.max(1)
                || keeps.loop_ends.contains(&state.serial)
                || [self.base, last].contains(&Some(state.serial))
        });
    }

    /// The checkpoints that stay only as the ends of loops, oldest first.
    pub fn spare_checkpoints(&self, newest: usize) -> Vec<Serial> {
        let keeps = Keeps { names: self.keeps.names.clone(), loop_ends: Vec::new() };
        let mut without =
            Self { checkpoints: self.checkpoints.clone(), base: self.base, keeps, ..Self::default() };
        without.retire_checkpoints(newest);
        self.keeps.loop_ends.iter().copied().filter(|&end| without.checkpoint(Some(end)).is_none()).collect()
    }

    /// What the named checkpoints and one more take in a manifest.
    pub fn named_manifest_bytes(&self, also: &Arc<SavedState>) -> u64 {
        let named =
            self.checkpoints.iter().filter(|it| it.serial != also.serial && self.keeps.is_named(it.serial));
        Self { checkpoints: named.chain([also]).cloned().collect(), ..Self::default() }.manifest_bytes()
    }
}
