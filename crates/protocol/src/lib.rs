//! What the processes say to each other: messages, and the ids in them.

mod allowance;
mod call_ids;
mod checkpoints;
pub mod client;
pub mod control;
pub mod coverage;
pub mod deadline;
pub mod hedging;
mod ids;
pub mod keeps;
pub mod limits;
pub mod lost_steps;
pub mod parcel;
mod part;
pub mod ranges;
mod slack;
mod status;
pub mod step;
pub mod store_identity;
pub mod succession;
pub mod timing;
pub mod upload;
pub mod watch;
pub mod window;
pub mod work;

pub use ids::*;
pub use part::{Part, Piece, Rewrite, Rows, without_file_names};
pub use slack::Slack;
pub use store_identity::StoreIdentity;
