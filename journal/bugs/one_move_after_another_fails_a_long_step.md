# One move or reshard after another failed a long step

**How it showed.** In a scripted test with no fault, one session moved a shard to and fro while another ran a step of a minute. The step got `Unavailable`, and was told of one failure after another.
It did not have to use that shard. Reshards did the same to a step that only read.

**Cause.** A move or a reshard ends the epoch at least twice. The running steps start again, and [are charged with that](../one-account-of-stalls.md) as with a fault. Nothing left them time in between.

**Fix.** Once a step has started again for a client's move or reshard, the next one waits to begin until the step has ended, or has run for 12 s and for twice its longest attempt. The first still waits for nothing.

**Test.** `a_long_step_finishes_beside_one_move_after_another` and `a_long_step_finishes_beside_one_reshard_after_another`, in the coordinator's `tests/stalls/moves.rs`.

**Cost.** Beside a very long step, each further move or reshard can wait twice as long as the one before. A copy that restores safety never waits, and a long step is charged for it as for a fault. [Nor does a drain wait](one_drain_after_another_fails_a_long_step.md).
