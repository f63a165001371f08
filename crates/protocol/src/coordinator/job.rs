//! The planner's work, which is too slow for the coordinator's own thread.

/// A call to the planner, with everything that it needs.
#[derive(Debug)]
pub struct PlanJob {}

/// What came of a [`PlanJob`].
#[derive(Debug)]
pub struct Planned {}

impl PlanJob {
    /// Does the work: a pure function, which may take seconds and does not panic.
    pub fn run(self) -> Planned {
        Planned {}
    }
}
