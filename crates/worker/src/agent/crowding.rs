//! Decides when a machine's processes are better off on one core together.
//!
//! A host with more machines than cores gains nothing from spreading each machine's tasks. Every wake-up then interrupts another
//! core, and all that an agent and its tasks pass each other goes between caches.

use std::time::Duration;

use stepwise_program::MachineId;

/// A host is crowded if a plan has this many machines for each of its cores.
const LEAST_MACHINES_A_CORE: f64 = 1.5;
/// Tasks that work for no longer than this between them in a step lose nothing by taking turns.
const BRIEF_WORK: Duration = Duration::from_micros(700);

/// What a machine has used of its host over some time.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// The length of that time.
    pub elapsed: Duration,
    /// The steps that were launched in it.
    pub steps: u32,
    /// The processor time of the agent.
    pub agent: Duration,
    /// That of all its tasks.
    pub tasks: Duration,
}

/// A machine's place in the one plan that it is running, all of whose peers are on its own host.
#[derive(Clone, Copy, Debug)]
pub struct Crowd {
    pub(super) own: MachineId,
    /// How many machines the plan has.
    pub(super) machines: u32,
    pub(super) holds_shards: bool,
    /// How many of its steps have been launched in a row.
    pub launches: u32,
}

impl Crowd {
    /// Which of so many `cores` the machine should keep to, if any. One that takes more than an even share of them needs several.
    pub fn home_core(self, cores: u32, usage: Usage) -> Option<u32> {
        let machines_a_core = f64::from(self.machines) / f64::from(cores);
        let is_modest = (usage.agent + usage.tasks).mul_f64(machines_a_core) <= usage.elapsed;
        let is_brief = usage.tasks <= BRIEF_WORK * usage.steps;
        // Each core gets as many long bursts as the others, and the machines that are left over fill the gaps. Shards are few, and work
        // while the rest wait for them.
        let has_turn = !self.holds_shards && (self.machines % cores..self.machines).contains(&self.own.0);
        (machines_a_core >= LEAST_MACHINES_A_CORE && usage.steps > 0 && is_modest && (is_brief || has_turn))
            .then_some(self.own.0 % cores)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cores of those of 60 machines that have one, if a step takes 12 ms and each machine's tasks work for so long in it.
    fn homes(cores: u32, holds_shards: bool, task_micros: u64) -> Vec<u32> {
        let (elapsed, tasks) = (Duration::from_millis(12), Duration::from_micros(task_micros));
        let usage = Usage { elapsed, steps: 1, agent: tasks, tasks };
        let crowd = |id| Crowd { own: MachineId(id), machines: 60, holds_shards, launches: 100 };
        let mut homes = Vec::from_iter((0..60).filter_map(|id| crowd(id).home_core(cores, usage)));
        homes.sort_unstable();
        homes
    }

    #[test]
    fn long_bursts_are_dealt_evenly_and_brief_ones_all_have_a_core() {
        assert_eq!(homes(32, false, 2000), Vec::from_iter(0..32));
        assert_eq!(homes(24, false, 2000), Vec::from_iter((0..48).map(|turn| turn / 2)));
        assert_eq!(homes(32, true, 300).len(), 60);
    }

    #[test]
    fn no_machine_keeps_to_one_core_if_it_could_use_more() {
        assert_eq!(homes(64, false, 300), [0; 0], "there are cores to spare");
        assert_eq!(homes(32, false, 4000), [0; 0], "it takes more than its share");
        assert_eq!(homes(32, true, 2000), [0; 0], "others wait for its shards");
    }
}
