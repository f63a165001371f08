//! What each action does.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use stepwise_graph::ops::Outputs;
use stepwise_planner::{Action, Instruction, ShardRef};
use stepwise_protocol::shard::Shard;
use stepwise_protocol::step::{Failure, Transfer};
use stepwise_protocol::{ShardId, Version, WorkspaceId};
use stepwise_tensor::{DType, Result, Tensor, TensorError};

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
        let (Action::Read(shard) | Action::ReadRows(shard) | Action::Write(shard, _)) = action else {
            return None;
        };
        Some(self.shard_version(table, *shard))
    }

    /// That version, if it is not there yet. A write needs it to be the newest.
    #[inline]
    pub(super) fn awaited(&self, table: &Table, action: &Action, shards: &Shards) -> Option<ShardVersion> {
        let needed @ (workspace, id, version) = self.needed(table, action)?;
        let is_there = |shard: &Shard| match action {
            Action::Write(..) => shard.head() == version,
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

    /// Runs an action that awaits nothing.
    #[inline]
    pub(super) fn perform(
        &mut self,
        table: &Table,
        action: &Action,
        inputs: &mut Vec<Tensor>,
        shards: &mut Shards,
        events: &mut Vec<Event>,
    ) -> Result<Outputs> {
        const AWAITED: &str = "the version was awaited";
        let one = |tensor| Outputs::from_buf([tensor]);
        let token = || Tensor::scratch(DType::Bool, &[0]).map(one);
        match (action, &mut inputs[..]) {
            (Action::Compute(pure), inputs) => pure.eval(inputs),
            (Action::Signal, _) => token(),
            (Action::Feed(feed), _) => Ok(one(self.feeds[*feed as usize].clone())),
            (Action::Fetch(fetch), [x]) => {
                self.fetches.push((*fetch, x.clone()));
                Ok(Outputs::new())
            }
            (&Action::Send { to, edge }, _) => {
                events.push(Event::Send(to, Transfer { key: self.key, edge, tensors: inputs.split_off(0) }));
                Ok(Outputs::new())
            }
            (Action::Read(shard), _) => {
                let (workspace, id, version) = self.shard_version(table, *shard);
                Ok(one(shards[&(workspace, id)].read(version).expect(AWAITED)))
            }
            (Action::ReadRows(shard), [ids]) => {
                let (workspace, id, version) = self.shard_version(table, *shard);
                shards[&(workspace, id)].read_rows(version, ids).expect(AWAITED).map(one)
            }
            (Action::Write(shard, updates), inputs) => {
                let (workspace, id, _) = self.shard_version(table, *shard);
                shards.get_mut(&(workspace, id)).expect(AWAITED).stage(
                    self.key.version(),
                    updates,
                    inputs,
                )?;
                token()
            }
            (Action::Route(routing), ids) => exchange::route(routing, ids).map(Outputs::from_vec),
            (Action::Stitch, [map, rows @ ..]) => exchange::stitch(map, rows).map(Outputs::from_vec),
            (Action::Combine { leaves }, [map, values @ ..]) => {
                exchange::combine(leaves, map, values).map(Outputs::from_vec)
            }
            (Action::Deal(routing), [ids, values]) => {
                exchange::deal(routing, ids, values).map(Outputs::from_vec)
            }
            (Action::Collect, pairs) => exchange::collect(pairs).map(one),
            (Action::TreeSum { leaves }, terms) => exchange::tree_sum(leaves, terms).map(one),
            (Action::SumOf { term, leaves }, inputs) => {
                exchange::sum_of_products(term, leaves, inputs).map(one)
            }
            (Action::Divide { of, bounds }, [x]) => exchange::divide(x, *of, bounds).map(Outputs::from_vec),
            (Action::DivideBy, [x, lengths @ ..]) => exchange::divide_by(x, lengths).map(Outputs::from_vec),
            (Action::Concat, parts) => exchange::concat(parts).map(one),
            (Action::Part(sharded, shard), inputs) => sharded.part(*shard, inputs),
            (Action::Merge(sharded), parts) => sharded.merge(parts).map(one),
            (_, inputs) => Err(TensorError::Mismatch(format!("the plan gave it {} inputs", inputs.len()))),
        }
    }
}

/// Does an instruction's `work`. A kernel's bug must cost its step, not the shards that this process holds.
#[inline(always)]
pub(super) fn contain_panic<T>(
    instruction: &Instruction,
    work: impl FnOnce() -> Result<T>,
) -> std::result::Result<T, Failure> {
    let outcome = catch_unwind(AssertUnwindSafe(work));
    let outcome = outcome.unwrap_or_else(|panic| Err(describe(&instruction.action, panic)));
    outcome.map_err(|error| Failure::new(instruction.node, error))
}

#[cold]
fn describe(action: &Action, panic: Box<dyn Any + Send>) -> TensorError {
    if matches!(action, Action::Write(..)) {
        // The shard may be half written, so it must not answer again.
        resume_unwind(panic);
    }
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    TensorError::Invalid(format!("internal error: {}", text.unwrap_or("a kernel panicked")))
}
