//! Stitches looked-up rows straight into the concatenation that they are for, which saves a pass over cold memory.

use std::ops::Range;

use smallvec::SmallVec;
use stepwise_graph::Pure;
use stepwise_graph::ops::Concat;
use stepwise_program::Action;
use stepwise_tensor::{Form, Tensor};

use super::Forms;
use super::block::{Block, Kernel};
use crate::exchange::stitch_into;
use crate::executor::table::Table;

/// Its inputs are those of the stitch, and then the other parts of the concatenation.
pub(super) struct JoinedRows {
    source: u32,
    rows: Part,
    others: Vec<Part>,
    output: Form,
    /// The product of the output's axes before the joined one.
    lines: usize,
}

/// One of the tensors that are joined, and the bytes that it has of each line.
struct Part {
    form: Form,
    columns: Range<usize>,
}

impl JoinedRows {
    /// The positions and the block of a stitch at `first`, any reshapes, and a concatenation of at most so many bytes, if only each next one
    /// waits for them.
    pub fn find(
        table: &Table,
        forms: &Forms,
        waiters: &[SmallVec<[u32; 2]>],
        first: usize,
        most_bytes: usize,
    ) -> Option<(Vec<usize>, Block)> {
        let stitch = &table.instructions[first];
        let Action::StitchOne(source) = stitch.action else { return None };
        let (mut positions, mut joined) = (vec![first], stitch.outputs[0]);
        let (concat, axis) = loop {
            let [reader] = waiters[joined.index()][..] else { return None };
            let next = &table.instructions[reader as usize];
            positions.push(reader as usize);
            match next.action {
                Action::Compute(Pure::Reshape(_)) if next.inputs.len() == 1 => joined = next.outputs[0],
                Action::Compute(Pure::Concat(Concat { axis })) => break (next, axis),
                _ => return None,
            }
        };
        let members = Vec::from_iter(positions.iter().map(|&position| table.instructions[position].clone()));
        members.iter().all(|member| member.after.is_empty()).then_some(())?;
        let output =
            forms[concat.outputs[0].index()].clone().filter(|it| (1..=most_bytes).contains(&it.bytes()))?;
        let lines: usize = output.shape[..axis].iter().product();
        let (mut inputs, mut rows, mut others, mut end) = (stitch.inputs.clone(), None, Vec::new(), 0);
        for &slot in &concat.inputs {
            let form = forms[slot.index()].clone().filter(|form| form.bytes() > 0)?;
            let columns = end..end + form.bytes() / lines;
            end = columns.end;
            if slot == joined {
                rows = Some(Part { form: forms[stitch.outputs[0].index()].clone()?, columns });
            } else {
                inputs.push(slot);
                others.push(Part { form, columns });
            }
        }
        // A line must have whole rows. Only a single id leaves the first axis to the row.
        let rows =
            rows.filter(|rows| matches!(rows.form.shape[..], [ids, _, ..] if ids.is_multiple_of(lines)))?;
        let kernel = Kernel::JoinedRows(Self { source, rows, others, output, lines });
        Some((positions, Block { kernel, members, inputs, outputs: concat.outputs.clone() }))
    }

    /// `None` unless the inputs have the forms that it was made for.
    pub fn run(&self, inputs: &[Tensor]) -> Option<Tensor> {
        let ([map, targets @ ..], others) = inputs.split_at(inputs.len() - self.others.len()) else {
            return None;
        };
        self.others.iter().zip(others).all(|(part, x)| part.form.fits(x)).then_some(())?;
        let mut output = Tensor::scratch(self.output.dtype, &self.output.shape).ok()?;
        let out = output.bytes_mut();
        stitch_into(
            (self.source, &self.rows.form),
            map,
            targets,
            (out, self.lines, self.rows.columns.clone()),
        )?;
        for (Part { columns, .. }, x) in self.others.iter().zip(others) {
            for (line, piece) in
                out.chunks_exact_mut(out.len() / self.lines).zip(x.bytes().chunks_exact(columns.len()))
            {
                line[columns.clone()].copy_from_slice(piece);
            }
        }
        Some(output)
    }
}
