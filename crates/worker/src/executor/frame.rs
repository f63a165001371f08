//! The tensors that one step holds in one process, and which of its instructions can run.

use stepwise_tensor::{Tensor, prefetch_all};

use super::table::{Operand, Table};

const FILLED: &str = "its reader is ready";

pub(super) struct Frame {
    slots: Box<[Option<Tensor>]>,
    /// For each slot, the reads still to come. Then for each instruction, how many things it still waits for. Then a bit for
    /// each instruction that can run.
    counters: Box<[u32]>,
    /// Where those bits start. None is set in a word before `first_ready`.
    ready_start: usize,
    first_ready: usize,
    /// Instructions that have not run.
    left: usize,
}

impl Frame {
    pub fn new(table: &Table) -> Self {
        let ready_start = table.slots + table.entries.len();
        Self {
            slots: std::iter::repeat_with(|| None).take(table.slots).collect(),
            counters: table.counters.clone(),
            ready_start,
            first_ready: ready_start,
            left: table.length,
        }
    }

    /// Asks for all the lines of a small frame at once. Otherwise each would be a miss of its own.
    #[inline]
    pub fn prefetch(&self, table: &Table) {
        prefetch_all(&table.entries);
        prefetch_all(&table.words);
        prefetch_all(&self.slots);
        prefetch_all(&self.counters);
    }

    #[inline]
    pub fn left(&self) -> usize {
        self.left
    }

    #[inline]
    pub fn make_ready(&mut self, instruction: u32) {
        let word = self.ready_start + instruction as usize / 32;
        self.counters[word] |= 1 << (instruction % 32);
        self.first_ready = self.first_ready.min(word);
    }

    /// Whether an instruction can run, or the step can end.
    #[inline]
    pub fn can_advance(&self) -> bool {
        self.left == 0 || self.counters[self.first_ready..].iter().any(|&word| word != 0)
    }

    /// Takes the earliest instruction that can run.
    #[inline]
    pub fn next_ready(&mut self) -> Option<u32> {
        while let Some(word) = self.counters.get_mut(self.first_ready) {
            if *word != 0 {
                let bit = word.trailing_zeros();
                *word &= *word - 1;
                return Some((self.first_ready - self.ready_start) as u32 * 32 + bit);
            }
            self.first_ready += 1;
        }
        None
    }

    /// Whether a receive's transfer has yet to come.
    #[inline]
    pub fn lacks(&self, receive: u32) -> bool {
        self.counters[self.slots.len() + receive as usize] == 1
    }

    /// Notes that a receive's transfer has come. False if it had already.
    #[inline]
    pub fn note_arrival(&mut self, receive: u32) -> bool {
        std::mem::take(&mut self.counters[self.slots.len() + receive as usize]) == 1
    }

    /// The inputs of an instruction that is ready and has not yet taken them.
    #[inline]
    pub fn inputs<'a>(&'a self, table: &'a Table, instruction: u32) -> impl Iterator<Item = &'a Tensor> {
        table.inputs(instruction).map(|operand| self.peek(table, operand).expect(FILLED))
    }

    pub fn input_bytes(&self, table: &Table, instruction: u32) -> usize {
        self.inputs(table, instruction).map(|input| input.bytes().len()).sum()
    }

    /// The last reader of a slot gets the tensor itself, so that it can be overwritten or freed at once.
    #[inline]
    pub fn take_inputs(&mut self, table: &Table, instruction: u32, inputs: &mut Vec<Tensor>) {
        inputs.extend(table.inputs(instruction).map(|operand| self.take(table, operand).expect(FILLED)));
    }

    /// Takes the input that a choice's flag chooses. If either has yet to come, the choice is ready again when its next input does.
    pub fn take_chosen(&mut self, table: &Table, choice: u32) -> Option<Tensor> {
        let mut operands = table.inputs(choice);
        let [flag, a, b] = std::array::from_fn(|_| operands.next().expect("a choice has three inputs"));
        let waits = self.slots.len() + choice as usize;
        self.counters[waits] = 1;
        let [chosen, other] = if self.peek(table, flag)?.bytes() == [0] { [b, a] } else { [a, b] };
        self.peek(table, chosen)?;
        self.counters[waits] = u32::MAX;
        self.take(table, flag);
        self.take(table, other);
        self.take(table, chosen)
    }

    #[inline(always)]
    fn peek<'a>(&'a self, table: &'a Table, operand: Operand) -> Option<&'a Tensor> {
        match operand {
            Operand::Constant(index) => Some(&table.constants[index]),
            Operand::Moved(slot) | Operand::Shared(slot) | Operand::Unread(slot) => self.slots[slot].as_ref(),
        }
    }

    #[inline(always)]
    fn take(&mut self, table: &Table, operand: Operand) -> Option<Tensor> {
        match operand {
            Operand::Constant(index) => Some(table.constants[index].clone()),
            Operand::Shared(slot) if self.counters[slot] > 1 => {
                self.counters[slot] -= 1;
                self.slots[slot].clone()
            }
            Operand::Moved(slot) | Operand::Shared(slot) | Operand::Unread(slot) => self.slots[slot].take(),
        }
    }

    /// Fills a finished instruction's slots, and readies whatever waited only for it.
    #[inline]
    pub fn finish(&mut self, table: &Table, instruction: u32, outputs: impl IntoIterator<Item = Tensor>) {
        self.left -= 1;
        for (operand, output) in table.outputs(instruction).zip(outputs) {
            if let Operand::Moved(slot) | Operand::Shared(slot) = operand {
                // It is empty, and looking to see would wait for a cold line.
                let earlier = std::mem::ManuallyDrop::new(self.slots[slot].replace(output));
                debug_assert!(earlier.is_none(), "only one instruction fills a slot");
            }
        }
        for &successor in table.successors(instruction) {
            let waits = &mut self.counters[self.slots.len() + successor as usize];
            // A choice that is ready may hear of further inputs.
            *waits = waits.wrapping_sub(1);
            if *waits == 0 {
                self.make_ready(successor);
            }
        }
    }
}
