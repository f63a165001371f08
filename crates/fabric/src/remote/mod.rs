//! Between machines: one connection for each pair that has something to say, and none for the rest.
//!
//! A receiver always drains its socket, so no link waits on another. What bounds the queues is that the
//! leader admits only so many steps.

mod frame;
mod link;
mod mesh;
mod pacer;
mod stream;
mod tls;

pub use mesh::{Address, LinkDelay, Mesh, MeshEvent, PeerId};
pub use pacer::Pace;
