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

    /// The entry that has this id, or else the free one that it would take.
    #[inline(always)]
    fn entry(&self, id: i64) -> (usize, u32) {
        let mut at = (((id ^ self.secret) as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> self.shift) as usize;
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

    /// The id's number, or 0.
    #[inline(always)]
    pub fn get(&self, id: i64) -> usize {
        self.entry(id).1 as usize
    }

    /// The distinct ids, and two spare words for each.
    pub fn finish(self) -> (&'a [i64], &'a mut [[u32; 2]]) {
        (&self.ids[1..][..self.count as usize], self.entries.as_chunks_mut().0)
    }
}
