//! Gives up on a request that has stopped making progress of its own.
//!
//! That a server answers other requests says nothing of this one. So a write's sign of life is that the socket takes more of its body,
//! or gets rid of more. The S3 client does not tell that, and so large writes go out through a client of our own.

use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse};
use object_store::{ClientConfigKey as Key, ClientOptions};
use tower::util::MapResponseLayer;

use crate::pacing::{Pacer, WriteRate};
use crate::send_queue::SendQueue;

/// How long a request to the store may go without progress. It leaves time to tell a client within its bound.
const SILENCE: Duration = Duration::from_secs(15);
/// How many times a request's progress is looked at within [`SILENCE`].
const CHECKS: u32 = 15;
/// A peer that was slow to take a write has some of it in its own buffers at the end. It has up to this many more checks to answer.
const MOST_CHECKS_TO_DRAIN: u32 = 10;
/// The kernel is not asked about a write before so many checks. That takes it tens of milliseconds, and nearly every write has ended by then.
const CHECKS_BEFORE_ASKING: u32 = 6;
/// A write to S3 shows its progress in pieces of this size.
pub(crate) const PIECE_BYTES: usize = 64 << 10;

/// How far one request has got, at best.
#[derive(Clone, Debug, Default)]
pub(crate) struct Progress(Arc<AtomicU64>);

impl Progress {
    pub fn advance(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Waits for the request, unless it falls silent.
    pub async fn watch<T>(&self, request: impl Future<Output = T>) -> Option<T> {
        // Silence is counted in checks and not by the clock, so a process that was paused blames no one.
        let (mut request, mut seen, mut silent_checks) = (pin!(request), 0, 0);
        while silent_checks < CHECKS {
            if let Ok(outcome) = tokio::time::timeout(SILENCE / CHECKS, &mut request).await {
                return Some(outcome);
            }
            let now = self.0.load(Relaxed);
            silent_checks = if std::mem::replace(&mut seen, now) == now { silent_checks + 1 } else { 0 };
        }
        None
    }
}

/// Sends the requests that carry a [`Progress`], and keeps that up to date.
#[derive(Debug)]
pub(crate) struct Uploader {
    options: ClientOptions,
    /// As PEM. They are trusted beside the system's.
    authorities: Vec<u8>,
    /// They are built as they are needed, since each loads the system's certificates.
    lanes: Mutex<Vec<Arc<Lane>>>,
}

/// An HTTP client that sends one request at a time, so that whatever its sockets hold belongs to that one.
#[derive(Debug)]
struct Lane {
    client: reqwest::Client,
    queue: SendQueue,
}

/// How far one try at a request has got.
#[derive(Clone)]
struct Try {
    bytes: Arc<AtomicU64>,
    request: Progress,
}

impl Try {
    /// A later try gets nowhere until it has passed the earlier ones.
    fn advance(&self, bytes: u64) {
        self.request.0.fetch_max(self.bytes.fetch_add(bytes, Relaxed) + bytes, Relaxed);
    }
}

impl Uploader {
    pub fn new(options: ClientOptions, authorities: Vec<u8>) -> Self {
        Self { options, authorities, lanes: Mutex::default() }
    }

    pub async fn send(&self, request: HttpRequest, progress: Progress) -> Result<HttpResponse, HttpError> {
        let lane = self.free_lane().map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        let attempt = Try { bytes: Arc::default(), request: progress };
        tokio::select! {
            outcome = lane.send(request, attempt.clone()) => outcome,
            never = lane.watch_queue(&attempt) => match never {},
        }
    }

    fn free_lane(&self) -> io::Result<Arc<Lane>> {
        let lanes = || self.lanes.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(free) = lanes().iter().find(|lane| Arc::strong_count(lane) == 1) {
            return Ok(free.clone());
        }
        let lane = Arc::new(Lane::new(&self.options, &self.authorities)?);
        lanes().push(lane.clone());
        Ok(lane)
    }
}

impl Lane {
    /// It takes the settings that decide how the server is reached.
    fn new(options: &ClientOptions, authorities: &[u8]) -> io::Result<Self> {
        let setting = |key| options.get_config_value(&key);
        let is_on = |key| {
            let value = setting(key).unwrap_or_default().to_ascii_lowercase();
            ["1", "true", "on", "yes", "y"].contains(&value.as_str())
        };
        let duration = |text: String| humantime::parse_duration(&text).map_err(io::Error::other);
        let queue = SendQueue::default();
        let watcher = queue.clone();
        let mut builder = reqwest::Client::builder()
            .connector_layer(MapResponseLayer::new(move |connection| {
                watcher.watch(&connection);
                connection
            }))
            .https_only(!is_on(Key::AllowHttp))
            .danger_accept_invalid_certs(is_on(Key::AllowInvalidCertificates))
            .user_agent(setting(Key::UserAgent).unwrap_or_else(|| "stepwise".into()));
        builder = if is_on(Key::Http2Only) { builder.http2_prior_knowledge() } else { builder.http1_only() };
        if is_on(Key::NoSystemCertificates) {
            builder = builder.tls_certs_only([]);
        }
        builder = builder
            .tls_certs_merge(reqwest::Certificate::from_pem_bundle(authorities).map_err(io::Error::other)?);
        if let Some(limit) = setting(Key::ConnectTimeout) {
            builder = builder.connect_timeout(duration(limit)?);
        }
        if let Some(limit) = setting(Key::Timeout) {
            builder = builder.timeout(duration(limit)?);
        }
        if let Some(url) = setting(Key::ProxyUrl) {
            let excluded = setting(Key::ProxyExcludes).and_then(|list| reqwest::NoProxy::from_string(&list));
            builder = builder.proxy(reqwest::Proxy::all(url).map_err(io::Error::other)?.no_proxy(excluded));
        }
        if let Some(pem) = setting(Key::ProxyCaCertificate) {
            let authority = reqwest::Certificate::from_pem(pem.as_bytes()).map_err(io::Error::other)?;
            builder = builder.tls_certs_merge([authority]);
        }
        Ok(Self { client: builder.build().map_err(io::Error::other)?, queue })
    }

    /// A socket can hold megabytes. While it takes no more of the body, the bytes that leave it are the write's progress.
    async fn watch_queue(&self, attempt: &Try) -> Infallible {
        let (mut seen, mut queued, mut checks_to_drain) = (0, 0u64, 0);
        let (mut unasked_checks, mut found_empty_at) = (CHECKS_BEFORE_ASKING - 2, None);
        tokio::time::sleep(unasked_checks * SILENCE / CHECKS).await;
        loop {
            tokio::time::sleep(SILENCE / CHECKS).await;
            if attempt.bytes.load(Relaxed) == seen && found_empty_at != Some(seen) || queued > 0 {
                let before = std::mem::replace(&mut queued, self.queue.bytes().await);
                attempt.advance(before.saturating_sub(queued));
                found_empty_at = (queued == 0).then_some(seen);
            }
            if queued > 0 {
                checks_to_drain =
                    MOST_CHECKS_TO_DRAIN.min(checks_to_drain + 1 + std::mem::take(&mut unasked_checks));
            } else if checks_to_drain > 0 {
                checks_to_drain -= 1;
                attempt.advance(1);
            }
            seen = attempt.bytes.load(Relaxed);
        }
    }

    async fn send(&self, request: HttpRequest, attempt: Try) -> Result<HttpResponse, HttpError> {
        let bytes = request.body().content_length();
        let pacer = request.extensions().get::<WriteRate>().map(|&rate| Pacer::new(rate, bytes));
        let watched = |body| reqwest::Body::wrap(WatchedBody { body, rest: Bytes::new(), attempt, pacer });
        let answer =
            self.client.execute(request.map(watched).try_into().map_err(failure)?).await.map_err(failure)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut response = HttpResponse::new(answer.bytes().await.map_err(failure)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

/// The S3 client tries again after an error of the kind `Request`, which every write of ours can bear.
fn failure(error: reqwest::Error) -> HttpError {
    let kind = if error.is_builder() { HttpErrorKind::InvalidRequest } else { HttpErrorKind::Request };
    HttpError::new(kind, error.without_url())
}

struct WatchedBody {
    body: HttpRequestBody,
    /// What is left of the body's current frame.
    rest: Bytes,
    attempt: Try,
    pacer: Option<Pacer>,
}

impl Body for WatchedBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        while self.rest.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)) else {
                return Poll::Ready(None);
            };
            self.rest = frame?.into_data().unwrap_or_default();
        }
        let length = self.rest.len().min(PIECE_BYTES);
        if let Some(pacer) = &mut self.pacer {
            ready!(pacer.poll_send(length, context));
        }
        self.attempt.advance(length as u64);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.body.size_hint().lower() + self.rest.len() as u64)
    }
}
