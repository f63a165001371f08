//! Integers of 32 bits that are packed as their differences: Parquet's `DELTA_BINARY_PACKED`.
//!
//! Rule: only the low 32 bits of a difference count. Writers either wrap at those or, as DuckDB does, work in 64 bits. The
//! decoder refuses the second kind.

use std::io::Result;

use crate::thrift::{Input, corrupt, little_endian};

/// Their header.
pub(crate) struct Differences {
    /// How many of them a block has, and how many parts.
    block: u64,
    parts: u64,
    pub count: usize,
    first: i32,
}

impl Differences {
    pub fn begin(input: &mut Input, most: usize) -> Result<Self> {
        let (block, parts, count, first) =
            (input.unsigned()?, input.unsigned()?, input.unsigned()?, input.signed()? as i32);
        let is_sound = (1..=u32::MAX.into()).contains(&block)
            && parts > 0
            && block.is_multiple_of(parts.saturating_mul(32));
        (is_sound && count <= most as u64)
            .then_some(Self { block, parts, count: count as usize, first })
            .ok_or_else(corrupt)
    }

    /// Reads the blocks that follow the header, and gives each integer in turn.
    pub fn for_each(&self, input: &mut Input, mut take: impl FnMut(i32)) -> Result<()> {
        let Some(mut left) = self.count.checked_sub(1) else { return Ok(()) };
        let (part, mut value) = ((self.block / self.parts) as usize, self.first);
        take(value);
        while left > 0 {
            let least = input.signed()? as i32;
            for &width in input.bytes(self.parts)?.iter().take(left.div_ceil(part)) {
                let width = Some(usize::from(width)).filter(|&width| width <= 64).ok_or_else(corrupt)?;
                stepwise_tensor::cancel::check();
                // A writer may leave out the last part's padding.
                let (needed, padded) = ((part.min(left) * width).div_ceil(8), part * width / 8);
                let bits = input.bytes(padded.min(input.0.len()).max(needed) as u64)?;
                let mask = (1 << width.min(32)) - 1;
                for position in (0..part.min(left)).map(|index| index * width) {
                    let word = little_endian(&bits[position / 8..]) >> (position % 8);
                    value = value.wrapping_add(least).wrapping_add((word & mask) as i32);
                    take(value);
                }
                left -= part.min(left);
            }
        }
        Ok(())
    }
}
