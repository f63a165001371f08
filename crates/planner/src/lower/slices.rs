//! Runs arithmetic on a whole sharded table in slices, so that it needs no room for a second one.
//!
//! A large tensor that is made row by row from variables, and only read in that way, is never made. Each reader that gives something
//! else becomes a [`Formula`], which makes a few of its rows at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::ops::{Ending, Formula, InputAxes};
use stepwise_graph::{Op, Pure, UpdateKind, Value};
use stepwise_program::{Action, Place};

use super::Lowering;
use crate::flow::Layout;
use crate::net::{WireId, Wires, Work};

/// A larger tensor is made in slices however much memory is free, since that keeps it in the caches.
const LARGE_BYTES: u64 = 32 << 20;
/// So is one of more than one part in this many of its task's free memory.
const MEMORY_PARTS: u64 = 4;
/// A tensor is made again for each formula that needs it, if there are no more than this many.
const MOST_REPEATS: usize = 4;

/// The work that could be part of a formula, by its position in the net.
#[derive(Default)]
pub(super) struct Candidates {
    by_position: BTreeMap<usize, Candidate>,
    outputs: FxHashSet<WireId>,
}

struct Candidate {
    operation: Pure,
    rows: Range<usize>,
    is_divided: Vec<bool>,
    /// Whether it reduces over the rows.
    is_last: bool,
}

impl Lowering<'_> {
    /// Notes the latest work, which is one piece of the current node, if it can run in slices and is large enough to gain by that.
    pub(super) fn consider_slices(&mut self, operation: &Pure, piece: u32) {
        let (flow, id, position) = (self.flow, self.node, self.net.work.len() - 1);
        let (node, work) = (flow.node(id), &self.net.work[position]);
        let is_from_variables = |(&wire, input): (&WireId, &Value)| {
            !self.is_large(wire)
                || self.candidates.outputs.contains(&wire)
                || matches!(flow.node(input.node).op, Op::Read(_))
        };
        let is_wanted = work.inputs.iter().copied().chain(work.outputs()).any(|wire| self.is_large(wire))
            && operation.suits_formulas()
            && work.inputs.iter().zip(&node.inputs).all(is_from_variables)
            && node.inputs.iter().map(|input| input.node).chain([id]).all(|it| flow.is_static(it))
            && flow.bytes(id.into()) > 0;
        let is_last = matches!(operation, Pure::Reduce(reduce) if reduce.axes.contains(&0));
        if is_wanted
            && let Some((rows, axes)) = self.division(is_last, piece)
            && axes.iter().flatten().all(|&axis| axis == 0)
        {
            let is_divided = axes.iter().map(Option::is_some).collect();
            self.candidates.outputs.extend(work.outputs());
            self.candidates
                .by_position
                .insert(position, Candidate { operation: operation.clone(), rows, is_divided, is_last });
        }
    }

    /// The rows of one piece of the current node, and the axes of its inputs that go with them.
    fn division(&self, is_last: bool, piece: u32) -> Option<(Range<usize>, InputAxes)> {
        let (flow, rowed) = (self.flow, if is_last { self.input(0) } else { self.output() });
        let distribution = flow.distribution(self.node)?;
        let is_by_rows = match flow.layout(self.node) {
            Layout::Sharded { axis, .. } => axis == 0 && !is_last,
            _ => is_last,
        };
        let rows = || flow.sharded_axis(rowed, 0, distribution.variable).range(piece);
        is_by_rows.then(|| (rows(), distribution.input_axes.clone()))
    }

    fn is_large(&self, wire: WireId) -> bool {
        let (bytes, Place::Task(task)) = (self.net.bytes([wire]), self.net.wire(wire).place) else {
            return false;
        };
        bytes > Formula::SLICE_BYTES && bytes > LARGE_BYTES.min(self.free_bytes(task) / MEMORY_PARTS)
    }

    /// Joins the candidates into formulas. Nothing may have moved in the net since they were noted.
    pub(super) fn run_in_slices(&mut self) {
        if self.candidates.by_position.is_empty() {
            return;
        }
        let mut readers = vec![Vec::new(); self.net.wires.len()];
        for (position, work) in self.net.work.iter().enumerate() {
            work.needs().for_each(|wire| readers[wire.index()].push(position));
        }
        let (members, spilled) = (self.members(&readers), self.new_values_without_room(&readers));
        let formulas =
            members.iter().filter(|(last, members)| members.len() > 1 || spilled.contains_key(last));
        let formulas = Vec::from_iter(
            formulas.map(|(&last, members)| (last, self.formula(members, spilled.contains_key(&last)))),
        );
        formulas.into_iter().for_each(|(last, work)| self.net.work[last] = work);
        let is_needless =
            |at: &usize| self.candidates.by_position.contains_key(at) && !members.contains_key(at);
        let mut order = Vec::from_iter((0..self.net.work.len()).filter(|at| !is_needless(at)));
        for &write in spilled.values() {
            self.write_after_reads(write, &readers, &mut order);
        }
        self.net.work = order.into_iter().map(|at| self.net.work[at].clone()).collect();
    }

    /// For each candidate whose output is made, the candidates that make it, which end with itself.
    fn members(&self, readers: &[Vec<usize>]) -> BTreeMap<usize, BTreeSet<usize>> {
        let (all, mut members) = (&self.candidates.by_position, BTreeMap::<usize, BTreeSet<usize>>::new());
        let mut formulas_of = FxHashMap::<usize, BTreeSet<usize>>::default();
        for (&position, candidate) in all.iter().rev() {
            let work = &self.net.work[position];
            let output = WireId(work.outputs.start);
            let reads_rows = |reader: &usize| {
                let (theirs, reader) = (all.get(reader), &self.net.work[*reader]);
                theirs.is_some_and(|it| {
                    (reader.place, &it.rows) == (work.place, &candidate.rows)
                        && reader
                            .inputs
                            .iter()
                            .zip(&it.is_divided)
                            .all(|(&wire, &is_divided)| is_divided || wire != output)
                        && !reader.after.contains(&output)
                })
            };
            let readers = &readers[output.index()];
            let can_skip = !candidate.is_last
                && work.after.is_empty()
                && self.is_large(output)
                && readers.iter().all(reads_rows);
            let theirs = can_skip
                .then(|| BTreeSet::from_iter(readers.iter().flat_map(|it| &formulas_of[it]).copied()));
            let formulas =
                theirs.filter(|it| (1..=MOST_REPEATS).contains(&it.len())).unwrap_or([position].into());
            formulas.iter().for_each(|&last| _ = members.entry(last).or_default().insert(position));
            formulas_of.insert(position, formulas);
        }
        members
    }

    /// The candidates that only give a whole update its value, with their writes, if the task of any copy has no room for all such values.
    fn new_values_without_room(&self, readers: &[Vec<usize>]) -> BTreeMap<usize, usize> {
        let (work, mut by_task) = (&self.net.work, BTreeMap::<_, Vec<(usize, usize)>>::new());
        let only_reader = |&at: &usize| {
            let output = WireId(work[at].outputs.start);
            let mut all =
                readers[output.index()].iter().copied().filter(|&it| work[it].inputs.contains(&output));
            all.next().filter(|&reader| work[reader].place == work[at].place && all.next().is_none())
        };
        for (&position, _) in self.candidates.by_position.iter().filter(|(_, it)| !it.is_last) {
            let mut later = std::iter::successors(only_reader(&position), |at| {
                matches!(work[*at].action, Some(Action::Compute(Pure::CheckFinite(_))))
                    .then(|| only_reader(at))?
            });
            if let Some(write) = later.find(|&at| matches!(work[at].action, Some(Action::Write(..))))
                && let (Place::Task(home), Some(Action::Write(shard, kinds))) =
                    (work[write].place, &work[write].action)
                && kinds.iter().any(|kind| matches!(kind, UpdateKind::Assign | UpdateKind::Add))
            {
                for &task in self.standbys[shard.variable.index()][shard.index as usize].iter().chain([&home])
                {
                    by_task.entry(task).or_default().push((position, write));
                }
            }
        }
        by_task.retain(|&task, values| {
            self.net.bytes(values.iter().flat_map(|&(value, _)| work[value].outputs()))
                > self.free_bytes(task)
        });
        by_task.into_values().flatten().collect()
    }

    /// The work that replaces the last of these candidates.
    fn formula(&self, members: &BTreeSet<usize>, is_spilled: bool) -> Work {
        let each = || members.iter().map(|at| (&self.net.work[*at], &self.candidates.by_position[at]));
        let operands = |(work, it): (&Work, &Candidate)| {
            Vec::from_iter(work.inputs.iter().copied().zip(it.is_divided.clone()))
        };
        let made = Vec::from_iter(each().map(|(work, _)| (WireId(work.outputs.start), true)));
        let inputs =
            &BTreeSet::from_iter(each().flat_map(operands)) - &BTreeSet::from_iter(made.iter().copied());
        let positions = FxHashMap::from_iter(inputs.iter().chain(&made).zip(0..));
        let mut operations = Vec::from_iter(each().map(|member| {
            (member.1.operation.clone(), operands(member).iter().map(|operand| positions[operand]).collect())
        }));
        let (last, Candidate { rows, is_last, .. }) = each().next_back().expect("a formula has members");
        let ending = match (operations.pop_if(|_| *is_last), &last.action) {
            (Some((Pure::Reduce(reduce), _)), Some(Action::Part(op, shard))) => {
                Ending::Part(reduce, op.along.clone(), *shard)
            }
            _ if is_spilled => Ending::Spilled,
            _ => Ending::InMemory,
        };
        let widest = positions.keys().filter(|it| it.1).map(|it| self.net.bytes([it.0])).fold(1, u64::max);
        let formula = Formula {
            rows: rows.clone(),
            slice_rows: rows.len().div_ceil(widest.div_ceil(Formula::SLICE_BYTES) as usize),
            is_divided: inputs.iter().map(|it| it.1).collect(),
            operations,
            ending,
        };
        Work {
            action: Some(Action::InSlices(Box::new(formula))),
            inputs: inputs.iter().map(|it| it.0).collect(),
            seconds: each().map(|(work, _)| work.seconds).sum(),
            ..last.clone()
        }
    }

    /// Has a write wait for what reads its shard's old value. It could not otherwise change that in place.
    fn write_after_reads(&mut self, write: usize, readers: &[Vec<usize>], order: &mut Vec<usize>) {
        let work = &self.net.work;
        if work[write].outputs().all(|token| readers[token.index()].is_empty()) {
            order.retain(|&at| at != write);
            order.push(write);
        }
        let read = work[write].action.as_ref().and_then(Action::shard).map(Action::Read);
        let earlier = || order.iter().take_while(|&&at| at != write).map(|&at| &work[at]);
        let mut views: Wires = earlier().filter(|it| it.action == read).flat_map(Work::outputs).collect();
        let mut done = Wires::new();
        for user in earlier().filter(|it| it.place == work[write].place) {
            if user.inputs.iter().any(|it| views.contains(it)) {
                done.extend(user.outputs().next());
                // A large output may be the old value itself, in another shape.
                views.extend(user.outputs().filter(|&it| self.is_large(it)));
            }
        }
        self.net.work[write].after.extend(done);
    }
}
