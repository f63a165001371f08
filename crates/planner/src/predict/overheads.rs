//! What one plan's fitted costs say about other plans.
//!
//! A fit explains all the processor time that a plan took. If the plan sends few frames, whatever else its agents did is
//! charged to those few, and they come out many times too dear. That predicts the same plan well, and misleads the search for
//! any other. So each cost counts for as much as it had a share in what was measured.

use crate::Costs;

/// The default costs count as much as a fit in which they made up this share of the processor time.
const WEIGHT_OF_DEFAULTS: f64 = 0.1;
/// Each fit makes the earlier ones count this much less.
const FADING: f64 = 0.5;

/// The costs of a message, a frame and a byte, as a weighted geometric mean over the fits of all plans.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Overheads {
    /// For each cost, the weighted sum of the logarithms of its ratio to the default, and the sum of the weights.
    sums: [(f64, f64); 3],
}

impl Overheads {
    /// One fit: each cost over its default, and the share of the processor time that it would explain at the default.
    pub(super) fn of_fit(scales: [Option<f64>; 3], shares: [f64; 3]) -> Self {
        let sum = |part: usize| scales[part].map(|scale| (shares[part] * scale.ln(), shares[part]));
        Self { sums: std::array::from_fn(|part| sum(part).unwrap_or_default()) }
    }

    /// Takes in a later fit.
    pub fn add(&mut self, later: Self) {
        for (sum, (logarithm, weight)) in self.sums.iter_mut().zip(later.sums).filter(|it| it.1.1 > 0.0) {
            *sum = (FADING * sum.0 + logarithm, FADING * sum.1 + weight);
        }
    }

    /// The default costs, but for these.
    pub fn costs(&self) -> Costs {
        let [message, frame, byte] =
            self.sums.map(|(logarithm, weight)| (logarithm / (weight + WEIGHT_OF_DEFAULTS)).exp());
        let usual = Costs::default();
        Costs {
            message_seconds: usual.message_seconds * message,
            frame_seconds: usual.frame_seconds * frame,
            socket_bytes_per_second: usual.socket_bytes_per_second / byte,
            ..usual
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fit_counts_only_for_the_costs_that_its_plan_spent_much_time_on() {
        let (mut overheads, usual) = (Overheads::default(), Costs::default());
        for _ in 0..100 {
            overheads.add(Overheads::of_fit([Some(2.0), Some(6.0), None], [0.4, 0.003, 0.0]));
        }
        let costs = overheads.costs();
        assert!(costs.message_seconds > 1.8 * usual.message_seconds);
        assert!(costs.frame_seconds < 1.15 * usual.frame_seconds);
        assert_eq!(costs.socket_bytes_per_second, usual.socket_bytes_per_second);
    }
}
