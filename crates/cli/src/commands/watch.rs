//! `stepwise trace`, `stepwise slow-steps` and `stepwise dashboard`.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::Args;
use serde_json::{Value, json};
use stepwise_client::session::Limits;
use stepwise_client::{Client, Config};
use stepwise_dashboard::gateway::Gateway;
use stepwise_protocol::client::{Reply, Request};
use stepwise_protocol::watch::{SlowStep, Vitals, Watch};

use super::target::{Target, show};
use super::workspaces::vitals_report;
use crate::table::{Table, count, span};

const TRACE_EXAMPLES: &str = "\
Examples:
  stepwise trace
  stepwise trace night --steps 8 --output night.json
  stepwise trace night --json | jq '.phases[] | [.name, .half_ms, .p90_ms, .last_ms]'
  stepwise trace night --json | jq '.critical_path | max_by(.worked)'";

const SLOW_STEPS_EXAMPLES: &str = "\
Examples:
  stepwise slow-steps
  stepwise slow-steps night --minutes 5 --count 20
  stepwise slow-steps night --count 1000 --json | jq -r '.slow_steps[].causes[0].name' | sort | uniq -c";

const DASHBOARD_EXAMPLES: &str = "\
Examples:
  stepwise dashboard
  stepwise dashboard --connect a:7400,b:7400,c:7400 --credentials secrets/users/ada
  ssh -L 7480:127.0.0.1:7480 login-node stepwise dashboard --port 7480";

#[derive(Args)]
#[command(after_help = TRACE_EXAMPLES)]
pub struct TraceSteps {
    /// The workspace [default: the only one that is running steps]
    workspace: Option<String>,
    /// How many of its next steps to trace
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    steps: u32,
    /// Where to write the timeline, for Perfetto to open
    #[arg(long, short, value_name = "FILE", default_value = "trace.json")]
    output: PathBuf,
    #[command(flatten)]
    target: Target,
}

impl TraceSteps {
    pub fn run(self) -> anyhow::Result<()> {
        let config = self.target.config()?;
        let workspace = self.workspace.map_or_else(|| only_running(config.clone()), Ok)?;
        let client = Client::start(Config { limits: Limits::default(), ..config })?;
        let mut trace =
            match client.call(Request::Watch(Watch::Trace(workspace.clone(), self.steps), None)).wait()? {
                Reply::Traced(trace) => trace,
                other => bail!("the leader answered with {other:?}"),
            };
        trace.align_clocks();
        let (step, stops) = trace.stops().with_context(|| format!("'{workspace}' ran no step to trace"))?;
        let file = self.output.display();
        std::fs::write(&self.output, trace.to_perfetto()).with_context(|| format!("cannot write {file}"))?;
        if self.target.json {
            let file = file.to_string();
            let mut object = json!({"workspace": workspace, "step": step, "file": file, "critical_path": stops, "silent": trace.silent, "uncommitted": trace.uncommitted});
            if let (Some(object), Value::Object(table)) = (object.as_object_mut(), json!(trace.breakdown())) {
                object.extend(table);
            }
            return show(format!("{object}\n"));
        }
        show(format!("{}Wrote {file}, which Perfetto opens.\n", trace.summary()))
    }
}

#[derive(Args)]
#[command(after_help = SLOW_STEPS_EXAMPLES)]
pub struct ShowSlowSteps {
    /// The workspace [default: the only one that is running steps]
    workspace: Option<String>,
    /// How far back to look. The leader keeps an hour
    #[arg(long, default_value_t = 60)]
    minutes: u32,
    /// How many steps to show
    #[arg(long, default_value_t = 10)]
    count: u32,
    #[command(flatten)]
    target: Target,
}

impl ShowSlowSteps {
    pub fn run(self) -> anyhow::Result<()> {
        let config = self.target.config()?;
        let workspace = self.workspace.map_or_else(|| only_running(config.clone()), Ok)?;
        let seconds = self.minutes.saturating_mul(60);
        let question = Watch::SlowSteps { workspace: workspace.clone(), seconds, count: self.count };
        let steps = match Client::start(config)?.call(Request::Watch(question, None)).wait()? {
            Reply::SlowSteps(steps) => steps,
            other => bail!("the leader answered with {other:?}"),
        };
        if self.target.json {
            return show(format!("{}\n", json!({"workspace": workspace, "slow_steps": steps})));
        }
        if steps.is_empty() {
            return show(format!("This leader has seen no step of '{workspace}' take 10 ms in that time.\n"));
        }
        show(Table::new(["step", "ago", "took", "usually", "why"], steps.iter().flat_map(rows)).to_string())
    }
}

/// One row for each cause, and the step's own figures on the first.
fn rows(step: &SlowStep) -> Vec<[String; 5]> {
    let mut reasons =
        step.causes.iter().map(|cause| format!("{}: {}", span(cause.seconds), cause.description));
    let why = reasons.next().unwrap_or_else(|| "no machine reported a delay".into());
    let first =
        [count(step.step.0), span(step.seconds_ago), span(step.seconds), span(step.usual_seconds), why];
    let further = reasons.map(|why| [String::new(), String::new(), String::new(), String::new(), why]);
    std::iter::once(first).chain(further).collect()
}

fn only_running(config: Config) -> anyhow::Result<String> {
    let is_running = |vitals: &Vitals| vitals.steps_per_minute > 0.0 || vitals.status.pending > 0;
    let running = vitals_report(config)?.workspaces.into_iter().filter(is_running);
    match running.map(|vitals| vitals.status.name).collect::<Vec<_>>().as_slice() {
        [] => bail!("no workspace that you may open is running steps"),
        [only] => Ok(only.clone()),
        several => bail!("say which workspace: {}", several.join(", ")),
    }
}

#[derive(Args)]
#[command(after_help = DASHBOARD_EXAMPLES)]
pub struct Dashboard {
    /// The port to listen at, on this machine's loopback address only [default: any that is free]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    #[command(flatten)]
    target: Target,
}

impl Dashboard {
    pub fn run(self) -> anyhow::Result<()> {
        let config = self.target.config()?;
        let mut masters = config.masters.clone();
        let others = vitals_report(config.clone())?.masters;
        masters.extend(others.into_iter().filter(|address| !config.masters.contains(address)));
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let gateway = Gateway::bind(self.port, masters, config.security).await;
            let gateway = gateway.with_context(|| format!("cannot listen at port {}", self.port))?;
            let url = gateway.url()?;
            show(match self.target.json {
                true => format!("{}\n", json!({"url": url})),
                false => format!(
                    "The dashboard is at {url}\nThat address works as your credentials do, until Ctrl-C.\n"
                ),
            })?;
            match gateway.run().await {}
        })
    }
}
