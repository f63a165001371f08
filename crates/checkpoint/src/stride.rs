//! Keeps the disk's queue short, by writing less at a time when writes are slow.
//!
//! A sync of the masters' log waits behind whatever has been handed to the same disk, and so does every commit. Each
//! writer has one write in flight, so if each keeps that brief, the queue is brief however many of them there are. They
//! share nothing, so one that is frozen holds up no other.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::watchdog::note_progress;

/// Smaller writes than this cost too much processor time.
const LEAST_BYTES: usize = 128 << 10;
/// The size of a file's first write. Later ones double while the disk is prompt, and halve while it is slow.
const FIRST_BYTES: usize = 256 << 10;
/// The largest single write to a file, however prompt the disk is.
const MOST_BYTES: usize = 8 << 20;
/// Writes grow while they wait less than this, and shrink while they wait over twice as long.
const BRIEF: Duration = Duration::from_millis(6);

/// What one process has learnt of a disk.
pub(crate) struct Disk {
    /// What a write takes with no queue, which over a network may be more than [`BRIEF`].
    quickest_microseconds: AtomicU64,
}

/// The size of one file's next write.
pub(crate) struct Stride<'a> {
    disk: &'a Disk,
    bytes: usize,
}

impl Default for Disk {
    fn default() -> Self {
        Self { quickest_microseconds: AtomicU64::new(u64::MAX) }
    }
}

impl Disk {
    /// Every file starts small, since many processes may be starting one at the same instant.
    pub fn stride(&self) -> Stride<'_> {
        Stride { disk: self, bytes: FIRST_BYTES }
    }
}

impl Stride<'_> {
    pub fn write(&mut self, file: &File, mut bytes: &[u8], mut offset: usize) -> io::Result<()> {
        while !bytes.is_empty() {
            let ((now, later), began) = (bytes.split_at(self.bytes.min(bytes.len())), Instant::now());
            file.write_all_at(now, offset as u64)?;
            note_progress();
            self.learn(now.len(), began.elapsed());
            (bytes, offset) = (later, offset + now.len());
        }
        Ok(())
    }

    fn learn(&mut self, written: usize, took: Duration) {
        let microseconds = took.as_micros() as u64;
        let quickest = self.disk.quickest_microseconds.fetch_min(microseconds, Relaxed).min(microseconds);
        let waited = took.saturating_sub(2 * Duration::from_micros(quickest));
        if waited > 2 * BRIEF {
            self.bytes = LEAST_BYTES.max(self.bytes / 2);
        } else if waited < BRIEF && written == self.bytes {
            self.bytes = MOST_BYTES.min(self.bytes * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the queue comes to be, and the bytes written in a second, if every writer finds all the others in it.
    fn settle(writers: f64, latency_seconds: f64) -> (f64, f64) {
        const BYTES_A_SECOND: f64 = 2e9;
        let disk = Disk::default();
        let mut stride = disk.stride();
        stride.learn(4096, Duration::from_secs_f64(latency_seconds));
        let queue = |stride: &Stride| writers * stride.bytes as f64 / BYTES_A_SECOND;
        for _ in 0..20 {
            stride.learn(stride.bytes, Duration::from_secs_f64(latency_seconds + queue(&stride)));
        }
        (queue(&stride), BYTES_A_SECOND * queue(&stride) / (latency_seconds + queue(&stride)))
    }

    #[test]
    fn the_queue_is_short_and_the_disk_busy_with_few_writers_or_many() {
        for writers in [1.0, 12.0, 160.0] {
            let (queue, speed) = settle(writers, 0.0002);
            assert!(queue < 0.015 && speed > 1.8e9, "{writers}: {queue} s, {speed}");
        }
    }

    #[test]
    fn a_distant_disk_is_not_taken_for_a_busy_one() {
        assert!(settle(12.0, 0.03).1 > 0.8e9);
    }
}
