//! Bounds the depth of types that contain themselves, while they are decoded. A check of the decoded value would come too
//! late, since a hostile message would have overflowed the stack by then.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, de};

use crate::limits::MAX_NESTING;

thread_local! {
    /// How many nested values this thread is in the middle of decoding.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// Counts in [`DEPTH`] for as long as it lives.
struct Level;

impl Drop for Level {
    fn drop(&mut self) {
        DEPTH.set(DEPTH.get() - 1);
    }
}

/// Every cycle among the types that a client sends must pass through this.
pub(crate) fn decode_nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    DEPTH.set(DEPTH.get() + 1);
    let _level = Level;
    if DEPTH.get() > MAX_NESTING {
        return Err(de::Error::custom(format!(
            "branches, loops and initializers nest at most {MAX_NESTING} deep"
        )));
    }
    T::deserialize(from)
}
