//! Makes up a machine's lateness and speed. They steer plans and nothing else, so they need not be true.

use std::time::Duration;

use stepwise_protocol::control::{Health, Worked};

use crate::random::Random;

#[derive(Default)]
pub(super) struct Mood {
    wake_delay: Duration,
    step_nanos: u64,
    worked: Worked,
}

impl Mood {
    pub fn color(&mut self, health: &mut Health, random: &mut Random) {
        if self.step_nanos == 0 || random.chance(0.2) {
            self.wake_delay = Duration::from_micros(random.one_of([0, 0, 100, 1000, 5000]));
            self.step_nanos = random.one_of([2, 2, 2, 5, 40]) * 1_000_000;
        }
        let Worked { steps, nanos } = self.worked;
        self.worked = Worked { steps: steps + 1, nanos: nanos.map(|it| it + self.step_nanos) };
        health.wake_delay = self.wake_delay;
        health.tasks.iter_mut().for_each(|task| task.worked = self.worked);
    }
}
