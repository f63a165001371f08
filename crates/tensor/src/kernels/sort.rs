//! A stable sort along an axis.
//!
//! Each element's key and its position are packed into one integer, a *record*, which is quick to compare and breaks ties
//! stably. If the two do not fit, the key loses its last bits, and the few records that then tie are put in order afterwards.
//! Short lines go through a sorting network several at a time, with one line in each lane of a vector.

use super::Number;
use super::walk::Around;
use crate::cancel::{self, Cancellable, stretches};
use crate::isa::vectorized;
use crate::{DType, Result, Tensor};

/// Every record starts with the bits 001. It is then also an ordinary positive `f64`, and records are in the same order as
/// those, whose least and greatest every processor can find a vector at a time.
const LEADING_BITS: u32 = 3;
/// How many lines go through the network together.
const LANES: usize = 8;
/// Longer lines would not stay in the cache, and the network's extra comparisons would tell.
const LONGEST_IN_NETWORK: usize = 2048;
/// A longer sort checks as it goes whether it has been cancelled.
const LONGEST_UNINTERRUPTED: usize = 1 << 18;

/// The positions that sort an axis, ascending and stably, with NaN last.
pub fn argsort(x: &Tensor, axis: usize) -> Result<Tensor> {
    let around = Around::new(x.shape(), axis)?;
    let mut output = Tensor::scratch(DType::I64, x.shape())?;
    if x.is_empty() {
        return Ok(output);
    }
    let is_for_network = around.length <= LONGEST_IN_NETWORK && around.outer * around.inner >= LANES / 2;
    // A tensor, so that the limit on memory covers it.
    let mut records =
        Tensor::scratch(DType::I64, &[around.length, if is_for_network { LANES + 1 } else { 1 }])?;
    let (line, lanes) = records.values_mut::<i64>().split_at_mut(around.length);
    let positions = output.values_mut();
    for_type!(any, x.dtype(), |T| {
        let mut sorter = Sorter::<T> { around, values: x.values(), positions, line };
        vectorized(
            #[inline(always)]
            || {
                if is_for_network {
                    sorter.by_network(lanes.as_chunks_mut().0)
                } else {
                    sorter.line_by_line()
                }
            },
        );
        Ok(())
    })?;
    Ok(output)
}

struct Sorter<'a, T> {
    around: Around,
    values: &'a [T],
    positions: &'a mut [i64],
    /// The records of the line in hand.
    line: &'a mut [i64],
}

impl<T: Number> Sorter<'_, T> {
    #[inline(always)]
    fn line_by_line(&mut self) {
        let mut covered = cancel::Counter::default();
        for start in self.around.lines() {
            covered.add(self.line.len());
            let is_exact = self.pack(start);
            sort_by_key(self.line, |record| record);
            self.unpack(start, is_exact);
        }
    }

    #[inline(always)]
    fn by_network(&mut self, lanes: &mut [[i64; LANES]]) {
        let mut starts = self.around.lines().peekable();
        while starts.peek().is_some() {
            cancel::check();
            let mut group = [None; LANES];
            for (lane, start) in starts.by_ref().take(LANES).enumerate() {
                group[lane] = Some((start, self.pack(start)));
                lanes.iter_mut().zip(&*self.line).for_each(|(lanes, &record)| lanes[lane] = record);
            }
            merge_exchange(bytemuck::cast_slice_mut(lanes));
            for (lane, (start, is_exact)) in group.into_iter().flatten().enumerate() {
                self.line.iter_mut().zip(&*lanes).for_each(|(record, lanes)| *record = lanes[lane]);
                self.unpack(start, is_exact);
            }
        }
    }

    #[inline(always)]
    fn position_bits(&self) -> u32 {
        self.around.length.next_power_of_two().ilog2()
    }

    /// Makes the records of the line that starts there. True if they hold their keys in full.
    #[inline(always)]
    fn pack(&mut self, start: usize) -> bool {
        let (bits, values) = (self.position_bits(), &self.values[start..]);
        let keys: &mut [u64] = bytemuck::cast_slice_mut(self.line);
        let (mut least, mut most) = match size_of::<T>() {
            8 => (u64::MAX, 0),
            size => (0, (1 << (8 * size)) - 1),
        };
        for span in stretches(keys.len()) {
            let (values, keys) = (&values[span.start * self.around.inner..], &mut keys[span]);
            match self.around.inner {
                1 => keys.iter_mut().zip(values).for_each(|(key, x)| *key = x.sort_key()),
                inner => {
                    keys.iter_mut().zip(values.iter().step_by(inner)).for_each(|(key, x)| *key = x.sort_key())
                }
            }
            if size_of::<T>() == 8 {
                (least, most) =
                    keys.iter().fold((least, most), |(least, most), &key| (least.min(key), most.max(key)));
            }
        }
        let dropped = (bits + LEADING_BITS).saturating_sub((most - least).leading_zeros());
        for span in stretches(keys.len()) {
            for (key, position) in keys[span.clone()].iter_mut().zip(span) {
                *key = 1 << (u64::BITS - LEADING_BITS) | (*key - least) >> dropped << bits | position as u64;
            }
        }
        dropped == 0
    }

    /// Writes out the positions in the sorted records of the line that starts there.
    #[inline(always)]
    fn unpack(&mut self, start: usize, is_exact: bool) {
        let (bits, inner) = (self.position_bits(), self.around.inner);
        let position = |record: i64| record & ((1 << bits) - 1);
        let is_tie = |a: &i64, b: &i64| a >> bits == b >> bits;
        let mut has_tie = false;
        for span in stretches(if is_exact { 0 } else { self.line.len() }) {
            let next = &self.line[span.start + 1..];
            has_tie |= self.line[span].iter().zip(next).fold(false, |any, (a, b)| any | is_tie(a, b));
        }
        if has_tie {
            let key = |record| self.values[start + position(record) as usize * inner].sort_key();
            let mut covered = cancel::Counter::default();
            for tied in self.line.chunk_by_mut(is_tie).cancellable() {
                covered.add(tied.len());
                sort_by_key(tied, |record| (key(record), record));
            }
        }
        for span in stretches(self.line.len()) {
            let outputs = self.positions[start + span.start * inner..].iter_mut();
            let positions = self.line[span].iter().copied().map(position);
            match inner {
                1 => outputs.zip(positions).for_each(|(output, position)| *output = position),
                _ => outputs.step_by(inner).zip(positions).for_each(|(output, position)| *output = position),
            }
        }
    }
}

fn sort_by_key<K: Ord>(records: &mut [i64], key: impl Fn(i64) -> K) {
    if records.len() <= LONGEST_UNINTERRUPTED {
        records.sort_unstable_by_key(|&record| key(record));
    } else {
        let mut compared = cancel::Counter::default();
        records.sort_unstable_by(|&a, &b| {
            compared.add_item();
            key(a).cmp(&key(b))
        });
    }
}

/// Batcher's merge exchange, which sorts each lane of any number of rows by comparisons that do not depend on the data.
#[inline(always)]
fn merge_exchange(rows: &mut [[f64; LANES]]) {
    let half = rows.len().next_power_of_two() / 2;
    for block in (0..(2 * half).max(1).ilog2()).rev().map(|bit| 1 << bit) {
        compare_blocks(rows, 0, block, block);
        let mut reach = half;
        while reach > block {
            compare_blocks(rows, block, block, reach - block);
            reach /= 2;
        }
    }
}

/// Orders the rows of every other block, from `first` on, with those `distance` further down.
#[inline(always)]
fn compare_blocks(rows: &mut [[f64; LANES]], first: usize, block: usize, distance: usize) {
    let (end, mut at) = (rows.len().saturating_sub(distance), first);
    while at < end {
        let (before, after) = rows.split_at_mut(at + distance);
        order(&mut before[at], &mut after[0]);
        at += 1;
        at += (at ^ first) & block;
    }
}

#[inline(always)]
fn order(low: &mut [f64; LANES], high: &mut [f64; LANES]) {
    let (a, b) = (*low, *high);
    *low = std::array::from_fn(|lane| if a[lane] < b[lane] { a[lane] } else { b[lane] });
    *high = std::array::from_fn(|lane| if b[lane] > a[lane] { b[lane] } else { a[lane] });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::random::hash;
    use crate::kernels::{Isa, cast};

    #[test]
    fn every_shape_and_type_is_sorted_stably() {
        // Neighbouring numbers differ only in the bits that a record drops.
        let pool = [f64::NAN, -0.0, 0.0, 1.0, 1.0f64.next_up(), 1.0f64.next_down(), -1e300, 1e18, 7.0, -3.0];
        let lengths = (1..40).chain([255, 256, 257, LONGEST_IN_NETWORK, LONGEST_IN_NETWORK + 1]);
        for (length, [outer, inner]) in lengths.flat_map(|n| [[1, 1], [11, 1], [2, 3]].map(|it| (n, it))) {
            let draw = |at| match hash(at as u64 + length as u64) as usize % 1000 {
                number @ 500.. => number as f64,
                choice => pool[choice % pool.len()],
            };
            let values: Vec<f64> = (0..outer * length * inner).map(draw).collect();
            let values = Tensor::from_slice(&[outer, length, inner], &values).unwrap();
            for dtype in [DType::F64, DType::F32, DType::I64, DType::I32, DType::Bool] {
                let x = cast(&values, dtype).unwrap();
                let keys: Result<Vec<u64>> =
                    for_type!(any, dtype, |T| Ok(x.values::<T>().iter().map(|x| x.sort_key()).collect()));
                let keys = keys.unwrap();
                for isa in Isa::ALL {
                    isa.limit_this_thread();
                    let sorted = argsort(&x, 1).unwrap();
                    for start in Around::new(x.shape(), 1).unwrap().lines() {
                        let mut expected: Vec<i64> = (0..length as i64).collect();
                        expected.sort_by_key(|&position| keys[start + position as usize * inner]);
                        let got = sorted.values::<i64>()[start..].iter().step_by(inner).take(length);
                        assert!(got.eq(&expected), "{dtype} {:?}", x.shape());
                    }
                }
            }
        }
    }
}
