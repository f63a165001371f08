//! A store in an S3 bucket.

use std::io;
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::HttpError;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, GetOptions, GetResult, ListResult, OBJECT_STORE_COALESCE_DEFAULT,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload, RetryConfig, RetryError,
    UpdateVersion, coalesce_ranges,
};
use stepwise_tensor::Tensor;
use url::Url;

use crate::hedge::Hedge;
use crate::object::{Created, Fetched, Mode, Room, buffer};
use crate::pacing::WriteRate;
use crate::progress::{PIECE_BYTES, Progress};
use crate::skew;

/// How long the S3 client goes on retrying a request that fails.
const RETRY_FOR: Duration = Duration::from_secs(10);
/// Writes of this size and up have their usual time measured apart from other requests', since they take longer.
const LARGE_BYTES: usize = 1 << 20;
/// How often a request is made, while its answers begin and do not end.
const MOST_ANSWERS: usize = 2;
const CLIENT_DEFAULTS: [(ClientConfigKey, &str); 2] =
    [(ClientConfigKey::ConnectTimeout, "3s"), (ClientConfigKey::Timeout, "120s")];

/// A prefix of a bucket, and how to reach it.
pub struct Bucket {
    settings: AmazonS3Builder,
    prefix: Path,
    /// Built on first use, since that loads the system's certificates.
    clients: OnceLock<Clients>,
    brief_requests: Hedge,
    large_writes: Hedge,
    listings: Hedge,
    /// Whether the server has been seen to refuse a conditional write.
    honours_conditions: AtomicBool,
}

/// The cause of an error, if an answer has begun and then fallen silent.
#[derive(Debug, thiserror::Error)]
#[error("the server does not answer")]
struct Stalled;

struct Clients {
    under_prefix: PrefixStore<AmazonS3>,
    /// Only this one can list a page at a time. The two share their connections.
    whole_bucket: AmazonS3,
}

impl Bucket {
    /// Settings come from the `AWS_*` variables, and then from the URL's query.
    pub fn new(url: &Url) -> Result<Self, String> {
        let name = url.host_str().filter(|name| !name.is_empty()).ok_or("it names no bucket")?;
        let backoff = BackoffConfig { max_backoff: Duration::from_secs(2), ..Default::default() };
        let retry = RetryConfig { backoff, max_retries: 100, retry_timeout: RETRY_FOR };
        let mut settings = AmazonS3Builder::from_env().with_bucket_name(name).with_retry(retry);
        // Objects are deleted one at a time, and not every server has the request that deletes many.
        settings = settings.with_disable_bulk_delete(true);
        for (key, value) in CLIENT_DEFAULTS {
            settings = settings.with_config(AmazonS3ConfigKey::Client(key), value);
        }
        for (key, value) in url.query_pairs() {
            let key = key.parse().map_err(|_| format!("unknown setting {key:?}"))?;
            // The setting for S3 alone outranks the general one, and may have come from the environment.
            let key = if key == AmazonS3ConfigKey::Endpoint { AmazonS3ConfigKey::S3Endpoint } else { key };
            settings = settings.with_config(key, value);
        }
        let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        if endpoints
            .iter()
            .find_map(|key| settings.get_config_value(key))
            .is_some_and(|url| url.starts_with("http://"))
        {
            settings = settings.with_allow_http(true);
        } else if !url.query_pairs().any(|(key, _)| {
            key.parse().is_ok_and(|key: AmazonS3ConfigKey| key == AmazonS3ConfigKey::UnsignedPayload)
        }) {
            // TLS protects the body already, and its SHA-256 is a third of a save's processor time.
            settings = settings.with_unsigned_payload(true);
        }
        let prefix = Path::from_url_path(url.path()).map_err(|error| error.to_string())?;
        let [brief_requests, large_writes, listings] = [0, 2, 1].map(Duration::from_secs).map(Hedge::new);
        let (clients, honours_conditions) = Default::default();
        Ok(Self { settings, prefix, clients, brief_requests, large_writes, listings, honours_conditions })
    }

    /// The client, whose paths are relative to the prefix.
    pub fn client(&self) -> io::Result<&PrefixStore<AmazonS3>> {
        Ok(&self.clients()?.under_prefix)
    }

    fn clients(&self) -> io::Result<&Clients> {
        if let Some(clients) = self.clients.get() {
            return Ok(clients);
        }
        // Fails only if the process has chosen a provider already.
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let whole_bucket = skew::build(self.settings.clone())?;
        let under_prefix = PrefixStore::new(whole_bucket.clone(), self.prefix.clone());
        Ok(self.clients.get_or_init(|| Clients { under_prefix, whole_bucket }))
    }

    /// Runs a request that has little to send, and may be repeated. It fails if no try has been answered in time.
    pub async fn ask<T, F: Future<Output = io::Result<T>>>(&self, request: impl Fn() -> F) -> io::Result<T> {
        Self::promptly(self.brief_requests.run(request)).await?
    }

    /// Waits for the next sign of life from one request, such as more of its answer.
    pub async fn promptly<T>(news: impl Future<Output = T>) -> io::Result<T> {
        Progress::default().watch(news).await.ok_or_else(no_answer)
    }

    /// Makes a request again if its answer breaks off or stalls. The client itself retries only until an answer has begun.
    pub async fn insist<T, F: Future<Output = io::Result<T>>>(request: impl Fn() -> F) -> io::Result<T> {
        for _ in 1..MOST_ANSWERS {
            match request().await {
                Err(error) if has_broken_off(&error) => {}
                outcome => return outcome,
            }
        }
        request().await
    }

    /// Writes an object unless its name is taken.
    ///
    /// Rule: a server is believed to have honoured that condition only once it has refused a write. So the first is made twice.
    pub(crate) async fn create(&self, name: &Path, contents: Bytes) -> io::Result<Created> {
        let copy = (!self.honours_conditions.load(Relaxed)).then(|| contents.clone());
        let created = self.put(name, contents, None, Mode::IfAbsent, None).await?;
        if let (Created::New, Some(copy)) = (created, copy)
            && self.put(name, copy, None, Mode::IfAbsent, None).await? == Created::New
        {
            return Err(io::Error::other(
                "the server ignores conditional writes (If-None-Match), without which two leaders could undo each other's saves. \
                 Use a server that honours them, or a folder",
            ));
        }
        self.honours_conditions.store(true, Relaxed);
        Ok(created)
    }

    pub(crate) async fn put(
        &self,
        name: &Path,
        head: Bytes,
        body: Option<Tensor>,
        mode: Mode,
        rate: Option<WriteRate>,
    ) -> io::Result<Created> {
        let body = body.map(|tensor| Bytes::from_owner(Contents(tensor)));
        let payload: PutPayload = [head].into_iter().chain(body).collect();
        let mode = match mode {
            Mode::Replace => PutMode::Overwrite,
            Mode::IfAbsent => PutMode::Create,
        };
        let (mut options, progress) = (PutOptions::from(mode), Progress::default());
        if payload.content_length() > PIECE_BYTES {
            options.extensions.insert(progress.clone());
        }
        if let Some(rate) = rate {
            options.extensions.insert(rate);
        }
        progress.watch(self.write(name, payload, options)).await.ok_or_else(no_answer)?
    }

    async fn write(&self, name: &Path, payload: PutPayload, options: PutOptions) -> io::Result<Created> {
        let hedge =
            if payload.content_length() < LARGE_BYTES { &self.brief_requests } else { &self.large_writes };
        hedge
            .run(|| async {
                match self.client()?.put_opts(name, payload.clone(), options.clone()).await {
                    Ok(_) => Ok(Created::New),
                    // A conflict that outlasts the retries looks the same, though nothing may have been written.
                    Err(Error::AlreadyExists { .. }) if options.mode == PutMode::Create => {
                        Ok(self.client()?.head(name).await.map(|_| Created::AlreadyThere)?)
                    }
                    Err(error) => Err(error.into()),
                }
            })
            .await
    }

    pub(crate) async fn copy(&self, from: &Path, to: &Path) -> io::Result<()> {
        Self::promptly(self.large_writes.run(|| async { Ok(self.client()?.copy(from, to).await?) })).await?
    }

    pub(crate) async fn fetch(
        &self,
        name: &Path,
        sizes: RangeInclusive<u64>,
        room: &Room,
    ) -> io::Result<Fetched> {
        let request = || async {
            match self.client()?.get(name).await {
                Err(error) if is_missing_object(&error) => Ok(None),
                object => Ok(Some(object?)),
            }
        };
        let Some(object) = self.ask(request).await? else {
            return Ok(Fetched::Missing);
        };
        if !sizes.contains(&object.meta.size) {
            return Ok(Fetched::WrongSize(object.meta.size));
        }
        let mut contents = buffer(object.meta.size, room)?;
        Self::receive(object, contents.bytes_mut()).await.map(|()| Fetched::Whole(contents))
    }

    /// Replaces a small object if it has the `old` contents, and says whether it then has the `new`. The write names the ETag of the old,
    /// so it changes nothing if it lands late, or in another bucket.
    pub(crate) async fn swap(&self, name: &Path, old: &[u8], new: &[u8]) -> io::Result<bool> {
        let read = || async {
            let object = self.client()?.get(name).await?;
            Ok((object.meta.e_tag.clone(), object.bytes().await?))
        };
        let (e_tag, found) = self.ask(read).await?;
        if found != old {
            return Ok(found == new);
        }
        let mode = PutMode::Update(UpdateVersion { e_tag, version: None });
        let write =
            || async { Ok(self.client()?.put_opts(name, new.to_vec().into(), mode.clone().into()).await?) };
        let Err(error) = self.ask(write).await else { return Ok(true) };
        match self.ask(read).await? {
            (_, found) if found != old => Ok(found == new),
            _ => Err(io::Error::other(format!(
                "a conditional write (If-Match) failed. If the server has none, write '{}' into that file by hand, and go on from there: {error}",
                String::from_utf8_lossy(new).trim()
            ))),
        }
    }

    pub(crate) async fn describe(&self, name: &Path) -> io::Result<Option<ObjectMeta>> {
        self.ask(|| async {
            match self.client()?.head(name).await {
                Err(error) if is_missing_object(&error) => Ok(None),
                object => Ok(Some(object?)),
            }
        })
        .await
    }

    /// Ranges that are near each other come in one request.
    pub(crate) async fn read_ranges(
        &self,
        name: &Path,
        ranges: &[std::ops::Range<u64>],
    ) -> io::Result<Vec<u8>> {
        let read = |range| self.read_range(name, range);
        Ok(coalesce_ranges(ranges, read, OBJECT_STORE_COALESCE_DEFAULT).await?.concat())
    }

    async fn read_range(&self, name: &Path, range: std::ops::Range<u64>) -> io::Result<Bytes> {
        let options = GetOptions::new().with_range(Some(range.clone()));
        let object = self.ask(|| async { Ok(self.client()?.get_opts(name, options.clone()).await?) }).await?;
        let mut contents = vec![0; (range.end - range.start) as usize];
        Self::receive(object, &mut contents).await.map(|()| contents.into())
    }

    /// Takes an answer's body, which must just fill the `room`.
    async fn receive(object: GetResult, mut room: &mut [u8]) -> io::Result<()> {
        let mut chunks = object.into_stream();
        let stalled = |_| io::Error::new(io::ErrorKind::TimedOut, Stalled);
        while let Some(chunk) = Self::promptly(chunks.try_next()).await.map_err(stalled)?? {
            io::Write::write_all(&mut room, &chunk)?;
        }
        if room.is_empty() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    /// The names in each page.
    pub(crate) async fn list(&self, prefix: &str) -> io::Result<Vec<Vec<String>>> {
        self.list_pages(prefix, None, |page| page.objects.into_iter().map(|object| object.location).collect())
            .await
    }

    pub(crate) async fn list_folders(&self, folder: &str) -> io::Result<Vec<String>> {
        let names = self.list_pages(folder, Some("/"), |page| page.common_prefixes).await?;
        Ok(names.into_iter().flatten().map(|name| name + "/").collect())
    }

    /// Each page is hedged by itself. A terabyte's parts take a hundred pages, so one of them often hangs.
    async fn list_pages(
        &self,
        prefix: &str,
        delimiter: Option<&'static str>,
        paths_in: fn(ListResult) -> Vec<Path>,
    ) -> io::Result<Vec<Vec<String>>> {
        let root = if self.prefix.as_ref().is_empty() { String::new() } else { format!("{}/", self.prefix) };
        let start = format!("{root}{prefix}");
        let (mut names, mut page_token) = (Vec::new(), None);
        loop {
            let request = || async {
                let options = PaginatedListOptions {
                    page_token: page_token.clone(),
                    delimiter: delimiter.map(Into::into),
                    ..Default::default()
                };
                Ok(self.clients()?.whole_bucket.list_paginated(Some(&start), options).await?)
            };
            let page = Self::promptly(Self::insist(|| self.listings.run(&request))).await??;
            let paths = paths_in(page.result);
            let found = paths.iter().filter_map(|path| path.as_ref().strip_prefix(&root));
            names.push(found.filter(|name| name.starts_with(prefix)).map(String::from).collect());
            page_token = page.page_token.filter(|token| !token.is_empty());
            if page_token.is_none() {
                return Ok(names);
            }
        }
    }

    /// False if the object has another ETag.
    pub(crate) async fn delete_if_same(&self, name: &Path, e_tag: Option<String>) -> io::Result<bool> {
        let deletion = self.ask(|| async {
            match self.client()?.delete(name).await {
                Err(Error::Precondition { .. }) => Ok(false),
                Err(error) if !is_missing_object(&error) => Err(error.into()),
                _ => Ok(true),
            }
        });
        skew::IF_MATCH.scope(e_tag, deletion).await
    }

    pub(crate) async fn delete(&self, name: &Path) -> io::Result<()> {
        self.ask(|| async {
            match self.client()?.delete(name).await {
                Err(error) if !is_missing_object(&error) => Err(error.into()),
                _ => Ok(()),
            }
        })
        .await
    }
}

fn has_broken_off(error: &io::Error) -> bool {
    let first = error.get_ref().map(|it| it as &(dyn std::error::Error + 'static));
    let causes = || std::iter::successors(first, |&it| it.source());
    causes().any(|it| it.is::<HttpError>() || it.is::<Stalled>()) && !causes().any(|it| it.is::<RetryError>())
}

fn no_answer() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the server does not answer")
}

/// A missing bucket has the same status as a missing object, and is told apart only by the code in the reply's body.
fn is_missing_object(error: &Error) -> bool {
    let Error::NotFound { source, .. } = error else { return false };
    let body = source.downcast_ref().and_then(RetryError::body).unwrap_or_default();
    !quick_xml::de::from_str(body).is_ok_and(|Refusal { code }| code == "NoSuchBucket")
}

/// The body of S3's answer to a request that has failed.
#[derive(serde::Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Refusal {
    code: String,
}

struct Contents(Tensor);

impl AsRef<[u8]> for Contents {
    fn as_ref(&self) -> &[u8] {
        self.0.bytes()
    }
}
