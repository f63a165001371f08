//! Puts off reading rows that are about to be overwritten, until they can be used.
//!
//! An optimizer's own rows could be read as soon as their ids are known, a whole step before their gradient comes. But
//! by then they have left the caches, and the write would fetch every one from memory again.

use stepwise_program::{Action, Instruction, Program, Slot};

use crate::net::Net;

/// Makes each such read wait for a transfer that all its readers wait for anyway, which therefore cannot depend on it.
pub(super) fn put_off_reads(program: &mut Program, net: &Net) {
    let instructions = &program.instructions;
    let is_written =
        |shard| instructions.iter().any(|it| matches!(it.action, Action::Write(to, _) if to == shard));
    let is_reread = |it: &Instruction| matches!(it.action, Action::ReadRows(shard) if is_written(shard));
    let reads: Vec<usize> = (0..instructions.len()).filter(|&at| is_reread(&instructions[at])).collect();
    if reads.is_empty() {
        return;
    }
    let arrivals = last_arrivals(program, net);
    for at in reads {
        let rows = program.instructions[at].outputs[0];
        let readers = program.instructions.iter().filter(|reader| reader.needs().any(|slot| slot == rows));
        let mut awaited =
            readers.map(|reader| last_arrival(usual_needs(reader, net).filter(|&it| it != rows), &arrivals));
        if let Some(Some(slot)) = awaited.next()
            && awaited.all(|other| other == Some(slot))
            && arrivals[rows.index()] != Some(slot)
        {
            program.instructions[at].after.push(slot);
        }
    }
}

/// For each slot, the last in the program of the received slots that it usually waits for.
fn last_arrivals(program: &Program, net: &Net) -> Vec<Option<Slot>> {
    let mut arrivals = vec![None; program.slots as usize];
    for instruction in &program.instructions {
        let last = match instruction.action {
            Action::Receive => instruction.outputs.first().copied(),
            _ => last_arrival(usual_needs(instruction, net), &arrivals),
        };
        instruction.outputs.iter().for_each(|slot| arrivals[slot.index()] = last);
    }
    arrivals
}

fn usual_needs(instruction: &Instruction, net: &Net) -> impl Iterator<Item = Slot> {
    net.usual(&instruction.action, instruction.node, instruction.needs())
}

fn last_arrival(slots: impl Iterator<Item = Slot>, arrivals: &[Option<Slot>]) -> Option<Slot> {
    slots.filter_map(|slot| arrivals[slot.index()]).max()
}
