//! One interface to both kinds of store.

pub(crate) mod inherited;
mod lives;

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use stepwise_protocol::store_identity::{file_of, path_of};
use stepwise_protocol::{LifeId, Part, Piece, StoreIdentity};
use stepwise_tensor::{DType, Tensor};
use url::Url;

use crate::bucket::Bucket;
use crate::error::Away;
use crate::folder::{Folder, Held};
use crate::format::{
    Encoded, {self},
};
use crate::identity;
use crate::pacing::WriteRate;
use crate::{Result, StoreError};

/// The largest record, such as a manifest, that is written to the store or read from it.
pub(crate) const MAX_RECORD_BYTES: u64 = 1 << 30;
/// How many objects one call deletes from the store at a time.
const DELETES_AT_ONCE: usize = 16;
/// For this long after a bucket has proved its identity, writes to it begin without asking again.
const PROOF_LASTS: Duration = Duration::from_secs(5);
const UNSTEADY: &str = "it has changed between two requests";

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
}

#[derive(Clone)]
enum Backend {
    Folder(Arc<Folder>),
    Bucket(Arc<Bucket>),
}

/// The outcome of [`Store::create`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Created {
    /// This call made the record.
    New,
    /// The name was taken, perhaps by an earlier attempt of the caller's own: [`Store::get`] tells.
    AlreadyThere,
}

#[derive(Clone, Copy)]
pub(crate) enum Mode {
    Replace,
    IfAbsent,
}

pub(crate) enum Fetched {
    Missing,
    WrongSize(u64),
    Whole(Tensor),
}

/// Room for an object's bytes, aligned so that tensors can be laid over them.
pub(crate) fn buffer(bytes: u64) -> io::Result<Tensor> {
    Tensor::private(DType::Bool, &[usize::try_from(bytes).unwrap_or(usize::MAX)]).map_err(io::Error::other)
}

impl Store {
    /// Names a store without touching it: a folder, or `s3://bucket/prefix`.
    ///
    /// S3 is set up by the usual `AWS_*` variables, or by a query such as
    /// `?endpoint=http://host:8333&access_key_id=…&secret_access_key=…`.
    ///
    /// A folder is made only by [`Self::identify`].
    pub fn open(location: &str) -> Result<Self> {
        let public =
            location.split_once('?').filter(|_| location.contains("://")).map_or(location, |(url, _)| url);
        let invalid =
            |reason: String| StoreError::Invalid(format!("bad checkpoint store {public:?}: {reason}"));
        let backend = match location.split_once("://") {
            Some(("s3", _)) => {
                let url = Url::parse(location).map_err(|error| invalid(error.to_string()))?;
                Backend::Bucket(Arc::new(Bucket::new(&url).map_err(invalid)?))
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
        })
    }

    /// The same store, for a writer that shares its link with steps. Each write to a bucket then goes evenly, at this rate or more.
    #[must_use]
    pub fn paced(&self, bytes_a_second: Option<f64>) -> Self {
        Self { write_rate: bytes_a_second.map(WriteRate), ..self.clone() }
    }

    pub(crate) async fn make_root(&self) -> Result<()> {
        let Backend::Folder(folder) = &self.backend else { return Ok(()) };
        blocking(folder, Folder::make_root).await.map_err(|error| self.unavailable("", error))
    }

    /// The store's location, without any credentials.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// Writes a piece durably, in place of any part of that name.
    ///
    /// Values that start on a page, as those of a large [`Tensor::private`] do, reach a folder without a copy.
    pub async fn write_part(&self, name: &str, piece: &Piece) -> Result<Part> {
        let (part, encoded) = encode_part(name, piece).await?;
        self.put_part(name, encoded).await.map(|()| part)
    }

    /// Writes a part again, if this piece gives the very bytes that it had. Says whether it does.
    pub async fn rewrite_part(&self, part: &Part, piece: &Piece) -> Result<bool> {
        let (candidate, encoded) = encode_part(&part.path, piece).await?;
        if candidate != *part {
            return Ok(false);
        }
        self.put_part(&part.path, encoded).await.map(|()| true)
    }

    /// Gives a part a second name, durably and without passing its bytes through this process. Either name outlasts the other's deletion.
    pub async fn link_part(&self, name: &str, part: &Part) -> Result<Part> {
        let to = &self.file(name)?;
        self.prove_identity_before_writing().await?;
        let link = |layer: Self| async move {
            let (from, to) = (layer.file(&part.path)?, to.clone());
            let outcome = match &self.backend {
                Backend::Folder(folder) => {
                    self.holding(folder, move |held| held.link(from.as_ref(), to.as_ref())).await
                }
                Backend::Bucket(bucket) => bucket.copy(&from, &to).await,
            };
            outcome.map_err(|error| self.unavailable(name, error))
        };
        self.in_either_layer(&part.path, link).await.map(|()| Part { path: name.into(), ..part.clone() })
    }

    async fn put_part(&self, name: &str, Encoded { head, values }: Encoded) -> Result<()> {
        self.replace(name, head, Some(values)).await
    }

    /// Writes an object durably, in place of any of that name.
    pub(crate) async fn replace(&self, name: &str, head: Vec<u8>, body: Option<Tensor>) -> Result<()> {
        parse(name)?;
        self.prove_identity_before_writing().await?;
        self.put(name, head, body, Mode::Replace).await.map(drop)
    }

    /// Reads a part, and makes sure that it is exactly what was written.
    pub async fn read_part(&self, part: &Part) -> Result<Piece> {
        let mut is_last_look = !self.is_doubted();
        loop {
            let (fetched, proof) = self.fetch(&part.path, part.bytes..=part.bytes).await?;
            let is_missing = matches!(fetched, Fetched::Missing);
            let piece = match fetched {
                Fetched::Missing => Err("it is missing".into()),
                Fetched::WrongSize(size) => {
                    Err(format!("it has {size} bytes, but {} were written", part.bytes))
                }
                Fetched::Whole(file) => {
                    let expected = part.clone();
                    aside(part.bytes, move || verify(&expected, file)).await
                }
            };
            if piece.is_err() {
                self.prove_identity().await.and(proof)?;
            }
            if piece.is_ok() || std::mem::replace(&mut is_last_look, true) {
                return piece.map_err(|reason| StoreError::Damaged {
                    place: self.place(&part.path),
                    reason,
                    is_missing,
                });
            }
        }
    }

    /// Asks for a part's first byte and its last, which takes no memory. It shows only whether the store answers for that part.
    pub async fn try_part(&self, part: &Part) -> Result<()> {
        self.in_either_layer(&part.path, |layer| async move { layer.try_file(part).await }).await
    }

    async fn try_file(&self, part: &Part) -> Result<()> {
        let (path, offsets) = (self.file(&part.path)?, [0, part.bytes.saturating_sub(1)]);
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                let own = folder.clone();
                folder.tries.run(move || own.hold(None)?.try_bytes(path.as_ref(), offsets)).await
            }
            Backend::Bucket(bucket) => bucket.try_bytes(&path, offsets).await,
        };
        outcome.map_err(|error| self.unavailable(&part.path, error))
    }

    /// These ranges of a part's bytes, one after another.
    pub(crate) async fn read_ranges(&self, name: &str, ranges: Vec<Range<u64>>) -> Result<Vec<u8>> {
        let ranges = &ranges;
        self.in_either_layer(name, |layer| async move { layer.read_file(name, ranges.clone()).await }).await
    }

    async fn read_file(&self, name: &str, ranges: Vec<Range<u64>>) -> Result<Vec<u8>> {
        let path = self.file(name)?;
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                self.holding(folder, move |held| held.read_ranges(path.as_ref(), &ranges)).await
            }
            Backend::Bucket(bucket) => bucket.read_ranges(&path, &ranges).await,
        };
        outcome.map_err(|error| self.unavailable(name, error))
    }

    /// Like [`Self::read_part`], but a part also counts as damaged if the store fails to give it twice, and answers well
    /// otherwise. That is how a bad sector or a lost volume shows.
    pub async fn verify_part(&self, part: &Part) -> Result<Piece> {
        let mut is_second_try = false;
        loop {
            let (place, reason) = match self.read_part(part).await {
                Err(StoreError::Unavailable { place, reason, is_away: false }) if self.identity.is_some() => {
                    (place, reason)
                }
                outcome => return outcome,
            };
            self.prove_identity().await?;
            if std::mem::replace(&mut is_second_try, true) {
                return Err(StoreError::damaged(place, format!("it cannot be read: {reason}")));
            }
        }
    }

    /// Writes a record durably, unless the name is taken. Of any that race, one wins.
    pub async fn create(&self, name: &str, contents: impl Into<Vec<u8>>) -> Result<Created> {
        let contents = contents.into();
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

    async fn read_record(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let (fetched, proof) = self.fetch(name, 0..=MAX_RECORD_BYTES).await?;
        match proof.map(|()| fetched)? {
            Fetched::Missing => Ok(None),
            Fetched::Whole(contents) => Ok(Some(contents.bytes().to_vec())),
            Fetched::WrongSize(size) => {
                Err(StoreError::damaged(self.place(name), format!("it has {size} bytes")))
            }
        }
    }

    /// Every name that starts with `prefix`, in order. The prefix need not end at a `/`.
    ///
    /// A part or a record that is half written shows under a longer name, so that whoever sweeps away unwanted
    /// ones also gets those whose writers died.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        let files = self.list_files(prefix).await?;
        let own = files
            .iter()
            .map(|file| path_of(file))
            .filter(|(_, life)| *life == self.life || self.inherits && life.is_none());
        let mut names: Vec<_> = own.map(|(name, _)| name).collect();
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// The same for the files of every life, under the names that they really have.
    pub async fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        let mut files = self.list_stored(prefix).await?;
        inherited::apply_whiteouts(&mut files);
        Ok(files)
    }

    /// The same, with whiteouts and the files that they hide.
    pub(crate) async fn list_stored(&self, prefix: &str) -> Result<Vec<String>> {
        let mut pages = self.list_pages(prefix).await?;
        self.prove_identity().await?;
        let is_ours = |page: &Vec<String>| page.iter().any(|file| path_of(file).1 == self.life);
        if self.is_doubted() && !pages.iter().all(is_ours) {
            let again = self.list_pages(prefix).await?;
            let bare =
                |pages: &[Vec<String>]| pages.concat().into_iter().filter(|file| path_of(file).1.is_none());
            if self.inherits && !bare(&again).eq(bare(&pages)) {
                return Err(self.by_real_names().unavailable(prefix, io::Error::other(UNSTEADY)));
            }
            if again != pages {
                self.prove_identity().await?;
                pages.extend(again);
            }
        }
        let mut files = pages.concat();
        files.sort_unstable();
        files.dedup();
        Ok(files)
    }

    async fn list_pages(&self, prefix: &str) -> Result<Vec<Vec<String>>> {
        parse(&format!("{prefix}*"))?;
        let owned = prefix.to_string();
        let pages = match &self.backend {
            Backend::Folder(folder) => self.holding(folder, move |held| Ok(vec![held.list(&owned)?])).await,
            Backend::Bucket(bucket) => bucket.list(prefix).await,
        };
        pages.map_err(|error| self.by_real_names().unavailable(prefix, error))
    }

    /// The folders directly under a `folder`, in order, as whole names. All end with a `/`.
    pub async fn list_folders(&self, folder: &str) -> Result<Vec<String>> {
        parse(&format!("{folder}*"))?;
        let owned = folder.to_string();
        let names = match &self.backend {
            Backend::Folder(root) => self.holding(root, move |held| held.list_folders(&owned)).await,
            Backend::Bucket(bucket) => bucket.list_folders(folder).await,
        };
        let mut names = names.map_err(|error| self.unavailable(folder, error))?;
        self.prove_identity().await?;
        names.sort_unstable();
        Ok(names)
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

    async fn delete_file(&self, name: &str) -> Result<()> {
        let path = self.file(name)?;
        let outcome = match &self.backend {
            Backend::Folder(folder) => self.holding(folder, move |held| held.delete(path.as_ref())).await,
            Backend::Bucket(bucket) => bucket.delete(&path).await,
        };
        outcome.map_err(|error| self.unavailable(name, error))
    }

    /// Whether an answer that shows nothing of this life may have come from another store. A folder is held open, and a bucket cannot be.
    ///
    /// Rule: a bucket is believed to lack something only if it says so both before and after a proof of its identity.
    fn is_doubted(&self) -> bool {
        self.identity.is_some() && matches!(self.backend, Backend::Bucket(_))
    }

    /// Rule: a store proves that it is this cluster's to every process that writes to it or believes it.
    async fn prove_identity(&self) -> Result<()> {
        let Some(expected) = self.identity else { return Ok(()) };
        let mismatch = identity::mismatch(expected, self.read_record(identity::NAME).await?.as_deref());
        *self.proved_at.lock().unwrap_or_else(PoisonError::into_inner) =
            mismatch.is_none().then(Instant::now);
        mismatch.map_or(Ok(()), |reason| Err(self.away(&reason)))
    }

    /// This only keeps litter out of other stores. A write counts once a later call has found the identity too.
    ///
    /// A name with no life in it could be that of a file in another such store, so its write waits for a proof of its own.
    async fn prove_identity_before_writing(&self) -> Result<()> {
        let proved_at = *self.proved_at.lock().unwrap_or_else(PoisonError::into_inner);
        match (&self.backend, proved_at) {
            (Backend::Bucket(_), Some(at)) if self.life.is_some() && at.elapsed() < PROOF_LASTS => Ok(()),
            _ => self.prove_identity().await,
        }
    }

    async fn put(&self, name: &str, head: Vec<u8>, body: Option<Tensor>, mode: Mode) -> Result<Created> {
        let path = self.file(name)?;
        let identity = self.identity.filter(|_| self.inherits || name != identity::NAME);
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                let put = move |folder: &Folder| {
                    let body = body.as_ref().map_or(&[][..], Tensor::bytes);
                    folder.hold(identity)?.put(path.as_ref(), &head, body, mode)
                };
                blocking(folder, put).await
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
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                let fetch = move |held: &Held| {
                    let proof = || if is_identity { Ok(()) } else { held.require_identity() };
                    match held.fetch(path.as_ref(), sizes) {
                        Ok(fetched) => Ok((fetched, proof())),
                        Err(error) => proof().and(Err(error)),
                    }
                };
                self.holding(folder, fetch).await
            }
            Backend::Bucket(bucket) => bucket.fetch(&path, sizes).await.map(|fetched| (fetched, Ok(()))),
        };
        let (fetched, proof) = outcome.map_err(|error| self.unavailable(name, error))?;
        Ok((fetched, proof.map_err(|error| self.unavailable(name, error))))
    }

    async fn holding<T: Send + 'static>(
        &self,
        folder: &Arc<Folder>,
        work: impl FnOnce(&Held) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let identity = self.identity;
        blocking(folder, move |folder| work(&folder.hold(identity)?)).await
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

async fn encode_part(name: &str, piece: &Piece) -> Result<(Part, Encoded)> {
    let span =
        format::span(piece).map_err(|why| StoreError::Invalid(format!("cannot save {name}: {why}")))?;
    let encoded = format::encode(piece);
    let bytes = (encoded.head.len() + encoded.values.bytes().len()) as u64;
    let (checksum, encoded) =
        aside(bytes, move || (format::checksum(&[&encoded.head, encoded.values.bytes()]), encoded)).await;
    Ok((Part { path: name.into(), span, bytes, checksum }, encoded))
}

fn verify(part: &Part, file: Tensor) -> std::result::Result<Piece, String> {
    if format::checksum(&[file.bytes()]) != part.checksum {
        return Err("its checksum is wrong".into());
    }
    let piece = format::decode(file)?;
    let span = format::span(&piece)?;
    if span != part.span {
        return Err(format!("it covers rows {span:?}, not {:?}", part.span));
    }
    Ok(piece)
}

/// Passes over a large part on a thread of its own, so that several parts can be hashed at once.
async fn aside<T: Send + 'static>(bytes: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes < 1 << 20 {
        return work();
    }
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(outcome) => outcome,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and takes this call with it.
        Err(Err(_)) => std::future::pending().await,
    }
}

async fn blocking<T: Send + 'static>(
    folder: &Arc<Folder>,
    work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let own = folder.clone();
    folder.watchdog.run(move || work(&own)).await
}
