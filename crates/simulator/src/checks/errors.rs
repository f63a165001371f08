//! Clients meet only the errors that the promises allow for, and none of the cluster's making in calm weather.

use stepwise_protocol::client::Error;

use super::{Evidence, Verdict, require};
use crate::history::Ask;

pub fn check(evidence: &Evidence) -> Verdict {
    let is_stormy = !evidence.faults.is_empty();
    for call in &evidence.calls {
        let is_allowed = match (call.error(), &call.ask) {
            (None | Some(Error::StepsLost(_) | Error::Overloaded(_)), _) => true,
            (Some(Error::StepFailed(_) | Error::ResultExpired(_)), Ask::Submit(_)) => true,
            (Some(Error::Cancelled), Ask::Submit(work)) => evidence.was_cancelled(&work.key),
            (Some(Error::KeyConflict(_)), Ask::Misuse(_)) => true,
            (Some(Error::Invalid(why)), Ask::DropScratch) => why.contains("there is no variable"),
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
            (Some(Error::Checkpoint(_)), Ask::Restore(_)) => true,
            (Some(Error::Unavailable(_) | Error::Checkpoint(_)), _) => is_stormy,
            (Some(Error::NotLeader(_)), Ask::Read { .. }) => is_stormy,
            _ => false,
        };
        require!(is_allowed, "errors", "{call} has no cause");
    }
    Ok(())
}
