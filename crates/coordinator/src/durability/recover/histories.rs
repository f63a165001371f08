//! Reads the histories of the workspaces that only the store has, and takes each workspace in as soon as its own is whole.
//!
//! A history can take far longer to read than a call may wait, so the other workspaces are served meanwhile. Each read waits for the
//! log to have what came before it, which leaves room there for their records. A new leader starts the unfinished ones again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::catalog::{disown, suspended};
use stepwise_ledger::change::{Change, Edit, RollBack};
use stepwise_ledger::format::{Decoded, Flaw};
use stepwise_ledger::manifest::{self, ManifestName};
use stepwise_ledger::packed::Packed;
use stepwise_ledger::workspace::Metadata;

use super::failed_reads::FailedReads;
use crate::context::Context;
use crate::durability::fence::resign;
use crate::durability::findings::{blind_generation, record_damage, record_fragments};
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

/// Files of history that are read at once.
const READS_IN_FLIGHT: usize = 16;
/// A recovered workspace's history goes into the log in records of about this many steps.
const STEPS_A_RECORD: usize = 16_384;

/// The workspaces that are being recovered.
#[derive(Debug, Default)]
pub(super) struct Histories {
    /// By stem.
    readings: BTreeMap<String, Reading>,
    /// The stem and the path of each read that is outstanding.
    calls: BTreeMap<StoreCallId, (String, String)>,
    /// The stems that have files left to ask for, each after the number of files that it has in all.
    queue: BTreeSet<(usize, String)>,
    failed_reads: FailedReads,
}

#[derive(Debug)]
struct Reading {
    metadata: Metadata,
    unread: Vec<String>,
    /// When a read may be made again after a failure.
    due_at: Duration,
    /// The manifest to fall back on.
    backup: Option<ManifestName>,
    /// Whether `stepwise store copy` has brought it.
    is_copy: bool,
    /// Why the newest manifest will not do, if the store lacks its history, and the file concerned.
    flaw: Option<(String, Flaw)>,
}

impl Histories {
    /// Begins on a workspace. If the store lacks some of its history or an index, the `backup` is tried.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        Decoded { metadata, lack }: Decoded,
        backup: Option<ManifestName>,
        is_copy: bool,
    ) {
        let (unread, due_at) = Default::default();
        cx.members.room_owed_since = Some(cx.now);
        let reading = Reading { metadata, unread, due_at, backup, is_copy, flaw: None };
        match lack {
            Some((path, flaw)) => {
                cx.record(Change::Recovering(reading.stem()));
                self.try_backup(cx, reading, &path, &flaw);
            }
            None => self.read_from_start(cx, reading),
        }
    }

    /// The workspaces that have yet to be taken in, with no shard at home.
    pub fn workspaces(&self) -> impl Iterator<Item = &Metadata> {
        self.readings.values().map(|reading| &reading.metadata)
    }

    /// Makes the reads that there is room for, those of the shortest histories first.
    pub fn advance(&mut self, cx: &mut Context) {
        while self.calls.len() < READS_IN_FLIGHT && !cx.is_resigning {
            let is_due = |(_, stem): &&(usize, String)| cx.now >= self.readings[stem].due_at;
            let Some(turn @ (_, stem)) = &self.queue.iter().find(is_due).cloned() else { return };
            let reading = self.readings.get_mut(stem).expect("it is queued");
            let path = reading.unread.pop().expect("it is queued");
            if reading.unread.is_empty() {
                self.queue.remove(turn);
            }
            let call =
                if ManifestName::parse(&path).is_some() { StoreCall::Get } else { StoreCall::GetHistory };
            self.calls.insert(cx.store(None, call(path.clone())), (stem.clone(), path));
        }
    }

    /// Takes any answer of the store's.
    pub fn on_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        if self.failed_reads.awaits(call) {
            return self.failed_reads.on_probe_answer(answer);
        }
        let Some((stem, path)) = self.calls.remove(&call) else { return };
        let mut reading = self.readings.remove(&stem).expect("its reads are forgotten with it");
        self.queue.remove(&reading.turn());
        let reviewed = self.failed_reads.review(cx, &path, answer);
        match reviewed.as_ref().unwrap_or(answer) {
            Ok(StoreOutput::History(stretches)) => {
                record_stretches(cx, &stem, stretches);
                self.go_on(cx, reading);
            }
            Ok(file @ (StoreOutput::Got(Some(_)) | StoreOutput::Manifest(_))) => {
                match decode_predecessor(file, &reading.metadata) {
                    Ok(mut metadata) => {
                        carry_over(reading.metadata, &mut metadata);
                        self.read_from_start(cx, Reading { metadata, ..reading });
                    }
                    Err(flaw) => self.give_up(cx, reading, &path, &flaw),
                }
            }
            // Only a later leader deletes a manifest, so the next coordinator starts by reading the fences.
            Ok(StoreOutput::Got(None)) if ManifestName::parse(&path).is_some() => resign(cx),
            Ok(StoreOutput::Got(None)) => self.try_backup(cx, reading, &path, &"it is missing".into()),
            Ok(StoreOutput::Unreadable(flaw)) => self.give_up(cx, reading, &path, flaw),
            _ => {
                reading.unread.push(path);
                reading.due_at = cx.now + STORE_RETRY;
                self.go_on(cx, reading);
            }
        }
        self.advance(cx);
    }

    fn read_from_start(&mut self, cx: &mut Context, mut reading: Reading) {
        let metadata = &mut reading.metadata;
        metadata.catalog.values_mut().for_each(|entry| disown(&mut entry.homes));
        for state in &mut metadata.checkpoints {
            Arc::make_mut(state).variables.values_mut().for_each(|saved| disown(&mut saved.homes));
        }
        reading.unread = metadata.history_paths();
        cx.record(Change::Recovering(reading.stem()));
        self.go_on(cx, reading);
    }

    /// Takes the workspace in, if nothing of it is left to read.
    fn go_on(&mut self, cx: &mut Context, reading: Reading) {
        let stem = reading.stem();
        if !reading.unread.is_empty() {
            self.queue.insert(reading.turn());
        } else if self.calls.values().all(|(other, _)| *other != stem) {
            return adopt_workspace(cx, reading.metadata, reading.is_copy);
        }
        self.readings.insert(stem, reading);
    }

    /// Follows a manifest that lacks history or an index. If a backup's is still beside it, it has never been whole in this life of the store.
    fn try_backup(&mut self, cx: &mut Context, mut reading: Reading, path: &str, flaw: &Flaw) {
        let Some(older) = reading.backup.take() else { return self.give_up(cx, reading, path, flaw) };
        self.forget_reads(&reading.stem());
        reading.flaw.get_or_insert_with(|| (path.into(), flaw.clone()));
        reading.unread = vec![older.path()];
        self.go_on(cx, reading);
    }

    fn give_up(&mut self, cx: &mut Context, reading: Reading, path: &str, flaw: &Flaw) {
        let stem = reading.stem();
        self.forget_reads(&stem);
        let (path, flaw) = reading.flaw.as_ref().map_or((path, flaw), |(path, flaw)| (path, flaw));
        record_damage(cx, stem, path, flaw);
    }

    fn forget_reads(&mut self, stem: &str) {
        self.calls.retain(|_, (other, _)| other != stem);
    }
}

impl Reading {
    fn stem(&self) -> String {
        manifest::stem_of_name(&self.metadata.name)
    }

    fn turn(&self) -> (usize, String) {
        (self.metadata.archives.len(), self.stem())
    }
}

fn record_stretches(cx: &mut Context, stem: &str, stretches: &[Packed]) {
    let mut steps = 0;
    for stretch in stretches {
        steps += stretch.steps;
        cx.record(Change::Incoming(stem.into(), Arc::new(stretch.clone())));
        if steps >= STEPS_A_RECORD {
            cx.out.cut_record();
            steps = 0;
        }
    }
}

fn decode_predecessor(file: &StoreOutput, newer: &Metadata) -> Result<Metadata, Flaw> {
    let older = file.manifest()?.whole()?;
    let is_predecessor = older.folder == newer.folder && older.serial < newer.serial;
    if is_predecessor { Ok(older) } else { Err("it is of another workspace".into()) }
}

/// Gives an older manifest what must not go back with it: the numbers that have been used, the list of users, and the loops.
fn carry_over(newer: Metadata, older: &mut Metadata) {
    older.serial = newer.serial;
    older.committed = older.committed.max(newer.committed);
    older.generation = older.generation.max(newer.generation);
    older.next_variable = older.next_variable.max(newer.next_variable);
    older.shared = newer.shared;
    older.loops = newer.loops;
}

/// Takes a workspace into the ledger, rolled back to its checkpoint and with no shard at home.
fn adopt_workspace(cx: &mut Context, mut metadata: Metadata, is_copy: bool) {
    tracing::warn!(workspace = metadata.name, step = %metadata.saved_step(), "recovering from the store");
    if metadata.head > metadata.archived() {
        metadata.head = metadata.saved_step();
    }
    let reason = match is_copy {
        true => "the workspace was copied into the store, from a backup or another store",
        false => "the masters' log was lost, and the workspace was recovered from the store",
    };
    let rollback = RollBack {
        checkpoint: metadata.base,
        generation: blind_generation(cx, &metadata),
        reason: Some(reason.into()),
        exact: false,
        is_restore: false,
    };
    // Rule: a copy's variables get only the room and the quota that others leave, since those may have grown since the command looked.
    if is_copy {
        metadata.catalog.values_mut().for_each(|entry| entry.homes = suspended(&entry.homes));
    }
    let id = cx.ledger.next_workspace;
    let (outline, fragments) = metadata.split();
    record_fragments(cx, fragments);
    cx.record(Change::AddWorkspace(Box::new(outline)));
    cx.edit(id, Edit::RollBack(rollback));
    cx.out.cut_record();
}
