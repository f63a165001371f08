//! Memory that something else manages.
#![allow(unsafe_code)]

use std::ptr::NonNull;

use crate::Memory;

/// [`Memory`] that has been asked once where its bytes are. Asking again would follow a chain of cold pointers.
pub(crate) struct Managed {
    bytes: NonNull<[u8]>,
    is_writable: bool,
    pub(crate) is_spilled: bool,
    owner: NonNull<dyn Memory>,
}

// SAFETY: it stands for a `Box<dyn Memory>`, which is `Send`.
unsafe impl Send for Managed {}
// SAFETY: and `Sync`.
unsafe impl Sync for Managed {}

impl Managed {
    #[inline]
    pub(crate) fn new(memory: Box<dyn Memory>) -> Self {
        let mut owner = NonNull::from(Box::leak(memory));
        // SAFETY: it was just leaked. It is not touched again until it is dropped, so what it lends stays lent.
        let memory = unsafe { owner.as_mut() };
        match memory.bytes_mut() {
            Some(bytes) => Self { bytes: bytes.into(), is_writable: true, is_spilled: false, owner },
            None => Self { bytes: memory.bytes().into(), is_writable: false, is_spilled: false, owner },
        }
    }

    #[inline]
    pub(crate) fn bytes(&self) -> &[u8] {
        // SAFETY: see `new`.
        unsafe { self.bytes.as_ref() }
    }

    #[inline]
    pub(crate) fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        // SAFETY: see `new`, which borrowed them mutably if they are writable.
        if self.is_writable { Some(unsafe { self.bytes.as_mut() }) } else { None }
    }
}

impl Drop for Managed {
    fn drop(&mut self) {
        // SAFETY: `new` leaked it, and nothing borrows it any more.
        drop(unsafe { Box::from_raw(self.owner.as_ptr()) });
    }
}
