//! Streaming a shard to a new copy while steps go on changing it.
//!
//! A row is marked whenever it changes, even back, and unmarked when it is sent. So whenever no row is marked,
//! the receiver has exactly the newest version. No version is pinned, and nothing is kept but the marks.
//! A later stream can go on from one that was interrupted, by marking again the rows of the batches that never arrived.

use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{StreamId, Version};
use stepwise_tensor::{Result, Tensor};

use super::Shard;
use super::bitmap::Bitmap;
use super::wanted::Wanted;

/// The rows that one stream's receiver lacks.
pub(super) struct Unsent {
    stream: StreamId,
    pub(super) rows: Bitmap,
    is_in_first_pass: bool,
    /// How many batches the earlier passes had. All have arrived.
    earlier_batches: usize,
    /// The row from which each batch of this pass was taken.
    starts: Vec<usize>,
    /// The rows of those batches.
    taken: Bitmap,
    /// What a pass over a sparse shard sends, and its version unless it is partly written.
    packing: Option<(Tensor, Option<Version>)>,
    /// The version of the last pass over a sparse shard, and how many rows of its packing that has sent.
    packing_sent: (Option<Version>, usize),
    /// The version of a sparse shard that the receiver has said it has whole, as of the start of this pass.
    packing_received: Option<Version>,
}

impl Unsent {
    fn new(stream: StreamId, rows: Bitmap) -> Self {
        let (taken, starts) = (rows.cleared(), Vec::new());
        Self {
            stream,
            rows,
            is_in_first_pass: true,
            earlier_batches: 0,
            starts,
            taken,
            packing: None,
            packing_sent: (None, 0),
            packing_received: None,
        }
    }

    /// What a receiver lacks that has had so many of the first batches, of a shard of this `length`.
    fn rows_after(mut self, batches: usize, length: usize) -> Option<Bitmap> {
        let missing = self.starts.get(batches.checked_sub(self.earlier_batches)?..)?;
        self.rows.include_range(&self.taken, missing.first().map_or(length, |&start| start)..length);
        Some(self.rows)
    }
}

/// Some of the newest version's rows.
pub struct RowBatch {
    /// An int64 vector of their positions in the shard, or a scalar for the first if they are consecutive. For rows of a sparse
    /// shard's packing, a matrix with the position of the first and the length of the packing.
    pub rows: Tensor,
    /// One row for each.
    pub values: Tensor,
    /// Where the pass goes on, unless it has reached the shard's end.
    pub next: Option<usize>,
    /// At the end of a pass, the version that the receiver now has, if nothing changed behind the pass.
    pub exact: Option<Version>,
    /// Later passes have only the rows that changed during the one before.
    pub is_of_first_pass: bool,
}

impl Shard {
    /// Starts a stream to a receiver that has the committed version `base`, or nothing. Any other stream ends.
    pub fn open_stream(&mut self, stream: StreamId, base: Option<Version>) {
        let mut rows = self.changes.blank();
        match base.and_then(|base| self.changes.since(base)) {
            // Its receiver always begins with the variable's first value.
            _ if self.value.is_elastic() => {
                self.value.stored_rows(0..self.value.rows()).for_each(|some| rows.set_each(&some))
            }
            Some(changed) => {
                Probe::CopyCaughtUpOnChangedRows.hit();
                rows = changed;
            }
            None => rows.set_all(),
        }
        self.unsent = Some(Unsent::new(stream, rows));
    }

    /// Starts a stream to a receiver that has had so many of the first batches of some earlier ones. False, with no stream open,
    /// unless the last to be open here is among those.
    pub fn resume_stream(&mut self, stream: StreamId, progress: &[(StreamId, usize)]) -> bool {
        self.unsent = self.unsent.take().filter(|_| self.sparse_rows.is_none()).and_then(|last| {
            let &(_, batches) = progress.iter().find(|(earlier, _)| *earlier == last.stream)?;
            Some(Unsent::new(stream, last.rows_after(batches, self.value.rows())?))
        });
        Probe::CopyResumed.hit_if(self.unsent.is_some())
    }

    /// Notes which version of a sparse shard the receiver has as a pass begins. If that is the newest, the pass is empty.
    pub fn note_received(&mut self, stream: StreamId, version: Option<Version>) {
        self.unsent.iter_mut().filter(|it| it.stream == stream).for_each(|it| it.packing_received = version);
    }

    /// Stops marking rows for a stream, or for any.
    pub fn close_stream(&mut self, stream: Option<StreamId>) {
        self.unsent.take_if(|unsent| stream.is_none_or(|stream| stream == unsent.stream));
    }

    /// How much the open stream's receiver lacks.
    pub fn unsent_bytes(&self) -> usize {
        match (&self.unsent, &self.sparse_rows) {
            (None, _) => 0,
            (Some(Unsent { packing_sent: (version, rows), .. }), Some(_)) => {
                let sent = if *version == Some(self.head) { *rows } else { 0 };
                self.value.rows().saturating_sub(sent) * self.value.row_bytes()
            }
            (Some(unsent), None) => unsent.rows.count(0..self.value.rows()) * self.value.row_bytes(),
        }
    }

    /// Takes about `bytes` of the unsent rows from `start` on, or `None` if this is not the open stream.
    pub fn take_unsent(&mut self, stream: StreamId, start: usize, bytes: usize) -> Option<Result<RowBatch>> {
        let unsent = self.unsent.as_mut().filter(|unsent| unsent.stream == stream)?;
        let width = self.value.row_bytes();
        if let Some(value) = self.sparse_rows.and(self.value.tensor()) {
            if start == 0 && !self.is_partly_written && unsent.packing_received == Some(self.head) {
                let (rows, values, exact) = (Tensor::scalar(0i64), value.slice_rows(0..0), Some(self.head));
                return Some(Ok(RowBatch { rows, values, next: None, exact, is_of_first_pass: false }));
            }
            let newest = || (value.clone(), (!self.is_partly_written).then_some(self.head));
            let (packing, version) = unsent.packing.take().filter(|_| start > 0).unwrap_or_else(newest);
            let (length, end) = (packing.rows(), packing.rows().min(start + (bytes / width).max(1)));
            let (values, next) = (packing.slice_rows(start..end), (end < length).then_some(end));
            let exact = version.filter(|_| next.is_none());
            (unsent.packing, unsent.packing_sent) = (next.map(|_| (packing, version)), (version, end));
            let rows = Tensor::from_slice(&[1, 2], &[start as i64, length as i64]);
            return Some(rows.map(|rows| RowBatch { rows, values, next, exact, is_of_first_pass: false }));
        }
        let (run, (rows, next)) = match unsent.rows.take_run(start, (bytes / width.max(1)).max(1)) {
            Some((run, next)) => (Some(run), (Vec::new(), next)),
            None => (None, unsent.rows.take(start, bytes.div_ceil(width + size_of::<i64>()))),
        };
        if start == 0 && !unsent.starts.is_empty() {
            unsent.earlier_batches += std::mem::take(&mut unsent.starts).len();
            unsent.taken = unsent.taken.cleared();
        }
        unsent.starts.push(start);
        unsent.taken.set_range(run.clone().unwrap_or_default());
        unsent.taken.set_each(&rows);
        let exact =
            (next.is_none() && unsent.rows.is_clear() && !self.is_partly_written).then_some(self.head);
        let is_of_first_pass = unsent.is_in_first_pass;
        unsent.is_in_first_pass &= next.is_some();
        let gather = || {
            let shape =
                [&[run.as_ref().map_or(rows.len(), |run| run.len())], self.value.row_shape()].concat();
            let mut values = Tensor::scratch(self.value.dtype(), &shape)?;
            let rows = if let Some(run) = run {
                self.value.copy(&Wanted::Range(run.clone()), values.bytes_mut())?;
                Tensor::scalar(run.start as i64)
            } else {
                self.value.copy(&Wanted::Ascending(&rows), values.bytes_mut())?;
                Tensor::from_slice(&[rows.len()], &Vec::from_iter(rows.iter().map(|&row| row as i64)))?
            };
            Ok(RowBatch { rows, values, next, exact, is_of_first_pass })
        };
        // Rows that were unmarked and not sent must not be taken for sent.
        Some(gather().inspect_err(|_| self.unsent = None))
    }
}
