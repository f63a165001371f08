//! Memory whose pages another thread gets ahead of its writer. A page's first touch costs more than filling it does.

#![allow(unsafe_code)]

use std::sync::Arc;

use memmap2::{Advice, MmapMut, MmapRaw};

use crate::Memory;

/// A thread that gets a tensor's pages ahead of its writer asks for this much at a time, which is one huge page.
const STRIDE_BYTES: usize = 2 << 20;

pub(crate) struct Prefaulted(Arc<MmapRaw>);

impl Prefaulted {
    /// The thread changes no byte, and ends once this is dropped. Without it, the writer is only slower.
    pub fn new(pages: MmapMut) -> Self {
        let (bytes, pages) = (pages.len(), Arc::new(MmapRaw::from(pages)));
        let weak = Arc::downgrade(&pages);
        let populate = move |start| {
            weak.upgrade()?.advise_range(Advice::PopulateWrite, start, STRIDE_BYTES.min(bytes - start)).ok()
        };
        let _ = std::thread::Builder::new()
            .name("prefault".into())
            .spawn(move || (0..bytes).step_by(STRIDE_BYTES).try_for_each(populate));
        Self(pages)
    }
}

impl Memory for Prefaulted {
    fn bytes(&self) -> &[u8] {
        // SAFETY: the mapping is private and lives as long as `self`, and the other thread neither reads nor writes it.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr(), self.0.len()) }
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        // SAFETY: as above, and `self` is borrowed exclusively.
        Some(unsafe { std::slice::from_raw_parts_mut(self.0.as_mut_ptr(), self.0.len()) })
    }
}
