//! Decides what may go of one workspace's files, and when.
//!
//! Garbage is settled when a manifest is begun, and deleted once that or a later one has been shown to be whole.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::manifest::{self, ManifestName, Serial};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::WorkspaceId;

use super::sweep::{Garbage, Sweep, advance_sweeps};
use crate::context::Context;
use crate::durability::StoreResult;
use crate::io::StoreCallId;
use crate::needs::Parts;

/// A sweep lists every part that is kept, so the next waits this long for each thousand of them. Sweeping then
/// takes a fixed share of the store's time, however large the workspace.
const SWEEP_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(in crate::durability) struct Collector {
    id: WorkspaceId,
    /// Whether there may be parts that nothing needs, and when they may next be swept.
    has_old_parts: bool,
    sweep_at: Duration,
    /// Whether there may be such indexes or files of history.
    has_old_records: bool,
    /// Whether the last manifest came too soon for either.
    is_behind: bool,
    /// What may go once this manifest is proven.
    settled: Option<(Serial, Vec<Garbage>)>,
    sweeps: Vec<Sweep>,
    /// The last call that deletes the manifests before a proven one.
    deletion: Option<(StoreCallId, Serial)>,
    cleared: Option<Serial>,
}

/// What is being written to the store and is not in the metadata yet, so that a sweep must spare it.
#[derive(Debug)]
pub struct Unrecorded {
    /// The serial number of the oldest save that is under way.
    pub save: Option<Serial>,
    /// The paths of the first values that the leader itself is writing.
    pub inline: Vec<String>,
    /// The serial numbers of the imports that are under way.
    pub imports: Vec<Serial>,
}

impl Collector {
    /// The last leader may have left garbage.
    pub fn new(id: WorkspaceId) -> Self {
        let (sweep_at, is_behind, settled, sweeps, deletion, cleared) = Default::default();
        Self {
            id,
            has_old_parts: true,
            sweep_at,
            has_old_records: true,
            is_behind,
            settled,
            sweeps,
            deletion,
            cleared,
        }
    }

    pub fn note_old_parts(&mut self) {
        self.has_old_parts = true;
    }

    pub fn note_old_records(&mut self) {
        self.has_old_records = true;
    }

    /// Leaves all garbage for a later manifest, since a checkpoint that is salvaged may need some of it.
    pub fn keep_all(&mut self) {
        *self = Self {
            deletion: self.deletion,
            cleared: self.cleared,
            is_behind: self.is_behind,
            ..Self::new(self.id)
        };
    }

    /// The newest manifest before which all are known to have been deleted.
    pub fn cleared(&self) -> Option<Serial> {
        self.cleared
    }

    /// Whether garbage is waiting for nothing but another manifest.
    pub fn wants_manifest(&self, now: Duration) -> bool {
        self.is_behind && self.can_settle(now)
    }

    fn can_settle(&self, now: Duration) -> bool {
        self.settled.is_none() && (self.has_old_records || self.has_old_parts && now >= self.sweep_at)
    }

    /// Takes a manifest that is being begun, and the paths of its history and indexes.
    pub fn settle(
        &mut self,
        cx: &Context,
        metadata: &Arc<Metadata>,
        records: impl FnOnce() -> Vec<String>,
        unrecorded: impl FnOnce() -> Unrecorded,
    ) {
        if self.can_settle(cx.now) {
            let (Metadata { folder, serial, .. }, mut garbage) = (&**metadata, Vec::new());
            if cx.now >= self.sweep_at && std::mem::take(&mut self.has_old_parts) {
                self.sweep_at = cx.now + SWEEP_PAUSE * (metadata.part_count() / 1000) as u32;
                garbage.extend(self.old_parts(cx, metadata, unrecorded()));
            }
            if std::mem::take(&mut self.has_old_records) {
                garbage.push(Garbage::unneeded(
                    manifest::history_of(folder),
                    *serial,
                    Parts::None,
                    records(),
                    BTreeSet::new(),
                ));
            }
            self.settled = Some((*serial, garbage));
        }
        self.is_behind = self.has_old_parts || self.has_old_records;
    }

    /// The garbage among the saves' parts, and among the first values.
    fn old_parts(
        &self,
        cx: &Context,
        metadata: &Arc<Metadata>,
        Unrecorded { save, inline, imports }: Unrecorded,
    ) -> [Garbage; 2] {
        let (folder, serial) = (&metadata.folder, metadata.serial);
        let spared: Vec<_> = cx.leases.paths_in(folder).cloned().chain(inline).collect();
        let incoming =
            cx.state(self.id).uploads.values().map(|upload| upload.serial).chain(imports).collect();
        let unneeded = |folder, before, being_written| {
            Garbage::unneeded(
                folder,
                before,
                Parts::OfWorkspace(metadata.clone()),
                spared.clone(),
                being_written,
            )
        };
        [
            unneeded(manifest::parts_of(folder), save.unwrap_or(serial), BTreeSet::new()),
            unneeded(manifest::initializers_of(folder), serial, incoming),
        ]
    }

    /// Deletes what a `proven` manifest has made obsolete. The paths of its workspace's `manifests` have just been listed.
    pub fn collect(&mut self, cx: &mut Context, proven: &ManifestName, manifests: &[String]) {
        assert!(!cx.state(self.id).saving.is_repair_owed(), "nothing is deleted while a repair is owed");
        let older = Garbage::manifests_before(proven).among(manifests);
        if !older.is_empty() {
            self.deletion = Some((super::delete(cx, Some(self.id), older), proven.serial));
        }
        if let Some((_, garbage)) = self.settled.take_if(|(serial, _)| *serial <= proven.serial) {
            self.sweeps.extend(garbage.into_iter().map(|garbage| Sweep::start(cx, Some(self.id), garbage)));
        }
    }

    /// Stops a backup from standing in, once a later manifest has been found whole beside it.
    pub fn retire_backup(&self, cx: &mut Context, backup: &ManifestName) -> StoreCallId {
        super::delete(cx, Some(self.id), vec![backup.backup_mark(), backup.copy_mark()])
    }

    /// Takes any answer of the store's.
    pub fn on_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        if let (Some((_, serial)), Ok(_)) = (self.deletion.take_if(|(awaited, _)| *awaited == call), answer) {
            self.cleared = Some(serial);
        }
        advance_sweeps(cx, &mut self.sweeps, call, answer);
    }
}
