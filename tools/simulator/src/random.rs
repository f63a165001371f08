//! The only source of chance. It is written out here so that no library's upgrade changes what a seed means.

use std::ops::RangeInclusive;
use std::time::Duration;

/// SplitMix64.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Self(seed).bits())
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// A stream of its own, whose draws do not disturb this one's.
    pub fn fork(&mut self) -> Self {
        Self::new(self.bits())
    }

    pub fn within(&mut self, range: RangeInclusive<usize>) -> usize {
        range.start() + (self.bits() % (range.end() - range.start() + 1) as u64) as usize
    }

    /// In `0..1`.
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        Some(choices[self.within(0..=choices.len().checked_sub(1)?)].clone())
    }

    pub fn one_of<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        self.pick(&choices).expect("there is a choice")
    }

    /// Between nothing and twice `mean`.
    pub fn around(&mut self, mean: Duration) -> Duration {
        Duration::from_nanos(self.bits() % (2 * mean.as_nanos() as u64 + 1))
    }

    /// Between these milliseconds, with every order of magnitude about as likely.
    pub fn span(&mut self, least_ms: u64, most_ms: u64) -> Duration {
        let doublings = most_ms.div_ceil(least_ms).next_power_of_two().ilog2().max(1) as usize;
        let low = least_ms << self.within(0..=doublings - 1);
        let micros = self.within(low as usize * 1000..=most_ms.min(2 * low) as usize * 1000);
        Duration::from_micros(micros as u64)
    }
}
