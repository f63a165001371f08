//! Tells a training loop whose lost steps it may leave to others.
//!
//! Rule: a loop acknowledges only a loss that it repairs, or of which the loser can still be told.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_ledger::change::Edit;
use stepwise_ledger::history::RunId;
use stepwise_ledger::loops::{Loop, LoopEdit};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::{Reply, SessionId, UNNAMED_RUN};
use stepwise_protocol::lost_steps::join_key;
use stepwise_protocol::timing::PROMISED_BOUND;

use super::Steps;
use crate::context::Context;

impl Steps {
    /// The answer to a session's [`Request::Loops`](stepwise_protocol::client::Request::Loops).
    pub fn known_loops(&self, cx: &mut Context, session: SessionId) -> Reply {
        let state = cx.state(self.id);
        let (metadata, loops) = (&state.metadata, &state.metadata.loops);
        let can_be_told = self.runs_that_can_be_told(metadata);

        let [unended, interrupted] = [false, true].map(|has_raised| {
            let these = loops.unended.iter().filter(|it| it.is_interrupted() == has_raised);
            these.map(|it| it.prefix.clone()).collect()
        });
        let prefixes = loops.unended.iter().map(|it| &it.prefix);
        let orphaned = prefixes.filter(|it| is_orphaned(it, &can_be_told)).cloned().collect();

        let losses = state.losses_since(self.sessions[&session].acknowledged, "", |run, series| {
            let last = series.numbers().last().filter(|_| !can_be_told.contains(&run));
            Vec::from_iter(last.map(|last| last..last + 1))
        });
        let series = || losses.iter().flat_map(|loss| &loss.packed).flat_map(|stretch| &stretch.series);
        let orphaned_keys =
            series().filter_map(|it| Some(join_key(&it.stem, it.to_redo.first()?.start))).collect();
        let forgotten = loops.forgotten.iter().cloned().collect();
        let run = format!("{}/", self.sessions[&session].run);
        let own = loops.reported.range(run.clone()..).take_while(|(prefix, _)| prefix.starts_with(&run));
        let reported = BTreeMap::from_iter(own.map(|(prefix, &batches)| (prefix.clone(), batches)));
        cx.charge_work(self.id, series().count() + reported.len());
        Reply::Loops { unended, forgotten, interrupted, orphaned, orphaned_keys, reported }
    }

    /// Records how far a loop's callback has come, for the program that may resume it. Says whether that is news.
    pub fn note_reported(&self, cx: &mut Context, prefix: String, batches: Option<u64>) -> bool {
        let loops = &cx.metadata(self.id).loops;
        let known = loops.reported.get(&prefix).copied();
        let is_news =
            known != batches && (known.is_some() || loops.unended.iter().any(|it| it.prefix == prefix));
        if is_news {
            self.edit_loop(cx, prefix, LoopEdit::Reported(batches));
        }
        is_news
    }

    /// Gives up on the loops that no program can resume. This comes with a save, whose manifest says so.
    pub fn abandon_orphaned_loops(&self, cx: &mut Context) {
        let metadata = cx.metadata(self.id);
        let can_be_told = self.runs_that_can_be_told(metadata);
        // A session that this leader has not seen leave may still be looking for it.
        let has_left = |it: &Loop| cx.now >= PROMISED_BOUND || self.left_loops.contains(&it.prefix);
        let loops = metadata.loops.unended.iter().filter(|it| !it.is_abandoned && has_left(it));
        let orphaned = loops.map(|it| it.prefix.clone()).filter(|it| is_orphaned(it, &can_be_told));
        for prefix in Vec::from_iter(orphaned) {
            self.edit_loop(cx, prefix, LoopEdit::Abandoned);
        }
    }

    /// Notes that a session of this run has closed.
    pub(super) fn note_left_loops(&mut self, cx: &Context, run: &str) {
        let prefixes = cx.metadata(self.id).loops.unended.iter().map(|it| &it.prefix);
        let left = prefixes.filter(|&it| it.starts_with(run) || self.left_loops.contains(it));
        self.left_loops = left.cloned().collect();
    }

    fn edit_loop(&self, cx: &mut Context, prefix: String, edit: LoopEdit) {
        if cx.ledger.log_version() >= 12 {
            cx.edit(self.id, Edit::OfLoop(prefix, edit));
        }
    }

    fn runs_that_can_be_told(&self, metadata: &Metadata) -> BTreeSet<RunId> {
        let runs = metadata.runs.keys().chain(self.sessions.values().map(|it| &it.run));
        runs.filter(|run| !metadata.has_ended(run)).map(|run| metadata.run_id(run)).collect()
    }
}

/// A named run's loops leave the list when it ends.
fn is_orphaned(prefix: &str, can_be_told: &BTreeSet<RunId>) -> bool {
    let mut runs = prefix.match_indices('/').map(|(end, _)| RunId::unlisted(&prefix[..end]));
    prefix.starts_with(UNNAMED_RUN) && !runs.any(|run| can_be_told.contains(&run))
}
