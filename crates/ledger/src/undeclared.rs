//! The kinds of the steps that a log from before version 13 has, or that a client from before protocol 14 submits.
//!
//! Their keys are all that there is to go by. Every master must read a record alike, so neither rule may be improved.

use stepwise_protocol::client::StepKind;

/// For [`crate::evaluations`].
pub(crate) fn kind_after_a_save(key: &str) -> StepKind {
    let marks = [
        ("-evaluation-", StepKind::Evaluation),
        ("/restart-", StepKind::Restart),
        ("/claim-", StepKind::Claim),
    ];
    marks.into_iter().find(|(mark, _)| key.contains(mark)).map_or(StepKind::Other, |(_, kind)| kind)
}

/// For the record of the writes beside a loop.
pub(crate) fn kind_beside_a_loop(key: &str) -> StepKind {
    let is_hex = |text: &str, digits| text.len() == digits && text.bytes().all(|it| it.is_ascii_hexdigit());
    let label = key.rsplit_once("/restart-").and_then(|(_, rest)| rest.split_once('-'));
    if key.split_once("-evaluation-").is_some_and(|(token, _)| is_hex(token, 10)) {
        StepKind::Evaluation
    } else if label.is_some_and(|(label, _)| is_hex(label, 12)) {
        StepKind::Restart
    } else {
        StepKind::Other
    }
}
