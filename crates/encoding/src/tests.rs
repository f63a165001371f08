use proptest::prelude::*;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::Encoding::{Compact, Tagged};
use crate::layout::Layouts;
use crate::{Error, Versions, golden, samples, unknown_variant};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Old {
    Ping,
    Load { rows: Vec<u64>, name: Option<String>, hash: u128, shift: i64 },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum New {
    Notice(u32),
    Load {
        #[serde(default)]
        extra: Vec<(String, f32)>,
        rows: Vec<u64>,
        name: Option<String>,
        hash: u128,
        shift: i64,
    },
    Ping,
    Stop,
}

fn old() -> Old {
    Old::Load { rows: vec![7, 1 << 40], name: Some("w".into()), hash: u128::MAX, shift: -300 }
}

fn new(extra: Vec<(String, f32)>) -> New {
    New::Load { extra, rows: vec![7, 1 << 40], name: Some("w".into()), hash: u128::MAX, shift: -300 }
}

#[test]
fn neighbours_read_each_other_though_one_has_more_fields_and_variants() {
    assert_eq!(Tagged.read(&Tagged.to_vec(&old())), Ok(new(vec![])));
    assert_eq!(Tagged.read(&Tagged.to_vec(&new(vec![("x".into(), 0.5)]))), Ok(old()));
    assert_eq!(Tagged.read(&Tagged.to_vec(&New::Ping)), Ok(Old::Ping));
    let unknown = |message: New| unknown_variant::<Old>(&Tagged.to_vec(&message)).map(String::from);
    assert_eq!(
        [New::Notice(3), New::Stop, new(vec![])].map(unknown),
        [Some("Notice".into()), Some("Stop".into()), None]
    );
    assert_eq!(unknown_variant::<String>(&Tagged.to_vec(&New::Stop)), None);
}

#[test]
fn compact_bytes_are_read_by_the_layout_that_they_had() {
    let layouts: Layouts = serde_json::from_str(
        r#"{"Old": {"enum": [["Ping", null], ["Load", {"struct":
            [["rows", {"list": "unsigned"}], ["name", {"option": "text"}], ["hash", "unsigned"], ["shift", "signed"]]}]]}}"#,
    )
    .unwrap();
    let bytes = Compact.to_vec(&(old(), Old::Ping));
    assert_eq!(layouts.take("Old", &bytes), Ok((new(vec![]), &[0][..])));
    assert!(layouts.take::<New>("Old", &bytes[..bytes.len() - 2]).is_err());
}

#[test]
fn both_ends_come_to_the_same_encoding() {
    let agreed = |(oldest, own), theirs: (u8, u8)| {
        let (ours, theirs) = (Versions { oldest, own }, Versions { oldest: theirs.0, own: theirs.1 });
        let agreed = ours.agree_with(Versions::from_word(theirs.to_word())).ok();
        assert_eq!(theirs.agree_with(Versions::from_word(ours.to_word())).ok(), agreed);
        agreed
    };
    assert_eq!(agreed((11, 12), (11, 12)), Some(Compact));
    assert_eq!(agreed((11, 11), (11, 13)), Some(Tagged));
    assert_eq!(agreed((11, 11), (12, 13)), None);
    assert_eq!(Versions::from_word(10), Versions { oldest: 10, own: 10 });
    assert!(Versions::OURS.agree_with(Versions::from_word(10)).is_err());
}

#[test]
fn the_bound_counts_numbers_and_not_text() {
    for encoding in [Compact, Tagged] {
        let (text, numbers) = ("x".repeat(10_000), vec![0u64; 10_000]);
        assert_eq!(encoding.read_within(&encoding.to_vec(&text), 100), Ok(text));
        assert_eq!(
            encoding.read_within::<Vec<u64>>(&encoding.to_vec(&numbers), 9_999),
            Err(Error::TooIntricate)
        );
        assert_eq!(encoding.read_within(&encoding.to_vec(&numbers), 10_010), Ok(numbers.clone()));
        assert_eq!(encoding.read_first(&encoding.to_vec(&(1u64 << 50, numbers))[..32]), Ok(1u64 << 50));
    }
}

#[test]
fn what_is_skipped_is_bounded_in_depth() {
    for opening in [0x81, 0x9f, 0xc2] {
        assert!(Tagged.read::<IgnoredAny>(&[vec![opening; 1_000_000], vec![0]].concat()).is_err());
    }
}

#[test]
fn golden_files_catch_a_change_that_a_neighbour_cannot_read() {
    #[derive(Debug, Serialize, Deserialize)]
    enum Careless {
        Ping,
        Load { rows: Vec<u64>, name: Option<String>, hash: u128, shift: i64, extra: u8 },
    }
    #[derive(Debug, Serialize, Deserialize)]
    enum Renamed {
        Ping,
        Load { rows: Vec<u64>, title: Option<String>, hash: u128, shift: i64 },
    }
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir(folder.path().join("1")).unwrap();
    let bytes = Vec::from_iter(samples::<Old>().iter().flat_map(|it| Tagged.to_vec(it)));
    std::fs::write(folder.path().join("1/message.tagged"), bytes).unwrap();
    let passes = |check: fn(&std::path::Path, &str, _), own| {
        std::panic::catch_unwind(|| check(folder.path(), "message", 1..=own)).is_ok()
    };
    assert!(passes(golden::check::<Old>, 1) && !passes(golden::check::<New>, 1));
    assert!(!passes(golden::check::<Careless>, 2) && !passes(golden::check::<Renamed>, 2));
    assert!(passes(golden::check::<New>, 2));
}

proptest! {
    #[test]
    fn damaged_bytes_never_crash_the_decoder(at: usize, byte: u8, length: usize) {
        let mut bytes = Tagged.to_vec(&new(vec![("x".into(), 0.5)]));
        let (at, length) = (at % bytes.len(), 1 + length % bytes.len());
        bytes[at] = byte;
        let _ = (Tagged.read::<Old>(&bytes), Tagged.read::<New>(&bytes[..length]));
    }
}
