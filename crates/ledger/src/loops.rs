//! The training loops that have not ended.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::SessionId;

use crate::history::Request;

/// What a manifest holds of a workspace's loops.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loops {
    /// Oldest first.
    pub unended: Vec<Loop>,
    /// The last write since the last rollback that no loop would run again, and that was made beside one.
    pub last_outside_write: StepNumber,
    /// Writes may have gone unrecorded beside any loop whose prefix begins with one of these.
    #[serde(default)]
    pub forgotten: BTreeSet<String>,
    /// How many batches each loop's callback has been given. It stays until the loop or its run ends, even if the loop is forgotten.
    #[serde(default)]
    pub reported: BTreeMap<String, u64>,
}

/// A loop that is running, or that may be resumed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loop {
    /// How its keys begin.
    pub prefix: String,
    /// The session that is running it, and so refuses any other change. The store does not have this.
    pub session: Option<SessionId>,
    /// Whether another session may be running it too. A paused one cannot be told from a dead one.
    #[serde(default)]
    pub(crate) is_shared: bool,
    /// How many saves have followed its last batch.
    #[serde(default)]
    pub(crate) idle_saves: u32,
    /// Whether its program seems to have gone for good. The store does not have this.
    #[serde(default)]
    pub is_abandoned: bool,
}

/// A change to a [`Loop`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LoopEdit {
    /// Sets how many of its batches have been reported.
    Reported(Option<u64>),
    /// No write is to wait for the store on its account. So it is forgotten, should it go on after all.
    Abandoned,
}

impl Loop {
    /// A loop of which only the store knows, so that anyone may be running it.
    pub fn recovered(prefix: String) -> Self {
        Self { prefix, session: None, is_shared: true, idle_saves: 0, is_abandoned: false }
    }

    /// Whether its only session has stopped it. Its program may never resume it, as after stopping early.
    pub fn is_interrupted(&self) -> bool {
        self.session.is_none() && !self.is_shared
    }

    pub(crate) fn has_batch(&self, request: &Request) -> bool {
        request.key.strip_prefix(&self.prefix).is_some_and(|index| index.parse::<u64>().is_ok())
    }
}
