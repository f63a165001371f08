//! Holds what each user spills to a share of the task's disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use stepwise_tensor::account::{Account, DiskSpace};
use stepwise_tensor::{Result, TensorError, ensure};

/// Each user may spill this many times the limit to disk. A write needs its rows and the old value, and a save may hold an older one.
const SPILL_FACTOR: usize = 4;
/// On a disk for rows it is this many times as much, as the task's shards may be.
const ROWS_FACTOR: usize = stepwise_program::TaskSpec::MOST_DISK_A_MEMORY as usize;
/// No spill takes the last of a disk: it leaves a sixteenth of it, up to this much, for whatever else is written there.
const DISK_HEADROOM_BYTES: usize = 1 << 30;
/// A user's spills on a task may take this many times what they leave free. So however many users and tasks share a disk, none
/// fills it, and each that comes finds room.
const SPILLED_PER_FREE: usize = 4;

/// What one user's writes have spilled.
#[derive(Default)]
pub(super) struct Disk {
    bytes: AtomicUsize,
    /// The old versions that other users' steps have moved here. They have a share of their own, and are not among `bytes`.
    displaced: AtomicUsize,
    limit: usize,
    /// How many times the task's memory that is.
    factor: usize,
    /// What they must leave free for others of at least their priority, whose saves may have to spill all of their shards here.
    pub reserved: AtomicUsize,
    /// How much of both shares is for saves and reads.
    pub pinned: AtomicUsize,
    /// Whether the user's last refusal, here or of memory, was only for what saves and reads have pinned.
    pub was_behind_pins: AtomicBool,
}

/// The second share of a user's disk.
///
/// Rule: no step takes the room that another user's writes need. A whole version may go to disk, however little memory that held.
#[derive(Clone)]
pub(super) struct Displaced(pub Arc<Disk>);

impl Disk {
    pub fn new(memory_limit: usize, is_for_rows: bool) -> Self {
        let factor = SPILL_FACTOR * if is_for_rows { ROWS_FACTOR } else { 1 };
        Self { limit: memory_limit.saturating_mul(factor), factor, ..Self::default() }
    }

    fn total(&self) -> usize {
        self.bytes.load(Relaxed) + self.displaced.load(Relaxed)
    }

    /// Refuses a file for which so many bytes are `lacking`. If the user's other files take as much, it may fit once they have gone.
    /// The end of those that are counted `apart` would not help it.
    fn check(&self, lacking: usize, apart: usize, why: impl FnOnce() -> String) -> Result<()> {
        if lacking == 0 {
            return Ok(());
        }
        self.was_behind_pins.store(lacking.saturating_add(apart) <= self.pinned.load(Relaxed), Relaxed);
        Err(match lacking.saturating_add(apart) <= self.total() {
            true => TensorError::NoRoom(why()),
            false => TensorError::Invalid(why()),
        })
    }
}

impl Account for Disk {
    fn admit_to_disk(&self, bytes: usize, space: DiskSpace) -> Result<()> {
        let wanted = self.total().saturating_add(bytes);
        let headroom = DISK_HEADROOM_BYTES.min(space.total_bytes / 16);
        let to_leave = headroom + self.reserved.load(Relaxed).max(wanted / SPILLED_PER_FREE);
        self.check(bytes.saturating_add(to_leave).saturating_sub(space.free_bytes), 0, || {
            format!(
                "your writes and your unsaved or pinned old versions need {bytes} more bytes of this task's disk. It has {} free, and \
                 {to_leave} must stay free for others",
                space.free_bytes
            )
        })
    }

    fn admit(&self, bytes: usize) -> Result<()> {
        let wanted = self.bytes.load(Relaxed).saturating_add(bytes);
        self.check(wanted.saturating_sub(self.limit), self.displaced.load(Relaxed), || {
            format!(
                "your writes and your unsaved or pinned old versions would take {wanted} bytes of this task's disk, which is over \
                 {} times the limit 'task_memory'",
 self.factor
            )
        })
    }

    fn charge(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
    }

    fn refund(&self, bytes: usize) {
        self.bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Account for Displaced {
    fn admit_to_disk(&self, bytes: usize, space: DiskSpace) -> Result<()> {
        self.0.admit_to_disk(bytes, space)
    }

    fn admit(&self, bytes: usize) -> Result<()> {
        let wanted = self.0.displaced.load(Relaxed).saturating_add(bytes);
        ensure!(wanted <= self.0.limit, "the disk has no room for more of another user's old versions");
        Ok(())
    }

    fn charge(&self, bytes: usize) {
        self.0.displaced.fetch_add(bytes, Relaxed);
    }

    fn refund(&self, bytes: usize) {
        self.0.displaced.fetch_sub(bytes, Relaxed);
    }

    fn disk(&self) -> Option<Arc<dyn Account>> {
        Some(Arc::new(self.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn users_who_spill_all_that_they_may_leave_room_on_the_disk_for_the_next() {
        let total_bytes = 1600;
        let mut free_bytes = total_bytes;
        let mut fill = |reserved: usize| {
            let disk = Disk { reserved: reserved.into(), ..Disk::new(1 << 30, false) };
            while disk.admit_to_disk(1, DiskSpace { free_bytes, total_bytes }).is_ok() {
                disk.charge(1);
                free_bytes -= 1;
            }
            disk.bytes.load(Relaxed)
        };
        assert_eq!(fill(1400), 100);
        assert_eq!([0, 0, 0].map(fill), [1120, 224, 45]);
    }

    #[test]
    fn displaced_versions_have_a_share_of_their_own_but_leave_as_much_of_the_disk() {
        let disk = Arc::new(Disk { pinned: 400.into(), ..Disk::new(100, false) });
        let displaced = Displaced(disk.clone());
        displaced.charge(400);
        assert!(displaced.admit(1).is_err() && disk.admit(400).is_ok());
        assert!(matches!(disk.admit(401), Err(TensorError::Invalid(_))), "their end would not help it");
        assert!(!disk.was_behind_pins.load(Relaxed));
        assert!(disk.admit_to_disk(4, DiskSpace { free_bytes: 204, total_bytes: 1600 }).is_err());
        assert!(disk.was_behind_pins.load(Relaxed));
    }
}
