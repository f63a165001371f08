//! Where a tensor's bytes live.

use std::sync::atomic::{AtomicUsize, Ordering, fence};
use std::sync::{Arc, OnceLock};

use crate::account::Charge;
use crate::managed::Managed;
use crate::{Element, Result, TensorError};

/// Bytes that something else manages, aligned to at least 8.
pub trait Memory: Send + Sync {
    /// The contents.
    fn bytes(&self) -> &[u8];
    /// The contents, unless they are only borrowed from another process.
    fn bytes_mut(&mut self) -> Option<&mut [u8]>;
}

/// A source of writable [`Memory`]. Workers use one so that kernels write straight into shared memory.
pub trait Pool: Send + Sync {
    /// At least `bytes` bytes with arbitrary contents, or `None` to leave this size to the heap.
    fn allocate(&self, bytes: usize) -> Option<Box<dyn Memory>>;
    /// Whether these bytes are as good as its own for sending to another process. Any are, unless it is shared memory.
    fn holds(&self, _bytes: &[u8]) -> bool {
        true
    }
}

static POOL: OnceLock<Box<dyn Pool>> = OnceLock::new();
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(64 << 30);

/// Takes this process's later tensors from `pool`. Only the first call has any effect.
pub fn use_pool(pool: Box<dyn Pool>) {
    POOL.get_or_init(|| pool);
}

/// Whether [`Pool::holds`] these bytes, or this process has no pool.
pub fn is_in_pool(bytes: &[u8]) -> bool {
    POOL.get().is_none_or(|pool| pool.holds(bytes))
}

/// Refuses any larger tensor in this process, so that a bad shape is an error and not a crash.
pub fn limit_tensor_bytes(bytes: usize) {
    LIMIT_BYTES.store(bytes, Ordering::Relaxed);
}

/// A buffer of up to this many 64-bit words is held inside its tensor, and needs no allocation.
const INLINE_WORDS: usize = 3;
/// From here up, huge pages pay: rows of a table are read at random.
pub(crate) const MAPPED_BYTES: usize = 4 << 20;

pub(crate) enum Buffer {
    Inline([u64; INLINE_WORDS]),
    Heap(Box<[u64]>, Charge),
    Managed(Managed, Charge),
}

impl Buffer {
    #[inline]
    pub(crate) fn scalar<T: Element>(value: T) -> Self {
        let mut words = [0; INLINE_WORDS];
        bytemuck::cast_slice_mut(&mut words)[0] = value;
        Self::Inline(words)
    }

    /// Arbitrary contents, from the pool if it wants to serve this size.
    #[inline]
    pub(crate) fn scratch(bytes: usize) -> Result<Self> {
        if bytes <= INLINE_WORDS * 8 {
            return Ok(Self::Inline([0; INLINE_WORDS]));
        }
        let charge = Self::admit(bytes)?;
        match POOL.get().and_then(|pool| pool.allocate(bytes)) {
            Some(memory) => Ok(Self::Managed(Managed::new(memory), charge)),
            None => Self::zeroed(bytes, charge),
        }
    }

    /// Zeroes that no other process can see.
    pub(crate) fn private(bytes: usize) -> Result<Self> {
        if bytes <= INLINE_WORDS * 8 {
            return Ok(Self::Inline([0; INLINE_WORDS]));
        }
        Self::zeroed(bytes, Self::admit(bytes)?)
    }

    /// Zeroes on disk, which stay charged to the account that they begin with.
    pub(crate) fn spilled(bytes: usize) -> Result<Self> {
        let charge = Charge::for_spilled(bytes)?;
        let mut memory = Managed::new(Box::new(crate::spill::map_new_file(bytes)?));
        memory.is_spilled = true;
        Ok(Self::Managed(memory, charge))
    }

    #[inline]
    pub(crate) fn is_spilled(&self) -> bool {
        matches!(self, Self::Managed(memory, _) if memory.is_spilled)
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
            return Ok(Self::Heap(vec![0; bytes.div_ceil(8)].into(), charge));
        }
        let pages = memmap2::MmapMut::map_anon(bytes).map_err(|_| TensorError::TooLarge(bytes))?;
        // Only a hint: a kernel without huge pages gives small ones.
        #[cfg(target_os = "linux")]
        let _ = pages.advise(memmap2::Advice::HugePage);
        Ok(Self::Managed(Managed::new(Box::new(pages)), charge))
    }

    pub(crate) fn charge(&self) -> Option<&Charge> {
        match self {
            Self::Inline(_) => None,
            _ if self.is_spilled() => None,
            Self::Heap(_, charge) | Self::Managed(_, charge) => Some(charge),
        }
    }

    #[inline]
    pub(crate) fn bytes(&self) -> &[u8] {
        match self {
            Self::Inline(words) => bytemuck::cast_slice(words),
            Self::Heap(words, _) => bytemuck::cast_slice(words),
            Self::Managed(memory, _) => memory.bytes(),
        }
    }

    /// The bytes, if nothing else holds them. `Arc::get_mut` takes a lock for the sake of weak references, and
    /// a kernel asks several times.
    #[inline]
    #[allow(unsafe_code)]
    pub(crate) fn exclusive_bytes(this: &mut Arc<Self>) -> Option<&mut [u8]> {
        if Arc::strong_count(this) != 1 {
            return None;
        }
        // Pairs with the release by which the last other holder let go.
        fence(Ordering::Acquire);
        // SAFETY: this crate makes no weak references to a buffer and lends out no `Arc` of one, so with a
        // count of one, nothing can reach the buffer except through `this`, which is borrowed mutably.
        unsafe { &mut *Arc::as_ptr(this).cast_mut() }.bytes_mut()
    }

    #[inline]
    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        match self {
            Self::Inline(words) => Some(bytemuck::cast_slice_mut(words)),
            Self::Heap(words, _) => Some(bytemuck::cast_slice_mut(words)),
            Self::Managed(memory, _) => memory.bytes_mut(),
        }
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
