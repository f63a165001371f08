//! The object by which a store proves which one it is, and says which of its files count.
//!
//! It is a line of text at the store's root, so that an operator can put it into a store that replaces a lost one.

use std::hash::{BuildHasher, RandomState};

use stepwise_protocol::{LifeId, StoreIdentity};

pub(crate) const NAME: &str = "identity";
pub(crate) const WRONG_STORE: &str = "this is not the cluster's checkpoint store";

pub(crate) fn new_life() -> LifeId {
    LifeId(RandomState::new().hash_one(NAME))
}

pub(crate) fn encode(identity: StoreIdentity) -> Vec<u8> {
    format!("{identity}\n").into_bytes()
}

pub(crate) fn decode(contents: &[u8]) -> Option<StoreIdentity> {
    StoreIdentity::parse(str::from_utf8(contents).ok()?)
}

/// What is wrong with a store whose identity object has these contents, if anything.
pub(crate) fn mismatch(expected: StoreIdentity, contents: Option<&[u8]>) -> Option<String> {
    let found = match contents.map(decode) {
        Some(Some(found)) if found == expected => return None,
        Some(Some(found)) if found.store == expected.store => {
            return Some(format!(
                "{WRONG_STORE} as it was: its file '{NAME}' should say {expected}, but says {found}. \
                 If a backup has been copied into its place, run `stepwise store put-back`"
            ));
        }
        Some(Some(found)) => format!("says {found}"),
        Some(None) => "is unreadable".into(),
        None => "is missing".into(),
    };
    Some(format!(
        "{WRONG_STORE}: its file '{NAME}' should say {expected}, but {found}. \
         Check that every machine has the same store mounted"
    ))
}
