//! Bounds one machine's part of a plan. It goes as one message, and every workspace on the machine waits while the agent
//! decodes it.

use stepwise_program::{Action, Instruction, MachinePlan};
use stepwise_protocol::limits::Limit;

/// A larger part could cost the machine its connection.
const MOST_BYTES: u64 = 512 << 20;
/// An operation in a branch or a loop is checked as it is decoded, and so costs as much as several instructions.
const INSTRUCTIONS_AN_OPERATION: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct PlanLimits {
    bytes: u64,
    operations: u64,
}

impl PlanLimits {
    /// Those that follow from a user's limits.
    pub fn new(limit: impl Fn(Limit) -> u64) -> Self {
        Self { bytes: MOST_BYTES.min(2 * limit(Limit::MessageBytes)), operations: limit(Limit::Operations) }
    }

    pub fn check(&self, part: &MachinePlan) -> Result<(), String> {
        let weight = |instruction: &Instruction| match &instruction.action {
            Action::Compute(pure) => 1 + INSTRUCTIONS_AN_OPERATION * pure.inner_operations(),
            _ => 1,
        };
        let instructions = part.tasks.values().chain([&part.agent]).flat_map(|program| &program.instructions);
        let operations = instructions.map(weight).sum::<u64>() / INSTRUCTIONS_AN_OPERATION;
        Limit::Operations.check(operations, self.operations).map_err(|exceeded| {
            format!("one machine would have too many copies of its operations: {exceeded}")
        })?;
        if postcard::experimental::serialized_size(part).is_ok_and(|bytes| bytes as u64 <= self.bytes) {
            return Ok(());
        }
        Err(format!(
            "one machine's programs would take over {} bytes, which is twice the limit 'message_bytes' or the most that \
             can be sent; each task gets its own copy of the constants that it uses, so make the large ones variables",
            self.bytes
        ))
    }
}
