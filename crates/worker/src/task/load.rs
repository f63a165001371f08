//! Making a shard where it lives, from its initializer or from a checkpoint's parts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::task::Poll;

use stepwise_protocol::control::{ChoreError, Recipe, Source};
use stepwise_protocol::{Part, Piece, Rows};
use stepwise_tensor::Tensor;

use super::TaskOutput;
use super::chores::{PartId, SLICE_BYTES, invalid};

/// Parts asked for and not yet laid down, at most.
const READ_AHEAD: usize = 6;
/// The leader hears of a load's progress each time that this much more has been laid down. That is how it tells a slow
/// store from one that has stopped.
const NEWS_BYTES: usize = 64 << 20;
const NEWS_BYTES_OF_PARTS: usize = 4 << 20;

pub(super) struct Load {
    source: Source,
    whole_shape: Vec<usize>,
    rows: Range<usize>,
    value: Tensor,
    /// The ranges of rows that have been given values.
    covered: Vec<Range<usize>>,
    /// How many parts have been asked for, and how many laid down.
    asked: usize,
    laid: usize,
    arrived: BTreeMap<usize, Result<Piece, ChoreError>>,
    /// Those that the store has failed, to be asked for again when the load goes on.
    failed: Vec<usize>,
    /// Laid down since the leader last heard.
    untold_bytes: usize,
}

impl Load {
    pub(super) fn new(
        Recipe { dtype, shape: whole_shape, rows, mut source }: Recipe,
    ) -> Result<Self, ChoreError> {
        let mut shape = whole_shape.clone();
        shape.first_mut().into_iter().for_each(|length| *length = rows.len());
        let value = Tensor::private(dtype, &shape).map_err(invalid)?;
        if let Source::Parts(parts) = &mut source {
            parts.retain(|part| concerns(part, &rows));
        }
        let (covered, arrived, failed) = Default::default();
        Ok(Self {
            source,
            whole_shape,
            rows,
            value,
            covered,
            asked: 0,
            laid: 0,
            arrived,
            failed,
            untold_bytes: 0,
        })
    }

    /// Whether this recipe would have it do just what it is doing.
    pub(super) fn follows(&self, Recipe { rows, source, .. }: &Recipe) -> bool {
        *rows == self.rows
            && match (source, &self.source) {
                (Source::Parts(parts), Source::Parts(own)) => {
                    parts.iter().filter(|part| concerns(part, rows)).eq(own)
                }
                _ => *source == self.source,
            }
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
        self.asked == self.laid || !self.failed.is_empty() || self.arrived.contains_key(&self.laid)
    }

    /// How many thousandths are done, if that is worth telling.
    pub(super) fn take_news(&mut self) -> Option<u16> {
        let worth = if matches!(self.source, Source::Parts(_)) { NEWS_BYTES_OF_PARTS } else { NEWS_BYTES };
        self.untold_bytes = (self.untold_bytes >= worth).then_some(0)?;
        let bytes = |parts: &[Part]| parts.iter().map(|part| part.bytes as f64).sum::<f64>();
        let share = match &self.source {
            Source::Parts(parts) => bytes(&parts[..self.laid]) / bytes(parts),
            Source::Initializer(_) => {
                (self.covered.last()?.end - self.rows.start) as f64 / self.rows.len() as f64
            }
        };
        Some((share * 1000.0) as u16)
    }

    /// Does one slice. In the end it gives the shard's first row and its value. It can go on after the store has failed.
    pub(super) fn advance(
        &mut self,
        job: u64,
        outputs: &mut Vec<TaskOutput>,
    ) -> Poll<Result<(usize, Tensor), ChoreError>> {
        match &self.source {
            Source::Initializer(init) => {
                let start = self.covered.pop().map_or(self.rows.start, |done| done.end);
                let end = self.rows.end.min(start + SLICE_BYTES.div_ceil(self.value.row_bytes().max(1)));
                let values = init.rows(self.value.dtype(), &self.whole_shape, start..end).map_err(invalid)?;
                self.lay(&Piece { rows: Rows::Range(start..end), values }).map_err(ChoreError::Invalid)?;
                if end < self.rows.end {
                    return Poll::Pending;
                }
            }
            Source::Parts(parts) => {
                let (count, current) = (parts.len(), parts.get(self.laid).map(|part| part.path.clone()));
                let until = count.min(self.laid + READ_AHEAD);
                let ask =
                    |position: usize| TaskOutput::ReadPart(PartId { job, position }, parts[position].clone());
                outputs.extend(self.failed.drain(..).chain(self.asked..until).map(ask));
                self.asked = until;
                if let (Some(path), Some(piece)) = (current, self.arrived.remove(&self.laid)) {
                    let piece = piece.inspect_err(|_| self.failed.push(self.laid))?;
                    self.lay(&piece).map_err(|why| ChoreError::Damaged(format!("the part {path} {why}")))?;
                    self.laid += 1;
                }
                if self.laid < count {
                    return Poll::Pending;
                }
                self.check_coverage()?;
            }
        }
        Poll::Ready(Ok((self.rows.start, std::mem::replace(&mut self.value, Tensor::scalar(0u8)))))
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
        let (own, width) = (self.rows.clone(), values.row_bytes());
        let (to, from) = (self.value.bytes_mut(), values.bytes());
        match rows {
            Rows::Range(range) => {
                let shared = range.start.max(own.start)..range.end.min(own.end);
                let bytes = |first: usize| (shared.start - first) * width..(shared.end - first) * width;
                if !shared.is_empty() {
                    copy_into_new_pages(&mut to[bytes(own.start)], &from[bytes(range.start)]);
                    self.covered.push(shared);
                }
                Ok(())
            }
            Rows::Listed(ids) => {
                let mut positions = 0..;
                let copy = |id| {
                    if let (Some(position), Ok(row)) = (positions.next(), usize::try_from(id))
                        && own.contains(&row)
                    {
                        to[(row - own.start) * width..][..width]
                            .copy_from_slice(&from[position * width..][..width]);
                    }
                    Ok(())
                };
                ids.for_each_id(copy).map_err(|error| error.to_string())
            }
        }
    }

    fn check_coverage(&mut self) -> Result<(), ChoreError> {
        self.covered.sort_by_key(|range| range.start);
        let extend =
            |end: usize, range: &Range<usize>| if range.start <= end { end.max(range.end) } else { end };
        match self.covered.iter().fold(self.rows.start, extend) {
            end if end >= self.rows.end => Ok(()),
            row => Err(ChoreError::Damaged(format!("no part of the checkpoint holds row {row}"))),
        }
    }
}

fn concerns(part: &Part, rows: &Range<usize>) -> bool {
    part.span.start < rows.end && rows.start < part.span.end
}

/// A page's first touch costs more than the copy, and one thread's worth of it is slower than a good disk.
fn copy_into_new_pages(to: &mut [u8], from: &[u8]) {
    const THREAD_BYTES: usize = 4 << 20;
    let threads = (from.len() / THREAD_BYTES).saturating_sub(1).min(7);
    let stretches = Mutex::new(to.chunks_mut(THREAD_BYTES).zip(from.chunks(THREAD_BYTES)));
    let next = || stretches.lock().expect("nothing panics while it is held").next();
    let copy = || std::iter::from_fn(next).for_each(|(to, from)| to.copy_from_slice(from));
    std::thread::scope(|scope| {
        // If no thread can be had, this one does it all.
        (0..threads).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, copy)));
        copy();
    });
}
