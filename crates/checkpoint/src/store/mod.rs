//! One interface to both kinds of store. This file opens one and routes each request to its folder or bucket.

mod freeing;
pub(crate) mod inherited;
mod listings;
mod lives;
mod objects;
mod parts;
mod proofs;

use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use object_store::path::Path;
use stepwise_protocol::store_identity::file_of;
use stepwise_protocol::{LifeId, StoreIdentity};
use stepwise_tensor::Tensor;
use url::Url;

use crate::bucket::Bucket;
use crate::error::Away;
use crate::folder::{Folder, Held};
use crate::object::{Created, Fetched, Mode, Room, Spill};
use crate::pacing::WriteRate;
use crate::{Result, StoreError, identity};

/// Where checkpoints are kept. Cheap to clone. Its methods need a Tokio runtime with time and I/O enabled.
///
/// Names are relative paths with `/` between their segments. They mean the files of one [life](stepwise_protocol::store_identity) of
/// the store, which [`Self::expecting`] or [`Self::as_shown`] chooses.
#[derive(Clone)]
pub struct Store {
    backend: Backend,
    /// For messages, so without the query that may hold credentials.
    location: Arc<str>,
    /// The life whose files the names mean.
    life: Option<LifeId>,
    /// Whether they also mean the [`inherited`] files of an earlier release.
    inherits: bool,
    /// The identity that it must show, and when it last did.
    identity: Option<StoreIdentity>,
    proved_at: Arc<Mutex<Option<Instant>>>,
    write_rate: Option<WriteRate>,
    room: Room,
    /// Whether a read is made again if its answer stalls.
    insists: bool,
}

#[derive(Clone)]
enum Backend {
    Folder(Arc<Folder>),
    Bucket(Arc<Bucket>),
}

impl Store {
    /// Names a store without touching it: a folder, or `s3://bucket/prefix`.
    ///
    /// S3 is set up by the usual `AWS_*` variables, or by a query such as
    /// `?endpoint=http://host:8333&access_key_id=…&secret_access_key=…`.
    ///
    /// A folder is made only by [`Self::identify`].
    pub fn open(location: &str) -> Result<Self> {
        let public = location
            .split_once('?')
            .filter(|_| location.contains("://") || location.contains("s3:/"))
            .map_or(location, |(url, _)| url);
        let invalid =
            |reason: String| StoreError::Invalid(format!("bad checkpoint store {public:?}: {reason}"));
        let backend = match location.split_once("://") {
            Some(("s3", _)) if location.contains('#') => {
                return Err(invalid("a '#' would end the address. Write %23 for it".into()));
            }
            Some(("s3", _)) => {
                let url = Url::parse(location).map_err(|error| invalid(error.to_string()))?;
                Backend::Bucket(Arc::new(Bucket::new(&url).map_err(invalid)?))
            }
            None if location.split('/').any(|folder| folder == "s3:") => {
                return Err(invalid(
                    "an address needs both slashes of s3://, of which a Path keeps only one".into(),
                ));
            }
            Some(("file", _)) | None => {
                let root = std::path::absolute(location.strip_prefix("file://").unwrap_or(location));
                Backend::Folder(Arc::new(Folder::new(root.map_err(|error| invalid(error.to_string()))?)))
            }
            Some(_) => return Err(invalid("give a folder or an s3:// URL".into())),
        };
        Ok(Self {
            backend,
            location: public.trim_end_matches('/').into(),
            life: None,
            inherits: false,
            identity: None,
            proved_at: Arc::default(),
            write_rate: None,
            room: Room::Memory,
            insists: false,
        })
    }

    /// The same store, for a writer that shares its link with steps. Each write to a bucket then goes evenly, at this rate or more.
    #[must_use]
    pub fn paced(&self, bytes_a_second: Option<f64>) -> Self {
        Self { write_rate: bytes_a_second.map(WriteRate), ..self.clone() }
    }

    /// The same store, for a reader that has no memory to spare. A part is read into a [spilled](Tensor::spilled) tensor.
    #[must_use]
    pub fn spilling(&self, spill: Spill) -> Self {
        Self { room: Room::Disk(spill.into()), ..self.clone() }
    }

    /// The same store, for a tool. Unlike a node, that has nobody to ask again for a file whose answer has stalled.
    #[must_use]
    pub fn insisting(&self) -> Self {
        Self { insists: true, ..self.clone() }
    }

    async fn read_from_bucket<T, F: Future<Output = io::Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> io::Result<T> {
        if self.insists { Bucket::insist(read).await } else { read().await }
    }

    pub(crate) async fn make_root(&self) -> Result<()> {
        let Backend::Folder(folder) = &self.backend else { return Ok(()) };
        blocking(folder, "", Folder::make_root).await.map_err(|error| self.unavailable("", error))
    }

    pub(crate) fn is_bucket(&self) -> bool {
        matches!(self.backend, Backend::Bucket(_))
    }

    /// The store's location, without any credentials.
    pub fn location(&self) -> &str {
        &self.location
    }

    async fn put(&self, name: &str, head: Bytes, body: Option<Tensor>, mode: Mode) -> Result<Created> {
        let path = self.file(name)?;
        let identity = self.identity.filter(|_| self.inherits || name != identity::NAME);
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                let put = move |folder: &Folder| {
                    let body = body.as_ref().map_or(&[][..], Tensor::bytes);
                    folder.hold(identity)?.put(path.as_ref(), &head, body, mode)
                };
                blocking(folder, name, put).await
            }
            Backend::Bucket(bucket) if matches!(mode, Mode::IfAbsent) => bucket.create(&path, head).await,
            Backend::Bucket(bucket) => bucket.put(&path, head, body, mode, self.write_rate).await,
        };
        outcome.map_err(|error| self.unavailable(name, error))
    }

    /// Also gives whether the very folder that answered shows the identity.
    async fn fetch(&self, name: &str, sizes: RangeInclusive<u64>) -> Result<(Fetched, Result<()>)> {
        let own = self.fetch_file(name, sizes.clone()).await?;
        let ((Fetched::Missing, Ok(())), Some(bare)) = (&own, self.inherited(name)) else { return Ok(own) };
        let inherited = bare.fetch_file(name, sizes).await?;
        match &inherited.0 {
            Fetched::Whole(file) if self.has_whiteout(name, file.bytes().len() as u64).await? => Ok(own),
            _ => Ok(inherited),
        }
    }

    async fn fetch_file(&self, name: &str, sizes: RangeInclusive<u64>) -> Result<(Fetched, Result<()>)> {
        let (path, is_identity) = (self.file(name)?, name == identity::NAME);
        let room = if is_identity { Room::Memory } else { self.room.clone() };
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                let fetch = move |held: &Held| {
                    let proof = || if is_identity { Ok(()) } else { held.require_identity() };
                    match held.fetch(path.as_ref(), sizes, &room) {
                        Ok(fetched) => Ok((fetched, proof())),
                        Err(error) => proof().and(Err(error)),
                    }
                };
                self.holding(folder, name, fetch).await
            }
            Backend::Bucket(bucket) => self
                .read_from_bucket(|| bucket.fetch(&path, sizes.clone(), &room))
                .await
                .map(|fetched| (fetched, Ok(()))),
        };
        let (fetched, proof) = outcome.map_err(|error| self.unavailable(name, error))?;
        Ok((fetched, proof.map_err(|error| self.unavailable(name, error))))
    }

    async fn holding<T: Send + 'static>(
        &self,
        folder: &Arc<Folder>,
        name: &str,
        work: impl FnOnce(&Held) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let identity = self.identity;
        blocking(folder, name, move |folder| work(&folder.hold(identity)?)).await
    }

    /// Rule: every request names a file of this life, except for the one that says which life counts.
    fn file(&self, name: &str) -> Result<Path> {
        parse(name)?;
        parse(&file_of(name, self.life.filter(|_| name != identity::NAME)))
    }

    /// Where an object or a folder is.
    pub(crate) fn place(&self, name: &str) -> String {
        format!("{}/{}", self.location, self.file(name).map_or_else(|_| name.into(), String::from))
    }

    fn away(&self, reason: &str) -> StoreError {
        StoreError::Unavailable { place: self.location.to_string(), reason: reason.into(), is_away: true }
    }

    fn unavailable(&self, name: &str, error: io::Error) -> StoreError {
        let away = error.get_ref().and_then(|cause| cause.downcast_ref());
        match away {
            Some(Away::OtherStore(reason)) => self.away(reason),
            _ => StoreError::Unavailable {
                place: self.place(name),
                reason: error.to_string(),
                is_away: away.is_some(),
            },
        }
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Store").field(&self.location).finish()
    }
}

/// Refuses any name that could lead outside the store, or be spelt in two ways.
fn parse(name: &str) -> Result<Path> {
    let path = Path::parse(name).ok().filter(|path| !name.is_empty() && path.as_ref() == name);
    path.ok_or_else(|| StoreError::Invalid(format!("{name:?} cannot be a name in a checkpoint store")))
}

async fn blocking<T: Send + 'static>(
    folder: &Arc<Folder>,
    name: &str,
    work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let own = folder.clone();
    // The second segment is a workspace's folder or its stem. What belongs to none counts as one more.
    let workspace = name.split_once('/').and_then(|(_, rest)| rest.split_once('/'));
    folder.watchdog.run(workspace.unwrap_or_default().0, move || work(&own)).await
}
