//! What a failure undoes.
//!
//! Any fault ends the epoch, which drops only uncommitted work (`epochs`), and `suspects` finds the steps that cause
//! them. `aborted_slots` says when a failed or cancelled step ends it. The loss of a shard's last copy is a `rollback` to a
//! checkpoint.

mod aborted_slots;
mod epochs;
mod rollback;
mod suspects;
mod suspicion;

pub(super) use self::aborted_slots::{AbortedSlots, RestartCosts};
pub(crate) use self::epochs::Fault;
pub(super) use self::suspects::Suspects;
