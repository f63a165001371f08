//! Huge pages for the executable's own code.
//!
//! A worker that has just woken runs a little of each of a hundred small pages, and looking one up can take longer
//! than running it. The pages belong to the file, so all of a host's workers share them, and they cost no memory.
//!
//! The kernel locks each page while it enlarges it, and every process that needs that code waits. So only one process on a host
//! asks, and it does so before it starts others. When a thousand starved agents all asked, tasks waited for up to 24 s.

use std::fs::{File, TryLockError};
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::time::Duration;

/// The size of a huge page. Only whole ones within the executable's read-only mappings are used.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// An attempt fails if a page is in use just then, so there are this many.
const ATTEMPTS: usize = 5;
/// The pause after an attempt to enlarge the code's pages has failed.
const PAUSE: Duration = Duration::from_millis(10);

/// Asks for the executable's code to be kept in huge pages, unless a process that is still running has. That takes a kernel and a
/// file system that can cache files in huge pages, and the alignment that the executable's build script asks for.
pub(super) fn enlarge_code_pages() {
    let Ok(executable) = File::open("/proc/self/exe") else { return };
    if matches!(executable.try_lock(), Err(TryLockError::WouldBlock)) {
        return;
    }
    // The lock is held until this process ends.
    let executable = ManuallyDrop::new(executable);
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let mut spans = read_only_spans(&maps, enlarge_code_pages as fn() as usize);
    for _ in 0..ATTEMPTS {
        spans.retain(|span| collapse(span).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock));
        if spans.is_empty() {
            return;
        }
        // The pages of a file that has just been installed cannot be enlarged until they are on the disk.
        let _ = executable.sync_data();
        std::thread::sleep(PAUSE);
    }
}

/// The whole huge pages in each read-only mapping of the file that is mapped at `address`.
fn read_only_spans(maps: &str, address: usize) -> Vec<Range<usize>> {
    let mappings = maps.lines().filter_map(|line| {
        let [span, access, _, device, inode] = *line.split(' ').collect::<Vec<_>>().first_chunk()?;
        let (start, end) = span.split_once('-')?;
        let span = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        Some((span, access.starts_with("r-"), (device, inode)))
    });
    let own = mappings.clone().find(|(span, ..)| span.contains(&address)).map(|(.., file)| file);
    let whole = |span: Range<usize>| {
        span.start.next_multiple_of(HUGE_PAGE_BYTES)..span.end - span.end % HUGE_PAGE_BYTES
    };
    let spans = mappings.filter(|(_, is_read_only, file)| *is_read_only && Some(*file) == own);
    spans.map(|(span, ..)| whole(span)).filter(|span| !span.is_empty()).collect()
}

#[allow(unsafe_code)]
fn collapse(span: &Range<usize>) -> io::Result<()> {
    // SAFETY: this advice changes no contents.
    match unsafe {
        libc::madvise(std::ptr::without_provenance_mut(span.start), span.len(), libc::MADV_COLLAPSE)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_the_executables_code_and_constants_are_enlarged() {
        let maps = "\
1000000-1668000 r--p 00000000 fe:00 77    /bin/stepwise
1800000-2d65000 r-xp 00800000 fe:00 77    /bin/stepwise
2e00000-3200000 rw-p 01e00000 fe:00 77    /bin/stepwise
4000000-8000000 r--p 00000000 00:00 0
9000000-9400000 r-xp 00000000 fe:00 78    /lib/libc.so.6";
        assert_eq!(super::read_only_spans(maps, 0x1900000), [0x1000000..0x1600000, 0x1800000..0x2c00000]);
    }
}
