//! A workspace's history in the room that its loops take, however many steps they have run.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Generation, StepNumber};

/// One page of the steps that lead to a head.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The step that they lead to. It is 0 if there is none, or the masters no longer know the one that was asked for.
    pub head: StepNumber,
    /// The step after which the next page begins, if there is one.
    pub more_after: Option<StepNumber>,
    /// The numbers of this page's steps, in order.
    pub steps: Vec<Range<u64>>,
    /// Those of their keys that count, in the order of their first steps.
    pub series: Vec<KeySeries>,
    /// The others, in order.
    pub single: Vec<(StepNumber, String)>,
    /// The generation that the workspace's last loss began, or 0.
    pub last_loss: Generation,
    /// The variables that have taken the names of dropped ones. Only the last page has them.
    pub remade: Vec<Remade>,
}

/// Keys of one run that differ only in a number, which counts upwards as their steps do. Other steps may lie between those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySeries {
    /// What [`split_key`](crate::lost_steps::split_key) gives for each.
    pub stem: String,
    /// Their numbers.
    pub numbers: Range<u64>,
    /// The step of the first key.
    pub first_step: StepNumber,
    /// The step of the last.
    pub last_step: StepNumber,
}

/// A variable that has the name of one which steps had used, and which was then dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remade {
    /// That name.
    pub name: String,
    /// The last step that stood at the drop, or the latest that it can have been if the drop is forgotten.
    pub dropped_after: StepNumber,
    /// Whether it is known that no step has read or written the new variable.
    pub is_unused: bool,
}
