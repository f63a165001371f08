//! Creates, replaces, reads and deletes objects, whatever they hold.

use std::io;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use stepwise_tensor::Tensor;

use super::proofs::UNSTEADY;
use super::{Backend, Store, parse};
use crate::object::{Created, Fetched, MAX_RECORD_BYTES, Mode};
use crate::{Result, StoreError};

/// How many objects one call deletes from the store at a time.
pub(super) const DELETES_AT_ONCE: usize = 16;

impl Store {
    /// Writes an object durably, in place of any of that name. The write may land again at any later time, so a bucket's name must
    /// never be given other contents.
    pub async fn replace(&self, name: &str, head: impl Into<Bytes>, body: Option<Tensor>) -> Result<()> {
        parse(name)?;
        self.prove_identity_before_writing().await?;
        self.put(name, head.into(), body, Mode::Replace).await.map(drop)
    }

    /// Writes a record durably, unless the name is taken. Of any that race, one wins.
    pub async fn create(&self, name: &str, contents: impl Into<Vec<u8>>) -> Result<Created> {
        self.create_shared(name, contents.into().into()).await
    }

    async fn create_shared(&self, name: &str, contents: Bytes) -> Result<Created> {
        if contents.len() as u64 > MAX_RECORD_BYTES {
            let why = format!("{name} would have {} bytes, and so could not be read back", contents.len());
            return Err(StoreError::Invalid(why));
        }
        self.prove_identity_before_writing().await?;
        if self.is_inherited(name).await? {
            return Ok(Created::AlreadyThere);
        }
        let created = self.put(name, contents, None, Mode::IfAbsent).await?;
        self.prove_identity().await.map(|()| created)
    }

    /// Like [`Self::create`], and says whether the name then has these very contents.
    ///
    /// Rule: to find one's own bytes there is success, since any request may have been sent twice.
    pub async fn write_once(&self, name: &str, contents: Bytes) -> Result<bool> {
        Ok(self.create_shared(name, contents.clone()).await? == Created::New
            || self.get(name).await?.is_some_and(|found| found == contents))
    }

    /// A record's contents, if there is one.
    pub async fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let contents = self.read_record(name).await;
        if !matches!(contents, Err(StoreError::Unavailable { .. })) {
            self.prove_identity().await?;
        }
        // Another bucket can have a record of the same bare name.
        if self.inherits
            && self.is_doubted()
            && matches!(contents, Ok(Some(_)))
            && self.read_record(name).await != contents
        {
            return Err(self.unavailable(name, io::Error::other(UNSTEADY)));
        }
        if contents == Ok(None)
            && self.is_doubted()
            && let Some(found) = self.read_record(name).await?
        {
            return self.prove_identity().await.map(|()| Some(found));
        }
        contents
    }

    pub(crate) async fn read_record(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let (fetched, proof) = self.fetch(name, 0..=MAX_RECORD_BYTES).await?;
        match proof.map(|()| fetched)? {
            Fetched::Missing => Ok(None),
            Fetched::Whole(contents) => Ok(Some(contents.bytes().to_vec())),
            Fetched::WrongSize(size) => {
                Err(StoreError::damaged(self.place(name), format!("it has {size} bytes")))
            }
        }
    }

    /// Removes those of these parts and records that are there, in any order.
    pub async fn delete(&self, names: Vec<String>) -> Result<()> {
        self.prove_identity_before_writing().await?;
        let deletions = stream::iter(0..names.len()).map(|at| self.delete_one(&names[at]));
        deletions.buffer_unordered(DELETES_AT_ONCE).try_collect::<()>().await?;
        self.prove_identity().await
    }

    async fn delete_one(&self, name: &str) -> Result<()> {
        self.delete_inherited(name).await?;
        self.delete_file(name).await
    }

    pub(super) async fn delete_file(&self, name: &str) -> Result<()> {
        let path = self.file(name)?;
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                self.holding(folder, name, move |held| held.delete(path.as_ref())).await
            }
            Backend::Bucket(bucket) => bucket.delete(&path).await,
        };
        outcome.map_err(|error| self.unavailable(name, error))
    }
}
