//! The last drops that counted, which a backup of the store could undo.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::manifest::Serial;

/// How many drops are remembered. Every agent keeps their folders' names too.
const PAST_DROPS: usize = 512;

/// The folder of each dropped workspace and the serial number of its tombstone, oldest first.
///
/// Rule: a drop covers only the manifests of its name that are older than its tombstone. Anything else under that name
/// was written by someone who came later.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastDrops(VecDeque<(String, Serial)>);

impl PastDrops {
    /// Each folder with its tombstone's serial number.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(String, Serial)> {
        self.0.iter()
    }

    /// Whether no drop is remembered.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many more could be remembered before one is forgotten.
    pub fn room(&self) -> usize {
        PAST_DROPS.saturating_sub(self.0.len())
    }

    /// The serial number of the tombstone that dropped this folder.
    pub fn tombstone_of(&self, folder: &str) -> Option<Serial> {
        self.0.iter().find(|(other, _)| other == folder).map(|&(_, tombstone)| tombstone)
    }

    pub(crate) fn remember(&mut self, folder: &str, tombstone: Serial) {
        self.forget(folder);
        self.0.push_back((folder.into(), tombstone));
        self.0.drain(..self.0.len().saturating_sub(PAST_DROPS));
    }

    pub(crate) fn forget(&mut self, folder: &str) {
        self.0.retain(|(other, _)| other != folder);
    }
}
