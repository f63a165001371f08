//! Which checkpoints stay: the newest few, the named ones, and the last of each recent loop.

use std::sync::Arc;

use stepwise_protocol::client::Checkpoint;

use crate::catalog::SavedState;
use crate::keeps::{KeepEdit, Keeps};
use crate::manifest::Serial;
use crate::metadata::Metadata;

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

    /// Makes the change, and retires no other checkpoint.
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
            &KeepEdit::Retire(checkpoint) => self.checkpoints.retain(|state| state.serial != checkpoint),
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

    /// What the named checkpoints and perhaps one more take in a manifest.
    pub fn named_manifest_bytes(&self, also: Option<&Arc<SavedState>>) -> u64 {
        let is_other = |it: &SavedState| also.is_none_or(|also| it.serial != also.serial);
        let named = self.checkpoints.iter().filter(|it| is_other(it) && self.keeps.is_named(it.serial));
        Self { checkpoints: named.chain(also).cloned().collect(), ..Self::default() }.manifest_bytes()
    }
}
