//! Describing tasks on the command line.

use std::ops::Range;

use bytesize::ByteSize;
use clap::Args;
use stepwise_graph::TaskKind;
use stepwise_program::TaskSpec;

/// A limit is not a reservation, so many tasks on a small machine may each have this much.
const LEAST_DEFAULT_MEMORY: ByteSize = ByteSize::mib(512);

/// What tasks offer. A list is cycled through, by each task's number.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "What tasks offer (a list with commas is cycled through)")]
pub struct Offers {
    /// Each parameter task's memory limit, such as 4GiB [default: a share of the machine's]
    #[arg(long, value_name = "SIZE", value_delimiter = ',')]
    parameter_memory: Vec<ByteSize>,
    /// Each compute task's memory limit [default: a share of the machine's]
    #[arg(long, value_name = "SIZE", value_delimiter = ',')]
    compute_memory: Vec<ByteSize>,
    /// Each parameter task's speed. One below 1 is held back to it
    #[arg(long, value_name = "SPEED", value_delimiter = ',', default_value = "1", value_parser = speed)]
    parameter_speed: Vec<f64>,
    /// Each compute task's speed
    #[arg(long, value_name = "SPEED", value_delimiter = ',', default_value = "1", value_parser = speed)]
    compute_speed: Vec<f64>,
}

fn speed(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|speed: &f64| speed.is_finite() && *speed > 0.0).ok_or("not a positive number")
}

impl Offers {
    /// Fills in the memory limits that were not given, for this many tasks on this machine.
    pub fn sharing_memory(mut self, parameter_tasks: usize, compute_tasks: usize) -> Self {
        let usable = stepwise_client::memory_bytes() / 4 * 3;
        for (limits, tasks) in
            [(&mut self.parameter_memory, parameter_tasks), (&mut self.compute_memory, compute_tasks)]
        {
            if limits.is_empty() {
                limits.push(ByteSize(usable / tasks.max(1) as u64).max(LEAST_DEFAULT_MEMORY));
            }
        }
        self
    }

    /// The tasks of one kind with these numbers. Memory must have been shared out.
    pub fn specs(&self, prefix: &str, kind: TaskKind, numbers: Range<usize>) -> Vec<TaskSpec> {
        let (word, memory, speeds) = match kind {
            TaskKind::Parameter => ("parameter", &self.parameter_memory, &self.parameter_speed),
            TaskKind::Compute => ("compute", &self.compute_memory, &self.compute_speed),
        };
        let spec = |number: usize| TaskSpec {
            name: format!("{prefix}{word}-{number}"),
            kind,
            speed: speeds[number % speeds.len()],
            disk_bytes: 0,
            memory_bytes: memory[number % memory.len()].as_u64(),
        };
        numbers.map(spec).collect()
    }

    /// The flags that give an agent the same offers.
    pub fn flags(&self) -> Vec<String> {
        let sizes = |flag, sizes: &[ByteSize]| flag_list(flag, sizes.iter().map(ByteSize::as_u64));
        vec![
            sizes("parameter-memory", &self.parameter_memory),
            sizes("compute-memory", &self.compute_memory),
            flag_list("parameter-speed", &self.parameter_speed),
            flag_list("compute-speed", &self.compute_speed),
        ]
    }
}

fn flag_list(flag: &str, values: impl IntoIterator<Item: ToString>) -> String {
    format!("--{flag}={}", values.into_iter().map(|value| value.to_string()).collect::<Vec<_>>().join(","))
}
