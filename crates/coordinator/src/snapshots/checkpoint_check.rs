//! Brings what the log knows of a checkpoint's damage up to date, just before a request is granted or refused on the strength of it.
//!
//! A listing settles which parts are missing. Those that are there and were found damaged are then read again, until one still is.
//! Before a restore, every part is read.

use std::time::Duration;

use stepwise_ledger::workspace::WorkspaceState;
use stepwise_protocol::client::Error;
use stepwise_protocol::control::{ChoreError, ChoreOutput};
use stepwise_protocol::{ChoreId, Part, VariableId, WorkspaceId};

use super::read_back::{Findings, Found, ReadBack};
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::durability::{STORE_RETRY, record_comparison};
use crate::io::StoreCallId;
use crate::needs::Needs;
use crate::store_jobs::StoreOutput;

/// Beyond the leader's patience, the reads before a restore may take as long as they would at this rate, unless the store fails.
const SLOWEST_BYTES_A_SECOND: u64 = 100_000;

/// How much of a checkpoint is read back.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Depth {
    /// The parts that have been found damaged before.
    KnownDamage,
    /// Those, and then every part.
    Whole,
}

/// One look at one checkpoint.
#[derive(Debug)]
pub(super) struct CheckpointCheck {
    workspace: WorkspaceId,
    /// The id or the name by which it was asked for.
    checkpoint: String,
    depth: Depth,
    stage: Stage,
    findings: Findings,
    /// When it began, or last found a part mended.
    moved_at: Duration,
}

#[derive(Debug)]
enum Stage {
    DueAt(Duration),
    Listing(StoreCallId),
    Reading(Depth, Box<ReadBack>),
    Ended(Result<(), Error>),
}

impl CheckpointCheck {
    pub fn new(workspace: WorkspaceId, (checkpoint, depth): (&str, Depth), now: Duration) -> Self {
        let (checkpoint, findings) = (checkpoint.into(), Findings::default());
        Self { workspace, checkpoint, depth, stage: Stage::DueAt(now), findings, moved_at: now }
    }

    /// Whether it does for a request that needs this.
    pub fn serves(&self, (checkpoint, depth): (&str, Depth)) -> bool {
        self.checkpoint == checkpoint && self.depth >= depth
    }

    /// Once it has ended, this passes if every part that the store lacks is among the damaged ones.
    pub fn outcome(&self) -> Option<&Result<(), Error>> {
        if let Stage::Ended(outcome) = &self.stage { Some(outcome) } else { None }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let id = self.workspace;
        match &mut self.stage {
            Stage::DueAt(at) if *at <= cx.now => {
                let needs = Needs::of_workspace(cx.metadata(id).clone().into(), Vec::new());
                self.stage = match cx.check_store_has_not_gone_back() {
                    Ok(()) => Stage::Listing(cx.compare_with_store(id, needs, false)),
                    refusal => Stage::Ended(refusal),
                };
            }
            Stage::Reading(depth, parts) => {
                while parts.tasks().len() < parts.most_at_once(cx)
                    && parts.store.may_retry(cx.now)
                    && parts.read_next(cx).is_some()
                {}
                let is_long = |since| cx.now.saturating_sub(since) >= cx.settings.patience;
                let allowed = Duration::from_secs(parts.bytes_under_way() / SLOWEST_BYTES_A_SECOND);
                let silence = (self.moved_at + allowed, "no task has answered");
                let outage =
                    parts.store.outage().into_iter().chain([silence]).find(|&(since, _)| is_long(since));
                match (*depth, outage) {
                    (Depth::Whole, _) if parts.is_finished() => self.end(cx, Ok(())),
                    (Depth::Whole, Some((_, why))) => {
                        let why =
                            format!("the checkpoint cannot be read back, so nothing has changed: {why}");
                        self.end(cx, Err(Error::Unavailable(why)));
                    }
                    (Depth::KnownDamage, _) if parts.is_finished() => self.read_the_rest(cx),
                    // A part that cannot be read in time goes on counting as damaged.
                    (Depth::KnownDamage, _) if is_long(self.moved_at) => self.end(cx, Ok(())),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn read_the_rest(&mut self, cx: &mut Context) {
        self.end(cx, Ok(()));
        let WorkspaceState { metadata, saving, .. } = cx.state(self.workspace);
        let state = metadata.find_checkpoint(&self.checkpoint).filter(|it| saving.damage_in(it).is_none());
        if let (Depth::Whole, Some(state)) = (self.depth, state) {
            let parts = ReadBack::new(self.workspace, state.part_set(), cx.now);
            (self.stage, self.moved_at) = (Stage::Reading(Depth::Whole, parts.into()), cx.now);
            self.advance(cx);
        }
    }

    fn end(&mut self, cx: &mut Context, outcome: Result<(), Error>) {
        self.stop_reading(cx);
        self.stage = Stage::Ended(outcome);
    }

    pub fn awaits_store(&self, call: StoreCallId) -> bool {
        matches!(self.stage, Stage::Listing(awaited) if awaited == call)
    }

    pub fn on_store_answer(&mut self, cx: &mut Context, answer: Result<StoreOutput, String>) {
        self.stage = match answer {
            Ok(StoreOutput::Compared(comparison)) => {
                record_comparison(cx, self.workspace, &comparison);
                let unread = parts_to_read(cx.state(self.workspace), &self.checkpoint);
                Stage::Reading(Depth::KnownDamage, ReadBack::of_list(self.workspace, unread, cx.now).into())
            }
            _ if cx.now - self.moved_at >= cx.settings.patience => {
                Stage::Ended(Err(Error::Unavailable(cx.store_trouble())))
            }
            _ => Stage::DueAt(cx.now + STORE_RETRY),
        };
        self.advance(cx);
    }

    pub fn awaits(&self, chore: ChoreId) -> bool {
        matches!(&self.stage, Stage::Reading(_, parts) if parts.awaits(chore))
    }

    pub fn chore_ended(
        &mut self,
        cx: &mut Context,
        chore: ChoreId,
        outcome: Result<ChoreOutput, ChoreError>,
    ) {
        let Stage::Reading(_, parts) = &mut self.stage else { return };
        match parts.chore_ended(cx, (chore, outcome), &mut self.findings) {
            Some(Found::Intact) => self.moved_at = cx.now,
            Some(Found::Damaged) => self.end(cx, Ok(())),
            None => {}
        }
        self.advance(cx);
    }

    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        if let Stage::Reading(_, parts) = &mut self.stage {
            parts.interrupt(cx, fault);
        }
    }

    pub fn stop_reading(&mut self, cx: &mut Context) {
        if let Stage::Reading(_, parts) = &mut self.stage {
            parts.stop(cx);
            self.findings.record(cx, self.workspace);
        }
    }
}

/// A checkpoint's damaged parts, unless the one for which it would be refused has just been found missing.
fn parts_to_read(
    WorkspaceState { metadata, saving, .. }: &WorkspaceState,
    checkpoint: &str,
) -> Vec<(VariableId, Part)> {
    let state = metadata.find_checkpoint(checkpoint);
    let state = state.filter(|state| saving.damage_in(state).is_some_and(|part| !part.is_missing));
    let parts = state.into_iter().flat_map(|state| state.needed_parts());
    parts
        .filter(|(_, part)| saving.damaged().contains_key(&part.path))
        .map(|(id, part)| (id, part.clone()))
        .collect()
}
