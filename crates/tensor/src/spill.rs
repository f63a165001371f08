//! Tensors that are spilled to disk, for a value in transit that must exist beside a shard which fills the memory.
//!
//! The bytes are a mapping of a file with no name, so the system keeps in memory only what it has room for, and the file
//! goes when the tensor or the process does.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::{fs, io};

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::{Memory, Result, TensorError};

/// Unlike `/tmp`, it is on a disk by convention.
const DEFAULT_FOLDER: &str = "/var/tmp";
/// Freeing a file takes about 0.2 s for each GiB, so one of this size is freed on a thread of its own.
const SLOW_TO_FREE_BYTES: usize = 64 << 20;

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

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
        let bytes = self.bytes().len();
        free_file(self.0.take(), bytes);
    }
}

/// Drops the last hold on a file of this size.
pub fn free_file(file: impl Send + 'static, bytes: usize) {
    if bytes >= SLOW_TO_FREE_BYTES {
        // If the system refuses a thread, the closure is dropped here, and the file with it.
        drop(std::thread::Builder::new().name("free-file".into()).spawn(move || drop(file)));
    }
}

/// Has this process keep its temporary files in this folder, and not under `TMPDIR`. Only the first call counts.
pub fn spill_to(folder: PathBuf) {
    FOLDER.get_or_init(|| folder);
}

fn folder() -> PathBuf {
    let named = FOLDER.get().cloned().or_else(|| std::env::var_os("TMPDIR").map(PathBuf::from));
    named.unwrap_or_else(|| DEFAULT_FOLDER.into())
}

/// An empty file with no name, where tensors are spilled to.
pub fn temporary_file() -> io::Result<fs::File> {
    tempfile::tempfile_in(folder())
}

/// The space on that disk, if the system will say. Some file systems give a size of zero instead.
pub(crate) fn disk_space() -> Option<DiskSpace> {
    let disk = statvfs(folder()).ok().filter(|disk| disk.f_blocks > 0)?;
    let bytes = |blocks: u64| usize::try_from(blocks.saturating_mul(disk.f_frsize)).unwrap_or(usize::MAX);
    Some(DiskSpace { free_bytes: bytes(disk.f_bavail), total_bytes: bytes(disk.f_blocks) })
}

/// Zeroes in a new temporary file.
pub(crate) fn map_new_file(bytes: usize) -> Result<MappedFile> {
    map(bytes).map(|mapping| MappedFile(Some(mapping))).map_err(|error| {
        TensorError::Invalid(format!(
            "{bytes} bytes fit neither in the task's memory nor in its temporary folder, {}: {error}",
            folder().display()
        ))
    })
}

#[allow(unsafe_code)]
fn map(bytes: usize) -> io::Result<MmapMut> {
    let file = temporary_file()?;
    // A disk that filled up later would kill the process at some write to the mapping.
    fallocate(&file, FallocateFlags::empty(), 0, bytes.max(1) as u64)?;
    // SAFETY: the file has no name and its only handle is closed here, so nothing else can change or shorten it.
    unsafe { MmapMut::map_mut(&file) }
}
