//! Snapshots, and the reading of rows from them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::{Sharding, Variable};
use stepwise_ledger::catalog::Entry;
use stepwise_ledger::saving::Cut;
use stepwise_protocol::client::{Error, Reply, SessionId, SnapshotId, VariableInfo};
use stepwise_protocol::control::{Chore, ChoreOutput};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::{Rows, ShardId, Ticket, VariableId, Version, WorkspaceId};
use stepwise_tensor::{DType, Tensor};

use super::chore_batches::{ChoreBatchId, ShardChore};
use super::{Snapshots, Voided};
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::shards::Shards;
use crate::sharing::budget::Budget;
use crate::wait::Patience;

/// The most reads of variables that may be under way in a workspace.
const READS: usize = 1024;
/// Later reads wait while those that have begun concern this many shards.
const SHARDS_BEING_READ: usize = 2048;
/// Shards keep old rows for a snapshot, so a stalled client must not hold one for ever.
const SNAPSHOT_IDLE: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct Reads {
    snapshots: BTreeMap<SnapshotId, Snapshot>,
    under_way: Vec<Read>,
}

#[derive(Debug)]
struct Snapshot {
    connection: ConnectionId,
    cut: Arc<Cut>,
    used_at: Duration,
}

#[derive(Debug)]
struct Read {
    session: SessionId,
    caller: Caller,
    cut: Arc<Cut>,
    variable: VariableId,
    rows: Rows,
    bytes: u64,
    chore_batch: Option<ChoreBatchId>,
}

impl Reads {
    pub fn pins(&self) -> impl Iterator<Item = Ticket> {
        let cuts = self.snapshots.values().map(|snapshot| &snapshot.cut);
        cuts.chain(self.under_way.iter().map(|read| &read.cut)).flat_map(|cut| cut.pins.iter().copied())
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.under_way.iter().map(|read| read.caller)
    }

    pub fn caller_of(&self, chore_batch: ChoreBatchId) -> Option<Caller> {
        self.under_way.iter().find(|read| read.chore_batch == Some(chore_batch)).map(|read| read.caller)
    }
}

impl Snapshots {
    /// How many snapshots clients hold.
    pub fn count(&self) -> usize {
        self.reads.snapshots.len()
    }

    /// The size of the answers to the reads that are under way.
    pub fn awaited_bytes(&self) -> u64 {
        self.reads.under_way.iter().map(|read| read.bytes).sum()
    }

    pub fn unpin(&mut self, id: SnapshotId, connection: ConnectionId) {
        if self.reads.snapshots.get(&id).is_some_and(|snapshot| snapshot.connection == connection) {
            self.reads.snapshots.remove(&id);
        }
    }

    pub fn pin(&mut self, cx: &mut Context, caller: Caller, present: &[Ticket]) -> Result<Reply, Error> {
        cx.check_usage(self.id, Limit::Snapshots, |it| it.snapshots, self.count() as u64 + 1)?;
        // The seed keeps it apart from any that the client had from an earlier leader.
        let id = SnapshotId(cx.leadership.seed.wrapping_add(cx.fresh_id()));
        let snapshot = Snapshot {
            connection: caller.connection,
            cut: Arc::new(Cut::of(cx.state(self.id), present.to_vec())),
            used_at: cx.now,
        };
        self.reads.snapshots.insert(id, snapshot);
        Ok(Reply::Pinned(id, describe_variables(cx, self.id)))
    }

    pub fn read(
        &mut self,
        cx: &mut Context,
        budget: Budget,
        (session, caller): (SessionId, Caller),
        snapshot: SnapshotId,
        name: &str,
        rows: Rows,
    ) -> Result<(), Error> {
        let snapshot =
            self.reads.snapshots.get_mut(&snapshot).filter(|held| held.connection == caller.connection);
        let snapshot = snapshot.ok_or_else(snapshot_gone)?;
        snapshot.used_at = cx.now;
        let found =
            cx.metadata(self.id).variable(name).filter(|(id, _)| snapshot.cut.versions.contains_key(id));
        let (variable, entry) =
            found.ok_or_else(|| Error::Invalid(format!("there is no variable '{name}'")))?;
        let count = count(&rows, &entry.declaration.variable)? as u64;
        // Listed ids go to their shards in one message, and may be larger than the rows that come back.
        let id_bytes = if matches!(rows, Rows::Listed(_)) { size_of::<i64>() as u64 } else { 0 };
        let bytes = count.saturating_mul(entry.declaration.row_bytes().max(id_bytes));
        let cut = snapshot.cut.clone();
        Limit::MessageBytes.check(bytes, cx.limit_in(self.id, Limit::MessageBytes))?;
        budget.check_queued_bytes(cx, bytes)?;
        if self.reads.under_way.len() >= READS {
            return Err(Error::Overloaded("too much is being read already".into()));
        }
        self.reads.under_way.push(Read { session, caller, cut, variable, rows, bytes, chore_batch: None });
        Ok(())
    }

    pub fn advance_reads(&mut self, cx: &mut Context, shards: &mut Shards) {
        let mut shards_being_read = 0;
        for mut read in std::mem::take(&mut self.reads.under_way) {
            let Some(entry) = cx.metadata(self.id).catalog.get(&read.variable) else {
                read.chore_batch.inspect(|&chore_batch| self.chore_batches.cancel(cx, chore_batch));
                cx.out.refuse(read.caller, Error::Invalid("the variable has been dropped".into()));
                continue;
            };
            if read.chore_batch.is_none() && shards_being_read >= SHARDS_BEING_READ {
                self.reads.under_way.push(read);
                continue;
            }
            let declaration = entry.declaration.clone();
            let chore_batch = read.chore_batch.unwrap_or_else(|| {
                let shard_chores = read.shard_chores(declaration.variable.sharding());
                self.chore_batches.start(cx, self.id, shard_chores, Patience::new(cx.now))
            });
            read.chore_batch = Some(chore_batch);
            match self.chore_batches.run(cx, shards, chore_batch) {
                None => {
                    shards_being_read += self.chore_batches.shards_in(chore_batch);
                    self.reads.under_way.push(read);
                }
                Some(outcome) => {
                    let rows = outcome
                        .and_then(|shard_chores| assemble(&read.rows, &declaration.variable, shard_chores));
                    cx.out.reply(read.caller, rows.map(Reply::Rows));
                }
            }
        }
    }

    pub fn expire_idle(&mut self, cx: &Context) {
        self.reads.snapshots.retain(|_, snapshot| cx.now - snapshot.used_at < SNAPSHOT_IDLE);
    }

    pub fn forget_reads(&mut self, cx: &mut Context, connection: ConnectionId) {
        self.reads.snapshots.retain(|_, snapshot| snapshot.connection != connection);
        let reads = self.reads.under_way.extract_if(.., |read| read.caller.connection == connection);
        reads
            .filter_map(|read| read.chore_batch)
            .for_each(|chore_batch| self.chore_batches.cancel(cx, chore_batch));
    }

    /// Follows a reshard. The new shards have no past, so only reads of the variable's present value go on.
    pub(super) fn redirect_reads(
        &mut self,
        cx: &mut Context,
        variable: VariableId,
        old: Version,
        new: Version,
    ) {
        self.reads
            .snapshots
            .retain(|_, snapshot| Arc::make_mut(&mut snapshot.cut).follow(variable, old, new));
        self.reads.under_way.retain_mut(|read| {
            if read.variable != variable {
                return true;
            }
            read.chore_batch.take().inspect(|&chore_batch| self.chore_batches.cancel(cx, chore_batch));
            let goes_on = Arc::make_mut(&mut read.cut).follow(variable, old, new);
            if !goes_on {
                cx.out.refuse(read.caller, snapshot_gone());
            }
            goes_on
        });
    }

    /// Follows a rollback. Reads of the very state that it brought back go on.
    pub(super) fn void_reads(&mut self, cx: &Context, is_loss: bool, present: &[Ticket]) -> Vec<Voided> {
        let mut voided = Vec::new();
        self.reads.snapshots.retain(|_, snapshot| {
            !is_loss && Arc::make_mut(&mut snapshot.cut).renew(cx.state(self.id), present.to_vec())
        });
        for mut read in std::mem::take(&mut self.reads.under_way) {
            if !is_loss && Arc::make_mut(&mut read.cut).renew(cx.state(self.id), present.to_vec()) {
                self.reads.under_way.push(Read { chore_batch: None, ..read });
            } else {
                voided.push(Voided { session: read.session, caller: read.caller, error: snapshot_gone() });
            }
        }
        voided
    }
}

impl Read {
    fn shard_chores(&self, sharding: Sharding) -> Vec<ShardChore> {
        let shard_chore = |(index, rows)| {
            let shard = ShardId { variable: self.variable, index };
            ShardChore {
                shard,
                version: self.cut.version_of(shard),
                chore: Some(Chore::Read(rows)),
                output: None,
            }
        };
        match &self.rows {
            Rows::Range(wanted) => {
                let within =
                    |held: std::ops::Range<usize>| held.start.max(wanted.start)..held.end.min(wanted.end);
                let ranges = (0..sharding.shards).map(|index| (index, within(sharding.range(index))));
                ranges
                    .filter(|(_, rows)| !rows.is_empty())
                    .map(|(index, rows)| shard_chore((index, Rows::Range(rows))))
                    .collect()
            }
            Rows::Listed(ids) => {
                let mut lists = BTreeMap::<u32, Vec<i64>>::new();
                for &id in ids.values::<i64>() {
                    lists.entry(sharding.shard_of(id as usize)).or_default().push(id);
                }
                let listed =
                    |ids: &[i64]| Tensor::from_slice(&[ids.len()], ids).expect("no larger than the request");
                lists
                    .into_iter()
                    .map(|(index, ids)| shard_chore((index, Rows::Listed(listed(&ids)))))
                    .collect()
            }
        }
    }
}

fn snapshot_gone() -> Error {
    Error::Unavailable("the snapshot is no longer pinned".into())
}

/// How many rows are asked for, if they all exist.
fn count(rows: &Rows, variable: &Variable) -> Result<usize, Error> {
    let (name, held) = (&variable.name, variable.sharding().rows);
    let outside =
        |row: String| Error::Invalid(format!("{row} out of range for '{name}', which has {held} rows"));
    match rows {
        Rows::Range(rows) if rows.start <= rows.end && rows.end <= held => Ok(rows.len()),
        Rows::Range(rows) => Err(outside(format!("rows {rows:?} are"))),
        Rows::Listed(ids) if ids.dtype() == DType::I64 && ids.shape().len() == 1 => {
            let stray = ids.values::<i64>().iter().find(|&&id| !(0..held as i64).contains(&id));
            stray.map_or(Ok(ids.len()), |id| Err(outside(format!("row {id} is"))))
        }
        Rows::Listed(_) => Err(Error::Invalid("rows must be listed as an int64 vector".into())),
    }
}

/// Puts the shards' answers in the order asked.
fn assemble(rows: &Rows, variable: &Variable, shard_chores: Vec<ShardChore>) -> Result<Tensor, Error> {
    let shape = [&[count(rows, variable)?], variable.row_shape()].concat();
    if let [ShardChore { output: Some(ChoreOutput::Rows(answer)), .. }] = &shard_chores[..]
        && answer.shape() == shape
    {
        return Ok(answer.clone());
    }
    let mut out =
        Tensor::scratch(variable.dtype, &shape).map_err(|error| Error::Overloaded(error.to_string()))?;
    let mut answers: BTreeMap<u32, &[u8]> = BTreeMap::new();
    for shard_chore in &shard_chores {
        if let Some(ChoreOutput::Rows(answer)) = &shard_chore.output {
            answers.insert(shard_chore.shard.index, answer.bytes());
        }
    }
    let (sharding, row_bytes) = (variable.sharding(), out.row_bytes());
    let listed = if let Rows::Listed(ids) = rows { ids.values::<i64>() } else { &[] };
    for (at, row) in out.bytes_mut().chunks_exact_mut(row_bytes.max(1)).enumerate() {
        let id = if let Rows::Range(rows) = rows { rows.start + at } else { listed[at] as usize };
        let answer = answers.get_mut(&sharding.shard_of(id)).and_then(|answer| answer.split_off(..row_bytes));
        row.copy_from_slice(answer.ok_or_else(|| Error::Unavailable("a shard gave too few rows".into()))?);
    }
    Ok(out)
}

/// The variables as clients are shown them.
pub fn describe_variables(cx: &Context, workspace: WorkspaceId) -> Vec<VariableInfo> {
    let describe = |entry: &Entry| {
        let Variable { name, dtype, shape, shards, .. } = &entry.declaration.variable;
        let names = |tasks: &Vec<_>| tasks.iter().map(|&task| cx.task_name(task).to_owned()).collect();
        let (homes, standbys) = (names(&entry.homes), entry.standbys.iter().map(names).collect());
        let first_rows = entry.shards().map(|(shard, _)| entry.sharding().range(shard).start).collect();
        VariableInfo {
            name: name.clone(),
            dtype: *dtype,
            shape: shape.clone(),
            shards: *shards,
            first_rows,
            homes,
            standbys,
            provenance: entry.declaration.provenance.clone(),
        }
    };
    cx.metadata(workspace).catalog.values().map(describe).collect()
}
