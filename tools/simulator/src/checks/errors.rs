//! Clients meet only the errors that the promises allow for, and none of the cluster's making without a cause.

use std::time::Duration;

use stepwise_protocol::client::{Checkpoint, Error, Reply};

use super::{Evidence, Verdict, is_disagreement, require};
use crate::history::{Ask, Call};
use crate::programs::SCRATCH;

/// How soon after a step's failure those behind it fail.
const PROMPTLY: Duration = Duration::from_secs(3);
/// The leader answers with a load's failure for this long, and only then tries that again.
const LOAD_RETRIED_AFTER: Duration = Duration::from_secs(1);

pub fn check(evidence: &Evidence) -> Verdict {
    for call in &evidence.calls {
        let has_cause = || evidence.causes.explain_error(evidence.workspace, evidence.history, call);
        let is_allowed = match (call.error(), &call.ask) {
            (None | Some(Error::StepsLost(_) | Error::Overloaded(_)), _) => true,
            // `disagreements` judges these.
            (Some(Error::Invalid(why) | Error::Unconfirmed(why)), _) if is_disagreement(why) => true,
            // `serial` judges these.
            (Some(Error::StepFailed(_)), Ask::Submit(_)) => true,
            (Some(Error::ResultExpired(step)), Ask::Submit(_)) => {
                !evidence.replayed[step].1.is_empty()
                    && evidence.causes.explain_expiry(evidence.workspace, evidence.history, call)
            }
            (Some(Error::Cancelled), Ask::Submit(work)) => evidence.was_cancelled(&work.key),
            (Some(Error::KeyConflict(_)), Ask::Misuse(_)) => true,
            (Some(Error::Invalid(why)), Ask::DropScratch) => why.contains("there is no variable"),
            _ if is_due_to_resharding(evidence, call) => true,
            (Some(Error::Invalid(why)), ask) if asks_to_divide(ask) => why.contains(SCRATCH),
            (Some(Error::Invalid(why)), Ask::Move(_) | Ask::Drain(..)) => why.contains("there is no"),
            // There may be nowhere to go, or another client may have drained the place or chosen another.
            (Some(Error::Placement(_) | Error::Unavailable(_) | Error::Unconfirmed(_)), Ask::Move(_)) => true,
            (Some(Error::Placement(why)), _) if why.message.contains("--disk) cannot be written") => {
                evidence.causes.had_full_disk(call, LOAD_RETRIED_AFTER)
            }
            // Only one machine may ever have joined.
            (Some(Error::Placement(why)), _) => why.message.contains("2 copies") && has_cause(),
            // It may follow a step that was turned away, or be told so when another attempt still waits.
            (Some(Error::Unavailable(_) | Error::OutcomeUnknown(_)), Ask::Submit(_) | Ask::Misuse(_)) => {
                has_cause() || follows_a_failure(&evidence.calls, call)
            }
            (Some(Error::Checkpoint(_)), Ask::Restore(checkpoint, _)) => {
                may_be_retired(evidence, call, checkpoint) || has_cause()
            }
            (Some(Error::Checkpoint(why)), Ask::Name(checkpoint, _))
                if why.contains("there is no checkpoint") =>
            {
                // A backup may bring back a checkpoint that was retired after it was taken.
                may_be_retired(evidence, call, checkpoint)
                    || evidence.causes.had_retired(call, &checkpoint.id)
                        && evidence.erased.iter().any(|it| call.ended > Some(it.start) && call.began < it.end)
            }
            (
                Some(Error::SaveUnfinished(_)),
                Ask::Save | Ask::SaveFull | Ask::SaveNamed(_) | Ask::Name(..),
            ) => has_cause(),
            (Some(Error::Unconfirmed(why)), ask) => {
                let is_true_refusal =
                    ["there is no variable", "steps were lost"].iter().any(|it| why.contains(it))
                        || matches!(ask, Ask::Drain(..)) && why.contains("there is no machine");
                ask.is_change()
                    && (has_cause()
                        || is_true_refusal && evidence.causes.explain_resending(evidence.history, call))
            }
            (Some(Error::Unavailable(_) | Error::Checkpoint(_)), _) => has_cause(),
            (Some(Error::NotLeader(_)), Ask::Read { .. }) => has_cause(),
            _ => false,
        };
        require!(is_allowed, "errors", "{call} has no cause");
    }
    Ok(())
}

/// Whether the step before it in its session failed for the cluster's reasons, and so took it along. That holds until its
/// caller has looked at that error or a later such one, or has acknowledged a loss, since a step that is submitted before then would
/// overtake the retry.
fn follows_a_failure(calls: &[&Call], call: &Call) -> bool {
    let earlier = calls.iter().take_while(|other| !std::ptr::eq(**other, call));
    let earlier: Vec<_> = earlier.filter(|it| it.session == call.session).collect();
    let mut ahead =
        earlier.iter().enumerate().filter(|(_, it)| matches!(it.ask, Ask::Submit(_) | Ask::Misuse(_)));
    let looked_at = |it: &&&Call| match (&it.ask, it.error()) {
        (Ask::Acknowledge(_), _) => Some(it.began),
        (
            _,
            Some(Error::StepFailed(_) | Error::Cancelled | Error::KeyConflict(_) | Error::ResultExpired(_)),
        ) => None,
        (_, Some(Error::Invalid(_) | Error::Graph(_))) => None,
        _ => it.noticed,
    };
    ahead.any(|(position, it)| {
        let mut looks = earlier[position..].iter().filter_map(looked_at);
        let is_unnoticed = !looks.any(|at| it.ended <= Some(at) && at < call.began);
        let due = it.ended.map(|ended| if is_unnoticed { ended.max(call.began) } else { ended });
        matches!(
            it.error(),
            Some(
                Error::Unavailable(_)
                    | Error::OutcomeUnknown(_)
                    | Error::Overloaded(_)
                    | Error::Checkpoint(_)
                    | Error::Placement(_)
            )
        ) && due.is_some_and(|due| call.ended <= Some(due + PROMPTLY))
    })
}

/// Whether no list has had the checkpoint since a restore of it was refused, unless the loss of the log had brought it back.
fn may_be_retired(evidence: &Evidence, restore: &Call, checkpoint: &Checkpoint) -> bool {
    evidence.calls.iter().filter(|call| restore.precedes(call)).all(|call| match (call.reply(), call.ended) {
        (Some(Reply::Checkpoints(listed)), Some(at)) if listed.iter().any(|it| it.id == checkpoint.id) => {
            evidence.causes.explain_revival(restore, &checkpoint.id, listed, at)
        }
        _ => true,
    })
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
        // Its first sending may have made the variables, before they were divided otherwise.
        (Some(Error::Unconfirmed(why)), Ask::Compile(_) | Ask::CompileStep(_)) => {
            why.contains("session.reshard")
                && met_since(Duration::ZERO, asks_to_divide)
                && evidence.causes.explain_resending(evidence.history, call)
        }
        (Some(Error::Invalid(why)), Ask::Move(_)) => {
            why.contains("has no shard") && met_since(Duration::ZERO, asks_to_divide)
        }
        // Its snapshot has gone with the old shards, so it is told to start again.
        (Some(Error::NotLeader(None)), Ask::Read { pin, .. }) => {
            met_since(evidence.history[*pin].began, asks_to_divide)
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

#[cfg(test)]
mod tests {
    use stepwise_protocol::Generation;

    use super::*;
    use crate::programs::Work;

    /// A call that ends in the second in which it begins, and that its caller may look at in a later one.
    fn failed(ask: Ask, second: u64, noticed: Option<u64>) -> Call {
        Call {
            workspace: "space".into(),
            run: "run".into(),
            session: 0,
            generation: None,
            ask,
            began: Duration::from_secs(second),
            backlog_moved: None,
            noticed: noticed.map(Duration::from_secs),
            computed: Default::default(),
            attempts: Default::default(),
            ended: Some(Duration::from_secs(second)),
            outcome: Some(Err(Error::Unavailable(String::new()))),
        }
    }

    #[test]
    fn a_failure_takes_later_steps_along_only_until_its_caller_has_looked() {
        let step = || {
            let (key, feeds) = Default::default();
            Ask::Submit(
                Work { key, index: 0, program: 0, feeds, is_sound: true, is_lethal: false, stand_in: None }
                    .into(),
            )
        };
        for (noticed, between, is_taken_along) in [
            (None, failed(Ask::Save, 1, None), true),
            (Some(2), failed(Ask::Save, 1, None), false),
            (None, failed(step(), 1, Some(2)), false),
            (None, failed(Ask::Acknowledge(Generation(1)), 1, None), false),
        ] {
            let (first, last) = (failed(step(), 0, noticed), failed(step(), 20, None));
            assert_eq!(follows_a_failure(&[&first, &between, &last], &last), is_taken_along, "{between}");
        }
    }
}
