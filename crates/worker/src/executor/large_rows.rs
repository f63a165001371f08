//! Reads, writes and sends that are too large for one turn.
//!
//! Only the executor's thread may touch a shard. So many rows are read or written in slices, and a new value for a whole shard is
//! worked out in the background on a stand-in, and then assigned.

use std::collections::VecDeque;

use stepwise_graph::UpdateKind;
use stepwise_graph::ops::{Outputs, Progress};
use stepwise_program::Action;
use stepwise_protocol::{Ticket, Version};
use stepwise_shard::{LargeUpdate, Shard, Value, Volume};
use stepwise_tensor::account::Reservation;
use stepwise_tensor::{DType, Result, Tensor, TensorError, cancel};

use super::loops::Work;
use super::search::SlicedSearch;
use crate::thresholds::{COPIED_BYTES, Thresholds};

/// The rough nanoseconds for each byte that is written to fresh memory.
const BYTE_NS: f64 = 0.4;
/// The rough nanoseconds for each row that is looked up, beside its bytes.
const ROW_NS: f64 = 10.0;

/// The work to do in place of `action`, if that would take more than `longest` nanoseconds on this version of this shard.
#[inline]
pub(super) fn instead_of(
    action: &Action,
    inputs: &mut Vec<Tensor>,
    (shard, version): (&mut Shard, Version),
    longest: f64,
) -> Option<Work> {
    let is_tensor = shard.settle();
    let (is_large, row_ns) = (is_long_to_copy(shard.value().size(), longest), row_ns(shard.value()));
    match (action, &mut inputs[..]) {
        (Action::ReadRows(_), [ids]) if ids.len() as f64 * row_ns > longest => {
            shard.read_ahead(ids);
            Some(Work::Rows(SlicedRead { ids: inputs.pop(), rows: None, done: 0 }))
        }
        (Action::Read(_) | Action::ReadUnlessKept(_), _)
            if shard.is_sparse() || !is_tensor || is_large && !shard.holds_whole(version) =>
        {
            Some(Work::Rows(SlicedRead::of_all(shard, version)))
        }
        (Action::Search(..), _) => Some(Work::Search(Box::new(SlicedSearch::new(std::mem::take(inputs))))),
        (Action::Write(_, updates), given) if !shard.is_sparse() => {
            let is_swap = matches!((&updates[..], &*given), ([UpdateKind::Assign], [x]) if x.bytes().len() == shard.value().size());
            let is_swap = is_swap && is_tensor && given[0].is_exclusive();
            // A spilled write moves all of a shard in memory to disk, however few rows it has.
            let is_spilled = given.iter().any(Tensor::is_spilled);
            if is_swap && !is_spilled {
                return None;
            }
            let is_in_place =
                is_swap || first_inputs(updates, given).all(|(kind, x)| is_scatter(kind) || x.is_spilled());
            let rows = listed_rows(updates, given);
            if is_large && (!is_in_place || shard.is_value_shared()) {
                if is_in_place && !is_spilled {
                    shard.write_beside_readers(rows);
                }
                if let Some(value) = shard.value().tensor() {
                    let stand_in = Shard::new(shard.rows().start, value.clone(), Version::default());
                    return Some(Work::NewValue(Some(Box::new(stand_in)), std::mem::take(inputs)));
                }
            }
            // Each update of the whole shard makes a copy of it, and the memory limit is only looked at between slices.
            let copies = updates.iter().filter(|&&kind| !is_scatter(kind)).count();
            let copied_bytes = if is_swap { 0 } else { copies * shard.value().size() };
            (is_spilled
                || copies > 0 && !is_tensor
                || rows as f64 * row_ns + copied_bytes as f64 * BYTE_NS > longest)
                .then(|| Work::Scatter(SlicedWrite::new(updates, std::mem::take(inputs))))
        }
        _ => None,
    }
}

/// How many ids the scatters of a write have in all.
fn listed_rows(updates: &[UpdateKind], inputs: &[Tensor]) -> usize {
    first_inputs(updates, inputs).filter(|&(kind, _)| is_scatter(kind)).map(|(_, ids)| ids.len()).sum()
}

/// Each update of a write, with its ids if it is a scatter, and otherwise with its value.
fn first_inputs<'a>(
    updates: &[UpdateKind],
    inputs: &'a [Tensor],
) -> impl Iterator<Item = (UpdateKind, &'a Tensor)> {
    updates.iter().scan(0, |position, &kind| {
        let first = inputs.get(*position)?;
        *position += 1 + usize::from(is_scatter(kind));
        Some((kind, first))
    })
}

/// Reserves the room that the shard's snapshots will need for a write that makes `version`.
#[inline]
pub(super) fn reserve_for_write(
    action: &Action,
    inputs: &[Tensor],
    (shard, version): (&mut Shard, Version),
) -> Result<()> {
    let Action::Write(_, updates) = action else { return Ok(()) };
    // Snapshots share the old value that a spilled write leaves, and any of a sparse shard's.
    let is_sparse = shard.is_sparse();
    let rows =
        || if is_sparse || inputs.iter().any(Tensor::is_spilled) { 0 } else { listed_rows(updates, inputs) };
    shard.reserve_for_snapshots(version, rows)
}

/// Whether an action makes a new value for a whole shard, which it may do from one scalar.
#[inline]
pub(super) fn replaces_whole(action: &Action) -> bool {
    matches!(action, Action::Write(_, updates) if !updates.iter().copied().all(is_scatter))
}

fn is_scatter(kind: UpdateKind) -> bool {
    matches!(kind, UpdateKind::ScatterAssign | UpdateKind::ScatterAdd)
}

fn is_long_to_copy(bytes: usize, longest: f64) -> bool {
    bytes as f64 * BYTE_NS > longest
}

fn row_ns(value: &Value) -> f64 {
    ROW_NS + value.row_bytes() as f64 * BYTE_NS
}

fn rows_a_slice(value: &Value, thresholds: &Thresholds) -> usize {
    1 + (thresholds.slice_ns / row_ns(value)) as usize
}

/// Whether sending a tensor would first copy it for more than `longest` nanoseconds.
#[inline]
pub(super) fn is_long_to_send(tensor: &Tensor, longest: f64) -> bool {
    is_long_to_copy(tensor.bytes().len(), longest) && !stepwise_tensor::is_in_pool(tensor.bytes())
}

/// The same values, where they can be sent with no further copy.
pub(super) fn ready_to_send(tensor: Tensor) -> Result<Tensor> {
    if stepwise_tensor::is_in_pool(tensor.bytes()) {
        return Ok(tensor);
    }
    let mut copy = Tensor::scratch(tensor.dtype(), tensor.shape())?;
    for (to, from) in copy.bytes_mut().chunks_mut(COPIED_BYTES).zip(tensor.bytes().chunks(COPIED_BYTES)) {
        cancel::check();
        to.copy_from_slice(from);
    }
    Ok(copy)
}

/// The value that a write gives a shard.
pub(super) fn new_value(mut stand_in: Shard, updates: &[UpdateKind], inputs: Vec<Tensor>) -> Result<Tensor> {
    // The stand-in lists the rows that it writes, and is not among the shards that are measured.
    let _scratch = Reservation::for_scratch(listed_rows(updates, &inputs) * size_of::<usize>())?;
    let (mut write, version) =
        (SlicedWrite::new(updates, inputs), Version { ticket: Ticket(1), ..Version::default() });
    while matches!(write.resume((&mut stand_in, None), version, &Thresholds::default())?, Progress::Paused) {
        cancel::check();
    }
    stand_in.value().to_tensor()
}

/// A write of many rows, part of the way through.
pub(super) struct SlicedWrite {
    updates: VecDeque<UpdateKind>,
    inputs: VecDeque<Tensor>,
    /// The update under way, if its rows or the shard's are on disk. It comes before `updates`.
    large: Option<Box<LargeUpdate>>,
}

impl SlicedWrite {
    fn new(updates: &[UpdateKind], inputs: Vec<Tensor>) -> Self {
        Self { updates: updates.iter().copied().collect(), inputs: inputs.into(), large: None }
    }

    /// Stages the next slice of `version`. With no disk, all that it replaces stays in memory.
    pub fn resume(
        &mut self,
        (shard, volume): (&mut Shard, Option<&Volume>),
        version: Version,
        thresholds: &Thresholds,
    ) -> Result<Progress> {
        let needs_all =
            || !self.updates.iter().copied().all(is_scatter) || self.inputs.iter().any(Tensor::is_spilled);
        if needs_all() && shard.unpack(thresholds.copied_bytes) {
            return Ok(Progress::Paused);
        }
        let most = rows_a_slice(shard.value(), thresholds);
        if self.large.is_none() {
            self.stage_next(shard, version, most, volume.is_some())?;
        }
        if let Some((update, volume)) = self.large.as_mut().zip(volume)
            && shard.stage_large_slice((volume, version), update, most, self.updates.is_empty())?
        {
            self.large = None;
        }
        if self.large.is_some() || !self.updates.is_empty() {
            return Ok(Progress::Paused);
        }
        Ok(Progress::Done(Outputs::from_buf([Tensor::scratch(DType::Bool, &[0])?])))
    }

    /// Stages up to `most` rows of the next update, or moves that update to `large`.
    fn stage_next(&mut self, shard: &mut Shard, version: Version, most: usize, has_disk: bool) -> Result<()> {
        let kind = self.updates.pop_front().expect("it is not resumed after its last slice");
        let count = self.inputs.len().min(1 + usize::from(is_scatter(kind)));
        let mut inputs: Vec<_> = self.inputs.drain(..count).collect();
        self.large = LargeUpdate::of(kind, &inputs, shard.value()).filter(|_| has_disk).map(Box::new);
        if self.large.is_some() {
            return Ok(());
        }
        let row_shape = shard.value().row_shape();
        // An update whose shapes are wrong goes whole, and the shard says what is wrong with it.
        if let [ids, x] = &mut inputs[..]
            && ids.len() > most
            && x.shape() == [ids.shape(), row_shape].concat()
            && x.dtype() == shard.value().dtype()
        {
            let rows = ids.len();
            let (all_ids, all_x) = (ids.reshaped(&[rows])?, x.reshaped(&[&[rows], row_shape].concat())?);
            (*ids, *x) = (all_ids.slice_rows(0..most), all_x.slice_rows(0..most));
            self.inputs.push_front(all_x.slice_rows(most..rows));
            self.inputs.push_front(all_ids.slice_rows(most..rows));
            self.updates.push_front(kind);
        }
        shard.stage_slice(version, &[kind], &mut inputs, self.updates.is_empty())
    }
}

/// A read of many rows, part of the way through.
pub(super) struct SlicedRead {
    /// With none, it reads the whole shard.
    ids: Option<Tensor>,
    rows: Option<Tensor>,
    done: usize,
}

impl SlicedRead {
    /// It has nothing left to do if the shard can give or lend its own tensor.
    fn of_all(shard: &mut Shard, version: Version) -> Self {
        let is_whole = !shard.is_sparse() && shard.holds_whole(version);
        let rows = if is_whole { shard.read(version) } else { shard.lend(version) };
        Self { ids: None, done: rows.as_ref().map_or(0, Tensor::rows), rows }
    }

    /// Reads the next slice. The shard holds `version` for as long as the step that needs it is running.
    pub fn resume(
        &mut self,
        shard: &mut Shard,
        version: Version,
        thresholds: &Thresholds,
    ) -> Result<Progress> {
        const AWAITED: &str = "the version was awaited";
        if self.ids.is_none() && self.rows.is_none() {
            if shard.unpack(thresholds.copied_bytes) {
                return Ok(Progress::Paused);
            }
            *self = Self::of_all(shard, version);
        }
        let (value, width) = (shard.value(), shard.value().row_bytes());
        let (count, most) = match &self.ids {
            Some(ids) => (ids.len(), rows_a_slice(value, thresholds)),
            None => (shard.rows().len(), thresholds.copied_bytes.div_ceil(width.max(1))),
        };
        if let Some(lent) = self.rows.take_if(|_| self.done == count) {
            return Ok(Progress::Done(Outputs::from_buf([lent])));
        }
        let rows = match (&mut self.rows, &self.ids) {
            (Some(rows), _) => rows,
            (none, Some(ids)) => {
                none.insert(Tensor::scratch(value.dtype(), &[ids.shape(), value.row_shape()].concat())?)
            }
            (none, None) if shard.is_sparse() => {
                none.insert(Tensor::scratch(value.dtype(), &[&[count], value.row_shape()].concat())?)
            }
            (none, None) => none.insert(value.room_for_all()?),
        };
        let slice = self.done..count.min(self.done + most);
        let out = &mut rows.bytes_mut()[slice.start * width..slice.end * width];
        if let Some(ids) = &self.ids {
            let ids = ids.reshaped(&[count])?.slice_rows(slice.clone());
            out.copy_from_slice(shard.read_rows(version, &ids).expect(AWAITED)?.bytes());
        } else {
            let first = shard.rows().start;
            shard
                .copy_range(version, first + slice.start..first + slice.end, out)
                .ok_or_else(|| TensorError::Invalid("the shard could not be read".into()))?;
        }
        self.done = slice.end;
        Ok(if slice.end < count {
            Progress::Paused
        } else {
            Progress::Done(Outputs::from_iter(self.rows.take()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::charges::{IDS, assert_charged, distinct_ids};

    #[test]
    fn a_write_to_a_stand_in_is_charged_before_it_allocates() {
        let flags = || Tensor::zeros(DType::Bool, &[IDS]).unwrap();
        let (stand_in, inputs) = (Shard::new(0, flags(), Version::default()), vec![distinct_ids(), flags()]);
        assert_charged("a write", || new_value(stand_in, &[UpdateKind::ScatterAssign], inputs));
    }
}
