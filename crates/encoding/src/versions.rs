//! Which releases talk to each other, and in which encoding.

use std::fmt;

use crate::Encoding;

/// The masters' log has versions of its own. Every log starts at this one.
pub const FIRST_TAGGED_LOG_VERSION: u16 = 11;

/// The protocol versions that a process can talk to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The oldest that it still understands.
    pub oldest: u8,
    /// Its own.
    pub own: u8,
}

/// Two processes cannot talk to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer speaks protocol {theirs}, and this process speaks {ours}")]
pub struct Incompatible {
    /// This process's versions.
    pub ours: Versions,
    /// The peer's.
    pub theirs: Versions,
}

impl Versions {
    /// This build's. `own` rises once in each release that changes any message. `oldest` stays at or below the `own` of the release
    /// before, unless an upgrade is to need a stop.
    pub const OURS: Self = Self { oldest: 11, own: 14 };

    /// From the oldest to its own.
    pub fn range(self) -> std::ops::RangeInclusive<u16> {
        self.oldest.into()..=self.own.into()
    }

    /// As a hello has them: the process's own version in the low byte, and in the high byte how far back it goes.
    pub fn to_word(self) -> u16 {
        u16::from_le_bytes([self.own, self.own - self.oldest])
    }

    /// The inverse of [`to_word`](Self::to_word).
    pub fn from_word(word: u16) -> Self {
        let [own, earlier] = word.to_le_bytes();
        Self { oldest: own.saturating_sub(earlier), own }
    }

    /// The encoding to use with a peer, which comes to the same answer. It is the later of the two that knows if they can talk.
    pub fn agree_with(self, theirs: Self) -> Result<Encoding, Incompatible> {
        if self.own == theirs.own {
            Ok(Encoding::Compact)
        } else if self.oldest.max(theirs.oldest) <= self.own.min(theirs.own) {
            Ok(Encoding::Tagged)
        } else {
            Err(Incompatible { ours: self, theirs })
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, own } if oldest == own => write!(f, "version {own}"),
            Self { oldest, own } => write!(f, "versions {oldest} to {own}"),
        }
    }
}
