//! The object by which a store proves which one it is.
//!
//! It is a line of text at the store's root, so that an operator can put it into a store that replaces a lost one.

use stepwise_protocol::StoreId;

pub(crate) const NAME: &str = "identity";
pub(crate) const WRONG_STORE: &str = "this is not the cluster's checkpoint store";

pub(crate) fn encode(identity: StoreId) -> Vec<u8> {
    format!("{:016x}\n", identity.0).into_bytes()
}

pub(crate) fn decode(contents: &[u8]) -> Option<StoreId> {
    u64::from_str_radix(str::from_utf8(contents).ok()?.trim(), 16).ok().map(StoreId)
}

/// What is wrong with a store whose identity object has these contents, if anything.
pub(crate) fn mismatch(expected: StoreId, contents: Option<&[u8]>) -> Option<String> {
    let found = match contents.map(decode) {
        Some(Some(found)) if found == expected => return None,
        Some(Some(found)) => format!("says {:016x}", found.0),
        Some(None) => "is unreadable".into(),
        None => "is missing".into(),
    };
    Some(format!(
        "{WRONG_STORE}: its file '{NAME}' should say {:016x}, but {found}. \
         Check that every machine has the same store mounted",
        expected.0
    ))
}
