//! Lets a browser, which has no certificate, see the dashboard as a user who has.
//!
//! It listens on loopback only, and passes each request on to whichever master answers. Other users of the
//! machine are kept out by a secret at the start of every path. A cookie would not do: browsers send those to
//! every port of a host.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Full};
use hyper::{Method, StatusCode, header};
use hyper_util::rt::TokioIo;
use stepwise_transport::{Security, web};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::http::{self, Request, Response, text};
use crate::routes::SAME_ORIGIN;

/// A frozen master still accepts connections, so each is first asked whether it is ready, and given this long.
const READINESS_PATIENCE: Duration = Duration::from_secs(2);
/// How long a master has to answer one of the page's ordinary requests.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a master has to answer a request for a trace, and the longest that a connection to it lasts.
const TRACE_PATIENCE: Duration = Duration::from_secs(600);

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A gateway that is listening.
pub struct Gateway {
    listener: TcpListener,
    relay: Arc<Relay>,
}

struct Relay {
    masters: Vec<String>,
    security: Security,
    secret: String,
    /// The master that last answered.
    favourite: AtomicUsize,
}

impl Gateway {
    /// Listens at this port, or at any if it is 0.
    pub async fn bind(port: u16, masters: Vec<String>, security: Security) -> std::io::Result<Self> {
        let secret = format!("{:016x}{:016x}", stepwise_client::random(), stepwise_client::random());
        let relay = Arc::new(Relay { masters, security, secret, favourite: AtomicUsize::new(0) });
        Ok(Self { listener: TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?, relay })
    }

    /// What to open in a browser.
    pub fn url(&self) -> std::io::Result<String> {
        Ok(format!("http://{}/{}/", self.listener.local_addr()?, self.relay.secret))
    }

    /// Serves for ever.
    pub async fn run(self) -> Infallible {
        loop {
            let Ok((socket, _)) = self.listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            let relay = self.relay.clone();
            tokio::spawn(http::serve(socket, None, move |request| relay.clone().answer(request)));
        }
    }
}

impl Relay {
    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let target = request.uri().path_and_query().map_or("", |target| target.as_str());
        let Some(path) = self.without_secret(target) else {
            return text(StatusCode::FORBIDDEN, "Open the whole address that `stepwise dashboard` printed.");
        };
        let (method, is_own) = (request.method(), request.headers().contains_key(SAME_ORIGIN));
        let first = self.favourite.load(Relaxed);
        let order = || (0..self.masters.len()).map(|turn| (first + turn) % self.masters.len());
        // A master that hears no leader is better than none: the page then says so, over the last figures.
        for (at, must_be_ready) in order().map(|at| (at, true)).chain(order().map(|at| (at, false))) {
            if let Ok(response) = self.pass_on(&self.masters[at], must_be_ready, method, path, is_own).await {
                self.favourite.store(at, Relaxed);
                return response;
            }
        }
        text(StatusCode::BAD_GATEWAY, format!("none of {} answers", self.masters.join(", ")))
    }

    fn without_secret<'a>(&self, target: &'a str) -> Option<&'a str> {
        let (given, path) = target.strip_prefix('/')?.split_at_checked(self.secret.len())?;
        // Hashed first under a fresh key, so that the time taken tells nothing of how much was right.
        let key = RandomState::new();
        let is_right = key.hash_one(given) == key.hash_one(self.secret.as_str()) && given == self.secret;
        (is_right && path.starts_with('/')).then_some(path)
    }

    async fn pass_on(
        &self,
        master: &str,
        must_be_ready: bool,
        method: &Method,
        path: &str,
        is_own: bool,
    ) -> Result<Response, Failure> {
        let stream = timeout(READINESS_PATIENCE, web::visit(master, &self.security)).await??;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(timeout(TRACE_PATIENCE, connection));
        let mut exchange = async |method: &Method, path: &str| -> Result<Response, Failure> {
            let request =
                hyper::Request::builder().method(method).uri(path).header(header::HOST, "localhost");
            let request = if is_own { request.header(SAME_ORIGIN, "1") } else { request };
            sender.ready().await?;
            let (head, body) = sender.send_request(request.body(Empty::<Bytes>::new())?).await?.into_parts();
            Ok(Response::from_parts(head, Full::new(body.collect().await?.to_bytes())))
        };
        let readiness = timeout(READINESS_PATIENCE, exchange(&Method::GET, "/readyz")).await??;
        if must_be_ready && readiness.status() != StatusCode::OK {
            return Err("it hears no leader".into());
        }
        timeout(if method == Method::POST { TRACE_PATIENCE } else { PATIENCE }, exchange(method, path))
            .await?
    }
}
