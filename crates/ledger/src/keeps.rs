//! The names of checkpoints, and the ends of loops.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stepwise_protocol::client::{CallId, SessionId};

use crate::manifest::Serial;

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
    /// The checkpoint goes, though it is among the newest. It has no other reason to stay.
    Retire(Serial),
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

    /// The edits that move whatever keeps one checkpoint to another.
    pub fn handover(&self, from: Serial, to: Serial) -> Vec<KeepEdit> {
        // The save that gave a name may yet be sent again.
        let moved =
            |name: &String| KeepEdit::Name(name.clone(), Named { checkpoint: to, ..self.names[name] });
        let mut edits = Vec::from_iter(self.names_of(from).map(moved));
        if self.loop_ends.contains(&from) {
            edits.extend([KeepEdit::LoopEnd(to, usize::MAX), KeepEdit::Release(from)]);
        }
        edits
    }

    /// Every checkpoint that is kept for any reason, perhaps more than once.
    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = Serial> {
        self.names.values().map(|named| named.checkpoint).chain(self.loop_ends.iter().copied())
    }
}
