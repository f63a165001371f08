//! `stepwise drain` and `stepwise move`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use serde_json::json;
use stepwise_client::{Client, Config};
use stepwise_protocol::client::{
    Reply, Request, VariableInfo, {self},
};

use super::target::{Target, open, show, status};
use crate::local::Folder;

/// How often `stepwise drain` asks whether the machine is still in use.
const POLL: Duration = Duration::from_millis(250);

#[derive(Args)]
#[command(after_help = "With TLS, this takes the nodes' credentials.")]
pub struct Drain {
    /// The machine, as `status` names it
    machine: String,
    /// Let it take shards and work again
    #[arg(long)]
    undo: bool,
    /// How long to wait until it is empty. It goes on draining after that
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    wait: u64,
    #[command(flatten)]
    target: Target,
}

impl Drain {
    pub fn run(self) -> anyhow::Result<()> {
        let (config, name) = (self.target.config_as(Folder::node_credentials)?, &self.machine);
        Client::start(config.clone())?.call(Request::Drain(name.clone(), !self.undo)).wait()?;
        let began = Instant::now();
        while !self.undo && is_in_use(&config, name)? {
            ensure!(
                began.elapsed().as_secs() < self.wait,
                "{name} is draining, but still in use; its shards need room on other machines, and steps that \
                 are pinned to it must end"
            );
            std::thread::sleep(POLL);
        }
        show(match (self.target.json, self.undo) {
            (true, _) => format!("{}\n", json!({"machine": name, "drained": !self.undo})),
            (false, true) => format!("{name} is back in service.\n"),
            (false, false) => format!("{name} is drained, and can be stopped.\n"),
        })
    }
}

fn is_in_use(config: &Config, name: &str) -> anyhow::Result<bool> {
    Ok(status(config.clone())?.machines.iter().any(|machine| machine.name == name && machine.in_use))
}

#[derive(Args)]
pub struct Move {
    workspace: String,
    /// Its optimizer's state goes with it
    variable: String,
    /// The shard's number
    #[arg(default_value_t = 0)]
    shard: u32,
    /// A task or a machine [default: the emptiest task on a machine that has no copy]
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
    /// Whose the workspace is, if another user has shared it with you
    #[arg(long, value_name = "USER")]
    owner: Option<String>,
    #[command(flatten)]
    target: Target,
}

impl Move {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { workspace, variable, shard, to, owner, target } = self;
        let config = target.config_as(Folder::user_credentials)?;
        // Opening a workspace creates it.
        let exists = status(config.clone())?.workspaces.iter().any(|it| it.name == workspace);
        ensure!(exists, "there is no workspace '{workspace}' that you may open");
        let client = open(config, &workspace, owner)?;
        let home = |info: &VariableInfo| info.homes.get(shard as usize).cloned();
        let find = |all: &[VariableInfo]| {
            let found = all.iter().find(|info| info.name == variable).and_then(home);
            found.with_context(|| format!("'{workspace}' has no shard {shard} of '{variable}'"))
        };
        let before = variables(&client)?;
        let from = find(&before)?;
        let is_kin = |name: &str| {
            name.strip_prefix(&variable).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        let family = before.iter().filter(|info| is_kin(&info.name) && home(info).as_ref() == Some(&from));
        let shards = family.map(|info| (info.name.clone(), shard)).collect();
        client.call(Request::Move(client::Move { shards, to })).wait()?;
        let to = find(&variables(&client)?)?;
        show(match target.json {
            true => format!("{}\n", json!({"from": from, "to": to})),
            false => format!("Moved shard {shard} of '{variable}' from {from} to {to}.\n"),
        })
    }
}

fn variables(client: &Client) -> anyhow::Result<Vec<VariableInfo>> {
    match client.call(Request::Variables).wait()? {
        Reply::Variables(variables) => Ok(variables),
        other => bail!("the leader answered with {other:?}"),
    }
}
