//! The way of a step, from its arrival to its commit.
//!
//! A request comes in by its session (`sessions`). A step passes `admission`, which looks it up in `keys`, and waits in
//! the session's queue. The `sequencer` gives it a ticket and launches it. It is then in the `order`, which says when it
//! is due, and `commits` puts it in the log and answers. `barriers` are the other requests that need a place among the
//! steps, and `cancel` takes a step back.

mod admission;
mod barrier_room;
mod barriers;
mod cancel;
mod commits;
mod invariants;
mod keys;
mod order;
mod sequencer;
mod sessions;

pub(super) use self::commits::blame;
pub(super) use self::keys::{KeyHash, Keys};
pub(super) use self::order::{Flight, Order, Slot};
pub(super) use self::sessions::{Item, Job, Session};
