//! Dividing a large tensor among several owners without copying it.

use std::ptr::NonNull;
use std::sync::Arc;

use crate::buffer::MAPPED_BYTES;
use crate::{Memory, Result, Tensor};

impl Tensor {
    /// Consecutive runs of rows, each of which can be written and dropped by itself. Panics unless the lengths add up
    /// to its rows.
    pub fn into_portions(mut self, lengths: &[usize]) -> Result<Vec<Self>> {
        assert_eq!(lengths.iter().sum::<usize>(), self.shape()[0]);
        let (dtype, width, row) = (self.dtype(), self.row_bytes(), self.row_shape().to_vec());
        let shape = |rows: usize| [&[rows], &row[..]].concat();
        if self.bytes().len() < MAPPED_BYTES || !self.is_exclusive() {
            let mut rest = self.bytes();
            let copy = |&rows: &usize| {
                let mut portion = Self::private(dtype, &shape(rows))?;
                portion.bytes_mut().copy_from_slice(rest.split_off(..rows * width).expect("they add up"));
                Ok(portion)
            };
            return lengths.iter().map(copy).collect();
        }
        let mut rest = self.bytes_mut();
        let mut take = |rows| NonNull::from(rest.split_off_mut(..rows * width).expect("they add up"));
        let stretches: Vec<_> = lengths.iter().map(|&rows| take(rows)).collect();
        let whole = Arc::new(self);
        let portion = |(&rows, bytes)| {
            Self::over(dtype, &shape(rows), Box::new(Portion { bytes, _whole: whole.clone() }))
        };
        lengths.iter().zip(stretches).map(portion).collect()
    }
}

/// A stretch of a tensor that no other portion overlaps. The tensor itself is only kept alive, and never touched.
struct Portion {
    bytes: NonNull<[u8]>,
    _whole: Arc<Tensor>,
}

// SAFETY: it owns its stretch as a `Box<[u8]>` would.
#[allow(unsafe_code)]
unsafe impl Send for Portion {}
// SAFETY: as above.
#[allow(unsafe_code)]
unsafe impl Sync for Portion {}

#[allow(unsafe_code)]
impl Memory for Portion {
    fn bytes(&self) -> &[u8] {
        // SAFETY: the stretch is alive, lies outside the tensor's own struct, and is reached only through `self`.
        unsafe { self.bytes.as_ref() }
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        // SAFETY: as above, and `self` is borrowed mutably.
        Some(unsafe { self.bytes.as_mut() })
    }
}

impl Drop for Portion {
    /// Gives its pages back at once, since the other portions may live for much longer.
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        #[cfg(target_os = "linux")]
        {
            let (start, page) = (self.bytes.cast::<u8>().as_ptr(), rustix::param::page_size());
            let skipped = start.addr().next_multiple_of(page) - start.addr();
            let length = self.bytes.len().saturating_sub(skipped) / page * page;
            let (first, advice) = (start.wrapping_add(skipped).cast(), rustix::mm::Advice::LinuxDontNeed);
            // SAFETY: these whole pages lie within the stretch, whose contents no one will read again.
            let _ = unsafe { rustix::mm::madvise(first, length, advice) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DType;

    #[test]
    fn portions_are_written_and_dropped_by_themselves() {
        for rows in [10, 1_000_003] {
            let mut whole = Tensor::private(DType::I32, &[rows, 3]).unwrap();
            whole.values_mut::<i32>().iter_mut().zip(1..).for_each(|(value, number)| *value = number);
            let (expected, address) = (whole.values::<i32>().to_vec(), whole.bytes().as_ptr());
            let mut portions = whole.into_portions(&[3, rows - 8, 5]).unwrap();
            drop(portions.remove(1));
            portions[0].values_mut::<i32>()[0] = -1;
            assert_eq!(portions[0].values::<i32>()[1..], expected[1..9]);
            assert_eq!(portions[1].values::<i32>(), &expected[3 * rows - 15..]);
            assert!(rows == 10 || portions[0].bytes().as_ptr() == address, "a large one was copied");
        }
    }
}
