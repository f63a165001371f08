//! `stepwise masters`.

use clap::{Args, Subcommand};
use serde_json::json;
use stepwise_master::admin::{Admin, Member, Role};

use super::inspect::{Target, show};
use crate::local::Folder;
use crate::table::Table;

const EXAMPLES: &str = "\
With TLS, these take the nodes' credentials.

Examples:
  stepwise masters --connect a:7400
  stepwise masters --connect a:7400 replace c:7400 d:7400     # once d runs, with --peers a:7400,b:7400,d:7400";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Masters {
    #[command(subcommand)]
    change: Option<Change>,
    #[command(flatten)]
    target: Target,
}

#[derive(Subcommand)]
enum Change {
    /// Let the master at this address join. It votes once it has caught up
    Add { address: String },
    /// Do without the master at this address
    Remove { address: String },
    /// Add the master running at NEW, wait until it votes, and remove OLD
    Replace { old: String, new: String },
    /// Go on without the masters that do not answer, giving up the log and every unsaved step
    ///
    /// This is for when too few masters are left to form a quorum. Try first to start the missing ones at their
    /// old addresses, even with empty disks: that loses nothing if most of the disks are sound.
    Resume {
        /// Your word that they are stopped, and not just cut off
        #[arg(long, required = true)]
        others_are_stopped: bool,
    },
}

impl Masters {
    pub fn run(self) -> anyhow::Result<()> {
        let (addresses, security) = self.target.find(Folder::node_credentials)?;
        let admin = Admin { addresses, security };
        let members =
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                match &self.change {
                    Some(Change::Add { address }) => admin.add(address).await?,
                    Some(Change::Remove { address }) => admin.remove(address).await?,
                    Some(Change::Replace { old, new }) => admin.replace(old, new).await?,
                    Some(Change::Resume { .. }) if admin.resume().await? => {
                        eprintln!("Resumed with the whole log.")
                    }
                    Some(Change::Resume { .. }) => {
                        eprintln!("Resumed: workspaces go back to their checkpoints.")
                    }
                    None => {}
                }
                admin.members().await
            })?;
        if self.target.json {
            return show(format!("{}\n", json!({"masters": members})));
        }
        show(Table::new(["master", "role", "last entry"], members.into_iter().map(row)))
    }
}

fn row(member: Member) -> [String; 3] {
    let role = match member.role {
        Role::Leader => "leader",
        Role::Follower => "follower",
        Role::CatchingUp => "catching up",
        Role::Waiting => "waiting",
        Role::Unreachable => "UNREACHABLE",
    };
    [member.address, role.into(), member.last_index.map_or("-".into(), |index| index.to_string())]
}
