//! Snapshots, and the reading of rows from them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::{Sharding, Variable};
use stepwise_ledger::saving::Cut;
use stepwise_program::TaskId;
use stepwise_protocol::client::{Error, Reply, SessionId, SnapshotId, VariableInfo};
use stepwise_protocol::control::{Chore, ChoreOutput};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::limits::Limit;
use stepwise_protocol::parcel::Layout;
use stepwise_protocol::step::RowPin;
use stepwise_protocol::{ChoreId, Rows, ShardId, Ticket, VariableId, Version, WorkspaceId};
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
/// A snapshot of more variables than this pins the whole workspace, since every launch lists what is pinned.
pub const MOST_LISTED_VARIABLES: usize = 16;
/// Shards keep old rows for a snapshot, so a stalled client must not hold one for ever.
const SNAPSHOT_IDLE: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct Reads {
    snapshots: BTreeMap<SnapshotId, Snapshot>,
    under_way: Vec<Read>,
}

/// Which shards keep their part of a cut while steps go on.
#[derive(Clone, Debug)]
enum Pinned {
    All,
    /// Those that have any of these rows.
    Rows(Arc<[(VariableId, Range<usize>)]>),
    /// The read nearly always gets to its shards before any watermark has passed its cut.
    Nothing,
}

#[derive(Debug)]
struct Snapshot {
    connection: ConnectionId,
    cut: Arc<Cut>,
    pinned: Pinned,
    used_at: Duration,
}

#[derive(Debug)]
struct Read {
    session: SessionId,
    caller: Caller,
    cut: Arc<Cut>,
    pinned: Pinned,
    variable: VariableId,
    rows: Rows,
    bytes: u64,
    chore_batch: Option<ChoreBatchId>,
    /// The log's position when its chores began. It begins again if its rows' versions change.
    log_position: u64,
}

impl Reads {
    fn cuts(&self) -> impl Iterator<Item = (&Cut, &Pinned)> {
        let cuts = self.snapshots.values().map(|snapshot| (&*snapshot.cut, &snapshot.pinned));
        cuts.chain(self.under_way.iter().map(|read| (&*read.cut, &read.pinned)))
    }

    /// The tickets as of which anything is being read.
    pub fn pins(&self) -> impl Iterator<Item = Ticket> {
        self.cuts().flat_map(|(cut, _)| cut.pins.iter().copied())
    }

    /// Those that every shard must keep.
    pub fn whole_pins(&self) -> impl Iterator<Item = Ticket> {
        let whole = self.cuts().filter(|(_, pinned)| matches!(pinned, Pinned::All));
        whole.flat_map(|(cut, _)| cut.pins.iter().copied())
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

    /// The pins that only some shards must keep.
    pub fn row_pins(&self) -> Vec<RowPin> {
        let mut pins = Vec::new();
        for (cut, pinned) in self.reads.cuts() {
            let Pinned::Rows(listed) = pinned else { continue };
            for &ticket in &cut.pins {
                pins.extend(listed.iter().map(|(variable, rows)| (ticket, *variable, rows.clone())));
            }
        }
        pins.sort_unstable_by_key(|(ticket, variable, rows)| (*ticket, *variable, rows.start, rows.end));
        pins.dedup();
        pins
    }

    /// Whose read a chore is for.
    pub fn reader_of(&self, chore: ChoreId) -> Option<Caller> {
        self.reads.caller_of(self.chore_batches.batch_of(chore)?)
    }

    /// Pins the `wanted` rows of some variables, or with none the whole workspace.
    pub fn pin(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        present: &[Ticket],
        wanted: Option<Vec<(String, Range<usize>)>>,
    ) -> Result<Reply, Error> {
        cx.check_usage(self.id, Limit::Snapshots, |it| it.snapshots, self.count() as u64 + 1)?;
        // The seed keeps it apart from any that the client had from an earlier leader.
        let id = SnapshotId(cx.leadership.seed.wrapping_add(cx.fresh_id()));
        let (metadata, wanted) =
            (cx.metadata(self.id), wanted.filter(|it| it.len() <= MOST_LISTED_VARIABLES));
        let find = |(name, rows): (String, _)| Some((metadata.variable(&name)?.0, rows));
        let listed = wanted.map(|wanted| wanted.into_iter().filter_map(find).collect::<Arc<[_]>>());
        let ids: Vec<_> = match &listed {
            Some(listed) => listed.iter().map(|(id, _)| *id).collect(),
            None => metadata.catalog.keys().copied().collect(),
        };
        let variables = ids.iter().map(|&id| describe(cx, self.id, id)).collect();
        let snapshot = Snapshot {
            pinned: listed.map_or(Pinned::All, Pinned::Rows),
            connection: caller.connection,
            cut: Arc::new(Cut::of_variables(metadata, ids, present.to_vec())),
            used_at: cx.now,
        };
        self.reads.snapshots.insert(id, snapshot);
        Ok(Reply::Pinned(id, variables))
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
        let snapshot = snapshot.ok_or_else(Error::snapshot_gone)?;
        snapshot.used_at = cx.now;
        // One of some rows refuses any others by itself.
        let may_have =
            |id: &_| matches!(snapshot.pinned, Pinned::Rows(_)) || snapshot.cut.versions.contains_key(id);
        let found = cx.metadata(self.id).variable(name).filter(|(id, _)| may_have(id));
        let (variable, _) = found.ok_or_else(|| Error::Invalid(format!("there is no variable '{name}'")))?;
        let source = (snapshot.cut.clone(), snapshot.pinned.clone());
        self.begin_read(cx, budget, (session, caller), source, variable, rows)
    }

    /// Begins a read of the `present` that pins nothing. Gives the answer if there is one at once.
    pub fn peek(
        &mut self,
        cx: &mut Context,
        budget: Budget,
        reader: (SessionId, Caller),
        present: Vec<Ticket>,
        (name, layout): (&str, &Layout),
        rows: Rows,
    ) -> Result<Option<Reply>, Error> {
        let is_expected = |it: &Variable| it.dtype == layout.dtype && it.shape == layout.shape;
        let found =
            cx.metadata(self.id).variable(name).filter(|(_, it)| is_expected(&it.declaration.variable));
        let Some((variable, _)) = found else { return Ok(Some(Reply::Done)) };
        let source =
            (Arc::new(Cut::of_variables(cx.metadata(self.id), [variable], present)), Pinned::Nothing);
        self.begin_read(cx, budget, reader, source, variable, rows).map(|()| None)
    }

    fn begin_read(
        &mut self,
        cx: &Context,
        budget: Budget,
        (session, caller): (SessionId, Caller),
        (cut, pinned): (Arc<Cut>, Pinned),
        variable: VariableId,
        rows: Rows,
    ) -> Result<(), Error> {
        let entry = &cx.metadata(self.id).catalog[&variable];
        let count = count(&rows, &entry.declaration.variable)? as u64;
        if let Pinned::Rows(listed) = &pinned
            && !listed.iter().any(|(id, pinned)| *id == variable && is_within(&rows, pinned))
        {
            return Err(Error::Invalid(format!("the snapshot lacks those rows of '{}'", entry.name())));
        }
        // Listed ids go to their shards in one message, and may be larger than the rows that come back.
        let id_bytes = if matches!(rows, Rows::Listed(_)) { size_of::<i64>() as u64 } else { 0 };
        let bytes = count.saturating_mul(entry.declaration.row_bytes().max(id_bytes));
        Limit::MessageBytes.check(bytes, cx.limit_in(self.id, Limit::MessageBytes))?;
        budget.check_queued_bytes(cx, bytes)?;
        if self.reads.under_way.len() >= READS {
            return Err(Error::Overloaded("too much is being read already".into()));
        }
        self.reads.under_way.push(Read {
            session,
            caller,
            cut,
            pinned,
            variable,
            rows,
            bytes,
            chore_batch: None,
            log_position: cx.out.position(),
        });
        Ok(())
    }

    pub fn advance_reads(&mut self, cx: &mut Context, shards: &mut Shards) {
        self.chore_batches.hedge_reads(cx, shards);
        let mut shards_being_read = 0;
        for mut read in std::mem::take(&mut self.reads.under_way) {
            let Some(entry) = cx.metadata(self.id).catalog.get(&read.variable) else {
                read.chore_batch.inspect(|&chore_batch| self.chore_batches.cancel(cx, chore_batch));
                cx.out.refuse(read.caller, Error::Invalid("the variable has been dropped".into()));
                continue;
            };
            let needs_its_link =
                |home: &TaskId| cx.members.notice(home.machine).is_some_and(|it| it.needs_its_link(cx.now));
            if read.chore_batch.is_none()
                && (shards_being_read >= SHARDS_BEING_READ || entry.homes.iter().any(needs_its_link))
            {
                self.reads.under_way.push(read);
                continue;
            }
            let declaration = entry.declaration.clone();
            let chore_batch = read.chore_batch.unwrap_or_else(|| {
                read.log_position = cx.out.position();
                // No parcel is empty, however many ids its rows have.
                let is_large = read.bytes > cx.settings.inline_bytes as u64 && declaration.row_bytes() > 0;
                let shard_chores = read.shard_chores(&declaration.variable.sharding(), is_large);
                self.chore_batches.start(cx, self.id, shard_chores, Patience::new(cx.now))
            });
            read.chore_batch = Some(chore_batch);
            if matches!(read.pinned, Pinned::Nothing) && self.chore_batches.has_missed_version(chore_batch) {
                Probe::PeekCameTooLate.hit();
                self.chore_batches.cancel(cx, chore_batch);
                cx.out.reply(read.caller, Ok(Reply::Done));
                continue;
            }
            // The shard's copy was made or loaded after the snapshot was taken, so the reader must start again.
            if self.chore_batches.has_lost_version(chore_batch) {
                self.chore_batches.cancel(cx, chore_batch);
                cx.out.refuse(read.caller, Error::snapshot_gone());
                continue;
            }
            match self.chore_batches.run(cx, shards, chore_batch) {
                None => {
                    shards_being_read += self.chore_batches.shards_in(chore_batch);
                    self.reads.under_way.push(read);
                }
                Some(outcome) => {
                    let answer = |shard_chores| answer(&read.rows, &declaration.variable, shard_chores);
                    match outcome.and_then(answer) {
                        // During training there is always a later record, and waiting for it would take another sync of the log.
                        rows @ Ok(Reply::Rows(_)) => cx.out.reply_as_of(read.log_position, read.caller, rows),
                        other => cx.out.reply(read.caller, other),
                    }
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
                cx.out.refuse(read.caller, Error::snapshot_gone());
            }
            goes_on
        });
    }

    /// Follows a rollback. Reads of the very state that it brought back go on.
    pub(super) fn void_reads(&mut self, cx: &Context, is_loss: bool, present: &[Ticket]) -> Vec<Voided> {
        let mut voided = Vec::new();
        self.reads.snapshots.retain(|_, snapshot| {
            !is_loss && Arc::make_mut(&mut snapshot.cut).renew(cx.metadata(self.id), present.to_vec())
        });
        for mut read in std::mem::take(&mut self.reads.under_way) {
            if !is_loss && Arc::make_mut(&mut read.cut).renew(cx.metadata(self.id), present.to_vec()) {
                self.reads.under_way.push(Read { chore_batch: None, ..read });
            } else {
                voided.push(Voided {
                    session: read.session,
                    caller: read.caller,
                    error: Error::snapshot_gone(),
                });
            }
        }
        voided
    }
}

impl Read {
    fn shard_chores(&self, sharding: &Sharding, is_large: bool) -> Vec<ShardChore> {
        let chore = if is_large { Chore::Deposit } else { Chore::Read };
        let shard_chore = |(index, rows)| {
            let shard = ShardId { variable: self.variable, index };
            ShardChore { shard, version: self.cut.version_of(shard), chore: Some(chore(rows)), output: None }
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

fn is_within(rows: &Rows, pinned: &Range<usize>) -> bool {
    match rows {
        Rows::Range(rows) => rows.is_empty() || pinned.start <= rows.start && rows.end <= pinned.end,
        Rows::Listed(ids) => ids.values::<i64>().iter().all(|&id| pinned.contains(&(id as usize))),
    }
}

/// The rows that the shards have given, or the parcels that have them.
fn answer(rows: &Rows, variable: &Variable, shard_chores: Vec<ShardChore>) -> Result<Reply, Error> {
    let layout =
        Layout { dtype: variable.dtype, shape: [&[count(rows, variable)?], variable.row_shape()].concat() };
    let (sharding, mut values, mut parcels) = (variable.sharding(), Vec::new(), Vec::new());
    for ShardChore { shard, output, .. } in shard_chores {
        let first_row = sharding.range(shard.index).start;
        match output {
            Some(ChoreOutput::Rows(rows)) => values.push((first_row, rows)),
            Some(ChoreOutput::Parcel(parcel)) => parcels.push((first_row, parcel)),
            _ => return Err(Error::Unavailable("a shard gave no rows".into())),
        }
    }
    if parcels.is_empty() {
        rows.assemble(&layout, &values).map(Reply::Rows).map_err(|error| Error::Overloaded(error.to_string()))
    } else {
        Ok(Reply::RowParcels(layout, parcels))
    }
}

/// The variables as clients are shown them.
pub fn describe_variables(cx: &Context, workspace: WorkspaceId) -> Vec<VariableInfo> {
    cx.metadata(workspace).catalog.keys().map(|&id| describe(cx, workspace, id)).collect()
}

fn describe(cx: &Context, workspace: WorkspaceId, id: VariableId) -> VariableInfo {
    let metadata = cx.metadata(workspace);
    let entry = &metadata.catalog[&id];
    let Variable { name, dtype, shape, shards, role, .. } = &entry.declaration.variable;
    let names = |tasks: &Vec<_>| tasks.iter().map(|&task| cx.task_name(task).to_owned()).collect();
    let (homes, standbys) = (names(&entry.homes), entry.standbys.iter().map(names).collect());
    let first_rows = entry.shards().map(|(shard, _)| entry.sharding().range(shard).start).collect();
    VariableInfo {
        id: Some(id),
        name: name.clone(),
        dtype: *dtype,
        shape: shape.clone(),
        shards: *shards,
        first_rows,
        homes,
        standbys,
        role: Some(*role),
        provenance: entry.declaration.provenance.clone(),
        named_source: entry.declaration.named_source.clone(),
        before_fork: entry.declaration.before_fork.clone(),
        made_after: entry.declaration.made_after,
        replaces_saved: !metadata.is_saved(id)
            && metadata.base().is_some_and(|it| it.variable(name).is_some()),
    }
}
