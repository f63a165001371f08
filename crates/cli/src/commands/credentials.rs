//! `stepwise credentials`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{ArgGroup, Args};
use stepwise_transport::credentials;

/// The seconds in a day, which is the unit in which certificates' lifetimes are given and shown.
const DAY_SECONDS: f64 = 86_400.0;

const EXAMPLES: &str = "\
Running nodes and clients take up new files at their next connection, with no restart.

Examples:
  stepwise credentials secrets --user ada     # then copy secrets/node to every machine
  stepwise credentials secrets --user grace   # later, one more user
  stepwise credentials secrets --list         # when each expires
  stepwise credentials secrets --renew        # the nodes' and every user's; then copy them again

To replace the authority, copy the folders to all their holders after each of these:
  stepwise credentials secrets --new-authority
  stepwise credentials secrets --renew
  stepwise credentials secrets --retire-authority";

#[derive(Args)]
#[command(after_help = EXAMPLES, group(ArgGroup::new("action")))]
pub struct Credentials {
    /// Where they are kept. It holds the key that admits users, so keep it private
    folder: PathBuf,
    /// A user to make or renew credentials for. May be repeated
    #[arg(long = "user", value_name = "NAME")]
    users: Vec<String>,
    /// How long new certificates last
    #[arg(long = "days", value_name = "DAYS", default_value = "365", value_parser = days)]
    lifetime: Duration,
    /// Replace the keys and certificates of the users named, or else of the nodes and all users
    #[arg(long, group = "action")]
    renew: bool,
    /// Make a new authority, which is trusted beside the old one and signs from now on
    #[arg(long, group = "action", conflicts_with = "users")]
    new_authority: bool,
    /// Trust only the newest authority
    #[arg(long, group = "action", conflicts_with = "users")]
    retire_authority: bool,
    /// Show when each certificate expires
    #[arg(long, group = "action", conflicts_with = "users")]
    list: bool,
}

fn days(text: &str) -> anyhow::Result<Duration> {
    let lifetime = Duration::try_from_secs_f64(text.parse::<f64>()? * DAY_SECONDS)?;
    anyhow::ensure!(lifetime.as_secs() > 0, "a certificate must last for at least a second");
    Ok(lifetime)
}

impl Credentials {
    pub fn run(self) -> anyhow::Result<()> {
        if self.new_authority {
            credentials::add_authority(&self.folder)?;
            println!("Copy every folder to its holders, and then run this again with --renew.");
        } else if self.retire_authority {
            credentials::retire_authorities(&self.folder)?;
            println!("Copy every folder to its holders. Older certificates then open no new connection.");
        } else if self.renew {
            self.renew()?;
        } else if self.list {
            self.list()?;
        } else {
            self.add()?;
        }
        Ok(())
    }

    fn add(&self) -> anyhow::Result<()> {
        if self.users.is_empty() || !credentials::node_folder(&self.folder).exists() {
            announce(None, credentials::create_lasting(&self.folder, self.lifetime)?);
        }
        for user in &self.users {
            announce(Some(user), credentials::add_user_lasting(&self.folder, user, self.lifetime)?);
        }
        Ok(())
    }

    fn renew(&self) -> anyhow::Result<()> {
        let mut users = self.users.clone();
        if users.is_empty() {
            announce(None, credentials::renew(&self.folder, None, self.lifetime)?);
            users = credentials::users(&self.folder);
        }
        for user in &users {
            announce(Some(user), credentials::renew(&self.folder, Some(user), self.lifetime)?);
        }
        Ok(())
    }

    fn list(&self) -> anyhow::Result<()> {
        let show = |holder: &str, left: Duration| match left.as_secs_f64() / DAY_SECONDS {
            0.0 => println!("{holder}: expired"),
            days => println!("{holder}: {days:.1} days left"),
        };
        show("The authority", credentials::authority_time_left(&self.folder)?);
        show("Masters and agents", credentials::time_left(&credentials::node_folder(&self.folder))?);
        for user in credentials::users(&self.folder) {
            show(&user, credentials::time_left(&credentials::user_folder(&self.folder, &user))?);
        }
        Ok(())
    }
}

fn announce(user: Option<&str>, folder: PathBuf) {
    match user {
        Some(user) => println!("For {user}: STEPWISE_CREDENTIALS={}", folder.display()),
        None => println!("For masters and agents: --credentials {}", folder.display()),
    }
}
