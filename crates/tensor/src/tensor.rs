#![allow(unsafe_code)]

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use crate::account::{Account, Charge, LEAST_COUNTED_BYTES};
use crate::buffer::Buffer;
use crate::cancel::{self, in_stretches};
use crate::{DType, Element, Memory, Result, TensorError};

/// The length of each axis.
pub type Shape = smallvec::SmallVec<[usize; INLINE_AXES]>;

/// A shape of up to this many axes needs no allocation.
const INLINE_AXES: usize = 4;

/// The most axes that a tensor may have.
pub const MAX_RANK: usize = 16;

/// A dense row-major array. Cloning, reshaping and taking a range of rows all share the bytes.
pub struct Tensor {
    dtype: DType,
    shape: Shape,
    /// Some of the buffer's. Finding them through it would be one more miss in the cache.
    bytes: NonNull<[u8]>,
    buffer: Arc<Buffer>,
}

// SAFETY: its pointer leads only into its buffer, which is `Send` and `Sync`.
unsafe impl Send for Tensor {}
// SAFETY: as above.
unsafe impl Sync for Tensor {}

/// `Shape::from_slice`, without a call to `memcpy` for the usual few axes.
#[inline]
pub(crate) fn to_shape(lengths: &[usize]) -> Shape {
    if lengths.len() > INLINE_AXES {
        return Shape::from_slice(lengths);
    }
    Shape::from_buf_and_len(
        std::array::from_fn(|axis| lengths.get(axis).copied().unwrap_or(0)),
        lengths.len(),
    )
}

impl Clone for Tensor {
    #[inline]
    fn clone(&self) -> Self {
        self.view(&self.shape)
    }
}

impl Tensor {
    #[inline]
    pub(crate) fn view(&self, shape: &[usize]) -> Self {
        Self { dtype: self.dtype, shape: to_shape(shape), bytes: self.bytes, buffer: self.buffer.clone() }
    }

    /// A tensor over the first `bytes` of a new buffer.
    #[inline]
    fn holding(buffer: Buffer, dtype: DType, shape: &[usize], bytes: usize) -> Self {
        let buffer = Arc::new(buffer);
        Self { dtype, shape: to_shape(shape), bytes: narrowed(buffer.bytes(), 0..bytes), buffer }
    }

    /// A tensor of any form over its bytes from `start`, which must be aligned for that.
    #[inline]
    pub(crate) fn part(&self, start: usize, dtype: DType, shape: &[usize]) -> Self {
        let bytes = narrowed(self.bytes, start..start + shape.iter().product::<usize>() * dtype.size());
        Self { dtype, shape: to_shape(shape), bytes, buffer: self.buffer.clone() }
    }

    /// The bytes that a tensor of this type and shape takes, if it can exist at all.
    #[inline]
    pub fn bytes_for(dtype: DType, shape: &[usize]) -> Result<usize> {
        if shape.len() > MAX_RANK {
            return Err(TensorError::Mismatch(format!("a tensor has at most {MAX_RANK} axes")));
        }
        // An empty axis must not hide an overflow among the others: kernels multiply any few of them.
        let bound = shape.iter().try_fold(dtype.size(), |bytes, &length| bytes.checked_mul(length.max(1)));
        match bound {
            Some(bytes) if bytes <= isize::MAX as usize => Ok(if shape.contains(&0) { 0 } else { bytes }),
            _ => Err(TensorError::TooLarge(usize::MAX)),
        }
    }

    #[inline]
    fn allocate(dtype: DType, shape: &[usize], source: impl FnOnce(usize) -> Result<Buffer>) -> Result<Self> {
        let bytes = Self::bytes_for(dtype, shape)?;
        Ok(Self::holding(source(bytes)?, dtype, shape, bytes))
    }

    /// A tensor with arbitrary contents, for a kernel that writes every element.
    pub fn scratch(dtype: DType, shape: &[usize]) -> Result<Self> {
        Self::allocate(dtype, shape, Buffer::scratch)
    }

    /// A tensor of zeroes.
    pub fn zeros(dtype: DType, shape: &[usize]) -> Result<Self> {
        let mut tensor = Self::scratch(dtype, shape)?;
        in_stretches(tensor.bytes_mut(), |_, stretch| stretch.fill(0));
        Ok(tensor)
    }

    /// Zeroes outside any [`crate::Pool`], for something large and long-lived such as a shard.
    pub fn private(dtype: DType, shape: &[usize]) -> Result<Self> {
        Self::allocate(dtype, shape, Buffer::private)
    }

    /// As [`Self::private`], for a caller that is about to write it all. Another thread gets its pages meanwhile.
    pub fn prefaulted(dtype: DType, shape: &[usize]) -> Result<Self> {
        Self::allocate(dtype, shape, Buffer::prefaulted)
    }

    /// Zeroes in a temporary file, for a value that has no room in memory.
    pub fn spilled(dtype: DType, shape: &[usize]) -> Result<Self> {
        Self::allocate(dtype, shape, Buffer::spilled)
    }

    /// Whether its bytes are those of a [`Self::spilled`] tensor.
    #[inline]
    pub fn is_spilled(&self) -> bool {
        self.buffer.is_spilled
    }

    /// A copy of `bytes`, which must be exactly as many as the shape needs.
    pub fn from_bytes(dtype: DType, shape: &[usize], bytes: &[u8]) -> Result<Self> {
        if Self::bytes_for(dtype, shape)? != bytes.len() {
            return Err(misfit(bytes.len(), dtype, shape));
        }
        let mut tensor = Self::scratch(dtype, shape)?;
        cancel::copy(tensor.bytes_mut(), bytes);
        Ok(tensor)
    }

    /// A copy of `values`, which must be exactly as many as the shape needs.
    pub fn from_slice<T: Element>(shape: &[usize], values: &[T]) -> Result<Self> {
        Self::from_bytes(T::DTYPE, shape, bytemuck::cast_slice(values))
    }

    /// A tensor with no axes.
    #[inline]
    pub fn scalar<T: Element>(value: T) -> Self {
        let mut scalar = Self::holding(Buffer::inline(), T::DTYPE, &[], size_of::<T>());
        scalar.values_mut()[0] = value;
        scalar
    }

    /// A tensor over the start of `memory`, without a copy.
    pub fn over(dtype: DType, shape: &[usize], memory: Box<dyn Memory>) -> Result<Self> {
        let bytes = Self::bytes_for(dtype, shape)?;
        let held = memory.bytes();
        if held.len() < bytes || held.as_ptr().align_offset(dtype.size()) != 0 {
            return Err(misfit(held.len(), dtype, shape));
        }
        Ok(Self::holding(Buffer::managed(memory, Charge::default()), dtype, shape, bytes))
    }

    /// The type of the elements.
    #[inline]
    pub fn dtype(&self) -> DType {
        self.dtype
    }

    /// The length of each axis.
    #[inline]
    pub fn shape(&self) -> &[usize] {
        &self.shape
    }

    /// The number of elements.
    #[inline]
    pub fn len(&self) -> usize {
        self.shape.iter().product()
    }

    /// Whether there are no elements.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// The length of the first axis. A scalar counts as one row.
    pub fn rows(&self) -> usize {
        self.shape.first().copied().unwrap_or(1)
    }

    /// The shape of one row.
    pub fn row_shape(&self) -> &[usize] {
        self.shape.get(1..).unwrap_or_default()
    }

    /// The bytes in one row.
    pub fn row_bytes(&self) -> usize {
        self.row_shape().iter().product::<usize>() * self.dtype.size()
    }

    /// The elements as raw little-endian bytes.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: the buffer keeps them alive, and nothing writes them while this tensor is borrowed.
        unsafe { self.bytes.as_ref() }
    }

    /// The elements. Panics unless `T` is the tensor's type.
    #[inline]
    pub fn values<T: Element>(&self) -> &[T] {
        assert_eq!(T::DTYPE, self.dtype);
        bytemuck::cast_slice(self.bytes())
    }

    /// Charges its memory to `account` from now on, in place of any other.
    #[inline]
    pub fn charge_to(&self, account: &Arc<dyn Account>) {
        // A few rows of a large buffer do not take over the whole of it.
        if (self.bytes.len() >= LEAST_COUNTED_BYTES || self.buffer.bytes().len() < LEAST_COUNTED_BYTES)
            && let Some(charge) = self.buffer.charge()
        {
            charge.transfer(account, self.buffer.bytes().len());
        }
    }

    /// Whether writing needs no copy: nothing else holds these bytes.
    #[inline]
    pub fn is_exclusive(&mut self) -> bool {
        self.buffer.is_exclusive()
    }

    /// Copies the bytes if anything else holds them.
    #[inline]
    pub fn make_exclusive(&mut self) -> Result<()> {
        if !self.is_exclusive() {
            *self = Self::from_bytes(self.dtype, &self.shape, self.bytes())?;
        }
        Ok(())
    }

    /// The bytes, for writing. They are copied first if anything else holds them.
    #[inline]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.make_exclusive().expect("no memory for a copy");
        // SAFETY: they are writable, and this tensor, which is borrowed mutably, is their one holder.
        unsafe { self.bytes.as_mut() }
    }

    /// The elements, for writing. Panics unless `T` is the tensor's type.
    #[inline]
    pub fn values_mut<T: Element>(&mut self) -> &mut [T] {
        assert_eq!(T::DTYPE, self.dtype);
        bytemuck::cast_slice_mut(self.bytes_mut())
    }

    /// The same elements under another shape.
    pub fn reshaped(&self, shape: &[usize]) -> Result<Self> {
        if Self::bytes_for(self.dtype, shape)? != self.bytes.len() {
            return Err(TensorError::Mismatch(format!("cannot reshape {:?} to {shape:?}", self.shape())));
        }
        Ok(self.view(shape))
    }

    /// A range of the first axis. Panics if there is no such axis or range.
    pub fn slice_rows(&self, rows: Range<usize>) -> Self {
        assert!(rows.start <= rows.end && rows.end <= self.shape[0]);
        let (mut slice, row_bytes) = (self.clone(), self.row_bytes());
        slice.shape[0] = rows.len();
        slice.bytes = narrowed(self.bytes, rows.start * row_bytes..rows.end * row_bytes);
        slice
    }
}

#[inline]
fn narrowed(bytes: NonNull<[u8]>, span: Range<usize>) -> NonNull<[u8]> {
    assert!(span.start <= span.end && span.end <= bytes.len());
    // SAFETY: it stays within `bytes`.
    NonNull::slice_from_raw_parts(unsafe { bytes.cast().add(span.start) }, span.len())
}

fn misfit(bytes: usize, dtype: DType, shape: &[usize]) -> TensorError {
    TensorError::Mismatch(format!("{bytes} bytes do not make a {dtype} tensor of shape {shape:?}"))
}

/// Equality is bit for bit, which is what the engine promises.
impl PartialEq for Tensor {
    fn eq(&self, other: &Self) -> bool {
        self.dtype == other.dtype && self.shape == other.shape && self.bytes() == other.bytes()
    }
}

impl Eq for Tensor {}

impl std::hash::Hash for Tensor {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (self.dtype, self.shape(), self.bytes()).hash(state);
    }
}

impl std::fmt::Debug for Tensor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        const SHOWN: usize = 8;
        let shown = self.len().min(SHOWN);
        write!(f, "{}{:?} ", self.dtype, self.shape())?;
        match self.dtype {
            DType::Bool => self.values::<u8>()[..shown].fmt(f),
            DType::I32 => self.values::<i32>()[..shown].fmt(f),
            DType::I64 => self.values::<i64>()[..shown].fmt(f),
            DType::F32 => self.values::<f32>()[..shown].fmt(f),
            DType::F16 => self.values::<half::f16>()[..shown].fmt(f),
            DType::BF16 => self.values::<half::bf16>()[..shown].fmt(f),
            DType::F64 => self.values::<f64>()[..shown].fmt(f),
        }?;
        f.write_str(if self.len() > SHOWN { "…" } else { "" })
    }
}
