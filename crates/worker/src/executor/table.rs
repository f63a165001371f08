//! A program, prepared so that running it is only counting down.

use stepwise_program::{Action, Instruction, Program, Slot};
use stepwise_protocol::VariableId;

use super::fusion::Block;
use super::registers::Registers;

/// Everything about a program that is the same in every step.
pub(crate) struct Table {
    pub(super) instructions: Vec<Instruction>,
    /// The id of each of the step's variables.
    pub(super) variables: Vec<VariableId>,
    /// For each instruction, how many slots it waits for. A receive waits for one thing: its transfer.
    pub(super) waits: Vec<u32>,
    /// For each slot, how many times it is read.
    pub(super) reads: Vec<u32>,
    /// The instructions that wait for nothing.
    pub(super) sources: Vec<u32>,
    /// Whether its steps keep tensors for one another.
    pub(super) uses_registers: bool,
    /// The instructions that wait for each slot, end to end.
    waiters: Vec<u32>,
    waiter_starts: Vec<u32>,
    /// For each instruction of a fused table, the operations that it runs in place of its action, if any.
    blocks: Vec<Option<Box<Block>>>,
}

impl Table {
    pub(crate) fn new(program: Program, variables: Vec<VariableId>) -> Self {
        let mut reads = vec![0; program.slots as usize];
        let mut waiters = vec![Vec::new(); program.slots as usize];
        let mut waits = Vec::with_capacity(program.instructions.len());
        for (index, instruction) in (0u32..).zip(&program.instructions) {
            instruction.inputs.iter().for_each(|slot| reads[slot.index()] += 1);
            let slots = instruction.inputs.iter().chain(&instruction.after);
            slots.clone().for_each(|slot| waiters[slot.index()].push(index));
            waits.push(slots.count() as u32 + u32::from(matches!(instruction.action, Action::Receive)));
        }
        let mut waiter_starts = vec![0];
        waiters
            .iter()
            .for_each(|list| waiter_starts.push(waiter_starts[waiter_starts.len() - 1] + list.len() as u32));
        let sources = (0..).zip(&waits).filter(|(_, waits)| **waits == 0).map(|(index, _)| index).collect();
        let (instructions, waiters) = (program.instructions, waiters.concat());
        let uses_registers =
            instructions.iter().any(|instruction| Registers::are_used_by(&instruction.action));
        Self {
            instructions,
            variables,
            waits,
            reads,
            sources,
            uses_registers,
            waiters,
            waiter_starts,
            blocks: Vec::new(),
        }
    }

    pub(super) fn with_blocks(self, blocks: Vec<Option<Box<Block>>>) -> Self {
        Self { blocks, ..self }
    }

    #[inline]
    pub(super) fn block(&self, instruction: u32) -> Option<&Block> {
        self.blocks.get(instruction as usize)?.as_deref()
    }

    #[inline]
    pub(super) fn waiters(&self, slot: Slot) -> &[u32] {
        &self.waiters
            [self.waiter_starts[slot.index()] as usize..self.waiter_starts[slot.index() + 1] as usize]
    }
}

/// Whether a launch alone lets `program` do anything worth waking its process for: send, write, finish, or
/// compute from a variable. If not, the launch can wait and ride with the first transfer.
pub(crate) fn starts_by_itself(program: &Program) -> bool {
    let mut received = vec![false; program.slots as usize];
    let mut receives = false;
    for Instruction { action, inputs, after, outputs, .. } in &program.instructions {
        if matches!(action, Action::Receive) || inputs.iter().chain(after).any(|slot| received[slot.index()])
        {
            receives = true;
            outputs.iter().for_each(|slot| received[slot.index()] = true);
        } else if matches!(
            action,
            Action::Send { .. } | Action::Write(..) | Action::Read(_) | Action::ReadUnlessKept(_)
        ) {
            return true;
        }
    }
    !receives
}
