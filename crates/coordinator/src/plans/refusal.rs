//! The planner's refusal of a step, and how long that stands.

use std::time::Duration;

use stepwise_protocol::client::Error;

use crate::context::Context;
use crate::context::hosts::SETTLING;
use crate::planner::job::Unplanned;
use crate::wait::Wait;

/// How long the planner's refusal stands as the answer, unless the cluster grows.
const REFUSAL_STANDS: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Refusal {
    pub(super) why: Unplanned,
    pub(super) at: Duration,
    pub(super) growth: u64,
    /// False if the step had a plan that worked.
    pub(super) was_needed: bool,
}

impl Refusal {
    /// Passes if the planner should be asked again.
    pub(super) fn check(&self, cx: &Context) -> Result<(), Wait> {
        if self.growth != cx.members.growth || cx.now - self.at >= REFUSAL_STANDS {
            Ok(())
        } else if self.why.for_now {
            Err(Wait::Trouble(
                self.at,
                format!("the step cannot run on the machines that are up: {}", self.why.error),
            ))
        } else if cx.quiet() < SETTLING {
            Err(Wait::Busy)
        } else {
            Err(Wait::Hopeless(Error::Placement(self.why.error.clone())))
        }
    }
}
