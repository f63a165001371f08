//! Lost steps as the leader sends them, in a byte or two each. Their keys could take it gigabytes, so the client spells those out.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::StepNumber;
use crate::client::{Error, Loss, Reply};

/// Lost steps with consecutive numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostStretch {
    /// The first number.
    pub first: StepNumber,
    /// For each number, the position of the series whose next key it had, plus one. It is 0 if no step took the number.
    pub order: Vec<u16>,
    /// The keys.
    pub series: Vec<LostSeries>,
}

/// Keys that differ only in one number, which counts upwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostSeries {
    /// What [`split_key`] gives for each.
    pub stem: String,
    /// Their numbers.
    pub numbers: Range<u64>,
    /// Those of the numbers that are among the [`Loss::keys_to_redo`], in ascending order.
    pub to_redo: Vec<Range<u64>>,
}

/// Any number of this many digits fits in a `u64`.
const MOST_DIGITS: usize = 19;

/// A key's stem, which is the key with the digits of its last number zeroed, and that number, or 0 if it has none.
pub fn split_key(key: &str) -> (String, u64) {
    let (digits, mut stem) = (last_digits(key), key.to_string());
    stem.replace_range(digits.clone(), &"0000000000000000000"[..digits.len()]);
    (stem, key[digits].parse().unwrap_or(0))
}

/// Undoes [`split_key`].
pub fn join_key(stem: &str, number: u64) -> String {
    match last_digits(stem) {
        Range { start, end } if start < end => {
            format!("{}{number:0width$}{}", &stem[..start], &stem[end..], width = end - start)
        }
        _ => stem.into(),
    }
}

fn last_digits(key: &str) -> Range<usize> {
    let end = key.bytes().rposition(|byte| byte.is_ascii_digit()).map_or(0, |last| last + 1);
    end - key[..end].bytes().rev().take_while(u8::is_ascii_digit).take(MOST_DIGITS).count()..end
}

impl LostStretch {
    /// The numbers that steps took.
    pub fn steps(&self) -> impl Iterator<Item = StepNumber> {
        (self.first.0..)
            .zip(&self.order)
            .filter(|(_, position)| **position > 0)
            .map(|(step, _)| StepNumber(step))
    }
}

impl LostSeries {
    fn is_to_redo(&self, number: u64) -> bool {
        self.to_redo
            .get(self.to_redo.partition_point(|it| it.end <= number))
            .is_some_and(|it| it.contains(&number))
    }
}

impl Loss {
    /// What its steps and its keys to redo will take once they are spelled out, if each takes so much beside its key.
    pub fn listed_bytes(&self, overhead_bytes: usize) -> (usize, usize) {
        let series = || self.packed.iter().flat_map(|stretch| &stretch.series);
        let bytes = |series: &LostSeries, numbers: &Range<u64>| {
            (numbers.end - numbers.start) as usize * (overhead_bytes + series.stem.len())
        };
        let to_redo = series().flat_map(|series| series.to_redo.iter().map(move |it| bytes(series, it)));
        (series().map(|series| bytes(series, &series.numbers)).sum(), to_redo.sum())
    }

    fn spell_out(&mut self) {
        for LostStretch { first, order, mut series } in std::mem::take(&mut self.packed) {
            for (step, position) in (first.0..).zip(order).filter(|(_, position)| *position > 0) {
                let series = &mut series[usize::from(position) - 1];
                let number = series.numbers.next().expect("a series has a key for each of its steps");
                let key = join_key(&series.stem, number);
                self.keys_to_redo.extend(series.is_to_redo(number).then(|| key.clone()));
                self.steps.push((StepNumber(step), key));
            }
        }
    }
}

/// Fills in the steps and the keys of any losses in the leader's answer.
pub fn spell_out(outcome: &mut Result<Reply, Error>) {
    if let Ok(Reply::Losses(losses)) | Err(Error::StepsLost(losses)) = outcome {
        losses.iter_mut().for_each(Loss::spell_out);
    }
}
