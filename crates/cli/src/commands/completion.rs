//! `stepwise completion`.

use clap::{Args, Command};
use clap_complete::Shell;

use super::target::show;

const EXAMPLES: &str = "\
Examples:
  source <(stepwise completion bash)
  stepwise completion zsh > ~/.zfunc/_stepwise
  stepwise completion fish > ~/.config/fish/completions/stepwise.fish";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Completion {
    /// Whose script to print
    shell: Shell,
}

impl Completion {
    pub fn run(self, mut command: Command) -> anyhow::Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut command, "stepwise", &mut script);
        show(String::from_utf8_lossy(&script))
    }
}
