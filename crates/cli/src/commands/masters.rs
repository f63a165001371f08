//! `stepwise masters`.

use clap::{Args, Subcommand};
use serde_json::json;
use stepwise_master::admin::{Admin, Member, Role, Standstill};

use super::target::{Target, show};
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
    /// Go on without the masters that do not answer
    ///
    /// This is for when too few masters run to form a quorum. If most of the masters run and have their logs, the log is kept.
    /// Otherwise it is given up, with every unsaved step, so try first to start the missing ones at their old addresses,
    /// even with empty disks.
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
        let (members, standstill) =
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                match &self.change {
                    Some(Change::Add { address }) => admin.add(address).await?,
                    Some(Change::Remove { address }) => admin.remove(address).await?,
                    Some(Change::Replace { old, new }) => admin.replace(old, new).await?,
                    Some(Change::Resume { .. }) if admin.resume().await? => {
                        eprintln!(
                            "Resumed with the log. Each workspace goes on once a witness has vouched for it."
                        )
                    }
                    Some(Change::Resume { .. }) => {
                        eprintln!("Resumed: workspaces go back to their checkpoints.")
                    }
                    None => {}
                }
                let members = admin.members().await?;
                let has_leader = members.iter().any(|member| member.role == Role::Leader);
                anyhow::Ok((members, if has_leader { None } else { admin.standstill().await? }))
            })?;
        if self.target.json {
            return show(format!("{}\n", json!({"masters": members, "standstill": standstill})));
        }
        show(Table::new(["master", "role", "last entry", "log version"], members.into_iter().map(row)))?;
        standstill.map_or(Ok(()), |standstill| show(format!("\n{}\n", describe(&standstill))))
    }
}

/// Adds to the error of a call that found no leader why there is none, if the masters tell this caller.
pub(super) fn explain(target: &Target, error: anyhow::Error) -> anyhow::Error {
    let ask = || -> anyhow::Result<Option<Standstill>> {
        let (addresses, security) = target.find(Folder::node_credentials)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(Admin { addresses, security }.standstill())?)
    };
    match ask() {
        Ok(Some(standstill)) => anyhow::anyhow!("{error:#}\n\n{}", describe(&standstill)),
        _ => error,
    }
}

fn describe(Standstill { absent, would_keep_log }: &Standstill) -> String {
    let cost = if *would_keep_log {
        "That keeps the log. A workspace goes back to its checkpoint only if its witnesses are gone, or know of steps that the log lacks."
    } else {
        "That gives up the log, since too few masters have one: every workspace goes back to its checkpoint."
    };
    format!(
        "There is no leader. A master that has restarted cannot show that its disk is current, so it must first \
         compare logs with {}.\nStart what is missing, even on an empty disk. If you cannot, make sure that it is stopped, and run:\n\n    \
         stepwise masters resume --others-are-stopped\n\n{cost}",
        absent.join(" and ")
    )
}

fn row(member: Member) -> [String; 4] {
    let role = match member.role {
        Role::Leader => "leader",
        Role::Follower => "follower",
        Role::DiskHangs => "DISK HANGS",
        Role::CatchingUp => "catching up",
        Role::Waiting => "waiting",
        Role::Unreachable => "UNREACHABLE",
        Role::OtherRelease => "OTHER RELEASE",
    };
    let shown = |number: Option<u64>| number.map_or("-".into(), |number| number.to_string());
    [member.address, role.into(), shown(member.last_index), shown(member.log_version.map(u64::from))]
}
