//! When a transfer is due, in a form that can be compared between steps.

use serde::{Deserialize, Serialize};

/// A deadline is one of so many moments in a step.
const MOMENTS_A_STEP: i32 = 1 << 10;
/// The transfers that are due at one moment have so many turns.
const TURNS: i32 = 1 << 10;

/// How long after its step's chain begins a transfer should leave, in steps. It decides only which of two that wait goes first.
///
/// A step's last transfers may be due after the first of the next, and its ids before the last of the step before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Deadline(i32);

impl Deadline {
    /// The deadline so many steps after the chain begins. Of two at about the same time, the one with the lower `turn` is first.
    pub fn new(steps: f32, turn: u32) -> Self {
        let moment = (steps * MOMENTS_A_STEP as f32).floor() as i32;
        Self(moment.saturating_mul(TURNS).saturating_add((turn % TURNS as u32) as i32))
    }

    /// Its place among all steps' deadlines, in the step that has this place in the order of launch. At one moment, a higher
    /// `precedence` counts for more than a lower turn.
    pub fn in_step(self, step: u64, precedence: u8) -> i128 {
        let moment = i128::from(step) * i128::from(MOMENTS_A_STEP) + i128::from(self.0.div_euclid(TURNS));
        ((moment << u8::BITS) - i128::from(precedence)) * i128::from(TURNS)
            + i128::from(self.0.rem_euclid(TURNS))
    }
}

/// Whether a large transfer's receiver has a say in when it leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Admission {
    /// It has none, since its link is no busier than its senders'.
    #[default]
    Free,
    /// It is told of the transfer, which is among the first that it needs, and holds others back for it.
    Announced,
    /// The transfer waits until it has said so.
    Granted,
}

/// What decides when a large transfer leaves its machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Departure {
    /// When it is due.
    pub deadline: Deadline,
    /// What its receiver has to do with that.
    pub admission: Admission,
}
