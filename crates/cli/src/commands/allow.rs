//! `stepwise allow` and `stepwise revoke`.

use bytesize::ByteSize;
use clap::{ArgGroup, Args};
use stepwise_client::Client;
use stepwise_protocol::client::{Allowance, Priority, Request, Subject};
use stepwise_protocol::limits::Limit;

use super::target::Target;
use crate::local::Folder;

const EXAMPLES: &str = "\
It takes the nodes' credentials, and replaces whatever was set for the same user or workspace.

Examples:
  stepwise allow --each-user --memory 20GB
  stepwise allow --user ada --memory 2TB
  stepwise allow --workspace ranker --owner ada --priority high
  stepwise allow --user ada --memory 2TB --limit workspaces=500 --limit message_bytes=256MiB
  stepwise allow --user ada                    # back to what each user has";

#[derive(Args)]
#[command(after_help = EXAMPLES, group(ArgGroup::new("subject").required(true)))]
pub struct Allow {
    /// For all the workspaces that this user owns, together
    #[arg(long, value_name = "NAME", group = "subject")]
    user: Option<String>,
    /// For one workspace, which need not exist yet
    #[arg(long, value_name = "NAME", group = "subject")]
    workspace: Option<String>,
    /// For each user who has no such setting of their own
    #[arg(long, group = "subject")]
    each_user: bool,
    /// The most that variables may take
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// low, normal or high
    #[arg(long, value_parser = priority)]
    priority: Option<Priority>,
    /// Changes one of a user's limits, which errors name. May be repeated
    #[arg(long = "limit", value_name = "NAME=N", value_parser = limit, conflicts_with = "workspace")]
    limits: Vec<(Limit, u64)>,
    /// Reserves the workspace's name for this user. Otherwise whoever makes it first gets the allowance
    #[arg(long, value_name = "NAME", conflicts_with_all = ["user", "each_user"])]
    owner: Option<String>,
    #[command(flatten)]
    target: Target,
}

#[derive(Args)]
#[command(after_help = "It takes the nodes' credentials, and cannot be undone. The user's workspaces stay.")]
pub struct Revoke {
    /// The name in the user's credentials
    user: String,
    #[command(flatten)]
    target: Target,
}

impl Revoke {
    pub fn run(self) -> anyhow::Result<()> {
        let client = Client::start(self.target.config_as(Folder::node_credentials)?)?;
        client.call(Request::Revoke(self.user)).wait()?;
        Ok(())
    }
}

fn limit(text: &str) -> Result<(Limit, u64), String> {
    let (name, amount) = text.split_once('=').ok_or("not NAME=N")?;
    let limit =
        Limit::named(name).ok_or_else(|| format!("not one of {}", Limit::ALL.map(Limit::name).join(", ")))?;
    Ok((limit, amount.parse::<ByteSize>()?.as_u64()))
}

fn priority(text: &str) -> Result<Priority, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "not one of low, normal and high")
}

impl Allow {
    pub fn run(self) -> anyhow::Result<()> {
        let named = self.user.map(Subject::User).or(self.workspace.map(Subject::Workspace));
        let allowance = Allowance {
            memory_bytes: self.memory.map(|size| size.as_u64()),
            priority: self.priority,
            limits: self.limits.into_iter().collect(),
            owner: self.owner,
            is_revoked: false,
        };
        let client = Client::start(self.target.config_as(Folder::node_credentials)?)?;
        client.call(Request::Allow(named.unwrap_or(Subject::EachUser), allowance)).wait()?;
        Ok(())
    }
}
