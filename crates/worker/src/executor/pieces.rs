//! Makes what goes to many machines one machine's piece at a time, each just before its send.
//!
//! The first machine then need not wait for the others' pieces. Each piece is sealed while it is still in the cache, and the
//! next is made in the same memory.

use stepwise_program::{Action, Instruction, Place, Program, Slot};
use stepwise_tensor::Form;

use super::fusion::Forms;
use super::table::Table;

/// Divides the instructions whose outputs go to other machines, and took at least `least_bytes` each on average in a step that had
/// these `forms`. `None` if there are no such instructions. Slots keep their numbers.
pub(super) fn divide(table: &Table, forms: &Forms, least_bytes: usize) -> Option<Table> {
    let mut readers = vec![Vec::new(); table.slots];
    for instruction in &table.instructions {
        instruction.needs().for_each(|slot| readers[slot.index()].push(instruction));
    }
    let only_reader = |slot: &Slot| if let [only] = readers[slot.index()][..] { Some(only) } else { None };
    let leaves_machine = |slot: &Slot| {
        only_reader(slot).is_some_and(|it| matches!(it.action, Action::Send { to: Place::Agent(_), .. }))
    };
    let (mut pieces, mut instructions) = (vec![None; table.slots], Vec::new());
    for whole in &table.instructions {
        if whole.outputs.first().is_some_and(|slot| pieces[slot.index()].is_some()) {
            continue;
        }
        let last = match (&whole.action, &whole.outputs[..]) {
            (Action::SumOf { .. }, [sum]) => only_reader(sum).filter(|it| it.after.is_empty()).unwrap_or(whole),
            _ => whole,
        };
        let outputs = &last.outputs;
        let bytes: usize = outputs.iter().flat_map(|slot| &forms[slot.index()]).map(Form::bytes).sum();
        if outputs.len() > 1
            && bytes / outputs.len() >= least_bytes
            && outputs.iter().all(leaves_machine)
            && let Some(actions) = actions_of_pieces(whole, last)
        {
            for (&output, action) in outputs.iter().zip(actions) {
                pieces[output.index()] = Some(Instruction { action, outputs: vec![output], ..whole.clone() });
            }
        } else {
            instructions.extend(whole.needs().filter_map(|slot| pieces[slot.index()].take()));
            instructions.push(whole.clone());
        }
    }
    (instructions != table.instructions)
        .then(|| Table::new(Program { instructions, slots: table.slots as u32 }, table.variables.clone()))
}

/// For each output of `last`, the action that makes it from the inputs of `whole`.
fn actions_of_pieces(whole: &Instruction, last: &Instruction) -> Option<Vec<Action>> {
    let (Action::SumOf { term, leaves }, Action::Divide { of, bounds }) = (&whole.action, &last.action) else {
        return (0..last.outputs.len() as u32).map(|output| whole.action.for_one_output(output)).collect();
    };
    let stripe = |run: &[u32]| Action::StripeOfSum {
        term: term.clone(),
        leaves: leaves.clone(),
        of: *of,
        parts: run[0]..run[1],
    };
    Some(bounds.windows(2).map(stripe).collect())
}
