//! Decides when a reply may leave, and has agents remember what it said.

pub(super) mod gate;
pub(super) mod memos;
pub(super) mod witnesses;
