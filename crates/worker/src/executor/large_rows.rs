//! Reads and writes of a shard that are too large for one turn.
//!
//! Only the executor's thread may touch a shard. So many rows are read in slices, and a new value for a whole shard is
//! worked out in the background on a stand-in, and then assigned.

use stepwise_graph::UpdateKind;
use stepwise_graph::ops::{Outputs, Progress};
use stepwise_program::Action;
use stepwise_protocol::{Ticket, Version};
use stepwise_shard::Shard;
use stepwise_tensor::{Result, Tensor};

use super::loops::Work;

/// Nanoseconds for each byte that is written to fresh memory, and for each row that is looked up.
const BYTE_NS: f64 = 0.4;
const ROW_NS: f64 = 10.0;
/// The nanoseconds of one slice of a read.
const SLICE_NS: f64 = 200e3;

/// The work to do in place of `action`, if that would take more than `longest` nanoseconds on this shard.
#[inline]
pub(super) fn instead_of(
    action: &Action,
    inputs: &mut Vec<Tensor>,
    shard: &Shard,
    longest: f64,
) -> Option<Work> {
    let value = shard.value();
    match (action, &mut inputs[..]) {
        (Action::ReadRows(_), [ids]) if ids.len() as f64 * row_ns(value) > longest => {
            Some(Work::Rows(SlicedRead { ids: inputs.pop()?, rows: None, done: 0 }))
        }
        (Action::Write(_, updates), given) if value.bytes().len() as f64 * BYTE_NS > longest => {
            let is_swap =
                matches!((&updates[..], given), ([UpdateKind::Assign], [x]) if x.len() == value.len());
            let is_whole = updates.iter().any(|kind| matches!(kind, UpdateKind::Assign | UpdateKind::Add));
            if !is_whole || (is_swap && inputs[0].is_exclusive()) {
                return None;
            }
            let stand_in = Shard::new(shard.rows().start, value.clone(), Version::default());
            Some(Work::NewValue(Some(Box::new(stand_in)), std::mem::take(inputs)))
        }
        _ => None,
    }
}

fn row_ns(value: &Tensor) -> f64 {
    ROW_NS + value.row_bytes() as f64 * BYTE_NS
}

/// The value that a write gives a shard.
pub(super) fn new_value(
    mut stand_in: Shard,
    updates: &[UpdateKind],
    inputs: &mut [Tensor],
) -> Result<Tensor> {
    stand_in.stage(Version { ticket: Ticket(1), ..Version::default() }, updates, inputs)?;
    Ok(stand_in.into_value())
}

/// A read of many rows, part of the way through.
pub(super) struct SlicedRead {
    ids: Tensor,
    rows: Option<Tensor>,
    done: usize,
}

impl SlicedRead {
    /// Reads the next slice. The shard holds `version` for as long as the step that needs it is running.
    pub fn resume(&mut self, shard: &Shard, version: Version) -> Result<Progress> {
        let (value, count) = (shard.value(), self.ids.len());
        let rows = match &mut self.rows {
            Some(rows) => rows,
            none => {
                none.insert(Tensor::scratch(value.dtype(), &[self.ids.shape(), value.row_shape()].concat())?)
            }
        };
        let end = count.min(self.done + 1 + (SLICE_NS / row_ns(value)) as usize);
        let ids = self.ids.reshaped(&[count])?.slice_rows(self.done..end);
        let slice = shard.read_rows(version, &ids).expect("the version was awaited")?;
        rows.bytes_mut()[self.done * value.row_bytes()..][..slice.bytes().len()]
            .copy_from_slice(slice.bytes());
        self.done = end;
        Ok(if end < count { Progress::Paused } else { Progress::Done(Outputs::from_iter(self.rows.take())) })
    }
}
