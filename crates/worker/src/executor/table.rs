//! A program, compiled so that running it is only counting down.
//!
//! A process wakes with cold caches, so all that a step reads of its program lies end to end in two small arrays.

use std::ops::Range;
use std::sync::Arc;

use stepwise_graph::Pure;
use stepwise_program::{Action, EdgeId, Instruction, Place, Program, Register, Slot};
use stepwise_protocol::VariableId;
use stepwise_tensor::Tensor;

use super::fusion::Block;
use super::registers::Registers;

/// Everything about a program that is the same in every step.
pub(crate) struct Table {
    /// One for each instruction.
    pub(super) entries: Box<[Entry]>,
    /// For each entry in turn, its inputs, its outputs, and the entries that wait for it.
    pub(super) words: Box<[u32]>,
    /// What a step's counters begin as. See [`Frame`](super::frame::Frame).
    pub(super) counters: Box<[u32]>,
    pub(super) slots: usize,
    /// How many entries a step runs. Constants are not among them, since their readers take them from here.
    pub(super) length: usize,
    pub(super) constants: Vec<Tensor>,
    /// Whether its steps keep tensors for one another.
    pub(super) uses_registers: bool,
    /// The most steps that they look back or ahead for those.
    pub(super) reach: usize,
    /// Those that it fills, in order.
    pub(super) kept: Arc<[Register]>,
    pub(super) uses_shards: bool,
    pub(super) instructions: Vec<Instruction>,
    /// The id of each of the step's variables.
    pub(super) variables: Vec<VariableId>,
}

/// One compiled instruction.
pub(super) struct Entry {
    pub kind: Kind,
    /// Where its inputs, outputs and successors start among the words, and where they end.
    bounds: [u32; 4],
}

/// How an instruction is run.
pub(super) enum Kind {
    Receive,
    Send(Place, EdgeId),
    /// A straight run of prepared kernels, in place of its action.
    Block(Box<Block>),
    /// It may have to wait for a version of a shard, or for another step's register.
    Stateful,
    /// It gives its second or its third input, and waits only for the one that its first chooses.
    Choice,
    /// By its action, as soon as it has its inputs.
    Other,
}

/// Where an input comes from, or where an output goes.
#[derive(Clone, Copy)]
pub(super) enum Operand {
    /// A slot that is read once.
    Moved(usize),
    /// A slot that is read several times.
    Shared(usize),
    /// A slot that is never read.
    Unread(usize),
    /// One of [`Table::constants`].
    Constant(usize),
}

impl Operand {
    fn to_word(self) -> u32 {
        let word = match self {
            Self::Moved(index) => index << 2,
            Self::Shared(index) => index << 2 | 1,
            Self::Unread(index) => index << 2 | 2,
            Self::Constant(index) => index << 2 | 3,
        };
        word.try_into().expect("a program fits in a message")
    }

    #[inline(always)]
    fn from_word(&word: &u32) -> Self {
        let index = word as usize >> 2;
        match word & 3 {
            0 => Self::Moved(index),
            1 => Self::Shared(index),
            2 => Self::Unread(index),
            _ => Self::Constant(index),
        }
    }
}

impl Table {
    pub(crate) fn new(Program { instructions, slots }: Program, variables: Vec<VariableId>) -> Self {
        let (slots, count) = (slots as usize, instructions.len());
        let mut reads = vec![0; slots];
        instructions.iter().flat_map(|it| &it.inputs).for_each(|slot| reads[slot.index()] += 1);
        let operand = |(slot, &reads): (usize, &u32)| match reads {
            0 => Operand::Unread(slot),
            1 => Operand::Moved(slot),
            _ => Operand::Shared(slot),
        };
        let (mut operands, mut constants) =
            (Vec::from_iter(reads.iter().enumerate().map(operand)), Vec::new());
        for (slot, tensor) in instructions.iter().filter_map(as_constant) {
            operands[slot.index()] = Operand::Constant(constants.len());
            constants.push(tensor.clone());
        }
        let (waits, successors) = dependencies(&instructions, slots);
        let (mut entries, mut words, mut ready) = (Vec::new(), Vec::new(), vec![0; count.div_ceil(32)]);
        for (index, (instruction, successors)) in instructions.iter().zip(successors).enumerate() {
            let mut bounds = [words.len() as u32; 4];
            for (bound, slots) in bounds[1..].iter_mut().zip([&instruction.inputs, &instruction.outputs]) {
                words.extend(slots.iter().map(|slot| operands[slot.index()].to_word()));
                *bound = words.len() as u32;
            }
            words.extend(successors);
            bounds[3] = words.len() as u32;
            entries.push(Entry { kind: Kind::of(instruction), bounds });
            ready[index / 32] |=
                u32::from(waits[index] == 0 && as_constant(instruction).is_none()) << (index % 32);
        }
        Self {
            entries: entries.into(),
            words: words.into(),
            counters: [reads, waits, ready].concat().into(),
            slots,
            length: count - constants.len(),
            constants,
            uses_registers: instructions.iter().any(|it| Registers::are_used_by(&it.action)),
            reach: instructions.iter().map(|it| Registers::reach_of(&it.action)).max().unwrap_or(0),
            kept: instructions.iter().filter_map(|it| Registers::filled_by(&it.action)).collect(),
            uses_shards: instructions.iter().any(|it| it.action.shard().is_some()),
            instructions,
            variables,
        }
    }

    pub(super) fn block(&self, instruction: u32) -> Option<&Block> {
        if let Kind::Block(block) = &self.entries[instruction as usize].kind { Some(block) } else { None }
    }

    #[inline(always)]
    pub(super) fn inputs(&self, instruction: u32) -> impl ExactSizeIterator<Item = Operand> {
        self.words[self.span(instruction, 0)].iter().map(Operand::from_word)
    }

    #[inline(always)]
    pub(super) fn outputs(&self, instruction: u32) -> impl ExactSizeIterator<Item = Operand> {
        self.words[self.span(instruction, 1)].iter().map(Operand::from_word)
    }

    #[inline(always)]
    pub(super) fn successors(&self, instruction: u32) -> &[u32] {
        &self.words[self.span(instruction, 2)]
    }

    #[inline(always)]
    fn span(&self, instruction: u32, part: usize) -> Range<usize> {
        let bounds = &self.entries[instruction as usize].bounds;
        bounds[part] as usize..bounds[part + 1] as usize
    }
}

impl Kind {
    fn of(Instruction { action, after, .. }: &Instruction) -> Self {
        match *action {
            Action::Compute(Pure::Choose(_)) if after.is_empty() => Self::Choice,
            Action::Receive => Self::Receive,
            Action::Send { to, edge } => Self::Send(to, edge),
            _ if action.shard().is_some() || Registers::are_used_by(action) => Self::Stateful,
            _ => Self::Other,
        }
    }
}

/// The slot and the value of a constant that waits for nothing.
pub(super) fn as_constant(instruction: &Instruction) -> Option<(Slot, &Tensor)> {
    match (&instruction.action, &instruction.after[..], &instruction.outputs[..]) {
        (Action::Compute(Pure::Constant(tensor)), [], &[slot]) => Some((slot, tensor)),
        _ => None,
    }
}

/// For each instruction, how many things it waits for, and the instructions that wait for it. A receive waits for its transfer,
/// and a choice for any one thing.
fn dependencies(instructions: &[Instruction], slots: usize) -> (Vec<u32>, Vec<Vec<u32>>) {
    let mut fillers = vec![None; slots];
    for (index, instruction) in instructions.iter().enumerate().filter(|(_, it)| as_constant(it).is_none()) {
        instruction.outputs.iter().for_each(|slot| fillers[slot.index()] = Some(index));
    }
    let (mut waits, mut successors) = (Vec::new(), vec![Vec::new(); instructions.len()]);
    for (index, instruction) in (0u32..).zip(instructions) {
        let mut count = u32::from(matches!(instruction.action, Action::Receive));
        for filler in instruction.needs().filter_map(|slot| fillers[slot.index()]) {
            if successors[filler].last() != Some(&index) {
                successors[filler].push(index);
                count += 1;
            }
        }
        waits.push(if matches!(Kind::of(instruction), Kind::Choice) { count.min(1) } else { count });
    }
    (waits, successors)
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
