//! Promise 2: fetched results equal running the steps serially, bit for bit. So does failing.

use stepwise_protocol::client::{Error, Reply};

use super::{Evidence, Verdict, require};
use crate::faults::{POISON, SHORTAGE};
use crate::world::OUT_OF_MEMORY;

/// How the leader convicts a step that was running each time that a task died.
const CONVICTION: &str = "died each time";
/// The faults that it takes to convict an innocent step, whatever ran beside it.
const CRASHES: usize = 4;
/// The shortages that it takes to refuse all of a step's tries.
const SHORTAGES: usize = 2;

pub fn check(evidence: &Evidence) -> Verdict {
    for call in &evidence.calls {
        let Some(work) = call.work() else { continue };
        match &call.outcome {
            Some(Ok(Reply::Committed(step, fetches))) => {
                let (_, expected) = &evidence.replayed[step];
                require!(fetches == expected, "serial", "{call} fetched {fetches:?}, not {expected:?}");
            }
            Some(Err(Error::StepFailed(error))) if error.message.contains(CONVICTION) => {
                let is_poisoned = evidence.faults.iter().any(|fault| fault.name == POISON.name);
                let others = evidence.faults.len() - usize::from(is_poisoned);
                let is_fair = others >= CRASHES || is_poisoned && work.is_lethal;
                require!(is_fair, "serial", "{call} was blamed for too little");
            }
            Some(Err(Error::StepFailed(error))) if error.message.contains("--disk) cannot be written") => {
                require!(
                    evidence.causes.had_full_disk(call, std::time::Duration::ZERO),
                    "serial",
                    "{call} blames a disk that had room"
                );
            }
            Some(Err(Error::StepFailed(error))) if error.message.contains(OUT_OF_MEMORY) => {
                let shortages = evidence.faults.iter().filter(|fault| fault.name == SHORTAGE.name).count();
                let has_cause = evidence.causes.explain_error(evidence.workspace, evidence.history, call);
                require!(shortages >= SHORTAGES && has_cause, "serial", "{call} was not tried often enough");
            }
            Some(Err(Error::StepFailed(_))) => {
                let step = &evidence.workspace.programs[work.program].0.step;
                let fails =
                    evidence.may_have_seen(call, |state| state.clone().run(step, &work.feeds).is_err());
                require!(
                    fails && !work.is_sound,
                    "serial",
                    "{call} fails in no state that it could have met"
                );
            }
            _ => {}
        }
    }
    Ok(())
}
