//! Tests a type against the golden files of each release: [`samples`] of it, as that release wrote them.
//!
//! A version has no files until it is released, when `scripts/write-golden` writes them. From then on its types may not change.

use std::fmt::Debug;
use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use cbor4ii::core::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Encoding, samples};

/// Checks `T` against the files `folder/VERSION/name.*`. The last of `versions` is this build's.
///
/// # Panics
///
/// If `T` has changed since its own version was released, or does not keep all that an earlier version wrote.
pub fn check<T: Serialize + DeserializeOwned + Debug>(
    folder: &Path,
    name: &str,
    versions: RangeInclusive<u16>,
) {
    let path = |version: u16, kind| folder.join(format!("{version}/{name}.{kind}"));
    let (own, samples) = (*versions.end(), samples::<T>());
    assert!(!samples.is_empty(), "no {name} could be made up");
    for sample in &samples {
        let back: T = Encoding::Tagged
            .read(&Encoding::Tagged.to_vec(sample))
            .unwrap_or_else(|error| panic!("{error}, in {sample:?}"));
        let is_same = Encoding::Compact.to_vec(&back) == Encoding::Compact.to_vec(sample);
        assert!(is_same, "tagging changes {sample:?} to {back:?}");
    }
    for (encoding, kind) in [(Encoding::Compact, "compact"), (Encoding::Tagged, "tagged")] {
        let (path, bytes) =
            (path(own, kind), Vec::from_iter(samples.iter().flat_map(|it| encoding.to_vec(it))));
        if path.exists() {
            assert!(
                read(&path) == bytes,
                "a {name} has changed since version {own} was released: raise the version"
            );
        } else if std::env::var_os("WRITE_GOLDEN").is_some() {
            fs::create_dir_all(folder.join(own.to_string()))
                .and_then(|()| fs::write(path, bytes))
                .expect("it can be written");
        }
    }
    for version in *versions.start()..own {
        let bytes = read(&path(version, "tagged"));
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let (_, after) = Encoding::Tagged.take::<serde::de::IgnoredAny>(rest).expect("the file is sound");
            assert_kept::<T>(&rest[..rest.len() - after.len()], &[]);
            rest = after;
        }
    }
}

/// Checks that `T` reads an earlier version's tagged value, and has a place for all of it but the fields named in `dropped`.
///
/// # Panics
///
/// If it does not.
pub fn assert_kept<T: Serialize + DeserializeOwned>(tagged: &[u8], dropped: &[&str]) {
    let old: Value = Encoding::Tagged.read(tagged).expect("it is CBOR");
    let value: T = Encoding::Tagged.read(tagged).unwrap_or_else(|error| {
        panic!("{error}, in an earlier version's {old:?}. A new field needs #[serde(default)]; see Compatibility in CONTRIBUTING.md")
    });
    let new = Encoding::Tagged.read(&Encoding::Tagged.to_vec(&value)).expect("it is CBOR");
    if let Some(lost) = first_lost(&old, &new, dropped) {
        panic!("{lost:?} is lost or changed, in an earlier version's {old:?}");
    }
}

fn first_lost<'a>(old: &'a Value, new: &Value, dropped: &[&str]) -> Option<&'a Value> {
    match (old, new) {
        (Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
            old.iter().zip(new).find_map(|(old, new)| first_lost(old, new, dropped))
        }
        (Value::Map(old), Value::Map(new)) => {
            old.iter().find_map(|(key, old)| match new.iter().find(|it| it.0 == *key) {
                Some((_, new)) => first_lost(old, new, dropped),
                None => Some(key)
                    .filter(|key| !matches!(key, Value::Text(name) if dropped.contains(&name.as_str()))),
            })
        }
        _ => (old != new).then_some(old),
    }
}

fn read(path: &Path) -> Vec<u8> {
    fs::read(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}
