# Moves between a shard's copies failed a long step

**How it showed.** In a scripted test with no fault, one session moved a shard to and fro between its two copies while another ran a step of a minute. The step got `Unavailable`.

**Cause.** [A move waits for a step that has made way for another](one_move_after_another_fails_a_long_step.md), but it did so only before opening its stream. A move to a standby needs none.

**Fix.** The hand-over waits too, unless the move has made a new copy or the home is being drained. A failover does not wait.

**Test.** `a_long_step_finishes_beside_a_shard_that_is_moved_to_and_fro_between_its_copies` and the two tests after it, in the coordinator's `tests/stalls/moves.rs`.

**Cost.** Such a move can wait as long as any other. Meanwhile its shard is not handed over from a straggler.
