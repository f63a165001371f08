//! A task's disk, and the caches that share it and the task's memory.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use super::cache::Cache;
use crate::disk::{Device, Disk};

/// A disk, as one task's shards share it.
#[derive(Clone)]
pub struct Volume {
    pub(super) device: Device,
    caches: Arc<Mutex<Vec<Weak<Mutex<Cache>>>>>,
}

/// Only one thread uses a volume and its caches.
pub(super) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic has left the rows on disk half changed")
}

impl Volume {
    /// One that has lost nothing.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { device: Device::new(disk), caches: Arc::default() }
    }

    /// Why a row could not be read back, if one could not. Nothing that its shards have given since is right.
    #[inline]
    pub fn loss(&self) -> Option<&str> {
        self.device.loss()
    }

    pub(super) fn caches(&self) -> Vec<Arc<Mutex<Cache>>> {
        let mut caches = lock(&self.caches);
        caches.retain(|it| it.strong_count() > 0);
        caches.iter().filter_map(Weak::upgrade).collect()
    }

    pub(super) fn add(&self, cache: Cache) -> Arc<Mutex<Cache>> {
        let cache = Arc::new(Mutex::new(cache));
        lock(&self.caches).push(Arc::downgrade(&cache));
        cache
    }

    /// What its shards take.
    pub fn memory_bytes(&self) -> usize {
        self.caches().iter().map(|it| lock(it).memory_bytes()).sum()
    }

    /// Divides this much memory among its shards. Beyond what each needs, that goes by how much each stores, with some room to grow.
    pub fn keep_within(&self, bytes: usize) {
        let caches = self.caches();
        let wanted = Vec::from_iter(caches.iter().map(|it| lock(it).wanted_bytes()));
        let room = bytes.saturating_sub(wanted.iter().map(|(_, least)| least).sum());
        let stored: usize = wanted.iter().map(|(all, _)| all).sum();
        let growth = room.saturating_sub(stored).max(room / 16);
        for (cache, (all, least)) in caches.iter().zip(wanted) {
            let share = (all + growth / caches.len()) as f64 / (stored + growth + 1) as f64;
            lock(cache).keep_within(least + (room as f64 * share) as usize);
        }
    }
}
