//! What has been measured of one machine.

use stepwise_trace::lag::{CRAWLING_LAG, LEAST_LAG};

/// Speeds that are within this factor of each other may differ only by noise.
const NOTABLE_FACTOR: f64 = 1.3;

/// All that the planner knows of how a machine is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measure {
    /// The seconds that a step would lose to it, if all the step's other machines were prompt.
    pub lateness: f64,
    /// How fast it computes, as a share of how fast its tasks were declared to. It is 1 at most.
    pub speed: f64,
}

impl Default for Measure {
    fn default() -> Self {
        Self { lateness: 0.0, speed: 1.0 }
    }
}

impl Measure {
    /// Whether it is later than the stalls of a busy host can explain. Even a plan that is to use all machines may then leave it out.
    pub fn is_late(&self) -> bool {
        self.lateness >= LEAST_LAG.as_secs_f64()
    }

    /// Whether one speed is notably less than another.
    pub fn is_slower(speed: f64, than: f64) -> bool {
        speed * NOTABLE_FACTOR < than
    }

    /// Whether it is notably slower than it was declared to be.
    pub fn is_slow(&self) -> bool {
        Self::is_slower(self.speed, 1.0)
    }

    /// Whether it would pay to leave it out, at a cost of so many seconds a step.
    pub fn outweighs(&self, seconds: f64) -> bool {
        self.lateness >= seconds.min(CRAWLING_LAG.as_secs_f64())
    }
}
