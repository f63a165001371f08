//! Lets a step read a whole shard while others write its rows, with no copy of it for either.
//!
//! The reader gets the shard's own tensor. The rows that differ from that are kept in a [layer](super::layer) until it lets go.

use stepwise_protocol::Version;
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::Tensor;

use super::past::Overwritten;
use super::wanted::Wanted;
use super::{Shard, Value};

/// Up to one row in this many is put beside a tensor at once. For more, it is copied.
const BESIDE_READER_SHARE: usize = 16;

impl Shard {
    /// Whether its newest version is just one tensor, once any rows that were kept beside that have gone into it.
    #[inline]
    pub fn settle(&mut self) -> bool {
        self.value.settle();
        self.value.tensor().is_some()
    }

    /// Does about so many bytes of making it one tensor, if it is [packed](Value::packed). False if there was nothing to do.
    #[inline]
    pub fn unpack(&mut self, bytes: usize) -> bool {
        self.value.unpack(bytes).unwrap_or(false)
    }

    /// Whether a write in place would have to copy the whole value first.
    pub fn is_value_shared(&mut self) -> bool {
        self.value.tensor_mut().is_some_and(|tensor| !tensor.is_exclusive())
    }

    /// Leaves a shared value to its readers, if the write that is to come has few enough `rows`.
    pub fn write_beside_readers(&mut self, rows: usize) {
        if rows <= self.value.rows() / BESIDE_READER_SHARE && self.is_value_shared() {
            let shared = self.value.tensor().cloned();
            if let Some(layered) = shared.and_then(|it| Value::over(it).ok()) {
                Probe::WriteLaidOverReader.hit();
                self.value = layered;
            }
        }
    }

    /// An older `version` whole, made by undoing the writes since in the shard's own tensor. `None` if those are of too many
    /// rows, or another reader has that tensor.
    pub fn lend(&mut self, version: Version) -> Option<Tensor> {
        (self.settle() && !self.is_value_shared() && !self.is_sparse()).then_some(())?;
        let (newer, snapshot) = self.past(version)?;
        let most = self.value.rows() / BESIDE_READER_SHARE;
        let mut rows = snapshot.map_or(Some(Vec::new()), |kept| kept.listed_rows(most))?;
        for overwritten in self.overwritten_since(newer) {
            let Overwritten::Rows { rows: written, .. } = overwritten else { return None };
            (rows.len() + written.len() <= most).then(|| rows.extend(written))?;
        }
        rows.sort_unstable();
        rows.dedup();
        let width = self.value.row_bytes();
        (most > 0 && width > 0 && self.value.rows() <= 1 << 32).then_some(())?;
        let mut newest = vec![0; rows.len() * width];
        self.value.copy(&Wanted::Ascending(&rows), &mut newest).ok()?;

        let mut old = std::mem::take(&mut self.value);
        self.overwritten_since(newer).for_each(|overwritten| old.undo(overwritten));
        self.past(version).and_then(|(_, snapshot)| snapshot).inspect(|kept| kept.put_back(&mut old));
        let old = old.tensor().expect("it was one").clone();
        self.value = Value::over(old.clone()).expect("it has rows, and not too many");
        self.value.put(rows.into_iter().zip(newest.chunks_exact(width)));
        Probe::OldVersionLent.hit();
        Some(old)
    }
}
