//! Fetches many ranges of a bucket's objects in one round trip, for the reads that follow.
//!
//! It only ever saves time. A read of anything that it has left out makes a request of its own, and reports its own errors.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use stepwise_tensor::account::{self, Reservation};

use crate::Result;
use crate::object::{MOST_READ_BYTES, Object, fetch_all};

/// The most of a bucket's data that one reader fetches in one round trip, unless one column of one row group needs more.
pub(crate) const ROUND_BYTES: u64 = 64 << 20;
/// Ranges of a data file that are no further apart than this are fetched in one request.
const GAP_BYTES: u64 = 256 << 10;
/// Data is fetched ahead, or kept in case it is wanted again, only while the task has this many times as much memory free.
const FREE_A_BYTE: usize = 4;

/// What all the process's readers have fetched ahead, or are about to.
static CLAIMED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Whether the thread's account can spare so many bytes for something that it could do without.
pub(crate) fn is_spare(bytes: usize) -> bool {
    account::current().is_none_or(|it| it.has_room_for(FREE_A_BYTE * bytes))
}

/// The ranges of one round trip.
#[derive(Default)]
pub(crate) struct Round<'a> {
    ranges: Vec<(&'a Object, Range<u64>, Vec<Claim>)>,
    bytes: u64,
}

struct Claim(Reservation, usize);

impl Claim {
    fn of(bytes: usize) -> Option<Self> {
        let all = CLAIMED_BYTES.fetch_add(bytes, Relaxed) + bytes;
        let mut claim = Self(Reservation::default(), bytes);
        is_spare(all).then_some(())?;
        claim.0 = Reservation::of(bytes).ok()?;
        Some(claim)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        CLAIMED_BYTES.fetch_sub(self.1, Relaxed);
    }
}

impl<'a> Round<'a> {
    /// Adds as much of these ranges as is in the object and not yet in hand. False if there is no room for all that.
    ///
    /// Ranges share requests only if they come in the order of the file.
    pub fn add(&mut self, object: &'a Object, ranges: impl IntoIterator<Item = Range<u64>>) -> bool {
        let most = if self.ranges.is_empty() { MOST_READ_BYTES } else { ROUND_BYTES };
        ranges.into_iter().all(|range| self.add_range(object, range.start..range.end.min(object.bytes), most))
    }

    fn add_range(&mut self, object: &'a Object, range: Range<u64>, most: u64) -> bool {
        if !object.is_remote() || object.held(range.clone()).is_some() {
            return true;
        }
        let near = self.ranges.last_mut().filter(|(other, last, _)| {
            std::ptr::eq(*other, object) && (last.start..=last.end + GAP_BYTES).contains(&range.start)
        });
        let more = range.end.saturating_sub(near.as_ref().map_or(range.start, |(_, last, _)| last.end));
        let Some(claim) = (self.bytes + more <= most).then(|| Claim::of(more as usize)).flatten() else {
            return false;
        };
        self.bytes += more;
        match near {
            Some((_, last, claims)) => {
                last.end += more;
                claims.push(claim);
            }
            None => self.ranges.push((object, range, vec![claim])),
        }
        true
    }

    /// Each object then holds its ranges until it is told to release them.
    pub fn fetch(self) -> Result<()> {
        let buffer = |&(object, ref range, _): &(&'a Object, Range<u64>, _)| {
            (object, range.start, vec![0; (range.end - range.start) as usize])
        };
        let mut buffers = Vec::from_iter(self.ranges.iter().map(buffer));
        fetch_all(&mut buffers)?;
        for ((object, start, bytes), (.., claims)) in buffers.into_iter().zip(self.ranges) {
            object.hold(start, charged(bytes, claims));
        }
        Ok(())
    }
}

/// Bytes that stay charged for as long as the decoder keeps any of them.
pub(crate) fn charged(bytes: impl AsRef<[u8]> + Send + 'static, memory: impl Send + 'static) -> Bytes {
    struct Charged<T, M> {
        bytes: T,
        _memory: M,
    }
    impl<T: AsRef<[u8]>, M> AsRef<[u8]> for Charged<T, M> {
        fn as_ref(&self) -> &[u8] {
            self.bytes.as_ref()
        }
    }
    Bytes::from_owner(Charged { bytes, _memory: memory })
}
