//! Frees the room of files by the names that they really have, some of which may be [bare](super::inherited).
//!
//! Rule: no request that names a bare file could change its namesake in another bucket. So the file is first overwritten by a copy of
//! one that only this store has, and is then deleted only if it still has those bytes. A server that has no such deletion keeps it, empty and
//! under a whiteout.

use std::io;

use futures_util::{StreamExt, TryStreamExt, stream};
use stepwise_protocol::store_identity::path_of;

use super::inherited::whiteout_of;
use super::objects::DELETES_AT_ONCE;
use super::{Backend, Store};
use crate::Result;
use crate::bucket::Bucket;
use crate::identity::{REPLACED, new_life};

/// How often a file is overwritten, while other commands do so too before it can be deleted.
const MOST_TRIES: usize = 5;

/// What became of the files.
pub(crate) struct Freed {
    pub count: usize,
    /// Whether the bare ones are still there, and their whiteouts of no size must stay.
    pub are_kept_empty: bool,
}

impl Store {
    /// Deletes these files, or else empties them.
    pub(crate) async fn free(&self, files: Vec<String>) -> Result<Freed> {
        let (bare, others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| self.is_bucket() && path_of(file).1.is_none());
        let freed = match &self.backend {
            Backend::Bucket(bucket) if !bare.is_empty() => self.free_bare(bucket, &bare).await?,
            _ => Freed { count: 0, are_kept_empty: false },
        };
        let count = freed.count + others.len();
        self.by_real_names().delete(others).await.map(|()| Freed { count, ..freed })
    }

    async fn free_bare(&self, bucket: &Bucket, names: &[String]) -> Result<Freed> {
        let can_delete = self.deletes_on_condition(bucket).await?;
        let stub = &self.write_scrap(can_delete).await?;
        let freeings = stream::iter(names).map(|name| self.free_one(bucket, name, stub, can_delete));
        let freed: Vec<_> = freeings.buffer_unordered(DELETES_AT_ONCE).try_collect().await?;
        self.delete(vec![stub.clone()]).await?;
        Ok(Freed { count: freed.into_iter().filter(|&it| it).count(), are_kept_empty: !can_delete })
    }

    /// Says whether there was anything to free.
    async fn free_one(&self, bucket: &Bucket, name: &str, stub: &str, can_delete: bool) -> Result<bool> {
        let bare = self.by_real_names();
        let (path, failure) = (bare.file(name)?, |error| bare.unavailable(name, error));
        let Some(found) = bucket.describe(&path).await.map_err(failure)? else { return Ok(false) };
        if !can_delete {
            self.replace(&whiteout_of(name, 0), Vec::new(), None).await?;
            if found.size == 0 {
                return Ok(false);
            }
        }
        for _ in 0..MOST_TRIES {
            bucket.copy(&self.file(stub)?, &path).await.map_err(failure)?;
            // A copy need not have its source's ETag.
            let copy = if can_delete { bucket.describe(&path).await.map_err(failure)? } else { None };
            let Some(copy) = copy else { return Ok(true) };
            self.prove_identity().await?;
            if bucket.delete_if_same(&path, copy.e_tag).await.map_err(failure)? {
                return Ok(true);
            }
        }
        Err(failure(io::Error::other("it keeps changing, as when other commands are cleaning the store")))
    }

    /// Whether the server refuses a deletion that names another ETag, and makes one that names the right one.
    async fn deletes_on_condition(&self, bucket: &Bucket) -> Result<bool> {
        let name = self.write_scrap(true).await?;
        let (path, failure) = (self.file(&name)?, |error| self.unavailable(&name, error));
        let _ = bucket.delete_if_same(&path, Some(format!("\"{:032}\"", 0))).await;
        let e_tag = bucket.describe(&path).await.map_err(failure)?.and_then(|found| found.e_tag);
        let honours = e_tag.is_some() && bucket.delete_if_same(&path, e_tag).await.unwrap_or(false);
        self.delete(vec![name]).await.map(|()| honours)
    }

    /// Writes a file that no other store has, and that goes with this life at the latest. It is empty, or else its bytes are its own too.
    async fn write_scrap(&self, has_bytes: bool) -> Result<String> {
        let name = format!("{REPLACED}.{:016x}", new_life().0);
        self.replace(&name, if has_bytes { name.clone() } else { String::new() }, None).await?;
        self.prove_identity().await.map(|()| name)
    }
}
