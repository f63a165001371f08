//! Lets a value in the masters' log take a form that only later releases read, once every master is of one.

use std::cell::Cell;

use crate::FIRST_TAGGED_LOG_VERSION;

thread_local! {
    static VERSION: Cell<u16> = const { Cell::new(FIRST_TAGGED_LOG_VERSION) };
}

/// Serializes something for readers of this version of the log. Serde has no other way to tell the values inside it.
pub fn writing<T>(version: u16, write: impl FnOnce() -> T) -> T {
    let before = VERSION.replace(version);
    let written = write();
    VERSION.set(before);
    written
}

/// The version that is being written, or else the first.
pub fn version() -> u16 {
    VERSION.get()
}
