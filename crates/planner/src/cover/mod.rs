//! Gives machines' parts of a plan second hosts, so that a step need not wait for a late machine.
//!
//! `parts` finds those that could run anywhere and that no commit need hear from, and `hosts` chooses a machine for each. `partition::guests` puts
//! copies of them there. No program changes, so a draft can be judged with and without backups. `posts` finds spares for owners.

mod hosts;
mod parts;
mod peers;
mod posts;

pub(crate) use hosts::{choose_hosts, count_guests};
pub(crate) use parts::{find_parts, tie_loose_ends};
pub(crate) use peers::Peers;
pub(crate) use posts::choose_spares;
use stepwise_program::Backup;

/// A line for a plan's description, or nothing if it has no backups.
pub(crate) fn describe(backups: &[Backup]) -> String {
    let when = match backups.first() {
        None => return String::new(),
        Some(backup) if backup.is_always_awake => "in every step",
        Some(_) => "when they are late",
    };
    format!("\nBackups: other machines repeat the work of {} machines {when}.", backups.len())
}
