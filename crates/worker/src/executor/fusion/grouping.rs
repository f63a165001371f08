//! Chooses the operations that become one instruction, and makes the table that has them so.
//!
//! An instruction that is not fused, such as a receive or a read, is a *gate*. Only operations behind the very same
//! gates are put together, so none comes to wait for anything that it did not wait for before.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use stepwise_graph::Pure;
use stepwise_graph::ops::{Known, Prepared};
use stepwise_program::{Action, Instruction, Program, Slot};
use stepwise_tensor::Tensor;
use stepwise_tensor::fused_kernel::{Builder, Output, Register};

use super::{Block, Forms};
use crate::executor::table::{Kind, Table};

/// An instruction with a larger output is not fused: its fixed cost is lost in its work, and overwriting its input matters
/// more.
const MOST_OUTPUT_BYTES: usize = 128 << 10;
/// An instruction with a larger input than this is not fused.
const MOST_INPUT_BYTES: usize = 2 << 20;
/// Other steps cannot pass a block, so it must be short.
const MOST_BLOCK_SECONDS: f64 = 200e-6;
/// Every block that reads such a constant has its own copy.
const MOST_CONSTANT_BYTES: usize = 4 << 10;
/// An instruction is not fused if it depends on more than this many instructions that cannot be, such as receives.
const MOST_GATES: usize = 8;

/// The positions of the nearest gates upstream, ascending.
type Gates = SmallVec<[usize; 4]>;

/// What is to become of an instruction.
enum Role {
    Gate,
    Constant,
    Member { gates: Gates, prepared: Prepared, seconds: f64 },
}

struct Grouping<'a> {
    table: &'a Table,
    forms: &'a Forms,
    /// For each slot, the instruction that fills it.
    fillers: Vec<usize>,
    /// For each slot, the instructions that wait for it.
    waiters: Vec<SmallVec<[u32; 2]>>,
    roles: Vec<Role>,
}

/// `None` if there is nothing to gain.
pub(super) fn fuse(table: &Table, forms: &Forms) -> Option<Table> {
    // A transfer names its receive by position, and only those at the start keep theirs.
    let is_receive = |instruction: &&Instruction| instruction.action == Action::Receive;
    if table.instructions.iter().skip_while(is_receive).any(|instruction| is_receive(&instruction)) {
        return None;
    }
    let mut waiters = vec![SmallVec::new(); forms.len()];
    for (position, instruction) in (0..).zip(&table.instructions) {
        instruction.needs().for_each(|slot| waiters[slot.index()].push(position));
    }
    let mut grouping = Grouping { table, forms, waiters, fillers: vec![0; forms.len()], roles: Vec::new() };
    for (position, instruction) in table.instructions.iter().enumerate() {
        instruction.outputs.iter().for_each(|slot| grouping.fillers[slot.index()] = position);
        grouping.roles.push(grouping.role(instruction).unwrap_or(Role::Gate));
    }
    grouping.sink_views();
    let groups = grouping.groups();
    (!groups.is_empty()).then(|| grouping.into_table(groups))
}

impl<'a> Grouping<'a> {
    fn role(&self, Instruction { action, inputs, after, outputs, .. }: &Instruction) -> Option<Role> {
        let (Action::Compute(pure), [], [output]) = (action, &after[..], &outputs[..]) else { return None };
        if let Pure::Constant(tensor) = pure {
            return (tensor.bytes().len() <= MOST_CONSTANT_BYTES).then_some(Role::Constant);
        }
        // A block would wait for both of a choice's inputs.
        if let Pure::Choose(_) = pure {
            return None;
        }
        let form =
            |slot: Slot, most: usize| self.forms[slot.index()].as_ref().filter(|form| form.bytes() <= most);
        let known =
            |&slot: &Slot| Some(Known { form: form(slot, MOST_INPUT_BYTES)?, value: self.constant(slot) });
        let known: Vec<Known> = inputs.iter().map(known).collect::<Option<_>>()?;
        let output = form(*output, MOST_OUTPUT_BYTES)?;
        let seconds =
            pure.cost(&Vec::from_iter(known.iter().map(|input| &input.form.shape)), &[&output.shape]);
        let mut gates = Gates::new();
        for filler in inputs.iter().map(|slot| self.fillers[slot.index()]) {
            match &self.roles[filler] {
                Role::Gate => gates.push(filler),
                Role::Constant => {}
                Role::Member { gates: behind, .. } => gates.extend_from_slice(behind),
            }
        }
        gates.sort_unstable();
        gates.dedup();
        (gates.len() <= MOST_GATES && seconds <= MOST_BLOCK_SECONDS / 2.0).then_some(())?;
        Some(Role::Member { gates, prepared: pure.prepare(&known, output)?, seconds })
    }

    fn constant(&self, slot: Slot) -> Option<&'a Tensor> {
        let filler = self.fillers[slot.index()];
        match (&self.roles[filler], &self.table.instructions[filler].action) {
            (Role::Constant, Action::Compute(Pure::Constant(tensor))) => Some(tensor),
            _ => None,
        }
    }

    /// A view takes no time, so it may as well wait with the only operation that reads it.
    fn sink_views(&mut self) {
        for (position, instruction) in self.table.instructions.iter().enumerate().rev() {
            if let Role::Member { prepared: Prepared::View, .. } = self.roles[position]
                && let [reader] = self.waiters[instruction.outputs[0].index()][..]
                && let Role::Member { gates, .. } = &self.roles[reader as usize]
            {
                self.roles[position] =
                    Role::Member { gates: gates.clone(), prepared: Prepared::View, seconds: 0.0 };
            }
        }
    }

    /// The positions of each block's members. A block ends where a gate wants one of its results, since the planner
    /// has put that gate before the rest for a reason.
    fn groups(&self) -> Vec<Vec<usize>> {
        let (mut groups, mut open) = (Vec::new(), FxHashMap::<&Gates, (Vec<usize>, f64)>::default());
        for (position, role) in self.roles.iter().enumerate() {
            if let Role::Member { gates, seconds, .. } = role {
                let (members, total) = open.entry(gates).or_default();
                if *total + seconds > MOST_BLOCK_SECONDS {
                    groups.push(std::mem::take(members));
                    *total = 0.0;
                }
                members.push(position);
                *total += seconds;
                continue;
            }
            let Instruction { inputs, after, .. } = &self.table.instructions[position];
            for filler in inputs.iter().chain(after).map(|slot| self.fillers[slot.index()]) {
                if let Role::Member { gates, .. } = &self.roles[filler]
                    && open.get(gates).is_some_and(|(members, _)| members[0] <= filler)
                {
                    groups.extend(open.remove(gates).map(|(members, _)| members));
                }
            }
        }
        groups.extend(open.into_values().map(|(members, _)| members));
        groups.retain(|members| members.len() > 1);
        groups
    }

    fn into_table(mut self, groups: Vec<Vec<usize>>) -> Table {
        let (plain, mut block_of) = (self.table, vec![None; self.roles.len()]);
        for members in &groups {
            members.iter().for_each(|&member| block_of[member] = Some(members[0]));
        }
        let mut blocks: FxHashMap<usize, Block> =
            groups.iter().map(|members| (members[0], self.block(members, &block_of))).collect();
        let mut slots = FxHashMap::default();
        let mut renumber = |old: &[Slot]| -> Vec<Slot> {
            let new = |&slot: &Slot| {
                let next = Slot(slots.len() as u32);
                *slots.entry(slot).or_insert(next)
            };
            old.iter().map(new).collect()
        };
        let (mut instructions, mut fused) = (Vec::new(), Vec::new());
        for (position, old) in plain.instructions.iter().enumerate() {
            let block = blocks.remove(&position);
            let is_copied = matches!(self.roles[position], Role::Constant)
                && self.waiters[old.outputs[0].index()]
                    .iter()
                    .all(|&reader| block_of[reader as usize].is_some());
            let (action, inputs, outputs) = match &block {
                Some(block) => (Action::Signal, &block.inputs, &block.outputs),
                None if block_of[position].is_some() || is_copied => continue,
                None => (old.action.clone(), &old.inputs, &old.outputs),
            };
            let [inputs, after, outputs] = [inputs, &old.after, outputs].map(|slots| renumber(slots));
            instructions.push(Instruction { action, inputs, after, outputs, node: old.node });
            fused.extend(block.map(|block| (instructions.len() - 1, Box::new(block))));
        }
        let mut table =
            Table::new(Program { instructions, slots: slots.len() as u32 }, plain.variables.clone());
        fused.into_iter().for_each(|(position, block)| table.entries[position].kind = Kind::Block(block));
        table
    }

    /// The one send or block that reads a slot outside its `own` block, if there is no other. All that it reads from there ends
    /// its life together and is never overwritten, so it may as well be one buffer.
    fn bundle(&self, slot: Slot, own: usize, block_of: &[Option<usize>]) -> Option<usize> {
        let is_send = |&reader: &usize| matches!(self.table.entries[reader].kind, Kind::Send(..));
        let readers = self.waiters[slot.index()].iter().map(|&reader| reader as usize);
        let mut bundles =
            readers.map(|at| block_of[at].or(Some(at).filter(is_send))).filter(|&it| it != Some(own));
        let first = bundles.next()?;
        first.filter(|_| bundles.all(|other| other == first))
    }

    /// `block_of` has, for each fused instruction, the position of its block's first member.
    fn block(&mut self, positions: &[usize], block_of: &[Option<usize>]) -> Block {
        let (table, forms) = (self.table, self.forms);
        let form = |slot: Slot| forms[slot.index()].as_ref().expect("a member's forms are steady");
        let (mut builder, mut registers) = (Builder::default(), FxHashMap::<Slot, Register>::default());
        let (mut members, mut inputs, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        for &position in positions {
            let member = &table.instructions[position];
            let register = |&slot: &Slot| {
                *registers.entry(slot).or_insert_with(|| match self.constant(slot) {
                    Some(tensor) => {
                        members.push(table.instructions[self.fillers[slot.index()]].clone());
                        builder.constant(tensor)
                    }
                    None => {
                        inputs.push(slot);
                        builder.input(form(slot))
                    }
                })
            };
            let (operands, output): (Vec<_>, _) =
                (member.inputs.iter().map(register).collect(), member.outputs[0]);
            let result = match std::mem::replace(&mut self.roles[position], Role::Gate) {
                Role::Member { prepared: Prepared::Call(kernel), .. } => {
                    builder.call(kernel, operands, form(output))
                }
                _ => operands[0],
            };
            registers.insert(output, result);
            members.push(member.clone());
            if self.waiters[output.index()]
                .iter()
                .any(|&reader| positions.binary_search(&(reader as usize)).is_err())
            {
                outputs.push(output);
            }
        }
        let output = |&slot: &Slot| Output {
            register: registers[&slot],
            form: form(slot).clone(),
            bundle: self.bundle(slot, positions[0], block_of),
        };
        let fused_kernel = builder.finish(outputs.iter().map(output).collect());
        Block { fused_kernel, members, inputs, outputs }
    }
}
