//! Deletes what a manifest has made obsolete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::{self, ManifestName, Serial};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::coverage::count_work;

use crate::context::Context;
use crate::durability::{Progress, StoreResult};
use crate::io::StoreCallId;
use crate::settings::Settings;
use crate::store_jobs::{StoreCall, StoreJob, StoreOutput};

/// What may go from a folder, once a manifest counts and has been shown to be whole.
///
/// Rule: it is settled when that manifest is begun, and spares every later serial number. So however late a deletion
/// reaches the store, it removes nothing that a later manifest needs.
#[derive(Debug, Default)]
pub(in crate::durability) struct Garbage {
    folder: String,
    /// Only what has an older serial number goes.
    before: Serial,
    /// These paths stay, and so does all that is under these serial numbers.
    needed: FxHashSet<String>,
    being_written: BTreeSet<Serial>,
    /// So do the parts that this large workspace needs, which the listing itself leaves out.
    large: Option<Box<Metadata>>,
}

/// Lists a folder, and deletes its garbage.
#[derive(Debug)]
pub(in crate::durability) struct Sweep {
    garbage: Garbage,
    /// The workspace that hears the store's answers, or else the cluster does.
    listener: Option<WorkspaceId>,
    call: StoreCallId,
}

impl Garbage {
    pub fn manifests_before(newest: &ManifestName) -> Self {
        let folder = manifest::manifests_of(&newest.stem);
        Self { folder, before: newest.serial, ..Self::default() }
    }

    /// A dropped workspace's files, and those of its older namesakes that the ledger lacks. A backup can bring those back without their
    /// manifests' counting, and once the tombstone had gone they would pass for a workspace that has lost its manifest.
    pub fn dropped_workspace(ledger: &Ledger, dropped: &str, tombstone: Serial) -> Self {
        let folder = manifest::namesakes_of(manifest::stem_of_folder(dropped));
        let others = ledger.folders().filter(|other| *other != dropped);
        let being_written =
            others.filter_map(|other| Serial::under(&folder, &manifest::data_of(other))).collect();
        Self { folder, before: tombstone, being_written, ..Self::default() }
    }

    /// Spares all that the save which is under way has written.
    pub fn parts(metadata: &Metadata, saving: Option<Serial>, settings: &Settings) -> Self {
        let (needed, large) = match metadata.part_count() > settings.most_inline_parts {
            true => (FxHashSet::default(), Some(metadata.clone().into())),
            false => (metadata.needed_parts().map(|(_, part)| part.path.clone()).collect(), None),
        };
        Self {
            folder: manifest::parts_of(&metadata.folder),
            before: saving.unwrap_or(metadata.serial),
            needed,
            large,
            ..Self::default()
        }
    }

    /// A rollback brings a dropped variable back, so a checkpoint keeps its first value too.
    pub fn first_values(metadata: &Metadata, inline: Vec<String>, being_written: BTreeSet<Serial>) -> Self {
        let saved = metadata.checkpoints.iter().flat_map(|state| &state.variables);
        let saved = saved.map(|(id, saved)| (id, &saved.declaration));
        let declarations = metadata.catalog.iter().map(|(id, entry)| (id, &entry.declaration)).chain(saved);
        let mut seen = BTreeMap::new();
        let distinct = declarations.filter(|&(id, it)| {
            seen.insert(id, it)
                .is_none_or(|last| !Arc::ptr_eq(last, it) && last.first_value != it.first_value)
        });
        let parts = distinct.flat_map(|(_, declaration)| declaration.first_value.iter().flatten());
        let needed = parts.inspect(|_| count_work(1)).map(|part| part.path.clone()).chain(inline).collect();
        Self {
            folder: manifest::initializers_of(&metadata.folder),
            before: metadata.serial,
            needed,
            being_written,
            large: None,
        }
    }

    pub fn sparing<'a>(mut self, paths: impl Iterator<Item = &'a String>) -> Self {
        self.needed.extend(paths.cloned());
        self
    }

    pub fn history(metadata: &Metadata) -> Self {
        let needed = metadata.history_paths().into_iter().collect();
        let folder = manifest::history_of(&metadata.folder);
        Self { folder, before: metadata.serial, needed, ..Self::default() }
    }

    /// How many files it spares by name.
    pub fn spared(&self) -> u32 {
        (self.needed.len() + self.large.as_ref().map_or(0, |it| it.part_count()))
            .try_into()
            .unwrap_or(u32::MAX)
    }

    pub fn has_folder_of(&self, other: &Self) -> bool {
        self.folder == other.folder
    }

    /// Those of the folder's `paths` that may go.
    pub fn among(&self, paths: &[String]) -> Vec<String> {
        paths.iter().filter(|path| self.includes(path)).cloned().collect()
    }

    fn includes(&self, path: &str) -> bool {
        let serial = Serial::under(&self.folder, path).filter(|serial| !self.being_written.contains(serial));
        serial.is_some_and(|serial| serial < self.before) && !self.needed.contains(path)
    }
}

impl Sweep {
    pub fn start(cx: &mut Context, listener: Option<WorkspaceId>, garbage: Garbage) -> Self {
        let call = match garbage.large.clone() {
            Some(metadata) => StoreCall::Job(StoreJob::Compare(garbage.folder.clone(), metadata)),
            None => StoreCall::List(garbage.folder.clone()),
        };
        let call = cx.store(listener, call);
        Self { garbage, listener, call }
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.call == call
    }

    pub fn on_answer(&mut self, cx: &mut Context, answer: &StoreResult) -> Progress {
        let paths = match answer {
            Ok(StoreOutput::Listed(paths)) => self.garbage.among(paths),
            Ok(StoreOutput::Compared(comparison)) => self.garbage.among(&comparison.unneeded),
            Ok(_) => return Progress::Done,
            Err(_) => return Progress::Failed,
        };
        if paths.is_empty() {
            return Progress::Done;
        }
        self.call = super::delete(cx, self.listener, paths);
        Progress::Pending
    }
}

/// Passes an answer to the sweep that awaits it, if any does, and forgets that sweep once it ends. Garbage that one
/// fails to delete is left for the next.
pub(in crate::durability) fn advance_sweeps(
    cx: &mut Context,
    sweeps: &mut Vec<Sweep>,
    call: StoreCallId,
    answer: &StoreResult,
) {
    sweeps.retain_mut(|sweep| !sweep.awaits(call) || sweep.on_answer(cx, answer) == Progress::Pending);
}
