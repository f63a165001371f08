//! Copies some rows of a new variable's first value from a checkpoint or a file into its own workspace's parts.
//!
//! Rows that the variable's initializer would give anyway are left out. So a warm start from a table that is mostly
//! untouched writes little, if it keeps that table's initializer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use stepwise_data::{TensorRead, TensorRows};
use stepwise_graph::Fit;
use stepwise_protocol::control::{ChoreError, ChoreOutput, ImportFrom, ImportOrder, Recipe, Source};
use stepwise_protocol::{Part, Piece, Rows, Version};
use stepwise_tensor::account::{self, Account};
use stepwise_tensor::{DType, Tensor};

use super::TaskOutput;
use super::chores::{PartId, SLICE_BYTES, invalid};
use super::links::{Links, Request};
use super::load::Load;

/// The size of a part, and of one read from a file, on a task with memory to spare.
const MOST_PART_BYTES: usize = 16 << 20;
/// Parts are small enough that this many fit in a task's allowance for imports: a window, a draft, and those being written.
const PARTS_IN_ALLOWANCE: usize = 8;
/// How many parts an import writes to the store at once.
const WRITES_IN_FLIGHT: usize = 4;
/// How many it writes at once if it has begun beside another user's, although the task had no room for its buffers.
const WRITES_WITHOUT_ROOM: usize = 1;
/// A source in a checkpoint is loaded in this many windows at most, since each reads again the parts that span several.
const MOST_WINDOWS: usize = 8;
/// A window of a source in a checkpoint is at least as large as this many parts.
const LEAST_WINDOW_PARTS: usize = 2;
/// An import whose buffers are on disk reads this much of its file at a time, and holds no more than this of its rows' ids.
const SPILLED_MEMORY_BYTES: usize = 1 << 20;
/// The size of a row's id in a part, which decides whether listing the changed rows is cheaper than writing all.
const ID_BYTES: usize = size_of::<i64>();

pub(super) struct Import {
    order: ImportOrder,
    part_bytes: usize,
    input: Input,
    /// The first row that has not been looked at.
    next_row: usize,
    /// That of the file, as of the first read.
    stamp: Option<u64>,
    draft: Draft,
    /// The pieces that are not durable yet, by their first rows, and which of those are to be sent.
    unwritten: BTreeMap<usize, Piece>,
    unsent: Vec<usize>,
    written: Vec<Part>,
    most_unwritten: usize,
    failure: Option<ChoreError>,
    has_news: bool,
    has_begun: bool,
    /// Whether `failure` is its file's, and not the checkpoint store's.
    has_file_failed: bool,
    file_check: FileCheck,
    is_cancelled: bool,
    spill: Option<Spill>,
}

/// What an import has that goes ahead with its buffers on disk.
struct Spill {
    payer: Option<Arc<dyn Account>>,
    /// For its next draft.
    room: Option<Tensor>,
}

/// An import that is large, or must wait for its turn, first asks its file for zero rows. So the silences of many files are found
/// together, and hold up nobody.
#[derive(Clone, Copy, PartialEq)]
enum FileCheck {
    Due,
    Asked,
    Passed,
}

/// The source's rows from `next_row` on.
enum Input {
    Loading(Box<Load>),
    /// The next window, or read from the file, is to be asked for, or has been.
    Unread,
    Reading,
    /// Some of them. If there are more, they are still to be read.
    Held {
        rows: Tensor,
        is_last: bool,
    },
    Exhausted,
    /// It takes whole parts, and looks at no row.
    Linking(Links),
}

/// The part that is being filled.
#[derive(Default)]
struct Draft {
    first_row: usize,
    count: usize,
    /// There are none if it is dense.
    ids: Vec<i64>,
    /// Room for as many rows as it can come to hold, from its first row on.
    values: Option<Tensor>,
    /// Whether it takes every row, because ids would cost more than the rows that they let it leave out.
    is_dense: bool,
}

impl Import {
    /// `allowance` is what the buffers of all imports may take on this task, if that is limited.
    pub(super) fn new(order: ImportOrder, allowance: Option<usize>) -> Self {
        let (stamp, draft, unwritten, unsent, written, failure, has_news, has_begun) = Default::default();
        let next_row = order.rows.start;
        let input = match &order.from {
            ImportFrom::Parts(parts) => Input::Linking(Links::new(parts.clone(), order.prefix.clone())),
            _ => Input::Unread,
        };
        Self {
            order,
            part_bytes: MOST_PART_BYTES.min(allowance.unwrap_or(usize::MAX) / PARTS_IN_ALLOWANCE),
            input,
            next_row,
            stamp,
            draft,
            unwritten,
            unsent,
            written,
            most_unwritten: WRITES_IN_FLIGHT,
            failure,
            has_news,
            has_begun,
            has_file_failed: false,
            file_check: FileCheck::Due,
            is_cancelled: false,
            spill: None,
        }
    }

    /// Whether it has a turn. It gives that up when its file fails, since it then keeps only its draft.
    pub(super) fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Whether it has something to do before it has begun. Rule: it takes no turn while its file has yet to answer.
    pub(super) fn is_ready_to_begin(&self, has_turn: impl FnOnce() -> bool) -> bool {
        self.failure.is_some() || self.is_check_due() || self.file_check != FileCheck::Asked && has_turn()
    }

    pub(super) fn is_check_due(&self) -> bool {
        !self.has_begun
            && self.failure.is_none()
            && self.file_check == FileCheck::Due
            && self.file().is_some()
    }

    /// Whether it has a file that has not answered its last check.
    pub(super) fn is_file_in_doubt(&self) -> bool {
        self.file_check != FileCheck::Passed && self.file().is_some()
    }

    pub(super) fn check_file(&mut self, job: u64, outputs: &mut Vec<TaskOutput>) {
        self.file_check = FileCheck::Asked;
        outputs.push(self.read_of(job, 0));
    }

    /// Has it check its file again before it takes a turn.
    pub(super) fn doubt_file(&mut self) {
        if self.file_check == FileCheck::Passed {
            self.file_check = FileCheck::Due;
        }
    }

    /// Has it make do with smaller buffers.
    pub(super) fn economize(&mut self) {
        self.most_unwritten = WRITES_WITHOUT_ROOM;
    }

    /// Begins with its buffers on disk, at the cost of the present account. It goes back to waiting whenever that has no room.
    pub(super) fn begin_spilled(&mut self) {
        self.economize();
        self.spill = Some(Spill { payer: account::current(), room: None });
        self.has_begun = true;
        self.reserve_draft();
    }

    pub(super) fn is_spilled(&self) -> bool {
        self.spill.is_some()
    }

    /// Room for so many rows of this shape on the disk. If there is none, it gives up its turn.
    fn on_disk(&mut self, dtype: DType, rows: usize, shape: &[usize]) -> Option<Tensor> {
        let _charging = self.spill.as_ref()?.payer.clone().map(account::charging);
        let mut shape = shape.to_vec();
        shape.first_mut().into_iter().for_each(|length| *length = rows);
        let room = Tensor::spilled(dtype, &shape).ok();
        if room.is_none() {
            (self.spill, self.has_begun) = (None, false);
        }
        room
    }

    /// Says whether it can go on, which one that is spilled can only with room for its draft.
    fn reserve_draft(&mut self) -> bool {
        if self.spill.as_ref().is_some_and(|spill| spill.room.is_none())
            && self.draft.values.is_none()
            && !matches!(self.input, Input::Linking(_))
        {
            let shape = [&[0], self.row_shape()].concat();
            let room = self.on_disk(self.order.dtype, self.draft_reach().len(), &shape);
            self.spill.iter_mut().zip([room]).for_each(|(spill, room)| spill.room = room);
        }
        self.has_begun
    }

    /// The rows that a draft which begins now can come to hold as many of.
    fn draft_reach(&self) -> Range<usize> {
        let most_rows = self.rows_in(self.part_bytes) + self.rows_in(SLICE_BYTES);
        self.next_row..self.order.rows.end.min(self.next_row + most_rows)
    }

    /// How many rows of its file it reads at a time.
    fn rows_a_read(&self) -> usize {
        self.rows_in(if self.is_spilled() { SPILLED_MEMORY_BYTES } else { self.part_bytes })
    }

    /// About the most that it holds in memory at once: some of the source, a draft, and the parts that are being written.
    pub(super) fn buffer_bytes(&self) -> usize {
        let rows = self.order.rows.len();
        let read_rows = match &self.order.from {
            _ if self.is_spilled() => return SPILLED_MEMORY_BYTES,
            ImportFrom::Checkpoint(recipe) => window_rows(recipe, self.part_bytes),
            ImportFrom::File { .. } => self.rows_in(self.part_bytes),
            ImportFrom::Parts(_) => return 0,
        };
        let written_rows = self.rows_in((1 + self.most_unwritten) * self.part_bytes);
        (rows.min(read_rows) + rows.min(written_rows)) * self.row_bytes()
    }

    /// The file that it reads, unless its source is a checkpoint.
    pub(super) fn file(&self) -> Option<&str> {
        if let ImportFrom::File { path, .. } = &self.order.from { Some(path) } else { None }
    }

    pub(super) fn order(&self) -> &ImportOrder {
        &self.order
    }

    /// Has it make a fork's new shard as it checks the parts, if that takes no more than `room`. It must not have begun.
    pub(super) fn preload_within(&mut self, room: usize) {
        if self.order.rows.len().saturating_mul(self.row_bytes()) <= room
            && let Input::Linking(links) = &mut self.input
        {
            links.begin_preload(&self.order);
        }
    }

    pub(super) fn preload(&self) -> Option<&Load> {
        if let Input::Linking(links) = &self.input { links.preload.as_deref() } else { None }
    }

    pub(super) fn take_preload(&mut self) -> Option<Box<Load>> {
        if let Input::Linking(links) = &mut self.input { links.preload.take() } else { None }
    }

    /// Whether it can be taken up for this order.
    pub(super) fn follows(&self, order: &ImportOrder) -> bool {
        !self.is_cancelled && self.order == *order
    }

    pub(super) fn cancel(&mut self) {
        self.is_cancelled = true;
    }

    /// Whether it has been cancelled, and no rows of its file are on their way.
    pub(super) fn is_over(&self) -> bool {
        self.is_cancelled && !matches!(self.input, Input::Reading)
    }

    /// It is asked for again after the store has failed, or its file has found no room.
    pub(super) fn resume(&mut self) {
        self.failure.take_if(|failure| matches!(failure, ChoreError::Store(_) | ChoreError::Crowded));
        self.has_file_failed = false;
        if let Input::Loading(load) = &mut self.input {
            load.resume();
        }
    }

    pub(super) fn part_read(&mut self, position: usize, outcome: Result<Piece, ChoreError>) {
        match &mut self.input {
            Input::Loading(load) => load.arrived(position, outcome),
            Input::Linking(links) => {
                let failure = outcome.map(|piece| links.note_piece(position, piece)).err();
                self.link_request_ended(Request::Read, position, failure);
            }
            _ => {}
        }
    }

    fn link_request_ended(&mut self, request: Request, position: usize, failure: Option<ChoreError>) {
        if let Input::Linking(links) = &mut self.input {
            links.note_end(request, position, failure.is_none());
            self.has_news |= failure.is_none() && request == Request::Link;
            self.failure = self.failure.take().or(failure);
        }
    }

    pub(super) fn file_read(&mut self, outcome: Result<TensorRows, ChoreError>) {
        if self.file_check == FileCheck::Asked {
            self.file_check = if outcome.is_ok() { FileCheck::Passed } else { FileCheck::Due };
            self.failure = self.failure.take().or(outcome.err());
            return;
        }
        let unchanged = |TensorRows { values, stamp }| match *self.stamp.get_or_insert(stamp) == stamp {
            true => Ok(values),
            false => Err(ChoreError::Invalid("the file changed while it was being read".into())),
        };
        self.input = match outcome.and_then(unchanged) {
            Ok(rows) => {
                self.has_news = true;
                let is_last = rows.rows() < self.rows_a_read();
                Input::Held { rows, is_last }
            }
            Err(error) => {
                // Rule: a wait for room may be long, so one that holds rows keeps its turn. Those that wait behind it share its progress.
                let holds_rows = self.draft.count > 0 || !self.unwritten.is_empty();
                let keeps_turn = error == ChoreError::Crowded && holds_rows;
                self.has_news |= keeps_turn;
                (self.failure, self.has_file_failed) = (Some(error), !keeps_turn);
                Input::Unread
            }
        };
    }

    pub(super) fn part_written(&mut self, first_row: usize, outcome: Result<Part, ChoreError>) {
        match outcome {
            _ if matches!(self.input, Input::Linking(_)) => {
                self.link_request_ended(Request::Link, first_row, outcome.err())
            }
            Ok(part) => {
                self.unwritten.remove(&first_row);
                self.written.push(part);
                self.has_news = true;
            }
            Err(error) => {
                self.unsent.push(first_row);
                self.failure.get_or_insert(error);
            }
        }
    }

    pub(super) fn is_ready(&self) -> bool {
        self.failure.is_some()
            || !self.unsent.is_empty()
            || match &self.input {
                Input::Loading(load) => load.is_ready(),
                Input::Linking(links) => links.is_ready(),
                Input::Unread => true,
                Input::Reading => false,
                Input::Held { .. } => self.unwritten.len() < self.most_unwritten,
                Input::Exhausted => self.unwritten.is_empty(),
            }
    }

    /// Whether it has got further since it was last asked.
    pub(super) fn take_news(&mut self) -> bool {
        if let Input::Loading(load) | Input::Linking(Links { preload: Some(load), .. }) = &mut self.input {
            self.has_news |= load.take_news().is_some();
        }
        std::mem::take(&mut self.has_news)
    }

    /// Does one slice. It can go on after the store has failed.
    pub(super) fn advance(
        &mut self,
        job: u64,
        outputs: &mut Vec<TaskOutput>,
    ) -> Poll<Result<ChoreOutput, ChoreError>> {
        if let Some(failure) = self.failure.take() {
            if std::mem::take(&mut self.has_file_failed) {
                (self.spill, self.has_begun) = (None, false);
            }
            return Poll::Ready(Err(failure));
        }
        self.has_begun = true;
        match &mut self.input {
            Input::Loading(load) => {
                let loaded = std::task::ready!(load.advance(job, Version::default(), outputs))?;
                let value = loaded.value().to_tensor().map_err(invalid)?;
                let rows = if value.shape().is_empty() { value.reshaped(&[1]) } else { Ok(value) };
                self.input = Input::Held { rows: rows.map_err(invalid)?, is_last: false };
            }
            Input::Linking(links) => {
                let parts = links.advance(job, outputs);
                return parts.map_or(Poll::Pending, |parts| {
                    Poll::Ready(Ok(ChoreOutput::Imported { parts, stamp: None }))
                });
            }
            Input::Unread if let ImportFrom::Checkpoint(recipe) = &self.order.from => {
                let rows = self.next_source_rows(window_rows(recipe, self.part_bytes));
                let window = narrowed(recipe, rows);
                let load = match self.is_spilled() {
                    false => Load::new(window)?,
                    true => match self.on_disk(window.dtype, window.rows.len(), &window.shape) {
                        Some(value) => Load::over(window, value.into()),
                        None => return Poll::Pending,
                    },
                };
                self.input = Input::Loading(Box::new(load));
            }
            Input::Unread => {
                outputs.push(self.read_of(job, self.rows_a_read()));
                self.input = Input::Reading;
            }
            Input::Held { .. } if self.unwritten.len() < self.most_unwritten => {
                if !self.reserve_draft() {
                    return Poll::Pending;
                }
                self.copy_slice()?;
            }
            Input::Exhausted if self.unwritten.is_empty() => {
                self.written.sort_by_key(|part| part.span.start);
                let parts = std::mem::take(&mut self.written);
                return Poll::Ready(Ok(ChoreOutput::Imported { parts, stamp: self.stamp }));
            }
            _ => {}
        }
        for position in self.unsent.drain(..) {
            let name = format!("{}{position}.safetensors", self.order.prefix);
            outputs.push(TaskOutput::WritePart(
                PartId::Job { job, position },
                name,
                self.unwritten[&position].clone(),
            ));
        }
        Poll::Pending
    }

    fn row_shape(&self) -> &[usize] {
        self.order.shape.get(1..).unwrap_or_default()
    }

    /// How many of the variable's rows make about so many bytes.
    fn rows_in(&self, bytes: usize) -> usize {
        bytes.div_ceil(self.row_bytes().max(1))
    }

    fn row_bytes(&self) -> usize {
        self.row_shape().iter().product::<usize>() * self.order.dtype.size()
    }

    /// At most so many of the source's rows, from the one that `next_row` comes from.
    fn next_source_rows(&self, count: usize) -> Range<usize> {
        let first = self.order.first_source_row + (self.next_row - self.order.rows.start);
        first..first + count.min(self.order.rows.end - self.next_row)
    }

    /// Asks for at most so many of the file's next rows.
    fn read_of(&self, job: u64, count: usize) -> TaskOutput {
        let ImportOrder { from: ImportFrom::File { path, tensor }, dtype, shape, fit, is_optional, .. } =
            self.order.clone()
        else {
            unreachable!("only a file is read by ranges")
        };
        let rows = self.next_source_rows(count);
        let (folder, _) = self.order.prefix.rsplit_once('/').unwrap_or_default();
        TaskOutput::ReadFile(
            job,
            TensorRead { path, tensor, dtype, shape, rows, fit, is_optional },
            folder.into(),
        )
    }

    /// Lays the next few of the source's rows over the initializer's, and keeps those that this changes.
    fn copy_slice(&mut self) -> Result<(), ChoreError> {
        let Input::Held { rows: held, is_last } = std::mem::replace(&mut self.input, Input::Exhausted) else {
            unreachable!("it has rows to copy")
        };
        let count = held.rows().min(self.rows_in(SLICE_BYTES));
        let ImportOrder { dtype, shape, init, fit, .. } = &self.order;
        let source = held.slice_rows(0..count);
        let keeps_rows = held.row_shape() == self.row_shape() && !matches!(fit, Fit::Moved { axis: 1.., .. });
        if keeps_rows
            && let Draft { is_dense: true, values: Some(values), count: drafted, .. } = &mut self.draft
        {
            // The rest of a dense part owes nothing to the initializer.
            values.bytes_mut()[*drafted * source.row_bytes()..][..source.bytes().len()]
                .copy_from_slice(source.bytes());
            *drafted += count;
        } else {
            let base = init.rows(*dtype, shape, self.next_row..self.next_row + count).map_err(invalid)?;
            let mut wanted = base.clone();
            wanted.make_exclusive().map_err(invalid)?;
            fit.overlay_rows(&source, wanted.bytes_mut(), self.row_shape());
            let reach = self.draft_reach();
            self.draft.add(reach, &base, &wanted, || self.spill.as_mut()?.room.take())?;
        }
        // Rows that need no writing are progress too.
        self.has_news |= self.next_row % self.rows_in(self.part_bytes) < count;
        self.next_row += count;
        if count < held.rows() {
            self.input = Input::Held { rows: held.slice_rows(count..held.rows()), is_last };
        } else if !is_last && self.next_row < self.order.rows.end {
            self.input = Input::Unread;
        }
        let has_most_ids = self.is_spilled() && self.draft.ids.len() * ID_BYTES >= SPILLED_MEMORY_BYTES;
        if self.draft.bytes() >= self.part_bytes || has_most_ids || matches!(self.input, Input::Exhausted) {
            let draft = std::mem::take(&mut self.draft);
            if let Some((first_row, piece)) = draft.finish()? {
                self.unwritten.insert(first_row, piece);
                self.unsent.push(first_row);
            }
        }
        Ok(())
    }
}

/// How many rows of a source in a checkpoint are held at a time.
fn window_rows(recipe: &Recipe, part_bytes: usize) -> usize {
    let row_bytes = recipe.shape.iter().skip(1).product::<usize>() * recipe.dtype.size();
    recipe.rows.len().div_ceil(MOST_WINDOWS).max((LEAST_WINDOW_PARTS * part_bytes).div_ceil(row_bytes.max(1)))
}

/// The recipe for some of another's rows.
fn narrowed(recipe: &Recipe, rows: Range<usize>) -> Recipe {
    let shared = |other: &Range<usize>| other.start.max(rows.start)..other.end.min(rows.end);
    let needed =
        |parts: &[Part]| parts.iter().filter(|part| !shared(&part.span).is_empty()).cloned().collect();
    Recipe {
        dtype: recipe.dtype,
        shape: recipe.shape.clone(),
        source: Source { init: recipe.source.init.clone(), parts: needed(&recipe.source.parts) },
        implicit: recipe.implicit.iter().map(shared).filter(|range| !range.is_empty()).collect(),
        saved: needed(&recipe.saved),
        rows,
        is_sparse: false,
        is_elastic: false,
    }
}

impl Draft {
    fn bytes(&self) -> usize {
        self.count * self.values.as_ref().map_or(0, Tensor::row_bytes) + self.ids.len() * ID_BYTES
    }

    /// Takes the first rows of `reach`, which has as many as a draft that begins now can come to hold. Those go to the `room`, if
    /// there is one.
    fn add(
        &mut self,
        reach: Range<usize>,
        base: &Tensor,
        wanted: &Tensor,
        mut room: impl FnMut() -> Option<Tensor>,
    ) -> Result<(), ChoreError> {
        let width = wanted.row_bytes().max(1);
        let rows = || {
            (reach.start as i64..)
                .zip(wanted.bytes().chunks_exact(width).zip(base.bytes().chunks_exact(width)))
        };
        if self.count == 0 {
            let changed = rows().filter(|(_, (wanted, base))| wanted != base).count();
            self.is_dense = changed * (width + ID_BYTES) >= wanted.bytes().len();
        }
        for (id, (row, _)) in rows().filter(|(_, (wanted, base))| self.is_dense || wanted != base) {
            let values = match &mut self.values {
                Some(values) => values,
                none => {
                    self.first_row = id as usize;
                    let shape = [&[reach.len()], wanted.row_shape()].concat();
                    let values = room().map_or_else(|| Tensor::private(wanted.dtype(), &shape), Ok);
                    none.insert(values.map_err(invalid)?)
                }
            };
            values.bytes_mut()[self.count * width..][..width].copy_from_slice(row);
            self.count += 1;
            self.ids.extend((!self.is_dense).then_some(id));
        }
        Ok(())
    }

    /// Its first row and its piece, unless it is empty.
    fn finish(self) -> Result<Option<(usize, Piece)>, ChoreError> {
        let Self { first_row: first, count, values: Some(values), .. } = self else { return Ok(None) };
        let rows = match self.is_dense {
            true => Rows::Range(first..first + count),
            false => Rows::Listed(Tensor::from_slice(&[count], &self.ids).map_err(invalid)?),
        };
        Ok(Some((first, Piece { rows, values: values.slice_rows(0..count) })))
    }
}
