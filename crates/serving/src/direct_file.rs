//! A file that several threads write past the page cache, each at any offset.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::fs::{FallocateFlags, fallocate};
use stepwise_checkpoint::{BLOCK_BYTES, set_direct};
use stepwise_tensor::{DType, Tensor};

/// A buffer for direct writes is at least this large, which puts it on huge pages. A disk may need a request for each page.
const LEAST_BUFFER_BYTES: usize = 4 << 20;

/// Each of its bytes must be written exactly once.
pub struct DirectFile {
    file: File,
    length: usize,
    /// By offset, the blocks of which only some bytes have come, and how many those are.
    partial: Mutex<BTreeMap<usize, (Vec<u8>, usize)>>,
    /// Room for bytes that come from an address which the disk cannot take them from.
    spare_buffers: Mutex<Vec<Tensor>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl DirectFile {
    /// Takes an empty file, which is to have this length.
    pub fn new(file: File, length: usize) -> Self {
        // Writes that lengthen a file go one at a time. Without either of these it is only slower.
        let _ = fallocate(&file, FallocateFlags::empty(), 0, length as u64);
        let _ = set_direct(&file, true);
        Self { file, length, partial: Mutex::default(), spare_buffers: Mutex::default() }
    }

    /// Writes the whole blocks among these bytes, and keeps the rest until their neighbours have come.
    pub fn write_at(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        let (head, rest) = bytes.split_at(bytes.len().min(offset.next_multiple_of(BLOCK_BYTES) - offset));
        let (blocks, tail) = rest.split_at(rest.len() - rest.len() % BLOCK_BYTES);
        self.add_to_block(head, offset)?;
        self.write_blocks(blocks, offset + head.len())?;
        self.add_to_block(tail, offset + head.len() + blocks.len())
    }

    /// Writes the last block, and makes the file durable.
    pub fn finish(&self) -> io::Result<()> {
        let _ = set_direct(&self.file, false);
        for (offset, (block, count)) in std::mem::take(&mut *lock(&self.partial)) {
            assert_eq!(offset + count, self.length, "only the last block may be short");
            self.file.write_all_at(&block[..count], offset as u64)?;
        }
        self.file.sync_all()
    }

    fn add_to_block(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let (start, mut partial) = (offset - offset % BLOCK_BYTES, lock(&self.partial));
        let (mut block, count) = partial.remove(&start).unwrap_or_else(|| (vec![0; BLOCK_BYTES], 0));
        block[offset - start..][..bytes.len()].copy_from_slice(bytes);
        if count + bytes.len() < BLOCK_BYTES {
            partial.insert(start, (block, count + bytes.len()));
            return Ok(());
        }
        drop(partial);
        self.write_blocks(&block, start)
    }

    fn write_blocks(&self, blocks: &[u8], offset: usize) -> io::Result<()> {
        if !blocks.is_empty() && blocks.as_ptr().align_offset(BLOCK_BYTES) != 0 {
            let spare = lock(&self.spare_buffers).pop().filter(|it| it.len() >= blocks.len());
            let fresh = || Tensor::private(DType::Bool, &[blocks.len().max(LEAST_BUFFER_BYTES)]);
            let mut buffer = spare.map_or_else(fresh, Ok).map_err(io::Error::other)?;
            let aligned = &mut buffer.bytes_mut()[..blocks.len()];
            aligned.copy_from_slice(blocks);
            return self.write_aligned(aligned, offset).map(|()| lock(&self.spare_buffers).push(buffer));
        }
        self.write_aligned(blocks, offset)
    }

    fn write_aligned(&self, blocks: &[u8], offset: usize) -> io::Result<()> {
        let write = || self.file.write_all_at(blocks, offset as u64);
        match write() {
            // Some file systems accept direct writes and then refuse them.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                set_direct(&self.file, false).and_then(|()| write())
            }
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_of_any_size_in_any_order_make_up_the_file() {
        for (length, size) in [(5, 2), (8192, 4096), (30_001, 1), (30_001, 4097), (40_960, 9000)] {
            let (bytes, named) = (
                Vec::from_iter((0..length).map(|at| (at % 251) as u8)),
                tempfile::NamedTempFile::new().unwrap(),
            );
            let file = DirectFile::new(named.reopen().unwrap(), length);
            let mut stretches = Vec::from_iter(bytes.chunks(size).enumerate());
            stretches.sort_by_key(|(index, _)| index % 3 != 1);
            stretches.into_iter().for_each(|(index, stretch)| file.write_at(stretch, index * size).unwrap());
            file.finish().unwrap();
            assert!(std::fs::read(named.path()).unwrap() == bytes);
        }
    }
}
