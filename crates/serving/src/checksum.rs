//! Checksums of rows that a delta can bring up to date without reading the rows that it leaves alone.
//!
//! Each row is hashed with its id, and the hashes are added up. To replace a row takes one term away and adds another.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// The checksum of some rows of one variable. In JSON it is 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct Checksum(u64);

impl Checksum {
    /// Of consecutive rows of `width` bytes.
    pub fn of(first_id: usize, width: usize, rows: &[u8]) -> Self {
        Self::terms(first_id, width, rows).fold(Self::default(), Self::plus)
    }

    /// That of each of them alone.
    pub fn terms(first_id: usize, width: usize, rows: &[u8]) -> impl Iterator<Item = Self> {
        (first_id..).zip(rows.chunks_exact(width.max(1))).map(|(id, row)| Self::term(id, row))
    }

    pub fn term(id: usize, row: &[u8]) -> Self {
        let pair = u128::from(XxHash3_64::oneshot(row)) << 64 | id as u128;
        Self(XxHash3_64::oneshot(&pair.to_le_bytes()))
    }

    pub fn add(&mut self, id: usize, row: &[u8]) {
        *self = self.plus(Self::term(id, row));
    }

    pub fn plus(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }

    /// What it becomes once the rows that have the checksum `old` give way to those that have `new`.
    pub fn replacing(self, old: Self, new: Self) -> Self {
        Self(self.0.wrapping_sub(old.0).wrapping_add(new.0))
    }
}

impl From<Checksum> for String {
    fn from(Checksum(sum): Checksum) -> Self {
        format!("{sum:016x}")
    }
}

impl TryFrom<String> for Checksum {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(&text, 16).map(Self)
    }
}
