//! Numbers distinct ids in the order of their first mention.
//!
//! Whether an id is new is a toss-up, so nothing here branches on it.

use std::hash::{BuildHasher, RandomState};
use std::hint::select_unpredictable;
use std::sync::LazyLock;

use stepwise_tensor::cancel::stretches;
use stepwise_tensor::{DType, Result, Tensor};

use super::mismatch;

/// What ids are mixed with before they are hashed. No result depends on it. A user who knew the hash could choose ids that all
/// collide, and so keep a task's thread for hours.
static SECRET: LazyLock<i64> = LazyLock::new(|| RandomState::new().hash_one(0) as i64);

/// A sieve has at least this many bits for each id, so it lets at most one stranger in as many through.
const SIEVE_BITS_AN_ID: usize = 16;
/// Ids are sifted this many at a time.
const SIFTED_TOGETHER: usize = 256;

/// A hash table with open addressing. Ids are numbered from 1, and 0 stands for none.
pub(super) struct IdTable<'a> {
    ids: &'a mut [i64],
    entries: &'a mut [u32],
    count: u32,
    shift: u32,
    secret: i64,
}

impl<'a> IdTable<'a> {
    /// The memory for a table to which `total` ids will be added, distinct or not.
    pub fn memory(total: usize) -> Result<Tensor> {
        if total > i32::MAX as usize {
            return Err(mismatch(format!("{total} ids are too many for one step")));
        }
        Tensor::scratch(DType::I64, &[total + 1 + (Self::entries(total) + total + 2) / 2])
    }

    fn entries(total: usize) -> usize {
        (total * 2).next_power_of_two().max(2)
    }

    /// An empty table, and a zero for each number that it can give.
    pub fn new(memory: &'a mut Tensor, total: usize) -> (Self, &'a mut [u32]) {
        let (ids, rest) = memory.values_mut::<i64>().split_at_mut(total + 1);
        stretches(rest.len()).for_each(|span| rest[span].fill(0));
        let (entries, notes) = bytemuck::cast_slice_mut(rest).split_at_mut(Self::entries(total));
        let shift = u64::BITS - entries.len().ilog2();
        (Self { ids, entries, count: 0, shift, secret: *SECRET }, notes)
    }

    #[inline(always)]
    fn hash(&self, id: i64) -> u64 {
        ((id ^ self.secret) as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15)
    }

    /// The entry that has this id, or else the free one that it would take.
    #[inline(always)]
    fn entry(&self, id: i64) -> (usize, u32) {
        let mut at = (self.hash(id) >> self.shift) as usize;
        loop {
            let number = self.entries[at];
            // Opaque, or the compiler would make two branches of it.
            if std::hint::black_box(u64::from(number).min((self.ids[number as usize] ^ id) as u64)) == 0 {
                return (at, number);
            }
            at = (at + 1) & (self.entries.len() - 1);
        }
    }

    /// The id's number, which it is given if it has none.
    #[inline(always)]
    pub fn add(&mut self, id: i64) -> usize {
        let (at, number) = self.entry(id);
        self.ids[self.count as usize + 1] = id;
        self.count += u32::from(number == 0);
        self.entries[at] = select_unpredictable(number == 0, self.count, number);
        self.entries[at] as usize
    }

    /// For looking up many ids, most of which it lacks.
    pub fn into_sieve(self) -> Result<Sieve<'a>> {
        let count = (self.count as usize * SIEVE_BITS_AN_ID).next_power_of_two().max(i64::BITS as usize);
        let (mut bits, shift) = (Tensor::scratch(DType::I64, &[count / 64])?, u64::BITS - count.ilog2());
        let (bytes, ids) = (bits.bytes_mut(), &self.ids[1..][..self.count as usize]);
        stretches(bytes.len()).for_each(|span| bytes[span].fill(0));
        for &id in stretches(ids.len()).flat_map(|span| &ids[span]) {
            let bit = (self.hash(id) >> shift) as usize;
            bytes[bit / 8] |= 1 << (bit % 8);
        }
        Ok(Sieve { table: self, bits, shift })
    }

    /// The distinct ids, and two spare words for each.
    pub fn finish(self) -> (&'a [i64], &'a mut [[u32; 2]]) {
        (&self.ids[1..][..self.count as usize], self.entries.as_chunks_mut().0)
    }
}

/// A table behind a bit for each hash. A search of the table itself for a stranger often takes a wrong branch, and misses the cache.
pub(super) struct Sieve<'a> {
    table: IdTable<'a>,
    bits: Tensor,
    shift: u32,
}

impl Sieve<'_> {
    /// Gives `found` the position and the number of each id that the table has, in order. It may give others too, with the number 0.
    #[inline(always)]
    pub fn search(&self, ids: &[i64], mut found: impl FnMut(usize, usize)) {
        let (bits, mut passed) = (self.bits.bytes(), [0u8; SIFTED_TOGETHER]);
        for span in stretches(ids.len()) {
            for (start, ids) in span.clone().step_by(SIFTED_TOGETHER).zip(ids[span].chunks(SIFTED_TOGETHER)) {
                let mut count = 0;
                for (at, &id) in ids.iter().enumerate() {
                    let bit = (self.table.hash(id) >> self.shift) as usize;
                    passed[count % SIFTED_TOGETHER] = at as u8;
                    count += usize::from(bits[bit / 8] >> (bit % 8) & 1);
                }
                for at in passed[..count].iter().copied().map(usize::from) {
                    found(start + at, self.table.entry(ids[at]).1 as usize);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_sieve_finds_every_id_that_was_added(added in vec(-600..600i64, 0..900), sought in vec(-900..900i64, 0..900)) {
            let mut memory = IdTable::memory(added.len()).unwrap();
            let (mut table, _) = IdTable::new(&mut memory, added.len());
            let numbers = std::collections::BTreeMap::from_iter(added.iter().map(|&id| (id, table.add(id))));
            let sieve = table.into_sieve().unwrap();
            for ids in [&added, &sought] {
                let mut found = vec![0; ids.len()];
                sieve.search(ids, |at, number| found[at] = number);
                prop_assert_eq!(found, Vec::from_iter(ids.iter().map(|id| numbers.get(id).copied().unwrap_or(0))));
            }
        }
    }
}
