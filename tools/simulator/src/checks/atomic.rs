//! Promise 1: all that is read from one snapshot is the state between two steps, and not a stale one.

use std::collections::BTreeMap;

use stepwise_graph::serial::Interpreter;
use stepwise_protocol::client::Reply;
use stepwise_tensor::Tensor;

use super::{Evidence, Verdict, require};
use crate::history::Ask;

pub fn check(evidence: &Evidence) -> Verdict {
    let mut snapshots = BTreeMap::<usize, Vec<_>>::new();
    for call in &evidence.calls {
        if let (Ask::Read { pin, variable, rows }, Some(Reply::Rows(values))) = (&call.ask, call.reply()) {
            snapshots.entry(*pin).or_default().push((variable, rows, values));
        } else if let (Ask::Peek { variable, rows, .. }, Some(Reply::Rows(values))) =
            (&call.ask, call.reply())
        {
            let agrees = |state: &Interpreter| holds(state, variable, rows, values);
            require!(
                evidence.may_have_seen(call, agrees),
                "atomic",
                "{call} gave rows of no state that it could see"
            );
        }
    }
    for (pin, reads) in snapshots {
        let pin = &evidence.history[pin];
        let agrees =
            |state: &Interpreter| reads.iter().all(|(name, rows, values)| holds(state, name, rows, values));
        require!(
            evidence.may_have_seen(pin, agrees),
            "atomic",
            "{pin} gave what the state was after none of the steps {:?}",
            evidence.moments(pin).map(|step| step.0).collect::<Vec<_>>()
        );
    }
    Ok(())
}

pub fn holds(state: &Interpreter, name: &str, rows: &[i64], values: &Tensor) -> bool {
    let whole = state.read(name).expect("every variable is declared").expect("it is small");
    let row = |&row: &i64| &whole.bytes()[row as usize * whole.row_bytes()..][..whole.row_bytes()];
    rows.iter().flat_map(row).eq(values.bytes())
}
