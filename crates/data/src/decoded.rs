//! Reserves what the decoder will make of a column's pages.
//!
//! A few bytes of a page can stand for any number of values. The decoder is asked for [`ROWS_AT_ONCE`] rows at a time, so what
//! counts is the heaviest run of that many rows, which may span pages.

use std::collections::VecDeque;
use std::io::{Error, Result};

use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::data_type::ByteArray;
use parquet::schema::types::ColumnDescriptor;
use stepwise_tensor::TensorError;
use stepwise_tensor::account::Reservation;

use crate::column::ROWS_AT_ONCE;
use crate::differences::Differences;
use crate::thrift::{Input, corrupt, little_endian};

/// What a decoded value's two levels take.
const LEVEL_BYTES: usize = 2 * size_of::<i16>();
/// What the decoder takes for a string that shares its start with the one before, beside its text: its two lengths, its handle and
/// its allocation.
const PREFIXED_STRING_BYTES: usize = 96;

pub(crate) struct Decoded {
    physical_type: Type,
    /// How wide the two kinds of level are.
    repetition_bits: u32,
    definition_bits: u32,
    levels: HeaviestRun,
    /// The bytes that the decoder copies out of pages, or works out for a whole page at once.
    copies: HeaviestRun,
    dictionary_bytes: usize,
    memory: Reservation,
}

/// The rows that begin in a page.
#[derive(Clone, Copy)]
pub(crate) struct Rows {
    pub begun: u64,
    pub begins_with_row: bool,
}

/// The most that any [`ROWS_AT_ONCE`] consecutive rows weigh, or a little more.
#[derive(Default)]
struct HeaviestRun {
    /// The latest pieces of the column, as how many rows begin in each and its weight.
    pieces: VecDeque<(usize, usize)>,
    rows: usize,
    weight: usize,
    most: usize,
}

impl HeaviestRun {
    fn push(&mut self, rows: usize, weight: usize) {
        match self.pieces.back_mut() {
            Some((_, last)) if rows == 0 => *last += weight,
            _ => {
                // A run that reaches into this piece has all of those between it and the first.
                while let Some((begun, weight)) =
                    self.pieces.pop_front_if(|(begun, _)| self.rows - *begun > ROWS_AT_ONCE)
                {
                    self.rows -= begun;
                    self.weight -= weight;
                }
                self.pieces.push_back((rows, weight));
            }
        }
        self.rows += rows;
        self.weight += weight;
        self.most = self.most.max(self.weight);
    }

    /// Adds rows that each weigh one.
    fn push_singles(&mut self, rows: usize) {
        let rows = rows.min(ROWS_AT_ONCE + 1);
        self.push(rows, rows);
    }
}

impl Decoded {
    pub fn new(column: &ColumnDescriptor) -> Self {
        let (levels, copies, dictionary_bytes, memory) = Default::default();
        Self {
            physical_type: column.physical_type(),
            repetition_bits: i16::BITS - column.max_rep_level().leading_zeros(),
            definition_bits: i16::BITS - column.max_def_level().leading_zeros(),
            levels,
            copies,
            dictionary_bytes,
            memory,
        }
    }

    /// Takes in the next page that the decoder is to be given. Says which rows begin in it, unless it is a dictionary or is malformed.
    pub fn reserve_for(&mut self, page: &Page) -> Result<Option<Rows>> {
        let (count, mut found) = (page.num_values() as usize, None);
        // Strings of a fixed length may be copied out of their page.
        let copied = if self.physical_type == Type::FIXED_LEN_BYTE_ARRAY { page.buffer().len() } else { 0 };
        if page.is_dictionary_page() {
            self.dictionary_bytes += count * self.value_bytes() + copied;
        } else {
            let (repetitions, values) = self.split(page)?;
            let begins_with_row = repetitions.begin_with_row();
            let (rows, is_exact) = self.push_levels(repetitions, count);
            found = is_exact.then_some(Rows { begun: rows as u64, begins_with_row });
            self.copies.push(rows, copied + string_bytes(page.encoding(), values, count)?);
        }
        // A vector that grows is held twice while it is copied.
        let batch_bytes = 2 * self.levels.most * (LEVEL_BYTES + self.value_bytes());
        self.memory.grow_to(self.dictionary_bytes + batch_bytes + self.copies.most).map_err(too_large)?;
        Ok(found)
    }

    /// The page's values, if they are 32-bit integers that are packed as their differences.
    pub fn differences_in<'a>(&self, page: &'a Page) -> Result<Option<&'a [u8]>> {
        let is_such = page.is_data_page()
            && (self.physical_type, page.encoding()) == (Type::INT32, Encoding::DELTA_BINARY_PACKED);
        Ok(if is_such { Some(self.split(page)?.1).filter(|values| !values.is_empty()) } else { None })
    }

    fn value_bytes(&self) -> usize {
        match self.physical_type {
            Type::BOOLEAN => 1,
            Type::INT32 | Type::FLOAT => 4,
            Type::INT64 | Type::DOUBLE => 8,
            Type::INT96 | Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY => size_of::<ByteArray>(),
        }
    }

    /// A page's repetition levels, and its values.
    fn split<'a>(&self, page: &'a Page) -> Result<(Repetitions<'a>, &'a [u8])> {
        let mut input = Input(page.buffer());
        let repetitions = match *page {
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
                let runs = input.bytes(rep_levels_byte_len.into())?;
                input.bytes(def_levels_byte_len.into())?;
                Repetitions::Runs(runs)
            }
            Page::DataPage { num_values, rep_level_encoding, def_level_encoding, .. } => {
                let repetitions =
                    take_levels(&mut input, rep_level_encoding, self.repetition_bits, num_values)?;
                take_levels(&mut input, def_level_encoding, self.definition_bits, num_values)?;
                match rep_level_encoding {
                    Encoding::RLE => Repetitions::Runs(repetitions),
                    _ => Repetitions::Packed(repetitions),
                }
            }
            Page::DictionaryPage { .. } => unreachable!("it has no levels"),
        };
        Ok((if self.repetition_bits == 0 { Repetitions::None } else { repetitions }, input.0))
    }

    /// Notes a page's `count` levels, and says how many rows begin among them, and whether it could read them all.
    fn push_levels(&mut self, repetitions: Repetitions, count: usize) -> (usize, bool) {
        let (mut rows, mut left) = (0, count);
        let mut input = match repetitions {
            Repetitions::None => {
                self.levels.push_singles(count);
                return (count, true);
            }
            Repetitions::Packed(bits) => return (self.push_bits(bits, count), false),
            Repetitions::Runs(runs) => Input(runs),
        };
        while let Ok(header @ 2..) = input.unsigned()
            && let Ok(length) = usize::try_from(header >> 1)
            && left > 0
        {
            if header & 1 == 1 {
                let (bits, rest) = input.0.split_at(length.min(input.0.len()));
                let levels = left.min(8 * bits.len());
                rows += self.push_bits(bits, levels);
                left -= levels;
                input.0 = rest;
            } else if input.byte().is_ok_and(|level| level == 0) {
                self.levels.push_singles(length.min(left));
                rows += length.min(left);
                left -= length.min(left);
            } else {
                self.levels.push(0, length.min(left));
                left -= length.min(left);
            }
        }
        // Whatever the decoder finds in the rest, it is no worse than one long row.
        self.levels.push(0, left);
        (rows, left == 0)
    }

    /// Notes `count` levels of one bit each, and says how many rows begin among them.
    fn push_bits(&mut self, bits: &[u8], count: usize) -> usize {
        let mut rows = 0;
        for (position, bytes) in (0..count).step_by(64).zip(bits.chunks(8)) {
            let levels = (count - position).min(64);
            let begun = (!little_endian(bytes) << (64 - levels)).count_ones() as usize;
            self.levels.push(begun, levels);
            rows += begun;
        }
        rows
    }
}

/// A page's repetition levels. They have one bit each, since lists of lists are not read, and a row begins at each zero.
enum Repetitions<'a> {
    None,
    Runs(&'a [u8]),
    Packed(&'a [u8]),
}

impl Repetitions<'_> {
    fn begin_with_row(&self) -> bool {
        let Self::Runs(runs) = *self else { return true };
        // A run's first level is in the lowest bit after its header, whether it is packed or repeated.
        let mut input = Input(runs);
        input.unsigned().and_then(|_| input.byte()).is_ok_and(|levels| levels & 1 == 0)
    }
}

/// Takes `count` levels of so many bits from the start of a page of version 1.
fn take_levels<'a>(input: &mut Input<'a>, encoding: Encoding, bits: u32, count: u32) -> Result<&'a [u8]> {
    let length = match encoding {
        _ if bits == 0 => 0,
        Encoding::RLE => little_endian(input.bytes(4)?),
        _ => (u64::from(count) * u64::from(bits)).div_ceil(8),
    };
    input.bytes(length)
}

/// What the decoder takes to rebuild the strings of a page that has `count` levels. It may do that for all of them at once.
fn string_bytes(encoding: Encoding, values: &[u8], count: usize) -> Result<usize> {
    let mut input = Input(values);
    match encoding {
        _ if values.is_empty() => Ok(0),
        Encoding::DELTA_LENGTH_BYTE_ARRAY => {
            Ok(Differences::begin(&mut input, count)?.count * size_of::<i32>())
        }
        Encoding::DELTA_BYTE_ARRAY => {
            let prefixes = Differences::begin(&mut input, count)?;
            let mut prefix_bytes = 0;
            prefixes.for_each(&mut input, |length| prefix_bytes += length.max(0) as usize)?;
            // No task has this much, and sums of it cannot overflow.
            let prefix_bytes = prefix_bytes.min(1 << 48);
            // The decoder would take the last suffix again for each prefix that has none.
            if Differences::begin(&mut input, count)?.count != prefixes.count {
                return Err(corrupt());
            }
            Ok(prefixes.count * PREFIXED_STRING_BYTES + prefix_bytes + values.len())
        }
        _ => Ok(0),
    }
}

pub(crate) fn too_large(error: TensorError) -> Error {
    Error::other(format!("one of its pages is too large, since {error}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_run_of_rows_is_heavier_than_is_said(pieces in prop::collection::vec((0..64usize, 0..3usize, 0..5000usize), 0..200)) {
            let (mut heaviest, mut weights) = (HeaviestRun::default(), vec![0]);
            for (rows, times, weight) in pieces {
                let rows = rows * times.min(1);
                heaviest.push(rows, weight);
                // The weight belongs to the row that was under way, or to the last that begins.
                let row = weights.len() - 1 + if times == 1 { 0 } else { rows };
                weights.resize(weights.len() + rows, 0);
                weights[row] += weight;
            }
            let most = weights.windows(ROWS_AT_ONCE.min(weights.len())).map(|run| run.iter().sum()).max();
            prop_assert!(Some(heaviest.most) >= most && heaviest.pieces.len() <= ROWS_AT_ONCE + 2);
        }
    }
}
