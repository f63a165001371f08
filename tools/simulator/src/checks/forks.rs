//! A workspace that is being forked is empty, or has every variable of the checkpoint. Once its client has heard that, it stays so.
//! `imports` checks the values.

use stepwise_protocol::StepNumber;
use stepwise_protocol::client::Reply;
use stepwise_protocol::keeps::{Beginning, CheckpointContents};

use super::{Evidence, Verdict, require};
use crate::history::{Ask, Call};

/// The run of the client that forks.
pub const FORKER: &str = "forker";

pub fn check(evidence: &Evidence) -> Verdict {
    let mut is_made = false;
    for call in evidence.history.iter().filter(|call| call.run == FORKER) {
        match (&call.ask, call.reply()) {
            (Ask::CompileStep(_), Some(_)) => is_made = true,
            (_, Some(Reply::Beginning(Beginning::Fork(_)))) | (_, None) => {}
            (_, Some(Reply::Beginning(other))) => {
                require!(*other == Beginning::Empty && !is_made, "forks", "{call} gave {other:?}");
            }
            (_, Some(Reply::Pinned(_, variables))) if is_made || !variables.is_empty() => {
                let mut saved = source_of(evidence, call).variables.iter();
                let lacking = saved.find(|saved| variables.iter().all(|it| it.name != saved.name));
                require!(lacking.is_none(), "forks", "{call} lacks {lacking:?}");
            }
            _ => {}
        }
    }
    Ok(())
}

/// The step of the checkpoint that the workspace had last said it was a fork of, when this call began.
pub fn forked_step(evidence: &Evidence, call: &Call) -> StepNumber {
    source_of(evidence, call).checkpoint.step
}

fn source_of<'a>(evidence: &Evidence<'a>, call: &Call) -> &'a CheckpointContents {
    let replies = || {
        evidence
            .history
            .iter()
            .rev()
            .filter(|it| it.run == FORKER && it.began <= call.began)
            .filter_map(Call::reply)
    };
    let id = replies().find_map(|reply| match reply {
        Reply::Beginning(Beginning::Fork(fork)) => Some(&fork.checkpoint),
        _ => None,
    });
    let contents = replies().find_map(|reply| match reply {
        Reply::Contents(contents) if Some(&contents.checkpoint.id) == id => Some(contents),
        _ => None,
    });
    contents.expect("only a fork is read, and it is of a checkpoint that was listed")
}
