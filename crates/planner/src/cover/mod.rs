//! Gives machines' parts of a plan second hosts, so that a step need not wait for a late machine.
//!
//! `parts` finds those that could run anywhere and that no commit need hear from, `hosts` chooses a machine for each, and `guests` puts
//! copies of them there. No program changes, so a draft can be judged with and without backups.

mod guests;
mod hosts;
mod parts;

use std::collections::BTreeSet;

pub(crate) use guests::{refresh_senders, seat_guests};
pub(crate) use hosts::{choose_hosts, count_guests};
pub(crate) use parts::{find_parts, tie_loose_ends};
use stepwise_program::{Backup, MachineId};

/// The machines that have a backup, and those that have nothing but guests.
pub(crate) fn excused(backups: &[Backup], has_work: impl Fn(MachineId) -> bool) -> BTreeSet<MachineId> {
    let idle = backups.iter().map(|backup| backup.host).filter(|&host| !has_work(host));
    idle.chain(backups.iter().map(|backup| backup.part)).collect()
}

/// A line for a plan's description, or nothing if it has no backups.
pub(crate) fn describe(backups: &[Backup]) -> String {
    let when = match backups.first() {
        None => return String::new(),
        Some(backup) if backup.is_always_awake => "in every step",
        Some(_) => "when they are late",
    };
    format!("\nBackups: other machines repeat the work of {} machines {when}.", backups.len())
}
