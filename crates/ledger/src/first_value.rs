//! The parts that are laid over a variable's initializer to make its first value.

use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize};
use stepwise_protocol::Part;
use stepwise_protocol::coverage::count_work;
use stepwise_protocol::ranges::overlap;

use crate::layers::overlapping;

/// Parts in the order in which they are laid. Only a fork's overlap, since it has the layers of its source.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "Vec<Part>")]
pub struct FirstValue {
    parts: Vec<Part>,
    /// How many parts each layer has. Within one, their spans ascend and do not overlap.
    layer_lengths: Vec<usize>,
}

impl FirstValue {
    /// Those that hold any of these rows, in order. The ranges ascend.
    pub fn parts_for(&self, ranges: &[Range<usize>]) -> Vec<&Part> {
        let (mut found, mut rest) = (Vec::new(), &self.parts[..]);
        for layer in self.layer_lengths.iter().filter_map(|&length| rest.split_off(..length)) {
            for rows in ranges {
                found.extend(
                    overlapping(layer, |it| &it.span, rows).iter().filter(|it| overlap(rows, &it.span)),
                );
            }
        }
        count_work(found.len());
        found.dedup_by(|one, other| std::ptr::eq(*one, *other));
        found
    }
}

impl From<Vec<Part>> for FirstValue {
    fn from(parts: Vec<Part>) -> Self {
        let layers = parts.chunk_by(|one, next| one.span.end <= next.span.start);
        Self { layer_lengths: layers.map(<[_]>::len).collect(), parts }
    }
}

impl FromIterator<Part> for FirstValue {
    fn from_iter<I: IntoIterator<Item = Part>>(parts: I) -> Self {
        Vec::from_iter(parts).into()
    }
}

impl Deref for FirstValue {
    type Target = [Part];

    fn deref(&self) -> &[Part] {
        &self.parts
    }
}

impl<'a> IntoIterator for &'a FirstValue {
    type Item = &'a Part;
    type IntoIter = std::slice::Iter<'a, Part>;

    fn into_iter(self) -> Self::IntoIter {
        self.parts.iter()
    }
}

impl Serialize for FirstValue {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.parts.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_parts_for_some_rows_are_all_that_overlap_them_in_order(
            spans in vec((0..20usize, 0..8usize), 0..12),
            (start, middle, end) in (0..8usize, 8..16usize, 18..30usize),
        ) {
            let part = |(start, length)| Part { path: String::new(), span: start..start + length, bytes: 0, checksum: 0 };
            let (value, ranges) = (FirstValue::from_iter(spans.into_iter().map(part)), [start..middle, middle + 1..end]);
            let wanted = value.iter().filter(|part| ranges.iter().any(|rows| overlap(rows, &part.span)));
            prop_assert_eq!(value.parts_for(&ranges), Vec::from_iter(wanted));
        }
    }
}
