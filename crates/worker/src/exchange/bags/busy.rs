//! Sums the gradients of the ids that many bags name, for a few sources at a time.
//!
//! Taken id by id, each term would be a row of some other source, and so a miss in the cache. A few sources' rows stay there while all the
//! busy ids pass. Those sources are one subtree of the replicas, so no bit changes.

use stepwise_tensor::cancel::Counter;
use stepwise_tensor::{DType, Result, Tensor, copy_row, prefetch, vectorized};

use crate::exchange::tree::Tree;
use crate::exchange::{cores_for_rows, cut, tree_sum};

/// The sources whose bags' gradients are summed together have at most about this many bytes of them.
const GROUP_BYTES: usize = 256 << 10;
/// An id is busy if it has this many mentions for each group of sources.
const MENTIONS_A_GROUP: usize = 2;
/// How many busy ids ahead their mentions are fetched.
const IDS_AHEAD: usize = 8;

/// A route's sources, in aligned subtrees.
pub(super) struct Groups<'a> {
    leaves: &'a [u32],
    /// The first source of each, and then the number of sources.
    bounds: Vec<u32>,
}

impl<'a> Groups<'a> {
    /// For sources whose gradients have so many bytes in all.
    pub fn new(leaves: &'a [u32], bytes: usize) -> Self {
        let height = (GROUP_BYTES * leaves.len() / bytes.max(1)).clamp(1, u32::MAX as usize).ilog2();
        let is_bound =
            |&at: &usize| at == 0 || at == leaves.len() || leaves[at - 1] >> height != leaves[at] >> height;
        Self { leaves, bounds: (0..=leaves.len()).filter(is_bound).map(|at| at as u32).collect() }
    }

    fn count(&self) -> usize {
        self.bounds.len() - 1
    }

    /// An id with more mentions than this is busy. None is, if all the rows fit in the cache.
    pub fn most_for_quiet_ids(&self) -> usize {
        if self.count() > 1 { MENTIONS_A_GROUP * self.count() } else { usize::MAX }
    }

    /// Fills the busy ids' rows of `sums`. The row of a mention is the start of its `term`.
    pub fn sum_busy_ids<'t>(
        &self,
        starts: &[u32],
        mentions: &[[u32; 2]],
        width: usize,
        term: impl Fn([u32; 2]) -> &'t [f32] + Copy + Sync,
        sums: &mut [f32],
    ) -> Result<()> {
        let all = starts.windows(2).map(|own| &mentions[own[0] as usize..own[1] as usize]);
        let (most, rows) = (self.most_for_quiet_ids(), sums.chunks_exact_mut(width.max(1)));
        let (busy, rows): (Vec<_>, Vec<_>) = all.zip(rows).filter(|(own, _)| own.len() > most).unzip();
        if busy.is_empty() {
            return Ok(());
        }
        let mut partials = Tensor::scratch(DType::F32, &[self.count(), busy.len() * width])?;
        let pieces = self.bounds.windows(2).zip(partials.values_mut().chunks_exact_mut(busy.len() * width));
        cores_for_rows(busy.iter().map(|own| own.len()).sum(), width).share(pieces, |pieces| {
            // Where each id's mentions are guessed to start, which is right if this thread took the group before.
            let mut cursors = vec![0; busy.len()];
            for (sources, partials) in pieces {
                let group = Group { leaves: self.leaves, sources: [sources[0], sources[1]], busy: &busy };
                vectorized(
                    #[inline(always)]
                    || match width {
                        16 => group.sum::<16>(16, term, &mut cursors, partials),
                        32 => group.sum::<32>(32, term, &mut cursors, partials),
                        _ => group.sum::<64>(width, term, &mut cursors, partials),
                    },
                );
            }
            Ok(())
        })?;
        let leaves =
            Vec::from_iter(self.bounds[..self.count()].iter().map(|&first| self.leaves[first as usize]));
        let totals = tree_sum(&leaves, &Vec::from_iter(cut(&partials, leaves.iter().map(|_| 1))))?;
        rows.into_iter()
            .zip(totals.values().chunks_exact(width))
            .for_each(|(row, total)| copy_row(row, total));
        Ok(())
    }
}

struct Group<'a> {
    leaves: &'a [u32],
    /// Its first source, and the one after its last.
    sources: [u32; 2],
    /// All the mentions of each busy id.
    busy: &'a [&'a [[u32; 2]]],
}

impl Group<'_> {
    #[inline(always)]
    fn sum<'t, const COLUMNS: usize>(
        &self,
        width: usize,
        term: impl Fn([u32; 2]) -> &'t [f32] + Copy,
        cursors: &mut [usize],
        partials: &mut [f32],
    ) {
        let (mut tree, mut covered, [first, end]) =
            (Tree::<f32, COLUMNS>::new(), Counter::default(), self.sources);
        for (id, (own, partial)) in self.busy.iter().zip(partials.chunks_exact_mut(width)).enumerate() {
            if let Some(later) = self.busy.get(id + IDS_AHEAD) {
                let coming = &later[cursors[id + IDS_AHEAD]..];
                prefetch(bytemuck::cast_slice(&coming[..coming.len().min(IDS_AHEAD)]));
            }
            let (before, rest) = own.split_at(cursors[id]);
            let is_earlier = |&[source, _]: &[u32; 2]| source < first;
            let is_right = before.last().is_none_or(is_earlier) && !rest.first().is_some_and(is_earlier);
            let start = if is_right { cursors[id] } else { own.partition_point(is_earlier) };
            cursors[id] = start + own[start..].iter().take_while(|&&[source, _]| source < end).count();
            covered.add((1 + cursors[id] - start) * width);
            if start == cursors[id] {
                // Adding this zero changes nothing.
                partial.fill(-0.0);
                continue;
            }
            tree.sum(
                partial,
                start..cursors[id],
                #[inline(always)]
                |at| (self.leaves[own[at][0] as usize], &term(own[at])[..width]),
            );
        }
    }
}
