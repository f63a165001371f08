//! Clients meet only the errors that the promises allow for, and none of the cluster's making in calm weather.

use stepwise_protocol::client::Error;

use super::{Evidence, Verdict, require};
use crate::history::Ask;
use crate::programs::SCRATCH;

pub fn check(evidence: &Evidence) -> Verdict {
    let is_stormy = !evidence.faults.is_empty();
    let asks_to_divide = |ask: &Ask| matches!(ask, Ask::Reshard(it) | Ask::Restore(_, it) if !it.is_empty());
    let has_reshards = evidence.calls.iter().any(|call| asks_to_divide(&call.ask));
    for call in &evidence.calls {
        let is_allowed = match (call.error(), &call.ask) {
            (None | Some(Error::StepsLost(_) | Error::Overloaded(_)), _) => true,
            (Some(Error::StepFailed(_) | Error::ResultExpired(_)), Ask::Submit(_)) => true,
            (Some(Error::Cancelled), Ask::Submit(work)) => evidence.was_cancelled(&work.key),
            (Some(Error::KeyConflict(_)), Ask::Misuse(_)) => true,
            (Some(Error::Invalid(why)), Ask::DropScratch) => why.contains("there is no variable"),
            (Some(Error::Graph(why)), Ask::Compile(_) | Ask::Submit(_)) => {
                has_reshards && why.message.contains("session.reshard")
            }
            (Some(Error::Unavailable(why)), Ask::Read { .. }) if has_reshards && why.contains("pinned") => {
                true
            }
            (Some(Error::Invalid(why)), Ask::Move(_)) if has_reshards && why.contains("has no shard") => true,
            (Some(Error::Checkpoint(why)), Ask::Reshard(_)) if why.contains("a step wrote") => true,
            (Some(Error::Invalid(why)), ask) if asks_to_divide(ask) => why.contains(SCRATCH),
            (Some(Error::Invalid(why)), Ask::Move(_) | Ask::Drain(..)) => why.contains("there is no"),
            // There may be nowhere to go, or another client may have drained the place or chosen another.
            (Some(Error::Placement(_) | Error::Unavailable(_)), Ask::Move(_)) => true,
            // Only one machine may ever have joined.
            (Some(Error::Placement(why)), _) => is_stormy && why.message.contains("2 copies"),
            // It may follow a step that was turned away, or be told so when another attempt still waits.
            (Some(Error::Unavailable(_) | Error::OutcomeUnknown(_)), Ask::Submit(_) | Ask::Misuse(_)) => {
                is_stormy
                    || evidence.calls.iter().any(|call| matches!(call.error(), Some(Error::Overloaded(_))))
            }
            // The checkpoint may no longer be kept.
            (Some(Error::Checkpoint(_)), Ask::Restore(..)) => true,
            (Some(Error::Unavailable(_) | Error::Checkpoint(_)), _) => is_stormy,
            (Some(Error::NotLeader(_)), Ask::Read { .. }) => is_stormy,
            _ => false,
        };
        require!(is_allowed, "errors", "{call} has no cause");
    }
    Ok(())
}
