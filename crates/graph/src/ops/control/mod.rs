//! Branches and loops. Each is one operation that holds [`Body`]s, so it runs whole on one task, and the
//! planner and the protocol see no cycles.
//!
//! Their gradients have several outputs, and are with the rest of differentiation.

mod body;
mod execution;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, ensure};

pub use self::body::Body;
pub(crate) use self::body::{Line, Source};
pub use self::execution::{Execution, Progress};
use super::operation::{Inputs, Operation, Sizes};
use super::rules::{dim_at, unify};
use super::{Check, CheckFinite, Outputs, Pure};
use crate::{Dim, TensorType};

/// How often the planner takes a `while_loop` to go round.
const GUESSED_ITERATIONS: f64 = 16.0;

/// `(condition, arguments..)`: the results of one of two bodies. The other does not run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cond {
    /// For a true condition.
    pub then: Body,
    /// For a false one.
    pub otherwise: Body,
}

impl Operation for Cond {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([condition], arguments) = inputs.leading()?;
        check_is_condition(condition)?;
        self.then.check_arguments(arguments.types)?;
        self.otherwise.check_arguments(arguments.types)?;
        let (then, otherwise) = (self.then.types(), self.otherwise.types());
        ensure!(then.len() == otherwise.len(), "its branches give different numbers of results");
        let either = |(a, b): (&TensorType, &TensorType)| {
            ensure!(a.may_equal(b), "one branch gives {a} where the other gives {b}");
            let dims = a.dims.iter().zip(&b.dims).map(|(&a, &b)| if a == b { a } else { Dim::Unknown });
            Ok(TensorType { dtype: a.dtype, dims: dims.collect() })
        };
        then.iter().zip(otherwise).map(either).collect()
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        run_to_the_end(self.clone().into(), inputs)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + self.then.cost_ns().max(self.otherwise.cost_ns())
    }

    fn can_fail(&self) -> bool {
        true
    }
}

/// `(carry.., fixed..)`: the carry, after `body` has been applied to it for as long as `condition` holds.
/// Both take all of the inputs. It may never end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct While {
    /// Gives a boolean scalar.
    pub condition: Body,
    /// Gives the next carry, in which a length that varies may have changed.
    pub body: Body,
}

impl Operation for While {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        self.body.check_arguments(inputs.types)?;
        ensure!(self.condition.parameters() == self.body.parameters(), "its bodies take different arguments");
        ensure!(self.condition.types().len() == 1, "the condition must be one tensor");
        check_is_condition(&self.condition.types()[0])?;
        let carries = self.body.types().len();
        check_carry(&self.body, carries)?;
        Ok(self.body.parameters()[..carries].to_vec())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        run_to_the_end(self.clone().into(), inputs)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + GUESSED_ITERATIONS * (self.condition.cost_ns() + self.body.cost_ns())
    }

    fn can_fail(&self) -> bool {
        true
    }
}

/// `(carry.., sequences.., fixed..)` to `(carry.., stacks..)`: applies `body` to each row of the sequences.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scan {
    /// From `(carry.., a row of each sequence.., fixed..)` to the next carry and a row of each stack. No shape
    /// may change from row to row.
    pub body: Body,
    /// How many tensors the carry has.
    pub carries: usize,
    /// How many sequences there are: at least one.
    pub sequences: usize,
    /// Whether to start at the last row. Row `i` of a stack still comes from row `i` of the sequences.
    pub reverse: bool,
}

impl Scan {
    fn check_arity(&self, inputs: usize) -> Result<()> {
        let fits = self.carries.checked_add(self.sequences).is_some_and(|needed| needed <= inputs);
        ensure!(fits && self.sequences > 0, "it needs its carry and at least one sequence");
        check_carry(&self.body, self.carries)
    }
}

impl Operation for Scan {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        self.check_arity(inputs.types.len())?;
        let mut arguments: Vec<TensorType> = inputs.types.iter().map(|&ty| ty.clone()).collect();
        let mut length = Dim::Unknown;
        for sequence in &mut arguments[self.carries..][..self.sequences] {
            let common = unify(length, dim_at(sequence, 0)?);
            length = common.ok_or_else(|| stepwise_tensor::mismatch!("its sequences differ in length"))?;
            sequence.dims.remove(0);
        }
        self.body.check_arguments(&arguments.iter().collect::<Vec<_>>())?;
        let stack =
            |row: &TensorType| TensorType { dtype: row.dtype, dims: [&[length], &row.dims[..]].concat() };
        arguments.truncate(self.carries);
        arguments.extend(self.body.types()[self.carries..].iter().map(stack));
        Ok(arguments)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        run_to_the_end(self.clone().into(), inputs)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        let rows = sizes.inputs.get(self.carries).and_then(|shape| shape.first()).copied().unwrap_or(1);
        sizes.traffic_ns() + rows as f64 * self.body.cost_ns()
    }

    fn can_fail(&self) -> bool {
        true
    }
}

/// `(arguments..)`: runs a loop only to find the first branch that it cannot take yet, which fails a check whose message is
/// [`Rehearsal::CUE`] and a number. Gives that number as an int64 scalar, or -1 if the loop ends without.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rehearsal {
    /// It holds the loop. Its results are discarded.
    pub body: Body,
}

impl Rehearsal {
    /// What comes before the number.
    pub const CUE: &str = "\0cue ";
}

impl Operation for Rehearsal {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        self.body.check_arguments(inputs.types)?;
        Ok(vec![TensorType::fixed(DType::I64, &[])])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        run_to_the_end(self.clone().into(), inputs)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + self.body.cost_ns()
    }

    fn can_fail(&self) -> bool {
        true
    }
}

impl Pure {
    /// How many operations its bodies have, at any depth, or its list of files counts as.
    pub fn inner_operations(&self) -> u64 {
        match self {
            Self::ReadBatch(read) => read.dataset.operations(),
            _ => self.bodies().map(Body::operations).sum(),
        }
    }

    /// The size of its value if it is a constant, of its message, its code or its list of files, or of those in its bodies.
    pub fn constant_bytes(&self) -> u64 {
        match self {
            Self::Constant(value) => value.bytes().len() as u64,
            Self::Check(Check { message }) | Self::CheckFinite(CheckFinite { message }) => {
                message.len() as u64
            }
            Self::ReadBatch(read) => read.dataset.bytes(),
            Self::Stage(stage) => stage.bytes(),
            Self::WriteRows(write) => write.bytes(),
            _ => {
                self.bodies().flat_map(|body| &body.0.source.lines).map(|line| line.op.constant_bytes()).sum()
            }
        }
    }

    /// The bodies that it holds, if it is a branch or a loop.
    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        let bodies = match self {
            Self::Cond(Cond { then, otherwise }) => [Some(then), Some(otherwise)],
            Self::While(While { condition, body }) => [Some(condition), Some(body)],
            Self::Scan(Scan { body, .. }) | Self::Rehearsal(Rehearsal { body }) => [Some(body), None],
            _ => [None, None],
        };
        bodies.into_iter().flatten()
    }

    /// The same operation with none of the user's lines in its bodies, so that only its meaning is serialized.
    pub fn without_origins(&self) -> Self {
        let bare = Body::without_origins;
        match self {
            Self::Cond(op) => Cond { then: bare(&op.then), otherwise: bare(&op.otherwise) }.into(),
            Self::While(op) => While { condition: bare(&op.condition), body: bare(&op.body) }.into(),
            Self::Scan(op) => Scan { body: bare(&op.body), ..*op }.into(),
            Self::Rehearsal(op) => Rehearsal { body: bare(&op.body) }.into(),
            Self::Stage(stage) => stage.without_code().into(),
            plain => plain.clone(),
        }
    }

    /// Whether it is or holds a loop. Its cost is then no bound on its time, so [`Self::eval`] may never
    /// return: run it as an [`Execution`] instead.
    #[inline]
    pub fn loops(&self) -> bool {
        match self {
            Self::While(_) | Self::Scan(_) | Self::Rehearsal(_) => true,
            Self::Cond(Cond { then, otherwise }) => then.loops() || otherwise.loops(),
            _ => false,
        }
    }
}

fn check_is_condition(ty: &TensorType) -> Result<()> {
    ensure!(*ty == TensorType::fixed(DType::Bool, &[]), "a condition is a boolean scalar, not {ty}");
    Ok(())
}

fn check_carry(body: &Body, carries: usize) -> Result<()> {
    ensure!(carries <= body.parameters().len().min(body.types().len()), "its body lacks some of the carry");
    for (before, after) in body.parameters().iter().zip(&body.types()[..carries]) {
        ensure!(before.may_equal(after), "its body turns a carry of {before} into {after}");
    }
    Ok(())
}

fn run_to_the_end(op: Pure, inputs: &[Tensor]) -> Result<Outputs> {
    let mut execution = Execution::new(op, inputs.to_vec());
    loop {
        if let Some(outputs) = execution.resume()? {
            return Ok(outputs);
        }
    }
}
