//! Tensors, the memory behind them, and deterministic kernels.
//!
//! Every kernel gives the same bits on every machine: the order of each floating-point sum is fixed by
//! shapes alone, never by the instruction set that happens to be there.

mod buffer;
mod dtype;
mod error;
mod form;
mod id;
pub mod kernels;
mod managed;
mod portions;
pub mod routine;
mod rows;
pub mod sum;
mod tensor;
mod wire;

pub use buffer::{Memory, Pool, limit_tensor_bytes, use_pool};
pub use dtype::{DType, Element};
pub use error::{Result, TensorError};
pub use form::Form;
pub use kernels::vectorized;
pub use rows::{copy_row, prefetch};
pub use tensor::{MAX_RANK, Shape, Tensor};

/// Experiments only.
#[allow(unsafe_code, clippy::undocumented_unsafe_blocks)]
#[inline(always)]
pub fn knob(name: &str, default: usize) -> usize {
    const NAMES: [&str; 16] = [
        "LEAD", "RIDE", "LAZY", "GROUP", "NAP", "SPIN", "CC", "WORTH", "CREW", "READS", "RADIX", "STRIPES",
        "COPIES", "A", "B", "C",
    ];
    static MAP: std::sync::LazyLock<Option<memmap2::Mmap>> = std::sync::LazyLock::new(|| unsafe {
        memmap2::Mmap::map(&std::fs::File::open(std::env::var("SW_KNOBS").ok()?).ok()?).ok()
    });
    let at = NAMES.iter().position(|x| *x == name).unwrap();
    match MAP.as_ref().map_or(0, |map| unsafe { map.as_ptr().cast::<u32>().add(at).read_volatile() }) {
        0 => default,
        x => x as usize - 1,
    }
}
