//! The disk of a task that has none for rows. It holds only old versions, in files under `TMPDIR`, which may be on any file system.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{fs, io};

use stepwise_shard::{Disk, File, Request};

/// A temporary file is written in pages of this size.
const PAGE_BYTES: usize = 4096;

/// Its requests go through the system's cache, and end before they return.
pub(super) struct TemporaryDisk;

/// It has its file until it is dropped.
struct TemporaryFile(Option<fs::File>);

struct Ended(io::Result<Vec<u8>>);

impl Disk for TemporaryDisk {
    fn page_bytes(&self) -> usize {
        PAGE_BYTES
    }

    fn create(&self) -> io::Result<Box<dyn File>> {
        Ok(Box::new(TemporaryFile(Some(stepwise_tensor::temporary_file()?))))
    }
}

impl TemporaryFile {
    fn file(&self) -> &fs::File {
        self.0.as_ref().expect("it has not been dropped")
    }
}

impl File for TemporaryFile {
    fn read(&self, spans: Vec<Range<u64>>, _: bool) -> Box<dyn Request> {
        let read = spans.into_iter().try_fold(Vec::new(), |mut bytes, span| {
            let start = bytes.len();
            bytes.resize(start + (span.end - span.start) as usize, 0);
            self.file().read_exact_at(&mut bytes[start..], span.start).map(|()| bytes)
        });
        Box::new(Ended(read))
    }

    fn write(&self, offset: u64, bytes: Arc<Vec<u8>>) -> Box<dyn Request> {
        Box::new(Ended(self.file().write_all_at(&bytes, offset).map(|()| Vec::new())))
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        let bytes = self.file().metadata().map_or(0, |it| it.len() as usize);
        stepwise_tensor::free_file(self.0.take(), bytes);
    }
}

impl Request for Ended {
    fn is_done(&mut self) -> bool {
        true
    }

    fn wait(self: Box<Self>) -> io::Result<Vec<u8>> {
        self.0
    }
}
