//! A mapping that the system can give huge pages.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;

use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

/// The size of a huge page, to which the mapping of a machine's shared memory is aligned.
pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A read-only mapping of a file that starts on a huge page.
pub(super) struct Mapping {
    /// The addresses, of the whole reservation and of the file within it.
    reserved: usize,
    start: usize,
    bytes: usize,
}

impl Mapping {
    pub(super) fn new(file: &File, bytes: usize) -> io::Result<Self> {
        let (room, private) = (bytes + HUGE_PAGE_BYTES, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the system chooses the address.
        let reserved = unsafe { mmap_anonymous(std::ptr::null_mut(), room, ProtFlags::empty(), private)? };
        let reserved = reserved.expose_provenance();
        let mapping = Self { reserved, start: reserved.next_multiple_of(HUGE_PAGE_BYTES), bytes };
        // SAFETY: this replaces only what was just reserved.
        unsafe {
            mmap(
                mapping.as_mut_ptr().cast(),
                bytes,
                ProtFlags::READ,
                MapFlags::SHARED | MapFlags::FIXED,
                file,
                0,
            )?
        };
        Ok(mapping)
    }

    pub(super) fn as_mut_ptr(&self) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.start)
    }

    pub(super) fn as_ptr(&self) -> *const u8 {
        self.as_mut_ptr()
    }

    pub(super) fn len(&self) -> usize {
        self.bytes
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: every reference into the mapping borrows the segment that owns it.
        let _ = unsafe {
            munmap(std::ptr::with_exposed_provenance_mut(self.reserved), self.bytes + HUGE_PAGE_BYTES)
        };
    }
}
