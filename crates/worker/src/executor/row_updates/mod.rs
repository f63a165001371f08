//! Runs an optimizer's whole update of a shard's rows in one pass: the sum of their gradients, the reads of their state, the arithmetic,
//! the undo rows and the writes. It goes a tile of rows at a time, so nothing between those leaves the first-level cache, and the next
//! tile's rows are fetched meanwhile.
//!
//! The instructions that it stands for stay in the program behind it, and get the rows that it leaves. Those are usually none. If a check
//! fails, an id repeats or the rows are too many for one turn, it stops short, and they do the rest or word the error as they would have.

mod formula;
#[cfg(test)]
mod tests;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::OnceLock;

use smallvec::SmallVec;
use stepwise_graph::Pure;
use stepwise_graph::ops::Outputs;
use stepwise_program::{Action, ShardRef};
use stepwise_protocol::Version;
use stepwise_shard::{RowWrite, Shard};
use stepwise_tensor::{DType, Result, Tensor};

use self::formula::Formula;
use super::memory::Holder;
use crate::exchange::{self, Sums};

/// A fused update takes no more than this many bytes of one shard's rows, since other steps cannot pass it.
const MOST_FUSED_BYTES: usize = 8 << 20;

/// What an [`Action::UpdateRows`] does. Its first input is the ids.
pub(super) struct RowUpdate {
    /// Each shard, the term that is written to its rows, and whether that is added to them.
    writes: Vec<(ShardRef, usize, bool)>,
    /// Each after those that it reads.
    terms: Vec<Term>,
    /// For the forms of the first inputs that could show them. `None` if the terms are not row-wise.
    formula: OnceLock<Option<Formula>>,
}

pub(super) enum Term {
    Input(usize),
    /// The result of the action's sum.
    Sums,
    /// The rows that one of the writes replaces.
    Old(usize),
    Compute(Pure, Vec<usize>),
}

impl RowUpdate {
    pub fn new(writes: Vec<(ShardRef, usize, bool)>, terms: Vec<Term>) -> Self {
        Self { writes, terms, formula: OnceLock::new() }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardRef> {
        self.writes.iter().map(|&(shard, ..)| shard)
    }

    /// Stages as many rows as it can as the first slice of `version`, on its [`Self::shards`], and gives the rest of each input.
    pub fn run(
        &self,
        (passed, sum): (u32, Option<&Action>),
        inputs: &[Tensor],
        shards: &mut [&mut Shard],
        version: Version,
        holder: Option<&Holder>,
    ) -> Result<Outputs> {
        let (given, summed) = inputs.split_at(passed as usize);
        let sums = sums_of(sum, summed)?;
        let Some(formula) = self.formula_for(given, sums.as_ref(), shards) else {
            return leave_all((passed, sum), inputs);
        };
        let writes = shards.iter_mut().map(|shard| {
            let _charging = holder.map(|holder| holder.charging_writes(&[]));
            shard.begin_rows(version, &given[0])
        });
        let Some(mut writes) = writes.collect::<Option<SmallVec<[RowWrite; 3]>>>() else {
            return leave_all((passed, sum), inputs);
        };
        let rest = formula.run(given, sums.as_ref(), &mut writes)?..given[0].len();
        let mut outputs = Outputs::with_capacity(given.len() + 1);
        for (position, x) in given.iter().enumerate() {
            outputs.push(if formula.has_rows(position) { x.slice_rows(rest.clone()) } else { x.clone() });
        }
        outputs.extend(sums.map(|sums| sums.tensor(rest)).transpose()?);
        Ok(outputs)
    }

    fn formula_for(&self, given: &[Tensor], sums: Option<&Sums>, shards: &[&mut Shard]) -> Option<&Formula> {
        let ids = &given[0];
        let is_short = |shard: &&mut Shard| {
            ids.len().saturating_mul(shard.value().row_bytes().max(64)) <= MOST_FUSED_BYTES
        };
        // One row cannot be told from a value that is broadcast.
        let suits = matches!((ids.dtype(), ids.shape()), (DType::I64, [(2..)]))
            && sums.is_none_or(|sums| sums.rows() == ids.len())
            && shards.iter().all(is_short);
        let formula = suits
            .then(|| {
                self.formula.get_or_init(|| unless_it_panics(|| Formula::new(self, given, sums, shards)))
            })?
            .as_ref()?;
        (formula.takes(given, sums) && exchange::are_distinct(ids.values())).then_some(formula)
    }
}

/// The outputs of an update that has taken no row.
pub(super) fn leave_all((passed, sum): (u32, Option<&Action>), inputs: &[Tensor]) -> Result<Outputs> {
    let (given, summed) = inputs.split_at(passed as usize);
    let sums = sums_of(sum, summed)?.map(|sums| sums.tensor(0..sums.rows())).transpose()?;
    Ok(given.iter().cloned().chain(sums).collect())
}

/// A kernel's bug must cost its step and not this process, so it is left for the kernel's own instruction to meet.
fn unless_it_panics<T>(work: impl FnOnce() -> Option<T>) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).ok().flatten()
}

fn sums_of<'a>(sum: Option<&'a Action>, inputs: &'a [Tensor]) -> Result<Option<Sums<'a>>> {
    let (Some(Action::CombineOne { leaves, row, target }), [map, sources @ ..]) = (sum, inputs) else {
        return Ok(None);
    };
    Sums::of_target(leaves, row, *target, map, sources).map(Some)
}
