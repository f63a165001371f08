//! Lets tasks take their rows straight from the frames that their agent has received.
//!
//! The last junction of an exchange would copy every row once in the agent, on its one thread, only for a task to read it from
//! another core's cache. The agent can instead lend the junction's map and its inputs, and each task then makes its own output.

use stepwise_program::{Action, Place, TaskId};

use crate::Costs;
use crate::net::{Net, Work};

/// What it costs to lend one tensor to a task, in instructions.
const INSTRUCTIONS_PER_LOAN: f64 = 2.0;
/// Each task holds all of a junction's inputs, which may take only one part in this many of its free memory.
const MEMORY_PARTS: u64 = 64;

/// Who reads a wire.
#[derive(Clone, Copy, PartialEq)]
enum Readers {
    Nobody,
    Only(Place),
    Several,
}

/// Divides among a machine's tasks each stitch or sum of rows whose every output is for one of them.
pub(crate) fn delegate_to_tasks(net: &mut Net, costs: &Costs, free_bytes: impl Fn(TaskId) -> u64) {
    let mut readers = vec![Readers::Nobody; net.wires.len()];
    for work in &net.work {
        for known in work.needs().map(|wire| wire.index()) {
            let is_alone = [Readers::Nobody, Readers::Only(work.place)].contains(&readers[known]);
            readers[known] = if is_alone { Readers::Only(work.place) } else { Readers::Several };
        }
    }
    for work in std::mem::take(&mut net.work) {
        let (Place::Agent(machine), Some(_)) = (work.place, one_output(&work, 0)) else {
            net.work.push(work);
            continue;
        };
        let bytes = net.bytes(work.inputs.iter().copied());
        let task_of = |wire: u32| match readers[wire as usize] {
            Readers::Only(Place::Task(task)) if task.machine == machine => {
                (bytes <= free_bytes(task) / MEMORY_PARTS).then_some(Place::Task(task))
            }
            _ => None,
        };
        let seconds = work.seconds / work.outputs.len() as f64;
        let pays = seconds > work.inputs.len() as f64 * INSTRUCTIONS_PER_LOAN * costs.instruction_seconds;
        let Some(tasks) = work.outputs.clone().map(task_of).collect::<Option<Vec<_>>>().filter(|_| pays)
        else {
            net.work.push(work);
            continue;
        };
        // The map is no use before the rest, so it shares their message.
        net.wires[work.inputs[0].index()].chained |= work.chained;
        for ((wire, position), place) in work.outputs.clone().zip(0..).zip(tasks) {
            net.wires[wire as usize].place = place;
            let action = one_output(&work, position);
            net.work.push(Work { action, place, outputs: wire..wire + 1, seconds, ..work.clone() });
        }
    }
}

/// The action that makes only one of some work's outputs, if there is one.
fn one_output(work: &Work, position: u32) -> Option<Action> {
    match work.action.as_ref()? {
        Action::Stitch => Some(Action::StitchOne(position)),
        Action::Combine { leaves, row } => {
            Some(Action::CombineOne { leaves: leaves.clone(), row: row.clone(), target: position })
        }
        _ => None,
    }
}
