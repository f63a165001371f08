//! Deletes what a manifest has made obsolete.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::{self, ManifestName, Serial};
use stepwise_protocol::WorkspaceId;

use crate::context::Context;
use crate::durability::{Progress, StoreResult};
use crate::io::StoreCallId;
use crate::needs::{Needs, Parts};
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
    /// These files stay, and so does all that is under these serial numbers.
    needs: Option<Arc<Needs>>,
    being_written: BTreeSet<Serial>,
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

    /// All that is older than `before`, and is neither among the needed `parts` and `files` nor still being written.
    pub(super) fn unneeded(
        folder: String,
        before: Serial,
        parts: Parts,
        files: Vec<String>,
        being_written: BTreeSet<Serial>,
    ) -> Self {
        let needs = Some(Arc::new(Needs { folders: vec![folder.clone()], parts, files }));
        Self { folder, before, needs, being_written }
    }

    /// Those that may go of these `paths`, none of which is needed.
    pub(super) fn among(&self, paths: &[String]) -> Vec<String> {
        let is_old = |serial| serial < self.before && !self.being_written.contains(&serial);
        // A save's files come together, and its serial number is read only once for them.
        let head = ..self.folder.len() + self.before.to_string().len() + 1;
        let saves = paths.chunk_by(|one, other| {
            one.get(head).is_some_and(|it| it.ends_with('/') && other.starts_with(it))
        });
        saves
            .filter(|paths| Serial::under(&self.folder, &paths[0]).is_some_and(is_old))
            .flatten()
            .cloned()
            .collect()
    }
}

impl Sweep {
    pub fn start(cx: &mut Context, listener: Option<WorkspaceId>, garbage: Garbage) -> Self {
        let call = match garbage.needs.clone() {
            Some(needs) => StoreCall::Job(StoreJob::ListUnneeded(needs)),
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
