//! No step goes in silence: each loss names exactly what it undid, everybody is told the same, and nobody
//! carries on without having acknowledged it.

use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{Error, Loss, Reply};

use super::{Evidence, Verdict, require};
use crate::faults::Fault;
use crate::history::{Ask, Call};

pub fn check(evidence: &Evidence) -> Verdict {
    check_lists(evidence)?;
    for &call in &evidence.calls {
        let era = evidence.era(call);
        if let Some(step) = call.step() {
            require!(evidence.tree.stands(step, era), "losses", "{call} was not a step of its generation");
        }
        check_report(evidence, call)?;
        check_keys_to_redo(evidence, call)?;
        check_freshness(evidence, call)?;
        if let (Ask::Open, Some(_)) = (&call.ask, call.reply()) {
            check_resumption(evidence, call)?;
        }
    }
    Ok(())
}

fn check_lists(Evidence { tree, losses, standing, .. }: &Evidence) -> Verdict {
    let numbers = |steps: &[(StepNumber, String)]| steps.iter().map(|(step, _)| step.0).collect::<Vec<_>>();
    for (loss, ancestry) in losses.iter().zip(&tree.ancestries) {
        let restored = tree.path_to(loss.restored_step);
        let undone = ancestry.iter().filter(|step| restored.binary_search(step).is_err());
        let (undone, named) = (undone.map(|step| step.0).collect::<Vec<_>>(), numbers(&loss.steps));
        let is_right =
            if loss.exact { named == undone } else { named.iter().all(|step| undone.contains(step)) };
        require!(is_right, "losses", "loss {} names {named:?}, but undid {undone:?}", loss.generation);
    }
    let expected: Vec<_> = tree.ancestries[losses.len()].iter().map(|step| step.0).collect();
    let history = numbers(standing);
    require!(history == expected, "losses", "the history is {history:?}, but {expected:?} were never lost");
    Ok(())
}

fn reported(call: &Call) -> &[Loss] {
    match &call.outcome {
        Some(Ok(Reply::Losses(losses)) | Err(Error::StepsLost(losses))) => losses,
        _ => &[],
    }
}

fn check_report(evidence: &Evidence, call: &Call) -> Verdict {
    let (losses, told) = (evidence.losses, reported(call));
    let is_restore = matches!((&call.ask, call.reply()), (Ask::Restore(..), Some(_)));
    // An old disk may lack the record of a loss and no step. The same loss then happens again, in other words.
    let is_rewound = evidence.faults.iter().any(Fault::rewinds_log);
    let is_same = |one: &Loss, other: &Loss| {
        // Each run has its own keys to redo, which `check_keys_to_redo` judges.
        // Both those and the steps that are back depend on when the answer was given.
        let (keys_to_redo, brought_back) = (one.keys_to_redo.clone(), one.brought_back);
        let other = Loss { keys_to_redo, brought_back, ..other.clone() };
        *one == other || is_rewound && *one == Loss { reason: one.reason.clone(), ..other }
    };
    for loss in told {
        let next = losses.iter().find(|recorded| recorded.generation >= loss.generation);
        // One that went with the log is covered by the report of that, unless it was confirmed as done.
        let is_covered = !is_restore && next.is_some_and(|it| !it.exact && it.generation > loss.generation);
        require!(
            next.is_some_and(|it| is_same(it, loss)) || is_covered,
            "losses",
            "{} was told {loss:?}, not {next:?}",
            call.run
        );
    }
    if let (Ask::Restore(checkpoint, _), true) = (&call.ask, is_restore) {
        let restored = told.last().map(|loss| loss.restored_step);
        require!(restored == Some(checkpoint.step), "losses", "{call} restored {restored:?}");
    }
    if let Some(Error::StepsLost(_)) = call.error() {
        let news = told.last().filter(|last| Some(last.generation) > call.generation);
        let due = losses[evidence.era(call)..].iter();
        let mut due = due.take_while(|loss| news.is_some_and(|last| loss.generation <= last.generation));
        require!(
            news.is_some() && due.all(|loss| told.iter().any(|it| is_same(it, loss))),
            "losses",
            "{call} is not the news"
        );
    }
    Ok(())
}

/// A run is told to redo its own lost keys and no others, except for those that have committed again. It is also
/// told how many of the lost steps a restore has brought back.
fn check_keys_to_redo(evidence: &Evidence, call: &Call) -> Verdict {
    let Evidence { tree, losses, attempts, .. } = evidence;
    let Some(newest) = reported(call).last() else { return Ok(()) };
    let era = losses.partition_point(|loss| loss.generation <= newest.generation);
    // A restore reports its own loss alone, and a loss that went with the log has no era.
    let is_current =
        !matches!(call.ask, Ask::Restore(..)) && era > 0 && losses[era - 1].generation == newest.generation;
    for loss in reported(call) {
        if is_current && evidence.is_exact(era) {
            let back = loss.steps.iter().filter(|&&(step, _)| tree.stands(step, era)).count();
            require!(loss.brought_back == back, "losses", "{call}: {back} steps of {loss:?} stand again");
        }
        for (_, key) in &loss.steps {
            let attempts = attempts.get(key.as_str()).map_or(&[][..], Vec::as_slice);
            let is_own = attempts.iter().any(|attempt| attempt.run == call.run);
            if loss.keys_to_redo.contains(key) {
                let stands = |attempt: &&Call| {
                    attempt.precedes(call) && attempt.step().is_some_and(|step| tree.stands(step, era))
                };
                require!(is_own, "losses", "{call} was told to redo '{key}', which is another run's");
                require!(!is_current || !attempts.iter().any(stands), "losses", "{call}: '{key}' stands");
            } else if is_own && is_current && evidence.is_exact(era) {
                let stands = tree.ancestries[era].iter().any(|step| tree.nodes[step].key == key);
                require!(stands, "losses", "{call} was not told to redo '{key}'");
            }
        }
    }
    Ok(())
}

/// A call that began after anybody had heard of a loss must not succeed in ignorance of it.
fn check_freshness(evidence: &Evidence, call: &Call) -> Verdict {
    let is_guarded = matches!(
        call.ask,
        Ask::Submit(_)
            | Ask::Pin
            | Ask::Peek { .. }
            | Ask::Read { .. }
            | Ask::Save
            | Ask::SaveFull
            | Ask::SaveNamed(_)
            | Ask::Reshard(_)
            | Ask::Restore(..)
    );
    let next = evidence.losses.get(evidence.era(call)).filter(|_| is_guarded && call.reply().is_some());
    let Some(next) = next else { return Ok(()) };
    let knew = |other: &&&Call| {
        other.precedes(call) && reported(other).iter().any(|loss| loss.generation == next.generation)
    };
    let informed = evidence.calls.iter().find(knew);
    require!(informed.is_none(), "losses", "{call} succeeded after loss {} was known", next.generation);
    Ok(())
}

/// A new session of a run starts from what the run had acknowledged: never more, and less only if the log is lost.
fn check_resumption(evidence: &Evidence, open: &Call) -> Verdict {
    // By position and not by time: a client may crash, and start again, in the instant that it acknowledges.
    let before = evidence.calls.iter().take_while(|&&call| !std::ptr::eq(call, open));
    let earlier = || before.clone().filter(|call| call.run == open.run);
    let offered = |call: &&Call| if let Ask::Acknowledge(it) = call.ask { Some(it) } else { call.generation };
    let Some(most) = earlier().filter_map(offered).max() else { return Ok(()) };
    let least = earlier().filter(|call| call.reply().is_some()).filter_map(offered).max();
    let has_log = evidence.losses.iter().all(|loss| loss.exact);
    let missed = evidence
        .losses
        .iter()
        .find(|loss| most < loss.generation && Some(loss.generation) <= open.generation);
    let has_stepped = earlier().any(|call| call.step().is_some());
    require!(missed.is_none() || !(has_log || has_stepped), "losses", "{open} was not told of {missed:?}");
    // An old disk may lack an acknowledgement and no step. The run is then only told again.
    let has_log = has_log && !evidence.faults.iter().any(Fault::rewinds_log);
    require!(open.generation >= least || !has_log, "losses", "{open} forgot what its run had acknowledged");
    Ok(())
}
