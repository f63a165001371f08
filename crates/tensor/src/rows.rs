//! What code that picks rows by id needs.

use crate::cancel::{self, stretches};
use crate::{DType, Result, Tensor, TensorError};

/// The slot of an absent key. A lookup of it gives zeroes, and a sum or a scatter leaves it out. As any other id it is out of range.
pub const NO_ROW: i64 = -0x6b1d_53c7_90ae_24f9;

impl Tensor {
    /// Calls `each` with every element of an integer tensor, in order, until it fails.
    #[inline(always)]
    pub fn for_each_id(&self, mut each: impl FnMut(i64) -> Result<()>) -> Result<()> {
        match self.dtype() {
            DType::I32 => stretches(self.len())
                .try_for_each(|span| self.values::<i32>()[span].iter().try_for_each(|&id| each(id.into()))),
            DType::I64 => stretches(self.len())
                .try_for_each(|span| self.values::<i64>()[span].iter().try_for_each(|&id| each(id))),
            other => Err(TensorError::Mismatch(format!("ids must be integers, not {other}"))),
        }
    }
}

/// Starts bringing the beginning of a row into the cache. The hardware follows on from there.
#[inline(always)]
pub fn prefetch(row: &[u8]) {
    let start = &row[..row.len().min(512)];
    (0..start.len().div_ceil(64)).for_each(|line| prefetch_near(start.as_ptr().wrapping_add(64 * line)));
    // A row that does not begin a line ends in one more.
    if start.len() > 8 && !start.as_ptr().addr().is_multiple_of(64) {
        prefetch_near(start.as_ptr_range().end.wrapping_sub(1));
    }
}

/// Starts claiming the lines that a loop which is writing `row` will come to soon. Other cores may still hold them from an earlier step,
/// and stores wait for that one after another.
#[inline(always)]
pub fn prefetch_output<T>(row: &[T]) {
    for line in 0..size_of_val(row).min(512) / 64 {
        claim_line(row.as_ptr().wrapping_byte_add(2048 + 64 * line));
    }
}

/// Starts fetching one line in order to write it. The address need not be valid.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub(crate) fn claim_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it is only a hint, which a processor that lacks it skips.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// How many rows of this many bytes to [`prefetch`] ahead, so that enough misses are in flight to hide the memory's latency.
#[inline(always)]
pub fn rows_ahead(row_bytes: usize) -> usize {
    4096 / row_bytes.clamp(128, 512)
}

/// Visits each pick with its position. Their rows, which are `width` bytes from each `address`, are prefetched a batch at a time.
///
/// A cold row also needs its address translated, and its prefetch holds up the core's window of instructions until then. Only in a loop that
/// does nothing else are there enough of them in that window.
#[inline(always)]
pub fn for_each_cold_row<P: Copy>(
    picks: &[P],
    width: usize,
    address: impl Fn(P) -> *const u8 + Copy,
    mut visit: impl FnMut(usize, P),
) {
    let (batch, last_byte) = (rows_ahead(width), width.clamp(1, 512) - 1);
    let mut fetched = 0;
    for start in (0..picks.len()).step_by(batch) {
        let coming = &picks[fetched..picks.len().min(start + 2 * batch)];
        fetched += coming.len();
        for &pick in coming {
            let row = address(pick);
            for line in 0..=last_byte / 64 {
                prefetch_near(row.wrapping_add(64 * line));
            }
            // A row that does not begin a line may end in one more.
            if width > 8 && !row.addr().is_multiple_of(64) {
                prefetch_near(row.wrapping_add(last_byte));
            }
        }
        for (at, &pick) in (start..).zip(&picks[start..picks.len().min(start + batch)]) {
            visit(at, pick);
        }
    }
}

/// Runs a [`vectorized`](crate::vectorized) loop over rows of this many bytes, which for the usual widths is a constant.
#[inline(always)]
pub fn with_row_bytes<R>(width: usize, work: impl FnOnce(usize) -> R) -> R {
    crate::vectorized(
        #[inline(always)]
        || match width {
            4 => work(4),
            8 => work(8),
            64 => work(64),
            128 => work(128),
            512 => work(512),
            _ => work(width),
        },
    )
}

/// As [`prefetch`], for so many lines of whatever follows `values`, as where a vector is about to grow.
#[inline(always)]
pub fn prefetch_end<T>(values: &[T], lines: usize) {
    let end = values.as_ptr_range().end.cast::<u8>();
    (0..lines).for_each(|line| prefetch_near(end.wrapping_add(64 * line)));
}

/// As [`prefetch`], for the whole of a small array.
#[inline]
pub fn prefetch_all<T>(values: &[T]) {
    /// More lines than this cannot be awaited at once.
    const MOST_LINES: usize = 48;
    let (start, bytes) = (values.as_ptr().cast::<u8>(), size_of_val(values));
    if bytes <= 64 * MOST_LINES {
        (0..bytes.div_ceil(64)).for_each(|line| prefetch_near(start.wrapping_add(64 * line)));
    }
}

/// Copies a row. The usual widths of embeddings take a few vector moves and no call.
#[inline(always)]
pub fn copy_row<T: bytemuck::Pod>(to: &mut [T], from: &[T]) {
    let (to, from): (&mut [u8], &[u8]) = (bytemuck::cast_slice_mut(to), bytemuck::cast_slice(from));
    match to.len() {
        64 => halves::<32>(to, from),
        128 => halves::<64>(to, from),
        256 => halves::<128>(to, from),
        512 => halves::<256>(to, from),
        _ => cancel::copy(to, from),
    }
}

/// Memory that is filled from its start, and will not be read soon. Its rows bypass the caches, so what they replace is never fetched.
pub struct ColdBuffer {
    /// Dropped before the memory is.
    fence: StoreFence,
    room: Tensor,
    length: usize,
}

/// Fills the next bytes of a [`ColdBuffer`].
pub struct ColdWriter<'a>(&'a mut [u8]);

/// When dropped, orders the stores of its thread that bypassed the caches.
struct StoreFence(std::marker::PhantomData<*const ()>);

impl ColdBuffer {
    /// With nothing written yet.
    pub fn new(room: Tensor) -> Self {
        Self { fence: StoreFence(Default::default()), room, length: 0 }
    }

    /// A writer for so many more bytes.
    #[inline]
    pub fn extend(&mut self, bytes: usize) -> ColdWriter<'_> {
        self.length += bytes;
        ColdWriter(&mut self.room.bytes_mut()[self.length - bytes..self.length])
    }

    /// The memory, and how much of it has been written.
    pub fn finish(self) -> (Tensor, usize) {
        drop(self.fence);
        (self.room, self.length)
    }
}

impl ColdWriter<'_> {
    /// Appends a row.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn push(&mut self, row: &[u8]) {
        let to = self.0.split_off_mut(..row.len()).expect("there is room for the row");
        #[cfg(target_arch = "x86_64")]
        if (to.as_ptr().addr() | row.len()).is_multiple_of(64) {
            use std::arch::x86_64::{_mm_loadu_si128, _mm_stream_si128};
            for (to, from) in to.as_chunks_mut::<16>().0.iter_mut().zip(row.as_chunks::<16>().0) {
                // SAFETY: both are 16 bytes and `to` is aligned. Nothing reads it until its buffer has fenced the stores.
                unsafe { _mm_stream_si128(to.as_mut_ptr().cast(), _mm_loadu_si128(from.as_ptr().cast())) };
            }
            return;
        }
        copy_row(to, row);
    }
}

impl Drop for StoreFence {
    #[inline(always)]
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction.
        unsafe {
            std::arch::x86_64::_mm_sfence();
        }
    }
}

/// In two parts, or the compiler would fold the cases above back into one call.
#[inline(always)]
fn halves<const HALF: usize>(to: &mut [u8], from: &[u8]) {
    for start in [0, HALF] {
        let half: [u8; HALF] = from[start..][..HALF].try_into().expect("just that long");
        to[start..][..HALF].copy_from_slice(&half);
    }
}

/// Starts bringing one line into the first-level cache, which can await only a few at once. Unlike [`prefetch_far`], it also works on AMD's
/// processors for a line that another core has just written. The address need not be valid.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub fn prefetch_near<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it is only a hint.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
}

/// Starts bringing one line into the second-level cache. The address need not be valid.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub fn prefetch_far<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it is only a hint.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
}
