//! Tells a training loop whose lost steps it may leave to others.
//!
//! Rule: a loop acknowledges only a loss that it repairs, or of which the loser can still be told.

use std::collections::BTreeSet;

use stepwise_ledger::history::RunId;
use stepwise_protocol::client::{Reply, SessionId, UNNAMED_RUN};
use stepwise_protocol::lost_steps::join_key;

use super::Steps;
use crate::context::Context;

impl Steps {
    /// The answer to a session's [`Request::Loops`](stepwise_protocol::client::Request::Loops).
    pub fn known_loops(&self, cx: &mut Context, session: SessionId) -> Reply {
        let state = cx.state(self.id);
        let (metadata, loops) = (&state.metadata, &state.metadata.loops);
        let kept = metadata.runs.keys();
        let runs =
            kept.chain(self.sessions.values().map(|it| &it.run)).filter(|run| !metadata.has_ended(run));
        let can_be_told: BTreeSet<_> = runs.map(|run| metadata.run_id(run)).collect();

        let [unended, interrupted] = [false, true].map(|has_raised| {
            let these = loops.unended.iter().filter(|it| it.is_interrupted() == has_raised);
            these.map(|it| it.prefix.clone()).collect()
        });
        // A named run's loops leave the list when it ends.
        let is_orphaned = |prefix: &&String| {
            let mut runs = prefix.match_indices('/').map(|(end, _)| RunId::unlisted(&prefix[..end]));
            prefix.starts_with(UNNAMED_RUN) && !runs.any(|run| can_be_told.contains(&run))
        };
        let orphaned = loops.unended.iter().map(|it| &it.prefix).filter(is_orphaned).cloned().collect();

        let losses = state.losses_since(self.sessions[&session].acknowledged, "", |run, series| {
            let last = series.numbers().last().filter(|_| !can_be_told.contains(&run));
            Vec::from_iter(last.map(|last| last..last + 1))
        });
        let series = || losses.iter().flat_map(|loss| &loss.packed).flat_map(|stretch| &stretch.series);
        let orphaned_keys =
            series().filter_map(|it| Some(join_key(&it.stem, it.to_redo.first()?.start))).collect();
        let forgotten = loops.forgotten.iter().cloned().collect();
        cx.charge_work(self.id, series().count());
        Reply::Loops { unended, forgotten, interrupted, orphaned, orphaned_keys }
    }
}
