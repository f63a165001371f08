//! The constants of the cost model.

/// What moving and running things costs. Operations estimate their own time.
#[derive(Clone, Debug, PartialEq)]
pub struct Costs {
    /// Measured time over estimated time, for operations.
    pub compute_scale: f64,
    /// The executor's own time for one instruction.
    pub instruction_seconds: f64,
    /// The time to find one row by its id, in a shard or in an exchange.
    pub row_seconds: f64,
    /// How fast one process copies or adds tensors.
    pub memory_bytes_per_second: f64,
    /// The processor time that a message between a task and its agent takes at each end.
    pub message_seconds: f64,
    /// The delay of such a message, which is mostly waking its receiver.
    pub message_latency_seconds: f64,
    /// The processor time that an empty frame between two agents takes at each end.
    pub frame_seconds: f64,
    /// The delay between two agents.
    pub frame_latency_seconds: f64,
    /// How fast an agent sends to other machines, or receives from them.
    pub network_bytes_per_second: f64,
    /// How many steps a client keeps in flight.
    pub steps_in_flight: u32,
    /// The cores that all processes share, when one box poses as many machines.
    pub shared_cores: Option<u32>,
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            compute_scale: 1.0,
            instruction_seconds: 0.3e-6,
            row_seconds: 15e-9,
            memory_bytes_per_second: 8e9,
            message_seconds: 6e-6,
            message_latency_seconds: 25e-6,
            frame_seconds: 15e-6,
            frame_latency_seconds: 100e-6,
            network_bytes_per_second: 1.5e9,
            steps_in_flight: 16,
            shared_cores: None,
        }
    }
}

impl Costs {
    /// The time to pass over some bytes in memory.
    pub(crate) fn touch(&self, bytes: u64) -> f64 {
        bytes as f64 / self.memory_bytes_per_second
    }

    /// An agent's time to send or to receive one frame.
    pub(crate) fn frame(&self, bytes: u64) -> f64 {
        self.frame_seconds + bytes as f64 / self.network_bytes_per_second
    }

    /// From end to end, between a task and its agent. The bytes stay where they are, in shared memory.
    pub(crate) fn local_hop(&self) -> f64 {
        2.0 * self.message_seconds + self.message_latency_seconds
    }

    /// From end to end, between two agents.
    pub(crate) fn remote_hop(&self, bytes: u64) -> f64 {
        2.0 * self.frame(bytes) + self.frame_latency_seconds
    }
}
