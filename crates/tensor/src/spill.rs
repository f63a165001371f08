//! Tensors that are spilled to disk, for the rare value that must exist beside a shard which fills the memory.
//!
//! The bytes are a mapping of a file with no name, so the system keeps in memory only what it has room for, and the file
//! goes when the tensor or the process does.

use std::io;
use std::path::{Path, PathBuf};
use std::ptr::NonNull;

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::mm::{Advice, madvise};

use crate::{Memory, Result, TensorError};

/// Unlike `/tmp`, it is on a disk by convention.
const DEFAULT_FOLDER: &str = "/var/tmp";
/// Freeing a file takes about 0.2 s for each GiB, so one of this size is freed on a thread of its own.
const SLOW_TO_FREE_BYTES: usize = 64 << 20;

/// The state of the disk that tensors are spilled to, which other processes use too.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// What may still be written.
    pub free_bytes: usize,
    /// Its size.
    pub total_bytes: usize,
}

/// The mapping of one file, which it has until it is dropped.
pub(crate) struct MappedFile(Option<MmapMut>);

impl Memory for MappedFile {
    fn bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        self.0.as_deref_mut()
    }
}

impl Drop for MappedFile {
    fn drop(&mut self) {
        if let Some(mapping) = self.0.take_if(|mapping| mapping.len() >= SLOW_TO_FREE_BYTES) {
            // If the system refuses a thread, the closure is dropped here, and the mapping with it.
            drop(std::thread::Builder::new().name("free-spilled".into()).spawn(move || drop(mapping)));
        }
    }
}

fn folder() -> PathBuf {
    std::env::var_os("TMPDIR").map_or_else(|| DEFAULT_FOLDER.into(), PathBuf::from)
}

/// The space on the disk of `TMPDIR`, if the system will say. Some file systems give a size of zero instead.
pub(crate) fn disk_space() -> Option<DiskSpace> {
    let disk = statvfs(folder()).ok().filter(|disk| disk.f_blocks > 0)?;
    let bytes = |blocks: u64| usize::try_from(blocks.saturating_mul(disk.f_frsize)).unwrap_or(usize::MAX);
    Some(DiskSpace { free_bytes: bytes(disk.f_bavail), total_bytes: bytes(disk.f_blocks) })
}

/// Zeroes in a new file under `TMPDIR`.
pub(crate) fn map_new_file(bytes: usize) -> Result<MappedFile> {
    let folder = folder();
    map_in(&folder, bytes).map(|mapping| MappedFile(Some(mapping))).map_err(|error| {
        TensorError::Invalid(format!(
            "{bytes} bytes fit neither in the task's memory nor in its temporary folder, {}: {error}",
            folder.display()
        ))
    })
}

/// `mapping` must be all the bytes of a [`MappedFile`].
#[allow(unsafe_code)]
pub(crate) fn unmap_pages(mapping: NonNull<[u8]>) {
    // SAFETY: the mapping is a shared one of a file, so its bytes stay as they are, and are read back when they are touched.
    let _ = unsafe { madvise(mapping.as_ptr().cast(), mapping.len(), Advice::LinuxDontNeed) };
}

#[allow(unsafe_code)]
fn map_in(folder: &Path, bytes: usize) -> io::Result<MmapMut> {
    let file = tempfile::tempfile_in(folder)?;
    // A disk that filled up later would kill the process at some write to the mapping.
    fallocate(&file, FallocateFlags::empty(), 0, bytes.max(1) as u64)?;
    // SAFETY: the file has no name and its only handle is closed here, so nothing else can change or shorten it.
    unsafe { MmapMut::map_mut(&file) }
}
