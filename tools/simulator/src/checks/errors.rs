//! Clients meet only the errors that the promises allow for, and none of the cluster's making in calm weather.

use std::time::Duration;

use stepwise_protocol::client::Error;

use super::{Evidence, Verdict, require};
use crate::history::{Ask, Call};
use crate::programs::SCRATCH;

pub fn check(evidence: &Evidence) -> Verdict {
    let is_stormy = !evidence.faults.is_empty();
    for call in &evidence.calls {
        let is_allowed = match (call.error(), &call.ask) {
            (None | Some(Error::StepsLost(_) | Error::Overloaded(_)), _) => true,
            (Some(Error::StepFailed(_) | Error::ResultExpired(_)), Ask::Submit(_)) => true,
            (Some(Error::Cancelled), Ask::Submit(work)) => evidence.was_cancelled(&work.key),
            (Some(Error::KeyConflict(_)), Ask::Misuse(_)) => true,
            (Some(Error::Invalid(why)), Ask::DropScratch) => why.contains("there is no variable"),
            _ if is_due_to_resharding(evidence, call) => true,
            (Some(Error::Invalid(why)), ask) if asks_to_divide(ask) => why.contains(SCRATCH),
            (Some(Error::Invalid(why)), Ask::Move(_) | Ask::Drain(..)) => why.contains("there is no"),
            // There may be nowhere to go, or another client may have drained the place or chosen another.
            (Some(Error::Placement(_) | Error::Unavailable(_) | Error::Unconfirmed(_)), Ask::Move(_)) => true,
            // Only one machine may ever have joined.
            (Some(Error::Placement(why)), _) => is_stormy && why.message.contains("2 copies"),
            // It may follow a step that was turned away, or be told so when another attempt still waits.
            (Some(Error::Unavailable(_) | Error::OutcomeUnknown(_)), Ask::Submit(_) | Ask::Misuse(_)) => {
                is_stormy
                    || evidence.calls.iter().any(|call| matches!(call.error(), Some(Error::Overloaded(_))))
            }
            // The checkpoint may no longer be kept.
            (Some(Error::Checkpoint(_)), Ask::Restore(..)) => true,
            (Some(Error::SaveUnfinished(_)), Ask::Save | Ask::SaveFull) => is_stormy,
            (Some(Error::Unconfirmed(_)), ask) => is_stormy && ask.is_change(),
            (Some(Error::Unavailable(_) | Error::Checkpoint(_)), _) => is_stormy,
            (Some(Error::NotLeader(_)), Ask::Read { .. }) => is_stormy,
            _ => false,
        };
        require!(is_allowed, "errors", "{call} has no cause");
    }
    Ok(())
}

/// Each of these errors needs its cause to have come at the right time, and not just somewhere in the history.
fn is_due_to_resharding(evidence: &Evidence, call: &Call) -> bool {
    // A call that was not answered with success may take effect at any later time, unless it was a change and refused.
    let met_since = |since: Duration, is_cause: fn(&Ask) -> bool| {
        evidence.calls.iter().any(|other| {
            is_cause(&other.ask)
                && !other.is_refused_change()
                && Some(other.began) <= call.ended
                && (other.reply().is_none() || other.ended >= Some(since))
        })
    };
    match (call.error(), &call.ask) {
        (Some(Error::Graph(why)), Ask::Compile(_) | Ask::CompileStep(_) | Ask::Submit(_)) => {
            why.message.contains("session.reshard") && met_since(Duration::ZERO, asks_to_divide)
        }
        (Some(Error::Invalid(why)), Ask::Move(_)) => {
            why.contains("has no shard") && met_since(Duration::ZERO, asks_to_divide)
        }
        (Some(Error::Unavailable(why)), Ask::Read { pin, .. }) => {
            why.contains("pinned") && met_since(evidence.history[*pin].began, asks_to_divide)
        }
        (Some(Error::Checkpoint(why)), Ask::Reshard(_)) => {
            why.contains("a step wrote") && met_since(call.began, |ask| matches!(ask, Ask::Submit(_)))
        }
        _ => false,
    }
}

fn asks_to_divide(ask: &Ask) -> bool {
    matches!(ask, Ask::Reshard(counts) | Ask::Restore(_, counts) if !counts.is_empty())
}
