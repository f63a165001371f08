//! What the masters and the gateway both need of HTTP.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::{StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use stepwise_transport::web::Stream;

pub type Request = hyper::Request<Incoming>;
pub type Response = hyper::Response<Full<Bytes>>;

/// No connection is kept longer, so one that never reads its answer cannot hold its slot for good.
const LIFETIME: Duration = Duration::from_secs(600);
/// The browser itself sees to it that nothing is loaded from elsewhere, or sent there.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

/// Answers one connection's requests, until it closes or falls silent, or its certificate has no `time_left`.
pub async fn serve<F: Future<Output = Response>>(
    stream: impl Stream,
    time_left: Option<Duration>,
    answer: impl Fn(Request) -> F,
) {
    let service = hyper::service::service_fn(|request| {
        let response = answer(request);
        async { Ok::<_, Infallible>(response.await) }
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).max_buf_size(64 << 10);
    let lifetime = time_left.map_or(LIFETIME, |left| left.min(LIFETIME));
    let _ = tokio::time::timeout(lifetime, builder.serve_connection(TokioIo::new(stream), service)).await;
}

pub fn respond(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::REFERRER_POLICY, "no-referrer")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(Full::new(body.into()))
        .expect("the headers are constants")
}

pub fn text(status: StatusCode, message: impl std::fmt::Display) -> Response {
    respond(status, "text/plain; charset=utf-8", format!("{message}\n"))
}

pub fn json(value: &impl serde::Serialize) -> Response {
    respond(StatusCode::OK, "application/json", serde_json::to_vec(value).expect("plain data"))
}
