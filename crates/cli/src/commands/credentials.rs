//! `stepwise credentials`.

use std::path::PathBuf;

use clap::Args;
use stepwise_transport::credentials;

const EXAMPLES: &str = "\
Examples:
  stepwise credentials secrets --user ada     # then copy secrets/node to every machine
  stepwise credentials secrets --user grace   # later, one more user";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Credentials {
    /// Where they are kept. It holds the key that admits users, so keep it private
    folder: PathBuf,
    /// A user to make credentials for. May be repeated
    #[arg(long = "user", value_name = "NAME")]
    users: Vec<String>,
}

impl Credentials {
    pub fn run(self) -> anyhow::Result<()> {
        if self.users.is_empty() || !credentials::node_folder(&self.folder).exists() {
            println!(
                "For masters and agents: --credentials {}",
                credentials::create(&self.folder)?.display()
            );
        }
        for user in &self.users {
            println!(
                "For {user}: STEPWISE_CREDENTIALS={}",
                credentials::add_user(&self.folder, user)?.display()
            );
        }
        Ok(())
    }
}
