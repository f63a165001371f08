//! Typed messages between processes: checksummed frames over TCP, in the clear or under mutual TLS.
//!
//! One side calls [`connect`] and the other [`Listener::accept`]. Both get a [`Connection`] whose peer is
//! already known and allowed to use its [`Service`], and split it into a [`Sender`] and a [`Receiver`].

mod accounts;
mod ciphers;
mod connection;
pub mod credentials;
mod delivery;
mod error;
mod expiry;
pub mod frame;
mod handshake_limiter;
mod hello;
mod keyring;
mod lanes;
mod listener;
mod peer;
mod security;
mod tuning;
pub mod web;

pub use accounts::as_in_table;
pub use connection::{Connection, Receiver, Sender, connect, connect_with, next_connection_number};
pub use delivery::{Backlog, Delivery, EarlyArrivals, LEAST_PROGRESS_BYTES, Progress, QueuedPackets};
pub use error::{Error, Result};
pub use expiry::WARNING_PERIOD;
pub use hello::Service;
pub use lanes::{Lane, LaneReceiver, LaneRules, LaneSender};
pub use listener::Listener;
pub use peer::Peer;
pub use security::{Security, Tls};
pub use stepwise_encoding::{Encoding, Versions};
pub use tuning::{limit_back_off, tune_for_bursts};
