//! Seeded pseudo-random numbers, so that even a random placement can be repeated.

use stepwise_program::Placer;

/// A SplitMix64 generator.
pub(crate) struct Rng(pub u64);

impl Rng {
    /// Only the random placer has a generator.
    pub fn of(placer: Placer) -> Option<Self> {
        if let Placer::Random(seed) = placer { Some(Self(seed)) } else { None }
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((u128::from(mixed ^ mixed >> 31) * bound as u128) >> 64) as usize
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.below(items.len())).copied()
    }
}
