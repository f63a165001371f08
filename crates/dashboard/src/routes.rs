//! Who may ask for what, and what they get.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hyper::{Method, StatusCode, header};
use serde_json::json;
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::watch::Watch;
use stepwise_transport::Peer;

use crate::http::{Request, Response, json, respond, text};
use crate::monitor::{Monitor, State};
use crate::{assets, metrics, timeline};

/// With several, the last is in the steady state, and the work that overlaps it shows too.
const TRACED_STEPS: u32 = 4;
/// Another site's page cannot make a browser send this.
pub const SAME_ORIGIN: &str = "x-stepwise";
const NEEDS_CREDENTIALS: &str = "This cluster uses TLS. Run `stepwise dashboard` with your credentials.";

pub async fn answer(
    monitor: Arc<Monitor>,
    peer: Option<Peer>,
    from: SocketAddr,
    request: Request,
) -> Response {
    match (request.uri().path(), peer) {
        ("/healthz" | "/readyz", _) if monitor.config.is_stuck.load(Relaxed) => {
            text(StatusCode::SERVICE_UNAVAILABLE, "this master's coordinator is stuck")
        }
        ("/healthz", _) => text(StatusCode::OK, "alive"),
        ("/readyz", _) if !monitor.state().is_fresh() => {
            text(StatusCode::SERVICE_UNAVAILABLE, "no leader answers")
        }
        ("/readyz", _) if !(monitor.config.is_voter)() => {
            text(StatusCode::SERVICE_UNAVAILABLE, "this master does not vote")
        }
        ("/readyz", _) => text(StatusCode::OK, "ready"),
        (_, None) => text(StatusCode::FORBIDDEN, NEEDS_CREDENTIALS),
        _ if is_rebound(&monitor, from, &request) => {
            text(StatusCode::FORBIDDEN, "that is not this host's name")
        }
        (_, Some(Peer::Node)) => route(&monitor, None, request).await,
        (_, Some(Peer::User(name))) => match refusal(&monitor, &name) {
            Some(refusal) => refusal,
            None => route(&monitor, Some(name), request).await,
        },
    }
}

/// The answer for a user who is not known to have access.
fn refusal(monitor: &Monitor, user: &String) -> Option<Response> {
    let state = monitor.state();
    if state.vitals_report.revoked.contains(user) {
        return Some(text(StatusCode::FORBIDDEN, format!("the user '{user}' has been revoked")));
    }
    state.vitals_report.doubt_of_revocations.as_ref().map(|why| text(StatusCode::SERVICE_UNAVAILABLE, why))
}

/// Whether this may be a page from elsewhere, whose owner has pointed its name at the loopback address.
fn is_rebound(monitor: &Monitor, from: SocketAddr, request: &Request) -> bool {
    let Some(named) = request.headers().get(header::HOST) else { return false };
    let named = named.to_str().unwrap_or_default();
    let host = named.rsplit_once(':').map_or(named, |(host, _)| host).trim_matches(['[', ']']);
    let is_known = host == "localhost" || host.parse::<IpAddr>().is_ok() || named == monitor.config.address;
    monitor.config.security.tls().is_none() && from.ip().to_canonical().is_loopback() && !is_known
}

async fn route(monitor: &Monitor, user: Option<String>, request: Request) -> Response {
    let parameter = |wanted: &str| {
        let mut pairs = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
        pairs.find(|(name, _)| name == wanted).map_or_else(String::new, |(_, value)| value.into_owned())
    };
    let (workspace, this) = (parameter("workspace"), &monitor.config.address);
    match (request.method(), request.uri().path()) {
        (&Method::GET, "/metrics") => {
            monitor.refresh_fleet().await;
            let time_left = monitor.config.security.tls().map(|tls| tls.time_left());
            respond(
                StatusCode::OK,
                metrics::TYPE,
                metrics::render(
                    &monitor.state(),
                    this,
                    (monitor.config.is_voter)(),
                    monitor.config.is_stuck.load(Relaxed),
                    user.as_deref(),
                    time_left,
                ),
            )
        }
        (&Method::GET, "/api/overview") => {
            monitor.refresh_fleet().await;
            json(&overview(&monitor.state(), this, user.as_deref()))
        }
        (&Method::GET, "/api/history") => match monitor.state().metric_history(&workspace, user.as_deref()) {
            Some(metric_history) if parameter("range") == "day" => json(&metric_history.day.points()),
            Some(metric_history) => json(&metric_history.recent.points()),
            None => {
                text(StatusCode::FORBIDDEN, format!("there is no workspace '{workspace}' that you may open"))
            }
        },
        (&Method::GET, "/api/tasks") => json(&monitor.state().fleet.tasks(&parameter("machine"))),
        (&Method::GET, "/api/plans") => present(monitor.ask(Watch::Plans(workspace), user).await).await,
        (&Method::GET, "/api/slow-steps") => {
            present(monitor.ask(Watch::SlowSteps { workspace, seconds: 3600, count: 10 }, user).await).await
        }
        (&Method::POST, "/api/trace") if request.headers().contains_key(SAME_ORIGIN) => {
            present(monitor.ask(Watch::Trace(workspace, TRACED_STEPS), user).await).await
        }
        (method, path) => match assets::find(path) {
            Some((content_type, contents)) if method != Method::POST => {
                respond(StatusCode::OK, content_type, contents)
            }
            _ => text(StatusCode::NOT_FOUND, "there is no such page"),
        },
    }
}

fn overview(state: &State, this: &str, user: Option<&str>) -> serde_json::Value {
    let workspaces = state.workspaces(user).map(|(vitals, metric_history)| {
        let latency = metric_history.latency_of_late();
        json!({
            "status": vitals.status,
            "steps_per_minute": vitals.steps_per_minute,
            "p50": latency.quantile(0.5),
            "p99": latency.quantile(0.99),
            "saved_seconds_ago": metric_history.saved_seconds_ago(),
            "stalled_seconds": metric_history.stalled_seconds(),
            "unsaved_steps": vitals.unsaved_steps(),
            "rollbacks": vitals.rollbacks,
            "last_rollback": vitals.last_rollback,
            "plans": vitals.plans,
            "outcomes": vitals.outcomes,
        })
    });
    json!({
        "served_by": this,
        "user": user,
        "fresh": state.is_fresh(),
        "leader": state.vitals_report.leader,
        "term": state.vitals_report.term,
        "masters": state.vitals_report.masters,
        "store_error": state.vitals_report.store_error,
        "workspaces": workspaces.collect::<Vec<_>>(),
        "machines": state.fleet.machines(&state.vitals_report.slow_machines),
    })
}

async fn present(outcome: Result<Reply, Error>) -> Response {
    match outcome {
        Ok(Reply::Plans(plans)) => json(&plans),
        Ok(Reply::SlowSteps(steps)) => json(&steps),
        // A large trace takes long enough to keep a health check waiting.
        Ok(Reply::Traced(trace)) => tokio::task::spawn_blocking(|| json(&timeline::view(*trace)))
            .await
            .unwrap_or_else(|error| text(StatusCode::INTERNAL_SERVER_ERROR, error)),
        Ok(_) => text(StatusCode::BAD_GATEWAY, "the leader's answer makes no sense"),
        Err(Error::Denied(why)) => text(StatusCode::FORBIDDEN, why),
        Err(Error::Overloaded(why)) => text(StatusCode::CONFLICT, why),
        Err(error) => text(StatusCode::SERVICE_UNAVAILABLE, error),
    }
}
