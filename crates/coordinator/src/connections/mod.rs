//! Takes in what arrives from clients and agents, and passes most of it on to a workspace.
//!
//! `access` decides who is let in. `clients` opens sessions and routes their requests, and `status` and `watchers` answer
//! those that are about the whole cluster. `agents` does the same for machines' reports, and `masters` tells both where the
//! masters are.

mod access;
mod agents;
pub(crate) mod client;
pub mod clients;
mod masters;
mod notices;
mod parcels;
mod standing_orders;
mod status;
mod watchers;
