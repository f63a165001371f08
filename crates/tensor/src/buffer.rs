//! Where a tensor's bytes live.
#![allow(unsafe_code)]

use std::cell::UnsafeCell;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering, fence};
use std::sync::{Arc, OnceLock};

use crate::account::Charge;
use crate::{Memory, Result, TensorError};

/// A source of writable [`Memory`]. Workers use one so that kernels write straight into shared memory.
pub trait Pool: Send + Sync {
    /// At least `bytes` bytes with arbitrary contents, or `None` to leave this size to the heap.
    fn allocate(&self, bytes: usize) -> Option<Box<dyn Memory>>;
    /// Whether these bytes are as good as its own for sending to another process. Any are, unless it is shared memory.
    fn holds(&self, _bytes: &[u8]) -> bool {
        true
    }
    /// Has it give back memory that no tensor is using, whenever it would take more than `bytes` in all.
    fn keep_within(&self, _bytes: usize) {}
}

static POOL: OnceLock<Box<dyn Pool>> = OnceLock::new();
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(64 << 30);
/// What the pool was last told to keep within.
static POOL_ROOM_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Takes this process's later tensors from `pool`. Only the first call has any effect.
pub fn use_pool(pool: Box<dyn Pool>) {
    POOL.get_or_init(|| pool);
}

/// Whether [`Pool::holds`] these bytes, or this process has no pool.
pub fn is_in_pool(bytes: &[u8]) -> bool {
    POOL.get().is_none_or(|pool| pool.holds(bytes))
}

/// Says how much of the process's memory is left for the pool. Each large private tensor takes from that, until it is said again.
pub fn leave_pool_room(bytes: usize) {
    if POOL_ROOM_BYTES.swap(bytes, Ordering::Relaxed) != bytes {
        POOL.get().inspect(|pool| pool.keep_within(bytes));
    }
}

/// Refuses any larger tensor in this process, so that a bad shape is an error and not a crash.
pub fn limit_tensor_bytes(bytes: usize) {
    LIMIT_BYTES.store(bytes, Ordering::Relaxed);
}

/// A buffer of up to this many 64-bit words is held inside its tensor, and needs no allocation.
const INLINE_WORDS: usize = 3;
/// From here up, huge pages pay: rows of a table are read at random.
pub(crate) const MAPPED_BYTES: usize = 4 << 20;

/// Keeps some bytes alive, in one place, for the tensors that point into them.
pub(crate) struct Buffer {
    owner: Owner,
    charge: Charge,
    is_writable: bool,
    pub(crate) is_spilled: bool,
}

/// The boxes are leaked until the buffer is dropped, so what they have lent stays lent.
enum Owner {
    Inline(UnsafeCell<[u64; INLINE_WORDS]>),
    Heap(NonNull<[u64]>),
    Managed(NonNull<dyn Memory>, NonNull<[u8]>),
}

// SAFETY: it stands for boxes that are `Send` and `Sync`.
unsafe impl Send for Buffer {}
// SAFETY: and its bytes are written only through a tensor that is its one holder, and is borrowed mutably.
unsafe impl Sync for Buffer {}
impl std::panic::RefUnwindSafe for Buffer {}

impl Drop for Owner {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: each was leaked from a box, and no tensor points into it any more.
        unsafe {
            match *self {
                Self::Inline(_) => {}
                Self::Heap(words) => drop(Box::from_raw(words.as_ptr())),
                Self::Managed(memory, _) => drop(Box::from_raw(memory.as_ptr())),
            }
        }
    }
}

impl Buffer {
    #[inline]
    fn writable(owner: Owner, charge: Charge) -> Self {
        Self { owner, charge, is_writable: true, is_spilled: false }
    }

    /// A few words of zeroes.
    #[inline]
    pub(crate) fn inline() -> Self {
        Self::writable(Owner::Inline(UnsafeCell::default()), Charge::default())
    }

    #[inline]
    pub(crate) fn managed(memory: Box<dyn Memory>, charge: Charge) -> Self {
        let mut owner = NonNull::from(Box::leak(memory));
        // SAFETY: it was just leaked, and is not touched again until it is dropped.
        let memory = unsafe { owner.as_mut() };
        let writable = memory.bytes_mut().map(NonNull::from);
        let owner = Owner::Managed(owner, writable.unwrap_or_else(|| memory.bytes().into()));
        Self { owner, charge, is_writable: writable.is_some(), is_spilled: false }
    }

    /// Arbitrary contents, from the pool if it wants to serve this size.
    #[inline]
    pub(crate) fn scratch(bytes: usize) -> Result<Self> {
        if bytes <= INLINE_WORDS * 8 {
            return Ok(Self::inline());
        }
        let charge = Self::admit(bytes)?;
        match POOL.get().and_then(|pool| pool.allocate(bytes)) {
            Some(memory) => Ok(Self::managed(memory, charge)),
            None => Self::zeroed(bytes, charge),
        }
    }

    /// Zeroes that are not from the pool.
    pub(crate) fn private(bytes: usize) -> Result<Self> {
        if bytes <= INLINE_WORDS * 8 {
            return Ok(Self::inline());
        }
        Self::zeroed(bytes, Self::admit(bytes)?)
    }

    /// The same, for a caller that is about to write them all.
    pub(crate) fn prefaulted(bytes: usize) -> Result<Self> {
        if bytes < MAPPED_BYTES {
            return Self::private(bytes);
        }
        let charge = Self::admit(bytes)?;
        Ok(Self::managed(Box::new(crate::prefault::Prefaulted::new(Self::map(bytes)?)), charge))
    }

    /// Zeroes on disk, which stay charged to the account that they begin with.
    pub(crate) fn spilled(bytes: usize) -> Result<Self> {
        let charge = Charge::for_spilled(bytes)?;
        Ok(Self { is_spilled: true, ..Self::managed(Box::new(crate::spill::map_new_file(bytes)?), charge) })
    }

    #[inline]
    fn admit(bytes: usize) -> Result<Charge> {
        if bytes > LIMIT_BYTES.load(Ordering::Relaxed) {
            return Err(TensorError::TooLarge(bytes));
        }
        if bytes >= MAPPED_BYTES {
            crate::cancel::check();
        }
        Charge::for_new(bytes)
    }

    fn zeroed(bytes: usize, charge: Charge) -> Result<Self> {
        if bytes < MAPPED_BYTES {
            return Ok(Self::writable(
                Owner::Heap(Box::leak(vec![0; bytes.div_ceil(8)].into_boxed_slice()).into()),
                charge,
            ));
        }
        Ok(Self::managed(Box::new(Self::map(bytes)?), charge))
    }

    fn map(bytes: usize) -> Result<memmap2::MmapMut> {
        leave_pool_room(POOL_ROOM_BYTES.load(Ordering::Relaxed).saturating_sub(bytes));
        let pages = memmap2::MmapMut::map_anon(bytes).map_err(|_| TensorError::TooLarge(bytes))?;
        // Only a hint: a kernel without huge pages gives small ones.
        #[cfg(target_os = "linux")]
        let _ = pages.advise(memmap2::Advice::HugePage);
        Ok(pages)
    }

    #[inline]
    pub(crate) fn charge(&self) -> Option<&Charge> {
        (!self.is_spilled && !matches!(self.owner, Owner::Inline(_))).then_some(&self.charge)
    }

    /// They stay where they are for as long as the `Arc` lives.
    #[inline]
    pub(crate) fn bytes(self: &Arc<Self>) -> NonNull<[u8]> {
        match &self.owner {
            Owner::Inline(words) => {
                NonNull::slice_from_raw_parts(NonNull::from(words).cast(), INLINE_WORDS * 8)
            }
            Owner::Heap(words) => NonNull::slice_from_raw_parts(words.cast(), words.len() * 8),
            Owner::Managed(_, bytes) => *bytes,
        }
    }

    /// Whether its one holder may write the bytes. This crate makes no weak references to a buffer and lends out no `Arc` of
    /// one, so that stays true for as long as the holder is borrowed mutably.
    #[inline]
    pub(crate) fn is_exclusive(self: &mut Arc<Self>) -> bool {
        let is_alone = Arc::strong_count(self) == 1;
        // Pairs with the release by which the last other holder let go.
        fence(Ordering::Acquire);
        is_alone && self.is_writable
    }
}

impl Memory for memmap2::MmapMut {
    fn bytes(&self) -> &[u8] {
        self
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        Some(self)
    }
}
