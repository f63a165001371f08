//! What a failure undoes.
//!
//! Any fault ends the epoch, which drops only uncommitted work (`epochs`), and `suspects` finds the steps that cause
//! them. `wrecks` says when a failed or cancelled step ends it. The loss of a shard's last copy is a `rollback` to a
//! checkpoint. Masters that resume from their disks are in `doubt` whether they have lost any steps, and every step
//! has `witnesses` who can tell them.

mod doubt;
mod epochs;
mod rollback;
mod suspects;
mod witnesses;
mod wrecks;

pub(super) use self::doubt::Doubt;
pub(in crate::coordinator) use self::epochs::Fault;
pub(super) use self::suspects::Suspects;
pub(super) use self::witnesses::Witnesses;
pub(super) use self::wrecks::{Setbacks, Wrecks};
