//! A shard's part in a search for a table's best rows, a slice at a time. It leaves the rows on disk where they are.

use stepwise_graph::ops::{BestRows, Ids, Outputs, Progress, Search};
use stepwise_protocol::Version;
use stepwise_shard::Shard;
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure};

/// So many buckets' ids are gone through at a time.
const BUCKETS_A_SLICE: usize = 1 << 16;

/// One that is part of the way through.
#[derive(Default)]
pub(super) struct SlicedSearch {
    inputs: Vec<Tensor>,
    /// It has seen the rows before this one.
    next: usize,
    listed: Ids,
    best: Option<[Tensor; 2]>,
}

fn read(shard: &Shard, version: Version, ids: &[i64]) -> Result<Tensor> {
    let value = shard.value();
    let mut rows = Tensor::scratch(value.dtype(), &[&[ids.len()], value.row_shape()].concat())?;
    let copied = shard.copy_listed(version, ids, rows.bytes_mut());
    copied.map(|()| rows).ok_or_else(|| TensorError::Invalid("the shard could not be read".into()))
}

impl SlicedSearch {
    pub fn new(inputs: Vec<Tensor>) -> Self {
        Self { inputs, ..Self::default() }
    }

    /// Does the next slice. The shard holds `version` for as long as the step that needs it is running.
    pub fn resume(&mut self, search: &Search, shard: &Shard, version: Version) -> Result<Progress> {
        let (start, end) = (self.next.max(shard.rows().start), shard.rows().end);
        match search {
            Search::Keys(op, buckets) => {
                self.next = end.min(start + BUCKETS_A_SLICE);
                // A bucket that has never been written has no key.
                let stored = shard.stored_ids(start..self.next);
                op.list(stored.iter().copied(), &read(shard, version, &stored)?, *buckets, &mut self.listed)?;
                Ok(if self.next < end {
                    Progress::Paused
                } else {
                    Progress::Done([self.listed.to_tensor()?].into())
                })
            }
            Search::Rows(op) => {
                let [queries, lists @ ..] = &self.inputs[..] else { unreachable!("a search has queries") };
                ensure!(
                    queries.shape().len() == 2 && lists.iter().all(|it| it.dtype() == DType::I64),
                    "its inputs do not fit"
                );
                let (most, own) =
                    (op.slice_rows(queries, shard.value().row_bytes()), start as i64..end as i64);
                let listed = lists
                    .iter()
                    .map(Tensor::values::<i64>)
                    .flat_map(|ids| &ids[ids.partition_point(|&id| id < own.start)..]);
                let ids: Vec<i64> = match lists {
                    [] => own.take(most).collect(),
                    _ => listed.copied().take_while(|id| own.contains(id)).take(most).collect(),
                };
                let best = self.best.take().map_or_else(|| BestRows::none(queries), Ok)?;
                let Some(&last) = ids.last() else { return Ok(Progress::Done(Outputs::from_iter(best))) };
                let rows = read(shard, version, &ids)?;
                self.best =
                    Some(op.improve(best, queries, &Tensor::from_slice(&[ids.len()], &ids)?, &rows)?);
                self.next = last as usize + 1;
                Ok(Progress::Paused)
            }
        }
    }
}
