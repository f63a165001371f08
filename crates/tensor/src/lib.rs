//! Tensors, the memory behind them, and deterministic kernels.
//!
//! Every kernel gives the same bits on every machine: the order of each floating-point sum is fixed by
//! shapes alone, never by the instruction set that happens to be there.

pub mod account;
mod buffer;
pub mod cancel;
mod dtype;
mod error;
mod form;
pub mod fused_kernel;
mod id;
pub mod idle_cores;
mod isa;
pub mod kernels;
mod memory;
mod portions;
mod prefault;
mod rows;
mod spill;
pub mod sum;
mod tensor;
mod wire;

pub use buffer::{Pool, is_in_pool, leave_pool_room, limit_tensor_bytes, use_pool};
pub use dtype::{DType, Element};
pub use error::{Result, TensorError};
pub use form::Form;
pub use half::{bf16, f16};
pub use isa::vectorized;
pub use memory::Memory;
pub use rows::{
    ColdBuffer, ColdWriter, NO_ROW, copy_row, for_each_cold_row, prefetch, prefetch_all, prefetch_end,
    prefetch_far, prefetch_near, prefetch_output, rows_ahead, with_row_bytes,
};
pub use spill::{free_file, spill_to, temporary_file};
pub use tensor::{MAX_RANK, Shape, Tensor};
