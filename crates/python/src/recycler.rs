//! Keeps the buffers of large tensors for the next of the same size.
//!
//! The system's allocator gives such memory back to the kernel, and faulting it in again takes several times longer than
//! an elementwise operation does. Tasks have a pool in shared memory. This one serves the serial session.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Mutex;

use stepwise_tensor::{Memory, Pool};

const SIZES: RangeInclusive<usize> = 64 << 10..=16 << 20;
/// The most idle buffers that the serial session keeps for reuse.
const MOST_BUFFERS: usize = 64;
/// The most memory that the serial session keeps in idle buffers.
const MOST_BYTES: usize = 64 << 20;

/// The newest come first. It is never waited for, since a forked child may have inherited it locked.
static SPARE: Mutex<VecDeque<Vec<u64>>> = Mutex::new(VecDeque::new());

pub(crate) struct Recycler;

struct Recycled(Vec<u64>);

impl Pool for Recycler {
    fn allocate(&self, bytes: usize) -> Option<Box<dyn Memory>> {
        let words = SIZES.contains(&bytes).then(|| bytes.div_ceil(8))?;
        let spare = SPARE.try_lock().ok().and_then(|mut spare| {
            let position = spare.iter().position(|buffer| buffer.len() == words)?;
            spare.remove(position)
        });
        Some(Box::new(Recycled(spare.unwrap_or_else(|| vec![0; words]))))
    }
}

impl Memory for Recycled {
    fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        Some(bytemuck::cast_slice_mut(&mut self.0))
    }
}

impl Drop for Recycled {
    fn drop(&mut self) {
        let Ok(mut spare) = SPARE.try_lock() else { return };
        spare.push_front(std::mem::take(&mut self.0));
        while spare.len() > MOST_BUFFERS
            || spare.iter().map(|buffer| 8 * buffer.len()).sum::<usize>() > MOST_BYTES
        {
            spare.pop_back();
        }
    }
}
