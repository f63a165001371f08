//! Compares what the store holds with what the log knows it to have had.

pub(super) mod audit;
pub(super) mod gaps;
pub(super) mod inspection;
pub(super) mod missing;
mod salvage;
pub(super) mod strays;
