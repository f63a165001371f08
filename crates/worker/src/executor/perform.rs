//! What each action does.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use stepwise_graph::Pure;
use stepwise_graph::ops::Outputs;
use stepwise_program::{Action, Instruction, ShardRef};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::limits::Limit;
use stepwise_protocol::step::{Failure, Transfer};
use stepwise_protocol::{ShardId, StepKey, Version, WorkspaceId};
use stepwise_shard::Shard;
use stepwise_tensor::{DType, Result, Tensor, TensorError};

use super::memory::failure_of;
use super::registers::Registers;
use super::run::Run;
use super::table::Table;
use super::{Event, Shards};
use crate::exchange;

/// One version of one shard, which an instruction waits for or has made.
pub(super) type ShardVersion = (WorkspaceId, ShardId, Version);

impl Run {
    fn shard_version(&self, table: &Table, shard: ShardRef) -> ShardVersion {
        let id = ShardId { variable: table.variables[shard.variable.index()], index: shard.index };
        let version = match self.shard_versions.binary_search_by_key(&shard, |&(shard, _)| shard) {
            Ok(position) => self.shard_versions[position].1,
            Err(_) => self.versions[shard.variable.index()],
        };
        (self.key.workspace, id, version)
    }

    /// The version that `action` reads or builds on, if it touches a shard.
    #[inline]
    pub(super) fn needed(&self, table: &Table, action: &Action) -> Option<ShardVersion> {
        match *action {
            Action::ReadUnlessKept(_) if !self.predecessors.is_empty() => None,
            Action::Read(shard)
            | Action::ReadUnlessKept(shard)
            | Action::ReadRows(shard)
            | Action::ListRows(shard)
            | Action::Search(shard, _)
            | Action::ReadRowsEarly(shard)
            | Action::Write(shard, _) => Some(self.shard_version(table, shard)),
            _ => None,
        }
    }

    /// The version from which an early read can take its rows, or else the one that it must wait for.
    ///
    /// Rule: an early read names every version that would do, and a shard that has none of them cannot answer.
    fn early_version(
        &self,
        named: Version,
        slack: &Tensor,
        shard: Option<&Shard>,
    ) -> std::result::Result<Version, Version> {
        if shard.is_some_and(|shard| shard.holds(named)) {
            return Ok(named);
        }
        let tickets = self.predecessors.iter().take(slack.values::<i64>()[0] as usize + 1);
        let mut earlier = tickets.map(|&ticket| StepKey { ticket, ..self.key }.version());
        // The predecessors made no version of a variable that the plan only reads.
        if earlier.next() != Some(named) {
            return Err(named);
        }
        let head = shard.map(Shard::head);
        earlier.clone().find(|&version| Some(version) == head).ok_or(earlier.next_back().unwrap_or(named))
    }

    /// That version, if it is not there yet. A write needs it to be the newest.
    #[inline]
    pub(super) fn awaited(&self, table: &Table, instruction: u32, shards: &Shards) -> Option<ShardVersion> {
        let action = &table.instructions[instruction as usize].action;
        let needed @ (workspace, id, version) = self.needed(table, action)?;
        if let Action::ReadRowsEarly(_) = action
            && let Some(slack) = self.frame.inputs(table, instruction).nth(1)
        {
            let early = self.early_version(version, slack, shards.get(&(workspace, id)));
            return early.err().map(|version| (workspace, id, version));
        }
        let is_there = |shard: &Shard| match action {
            Action::Write(..) => shard.accepts(version, self.key.version()),
            _ => shard.holds(version),
        };
        (!shards.get(&(workspace, id)).is_some_and(is_there)).then_some(needed)
    }

    /// The version that `action` made, if it is a write.
    #[inline]
    pub(super) fn written(&self, table: &Table, action: &Action) -> Option<ShardVersion> {
        let Action::Write(shard, _) = action else { return None };
        let (workspace, id, _) = self.shard_version(table, *shard);
        Some((workspace, id, self.key.version()))
    }

    /// The step whose register `action` reads, if it is a recall.
    pub(super) fn recalled(&self, action: &Action) -> Option<StepKey> {
        let Action::Recall { steps_back, .. } = *action else { return None };
        self.position().predecessor(steps_back)
    }

    /// Runs an action that awaits nothing.
    #[inline]
    pub(super) fn perform(
        &mut self,
        table: &Table,
        action: &Action,
        inputs: &mut Vec<Tensor>,
        shards: &mut Shards,
        registers: &mut Registers,
        events: &mut Vec<Event>,
    ) -> Result<Outputs> {
        const AWAITED: &str = "the version was awaited";
        let one = |tensor| Outputs::from_buf([tensor]);
        let token = || Tensor::scratch(DType::Bool, &[0]).map(one);
        match (action, &mut inputs[..]) {
            (Action::Signal, _) => token(),
            (Action::Feed(feed), _) => Ok(one(self.feeds[*feed as usize].clone())),
            (Action::Fetch(fetch), [x]) => {
                self.fetches.push((*fetch, x.clone()));
                self.fetch_bytes += x.bytes().len();
                Limit::MessageBytes.check(self.fetch_bytes as u64, self.tenant.fetch_bytes.into()).map_err(
                    |over| TensorError::Invalid(format!("the step's fetches are too large: {over}")),
                )?;
                Ok(Outputs::new())
            }
            (&Action::Send { to, edge }, _) => {
                events.push(Event::Send(
                    to,
                    Transfer { key: self.key, edge: edge.at(self.seat), tensors: inputs.split_off(0) },
                ));
                Ok(Outputs::new())
            }
            (Action::Keep(_) | Action::Recall { .. } | Action::Preview { .. }, _) => {
                registers.perform(self.position(), action, inputs.pop()).map(Outputs::from_iter)
            }
            (Action::ReadUnlessKept(_), _) if !self.predecessors.is_empty() => token(),
            (Action::ReadRowsEarly(shard), [ids, slack]) => {
                let (workspace, id, named) = self.shard_version(table, *shard);
                let shard = &shards[&(workspace, id)];
                let version = self.early_version(named, slack, Some(shard)).expect(AWAITED);
                Probe::RowsReadEarly.hit_if(version != named);
                shard.read_rows(version, ids).expect(AWAITED).map(one)
            }
            (Action::Read(shard) | Action::ReadUnlessKept(shard), _) => {
                let (workspace, id, version) = self.shard_version(table, *shard);
                Ok(one(shards[&(workspace, id)].read(version).expect(AWAITED)))
            }
            (Action::ReadRows(shard), [ids]) => {
                let (workspace, id, version) = self.shard_version(table, *shard);
                shards[&(workspace, id)].read_rows(version, ids).expect(AWAITED).map(one)
            }
            (Action::ListRows(shard), _) => {
                let (workspace, id, version) = self.shard_version(table, *shard);
                shards[&(workspace, id)].list_rows(version).expect(AWAITED).map(Outputs::from_iter)
            }
            (Action::Write(shard, updates), inputs) => {
                let (workspace, id, _) = self.shard_version(table, *shard);
                let _charging = self.holder.as_ref().map(|holder| holder.charging_writes(inputs));
                shards.get_mut(&(workspace, id)).expect(AWAITED).stage(
                    self.key.version(),
                    updates,
                    inputs,
                )?;
                token()
            }
            (action, inputs) => compute(action, inputs),
        }
    }
}

/// Runs an action whose outputs depend on its inputs alone, and which any thread may therefore run.
#[inline]
pub(super) fn compute(action: &Action, inputs: &mut [Tensor]) -> Result<Outputs> {
    let one = |tensor| Outputs::from_buf([tensor]);
    match (action, inputs) {
        (Action::Compute(pure), inputs) => pure.eval(inputs),
        (Action::Route(routing), ids) => exchange::route(routing, ids).map(Outputs::from_vec),
        (Action::RouteToOwners(routing), ids) => {
            exchange::route_to_owners(*routing, ids).map(Outputs::from_vec)
        }
        (Action::Reroute(far, near), [map, targets @ ..]) => {
            exchange::reroute(far, *near, map, targets).map(Outputs::from_vec)
        }
        (&Action::Classify { lookups, reach }, ids) => {
            exchange::classify(lookups as usize, reach as usize, ids).map(Outputs::from_vec)
        }
        (Action::Unmarked, lists) => exchange::unmarked(lists).map(Outputs::from_vec),
        (Action::Find, [ids, lists @ ..]) => exchange::find(ids, lists).map(one),
        (Action::Stitch, [map, rows @ ..]) => exchange::stitch(map, rows).map(Outputs::from_vec),
        (Action::Combine { leaves, row }, [map, values @ ..]) => {
            exchange::combine(leaves, row, map, values).map(Outputs::from_vec)
        }
        (&Action::StitchOne(source), [map, rows @ ..]) => exchange::stitch_one(source, map, rows).map(one),
        (Action::CombineOne { leaves, row, target }, [map, values @ ..]) => {
            exchange::combine_one(leaves, row, *target, map, values).map(one)
        }
        (Action::JoinBags { parts, row }, inputs) => {
            exchange::join_bags(parts, row, inputs).map(Outputs::from_iter)
        }
        (Action::Runs, [segments]) => exchange::runs(segments).map(one),
        (Action::Pool(pooling), [map, inputs @ ..]) => {
            exchange::pool(pooling, map, inputs).map(Outputs::from_vec)
        }
        (Action::CombineBags(sums), [map, inputs @ ..]) => {
            exchange::combine_bags(sums, map, inputs).map(Outputs::from_vec)
        }
        (Action::Deal(routing), [ids, values]) => exchange::deal(routing, ids, values).map(Outputs::from_vec),
        (Action::Collect, pairs) => exchange::collect(pairs).map(one),
        (Action::TreeSum { leaves }, terms) => exchange::tree_sum(leaves, terms).map(one),
        (Action::SumOf { term, leaves }, inputs) => exchange::sum_of_products(term, leaves, inputs).map(one),
        (Action::Divide { of, bounds }, [x]) => exchange::divide(x, *of, bounds).map(Outputs::from_vec),
        (Action::DivideBy, [x, lengths @ ..]) => exchange::divide_by(x, lengths).map(Outputs::from_vec),
        (Action::Concat, parts) => exchange::concat(parts).map(one),
        (Action::Part(sharded, shard), inputs) => sharded.part(*shard, inputs),
        (Action::InSlices(formula), inputs) => formula.eval(inputs),
        (Action::Merge(sharded), parts) => sharded.merge(parts).map(one),
        (_, inputs) => Err(TensorError::Mismatch(format!("the plan gave it {} inputs", inputs.len()))),
    }
}

/// Whether an action multiplies matrices. Only those can take seconds longer than their effort says.
pub(super) fn is_product(action: &Action) -> bool {
    match action {
        Action::Compute(pure) => pure.is_product(),
        Action::Part(sharded, _) => matches!(sharded.op, Pure::Matmul(_)),
        Action::SumOf { .. } => true,
        _ => false,
    }
}

/// Rough nanoseconds for an action that [`compute`] runs, and zero for any other.
#[inline]
pub(super) fn effort(action: &Action, inputs: &[Tensor]) -> f64 {
    const BYTE_NS: f64 = 0.125;
    const ID_BYTE_NS: f64 = 1.0;
    // The table of more ids than this is in no cache.
    const CACHED_ID_BYTES: f64 = 1e6;
    const UNCACHED_ID_BYTE_NS: f64 = 10.0;
    let bytes = || inputs.iter().map(|input| input.bytes().len()).sum::<usize>() as f64;
    match (action, inputs) {
        (Action::Compute(pure), _) => pure.effort(inputs),
        (Action::SumOf { term, .. }, _) => {
            inputs.chunks(2).map(|factors| Pure::from(term.clone()).effort(factors)).sum()
        }
        // The map has a few words for each row that is written, and those take time even if the rows are empty.
        (Action::Stitch | Action::StitchOne(_), [map, rows, ..]) => {
            (map.bytes().len() / 16) as f64 * (16 + rows.row_bytes()) as f64 * BYTE_NS
        }
        (Action::Pool(pooling), [map, inputs @ ..]) => {
            exchange::bytes_to_pool(pooling, map, inputs) * BYTE_NS
        }
        // Most of its terms come from the cache.
        (Action::CombineBags(sums), [map, ..]) => exchange::bytes_to_combine(sums, map) * BYTE_NS / 2.0,
        (Action::Runs | Action::JoinBags { .. }, _) => bytes() * BYTE_NS,
        (Action::Part(sharded, _), _) => sharded.op.effort(inputs),
        (Action::InSlices(formula), _) => (bytes() + formula.passed_bytes()) * BYTE_NS,
        (Action::Merge(_), _) => bytes() * BYTE_NS,
        (Action::Route(_), _) if bytes() > CACHED_ID_BYTES => bytes() * UNCACHED_ID_BYTE_NS,
        (
            Action::Route(_)
            | Action::RouteToOwners(_)
            | Action::Reroute(..)
            | Action::Classify { .. }
            | Action::Unmarked
            | Action::Find,
            _,
        ) => bytes() * ID_BYTE_NS,
        (
            Action::Combine { .. }
            | Action::CombineOne { .. }
            | Action::Deal(_)
            | Action::Collect
            | Action::TreeSum { .. }
            | Action::Concat,
            _,
        ) => bytes() * BYTE_NS,
        _ => 0.0,
    }
}

/// Does an instruction's `work`. A kernel's bug must cost its step, not the shards that this process holds.
#[inline(always)]
pub(super) fn contain_panic<T>(
    instruction: &Instruction,
    work: impl FnOnce() -> Result<T>,
) -> std::result::Result<T, Failure> {
    let outcome = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| match instruction.action {
        // The shard may be half written, so it must not answer again.
        Action::Write(..) => resume_unwind(panic),
        _ => Err(describe(panic)),
    });
    outcome.map_err(|error| failure_of(instruction.node, error))
}

/// The same, for work that touches no shard whatever its instruction.
pub(super) fn contain_harmless_panic<T>(
    instruction: &Instruction,
    work: impl FnOnce() -> Result<T>,
) -> std::result::Result<T, Failure> {
    let outcome = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| Err(describe(panic)));
    outcome.map_err(|error| failure_of(instruction.node, error))
}

#[cold]
fn describe(panic: Box<dyn Any + Send>) -> TensorError {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    TensorError::Invalid(format!("internal error: {}", text.unwrap_or("a kernel panicked")))
}
