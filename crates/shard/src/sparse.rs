//! The shard of a sparse variable, which stores only the rows that are not blank.
//!
//! Its value is a *packing*: one tensor with those rows in order of id, then padding, their ids and their count. Every update
//! replaces the packing whole. So versions, snapshots and undoing are those of any value that is assigned whole.

use std::ops::Range;

use stepwise_graph::{UpdateKind, blank};
use stepwise_protocol::{Rows, Version};
use stepwise_tensor::{DType, Result, Tensor, TensorError, copy_row, ensure, sum};

use super::Shard;
use super::bitmap::Bitmap;
use super::inputs::expect;
use super::past::Overwritten;

/// The size of an id, and of the count, in a packing.
const WORD_BYTES: usize = size_of::<u64>();

/// The rows in a packing.
#[derive(Clone, Copy)]
pub struct Packing<'a> {
    tensor: &'a Tensor,
    ids: &'a [[u8; WORD_BYTES]],
}

/// A row and its id.
type Entry<'a> = (usize, &'a [u8]);

fn number(word: &[u8; WORD_BYTES]) -> usize {
    u64::from_le_bytes(*word) as usize
}

/// Packs entries whose ids ascend.
fn pack(dtype: DType, row_shape: &[usize], entries: &[Entry]) -> Result<Tensor> {
    let (count, width) = (entries.len(), Tensor::bytes_for(dtype, row_shape)?);
    ensure!(width > 0, "the rows of a sparse variable cannot be empty");
    let word_bytes = (count + 1) * WORD_BYTES;
    let mut tensor = Tensor::scratch(dtype, &[&[count + word_bytes.div_ceil(width)], row_shape].concat())?;
    let (rows, rest) = tensor.bytes_mut().split_at_mut(count * width);
    rows.chunks_exact_mut(width).zip(entries).for_each(|(to, (_, row))| copy_row(to, row));
    let (padding, words) = rest.split_at_mut(rest.len() - word_bytes);
    padding.fill(0);
    let numbers = entries.iter().map(|&(id, _)| id).chain([count]);
    words.as_chunks_mut().0.iter_mut().zip(numbers).for_each(|(to, it)| *to = (it as u64).to_le_bytes());
    Ok(tensor)
}

impl<'a> Packing<'a> {
    /// One with no rows.
    pub fn empty(dtype: DType, row_shape: &[usize]) -> Result<Tensor> {
        pack(dtype, row_shape, &[])
    }

    /// Reads a tensor that this module has made.
    pub fn of(tensor: &'a Tensor) -> Self {
        let (count, words) = tensor.bytes().as_rchunks().1.split_last().expect("it ends in a count");
        Self { tensor, ids: &words[words.len() - number(count)..] }
    }

    /// The rows of several that lie within a range. The packings ascend, and there is at least one.
    pub fn join(packings: &[Self], rows: &Range<usize>) -> Result<Tensor> {
        packings[0].repack(&Vec::from_iter(packings.iter().flat_map(|it| it.within(rows.clone()))))
    }

    /// This one, after those of some rows that lie in `own` have been assigned.
    pub fn overlaid(self, rows: &Rows, values: &Tensor, own: &Range<usize>) -> Result<Tensor> {
        let ids = match rows {
            Rows::Range(range) => range.clone().collect(),
            Rows::Listed(ids) => numbers_of(ids)?,
        };
        let given = ids.into_iter().zip(values.bytes().chunks_exact(self.tensor.row_bytes()));
        self.assigned(given.filter(|(id, _)| own.contains(id)).collect())
    }

    pub(super) fn ids(self) -> impl Iterator<Item = usize> {
        self.ids.iter().map(number)
    }

    /// Copies the rows with these ids into `out`.
    pub(super) fn gather(self, ids: impl Iterator<Item = usize>, out: &mut [u8]) {
        blank::fill(self.tensor.dtype(), out);
        for (id, to) in ids.zip(out.chunks_exact_mut(self.tensor.row_bytes())) {
            self.within(id..id + 1).for_each(|(_, row)| copy_row(to, row));
        }
    }

    /// Copies consecutive rows into `out`.
    pub(super) fn spread(self, rows: Range<usize>, out: &mut [u8]) {
        blank::fill(self.tensor.dtype(), out);
        for (id, row) in self.within(rows.clone()) {
            copy_row(&mut out[(id - rows.start) * row.len()..][..row.len()], row);
        }
    }

    fn within(self, rows: Range<usize>) -> impl Iterator<Item = Entry<'a>> {
        let (first, width) =
            (self.ids.partition_point(|id| number(id) < rows.start), self.tensor.row_bytes());
        let ids = self.ids[first..].iter().map(number).take_while(move |&id| id < rows.end);
        ids.zip(self.tensor.bytes()[first * width..].chunks_exact(width))
    }

    /// The last entry for an id wins.
    fn assigned(self, mut entries: Vec<Entry<'a>>) -> Result<Tensor> {
        entries.splice(..0, self.within(0..usize::MAX));
        entries.sort_by_key(|&(id, _)| id);
        entries.dedup_by(|later, kept| (later.0 == kept.0).then(|| *kept = *later).is_some());
        entries.retain(|(_, row)| !blank::is_blank(self.tensor.dtype(), row));
        self.repack(&entries)
    }

    fn repack(self, entries: &[Entry]) -> Result<Tensor> {
        pack(self.tensor.dtype(), self.tensor.row_shape(), entries)
    }
}

/// A negative id comes out beyond any row.
fn numbers_of(ids: &Tensor) -> Result<Vec<usize>> {
    let mut numbers = Vec::with_capacity(ids.len());
    ids.for_each_id(|id| {
        numbers.push(id as usize);
        Ok(())
    })?;
    Ok(numbers)
}

/// The ids and the values of the rows in a packing, which shares their memory.
fn unpack(tensor: &Tensor) -> Result<[Tensor; 2]> {
    let packing = Packing::of(tensor);
    let mut ids = Tensor::scratch(DType::I64, &[packing.ids.len()])?;
    ids.values_mut().iter_mut().zip(packing.ids()).for_each(|(to, id)| *to = id as i64);
    Ok([ids, tensor.slice_rows(0..packing.ids.len())])
}

impl Shard {
    /// A shard of a sparse variable that holds only `version`.
    pub fn sparse(rows: Range<usize>, packing: Tensor, version: Version) -> Self {
        Self {
            sparse_rows: Some(rows.len()),
            ..Self::loaded(rows.start, packing.into(), version, Bitmap::default())
        }
    }

    /// Whether its [value](Self::value) is a [`Packing`].
    pub fn is_sparse(&self) -> bool {
        self.sparse_rows.is_some()
    }

    /// Its newest version. Panics unless it is sparse.
    pub fn packing(&self) -> Packing<'_> {
        Packing::of(self.value.tensor().filter(|_| self.is_sparse()).expect("the shard is sparse"))
    }

    fn replace_packing(&mut self, new: Tensor) -> Overwritten {
        Overwritten::Whole(std::mem::replace(self.value.tensor_mut().expect("the shard is sparse"), new))
    }

    /// Whether it is sparse, and its newest version stores no row.
    pub fn is_blank(&self) -> bool {
        self.is_sparse() && self.packing().ids.is_empty()
    }

    /// The ascending ids and the values of the rows that are not blank in `version`, or `None` if it does not hold that.
    pub fn list_rows(&self, version: Version) -> Option<Result<[Tensor; 2]>> {
        let Some(value) = self.read(version) else {
            return self.holds(version).then(|| Err(super::unreadable()));
        };
        if self.is_sparse() {
            return Some(unpack(&value));
        }
        let none = Packing::empty(value.dtype(), value.row_shape());
        let all = Rows::Range(self.rows());
        Some(none.and_then(|none| unpack(&Packing::of(&none).overlaid(&all, &value, &self.rows())?)))
    }

    /// As [`Self::update`].
    pub(super) fn update_sparse<'a>(
        &mut self,
        kind: UpdateKind,
        mut next: impl FnMut() -> Result<&'a mut Tensor>,
    ) -> Result<Overwritten> {
        let (dtype, own, old) = (self.value.dtype(), self.rows(), self.packing());
        let (row_shape, width) = (self.value.row_shape(), self.value.row_bytes());
        let (ids, x) = match kind {
            UpdateKind::ScatterAssign | UpdateKind::ScatterAdd => {
                let (ids, x) = (next()?, next()?);
                expect(x, dtype, &[ids.shape(), row_shape].concat())?;
                (numbers_of(ids)?, x.clone())
            }
            _ => match &*next()? {
                x if !x.shape().is_empty() => {
                    expect(x, dtype, &[&[own.len()], row_shape].concat())?;
                    (own.clone().collect(), x.clone())
                }
                x if kind == UpdateKind::Assign
                    && x.dtype() == dtype
                    && blank::is_blank(dtype, x.bytes()) =>
                {
                    let none = old.repack(&[])?;
                    return Ok(self.replace_packing(none));
                }
                x => {
                    expect(x, dtype, &[])?;
                    let mut all = Tensor::scratch(dtype, &[&[own.len()], row_shape].concat())?;
                    all.bytes_mut()
                        .chunks_exact_mut(dtype.size())
                        .for_each(|to| to.copy_from_slice(x.bytes()));
                    (own.clone().collect(), all)
                }
            },
        };
        if let Some(&id) = ids.iter().find(|id| !own.contains(id)) {
            return Err(TensorError::OutOfRange { index: id as i64, size: own.end });
        }
        let new = match kind {
            UpdateKind::Add | UpdateKind::ScatterAdd => added(old, &ids, &x)?,
            _ => old.assigned(ids.into_iter().zip(x.bytes().chunks_exact(width)).collect())?,
        };
        Ok(self.replace_packing(new))
    }
}

/// A packing, after each of these ids has gained its row of `terms`, in order.
fn added(old: Packing, ids: &[usize], terms: &Tensor) -> Result<Tensor> {
    let (dtype, width, mut distinct) = (terms.dtype(), old.tensor.row_bytes(), ids.to_vec());
    distinct.sort_unstable();
    distinct.dedup();
    let mut sums = Tensor::scratch(dtype, &[&[distinct.len()], old.tensor.row_shape()].concat())?;
    let bytes = sums.bytes_mut();
    old.gather(distinct.iter().copied(), bytes);
    for (id, term) in ids.iter().zip(terms.bytes().chunks_exact(width)) {
        sum::add_bytes(dtype, &mut bytes[distinct.partition_point(|it| it < id) * width..][..width], term);
    }
    old.assigned(distinct.into_iter().zip(sums.bytes().chunks_exact(width)).collect())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use stepwise_protocol::Ticket;
    use stepwise_protocol::step::Watermark;

    use super::*;
    use crate::Old;
    use crate::tests::shelve;

    const OWN: Range<usize> = 10..30;

    fn version(ticket: u64) -> Version {
        Version { ticket: Ticket(ticket), ..Version::default() }
    }

    fn operands(kind: UpdateKind, ids: &[i64], x: f32) -> Vec<Tensor> {
        let values = Vec::from_iter((0..3 * ids.len()).map(|at| x * (1 + at) as f32));
        let scattered = [Tensor::from_slice(&[ids.len()], ids), Tensor::from_slice(&[ids.len(), 3], &values)];
        match kind {
            UpdateKind::Assign | UpdateKind::Add => vec![Tensor::scalar(x)],
            _ => scattered.map(Result::unwrap).into(),
        }
    }

    /// All that a shard says of a version.
    fn answers(shard: &Shard, version: Version) -> Option<impl PartialEq + std::fmt::Debug + use<>> {
        let (mut range, mut listed) = (vec![0; 12 * 12], vec![0; 2 * 12]);
        shard.copy_range(version, 13..25, &mut range)?;
        shard.copy_listed(version, &[10, 29], &mut listed)?;
        let rows = shard.read_rows(version, &Tensor::from_slice(&[3], &[21, 11, 21]).unwrap())?;
        Some((range, listed, rows.unwrap(), shard.list_rows(version)?.unwrap()))
    }

    proptest! {
        #[test]
        fn replaced_values_that_go_to_disk_can_be_read_and_put_back(
            writes in vec((vec(10..30i64, 0..8), -9f32..9.0, 0..200usize), 1..8),
        ) {
            let mut shard = Shard::sparse(OWN, Packing::empty(DType::F32, &[3])?, version(0));
            // It shares nothing with the shard, which would keep that from going to disk.
            let bytes_of = |shard: &Shard, ticket| shard.read(version(ticket)).map(|it| it.bytes().to_vec());
            let mut expected = vec![bytes_of(&shard, 0)];
            for (ticket, (ids, x, bytes)) in (1..).zip(writes) {
                shard.stage(version(ticket), &[UpdateKind::ScatterAdd], &mut operands(UpdateKind::ScatterAdd, &ids, x))?;
                expected.push(bytes_of(&shard, ticket));
                shelve(&mut shard, Old::Replaced, 1 + bytes);
            }
            while shelve(&mut shard, Old::Replaced, 24) {}
            prop_assert_eq!(shard.replaced_bytes().count(), 0);
            for (ticket, expected) in expected.iter().enumerate().rev() {
                prop_assert_eq!(&bytes_of(&shard, ticket as u64), expected);
                prop_assert!(shard.rewind(version(ticket as u64)) && !shard.value().to_tensor()?.is_spilled());
                prop_assert_eq!(&bytes_of(&shard, ticket as u64), expected);
            }
        }

        #[test]
        fn a_sparse_shard_answers_as_a_dense_one_for_every_version(
            writes in vec((0..6usize, vec(10..31i64, 0..8), prop_oneof![Just(-0f32), Just(0.0), -9f32..9.0]), 1..20),
            pin in 0..20u64,
            evicts: bool,
        ) {
            use UpdateKind::*;
            let blank = Tensor::from_slice(&[OWN.len(), 3], &[-0f32; 60])?;
            let mut pair =
                [Shard::new(OWN.start, blank, version(0)), Shard::sparse(OWN, Packing::empty(DType::F32, &[3])?, version(0))];
            for (ticket, (kind, ids, x)) in (1..).zip(writes) {
                let kind = [Assign, Assign, Add, ScatterAssign, ScatterAssign, ScatterAdd][kind];
                let outcomes = pair.each_mut().map(|it| it.stage(version(ticket), &[kind], &mut operands(kind, &ids, x)));
                prop_assert_eq!(outcomes[0].is_ok(), outcomes[1].is_ok());
                let passed = Watermark { committed: Ticket(ticket.saturating_sub(2)), pins: [Ticket(pin)].into(), ..Watermark::default() };
                pair.iter_mut().for_each(|it| it.fold(&passed));
                if evicts {
                    pair.iter_mut().for_each(|it| _ = shelve(it, Old::PinnedVersion, 1 << 10));
                }
                for old in (0..=ticket).map(version) {
                    prop_assert_eq!(answers(&pair[0], old), answers(&pair[1], old));
                }
            }
            let pinned = answers(&pair[0], version(pin));
            for shard in &mut pair {
                // A version that has gone to disk is loaded instead, and the two kinds evict at different times.
                let is_on_disk = shard.snapshots.iter().any(|it| {
                    it.version == version(pin) && it.has_shelves()
                });
                prop_assert!(evicts || !is_on_disk);
                let restored = shard.restore(version(pin), version(99));
                prop_assert_eq!(restored, pinned.is_some() && !is_on_disk);
                prop_assert_eq!(&answers(shard, version(if restored { 99 } else { pin })), &pinned);
                prop_assert_eq!(answers(shard, version(99)).is_some(), restored);
            }
        }
    }
}
