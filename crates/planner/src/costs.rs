//! The constants of the cost model.

/// What moving and running things costs. Operations estimate their own time.
#[derive(Clone, Debug, PartialEq)]
pub struct Costs {
    /// Measured time over estimated time, for operations.
    pub compute_scale: f64,
}

impl Default for Costs {
    fn default() -> Self {
        Self { compute_scale: 1.0 }
    }
}
