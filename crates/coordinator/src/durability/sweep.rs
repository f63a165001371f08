//! Deletes what a manifest has made obsolete.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use stepwise_ledger::manifest::{
    ManifestName, Serial, {self},
};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::WorkspaceId;

use super::{Progress, StoreResult};
use crate::context::Context;
use crate::io::{StoreCall, StoreCallId, StoreOutput};

/// What may go from a folder, once a manifest counts.
///
/// Rule: it is settled when that manifest is begun, and spares every later serial number. So however late a deletion
/// reaches the store, it removes nothing that a later manifest needs.
#[derive(Debug, Default)]
pub(super) struct Garbage {
    folder: String,
    /// Only what has an older serial number goes. With none, everything does.
    before: Option<Serial>,
    /// These paths stay, and so does all that is under these serial numbers.
    needed: FxHashSet<String>,
    being_written: BTreeSet<Serial>,
    /// The manifest that the new one replaces. Only a store that has been put back from a backup has the new one without it.
    replaced: Option<Serial>,
}

/// Lists a folder and deletes its garbage.
#[derive(Debug)]
pub(super) struct Sweep {
    garbage: Garbage,
    listener: Option<WorkspaceId>,
    call: StoreCallId,
}

impl Garbage {
    pub fn manifests_before(newest: &ManifestName) -> Self {
        let folder = manifest::manifests_of(&newest.stem);
        Self { folder, before: Some(newest.serial), ..Self::default() }
    }

    pub fn replacing(self, replaced: Option<Serial>) -> Self {
        Self { replaced, ..self }
    }

    /// No other workspace ever has a dropped one's folder.
    pub fn dropped_workspace(folder: &str) -> Self {
        Self { folder: manifest::data_of(folder), before: None, ..Self::default() }
    }

    /// Spares all that the save which is under way has written.
    pub fn parts(metadata: &Metadata, saving: Option<Serial>) -> Self {
        let needed = metadata.needed_parts().map(|(_, part)| part.path.clone()).collect();
        Self {
            folder: manifest::parts_of(&metadata.folder),
            before: Some(saving.unwrap_or(metadata.serial)),
            needed,
            ..Self::default()
        }
    }

    /// A rollback brings a dropped variable back, so a checkpoint keeps its first value too.
    pub fn first_values(metadata: &Metadata, inline: Vec<String>, being_written: BTreeSet<Serial>) -> Self {
        let saved =
            metadata.checkpoints.iter().flat_map(|state| state.variables.values()).map(|it| &it.declaration);
        let declarations = metadata.catalog.values().map(|entry| &entry.declaration).chain(saved);
        let parts = declarations.flat_map(|declaration| declaration.first_value.iter().flatten());
        let needed = parts.map(|part| part.path.clone()).chain(inline).collect();
        Self {
            folder: manifest::initializers_of(&metadata.folder),
            before: Some(metadata.serial),
            needed,
            being_written,
            replaced: None,
        }
    }

    pub fn sparing<'a>(mut self, paths: impl Iterator<Item = &'a String>) -> Self {
        self.needed.extend(paths.cloned());
        self
    }

    pub fn history(metadata: &Metadata) -> Self {
        let needed = manifest::history_paths(metadata).into_iter().collect();
        let folder = manifest::history_of(&metadata.folder);
        Self { folder, before: Some(metadata.serial), needed, ..Self::default() }
    }

    /// How many files it spares by name.
    pub fn spared(&self) -> u32 {
        self.needed.len().try_into().unwrap_or(u32::MAX)
    }

    fn shows_a_gap(&self, paths: &[String]) -> bool {
        let has = |serial| paths.iter().any(|path| Serial::under(&self.folder, path) == serial);
        self.replaced.is_some() && has(self.before) && !has(self.replaced)
    }

    fn includes(&self, path: &str) -> bool {
        let serial = Serial::under(&self.folder, path).filter(|serial| !self.being_written.contains(serial));
        let is_older = |before| serial.is_some_and(|serial| serial < before);
        self.before.is_none_or(is_older) && !self.needed.contains(path)
    }
}

impl Sweep {
    pub fn start(cx: &mut Context, listener: Option<WorkspaceId>, garbage: Garbage) -> Self {
        let call = cx.store(listener, StoreCall::List(garbage.folder.clone()));
        Self { garbage, listener, call }
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.call == call
    }

    pub fn on_answer(&mut self, cx: &mut Context, answer: &StoreResult) -> Progress {
        match answer {
            Ok(StoreOutput::Listed(paths)) => {
                if self.garbage.shows_a_gap(paths) {
                    cx.audit.note_hidden_gap(cx.now);
                }
                let paths: Vec<_> =
                    paths.iter().filter(|path| self.garbage.includes(path)).cloned().collect();
                if paths.is_empty() {
                    return Progress::Done;
                }
                self.call = cx.store(self.listener, StoreCall::Delete(paths));
                Progress::Pending
            }
            Ok(_) => Progress::Done,
            Err(_) => Progress::Failed,
        }
    }
}

/// Passes an answer to the sweep that awaits it, if any does, and forgets that sweep once it ends. Garbage that one
/// fails to delete is left for the next.
pub(super) fn advance_sweeps(
    cx: &mut Context,
    sweeps: &mut Vec<Sweep>,
    call: StoreCallId,
    answer: &StoreResult,
) {
    sweeps.retain_mut(|sweep| !sweep.awaits(call) || sweep.on_answer(cx, answer) == Progress::Pending);
}
