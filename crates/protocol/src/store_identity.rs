//! Which store a cluster has, and which life of it.
//!
//! Every file's name carries the life that it belongs to. So a write that reaches another store is only litter there, and a deletion that
//! reaches another store, or a backup that has been put back, names nothing.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{LifeId, StoreId};

/// Comes before the life in a file's name.
const SEPARATOR: char = '_';
/// How many hexadecimal digits the life has there.
const LIFE_DIGITS: usize = 16;
/// Follows an identity that has no life, so that release 0.2 cannot read it.
pub const UPGRADED: &str = "upgraded";

/// What a store's file `identity` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreIdentity {
    /// The same in every life.
    pub store: StoreId,
    /// There is none in a store that release 0.2 began, until a backup is put back.
    pub life: Option<LifeId>,
}

impl StoreIdentity {
    /// The life in the names of the files that this release writes. A store that has none uses its own number, which is as random.
    pub fn life_of_new_files(self) -> LifeId {
        self.life.unwrap_or(LifeId(self.store.0))
    }

    /// Whether the file that really has this name is of its life.
    pub fn has_file(self, file: &str) -> bool {
        path_of(file).1.map_or(self.life.is_none(), |life| life == self.life_of_new_files())
    }

    /// Reads what [`Display`](fmt::Display) wrote.
    pub fn parse(text: &str) -> Option<Self> {
        let number = |word| u64::from_str_radix(word, 16).ok();
        match text.split_whitespace().collect::<Vec<_>>()[..] {
            [store] | [store, UPGRADED] => Some(Self { store: StoreId(number(store)?), life: None }),
            [store, life] => Some(Self { store: StoreId(number(store)?), life: Some(LifeId(number(life)?)) }),
            _ => None,
        }
    }
}

impl fmt::Display for StoreIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.store.0)?;
        self.life.map_or(Ok(()), |life| write!(f, " {:016x}", life.0))
    }
}

/// The file that has this path in this life. The life goes before the first dot of the last segment, so files keep their order and endings.
pub fn file_of(path: &str, life: Option<LifeId>) -> String {
    let (stem, endings) = split_endings(path);
    life.map_or_else(|| path.into(), |life| format!("{stem}{SEPARATOR}{:016x}{endings}", life.0))
}

/// The path and the life that [`file_of`] was given.
pub fn path_of(file: &str) -> (String, Option<LifeId>) {
    let (stem, endings) = split_endings(file);
    let life = stem.rsplit_once(SEPARATOR).filter(|(_, digits)| digits.len() == LIFE_DIGITS);
    match life.and_then(|(stem, digits)| Some((stem, u64::from_str_radix(digits, 16).ok()?))) {
        Some((stem, life)) => (format!("{stem}{endings}"), Some(LifeId(life))),
        None => (file.into(), None),
    }
}

fn split_endings(path: &str) -> (&str, &str) {
    let start = path.rfind('/').map_or(0, |slash| slash + 1);
    path.split_at(path[start..].find('.').map_or(path.len(), |dot| start + dot))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_tells_its_path_and_its_life() {
        assert_eq!(
            file_of("a.b/1-2.3.safetensors", Some(LifeId(10))),
            "a.b/1-2_000000000000000a.3.safetensors"
        );
        for path in ["fences/0000000001", "manifests/a_0123456789abcdef/1-2.dropped", "a_b.c"] {
            for life in [None, Some(LifeId(0)), Some(LifeId(u64::MAX))] {
                assert_eq!(path_of(&file_of(path, life)), (path.into(), life));
                let identity = StoreIdentity { store: StoreId(7), life };
                assert_eq!(StoreIdentity::parse(&format!("{identity}\n")), Some(identity));
            }
        }
    }
}
