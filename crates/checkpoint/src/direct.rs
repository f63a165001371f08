//! Writing and reading large files past the page cache.
//!
//! A checkpoint is rarely read back, and filling the page cache with it takes CPU from training.

use std::fs::File;
use std::io::{self, Write};
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{Advice, fadvise};

use crate::stride::Stride;
use crate::watchdog::note_progress;

/// What direct I/O needs of addresses, offsets and lengths.
pub const BLOCK_BYTES: usize = 4096;
/// Bytes at an unsuitable address pass through a buffer of this size. Smaller files are not worth the trouble.
const BOUNCE_BYTES: usize = 1 << 20;
/// Long reads and buffered writes go in pieces of this size, and the watchdog hears of progress after each.
const TURN_BYTES: usize = 8 << 20;

/// Writes `head` and then `body` to an empty file. The caller syncs it.
pub(crate) fn write(mut file: &File, head: &[u8], body: &[u8], mut stride: Stride) -> io::Result<()> {
    let (head, body) = if body.is_empty() { (body, head) } else { (head, body) };
    if body.len() >= BOUNCE_BYTES && head.len().is_multiple_of(BLOCK_BYTES) && set_direct(file, true).is_ok()
    {
        let (blocks, rest) = body.split_at(body.len() - body.len() % BLOCK_BYTES);
        let written = write_blocks(file, head, 0, &mut stride)
            .and_then(|()| write_blocks(file, blocks, head.len(), &mut stride));
        set_direct(file, false)?;
        match written {
            // Some file systems accept the flag and then refuse the writes.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            _ => return written.and_then(|()| file.write_all_at(rest, (head.len() + blocks.len()) as u64)),
        }
    }
    file.write_all(head)?;
    body.chunks(TURN_BYTES).try_for_each(|chunk| file.write_all(chunk).inspect(|()| note_progress()))
}

/// Fills `contents` from the start of a file.
pub(crate) fn read(file: &File, contents: &mut [u8]) -> io::Result<()> {
    let is_suitable = contents.len() >= BOUNCE_BYTES && contents.as_ptr().align_offset(BLOCK_BYTES) == 0;
    let mut done = 0;
    if is_suitable && set_direct(file, true).is_ok() {
        let blocks = contents.len() - contents.len() % BLOCK_BYTES;
        // If this is refused, or fails, the plain read below does it all and has the last word.
        done = read_in_turns(file, &mut contents[..blocks], 0).map_or(0, |()| blocks);
        set_direct(file, false)?;
    }
    read_in_turns(file, &mut contents[done..], done)
}

/// These ranges of a file, one after another. They are all asked for first, so that the disk works on many at once.
pub(crate) fn read_ranges(file: &File, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
    for range in ranges {
        let _ = fadvise(file, range.start, NonZero::new(range.end - range.start), Advice::WillNeed);
    }
    let mut contents = Vec::with_capacity(ranges.iter().map(|it| (it.end - it.start) as usize).sum());
    for range in ranges {
        let start = contents.len();
        contents.resize(start + (range.end - range.start) as usize, 0);
        read_in_turns(file, &mut contents[start..], range.start as usize)?;
    }
    Ok(contents)
}

/// One long read could not be told from a hang.
fn read_in_turns(file: &File, contents: &mut [u8], offset: usize) -> io::Result<()> {
    for (index, chunk) in contents.chunks_mut(TURN_BYTES).enumerate() {
        file.read_exact_at(chunk, (offset + index * TURN_BYTES) as u64)?;
        note_progress();
    }
    Ok(())
}

fn write_blocks(file: &File, bytes: &[u8], offset: usize, stride: &mut Stride) -> io::Result<()> {
    if bytes.as_ptr().align_offset(BLOCK_BYTES) == 0 {
        return stride.write(file, bytes, offset);
    }
    let mut space = vec![0u8; bytes.len().min(BOUNCE_BYTES) + BLOCK_BYTES];
    let start = space.as_ptr().align_offset(BLOCK_BYTES);
    for (index, chunk) in bytes.chunks(BOUNCE_BYTES).enumerate() {
        let bounce = &mut space[start..start + chunk.len()];
        bounce.copy_from_slice(chunk);
        stride.write(file, bounce, offset + index * BOUNCE_BYTES)?;
    }
    Ok(())
}

/// Has reads and writes of a file pass the page cache by, or use it again.
pub fn set_direct(file: &File, direct: bool) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_setfl};
    Ok(fcntl_setfl(file, if direct { OFlags::DIRECT } else { OFlags::empty() })?)
}
