//! Reads the files of warm starts.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use stepwise_data::{DataError, HeaderCache, Roots, TensorRead};
use stepwise_protocol::control::ChoreError;

use super::{Outcome, READING, StoreThreads};

/// A warm start's file that is slower than this is like a store that is away. One read is about 16 MB.
const FILE_READ_TIMEOUT: Duration = Duration::from_secs(20);
/// A file's header is kept for this long after a warm start last read from it.
const HEADER_KEPT: Duration = Duration::from_secs(5);

impl StoreThreads {
    /// An import reads its file here, since it has the same need of threads.
    pub(crate) fn read_file(
        &mut self,
        (job, tenant): (u64, Option<u32>),
        read: TensorRead,
        folder: String,
        roots: Arc<Roots>,
    ) -> io::Result<()> {
        let header = self.header_cache(tenant, (folder, read.path.clone()));
        self.spawn(READING, None, async move {
            let silence = ChoreError::Store(format!("{} does not answer", read.path));
            let kept = header.clone();
            let reading = tokio::task::spawn_blocking(move || read.perform(&roots, header));
            let outcome = match tokio::time::timeout(FILE_READ_TIMEOUT, reading).await {
                Ok(Ok(Ok(rows))) => Ok(rows),
                Ok(Ok(Err(DataError::Crowded(_)))) => Err(ChoreError::Crowded),
                Ok(Ok(Err(error))) if error.is_transient() => Err(ChoreError::Store(error.to_string())),
                Ok(Ok(Err(error))) => Err(ChoreError::Invalid(error.to_string())),
                Ok(Err(panic)) => Err(ChoreError::Invalid(panic.to_string())),
                Err(_) => Err(silence),
            };
            tokio::spawn(async move {
                tokio::time::sleep(HEADER_KEPT).await;
                drop(kept);
            });
            Outcome::FileRead(job, outcome)
        })
    }

    fn header_cache(&mut self, tenant: Option<u32>, key: (String, String)) -> Arc<HeaderCache> {
        self.headers.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let room = self.header_rooms.get(&tenant).and_then(Weak::upgrade).unwrap_or_default();
            self.header_rooms.retain(|_, room| room.strong_count() > 0);
            self.header_rooms.insert(tenant, Arc::downgrade(&room));
            let header = Arc::new(HeaderCache::within(room));
            self.headers.retain(|_, header| header.strong_count() > 0);
            self.headers.insert(key, Arc::downgrade(&header));
            header
        })
    }
}
