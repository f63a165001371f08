//! `stepwise trace` and `stepwise dashboard`.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::Args;
use serde_json::json;
use stepwise_client::session::Limits;
use stepwise_client::{Client, Config};
use stepwise_dashboard::gateway::Gateway;
use stepwise_protocol::client::{Reply, Request};
use stepwise_protocol::watch::{Vitals, Watch};

use super::inspect::{Target, show};
use super::workspaces::pulse;

const TRACE_EXAMPLES: &str = "\
Examples:
  stepwise trace
  stepwise trace night --steps 8 --output night.json
  stepwise trace night --json | jq '.critical_path | max_by(.worked)'";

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
            let object = json!({"workspace": workspace, "step": step, "file": file, "critical_path": stops});
            return show(format!("{object}\n"));
        }
        show(format!("{}Wrote {file}, which Perfetto opens.\n", trace.summary()))
    }
}

fn only_running(config: Config) -> anyhow::Result<String> {
    let is_running = |vitals: &Vitals| vitals.steps_per_minute > 0.0 || vitals.status.pending > 0;
    let running = pulse(config)?.workspaces.into_iter().filter(is_running);
    match running.map(|vitals| vitals.status.name).collect::<Vec<_>>().as_slice() {
        [] => bail!("no workspace that you may open is running steps"),
        [only] => Ok(only.clone()),
        several => bail!("say which to trace: {}", several.join(", ")),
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
        let others = pulse(config.clone())?.masters;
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
