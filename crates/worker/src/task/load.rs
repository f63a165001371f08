//! Making a shard where it lives, from the variable's first value and a checkpoint's parts.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Mutex;
use std::task::Poll;

use stepwise_protocol::control::{ChoreError, Recipe};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Part, Piece, Rows, ShardId, Version, WorkspaceId};
use stepwise_shard::{Bitmap, FirstRows, Origin, Packing, Shard, Value, Volume};
use stepwise_tensor::{DType, Tensor, TensorError};

use super::TaskOutput;
use super::chores::{PartId, SLICE_BYTES, invalid};

/// Parts asked for and not yet laid down. They are laid in order, so the others must have work enough while one is
/// late.
const READ_AHEAD: RangeInclusive<usize> = 6..=32;
/// The parts that are read ahead take at most one part in this many of the shard, beyond the fewest.
const READ_AHEAD_SHARE: u64 = 20;
/// Those of a shard that is elastic or on disk take one part in this many of the task's memory instead, and are two at least.
const READ_AHEAD_OF_TASK: u64 = 8;
/// The initializer fills this share of the shard in one slice, within limits. That is enough work for several threads
/// only if the shard is large.
const FILLS_A_SHARD: usize = 128;
/// The most that the initializer fills in one slice.
const MOST_FILL_BYTES: usize = 32 << 20;
/// A thread takes this much of a shard at a time, which is two huge pages.
const THREAD_BYTES: usize = 4 << 20;
/// The leader hears of a load's progress each time that this much more has been laid down. That is how it tells a slow
/// store from one that has stopped.
const NEWS_BYTES: usize = 64 << 20;
/// Once a load has begun to lay down parts from the store, the leader hears of it each time that this much more is done.
const NEWS_BYTES_OF_PARTS: usize = 4 << 20;

/// A shard is packed only if its parts come to less than one part in this many of it.
const PACKED_SHARE: u64 = 4;

/// What a task allows a new shard.
#[derive(Clone, Copy)]
pub(super) struct Housing<'a> {
    /// Where it is to keep its rows, if not in memory.
    pub volume: Option<&'a Volume>,
    /// See [`crate::Thresholds::least_packed_bytes`].
    pub least_packed_bytes: (usize, usize),
    /// The task's limit, if it has one.
    pub memory_bytes: Option<usize>,
}

pub(super) struct Load {
    recipe: Recipe,
    value: Value,
    /// The ranges that the initializer has yet to fill, last first. It goes before the parts that are laid over it, and skips the first value's dense ones.
    unfilled: Vec<Range<usize>>,
    /// The ranges of rows that have been given values.
    covered: Vec<Range<usize>>,
    /// The rows that the checkpoint's parts have held.
    written: Bitmap,
    /// How many parts have been asked for, and how many laid down.
    asked: usize,
    laid: usize,
    arrived: BTreeMap<usize, Result<Piece, ChoreError>>,
    /// Those that the store has failed, to be asked for again when the load goes on.
    failed: Vec<usize>,
    /// What has been filled or laid down, and what there is in all.
    done_bytes: u64,
    total_bytes: u64,
    /// Laid down since the leader last heard.
    untold_bytes: usize,
    /// What the parts that are read ahead may take, and how many may be in any case.
    ahead: (u64, usize),
}

fn bytes_to_read(recipe: &Recipe) -> u64 {
    recipe.source.parts.iter().chain(&recipe.saved).map(|part| part.bytes).sum()
}

/// That of the shard.
pub(super) fn shape_of(recipe: &Recipe) -> Vec<usize> {
    let mut shape = recipe.shape.clone();
    shape.first_mut().into_iter().for_each(|length| *length = recipe.rows.len());
    shape
}

impl Load {
    /// One for a task's own shard. If it can, it writes only the rows of parts, and leaves the others to the initializer.
    pub(super) fn of_shard(
        recipe: Recipe,
        (workspace, shard): (WorkspaceId, ShardId),
        Housing { volume, least_packed_bytes, memory_bytes }: Housing,
    ) -> Result<Self, ChoreError> {
        let (dtype, shape, start) = (recipe.dtype, shape_of(&recipe), recipe.rows.start);
        let first = || FirstRows { init: recipe.source.init.clone(), shape: recipe.shape.clone(), start };
        let disk = volume.map(|it| (it, Origin { workspace, variable: shard.variable, first_row: start }));
        let (bytes, rows) = (Tensor::bytes_for(dtype, &shape).map_err(invalid)?, recipe.rows.len());
        let is_worth_packing = !recipe.is_sparse
            && !shape.is_empty()
            && (1..1 << 31).contains(&rows)
            && bytes >= least_packed_bytes.0.max(least_packed_bytes.1 * rows)
            && bytes_to_read(&recipe) < bytes as u64 / PACKED_SHARE;
        let value = match disk {
            _ if recipe.is_elastic => Value::elastic(disk, dtype, &shape, first()),
            Some(disk) => Value::on_disk(disk, dtype, &shape, Some(first())),
            None if is_worth_packing => Value::packed(dtype, &shape, first()),
            None => return Self::new(recipe),
        };
        let load = Self::over(recipe, value.map_err(invalid)?);
        let ahead =
            memory_bytes.filter(|_| load.value.stays_layered()).map(|it| (it as u64 / READ_AHEAD_OF_TASK, 2));
        Ok(Self { ahead: ahead.unwrap_or(load.ahead), ..load })
    }

    /// One that makes a tensor.
    pub(super) fn new(recipe: Recipe) -> Result<Self, ChoreError> {
        let shape = shape_of(&recipe);
        let is_mostly_read = Tensor::bytes_for(recipe.dtype, &shape)
            .is_ok_and(|bytes| bytes_to_read(&recipe) >= bytes as u64 / 2);
        let value = match recipe.is_sparse {
            true => Packing::empty(recipe.dtype, &shape[1..]),
            false if is_mostly_read => Tensor::prefaulted(recipe.dtype, &shape),
            false => Tensor::private(recipe.dtype, &shape),
        };
        Ok(Self::over(recipe, value.map_err(invalid)?.into()))
    }

    /// Lays the rows down in `value`, which is all zeroes, or else is a layer and has the initializer's rows.
    pub(super) fn over(recipe: Recipe, value: Value) -> Self {
        let (mut unfilled, mut covered): (Vec<_>, _) =
            (recipe.implicit.iter().rev().cloned().collect(), Vec::new());
        if recipe.is_sparse
            || value.tensor().is_none()
            || recipe.source.init.is_zero() && !recipe.source.parts.is_empty()
        {
            // The new value is blank, zero or initialized already, and the parts may be about to overwrite all of it.
            std::mem::swap(&mut unfilled, &mut covered);
        }
        let to_fill = unfilled.iter().map(|rows| (rows.len() * value.row_bytes()) as u64);
        let (arrived, failed) = Default::default();
        Self {
            total_bytes: to_fill.sum::<u64>() + bytes_to_read(&recipe),
            written: Bitmap::new(recipe.rows.len(), value.row_bytes()),
            ahead: (value.memory_bytes() as u64 / READ_AHEAD_SHARE, *READ_AHEAD.start()),
            recipe,
            value,
            unfilled,
            covered,
            asked: 0,
            laid: 0,
            arrived,
            failed,
            done_bytes: 0,
            untold_bytes: 0,
        }
    }

    /// Whether this recipe would have it do just what it is doing.
    pub(super) fn follows(&self, recipe: &Recipe) -> bool {
        *recipe == self.recipe
    }

    pub(super) fn arrived(&mut self, position: usize, outcome: Result<Piece, ChoreError>) {
        self.arrived.insert(position, outcome);
    }

    /// It is asked for again. What failed before is no news, and the first part to be laid down is.
    pub(super) fn resume(&mut self) {
        let failed = self.arrived.extract_if(.., |_, outcome| outcome.is_err());
        self.failed.extend(failed.map(|(position, _)| position));
        self.untold_bytes = NEWS_BYTES_OF_PARTS - 1;
    }

    pub(super) fn is_ready(&self) -> bool {
        self.next_fill().is_some()
            || self.asked == self.laid
            || !self.failed.is_empty()
            || self.arrived.contains_key(&self.laid)
    }

    /// How many thousandths are done, if that is worth telling.
    pub(super) fn take_news(&mut self) -> Option<u16> {
        let worth = if self.laid > 0 { NEWS_BYTES_OF_PARTS } else { NEWS_BYTES };
        self.untold_bytes = (self.untold_bytes >= worth).then_some(0)?;
        Some((1000.0 * self.done_bytes as f64 / self.total_bytes as f64) as u16)
    }

    /// Does one slice. In the end it gives the shard, as this version. It can go on after the store has failed.
    pub(super) fn advance(
        &mut self,
        job: u64,
        version: Version,
        outputs: &mut Vec<TaskOutput>,
    ) -> Poll<Result<Shard, ChoreError>> {
        std::task::ready!(self.lay_slice(job, outputs))?;
        self.check_coverage()?;
        let value = std::mem::take(&mut self.value);
        if self.recipe.is_sparse {
            return Poll::Ready(Ok(Shard::sparse(
                self.recipe.rows.clone(),
                value.to_tensor().map_err(invalid)?,
                version,
            )));
        }
        let written = std::mem::take(&mut self.written);
        Poll::Ready(Ok(Shard::loaded(self.recipe.rows.start, value, version, written)))
    }

    /// The same, but in the end it keeps the rows.
    pub(super) fn lay_slice(
        &mut self,
        job: u64,
        outputs: &mut Vec<TaskOutput>,
    ) -> Poll<Result<(), ChoreError>> {
        let count = self.recipe.source.parts.len() + self.recipe.saved.len();
        let until = self.read_ahead_until(count).max(self.asked);
        for position in std::mem::take(&mut self.failed).into_iter().chain(self.asked..until) {
            outputs.push(TaskOutput::ReadPart(PartId::Job { job, position }, self.part(position).clone()));
        }
        self.asked = until;
        if let Some(rows) = self.next_fill() {
            self.fill_slice(rows)?;
        } else if let Some(piece) = self.arrived.remove(&self.laid) {
            let piece = piece.inspect_err(|_| self.failed.push(self.laid))?;
            let Part { path, bytes, .. } = self.part(self.laid).clone();
            self.value.prepare_to_write().map_err(invalid)?;
            self.lay(&piece).map_err(|why| ChoreError::Damaged(format!("the part {path} {why}")))?;
            // Rule: an elastic shard's rewrites stand for the parts of its first value too.
            if self.recipe.is_elastic || self.laid >= self.recipe.source.parts.len() {
                self.mark_written(&piece.rows);
            } else if let Rows::Range(rows) = piece.rows {
                self.skip_filling_before(rows.end);
            }
            self.laid += 1;
            self.done_bytes += bytes;
        }
        if self.is_laid() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Whether every row has its value.
    pub(super) fn is_laid(&self) -> bool {
        self.unfilled.is_empty() && self.laid == self.recipe.source.parts.len() + self.recipe.saved.len()
    }

    /// How many parts it has laid down.
    pub(super) fn laid(&self) -> usize {
        self.laid
    }

    /// The memory that its rows take.
    pub(super) fn bytes(&self) -> usize {
        self.value.memory_bytes()
    }

    pub(super) fn is_on_disk(&self) -> bool {
        self.value.is_on_disk()
    }

    /// The position of the first of the `count` parts that is not to be asked for yet.
    fn read_ahead_until(&self, count: usize) -> usize {
        let (mut room, fewest) = self.ahead;
        let is_too_far = |&position: &usize| {
            room = room.saturating_sub(self.part(position).bytes);
            room == 0 && position >= self.laid + fewest
        };
        let end = count.min(self.laid + READ_AHEAD.end());
        (self.laid..end).find(is_too_far).unwrap_or(end)
    }

    /// The first value's parts come before the checkpoint's.
    fn part(&self, position: usize) -> &Part {
        let first = &self.recipe.source.parts;
        first.get(position).unwrap_or_else(|| &self.recipe.saved[position - first.len()])
    }

    /// The next rows that the initializer must fill before another part is laid down.
    fn next_fill(&self) -> Option<Range<usize>> {
        let end = match (self.recipe.source.parts.get(self.laid), self.arrived.get(&self.laid)) {
            (None, _) => usize::MAX,
            (Some(part), Some(Ok(Piece { rows: Rows::Listed(_), .. }))) => part.span.end,
            (Some(part), _) => part.span.start,
        };
        self.unfilled.last().map(|rows| rows.start..rows.end.min(end)).filter(|rows| rows.start < end)
    }

    fn skip_filling_before(&mut self, row: usize) {
        while self.unfilled.pop_if(|left| left.end <= row).is_some() {}
        self.unfilled.last_mut().into_iter().for_each(|left| left.start = left.start.max(row));
    }

    fn fill_slice(&mut self, left: Range<usize>) -> Result<(), ChoreError> {
        let width = self.value.row_bytes().max(1);
        let bytes = (self.value.size() / FILLS_A_SHARD).clamp(SLICE_BYTES, MOST_FILL_BYTES);
        let rows = left.start..left.end.min(left.start + bytes.div_ceil(width));
        self.skip_filling_before(rows.end);
        let Recipe { source, dtype, shape, rows: own, .. } = &self.recipe;
        let row_bytes = self.value.row_bytes();
        let all = self.value.bytes_mut().expect("a layer needs no filling");
        let to = &mut all[(rows.start - own.start) * row_bytes..][..rows.len() * row_bytes];
        // The rows are made a few at a time, so that they are still in the cache when they are copied.
        let fill = |offset: usize, to: &mut [u8]| {
            let step = SLICE_BYTES.div_ceil(width);
            to.chunks_mut(step * width).zip((rows.start + offset / width..).step_by(step)).try_for_each(
                |(to, first)| {
                    let values = source.init.rows(*dtype, shape, first..first + to.len() / width)?;
                    to.copy_from_slice(values.bytes());
                    Ok(())
                },
            )
        };
        write_in_parallel(to, width, fill).map_err(invalid)?;
        self.done_bytes += to.len() as u64;
        self.untold_bytes += to.len();
        cover(&mut self.covered, rows);
        Ok(())
    }

    fn mark_written(&mut self, rows: &Rows) {
        let own = &self.recipe.rows;
        let local = |row: usize| row.clamp(own.start, own.end) - own.start;
        match rows {
            Rows::Range(range) => self.written.set_range(local(range.start)..local(range.end)),
            Rows::Listed(ids) => {
                let rows = ids.values::<i64>().iter().map(|&id| id as usize);
                rows.filter(|row| own.contains(row)).for_each(|row| self.written.set(local(row)));
            }
        }
    }

    /// Copies in those of the piece's rows that are this shard's.
    fn lay(&mut self, Piece { rows, values }: &Piece) -> Result<(), String> {
        let count = match rows {
            Rows::Range(range) => range.len(),
            Rows::Listed(ids) => ids.len(),
        };
        if values.dtype() != self.value.dtype()
            || values.shape() != [&[count], self.value.row_shape()].concat()
        {
            return Err(format!(
                "holds {} {:?}, which is not of this variable",
                values.dtype(),
                values.shape()
            ));
        }
        self.untold_bytes += values.bytes().len();
        let (own, width) = (self.recipe.rows.clone(), values.row_bytes());
        if let Some(packing) = self.value.tensor().filter(|_| self.recipe.is_sparse) {
            self.value =
                Packing::of(packing).overlaid(rows, values, &own).map_err(|it| it.to_string())?.into();
            return Ok(());
        }
        match rows {
            Rows::Range(range) => {
                let shared = range.start.max(own.start)..range.end.min(own.end);
                let bytes = |first: usize| (shared.start - first) * width..(shared.end - first) * width;
                if !shared.is_empty() {
                    let from = &values.bytes()[bytes(range.start)];
                    let copy = |offset: usize, to: &mut [u8]| {
                        to.copy_from_slice(&from[offset..][..to.len()]);
                        Ok(())
                    };
                    match self.value.bytes_mut() {
                        Some(to) => write_in_parallel(&mut to[bytes(own.start)], 1, copy)
                            .map_err(|error| error.to_string())?,
                        None => self.value.put_range(shared.start - own.start, from),
                    }
                    cover(&mut self.covered, shared);
                }
            }
            Rows::Listed(ids) if ids.dtype() == DType::I64 => {
                let local = ids.values::<i64>().iter().map(|&id| (id as usize).wrapping_sub(own.start));
                let rows = local.enumerate().filter(|&(_, row)| row < own.len());
                self.value.put(rows.map(|(at, row)| (row, &values.bytes()[at * width..][..width])));
            }
            Rows::Listed(ids) => return Err(format!("has ids of {}", ids.dtype())),
        }
        Ok(())
    }

    fn check_coverage(&mut self) -> Result<(), ChoreError> {
        self.covered.sort_by_key(|range| range.start);
        let extend =
            |end: usize, range: &Range<usize>| if range.start <= end { end.max(range.end) } else { end };
        match self.covered.iter().fold(self.recipe.rows.start, extend) {
            end if end >= self.recipe.rows.end => Ok(()),
            row => Err(ChoreError::Damaged(format!("no part of the checkpoint holds row {row}"))),
        }
    }
}

fn cover(covered: &mut Vec<Range<usize>>, rows: Range<usize>) {
    match covered.last_mut() {
        Some(last) if last.end == rows.start => last.end = rows.end,
        _ => covered.push(rows),
    }
}

/// Calls `write` on stretches of `to` that are multiples of `width`, each with its offset.
///
/// A page's first touch costs more than a copy, and one thread's worth of it is slower than a good disk.
fn write_in_parallel(
    to: &mut [u8],
    width: usize,
    write: impl Fn(usize, &mut [u8]) -> Result<(), TensorError> + Sync,
) -> Result<(), TensorError> {
    let (helpers, bytes) =
        ((to.len() / THREAD_BYTES).saturating_sub(1).min(7), THREAD_BYTES.next_multiple_of(width));
    Probe::LoadUsedThreads.hit_if(helpers > 0);
    let stretches = Mutex::new(to.chunks_mut(bytes).enumerate());
    let next = || stretches.lock().expect("nothing panics while it is held").next();
    let work = || std::iter::from_fn(next).try_for_each(|(index, to)| write(index * bytes, to));
    std::thread::scope(|scope| {
        // If no thread can be had, this one does it all.
        let helpers: Vec<_> =
            (0..helpers).filter_map(|_| std::thread::Builder::new().spawn_scoped(scope, work).ok()).collect();
        let outcome = work();
        helpers
            .into_iter()
            .map(|helper| helper.join().expect("writing does not panic"))
            .fold(outcome, Result::and)
    })
}
