//! `stepwise allow`.

use bytesize::ByteSize;
use clap::{ArgGroup, Args};
use stepwise_client::Client;
use stepwise_protocol::client::{Allowance, Priority, Request, Subject};

use super::inspect::Target;
use crate::local::Folder;

const EXAMPLES: &str = "\
It takes the nodes' credentials, and replaces whatever was set for the same user or workspace.

Examples:
  stepwise allow --each-user --memory 20GB
  stepwise allow --user ada --memory 2TB
  stepwise allow --workspace ranker --priority high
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
    #[command(flatten)]
    target: Target,
}

fn priority(text: &str) -> Result<Priority, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "not one of low, normal and high")
}

impl Allow {
    pub fn run(self) -> anyhow::Result<()> {
        let named = self.user.map(Subject::User).or(self.workspace.map(Subject::Workspace));
        let allowance =
            Allowance { memory_bytes: self.memory.map(|size| size.as_u64()), priority: self.priority };
        let client = Client::start(self.target.config_as(Folder::node_credentials)?)?;
        client.call(Request::Allow(named.unwrap_or(Subject::EachUser), allowance)).wait()?;
        Ok(())
    }
}
