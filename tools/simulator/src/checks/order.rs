//! Steps commit in their session's order and in real time's, and retries keep their places.

use std::collections::BTreeMap;

use stepwise_protocol::client::Error;

use super::{Evidence, Verdict, require};
use crate::history::Call;

pub fn check(evidence: &Evidence) -> Verdict {
    for attempts in evidence.attempts.values() {
        for (position, &call) in attempts.iter().enumerate() {
            // Otherwise it may only have been told what an earlier attempt did.
            let is_fresh = attempts[..position]
                .iter()
                .all(|earlier| evidence.era(earlier) < evidence.era(call) || is_refused(earlier));
            if let Some(step) = call.step().filter(|step| evidence.tree.nodes[step].era == evidence.era(call))
            {
                let floor = evidence.floor(call);
                require!(!is_fresh || step > floor, "order", "{call} went ahead of step {floor}");
            }
        }
    }
    (0..evidence.tree.ancestries.len()).try_for_each(|era| {
        let mut next = BTreeMap::new();
        for (step, work) in evidence.works(era).into_iter().filter(|(_, work)| work.is_sound) {
            let run = &evidence.attempts[work.key.as_str()][0].run;
            let expected = next.insert(run, work.index + 1).unwrap_or(0);
            require!(
                work.index >= expected,
                "order",
                "{work:?} committed as step {step}, behind a later one"
            );
            let skipped = (expected..work.index).map(|index| evidence.workspace.work(run, index));
            let skipped = skipped
                .filter(|work| work.is_sound)
                .find(|work| !has_failed(evidence, &work.key) && !evidence.was_cancelled(&work.key));
            require!(skipped.is_none(), "order", "{work:?} committed as step {step}, overtaking {skipped:?}");
        }
        Ok(())
    })
}

fn is_refused(call: &Call) -> bool {
    call.error().is_some_and(|error| !matches!(error, Error::OutcomeUnknown(_) | Error::ResultExpired(_)))
}

/// Whether a sound request was blamed for a task's deaths, and so dropped out alone.
fn has_failed(evidence: &Evidence, key: &str) -> bool {
    let mut attempts = evidence.attempts.get(key).into_iter().flatten();
    attempts.any(|call| matches!(call.error(), Some(Error::StepFailed(_))))
}
