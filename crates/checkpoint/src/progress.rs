//! Gives up on a request that has stopped making progress of its own.
//!
//! That a server answers other requests says nothing of this one. So a write's sign of life is that the socket takes more of its body.
//! The S3 client does not tell that, and so large writes go out through a client of our own.

use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse};
use object_store::{ClientConfigKey as Key, ClientOptions};

/// How long a request to the store may go without progress. It leaves time to tell a client within its bound.
const SILENCE: Duration = Duration::from_secs(15);
/// How many times a request's progress is looked at within [`SILENCE`].
const CHECKS: u32 = 15;
/// For this long after a write to S3 has succeeded only after a long silence, others may be as silent.
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(600);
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
        self.watch_for(CHECKS, request).await
    }

    async fn watch_for<T>(&self, checks: u32, request: impl Future<Output = T>) -> Option<T> {
        // Silence is counted in checks and not by the clock, so a process that was paused blames no one.
        let (mut request, mut seen, mut silent_checks) = (pin!(request), 0, 0);
        while silent_checks < checks {
            if let Ok(outcome) = tokio::time::timeout(SILENCE / CHECKS, &mut request).await {
                return Some(outcome);
            }
            let now = self.0.load(Relaxed);
            silent_checks = if std::mem::replace(&mut seen, now) == now { silent_checks + 1 } else { 0 };
        }
        None
    }
}

/// Tells a link whose buffers take long to drain from a server that has stopped. Both take a write's last byte, and then say nothing.
///
/// One write that has been given up is left to go on. If it succeeds after all, later ones may be silent for longer.
#[derive(Clone, Default)]
pub(crate) struct SlowWrites(Arc<Mutex<Allowance>>);

#[derive(Default)]
struct Allowance {
    is_following_one: bool,
    /// How many more checks a write may be silent for, and when a write last needed that.
    extra: Option<(u32, Instant)>,
}

impl SlowWrites {
    /// Waits for a write that may safely land late, unless it falls silent.
    pub async fn watch<T: Send + 'static>(
        &self,
        progress: Progress,
        write: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> Option<io::Result<T>> {
        let extra = self.lock().extra.filter(|(_, at)| at.elapsed() < SLOWNESS_REMEMBERED);
        let (mut write, began) = (Box::pin(write), Instant::now());
        let outcome = progress.watch_for(CHECKS + extra.map_or(0, |(checks, _)| checks), &mut write).await;
        let mut allowance = self.lock();
        match outcome {
            Some(Ok(_)) if began.elapsed() > SILENCE => allowance
                .extra
                .iter_mut()
                .filter(|_| extra.is_some())
                .for_each(|(_, at)| *at = Instant::now()),
            Some(_) => {}
            None => {
                allowance.extra.take_if(|_| extra.is_some());
                if !std::mem::replace(&mut allowance.is_following_one, true) {
                    tokio::spawn(self.clone().follow(write, began));
                }
            }
        }
        outcome
    }

    /// The HTTP client's own limit ends the write, if nothing else does.
    async fn follow<T>(self, write: impl Future<Output = io::Result<T>>, began: Instant) {
        let has_succeeded = write.await.is_ok();
        let mut allowance = self.lock();
        allowance.is_following_one = false;
        if has_succeeded {
            let checks = began.elapsed().div_duration_f64(SILENCE / CHECKS) as u32;
            allowance.extra = Some((checks, Instant::now()));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Allowance> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Sends the requests that carry a [`Progress`], and keeps that up to date.
#[derive(Debug)]
pub(crate) struct Uploader(reqwest::Client);

impl Uploader {
    /// It takes the settings that decide how the server is reached.
    pub fn new(options: &ClientOptions) -> io::Result<Self> {
        let setting = |key| options.get_config_value(&key);
        let is_on = |key| {
            let value = setting(key).unwrap_or_default().to_ascii_lowercase();
            ["1", "true", "on", "yes", "y"].contains(&value.as_str())
        };
        let duration = |text: String| humantime::parse_duration(&text).map_err(io::Error::other);
        let mut builder = reqwest::Client::builder()
            .https_only(!is_on(Key::AllowHttp))
            .danger_accept_invalid_certs(is_on(Key::AllowInvalidCertificates))
            .user_agent(setting(Key::UserAgent).unwrap_or_else(|| "stepwise".into()));
        builder = if is_on(Key::Http2Only) { builder.http2_prior_knowledge() } else { builder.http1_only() };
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
        builder.build().map(Self).map_err(io::Error::other)
    }

    pub async fn send(&self, request: HttpRequest, progress: Progress) -> Result<HttpResponse, HttpError> {
        let watched =
            |body| reqwest::Body::wrap(WatchedBody { body, rest: Bytes::new(), taken: 0, progress });
        let answer =
            self.0.execute(request.map(watched).try_into().map_err(failure)?).await.map_err(failure)?;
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
    taken: u64,
    progress: Progress,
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
        self.taken += length as u64;
        // A later try gets nowhere until it has passed the earlier ones.
        self.progress.0.fetch_max(self.taken, Relaxed);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.body.size_hint().lower() + self.rest.len() as u64)
    }
}
