//! Losses, and their steps as the leader sends them, in a byte or two each. Their keys could take it gigabytes, so the client spells those out.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Generation, StepNumber};

/// One rollback.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The name of the workspace that rolled back.
    pub workspace: String,
    /// Its [store and folder](crate::client::WorkspaceIdentity::qualified_folder), which tell it from any other that has had that name.
    pub folder: String,
    /// The generation that it began.
    pub generation: Generation,
    /// The last step that stands.
    pub restored_step: StepNumber,
    /// The steps undone, with their keys, whichever runs they belong to.
    pub steps: Vec<(StepNumber, String)>,
    /// How many of those, from the first, a later restore has brought back, so that they stand at the time of the answer.
    pub brought_back: usize,
    /// Those of the keys that belong to the caller's run, and that no step holds at the time of the answer.
    pub keys_to_redo: Vec<String>,
    /// The leader sends this in place of `steps` and `keys_to_redo`, and the session [spells it out](crate::client::spell_out).
    pub packed: Vec<LostStretch>,
    /// False if the masters' log was lost too, so that `steps` may lack some of those after `restored_step`.
    pub exact: bool,
    /// What happened.
    pub reason: String,
    /// The names whose drops it undid. Each is now that of the checkpoint's variable, or is free.
    pub undone_drops: Vec<String>,
    /// Whether it is not exact, and is known to have undone a write that was made beside a loop.
    pub hides_write: bool,
}

/// Why a loss may not list every step that it undid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// The cluster stopped, and no witness can say that the masters' disks lack nothing. Nothing shows that they do.
    Stopped,
    /// The masters' log is known to have lost records.
    LogLost,
}

impl Doubt {
    /// The log, the store and messages mark a stop by beginning its reason with this, so it is part of their formats.
    pub const STOPPED_MARK: &str = "the cluster stopped while steps were running";
}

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
    /// Why it is not exact, if it is not.
    pub fn doubt(&self) -> Option<Doubt> {
        let doubt =
            if self.reason.starts_with(Doubt::STOPPED_MARK) { Doubt::Stopped } else { Doubt::LogLost };
        (!self.exact).then_some(doubt)
    }

    /// What its steps and its keys to redo will take once they are spelled out, if each takes so much beside its key.
    pub fn listed_bytes(&self, overhead_bytes: usize) -> (usize, usize) {
        let series = || self.packed.iter().flat_map(|stretch| &stretch.series);
        let bytes = |series: &LostSeries, numbers: &Range<u64>| {
            (numbers.end - numbers.start) as usize * (overhead_bytes + series.stem.len())
        };
        let to_redo = series().flat_map(|series| series.to_redo.iter().map(move |it| bytes(series, it)));
        (series().map(|series| bytes(series, &series.numbers)).sum(), to_redo.sum())
    }

    pub(crate) fn spell_out(&mut self) {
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
