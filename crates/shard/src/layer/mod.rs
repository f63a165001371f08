//! The rows that have been written, laid over a base that has all the others and never changes.
//!
//! The base is a variable's first value, so that a row which was never written costs nothing. Or it is a tensor that a reader has
//! borrowed, so that a write need not copy it. An [`Overlay`] has its rows in memory, and a [`View`] only the busy ones.
//! A [`Shelf`] has those of an older version, on the same disk.

mod base;
mod cache;
mod frames;
mod index;
mod log;
mod overlay;
mod shelf;
mod slots;
#[cfg(test)]
mod tests;
mod view;
mod volume;

pub(super) use self::base::Base;
pub use self::base::FirstRows;
pub use self::cache::Origin;
pub(super) use self::overlay::Overlay;
pub(super) use self::shelf::Shelf;
pub(super) use self::view::View;
pub use self::volume::Volume;
