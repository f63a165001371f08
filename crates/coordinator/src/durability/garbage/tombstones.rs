//! Removes dropped workspaces from the store.
//!
//! A tombstone is the workspace's last manifest. It is written first, and stays until a new workspace takes the name or a
//! [range tombstone](super::compaction) stands for it. So neither a deletion cut short nor a late manifest can bring the old one back.
//! If the store loses it, it is put back under the serial number that it had, and so outranks no later workspace of that name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_ledger::format::encode_tombstone;
use stepwise_ledger::manifest::{ManifestName, RangeTombstone, Serial, stem_of_folder};
use stepwise_program::MachineId;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::control::Command;

use super::compaction::Compaction;
use super::sweep::{Garbage, Sweep};
use crate::context::Context;
use crate::durability::fence::FencedWrite;
use crate::durability::replies::gate::{
    Awaited, {self},
};
use crate::durability::{Progress, STORE_RETRY, StoreResult};
use crate::io::StoreCallId;

#[derive(Debug, Default)]
pub(in crate::durability) struct Tombstones {
    /// By folder. A dropped workspace that is not here is due for its next try.
    drops: BTreeMap<String, Stage>,
    /// The dropped workspaces whose change counts machines may still keep.
    witnessed: BTreeSet<(MachineId, WorkspaceId)>,
    compaction: Compaction,
}

#[derive(Debug)]
enum Stage {
    WriteTombstone(FencedWrite),
    DeleteData(Sweep),
    DeleteManifests(Sweep),
    RetryAt(Duration),
}

impl Tombstones {
    /// Has a machine forget a dropped workspace's change count, but not before the tombstone. Until then an old disk could
    /// bring the workspace back, and the machine would confirm it however many steps it lacked.
    pub fn release_witness(&mut self, machine: MachineId, workspace: WorkspaceId) {
        self.witnessed.insert((machine, workspace));
    }

    /// Takes the number of tombstones that a listing has found to be of no more use to a drop.
    pub fn note_listed(&mut self, tombstones: usize, copied_stems: Vec<String>) {
        self.compaction.note_listed(tombstones, copied_stems);
    }

    /// The last of this term that has counted.
    pub fn range_tombstone(&self) -> Option<&RangeTombstone> {
        self.compaction.counted.as_ref()
    }

    pub fn advance(&mut self, cx: &mut Context, knows_orphans: bool) {
        self.compaction.advance(cx, knows_orphans);
        if cx.ledger.dropped.values().all(Option::is_some) {
            for (machine, workspace) in std::mem::take(&mut self.witnessed) {
                cx.command(machine, Command::ForgetWorkspace(workspace));
            }
        }
        self.drops.retain(|_, stage| !matches!(stage, Stage::RetryAt(time) if *time <= cx.now));
        for (folder, tombstone) in cx.ledger.dropped.clone() {
            gate::store::give_up_on_store(cx, &Awaited::Tombstone(folder.clone()), cx.settings.patience);
            if cx.fence.token().is_none() || self.drops.contains_key(&folder) {
                continue;
            }
            // Once one tombstone counts, the name may be in use again, and a second would drop the new workspace.
            let stage = if tombstone.is_some() {
                delete_data(cx, &folder)
            } else {
                let serial = cx.ledger.past_drops.tombstone_of(&folder).unwrap_or_else(|| {
                    cx.record(Change::Serial);
                    cx.ledger.serial
                });
                let name = tombstone_name(&folder, serial);
                Stage::WriteTombstone(FencedWrite::start(cx, None, name, encode_tombstone(&folder)))
            };
            self.drops.insert(folder, stage);
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        self.compaction.on_answer(cx, call, answer);
        let Some((folder, stage)) = self.drops.iter_mut().find(|(_, stage)| stage.awaits(call)) else {
            return;
        };
        let folder = folder.clone();
        *stage = match (stage.on_answer(cx, answer), &*stage) {
            (Progress::Pending, _) => return,
            (Progress::Done, Stage::WriteTombstone(write)) => {
                let serial = write.name().serial;
                cx.record(Change::TombstoneWritten(folder.clone(), serial));
                cx.gate.release_stored(&Awaited::Tombstone(folder.clone()), serial, &mut cx.out);
                delete_data(cx, &folder)
            }
            (Progress::Done, Stage::DeleteData(_)) => {
                let serial = cx.ledger.dropped[&folder].expect("nothing is deleted before the tombstone");
                let garbage = Garbage::manifests_before(&tombstone_name(&folder, serial));
                Stage::DeleteManifests(Sweep::start(cx, None, garbage))
            }
            (Progress::Done, _) => {
                self.drops.remove(&folder);
                self.compaction.note_drop();
                return cx.record(Change::FilesDeleted(folder));
            }
            (Progress::Failed, _) => Stage::RetryAt(cx.now + STORE_RETRY),
        };
    }
}

impl Stage {
    fn awaits(&self, call: StoreCallId) -> bool {
        match self {
            Self::WriteTombstone(write) => write.awaits(call),
            Self::DeleteData(sweep) | Self::DeleteManifests(sweep) => sweep.awaits(call),
            Self::RetryAt(_) => false,
        }
    }

    fn on_answer(&mut self, cx: &mut Context, answer: &StoreResult) -> Progress {
        match self {
            Self::WriteTombstone(write) => write.on_answer(cx, answer),
            Self::DeleteData(sweep) | Self::DeleteManifests(sweep) => sweep.on_answer(cx, answer),
            Self::RetryAt(_) => unreachable!("it awaits no call"),
        }
    }
}

fn delete_data(cx: &mut Context, folder: &str) -> Stage {
    if cx.leases.paths_in(folder).next().is_some() {
        return Stage::RetryAt(cx.now + STORE_RETRY);
    }
    let tombstone = cx.ledger.dropped[folder].expect("nothing is deleted before the tombstone");
    let garbage = Garbage::dropped_workspace(&cx.ledger, folder, tombstone);
    Stage::DeleteData(Sweep::start(cx, None, garbage))
}

fn tombstone_name(folder: &str, serial: Serial) -> ManifestName {
    ManifestName { stem: stem_of_folder(folder).into(), serial, is_tombstone: true }
}
