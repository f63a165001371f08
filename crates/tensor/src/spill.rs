//! Tensors that are spilled to disk, for the rare value that must exist beside a shard which fills the memory.
//!
//! The bytes are a mapping of a file with no name, so the system keeps in memory only what it has room for, and the file
//! goes when the tensor or the process does.

use std::io;
use std::path::{Path, PathBuf};

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, fallocate};

use crate::{Result, TensorError};

/// Unlike `/tmp`, it is on a disk by convention.
const DEFAULT_FOLDER: &str = "/var/tmp";

/// Zeroes in a new file under `TMPDIR`.
pub(crate) fn map_new_file(bytes: usize) -> Result<MmapMut> {
    let folder = std::env::var_os("TMPDIR").map_or_else(|| DEFAULT_FOLDER.into(), PathBuf::from);
    map_in(&folder, bytes).map_err(|error| {
        TensorError::Invalid(format!(
            "{bytes} bytes fit neither in the task's memory nor in its temporary folder, {}: {error}",
            folder.display()
        ))
    })
}

#[allow(unsafe_code)]
fn map_in(folder: &Path, bytes: usize) -> io::Result<MmapMut> {
    let file = tempfile::tempfile_in(folder)?;
    // A disk that filled up later would kill the process at some write to the mapping.
    fallocate(&file, FallocateFlags::empty(), 0, bytes.max(1) as u64)?;
    // SAFETY: the file has no name and its only handle is closed here, so nothing else can change or shorten it.
    unsafe { MmapMut::map_mut(&file) }
}
