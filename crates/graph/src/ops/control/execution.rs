//! Runs a branch or a loop a slice at a time, so that whoever runs it can do other work, or drop it.

use smallvec::SmallVec;
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure, mismatch};

use super::{Body, Cond, Line, Rehearsal, Scan, While};
use crate::ops::Outputs;
use crate::ops::{needs_deadline, run_by_deadline};
use crate::{Pure, TensorType, Value};

/// The work in one slice, in rough nanoseconds. It is counted and not timed, so runs can be replayed.
const SLICE: usize = 200_000;
/// The fixed work that each operation in a branch or a loop counts for, in rough nanoseconds.
const CALL: usize = 100;

/// What a slice may still do.
struct Budget {
    left: usize,
    /// It stops before any kernel whose [`Pure::effort`] is above this.
    longest_kernel: f64,
    has_met_long_kernel: bool,
}

/// How a slice ended.
pub enum Progress {
    /// The operation has ended, with these outputs.
    Done(Outputs),
    /// There is more to do.
    Paused,
    /// The next kernel is longer than the caller allowed, or has passed its deadline. It has yet to be run.
    LongKernel,
}

impl Budget {
    fn sets_deadline(&self, op: &Pure, effort: f64) -> bool {
        op.is_product() && needs_deadline(effort, self.longest_kernel)
    }

    fn spend(&mut self, nanoseconds: usize) {
        self.left = self.left.saturating_sub(nanoseconds);
    }
}

/// One operation under way.
pub struct Execution(State);

enum State {
    New(Pure, Vec<Tensor>),
    Branch(Frame),
    While(Box<Looping>),
    Scan(Box<Scanning>),
    Rehearsal(Frame),
}

impl Execution {
    /// Does no work yet.
    pub fn new(op: Pure, inputs: Vec<Tensor>) -> Self {
        Self(State::New(op, inputs))
    }

    /// Works for a fraction of a millisecond, or for one long kernel. Gives the outputs once it has ended.
    pub fn resume(&mut self) -> Result<Option<Outputs>> {
        Ok(match self.resume_within(f64::INFINITY)? {
            Progress::Done(outputs) => Some(outputs),
            Progress::Paused | Progress::LongKernel => None,
        })
    }

    /// Like [`Self::resume`], but begins no kernel of more than this many nanoseconds.
    pub fn resume_within(&mut self, longest_kernel: f64) -> Result<Progress> {
        let mut budget = Budget { left: SLICE, longest_kernel, has_met_long_kernel: false };
        Ok(match self.work(&mut budget)? {
            Some(outputs) => Progress::Done(Outputs::from_vec(outputs)),
            None if budget.has_met_long_kernel => Progress::LongKernel,
            None => Progress::Paused,
        })
    }

    fn work(&mut self, budget: &mut Budget) -> Result<Option<Vec<Tensor>>> {
        match &mut self.0 {
            State::New(op, inputs) => {
                self.0 = match op {
                    Pure::Cond(cond) => State::Branch(choose(cond, std::mem::take(inputs))?),
                    Pure::While(op) => State::While(Box::new(Looping::new(op, std::mem::take(inputs))?)),
                    Pure::Scan(op) => State::Scan(Box::new(Scanning::new(op, std::mem::take(inputs))?)),
                    Pure::Rehearsal(op) => State::Rehearsal(Frame::new(&op.body, std::mem::take(inputs))?),
                    plain => {
                        let effort = plain.effort(inputs);
                        budget.spend(effort as usize);
                        let outputs = if effort > budget.longest_kernel {
                            None
                        } else if budget.sets_deadline(plain, effort) {
                            run_by_deadline(inputs, |inputs| plain.eval(inputs))
                        } else {
                            Some(plain.eval(inputs))
                        };
                        let Some(outputs) = outputs else {
                            (budget.left, budget.has_met_long_kernel) = (0, true);
                            return Ok(None);
                        };
                        return outputs.map(|outputs| Some(outputs.into_vec()));
                    }
                };
                self.work(budget)
            }
            State::Branch(frame) => frame.work(budget),
            State::While(looping) => looping.work(budget),
            State::Scan(scanning) => scanning.work(budget),
            State::Rehearsal(frame) => {
                let cue = match frame.work(budget) {
                    Ok(results) => results.map(|_| -1),
                    Err(error) => Some(cue_in(&error).ok_or(error)?),
                };
                Ok(cue.map(|cue| vec![Tensor::scalar(cue)]))
            }
        }
    }
}

fn cue_in(error: &TensorError) -> Option<i64> {
    error.to_string().rsplit_once(Rehearsal::CUE)?.1.parse().ok()
}

fn is_true(condition: Option<&Tensor>) -> Result<bool> {
    let condition = condition.filter(|x| x.dtype() == DType::Bool && x.shape().is_empty());
    condition.map(|x| x.bytes()[0] != 0).ok_or_else(|| mismatch!("a condition is a boolean scalar"))
}

fn choose(cond: &Cond, mut inputs: Vec<Tensor>) -> Result<Frame> {
    let body = if is_true(inputs.first())? { &cond.then } else { &cond.otherwise };
    Frame::new(body, inputs.split_off(1))
}

/// One call of a body.
struct Frame {
    body: Body,
    /// The line to run next.
    line: usize,
    slots: Vec<Option<Tensor>>,
    reads: Vec<u32>,
    /// That line, if it is a branch, a loop or a long kernel that has its inputs.
    inner: Option<Box<Execution>>,
}

impl Frame {
    fn new(body: &Body, arguments: Vec<Tensor>) -> Result<Self> {
        check_types(body.parameters(), &arguments)?;
        let reads = body.0.reads.clone();
        let mut frame =
            Self { body: body.clone(), line: 0, slots: vec![None; reads.len()], reads, inner: None };
        frame.put(0, arguments);
        Ok(frame)
    }

    fn work(&mut self, budget: &mut Budget) -> Result<Option<Vec<Tensor>>> {
        let body = self.body.clone();
        let source = &body.0.source;
        while budget.left > 0 {
            budget.spend(CALL);
            let Some(line) = source.lines.get(self.line) else {
                let results: Vec<_> = source.results.iter().map(|&result| self.take(result)).collect();
                return check_types(&source.types, &results).map(|()| Some(results));
            };
            let blame = |error| {
                TensorError::Inside(format!("{} at {}", line.op.name(), line.origin), Box::new(error))
            };
            if let Some(outputs) = self.run(line, budget).map_err(blame)? {
                self.put(body.0.first_slots[source.parameters.len() + self.line], outputs);
                (self.line, self.inner) = (self.line + 1, None);
            }
        }
        Ok(None)
    }

    fn run(&mut self, line: &Line, budget: &mut Budget) -> Result<Option<Outputs>> {
        if let Some(inner) = &mut self.inner {
            return Ok(inner.work(budget)?.map(Outputs::from_vec));
        }
        let mut inputs: SmallVec<[Tensor; 3]> = line.inputs.iter().map(|&input| self.take(input)).collect();
        let effort = line.op.effort(&inputs);
        if line.op.bodies().next().is_some()
            || effort > budget.longest_kernel
            || budget.sets_deadline(&line.op, effort)
        {
            self.inner = Some(Box::new(Execution::new(line.op.clone(), inputs.into_vec())));
            return Ok(None);
        }
        budget.spend(effort as usize);
        line.op.eval(&mut inputs).map(Some)
    }

    fn put(&mut self, first_slot: usize, tensors: impl IntoIterator<Item = Tensor>) {
        for (slot, tensor) in (first_slot..).zip(tensors) {
            self.slots[slot] = (self.reads[slot] > 0).then_some(tensor);
        }
    }

    /// The last reader gets the tensor itself, and may overwrite it.
    fn take(&mut self, value: Value) -> Tensor {
        let slot = self.body.0.first_slots[value.node.index()] + usize::from(value.output);
        self.reads[slot] -= 1;
        let held = &mut self.slots[slot];
        if self.reads[slot] == 0 { held.take() } else { held.clone() }
            .expect("a line reads only earlier ones")
    }
}

fn check_types(types: &[TensorType], tensors: &[Tensor]) -> Result<()> {
    ensure!(types.len() == tensors.len(), "its body has {} tensors for {}", tensors.len(), types.len());
    match types.iter().zip(tensors).find(|(ty, tensor)| !ty.admits(tensor)) {
        Some((ty, tensor)) => Err(mismatch!("its body has {} where it needs {ty}", TensorType::of(tensor))),
        None => Ok(()),
    }
}

struct Looping {
    op: While,
    fixed: Vec<Tensor>,
    /// The carry while the condition is being worked out. The body takes it away.
    carry: Option<Vec<Tensor>>,
    frame: Frame,
}

impl Looping {
    fn new(op: &While, mut inputs: Vec<Tensor>) -> Result<Self> {
        let frame = Frame::new(&op.condition, inputs.clone())?;
        let fixed = inputs.split_off(op.body.types().len().min(inputs.len()));
        Ok(Self { op: op.clone(), fixed, carry: Some(inputs), frame })
    }

    fn work(&mut self, budget: &mut Budget) -> Result<Option<Vec<Tensor>>> {
        while let Some(results) = self.frame.work(budget)? {
            let (body, mut arguments) = match self.carry.take() {
                Some(carry) if !is_true(results.first())? => return Ok(Some(carry)),
                Some(carry) => (&self.op.body, carry),
                None => (&self.op.condition, self.carry.insert(results).clone()),
            };
            arguments.extend_from_slice(&self.fixed);
            self.frame = Frame::new(body, arguments)?;
        }
        Ok(None)
    }
}

struct Scanning {
    op: Scan,
    carry: Vec<Tensor>,
    /// The type of the carry, to the last length.
    carried: Vec<TensorType>,
    sequences: Vec<Tensor>,
    fixed: Vec<Tensor>,
    /// Made when the first row shows their shapes.
    stacks: Vec<Tensor>,
    rows: usize,
    rows_done: usize,
    frame: Option<Frame>,
}

impl Scanning {
    fn new(op: &Scan, mut carry: Vec<Tensor>) -> Result<Self> {
        op.check_arity(carry.len())?;
        let fixed = carry.split_off(op.carries + op.sequences);
        let sequences = carry.split_off(op.carries);
        let rows = sequences[0].rows();
        ensure!(sequences.iter().all(|x| x.shape().first() == Some(&rows)), "its sequences differ in length");
        let (op, carried, stacks) = (op.clone(), carry.iter().map(TensorType::of).collect(), Vec::new());
        Ok(Self { op, carry, carried, sequences, fixed, stacks, rows, rows_done: 0, frame: None })
    }

    fn work(&mut self, budget: &mut Budget) -> Result<Option<Vec<Tensor>>> {
        while self.rows_done < self.rows {
            let row = if self.op.reverse { self.rows - 1 - self.rows_done } else { self.rows_done };
            let mut frame = self.frame.take().map_or_else(|| self.begin(row), Ok)?;
            let Some(results) = frame.work(budget)? else {
                self.frame = Some(frame);
                return Ok(None);
            };
            self.record(row, results)?;
        }
        if self.rows == 0 {
            let rows = self.sequences.iter().map(|x| TensorType::fixed(x.dtype(), x.row_shape()));
            let fixed = self.fixed.iter().map(TensorType::of);
            let shapes = self
                .op
                .body
                .shapes_for(&Vec::from_iter(self.carried.iter().cloned().chain(rows).chain(fixed)));
            let empty =
                |(ty, row): (&TensorType, Vec<usize>)| Tensor::zeros(ty.dtype, &[&[0], &row[..]].concat());
            let results = self.op.body.types().iter().zip(shapes).skip(self.op.carries);
            self.stacks = results.map(empty).collect::<Result<_>>()?;
        }
        Ok(Some(self.carry.drain(..).chain(self.stacks.drain(..)).collect()))
    }

    fn begin(&mut self, row: usize) -> Result<Frame> {
        let mut arguments = std::mem::take(&mut self.carry);
        for sequence in &self.sequences {
            arguments.push(sequence.slice_rows(row..row + 1).reshaped(sequence.row_shape())?);
        }
        arguments.extend_from_slice(&self.fixed);
        Frame::new(&self.op.body, arguments)
    }

    fn record(&mut self, row: usize, mut results: Vec<Tensor>) -> Result<()> {
        let pieces = results.split_off(self.op.carries);
        check_types(&self.carried, &results)?;
        if self.rows_done == 0 {
            let stack =
                |piece: &Tensor| Tensor::scratch(piece.dtype(), &[&[self.rows], piece.shape()].concat());
            self.stacks = pieces.iter().map(stack).collect::<Result<_>>()?;
        }
        for (stack, piece) in self.stacks.iter_mut().zip(&pieces) {
            let (first, now) = (stack.row_shape(), piece.shape());
            ensure!(first == now, "a result had shape {first:?} at first, and then {now:?}");
            let width = piece.bytes().len();
            stepwise_tensor::cancel::copy(&mut stack.bytes_mut()[row * width..][..width], piece.bytes());
        }
        (self.carry, self.rows_done) = (results, self.rows_done + 1);
        Ok(())
    }
}
