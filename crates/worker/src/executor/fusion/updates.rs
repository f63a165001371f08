//! Finds the updates of rows in a program, and puts an [`Action::UpdateRows`] in front of each.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use stepwise_graph::{Pure, UpdateKind};
use stepwise_program::{Action, Instruction, Program, Slot};

use super::Forms;
use crate::executor::row_updates::{RowUpdate, Term};
use crate::executor::table::Table;

/// If an update always has the same number of rows, and fewer than this, its operations are better fused as any others are.
const LEAST_STEADY_ROWS: usize = 64;

/// The table with its updates fused, if it has any. `forms` become those of its slots.
pub(super) fn fuse(table: &Table, forms: &mut Forms) -> Option<Table> {
    let mut fillers = vec![0; forms.len()];
    let mut by_ids: BTreeMap<Slot, Vec<usize>> = BTreeMap::new();
    for (position, instruction) in table.instructions.iter().enumerate() {
        instruction.outputs.iter().for_each(|slot| fillers[slot.index()] = position);
        // A write that nothing waits for may be put off until all of its update is ready.
        if is_scatter(instruction) && table.successors(position as u32).is_empty() {
            by_ids.entry(instruction.inputs[0]).or_default().push(position);
        }
    }
    by_ids
        .retain(|ids, _| forms[ids.index()].as_ref().is_none_or(|form| form.elements() >= LEAST_STEADY_ROWS));
    let (mut updates, mut moved, mut put) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    for (ids, mut writes) in by_ids {
        // A write of what is made elsewhere gains nothing, and might have run earlier.
        let all = members(table, &fillers, forms, ids, &writes);
        writes.retain(|&write| is_of_rows(table, &fillers, &all, write));
        let members = members(table, &fillers, forms, ids, &writes);
        if members.len() > writes.len() {
            let (update, instructions) = rewrite(table, &members, ids, updates.len() as u32, forms);
            updates.push(update);
            moved.extend(members);
            put.insert(writes[writes.len() - 1], instructions);
        }
    }
    if updates.is_empty() {
        return None;
    }
    let mut instructions = Vec::new();
    for (position, old) in table.instructions.iter().enumerate() {
        instructions.extend((!moved.contains(&position)).then(|| old.clone()));
        instructions.extend(put.remove(&position).into_iter().flatten());
    }
    let program = Program { instructions, slots: forms.len() as u32 };
    let mut fused = Table::new(program, table.variables.clone());
    fused.row_updates = updates.into();
    Some(fused)
}

fn is_scatter(Instruction { action, inputs, after, .. }: &Instruction) -> bool {
    let lists_rows = |kind: &_| matches!(kind, UpdateKind::ScatterAssign | UpdateKind::ScatterAdd);
    matches!(action, Action::Write(_, kinds) if kinds.iter().all(lists_rows))
        && inputs.len() >= 2
        && after.is_empty()
}

/// The slots that a member takes by row. A write's later updates follow the fused one, whole.
fn fused_inputs(member: &Instruction) -> &[Slot] {
    match member.action {
        Action::Write(..) => &member.inputs[..2],
        Action::CombineOne { .. } => &[],
        _ => &member.inputs,
    }
}

/// The positions of the writes, and of what leads to nothing but their first updates.
fn members(table: &Table, fillers: &[usize], forms: &Forms, ids: Slot, writes: &[usize]) -> BTreeSet<usize> {
    let sources = |position: usize| {
        fused_inputs(&table.instructions[position]).iter().map(|slot| fillers[slot.index()])
    };
    let (mut members, mut has_sum) = (BTreeSet::from_iter(writes.iter().copied()), false);
    let mut candidates: BTreeSet<usize> = writes.iter().flat_map(|&write| sources(write)).collect();
    // The latest first, so that all of a candidate's readers have been judged.
    while let Some(position) = candidates.pop_last() {
        let Instruction { action, inputs, after, outputs, .. } = &table.instructions[position];
        let (&[output], []) = (&outputs[..], &after[..]) else { continue };
        let suits = match action {
            Action::Compute(pure) => {
                has_no_fixed_shape(pure)
                    && forms[output.index()].as_ref().is_none_or(|it| !it.shape.is_empty())
            }
            Action::ReadRows(_) => {
                inputs[..] == [ids]
                    && writes.iter().any(|&write| table.instructions[write].action.shard() == action.shard())
            }
            Action::CombineOne { .. } => !has_sum,
            _ => false,
        };
        let is_inside = |&reader: &u32| {
            let instruction = &table.instructions[reader as usize];
            members.contains(&(reader as usize))
                && !instruction.inputs[fused_inputs(instruction).len()..].contains(&output)
        };
        if suits && output != ids && table.successors(position as u32).iter().all(is_inside) {
            has_sum |= matches!(action, Action::CombineOne { .. });
            members.insert(position);
            candidates.extend(sources(position));
        }
    }
    members
}

/// Whether a member depends on one that reads or sums rows.
fn is_of_rows(table: &Table, fillers: &[usize], members: &BTreeSet<usize>, member: usize) -> bool {
    let mut pending = BTreeSet::from([member]);
    while let Some(instruction) = pending.pop_last().map(|position| &table.instructions[position]) {
        if matches!(instruction.action, Action::ReadRows(_) | Action::CombineOne { .. }) {
            return true;
        }
        let sources = fused_inputs(instruction).iter().map(|slot| fillers[slot.index()]);
        pending.extend(sources.filter(|source| members.contains(source)));
    }
    false
}

/// Whether it takes any number of rows, even none.
fn has_no_fixed_shape(pure: &Pure) -> bool {
    use Pure::*;
    matches!(pure, Unary(_) | Binary(_) | Cast(_) | CheckFinite(_) | Reduce(_) | ExpandDims(_) | Identity(_))
}

/// The update for some members, and its instruction followed by theirs.
fn rewrite(
    table: &Table,
    members: &BTreeSet<usize>,
    ids: Slot,
    index: u32,
    forms: &mut Forms,
) -> (RowUpdate, Vec<Instruction>) {
    let mut behind: Vec<Instruction> = members.iter().map(|&it| table.instructions[it].clone()).collect();
    let is_write = |member: &&Instruction| matches!(member.action, Action::Write(..));
    let shards: Vec<_> = behind.iter().filter(is_write).map(|write| write.action.shard()).collect();
    let (mut inputs, mut terms, mut writes) = (vec![ids], Vec::new(), Vec::new());
    let mut term_of: FxHashMap<Slot, usize> = FxHashMap::default();
    for member in &behind {
        let mut operand = |slot: &Slot| {
            *term_of.entry(*slot).or_insert_with(|| {
                inputs.extend((*slot != ids).then_some(*slot));
                terms.push(Term::Input(if *slot == ids { 0 } else { inputs.len() - 1 }));
                terms.len() - 1
            })
        };
        let term = match &member.action {
            Action::Write(shard, kinds) => {
                writes.push((*shard, operand(&member.inputs[1]), kinds[0] == UpdateKind::ScatterAdd));
                continue;
            }
            Action::Compute(pure) => Term::Compute(pure.clone(), member.inputs.iter().map(operand).collect()),
            Action::ReadRows(shard) => {
                Term::Old(shards.iter().position(|&it| it == Some(*shard)).expect("it is written"))
            }
            _ => Term::Sums,
        };
        term_of.insert(member.outputs[0], terms.len());
        terms.push(term);
        forms[member.outputs[0].index()] = None;
    }
    let mut outputs: Vec<Slot> = (forms.len() as u32..).take(inputs.len()).map(Slot).collect();
    forms.resize(forms.len() + inputs.len(), None);
    let left: FxHashMap<Slot, Slot> = inputs.iter().copied().zip(outputs.iter().copied()).collect();
    for member in &mut behind {
        let fused = fused_inputs(member).len();
        member.inputs[..fused].iter_mut().for_each(|slot| *slot = *left.get(slot).unwrap_or(slot));
    }
    let (passed, mut node) = (inputs.len() as u32, behind[0].node);
    let sum = behind.iter().position(|member| matches!(member.action, Action::CombineOne { .. })).map(|at| {
        let sum = behind.remove(at);
        inputs.extend(sum.inputs);
        outputs.extend(sum.outputs);
        node = sum.node;
        Box::new(sum.action)
    });
    let action = Action::UpdateRows { index, passed, sum };
    behind.insert(0, Instruction { action, inputs, after: Vec::new(), outputs, node });
    (RowUpdate::new(writes, terms), behind)
}
