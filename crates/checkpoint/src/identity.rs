//! The object by which a store proves which one it is, and says which of its files count.
//!
//! It is a line of text at the store's root, so that an operator can put it into a store that replaces a lost one. It is the one name that
//! is written more than once, and so each write is a compare-and-swap.

use std::hash::{BuildHasher, RandomState};

use stepwise_protocol::store_identity::UPGRADED;
use stepwise_protocol::{LifeId, StoreIdentity};

pub(crate) const NAME: &str = "identity";
/// The file in which a life lists those that the store had before it, one identity a line.
pub(crate) const REPLACED: &str = "replaced";
const WRONG_STORE: &str = "this is not the cluster's checkpoint store";

/// Begins the file while a backup is being put back, if no cluster may use the store meanwhile.
const UNFINISHED: &str = "unfinished";
/// Stands for no file, where a backup could not be put back into an empty store. A deletion might land after a later one had been.
pub(crate) const VACANT: &str = "vacant";
pub(crate) const NOT_PUT_BACK: &str =
    "a backup is being put back into it. If `stepwise store put-back` has stopped, run it again";

/// What a store's file says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shown {
    Missing,
    Unreadable,
    Sound(StoreIdentity),
    /// A backup is being put back. This is what the store showed before, and that life is still whole.
    Unfinished(Option<StoreIdentity>),
}

impl Shown {
    pub fn of(contents: Option<&[u8]>) -> Self {
        let Some(text) = contents.map(String::from_utf8_lossy) else { return Self::Missing };
        match text.strip_prefix(UNFINISHED) {
            Some(before) => Self::Unfinished(StoreIdentity::parse(before)),
            None if text.trim() == VACANT => Self::Missing,
            None => StoreIdentity::parse(&text).map_or(Self::Unreadable, Self::Sound),
        }
    }

    /// The life that has all of the store's files, if one is known to.
    pub fn whole(self) -> Option<StoreIdentity> {
        match self {
            Self::Sound(identity) | Self::Unfinished(Some(identity)) => Some(identity),
            _ => None,
        }
    }
}

pub(crate) fn new_life() -> LifeId {
    LifeId(RandomState::new().hash_one(NAME))
}

pub(crate) fn encode(identity: StoreIdentity) -> Vec<u8> {
    match identity.life {
        Some(_) => format!("{identity}\n").into_bytes(),
        None => format!("{identity} {UPGRADED}\n").into_bytes(),
    }
}

pub(crate) fn encode_unfinished(before: Option<StoreIdentity>) -> Vec<u8> {
    format!("{UNFINISHED} {}\n", before.map(|it| it.to_string()).unwrap_or_default()).into_bytes()
}

/// What is wrong with a store whose identity object has these contents, if anything.
pub(crate) fn mismatch(expected: StoreIdentity, contents: Option<&[u8]>) -> Option<String> {
    let found = match Shown::of(contents) {
        Shown::Sound(found) if found == expected => return None,
        Shown::Sound(found) if found.store == expected.store => {
            return Some(format!(
                "{WRONG_STORE} as it was: its file '{NAME}' should say {expected}, but says {found}. \
                 If a backup has been copied into its place, run `stepwise store put-back`"
            ));
        }
        Shown::Sound(found) => format!("says {found}"),
        Shown::Unfinished(_) => return Some(format!("{WRONG_STORE} yet: {NOT_PUT_BACK}")),
        Shown::Unreadable => "is unreadable".into(),
        Shown::Missing => "is missing".into(),
    };
    Some(format!(
        "{WRONG_STORE}: its file '{NAME}' should say {expected}, but {found}. \
         Check that every machine has the same store mounted"
    ))
}
